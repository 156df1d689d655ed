//! Both sides of a task see the end that an application gave it.

use zoweave_client::types::{
    OpenTaskRequest, PollRequest, Settlement, TaskChange, TaskDetails, TaskOwnerRequest,
    TaskUpdate, UpdateTaskRequest,
};
use zoweave_node::command::TasksCommand;
use zoweave_protocol::{TaskId, TaskState};
use zoweave_sim::{ConsumerMode, StopKind};

use super::consumers::{LEASE, create_consumer, poll_inbox, poll_payloads, settle_message};
use super::reused_task_ids::set_state;
use super::task_consumers::{read_task, start_with_requests, transmit_update};
use super::tasks::{assert_task_ended, start_task, update_task};
use super::*;

fn lose_first_message(simulation: &mut Simulation, host: Host) {
    lose_transfers(simulation, host, EnvelopeKind::Message, |index| index == 0);
}

fn open_task_with(
    simulation: &mut Simulation,
    (requester, worker): (&Agent, &Agent),
    queue: Option<&str>,
    timeout_ms: u64,
) -> TaskId {
    let request = OpenTaskRequest {
        queue: queue.map(|name| name.parse().unwrap()),
        timeout_ms: Some(timeout_ms),
        ..OpenTaskRequest::new(worker.address.clone(), "request")
    };
    let request = simulation.send_request(requester, MessageRequest::OpenTask(request));
    TaskId::from_request(requester.id, simulation.get_message_id(request))
}

fn poll_queue(simulation: &mut Simulation, queue: Option<&str>) -> String {
    let mut consumer = create_consumer(queue.unwrap_or("unnamed"), 1);
    consumer.agents = Some(vec!["bob".parse().unwrap()]);
    consumer.queue = queue.map(|name| name.parse().unwrap());
    poll_payloads(simulation, &mut consumer)
}

#[test]
fn failure_receipt_that_overtakes_the_result_does_not_fail_the_task() {
    let (mut simulation, alice, bob, tasks) = start_with_requests(1);
    let worker = &mut create_consumer("worker", 1);
    let request = poll_inbox(&mut simulation, worker).remove(0);
    lose_first_message(&mut simulation, ALICE_NODE);
    transmit_update(&mut simulation, &bob, tasks[0], Some(TaskState::Completed), "result");

    settle_message(&mut simulation, worker, Settlement::Reject, &request);

    assert_task_ended(&mut simulation, &alice, tasks[0], Ok(TaskState::Completed));
    assert_eq!(read_task(&mut simulation, &alice, tasks[0]).1, "result");
}

#[test]
fn failure_receipt_that_overtakes_the_cancellation_does_not_fail_the_task() {
    let (mut simulation, alice, bob) = start_pair();
    let task = start_task(&mut simulation, &alice, &bob);
    lose_first_message(&mut simulation, BOB_NODE);
    transmit_update(&mut simulation, &alice, task, Some(TaskState::Canceled), "cancel");

    let progress = update_task(&mut simulation, &bob, task, None, "progress");

    assert_failed(&mut simulation, progress, FailureReason::TaskEnded, false);
    assert_task_ended(&mut simulation, &bob, task, Ok(TaskState::Canceled));
}

#[test]
fn requester_is_offered_the_cancellation_of_its_worker() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let task = start_task(&mut simulation, &bob, &alice);
    transmit_update(&mut simulation, &alice, task, None, "0");
    transmit_update(&mut simulation, &alice, task, Some(TaskState::Canceled), "1");

    assert_eq!(poll_payloads(&mut simulation, &mut create_consumer("requester", 9)), "01");
}

