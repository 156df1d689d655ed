//! Mail that a hub has acknowledged reaches its recipient although its sender cannot resend it.

use zoweave_client::types::{AgentInfo, MoveAgentsRequest, MoveRequest};
use zoweave_node::command::IdentityCommand;
use zoweave_protocol::Settings;
use zoweave_protocol::federation::FederationChange;
use zoweave_protocol::settings::SettingOverrides;
use zoweave_sim::StopKind;

use super::*;
use crate::federation_changes::publish_change;

const MESSAGE_COUNT: usize = 5;
const NOTICE_TTL: Duration = Duration::from_secs(60);
const FAULT_TIME: Duration = Duration::from_secs(20);

fn start_with_short_notices() -> (Simulation, Agent, Agent) {
    let overrides = SettingOverrides { notice_ttl: Some(NOTICE_TTL), ..Default::default() };
    start_pair_with(Options { settings: Settings::new(overrides).unwrap(), ..Options::default() })
}

/// Leaves both nodes stopped.
fn fill_mailbox(simulation: &mut Simulation, alice: &Agent, bob: &Agent) -> Vec<MessageIndex> {
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    let messages = send_numbered(simulation, alice, bob, MESSAGE_COUNT);
    simulation.run_for(4 * SETTLE_TIME);
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);
    messages
}

fn start_without_lookups(simulation: &mut Simulation, node: Host) {
    simulation.filter_frames(FrameAction::Drop, move |sender, _, frame| {
        sender == node && matches!(frame, Frame::Lookup(_))
    });
    simulation.start_host(node);
    simulation.run_for(FAULT_TIME);
    simulation.clear_frame_filter();
}

#[track_caller]
fn assert_mail_is_handled(simulation: &mut Simulation) {
    simulation.run_for(FAULT_TIME);
    assert_eq!(list_handled_payloads(simulation, 1), ["0", "1", "2", "3", "4"]);
}

#[test]
fn old_mail_survives_a_failed_renewal_of_its_notice() {
    let (mut simulation, alice, bob) = start_with_short_notices();
    fill_mailbox(&mut simulation, &alice, &bob);
    simulation.run_for(NOTICE_TTL);
    start_without_lookups(&mut simulation, BOB_NODE);
    assert_mail_is_handled(&mut simulation);
}

#[test]
fn old_receipts_survive_a_failed_renewal_of_their_notice() {
    let (mut simulation, alice, bob) = start_with_short_notices();
    let messages = fill_mailbox(&mut simulation, &alice, &bob);
    simulation.start_host(BOB_NODE);
    assert_mail_is_handled(&mut simulation);
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    simulation.run_for(NOTICE_TTL);
    start_without_lookups(&mut simulation, ALICE_NODE);
    assert_delivered_in_order(&mut simulation, &messages, FAULT_TIME);
}

#[test]
fn mail_survives_a_slow_clock_of_its_recipient() {
    let (mut simulation, alice, bob) = start_pair();
    fill_mailbox(&mut simulation, &alice, &bob);
    simulation.set_clock_offset(BOB_NODE, -600_000);
    simulation.start_host(BOB_NODE);
    simulation.run_for(FAULT_TIME);
    simulation.set_clock_offset(BOB_NODE, 0);
    assert_mail_is_handled(&mut simulation);
}

#[test]
fn mailbox_follows_its_agent_through_several_moves() {
    for hubs in [&[11][..], &[11, 7], &[11, 1]] {
        let (mut simulation, alice, bob) =
            start_pair_with(Options { hub_count: 14, ..Options::default() });
        simulation.filter_frames(FrameAction::Drop, |_, receiver, frame| {
            receiver == BOB_NODE && matches!(frame, Frame::Relay(RelayFrame::Transfer(_)))
        });
        fill_mailbox(&mut simulation, &alice, &bob);
        for &hub in hubs {
            simulation.start_host(BOB_NODE);
            simulation.run_for(2 * SETTLE_TIME);
            let invitation = simulation.create_invitation(hub).to_string();
            let request = MoveRequest { invitation, without_old_hub: false };
            let request = MoveAgentsRequest { agents: Vec::new(), all: true, request };
            let command = IdentityCommand::Move { request, wait: FAULT_TIME };
            simulation.call_node::<BatchResults<AgentInfo>>(1, command).remove(0).unwrap();
            simulation.stop_host(BOB_NODE, StopKind::Graceful);
            simulation.run_for(4 * SETTLE_TIME);
        }
        simulation.clear_frame_filter();
        simulation.start_host(BOB_NODE);
        assert_mail_is_handled(&mut simulation);
    }
}

