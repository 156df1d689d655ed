//! One JSON-RPC call at the connector, from its request until its carrier has ended.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use a2a::{A2AError, error_code};
use axum::body::Body;
use axum::response::IntoResponse;
use bytes::Bytes;
use futures_util::FutureExt;
use serde_json::Value;
use sse_stream::Sse;
use tokio::sync::{mpsc, oneshot};
use zoweave_client::types::{ErrorCode, Failure, FailureReason, Payload, TaskState};
use zoweave_client::{Error, Result, Task, generate_name};
use zoweave_types::json::parse_untrusted_json;

use super::card::rewrite_card;
use super::connector::{Connector, ConnectorState};
use super::failed_tasks::Caller;
use super::failure::{
    Certainty, DEADLINE_EXCEEDED, FailedTask, OUTCOME_UNKNOWN, build_error, extract_task_failure,
    is_restore,
};
use super::large_bodies::load_payload;
use super::rpc::{Call, Operation, Phase, TaskSnapshot};
use super::wire::{Frame, Headers, Queue, Request, Response, take_frame};

/// How long a response waits for the marker of its task to become durable.
const MARKER_TIMEOUT: Duration = Duration::from_secs(2);
/// An agent's own keep-alive comments are not carried. This is the interval of the Python SDK.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(15);
const KEEP_ALIVE_COMMENT: Bytes = Bytes::from_static(b": keep-alive\n\n");
/// The second header stops nginx from buffering the events.
const STREAM_HEADERS: [(&str, &str); 2] =
    [("content-type", "text/event-stream"), ("x-accel-buffering", "no")];
const GAP_ERROR: &str =
    "Zoweave failure: events of this stream were lost; get the task for its state";
const INVALID_FRAME_ERROR: &str = "Zoweave failure: cannot parse the events of this stream, whose task \
    continues; `a2a connect` and `a2a expose` must be of the same release";

struct Exchange {
    caller: Caller,
    origin: String,
    /// Present from the request's submission until the carrier is known to have ended.
    carrier: Option<Task>,
    /// Whether the call's own request may have reached the agent.
    is_submitted: bool,
    /// Absent once the HTTP response has started.
    response: Option<oneshot::Sender<axum::response::Response>>,
    /// Present while the response is an open stream.
    events: Option<mpsc::Sender<Bytes>>,
    /// The latest state of an A2A task that the agent has shown in this exchange.
    task: Option<TaskSnapshot>,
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
    let credentials = head.digest_credentials();
    let exchange = Exchange {
        caller: Caller { state, head, credentials, call: Call::default() },
        origin,
        carrier: None,
        is_submitted: false,
        response: Some(sender),
        events: None,
        task: None,
    };
    tokio::spawn(exchange.run(body));
    receiver
}

impl Exchange {
    async fn run(mut self, body: String) {
        match Call::parse(&body) {
            Ok(call) => self.caller.call = call,
            Err(error) => return self.send_error(error).await,
        }
        let mut is_stopping = self.caller.state.is_stopping.subscribe();
        let timeout = self.caller.state.connector.timeout;
        let result = tokio::select! {
                   result = tokio::time::timeout(timeout, self.answer_call(body)) => result,
                   () = async { drop(is_stopping.wait_for(|is_stopping| *is_stopping).await) } => {
                       self.report_disconnection();
        // A client that does not read must not delay the stop.
        self.send_error(build_error(OUTCOME_UNKNOWN)).now_or_never();
        return;
                   }
               };
        drop(is_stopping);
        let result = result.unwrap_or(Err(Error::Failed(DEADLINE_EXCEEDED)));
        if result.is_ok() {
            self.watch_task().await;
        }
        if let Some(carrier) = self.carrier.clone() {
            tokio::spawn(async move { carrier.cancel().await });
        }
        match result {
            Ok(()) => {}
            Err(Error::Failed(failure)) => self.report_failure(failure).await,
            Err(error) if self.carrier.is_some() || error.may_have_been_applied() => {
                tracing::warn!(%error, "the call's outcome is unknown");
                self.report_failure(OUTCOME_UNKNOWN).await;
            }
            Err(error) => {
                let message = format!("the request was not sent: {error}");
                self.send_error(A2AError::new(error_code::INTERNAL_ERROR, message)).await;
            }
        }
    }

    async fn answer_call(&mut self, body: String) -> Result<()> {
        let mut request = self.caller.build_request(body);
        let Some(task_id) = self.caller.call.task_id.clone() else {
            return self.relay_call(&request).await.map(drop);
        };
        self.caller.load_marker(&task_id).await?;
        let ConnectorState { connector, tasks, .. } = &*self.caller.state;
        request.marker =
            (!tasks.is_tracked(&task_id)).then(|| connector.compute_marker_ids(&task_id));
        loop {
            if let Some(response) = self.caller.answer_for_failed_task(&task_id).await? {
                self.send_response(response);
                return Ok(());
            }
            let Some(failure) = self.relay_call(&request).await? else { return Ok(()) };
            self.caller.record_marker_failure(&task_id, failure);
            (request.marker, self.carrier, self.is_submitted) = (None, None, false);
        }
    }

