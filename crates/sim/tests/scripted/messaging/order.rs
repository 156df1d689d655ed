//! Messages from one agent to one queue are offered in the order sent.

use zoweave_client::types::{PollRequest, RotateRequest};
use zoweave_protocol::mutation::{Rule, assert_rule_is_needed};
use zoweave_sim::{ConsumerMode, StopKind};

use super::consumers::{LEASE, create_consumer, poll_payloads};
use super::*;

#[test]
fn recipient_reports_a_lost_predecessor_before_any_timeout() {
    let (mut simulation, alice, bob) = start_pair();
    lose_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, |index| index == 0);
    let messages = send_numbered(&mut simulation, &alice, &bob, 3);
    assert_delivered_in_order(&mut simulation, &messages, SETTLE_TIME);
}

#[test]
fn order_survives_the_loss_of_every_third_copy() {
    let (mut simulation, alice, bob) = start_pair();
    lose_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, |index| {
        index % 3 == 1 && index < 200
    });
    let messages = send_numbered(&mut simulation, &alice, &bob, 50);
    assert_delivered_in_order(&mut simulation, &messages, Duration::from_secs(10));
}

#[test]
fn backlog_in_the_inbox_is_sealed_again_after_the_sender_rotates() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let messages = send_numbered(&mut simulation, &alice, &bob, 5);
    simulation.run_for(SETTLE_TIME);

    hold_transfers(&mut simulation, BOB_NODE);
    let tip = simulation.rotate_agent(&alice, RotateRequest::emergency(false)).tip;
    simulation.run_for(SETTLE_TIME);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.run_for(SETTLE_TIME);
    assert!(list_handled_payloads(&simulation, 1).is_empty(), "the claim accepted a revoked key");

    simulation.clear_frame_filter();
    assert_delivered_in_order(&mut simulation, &messages, SETTLE_TIME);
    let handled = simulation.history().list_handled_messages(1);
    assert!(handled.iter().all(|message| message.sender_tip == tip));
}

#[test]
fn key_that_is_revoked_between_arrival_and_claim_is_rejected() {
    assert_rule_is_needed(Rule::ClaimRechecksKey, || {
        let (mut simulation, alice, bob) = start_pair();
        simulation.set_consumer_mode(bob.node, ConsumerMode::Idle);
        simulation.send_message(&alice, &bob, "queued");
        simulation.run_for(SETTLE_TIME);
        hold_transfers(&mut simulation, BOB_NODE);
        simulation.rotate_agent(&alice, RotateRequest::emergency(false));
        simulation.run_for(SETTLE_TIME);
        simulation.set_consumer_mode(bob.node, ConsumerMode::Acknowledge);
        simulation.run_for(SETTLE_TIME);
        simulation.check_promises().is_ok()
    });
}

#[test]
fn backlog_in_the_mailbox_is_sealed_again_after_the_sender_rotates() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    let messages = send_numbered(&mut simulation, &alice, &bob, 5);
    simulation.run_for(SETTLE_TIME);
    simulation.rotate_agent(&alice, RotateRequest::default());
    simulation.start_host(BOB_NODE);
    assert_delivered_in_order(&mut simulation, &messages, SETTLE_TIME);
}

#[test]
fn expired_message_does_not_let_its_successor_overtake_a_lost_one() {
    let (mut simulation, alice, bob) = start_pair();
    let mut lost_id = None;
    intercept_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, move |_, transfer| {
        let header = &mut transfer.envelope.header;
        if *lost_id.get_or_insert(header.message_id) == header.message_id {
            header.sender = AgentId::MIN;
        }
    });
    let first = simulation.send_message(&alice, &bob, "0");
    let expiring = send_with_ttl(&mut simulation, &alice, &bob, Duration::from_secs(1));
    let last = simulation.send_message(&alice, &bob, "1");
    assert_failed(&mut simulation, expiring, FailureReason::Expired, false);
    simulation.run_for(SETTLE_TIME);

    simulation.clear_frame_filter();
    assert_delivered_in_order(&mut simulation, &[first, last], Duration::from_secs(10));
}

#[test]
fn order_survives_crashes_of_both_nodes() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Hold);
    let messages = send_numbered(&mut simulation, &alice, &bob, 100);
    simulation.run_for(SETTLE_TIME);
    simulation.restart_host(ALICE_NODE, StopKind::PowerLoss);
    simulation.restart_host(BOB_NODE, StopKind::PowerLoss);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);

    assert_delivered_in_order(&mut simulation, &messages, Duration::from_secs(10));
    assert_eq!(simulation.history().list_alerts(), []);
}

