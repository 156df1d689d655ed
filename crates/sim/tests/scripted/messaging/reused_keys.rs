//! An outcome belongs to one send, although an expired idempotency key gives the next one the same id.

use super::*;

#[test]
#[should_panic(expected = "bug 26.3: ")]
fn reused_key_does_not_get_the_earlier_outcome_after_a_restore() {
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

    simulation.restore_host(ALICE_NODE, &backup);
    let outcome = simulation.wait_for_outcome(second);
    assert_eq!(list_handled_payloads(&simulation, 1), ["first"]);
    assert!(outcome.failure.is_some(), "bug 26.3: an unprocessed message is delivered");
}