    /// Sends the response, unless it returns the failure of `request.marker`.
    async fn relay_call(&mut self, request: &Request) -> Result<Option<Failure>> {
        let connector = &self.caller.state.connector;
        let is_cancellation = self.caller.call.operation == Operation::CancelTask;
        let queue = if is_cancellation { Queue::Cancellations } else { Queue::Calls };
        self.is_submitted = true;
        let carrier = connector.open_carrier(queue, request, connector.timeout).await?;
        self.carrier = Some(carrier.clone());
        // `next_index` is absent before the stream's start, and after a gap in it.
        let (mut is_connected, mut next_index) = (true, None);
        let (mut frames, mut update_state) = (Bytes::new(), None);
        loop {
            if frames.is_empty() {
                tokio::select! {
                    update = carrier.receive_update() => match update {
                        // The indexes of the events show whether the lost updates had any.
                        Err(error) if error.code() == Some(ErrorCode::NotFound) => {}
                        update => {
                            let update = update?.filter(|update| !update.payload.bytes.is_empty());
                            let update = update.ok_or(Error::Failed(OUTCOME_UNKNOWN))?;
                            let Connector { agent, max_body_bytes, .. } = &self.caller.state.connector;
                            let load = load_payload(agent, &update, *max_body_bytes).await;
                            (update_state, frames) = (update.task_state(), load.map_err(convert_size_error)?);
                        }
                    },
                    () = self.wait_for_disconnection(), if is_connected => {
                        is_connected = false;
                        self.report_disconnection();
                    }
                }
                continue;
            }
            let frame = match take_frame(&mut frames) {
                Some(frame) => frame,
                None if next_index.is_some() => {
                    tracing::warn!("{INVALID_FRAME_ERROR}");
                    self.abort_stream(INVALID_FRAME_ERROR).await;
                    Frame::StreamEnd { event_count: next_index }
                }
                None => Frame::Failure(OUTCOME_UNKNOWN),
            };
            match frame {
                Frame::Probe => continue,
                Frame::StreamStart(headers) => {
                    self.start_stream(&headers);
                    // An exposer that released the request may have consumed the disconnection.
                    (is_connected, next_index) = (true, Some(0));
                    continue;
                }
                Frame::Event { index, event, id, data } => {
                    self.observe_response(&data).await?;
                    next_index = next_index.filter(|next| *next == index).map(|next| next + 1);
                    if next_index.is_none() {
                        self.abort_stream(GAP_ERROR).await;
                    }
                    let data = (self.task.as_ref().filter(|task| task.is_terminal()))
                        .and_then(|task| self.caller.get_failed_task(&task.id))
                        .map_or(data, |task| task.format_status_update(&self.caller.call));
                    self.send_event(Sse { event, id, data: Some(data), retry: None }).await;
                    continue;
                }
                Frame::StreamEnd { event_count } => {
                    if event_count.is_none() || event_count != next_index {
                        self.abort_stream(GAP_ERROR).await;
                    }
                    self.events = None;
                }
                Frame::Response(response) => {
                    self.observe_response(&response.body).await?;
                    let body = self.rewrite_result(&response.body).unwrap_or(response.body);
                    self.send_response(Response { body, ..response });
                }
                Frame::MarkerFailure(failure) if request.marker.is_some() => {
                    return Ok(Some(failure));
                }
                Frame::Failure(failure) | Frame::MarkerFailure(failure) => {
                    return Err(Error::Failed(failure));
                }
            }
            self.carrier.take_if(|_| update_state.is_some_and(TaskState::is_terminal));
            return Ok(None);
        }
    }

    async fn wait_for_disconnection(&mut self) {
        match (&self.events, &mut self.response) {
            (Some(events), _) => events.closed().await,
            (None, Some(response)) => response.closed().await,
            (None, None) => {}
        }
    }

    /// After an error the carrier has ended, or the exposer reads the whole response.
    fn report_disconnection(&self) {
        if let Some(carrier) = &self.carrier {
            tokio::spawn(carrier.send_update(None, Payload::default()));
        }
    }

    /// Ends the client's stream with an error. The task continues, and the agent has its state.
    async fn abort_stream(&mut self, message: &str) {
        self.start_stream(&Headers::default());
        self.send_error(A2AError { message: message.into(), ..build_error(OUTCOME_UNKNOWN) }).await;
        self.events = None;
    }

    /// Keeps a message's carrier open until its A2A task ends, and fails the task if it fails.
    async fn watch_task(&mut self) {
        let Caller { state, credentials, call, .. } = &self.caller;
        let task = self.task.as_ref().filter(|_| call.operation.sends_message());
        let Some((task, carrier)) = task.zip(self.carrier.clone()) else { return };
        tokio::select! {
            _ = state.tasks.register_carrier(task, carrier.clone(), *credentials) => {
                // The registry has evicted the task, to bound the open tasks of the node.
                if !state.tasks.is_tracked(&task.id) {
                    state.tasks.remove_own_task(&task.id);
                    state.connector.close_marker(&task.id);
                }
            }
            end = carrier.wait_for_end() => {
                if let Some(failure) = extract_task_failure(end) {
                    let task = FailedTask::from_idle_task(task.clone(), failure, *credentials);
                    self.caller.fail_task(task);
                }
                state.tasks.remove_carrier(&task.id, &carrier);
                self.carrier = None;
            }
        }
    }

