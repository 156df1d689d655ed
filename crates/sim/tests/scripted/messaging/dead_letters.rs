//! No restore, retirement or damaged payload loses a dead letter.

use zoweave_client::types::Settlement;
use zoweave_protocol::TaskState;
use zoweave_runtime::{Table, TableId};
use zoweave_sim::{ConsumerMode, StopKind};

use super::consumers::{create_consumer, poll_inbox, settle_message};
use super::*;

#[test]
fn claim_that_is_newer_than_the_backup_becomes_a_dead_letter() {
    let (mut simulation, alice, bob) = start_pair();
    let backup = simulation.take_backup(BOB_NODE);
    simulation.set_consumer_mode(1, ConsumerMode::Hold);
    let message = simulation.send_message(&alice, &bob, "claimed");
    simulation.run_for(SETTLE_TIME);

    simulation.restore_host(BOB_NODE, &backup);

    assert_failed(&mut simulation, message, FailureReason::OutcomeUnknown, true);
    let [dead_letter] = list_dead_letters(&mut simulation, 1).try_into().unwrap();
    assert_eq!(dead_letter.message.payload.as_text(), Some("claimed"));
}

#[test]
fn damaged_payload_hides_no_dead_letter() {
    const INVALID_BODIES: Table<u64, ()> = Table::new(TableId::new(81, "inbox_bodies"));
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    for _ in 0..3 {
        call_send(&mut simulation, &alice, SendRequest::new(bob.address.clone(), "text")).unwrap();
    }
    simulation.run_for(SETTLE_TIME);
    let consumer = &mut create_consumer("rejecting", 3);
    for message in poll_inbox(&mut simulation, consumer) {
        settle_message(&mut simulation, consumer, Settlement::Reject, &message);
    }
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    let disk = simulation.disk_mut(BOB_NODE);
    let mut store = disk.take_snapshot().open_store();
    store.put(&INVALID_BODIES, &0, &());
    disk.restore(store.take_snapshot().unwrap());
    simulation.start_host(BOB_NODE);

    let (mut query, mut lengths) = (ListQuery { limit: 1, ..ListQuery::default() }, Vec::new());
    loop {
        let page: Page<DeadLetter> =
            simulation.call_node(1, InboxCommand::ListDeadLetters(query.clone()));
        lengths.extend(page.items.iter().map(|item| item.message.payload.bytes.len()));
        let Some(next) = page.next else { break };
        query.after = Some(next);
    }
    lengths.sort_unstable();
    assert_eq!(lengths, [0, 4, 4]);
}

#[test]
fn deleting_a_dead_letter_keeps_the_result_of_its_task() {
    let (mut simulation, alice, bob) = start_pair();
    let task = tasks::start_task(&mut simulation, &bob, &alice);
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    tasks::update_task(&mut simulation, &alice, task, Some(TaskState::Completed), "result");
    simulation.run_for(SETTLE_TIME);
    let consumer = &mut create_consumer("rejecting", 1);
    let result = poll_inbox(&mut simulation, consumer).remove(0);
    settle_message(&mut simulation, consumer, Settlement::Reject, &result);

    simulation.submit_command(1, InboxCommand::DeleteDeadLetters(vec![result.key()]));

    assert_eq!(list_dead_letters(&mut simulation, 1), []);
    let details = simulation.get_task_details(&bob, task, Duration::ZERO).unwrap();
    assert_eq!(
        details.result,
        Some(zoweave_client::types::ReceivedMessage { index: Some(0), ..result })
    );
}

#[test]
fn message_that_was_released_before_the_backup_fails_only_if_it_was_claimed_again() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let message = simulation.send_message(&alice, &bob, "released");
    simulation.run_for(SETTLE_TIME);
    let consumer = &mut create_consumer("releasing", 1);
    let received = poll_inbox(&mut simulation, consumer).remove(0);
    settle_message(&mut simulation, consumer, Settlement::Release, &received);
    let backup = simulation.take_backup(BOB_NODE);
    let reply = simulation.send_message(&bob, &alice, "makes the backup stale");
    simulation.assert_delivered(reply);

    send_identity::restore_node(&mut simulation, &bob, &backup);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.assert_delivered(message);

    send_identity::restore_node(&mut simulation, &bob, &backup);
    simulation.run_for(4 * SETTLE_TIME);
    assert_eq!(list_handled_payloads(&simulation, 1), ["released"]);
}

#[test]
fn message_that_failed_as_unprocessed_becomes_no_dead_letter_in_a_restore() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let request = SendRequest::new(bob.address.clone(), "withdrawn");
    let message = call_send(&mut simulation, &alice, request).unwrap();
    simulation.run_for(SETTLE_TIME);
    let backup = simulation.take_backup(BOB_NODE);
    simulation.submit_command(0, OutboxCommand::Cancel(message.key()));
    simulation.run_for(4 * SETTLE_TIME);

    send_identity::restore_node(&mut simulation, &bob, &backup);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.run_for(4 * SETTLE_TIME);

    assert_eq!(list_dead_letters(&mut simulation, 1), []);
    assert!(list_handled_payloads(&simulation, 1).is_empty());
}