#[test]
fn queue_without_a_consumer_does_not_block_another() {
    let (mut simulation, alice, bob) = start_pair();
    let queue = Some("unread".parse().unwrap());
    let request = SendRequest { queue, ..SendRequest::new(bob.address.clone(), "unread") };
    simulation.send_request(&alice, MessageRequest::Send(request));
    let messages = send_numbered(&mut simulation, &alice, &bob, 2);
    assert_delivered_in_order(&mut simulation, &messages, SETTLE_TIME);
}

#[test]
fn senders_take_turns_in_a_queue() {
    let (mut simulation, alice, bob) = start_pair();
    let carol = simulation.create_agent(2, "carol");
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    send_numbered(&mut simulation, &alice, &bob, 20);
    simulation.run_for(SETTLE_TIME);
    let message = simulation.send_message(&carol, &bob, "carol");
    simulation.run_for(SETTLE_TIME);

    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.assert_delivered(message);
    assert_eq!(list_handled_payloads(&simulation, 1)[..3], ["0", "carol", "1"]);
}

#[test]
fn fenced_retry_does_not_let_its_successor_overtake_earlier_messages() {
    let (mut simulation, alice, bob) = start_pair();
    let first = SendRequest {
        idempotency_key: Some("key".into()),
        ..SendRequest::new(bob.address.clone(), "retry")
    };
    call_send(&mut simulation, &alice, first.clone()).unwrap();
    simulation.run_for(SETTLE_TIME);
    for agent in [&alice, &bob] {
        simulation.restore_host(Host::Node(agent.node), &Default::default());
    }
    simulation.run_for(SETTLE_TIME);
    simulation.set_consumer_mode(bob.node, ConsumerMode::Idle);
    send_numbered(&mut simulation, &alice, &bob, 2);
    let retry = SendRequest { retry: true, ..first };
    let retry = simulation.send_request(&alice, MessageRequest::Send(retry));
    let last = simulation.send_message(&alice, &bob, "last");
    assert_failed(&mut simulation, retry, FailureReason::OutcomeUnknown, true);

    simulation.set_consumer_mode(bob.node, ConsumerMode::Acknowledge);

    simulation.assert_delivered(last);
    assert_eq!(list_handled_payloads(&simulation, bob.node), ["retry", "0", "1", "last"]);
}

#[test]
fn large_message_delays_only_its_own_pair_of_agents_on_each_link() {
    for host in [Host::Hub(0), BOB_HUB, BOB_NODE] {
        let (mut simulation, alice, bob) = start_pair();
        let carol = simulation.create_agent(1, "carol");
        let bulk_message_count = Rc::new(Cell::new(0));
        let count = bulk_message_count.clone();
        simulation.set_frame_filter(move |_, receiver, frame| match frame {
            Frame::Relay(RelayFrame::BackgroundTransfer(_)) if receiver == host => {
                FrameAction::Hold
            }
            Frame::Relay(RelayFrame::Transfer(transfers)) if receiver == BOB_NODE => {
                count.set(count.get() + transfers.len());
                FrameAction::Deliver
            }
            _ => FrameAction::Deliver,
        });
        // The large messages fill the window of their lane.
        let delayed = [16 << 20, 1, 16 << 20, 1]
            .map(|length| simulation.send_message(&alice, &bob, vec![0; length]));
        simulation.run_for(Duration::from_millis(100));
        simulation.send_message(&alice, &carol, "small");
        simulation.run_for(Duration::from_millis(100));
        assert_eq!(list_handled_payloads(&simulation, 1), ["small"]);
        assert_eq!(bulk_message_count.get(), 1);

        simulation.clear_frame_filter();
        delayed.into_iter().for_each(|message| simulation.assert_delivered(message));
    }
}

#[test]
fn late_copy_that_names_an_expired_predecessor_is_not_overtaken() {
    let (mut simulation, alice, bob) = start_pair();
    let (transfer_sender, transfers) = std::sync::mpsc::channel();
    intercept_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, move |_, transfer| {
        transfer_sender.send(transfer.clone()).unwrap();
    });
    simulation.run_for(SETTLE_TIME);
    simulation.set_path_blocked(BOB_NODE, BOB_HUB, true);
    send_with_ttl(&mut simulation, &alice, &bob, SETTLE_TIME);
    let messages = send_numbered(&mut simulation, &alice, &bob, 2);
    simulation.run_for(SETTLE_TIME);
    simulation.pause_host(ALICE_NODE);
    lose_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, |_| true);
    // The detach returns all three unconfirmed claims to the queue.
    simulation.set_consumer_mode(bob.node, ConsumerMode::Idle);
    simulation.cut_links(BOB_NODE, BOB_HUB);
    simulation.heal_partitions();
    simulation.run_for(4 * SETTLE_TIME);

    simulation.clear_frame_filter();
    let late_copy = transfers.try_iter().nth(1).unwrap();
    simulation.inject_frame(BOB_HUB, BOB_NODE, RelayFrame::Transfer(vec![late_copy]));
    simulation.run_for(SETTLE_TIME);
    simulation.set_consumer_mode(bob.node, ConsumerMode::Acknowledge);
    simulation.run_for(SETTLE_TIME);
    simulation.resume_host(ALICE_NODE);

    assert_delivered_in_order(&mut simulation, &messages, SETTLE_TIME);
}

