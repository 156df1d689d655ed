//! The calls that issue, revoke and set delegations.

use std::time::Duration;

use hyper::Method;

use crate::types::*;
use crate::{Client, Result};

impl Client {
    /// Signs that `request.delegate` acts for `agent`. It waits up to `wait` while `agent` attaches.
    pub async fn issue_delegation(
        &self,
        agent: &Name,
        request: &DelegateRequest,
        wait: Duration,
    ) -> Result<DelegationInfo> {
        self.post_and_wait(&format!("/v1/agents/{agent}/delegations"), request, wait).await
    }

    /// Revokes all delegations from `agent` to `delegate`, and waits up to `wait` until that is witnessed.
    pub async fn revoke_delegation(
        &self,
        agent: &Name,
        delegate: &Address,
        wait: Duration,
    ) -> Result<AgentInfo> {
        let request = RevokeDelegationRequest { delegate: delegate.clone() };
        self.post_and_wait(&format!("/v1/agents/{agent}/revocations"), &request, wait).await
    }

    /// Creates agents that act for `parent` until they expire, and waits up to `wait` until they are attached.
    /// The parent's token covers them, so `Agent::new(client, sub_agent.agent)` acts as one.
    /// An agent's token needs `zoweave node token --max-sub-agents`, or the call fails as `forbidden`.
    pub async fn create_sub_agents(
        &self,
        parent: &Name,
        request: &SubAgentsRequest,
        wait: Duration,
    ) -> Result<Vec<SubAgent>> {
        let path = format!("/v1/agents/{parent}/sub-agents");
        self.post_and_wait::<Batch<SubAgent>>(&path, request, wait).await.map(|batch| batch.items)
    }

    /// Has a sub-agent retire before its expiry, once its sent messages are finished.
    pub async fn close_sub_agent(&self, name: &Name) -> Result<AgentInfo> {
        self.delete(&format!("/v1/sub-agents/{name}")).await
    }

    pub async fn get_chain(&self, agent: &Name) -> Result<DelegationInfo> {
        self.get(&format!("/v1/agents/{agent}/chain")).await
    }

    /// Has `agent` present the [`DelegationInfo::chain`] of another node, or no chain.
    pub async fn set_chain(&self, agent: &Name, chain: Option<String>) -> Result<DelegationInfo> {
        let body =
            serde_json::to_vec(&SetDelegationRequest { chain }).expect("a text is serializable");
        self.send_request(Method::PUT, &format!("/v1/agents/{agent}/chain"), body, 0).await
    }
}
