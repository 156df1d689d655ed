//! An outcome belongs to one send, although an expired idempotency key gives the next one the same id.

use zoweave_client::types::{MessageKey, OutcomesRequest, WaitCondition};
use zoweave_sim::Backup;

use super::*;

/// Returns a backup in which a key's first message is delivered, and its pending second message.
fn send_twice_with_one_key() -> (Simulation, Agent, Backup, MessageIndex) {
    let (mut simulation, alice, bob) = start_pair();
    let build_request = |payload: &str| {
        MessageRequest::Send(SendRequest {
            ttl_ms: Some(5000),
            idempotency_key: Some("daily job".to_owned()),
            ..SendRequest::new(bob.address.clone(), payload.to_owned())
        })
    };
    let first = simulation.send_request(&alice, build_request("first"));
    simulation.assert_delivered(first);
    let backup = simulation.take_backup(ALICE_NODE);
    simulation.run_for(Duration::from_mins(11));
    hold_transfers(&mut simulation, BOB_NODE);
    let second = simulation.send_request(&alice, build_request("second"));
    simulation.run_for(SETTLE_TIME);
    assert!(simulation.get_result(second).is_none());
    (simulation, alice, backup, second)
}

fn query_without_send_id(
    simulation: &mut Simulation,
    sender: &Agent,
    message: MessageIndex,
) -> Option<FailureReason> {
    let id = simulation.get_message_id(message);
    let messages = vec![MessageKey { agent: sender.name.clone(), id, send_id: None }];
    let request = OutcomesRequest { messages, wait_ms: 0, until: WaitCondition::AllFinal };
    let outcomes: Vec<Outcome> =
        simulation.call_node(sender.node, OutboxCommand::WaitForOutcomes(request));
    outcomes[0].failure.map(|failure| failure.reason)
}

#[test]
fn reused_key_does_not_get_the_earlier_outcome_after_a_restore() {
    let (mut simulation, _, backup, second) = send_twice_with_one_key();
    simulation.restore_host(ALICE_NODE, &backup);
    let outcome = simulation.wait_for_outcome(second);
    assert_eq!(list_handled_payloads(&simulation, 1), ["first"]);
    assert_eq!(outcome.failure.unwrap().reason, FailureReason::SenderRestored);
    simulation.check_promises().unwrap();
}

#[test]
fn query_without_a_send_id_gets_no_earlier_outcome_after_a_marked_restore() {
    let (mut simulation, alice, backup, second) = send_twice_with_one_key();
    simulation.isolate_host(ALICE_NODE);
    simulation.restore_host(ALICE_NODE, &backup.with_restore_mark());
    for _ in 0..2 {
        // An unknown message is pending for the first 1.5 s, in which the node may import its record.
        let id = simulation.get_message_id(second);
        let messages = vec![MessageKey { agent: alice.name.clone(), id, send_id: None }];
        let request = OutcomesRequest { messages, wait_ms: 2000, until: WaitCondition::AllFinal };
        let outcomes: Vec<Outcome> =
            simulation.call_node(alice.node, OutboxCommand::WaitForOutcomes(request));
        let reason = outcomes[0].failure.map(|failure| failure.reason);
        assert_eq!(reason, Some(FailureReason::SenderRestored));
        simulation.run_for(SETTLE_TIME);
        simulation.restart_host(ALICE_NODE, zoweave_sim::StopKind::Kill);
    }
}

#[test]
fn query_without_a_send_id_gets_no_earlier_outcome_after_a_recovery() {
    let (mut simulation, alice, backup, second) = send_twice_with_one_key();
    simulation.restore_host(ALICE_NODE, &backup);
    simulation.run_for(SETTLE_TIME);
    let reason = query_without_send_id(&mut simulation, &alice, second);
    assert_eq!(reason, Some(FailureReason::SenderRestored));
}

#[test]
#[should_panic(expected = "bug 26.3: ")]
fn query_without_a_send_id_gets_no_earlier_outcome_after_an_undetected_rollback() {
    let (mut simulation, alice, backup, second) = send_twice_with_one_key();
    simulation.isolate_host(ALICE_NODE);
    simulation.restore_host(ALICE_NODE, &backup);
    let reason = query_without_send_id(&mut simulation, &alice, second);
    assert!(reason.is_some(), "bug 26.3: an unprocessed message is delivered");
}

#[test]
fn key_of_a_message_that_expired_just_before_a_crash_is_reused_in_the_first_step() {
    let (mut simulation, alice, bob) = start_pair();
    let build_request = |payload: &str| SendRequest {
        ttl_ms: Some(5000),
        idempotency_key: Some("daily job".to_owned()),
        ..SendRequest::new(bob.address.clone(), payload.to_owned())
    };
    lose_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, |_| true);
    // The scan of the expiry index for this message delays the scan for the next.
    let earlier = SendRequest { ttl_ms: Some(4980), ..SendRequest::new(bob.address.clone(), "") };
    assert_eq!(send_burst(&mut simulation, &alice, &earlier, 1), 1);
    let first = simulation.send_request(&alice, MessageRequest::Send(build_request("first")));
    simulation.send_message(&alice, &bob, "between");
    assert_eq!(simulation.wait_for_outcome(first).failure.unwrap().reason, FailureReason::Expired);
    simulation.stop_host(ALICE_NODE, zoweave_sim::StopKind::Kill);
    simulation.run_for(Duration::from_mins(11));
    simulation.clear_frame_filter();
    simulation.start_host(ALICE_NODE);
    assert_eq!(send_burst(&mut simulation, &alice, &build_request("second"), 1), 1);
    simulation.run_for(Duration::from_mins(2));
    assert_eq!(
        list_handled_payloads(&simulation, 1),
        ["between", "second"],
        "bug 24.3: a later message is not sent"
    );
}
