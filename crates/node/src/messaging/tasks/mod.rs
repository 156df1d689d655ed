//! The state of each task at this node, and the rules that end it.
//!
//! A task stores the peer's sequence number from before its request was transmitted. A peer that
//! recovers sets its fence above every such number, so the task ends here too, even if the peer's
//! backup never knew of it.

mod attempts;
mod checkpoints;
mod children;
mod commands;
mod confirmations;
mod inputs;
mod lost_updates;
pub mod migrations;
mod questions;
mod readers;
mod request_sends;
mod submissions;
mod transcript;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_client::types::{EventData, TaskContext, TaskInfo, TaskRole};
use zoweave_protocol::collections::HashSet;
use zoweave_protocol::content::TaskPart;
use zoweave_protocol::{
    AgentId, FailureReason, HubId, Instant, MessageId, Name, Now, SendId, TaskId, TaskState,
    Timestamp,
};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::{Store, Table};

use self::attempts::delete_attempts;
pub(super) use self::attempts::{
    count_restarts, has_offered_answer, has_refused_failure, record_attempt, record_offered_answer,
    record_request_end,
};
pub(super) use self::checkpoints::get_checkpoint;
pub(super) use self::commands::TaskCommands;
pub(super) use self::confirmations::require_confirmation;
pub(super) use self::inputs::{Decision, Replay};
use self::lost_updates::delete_lost_updates;
pub(super) use self::lost_updates::{LostUpdates, change_lost_updates, get_lost_updates};
pub(super) use self::readers::READ_JOB;
use self::request_sends::{check_request, delete_request_send_id};
pub(super) use self::request_sends::{get_request_send_id, has_other_request, set_request_send_id};
use self::transcript::TranscriptKey;
pub(super) use self::transcript::{Entry, Transcript, build_transcripts_account};
use super::expiry::{ExpiryIndex, MAX_CHECK_INTERVAL};
use crate::{Context, table_ids};

/// The task's agent on this node, and its id.
pub(super) type TaskKey = (AgentId, TaskId);

pub(super) const TASKS: Table<TaskKey, Task> = Table::new(table_ids::TASKS);
const OPEN_TASKS: Table<TaskKey, ()> = Table::new(table_ids::OPEN_TASKS);
/// In run time.
const EXPIRY: Table<(Timestamp, TaskKey), ()> = Table::new(table_ids::TASK_EXPIRY);

const MIN_KEY: TaskKey = (AgentId::MIN, TaskId::MIN);
/// Open tasks are in memory, at about 500 bytes each.
const MAX_OPEN_TASK_COUNT: usize = 262_144;
/// How long a task stays readable after its deadline.
pub(super) const RETENTION: Duration = Duration::from_mins(10);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Task {
    pub agent_name: Name,
    pub role: TaskRole,
    pub peer: AgentId,
    pub peer_hub: Option<HubId>,
    /// The peer's queue for this side's messages.
    pub peer_queue: Option<Name>,
    /// Absent at the requester until the request's first transmission.
    pub peer_sequence_number: Option<u32>,
    pub state: TaskState,
    /// Present if the state is `failed`.
    pub reason: Option<FailureReason>,
    pub deadline: Timestamp,
    /// This side's queue for the peer's messages.
    pub queue: Option<Name>,
    /// At the requester, the worker's result or unanswered question.
    pub last_message: Option<MessageId>,
    /// The run time at which the timeout has passed, even if `deadline` is too late.
    pub run_time_deadline: Option<Timestamp>,
    /// At the requester, the unanswered questions before `last_message`, oldest first.
    pub superseded_questions: Vec<MessageId>,
}

impl Task {
    pub fn describe_task(&self, store: &Store, key: TaskKey) -> TaskInfo {
        let LostUpdates { expired_count, evicted_count } = get_lost_updates(store, key);
        let request_send_id = get_request_send_id(store, key);
        TaskInfo { request_send_id, expired_count, evicted_count, ..self.to_info(key.1) }
    }

    fn to_info(&self, id: TaskId) -> TaskInfo {
        let Self { role, peer, state, reason, deadline, .. } = *self;
        let (agent, queue) = (self.agent_name.clone(), self.queue.clone());
        TaskInfo {
            agent,
            id,
            role,
            peer,
            state,
            queue,
            reason,
            deadline,
            request_send_id: None,
            expired_count: 0,
            evicted_count: 0,
        }
    }

