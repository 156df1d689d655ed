//! When a received message changes its task.
//!
//! | Message | Takes effect |
//! |---|---|
//! | A request | At its first claim |
//! | The requester's input | At its first claim, or when it enters the transcript |
//! | A cancellation | On arrival, or with its request's claim, which it prevents |
//! | The worker's update | Once all earlier messages of its stream have arrived |

use std::task::Poll;

use zoweave_client::types::TaskRole;
use zoweave_protocol::content::TaskPart;
use zoweave_protocol::{FailureReason, Name, TaskState};

use super::backlog::Backlog;
use super::mailbox_barriers::MailboxBarriers;
use super::send_comparison::RecordedSend;
use super::tables::{InboxKey, InboxMessage, try_read_body};
use crate::messaging::services::Services;
use crate::messaging::tasks::{Task, Transcript, has_other_request, set_request_send_id};

/// Returns the `reply_queue` if `message` is a task's request, or `Pending` if its claim must wait.
pub(super) fn prepare_request(
    barriers: &mut MailboxBarriers,
    services: &mut Services,
    key: InboxKey,
    message: &InboxMessage,
) -> Poll<Option<Name>> {
    if message.copy.task.is_none_or(|part| part.is_update()) {
        return Poll::Ready(None);
    }
    let (sender_hub, send) = (message.copy.sender_hub, message.send.latest);
    if !barriers.try_pass_barrier(services, key, sender_hub, send) {
        return Poll::Pending;
    }
    try_read_body(services.store(), message)
        .map_or(Poll::Pending, |body| Poll::Ready(body.and_then(|stored| stored.body.reply_queue)))
}

/// Applies a message that is being claimed, unless it has had its effect.
pub(super) fn apply_claimed_message(
    backlog: &Backlog,
    services: &mut Services,
    key: InboxKey,
    message: &mut InboxMessage,
    reply_queue: Option<Name>,
) -> Result<(), FailureReason> {
    let Some(part) = message.copy.task else { return Ok(()) };
    match part {
        _ if message.task_context.is_some() => {}
        TaskPart::Request { deadline, requester_sequence_number, .. } => {
            // The requester's clock may have been ahead, but its timeout had started by the arrival.
            let run_time = services.expiry_time().run_time;
            let run_time_deadline = backlog.expiry.compute_request_deadline(services, message);
            if run_time_deadline.is_some_and(|deadline| deadline <= run_time) {
                return Err(FailureReason::Expired);
            }
            let agent_name = services.get_agent_name(key.agent);
            let task = Task {
                agent_name: agent_name.ok_or(FailureReason::UnknownRecipient)?,
                role: TaskRole::Worker,
                peer: key.sender,
                peer_hub: Some(message.copy.sender_hub),
                peer_queue: reply_queue,
                peer_sequence_number: Some(requester_sequence_number),
                state: TaskState::Submitted,
                reason: None,
                deadline,
                queue: message.copy.queue.clone(),
                last_message: None,
                superseded_questions: Vec::new(),
                run_time_deadline,
            };
            let stream = key.to_task_stream(part);
            let requested_at = message.send.latest.map(|send| send.accepted_at);
            let context = services.tasks.accept_request(
                services.context,
                stream.key(),
                task,
                requested_at,
            )?;
            message.task_context = Some(context);
            set_request_send_id(services.store_mut(), stream.key(), message.send.id);
            services.tasks.create_transcript(services.context, stream.key(), false);
            let is_canceled = backlog.task_routes.iter_cancellations(stream).any(|key| {
                backlog
                    .get_unfinished(services.store(), key)
                    .is_some_and(|update| !belongs_to_other_task(services, key, &update))
            });
            if is_canceled {
                services.tasks.cancel_task(services.context, stream.key());
            }
        }
        _ => apply_update(services, key, message, part)?,
    }
    if is_obsolete(services, key, message) { Err(FailureReason::TaskEnded) } else { Ok(()) }
}

/// Whether `message` is a request that waits for its file although its task is canceled.
pub(super) fn is_canceled_transfer(
    backlog: &Backlog,
    services: &Services,
    key: InboxKey,
    message: &InboxMessage,
) -> bool {
    let Some(part) = message.copy.task.filter(|part| !part.is_update()) else { return false };
    let stream = key.to_task_stream(part);
    // The node has no task yet. An earlier one's id may have been used again.
    let is_own_cancellation = |update: InboxMessage| {
        update.copy.task.and_then(|part| part.get_request_send_id(update.send.latest))
            == Some(message.send.id)
    };
    services.files.get_progress(message.body_number).is_pending()
        && (backlog.task_routes.iter_cancellations(stream)).any(|key| {
            backlog.get_unfinished(services.store(), key).is_some_and(is_own_cancellation)
        })
}

