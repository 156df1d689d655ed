//! Calls that extend an agent's key log: rotations, recoveries and moves.

use utoipa_axum::routes;
use zoweave_client::types::*;

use super::Routes;
use crate::api::extract::{Path, Wait, check_item_count};
use crate::api::response::{Json, JsonResult, build_batch_response, take_only_item};
use crate::api::signer::{AgentResults, SecretHeader, Signer};
use crate::command::IdentityCommand;

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(rotate_agent))
        .routes(routes!(rotate_agents))
        .routes(routes!(recover_agent))
        .routes(routes!(recover_agents))
        .routes(routes!(move_agent))
        .routes(routes!(move_agents))
}

/// Rotates an agent's keys, and waits until the new tip is witnessed.
#[utoipa::path(post, path = "/v1/agents/{name}/rotations",
    params(("name" = Name, Path), Wait, SecretHeader), request_body = RotateRequest,
    responses((status = OK, body = AgentInfo)))]
async fn rotate_agent(
    signer: Signer,
    Path(agent): Path<Name>,
    Json(request): Json<RotateRequest>,
) -> JsonResult<AgentInfo> {
    let results =
        run_rotation(signer, RotateAgentsRequest { agents: vec![agent], all: false, request })
            .await?;
    Ok(Json(take_only_item(results)??))
}

/// Rotates the keys of many agents.
#[utoipa::path(post, path = "/v1/batch/rotations", params(Wait, SecretHeader),
    request_body = RotateAgentsRequest,
    responses((status = OK, body = Batch<ItemResult<AgentInfo>>)))]
async fn rotate_agents(
    signer: Signer,
    Json(request): Json<RotateAgentsRequest>,
) -> JsonResult<Batch<ItemResult<AgentInfo>>> {
    Ok(build_batch_response(run_rotation(signer, request).await?))
}

/// Takes an agent out of `conflict` or `needs_secret`, and waits until it is attached.
#[utoipa::path(post, path = "/v1/agents/{name}/recoveries",
    params(("name" = Name, Path), Wait, SecretHeader),
    responses((status = OK, body = AgentInfo)))]
async fn recover_agent(signer: Signer, Path(agent): Path<Name>) -> JsonResult<AgentInfo> {
    let results =
        signer.run_command(|wait| IdentityCommand::Recover { agents: vec![agent], wait }).await?;
    Ok(Json(take_only_item(results)??))
}

/// Recovers many agents.
#[utoipa::path(post, path = "/v1/batch/recoveries", params(Wait, SecretHeader),
    request_body = RecoverAgentsRequest,
    responses((status = OK, body = Batch<ItemResult<AgentInfo>>)))]
async fn recover_agents(
    signer: Signer,
    Json(request): Json<RecoverAgentsRequest>,
) -> JsonResult<Batch<ItemResult<AgentInfo>>> {
    check_item_count("items", &request.items)?;
    let build_command = |wait| match request.lost_rotations {
        Some(lost_rotation_count) => IdentityCommand::RecoverLostRotations {
            agents: request.items,
            lost_rotation_count,
            wait,
        },
        None => IdentityCommand::Recover { agents: request.items, wait },
    };
    Ok(build_batch_response(signer.run_command(build_command).await?))
}

/// Moves an agent to another hub, and waits until it is attached there.
#[utoipa::path(post, path = "/v1/agents/{name}/moves",
    params(("name" = Name, Path), Wait, SecretHeader), request_body = MoveRequest,
    responses((status = OK, body = AgentInfo)))]
async fn move_agent(
    signer: Signer,
    Path(agent): Path<Name>,
    Json(request): Json<MoveRequest>,
) -> JsonResult<AgentInfo> {
    let results =
        run_move(signer, MoveAgentsRequest { agents: vec![agent], all: false, request }).await?;
    Ok(Json(take_only_item(results)??))
}

/// Moves many agents to one hub.
#[utoipa::path(post, path = "/v1/batch/moves", params(Wait, SecretHeader),
    request_body = MoveAgentsRequest,
    responses((status = OK, body = Batch<ItemResult<AgentInfo>>)))]
async fn move_agents(
    signer: Signer,
    Json(request): Json<MoveAgentsRequest>,
) -> JsonResult<Batch<ItemResult<AgentInfo>>> {
    Ok(build_batch_response(run_move(signer, request).await?))
}

async fn run_rotation(signer: Signer, request: RotateAgentsRequest) -> AgentResults {
    check_selection(&request.agents, request.all)?;
    if request.request.emergency && request.request.replace_secret.is_none() {
        return Err(ApiError::invalid_request(
            "an emergency rotation needs replace_secret: true if the rotation secret may have leaked too, else false",
        ));
    }
    signer.run_command(|wait| IdentityCommand::Rotate { request, wait }).await
}

async fn run_move(signer: Signer, request: MoveAgentsRequest) -> AgentResults {
    check_selection(&request.agents, request.all)?;
    signer.run_command(|wait| IdentityCommand::Move { request, wait }).await
}

fn check_selection(agents: &[Name], all: bool) -> Result<(), ApiError> {
    if all != agents.is_empty() {
        return Err(ApiError::invalid_request("set either agents or all"));
    }
    check_item_count("agents", agents)
}