#[test]
fn task_whose_cancellation_waits_in_the_mailbox_is_not_offered() {
    let (mut simulation, alice, bob, mut tasks) = start_with_requests(1);
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    tasks.extend((0..4).map(|_| simulation.open_task(&alice, &bob, "x".repeat(500_000)).0));
    for &task in &tasks {
        transmit_update(&mut simulation, &alice, task, Some(TaskState::Canceled), "");
    }
    simulation.set_bandwidth(BOB_HUB, BOB_NODE, 1_000_000);

    simulation.start_host(BOB_NODE);

    let worker = &mut PollRequest { wait_ms: 10_000, ..create_consumer("worker", 9) };
    assert_eq!(poll_inbox(&mut simulation, worker).len(), 0);
    assert_task_ended(&mut simulation, &bob, tasks[4], Ok(TaskState::Canceled));
}

#[test]
fn task_whose_cancellation_follows_minutes_of_backlog_is_not_offered() {
    let (mut simulation, alice, bob, tasks) = start_with_requests(1);
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    for _ in 0..40 {
        transmit_update(&mut simulation, &alice, tasks[0], None, &"x".repeat(100_000));
    }
    transmit_update(&mut simulation, &alice, tasks[0], Some(TaskState::Canceled), "");
    simulation.set_bandwidth(BOB_HUB, BOB_NODE, 25_000);

    simulation.start_host(BOB_NODE);

    let worker = &mut PollRequest { wait_ms: 10_000, ..create_consumer("worker", 1) };
    for _ in 0..20 {
        assert_eq!(poll_inbox(&mut simulation, worker).len(), 0);
    }
    assert_task_ended(&mut simulation, &bob, tasks[0], Ok(TaskState::Canceled));
}

#[test]
fn task_whose_cancellation_a_restore_loses_is_not_offered() {
    let (mut simulation, alice, _, tasks) = start_with_requests(1);
    let backup = simulation.take_backup(BOB_NODE);
    transmit_update(&mut simulation, &alice, tasks[0], Some(TaskState::Canceled), "");
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);

    simulation.restore_host(BOB_NODE, &backup);

    let worker = &mut PollRequest { wait_ms: 10_000, ..create_consumer("worker", 9) };
    assert_eq!(poll_payloads(&mut simulation, worker), "");
}

#[test]
fn transferred_task_survives_its_former_owner() {
    for redeliver in [false, true] {
        let (mut simulation, alice, bob, tasks) = start_with_requests(1);
        poll_inbox(&mut simulation, &mut PollRequest { redeliver, ..create_consumer("old", 1) });
        let (agent, consumer) = (bob.name.clone(), "new".parse().unwrap());
        let command = TasksCommand::SetOwner {
            agent,
            task: tasks[0],
            owner: TaskOwnerRequest { consumer: Some(consumer), request_send_id: None },
        };
        simulation.call_node::<Box<TaskDetails>>(1, command);

        simulation.run_for(2 * LEASE);

        assert_eq!(poll_payloads(&mut simulation, &mut create_consumer("third", 1)), "");
        update_task(&mut simulation, &bob, tasks[0], Some(TaskState::Completed), "");
        assert_task_ended(&mut simulation, &alice, tasks[0], Ok(TaskState::Completed));
    }
}

#[test]
fn released_input_keeps_the_order_of_a_reserved_one() {
    let (mut simulation, alice, _, tasks) = start_with_requests(1);
    transmit_update(&mut simulation, &alice, tasks[0], None, "1");
    let owner = &mut create_consumer("owner", 3);
    let input = poll_inbox(&mut simulation, owner).remove(1);
    transmit_update(&mut simulation, &alice, tasks[0], None, "2");
    poll_inbox(&mut simulation, &mut create_consumer("other", 1));
    settle_message(&mut simulation, owner, Settlement::Release, &input);
    transmit_update(&mut simulation, &alice, tasks[0], None, "3");

    assert_eq!([(); 2].map(|()| poll_payloads(&mut simulation, owner)).concat(), "123");
}

