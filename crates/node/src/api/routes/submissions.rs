//! Messages, task requests and task updates in one ordered batch.

use utoipa_axum::routes;
use zoweave_client::types::*;

use super::Routes;
use super::messages::check_send;
use super::tasks::{check_opening, check_update};
use crate::api::caller::Caller;
use crate::api::extract::SubmissionItems;
use crate::api::response::{Json, JsonResult};
use crate::command::TasksCommand;

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(submit_items))
}

/// Queues one agent's messages, task requests and task updates durably, in order.
#[utoipa::path(post, path = "/v1/batch/submissions", request_body = SubmissionBatch<Submission>,
    responses((status = OK, body = Batch<SubmissionResult>)))]
pub(super) async fn submit_items(
    caller: Caller,
    SubmissionItems(SubmissionBatch { agent, blocked_streams, items }): SubmissionItems,
) -> JsonResult<Batch<SubmissionResult>> {
    caller.require_agent(&agent)?;
    let check_item = |item: &Submission| match item {
        Submission::Message(request) => check_send(request),
        Submission::Task(request) => check_opening(request),
        Submission::TaskUpdate { request, .. } => check_update(request),
    };
    let build_command =
        |items| TasksCommand::Submit(SubmissionBatch { agent, blocked_streams, items });
    let results = caller.run_batch(items, check_item, build_command).await?.into_iter();
    Ok(Json(Batch {
        items: results.map(|result| result.unwrap_or_else(SubmissionResult::Error)).collect(),
    }))
}
