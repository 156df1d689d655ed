//! Polling, settling and dead letters.

use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;
use zoweave_client::types::limits::{
    MAX_BATCH_ITEMS, MAX_LEASE_MS, MAX_REDELIVER_DELAY_MS, MAX_RETRY_DELAY_MS, MIN_LEASE_MS,
};
use zoweave_client::types::*;

use super::Routes;
use crate::api::caller::Caller;
use crate::api::extract::{BatchItems, Path, Query, check_item_count, check_range, check_wait};
use crate::api::large_bodies::convert_body;
use crate::api::response::{HttpError, Json, JsonResult, build_batch_response};
use crate::command::InboxCommand;

/// The approximate JSON size of a received message without its payload.
const MESSAGE_METADATA_BYTES: usize = 1024;

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(poll_inbox))
        .routes(routes!(settle_messages))
        .routes(routes!(retry_messages))
        .routes(routes!(list_queues))
        .routes(routes!(list_dead_letters))
        .routes(routes!(retry_dead_letters))
        .routes(routes!(delete_dead_letters))
}

/// Claims messages for a consumer, and renews its lease.
#[utoipa::path(post, path = "/v1/inbox", request_body = PollRequest,
    responses((status = OK, body = PollResponse)))]
pub(super) async fn poll_inbox(
    caller: Caller,
    Json(mut request): Json<PollRequest>,
) -> Result<Response, HttpError> {
    check_wait(request.wait_ms)?;
    check_range("lease_ms", request.lease_ms, MIN_LEASE_MS, MAX_LEASE_MS)?;
    check_range("max_in_flight", request.max_in_flight as u64, 0, MAX_BATCH_ITEMS as u64)?;
    check_range("max_attempts", request.max_attempts.into(), 1, u32::MAX.into())?;
    check_range("redeliver_delay_ms", request.redeliver_delay_ms, 0, MAX_REDELIVER_DELAY_MS)?;
    if let Some(agents) = &request.agents {
        check_item_count("agents", agents)?;
        agents.iter().try_for_each(|agent| caller.require_agent(agent))?;
    } else {
        request.agents = caller.scope.clone().map(|agent| vec![agent]);
    }
    request.consumer = qualify_consumer(&caller, request.consumer);
    let response = caller.poll_inbox(request).await?;
    Ok(convert_body(estimate_size(&response.messages), || Json(response).into_response()).await)
}

pub(super) fn estimate_size(messages: &[ReceivedMessage]) -> usize {
    messages.iter().map(|message| MESSAGE_METADATA_BYTES + message.payload.bytes.len()).sum()
}

/// Acknowledges, releases or rejects claimed messages, and waits for the hub's confirmation.
/// With no messages, it only renews the lease.
#[utoipa::path(post, path = "/v1/inbox/{settlement}",
    params(("settlement" = inline(Settlement), Path)), request_body = SettleRequest,
    responses((status = OK, body = Batch<SettleStatus>)))]
pub(super) async fn settle_messages(
    caller: Caller,
    Path(settlement): Path<Settlement>,
    Json(mut request): Json<SettleRequest>,
) -> JsonResult<Batch<SettleStatus>> {
    check_item_count("messages", &request.messages)?;
    request.messages.iter().try_for_each(|key| caller.require_agent(&key.agent))?;
    request.consumer = qualify_consumer(&caller, request.consumer);
    Ok(Json(Batch {
        items: caller.run_command(InboxCommand::Settle { settlement, request }).await?,
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct RetryDelay {
    /// How long the messages wait for their next attempt.
    delay_ms: u64,
}

/// Ends claims, and offers their messages again after a delay. It counts toward `max_attempts`.
#[utoipa::path(post, path = "/v1/inbox/retry", params(RetryDelay), request_body = SettleRequest,
    responses((status = OK, body = Batch<SettleStatus>)))]
async fn retry_messages(
    caller: Caller,
    Query(RetryDelay { delay_ms }): Query<RetryDelay>,
    request: Json<SettleRequest>,
) -> JsonResult<Batch<SettleStatus>> {
    check_range("delay_ms", delay_ms, 0, MAX_RETRY_DELAY_MS)?;
    settle_messages(caller, Path(Settlement::Retry { delay_ms }), request).await
}

/// Gives each agent's tokens their own consumer ids, so that a token cannot obtain another
/// agent's claims, or end its poll, by naming its consumer.
pub(super) fn qualify_consumer(caller: &Caller, consumer: Name) -> Name {
    let Some(agent) = &caller.scope else { return consumer };
    let digest = Digest::hash_bytes(format!("{agent}/{consumer}").as_bytes());
    hex::encode(&digest.0[..16]).parse().expect("32 hexadecimal digits are a valid name")
}

/// Lists the queues that have unfinished messages, with the oldest backlog first.
#[utoipa::path(get, path = "/v1/inbox/queues", params(ListQuery),
    responses((status = OK, body = Page<QueueInfo>)))]
async fn list_queues(
    caller: Caller,
    Query(query): Query<ListQuery>,
) -> JsonResult<Page<QueueInfo>> {
    caller.forward_command(InboxCommand::ListQueues(caller.restrict_query(query)?)).await
}

/// Lists dead letters with their payloads.
#[utoipa::path(get, path = "/v1/inbox/dead-letters", params(ListQuery),
    responses((status = OK, body = Page<DeadLetter>)))]
async fn list_dead_letters(
    caller: Caller,
    Query(query): Query<ListQuery>,
) -> JsonResult<Page<DeadLetter>> {
    let accept_files = query.accept_files;
    let mut page: Page<DeadLetter> =
        caller.run_command(InboxCommand::ListDeadLetters(caller.restrict_query(query)?)).await?;
    for letter in &mut page.items {
        if !accept_files && letter.message.payload.format == PayloadFormat::File {
            (letter.message.payload, letter.payload_damaged) = (Payload::default(), true);
        }
    }
    Ok(Json(page))
}

/// Returns dead letters to their queues. The outcomes that their senders saw do not change.
#[utoipa::path(post, path = "/v1/inbox/dead-letters/retry", params(RetryQuery),
    request_body = Batch<DeliveryKey>,
    responses((status = OK, body = Batch<ItemResult<DeliveryKey>>)))]
async fn retry_dead_letters(
    caller: Caller,
    Query(query): Query<RetryQuery>,
    BatchItems(items): BatchItems<DeliveryKey>,
) -> JsonResult<Batch<ItemResult<DeliveryKey>>> {
    let build_command = match query.skip_sender_check {
        true => InboxCommand::RetryDeadLettersUnchecked,
        false => InboxCommand::RetryDeadLetters,
    };
    change_dead_letters(caller, items, build_command).await
}

/// Deletes dead letters.
#[utoipa::path(post, path = "/v1/inbox/dead-letters/delete", request_body = Batch<DeliveryKey>,
    responses((status = OK, body = Batch<ItemResult<DeliveryKey>>)))]
async fn delete_dead_letters(
    caller: Caller,
    BatchItems(items): BatchItems<DeliveryKey>,
) -> JsonResult<Batch<ItemResult<DeliveryKey>>> {
    change_dead_letters(caller, items, InboxCommand::DeleteDeadLetters).await
}

async fn change_dead_letters(
    caller: Caller,
    items: BatchResults<DeliveryKey>,
    build_command: fn(Vec<DeliveryKey>) -> InboxCommand,
) -> JsonResult<Batch<ItemResult<DeliveryKey>>> {
    let check_item = |key: &DeliveryKey| caller.require_agent(&key.agent);
    Ok(build_batch_response(caller.run_batch(items, check_item, build_command).await?))
}
