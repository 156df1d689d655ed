//! The state of each task at this node, and the rules that end it.
//!
//! A task stores the peer's sequence number from before its request was transmitted. A peer that
//! recovers sets its fence above every such number, so the task ends here too, even if the peer's
//! backup never knew of it.

mod commands;
mod submissions;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_client::types::{EventData, TaskContext, TaskInfo, TaskRole};
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::{
    AgentId, FailureReason, HubId, Instant, Name, TaskId, TaskState, Timestamp,
};
use zoweave_runtime::{RequestId, Store, Table, Timers};

pub(super) use self::commands::TaskCommands;
use super::expiry::ExpiryIndex;
use crate::{Context, table_ids};

/// The task's agent on this node, and its id.
pub(super) type TaskKey = (AgentId, TaskId);

const TASKS: Table<TaskKey, Task> = Table::new(table_ids::TASKS);
const OPEN_TASKS: Table<TaskKey, ()> = Table::new(table_ids::OPEN_TASKS);
const EXPIRY: Table<(Timestamp, TaskKey), ()> = Table::new(table_ids::TASK_EXPIRY);

const MIN_KEY: TaskKey = (AgentId::MIN, TaskId::MIN);
/// Open tasks are in memory, at about 500 bytes each.
const MAX_OPEN_TASK_COUNT: usize = 262_144;
/// How long a task stays readable after its deadline.
const RETENTION: Duration = Duration::from_mins(10);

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
    /// Present if this node, and not an application, ended the task.
    pub reason: Option<FailureReason>,
    pub deadline: Timestamp,
}

