//! A stored payload that is unreadable affects only its own message.

use zoweave_runtime::store::Key;
use zoweave_runtime::{Table, TableId};
use zoweave_sim::{ConsumerMode, StopKind};

use super::*;

/// The payload tables, with a value type that is no valid payload.
type PayloadTable<K = u64> = Table<K, ()>;

const RELAY_ENVELOPES: PayloadTable<(u64, u64)> = Table::new(TableId::new(126, "relay_envelopes"));
const OUTBOX_BODIES: PayloadTable = Table::new(TableId::new(71, "outbox_bodies"));
const INBOX_BODIES: PayloadTable = Table::new(TableId::new(81, "inbox_bodies"));

/// Sends three messages, of which `stall` keeps two at `host`, and damages the second there.
/// Returns the second's outcome.
fn damage_second_message<K: Key>(
    host: Host,
    table: &PayloadTable<K>,
    stall: fn(&mut Simulation),
) -> Outcome {
    let (mut simulation, alice, bob) = start_pair();
    stall(&mut simulation);
    let messages = send_numbered(&mut simulation, &alice, &bob, 2);
    simulation.run_for(Duration::from_secs(5));
    simulation.stop_host(host, StopKind::Graceful);
    let disk = simulation.disk_mut(host);
    let mut store = disk.take_snapshot().open_store();
    store.put(table, &store.find_last_key(table).unwrap(), &());
    disk.restore(store.take_snapshot().unwrap());

    simulation.start_stopped_hosts();
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    let last_message = simulation.send_message(&alice, &bob, "2");

    simulation.assert_delivered(messages[0]);
    simulation.assert_delivered(last_message);
    let outcome = simulation.wait_for_outcome(messages[1]);
    let expected: &[_] = if outcome.failure.is_some() { &["0", "2"] } else { &["0", "1", "2"] };
    assert_eq!(list_handled_payloads(&simulation, 1), expected);
    outcome
}

#[test]
fn sender_replaces_a_copy_that_is_damaged_in_the_mailbox() {
    let stall = |simulation: &mut Simulation| simulation.stop_host(BOB_NODE, StopKind::Graceful);
    assert_eq!(damage_second_message(BOB_HUB, &RELAY_ENVELOPES, stall).failure, None);
}

#[test]
fn message_that_is_damaged_in_the_outbox_fails_alone() {
    let stall = |simulation: &mut Simulation| {
        (0..simulation.hub_count())
            .for_each(|hub| simulation.stop_host(Host::Hub(hub), StopKind::Graceful))
    };
    assert!(damage_second_message(ALICE_NODE, &OUTBOX_BODIES, stall).failure.is_some());
}

#[test]
fn message_that_is_damaged_in_the_inbox_fails_alone() {
    let stall = |simulation: &mut Simulation| simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let expected =
        Failure { reason: FailureReason::PayloadDamaged, may_have_been_processed: false };
    assert_eq!(damage_second_message(BOB_NODE, &INBOX_BODIES, stall).failure, Some(expected));
}
