//! Tasks run in order, and end on both sides when either side is restored.

use zoweave_client::types::{
    AgentState, ErrorCode, OpenTaskRequest, RotateRequest, TaskInfo, UpdateTaskRequest,
};
use zoweave_node::command::TasksCommand;
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::{Frame, TaskId, TaskState};
use zoweave_sim::{ConsumerMode, StopKind};

use super::*;

pub(super) fn start_task(simulation: &mut Simulation, requester: &Agent, worker: &Agent) -> TaskId {
    let (task, request) = simulation.open_task(requester, worker, "request");
    simulation.assert_delivered(request);
    task
}

pub(super) fn update_task(
    simulation: &mut Simulation,
    agent: &Agent,
    task: TaskId,
    state: Option<TaskState>,
    payload: &str,
) -> MessageIndex {
    let request = UpdateTaskRequest { state, payload: payload.into(), ..Default::default() };
    simulation.send_request(agent, MessageRequest::UpdateTask(task, request))
}

fn get_refusal(simulation: &mut Simulation, message: MessageIndex) -> ErrorCode {
    simulation.wait_until(|simulation| simulation.get_result(message).is_some());
    simulation.get_result(message).unwrap().as_ref().unwrap_err().code
}

#[track_caller]
pub(super) fn assert_task_ended(
    simulation: &mut Simulation,
    agent: &Agent,
    task: TaskId,
    expected: Result<TaskState, FailureReason>,
) {
    let info = simulation.get_task(agent, task, Duration::from_secs(15)).expect("the task exists");
    assert_eq!((info.state, info.reason), (expected.unwrap_or(TaskState::Failed), expected.err()));
}

#[test]
fn updates_that_wait_behind_each_other_are_all_offered_before_the_result() {
    let (mut simulation, alice, bob) = start_pair();
    let task = start_task(&mut simulation, &bob, &alice);
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let states = [
        Some(TaskState::Working),
        None,
        Some(TaskState::InputRequired),
        Some(TaskState::Completed),
    ];
    let updates = states.into_iter().enumerate();
    let updates: Vec<_> = updates
        .map(|(number, state)| {
            update_task(&mut simulation, &alice, task, state, &number.to_string())
        })
        .collect();
    simulation.run_for(SETTLE_TIME);

    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    assert_delivered_in_order(&mut simulation, &updates, SETTLE_TIME);
    let handled = simulation.history().list_handled_messages(1);
    assert!(handled.iter().map(|message| message.task.unwrap().state).eq(states));
    for agent in [&alice, &bob] {
        assert_task_ended(&mut simulation, agent, task, Ok(TaskState::Completed));
        let late = update_task(&mut simulation, agent, task, None, "late");
        assert_eq!(get_refusal(&mut simulation, late), ErrorCode::TaskEnded);
    }
}

#[test]
fn requester_can_only_cancel_and_a_busy_worker_learns_of_it() {
    let (mut simulation, alice, bob) = start_pair();
    let task = start_task(&mut simulation, &alice, &bob);
    let completion = update_task(&mut simulation, &alice, task, Some(TaskState::Completed), "");
    assert_eq!(get_refusal(&mut simulation, completion), ErrorCode::InvalidRequest);

    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let crossing = update_task(&mut simulation, &bob, task, Some(TaskState::Working), "crossing");
    let cancellation = update_task(&mut simulation, &alice, task, Some(TaskState::Canceled), "");
    assert_task_ended(&mut simulation, &bob, task, Ok(TaskState::Canceled));
    assert_failed(&mut simulation, crossing, FailureReason::TaskEnded, false);
    assert_eq!(simulation.history().count_handler_runs(crossing), 0);

    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.assert_delivered(cancellation);
}

#[test]
fn deadline_ends_the_task_on_both_sides() {
    let (mut simulation, alice, bob) = start_pair();
    let request =
        OpenTaskRequest { timeout_ms: Some(3000), ..OpenTaskRequest::new(bob.address.clone(), "") };
    let message = simulation.send_request(&alice, MessageRequest::OpenTask(request));
    simulation.assert_delivered(message);

    let page: Page<TaskInfo> = simulation.call_node(1, TasksCommand::List(ListQuery::default()));
    for agent in [&alice, &bob] {
        assert_task_ended(
            &mut simulation,
            agent,
            page.items[0].id,
            Err(FailureReason::DeadlineExceeded),
        );
    }
}

