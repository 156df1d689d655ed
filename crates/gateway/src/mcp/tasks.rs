//! Tools for both sides of a task. The peer's updates arrive in the inbox.

use std::time::Duration;

use rmcp::handler::server::wrapper::Parameters;
use rmcp::schemars::{self, JsonSchema};
use rmcp::{tool, tool_router};
use serde::Deserialize;
use serde_json::json;
use zoweave_client::generate_name;
use zoweave_client::types::{
    ApiError, EntryFilter, ErrorCode, OpenTaskRequest, SendId, TaskId, TaskState, TranscriptCursor,
    TranscriptPage, TranscriptPoll, TranscriptRead, UpdateTaskRequest,
};

use super::McpServer;
use super::tool::{
    CallContext, MAX_CALL_DURATION, ToolResult, build_result, extract_trace_context, limit_query,
    parse_argument, parse_payload,
};
use super::updates::UpdateBinding;

const MAX_LISTED_TASK_COUNT: usize = 100;
/// The most entries of a transcript in one result.
const MAX_ENTRY_COUNT: usize = 20;
/// How long an update waits for a running node, which needs its hub to confirm the update.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(40);

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct OpenArguments {
    /// The worker: IDENTIFIER@hub, or a contact's alias.
    to: String,
    /// What to do.
    text: String,
    /// Send the text as a JSON value.
    #[serde(default)]
    is_json: bool,
    /// The task fails after this time. The default is usually one day.
    timeout_seconds: Option<u32>,
    /// A unique string. Repeating the call with the same key opens no second task.
    idempotency_key: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct UpdateArguments {
    task_id: String,
    /// A worker may set working, input_required, auth_required, completed, failed or rejected. A
    /// requester may set canceled. By default the state does not change.
    #[serde(default)]
    #[schemars(with = "Option<String>")]
    state: Option<TaskState>,
    /// Progress, a question, an answer or the result.
    #[serde(default)]
    text: String,
    /// Send the text as a JSON value.
    #[serde(default)]
    is_json: bool,
    /// The handle of the question that the text answers. By default, the last one that you read.
    question_handle: Option<String>,
    /// Selects among tasks with the same task_id. By default, that of question_handle, or of the request that you read or sent.
    request_send_id: Option<String>,
    /// A unique string. Repeating the call with the same key sends no second update.
    idempotency_key: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct GetArguments {
    task_id: String,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct TranscriptArguments {
    task_id: String,
    /// The index of the first update to return. Pass the previous result's next_index to continue.
    #[serde(default)]
    index: u64,
}

impl McpServer {
    /// Determines the question that a new update answers, and the messages that it acknowledges.
    fn bind_update(
        &self,
        id: TaskId,
        request_send_id: Option<SendId>,
        state: Option<TaskState>,
        question_handle: Option<String>,
    ) -> ToolResult<UpdateBinding> {
        let read_question = self.inbox.get_read_question(id);
        let reply_to = match question_handle {
            Some(handle) => {
                let question = self.inbox.get_message(&handle)?;
                if question.task.is_none_or(|task| task.id != id) {
                    let message =
                        format!("question_handle {handle:?} does not belong to task {id}");
                    return Err(ApiError::invalid_request(message).into());
                }
                self.inbox.confirm_handle(&handle);
                Some(question.id)
            }
            None if state.is_none() && self.inbox.is_read_question_uncertain(id) => {
                let message = format!(
                    "the call that returned the last question of task {id} was cancelled; \
                     pass question_handle, or first repeat that call of read_inbox or get_task"
                );
                return Err(ApiError::invalid_request(message).into());
            }
            None => read_question.flatten(),
        };
        let is_follow_up = reply_to.is_none() && read_question.is_some();
        // A parallel read may return messages that this update does not answer.
        let handles = self.inbox.list_task_handles(id);
        Ok(UpdateBinding { request_send_id, reply_to, is_follow_up, handles })
    }

    /// While the node is down, an update is repeated for as long as any other send.
    async fn wait_for_update_timeout(&self, idempotency_key: &str) -> ApiError {
        loop {
            tokio::time::sleep(UPDATE_TIMEOUT).await;
            if self.inbox.probe_node().await.is_ok() {
                let message = format!(
                    "the update is not confirmed after {UPDATE_TIMEOUT:?}, and the node's hub may be \
                     unreachable; repeat the call with idempotency_key {idempotency_key:?}"
                );
                return ApiError::new(ErrorCode::Timeout, message);
            }
        }
    }
}

#[tool_router(router = list_task_tools, vis = "pub(super)")]
impl McpServer {
    /// Asks a peer to do work. Its progress, questions and result arrive through read_inbox.
    #[tool(annotations(destructive_hint = false))]
    async fn open_task(
        &self,
        Parameters(arguments): Parameters<OpenArguments>,
        context: CallContext,
    ) -> ToolResult {
        let OpenArguments { to, text, is_json, timeout_seconds, idempotency_key } = arguments;
        let (to, payload) = (parse_argument("to", &to)?, parse_payload(text, is_json)?);
        let request = OpenTaskRequest {
            timeout_ms: timeout_seconds.map(|seconds| 1000 * u64::from(seconds)),
            // An earlier run of the server may have used the key.
            retry: idempotency_key.is_some(),
            idempotency_key,
            headers: extract_trace_context(&context),
            ..OpenTaskRequest::new(to, payload)
        };
        let task = self.agent.submit_task(request).await?.task;
        self.inbox.requests.record_change(&task);
        if task.state == TaskState::Submitted {
            self.inbox.record_new_task(task.id);
        }
        build_result(json!(task))
    }

    /// Sends the task's peer a message, and optionally sets the state. This is how a worker reports
    /// its result, and how a requester answers or cancels. It acknowledges the task's read messages.
    #[tool]
    async fn update_task(
        &self,
        Parameters(arguments): Parameters<UpdateArguments>,
        context: CallContext,
    ) -> ToolResult {
        let UpdateArguments {
            task_id,
            state,
            text,
            is_json,
            question_handle,
            request_send_id,
            idempotency_key,
        } = arguments;
        let id = parse_argument("task_id", &task_id)?;
        let retry = idempotency_key.is_some();
        let key = idempotency_key.unwrap_or_else(|| generate_name().to_string());
        let hash = self.updates.hash_update((id, &key, state, &text, is_json, &question_handle));
        let payload = parse_payload(text, is_json)?;
        let headers = extract_trace_context(&context);
        let send_id = request_send_id.map(|text| parse_argument("request_send_id", &text));
        let question =
            question_handle.as_ref().and_then(|handle| self.inbox.get_message(handle).ok());
        let send_id =
            send_id.transpose()?.or(question.and_then(|question| question.request_send_id));
        let (request_send_id, attempt) = self.inbox.requests.resolve_request(id, send_id)?;
        if let Some(send_id) = request_send_id {
            self.inbox.confirm_request(send_id);
        }
        let earlier_binding = self.updates.find_binding(hash, request_send_id);
        let binding = match earlier_binding.clone() {
            Some(binding) => binding,
            None => self.bind_update(id, request_send_id, state, question_handle)?,
        };
        self.updates.set_binding(hash, Some(binding.clone()));
        let request = UpdateTaskRequest {
            state,
            payload,
            headers,
            reply_to: binding.reply_to,
            request_send_id,
            attempt,
            is_follow_up: binding.is_follow_up,
            idempotency_key: Some(key.clone()),
            retry,
            ..UpdateTaskRequest::default()
        };
        let result = tokio::select! {
            biased;
            change = self.agent.submit_task_update(id, request) => change,
            error = self.wait_for_update_timeout(&key) => return Err(error.into()),
        };
        let change = result.inspect_err(|error| {
            if !error.may_have_been_applied() {
                self.updates.set_binding(hash, earlier_binding);
            }
        })?;
        self.inbox.requests.record_change(&change.task);
        // The first call may have been made in an earlier run, before the model read the question.
        if !change.is_question_unanswered {
            self.inbox.record_answer(id, binding.reply_to);
            self.inbox.acknowledge_messages(&binding.handles);
        }
        let request_send_id = request_send_id.or(change.task.request_send_id);
        self.updates.set_binding(hash, Some(UpdateBinding { request_send_id, ..binding }));
        build_result(json!(change.task))
    }

    /// Returns a task's state, with its open question or its result. If it has a `reason`, such as
    /// a restore or its deadline, it has failed, perhaps with no message: stop working on it.
    #[tool(annotations(read_only_hint = true))]
    async fn get_task(
        &self,
        Parameters(arguments): Parameters<GetArguments>,
        context: CallContext,
    ) -> ToolResult {
        let id = parse_argument("task_id", &arguments.task_id)?;
        let query = self.agent.client().get_task_details(self.agent.name(), id, Default::default());
        let task = limit_query(MAX_CALL_DURATION, query).await?;
        self.inbox.requests.check_task(&task.info)?;
        let messages = [("question", task.question), ("result", task.result)];
        let mut description = json!(task.info);
        for (field, message) in messages {
            if let Some(message) = message {
                description[field] = self.inbox.add_message(message, &context)?;
            }
        }
        build_result(description)
    }

    /// Returns the updates of a task that you requested, in order, also those that were read before.
    /// If `is_restart` is true, the worker has started again, and its earlier output is obsolete.
    #[tool(annotations(read_only_hint = true))]
    async fn read_transcript(
        &self,
        Parameters(arguments): Parameters<TranscriptArguments>,
        context: CallContext,
    ) -> ToolResult {
        let task = parse_argument("task_id", &arguments.task_id)?;
        let (request_send_id, attempt) = self.inbox.requests.resolve_request(task, None)?;
        let (agent, index) = (self.agent.name().clone(), Some(arguments.index));
        let cursor = TranscriptCursor { agent, task, request_send_id, attempt, index };
        let reads = vec![TranscriptRead { id: 0, cursor, filter: EntryFilter::All }];
        let poll = TranscriptPoll { reads, ..TranscriptPoll::default() };
        let query = self.agent.client().poll_transcripts(&poll);
        let mut page = match limit_query(MAX_CALL_DURATION, query).await?.pop() {
            Some(result) => Result::<_, ApiError>::from(result.page)?,
            None => TranscriptPage { next_index: arguments.index, ..TranscriptPage::default() },
        };
        let mut entries = std::mem::take(&mut page.entries);
        if let Some(index) = entries.get(MAX_ENTRY_COUNT).and_then(|entry| entry.index) {
            (page.next_index, page.end) = (index, None);
            entries.truncate(MAX_ENTRY_COUNT);
        }
        let descriptions = entries.into_iter().map(|entry| self.inbox.add_message(entry, &context));
        let mut description = json!(page);
        description["entries"] = descriptions.collect::<Result<_, _>>()?;
        build_result(description)
    }

    /// Lists the unfinished tasks in which you are the requester or the worker.
    #[tool(annotations(read_only_hint = true))]
    async fn list_open_tasks(&self) -> ToolResult {
        let query = self.agent.client().list_tasks(Some(self.agent.name()));
        let mut tasks = limit_query(MAX_CALL_DURATION, query).await?;
        tasks.retain(|task| !task.state.is_terminal());
        let open_task_count = tasks.len();
        tasks.truncate(MAX_LISTED_TASK_COUNT);
        build_result(json!({ "open_task_count": open_task_count, "tasks": tasks }))
    }
}
