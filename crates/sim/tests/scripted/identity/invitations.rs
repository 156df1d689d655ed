//! Nodes that have several invitations.

use zoweave_node::keyring::{JournalEntry, KeyringStorage};
use zoweave_protocol::Invitation;

use super::moves::{build_move, move_agent};
use super::*;

fn revoke_invitation(simulation: &mut Simulation, hub: usize, invitation: &Invitation) {
    simulation.call_hub(hub, zoweave_hub::Command::RevokeInvitation(invitation.id));
}

#[track_caller]
fn assert_attached_after_restart(simulation: &mut Simulation, timeout: Duration) {
    simulation.restart_host(NODE, StopKind::Graceful);
    simulation.run_for(timeout);
    for info in list_agents(simulation, 0) {
        assert_eq!(info.state, AgentState::Attached, "{info:?}");
    }
}

#[test]
fn invitation_of_a_move_outranks_the_configured_one_after_a_restart() {
    let (mut simulation, alice, _) = start_with_agents();
    move_agent(&mut simulation, &alice, 3);
    let configured = simulation.node_config_mut(0).invitation.clone();
    revoke_invitation(&mut simulation, 0, &configured);

    move_agent(&mut simulation, &alice, 0);

    assert_attached_after_restart(&mut simulation, SECOND);
}

#[test]
fn each_invitation_is_tried_if_the_journal_does_not_order_them() {
    let (mut simulation, _, _) = start_with_agents();
    let entry = JournalEntry::Invitation(simulation.create_invitation(0));
    simulation.keyring(0).append_journal(&[entry]).unwrap();
    let configured = simulation.node_config_mut(0).invitation.clone();

    revoke_invitation(&mut simulation, 0, &configured);

    assert_attached_after_restart(&mut simulation, 6 * SECOND);
}

#[test]
fn configured_invitation_of_one_hub_keeps_that_of_another() {
    let (mut simulation, _, _) = start_with_agents();
    let moved = simulation.create_agent(0, "moved");
    move_agent(&mut simulation, &moved, 3);
    let first = simulation.node_config_mut(0).invitation.clone();

    for hub in [3, 0, 3] {
        if hub == 0 {
            revoke_invitation(&mut simulation, 0, &first);
        }
        simulation.node_config_mut(0).invitation = simulation.create_invitation(hub);
        assert_attached_after_restart(&mut simulation, SECOND);
    }

    let carol = simulation.create_agent(0, "carol");
    assert_eq!(carol.address, Address::new(carol.id, "hub0"));
}

#[test]
fn move_with_a_revoked_invitation_fails_although_the_node_has_a_link() {
    let (mut simulation, alice, bob) = start_with_agents();
    let moved = simulation.create_agent(0, "moved");
    move_agent(&mut simulation, &moved, 3);
    let task = open_task(&mut simulation, &bob, &moved);
    let revoked = simulation.create_invitation(3);
    revoke_invitation(&mut simulation, 3, &revoked);

    let request = MoveRequest { invitation: revoked.to_string(), without_old_hub: false };
    let request = MoveAgentsRequest { agents: vec![alice.name], all: false, request };
    let error: ApiError = simulation.call_node(0, IdentityCommand::Move { request, wait: WAIT });

    assert!(error.message.contains("revoked"), "{error}");
    simulation.run_for(SECOND);
    assert_eq!(simulation.get_agent_info(&moved).state, AgentState::Attached);
    assert_attached_after_restart(&mut simulation, SECOND);
    assert!(!is_task_ended(&mut simulation, &moved, task));
}

#[test]
fn new_invitation_from_a_drained_hub_gets_tickets() {
    let (mut simulation, alice, bob) = start_with_agents();
    simulation.set_drained(0, true);
    simulation.run_for(3 * SECOND);
    let cosigners = Vec::from_iter((1..simulation.hub_count()).map(Host::Hub));
    simulation.partition_hosts(&[NODE], &cosigners);
    cosigners.iter().for_each(|&cosigner| simulation.cut_links(NODE, cosigner));
    simulation.run_for(SECOND / 10);

    let command = build_move(&mut simulation, &[&alice], 0, false);
    simulation.submit_command(0, command);
    simulation.run_for(SECOND);
    simulation.heal_partitions();
    simulation.run_for(10 * SECOND);

    assert_eq!(simulation.get_agent_info(&alice).state, AgentState::Attached);
    assert_messages_flow(&mut simulation, &alice, &bob);
}
