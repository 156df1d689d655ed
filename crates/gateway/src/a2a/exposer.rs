//! The agent's half of the gateway: it turns each carrier into one HTTP request.

use std::sync::Arc;
use std::time::Duration;

use a2a::A2AError;
use futures_util::future::try_join_all;
use futures_util::{Stream, StreamExt};
use hyper::StatusCode;
use hyper::body::Incoming;
use hyper::header::CONTENT_TYPE;
use sse_stream::{Sse, SseStream};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use zoweave_client::types::{
    AgentId, ErrorCode, Failure, FailureReason, Payload, ReceivedMessage, TaskState,
    UpdateTaskRequest,
};
use zoweave_client::{Agent, ConsumerOptions, HandlerError, Task};

use super::failure::{OUTCOME_UNKNOWN, extract_task_failure};
use super::large_bodies::{check_size, load_payload, store_payload};
use super::marker::{convert_for_peer, find_restore};
use super::restarts::ConnectorStarts;
use super::rpc::{Call, Operation, TaskSnapshot};
use super::upstream::{ABANDONED_REQUEST_TIMEOUT, Sender, Upstream, UpstreamError, read_response};
use super::wire::{Frame, Queue, Request, Response, encode_payload};
use crate::CLOSE_TIMEOUT;

/// How long a stopping exposer waits for the calls in progress.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// While a probe is overdue, the exposer checks at this interval whether calls wait for a slot.
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// A probe that is not acknowledged within this time is overdue.
const PROBE_TIMEOUT: Duration = Duration::from_secs(15);

pub enum AllowedPeers {
    All,
    Only(Vec<AgentId>),
}

pub struct Exposer {
    pub agent: Agent,
    pub upstream: Upstream,
    pub allowed_peers: AllowedPeers,
    /// The most calls in progress, including open streams. Further ones wait in the inbox.
    /// Cancellations count separately.
    pub concurrency: usize,
    /// The largest request, response or event.
    pub max_body_bytes: usize,
}

/// One call of a peer.
struct Forwarder {
    exposer: Arc<Exposer>,
    carrier: Task,
    sender: Sender,
    sender_id: AgentId,
    /// The request without its body.
    head: Request,
    call: Call,
    /// The latest state of the A2A task that the call's message started or continued.
    task: Option<TaskSnapshot>,
    /// Cancelled once the connector's client has disconnected.
    disconnection: CancellationToken,
    slot_demand: SlotDemand,
    starts: ConnectorStarts,
}

/// Notifies the streams with an overdue probe, each of which holds a receiver, that calls wait for a slot.
type SlotDemand = watch::Sender<()>;

impl Exposer {
    /// Serves until `shutdown` completes, or until the node refuses to be polled.
    pub async fn run_until(self, shutdown: impl Future) -> zoweave_client::Result<()> {
        let (stop, abort) = (self.upstream.stop.clone(), CancellationToken::new());
        let (exposer, slot_demand) = (Arc::new(self), SlotDemand::default());
        let starts = ConnectorStarts::default();
        let serve_queue = |queue: Queue| {
            let options = ConsumerOptions {
                queue: Some(queue.to_name()),
                max_in_flight: exposer.concurrency,
                ..ConsumerOptions::default()
            };
            let builder = exposer.agent.build_server().with_options(options);
            let (exposer, abort, slot_demand) =
                (exposer.clone(), abort.clone(), slot_demand.clone());
            let starts = starts.clone();
            let handler = move |message, carrier| {
                exposer.clone().handle_carrier(
                    queue,
                    message,
                    carrier,
                    abort.clone(),
                    slot_demand.clone(),
                    starts.clone(),
                )
            };
            builder.on_task(handler).start().run_until(stop.cancelled())
        };
        let stop_servers = async {
            shutdown.await;
            stop.cancel();
            tokio::time::sleep(STOP_TIMEOUT).await;
            abort.cancel();
            tokio::time::sleep(CLOSE_TIMEOUT).await;
            Err(zoweave_client::Error::Timeout { timeout: CLOSE_TIMEOUT })
        };
        let servers = [Queue::Calls, Queue::Cancellations, Queue::Markers].map(serve_queue);
        tokio::select! {
            result = try_join_all(servers) => result.map(drop),
            result = exposer.monitor_backlog(&slot_demand) => result,
            result = stop_servers => result,
        }
    }

