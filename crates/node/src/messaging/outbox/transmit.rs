//! Turns pending messages into transmissions. Streams take turns, so a backlog delays no other.
//!
//! The first transmission fixes the recipient's sequence number, in the commit that precedes it.
//! A recipient that was restored after processing any copy has a fence above that number.

use std::time::Duration;

use zoweave_protocol::content::{
    BodyHash, Endorsement, MessageBody, MessageContent, RECEIPT_EXPIRY_EXTENSION, TaskPart,
};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::receipt_token::{ReceiptToken, TokenOffer};
use zoweave_protocol::send_identity::SendIdentity;
use zoweave_protocol::settings::MAX_MESSAGE_TTL;
use zoweave_protocol::wire::Lane;
use zoweave_protocol::wire::relay::{ProbePurpose, QueueTag};
use zoweave_protocol::{AgentId, Digest, EnvelopeKey, EnvelopeKind, FailureReason, HubId, codec};
use zoweave_runtime::machine::Workers;
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::store::DeferredValue;

use super::stream::{Stream, StreamKey};
use super::tables::{
    BODIES, OutboxKey, PENDING, PendingMessage, QUEUE_TAG_SECRET, RECOVERIES, UNDETECTED_LOSSES,
};
use super::{Outbox, get_task_failure};
use crate::identity::Agent;
use crate::messaging::inbox::derive_legacy_send_id;
use crate::messaging::services::Services;
use crate::messaging::transport::{
    Path, Plaintext, SentProbe, TrafficClass, Transmission, Transmitter,
};
use crate::pins::{Peer, Resolution, ResolveError};

/// How many messages a stream transmits before the next stream's turn.
const MAX_MESSAGES_PER_TURN: usize = 32;
/// What an envelope adds to a payload, with a notice and a short key log.
const TYPICAL_OVERHEAD_BYTES: u32 = 2048;
/// A further copy of a younger message probably replaces a lost one, and its sender is waiting.
const OLD_COPY_AGE: Duration = Duration::from_secs(10);
const TRANSMISSION: Job = Job("outbox transmission");

/// Which copies may have been transmitted before the present one.
#[derive(Clone, Copy, PartialEq, Eq)]
enum EarlierCopies {
    None,
    /// By this process, an earlier one or a clone.
    OfStoredMessage,
    /// The message is a retry, and a restore may have erased its first call.
    OfLostSend,
}

enum CopyBody {
    Stored(DeferredValue<MessageBody>),
    Lost(BodyHash),
}

impl Outbox {
    pub fn record_recovery(&mut self, services: &mut Services, agent: AgentId) {
        // A clone that has attached and stopped causes the same verdict as a restore.
        self.record_possible_clone(agent);
        let run_time = services.context.io.clock.run_time();
        services.store_mut().put(&RECOVERIES, &agent, &run_time);
        self.record_recovery_bounds(services, agent);
    }

    /// Another process may have a copy of the agent's pending messages.
    pub fn record_possible_clone(&mut self, agent: AgentId) {
        self.first_private_positions.insert(agent, self.next_position);
    }

    /// Whether no other process can have transmitted `message`.
    pub(super) fn is_private(&self, agent: AgentId, message: &PendingMessage) -> bool {
        message.position
            >= *self.first_private_positions.get(&agent).unwrap_or(&self.first_own_position)
    }

    /// Returns whether a restore may have erased the first call of a send that is being retried.
    /// The stored time covers a restart between the recovery and the retry.
    pub fn may_have_lost_sends(&self, services: &Services, agent: AgentId, is_task: bool) -> bool {
        let run_time = services.context.io.clock.run_time();
        // The lost call chose its own lifetime, which may exceed `message_ttl`.
        let is_recent = |recovered_at| run_time.abs_diff(recovered_at) < MAX_MESSAGE_TTL;
        // A message leaves only after a confirmation, so its loss causes a recovery. In version 0.2
        // that held only for a task's.
        services.identity.get_agent(agent).is_some_and(Agent::has_recovered_since_start)
            || services.store().get(&RECOVERIES, &agent).is_some_and(is_recent)
            || (!is_task && services.store().get(&UNDETECTED_LOSSES, &agent) > Some(run_time))
    }

