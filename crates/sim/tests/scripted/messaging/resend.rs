//! When a sender transmits again, and when it does not.

use zoweave_client::types::RotateRequest;
use zoweave_protocol::Settings;
use zoweave_protocol::settings::SettingOverrides;
use zoweave_sim::{ConsumerMode, StopKind};

use super::*;

/// After this long without a receipt, the next resend timeout is about a minute away.
const BACKOFF_TIME: Duration = Duration::from_secs(65);

#[test]
fn restore_of_the_recipients_hub_triggers_a_resend() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    let backup = simulation.take_backup(BOB_HUB);
    let messages = send_numbered(&mut simulation, &alice, &bob, 20);
    simulation.run_for(BACKOFF_TIME);

    simulation.restore_host(BOB_HUB, &backup);
    simulation.start_host(BOB_NODE);
    assert_delivered_in_order(&mut simulation, &messages, Duration::from_secs(3));
}

#[test]
fn restore_of_the_senders_hub_recovers_the_receipts_in_its_mailbox() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Hold);
    let messages = send_numbered(&mut simulation, &alice, &bob, 20);
    simulation.run_for(BACKOFF_TIME);
    let backup = simulation.take_backup(Host::Hub(0));
    hold_transfers(&mut simulation, ALICE_NODE);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.run_for(Duration::from_secs(5));

    simulation.restore_host(Host::Hub(0), &backup);
    simulation.cut_links(ALICE_NODE, Host::Hub(0));
    simulation.clear_frame_filter();
    assert_delivered_in_order(&mut simulation, &messages, Duration::from_secs(3));
}

#[test]
fn restart_of_the_recipients_hub_repeats_no_old_receipt() {
    let (mut simulation, alice, bob) = start_pair();
    let receipt_count =
        intercept_transfers(&mut simulation, ALICE_NODE, EnvelopeKind::Receipt, |_, _| {});
    send_numbered(&mut simulation, &alice, &bob, 1);
    simulation.run_for(Duration::from_secs(3));
    simulation.restart_host(BOB_HUB, StopKind::Kill);
    simulation.run_for(Duration::from_secs(3));
    assert_eq!(receipt_count.get(), 1);
}

#[test]
fn receipt_on_a_stalled_link_is_recovered_whether_or_not_the_hub_restarts() {
    for is_hub_restarted in [false, true] {
        let (mut simulation, alice, bob) = start_pair();
        simulation.set_consumer_mode(1, ConsumerMode::Hold);
        let messages = send_numbered(&mut simulation, &alice, &bob, 3);
        simulation.run_for(BACKOFF_TIME);
        hold_transfers(&mut simulation, BOB_HUB);
        simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
        simulation.run_for(Duration::from_secs(5));

        match is_hub_restarted {
            true => simulation.restart_host(BOB_HUB, StopKind::Kill),
            false => simulation.cut_links(BOB_NODE, BOB_HUB),
        }
        simulation.clear_frame_filter();
        assert_delivered_in_order(&mut simulation, &messages, Duration::from_secs(3));
    }
}

#[test]
fn rotation_that_overtakes_a_receipt_causes_a_prompt_new_receipt() {
    let (mut simulation, alice, bob) = start_pair();
    hold_transfers(&mut simulation, ALICE_NODE);
    let messages = send_numbered(&mut simulation, &alice, &bob, 3);
    simulation.run_for(SETTLE_TIME / 2);
    simulation.rotate_agent(&bob, RotateRequest::default());
    simulation.run_for(SETTLE_TIME / 2);

    simulation.clear_frame_filter();
    assert_delivered_in_order(&mut simulation, &messages, SETTLE_TIME);
    assert_eq!(simulation.history().list_alerts(), []);
}

