//! Receipts that reveal their message's token instead of being sealed.

use std::cell::RefCell;

use zoweave_protocol::Envelope;
use zoweave_protocol::receipt_token::ReceiptToken;
use zoweave_sim::{ConsumerMode, StopKind};

use super::*;

const TTL: Duration = Duration::from_secs(10);

/// Records the receipts that reach Alice's node, and then applies `modify` to the last of them.
fn record_receipts(
    simulation: &mut Simulation,
    modify: fn(&[Envelope], &mut Envelope),
) -> Rc<RefCell<Vec<Envelope>>> {
    let receipts = Rc::new(RefCell::new(Vec::new()));
    let recorded = receipts.clone();
    intercept_transfers(simulation, ALICE_NODE, EnvelopeKind::Receipt, move |_, transfer| {
        recorded.borrow_mut().push(transfer.envelope.clone());
        modify(&recorded.borrow(), &mut transfer.envelope);
    });
    receipts
}

fn list_token_uses(receipts: &RefCell<Vec<Envelope>>) -> Vec<bool> {
    receipts.borrow().iter().map(|receipt| ReceiptToken::from_envelope(receipt).is_some()).collect()
}

#[test]
fn token_remains_valid_after_its_sender_restarts() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let message = simulation.send_message(&alice, &bob, "text");
    simulation.run_for(SETTLE_TIME);
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.run_for(SETTLE_TIME);
    simulation.stop_host(BOB_NODE, StopKind::Graceful);

    let receipts = record_receipts(&mut simulation, |_, _| {});
    simulation.start_host(ALICE_NODE);
    simulation.assert_delivered(message);
    assert_eq!(list_token_uses(&receipts), [true]);
}

#[test]
fn hub_cannot_turn_a_failure_into_a_delivery_with_the_token_of_another_message() {
    let (mut simulation, alice, bob) = start_pair();
    let receipts = record_receipts(&mut simulation, |receipts, last| {
        if let [first, _] = receipts {
            last.sealed = first.sealed.clone();
        }
    });
    let delivered = simulation.send_message(&alice, &bob, "delivered");
    simulation.assert_delivered(delivered);
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let expiring = send_with_ttl(&mut simulation, &alice, &bob, TTL);
    assert_failed(&mut simulation, expiring, FailureReason::Expired, true);
    assert_eq!(list_token_uses(&receipts), [true, false]);
}

#[test]
fn recipient_that_has_rotated_since_the_copy_seals_its_receipt() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let message = simulation.send_message(&alice, &bob, "text");
    simulation.run_for(SETTLE_TIME);
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);
    simulation.rotate_agent(&bob, Default::default());
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.run_for(SETTLE_TIME);
    simulation.stop_host(BOB_NODE, StopKind::Graceful);

    let receipts = record_receipts(&mut simulation, |_, _| {});
    simulation.start_host(ALICE_NODE);
    simulation.assert_delivered(message);
    assert_eq!(list_token_uses(&receipts), [false]);
}

#[test]
fn token_that_a_revoked_key_decrypted_is_rejected_under_the_current_notice() {
    let (mut simulation, alice, bob) = start_pair();
    let receipts = record_receipts(&mut simulation, |receipts, last| match receipts {
        [_] => last.header.sender = AgentId::MIN,
        _ => last.sealed = receipts[0].sealed.clone(),
    });
    let message = send_with_ttl(&mut simulation, &alice, &bob, TTL);
    simulation.run_for(SETTLE_TIME);
    simulation.rotate_agent(&bob, Default::default());
    assert_failed(&mut simulation, message, FailureReason::Expired, true);
    assert_eq!(list_token_uses(&receipts)[..2], [true, false]);
}
