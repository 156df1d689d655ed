//! The node's health. The two probes need no token.

use std::sync::Arc;

use axum::extract::State;
use utoipa_axum::routes;
use zoweave_client::types::{ApiError, ErrorCode, NodeStatus};

use super::Routes;
use crate::api::ApiState;
use crate::api::caller::Caller;
use crate::api::response::{HttpError, JsonResult};
use crate::command::IdentityCommand;

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(check_liveness))
        .routes(routes!(check_readiness))
        .routes(routes!(get_status))
}

/// Succeeds while the process serves HTTP.
#[utoipa::path(get, path = "/healthz", security(()), responses((status = OK, body = str)))]
async fn check_liveness() -> &'static str {
    "ok\n"
}

/// Succeeds while the node can serve its agents' mail.
#[utoipa::path(get, path = "/readyz", security(()), responses((status = OK, body = str)))]
async fn check_readiness(State(state): State<Arc<ApiState>>) -> Result<&'static str, HttpError> {
    let cause = match state.run_command(IdentityCommand::GetStatus.into()).await? {
        NodeStatus { ready: true, .. } => return Ok("ok\n"),
        NodeStatus { is_settled: true, .. } => "no agent can attach without an operator",
        NodeStatus { hub_connected: true, .. } => {
            "agents are waiting to attach, or the disk has stalled"
        }
        _ => "the node is not connected to its hub",
    };
    Err(ApiError::new(ErrorCode::Unavailable, cause).into())
}

/// Returns the node's status.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = NodeStatus)))]
async fn get_status(caller: Caller) -> JsonResult<NodeStatus> {
    caller.forward_command(IdentityCommand::GetStatus).await
}