    pub(super) fn transmit_scheduled(
        &mut self,
        services: &mut Services,
        transmitter: &mut Transmitter,
    ) {
        let now = services.now();
        loop {
            let has_capacity =
                |path: &Option<_>| path.is_none_or(|path| transmitter.has_path_capacity(now, path));
            let mut paths: Vec<_> =
                self.streams.iter_awaited_paths().filter(has_capacity).collect();
            if paths.is_empty() {
                return;
            }
            // The step's budget may not reach every path, so no path is always first.
            rand::seq::SliceRandom::shuffle(paths.as_mut_slice(), &mut services.context.io.rng);
            for path in paths {
                if !services.context.io.budget.try_charge(TRANSMISSION, Cost::of_rows(1)) {
                    return;
                }
                if let Some(key) = self.streams.pop_scheduled(path) {
                    self.run_turn(services, transmitter, &key, path);
                }
            }
        }
    }

    /// A stream that must wait for an attach, a lookup or credit is scheduled again by that event.
    fn run_turn(
        &mut self,
        services: &mut Services,
        transmitter: &mut Transmitter,
        stream_key: &StreamKey,
        turn_path: Option<Path>,
    ) {
        let StreamKey { agent, recipient, .. } = *stream_key;
        let Some(stream) = self.streams.get(stream_key).filter(|stream| !stream.is_delayed) else {
            return;
        };
        // The lookup does not wait for the attach.
        let resolution = resolve_recipient(services, recipient, stream);
        let Some(link) = services.get_active_link(agent) else {
            return services.identity.prioritize_attach(agent);
        };
        if self.endorsements.is_adopting(agent) {
            return;
        }
        let peer = match resolution {
            Resolution::Pending => return self.pacing.add_lookup(recipient, stream.hub),
            Resolution::Ready(peer) => Ok(peer),
            Resolution::Failed(ResolveError::Duplicitous) => Err(FailureReason::Duplicitous),
            Resolution::Failed(ResolveError::Retired) => Err(FailureReason::Retired),
            Resolution::Failed(ResolveError::Unknown) => Err(FailureReason::UnknownRecipient),
        };
        let recipient_hub = peer.map_or(stream.hub.unwrap_or(HubId::MIN), |peer| peer.home);
        let now = services.now();
        let bulk_class = match stream.usage.message_count {
            _ if self.congestion.is_slow(now.monotonic, &stream_key.to_queue_key()) => {
                TrafficClass::SlowRecipient
            }
            1 => TrafficClass::LoneMessage,
            _ => TrafficClass::Stream,
        };
        let mut path = Path { link, recipient_hub, class: bulk_class };
        for _ in 0..MAX_MESSAGES_PER_TURN {
            let Some(stream) = self.streams.get_mut(stream_key) else { return };
            let next = stream.peek_next(services.store(), agent);
            path.class = match &next {
                None if stream.has_due_probe() => TrafficClass::Probe,
                None => return,
                _ if stream.has_due_probe() => bulk_class,
                Some((id, message)) => {
                    let key = message.build_envelope_key((agent, *id));
                    let is_old =
                        message.created_at.is_none_or(|time| time + OLD_COPY_AGE <= now.wall);
                    match transmitter.select_lane(link, key, message.size_bytes) {
                        Lane::Background => TrafficClass::LargeMessage,
                        _ if is_old && message.recipient_sequence_number.is_some() => {
                            TrafficClass::OldCopy
                        }
                        _ => bulk_class,
                    }
                }
            };
            let has_turn = turn_path == Some(path) || !self.streams.is_awaited(Some(path));
            if !has_turn || !transmitter.has_path_capacity(now, path) {
                break;
            }
            services.context.io.budget.charge(TRANSMISSION, Cost::of_rows(2));
            let has_due_probe = self.streams.get(stream_key).is_some_and(Stream::has_due_probe);
            if let Some((id, message)) = next.filter(|_| !has_due_probe) {
                if !self.advance_stream(services, transmitter, (agent, id), message, peer, path) {
                    return;
                }
            } else {
                self.send_due_probe(services, transmitter, stream_key, (peer, path));
            }
            if services.context.io.budget.is_exhausted(TRANSMISSION) {
                break;
            }
        }
        self.streams.schedule_on_path(stream_key, Some(path));
    }

