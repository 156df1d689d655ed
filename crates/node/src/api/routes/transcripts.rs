//! Reading and acknowledging the transcripts of tasks.

use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;
use zoweave_client::types::*;

use super::Routes;
use super::inbox::{estimate_size, qualify_consumer};
use crate::api::caller::Caller;
use crate::api::extract::{BatchItems, Path, Query, check_item_count, check_wait};
use crate::api::large_bodies::convert_body;
use crate::api::response::{HttpError, Json, JsonResult, build_batch_response};
use crate::command::TasksCommand;

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct PageQuery {
    /// The index of the first entry. By default, 0.
    index: u64,
    /// Selects among the tasks that share `id`. By default, the node's present one.
    request_send_id: Option<SendId>,
    /// How long to wait for an entry or the task's end.
    wait_ms: u64,
}

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(read_transcript))
        .routes(routes!(poll_transcripts))
        .routes(routes!(acknowledge_entries))
}

/// Returns one page of a task's transcript.
#[utoipa::path(get, path = "/v1/agents/{name}/tasks/{id}/transcript",
    params(("name" = Name, Path), ("id" = TaskId, Path), PageQuery),
    responses((status = OK, body = TranscriptPage)))]
async fn read_transcript(
    caller: Caller,
    Path((agent, task)): Path<(Name, TaskId)>,
    Query(PageQuery { index, request_send_id, wait_ms }): Query<PageQuery>,
) -> Result<Response, HttpError> {
    let cursor =
        TranscriptCursor { agent, task, request_send_id, attempt: None, index: Some(index) };
    let reads = vec![TranscriptRead { id: 0, cursor, filter: EntryFilter::All }];
    let poll = TranscriptPoll { reads, wait_ms, ..TranscriptPoll::default() };
    let page = match run_poll(&caller, poll).await?.results.pop() {
        Some(result) => Result::from(result.page)?,
        None => TranscriptPage { next_index: index, ..TranscriptPage::default() },
    };
    Ok(convert_body(estimate_size(&page.entries), || Json(page).into_response()).await)
}

/// Waits for pages of any number of transcripts.
#[utoipa::path(post, path = "/v1/transcripts", request_body = TranscriptPoll,
    responses((status = OK, body = TranscriptPollResponse)))]
pub(super) async fn poll_transcripts(
    caller: Caller,
    Json(poll): Json<TranscriptPoll>,
) -> Result<Response, HttpError> {
    let response = run_poll(&caller, poll).await?;
    let estimate_result = |result: &ReadResult| match &result.page {
        ItemResult::Ok(page) => estimate_size(&page.entries),
        ItemResult::Error(_) => 0,
    };
    let byte_count = response.results.iter().map(estimate_result).sum();
    Ok(convert_body(byte_count, || Json(response).into_response()).await)
}

/// Acknowledges the entries below each cursor's `index`, and returns each task's acknowledged index.
#[utoipa::path(post, path = "/v1/transcripts/acknowledge", request_body = Batch<TranscriptCursor>,
    responses((status = OK, body = Batch<ItemResult<u64>>)))]
pub(super) async fn acknowledge_entries(
    caller: Caller,
    BatchItems(items): BatchItems<TranscriptCursor>,
) -> JsonResult<Batch<ItemResult<u64>>> {
    let check_item = |cursor: &TranscriptCursor| {
        caller.require_agent(&cursor.agent)?;
        let message = "index is missing; it is that of the first entry that was not read";
        cursor.index.map(drop).ok_or_else(|| ApiError::invalid_request(message))
    };
    let results = caller.run_batch(items, check_item, TasksCommand::AcknowledgeEntries).await?;
    Ok(build_batch_response(results))
}

async fn run_poll(
    caller: &Caller,
    mut poll: TranscriptPoll,
) -> Result<TranscriptPollResponse, ApiError> {
    check_wait(poll.wait_ms)?;
    check_item_count("reads", &poll.reads)?;
    poll.reads.iter().try_for_each(|read| caller.require_agent(&read.cursor.agent))?;
    poll.reader = poll.reader.map(|reader| qualify_consumer(caller, reader));
    caller.run_command(TasksCommand::PollTranscripts(poll)).await
}
