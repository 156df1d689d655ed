//! Nothing that belongs to a task affects a later task with the same idempotency key.

use zoweave_client::types::{
    OpenTaskRequest, QueueInfo, ReceivedMessage, Settlement, TaskChange, TaskUpdate,
    UpdateTaskRequest,
};
use zoweave_node::command::TasksCommand;
use zoweave_protocol::{TaskId, TaskState};
use zoweave_sim::{ConsumerMode, StopKind};

use super::consumers::{create_consumer, poll_inbox, settle_message};
use super::tasks::assert_task_ended;
use super::*;

const TIMEOUT: Duration = Duration::from_mins(1);
/// The key is free after this time.
const KEY_LIFETIME: Duration = Duration::from_mins(13);

fn open_task(simulation: &mut Simulation, alice: &Agent, bob: &Agent, queue: &str) -> TaskId {
    simulation.set_consumer_mode(0, ConsumerMode::Idle);
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let request = OpenTaskRequest {
        queue: queue.parse().ok(),
        timeout_ms: Some(TIMEOUT.as_millis() as u64),
        idempotency_key: Some("report".into()),
        ..OpenTaskRequest::new(bob.address.clone(), queue)
    };
    let command = TasksCommand::Open(vec![ForAgent { agent: alice.name.clone(), request }]);
    let change = simulation.call_node::<BatchResults<TaskChange>>(0, command).remove(0);
    simulation.run_for(SETTLE_TIME);
    change.unwrap().task.id
}

fn receive_request(simulation: &mut Simulation, queue: &str) -> ReceivedMessage {
    let mut consumer = create_consumer(queue, 1);
    consumer.queue = queue.parse().ok();
    let request = poll_inbox(simulation, &mut consumer).pop().expect("the request is offered");
    settle_message(simulation, &consumer, Settlement::Acknowledge, &request);
    request
}

pub(super) fn set_state(
    simulation: &mut Simulation,
    (agent, task): (&Agent, TaskId),
    state: TaskState,
    request: Option<&ReceivedMessage>,
) -> Result<(), ErrorCode> {
    let request_send_id = request.map(|request| request.send_id);
    let request = UpdateTaskRequest { state: Some(state), request_send_id, ..Default::default() };
    let command =
        TasksCommand::Update(vec![TaskUpdate { agent: agent.name.clone(), task, request }]);
    let result = simulation.call_node::<BatchResults<TaskChange>>(agent.node, command).remove(0);
    result.map(drop).map_err(|error| error.code)
}

/// Returns the result of the first handler's update after the second task has started.
fn complete_from_earlier_handler(names_request: bool) -> Result<(), ErrorCode> {
    let (mut simulation, alice, bob) = start_pair();
    let task = open_task(&mut simulation, &alice, &bob, "old");
    let old = Some(receive_request(&mut simulation, "old")).filter(|_| names_request);
    simulation.run_for(KEY_LIFETIME);
    assert_eq!(open_task(&mut simulation, &alice, &bob, "new"), task);
    let new = receive_request(&mut simulation, "new");

    let result = set_state(&mut simulation, (&bob, task), TaskState::Completed, old.as_ref());
    let new_result = set_state(&mut simulation, (&bob, task), TaskState::Completed, Some(&new));
    assert_ne!(result.is_ok(), new_result.is_ok());
    assert_task_ended(&mut simulation, &alice, task, Ok(TaskState::Completed));
    result
}

#[test]
fn handler_of_an_earlier_task_cannot_complete_the_next() {
    assert_eq!(complete_from_earlier_handler(true), Err(ErrorCode::TaskEnded));
}

#[test]
#[should_panic(expected = "bug 20.1: the update completes the later task")]
fn handler_that_omits_request_send_id_cannot_complete_the_next_task() {
    let result = complete_from_earlier_handler(false);
    assert!(result.is_err(), "bug 20.1: the update completes the later task");
}

/// Leaves a request and its cancellation in the inbox of a node that is down beyond their expiry.
fn restart_with_expired_cancellation() -> (Simulation, Agent, Agent) {
    let (mut simulation, alice, bob) = start_pair();
    let task = open_task(&mut simulation, &alice, &bob, "old");
    set_state(&mut simulation, (&alice, task), TaskState::Canceled, None).unwrap();
    simulation.run_for(SETTLE_TIME);
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    simulation.run_for(KEY_LIFETIME);
    simulation.start_host(BOB_NODE);
    simulation.run_for(4 * SETTLE_TIME);
    (simulation, alice, bob)
}

#[test]
fn cancellation_of_an_earlier_task_does_not_end_the_next() {
    let (mut simulation, alice, bob) = restart_with_expired_cancellation();
    let task = open_task(&mut simulation, &alice, &bob, "new");
    let request = receive_request(&mut simulation, "new");
    set_state(&mut simulation, (&bob, task), TaskState::Completed, Some(&request)).unwrap();
    assert_task_ended(&mut simulation, &alice, task, Ok(TaskState::Completed));
}

#[test]
fn messages_that_expired_during_downtime_leave_their_queue() {
    let (mut simulation, ..) = restart_with_expired_cancellation();
    let page: Page<QueueInfo> =
        simulation.call_node(1, InboxCommand::ListQueues(Default::default()));
    assert_eq!(page.items.len(), 0);
}

#[test]
fn next_task_waits_while_the_earlier_request_is_claimed() {
    let (mut simulation, alice, bob) = start_pair();
    let task = open_task(&mut simulation, &alice, &bob, "old");
    let mut consumer = create_consumer("old", 1);
    (consumer.queue, consumer.lease_ms) = ("old".parse().ok(), 3_600_000);
    let old = poll_inbox(&mut simulation, &mut consumer).remove(0);
    simulation.run_for(KEY_LIFETIME);
    assert_eq!(open_task(&mut simulation, &alice, &bob, "new"), task);
    let mut other = create_consumer("other", 1);
    other.queue = "new".parse().ok();
    assert_eq!(poll_inbox(&mut simulation, &mut other), []);

    assert!(set_state(&mut simulation, (&bob, task), TaskState::Completed, None).is_err());
    settle_message(&mut simulation, &consumer, Settlement::Acknowledge, &old);
    simulation.run_for(TIMEOUT / 2);
    receive_request(&mut simulation, "new");
}