    /// Transmits or fails the next message of its stream. Returns false if it must wait for credit.
    fn advance_stream(
        &mut self,
        services: &mut Services,
        transmitter: &mut Transmitter,
        key @ (agent, id): OutboxKey,
        mut message: PendingMessage,
        mut peer: Result<Peer, FailureReason>,
        path: Path,
    ) -> bool {
        if self.endorsements.is_revoked(services, agent, &message) {
            self.discard_lost_message(services, key, &message);
            return true;
        }
        let now = services.expiry_time();
        let is_overdue = message.deadline().has_passed_at(now) || self.is_cut_off(&message);
        // Within the grace period a receipt can still arrive, but the recipient would fail a copy.
        let is_live = !message.expiry().has_passed_at(now)
            && !is_overdue
            && !self.canceled_messages.contains(&key);
        peer = get_task_failure(services, key, &message).map_or(peer, Err);
        peer = self
            .find_earlier_failure(services, key, &message)
            .map_or(peer, |failure| Err(failure.reason));
        if is_live && peer.is_ok() {
            peer = self.lower_refused_expiry(services, key, &mut message).and(peer);
        }
        let Some(stream) = self.streams.get_mut(&message.build_stream_key(agent)) else {
            return false;
        };
        if let Ok(peer) = peer
            && is_live
            && !stream.credit.try_take()
        {
            if stream.credit.begin_request() {
                let size_bytes = message.size_bytes + TYPICAL_OVERHEAD_BYTES;
                self.send_probe(
                    services,
                    transmitter,
                    key,
                    message,
                    (peer, Path { class: TrafficClass::Probe, ..path }),
                    ProbePurpose::RequestCredit { size_bytes },
                );
            }
            return false;
        }
        stream.rebuild_chain(services.store_mut(), key, &mut message);
        stream.pass_message(id, &message);
        match peer {
            Err(reason) => self.schedule_failure(services, key, &message, reason),
            Ok(peer) if is_live => {
                self.transmit_message(services, transmitter, key, message, peer, path)
            }
            Ok(_) if is_overdue => {
                self.fail_message(services, key, &message, FailureReason::Expired)
            }
            Ok(_) => {}
        }
        true
    }

    fn send_due_probe(
        &mut self,
        services: &mut Services,
        transmitter: &mut Transmitter,
        stream_key: &StreamKey,
        (peer, path): (Result<Peer, FailureReason>, Path),
    ) {
        let Some(stream) = self.streams.get_mut(stream_key) else { return };
        // The stream's messages fail in their turns.
        let body_probe = stream.pop_body_probe().map(|id| (stream_key.agent, id));
        let Ok(peer) = peer else { return stream.rewind() };
        if let Some(key) = body_probe {
            if let Some(message) = services.store().get(&PENDING, &key) {
                self.send_probe(
                    services,
                    transmitter,
                    key,
                    message,
                    (peer, path),
                    ProbePurpose::LocateLater,
                );
            }
            return;
        }
        let Some((id, message)) = stream.pop_probe(services.store(), stream_key.agent) else {
            return;
        };
        let key = (stream_key.agent, id);
        let purpose = if stream.head == Some(id) {
            ProbePurpose::LocateFirst
        } else {
            ProbePurpose::LocateLater
        };
        // The probe could overtake a copy that the hub has not answered.
        if !transmitter.is_unanswered(message.build_envelope_key(key)) {
            self.send_probe(services, transmitter, key, message, (peer, path), purpose);
        }
    }

    fn send_probe(
        &mut self,
        services: &mut Services,
        transmitter: &mut Transmitter,
        key: OutboxKey,
        message: PendingMessage,
        (peer, path): (Peer, Path),
        purpose: ProbePurpose,
    ) {
        let queue_tag = self.compute_queue_tag(services, &message);
        let probe =
            SentProbe { key: message.build_envelope_key(key), queue: message.queue, purpose };
        transmitter.queue_probe(services, (probe, path), &peer, message.expires_at, queue_tag);
    }

    /// The secret keeps hubs from guessing a queue's name, or matching it between recipients.
    fn compute_queue_tag(&mut self, services: &mut Services, message: &PendingMessage) -> QueueTag {
        let Some(queue) = &message.queue else { return 0 };
        let secret = self.queue_tag_secret.get_or_insert_with(|| {
            let secret = services.context.io.generate_bytes();
            services.store_mut().put(&QUEUE_TAG_SECRET, &(), &secret);
            secret
        });
        let Digest(digest) =
            Digest::hash_bytes(&codec::encode(&(secret, message.recipient, queue)));
        QueueTag::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes"))
    }

    fn classify_earlier_copies(
        &self,
        services: &Services,
        agent: AgentId,
        message: &PendingMessage,
    ) -> EarlierCopies {
        // A recovery ends all tasks, so no restore has erased a call that updated an open task.
        let is_task_update = message.task.is_some_and(|part| part.is_update());
        // Any transmission that this store lacks has caused a recovery, unless version 0.2 made it.
        let has_all_transmissions = self.is_private(agent, message)
            || (message.send.is_some() && message.sender_fence == services.get_fence(agent));
        if message.is_retry
            && !is_task_update
            && self.may_have_lost_sends(services, agent, message.task.is_some())
        {
            EarlierCopies::OfLostSend
        } else if message.recipient_sequence_number.is_none() && has_all_transmissions {
            EarlierCopies::None
        } else {
            EarlierCopies::OfStoredMessage
        }
    }