#[test]
fn plain_message_does_not_overtake_an_update_for_an_owner_that_dies() {
    let (mut simulation, alice, bob, tasks) = start_with_requests(1);
    let [owner, other] = &mut ["owner", "other"].map(|name| create_consumer(name, 9));
    let request = poll_inbox(&mut simulation, owner).remove(0);
    update_task(&mut simulation, &alice, tasks[0], None, "1");
    simulation.send_message(&alice, &bob, "2");
    simulation.run_for(SETTLE_TIME);

    let payloads = poll_payloads(&mut simulation, other);
    settle_message(&mut simulation, owner, Settlement::Acknowledge, &request);
    simulation.run_for(2 * LEASE);

    assert_eq!(payloads + &poll_payloads(&mut simulation, other), "12");
}

#[test]
fn each_request_for_an_unused_queue_gets_the_whole_timeout() {
    let (mut simulation, alice, bob, _) = start_with_requests(0);
    poll_queue(&mut simulation, None);
    open_task_with(&mut simulation, (&alice, &bob), Some("a2a"), 2000);
    simulation.run_for(Duration::from_secs(9));
    open_task_with(&mut simulation, (&alice, &bob), Some("a2a"), 60_000);
    simulation.run_for(Duration::from_secs(9));

    assert_eq!(poll_queue(&mut simulation, Some("a2a")), "request");
}

#[test]
fn restored_node_takes_no_queue_as_unused() {
    let (mut simulation, alice, bob, _) = start_with_requests(0);
    let backup = simulation.take_backup(BOB_NODE);
    poll_queue(&mut simulation, Some("a2a"));
    simulation.restore_host(BOB_NODE, &backup.with_restore_mark());
    simulation.run_for(LEASE);

    poll_queue(&mut simulation, None);
    open_task_with(&mut simulation, (&alice, &bob), Some("a2a"), 60_000);
    simulation.run_for(Duration::from_secs(15));

    assert_eq!(poll_queue(&mut simulation, Some("a2a")), "request");
}

#[test]
fn fast_clock_of_the_requester_does_not_delay_the_deadline_at_the_worker() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_clock_offset(ALICE_NODE, 240_000);
    let task = open_task_with(&mut simulation, (&alice, &bob), None, 5000);
    simulation.run_for(2 * SETTLE_TIME);

    assert_task_ended(&mut simulation, &bob, task, Err(FailureReason::DeadlineExceeded));
}

#[test]
fn correction_of_a_slow_clock_at_a_restart_does_not_expire_a_request() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    simulation.set_clock_offset(BOB_NODE, -240_000);
    open_task_with(&mut simulation, (&alice, &bob), None, 120_000);
    simulation.run_for(SETTLE_TIME);
    simulation.stop_host(BOB_NODE, StopKind::Graceful);

    simulation.set_clock_offset(BOB_NODE, 0);
    simulation.start_host(BOB_NODE);

    let worker = &mut PollRequest { wait_ms: 10_000, ..create_consumer("worker", 1) };
    assert_eq!(poll_payloads(&mut simulation, worker), "request");
}

#[test]
fn worker_that_has_lost_its_task_to_a_redelivery_cannot_end_it() {
    let (mut simulation, _, bob, tasks) = start_with_requests(1);
    poll_inbox(&mut simulation, &mut PollRequest { redeliver: true, ..create_consumer("old", 1) });
    simulation.run_for(2 * LEASE);
    let new = &mut create_consumer("new", 1);
    let request = poll_inbox(&mut simulation, new).remove(0);
    settle_message(&mut simulation, new, Settlement::Acknowledge, &request);

    let updates = [1, request.attempt].map(|attempt| {
        let (state, attempt) = (Some(TaskState::Completed), Some(attempt));
        let request = UpdateTaskRequest { state, attempt, ..Default::default() };
        TaskUpdate { agent: bob.name.clone(), task: tasks[0], request }
    });
    let results: BatchResults<TaskChange> =
        simulation.call_node(1, TasksCommand::Update(updates.into()));

    let codes =
        Vec::from_iter(results.into_iter().map(|result| result.err().map(|error| error.code)));
    assert_eq!(codes, [Some(ErrorCode::TaskEnded), None]);
}