    /// A connector that was killed cannot report that its clients have disconnected.
    async fn monitor_backlog(&self, slot_demand: &SlotDemand) -> zoweave_client::Result<()> {
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            if !slot_demand.is_closed()
                && self.agent.list_queues().await?.iter().any(|queue| {
                    queue.queue == Some(Queue::Calls.to_name())
                        && queue.waiting_count + queue.claimed_count > self.concurrency as u64
                })
            {
                slot_demand.send_replace(());
            }
        }
    }

    async fn encode_frame(&self, frame: Frame) -> Result<Payload, HandlerError> {
        let payload = encode_payload(&frame);
        drop(frame);
        let store = async {
            check_size(payload.bytes.len() as u64, self.max_body_bytes)?;
            store_payload(&self.agent, payload).await
        };
        store.await.map_err(|error| match error.code() {
            Some(ErrorCode::TooLarge) => UpstreamError::TooLarge.into(),
            _ => error.into(),
        })
    }

    fn is_allowed(&self, peer: AgentId) -> bool {
        !matches!(&self.allowed_peers, AllowedPeers::Only(peers) if !peers.contains(&peer))
    }

    async fn handle_carrier(
        self: Arc<Self>,
        queue: Queue,
        message: ReceivedMessage,
        carrier: Task,
        abort: CancellationToken,
        slot_demand: SlotDemand,
        starts: ConnectorStarts,
    ) -> Result<Payload, HandlerError> {
        let sender = message.sender_address();
        if !self.is_allowed(message.sender) {
            let text = format!("the agent's gateway does not allow calls from {sender}");
            let response = Response::from_text(StatusCode::FORBIDDEN, text);
            return Ok(encode_payload(&Frame::Response(response)));
        }
        if matches!(queue, Queue::Markers) {
            carrier.detach();
            return Ok(Payload::default());
        }
        let payload = match load_payload(&self.agent, &message, self.max_body_bytes).await {
            Err(error) if error.code() == Some(ErrorCode::TooLarge) => {
                let response =
                    Response::from_text(StatusCode::PAYLOAD_TOO_LARGE, error.to_string());
                return Ok(encode_payload(&Frame::Response(response)));
            }
            result => Payload::from_bytes(result?),
        };
        // The parser's error would quote the payload in the log.
        let mut head: Request =
            payload.parse_json().map_err(|_| "the payload is not an A2A gateway's request")?;
        drop(payload);
        if let (Queue::Cancellations, None, Some(run)) = (queue, &head.body, &head.connector) {
            starts.record_start(message.sender, run.clone());
        }
        let (body, call) = (head.body.take(), Call::default());
        let disconnection = CancellationToken::new();
        let mut forwarder = Forwarder {
            exposer: self,
            carrier: carrier.clone(),
            sender: Sender { address: sender, delegators: message.delegators.clone() },
            sender_id: message.sender,
            head,
            call,
            task: None,
            disconnection: disconnection.clone(),
            slot_demand,
            starts,
        };
        let detect_disconnection = async {
            let _ = carrier.receive_update().await;
            disconnection.cancel();
            std::future::pending().await
        };
        let result = tokio::select! {
            result = forwarder.forward_call(body) => result,
            result = detect_disconnection => result,
            () = abort.cancelled() => Err("the gateway is stopping".into()),
        };
        let result = async { forwarder.exposer.encode_frame(result?).await }.await;
        let (state, payload) = match result {
            Ok(payload) if forwarder.task.is_some_and(|task| !task.is_terminal()) => {
                (TaskState::Working, payload)
            }
            Ok(payload) => return Ok(payload),
            Err(error) if matches!(error.downcast_ref(), Some(UpstreamError::Stopped)) => {
                carrier.release_request();
                return Ok(Payload::default());
            }
            Err(error) => {
                tracing::warn!(task_id = %carrier.id(), %error, "the call failed");
                let failure = match error.downcast_ref() {
                    Some(UpstreamError::TooLarge) => {
                        Failure { reason: FailureReason::TooLarge, ..OUTCOME_UNKNOWN }
                    }
                    _ => OUTCOME_UNKNOWN,
                };
                (TaskState::Failed, encode_payload(&Frame::Failure(failure)))
            }
        };
        carrier.send_update(Some(state), payload).await?;
        carrier.detach();
        Ok(Payload::default())
    }
}

impl Forwarder {
    /// Sends all frames but the last, which it returns.
    async fn forward_call(&mut self, body: Option<String>) -> Result<Frame, HandlerError> {
        if let Some(body) = &body
            && let Err(error) = self.check_call(body)
        {
            return Ok(Frame::Response(Response::from_json(self.call.format_error(&error))));
        }
        if let Some(marker) = self.head.marker {
            let Exposer { agent, upstream, .. } = &*self.exposer;
            let restore = upstream.stop.run_until_cancelled(find_restore(agent, marker)).await;
            if let Some(restore) = restore.ok_or(UpstreamError::Stopped)?? {
                return Ok(Frame::MarkerFailure(convert_for_peer(restore)));
            }
        }
        let request = Request { body, ..self.head.clone() };
        let response = match self
            .exposer
            .upstream
            .forward_request(request, &self.sender, &self.disconnection)
            .await
        {
            Ok(response) if is_event_stream(&response) => {
                let probes = self.probe_connector();
                return tokio::select! {
                    result = self.forward_events(response) => result,
                    result = probes => match result {},
                };
            }
            Ok(response) => read_response(response, self.exposer.max_body_bytes).await?,
            Err(error @ (UpstreamError::Connection(_) | UpstreamError::Stopped)) => {
                return Err(error.into());
            }
            Err(error @ UpstreamError::UnknownPath(_)) => {
                Response::from_text(StatusCode::NOT_FOUND, error.to_string())
            }
            Err(error) => Response::from_text(StatusCode::BAD_GATEWAY, error.to_string()),
        };
        self.observe_response(&response.body);
        Ok(Frame::Response(response))
    }

