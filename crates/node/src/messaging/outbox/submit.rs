//! Admits new messages to the outbox: idempotency keys and backpressure.

use std::time::Duration;

use zoweave_client::types::{
    ApiError, BatchResults, ErrorCode, ForAgent, MessageKey, Outcome, SendRequest,
};
use zoweave_protocol::content::{MessageBody, TaskPart};
use zoweave_protocol::send_identity::{ContentDigest, SendIdentity, SendOrder};
use zoweave_protocol::{
    AgentId, Digest, Failure, FailureReason, HubId, MessageId, Name, SendId, Timestamp, codec,
};
use zoweave_runtime::store::{AdmissionError, ReservePurpose};
use zoweave_runtime::{RequestId, Store};

use super::Outbox;
use super::accounts::{OUTBOX_QUOTA, build_outcome_account};
use super::clock_correction::{compute_max_accepted_expiry, may_hubs_refuse};
use super::expiration::{MIN_OUTCOME_RETENTION, MessageRecord, delete_outcome};
use super::prepared_send::PreparedSend;
use super::stream::StreamKey;
use super::tables::{BODIES, FINISHED, FinishedMessage, OutboxKey, PENDING, PendingMessage};
use crate::messaging::files::Reference;
use crate::messaging::inbox::{find_answered_expiry, is_claimed};
use crate::messaging::services::Services;
use crate::messaging::tasks::{get_request_send_id, set_request_send_id};
use crate::messaging::usage::Usage;
use crate::{Context, Reply, contacts};

/// Bounds the outbox's memory, at under 1 KiB per stream.
const MAX_STREAM_COUNT: usize = 262_144;

/// The backlog at which a hub is saturated. Only callers that do not wait for their replies, or a hub
/// that takes nothing, reach it.
const MAX_HUB_BACKLOG: Usage = Usage { message_count: 16_384, byte_count: 256 << 20 };
/// While their hub is saturated, streams below this backlog still take messages.
const MAX_SATURATED_STREAM_USAGE: Usage = Usage { message_count: 1024, byte_count: 256 << 20 };
/// While a hub is saturated and this many streams wait for it, none of its streams takes messages.
const MAX_SATURATED_STREAM_COUNT: usize = 1024;

/// A message that an application or a task asks to send.
pub struct Submission {
    pub agent: AgentId,
    pub agent_name: Name,
    pub id: MessageId,
    pub has_idempotency_key: bool,
    /// See [`PreparedSend`].
    pub prepared_digest: Option<ContentDigest>,
    pub is_retry: bool,
    pub recipient: AgentId,
    pub hub_hint: Option<HubId>,
    pub queue: Option<Name>,
    pub ttl: Duration,
    /// The message expires then, if that is before the end of `ttl`.
    pub task_deadline: Option<Timestamp>,
    pub task: Option<TaskPart>,
    /// For an update, the request of the task that the caller means.
    pub request_send_id: Option<SendId>,
    pub body: MessageBody,
}

impl Submission {
    /// Returns `None` for new work: anything but a task's update or the reply to a claimed message.
    fn find_reserve_purpose(&self, store: &Store) -> Option<ReservePurpose> {
        match self.task {
            Some(part) if part.state().is_some_and(|state| state.is_terminal()) => {
                Some(ReservePurpose::Completion)
            }
            Some(part) => part.is_update().then_some(ReservePurpose::Progress),
            None => is_claimed(store, self.agent, self.recipient, self.body.reply_to?)
                .then_some(ReservePurpose::Completion),
        }
    }

    fn compute_digest(&self) -> Option<ContentDigest> {
        let task = self.task.map(|part| (part.compute_task_id(self.agent, self.id), part.state()));
        let compute = || {
            ContentDigest::compute(self.recipient, self.queue.as_ref(), task, &self.body.payload)
        };
        self.has_idempotency_key.then(|| self.prepared_digest.unwrap_or_else(compute))
    }

    fn has_same_content(&self, record: &MessageRecord) -> bool {
        let (send, fingerprint) = match record {
            MessageRecord::Pending(message) => (message.send, message.fingerprint),
            MessageRecord::Finished(message) => (message.send, message.fingerprint),
        };
        match send {
            Some(send) => {
                let request_ids = send.request_send_id.zip(self.request_send_id);
                send.digest == self.compute_digest()
                    && request_ids.is_none_or(|(recorded_id, id)| recorded_id == id)
            }
            None => self.has_fingerprint(fingerprint),
        }
    }

