//! The sender's expiry holds for any number of messages, and no clock error outlasts its correction.

use zoweave_client::types::{EventData, MessageState, OutcomesRequest, WaitCondition};
use zoweave_sim::{ConsumerMode, StopKind};

use super::*;

const TTL: Duration = Duration::from_secs(10);
const DAY_MS: i64 = 86_400_000;

fn build_request(recipient: &Agent, ttl: Duration) -> SendRequest {
    let ttl_ms = Some(ttl.as_millis() as u64);
    SendRequest { ttl_ms, ..SendRequest::new(recipient.address.clone(), "expiring") }
}

fn build_wait(message: &Outcome, timeout: Duration) -> OutboxCommand {
    OutboxCommand::WaitForOutcomes(OutcomesRequest {
        messages: vec![message.key()],
        wait_ms: timeout.as_millis() as u64,
        until: WaitCondition::AllFinal,
    })
}

fn wait_until_final(simulation: &mut Simulation, message: &Outcome, timeout: Duration) -> Outcome {
    simulation.call_node::<Vec<Outcome>>(0, build_wait(message, timeout)).remove(0)
}

#[test]
fn expiry_is_reported_before_the_scan_reaches_the_message_and_stays_final() {
    const MESSAGE_COUNT: usize = 10_000;
    let (mut simulation, alice, bob) = start_pair();
    simulation.isolate_host(ALICE_NODE);
    let item = ForAgent { agent: alice.name.clone(), request: build_request(&bob, TTL) };
    let results: BatchResults<Outcome> =
        simulation.call_node(0, OutboxCommand::Send(vec![item.into(); MESSAGE_COUNT]));
    // The scan goes in the order of the ids.
    let last = results.into_iter().flatten().max_by_key(|outcome| outcome.id).unwrap();
    // The power loss then undoes steps that followed the reply's.
    simulation.timing_mut().sync_latency = SETTLE_TIME / 10..=SETTLE_TIME / 10;

    let request = simulation.submit_command(0, build_wait(&last, 2 * TTL));
    simulation.run_for(TTL / 2);
    simulation.pause_host(ALICE_NODE);
    simulation.run_for(TTL);
    simulation.resume_host(ALICE_NODE);
    let outcome =
        Vec::<Outcome>::try_from(simulation.wait_for_reply(request).unwrap()).unwrap().remove(0);
    assert_eq!(outcome.failure.map(|failure| failure.reason), Some(FailureReason::Expired));
    simulation.stop_host(ALICE_NODE, StopKind::PowerLoss);

    simulation.set_clock_offset(ALICE_NODE, -60_000);
    simulation.start_host(ALICE_NODE);
    assert!(simulation.get_queue_sizes(0).outbox_message_count > 0);
    assert_eq!(get_message_info(&mut simulation, &alice, &last).outcome, outcome);
}

#[test]
fn event_readers_get_a_gap_only_while_the_scan_is_behind() {
    for (message_count, expects_gap) in [(10, false), (5000, true)] {
        let (mut simulation, alice, bob) = start_pair();
        simulation.stop_host(BOB_NODE, StopKind::Graceful);
        simulation.isolate_host(ALICE_NODE);
        send_burst(&mut simulation, &alice, &build_request(&bob, TTL), message_count);
        simulation.run_for(TTL);
        // Simulated steps take no time, so a pause after the first one stands for a slow scan.
        simulation.take_max_step_write_count(ALICE_NODE);
        while simulation.take_max_step_write_count(ALICE_NODE) < message_count.min(100) {
            assert!(simulation.run_next_event(simulation.now() + TTL));
        }
        simulation.pause_host(ALICE_NODE);
        simulation.run_for(Duration::from_secs(1));
        simulation.resume_host(ALICE_NODE);
        simulation.run_for(SETTLE_TIME);
        assert_eq!(simulation.history().list_events(0).contains(&&EventData::Gap), expects_gap);
    }
}

#[test]
fn message_that_was_sent_while_the_clock_was_ahead_blocks_no_later_one() {
    for is_restarted in [false, true] {
        let (mut simulation, alice, bob) = start_pair();
        simulation.set_clock_offset(ALICE_NODE, 365 * DAY_MS);
        let first = simulation.send_message(&alice, &bob, "0");
        simulation.run_for(Duration::from_secs(2));
        if is_restarted {
            simulation.stop_host(ALICE_NODE, StopKind::Kill);
        }
        simulation.set_clock_offset(ALICE_NODE, 0);
        simulation.start_stopped_hosts();

        let second = simulation.send_message(&alice, &bob, "1");
        assert_delivered_in_order(&mut simulation, &[first, second], Duration::from_secs(10));
    }
}