#[test]
fn acknowledged_result_survives_a_briefly_full_disk() {
    let (mut simulation, alice, bob) = start_pair();
    let task = start_task(&mut simulation, &alice, &bob);
    let result = update_task(&mut simulation, &bob, task, Some(TaskState::Completed), "result");
    simulation.assert_delivered(result);

    for is_full in [true, false] {
        simulation.set_disk_full(ALICE_NODE, is_full);
        assert_eq!(read_task(&mut simulation, &alice, task).1, "result");
    }
}

#[test]
fn update_lives_until_a_deadline_beyond_the_default_lifetime() {
    let (mut simulation, alice, bob) = start_pair();
    let timeout_ms = 2 * simulation.settings().message_ttl.as_millis() as u64;
    let task = open_task_with(&mut simulation, (&alice, &bob), None, timeout_ms);
    simulation.run_for(SETTLE_TIME);
    transmit_update(&mut simulation, &alice, task, Some(TaskState::Canceled), "");

    let handled = simulation.history().list_handled_messages(1);
    assert_eq!(handled[1].expires_at, handled[0].expires_at);
}

#[test]
#[should_panic(expected = "bug 5.2: the canceled task is offered")]
fn cancellation_behind_a_full_inbox_prevents_the_offer() {
    let (mut simulation, alice, bob) = start_pair_with_inbox_capacity(4);
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let (task, _) = simulation.open_task(&alice, &bob, "request");
    send_numbered(&mut simulation, &alice, &bob, 200);
    transmit_update(&mut simulation, &alice, task, Some(TaskState::Canceled), "");

    let payloads = poll_payloads(&mut simulation, &mut create_consumer("worker", 1));
    assert_ne!(payloads, "request", "bug 5.2: the canceled task is offered");
}

#[test]
fn failure_without_attempt_ends_a_redelivered_task_only_at_its_settlement() {
    for is_from_former_worker in [true, false] {
        let (mut simulation, alice, bob, tasks) = start_with_requests(1);
        let old = &mut PollRequest { redeliver: true, ..create_consumer("old", 1) };
        poll_inbox(&mut simulation, old);
        simulation.run_for(2 * LEASE);
        let new = &mut create_consumer("new", 1);
        let request = poll_inbox(&mut simulation, new).remove(0);

        let result = set_state(&mut simulation, (&bob, tasks[0]), TaskState::Failed, None);
        assert_eq!(result, Err(ErrorCode::TaskEnded));
        if is_from_former_worker {
            set_state(&mut simulation, (&bob, tasks[0]), TaskState::Completed, None).unwrap();
        }
        settle_message(&mut simulation, new, Settlement::Acknowledge, &request);

        let expected = if is_from_former_worker {
            Ok(TaskState::Completed)
        } else {
            Err(FailureReason::Rejected)
        };
        assert_task_ended(&mut simulation, &alice, tasks[0], expected);
    }
}

#[test]
fn task_with_evicted_input_fails_instead_of_a_redelivery() {
    let (mut simulation, alice, _, tasks) = start_with_requests(1);
    let old = &mut PollRequest { redeliver: true, ..create_consumer("old", 1) };
    poll_inbox(&mut simulation, old);
    transmit_update(&mut simulation, &alice, tasks[0], None, "input");
    let input = poll_inbox(&mut simulation, old).remove(0);
    settle_message(&mut simulation, old, Settlement::Evict, &input);
    simulation.run_for(2 * LEASE);

    assert_eq!(poll_payloads(&mut simulation, &mut create_consumer("new", 1)), "");
    assert_task_ended(&mut simulation, &alice, tasks[0], Err(FailureReason::OutcomeUnknown));
}