/// A cancellation cannot wait for its claim, since the worker may be too busy to poll.
pub(super) fn apply_cancellation(
    services: &mut Services,
    key: InboxKey,
    message: &mut InboxMessage,
) {
    if message.is_cancellation() {
        apply_before_claim(services, key, message, TaskRole::Worker);
        // A restore to before the cancellation must cause a recovery, which fails the request.
        if message.task_context.is_none() && services.is_attached(key.agent) {
            services.identity.request_confirmation(services.context, key.agent);
        }
    }
}

/// The requester need not have a consumer at all.
pub(super) fn apply_worker_update(
    services: &mut Services,
    key: InboxKey,
    message: &mut InboxMessage,
) {
    apply_before_claim(services, key, message, TaskRole::Requester);
}

/// Returns `part`, unless the stored task with its id is an earlier or a later one.
pub(super) fn filter_current_task(
    services: &Services,
    key: InboxKey,
    part: Option<TaskPart>,
    send: RecordedSend,
) -> Option<TaskPart> {
    part.filter(|part| {
        let task_key = key.to_task_stream(*part).key();
        !has_other_request(services.store(), task_key, part.get_request_send_id(send.latest))
    })
}

pub(super) fn belongs_to_other_task(
    services: &Services,
    key: InboxKey,
    message: &InboxMessage,
) -> bool {
    filter_current_task(services, key, message.copy.task, message.send) != message.copy.task
}

/// Returns whether the message's task has ended in a way that excludes offering it.
pub(super) fn is_obsolete(services: &Services, key: InboxKey, message: &InboxMessage) -> bool {
    let Some(context) = message.task_context else { return false };
    if belongs_to_other_task(services, key, message) {
        return true;
    }
    services.tasks.get_ended_task(services.store(), (key.agent, context.id)).is_some_and(|task| {
        let is_ended_by_peer = match task.role {
            // Only the worker's cancellation is kept as the last message.
            TaskRole::Requester => task.state != TaskState::Canceled || task.last_message.is_some(),
            TaskRole::Worker => message.is_cancellation(),
        };
        !is_ended_by_peer || task.node_failure_reason().is_some()
    })
}

/// Returns whether an application, and not this node, has ended the task of the message with `part`.
pub(super) fn is_ended_by_application(services: &Services, key: InboxKey, part: TaskPart) -> bool {
    let task = services.tasks.get_ended_task(services.store(), key.to_task_stream(part).key());
    task.is_some_and(|task| {
        let reuses_id =
            matches!(part, TaskPart::Request { deadline, .. } if deadline != task.deadline);
        task.peer == key.sender && task.node_failure_reason().is_none() && !reuses_id
    })
}

fn apply_before_claim(
    services: &mut Services,
    key: InboxKey,
    message: &mut InboxMessage,
    role: TaskRole,
) {
    if let Some(part) = message.copy.task.filter(|_| message.task_context.is_none())
        && services.tasks.get_open_role(key.to_task_stream(part).key()) == Some(role)
    {
        // The claim fails an update that is refused here.
        let _ = apply_update(services, key, message, part);
    }
}

pub(super) fn apply_update(
    services: &mut Services,
    key: InboxKey,
    message: &mut InboxMessage,
    part: TaskPart,
) -> Result<(), FailureReason> {
    if belongs_to_other_task(services, key, message) {
        return Err(FailureReason::TaskEnded);
    }
    let task_key = key.to_task_stream(part).key();
    let context =
        services.tasks.accept_update(services.context, task_key, key.sender, key.id, part);
    if message.task_context.insert(context?).role == TaskRole::Requester {
        let store = services.store_mut();
        let mut transcript = Transcript::load(store, task_key);
        transcript.header.peer_sequence_number = message.copy.sender_tip.sequence_number;
        transcript.append_update(
            store,
            (key.id, message.send.id),
            part,
            message.copy.size_bytes > 0,
        );
        transcript.save(store);
        services.tasks.notify_readers(task_key);
    }
    Ok(())
}
