//! A stream continues without its sender once its missing messages can no longer be offered.

use zoweave_client::types::RotateRequest;
use zoweave_protocol::TaskState;
use zoweave_sim::{ConsumerMode, StopKind};

use super::tasks::{start_task, update_task};
use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// Sends one message with each lifetime in seconds, which is also its payload, and stops the sender.
fn send_and_stop(
    simulation: &mut Simulation,
    sender: &Agent,
    recipient: &Agent,
    lifetimes: &[u64],
) {
    for seconds in lifetimes {
        let request = SendRequest::new(recipient.address.clone(), seconds.to_string());
        call_send(simulation, sender, SendRequest { ttl_ms: Some(seconds * 1000), ..request })
            .unwrap();
    }
    simulation.run_for(SETTLE_TIME);
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);
}

/// Returns the handled payloads of a recipient that starts after `downtime`.
fn receive_after_downtime(lifetimes: &[u64], downtime: Duration) -> String {
    let (mut simulation, alice, bob) = start_pair();
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    send_and_stop(&mut simulation, &alice, &bob, lifetimes);
    simulation.run_for(downtime);
    simulation.start_host(BOB_NODE);
    simulation.run_for(3 * SECOND);
    list_handled_payloads(&simulation, 1).join(" ")
}

#[test]
fn messages_that_expired_in_the_mailbox_block_no_later_one() {
    // After the longer downtime, the hub has deleted the expired copies.
    for downtime in [20 * SECOND, 400 * SECOND] {
        assert_eq!(receive_after_downtime(&[900, 10, 5, 800], downtime), "900 800");
    }
}

#[test]
fn many_messages_with_decreasing_expiries_block_no_later_one() {
    for longest in [10, 60] {
        let lifetimes = Vec::from_iter([900].into_iter().chain((5..=longest).rev()).chain([800]));
        assert_eq!(receive_after_downtime(&lifetimes, 400 * SECOND), "900 800");
    }
}

#[test]
#[should_panic(expected = "bug 3.14: the last message waits for its sender")]
fn message_between_two_merged_expiries_blocks_no_later_one() {
    let payloads = receive_after_downtime(&[5000, 4000, 3000, 2000, 600, 10, 5, 800], 400 * SECOND);
    assert_eq!(
        payloads, "5000 4000 3000 2000 600 800",
        "bug 3.14: the last message waits for its sender"
    );
}

#[test]
fn lost_message_blocks_its_stream_exactly_until_its_expiry() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    send_and_stop(&mut simulation, &alice, &bob, &[30, 10, 900]);
    lose_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, |index| index < 2);
    simulation.start_host(BOB_NODE);

    simulation.run_for(25 * SECOND);
    assert!(list_handled_payloads(&simulation, 1).is_empty());
    simulation.run_for(7 * SECOND);
    assert_eq!(list_handled_payloads(&simulation, 1), ["900"]);
}

#[test]
fn claim_that_a_restore_erased_blocks_no_later_message() {
    let (mut simulation, alice, bob) = start_pair();
    let backup = simulation.take_backup(BOB_NODE);
    simulation.set_consumer_mode(1, ConsumerMode::Hold);
    simulation.send_message(&alice, &bob, "claimed");
    simulation.run_for(20 * SECOND);
    simulation.restore_disk(BOB_NODE, &backup);
    simulation.run_for(SETTLE_TIME);
    send_and_stop(&mut simulation, &alice, &bob, &[900]);

    simulation.restart_consumer(1);
    simulation.start_host(BOB_NODE);
    simulation.run_for(3 * SECOND);

    assert_eq!(list_handled_payloads(&simulation, 1), ["claimed", "900"]);
}