    /// Returns the reason for which this node, and not an application, ended the task.
    pub fn node_failure_reason(&self) -> Option<FailureReason> {
        self.reason.filter(|reason| !reason.is_set_by_worker())
    }

    fn build_peer_index_key(&self, key: TaskKey) -> (AgentId, u64, TaskKey) {
        (self.peer, self.peer_sequence_number.unwrap_or(u32::MAX).into(), key)
    }
}

/// Returns whether the side with `role` may send a message that sets `state`.
fn may_set_state(role: TaskRole, state: Option<TaskState>) -> bool {
    state.is_none_or(|state| match role {
        TaskRole::Requester => state == TaskState::Canceled,
        TaskRole::Worker => state != TaskState::Submitted,
    })
}

/// Returns whether the failure of a message from the side with `sender_role` ends its task.
fn is_fatal(sender_role: TaskRole, reason: FailureReason) -> bool {
    use FailureReason::{Expired, OutcomeUnknown, PayloadDamaged, Rejected, TooManyAttempts};
    if reason == FailureReason::Skipped {
        return false;
    }
    // A worker's update takes effect without a consumer, so nothing depends on what that does.
    sender_role == TaskRole::Requester
        || !matches!(reason, Expired | OutcomeUnknown | PayloadDamaged | Rejected | TooManyAttempts)
}

fn delete_task(store: &mut Store, key: TaskKey) {
    store.delete(&TASKS, &key);
    delete_request_send_id(store, key);
    delete_attempts(store, key);
    delete_lost_updates(store, key);
}

pub(super) struct Tasks {
    confirmations: confirmations::Confirmations,
    children: children::Children,
    open: BTreeMap<TaskKey, Task>,
    /// The open tasks by peer and by the peer's sequence number.
    by_peer: BTreeSet<(AgentId, u64, TaskKey)>,
    expiry: ExpiryIndex<TaskKey>,
    by_deadline: BTreeSet<(Timestamp, TaskKey)>,
    /// The monotonic and the steady time of the last flush.
    last_flush: Now,
    /// The tasks that have ended in this step.
    ended: Vec<(TaskKey, Task)>,
    /// The tasks that a requester has opened in this step, with their peers.
    opened: Vec<(TaskKey, AgentId)>,
    /// The tasks whose transcripts were acknowledged further in this step, with their peers.
    acknowledged: Vec<(TaskKey, AgentId)>,
    changed_agents: HashSet<AgentId>,
    transcript_expiry: ExpiryIndex<TranscriptKey>,
    /// The tasks whose open reads must be checked again.
    changed_transcripts: HashSet<TaskKey>,
}

impl Tasks {
    pub fn load(store: &Store) -> Self {
        let keys = store.scan(&OPEN_TASKS, .., usize::MAX).into_iter();
        let open: BTreeMap<_, _> =
            keys.filter_map(|(key, ())| Some((key, store.get(&TASKS, &key)?))).collect();
        Self {
            by_peer: open.iter().map(|(key, task)| task.build_peer_index_key(*key)).collect(),
            by_deadline: open.iter().map(|(key, task)| (task.deadline, *key)).collect(),
            open,
            expiry: ExpiryIndex::load(store, &EXPIRY, MIN_KEY).with_urgency(),
            last_flush: Now::default(),
            ended: Vec::new(),
            opened: Vec::new(),
            acknowledged: Vec::new(),
            confirmations: Default::default(),
            children: children::Children::load(store),
            changed_agents: HashSet::default(),
            transcript_expiry: ExpiryIndex::load(
                store,
                &transcript::EXPIRY,
                (MIN_KEY, SendId::MIN),
            ),
            changed_transcripts: HashSet::default(),
        }
    }

    pub fn notify_readers(&mut self, key: TaskKey) {
        self.changed_transcripts.insert(key);
    }

    /// Returns the agents whose state version must advance because a task opened or changed state.
    pub fn take_changed_agents(&mut self) -> HashSet<AgentId> {
        std::mem::take(&mut self.changed_agents)
    }

    fn take_ended_tasks(&mut self) -> Vec<(TaskKey, Task)> {
        std::mem::take(&mut self.ended)
    }

