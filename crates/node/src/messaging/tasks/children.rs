//! Cancels the open tasks whose parent has ended without completing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zoweave_client::types::{ApiError, ErrorCode, TaskUpdate, UpdateTaskRequest};
use zoweave_protocol::{Instant, TaskId, TaskState};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::{Store, Table, Timers};

use super::commands::update_task;
use super::confirmations::discard_required_versions;
use super::{Task, TaskKey};
use crate::messaging::outbox::Outbox;
use crate::messaging::services::Services;
use crate::table_ids;

/// The parent of each open child, which has the same agent. `None` if its cancellation is due.
const PARENTS: Table<TaskKey, Option<TaskId>> = Table::new(table_ids::TASK_PARENTS);

const JOB: Job = Job("cancellations of child tasks");
/// Applies while the agent is not attached, or its outbox is full.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Children {
    /// The rows of [`PARENTS`].
    parents: BTreeMap<TaskKey, Option<TaskId>>,
    by_parent: BTreeSet<(TaskKey, TaskId)>,
    cancellations: Timers<TaskKey>,
}

impl Children {
    pub fn load(store: &Store) -> Self {
        let mut children = Self::default();
        for (child, parent) in store.scan(&PARENTS, .., usize::MAX) {
            children.index_child(child, parent);
        }
        children
    }

    pub fn add_child(&mut self, store: &mut Store, child: TaskKey, parent: Option<TaskId>) {
        store.put(&PARENTS, &child, &parent);
        self.index_child(child, parent);
    }

    /// The children of a completed task continue without a parent.
    pub fn handle_end(&mut self, store: &mut Store, key: TaskKey, state: TaskState) {
        self.remove_child(store, key);
        while let Some(&(_, id)) =
            self.by_parent.range((key, TaskId::MIN)..=(key, TaskId::MAX)).next()
        {
            self.remove_child(store, (key.0, id));
            if state != TaskState::Completed {
                self.add_child(store, (key.0, id), None);
            }
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.cancellations.next()
    }

    fn index_child(&mut self, child: TaskKey, parent: Option<TaskId>) {
        self.parents.insert(child, parent);
        match parent {
            Some(parent) => _ = self.by_parent.insert(((child.0, parent), child.1)),
            None => self.cancellations.set(child, Instant::default()),
        }
    }

    fn remove_child(&mut self, store: &mut Store, child: TaskKey) {
        let Some(parent) = self.parents.remove(&child) else { return };
        store.delete(&PARENTS, &child);
        match parent {
            Some(parent) => _ = self.by_parent.remove(&((child.0, parent), child.1)),
            None => self.cancellations.cancel(&child),
        }
    }
}

/// Fails unless `parent` may get a further child.
pub(super) fn check_parent(id: TaskId, parent: &Task) -> Result<(), ApiError> {
    if parent.state.is_terminal() && parent.state != TaskState::Completed {
        let message = format!("parent = {id} has ended as {}", parent.state);
        return Err(ApiError::new(ErrorCode::TaskEnded, message));
    }
    Ok(())
}

pub(super) fn cancel_children(services: &mut Services, outbox: &mut Outbox) {
    let now = services.now().monotonic;
    while services.tasks.children.next_timeout().is_some_and(|time| time <= now)
        && services.context.io.budget.try_charge(JOB, Cost::of_rows(16))
        && let Some(child) = services.tasks.children.cancellations.pop_due(now)
        && let Some(agent) = services.get_agent_name(child.0)
    {
        let request = UpdateTaskRequest { state: Some(TaskState::Canceled), ..Default::default() };
        let result = update_task(services, outbox, TaskUpdate { agent, task: child.1, request });
        // No caller waits for the confirmation. A restore that loses the update repeats it.
        discard_required_versions(services);
        if result.is_err() && services.tasks.get_open_role(child).is_some() {
            services.identity.prioritize_attach(child.0);
            services.tasks.children.cancellations.set(child, now + RETRY_INTERVAL);
        }
    }
}
