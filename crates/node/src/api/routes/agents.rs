//! The node's own agents.

use utoipa_axum::routes;
use zoweave_client::types::*;

use super::Routes;
use crate::api::caller::Caller;
use crate::api::extract::{Path, Query, Wait, check_item_count};
use crate::api::response::{Json, JsonResult, build_batch_response, take_only_item};
use crate::api::signer::{AgentResults, SecretHeader, Signer};
use crate::command::IdentityCommand;

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(create_agent, list_agents))
        .routes(routes!(create_agents))
        .routes(routes!(get_agent))
        .routes(routes!(export_agent_log))
}

/// Creates an agent unless it exists, and waits until it is attached.
#[utoipa::path(post, path = "/v1/agents", params(Wait, SecretHeader), request_body = CreateAgentRequest,
    responses((status = OK, body = AgentInfo)))]
async fn create_agent(
    signer: Signer,
    Json(request): Json<CreateAgentRequest>,
) -> JsonResult<AgentInfo> {
    Ok(Json(take_only_item(run_creation(signer, vec![request]).await?)??))
}

/// Creates many agents.
#[utoipa::path(post, path = "/v1/batch/agents", params(Wait, SecretHeader),
    request_body = Batch<CreateAgentRequest>,
    responses((status = OK, body = Batch<ItemResult<AgentInfo>>)))]
async fn create_agents(
    signer: Signer,
    Json(batch): Json<Batch<CreateAgentRequest>>,
) -> JsonResult<Batch<ItemResult<AgentInfo>>> {
    Ok(build_batch_response(run_creation(signer, batch.items).await?))
}

async fn run_creation(signer: Signer, items: Vec<CreateAgentRequest>) -> AgentResults {
    check_item_count("items", &items)?;
    let names = items.into_iter().map(|request| request.name).collect();
    signer.run_command(|wait| IdentityCommand::Create { names, wait }).await
}

/// Lists agents by name.
#[utoipa::path(get, path = "/v1/agents", params(ListQuery),
    responses((status = OK, body = Page<AgentInfo>)))]
async fn list_agents(
    caller: Caller,
    Query(query): Query<ListQuery>,
) -> JsonResult<Page<AgentInfo>> {
    match caller.restrict_query(query)? {
        ListQuery { agent: Some(agent), .. } => {
            let info = caller.run_command(IdentityCommand::Get { agent }).await?;
            Ok(Json(Page { items: vec![info], next: None }))
        }
        query => caller.forward_command(IdentityCommand::List(query)).await,
    }
}

/// Returns an agent.
#[utoipa::path(get, path = "/v1/agents/{name}", params(("name" = Name, Path)),
    responses((status = OK, body = AgentInfo)))]
async fn get_agent(caller: Caller, Path(agent): Path<Name>) -> JsonResult<AgentInfo> {
    caller.require_agent(&agent)?;
    caller.forward_command(IdentityCommand::Get { agent }).await
}

/// Returns the node's copy of an agent's key log.
#[utoipa::path(get, path = "/v1/agents/{name}/log", params(("name" = Name, Path)),
    responses((status = OK, body = KeyLogExport)))]
async fn export_agent_log(caller: Caller, Path(agent): Path<Name>) -> JsonResult<KeyLogExport> {
    caller.require_agent(&agent)?;
    caller.forward_command(IdentityCommand::ExportLog { agent }).await
}
