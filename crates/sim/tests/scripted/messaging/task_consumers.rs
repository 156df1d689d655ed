//! Tasks with pools of workers, and with requesters that restart or have no consumer.

use zoweave_client::types::{
    Headers, OpenTaskRequest, PollRequest, Settlement, TaskDetails, TaskOwnerRequest,
    UpdateTaskRequest,
};
use zoweave_node::command::TasksCommand;
use zoweave_protocol::{TaskId, TaskState};
use zoweave_sim::{ConsumerMode, StopKind};

use super::consumers::{
    LEASE, create_consumer, hold_version_reports, poll_inbox, poll_payloads, settle_message,
};
use super::tasks::{assert_task_ended, start_task, update_task};
use super::*;

/// Returns a simulation in which the requests "0", "1" and so on wait in bob's inbox.
pub(super) fn start_with_requests(count: usize) -> (Simulation, Agent, Agent, Vec<TaskId>) {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let tasks =
        (0..count).map(|number| simulation.open_task(&alice, &bob, number.to_string()).0).collect();
    simulation.run_for(SETTLE_TIME);
    (simulation, alice, bob, tasks)
}

/// Sends an update, and lets it arrive.
pub(super) fn transmit_update(
    simulation: &mut Simulation,
    agent: &Agent,
    task: TaskId,
    state: Option<TaskState>,
    payload: &str,
) {
    update_task(simulation, agent, task, state, payload);
    simulation.run_for(SETTLE_TIME);
}

/// Returns the task's state, and the text of its result or question.
pub(super) fn read_task(
    simulation: &mut Simulation,
    agent: &Agent,
    task: TaskId,
) -> (TaskState, String) {
    let details = simulation.get_task_details(agent, task, Duration::ZERO).unwrap();
    let message = details.result.xor(details.question);
    (details.info.state, message.iter().filter_map(|message| message.payload.as_text()).collect())
}

#[test]
fn answer_overtakes_waiting_requests_to_reach_its_busy_owner() {
    let (mut simulation, alice, _, tasks) = start_with_requests(4);
    let mut workers = ["first", "second"].map(|name| create_consumer(name, 1));
    assert_eq!(workers.each_mut().map(|worker| poll_payloads(&mut simulation, worker)), ["0", "1"]);

    for (task, answer) in [(tasks[1], "a"), (tasks[2], "b"), (tasks[0], "c"), (tasks[1], "d")] {
        transmit_update(&mut simulation, &alice, task, None, answer);
    }

    assert_eq!(
        workers.each_mut().map(|worker| poll_payloads(&mut simulation, worker)),
        ["c", "ad"]
    );
    assert_eq!(poll_payloads(&mut simulation, &mut create_consumer("third", 9)), "23b");
}

#[test]
fn answer_reaches_its_owner_through_a_full_queue() {
    let (mut simulation, alice, bob) = start_pair_with_inbox_capacity(4);
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let (task, _) = simulation.open_task(&alice, &bob, "running");
    let worker = &mut PollRequest { wait_ms: 1000, ..create_consumer("worker", 1) };
    assert_eq!(poll_payloads(&mut simulation, worker), "running");
    send_numbered(&mut simulation, &alice, &bob, 20);
    simulation.run_for(SETTLE_TIME);

    transmit_update(&mut simulation, &alice, task, None, "answer");

    assert_eq!(poll_payloads(&mut simulation, worker), "answer");
}

#[test]
fn draining_owner_keeps_its_task_across_a_restart_of_the_node() {
    let (mut simulation, alice, bob, tasks) = start_with_requests(1);
    let old = &mut create_consumer("old", 1);
    let request = poll_inbox(&mut simulation, old).remove(0);
    settle_message(&mut simulation, old, Settlement::Acknowledge, &request);
    simulation.restart_host(BOB_NODE, StopKind::Kill);
    update_task(&mut simulation, &alice, tasks[0], None, "answer");
    simulation.open_task(&alice, &bob, "next");
    simulation.run_for(LEASE / 2);

    let new = &mut create_consumer("new", 9);
    assert_eq!(poll_payloads(&mut simulation, new), "");
    old.max_in_flight = 0;
    assert_eq!(poll_payloads(&mut simulation, old), "answer");
    assert_eq!(poll_payloads(&mut simulation, new), "next");
}

#[test]
fn update_for_a_dead_handler_delays_no_later_request() {
    let (mut simulation, alice, bob, tasks) = start_with_requests(1);
    poll_inbox(&mut simulation, &mut create_consumer("dead", 1));
    update_task(&mut simulation, &alice, tasks[0], None, "answer");
    simulation.open_task(&alice, &bob, "next");
    simulation.run_for(SETTLE_TIME);

    let other = &mut PollRequest { wait_ms: 10_000, ..create_consumer("other", 9) };
    assert_eq!([(); 2].map(|()| poll_payloads(&mut simulation, other)), ["next", ""]);
    assert_task_ended(&mut simulation, &alice, tasks[0], Err(FailureReason::OutcomeUnknown));
}

