//! One JSON-RPC call at the connector, from its request until its carrier has ended.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use a2a::{A2AError, error_code};
use axum::body::Body;
use axum::response::IntoResponse;
use bytes::Bytes;
use serde_json::Value;
use sse_stream::Sse;
use tokio::sync::{mpsc, oneshot};
use zoweave_client::types::{Failure, FailureReason, Payload, TaskState};
use zoweave_client::{Error, Task, generate_name};
use zoweave_types::json::parse_untrusted_json;

use super::card::rewrite_card;
use super::connector::ConnectorState;
use super::failure::{FailedTask, OUTCOME_UNKNOWN, build_error, extract_task_failure};
use super::rpc::{Call, Operation, TaskSnapshot};
use super::wire::{Frame, Headers, Queue, Request, Response};

/// An agent's own keep-alive comments are not carried. This is the interval of the Python SDK.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(15);
const KEEP_ALIVE_COMMENT: Bytes = Bytes::from_static(b": keep-alive\n\n");
/// The second header stops nginx from buffering the events.
const STREAM_HEADERS: [(&str, &str); 2] =
    [("content-type", "text/event-stream"), ("x-accel-buffering", "no")];

struct Exchange {
    state: Arc<ConnectorState>,
    origin: String,
    /// The request without its body.
    head: Request,
    call: Call,
    /// Absent once the HTTP response has started.
    response: Option<oneshot::Sender<axum::response::Response>>,
    /// Present while the response is an open stream.
    events: Option<mpsc::Sender<Bytes>>,
    /// The latest state of an A2A task that the agent has shown in this exchange.
    task: Option<TaskSnapshot>,
    /// The answer about a failed task, until the agent has shown that task to this caller.
    withheld_answer: Option<String>,
}

/// Runs the call in the background. Like a request that was written to a socket, it takes effect
/// even if its client disconnects.
pub(super) fn start_exchange(
    state: Arc<ConnectorState>,
    origin: String,
    head: Request,
    body: String,
) -> oneshot::Receiver<axum::response::Response> {
    let (sender, receiver) = oneshot::channel();
    let (call, response) = (Call::default(), Some(sender));
    let exchange = Exchange {
        state,
        origin,
        head,
        call,
        response,
        events: None,
        task: None,
        withheld_answer: None,
    };
    tokio::spawn(exchange.run(body));
    receiver
}

impl Exchange {
    async fn run(mut self, mut body: String) {
        match Call::parse(&body) {
            Ok(call) => self.call = call,
            Err(error) => return self.send_json(self.call.format_error(&error)).await,
        }
        let task_id = self.call.task_id.as_ref();
        let failed_task = task_id.and_then(|id| self.state.tasks.get_failed_task(id));
        if let Some(task) = failed_task
            && let Some(answer) = task.answer_call(&self.call)
        {
            if task.credentials == self.head.digest_credentials() {
                return self.send_json(answer).await;
            }
            // Only the agent knows whether other credentials, such as a renewed token, cover it.
            (body, self.withheld_answer) = (self.call.format_lookup(&task.id), Some(answer));
            self.call.operation = Operation::GetTask;
        }
        match self.relay_call(body).await {
            Ok(None) => {}
            Ok(Some(carrier)) => self.watch_task(carrier).await,
            Err(Error::Failed(failure)) => self.report_failure(failure).await,
            Err(error) if error.may_have_been_applied() => {
                tracing::warn!(%error, "the call's outcome is unknown");
                self.report_failure(OUTCOME_UNKNOWN).await;
            }
            Err(error) => {
                let message = format!("the request was not sent: {error}");
                let error = A2AError::new(error_code::INTERNAL_ERROR, message);
                self.send_json(self.call.format_error(&error)).await;
            }
        }
    }

