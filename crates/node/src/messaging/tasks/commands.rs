//! Applications' calls on tasks. Each change and its message to the peer commit together.

use std::ops::{Bound, RangeBounds};
use std::time::Duration;

use zoweave_client::types::{
    AgentState, ApiError, BatchResults, ErrorCode, ForAgent, ListQuery, MessageState,
    OpenTaskRequest, Outcome, Page, SendId, TaskChange, TaskInfo, TaskOwnerRequest, TaskRole,
    TaskUpdate, TranscriptCursor, UpdateTaskRequest,
};
use zoweave_protocol::content::{MessageBody, TaskPart};
use zoweave_protocol::settings::MAX_MESSAGE_TTL;
use zoweave_protocol::{FailureReason, Instant, Name, TaskId, TaskState};
use zoweave_runtime::RequestId;
use zoweave_runtime::scheduling::Waiters;

use super::attempts::{check_attempt, check_failure_origin, record_reported_attempt};
use super::checkpoints::{check_checkpoint, set_checkpoint};
use super::children::{cancel_children, check_parent};
use super::confirmations::{check_confirmable, hold_reply, release_replies, require_confirmation};
use super::readers::{Readers, find_cursor_task};
use super::submissions::apply_submissions;
use super::{
    MAX_OPEN_TASK_COUNT, TASKS, Task, TaskKey, Transcript, check_request, get_request_send_id,
    has_other_request, may_set_state,
};
use crate::command::TasksCommand;
use crate::contacts;
use crate::messaging::inbox::{Inbox, TaskStream};
use crate::messaging::outbox::{
    Outbox, Submission, create_message_id, find_unread_task, may_have_opened_task,
};
use crate::messaging::services::Services;

/// Long enough for a rotation or a hub's restart. After it, the caller gets `unavailable`.
const ATTACH_TIMEOUT: Duration = Duration::from_secs(2);

/// The unread output that all tasks with one peer share. Each task's own window would let many
/// of them fill the peer's inbox, behind which the task that it reads would wait.
const SHARED_WINDOW_BYTES: u64 = 24 << 20;

/// Holds updates while their agent attaches: until the hub's verdict, the node cannot know whether
/// it was restored, and so whether the task may continue.
#[derive(Default)]
pub struct TaskCommands {
    /// In the order of their deadlines.
    deferred: Vec<DeferredUpdates>,
    /// The requests that wait for the end of an open task.
    waiters: Waiters<TaskKey, TaskKey>,
    readers: Readers,
}

struct DeferredUpdates {
    request: RequestId,
    updates: Vec<TaskUpdate>,
    deadline: Instant,
    unverified_token: Option<zoweave_protocol::Digest>,
}