    async fn report_failure(&mut self, failure: Failure) {
        if self.task.as_ref().is_some_and(TaskSnapshot::is_terminal) {
            return;
        }
        let Some(task) = self.fail_task_of_call(failure) else {
            return self.send_error(build_error(failure)).await;
        };
        if self.caller.call.operation.is_streaming() {
            self.start_stream(&Headers::default());
        }
        let response = match self.task {
            Some(_) => task.format_status_update(&self.caller.call),
            None => task.format_task(&self.caller.call),
        };
        self.send_json(response).await;
    }

    /// A failed message fails its task. A failed read does not, except that a restore fails the
    /// task that a subscription was showing, if this connector has sent it a message.
    fn fail_task_of_call(&self, failure: Failure) -> Option<FailedTask> {
        let Caller { state, credentials, call, .. } = &self.caller;
        let (task_id, context_id) = match self.task.clone() {
            Some(task) => (Some(task.id), task.context_id),
            None => (call.task_id.clone(), call.context_id.clone()),
        };
        let shows_own_task = || Some(state.tasks.is_own_task(&self.task.as_ref()?.id));
        if !((call.operation.sends_message() && self.is_submitted)
            || (is_restore(failure.reason) && shows_own_task()?))
        {
            return self.caller.get_failed_task(&self.task.as_ref()?.id);
        }
        let build_task = |id, certainty| FailedTask {
            id,
            context_id,
            failure,
            credentials: Some(*credentials),
            certainty,
        };
        let Some(id) = task_id else {
            let task = build_task(format!("zoweave-{}", generate_name()), Certainty::Final);
            state.tasks.record_failure(task.clone());
            return Some(task);
        };
        let is_streamed = self.events.as_ref().is_some_and(|events| !events.is_closed());
        let certainty = match (&self.task, state.tasks.get_watched_phase(&id, *credentials)) {
            (Some(_), _) if !is_streamed => Certainty::Possible,
            (Some(_), _) | (None, Some(Phase::Interrupted)) => Certainty::Final,
            (None, Some(_)) => Certainty::Presumed,
            (None, None) => Certainty::Unauthenticated,
        };
        self.caller.fail_task(build_task(id.clone(), certainty));
        (self.caller.get_failed_task(&id))
            .filter(|task| self.task.is_some() || task.credentials == Some(*credentials))
    }

    async fn observe_response(&mut self, response: &str) -> Result<()> {
        let Caller { state, call, .. } = &self.caller;
        if call.operation == Operation::ListTasks {
            for (task, _) in TaskSnapshot::from_list_response(response) {
                if task.phase != Phase::Finished {
                    self.caller.load_marker(&task.id).await?;
                }
                self.caller.record_snapshot(&task).await;
            }
        } else if let Some(task) = TaskSnapshot::from_response(response) {
            let is_first_response = call.operation.sends_message() && self.task.is_none();
            let is_new_task = is_first_response
                && call.task_id.is_none()
                && state.tasks.start_task(&task.id, call.message_id.as_ref());
            self.caller.record_snapshot(&task).await;
            if is_first_response && state.tasks.add_own_task(&task.id) {
                let commit =
                    state.connector.open_marker(&task.id, call.message_id.as_deref(), is_new_task);
                if let Ok(Ok(true)) = tokio::time::timeout(MARKER_TIMEOUT, commit).await {
                    self.caller.load_marker(&task.id).await?;
                }
            }
            self.task = Some(task);
        }
        Ok(())
    }

    /// Returns `None` if the agent's `response` needs no change.
    fn rewrite_result(&self, response: &str) -> Option<String> {
        let call = &self.caller.call;
        match call.operation {
            Operation::GetExtendedCard => {
                let mut card =
                    parse_untrusted_json::<Value>(response).ok()?.get_mut("result")?.take();
                rewrite_card(card.as_object_mut()?, &self.origin);
                Some(call.format_result(card))
            }
            Operation::ListTasks => {
                let (mut page, mut offset) = (String::new(), 0);
                for (task, range) in TaskSnapshot::from_list_response(response) {
                    if let Some(task) = self.caller.get_failed_task(&task.id) {
                        page += &response[offset..range.start];
                        page += &task.to_list_item().to_string();
                        offset = range.end;
                    }
                }
                Some(page + &response[offset..])
            }
            // The task may have failed while this call was waiting.
            _ => Some(self.caller.get_failed_task(&self.task.as_ref()?.id)?.format_task(call)),
        }
    }

    async fn send_error(&mut self, error: A2AError) {
        self.send_json(self.caller.call.format_error(&error)).await;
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

/// The agent has acted on a call whose response is too large.
fn convert_size_error(error: Error) -> Error {
    match error.code() {
        Some(ErrorCode::TooLarge) => {
            Error::Failed(Failure { reason: FailureReason::TooLarge, ..OUTCOME_UNKNOWN })
        }
        _ => error,
    }
}
