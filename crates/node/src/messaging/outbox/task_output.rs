//! The updates of workers that their requesters have not read yet, and which are therefore pending.

use zoweave_client::types::{TaskInfo, TaskRole};
use zoweave_protocol::{AgentId, MessageId, TaskState};

use super::Outbox;
use super::tables::PENDING;
use crate::messaging::paged_scan::PagedScan;
use crate::messaging::services::Services;

impl Outbox {
    /// Returns the size of all agents' pending messages for `recipient`.
    pub fn count_pending_bytes(&self, recipient: AgentId) -> u64 {
        self.accounts.recipients.get_usage(&recipient).byte_count
    }
}

/// Returns a task that `agent` has ended as its worker, and of which an update before the result is pending.
pub fn find_unread_task(services: &Services, agent: AgentId) -> Option<TaskInfo> {
    let store = services.store();
    let mut scan = PagedScan::new((agent, MessageId::MIN)..=(agent, MessageId::MAX));
    let mut rows = std::iter::from_fn(|| scan.read_page(store, &PENDING)).flatten();
    rows.find_map(|((_, id), message)| {
        let part = (message.task)
            .filter(|part| part.is_update() && !part.state().is_some_and(TaskState::is_terminal))?;
        let key = (agent, part.compute_task_id(agent, id));
        let task = services.tasks.get_ended_task(store, key)?;
        let has_reader = task.role == TaskRole::Worker
            && task.state != TaskState::Canceled
            && task.node_failure_reason().is_none();
        has_reader.then(|| task.describe_task(store, key))
    })
}