    pub(super) fn transmit_withdrawal(
        &mut self,
        services: &mut Services,
        transmitter: &mut Transmitter,
        key @ (agent, _): OutboxKey,
        (message, mut content): (&PendingMessage, MessageContent),
        peer: Peer,
        lane: Lane,
    ) {
        let queue_tag = self.compute_queue_tag(services, message);
        let Some(attached) = services.identity.get_attached(agent) else { return };
        content.sender_fence = attached.fence;
        let transmission = Transmission {
            link: attached.link,
            lane,
            key: message.build_envelope_key(key),
            queue: message.queue.clone(),
            queue_tag,
            peer,
            expires_at: message.expires_at,
            awaited_version: Some(services.identity.request_confirmation(services.context, agent)),
            receipt: None,
            path: None,
        };
        transmitter.queue_transmission(
            services,
            transmission,
            Plaintext::Withdrawal(content.into()),
        );
    }

    fn transmit_message(
        &mut self,
        services: &mut Services,
        transmitter: &mut Transmitter,
        key: OutboxKey,
        mut message: PendingMessage,
        peer: Peer,
        path: Path,
    ) {
        let (agent, _) = key;
        let queue_tag = self.compute_queue_tag(services, &message);
        let earlier_copies = self.classify_earlier_copies(services, agent, &message);
        let stream_key = message.build_stream_key(agent);
        let body = match self.endorsements.get_body_hash(&message) {
            Some(hash) => Some(CopyBody::Lost(hash)),
            None => services.store().get_deferred(&BODIES, &message.position).map(CopyBody::Stored),
        };
        let (Some(stream), Some(attached), Some(body)) =
            (self.streams.get_mut(&stream_key), services.identity.get_attached(agent), body)
        else {
            return;
        };
        let (link, sender_fence) = (attached.link, attached.fence);
        let (own_number, peer_number) = (attached.tip.sequence_number, peer.tip.sequence_number);
        stream.notice_issued_at.get_or_insert(attached.notice.issued_at());

        let mut token_offer = None;
        if message.recipient_sequence_number.is_none() {
            let now = services.now().monotonic;
            self.pacing.record_first_transmission(now, peer.home, message.size_bytes);
            let token = ReceiptToken(services.context.io.generate_bytes());
            token_offer = Some(TokenOffer { token, recipient_fence: peer.fence });
            let receipt_expires_at = message.expires_at + RECEIPT_EXPIRY_EXTENSION;
            message.token_digest = Some(token.compute_digest(peer.tip, receipt_expires_at));
            message.recipient_sequence_number = Some(match earlier_copies {
                EarlierCopies::None => peer_number,
                EarlierCopies::OfStoredMessage => message.min_recipient_sequence_number,
                EarlierCopies::OfLostSend => 0,
            });
            if let Some(send) = &mut message.send {
                send.sender_fence = sender_fence;
                send.may_repeat_lost_send = earlier_copies == EarlierCopies::OfLostSend;
            }
            fix_task_sequence_numbers(services, key, &mut message, own_number, peer_number);
            services.store_mut().put(&PENDING, &key, &message);
        }
        let recipient_sequence_number = message
            .recipient_sequence_number
            .filter(|_| !mutation::is_removed(Rule::RecipientSequenceNumberIsFixed))
            .unwrap_or(peer_number);
        self.fact_reports.log_opened_task(services, key, &message);
        if message.is_expiry_lowered {
            self.fact_reports.log_changed_expiry(services, agent, &message);
        }
        let content = MessageContent {
            recipient_sequence_number,
            token_offer,
            send: message.send.or_else(|| {
                (earlier_copies == EarlierCopies::OfLostSend)
                    .then(|| derive_retry_identity(&message, sender_fence))
            }),
            ..build_content(services, stream, key, &message)
        };
        let (kind, plaintext) = match body {
            CopyBody::Stored(body) => {
                (EnvelopeKind::Message, Plaintext::Message(content.into(), body))
            }
            CopyBody::Lost(body_hash) => (
                EnvelopeKind::Endorsement,
                Plaintext::Endorsement(Endorsement { body_hash, content }.into()),
            ),
        };
        let transmission = Transmission {
            link,
            lane: path.lane(),
            path: Some(path),
            key: EnvelopeKey { kind, ..message.build_envelope_key(key) },
            queue: message.queue.clone(),
            queue_tag,
            peer,
            expires_at: message.expires_at,
            // A restore that loses a transmission must be detected, even if the primary crashes.
            awaited_version: Some(services.identity.request_confirmation(services.context, agent)),
            receipt: None,
        };
        stream.hub = Some(peer.home);
        stream.credit.record_transmission();
        let io = &mut *services.context.io;
        io.budget.charge(
            TRANSMISSION,
            Cost::of_bytes(plaintext.size_bytes()).min(Workers::MAX_INLINE_COST),
        );
        transmitter.queue_transmission(services, transmission, plaintext);
        self.send_records.handle_transmission(
            services.now().monotonic,
            &mut stream.records,
            key.1,
            message.get_timestamp(),
        );
        if stream.awaited_since.is_none() {
            stream.awaited_since = Some(services.now().monotonic);
            if let Some(time) = stream.compute_probe_time(&self.receipt_time) {
                self.stream_timers.set_if_earlier(stream_key, time);
            }
        }
    }
}