#[test]
fn altered_message_or_receipt_is_rejected_and_sent_again() {
    for (node, kind) in [(BOB_NODE, EnvelopeKind::Message), (ALICE_NODE, EnvelopeKind::Receipt)] {
        let (mut simulation, alice, bob) = start_pair();
        let transfer_count = intercept_transfers(&mut simulation, node, kind, |index, transfer| {
            transfer.envelope.header.expires_at.0 += u64::from(index == 0);
        });
        let messages = send_numbered(&mut simulation, &alice, &bob, 1);
        assert_delivered_in_order(&mut simulation, &messages, SETTLE_TIME);
        assert_eq!(transfer_count.get(), 2, "{kind:?}");
    }
}

#[test]
fn persistent_rejection_is_retried_with_backoff() {
    let (mut simulation, alice, bob) = start_pair();
    let transfer_count =
        intercept_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, |_, transfer| {
            transfer.envelope.header.expires_at.0 += 1;
        });
    let message = simulation.send_message(&alice, &bob, "altered");
    simulation.run_for(Duration::from_mins(1));
    assert!((10..40).contains(&transfer_count.get()), "{transfer_count:?}");
    assert_eq!(simulation.get_result(message), None);
}

#[test]
fn timeout_recovers_a_whole_stream_of_lost_messages_or_receipts() {
    for (node, kind) in [(BOB_NODE, EnvelopeKind::Message), (ALICE_NODE, EnvelopeKind::Receipt)] {
        let (mut simulation, alice, bob) = start_pair();
        lose_transfers(&mut simulation, node, kind, |index| index < 100);
        let messages = send_numbered(&mut simulation, &alice, &bob, 100);
        assert_delivered_in_order(&mut simulation, &messages, Duration::from_secs(7));
    }
}

fn start_pair_with_notice_ttl(notice_ttl: Duration) -> (Simulation, Agent, Agent) {
    let overrides = SettingOverrides { notice_ttl: Some(notice_ttl), ..Default::default() };
    start_pair_with(Options { settings: Settings::new(overrides).unwrap(), ..Options::default() })
}

#[test]
fn sender_renews_the_notices_of_queued_messages() {
    let notice_ttl = Duration::from_mins(1);
    let (mut simulation, alice, bob) = start_pair_with_notice_ttl(notice_ttl);
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    send_numbered(&mut simulation, &alice, &bob, 4);
    simulation.run_for(3 * notice_ttl);

    simulation.stop_host(ALICE_NODE, StopKind::Graceful);
    simulation.start_host(BOB_NODE);
    simulation.run_for(SETTLE_TIME);
    assert_eq!(list_handled_payloads(&simulation, 1), ["0", "1", "2", "3"]);
}

#[test]
fn mail_that_outlives_its_notice_arrives_without_its_sender() {
    let notice_ttl = Duration::from_mins(1);
    let (mut simulation, alice, bob) = start_pair_with_notice_ttl(notice_ttl);
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    send_numbered(&mut simulation, &alice, &bob, 2);
    simulation.run_for(SETTLE_TIME);
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);
    simulation.run_for(3 * notice_ttl);

    simulation.start_host(BOB_NODE);
    simulation.run_for(SETTLE_TIME);
    assert_eq!(list_handled_payloads(&simulation, 1), ["0", "1"]);
}

#[test]
fn link_with_an_unanswered_transfer_still_carries_new_messages() {
    for silent_host in [BOB_NODE, BOB_HUB] {
        let (mut simulation, alice, bob) = start_pair();
        simulation.set_frame_filter(move |sender, _, frame| match frame {
            Frame::Relay(RelayFrame::Acknowledge(_)) if sender == silent_host => FrameAction::Drop,
            _ => FrameAction::Deliver,
        });
        simulation.send_message(&alice, &bob, "unanswered");
        simulation.run_for(Duration::from_secs(5));
        simulation.clear_frame_filter();

        let deadline = simulation.now() + SETTLE_TIME;
        let message = simulation.send_message(&alice, &bob, "later");
        simulation.assert_delivered(message);
        assert!(simulation.now() < deadline);
    }
}

