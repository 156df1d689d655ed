//! The hub's admin API. Every route under `/v1` needs the admin token.

use std::sync::Arc;

use axum::extract::{Path, Request, State};
use axum::http::StatusCode;
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, put};
use axum::{Json, Router};
use tokio::sync::Mutex;
use zoweave_protocol::{AgentId, Digest, InvitationId};
use zoweave_runtime::http::parse_bearer_token;
use zoweave_runtime::monitoring::Metrics;
use zoweave_runtime::{Handle, RequestError};

use super::alerts::AlertSummary;
use super::metrics::build_metrics;
use super::{HubDirectory, InvitationRecord, console, queries};
use crate::status::HubStatus;
use crate::{Command, Reply};

/// Runs a command, and yields the value in the given variant of [`Reply`].
macro_rules! run_command {
    ($state:expr, $command:expr, $variant:ident) => {
        match $state.hub.request($command).await {
            Ok($crate::Reply::$variant(value)) => Ok(value),
            Ok(_) => Err(AdminError::UnexpectedReply),
            Err(error) => Err(AdminError::Unavailable(error)),
        }
    };
}
pub(super) use run_command;

pub(super) struct AdminState {
    pub hub: Handle<Command, Reply>,
    pub alert_summary: Mutex<AlertSummary>,
    pub directory: HubDirectory,
}

impl AdminState {
    /// The machine shares this thread, and each record is a file.
    pub async fn read_invitations(&self) -> Result<Vec<InvitationRecord>, AdminError> {
        let directory = self.directory.clone();
        let read = tokio::task::spawn_blocking(move || directory.list_invitations());
        read.await.expect("reading files does not panic").map_err(AdminError::File)
    }
}

pub(super) fn build_router(hub: Handle<Command, Reply>, directory: HubDirectory) -> Router {
    let state = Arc::new(AdminState { hub, alert_summary: Mutex::default(), directory });
    queries::build_router()
        .route("/v1/invitations/{id}", delete(revoke_invitation))
        .route(
            "/v1/drain",
            put(|state| set_drained(state, true)).delete(|state| set_drained(state, false)),
        )
        .route_layer(middleware::from_fn_with_state(state.clone(), check_token))
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(check_readiness))
        .route("/metrics", get(collect_metrics))
        .merge(console::build_router())
        .fallback(async || AdminError::NotFound)
        .with_state(state)
}

/// Reads the token on each request, so that replacing the file revokes the old one. It compares
/// digests, so that timing reveals no prefix.
async fn check_token(
    State(state): State<Arc<AdminState>>,
    request: Request,
    next: Next,
) -> Result<Response, AdminError> {
    let expected = Digest::hash_bytes(state.directory.read_admin_token()?.as_bytes());
    parse_bearer_token(request.headers())
        .filter(|token| Digest::hash_bytes(token.as_bytes()) == expected)
        .ok_or(AdminError::Unauthorized)?;
    Ok(next.run(request).await)
}

async fn check_readiness(
    state: State<Arc<AdminState>>,
) -> Result<(StatusCode, String), AdminError> {
    let status = run_command!(state, Command::GetStatus, Status)?;
    let code = if status.is_ready() { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    Ok((code, format!("{}\n", status.describe_readiness())))
}

async fn collect_metrics(state: State<Arc<AdminState>>) -> Result<Metrics, AdminError> {
    let config = &state.directory.common;
    match run_command!(state, Command::GetStatus, Status) {
        Err(AdminError::Unavailable(RequestError::DiskFull)) => Ok(Metrics::for_full_disk(config)),
        status => Ok(build_metrics(config, &*status?)),
    }
}

async fn revoke_invitation(
    State(state): State<Arc<AdminState>>,
    Path(id): Path<InvitationId>,
) -> Result<Json<serde_json::Value>, AdminError> {
    let record = state.directory.record_revocation(id);
    let reply = state.hub.request(Command::RevokeInvitation(id)).await?;
    record.map_err(AdminError::File)?;
    match reply {
        Reply::InvitationRevoked { link_count } => {
            Ok(Json(serde_json::json!({ "closed_link_count": link_count })))
        }
        _ => Err(AdminError::UnexpectedReply),
    }
}

async fn set_drained(
    State(state): State<Arc<AdminState>>,
    is_drained: bool,
) -> Result<Json<Box<HubStatus>>, AdminError> {
    // The machine shares this thread, and the disk may be the reason for the drain.
    let directory = state.directory.clone();
    let record = tokio::task::spawn_blocking(move || directory.record_drained(is_drained));
    let status = run_command!(state, Command::SetDrained(is_drained), Status)?;
    record.await.expect("writing a file does not panic").map_err(AdminError::File)?;
    Ok(Json(status))
}

#[derive(Debug, thiserror::Error)]
pub(super) enum AdminError {
    #[error("the request needs the header \"Authorization: Bearer TOKEN\" with the admin token")]
    Unauthorized,
    #[error("no such route")]
    NotFound,
    #[error("none of this hub's groups holds the agent {0}")]
    UnknownAgent(AgentId),
    #[error("this hub has no evidence for the agent {0}")]
    NoEvidence(AgentId),
    #[error(transparent)]
    Unavailable(#[from] RequestError),
    #[error("the admin token file is unreadable")]
    UnreadableToken(#[from] std::io::Error),
    #[error(transparent)]
    File(std::io::Error),
    #[error("the hub's reply does not match the command")]
    UnexpectedReply,
}

/// Has the same form as the errors of a node's API.
impl IntoResponse for AdminError {
    fn into_response(self) -> Response {
        let (status, code) = match self {
            Self::Unauthorized => (StatusCode::UNAUTHORIZED, "unauthorized"),
            Self::NotFound | Self::UnknownAgent(_) | Self::NoEvidence(_) => {
                (StatusCode::NOT_FOUND, "not_found")
            }
            Self::Unavailable(_) => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            Self::UnreadableToken(_) | Self::File(_) | Self::UnexpectedReply => {
                (StatusCode::INTERNAL_SERVER_ERROR, "internal")
            }
        };
        let body = serde_json::json!({ "error": { "code": code, "message": self.to_string() } });
        (status, Json(body)).into_response()
    }
}