    /// Format 2 appended the queue to the input of format 1, and a row does not name its format.
    fn has_fingerprint(&self, fingerprint: u32) -> bool {
        let payload = &self.body.payload.bytes;
        let suffix = format!("/{}", self.queue.as_ref().map_or("", Name::as_str));
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&self.recipient.0);
        if let Some(part) = self.task {
            hasher.update(&part.compute_task_id(self.agent, self.id).0);
        }
        hasher.update(payload);
        let matches_format_1 =
            hasher.clone().finalize() == fingerprint && !payload.ends_with(suffix.as_bytes());
        hasher.update(suffix.as_bytes());
        matches_format_1 || hasher.finalize() == fingerprint
    }
}

pub fn create_message_id(context: &mut Context, idempotency_key: Option<&str>) -> MessageId {
    idempotency_key
        .map_or_else(|| MessageId(context.io.generate_bytes()), MessageId::from_idempotency_key)
}

impl Outbox {
    pub(super) fn send_messages(
        &mut self,
        services: &mut Services,
        items: Vec<PreparedSend>,
    ) -> BatchResults<Outcome> {
        items.into_iter().map(|item| self.send_message(services, item)).collect()
    }

    /// Replies to the call that has just added messages, once their hubs' backlogs allow it.
    pub fn reply_to_send(&mut self, context: &mut Context, request: RequestId, reply: Reply) {
        self.pacing.finish_call(context.io, request, reply);
    }

    pub fn send_message(
        &mut self,
        services: &mut Services,
        PreparedSend { item: ForAgent { agent: agent_name, request }, id, digest }: PreparedSend,
    ) -> Result<Outcome, ApiError> {
        let SendRequest { to, payload, queue, reply_queue, reply_to, .. } = request;
        let agent = services.find_agent(&agent_name)?;
        let (recipient, hub_hint) =
            contacts::resolve_address(services.context, services.identity, &to)?;
        let default_ttl = services.context.config.settings.message_ttl;
        let ttl = request.ttl_ms.map_or(default_ttl, Duration::from_millis);
        let reply_to_expires_at = reply_to.and_then(|id| {
            (request.reply_to_expires_at)
                .or_else(|| find_answered_expiry(services.store(), agent, recipient, id))
        });
        let submission = Submission {
            agent,
            agent_name,
            id: id.unwrap_or_else(|| create_message_id(services.context, None)),
            has_idempotency_key: id.is_some(),
            prepared_digest: digest,
            is_retry: request.retry,
            recipient,
            hub_hint,
            queue,
            ttl,
            task_deadline: None,
            task: None,
            request_send_id: None,
            body: MessageBody {
                reply_queue,
                headers: request.headers,
                reply_to,
                reply_to_expires_at,
                payload,
            },
        };
        match self.find_earlier_outcome(services, &submission)? {
            Some(outcome) => Ok(outcome),
            None => self.submit_message(services, submission),
        }
    }

    /// Returns the state of the message that an earlier call with the same idempotency key created.
    pub fn find_earlier_outcome(
        &mut self,
        services: &mut Services,
        submission: &Submission,
    ) -> Result<Option<Outcome>, ApiError> {
        if !submission.has_idempotency_key {
            return Ok(None);
        }
        let Submission { agent, id, ref agent_name, .. } = *submission;
        let key = (agent, id);
        let Some(record) = self.resolve_message(services, key) else { return Ok(None) };
        let has_same_content = submission.has_same_content(&record);
        if let MessageRecord::Finished(finished) = &record
            && finished.is_key_released(services.context.io.clock.local_time())
        {
            let is_unprocessed =
                finished.result.is_err_and(|failure| !failure.may_have_been_processed);
            if !submission.is_retry || !has_same_content || is_unprocessed {
                self.release_id(services, key, finished);
                return Ok(None);
            }
            // The call repeats either the expired send or a new one that never arrived. Sending is
            // wrong in the first case, and `delivered` or the earlier task's state in the second.
            if let Some(task) = finished.task
                && submission.task.is_some_and(|part| !part.is_update())
            {
                let message = format!(
                    "idempotency_key was used for task {task}, whose deadline has passed; omit retry to open a new task"
                );
                return Err(ApiError::new(ErrorCode::IdempotencyConflict, message));
            }
            if finished.result.is_ok() {
                return Ok(Some(self.fail_ambiguous_retry(services, submission, finished)));
            }
        }
        if !has_same_content {
            let message = format!(
                "idempotency_key was already used for message {id}, whose recipient, queue, task or payload differs"
            );
            return Err(ApiError::new(ErrorCode::IdempotencyConflict, message));
        }
        let outcome = record.to_outcome(agent_name.clone(), id);
        if let MessageRecord::Pending(message) = record {
            self.supply_body(services, key, *message, &submission.body);
        }
        Ok(Some(outcome))
    }

