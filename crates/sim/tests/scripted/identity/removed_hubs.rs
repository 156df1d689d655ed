//! Restored and rebuilt nodes whose logs name a hub that they can no longer join.

use zoweave_node::keyring::{KeyringStorage, MemoryKeyring};

use super::moves::{build_move, move_agent, remove_first_hub};
use super::*;

/// Stops node 0, and returns a stopped node of `hub` that has only its secret.
fn rebuild_node(simulation: &mut Simulation, hub: usize) -> usize {
    simulation.stop_host(NODE, StopKind::Graceful);
    let secret = simulation.keyring(0).take_secrets().remove(0);
    let node = simulation.add_node(hub);
    simulation.keyring(node).take_secrets();
    simulation.keyring(node).append_secret(&secret).unwrap();
    node
}

#[test]
fn secret_alone_recovers_an_agent_that_has_moved() {
    let (mut simulation, alice, _) = start_with_agents();
    move_agent(&mut simulation, &alice, 3);
    let node = rebuild_node(&mut simulation, 3);

    simulation.start_host(Host::Node(node));

    assert_eq!(simulation.wait_for_state(&alice.on_node(node), AgentState::Attached).fence, 3);
}

#[test]
fn forced_move_on_a_rebuilt_node_follows_the_whole_log() {
    let (mut simulation, alice, _) = start_with_agents();
    move_agent(&mut simulation, &alice, 3);
    remove_first_hub(&mut simulation);
    let command = zoweave_node::command::MonitoringCommand::WaitForFederation { known_version: 2 };
    let federation = simulation.call_node(0, command);
    let node = rebuild_node(&mut simulation, 3);
    simulation.node_config_mut(node).federation = federation;
    simulation.filter_frames(FrameAction::Hold, |_, receiver, frame| {
        receiver == Host::Hub(3) && matches!(frame, Frame::Session(SessionFrame::Login(_)))
    });
    simulation.start_host(Host::Node(node));
    simulation.run_for(SECOND);

    let command = build_move(&mut simulation, &[], 2, true);
    simulation.submit_command(node, command);
    simulation.run_for(3 * SECOND);
    simulation.clear_frame_filter();
    simulation.run_for(3 * WAIT);

    let info = simulation.get_agent_info(&alice.on_node(node));
    assert_eq!((info.state, info.tip.sequence_number), (AgentState::Attached, 4));
    assert_eq!(info.address, Address::new(alice.id, "hub2"));
}

#[test]
fn retirement_at_a_removed_hub_survives_a_restore() {
    for (are_hubs_restored, has_secret) in [(true, true), (false, true), (false, false)] {
        let (mut simulation, alice, _) = start_with_agents();
        let node_backup = simulation.take_backup(NODE);
        let hubs = (1..simulation.hub_count()).map(Host::Hub).filter(|_| are_hubs_restored);
        let hub_backups = Vec::from_iter(hubs.map(|hub| (hub, simulation.take_backup(hub))));
        simulation.rotate_agent(&alice, RotateRequest::default());
        let command = IdentityCommand::Retire { agents: vec![alice.name.clone()], wait: WAIT };
        let expected_tip = call_for_agent(&mut simulation, 0, command).unwrap().tip;
        remove_first_hub(&mut simulation);
        simulation.stop_host(HUB, StopKind::Kill);
        for (hub, backup) in hub_backups {
            simulation.restore_host(hub, &backup);
            simulation.run_for(5 * SECOND);
        }
        if !has_secret {
            simulation.keyring(0).take_secrets();
        }

        simulation.restore_host(NODE, &node_backup);
        let command = build_move(&mut simulation, &[], 3, true);
        simulation.submit_command(0, command);
        simulation.run_for(8 * WAIT);

        let info = simulation.get_agent_info(&alice);
        assert_eq!((info.state, info.tip), (AgentState::Retired, expected_tip));
    }
}

#[test]
fn node_whose_agents_left_a_removed_hub_by_name_is_ready_and_regains_them() {
    let (mut simulation, alice, _) = start_with_agents();
    let backup = simulation.take_backup(NODE);
    let late = simulation.create_agent(0, "late");
    move_agent(&mut simulation, &alice, 3);
    move_agent(&mut simulation, &late, 2);
    remove_first_hub(&mut simulation);
    simulation.stop_host(HUB, StopKind::Kill);

    simulation.restart_host(NODE, StopKind::Graceful);
    simulation.run_for(5 * SECOND);
    let status = simulation.get_node_status(0);
    assert!(status.ready && status.is_settled);

    simulation.restore_host(NODE, &backup);
    simulation.run_for(WAIT);
    let status = simulation.get_node_status(0);
    assert_eq!((status.ready, status.agent_counts), (true, [(AgentState::Attached, 2)].into()));
}

/// Returns the sequence number of a forced move after three rotations that every restore has lost.
fn move_after_lost_rotations(request: RotateRequest, has_journal: bool) -> u32 {
    let (mut simulation, alice, _) = start_with_agents();
    let hosts = (1..simulation.hub_count()).map(Host::Hub).chain([NODE]);
    let backups = Vec::from_iter(hosts.map(|host| (host, simulation.take_backup(host))));
    for _ in 0..3 {
        simulation.rotate_agent(&alice, request.clone());
    }
    simulation.stop_host(HUB, StopKind::Kill);
    remove_first_hub(&mut simulation);
    if !has_journal {
        let keyring = MemoryKeyring::new(simulation.keyring(0).take_secrets());
        simulation.node_config_mut(0).keyring = std::sync::Arc::new(keyring);
    }
    for (host, backup) in backups {
        simulation.restore_host(host, &backup);
        simulation.run_for(5 * SECOND);
    }
    let command = build_move(&mut simulation, &[], 3, true);
    simulation.submit_command(0, command);
    simulation.wait_for_state(&alice, AgentState::Attached).tip.sequence_number
}

#[test]
fn forced_move_follows_the_emergency_rotations_that_a_removed_group_has_lost() {
    assert_eq!(move_after_lost_rotations(RotateRequest::emergency(false), true), 4);
}

#[test]
fn forced_move_follows_the_routine_rotations_that_a_removed_group_has_lost() {
    assert_eq!(move_after_lost_rotations(RotateRequest::default(), true), 4);
}

#[test]
#[should_panic(expected = "bug 1.8: the move replaces a rotation")]
fn forced_move_follows_the_rotations_that_the_journal_has_lost_too() {
    let sequence_number = move_after_lost_rotations(RotateRequest::default(), false);
    assert!(sequence_number > 3, "bug 1.8: the move replaces a rotation");
}
