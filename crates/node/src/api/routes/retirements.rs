//! Ending agents' key logs.
//!
//! A retirement revokes the key of each update that a requester has not read, and no new copy can
//! follow. So it first waits until the output of the agent's finished tasks has been read.

use std::time::Duration;

use serde::Deserialize;
use tokio::time::{Instant, sleep};
use utoipa::IntoParams;
use utoipa_axum::routes;
use zoweave_client::types::*;

use super::Routes;
use crate::api::extract::{Path, Wait, check_item_count};
use crate::api::response::{Json, JsonResult, build_batch_response, take_only_item};
use crate::api::signer::{AgentResults, SecretHeader, Signer};
use crate::command::{IdentityCommand, TasksCommand};

const OUTPUT_CHECK_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct RetirementQuery {
    /// How long to wait for the requesters, and then for the agent's group.
    wait_ms: Option<u64>,
    /// Retires at once. The requesters then read a gap instead of the unread updates.
    #[serde(default)]
    discard_output: bool,
}

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(retire_agent)).routes(routes!(retire_agents))
}

/// Ends an agent's key log for good, and waits until its group stores the last event.
#[utoipa::path(post, path = "/v1/agents/{name}/retirements",
    params(("name" = Name, Path), RetirementQuery, SecretHeader),
    responses((status = OK, body = AgentInfo)))]
async fn retire_agent(
    signer: Signer<RetirementQuery>,
    Path(agent): Path<Name>,
) -> JsonResult<AgentInfo> {
    Ok(Json(take_only_item(run_retirement(signer, vec![agent]).await?)??))
}

/// Retires many agents.
#[utoipa::path(post, path = "/v1/batch/retirements", params(RetirementQuery, SecretHeader),
    request_body = Batch<Name>,
    responses((status = OK, body = Batch<ItemResult<AgentInfo>>)))]
async fn retire_agents(
    signer: Signer<RetirementQuery>,
    Json(request): Json<Batch<Name>>,
) -> JsonResult<Batch<ItemResult<AgentInfo>>> {
    check_item_count("items", &request.items)?;
    Ok(build_batch_response(run_retirement(signer, request.items).await?))
}

impl From<&RetirementQuery> for Wait {
    fn from(query: &RetirementQuery) -> Self {
        Self { wait_ms: query.wait_ms }
    }
}

async fn run_retirement(mut signer: Signer<RetirementQuery>, agents: Vec<Name>) -> AgentResults {
    let deadline = Instant::now() + signer.wait;
    while !signer.query.discard_output
        && let Page::<TaskInfo> { items, .. } =
            signer.caller.run_command(TasksCommand::FindUnread(agents.clone())).await?
        && let Some(TaskInfo { agent, id, .. }) = items.first()
    {
        if Instant::now() + OUTPUT_CHECK_INTERVAL > deadline {
            let message = format!(
                "no agent was retired, since the requester has not read the output of agent \
                 {agent}'s task {id}; try again later, or set discard_output"
            );
            return Err(ApiError::new(ErrorCode::InvalidState, message));
        }
        sleep(OUTPUT_CHECK_INTERVAL).await;
    }
    signer.wait = deadline.duration_since(Instant::now());
    signer.run_command(|wait| IdentityCommand::Retire { agents, wait }).await
}
