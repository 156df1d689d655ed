//! A node's clock that is briefly wrong leaves no trace.

use zoweave_client::types::{OpenTaskRequest, Settlement};
use zoweave_protocol::{TaskId, TaskState};
use zoweave_sim::{ConsumerMode, StopKind};

use super::consumers::{create_consumer, poll_inbox, settle_message};
use super::tasks::{assert_task_ended, start_task, update_task};
use super::*;

const DAY_MS: i64 = 86_400_000;

/// Runs `action` while bob's clock is 40 days ahead, which is beyond every retention.
fn run_with_wrong_clock(simulation: &mut Simulation, action: impl FnOnce(&mut Simulation)) {
    simulation.set_clock_offset(BOB_NODE, 40 * DAY_MS);
    action(simulation);
    simulation.run_for(Duration::from_secs(5));
    simulation.set_clock_offset(BOB_NODE, 0);
}

#[test]
fn records_and_dead_letters_survive_a_restart_under_a_wrong_clock() {
    let (mut simulation, alice, bob) = start_pair();
    let backup = simulation.take_backup(ALICE_NODE);
    let processed = send_with_ttl(&mut simulation, &alice, &bob, Duration::from_hours(7 * 24));
    simulation.assert_delivered(processed);
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    simulation.send_message(&alice, &bob, "rejected");
    simulation.run_for(SETTLE_TIME);
    let consumer = &mut create_consumer("rejecting", 1);
    let rejected = poll_inbox(&mut simulation, consumer).remove(0);
    settle_message(&mut simulation, consumer, Settlement::Reject, &rejected);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);

    run_with_wrong_clock(&mut simulation, |simulation| {
        simulation.restart_host(BOB_NODE, StopKind::Kill)
    });

    simulation.restore_host(ALICE_NODE, &backup);
    simulation.repeat_request(processed);
    let message = simulation.send_message(&alice, &bob, "new");
    simulation.assert_delivered(message);
    simulation.assert_delivered(processed);
    assert_eq!(list_dead_letters(&mut simulation, 1).len(), 1);
}

#[test]
fn waiting_messages_and_open_tasks_survive_a_brief_step() {
    let (mut simulation, alice, bob) = start_pair();
    let task = start_task(&mut simulation, &bob, &alice);
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let messages = send_numbered(&mut simulation, &alice, &bob, 3);
    simulation.run_for(SETTLE_TIME);

    run_with_wrong_clock(&mut simulation, |simulation| {
        simulation.set_consumer_mode(1, ConsumerMode::Acknowledge)
    });

    assert_delivered_in_order(&mut simulation, &messages, Duration::from_secs(2));
    update_task(&mut simulation, &alice, task, Some(TaskState::Completed), "");
    assert_task_ended(&mut simulation, &bob, task, Ok(TaskState::Completed));
}

#[test]
fn key_is_usable_after_its_expiry_although_downtime_has_prolonged_its_record() {
    for stopped_nodes in [&[BOB_NODE][..], &[ALICE_NODE, BOB_NODE]] {
        let (mut simulation, alice, bob) = start_pair();
        for payload in ["0", "1"] {
            let (idempotency_key, ttl_ms) = (Some("key".into()), Some(5000));
            let request = SendRequest {
                idempotency_key,
                ttl_ms,
                ..SendRequest::new(bob.address.clone(), payload)
            };
            call_send(&mut simulation, &alice, request).unwrap();
            simulation.run_for(4 * SETTLE_TIME);
            stopped_nodes.iter().for_each(|&node| simulation.stop_host(node, StopKind::Graceful));
            simulation.run_for(Duration::from_mins(11));
            simulation.start_stopped_hosts();
        }
        assert_eq!(list_handled_payloads(&simulation, 1), ["0", "1"], "{stopped_nodes:?}");
    }
}

#[test]
fn task_that_is_opened_after_a_forward_step_gets_its_whole_timeout_and_no_more() {
    for later_offset_ms in [60_000, 0] {
        let (mut simulation, alice, bob) = start_pair();
        simulation.hosts().for_each(|host| simulation.set_clock_offset(host, 60_000));
        let request = OpenTaskRequest {
            timeout_ms: Some(10_000),
            ..OpenTaskRequest::new(bob.address.clone(), "")
        };
        // A new process accepts its clock at once.
        simulation.restart_host(BOB_NODE, StopKind::Kill);
        let request = simulation.send_request(&alice, MessageRequest::OpenTask(request));
        simulation.assert_delivered(request);

        simulation.set_clock_offset(ALICE_NODE, later_offset_ms);
        simulation.run_for(Duration::from_secs(11));

        let task = TaskId::from_request(alice.id, simulation.get_message_id(request));
        let details = simulation.get_task_details(&alice, task, Duration::ZERO).unwrap();
        assert_eq!(details.info.reason, Some(FailureReason::DeadlineExceeded));
    }
}

