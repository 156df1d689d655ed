//! Channels, their members and their posts.

use std::time::Duration;

use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;
use zoweave_client::types::limits::MAX_BATCH_ITEMS;
use zoweave_client::types::*;
use zoweave_protocol::channel::MAX_POST_BYTES;

use super::Routes;
use crate::Reply;
use crate::api::caller::Caller;
use crate::api::extract::{
    Path, Query, Wait, check_item_count, check_message, check_range, check_wait,
};
use crate::api::large_bodies::convert_body;
use crate::api::response::{HttpError, Json, JsonResult};
use crate::command::{ChannelAction, ChannelsCommand};

/// For the owner's answer, or its hub's confirmation.
const DEFAULT_WAIT_MS: u64 = 30_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct ChannelPath {
    /// The agent of this node.
    name: Name,
    owner: Address,
    channel: Name,
}

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_channels))
        .routes(routes!(create_channel))
        .routes(routes!(get_channel, join_channel, leave_channel))
        .routes(routes!(change_members))
        .routes(routes!(read_posts, add_post))
}

/// Lists the channels that agents own or have joined.
#[utoipa::path(get, path = "/v1/channels", params(ListQuery),
    responses((status = OK, body = Page<ChannelInfo>)))]
async fn list_channels(
    caller: Caller,
    Query(query): Query<ListQuery>,
) -> JsonResult<Page<ChannelInfo>> {
    caller.forward_command(ChannelsCommand::List(caller.restrict_query(query)?)).await
}

/// Creates or resumes a channel of this agent. An active channel is returned unchanged.
#[utoipa::path(post, path = "/v1/agents/{name}/channels", params(("name" = Name, Path), Wait),
    request_body = CreateChannelRequest, responses((status = OK, body = ChannelInfo)))]
async fn create_channel(
    caller: Caller,
    Path(agent): Path<Name>,
    Query(wait): Query<Wait>,
    Json(request): Json<CreateChannelRequest>,
) -> JsonResult<ChannelInfo> {
    caller.require_agent(&agent)?;
    check_item_count("members", &request.members)?;
    check_item_count("delegators", &request.delegators)?;
    check_item_count("excluded", &request.excluded)?;
    let retention_ms = request.retention_ms.unwrap_or(DEFAULT_RETENTION_MS);
    check_range("retention_ms", retention_ms, MIN_RETENTION_MS, MAX_RETENTION_MS)?;
    let wait = parse_wait(wait.wait_ms)?;
    caller.forward_command(ChannelsCommand::Create { agent, request, wait }).await
}

/// Returns this node's state of a channel.
#[utoipa::path(get, path = "/v1/agents/{name}/channels/{owner}/{channel}", params(ChannelPath),
    responses((status = OK, body = ChannelInfo)))]
async fn get_channel(caller: Caller, Path(path): Path<ChannelPath>) -> JsonResult<ChannelInfo> {
    run_action(&caller, path, ChannelAction::Get, None).await.map(Json)
}

/// Starts copying a channel, and waits until its owner admits the agent. A read or a post joins too.
#[utoipa::path(put, path = "/v1/agents/{name}/channels/{owner}/{channel}",
    params(ChannelPath, Wait), responses((status = OK, body = ChannelInfo)))]
async fn join_channel(
    caller: Caller,
    Path(path): Path<ChannelPath>,
    Query(wait): Query<Wait>,
) -> JsonResult<ChannelInfo> {
    run_action(&caller, path, ChannelAction::Join, wait.wait_ms).await.map(Json)
}

/// Deletes this agent's copy of a channel. The owner's call deletes the channel.
#[utoipa::path(delete, path = "/v1/agents/{name}/channels/{owner}/{channel}",
    params(ChannelPath, Wait), responses((status = OK, body = ChannelInfo)))]
