//! The node's replicas. Unlike all other routes under `/v1`, a standby serves these too.

use utoipa_axum::routes;
use zoweave_client::types::ReplicationStatus;

use super::Routes;
use crate::api::caller::Caller;
use crate::api::response::JsonResult;
use crate::command::ReplicaCommand;

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_replicas))
        .routes(routes!(reload_replicas))
        .routes(routes!(promote_replica))
}

/// Returns the node's replicas, as this one sees them.
#[utoipa::path(get, path = "/v1/replicas", responses((status = OK, body = ReplicationStatus)))]
async fn get_replicas(caller: Caller) -> JsonResult<ReplicationStatus> {
    caller.require_node_scope()?;
    caller.forward_command(ReplicaCommand::GetStatus).await
}

/// Has the active replica read its secrets directory, and returns once its standbys have the changes.
#[utoipa::path(post, path = "/v1/replicas/reload", responses((status = OK, body = ReplicationStatus)))]
async fn reload_replicas(caller: Caller) -> JsonResult<ReplicationStatus> {
    caller.require_node_scope()?;
    caller.forward_command(ReplicaCommand::Reload).await
}

/// Makes this replica active although it may lack commits, unless a synchronized one runs. That counts as a restore.
#[utoipa::path(post, path = "/v1/replicas/promote", responses((status = OK, body = ReplicationStatus)))]
async fn promote_replica(caller: Caller) -> JsonResult<ReplicationStatus> {
    caller.require_node_scope()?;
    caller.forward_command(ReplicaCommand::Promote).await
}
