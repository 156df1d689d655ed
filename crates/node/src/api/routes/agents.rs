//! The node's own agents. Only a token for the whole node may change their keys.

use std::time::Duration;

use utoipa_axum::routes;
use zoweave_client::types::*;

use super::Routes;
use crate::api::caller::Caller;
use crate::api::extract::{Path, Query, Wait, check_item_count};
use crate::api::response::{Json, JsonResult, build_batch_response, take_only_item};
use crate::command::IdentityCommand;

/// A caller usually publishes the result, so by default these calls wait until it is witnessed.
const DEFAULT_WAIT: Duration = Duration::from_secs(30);

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(create_agent, list_agents))
        .routes(routes!(create_agents))
        .routes(routes!(get_agent))
        .routes(routes!(export_agent_log))
        .routes(routes!(rotate_agent))
        .routes(routes!(rotate_agents))
        .routes(routes!(recover_agent))
}

/// Creates an agent unless it exists, and waits until it is attached.
#[utoipa::path(post, path = "/v1/agents", params(Wait), request_body = CreateAgentRequest,
    responses((status = OK, body = AgentInfo)))]
async fn create_agent(
    caller: Caller,
    Query(wait): Query<Wait>,
    Json(request): Json<CreateAgentRequest>,
) -> JsonResult<AgentInfo> {
    Ok(Json(take_only_item(run_creation(&caller, vec![request], wait).await?)??))
}

/// Creates many agents.
#[utoipa::path(post, path = "/v1/batch/agents", params(Wait),
    request_body = Batch<CreateAgentRequest>,
    responses((status = OK, body = Batch<ItemResult<AgentInfo>>)))]
async fn create_agents(
    caller: Caller,
    Query(wait): Query<Wait>,
    Json(batch): Json<Batch<CreateAgentRequest>>,
) -> JsonResult<Batch<ItemResult<AgentInfo>>> {
    Ok(build_batch_response(run_creation(&caller, batch.items, wait).await?))
}

async fn run_creation(
    caller: &Caller,
    items: Vec<CreateAgentRequest>,
    wait: Wait,
) -> Result<BatchResults<AgentInfo>, ApiError> {
    caller.require_node_scope()?;
    check_item_count("items", &items)?;
    let names = items.into_iter().map(|request| request.name).collect();
    caller
        .run_command(IdentityCommand::Create { names, wait: wait.get_duration(DEFAULT_WAIT)? })
        .await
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

/// Rotates an agent's keys, and waits until the new tip is witnessed.
#[utoipa::path(post, path = "/v1/agents/{name}/rotations", params(("name" = Name, Path), Wait),
    request_body = RotateRequest, responses((status = OK, body = AgentInfo)))]
async fn rotate_agent(
    caller: Caller,
    Path(agent): Path<Name>,
    Query(wait): Query<Wait>,
    Json(request): Json<RotateRequest>,
) -> JsonResult<AgentInfo> {
    let request = RotateAgentsRequest { agents: vec![agent], all: false, request };
    Ok(Json(take_only_item(run_rotation(&caller, request, wait).await?)??))
}

/// Rotates the keys of many agents.
#[utoipa::path(post, path = "/v1/batch/rotations", params(Wait), request_body = RotateAgentsRequest,
    responses((status = OK, body = Batch<ItemResult<AgentInfo>>)))]
async fn rotate_agents(
    caller: Caller,
    Query(wait): Query<Wait>,
    Json(request): Json<RotateAgentsRequest>,
) -> JsonResult<Batch<ItemResult<AgentInfo>>> {
    Ok(build_batch_response(run_rotation(&caller, request, wait).await?))
}

async fn run_rotation(
    caller: &Caller,
    request: RotateAgentsRequest,
    wait: Wait,
) -> Result<BatchResults<AgentInfo>, ApiError> {
    caller.require_node_scope()?;
    check_item_count("agents", &request.agents)?;
    if request.all != request.agents.is_empty() {
        return Err(ApiError::invalid_request("set either agents or all"));
    }
    if request.request.emergency && request.request.replace_secret.is_none() {
        return Err(ApiError::invalid_request(
            "an emergency rotation needs replace_secret: true if the rotation secret may have leaked too, else false",
        ));
    }
    caller
        .run_command(IdentityCommand::Rotate { request, wait: wait.get_duration(DEFAULT_WAIT)? })
        .await
}

/// Takes an agent out of `conflict`, and waits until it is attached.
#[utoipa::path(post, path = "/v1/agents/{name}/recoveries", params(("name" = Name, Path), Wait),
    responses((status = OK, body = AgentInfo)))]
async fn recover_agent(
    caller: Caller,
    Path(agent): Path<Name>,
    Query(wait): Query<Wait>,
) -> JsonResult<AgentInfo> {
    caller.require_node_scope()?;
    let command =
        IdentityCommand::Recover { agents: vec![agent], wait: wait.get_duration(DEFAULT_WAIT)? };
    let results: BatchResults<AgentInfo> = caller.run_command(command).await?;
    Ok(Json(take_only_item(results)??))
}