#[test]
fn delivered_message_blocks_no_later_one_after_a_rotation() {
    let (mut simulation, alice, bob) = start_pair();
    let mut consumer = consumers::create_consumer("consumer", 1);
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    simulation.send_message(&alice, &bob, "first");
    send_with_ttl(&mut simulation, &alice, &bob, 20 * SECOND);
    simulation.run_for(SETTLE_TIME);
    let first = consumers::poll_inbox(&mut simulation, &mut consumer).remove(0);
    let settlement = zoweave_client::types::Settlement::Acknowledge;
    consumers::settle_message(&mut simulation, &consumer, settlement, &first);
    simulation.run_for(SETTLE_TIME);
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    simulation.send_message(&alice, &bob, "last");
    simulation.run_for(SETTLE_TIME);
    simulation.rotate_agent(&alice, RotateRequest::default());
    simulation.run_for(2 * SECOND);
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);
    simulation.run_for(30 * SECOND);

    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.start_host(BOB_NODE);
    simulation.run_for(3 * SECOND);

    assert_eq!(list_handled_payloads(&simulation, 1).last(), Some(&"last"));
}

#[test]
fn messages_that_fail_on_arrival_block_no_later_one() {
    let (mut simulation, alice, bob) = start_pair();
    let task = start_task(&mut simulation, &bob, &alice);
    // The worker does not learn of the cancellation.
    hold_transfers(&mut simulation, ALICE_NODE);
    update_task(&mut simulation, &bob, task, Some(TaskState::Canceled), "");
    simulation.run_for(SETTLE_TIME);
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    for _ in 0..30 {
        update_task(&mut simulation, &alice, task, Some(TaskState::Working), "progress");
    }
    simulation.run_for(2 * SECOND);
    send_and_stop(&mut simulation, &alice, &bob, &[900]);

    simulation.start_host(BOB_NODE);
    simulation.run_for(3 * SECOND);

    assert_eq!(list_handled_payloads(&simulation, 1), ["900"]);
}

/// Bob's node stores a message whose predecessor is missing, and `fork_state` is called. After a
/// later state has failed the predecessor and delivered the message, `revert_state` is called.
fn check_finished_message_behind_gap<T>(
    fork_state: impl FnOnce(&mut Simulation) -> T,
    revert_state: impl FnOnce(&mut Simulation, T),
) {
    let (mut simulation, alice, bob) = start_pair();
    lose_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, |index| index != 1);
    let request = SendRequest::new(bob.address.clone(), "canceled");
    let predecessor = call_send(&mut simulation, &alice, request).unwrap();
    let message = simulation.send_message(&alice, &bob, "delivered");
    simulation.run_for(SETTLE_TIME);
    let state = fork_state(&mut simulation);
    simulation.call_node::<Vec<Outcome>>(alice.node, OutboxCommand::Cancel(predecessor.key()));
    simulation.run_for(SETTLE_TIME);
    simulation.clear_frame_filter();
    simulation.assert_delivered(message);
    simulation.run_for(5 * SECOND);

    revert_state(&mut simulation, state);
    simulation.run_for(30 * SECOND);

    assert_eq!(simulation.get_agent_info(&bob).fence, 1);
    assert_eq!(simulation.check_held_mail(&[alice, bob]), Ok(()));
    assert!(list_dead_letters(&mut simulation, 1).is_empty());
    simulation.check_promises().unwrap();
}

#[test]
fn restored_inbox_does_not_count_a_finished_message_behind_a_gap() {
    check_finished_message_behind_gap(
        |simulation| simulation.take_backup(BOB_NODE),
        |simulation, backup| simulation.restore_host(BOB_NODE, &backup),
    );
}

#[test]
fn inbox_that_recovers_without_a_restart_does_not_count_a_finished_message_behind_a_gap() {
    check_finished_message_behind_gap(
        |simulation| {
            let backup = simulation.take_backup(BOB_NODE);
            let clone = Host::Node(simulation.clone_node(1, &backup, true));
            // A pause of over 30 s would restart the node.
            simulation.pause_host(BOB_NODE);
            simulation.hosts().for_each(|host| simulation.cut_links(BOB_NODE, host));
            simulation.run_for(SECOND);
            lose_transfers(simulation, clone, EnvelopeKind::Message, |_| true);
            simulation.start_host(clone);
            clone
        },
        |simulation, clone| {
            simulation.stop_host(clone, StopKind::Graceful);
            simulation.resume_host(BOB_NODE);
        },
    );
}
