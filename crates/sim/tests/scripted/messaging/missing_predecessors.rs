//! A stream continues without its sender once its missing messages can no longer be offered.

use zoweave_sim::{ConsumerMode, StopKind};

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
#[should_panic(expected = "bug 3.14: the last message waits for its sender")]
fn many_messages_with_decreasing_expiries_block_no_later_one() {
    let payloads = receive_after_downtime(&[900, 10, 9, 8, 7, 6, 5, 800], 400 * SECOND);
    assert_eq!(payloads, "900 800", "bug 3.14: the last message waits for its sender");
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
