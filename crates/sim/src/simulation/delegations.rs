//! The operator's commands that issue and revoke delegations.

use std::time::Duration;

use zoweave_client::types::{AgentInfo, BatchResults, DelegateRequest, DelegationInfo};
use zoweave_node::command::IdentityCommand;
use zoweave_node::{Command, Reply, is_sub_agent, read_claims};
use zoweave_protocol::delegation::{Delegation, DelegationChain};
use zoweave_runtime::RequestId;

use super::commands::ROUND_WAIT;
use crate::checker::may_have_ended_chain;
use crate::history::{DelegationFact, OperatorAction};
use crate::{Agent, Host, MessageIndex, Observation, Simulation};

impl Simulation {
    /// Has `delegator` sign a chain, and sets it as the chain of `delegate`. Returns its text.
    #[track_caller]
    pub fn delegate_to(&mut self, delegator: &Agent, delegate: &Agent, ttl: Duration) -> String {
        let request = self.submit_delegation(delegator, delegate, ttl);
        let reply = self.wait_for_reply(request).expect("the node is running");
        let info = DelegationInfo::try_from(reply).expect("the delegation is issued");
        let text = info.chain.expect("an issued delegation has a chain");
        self.set_chain(delegate, Some(text.clone()));
        text
    }

    pub fn submit_delegation(
        &mut self,
        delegator: &Agent,
        delegate: &Agent,
        ttl: Duration,
    ) -> RequestId {
        let ttl_ms = Some(ttl.as_millis() as u64);
        let request = DelegateRequest { delegate: delegate.address.clone(), ttl_ms };
        let command = IdentityCommand::Delegate { agent: delegator.name.clone(), request };
        let (node, delegator, delegate) = (delegator.node, delegator.id, delegate.id);
        let request = self.expect_delegation_reply();
        self.record_fact(DelegationFact::IssueRequested { request, delegator, delegate, ttl });
        self.submit_command(node, command)
    }

    #[track_caller]
    pub fn set_chain(&mut self, agent: &Agent, chain: Option<String>) {
        let command = IdentityCommand::SetChain { agent: agent.name.clone(), chain };
        self.call_node::<DelegationInfo>(agent.node, command);
    }

    pub fn submit_revocation(&mut self, delegator: &Agent, delegate: &Agent) -> RequestId {
        let (request, ids) = (self.expect_delegation_reply(), (delegator.id, delegate.id));
        self.record_fact(DelegationFact::RevocationRequested {
            request,
            delegator: ids.0,
            delegate: ids.1,
        });
        let (agent, delegate) = (delegator.name.clone(), delegate.address.clone());
        let command = IdentityCommand::RevokeDelegation { agent, delegate, wait: ROUND_WAIT };
        self.submit_command(delegator.node, command)
    }

    /// Runs until the group of `delegator` stores the revocation.
    #[track_caller]
    pub fn revoke_delegation(&mut self, delegator: &Agent, delegate: &Agent) -> AgentInfo {
        let request = self.submit_revocation(delegator, delegate);
        let reply = self.wait_for_reply(request).expect("the node is running");
        let mut results = BatchResults::<AgentInfo>::try_from(reply).expect("the call is accepted");
        results.remove(0).expect("the revocation is signed")
    }

    #[track_caller]
    pub fn create_sub_agent(&mut self, parent: &Agent, name: &str, ttl: Duration) -> Agent {
        let request = self.submit_sub_agent(parent, name, ttl);
        self.wait_until(|simulation| simulation.is_request_finished(request));
        self.take_sub_agent(parent, request, ttl).expect("the sub-agent is created")
    }

    pub fn submit_sub_agent(&mut self, parent: &Agent, name: &str, ttl: Duration) -> RequestId {
        let (names, expires_at) =
            (vec![name.parse().expect("the name is valid")], self.wall_time() + ttl);
        let command = IdentityCommand::CreateSubAgents {
            parent: parent.name.clone(),
            names,
            expires_at,
            quota: None,
            wait: ROUND_WAIT,
        };
        self.submit_command(parent.node, command)
    }