    /// Deletes the outcome `finished`, so that a later send can have its id.
    pub(super) fn release_id(
        &mut self,
        services: &mut Services,
        key: OutboxKey,
        finished: &FinishedMessage,
    ) {
        // A cutoff has made the expiry final, but the row can still be in its stream.
        if let Some(message) = services.store().get(&PENDING, &key) {
            self.finish_message(services, key, &message, finished.result);
        }
        delete_outcome(services.store_mut(), key, finished);
    }

    /// Stores the call's failure under an id of its own, because the outcome of `earlier` is final.
    fn fail_ambiguous_retry(
        &mut self,
        services: &mut Services,
        submission: &Submission,
        earlier: &FinishedMessage,
    ) -> Outcome {
        let Digest(digest) =
            Digest::hash_bytes(&codec::encode(&(submission.id, earlier.expires_at)));
        let id = MessageId(*digest.first_chunk().expect("a digest has 32 bytes"));
        let key = (submission.agent, id);
        let result =
            Err(Failure { reason: FailureReason::OutcomeUnknown, may_have_been_processed: true });
        let retained_until =
            earlier.retained_until.max(services.expiry_time().run_time + MIN_OUTCOME_RETENTION);
        let finished_at = services.expiry_time().wall;
        let finished = FinishedMessage { result, finished_at, retained_until, ..*earlier };
        let store = services.store_mut();
        if !store.contains(&FINISHED, &key) {
            store.charge_account(&build_outcome_account(), 0);
            self.run_time_expiry.insert(store, retained_until, key);
        }
        store.put(&FINISHED, &key, &finished);
        MessageRecord::Finished(finished).to_outcome(submission.agent_name.clone(), id)
    }

    /// Stores a message for which [`Outbox::find_earlier_outcome`] found nothing.
    pub fn submit_message(
        &mut self,
        services: &mut Services,
        mut submission: Submission,
    ) -> Result<Outcome, ApiError> {
        let Submission { agent, id, recipient, ttl, task_deadline, .. } = submission;
        if let Some(state) = services.get_terminal_reason(agent) {
            let message =
                format!("agent {} cannot send in the state {state}", submission.agent_name);
            return Err(ApiError::new(ErrorCode::InvalidState, message));
        }
        let digest = submission.compute_digest();
        let file = services.files.prepare_payload(
            services.context,
            agent,
            &mut submission.body.payload,
        )?;
        let stream_key = StreamKey { agent, recipient, queue: submission.queue.clone() };
        let size_bytes = submission.body.size_bytes();
        let peer = services.pins.get_peer(services.context, recipient);
        let hub = peer.map(|peer| peer.home).or(submission.hub_hint);
        if let Err(reason) = self.check_capacity(services, (&stream_key, hub), &submission) {
            self.refusing_streams.insert(stream_key, reason.clone());
            return Err(ApiError::new(ErrorCode::Backpressure, reason));
        }

        let (accepted_at, run_time) = (services.now().wall, services.expiry_time().run_time);
        let expires_at = task_deadline.into_iter().fold(accepted_at + ttl, Ord::min);
        let mut send = SendIdentity {
            id: SendId(services.context.io.generate_bytes()),
            digest,
            accepted_at,
            accepted_at_run_time: run_time,
            lifetime_ms: expires_at.duration_since(accepted_at).as_millis() as u64,
            sender_fence: services.get_fence(agent),
            may_repeat_lost_send: false,
            request_send_id: None,
            order: Some(SendOrder {
                queue_hash: stream_key
                    .queue
                    .as_ref()
                    .map_or(0, |name| crc32fast::hash(name.as_bytes())),
                timestamp: self.allocate_timestamp(accepted_at),
            }),
        };
        if let Some(part) = submission.task {
            let task_key = (agent, part.compute_task_id(agent, id));
            match part.is_update() {
                true => send.request_send_id = get_request_send_id(services.store(), task_key),
                false => set_request_send_id(services.store_mut(), task_key, send.id),
            }
        }
        let is_expiry_unverified = may_hubs_refuse(services, expires_at);
        let message = PendingMessage {
            position: self.next_position,
            recipient,
            hub_hint: submission.hub_hint,
            expires_at,
            size_bytes,
            fingerprint: 0,
            queue: submission.queue,
            previous: None,
            next: None,
            min_recipient_sequence_number: peer.map_or(0, |peer| peer.tip.sequence_number),
            recipient_sequence_number: None,
            is_retry: submission.is_retry,
            task: submission.task,
            created_at: Some(accepted_at),
            is_expiry_lowered: false,
            run_time_expiry: run_time + ttl,
            sender_fence: services.get_fence(agent),
            token_digest: None,
            send: Some(send),
            successor_chain: Default::default(),
            is_expiry_unverified,
            change_marker_expiry: match is_expiry_unverified {
                true => compute_max_accepted_expiry(services),
                false => Timestamp::default(),
            },
        };
        if !services.is_active(agent) {
            contacts::record_unverified_send(services.context, (agent, id), message.position);
        }
        if let Some(file) = file {
            let reference = Reference { file, peer: recipient, message_id: id };
            services.files.add_sent_message(services.context, message.position, reference);
        }
        self.next_position += 1;
        self.accounts.add_message(recipient, message.size_bytes);
        self.congestion.add_message(&stream_key.to_queue_key());
        if let Some(hub) = hub {
            // One slow queue gets refusals instead, which delay no other item of its callers.
            let now = services.now().monotonic;
            let is_paced = !self.congestion.has_backlog(now, &stream_key.to_queue_key());
            self.pacing.add_message(now, hub, size_bytes, is_paced);
        }
        let store = services.store_mut();
        store.put(&BODIES, &message.position, &submission.body);
        self.expiry.insert_urgent(store, message.deadline().wall, (agent, id));
        self.streams.get_or_create(&stream_key).append(store, (agent, id), message);
        self.streams.schedule(&stream_key);
        Ok(Outcome::pending(MessageKey {
            agent: submission.agent_name,
            id,
            send_id: Some(send.id),
        }))
    }