#[test]
fn claim_that_is_released_for_its_revoked_key_is_not_overtaken() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.run_for(SETTLE_TIME);
    simulation.set_path_blocked(BOB_NODE, BOB_HUB, true);
    let messages = send_numbered(&mut simulation, &alice, &bob, 2);
    simulation.run_for(SETTLE_TIME);
    lose_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, |index| index == 0);
    simulation.rotate_agent(&alice, RotateRequest::default());
    simulation.run_for(SETTLE_TIME);

    simulation.heal_partitions();

    assert_delivered_in_order(&mut simulation, &messages, Duration::from_secs(5));
}

#[test]
fn repeated_key_of_a_restored_sender_does_not_let_its_successor_overtake() {
    // Transfer 3 is the repeated message, and transfer 2 its predecessor.
    let losses: [&[usize]; 4] = [&[], &[2], &[3], &[2, 3]];
    for (mode, lost_indexes) in [ConsumerMode::Acknowledge, ConsumerMode::Hold]
        .into_iter()
        .flat_map(|mode| losses.map(|lost_indexes| (mode, lost_indexes)))
    {
        let (mut simulation, alice, bob) = start_pair();
        let backup = simulation.take_backup(ALICE_NODE);
        let mut old = SendRequest {
            idempotency_key: Some("old".into()),
            ..SendRequest::new(bob.address.clone(), "old")
        };
        simulation.set_consumer_mode(bob.node, mode);
        call_send(&mut simulation, &alice, old.clone()).unwrap();
        simulation.run_for(SETTLE_TIME);
        simulation.restore_host(ALICE_NODE, &backup);
        simulation.stop_host(BOB_NODE, StopKind::Graceful);
        send_numbered(&mut simulation, &alice, &bob, 3);
        simulation.run_for(SETTLE_TIME);
        old.retry = true;
        call_send(&mut simulation, &alice, old).unwrap();
        let last = simulation.send_message(&alice, &bob, "3");
        simulation.run_for(SETTLE_TIME);
        lose_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, |index| {
            lost_indexes.contains(&index)
        });

        simulation.start_host(BOB_NODE);
        simulation.run_for(4 * SETTLE_TIME);

        simulation.set_consumer_mode(bob.node, ConsumerMode::Acknowledge);
        simulation.assert_delivered(last);
        assert_eq!(
            list_handled_payloads(&simulation, bob.node),
            ["old", "0", "1", "2", "3"],
            "{mode:?}, {lost_indexes:?}"
        );
    }
}

#[test]
fn released_claim_is_not_overtaken_across_an_expired_message() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.run_for(SETTLE_TIME);
    simulation.set_path_blocked(BOB_NODE, BOB_HUB, true);
    let first = simulation.send_message(&alice, &bob, "0");
    send_with_ttl(&mut simulation, &alice, &bob, SETTLE_TIME);
    let last = simulation.send_message(&alice, &bob, "1");
    simulation.run_for(SETTLE_TIME);
    // The detach returns all three unconfirmed claims to the queue.
    simulation.set_consumer_mode(bob.node, ConsumerMode::Idle);
    simulation.pause_host(ALICE_NODE);
    lose_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, |_| true);
    simulation.cut_links(BOB_NODE, BOB_HUB);
    simulation.heal_partitions();
    simulation.run_for(4 * SETTLE_TIME);

    // Each dead consumer returns the first message again, the second one after a delay.
    for name in ["first", "second"] {
        let consumer = &mut PollRequest {
            redeliver: true,
            redeliver_delay_ms: 20_000,
            ..create_consumer(name, 1)
        };
        assert_eq!(poll_payloads(&mut simulation, consumer), "0");
        simulation.run_for(2 * LEASE);
    }
    simulation.set_consumer_mode(bob.node, ConsumerMode::Acknowledge);
    simulation.run_for(SETTLE_TIME);
    simulation.resume_host(ALICE_NODE);

    assert_delivered_in_order(&mut simulation, &[first, last], Duration::from_secs(20));
}
