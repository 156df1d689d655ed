//! What the outbox, the inbox and the transport call during one input or flush.

use std::ops::Bound;

use serde::de::DeserializeOwned;
use zoweave_client::types::{AgentState, ApiError};
use zoweave_protocol::{AgentId, FailureReason, Name, Now};
use zoweave_runtime::store::Key;
use zoweave_runtime::{Store, Table};

use super::tasks::Tasks;
use super::transport::ReceiptQueue;
use crate::Context;
use crate::identity::{Agent, Identity};
use crate::pins::Pins;

/// Bounds the memory of a scan over a backlog of any length.
const PAGE_ROW_COUNT: usize = 4096;

pub(super) struct Services<'a, 'b> {
    pub context: &'a mut Context<'b>,
    pub identity: &'a mut Identity,
    pub pins: &'a mut Pins,
    pub tasks: &'a mut Tasks,
    pub receipts: &'a mut ReceiptQueue,
}

impl Services<'_, '_> {
    pub fn now(&self) -> Now {
        self.context.io.now
    }

    pub fn store(&self) -> &Store {
        &self.context.io.store
    }

    pub fn store_mut(&mut self) -> &mut Store {
        &mut self.context.io.store
    }

    pub fn find_agent(&self, name: &Name) -> Result<AgentId, ApiError> {
        self.identity.require_agent(name).map(Agent::id)
    }

    pub fn get_agent_name(&self, agent: AgentId) -> Option<Name> {
        self.identity.get_agent(agent).map(|agent| agent.name().clone())
    }

    pub fn get_agent_state(&self, agent: AgentId) -> Option<AgentState> {
        self.identity.get_agent(agent).map(Agent::state)
    }

    /// Returns why `agent` will not attach again without an operator, if that is so.
    pub fn get_terminal_reason(&self, agent: AgentId) -> Option<FailureReason> {
        match self.get_agent_state(agent)? {
            AgentState::Conflict => Some(FailureReason::Conflict),
            AgentState::Duplicitous => Some(FailureReason::Duplicitous),
            AgentState::Retired => Some(FailureReason::Retired),
            _ => None,
        }
    }

    pub fn is_attached(&self, agent: AgentId) -> bool {
        self.identity.get_agent(agent).is_some_and(Agent::is_attached)
    }

    /// Returns whether `agent` may claim and transmit: it is attached, and the pins are up to date.
    pub fn is_active(&self, agent: AgentId) -> bool {
        self.pins.is_synchronized() && self.is_attached(agent)
    }
}

/// Reads a range page by page, so that the caller can write to the store between pages.
pub(super) struct PagedScan<K> {
    start: Bound<K>,
    end: Bound<K>,
}

impl<K: Key + Copy> PagedScan<K> {
    pub fn new(range: impl std::ops::RangeBounds<K>) -> Self {
        Self { start: range.start_bound().cloned(), end: range.end_bound().cloned() }
    }

    pub fn read_page<V: DeserializeOwned>(
        &mut self,
        store: &Store,
        table: &Table<K, V>,
    ) -> Option<Vec<(K, V)>> {
        let rows = store.scan(table, (self.start, self.end), PAGE_ROW_COUNT);
        self.start = Bound::Excluded(rows.last()?.0);
        Some(rows)
    }
}

/// A count of messages and of their payload bytes.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Usage {
    pub message_count: u64,
    pub byte_count: u64,
}

impl Usage {
    pub fn add_message(&mut self, size_bytes: u32) {
        self.message_count += 1;
        self.byte_count += u64::from(size_bytes);
    }

    pub fn remove_message(&mut self, size_bytes: u32) {
        self.message_count -= 1;
        self.byte_count -= u64::from(size_bytes);
    }

    pub fn has_reached(self, limit: Self) -> bool {
        self.message_count >= limit.message_count || self.byte_count >= limit.byte_count
    }
}

impl std::fmt::Display for Usage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} messages with {} bytes", self.message_count, self.byte_count)
    }
}