impl TaskCommands {
    pub fn handle_command(
        &mut self,
        services: &mut Services,
        outbox: &mut Outbox,
        inbox: &mut Inbox,
        request: RequestId,
        command: TasksCommand,
    ) {
        let now = services.now().monotonic;
        let reply = match command {
            TasksCommand::Submit(batch) => {
                let results = apply_submissions(services, outbox, batch);
                return match services.tasks.confirmations.is_required() {
                    true => hold_reply(services, request, results.into()),
                    false => outbox.reply_to_send(services.context, request, results.into()),
                };
            }
            TasksCommand::Open(items) => {
                let results = items.into_iter().map(|item| open_task(services, outbox, item));
                let reply = results.collect::<BatchResults<_>>().into();
                return outbox.reply_to_send(services.context, request, reply);
            }
            TasksCommand::Update(updates) => {
                let deadline = now + ATTACH_TIMEOUT;
                let unverified_token = services.context.access_rules.unverified_token;
                return self.deferred.push(DeferredUpdates {
                    request,
                    updates,
                    unverified_token,
                    deadline,
                });
            }
            TasksCommand::Get { agent, task: id, request_send_id, wait } => {
                match find_task_by_request(services, &agent, id, request_send_id) {
                    Ok((key, task)) if !task.state.is_terminal() && !wait.is_zero() => {
                        return self.waiters.insert(request, vec![key], now + wait, key);
                    }
                    result => result
                        .and_then(|(key, task)| inbox.describe_task(services, key, &task))
                        .into(),
                }
            }
            TasksCommand::SetOwner { agent, task: id, owner } => {
                let TaskOwnerRequest { consumer, request_send_id } = owner;
                let task = find_task_by_request(services, &agent, id, request_send_id);
                let details = task.and_then(|(key, task)| {
                    inbox.transfer_task(services, TaskStream::new(key, task.peer), consumer)?;
                    inbox.describe_task(services, key, &task)
                });
                details.into()
            }
            TasksCommand::PollTranscripts(poll) => {
                match self.readers.start_poll(services, request, poll) {
                    Ok(()) => return,
                    Err(error) => error.into(),
                }
            }
            TasksCommand::AcknowledgeEntries(cursors) => {
                let results = cursors.iter().map(|cursor| acknowledge_entries(services, cursor));
                results.collect::<BatchResults<_>>().into()
            }
            TasksCommand::FindUnread(names) => {
                let mut agents = names.iter().filter_map(|name| services.identity.find_agent(name));
                let task = agents.find_map(|agent| find_unread_task(services, agent));
                Page { items: Vec::from_iter(task), next: None }.into()
            }
            TasksCommand::List(query) => list_tasks(services, &query).into(),
        };
        services.context.io.reply(request, reply);
    }

    pub fn flush(&mut self, services: &mut Services, outbox: &mut Outbox, inbox: &mut Inbox) {
        for command in std::mem::take(&mut self.deferred) {
            let attaching_agent = command.updates.iter().find_map(|update| {
                let agent = services.identity.find_agent(&update.agent)?;
                matches!(
                    services.get_agent_state(agent)?,
                    AgentState::Attaching | AgentState::AwaitingNotice
                )
                .then_some(agent)
            });
            if let Some(agent) = attaching_agent
                && services.now().monotonic < command.deadline
            {
                services.identity.prioritize_attach(agent);
                self.deferred.push(command);
                continue;
            }
            if let Some(Err(error)) = command
                .unverified_token
                .map(|digest| contacts::check_token(services.context, digest))
            {
                services.context.io.reply(command.request, error.into());
                continue;
            }
            services.context.access_rules.unverified_token = command.unverified_token;
            let updates = command.updates.into_iter();
            let results: BatchResults<_> =
                updates.map(|update| update_task(services, outbox, update)).collect();
            services.context.access_rules.unverified_token = None;
            hold_reply(services, command.request, results.into());
        }
        cancel_children(services, outbox);
        release_replies(services);
        for (key, peer) in std::mem::take(&mut services.tasks.acknowledged) {
            inbox.schedule_settlement(TaskStream::new(key, peer));
        }
    }

    /// Answers the requests that wait for a task, and releases the owners of ended tasks.
    pub fn handle_ended_tasks(&mut self, services: &mut Services, inbox: &mut Inbox) {
        let reply = |services: &mut Services, inbox: &Inbox, request, key, task: &Task| {
            let details = inbox.describe_task(services, key, task);
            services.context.io.reply(request, details.into());
        };
        // An earlier task with the id of a new one can still have an owner.
        for (key, peer) in std::mem::take(&mut services.tasks.opened) {
            inbox.release_task(services, TaskStream::new(key, peer));
        }
        for (key, task) in services.tasks.take_ended_tasks() {
            inbox.release_ended_task(services, TaskStream::new(key, task.peer));
            for request in self.waiters.list_requests(&key) {
                self.waiters.remove(request);
                reply(services, inbox, request, key, &task);
            }
        }
        while let Some((request, key)) = self.waiters.pop_due(services.now().monotonic) {
            if let Some(task) = services.tasks.get_task(services.store(), key) {
                reply(services, inbox, request, key, &task);
            }
        }
    }

    pub fn serve_readers(&mut self, services: &mut Services, inbox: &mut Inbox) {
        self.readers.flush(services, inbox);
    }