#[test]
fn message_that_expires_under_a_fast_clock_is_not_sent_again() {
    let (mut simulation, alice, bob) = start_pair();
    lose_transfers(&mut simulation, ALICE_NODE, EnvelopeKind::Receipt, |_| true);
    let message = send_with_ttl(&mut simulation, &alice, &bob, Duration::from_secs(4));
    for (offset_ms, duration_ms) in [(0, 500), (-DAY_MS, 2500), (DAY_MS, 3000)] {
        simulation.restart_consumer(1);
        simulation.set_clock_offset(ALICE_NODE, offset_ms);
        simulation.run_for(Duration::from_millis(duration_ms));
    }

    assert_eq!(simulation.history().count_handler_runs(message), 1);
}

#[test]
fn waiting_messages_and_open_tasks_survive_a_start_with_a_fast_clock() {
    for node in [ALICE_NODE, BOB_NODE] {
        let (mut simulation, alice, bob) = start_pair();
        let task = start_task(&mut simulation, &bob, &alice);
        simulation.set_consumer_mode(1, ConsumerMode::Idle);
        let messages = send_numbered(&mut simulation, &alice, &bob, 3);
        simulation.run_for(SETTLE_TIME);

        simulation.stop_host(node, StopKind::Graceful);
        simulation.set_clock_offset(node, 2 * DAY_MS);
        simulation.start_host(node);
        simulation.run_for(Duration::from_secs(90));
        simulation.set_clock_offset(node, 0);

        simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
        assert_delivered_in_order(&mut simulation, &messages, Duration::from_secs(60));
        update_task(&mut simulation, &alice, task, Some(TaskState::Completed), "");
        assert_task_ended(&mut simulation, &bob, task, Ok(TaskState::Completed));
    }
}

#[test]
fn clock_that_was_ahead_for_long_fails_no_later_message() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_clock_offset(BOB_NODE, DAY_MS / 12);
    simulation.restart_host(BOB_NODE, StopKind::Graceful);
    send_with_ttl(&mut simulation, &alice, &bob, Duration::from_hours(1));
    simulation.run_for(Duration::from_mins(12));
    simulation.set_clock_offset(BOB_NODE, 0);

    let message = send_with_ttl(&mut simulation, &alice, &bob, Duration::from_mins(30));
    simulation.assert_delivered(message);
}

#[test]
fn correction_of_a_slow_clock_counts_at_once() {
    let (mut simulation, _, bob) = start_pair();
    for offset_ms in [-DAY_MS, 0] {
        simulation.set_clock_offset(BOB_NODE, offset_ms);
        simulation.get_agent_info(&bob);
    }
    let steady_time = simulation.node_runner(1).unwrap().io().clock.steady_time();
    assert!(steady_time.abs_diff(simulation.wall_time()) < SETTLE_TIME);
}

#[test]
fn idle_time_before_a_restart_is_no_downtime() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.isolate_host(ALICE_NODE);
    let idle_time = 2 * simulation.settings().max_clock_skew;
    let message = send_with_ttl(&mut simulation, &alice, &bob, idle_time + Duration::from_secs(5));
    simulation.run_for(idle_time);
    simulation.restart_host(ALICE_NODE, StopKind::Kill);
    simulation.run_for(Duration::from_secs(7));
    assert!(simulation.get_result(message).is_some(), "bug 24.5: the expiry is late");
}

