//! Issues and revokes delegations between a run's agents.

use std::time::Duration;

use zoweave_client::types::DelegationInfo;
use zoweave_node::command::IdentityCommand;

use super::Driver;
use crate::Agent;

pub(super) const SUB_AGENT_PREFIX: &str = "sub-agent";

impl Driver {
    /// Half of the delegations expire during the run.
    pub(super) fn issue_delegation(&mut self) {
        let [delegate, delegator] = self.choose_pair();
        let ttl = Duration::from_secs(self.choose_item(&[1, 10, 100, 86_400, 86_400, 86_400]));
        let request = self.simulation.submit_delegation(&delegator, &delegate, ttl);
        self.run_for_hops(4);
        if self.simulation.is_request_finished(request)
            && let Some(Ok(DelegationInfo { chain, .. })) =
                self.simulation.wait_for_reply(request).map(TryInto::try_into)
        {
            let command = IdentityCommand::SetChain { agent: delegate.name.clone(), chain };
            self.simulation.submit_command(delegate.node, command);
            self.delegations.push([delegator, delegate]);
            self.send_as_delegate();
        }
    }

    pub(super) fn revoke_delegation(&mut self) {
        let Some([delegator, delegate]) = self.choose_delegation() else { return };
        self.simulation.submit_revocation(&delegator, &delegate);
    }

    /// The sub-agent exchanges messages, and most retire and are removed during the run.
    pub(super) fn spawn_sub_agent(&mut self) {
        let [peer, parent] = self.choose_pair();
        let ttl = Duration::from_secs(self.choose_item(&[1, 3, 20, 200]));
        let name = format!("{SUB_AGENT_PREFIX}{}", self.simulation.history().records().len());
        let request = self.simulation.submit_sub_agent(&parent, &name, ttl);
        self.run_for_hops(60);
        if let Some(agent) = self.simulation.take_sub_agent(&parent, request, ttl) {
            self.send_messages(&[agent.clone(), peer.clone()], 2);
            self.send_messages(&[peer, agent], 2);
        }
    }

    pub(super) fn send_as_delegate(&mut self) {
        let Some([_, delegate]) = self.choose_delegation() else { return };
        let mut recipients = self.agents.clone();
        recipients.retain(|agent| agent.id != delegate.id);
        if !recipients.is_empty() {
            let recipient = self.choose_item(&recipients);
            self.send_messages(&[delegate, recipient], 1);
        }
    }

    /// Tries the delegates' chains once no notice from before the healing is valid.
    pub(super) fn send_after_notices_expire(&mut self) {
        if !self.delegations.is_empty() {
            self.simulation.run_for(self.simulation.settings().notice_ttl);
            (0..self.delegations.len()).for_each(|_| self.send_as_delegate());
        }
    }

    /// Does what an operator must do for an agent whose chain has ended.
    pub(super) fn remove_chains(&mut self) {
        for Agent { node, name, .. } in self.agents.clone() {
            let command = IdentityCommand::SetChain { agent: name, chain: None };
            let request = self.simulation.submit_command(node, command);
            self.simulation.wait_for_reply(request);
        }
    }

    fn choose_delegation(&mut self) -> Option<[Agent; 2]> {
        let mut delegations = self.delegations.clone();
        delegations.retain(|[_, delegate]| self.agents.iter().any(|agent| agent.id == delegate.id));
        (!delegations.is_empty()).then(|| self.choose_item(&delegations))
    }
}
