//! Opening, updating and reading tasks.

use std::time::Duration;

use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;
use zoweave_client::types::*;

use super::Routes;
use super::inbox::qualify_consumer;
use crate::api::caller::Caller;
use crate::api::extract::{
    BatchItems, IdempotencyHeader, Path, Query, check_lifetime, check_message, check_wait,
};
use crate::api::response::{Json, JsonResult, build_batch_response, take_only_item};
use crate::command::TasksCommand;

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct TaskQuery {
    /// Selects among the tasks that share `id`. By default, the node's present one.
    request_send_id: Option<SendId>,
    /// How long to wait for the task's end. The response has the state at that time.
    wait_ms: u64,
    /// Whether the caller can decode a file. If not, a result or question that is one is omitted.
    accept_files: bool,
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct OwnerQuery {
    /// Whether the caller can decode a file. If not, a result or question that is one is omitted.
    accept_files: bool,
}

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(open_task, list_agent_tasks))
        .routes(routes!(open_tasks))
        .routes(routes!(update_task))
        .routes(routes!(update_tasks))
        .routes(routes!(get_task))
        .routes(routes!(set_task_owner))
        .routes(routes!(list_tasks))
}

/// Opens a task and queues its request.
#[utoipa::path(post, path = "/v1/agents/{name}/tasks",
    params(("name" = Name, Path), IdempotencyHeader), request_body = OpenTaskRequest,
    responses((status = OK, body = TaskChange)))]
async fn open_task(
    caller: Caller,
    Path(agent): Path<Name>,
    header: IdempotencyHeader,
    Json(mut request): Json<OpenTaskRequest>,
) -> JsonResult<TaskChange> {
    header.merge_into(&mut request.idempotency_key)?;
    Ok(Json(take_only_item(run_open(&caller, vec![Ok(ForAgent { agent, request })]).await?)??))
}

/// Opens many tasks.
#[utoipa::path(post, path = "/v1/batch/tasks", request_body = Batch<ForAgent<OpenTaskRequest>>,
    responses((status = OK, body = Batch<ItemResult<TaskChange>>)))]
async fn open_tasks(
    caller: Caller,
    BatchItems(items): BatchItems<ForAgent<OpenTaskRequest>>,
) -> JsonResult<Batch<ItemResult<TaskChange>>> {
    Ok(build_batch_response(run_open(&caller, items).await?))
}

pub(super) fn check_opening(request: &OpenTaskRequest) -> Result<(), ApiError> {
    check_lifetime("timeout_ms", request.timeout_ms)?;
    check_message(&request.payload, request.idempotency_key.as_deref(), request.retry)
}

async fn run_open(
    caller: &Caller,
    items: BatchResults<ForAgent<OpenTaskRequest>>,
) -> Result<BatchResults<TaskChange>, ApiError> {
    let check_item = |ForAgent { agent, request }: &ForAgent<OpenTaskRequest>| {
        caller.require_agent(agent)?;
        check_opening(request)
    };
    caller.run_batch(items, check_item, TasksCommand::Open).await
}

/// Sends a task's peer an update, a result or a cancellation, according to `state`.
#[utoipa::path(post, path = "/v1/agents/{name}/tasks/{id}/updates",
    params(("name" = Name, Path), ("id" = TaskId, Path), IdempotencyHeader),
    request_body = UpdateTaskRequest, responses((status = OK, body = TaskChange)))]
async fn update_task(
    caller: Caller,
    Path((agent, task)): Path<(Name, TaskId)>,
    header: IdempotencyHeader,
    Json(mut request): Json<UpdateTaskRequest>,
) -> JsonResult<TaskChange> {
    header.merge_into(&mut request.idempotency_key)?;
    Ok(Json(take_only_item(
        run_update(&caller, vec![Ok(TaskUpdate { agent, task, request })]).await?,
    )??))
}

/// Sends many task updates, in order.
#[utoipa::path(post, path = "/v1/batch/task-updates", request_body = Batch<TaskUpdate>,
    responses((status = OK, body = Batch<ItemResult<TaskChange>>)))]
