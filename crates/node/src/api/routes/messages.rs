//! Sending messages and waiting for their outcomes.

use std::time::Duration;

use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;
use zoweave_client::types::*;

use super::Routes;
use crate::api::caller::Caller;
use crate::api::extract::{
    BatchItems, IdempotencyHeader, Path, Query, Wait, check_item_count, check_lifetime,
    check_message, check_wait,
};
use crate::api::response::{Json, JsonResult, build_batch_response, take_only_item};
use crate::command::OutboxCommand;

/// How long a cancellation waits for the hub's confirmation.
const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct SendSelector {
    /// The `send_id` in the response to the send. It excludes other messages with the same id.
    send_id: Option<SendId>,
}

/// The fields of [`Wait`] and [`SendSelector`].
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OutcomeQuery {
    wait_ms: Option<u64>,
    send_id: Option<SendId>,
}

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(send_message))
        .routes(routes!(send_messages))
        .routes(routes!(get_message, cancel_message))
        .routes(routes!(list_messages))
        .routes(routes!(list_streams))
        .routes(routes!(wait_for_outcome))
        .routes(routes!(wait_for_outcomes))
}

/// Queues a message durably. With `wait_ms`, also waits for its outcome.
#[utoipa::path(post, path = "/v1/agents/{name}/messages",
    params(("name" = Name, Path), Wait, IdempotencyHeader), request_body = SendRequest,
    responses((status = OK, body = Outcome)))]
async fn send_message(
    caller: Caller,
    Path(agent): Path<Name>,
    Query(wait): Query<Wait>,
    header: IdempotencyHeader,
    Json(mut request): Json<SendRequest>,
) -> JsonResult<Outcome> {
    let wait = wait.get_duration(Duration::ZERO)?;
    header.merge_into(&mut request.idempotency_key)?;
    let outcome = take_only_item(run_send(&caller, vec![Ok(ForAgent { agent, request })]).await?)??;
    if outcome.is_final() || wait.is_zero() {
        return Ok(Json(outcome));
    }
    // The message is queued, so a failed wait must not look like a refused send.
    Ok(Json(run_wait(&caller, outcome.key(), wait).await.unwrap_or(outcome)))
}

/// Queues messages of any agents durably, in order.
#[utoipa::path(post, path = "/v1/batch/messages", request_body = Batch<ForAgent<SendRequest>>,
    responses((status = OK, body = Batch<ItemResult<Outcome>>)))]
pub(super) async fn send_messages(
    caller: Caller,
    BatchItems(items): BatchItems<ForAgent<SendRequest>>,
) -> JsonResult<Batch<ItemResult<Outcome>>> {
    Ok(build_batch_response(run_send(&caller, items).await?))
}

pub(super) fn check_send(request: &SendRequest) -> Result<(), ApiError> {
    check_lifetime("ttl_ms", request.ttl_ms)?;
    check_message(&request.payload, request.idempotency_key.as_deref(), request.retry)
}

async fn run_send(
    caller: &Caller,
    items: BatchResults<ForAgent<SendRequest>>,
) -> Result<BatchResults<Outcome>, ApiError> {
    let check_item = |ForAgent { agent, request }: &ForAgent<SendRequest>| {
        caller.require_agent(agent)?;
        check_send(request)
    };
    let build_command =
        |items: Vec<_>| OutboxCommand::Send(items.into_iter().map(Into::into).collect());
    caller.run_batch(items, check_item, build_command).await
}

/// Says where a sent message is and why it waits.
#[utoipa::path(get, path = "/v1/agents/{name}/messages/{id}",
    params(("name" = Name, Path), ("id" = MessageId, Path), SendSelector),
    responses((status = OK, body = MessageInfo)))]
async fn get_message(
    caller: Caller,
    Path((agent, id)): Path<(Name, MessageId)>,
    Query(SendSelector { send_id }): Query<SendSelector>,
) -> JsonResult<MessageInfo> {
    caller.require_agent(&agent)?;
    caller.forward_command(OutboxCommand::Get(MessageKey { agent, id, send_id })).await
}

