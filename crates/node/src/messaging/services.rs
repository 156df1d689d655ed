//! What the outbox, the inbox and the transport call during one input or flush.

use std::ops::{Bound, RangeBounds, RangeInclusive};
use std::str::FromStr;

use zoweave_client::types::{AgentState, ApiError, ListQuery};
use zoweave_protocol::send_identity::SendIdentity;
use zoweave_protocol::session_log::{ClaimKind, ClaimPosition, LoggedClaim};
use zoweave_protocol::{AgentId, FailureReason, MessageId, Name, Now, Timestamp};
use zoweave_runtime::{LinkId, Store};

use super::expiry::ExpiryTime;
use super::files::Files;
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
    pub files: &'a mut Files,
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

    pub fn expiry_time(&self) -> ExpiryTime {
        ExpiryTime { wall: self.steady_time(), run_time: self.context.io.clock.run_time() }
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

    /// Returns the keys that `query` selects in a table of agents and `ids`. Its cursor is `NAME/ID`.
    pub fn parse_list_range<I: FromStr + Ord + Copy>(
        &self,
        query: &ListQuery,
        ids: RangeInclusive<I>,
    ) -> Result<impl RangeBounds<(AgentId, I)> + use<I>, ApiError> {
        let agent = query.agent.as_ref().map(|name| self.find_agent(name)).transpose()?;
        let first = (agent.unwrap_or(AgentId::MIN), *ids.start());
        let last = (agent.unwrap_or(AgentId::MAX), *ids.end());
        let parse_key = |text: &str| {
            let (name, id) = text.split_once('/')?;
            Some((self.identity.find_agent(name)?, id.parse().ok()?)).filter(|key| *key >= first)
        };
        let start = match query.after.as_deref().map(parse_key) {
            None => Bound::Included(first),
            Some(key) => Bound::Excluded(key.ok_or_else(ApiError::invalid_after)?),
        };
        Ok((start, Bound::Included(last)))
    }

    pub fn get_agent_name(&self, agent: AgentId) -> Option<Name> {
        self.identity.get_agent(agent).map(|agent| agent.name().clone())
    }

    /// Returns the session log's form of the message `id` from `sender` to the local `agent`, without its position.
    pub fn build_claim(
        &self,
        agent: AgentId,
        sender: AgentId,
        id: MessageId,
        expires_at: Timestamp,
    ) -> LoggedClaim {
        LoggedClaim {
            expires_at,
            digest: LoggedClaim::compute_digest(self.get_log_name(agent), sender, id),
            position: None,
        }
    }

    /// Returns the position of the claims and markers of `send`, from `sender` to the local `agent`.
    pub fn compute_claim_position(
        &self,
        agent: AgentId,
        sender: AgentId,
        send: Option<SendIdentity>,
        is_in_order: bool,
    ) -> Option<ClaimPosition> {
        let kind = if is_in_order { ClaimKind::InOrder } else { ClaimKind::OutOfOrder };
        ClaimPosition::from_send(self.identity.get_agent(agent)?.name(), sender, &send?, kind)
    }

    /// Returns the name that keys the agent's digests in the session log. A removed sub-agent's
    /// records outlast it, but it reports nothing and has no import.
    pub fn get_log_name(&self, agent: AgentId) -> &str {
        self.identity.get_agent(agent).map_or("", |agent| agent.name())
    }

    pub fn get_fence(&self, agent: AgentId) -> u32 {
        self.identity.get_agent(agent).map_or(0, Agent::fence)
    }

    pub fn get_agent_state(&self, agent: AgentId) -> Option<AgentState> {
        self.identity.get_agent(agent).map(Agent::state)
    }

    /// Returns why `agent` will not attach again without an operator, if that is so.
    pub fn get_terminal_reason(&self, agent: AgentId) -> Option<FailureReason> {
        // Only a retired sub-agent is removed.
        match self.get_agent_state(agent).unwrap_or(AgentState::Retired) {
            AgentState::Conflict => Some(FailureReason::Conflict),
            AgentState::Duplicitous => Some(FailureReason::Duplicitous),
            AgentState::Retired => Some(FailureReason::Retired),
            _ => None,
        }
    }

    pub fn is_attached(&self, agent: AgentId) -> bool {
        self.identity.get_agent(agent).is_some_and(Agent::is_attached)
    }

    /// Returns the link on which `agent` may transmit, whichever hub serves it.
    pub fn get_active_link(&self, agent: AgentId) -> Option<LinkId> {
        self.pins.is_synchronized().then_some(self.identity.get_attached(agent)?.link)
    }

    /// Returns whether `agent` may claim and transmit: it is attached, and the pins are up to date.
    pub fn is_active(&self, agent: AgentId) -> bool {
        self.pins.is_synchronized() && self.is_attached(agent)
    }
}