#[test]
fn crashes_and_rotations_end_no_task() {
    let (mut simulation, alice, bob) = start_pair();
    let task = start_task(&mut simulation, &alice, &bob);
    for host in [ALICE_NODE, BOB_NODE, Host::Hub(0), BOB_HUB] {
        simulation.restart_host(host, StopKind::Kill);
        let update = update_task(&mut simulation, &bob, task, Some(TaskState::Working), "");
        simulation.assert_delivered(update);
    }
    simulation.rotate_agent(&alice, RotateRequest::default());
    simulation.rotate_agent(&bob, RotateRequest::emergency(false));

    update_task(&mut simulation, &bob, task, Some(TaskState::Completed), "");
    assert_task_ended(&mut simulation, &alice, task, Ok(TaskState::Completed));
}

#[test]
fn restore_of_either_side_ends_older_and_newer_tasks_but_not_later_ones() {
    for is_worker_restored in [false, true] {
        let (mut simulation, alice, bob) = start_pair();
        let (restored, peer) = if is_worker_restored { (&bob, &alice) } else { (&alice, &bob) };
        let older = start_task(&mut simulation, &alice, &bob);
        let backup = simulation.take_backup(Host::Node(restored.node));
        let newer = start_task(&mut simulation, &alice, &bob);

        simulation.restore_host(Host::Node(restored.node), &backup);
        let update = update_task(&mut simulation, restored, older, None, "before the verdict");
        assert_eq!(get_refusal(&mut simulation, update), ErrorCode::TaskEnded);
        assert_task_ended(&mut simulation, restored, older, Err(FailureReason::Restored));
        for task in [older, newer] {
            assert_task_ended(&mut simulation, peer, task, Err(FailureReason::PeerRestored));
        }

        let later = start_task(&mut simulation, &alice, &bob);
        update_task(&mut simulation, &bob, later, Some(TaskState::Completed), "");
        assert_task_ended(&mut simulation, &alice, later, Ok(TaskState::Completed));
    }
}

#[test]
fn request_that_is_queued_during_a_recovery_runs_on_neither_side() {
    for (restored, reason) in
        [(ALICE_NODE, FailureReason::Restored), (BOB_NODE, FailureReason::PeerRestored)]
    {
        let (mut simulation, alice, bob) = start_pair();
        let worker_backup = simulation.take_backup(BOB_NODE);
        start_task(&mut simulation, &alice, &bob);
        simulation.stop_host(BOB_NODE, StopKind::Graceful);
        let (task, request) = simulation.open_task(&alice, &bob, "queued");
        simulation.run_for(SETTLE_TIME);
        let backup =
            if restored == BOB_NODE { worker_backup } else { simulation.take_backup(restored) };
        simulation.send_message(&alice, &bob, "makes the requester's backup stale");
        simulation.run_for(SETTLE_TIME);

        simulation.restore_host(restored, &backup);
        simulation.wait_for_state(&alice, AgentState::Attached);
        simulation.start_stopped_hosts();
        simulation.run_for(Duration::from_secs(5));
        assert_task_ended(&mut simulation, &alice, task, Err(reason));
        assert!(simulation.wait_for_outcome(request).failure.is_some());
        assert_eq!(simulation.history().count_handler_runs(request), 0);
        assert_eq!(simulation.get_task(&bob, task, Duration::ZERO), None);
    }
}

#[test]
fn death_of_the_workers_consumer_ends_the_task_on_both_sides() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Hold);
    let (task, _) = simulation.open_task(&alice, &bob, "request");
    simulation.run_for(SETTLE_TIME);
    simulation.restart_consumer(1);
    for agent in [&alice, &bob] {
        assert_task_ended(&mut simulation, agent, task, Err(FailureReason::OutcomeUnknown));
    }
}

#[test]
fn retried_update_is_delivered_although_both_sides_recovered_earlier() {
    let (mut simulation, alice, bob) = start_pair();
    raise_fence(&mut simulation, &alice, &bob);
    raise_fence(&mut simulation, &bob, &alice);
    let task = start_task(&mut simulation, &alice, &bob);

    let request = UpdateTaskRequest { retry: true, ..Default::default() };
    let update = simulation.send_request(&bob, MessageRequest::UpdateTask(task, request));

    simulation.assert_delivered(update);
}

#[test]
fn open_task_survives_a_node_crash_while_a_restarted_hub_delays_idle_agents() {
    let (mut simulation, alice, bob) = start_pair();
    let task = start_task(&mut simulation, &bob, &alice);
    simulation.run_for(Duration::from_secs(30));
    simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
        matches!(frame, Frame::Session(SessionFrame::GrantLogins { .. }))
    });

    for host in [Host::Hub(0), Host::Node(0)] {
        simulation.restart_host(host, StopKind::Kill);
        simulation.run_for(Duration::from_secs(3));
    }

    let result = update_task(&mut simulation, &alice, task, Some(TaskState::Completed), "result");
    simulation.assert_delivered(result);
}