    fn check_call(&mut self, body: &str) -> Result<(), A2AError> {
        self.call = Call::parse(body)?;
        // A webhook would carry content past the seal, to any URL that the peer chooses.
        if self.call.operation == Operation::ConfigurePush {
            return Err(A2AError::push_notification_not_supported());
        }
        Ok(())
    }

    async fn forward_events(
        &mut self,
        response: hyper::Response<Incoming>,
    ) -> Result<Frame, HandlerError> {
        self.carrier.write(encode_payload(&Frame::StreamStart(response.headers().into()))).await?;
        let mut events = SseStream::new(response.into_body());
        let mut index = 0;
        while let Some(event) = self.receive_event(&mut events).await {
            let Sse { event, id, data: Some(data), .. } = event? else { continue };
            self.observe_response(&data);
            let payload =
                self.exposer.encode_frame(Frame::Event { index, event, id, data }).await?;
            index += 1;
            if payload.to_file().is_some() {
                self.carrier.send_update(None, payload).await?;
                continue;
            }
            // The first poll queues the event. A connector that has died would never read it.
            tokio::select! {
                biased;
                result = self.carrier.write(payload) => result?,
                () = self.disconnection.cancelled() => {}
            }
        }
        Ok(Frame::StreamEnd { event_count: (!self.disconnection.is_cancelled()).then_some(index) })
    }

    /// Probes the connector whenever another has started at its address. That one may be on another
    /// host, so the stream is closed only if the probe is overdue while calls wait for a slot.
    fn probe_connector(&self) -> impl Future<Output = std::convert::Infallible> + use<> {
        let (agent, carrier_id) = (self.exposer.agent.clone(), self.carrier.id());
        let (slot_demand, disconnection) = (self.slot_demand.clone(), self.disconnection.clone());
        let (starts, peer, run) =
            (self.starts.clone(), self.sender_id, self.head.connector.clone());
        async move {
            let Some(run) = run else { return std::future::pending().await };
            let mut known_id = run.id.clone();
            loop {
                known_id = starts.wait_for_start(peer, &run, &known_id).await;
                if known_id == run.id {
                    continue;
                }
                let probe = async {
                    let request = UpdateTaskRequest {
                        payload: encode_payload(&Frame::Probe),
                        ..Default::default()
                    };
                    let change = agent.submit_task_update(carrier_id, request).await?;
                    agent.wait_for_outcome(change.message.id).await
                };
                let wait_for_demand = async {
                    tokio::time::sleep(PROBE_TIMEOUT).await;
                    slot_demand.subscribe().changed().await
                };
                tokio::select! {
                    Ok(()) = probe => {}
                    _ = starts.wait_for_start(peer, &run, &known_id) => {}
                    _ = wait_for_demand => disconnection.cancel(),
                }
            }
        }
    }

    /// Ends the stream after a disconnection, once it has had the time to name a message's task.
    async fn receive_event<S: Stream + Unpin>(&self, events: &mut S) -> Option<S::Item> {
        match self.disconnection.run_until_cancelled(events.next()).await {
            None if self.call.operation.sends_message() && self.task.is_none() => {
                tokio::time::timeout(ABANDONED_REQUEST_TIMEOUT, events.next()).await.ok()?
            }
            event => event?,
        }
    }

    fn observe_response(&mut self, response: &str) {
        if self.call.operation.sends_message()
            && let Some(task) = TaskSnapshot::from_response(response)
        {
            if self.task.is_none() && !task.is_terminal() {
                self.cancel_task_on_failure(&task.id);
            }
            self.task = Some(task);
        }
    }

    /// Stops the agent's work if a node ends the carrier, since the client then sees a failed task.
    fn cancel_task_on_failure(&self, task_id: &str) {
        let body = Some(self.call.format_cancellation(task_id));
        let request = Request { body, ..self.head.clone() };
        let (exposer, carrier) = (self.exposer.clone(), self.carrier.clone());
        let sender = self.sender.clone();
        tokio::spawn(async move {
            if extract_task_failure(carrier.wait_for_end().await).is_some()
                && let Err(error) = exposer
                    .upstream
                    .forward_request(request, &sender, &CancellationToken::new())
                    .await
            {
                tracing::warn!(%error, "cannot cancel the A2A task of a failed call");
            }
        });
    }
}

fn is_event_stream(response: &hyper::Response<Incoming>) -> bool {
    let content_type = response.headers().get(CONTENT_TYPE).map(|value| value.as_bytes());
    response.status() == StatusCode::OK
        && content_type.unwrap_or_default().to_ascii_lowercase().starts_with(b"text/event-stream")
}
