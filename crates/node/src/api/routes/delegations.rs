//! Delegations that the node's agents issue, revoke and present.

use utoipa_axum::routes;
use zoweave_client::types::*;

use super::Routes;
use crate::api::caller::Caller;
use crate::api::extract::{Path, Wait};
use crate::api::response::{Json, JsonResult, take_only_item};
use crate::api::signer::{SecretHeader, Signer};
use crate::command::IdentityCommand;

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(issue_delegation))
        .routes(routes!(revoke_delegation))
        .routes(routes!(get_delegation, set_delegation))
}

/// Signs that `delegate` acts for this agent, and for this agent's own delegators.
#[utoipa::path(post, path = "/v1/agents/{name}/delegations",
    params(("name" = Name, Path), Wait, SecretHeader), request_body = DelegateRequest,
    responses((status = OK, body = DelegationInfo)))]
async fn issue_delegation(
    signer: Signer,
    Path(agent): Path<Name>,
    Json(request): Json<DelegateRequest>,
) -> JsonResult<DelegationInfo> {
    let build_command =
        |_| IdentityCommand::Delegate { agent: agent.clone(), request: request.clone() };
    Ok(Json(signer.run_when_available(build_command).await?))
}

/// Revokes all delegations from this agent to `delegate`, and waits until the group stores that.
#[utoipa::path(post, path = "/v1/agents/{name}/revocations",
    params(("name" = Name, Path), Wait, SecretHeader), request_body = RevokeDelegationRequest,
    responses((status = OK, body = AgentInfo)))]
async fn revoke_delegation(
    signer: Signer,
    Path(agent): Path<Name>,
    Json(RevokeDelegationRequest { delegate }): Json<RevokeDelegationRequest>,
) -> JsonResult<AgentInfo> {
    let build_command = |wait| IdentityCommand::RevokeDelegation {
        agent: agent.clone(),
        delegate: delegate.clone(),
        wait,
    };
    let results: BatchResults<AgentInfo> = signer.run_when_available(build_command).await?;
    Ok(Json(take_only_item(results)??))
}

/// Returns the chain that an agent's messages and card carry.
#[utoipa::path(get, path = "/v1/agents/{name}/chain", params(("name" = Name, Path)),
    responses((status = OK, body = DelegationInfo)))]
async fn get_delegation(caller: Caller, Path(agent): Path<Name>) -> JsonResult<DelegationInfo> {
    caller.require_agent(&agent)?;
    caller.forward_command(IdentityCommand::GetChain { agent }).await
}

/// Sets or removes that chain. The agent's unfinished messages are sealed again with it.
#[utoipa::path(put, path = "/v1/agents/{name}/chain", params(("name" = Name, Path)),
    request_body = SetDelegationRequest, responses((status = OK, body = DelegationInfo)))]
async fn set_delegation(
    caller: Caller,
    Path(agent): Path<Name>,
    Json(SetDelegationRequest { chain }): Json<SetDelegationRequest>,
) -> JsonResult<DelegationInfo> {
    // An agent's token could otherwise evade the blocks of a delegator that the operator has set.
    caller.require_node_scope()?;
    caller.forward_command(IdentityCommand::SetChain { agent, chain }).await
}