    pub fn cancel_command(&mut self, services: &Services, request: RequestId) {
        self.waiters.remove(request);
        self.readers.cancel_poll(request, services.now().monotonic);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let deadline = self.deferred.first().map(|command| command.deadline);
        [self.waiters.next_deadline(), deadline, self.readers.next_timeout()]
            .into_iter()
            .flatten()
            .min()
    }
}

pub(super) fn open_task(
    services: &mut Services,
    outbox: &mut Outbox,
    ForAgent { agent: agent_name, request }: ForAgent<OpenTaskRequest>,
) -> Result<TaskChange, ApiError> {
    let OpenTaskRequest { to, payload, idempotency_key, queue, reply_queue, .. } = request;
    let agent = services.find_agent(&agent_name)?;
    let (peer, peer_hub) = contacts::resolve_address(services.context, services.identity, &to)?;
    if peer == agent {
        return Err(ApiError::invalid_request(format!("to = {to} is the task's own requester")));
    }
    let default_timeout = services.context.config.settings.message_ttl;
    let timeout = request.timeout_ms.map_or(default_timeout, Duration::from_millis);
    let deadline = services.now().wall + timeout;
    let submission = Submission {
        agent,
        agent_name: agent_name.clone(),
        id: create_message_id(services.context, idempotency_key.as_deref()),
        has_idempotency_key: idempotency_key.is_some(),
        prepared_digest: None,
        is_retry: request.retry,
        recipient: peer,
        hub_hint: peer_hub,
        queue: queue.clone(),
        // The worker may hold its claim for as long as the task runs.
        ttl: timeout,
        task_deadline: None,
        request_send_id: None,
        // The first transmission sets both numbers.
        task: Some(TaskPart::Request {
            deadline,
            requester_sequence_number: 0,
            worker_sequence_number: 0,
        }),
        body: MessageBody {
            reply_queue: reply_queue.clone(),
            headers: request.headers,
            reply_to: None,
            reply_to_expires_at: None,
            payload,
        },
    };
    let id = TaskId::from_request(agent, submission.id);
    if let Some(message) = outbox.find_earlier_outcome(services, &submission)? {
        return build_change(services, id, message);
    }
    if services.tasks.is_id_used(services.store(), (agent, id), services.steady_time()) {
        let message = format!("idempotency_key was already used for task {id}");
        return Err(ApiError::new(ErrorCode::IdempotencyConflict, message));
    }
    let mut open_parent = None;
    if let Some(parent_id) = request.parent {
        let (_, parent) = find_task(services, &agent_name, parent_id)?;
        check_parent(parent_id, &parent)?;
        open_parent = request.parent.filter(|_| !parent.state.is_terminal());
    }
    if !services.tasks.has_capacity() {
        let message = format!("the node has {MAX_OPEN_TASK_COUNT} open tasks, which is the limit");
        return Err(ApiError::new(ErrorCode::Backpressure, message));
    }
    let message = outbox.submit_message(services, submission)?;
    let task = Task {
        agent_name,
        role: TaskRole::Requester,
        peer,
        peer_hub,
        peer_queue: queue,
        peer_sequence_number: None,
        state: TaskState::Submitted,
        reason: None,
        deadline,
        queue: reply_queue,
        last_message: None,
        superseded_questions: Vec::new(),
        run_time_deadline: Some(services.expiry_time().run_time + timeout),
    };
    services.tasks.open_task(services.context, (agent, id), task);
    services.tasks.create_transcript(services.context, (agent, id), request.use_transcript);
    if open_parent.is_some() {
        services.tasks.children.add_child(&mut services.context.io.store, (agent, id), open_parent);
    }
    services.tasks.opened.push(((agent, id), peer));
    // The first call may have opened this task before the restore, and then the worker has ended it.
    if request.retry
        && outbox.may_have_lost_sends(services, agent, true)
        && may_have_opened_task(services, (agent, message.id))
    {
        services.tasks.fail_task(services.context, (agent, id), FailureReason::Restored);
    }
    build_change(services, id, message)
}

