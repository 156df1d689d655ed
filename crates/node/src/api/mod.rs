//! The node's local HTTP API.
//!
//! A handler authenticates the caller, parses and checks the request, sends a [`Command`] to the
//! state machine and serializes its [`Reply`]. No handler keeps state.

mod caller;
mod extract;
mod file_bodies;
mod large_bodies;
mod response;
mod routes;
mod signer;
mod sub_agent_tokens;
mod terms;
mod tokens;

use std::sync::Arc;

use axum::Router;
use axum::http::{Method, Uri};
use axum::middleware::from_fn_with_state;
use axum::routing::get;
use futures_util::future::BoxFuture;
use tokio::sync::Semaphore;
use zoweave_client::types::{ApiError, ErrorCode};

pub(crate) use self::large_bodies::take_reservation;
use self::response::{HttpError, Json};
pub use self::routes::build_openapi;
pub(crate) use self::terms::RequestTerm;
pub(crate) use self::tokens::{
    DEFAULT_TOKEN_FILE, FileVersion, NAMED_TOKEN_DIRECTORY, read_file_version,
};
pub use self::tokens::{TokenError, TokenInfo, Tokens};
use crate::{Command, Reply};

/// Runs one command. It yields `None` if the machine has stopped. Dropping the future cancels it.
type CallMachine = dyn Fn(Command) -> BoxFuture<'static, Option<Reply>> + Send + Sync;

struct ApiState {
    call_machine: Box<CallMachine>,
    tokens: Tokens,
    upload_parts: Semaphore,
}

/// Returns the routes of the API. `call_machine` yields `None` if the machine has stopped.
pub fn build_router<F>(
    call_machine: impl Fn(Command) -> F + Send + Sync + 'static,
    tokens: Tokens,
) -> Router
where
    F: Future<Output = Option<Reply>> + Send + 'static,
{
    let state = ApiState {
        call_machine: Box::new(move |command| Box::pin(call_machine(command))),
        tokens,
        upload_parts: Semaphore::new(file_bodies::MAX_RESERVED_PARTS),
    };
    let body_budget = large_bodies::BodyBudget::new(large_bodies::MAX_ADMITTED_BYTES);
    Router::from(routes::build_routes())
        .route("/openapi.json", get(async || Json(build_openapi())))
        .fallback(async |uri: Uri| {
            let message = format!("no route for {}; /openapi.json lists the routes", uri.path());
            HttpError(ApiError::new(ErrorCode::NotFound, message))
        })
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            let message = format!("{} does not accept the method {method}", uri.path());
            HttpError(ApiError::new(ErrorCode::MethodNotAllowed, message))
        })
        .layer(from_fn_with_state(body_budget, large_bodies::hold_reservation))
        .with_state(Arc::new(state))
}