#[test]
fn cancellation_for_a_dead_handler_is_not_offered_after_a_later_request() {
    let (mut simulation, alice, bob, tasks) = start_with_requests(1);
    poll_inbox(&mut simulation, &mut create_consumer("dead", 1));
    let cancellation =
        update_task(&mut simulation, &alice, tasks[0], Some(TaskState::Canceled), "cancel");
    simulation.open_task(&alice, &bob, "next");
    simulation.run_for(SETTLE_TIME);

    let other = &mut PollRequest { wait_ms: 10_000, ..create_consumer("other", 9) };
    assert_eq!([(); 2].map(|()| poll_payloads(&mut simulation, other)), ["next", ""]);
    assert_failed(&mut simulation, cancellation, FailureReason::TaskEnded, false);
    assert_task_ended(&mut simulation, &bob, tasks[0], Ok(TaskState::Canceled));
}

#[test]
fn update_goes_to_any_consumer_once_the_task_has_no_owner() {
    for (own_tasks, delay) in [(false, Duration::ZERO), (true, 2 * LEASE)] {
        let (mut simulation, alice, _, tasks) = start_with_requests(1);
        let first = &mut PollRequest { own_tasks, ..create_consumer("first", 1) };
        let request = poll_inbox(&mut simulation, first).remove(0);
        settle_message(&mut simulation, first, Settlement::Acknowledge, &request);
        transmit_update(&mut simulation, &alice, tasks[0], None, "answer");

        let second =
            &mut PollRequest { wait_ms: delay.as_millis() as u64, ..create_consumer("second", 1) };
        assert_eq!(poll_payloads(&mut simulation, second), "answer");
    }
}

#[test]
fn updates_follow_a_redelivered_request() {
    let (mut simulation, alice, _, tasks) = start_with_requests(1);
    poll_inbox(&mut simulation, &mut PollRequest { redeliver: true, ..create_consumer("dead", 1) });
    transmit_update(&mut simulation, &alice, tasks[0], None, "answer");
    simulation.run_for(2 * LEASE);
    assert_eq!(poll_payloads(&mut simulation, &mut create_consumer("next", 1)), "0answer");
}

#[test]
fn canceled_task_starts_no_handler() {
    let (mut simulation, alice, bob, tasks) = start_with_requests(3);
    let worker = &mut create_consumer("worker", 1);
    let released = poll_inbox(&mut simulation, worker).remove(0);
    settle_message(&mut simulation, worker, Settlement::Release, &released);
    for task in &tasks[..2] {
        transmit_update(&mut simulation, &alice, *task, Some(TaskState::Canceled), "cancel");
    }
    simulation.restart_host(BOB_NODE, StopKind::Kill);
    simulation.run_for(2 * SETTLE_TIME);

    // Only the task that a consumer has seen shows its cancellation.
    assert_eq!(poll_payloads(&mut simulation, &mut create_consumer("late", 9)), "2cancel");
    for agent in [&alice, &bob] {
        assert_task_ended(&mut simulation, agent, tasks[1], Ok(TaskState::Canceled));
    }
}

#[test]
fn crash_after_the_offer_of_a_cancellation_does_not_revive_its_unseen_request() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.run_for(SETTLE_TIME);
    hold_version_reports(&mut simulation);
    let (task, request) = simulation.open_task(&alice, &bob, "request");
    simulation.run_for(SETTLE_TIME);
    transmit_update(&mut simulation, &alice, task, Some(TaskState::Canceled), "cancel");
    simulation.timing_mut().sync_latency = SETTLE_TIME / 10..=SETTLE_TIME / 10;
    simulation.clear_frame_filter();
    simulation.wait_until(|simulation| list_handled_payloads(simulation, 1) == ["cancel"]);

    simulation.restart_host(BOB_NODE, StopKind::PowerLoss);

    assert_failed(&mut simulation, request, FailureReason::TaskEnded, false);
}

#[test]
fn requester_without_a_consumer_reads_the_question_and_the_result() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let task = start_task(&mut simulation, &bob, &alice);
    simulation.send_message(&alice, &bob, "never read");
    transmit_update(&mut simulation, &alice, task, Some(TaskState::InputRequired), "question");
    assert_eq!(
        read_task(&mut simulation, &bob, task),
        (TaskState::InputRequired, "question".into())
    );
    transmit_update(&mut simulation, &bob, task, None, "answer");
    assert_eq!(read_task(&mut simulation, &bob, task), (TaskState::InputRequired, String::new()));

    // The result arrives before the update that precedes it.
    lose_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, |index| index == 0);
    update_task(&mut simulation, &alice, task, Some(TaskState::Working), "progress");
    transmit_update(&mut simulation, &alice, task, Some(TaskState::Completed), "result");

    assert_eq!(read_task(&mut simulation, &bob, task), (TaskState::Completed, "result".into()));
    let payloads = poll_payloads(&mut simulation, &mut create_consumer("late", 9));
    assert_eq!(payloads, ["never read", "question", "progress", "result"].concat());
}

