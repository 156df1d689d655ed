//! A live consumer keeps its claims, and can learn of each one.

use zoweave_client::types::{PollRequest, ReceivedMessage, SettleStatus, Settlement};
use zoweave_sim::{ConsumerMode, StopKind};

use super::consumers::{
    LEASE, create_consumer, hold_version_reports, poll_inbox, poll_payloads, settle_message,
    start_with_backlog,
};
use super::*;

#[track_caller]
fn assert_claimed(simulation: &mut Simulation, consumer: &PollRequest, message: &ReceivedMessage) {
    let status = (0..20)
        .map(|_| settle_message(simulation, consumer, Settlement::Acknowledge, message))
        .find(|status| *status != SettleStatus::Unconfirmed);
    assert_eq!(status, Some(SettleStatus::Confirmed));
}

#[test]
fn pause_that_is_shorter_than_the_lease_does_not_count() {
    let (mut simulation, _) = start_with_backlog(1);
    let consumer = &mut create_consumer("worker", 1);
    let message = poll_inbox(&mut simulation, consumer).remove(0);

    simulation.pause_host(BOB_NODE);
    simulation.run_for(LEASE - SETTLE_TIME);
    simulation.resume_host(BOB_NODE);
    simulation.run_for(LEASE - SETTLE_TIME);

    assert_claimed(&mut simulation, consumer, &message);
}

#[test]
fn lease_does_not_run_while_replies_wait_for_the_disk() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    simulation.send_message(&alice, &bob, "job");
    let consumer = &mut PollRequest { wait_ms: 1000, ..create_consumer("worker", 1) };
    let message = poll_inbox(&mut simulation, consumer).remove(0);

    let latency =
        std::mem::replace(&mut simulation.timing_mut().sync_latency, 2 * LEASE..=2 * LEASE);
    simulation.send_message(&bob, &alice, "the handler awaits this call");
    simulation.run_for(SETTLE_TIME);
    simulation.timing_mut().sync_latency = latency;
    simulation.run_for(2 * LEASE);

    assert_claimed(&mut simulation, consumer, &message);
}

#[test]
fn lease_does_not_run_during_a_settlement_call() {
    let (mut simulation, _) = start_with_backlog(1);
    let consumer = &mut PollRequest { lease_ms: 1000, ..create_consumer("worker", 1) };
    let message = poll_inbox(&mut simulation, consumer).remove(0);
    (0..simulation.hub_count())
        .for_each(|hub| simulation.stop_host(Host::Hub(hub), StopKind::Kill));
    simulation.run_for(SETTLE_TIME);

    let status = settle_message(&mut simulation, consumer, Settlement::Acknowledge, &message);
    simulation.start_stopped_hosts();

    assert_eq!(status, SettleStatus::Unconfirmed);
    assert_claimed(&mut simulation, consumer, &message);
}

#[test]
fn extended_lease_survives_a_power_loss() {
    let (mut simulation, _) = start_with_backlog(1);
    let consumer = &mut create_consumer("worker", 1);
    let message = poll_inbox(&mut simulation, consumer).remove(0);
    consumer.lease_ms *= 10;
    poll_inbox(&mut simulation, consumer);

    simulation.restart_host(BOB_NODE, StopKind::PowerLoss);
    simulation.run_for(3 * LEASE);

    assert_claimed(&mut simulation, consumer, &message);
}

#[test]
fn lost_offer_is_repeated_after_a_poll_for_another_agent() {
    for is_restarted in [false, true] {
        let (mut simulation, _) = start_with_backlog(1);
        simulation.create_agent(1, "carol");
        let consumer = &mut create_consumer("worker", 1);
        assert_eq!(poll_payloads(&mut simulation, &mut consumer.clone()), "0");
        if is_restarted {
            simulation.restart_host(BOB_NODE, StopKind::Kill);
            simulation.run_for(2 * SETTLE_TIME);
        }

        let payloads = ["carol", "bob", "carol", "bob"].map(|name| {
            consumer.agents = Some(vec![name.parse().unwrap()]);
            poll_payloads(&mut simulation, consumer)
        });

        assert_eq!(payloads, ["", "0", "", ""]);
    }
}

#[test]
fn closing_consumer_gets_its_claims_behind_a_released_one() {
    let (mut simulation, _) = start_with_backlog(3);
    let first = &mut create_consumer("first", 1);
    let released = poll_inbox(&mut simulation, first).remove(0);
    poll_inbox(&mut simulation, &mut create_consumer("second", 2));
    settle_message(&mut simulation, first, Settlement::Release, &released);

    let closing = &mut PollRequest { own_tasks: false, ..create_consumer("second", 0) };
    assert_eq!(poll_payloads(&mut simulation, closing), "12");
}

#[test]
fn pool_keeps_the_order_after_a_crash_before_the_first_offer() {
    let (mut simulation, _) = start_with_backlog(2);
    let [first, second] = &mut ["first", "second"].map(|name| create_consumer(name, 1));
    hold_version_reports(&mut simulation);
    simulation.submit_command(1, InboxCommand::Poll(first.clone()));
    simulation.run_for(SETTLE_TIME);
    simulation.stop_host(BOB_NODE, StopKind::Kill);
    simulation.clear_frame_filter();
    simulation.start_host(BOB_NODE);
    simulation.run_for(2 * SETTLE_TIME);

    assert_eq!(poll_payloads(&mut simulation, second), "");
    assert_eq!(poll_payloads(&mut simulation, first), "0");
    assert_eq!(poll_payloads(&mut simulation, second), "1");
}

#[test]
fn closing_poll_releases_the_claims_while_no_hub_runs() {
    let (mut simulation, messages) = start_with_backlog(2);
    poll_inbox(&mut simulation, &mut create_consumer("worker", 2));
    (0..simulation.hub_count())
        .for_each(|hub| simulation.stop_host(Host::Hub(hub), StopKind::Kill));
    simulation.run_for(SETTLE_TIME);

    poll_inbox(&mut simulation, &mut PollRequest { close: true, ..create_consumer("worker", 0) });
    simulation.run_for(2 * LEASE);

    simulation.start_stopped_hosts();
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    assert_delivered_in_order(&mut simulation, &messages, Duration::from_mins(1));
}