/// Cancels a pending message, and returns its outcome. A final outcome does not change.
#[utoipa::path(delete, path = "/v1/agents/{name}/messages/{id}",
    params(("name" = Name, Path), ("id" = MessageId, Path), SendSelector),
    responses((status = OK, body = Outcome)))]
async fn cancel_message(
    caller: Caller,
    Path((agent, id)): Path<(Name, MessageId)>,
    Query(SendSelector { send_id }): Query<SendSelector>,
) -> JsonResult<Outcome> {
    caller.require_agent(&agent)?;
    let command = OutboxCommand::Cancel(MessageKey { agent, id, send_id });
    let outcome: Outcome = take_only_item(caller.run_command(command).await?)?;
    let outcome = run_wait(&caller, outcome.key(), CANCELLATION_TIMEOUT).await?;
    if !outcome.is_final() {
        let message = format!("the hub has not yet confirmed the cancellation of message {id}");
        return Err(ApiError::new(ErrorCode::Unavailable, message).into());
    }
    Ok(Json(outcome))
}

/// Lists the pending messages, by agent and id.
#[utoipa::path(get, path = "/v1/outbox/messages", params(ListQuery),
    responses((status = OK, body = Page<MessageInfo>)))]
async fn list_messages(
    caller: Caller,
    Query(query): Query<ListQuery>,
) -> JsonResult<Page<MessageInfo>> {
    caller.forward_command(OutboxCommand::ListMessages(caller.restrict_query(query)?)).await
}

/// Lists the `limit` streams whose pending messages have waited longest, and why each waits.
#[utoipa::path(get, path = "/v1/outbox/streams", params(ListQuery),
    responses((status = OK, body = Page<StreamInfo>)))]
async fn list_streams(
    caller: Caller,
    Query(query): Query<ListQuery>,
) -> JsonResult<Page<StreamInfo>> {
    caller.forward_command(OutboxCommand::ListStreams(caller.restrict_query(query)?)).await
}

/// Waits for a message's outcome. An unknown message is `failed: sender_restored`.
#[utoipa::path(get, path = "/v1/agents/{name}/messages/{id}/outcome",
    params(("name" = Name, Path), ("id" = MessageId, Path), Wait, SendSelector),
    responses((status = OK, body = Outcome)))]
async fn wait_for_outcome(
    caller: Caller,
    Path((agent, id)): Path<(Name, MessageId)>,
    Query(OutcomeQuery { wait_ms, send_id }): Query<OutcomeQuery>,
) -> JsonResult<Outcome> {
    caller.require_agent(&agent)?;
    let wait = Wait::new(wait_ms).get_duration(Duration::ZERO)?;
    Ok(Json(run_wait(&caller, MessageKey { agent, id, send_id }, wait).await?))
}

async fn run_wait(caller: &Caller, key: MessageKey, wait: Duration) -> Result<Outcome, ApiError> {
    let request = OutcomesRequest {
        messages: vec![key],
        wait_ms: wait.as_millis() as u64,
        until: WaitCondition::AllFinal,
    };
    take_only_item(caller.run_command(OutboxCommand::WaitForOutcomes(request)).await?)
}

/// Waits for the outcomes of many messages.
#[utoipa::path(post, path = "/v1/batch/outcomes", request_body = OutcomesRequest,
    responses((status = OK, body = Batch<Outcome>)))]
async fn wait_for_outcomes(
    caller: Caller,
    Json(request): Json<OutcomesRequest>,
) -> JsonResult<Batch<Outcome>> {
    check_wait(request.wait_ms)?;
    check_item_count("messages", &request.messages)?;
    request.messages.iter().try_for_each(|key| caller.require_agent(&key.agent))?;
    Ok(Json(Batch { items: caller.run_command(OutboxCommand::WaitForOutcomes(request)).await? }))
}