async fn update_tasks(
    caller: Caller,
    BatchItems(items): BatchItems<TaskUpdate>,
) -> JsonResult<Batch<ItemResult<TaskChange>>> {
    Ok(build_batch_response(run_update(&caller, items).await?))
}

pub(super) fn check_update(request: &UpdateTaskRequest) -> Result<(), ApiError> {
    check_message(&request.payload, request.idempotency_key.as_deref(), request.retry)
}

async fn run_update(
    caller: &Caller,
    items: BatchResults<TaskUpdate>,
) -> Result<BatchResults<TaskChange>, ApiError> {
    let check_item = |TaskUpdate { agent, request, .. }: &TaskUpdate| {
        caller.require_agent(agent)?;
        check_update(request)
    };
    caller.run_batch(items, check_item, TasksCommand::Update).await
}

/// Returns a task, and its result or open question. With `wait_ms`, first waits until it has ended.
#[utoipa::path(get, path = "/v1/agents/{name}/tasks/{id}",
    params(("name" = Name, Path), ("id" = TaskId, Path), TaskQuery),
    responses((status = OK, body = TaskDetails)))]
async fn get_task(
    caller: Caller,
    Path((agent, task)): Path<(Name, TaskId)>,
    Query(TaskQuery { request_send_id, wait_ms, accept_files }): Query<TaskQuery>,
) -> JsonResult<Box<TaskDetails>> {
    caller.require_agent(&agent)?;
    check_wait(wait_ms)?;
    let wait = Duration::from_millis(wait_ms);
    let command = TasksCommand::Get { agent, task, request_send_id, wait };
    fetch_task_details(&caller, command, accept_files).await
}

/// Routes a task's unclaimed messages to a consumer, or to the readers of its transcript.
#[utoipa::path(post, path = "/v1/agents/{name}/tasks/{id}/owner",
    params(("name" = Name, Path), ("id" = TaskId, Path), OwnerQuery),
    request_body = TaskOwnerRequest, responses((status = OK, body = TaskDetails)))]
async fn set_task_owner(
    caller: Caller,
    Path((agent, task)): Path<(Name, TaskId)>,
    Query(OwnerQuery { accept_files }): Query<OwnerQuery>,
    Json(mut owner): Json<TaskOwnerRequest>,
) -> JsonResult<Box<TaskDetails>> {
    caller.require_agent(&agent)?;
    owner.consumer = owner.consumer.map(|consumer| qualify_consumer(&caller, consumer));
    fetch_task_details(&caller, TasksCommand::SetOwner { agent, task, owner }, accept_files).await
}

/// Keeps the task's state even if it omits the result, since a failure would invite a second run.
async fn fetch_task_details(
    caller: &Caller,
    command: TasksCommand,
    accept_files: bool,
) -> JsonResult<Box<TaskDetails>> {
    let mut details: Box<TaskDetails> = caller.run_command(command).await?;
    if !accept_files {
        let is_file = |message: &mut ReceivedMessage| message.payload.format == PayloadFormat::File;
        let omitted = [details.result.take_if(is_file), details.question.take_if(is_file)];
        details.has_omitted_file = omitted.iter().any(Option::is_some);
    }
    Ok(Json(details))
}

/// Lists one agent's tasks.
#[utoipa::path(get, path = "/v1/agents/{name}/tasks", params(("name" = Name, Path), ListQuery),
    responses((status = OK, body = Page<TaskInfo>)))]
async fn list_agent_tasks(
    caller: Caller,
    Path(agent): Path<Name>,
    Query(query): Query<ListQuery>,
) -> JsonResult<Page<TaskInfo>> {
    list_tasks(caller, Query(ListQuery { agent: Some(agent), ..query })).await
}

/// Lists the tasks of all agents.
#[utoipa::path(get, path = "/v1/tasks", params(ListQuery),
    responses((status = OK, body = Page<TaskInfo>)))]
async fn list_tasks(caller: Caller, Query(query): Query<ListQuery>) -> JsonResult<Page<TaskInfo>> {
    caller.forward_command(TasksCommand::List(caller.restrict_query(query)?)).await
}