    pub fn get_task(&self, store: &Store, key: TaskKey) -> Option<Task> {
        self.open.get(&key).cloned().or_else(|| store.get(&TASKS, &key))
    }

    /// Returns the reason for which this node ended the task, if it did.
    pub fn get_failure_reason(&self, store: &Store, key: TaskKey) -> Option<FailureReason> {
        self.get_ended_task(store, key)?.node_failure_reason()
    }

    pub fn get_ended_task(&self, store: &Store, key: TaskKey) -> Option<Task> {
        if self.open.contains_key(&key) { None } else { store.get(&TASKS, &key) }
    }

    /// Returns this side's role if the task is open.
    pub fn get_open_role(&self, key: TaskKey) -> Option<TaskRole> {
        self.open.get(&key).map(|task| task.role)
    }

    /// Returns the task's result or question, if a message with `context` can be that.
    pub fn get_last_message(
        &self,
        store: &Store,
        agent: AgentId,
        context: TaskContext,
    ) -> Option<MessageId> {
        let is_candidate =
            context.role == TaskRole::Requester && context.state? != TaskState::Working;
        is_candidate.then(|| self.get_task(store, (agent, context.id)))??.last_message
    }

    /// An ended task's id can be used again after its deadline, like its request's id.
    fn is_id_used(&self, store: &Store, key: TaskKey, time: Timestamp) -> bool {
        self.get_task(store, key)
            .is_some_and(|task| !task.state.is_terminal() || task.deadline > time)
    }

    fn has_capacity(&self) -> bool {
        self.open.len() < MAX_OPEN_TASK_COUNT
    }

    /// Opens the worker's side of a task whose request is being claimed.
    /// `requested_at` is on the requester's clock, which decides when the id can be used again.
    pub fn accept_request(
        &mut self,
        context: &mut Context,
        key: TaskKey,
        task: Task,
        requested_at: Option<Timestamp>,
    ) -> Result<TaskContext, FailureReason> {
        let now = context.io.clock.steady_time();
        if task.deadline <= now
            || self.is_id_used(&context.io.store, key, now.max(requested_at.unwrap_or(now)))
        {
            return Err(FailureReason::TaskEnded);
        }
        if !self.has_capacity() {
            return Err(FailureReason::Rejected);
        }
        let Task { role, state, deadline, .. } = task;
        self.open_task(context, key, task);
        Ok(TaskContext { id: key.1, role, state: Some(state), reason: None, deadline })
    }

    /// Applies the message `id` from `sender` to an open task.
    pub fn accept_update(
        &mut self,
        context: &mut Context,
        key: TaskKey,
        sender: AgentId,
        id: MessageId,
        part: TaskPart,
    ) -> Result<TaskContext, FailureReason> {
        self.enforce_deadline(context, key);
        let task = self.open.get(&key).filter(|task| task.peer == sender);
        let &Task { role, deadline, .. } = task.ok_or(FailureReason::TaskEnded)?;
        let (state, reason) = (part.state(), part.failure_reason());
        if !may_set_state(role.peer_role(), state) {
            return Err(FailureReason::Rejected);
        }
        if let Some(state) = state {
            if let Some(task) = self.open.get_mut(&key) {
                task.supersede_question();
            }
            let is_kept = role == TaskRole::Requester && state != TaskState::Working;
            self.set_state(context, key, state, reason, is_kept.then_some(id));
        }
        Ok(TaskContext { id: key.1, role, state, reason, deadline })
    }

    /// Applies this side's own update. The requester's answers the question `reply_to`.
    fn apply_own_update(
        &mut self,
        context: &mut Context,
        key: TaskKey,
        part: TaskPart,
        reply_to: Option<MessageId>,
    ) {
        self.changed_agents.insert(key.0);
        let Some(task) = self.open.get_mut(&key) else { return };
        if reply_to.is_some_and(|id| task.record_answer(id)) {
            context.io.store.put(&TASKS, &key, task);
        }
        let question =
            task.last_message.filter(|id| part.state().is_none() && reply_to != Some(*id));
        let state = part.state().unwrap_or(task.state);
        self.set_state(context, key, state, part.failure_reason(), question);
    }

