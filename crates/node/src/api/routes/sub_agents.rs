//! Short-lived agents that act for their parent.

use std::time::Duration;

use utoipa_axum::routes;
use zoweave_client::types::*;
use zoweave_protocol::delegation::MAX_CHAIN_LENGTH;

use super::Routes;
use crate::api::caller::Caller;
use crate::api::extract::{Path, Wait, check_range};
use crate::api::response::{Json, JsonResult};
use crate::api::signer::{DelegatingSigner, SecretHeader};
use crate::api::sub_agent_tokens::{generate_sub_agent_name, read_wall_time};
use crate::command::{IdentityCommand, LifetimeCommand};

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(create_sub_agents)).routes(routes!(close_sub_agent))
}

/// Creates sub-agents, each with a delegation from this agent and a token, and waits until they are attached.
///
/// An agent's token must have been created with `--max-sub-agents`.
#[utoipa::path(post, path = "/v1/agents/{name}/sub-agents",
    params(("name" = Name, Path), Wait, SecretHeader), request_body = SubAgentsRequest,
    responses((status = OK, body = Batch<SubAgent>)))]
async fn create_sub_agents(
    DelegatingSigner(signer): DelegatingSigner,
    Path(parent): Path<Name>,
    Json(SubAgentsRequest { count, ttl_ms }): Json<SubAgentsRequest>,
) -> JsonResult<Batch<SubAgent>> {
    signer.caller.require_agent(&parent)?;
    check_range("count", count.into(), 1, limits::MAX_BATCH_ITEMS as u64)?;
    check_range("ttl_ms", ttl_ms, MIN_SUB_AGENT_TTL_MS, MAX_SUB_AGENT_TTL_MS)?;
    let names: Option<Vec<_>> = (0..count).map(|_| generate_sub_agent_name(&parent)).collect();
    let names = names.ok_or_else(|| {
        ApiError::invalid_request(format!(
            "agent {parent:?} has a chain of {MAX_CHAIN_LENGTH} links, the limit"
        ))
    })?;
    let parent_chain: DelegationInfo =
        signer.caller.run_command(IdentityCommand::GetChain { agent: parent.clone() }).await?;
    let requested_expiry = read_wall_time() + Duration::from_millis(ttl_ms);
    let expires_at =
        parent_chain.expires_at.map_or(requested_expiry, |time| time.min(requested_expiry));
    let quota = signer.caller.read_sub_agent_quota()?;
    let issue_token = signer.caller.create_token_issuer(expires_at);
    let results = signer
        .run_command(|wait| IdentityCommand::CreateSubAgents {
            parent,
            names,
            expires_at,
            quota,
            wait,
        })
        .await?;
    let describe =
        |agent: AgentInfo| SubAgent { token: issue_token(&agent.name), agent, expires_at };
    let items = results.into_iter().map(|result| result.map(describe)).collect::<Result<_, _>>()?;
    Ok(Json(Batch { items }))
}

/// Has a sub-agent retire once its sent messages are finished, and at its expiry at the latest.
#[utoipa::path(delete, path = "/v1/sub-agents/{name}", params(("name" = Name, Path)),
    responses((status = OK, body = AgentInfo)))]
async fn close_sub_agent(caller: Caller, Path(agent): Path<Name>) -> JsonResult<AgentInfo> {
    caller.require_agent(&agent)?;
    caller.forward_command(LifetimeCommand::Close { agent }).await
}