#[test]
fn backup_from_under_a_fast_clock_runs_no_handler_twice() {
    for (offset_ms, expected) in [(2 * DAY_MS, None), (365 * DAY_MS, Some(FailureReason::Restored))]
    {
        let (mut simulation, alice, bob) = start_pair();
        simulation.isolate_host(ALICE_NODE);
        simulation.set_clock_offset(ALICE_NODE, offset_ms);
        let message = call_send(&mut simulation, &alice, build_request(&bob, 6 * TTL)).unwrap();
        let backup = simulation.take_backup(ALICE_NODE);
        simulation.set_clock_offset(ALICE_NODE, 0);
        simulation.heal_partitions();
        assert_eq!(wait_until_final(&mut simulation, &message, TTL).state, MessageState::Delivered);
        simulation.run_for(7 * TTL);

        simulation.restore_host(ALICE_NODE, &backup);

        let outcome = wait_until_final(&mut simulation, &message, TTL);
        assert!(outcome.is_final());
        assert_eq!(outcome.failure.map(|failure| failure.reason), expected);
        assert_eq!(list_handled_payloads(&simulation, bob.node), ["expiring"]);
    }
}

#[test]
fn message_survives_a_step_back_of_both_its_senders_and_its_hubs_clock() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(bob.node, ConsumerMode::Idle);
    let message = send_with_ttl(&mut simulation, &alice, &bob, Duration::from_hours(1));
    simulation.run_for(SETTLE_TIME);
    for offset_ms in [-DAY_MS / 8, 0] {
        simulation.set_clock_offset(Host::Hub(0), offset_ms);
        simulation.set_clock_offset(ALICE_NODE, offset_ms);
        simulation.restart_host(ALICE_NODE, StopKind::Kill);
        simulation.run_for(2 * SETTLE_TIME);
    }

    simulation.set_consumer_mode(bob.node, ConsumerMode::Acknowledge);

    simulation.assert_delivered(message);
}

#[test]
fn outcome_survives_a_start_under_a_fast_clock() {
    let (mut simulation, alice, bob) = start_pair();
    let message = call_send(&mut simulation, &alice, build_request(&bob, TTL)).unwrap();
    simulation.run_for(SETTLE_TIME);

    simulation.set_clock_offset(ALICE_NODE, 25 * DAY_MS);
    simulation.restart_host(ALICE_NODE, StopKind::Kill);
    simulation.run_for(2 * SETTLE_TIME);
    simulation.set_clock_offset(ALICE_NODE, 0);

    assert_eq!(wait_until_final(&mut simulation, &message, TTL).state, MessageState::Delivered);
}

#[test]
fn message_that_was_sent_while_the_clock_was_ahead_keeps_its_lifetime() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(bob.node, ConsumerMode::Idle);
    simulation.set_clock_offset(ALICE_NODE, 2 * DAY_MS);
    let message = call_send(&mut simulation, &alice, build_request(&bob, TTL)).unwrap();
    simulation.set_clock_offset(ALICE_NODE, 0);

    let outcome = wait_until_final(&mut simulation, &message, TTL + Duration::from_secs(2));
    let expected = Failure { reason: FailureReason::Expired, may_have_been_processed: true };
    assert_eq!(outcome.failure, Some(expected));

    simulation.run_for(SETTLE_TIME);
    simulation.set_consumer_mode(bob.node, ConsumerMode::Acknowledge);
    simulation.run_for(SETTLE_TIME);
    assert!(list_handled_payloads(&simulation, bob.node).is_empty());
}

#[test]
fn brief_clock_error_at_the_sender_or_a_hub_loses_no_waiting_message() {
    for (host, offset_ms) in [(ALICE_NODE, DAY_MS), (ALICE_NODE, -DAY_MS), (BOB_HUB, DAY_MS)] {
        let (mut simulation, alice, bob) = start_pair();
        simulation.stop_host(BOB_NODE, StopKind::Graceful);
        let request = build_request(&bob, Duration::from_hours(1));
        let message = call_send(&mut simulation, &alice, request).unwrap();
        simulation.run_for(SETTLE_TIME);
        simulation.isolate_host(ALICE_NODE);
        for offset_ms in [offset_ms, 0] {
            simulation.set_clock_offset(host, offset_ms);
            simulation.run_for(Duration::from_secs(10));
        }

        simulation.start_host(BOB_NODE);
        simulation.run_for(Duration::from_secs(2));
        assert_eq!(list_handled_payloads(&simulation, bob.node), ["expiring"], "{host:?}");
        simulation.heal_partitions();
        let outcome = wait_until_final(&mut simulation, &message, Duration::from_mins(1));
        assert_eq!(outcome.state, MessageState::Delivered, "{host:?}, offset_ms={offset_ms}");
    }
}
