//! Issues and revokes delegations, and sets the chain that an agent presents.

use std::time::Duration;

use zoweave_client::types::{
    Address, ApiError, DEFAULT_DELEGATION_TTL_MS, DelegateRequest, DelegationInfo, ErrorCode,
    MAX_DELEGATION_TTL_MS,
};
use zoweave_protocol::delegation::{Delegation, DelegationChain, DelegationError, Revocation};
use zoweave_protocol::{AgentId, KeyState, Name, RotationSecret, Timestamp};
use zoweave_runtime::RequestId;

use super::requests::build_state_error;
use super::rotations::{RotationCommand, build_sub_agent_error};
use super::{AgentCommands, Services};
use crate::contacts::resolve_address;
use crate::identity::keys::RotationRequest;
use crate::keyring::Change;

/// An agent that may sign delegations during this step.
pub(super) struct Issuer {
    name: Name,
    pub state: KeyState,
    is_sub_agent: bool,
    secret: RotationSecret,
    chain: Option<DelegationChain>,
}

impl Issuer {
    pub fn derive_sub_agent_secret(&self) -> RotationSecret {
        if self.is_sub_agent { self.secret.clone() } else { self.secret.derive_sub_agent_secret() }
    }

    pub fn sign_chain(
        &self,
        delegate: AgentId,
        expires_at: Timestamp,
    ) -> Result<DelegationChain, ApiError> {
        let Self { secret, name, state, chain, .. } = self;
        let link = Delegation::sign(secret, name, state, delegate, expires_at, chain.as_ref());
        let chain = DelegationChain::new(link, chain.as_ref());
        chain.check_structure(delegate).map_err(build_chain_error)?;
        Ok(chain)
    }
}

impl AgentCommands {
    pub(super) fn revoke_delegation(
        &mut self,
        services: &mut Services,
        request: RequestId,
        (agent, delegate): (Name, Address),
        wait: Duration,
    ) -> Result<(), ApiError> {
        let delegator = services.identity.require_agent(&agent)?.id();
        let (delegate, _) = resolve_address(services.context, services.identity, &delegate)?;
        let change = Some(Change::Revoke(Revocation::for_delegate(delegator, delegate)));
        if services.identity.keys[delegator]
            .pending_change()
            .is_some_and(|pending| Some(pending) != change)
        {
            let message = format!("agent {agent:?} has an unfinished rotation; repeat the call");
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        let rotation = Some(RotationRequest { is_emergency: false, change, may_bypass_hub: true });
        let agents = vec![agent];
        let command =
            RotationCommand { agents, all: false, rotation, lost_rotation_count: None, wait };
        self.start_rotations(services, request, command);
        Ok(())
    }
}

impl Services<'_, '_> {
    pub(super) fn issue_delegation(
        &mut self,
        agent: &Name,
        DelegateRequest { delegate, ttl_ms }: DelegateRequest,
    ) -> Result<DelegationInfo, ApiError> {
        let ttl_ms = ttl_ms.unwrap_or(DEFAULT_DELEGATION_TTL_MS);
        if !(1..=MAX_DELEGATION_TTL_MS).contains(&ttl_ms) {
            let message = format!("ttl_ms is {ttl_ms}, expected 1 to {MAX_DELEGATION_TTL_MS}");
            return Err(ApiError::invalid_request(message));
        }
        let (delegate, _) = resolve_address(self.context, self.identity, &delegate)?;
        if let Some(controller) = self.identity.keys.get(delegate)
            && self.identity.keys.is_sub_agent(delegate)
        {
            return Err(build_sub_agent_error(controller.name()));
        }
        let expires_at = self.context.io.now.wall + Duration::from_millis(ttl_ms);
        let chain = self.prepare_issuer(agent)?.sign_chain(delegate, expires_at)?;
        if self.identity.get_agent(delegate).is_some() {
            self.identity.keys.set_chain(self.context, delegate, Some(chain.clone()));
        }
        Ok(describe_chain(delegate, Some(&chain)))
    }

    /// A later revocation must follow the delegation's tip, so the group must store that tip.
    pub(super) fn prepare_issuer(&mut self, name: &Name) -> Result<Issuer, ApiError> {
        let agent = self.identity.require_agent(name)?;
        let (id, controller) = (agent.id(), agent.controller);
        if !controller.can_attach() || controller.needs_secret() {
            return Err(build_state_error(agent));
        }
        if controller.is_rotating() || !agent.session.is_cleared() {
            self.identity.prioritize_attach(id);
            let message = format!("agent {name:?} is rotating, or its hub has not checked its log");
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        let (state, keys) = (controller.key_state().clone(), &mut self.identity.keys);
        let chain = keys.get_chain(id).cloned();
        for link in chain.iter().flat_map(DelegationChain::links) {
            link.check_expiry(self.context.io.now.wall).map_err(build_chain_error)?;
        }
        let secret = keys.find_secret(id).ok_or_else(|| keys.secrets.build_missing_error())?;
        keys.record_issuer(&mut self.context.io.store, id);
        Ok(Issuer { name: name.clone(), state, is_sub_agent: keys.is_sub_agent(id), secret, chain })
    }

    pub(super) fn get_delegation(&self, agent: &Name) -> Result<DelegationInfo, ApiError> {
        let id = self.identity.require_agent(agent)?.id();
        Ok(describe_chain(id, self.identity.keys.get_chain(id)))
    }

    pub(super) fn set_delegation(
        &mut self,
        agent: &Name,
        text: Option<&str>,
    ) -> Result<DelegationInfo, ApiError> {
        let (id, now) = (self.identity.require_agent(agent)?.id(), self.context.io.now.wall);
        if self.identity.keys.is_sub_agent(id) {
            return Err(build_sub_agent_error(agent));
        }
        let parse_chain = |text: &str| {
            let chain: DelegationChain = text.parse()?;
            chain.check_structure(id)?;
            for (index, link) in chain.links().iter().enumerate() {
                link.verify_signature(chain.get_signature(index + 1))?;
                link.check_expiry(now)?;
            }
            Ok(chain)
        };
        let chain = text.map(parse_chain).transpose().map_err(build_chain_error)?;
        self.identity.keys.set_chain(self.context, id, chain);
        self.get_delegation(agent)
    }
}

fn describe_chain(delegate: AgentId, chain: Option<&DelegationChain>) -> DelegationInfo {
    DelegationInfo {
        delegate,
        delegators: chain.map(DelegationChain::list_delegators).unwrap_or_default(),
        expires_at: chain.map(DelegationChain::compute_expiry),
        chain: chain.map(DelegationChain::to_string),
    }
}

fn build_chain_error(error: DelegationError) -> ApiError {
    ApiError::invalid_request(error.to_string())
}