/// A recipient is unknown only if every hub that the stream's addresses name has answered so.
fn resolve_recipient(services: &mut Services, recipient: AgentId, stream: &Stream) -> Resolution {
    let mut resolution = services.pins.resolve_peer(services.context, recipient, stream.hub);
    for &hint in &stream.other_hub_hints {
        if matches!(resolution, Resolution::Pending | Resolution::Failed(ResolveError::Unknown))
            && let Resolution::Pending =
                services.pins.resolve_peer(services.context, recipient, Some(hint))
        {
            resolution = Resolution::Pending;
        }
    }
    resolution
}

/// Returns the content of a copy, without its token and its body.
pub(super) fn build_content(
    services: &Services,
    stream: &Stream,
    (agent, id): OutboxKey,
    message: &PendingMessage,
) -> MessageContent {
    let predecessor = stream.get_previous(id, message);
    let previous = predecessor.and_then(|id| services.store().get(&PENDING, &(agent, id)));
    MessageContent {
        sender_fence: services.get_fence(agent),
        recipient_sequence_number: message.recipient_sequence_number.unwrap_or_default(),
        predecessor,
        expiry_chain: previous.map(|previous| previous.successor_chain).unwrap_or_default(),
        send: message.send,
        queue: message.queue.clone(),
        chain: services.identity.keys.get_chain(agent).cloned(),
        task: message.task,
        ..MessageContent::default()
    }
}

/// Returns the identity of a retry that version 0.1 or 0.2 accepted, which may repeat a lost send.
fn derive_retry_identity(message: &PendingMessage, sender_fence: u32) -> SendIdentity {
    // Version 0.1 stored no such time. The earliest possible one overlaps every send that this may repeat.
    let accepted_at = message.created_at.unwrap_or(message.expires_at - MAX_MESSAGE_TTL);
    let lifetime = message.expires_at.duration_since(accepted_at);
    SendIdentity {
        id: derive_legacy_send_id(message.expires_at),
        digest: None,
        accepted_at,
        accepted_at_run_time: message.run_time_expiry - lifetime,
        lifetime_ms: lifetime.as_millis() as u64,
        sender_fence,
        may_repeat_lost_send: true,
        request_send_id: None,
        order: None,
    }
}

fn fix_task_sequence_numbers(
    services: &mut Services,
    key: OutboxKey,
    message: &mut PendingMessage,
    requester_sequence_number: u32,
    worker_sequence_number: u32,
) {
    if let Some(TaskPart::Request { deadline, .. }) = message.task
        && let Some(task_key) = message.compute_task_key(key)
    {
        message.task =
            Some(TaskPart::Request { deadline, requester_sequence_number, worker_sequence_number });
        services.tasks.set_peer_sequence_number(services.context, task_key, worker_sequence_number);
    }
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::Timestamp;

    use super::*;

    #[test]
    fn migrated_retry_is_accepted_no_later_than_its_call() {
        let called_at = Timestamp(0) + 2 * MAX_MESSAGE_TTL;
        for ttl in [MAX_MESSAGE_TTL / 1000, MAX_MESSAGE_TTL] {
            for created_at in [None, Some(called_at)] {
                let message = PendingMessage {
                    created_at,
                    ..PendingMessage::build_migrated(called_at + ttl)
                };
                let send = derive_retry_identity(&message, 1);
                assert!(send.may_repeat_lost_send && send.accepted_at <= called_at);
                assert_eq!(send.compute_expiry(), message.expires_at);
            }
        }
    }
}