    pub fn cancel_task(&mut self, context: &mut Context, key: TaskKey) {
        self.set_state(context, key, TaskState::Canceled, None, None);
    }

    pub fn set_peer_sequence_number(&mut self, context: &mut Context, key: TaskKey, number: u32) {
        if let Some(task) = self.open.get_mut(&key) {
            self.by_peer.remove(&task.build_peer_index_key(key));
            task.peer_sequence_number = Some(number);
            self.by_peer.insert(task.build_peer_index_key(key));
            context.io.store.put(&TASKS, &key, task);
        }
    }

    pub fn correct_deadline(&mut self, store: &mut Store, key: TaskKey, deadline: Timestamp) {
        if let Some(task) = self.open.get_mut(&key) {
            self.by_deadline.remove(&(task.deadline, key));
            task.deadline = deadline;
            self.by_deadline.insert((deadline, key));
            store.put(&TASKS, &key, task);
        }
    }

    /// Ends the task as `failed`, unless it has already ended.
    pub fn fail_task(&mut self, context: &mut Context, key: TaskKey, reason: FailureReason) {
        self.set_state(context, key, TaskState::Failed, Some(reason), None);
    }

    /// Handles a message with `part` that the outbox has failed.
    pub fn handle_send_failure(
        &mut self,
        context: &mut Context,
        key: TaskKey,
        part: TaskPart,
        reason: FailureReason,
    ) {
        let Some(role) = self.get_open_role(key) else { return };
        // The input crossed the worker's last message, which is still to arrive.
        let has_crossed_result =
            role == TaskRole::Requester && part.is_update() && reason == FailureReason::TaskEnded;
        if is_fatal(role, reason) && !has_crossed_result {
            self.fail_task(context, key, reason);
        }
    }

    /// Handles a message from `sender` that the inbox has failed.
    pub fn handle_receive_failure(
        &mut self,
        context: &mut Context,
        key: TaskKey,
        sender: AgentId,
        reason: FailureReason,
    ) {
        if self
            .open
            .get(&key)
            .is_some_and(|task| task.peer == sender && is_fatal(task.role.peer_role(), reason))
        {
            self.fail_task(context, key, reason);
        }
    }

    /// Returns how many open tasks the agent had.
    pub fn fail_agent_tasks(
        &mut self,
        context: &mut Context,
        agent: AgentId,
        reason: FailureReason,
    ) -> usize {
        let keys: Vec<_> = self.list_open_tasks(agent).collect();
        keys.iter().for_each(|key| self.fail_task(context, *key, reason));
        keys.len()
    }

    pub fn list_open_tasks(&self, agent: AgentId) -> impl Iterator<Item = TaskKey> {
        self.open.range((agent, TaskId::MIN)..=(agent, TaskId::MAX)).map(|(key, _)| *key)
    }

    pub fn has_open_tasks(&self) -> bool {
        !self.open.is_empty()
    }

    /// Returns whether any agent of this node has an open task with `peer`.
    pub fn has_open_task_with(&self, peer: AgentId) -> bool {
        self.by_peer.range((peer, 0, MIN_KEY)..(peer, u64::MAX, MIN_KEY)).next().is_some()
    }

    pub fn handle_peer_fence(&mut self, context: &mut Context, peer: AgentId, fence: u32) {
        if fence > 0 {
            self.fail_peer_tasks(context, peer, fence.into(), FailureReason::PeerRestored);
        }
    }

    pub fn handle_duplicitous_peer(&mut self, context: &mut Context, peer: AgentId) {
        self.fail_peer_tasks(context, peer, u64::MAX, FailureReason::Duplicitous);
    }

    pub fn flush(&mut self, context: &mut Context) {
        self.last_flush = Now { wall: context.io.clock.steady_time(), ..context.io.now };
        while let Some(&(deadline, key)) = self.by_deadline.first()
            && deadline <= self.last_flush.wall
            && context.io.budget.try_charge(Job("task deadlines"), Cost::of_rows(4))
        {
            self.fail_task(context, key, FailureReason::DeadlineExceeded);
        }
        if self.open.is_empty() {
            self.expiry.clear_urgency();
        }
        for key in self.expiry.pop_due_by_run_time(context.io) {
            self.prune_task(context, key);
        }
        self.prune_transcripts(context);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let deadline = self.by_deadline.first().map(|(deadline, _)| {
            let delay = deadline.duration_since(self.last_flush.wall);
            self.last_flush.monotonic + delay.min(MAX_CHECK_INTERVAL)
        });
        self.expiry
            .next_timeout()
            .into_iter()
            .chain(deadline)
            .chain(self.transcript_expiry.next_timeout())
            .chain((!self.changed_transcripts.is_empty()).then(Instant::default))
            .chain(self.confirmations.next_timeout())
            .chain(self.children.next_timeout())
            .min()
    }