    /// Returns the carrier if it is still open after the response.
    async fn relay_call(&mut self, body: String) -> zoweave_client::Result<Option<Task>> {
        let connector = &self.state.connector;
        let request = Request { body: Some(body), ..self.head.clone() };
        let is_cancellation = self.call.operation == Operation::CancelTask;
        let queue = if is_cancellation { Queue::Cancellations } else { Queue::Calls };
        let carrier = connector.open_carrier(queue, request, connector.timeout).await?;
        let mut is_connected = true;
        loop {
            let update = tokio::select! {
                update = carrier.receive_update() => update?.ok_or(Error::Failed(OUTCOME_UNKNOWN))?,
                () = self.wait_for_disconnection(), if is_connected => {
                    is_connected = false;
                    // After an error the carrier has ended, or the exposer reads the whole response.
                    let _ = carrier.send_update(None, Payload::default()).await;
                    continue;
                }
            };
            match update.payload.parse_json().unwrap_or(Frame::Failure(OUTCOME_UNKNOWN)) {
                Frame::StreamStart(headers) => {
                    self.start_stream(&headers);
                    continue;
                }
                Frame::Event { event, id, data } => {
                    self.observe_response(&data).await;
                    let data = (self.task.as_ref().filter(|task| task.is_terminal))
                        .and_then(|task| self.state.tasks.get_failed_task(&task.id))
                        .map_or(data, |task| task.format_status_update(&self.call));
                    self.send_event(Sse { event, id, data: Some(data), retry: None }).await;
                    continue;
                }
                Frame::StreamEnd => self.events = None,
                Frame::Response(response) => {
                    self.observe_response(&response.body).await;
                    let body = self.rewrite_result(&response.body).unwrap_or(response.body);
                    self.send_response(Response { body, ..response });
                }
                Frame::Failure(failure) => return Err(Error::Failed(failure)),
            }
            let has_ended = update.task_state().is_some_and(TaskState::is_terminal);
            return Ok((!has_ended).then_some(carrier));
        }
    }

    async fn wait_for_disconnection(&mut self) {
        match (&self.events, &mut self.response) {
            (Some(events), _) => events.closed().await,
            (None, Some(response)) => response.closed().await,
            (None, None) => {}
        }
    }

    /// Keeps a message's `carrier` open until its A2A task ends, and fails the task if it fails.
    async fn watch_task(self, carrier: Task) {
        if let Some(task) = self.task.clone().filter(|_| self.call.operation.sends_message()) {
            let credentials = self.head.digest_credentials();
            tokio::select! {
                _ = self.state.tasks.register_carrier(&task.id, carrier.clone(), credentials) => {}
                end = carrier.wait_for_end() => {
                    if let Some(failure) = extract_task_failure(end) {
                        self.fail_task(FailedTask::new(task, failure, credentials));
                    }
                    return;
                }
            }
        }
        if let Err(error) = carrier.cancel().await {
            tracing::debug!(%error, task_id = %carrier.id(), "cannot close a carrier");
        }
    }

    async fn report_failure(&mut self, failure: Failure) {
        if self.task.as_ref().is_some_and(|task| task.is_terminal) {
            return;
        }
        let Some(task) = self.fail_task_of_call(failure) else {
            return self.send_json(self.call.format_error(&build_error(failure))).await;
        };
        if self.call.operation.is_streaming() {
            self.start_stream(&Headers::default());
        }
        let response = match self.task {
            Some(_) => task.format_status_update(&self.call),
            None => task.format_task(&self.call),
        };
        self.send_json(response).await;
    }

    /// A failed message fails its task. A failed read does not, except that a restore fails the
    /// unfinished task that a subscription was showing.
    fn fail_task_of_call(&self, failure: Failure) -> Option<FailedTask> {
        let is_restore =
            matches!(failure.reason, FailureReason::Restored | FailureReason::PeerRestored);
        if !(self.call.operation.sends_message() || (is_restore && self.task.is_some())) {
            return None;
        }
        let (task_id, context_id) = match self.task.clone() {
            Some(task) => (Some(task.id), task.context_id),
            None => (self.call.task_id.clone(), self.call.context_id.clone()),
        };
        let id = task_id.clone().unwrap_or_else(|| format!("zoweave-{}", generate_name()));
        let credentials = self.head.digest_credentials();
        let task = FailedTask { id: id.clone(), context_id, failure, credentials };
        if task_id.is_some() {
            self.fail_task(task);
        } else {
            self.state.tasks.record_failure(task);
        }
        self.state
            .tasks
            .get_failed_task(&id)
            .filter(|task| self.task.is_some() || task.credentials == credentials)
    }