    /// Records the sub-agent, if the node has answered `request` with an attached one. At most `ttl` of its lifetime remains.
    pub fn take_sub_agent(
        &mut self,
        parent: &Agent,
        request: RequestId,
        ttl: Duration,
    ) -> Option<Agent> {
        let mut results =
            BatchResults::<AgentInfo>::try_from(self.node_replies.remove(&request)??).ok()?;
        let AgentInfo { name, id, address, .. } =
            results.remove(0).ok().filter(|info| info.witnessed)?;
        let (node, delegator) = (parent.node, parent.id);
        let agent = Agent { node, name, id, address };
        self.world.record_observation(Observation::AgentCreated { agent: agent.clone() });
        let (names, action) = (vec![agent.name.clone()], OperatorAction::Retirement);
        self.world.record_observation(Observation::OperatorActed { node, names, action });
        self.record_fact(DelegationFact::IssueRequested {
            request,
            delegator,
            delegate: id,
            ttl: Duration::ZERO,
        });
        self.record_fact(DelegationFact::Issued {
            request,
            sequence_number: u32::MAX,
            remaining_time: ttl,
        });
        Some(agent)
    }

    /// Whether `recipient` has claimed `message`, and the chain of `sender` may have ended.
    pub(crate) fn may_withhold_claim(
        &mut self,
        message: MessageIndex,
        sender: &Agent,
        recipient: &Agent,
    ) -> bool {
        let store = self.take_backup(Host::Node(recipient.node)).snapshot.open_store();
        read_claims(&store).contains(&(sender.id, self.get_message_id(message)))
            && may_have_ended_chain(&self.build_model(), self.history().records(), sender.id)
    }

    /// Whether the node of the sub-agent `agent` was restored, after its creation, from a backup without it.
    pub(crate) fn is_lost_sub_agent(&self, agent: &Agent) -> bool {
        let mut later_observations = self.history().observations().skip_while(|observation| {
            !matches!(observation, Observation::AgentCreated { agent: other } if other.id == agent.id)
        });
        later_observations.any(|observation| {
            matches!(observation, Observation::Restored { host, backup }
                    if *host == Host::Node(agent.node)
                        && !is_sub_agent(&backup.snapshot.open_store(), agent.id))
        })
    }

    pub(super) fn record_emergency(&mut self, node: usize, command: &Command) {
        if let Command::Identity(IdentityCommand::Rotate { request, .. }) = command
            && request.request.emergency
        {
            self.record_fact(DelegationFact::EmergencyRequested { node });
        }
    }

    pub(super) fn record_delegation_reply(&mut self, request: RequestId, reply: Option<&Reply>) {
        if !self.delegation_requests.remove(&request) {
            return;
        }
        let fact = match reply {
            Some(Reply::Delegation(DelegationInfo { chain: Some(text), .. })) => {
                let chain: DelegationChain = text.parse().expect("the node's chain is well formed");
                let Delegation { tip, expires_at, .. } = chain.links()[0];
                let remaining_time = expires_at.duration_since(self.wall_time());
                DelegationFact::Issued {
                    request,
                    sequence_number: tip.sequence_number,
                    remaining_time,
                }
            }
            Some(Reply::Error(_)) => DelegationFact::IssueRefused { request },
            Some(Reply::Agents(results))
                if let [Ok(AgentInfo { witnessed: true, tip, .. })] = results[..] =>
            {
                DelegationFact::Revoked { request, sequence_number: tip.sequence_number }
            }
            _ => return,
        };
        self.record_fact(fact);
    }

    /// Returns the id of the next command.
    fn expect_delegation_reply(&mut self) -> RequestId {
        let request = RequestId(self.request_count + 1);
        self.delegation_requests.insert(request);
        request
    }

    fn record_fact(&mut self, fact: DelegationFact) {
        self.world.record_observation(Observation::Delegation(fact));
    }
}
