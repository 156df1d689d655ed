//! Describes the node and its agents to the local API, with the reason for each wait.

use std::collections::BTreeMap;
use std::ops::Bound;

use zoweave_client::types::{
    Address, AgentInfo, AgentState, ApiError, ListQuery, Name, NodeStatus, Page,
};

use super::Identity;
use super::agent::Agent;
use crate::Context;
use crate::keyring::Change;

impl Identity {
    pub(super) fn describe_node(&mut self, context: &Context) -> NodeStatus {
        // A progress bar polls this while 100,000 agents rotate, so it visits each only once.
        let (mut agent_counts, mut rotating_agent_count, mut agent_reason) =
            (BTreeMap::new(), 0, None);
        for agent in self.agents.values() {
            *agent_counts.entry(agent.state()).or_default() += 1;
            rotating_agent_count += usize::from(agent.is_rotating());
            agent_reason = agent_reason.or_else(|| self.explain_wait(agent));
        }
        let is_waiting = [AgentState::Attaching, AgentState::Recovering]
            .iter()
            .any(|state| agent_counts.contains_key(state));
        let ready =
            self.links.get_primary_link().is_some() && !is_waiting && self.is_discovery_complete();
        let has_rotation_secret = self.secrets.list_secrets().next().is_some();
        NodeStatus {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            process_id: context.process_id,
            hub: context.federation.format_hub_name(self.default_hub),
            hub_connected: self.links.get_first_link(self.default_hub).is_some(),
            ready,
            is_disk_full: context.io.is_disk_full,
            has_rotation_secret,
            federation_version: context.federation.version().into(),
            agent_counts,
            rotating_agent_count,
            wait_reason: (!ready)
                .then(|| agent_reason.or_else(|| self.explain_hub_wait()))
                .flatten(),
        }
    }

    pub(super) fn list_agents(
        &self,
        context: &Context,
        query: &ListQuery,
    ) -> Result<Page<AgentInfo>, ApiError> {
        let start = query.parse_after::<Name>()?.map_or(Bound::Unbounded, Bound::Excluded);
        let ids = self.ids_by_name.range::<Name, _>((start, Bound::Unbounded));
        let agents = ids.map(|(_, id)| self.describe_agent(context, &self.agents[id]));
        Ok(query.collect_page(agents, |info| info.name.to_string()))
    }

    pub(super) fn describe_agent(&self, context: &Context, agent: &Agent) -> AgentInfo {
        let hub = context.federation.get_hub(agent.hub()).map(|hub| hub.name.clone());
        AgentInfo {
            name: agent.name().clone(),
            id: agent.id(),
            address: Address::Identifier { id: agent.id(), hub },
            state: agent.state(),
            tip: agent.tip(),
            witnessed: agent.is_attached(),
            cosigner_count: agent.cosigner_count,
            fence: agent.fence(),
            wait_reason: self.explain_wait(agent),
        }
    }

    /// Says what keeps the agent from attaching, if the node knows.
    pub(crate) fn explain_wait(&self, agent: &Agent) -> Option<String> {
        let hub = agent.login_hub();
        if agent.stored.departure.is_some() {
            Some("the group that the agent leaves has not yet stored its event".to_owned())
        } else if agent.is_attached() || agent.is_blocked() || agent.key_state().is_retired() {
            None
        } else if !self.links.has_invitation(hub) {
            Some(format!(
                "the node has no invitation for hub {hub}; supply one with `zoweave agent move`"
            ))
        } else if let Some(error) = self.links.get_last_error(hub) {
            let change = agent.rotation.as_ref().and_then(|rotation| rotation.change);
            let detail = if agent.has_urgent_rotation() {
                "; the rotation needs answers from more of its cosigners"
            } else if matches!(change, Some(Change::Move(_))) {
                "; if it is gone for good, move with --without-old-hub"
            } else {
                ""
            };
            Some(format!("the home hub is unreachable: {error}{detail}"))
        } else {
            agent.last_refusal.map(|refusal| refusal.to_string())
        }
    }

    /// Says what keeps the default hub from serving this node, if the node knows.
    pub(super) fn explain_hub_wait(&self) -> Option<String> {
        match self.links.get_last_error(self.default_hub) {
            Some(error) => Some(format!("the home hub is unreachable: {error}")),
            None if self.links.get_first_link(self.default_hub).is_none() => {
                Some("the home hub has not accepted the link yet".to_owned())
            }
            None if !self.is_discovery_complete() => Some(
                "the home hub has not listed this node's agents; it does so once enough of its cosigners have answered it".to_owned(),
            ),
            None => None,
        }
    }
}