#[test]
fn idle_time_before_a_power_loss_delays_no_task_deadline() {
    let (mut simulation, alice, bob) = start_pair();
    let idle_time = 2 * simulation.settings().max_clock_skew;
    let timeout = idle_time + Duration::from_secs(20);
    let request = OpenTaskRequest {
        timeout_ms: Some(timeout.as_millis() as u64),
        ..OpenTaskRequest::new(bob.address.clone(), "work")
    };
    let request = simulation.send_request(&alice, MessageRequest::OpenTask(request));
    simulation.assert_delivered(request);
    let task = TaskId::from_request(alice.id, simulation.get_message_id(request));
    simulation.isolate_host(BOB_NODE);
    simulation.run_for(idle_time);

    simulation.restart_host(BOB_NODE, StopKind::PowerLoss);
    simulation.run_for(Duration::from_secs(22));

    let reason = simulation.get_task(&bob, task, Duration::ZERO).unwrap().reason;
    assert_eq!(reason, Some(FailureReason::DeadlineExceeded));
}

/// Returns whether a message expires on time if its node starts with a slow clock that is then corrected.
fn check_expiry_after_clock_correction(is_home_hub_stopped: bool) -> bool {
    let (mut simulation, alice, bob) =
        start_pair_with(Options { hub_count: 6, ..Options::default() });
    simulation.run_for(Duration::from_secs(15));
    simulation.stop_host(BOB_NODE, StopKind::Kill);
    let message = send_with_ttl(&mut simulation, &alice, &bob, Duration::from_secs(20));
    simulation.run_for(Duration::from_secs(2));
    simulation.stop_host(ALICE_NODE, StopKind::Kill);
    simulation.run_for(Duration::from_secs(15));
    if is_home_hub_stopped {
        simulation.stop_host(Host::Hub(0), StopKind::PowerLoss);
    }
    simulation.set_clock_offset(ALICE_NODE, -70_000);
    simulation.start_host(ALICE_NODE);
    simulation.run_for(Duration::from_secs(2));
    simulation.set_clock_offset(ALICE_NODE, 0);
    simulation.run_for(Duration::from_secs(3));
    simulation.get_result(message).is_some()
}

#[test]
fn home_hub_confirms_the_correction_of_a_slow_clock() {
    assert!(check_expiry_after_clock_correction(false));
}

#[test]
fn promoted_backup_hub_confirms_the_correction_of_a_slow_clock() {
    assert!(check_expiry_after_clock_correction(true), "bug 41.2: the expiry is late");
}

#[test]
fn promoted_backup_hub_confirms_the_downtime() {
    let (mut simulation, alice, bob) =
        start_pair_with(Options { hub_count: 6, ..Options::default() });
    simulation.run_for(Duration::from_secs(15));
    let timeout = simulation.settings().max_clock_skew;
    let request = OpenTaskRequest {
        timeout_ms: Some(timeout.as_millis() as u64),
        ..OpenTaskRequest::new(bob.address.clone(), "work")
    };
    let request = simulation.send_request(&alice, MessageRequest::OpenTask(request));
    simulation.assert_delivered(request);
    let task = TaskId::from_request(alice.id, simulation.get_message_id(request));
    simulation.run_for(Duration::from_secs(15));
    simulation.stop_host(ALICE_NODE, StopKind::Kill);
    simulation.stop_host(BOB_NODE, StopKind::PowerLoss);
    simulation.run_for(2 * timeout);
    simulation.stop_host(BOB_HUB, StopKind::PowerLoss);
    simulation.start_host(BOB_NODE);
    simulation.run_for(Duration::from_secs(3));

    let reason = simulation.get_task(&bob, task, Duration::ZERO).unwrap().reason;
    assert_eq!(reason, Some(FailureReason::DeadlineExceeded));
}

/// A backup's age looks like a downtime, or like a step of the clock.
#[test]
fn cosigners_confirm_the_downtime_of_a_restored_node_that_no_hub_serves() {
    let (mut simulation, alice, bob) = start_pair();
    let downtime = 2 * simulation.settings().max_clock_skew;
    simulation.stop_host(BOB_NODE, StopKind::Kill);
    let message = send_with_ttl(&mut simulation, &alice, &bob, downtime + Duration::from_secs(1));
    simulation.run_for(SETTLE_TIME);
    let backup = simulation.take_backup(ALICE_NODE);
    simulation.run_for(downtime - SETTLE_TIME);

    simulation.prevent_failover();
    simulation.stop_host(Host::Hub(0), StopKind::Kill);
    simulation.restore_host(ALICE_NODE, &backup);
    simulation.run_for(Duration::from_secs(3));

    assert!(simulation.get_result(message).is_some(), "the expired message is still pending");
    assert_failed(&mut simulation, message, FailureReason::Expired, true);
}