    fn allocate_timestamp(&mut self, now: Timestamp) -> u64 {
        self.last_timestamp = self.last_timestamp.saturating_add(1).max(now.0.saturating_mul(1000));
        self.last_timestamp
    }

    /// A refusal extends to the stream's later messages in the step, so a retry keeps their order.
    fn check_capacity(
        &self,
        services: &Services,
        (key, hub): (&StreamKey, Option<HubId>),
        submission: &Submission,
    ) -> Result<(), String> {
        let stream = self.streams.get(key);
        let usage = stream.map(|stream| stream.usage).unwrap_or_default();
        let (now, recipient) = (services.now().monotonic, key.recipient);
        let is_saturated = |hub| {
            self.pacing.get_backlog(hub).has_reached(MAX_HUB_BACKLOG)
                && match self.streams.count_waiting(hub) {
                    0 => false,
                    MAX_SATURATED_STREAM_COUNT.. => true,
                    _ => usage.has_reached(MAX_SATURATED_STREAM_USAGE),
                }
        };

        let (store, size_bytes) = (services.store(), submission.body.size_bytes());
        let uses_reserve = store.is_disk_nearly_full()
            && (submission.find_reserve_purpose(store))
                .is_some_and(|purpose| store.can_use_reserve(purpose, size_bytes.into()));
        let admission = self
            .accounts
            .check_admission(store, OUTBOX_QUOTA, recipient, usage, size_bytes)
            .and_then(|()| store.check_admission(&build_outcome_account(), 0));
        let admission_error = admission
            .err()
            .filter(|error| !uses_reserve || matches!(error, AdmissionError::QuotaExceeded { .. }));
        if let Some(reason) = self.refusing_streams.get(key) {
            Err(reason.clone())
        } else if store.is_disk_full() && !uses_reserve {
            Err("the node's disk is full".into())
        } else if let Some(error) = admission_error {
            Err(format!("the node cannot store a message for recipient {recipient}: {error}"))
        } else if stream.is_none() && self.streams.len() >= MAX_STREAM_COUNT {
            Err(format!(
                "{MAX_STREAM_COUNT} pairs of agents have pending messages, which is the limit"
            ))
        } else if hub.is_some_and(is_saturated) {
            Err("messages are sent faster than the hubs take them".into())
        } else if let Some(count) = self.congestion.find_full_window(now, &key.to_queue_key()) {
            Err(format!(
                "messages are sent faster than recipient {recipient} takes them; {count} are pending"
            ))
        } else {
            Ok(())
        }
    }
}