impl Task {
    fn to_info(&self, id: TaskId) -> TaskInfo {
        let Self { role, peer, state, reason, deadline, .. } = *self;
        TaskInfo { agent: self.agent_name.clone(), id, role, peer, state, reason, deadline }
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

pub(super) struct Tasks {
    open: BTreeMap<TaskKey, Task>,
    /// The open tasks by peer and by the peer's sequence number.
    by_peer: BTreeSet<(AgentId, u64, TaskKey)>,
    expiry: ExpiryIndex<TaskKey>,
    /// The requests that wait for the end of an open task.
    waiters: HashMap<RequestId, TaskKey>,
    waiters_by_task: BTreeSet<(TaskKey, RequestId)>,
    waiter_timers: Timers<RequestId>,
    changed_agents: HashSet<AgentId>,
}

impl Tasks {
    pub fn load(store: &Store) -> Self {
        let keys = store.scan(&OPEN_TASKS, .., usize::MAX).into_iter();
        let open: BTreeMap<_, _> =
            keys.filter_map(|(key, ())| Some((key, store.get(&TASKS, &key)?))).collect();
        Self {
            by_peer: open.iter().map(|(key, task)| task.build_peer_index_key(*key)).collect(),
            open,
            expiry: ExpiryIndex::load(store, &EXPIRY, MIN_KEY),
            waiters: HashMap::default(),
            waiters_by_task: BTreeSet::new(),
            waiter_timers: Timers::new(),
            changed_agents: HashSet::default(),
        }
    }

    /// Returns the agents whose state version must advance because a task opened or changed state.
    pub fn take_changed_agents(&mut self) -> HashSet<AgentId> {
        std::mem::take(&mut self.changed_agents)
    }

    fn get_task(&self, store: &Store, key: TaskKey) -> Option<Task> {
        self.open.get(&key).cloned().or_else(|| store.get(&TASKS, &key))
    }

    /// Returns the reason for which this node ended the task, if it did.
    pub fn get_failure_reason(&self, store: &Store, key: TaskKey) -> Option<FailureReason> {
        self.get_task(store, key)?.reason
    }

    pub fn has_ended(&self, store: &Store, key: TaskKey) -> bool {
        self.get_task(store, key).is_some_and(|task| task.state.is_terminal())
    }

    pub fn is_open_as_worker(&self, key: TaskKey) -> bool {
        self.open.get(&key).is_some_and(|task| task.role == TaskRole::Worker)
    }

    fn has_capacity(&self) -> bool {
        self.open.len() < MAX_OPEN_TASK_COUNT
    }

    /// Opens the worker's side of a task whose request is being claimed.
    pub fn accept_request(
        &mut self,
        context: &mut Context,
        key: TaskKey,
        task: Task,
    ) -> Result<TaskContext, FailureReason> {
        if task.deadline <= context.io.now.wall || context.io.store.contains(&TASKS, &key) {
            return Err(FailureReason::TaskEnded);
        }
        if !self.has_capacity() {
            return Err(FailureReason::Rejected);
        }
        let Task { role, state, deadline, .. } = task;
        self.open_task(context, key, task);
        Ok(TaskContext { id: key.1, role, state: Some(state), deadline })
    }

    /// Applies a message from `sender` to an open task.
    pub fn accept_update(
        &mut self,
        context: &mut Context,
        key: TaskKey,
        sender: AgentId,
        state: Option<TaskState>,
    ) -> Result<TaskContext, FailureReason> {
        self.enforce_deadline(context, key);
        let task = self.open.get(&key).filter(|task| task.peer == sender);
        let &Task { role, deadline, .. } = task.ok_or(FailureReason::TaskEnded)?;
        let sender_role = match role {
            TaskRole::Requester => TaskRole::Worker,
            TaskRole::Worker => TaskRole::Requester,
        };
        if !may_set_state(sender_role, state) {
            return Err(FailureReason::Rejected);
        }
        if let Some(state) = state {
            self.set_state(context, key, state, None);
        }
        Ok(TaskContext { id: key.1, role, state, deadline })
    }

    pub fn set_peer_sequence_number(&mut self, context: &mut Context, key: TaskKey, number: u32) {
        if let Some(task) = self.open.get_mut(&key) {
            self.by_peer.remove(&task.build_peer_index_key(key));
            task.peer_sequence_number = Some(number);
            self.by_peer.insert(task.build_peer_index_key(key));
            context.io.store.put(&TASKS, &key, task);
        }
    }

    /// Ends the task as `failed`, unless it has already ended.
    pub fn fail_task(&mut self, context: &mut Context, key: TaskKey, reason: FailureReason) {
        self.set_state(context, key, TaskState::Failed, Some(reason));
    }

    /// Ends the task of a message from `sender` that the inbox has failed.
    pub fn handle_failed_message(
        &mut self,
        context: &mut Context,
        key: TaskKey,
        sender: AgentId,
        reason: FailureReason,
    ) {
        if self.open.get(&key).is_some_and(|task| task.peer == sender) {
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

    pub fn handle_peer_fence(&mut self, context: &mut Context, peer: AgentId, fence: u32) {
        if fence > 0 {
            self.fail_peer_tasks(context, peer, fence.into(), FailureReason::PeerRestored);
        }
    }

    pub fn handle_duplicitous_peer(&mut self, context: &mut Context, peer: AgentId) {
        self.fail_peer_tasks(context, peer, u64::MAX, FailureReason::Duplicitous);
    }

    pub fn cancel_command(&mut self, request: RequestId) {
        self.remove_waiter(request);
    }

    pub fn flush(&mut self, context: &mut Context) {
        let now = context.io.now;
        for key in self.expiry.pop_due(&mut context.io.store, now) {
            self.enforce_deadline(context, key);
            let store = &mut context.io.store;
            match self.get_task(store, key).map(|task| task.deadline + RETENTION) {
                Some(deadline) if now.wall < deadline => self.expiry.insert(store, deadline, key),
                _ => store.delete(&TASKS, &key),
            }
        }
        while let Some(request) = self.waiter_timers.pop_due(now.monotonic) {
            if let Some(key) = self.remove_waiter(request)
                && let Some(task) = self.open.get(&key)
            {
                context.io.reply(request, task.to_info(key.1).into());
            }
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.expiry.next_timeout().into_iter().chain(self.waiter_timers.next()).min()
    }

    fn open_task(&mut self, context: &mut Context, key: TaskKey, task: Task) {
        let store = &mut context.io.store;
        store.put(&TASKS, &key, &task);
        store.put(&OPEN_TASKS, &key, &());
        self.expiry.insert(store, task.deadline, key);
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
    ) {
        let Some(task) = self.open.get_mut(&key).filter(|task| task.state != state) else { return };
        (task.state, task.reason) = (state, reason);
        self.changed_agents.insert(key.0);
        context.io.store.put(&TASKS, &key, task);
        let info = task.to_info(key.1);
        if state.is_terminal() {
            context.io.store.delete(&OPEN_TASKS, &key);
            self.by_peer.remove(&task.build_peer_index_key(key));
            self.open.remove(&key);
            let range = (key, RequestId(0))..=(key, RequestId(u64::MAX));
            while let Some(&(_, request)) = self.waiters_by_task.range(range.clone()).next() {
                self.remove_waiter(request);
                context.io.reply(request, info.clone().into());
            }
        }
        context.publish(EventData::Task(info));
    }

    fn enforce_deadline(&mut self, context: &mut Context, key: TaskKey) {
        if self.open.get(&key).is_some_and(|task| task.deadline <= context.io.now.wall) {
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

    fn add_waiter(&mut self, request: RequestId, key: TaskKey, deadline: Instant) {
        self.waiters.insert(request, key);
        self.waiters_by_task.insert((key, request));
        self.waiter_timers.set(request, deadline);
    }

    fn remove_waiter(&mut self, request: RequestId) -> Option<TaskKey> {
        let key = self.waiters.swap_remove(&request)?;
        self.waiters_by_task.remove(&(key, request));
        self.waiter_timers.cancel(&request);
        Some(key)
    }
}