    /// The exposer cancels the agent's task too, but a restore may have ended either process.
    fn fail_task(&self, task: FailedTask) {
        let body = self.call.format_cancellation(&task.id);
        if self.state.tasks.record_failure(task) {
            let (state, request) =
                (self.state.clone(), Request { body: Some(body), ..self.head.clone() });
            tokio::spawn(async move {
                let connector = &state.connector;
                connector
                    .open_carrier(Queue::Cancellations, request, connector.timeout)
                    .await?
                    .wait_for_result()
                    .await
            });
        }
    }

    async fn observe_response(&mut self, response: &str) {
        let tasks = if self.call.operation == Operation::ListTasks {
            TaskSnapshot::from_list_response(response)
        } else {
            Vec::from_iter(
                TaskSnapshot::from_response(response)
                    .inspect(|task| self.task = Some(task.clone())),
            )
        };
        for task in tasks.iter().filter(|task| task.is_terminal) {
            self.state.tasks.record_end(task).await;
        }
    }

    /// Returns `None` if the agent's `response` needs no change.
    fn rewrite_result(&self, response: &str) -> Option<String> {
        let parse_result =
            || Some(parse_untrusted_json::<Value>(response).ok()?.get_mut("result")?.take());
        match self.call.operation {
            Operation::GetExtendedCard => {
                let mut card = parse_result()?;
                rewrite_card(card.as_object_mut()?, &self.origin);
                Some(self.call.format_result(card))
            }
            Operation::ListTasks => {
                let mut page = parse_result()?;
                for item in page.get_mut("tasks")?.as_array_mut()? {
                    if let Value::String(id) = &item["id"]
                        && let Some(task) = self.state.tasks.get_failed_task(id)
                    {
                        *item = task.to_list_item();
                    }
                }
                Some(self.call.format_result(page))
            }
            // The task may have failed while this call was waiting.
            _ => {
                let task = self.state.tasks.get_failed_task(&self.task.as_ref()?.id)?;
                Some(self.withheld_answer.clone().unwrap_or_else(|| task.format_task(&self.call)))
            }
        }
    }

    fn send_response(&mut self, response: impl IntoResponse) {
        if let Some(sender) = self.response.take() {
            let _ = sender.send(response.into_response());
        }
    }

    /// Sends a JSON-RPC response as an event if a stream is open, and otherwise as the body.
    async fn send_json(&mut self, response: String) {
        match self.events {
            Some(_) => self.send_event(Sse::default().data(response)).await,
            None => self.send_response(Response::from_json(response)),
        }
    }

    fn start_stream(&mut self, headers: &Headers) {
        if self.response.is_none() {
            return;
        }
        let (sender, receiver) = mpsc::channel(1);
        let chunks = futures_util::stream::unfold(receiver, |mut receiver| async {
            let chunk = tokio::time::timeout(KEEP_ALIVE_INTERVAL, receiver.recv()).await;
            Some((Ok::<_, Infallible>(chunk.unwrap_or(Some(KEEP_ALIVE_COMMENT))?), receiver))
        });
        self.events = Some(sender);
        self.send_response((
            headers.to_response_headers(),
            STREAM_HEADERS,
            Body::from_stream(chunks),
        ));
    }

    async fn send_event(&self, event: Sse) {
        if let (Some(events), Ok(chunk)) = (&self.events, event.encode()) {
            let _ = events.send(chunk).await;
        }
    }
}