pub(super) fn update_task(
    services: &mut Services,
    outbox: &mut Outbox,
    TaskUpdate { agent: agent_name, task: id, mut request }: TaskUpdate,
) -> Result<TaskChange, ApiError> {
    let (key, task) = find_task(services, &agent_name, id)?;
    let (agent, state) = (key.0, request.state);
    if !has_other_request(services.store(), key, request.request_send_id) {
        record_reported_attempt(services.store_mut(), key, request.attempt);
    }
    let mut transcript = Transcript::load_for_role(services.store(), key, task.role);
    let part = build_update_part(id, &request, task.role, &transcript)?;
    let reply_to = match (request.reply_to, request.read_range) {
        (None, _) if request.is_follow_up => None,
        (None, Some(range)) => transcript.find_question(services.store(), range),
        (None, None) => task.find_read_question(services.store(), key),
        (reply_to, _) => reply_to,
    };
    let remaining_time = task.deadline.duration_since(services.now().wall);
    let submission = Submission {
        agent,
        agent_name,
        id: create_message_id(services.context, request.idempotency_key.as_deref()),
        has_idempotency_key: request.idempotency_key.is_some(),
        prepared_digest: None,
        is_retry: request.retry,
        recipient: task.peer,
        hub_hint: task.peer_hub,
        queue: task.peer_queue.clone(),
        // An update that expired within its task would leave a gap before the later ones.
        ttl: remaining_time.max(services.context.config.settings.message_ttl).min(MAX_MESSAGE_TTL),
        task_deadline: Some(task.deadline),
        task: Some(part),
        request_send_id: (request.request_send_id)
            .or_else(|| get_request_send_id(services.store(), key)),
        body: MessageBody {
            payload: std::mem::take(&mut request.payload),
            headers: std::mem::take(&mut request.headers),
            reply_to,
            ..MessageBody::default()
        },
    };
    if let Some(message) = outbox.find_earlier_outcome(services, &submission)? {
        // The first call may have ended without the confirmation.
        if message.state == MessageState::Pending {
            check_confirmable(services, agent)?;
            require_confirmation(services, agent);
        }
        let is_question_unanswered = request.reply_to.is_some_and(|id| task.is_unanswered(id));
        return Ok(TaskChange { is_question_unanswered, ..build_change(services, id, message)? });
    }
    if has_other_request(services.store(), key, request.request_send_id) {
        let message =
            format!("the task of request_send_id has ended, and a later task has the id {id}");
        return Err(ApiError::new(ErrorCode::TaskEnded, message));
    }
    check_attempt(services.store(), key, request.attempt)?;
    check_update(services, key, &task, state)?;
    check_failure_origin(services.store_mut(), key, &request)?;
    if let Some(checkpoint) = &request.checkpoint {
        check_checkpoint(services.store(), task.role, checkpoint)?;
    }
    let message = outbox.submit_message(services, submission)?;
    if let Some(checkpoint) = &request.checkpoint {
        set_checkpoint(services.store_mut(), key, checkpoint);
    }
    transcript.record_own_update();
    if task.role == TaskRole::Worker {
        if state.is_some_and(TaskState::is_question) {
            transcript.record_question(services.store_mut(), message.id);
        }
        if let Some(range) = request.read_range {
            transcript.acknowledge_entries(range.end);
            services.tasks.acknowledged.push((key, task.peer));
        }
        if request.checkpoint.is_some() {
            transcript.record_checkpoint();
        }
    }
    transcript.save(services.store_mut());
    services.tasks.apply_own_update(services.context, key, part, reply_to);
    require_confirmation(services, agent);
    let is_peer_behind = outbox.count_pending_bytes(task.peer) > SHARED_WINDOW_BYTES;
    Ok(TaskChange { is_peer_behind, ..build_change(services, id, message)? })
}