#[test]
fn restarted_requester_resumes_its_task_from_another_queue() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let task = start_task(&mut simulation, &bob, &alice);
    transmit_update(&mut simulation, &alice, task, Some(TaskState::Working), "lost");
    assert_eq!(poll_payloads(&mut simulation, &mut create_consumer("dead", 9)), "lost");
    simulation.run_for(2 * LEASE);
    transmit_update(&mut simulation, &alice, task, None, "unread");
    transmit_update(&mut simulation, &alice, task, Some(TaskState::Completed), "result");

    let next = &mut PollRequest { queue: "other".parse().ok(), ..create_consumer("next", 9) };
    let command = TasksCommand::SetOwner {
        agent: bob.name.clone(),
        task,
        owner: TaskOwnerRequest { consumer: Some(next.consumer.clone()), request_send_id: None },
    };
    assert_eq!(simulation.call_node::<Box<TaskDetails>>(1, command).unread_count, 2);
    let updates = poll_inbox(&mut simulation, next);
    assert_eq!(updates.len(), 2);
    for update in updates {
        settle_message(&mut simulation, next, Settlement::Acknowledge, &update);
    }
    simulation.restart_host(BOB_NODE, StopKind::Kill);
    assert_eq!(read_task(&mut simulation, &bob, task), (TaskState::Completed, "result".into()));
    assert_task_ended(&mut simulation, &alice, task, Ok(TaskState::Completed));
}

#[test]
fn input_that_crosses_the_result_does_not_fail_the_task() {
    let (mut simulation, alice, bob) = start_pair();
    let task = start_task(&mut simulation, &bob, &alice);
    lose_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, |index| index == 0);
    transmit_update(&mut simulation, &alice, task, Some(TaskState::Completed), "result");
    let input = update_task(&mut simulation, &bob, task, None, "input");
    assert_failed(&mut simulation, input, FailureReason::TaskEnded, false);
    assert_task_ended(&mut simulation, &bob, task, Ok(TaskState::Completed));
}

#[test]
fn both_sides_get_the_headers_and_the_reason_of_a_failed_task() {
    let (mut simulation, alice, bob) = start_pair();
    let headers = Headers::new([("traceparent".into(), "00-ab-cd-01".into())]).unwrap();
    for (reason, expected) in [
        (None, FailureReason::HandlerError),
        (Some(FailureReason::TooLarge), FailureReason::TooLarge),
    ] {
        let request = OpenTaskRequest {
            headers: headers.clone(),
            ..OpenTaskRequest::new(bob.address.clone(), "")
        };
        let request = simulation.send_request(&alice, MessageRequest::OpenTask(request));
        simulation.assert_delivered(request);
        let task = TaskId::from_request(alice.id, simulation.get_message_id(request));
        let (state, headers) = (Some(TaskState::Failed), headers.clone());
        let update = UpdateTaskRequest { state, reason, headers, ..Default::default() };
        let update = simulation.send_request(&bob, MessageRequest::UpdateTask(task, update));
        simulation.assert_delivered(update);
        for agent in [&alice, &bob] {
            assert_task_ended(&mut simulation, agent, task, Err(expected));
        }
    }
    let handled = [0, 1].map(|node| simulation.history().list_handled_messages(node)).concat();
    assert_eq!(Vec::from_iter(handled.iter().map(|message| &message.headers)), [&headers; 4]);
}

#[test]
fn a2a_request_fails_only_if_its_agent_has_read_nothing_but_the_unnamed_queue() {
    let build_poll = |queue: Option<&str>, max_in_flight| PollRequest {
        agents: Some(vec!["bob".parse().unwrap()]),
        queue: queue.map(|name| name.parse().unwrap()),
        ..create_consumer("worker", max_in_flight)
    };
    let a2a = Some("a2a");
    for (queues, expected) in
        [(&[][..], "01"), (&[None], ""), (&[None, a2a], "01"), (&[Some("other")], "01")]
    {
        let (mut simulation, alice, bob, _) = start_with_requests(0);
        let requests = ["0", "1"].map(|text| {
            let request = OpenTaskRequest {
                queue: build_poll(a2a, 0).queue,
                ..OpenTaskRequest::new(bob.address.clone(), text)
            };
            simulation.send_request(&alice, MessageRequest::OpenTask(request))
        });
        for &queue in queues {
            poll_inbox(&mut simulation, &mut PollRequest { wait_ms: 0, ..build_poll(queue, 0) });
        }
        simulation.run_for(SETTLE_TIME);
        simulation.restart_host(BOB_NODE, StopKind::Kill);
        simulation.run_for(Duration::from_secs(15));

        assert_eq!(poll_payloads(&mut simulation, &mut build_poll(a2a, 9)), expected);
        if expected.is_empty() {
            assert_failed(&mut simulation, requests[1], FailureReason::NoConsumer, false);
        }
    }
}