#[test]
fn former_primary_forwards_its_mailboxes_while_the_sender_is_offline() {
    let options = Options { node_hubs: vec![0, 1, 1], ..Options::default() };
    let (mut simulation, alice, bob) = start_pair_with(options);
    // A member takes over only for a node that has joined it.
    simulation.create_agent(2, "carol");
    simulation.resolve_agent(alice.node, &bob);
    simulation.run_for(Duration::from_secs(2));
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    simulation.stop_host(BOB_HUB, StopKind::Kill);
    send_numbered(&mut simulation, &alice, &bob, 3);
    simulation.run_for(Duration::from_secs(2));
    assert!(simulation.get_node_status(2).acting_primary.is_some());
    assert_eq!(simulation.get_hub_status(0).backlog.queued_for_peers, []);
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);

    simulation.start_host(BOB_HUB);
    simulation.run_for(Duration::from_secs(5));
    assert_eq!(simulation.get_hub_status(1).backlog.total.envelope_count, 3);
    simulation.start_host(BOB_NODE);
    simulation.run_for(SETTLE_TIME);
    assert_eq!(list_handled_payloads(&simulation, 1), ["0", "1", "2"]);
}

/// Returns messages whose handlers run, and whose stream's next probe is minutes away.
fn hold_messages(simulation: &mut Simulation, alice: &Agent, bob: &Agent) -> Vec<MessageIndex> {
    simulation.set_consumer_mode(1, ConsumerMode::Hold);
    let messages = send_numbered(simulation, alice, bob, 3);
    simulation.run_for(Duration::from_mins(10));
    messages
}

#[test]
fn receipt_ends_the_probe_backoff_for_the_rest_of_its_stream() {
    let (mut simulation, alice, bob) = start_pair();
    let messages = hold_messages(&mut simulation, &alice, &bob);

    lose_transfers(&mut simulation, ALICE_NODE, EnvelopeKind::Receipt, |index| index == 1);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);

    assert_delivered_in_order(&mut simulation, &messages, Duration::from_secs(10));
}

#[test]
fn probe_that_finds_a_loss_ends_the_backoff_of_the_earlier_wait() {
    let (mut simulation, alice, bob) = start_pair();
    let messages = hold_messages(&mut simulation, &alice, &bob);

    // These are the three original receipts, and the two that the next probes ask for.
    let receipt_count = intercept_transfers(
        &mut simulation,
        ALICE_NODE,
        EnvelopeKind::Receipt,
        |index, transfer| {
            if index < 5 {
                transfer.envelope.header.sender = zoweave_protocol::AgentId::MIN;
            }
        },
    );
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    assert!(simulation.run_until(Duration::from_mins(5), |_| receipt_count.get() == 5));

    assert_delivered_in_order(&mut simulation, &messages, Duration::from_secs(10));
}

#[test]
fn failback_makes_the_acting_primarys_own_nodes_resend() {
    // Each cosigner has a sender, so one of them is at the acting primary.
    let node_hubs = vec![0, 1, 2, 3, 4, 5];
    let mut simulation = Simulation::start(Options { node_hubs, ..Options::default() });
    let agents = Vec::from_iter((0..6).map(|node| simulation.create_agent(node, "agent")));
    simulation.run_for(Duration::from_secs(2));
    simulation.stop_host(BOB_HUB, StopKind::Kill);
    simulation.run_for(Duration::from_secs(5));
    simulation.set_consumer_mode(1, ConsumerMode::Hold);
    let messages =
        [0, 2, 3, 4, 5].map(|node| simulation.send_message(&agents[node], &agents[1], "held"));
    simulation.run_for(Duration::from_mins(10));
    // The receipts stay in the buffers of an overloaded link until the failback closes it.
    simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
        sender == BOB_NODE && matches!(frame, Frame::Relay(RelayFrame::Transfer(_)))
    });
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.run_for(Duration::from_secs(2));
    simulation.clear_frame_filter();

    let start = simulation.now();
    simulation.start_host(BOB_HUB);

    messages.into_iter().for_each(|message| simulation.assert_delivered(message));
    let elapsed = simulation.now().duration_since(start);
    assert!(elapsed < Duration::from_secs(5), "the outcomes took {elapsed:?} of virtual time");
}