fn build_update_part(
    task: TaskId,
    request: &UpdateTaskRequest,
    role: TaskRole,
    transcript: &Transcript,
) -> Result<TaskPart, ApiError> {
    let UpdateTaskRequest { state, reason, .. } = *request;
    if let Some(reason) = reason
        && !(state == Some(TaskState::Failed) && reason.is_set_by_worker())
    {
        return Err(ApiError::invalid_request(format!(
            "reason = {reason} must be handler_error or too_large, with state = failed"
        )));
    }
    let attempt = if role == TaskRole::Worker { transcript.header.attempt } else { 1 };
    Ok(TaskPart::NumberedUpdate {
        task,
        state,
        reason,
        attempt,
        number: transcript.next_own_number(),
    })
}

fn check_update(
    services: &Services,
    (agent, id): TaskKey,
    task: &Task,
    state: Option<TaskState>,
) -> Result<(), ApiError> {
    if task.state.is_terminal() {
        let reason = task.reason.map(|reason| format!(": {reason}")).unwrap_or_default();
        let message = format!("task {id} has ended as {}{reason}", task.state);
        return Err(ApiError::new(ErrorCode::TaskEnded, message));
    }
    if let Some(state) = state.filter(|_| !may_set_state(task.role, state)) {
        return Err(ApiError::invalid_request(format!(
            "a {} cannot set state = {state}",
            task.role
        )));
    }
    check_confirmable(services, agent)
}

fn build_change(
    services: &mut Services,
    id: TaskId,
    message: Outcome,
) -> Result<TaskChange, ApiError> {
    let (key, task) = find_task(services, &message.agent, id)?;
    let task = task.describe_task(services.store(), key);
    Ok(TaskChange { task, message, is_question_unanswered: false, is_peer_behind: false })
}

pub(super) fn find_task(
    services: &mut Services,
    agent_name: &Name,
    id: TaskId,
) -> Result<(TaskKey, Task), ApiError> {
    let key = (services.find_agent(agent_name)?, id);
    services.tasks.enforce_deadline(services.context, key);
    let task = services.tasks.get_task(services.store(), key).ok_or_else(|| {
        ApiError::new(ErrorCode::NotFound, format!("agent {agent_name} has no record of task {id}"))
    })?;
    Ok((key, task))
}

pub(super) fn find_task_by_request(
    services: &mut Services,
    agent_name: &Name,
    id: TaskId,
    request_send_id: Option<SendId>,
) -> Result<(TaskKey, Task), ApiError> {
    let (key, task) = find_task(services, agent_name, id)?;
    check_request(services.store(), key, request_send_id)?;
    Ok((key, task))
}

/// Returns the task's acknowledged index.
fn acknowledge_entries(
    services: &mut Services,
    cursor: &TranscriptCursor,
) -> Result<u64, ApiError> {
    let (key, task) = find_cursor_task(services, cursor)?;
    let mut transcript = Transcript::load_for_role(services.store(), key, task.role);
    if let Some(index) = cursor.index.filter(|index| *index > transcript.header.read_index) {
        transcript.acknowledge_entries(index);
        transcript.save(services.store_mut());
        services.tasks.acknowledged.push((key, task.peer));
    }
    Ok(transcript.header.read_index)
}

fn list_tasks(services: &Services, query: &ListQuery) -> Result<Page<TaskInfo>, ApiError> {
    let range = services.parse_list_range(query, TaskId::MIN..=TaskId::MAX)?;
    let (mut start, end) = (range.start_bound().cloned(), range.end_bound().cloned());
    let rows = std::iter::from_fn(|| {
        loop {
            let (key, task) = services.store().scan(&TASKS, (start, end), 1).pop()?;
            // A removed sub-agent's tasks stay until their expiry.
            let is_listed = services.identity.get_agent(key.0).is_some();
            start = Bound::Excluded(if is_listed { key } else { (key.0, TaskId::MAX) });
            if is_listed {
                return Some((key, task));
            }
        }
    });
    let tasks = rows.take(query.limit).map(|(key, task)| task.describe_task(services.store(), key));
    Ok(query.collect_page(tasks, |task| format!("{}/{}", task.agent, task.id)))
}
