//! What the outbox, the inbox and the transport call during one input or flush.

use zoweave_client::types::{AgentState, ApiError};
use zoweave_protocol::{AgentId, FailureReason, Name, Now, Timestamp};
use zoweave_runtime::Store;

use super::tasks::Tasks;
use super::transport::ReceiptQueue;
use crate::Context;
use crate::identity::{Agent, Identity};
use crate::links::Links;
use crate::pins::Pins;

pub(super) struct Services<'a, 'b> {
    pub context: &'a mut Context<'b>,
    pub links: &'a Links,
    pub identity: &'a mut Identity,
    pub pins: &'a mut Pins,
    pub tasks: &'a mut Tasks,
    pub receipts: &'a mut ReceiptQueue,
}

impl Services<'_, '_> {
    pub fn now(&self) -> Now {
        self.context.io.now
    }

    /// The time that deadlines are compared with.
    pub fn steady_time(&self) -> Timestamp {
        self.context.io.clock.steady_time()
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