async fn leave_channel(
    caller: Caller,
    Path(path): Path<ChannelPath>,
    Query(wait): Query<Wait>,
) -> JsonResult<ChannelInfo> {
    run_action(&caller, path, ChannelAction::Leave, wait.wait_ms).await.map(Json)
}

/// Adds and removes members of this agent's channel, and waits until its hub has confirmed that.
#[utoipa::path(post, path = "/v1/agents/{name}/channels/{owner}/{channel}/members",
    params(ChannelPath, Wait), request_body = MembershipChange,
    responses((status = OK, body = ChannelInfo)))]
async fn change_members(
    caller: Caller,
    Path(path): Path<ChannelPath>,
    Query(wait): Query<Wait>,
    Json(change): Json<MembershipChange>,
) -> JsonResult<ChannelInfo> {
    check_item_count("add", &change.add)?;
    check_item_count("remove", &change.remove)?;
    check_item_count("add_delegators", &change.add_delegators)?;
    check_item_count("remove_delegators", &change.remove_delegators)?;
    run_action(&caller, path, ChannelAction::ChangeMembers(change), wait.wait_ms).await.map(Json)
}

/// Posts, and waits until the post has its index.
#[utoipa::path(post, path = "/v1/agents/{name}/channels/{owner}/{channel}/posts",
    params(ChannelPath, Wait), request_body = PostRequest,
    responses((status = OK, body = PostReceipt)))]
async fn add_post(
    caller: Caller,
    Path(path): Path<ChannelPath>,
    Query(wait): Query<Wait>,
    Json(request): Json<PostRequest>,
) -> JsonResult<PostReceipt> {
    let byte_count = request.payload.bytes.len();
    if byte_count > MAX_POST_BYTES {
        let message = format!("payload has {byte_count} bytes, and the limit is {MAX_POST_BYTES}");
        return Err(ApiError::new(ErrorCode::TooLarge, message).into());
    }
    if request.payload.format == PayloadFormat::File {
        return Err(ApiError::invalid_request("the payload of a post cannot be a file").into());
    }
    check_message(&request.payload, request.idempotency_key.as_deref(), request.retry)?;
    run_action(&caller, path, ChannelAction::Post(request), wait.wait_ms).await.map(Json)
}

/// Returns the posts after an index, in order. A read changes nothing, so it can be repeated.
#[utoipa::path(get, path = "/v1/agents/{name}/channels/{owner}/{channel}/posts",
    params(ChannelPath, PostQuery), responses((status = OK, body = PostPage)))]
async fn read_posts(
    caller: Caller,
    Path(path): Path<ChannelPath>,
    Query(PostQuery { after, limit, wait_ms }): Query<PostQuery>,
) -> Result<Response, HttpError> {
    check_range("limit", limit as u64, 1, MAX_BATCH_ITEMS as u64)?;
    let action = ChannelAction::Read { after, limit };
    let page: PostPage = run_action(&caller, path, action, Some(wait_ms)).await?;
    let posts = page.posts.iter().chain(page.unverified.iter().map(|post| &post.claim));
    let byte_count = posts.map(|post| post.payload.bytes.len()).sum();
    Ok(convert_body(byte_count, || Json(page).into_response()).await)
}

async fn run_action<T: TryFrom<Reply, Error = Reply>>(
    caller: &Caller,
    ChannelPath { name: agent, owner, channel: name }: ChannelPath,
    action: ChannelAction,
    wait_ms: Option<u64>,
) -> Result<T, HttpError> {
    caller.require_agent(&agent)?;
    let (channel, wait) = (ChannelAddress { owner, name }, parse_wait(wait_ms)?);
    Ok(caller.run_command(ChannelsCommand::Call { agent, channel, action, wait }).await?)
}

fn parse_wait(wait_ms: Option<u64>) -> Result<Duration, ApiError> {
    let wait_ms = wait_ms.unwrap_or(DEFAULT_WAIT_MS);
    check_wait(wait_ms).map(|()| Duration::from_millis(wait_ms))
}