#[test]
fn forwarded_mail_of_a_rotated_sender_closes_no_link_between_hubs() {
    let (mut simulation, alice, bob) = start_pair_with(Options::default());
    simulation.filter_frames(FrameAction::Drop, |_, receiver, frame| {
        assert!(!matches!(frame, Frame::Error(_)), "{frame:?}");
        let Frame::Relay(RelayFrame::Transfer(transfers)) = frame else { return false };
        // The mailbox keeps the copies under the old key.
        receiver == BOB_NODE || transfers[0].envelope.header.sender_tip.sequence_number > 0
    });
    let messages = fill_mailbox(&mut simulation, &alice, &bob);
    simulation.start_host(ALICE_NODE);
    simulation.run_for(2 * SETTLE_TIME);
    simulation.rotate_agent(&alice, Default::default());
    simulation.stop_host(ALICE_NODE, StopKind::Kill);
    simulation.start_host(BOB_NODE);
    simulation.run_for(2 * SETTLE_TIME);
    let invitation = simulation.create_invitation(3).to_string();
    let request = MoveRequest { invitation, without_old_hub: false };
    let request = MoveAgentsRequest { agents: Vec::new(), all: true, request };
    let command = IdentityCommand::Move { request, wait: FAULT_TIME };
    simulation.call_node::<BatchResults<AgentInfo>>(1, command).remove(0).unwrap();
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    simulation.run_for(FAULT_TIME);

    simulation.clear_frame_filter();
    simulation.start_stopped_hosts();
    messages.into_iter().for_each(|message| simulation.assert_delivered(message));
}

#[test]
fn quota_of_the_next_hub_evicts_nothing_and_blocks_no_other_recipient() {
    let options = Options { hub_count: 2, node_hubs: vec![0, 1, 1], ..Options::default() };
    let (mut simulation, alice, bob) = start_pair_with(options);
    let carol = simulation.create_agent(2, "carol");
    simulation.resolve_agent(0, &bob);
    simulation.resolve_agent(0, &carol);
    // Bob's hub is the backup that confirms alice's transmissions.
    simulation.filter_frames(FrameAction::Drop, |_, receiver, frame| {
        receiver == BOB_HUB && matches!(frame, Frame::Relay(_))
    });
    fill_mailbox(&mut simulation, &alice, &bob);
    simulation.stop_host(BOB_HUB, StopKind::Graceful);
    simulation.clear_frame_filter();
    simulation.hub_config_mut(1).quotas.mailbox_messages = 2;
    simulation.start_host(BOB_HUB);
    simulation.run_for(FAULT_TIME);
    assert_eq!(simulation.get_hub_status(0).backlog.total.envelope_count, 3);

    simulation.start_host(ALICE_NODE);
    let message = simulation.send_message(&alice, &carol, "other");
    simulation.assert_delivered(message);
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);
    simulation.start_host(BOB_NODE);
    assert_mail_is_handled(&mut simulation);
}

fn replace_cosigner(simulation: &mut Simulation, hub: &str, cosigner: String) {
    let base = simulation.federation().file().clone();
    let change = FederationChange::ReplaceCosigner { hub: hub.into(), cosigner, replacement: None };
    publish_change(simulation, 0, &base, change);
    simulation.run_for(10 * SETTLE_TIME);
}

fn replace_senders_cosigner(simulation: &mut Simulation) {
    let cosigner = simulation.federation().hubs()[0].cosigners[4].clone();
    replace_cosigner(simulation, "hub0", cosigner);
}

#[test]
fn mail_survives_until_its_recipient_has_the_federation_version_of_its_notice() {
    let (mut simulation, alice, bob) =
        start_pair_with(Options { hub_count: 7, ..Options::default() });
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    replace_senders_cosigner(&mut simulation);
    simulation.rotate_agent(&alice, Default::default());
    fill_mailbox(&mut simulation, &alice, &bob);
    simulation.filter_frames(FrameAction::Drop, |_, receiver, frame| {
        receiver == BOB_NODE && matches!(frame, Frame::Federation(_))
    });
    simulation.start_host(BOB_NODE);
    simulation.run_for(4 * SETTLE_TIME);
    assert!(list_handled_payloads(&simulation, 1).is_empty());
    simulation.clear_frame_filter();
    assert_mail_is_handled(&mut simulation);
}

#[test]
fn notice_that_a_late_publication_invalidates_is_renewed() {
    let mut simulation = Simulation::start(Options { hub_count: 7, ..Options::default() });
    simulation.hosts().for_each(|host| simulation.set_clock_offset(host, 7 * 3_600_000));
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    fill_mailbox(&mut simulation, &alice, &bob);
    replace_senders_cosigner(&mut simulation);
    simulation.filter_frames(FrameAction::Hold, |_, receiver, frame| {
        receiver == BOB_NODE && matches!(frame, Frame::Relay(_))
    });
    simulation.start_host(BOB_NODE);
    simulation.run_for(4 * SETTLE_TIME);
    simulation.clear_frame_filter();
    assert_mail_is_handled(&mut simulation);
}

#[test]
fn acting_primary_that_leaves_the_group_forwards_its_mailboxes() {
    let options = Options { hub_count: 7, node_hubs: vec![0, 1, 1], ..Options::default() };
    let (mut simulation, _, bob) = start_pair_with(options);
    simulation.create_agent(2, "carol");
    simulation.resolve_agent(0, &bob);
    simulation.stop_host(BOB_HUB, StopKind::Kill);
    simulation.run_for(FAULT_TIME);
    let primary = simulation.get_node_status(2).acting_primary.unwrap();
    // Within one group, so that the acting primary does not remain in the sender's.
    let sender = simulation.create_agent(2, "carol");
    fill_mailbox(&mut simulation, &sender, &bob);
    simulation.stop_host(Host::Node(2), StopKind::Graceful);
    replace_cosigner(&mut simulation, "hub1", primary);
    simulation.start_host(BOB_HUB);
    simulation.start_host(BOB_NODE);
    assert_mail_is_handled(&mut simulation);
}