    /// Ends a task at its `run_time_deadline`, and deletes it after its retention.
    fn prune_task(&mut self, context: &mut Context, key: TaskKey) {
        let Some(task) = self.get_task(&context.io.store, key) else { return };
        if let Some(deadline) = task.run_time_deadline {
            let run_time = context.io.clock.run_time();
            if deadline <= run_time {
                self.fail_task(context, key, FailureReason::DeadlineExceeded);
            }
            return match [deadline, deadline + RETENTION].into_iter().find(|time| run_time < *time)
            {
                Some(time) => self.expiry.insert(&mut context.io.store, time, key),
                None => delete_task(&mut context.io.store, key),
            };
        }
        let io = &mut context.io;
        if task.state.is_terminal() && task.deadline + RETENTION <= io.clock.steady_time() {
            return delete_task(&mut io.store, key);
        }
        self.expiry.insert(
            &mut io.store,
            io.clock.compute_retention_deadline(task.deadline + RETENTION),
            key,
        );
    }

    fn open_task(&mut self, context: &mut Context, key: TaskKey, task: Task) {
        let retained_until = context.io.clock.compute_retention_deadline(task.deadline + RETENTION);
        let store = &mut context.io.store;
        store.put(&TASKS, &key, &task);
        store.put(&OPEN_TASKS, &key, &());
        delete_attempts(store, key);
        delete_lost_updates(store, key);
        self.expiry.insert_urgent(store, task.run_time_deadline.unwrap_or(retained_until), key);
        self.by_deadline.insert((task.deadline, key));
        context.publish(EventData::Task(task.to_info(key.1)));
        self.by_peer.insert(task.build_peer_index_key(key));
        self.open.insert(key, task);
        self.changed_agents.insert(key.0);
    }

    fn set_state(
        &mut self,
        context: &mut Context,
        key: TaskKey,
        state: TaskState,
        reason: Option<FailureReason>,
        last_message: Option<MessageId>,
    ) {
        let is_changed =
            |task: &&mut Task| (task.state, task.last_message) != (state, last_message);
        let Some(task) = self.open.get_mut(&key).filter(is_changed) else { return };
        let is_new_state = task.state != state;
        (task.state, task.reason, task.last_message) = (state, reason, last_message);
        self.changed_agents.insert(key.0);
        context.io.store.put(&TASKS, &key, task);
        if is_new_state {
            context.publish(EventData::Task(task.to_info(key.1)));
        }
        if state.is_terminal()
            && let Some(task) = self.open.remove(&key)
        {
            context.io.store.delete(&OPEN_TASKS, &key);
            self.by_peer.remove(&task.build_peer_index_key(key));
            self.by_deadline.remove(&(task.deadline, key));
            self.children.handle_end(&mut context.io.store, key, state);
            if task.role == TaskRole::Worker {
                checkpoints::delete_checkpoint(&mut context.io.store, key);
            }
            self.ended.push((key, task));
            self.notify_readers(key);
        }
    }

    fn enforce_deadline(&mut self, context: &mut Context, key: TaskKey) {
        if self.open.get(&key).is_some_and(|task| task.deadline <= context.io.clock.steady_time()) {
            self.fail_task(context, key, FailureReason::DeadlineExceeded);
        }
    }

    /// Fails the tasks that hold a sequence number of `peer` below `end`.
    fn fail_peer_tasks(
        &mut self,
        context: &mut Context,
        peer: AgentId,
        end: u64,
        reason: FailureReason,
    ) {
        let range = (peer, 0, MIN_KEY)..(peer, end, MIN_KEY);
        while let Some(&(_, _, key)) = self.by_peer.range(range.clone()).next() {
            self.fail_task(context, key, reason);
        }
    }
}
