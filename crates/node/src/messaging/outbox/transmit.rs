//! Turns pending messages into transmissions. Streams take turns, so a backlog delays no other.
//!
//! The first transmission fixes the recipient's sequence number, in the commit that precedes it.
//! A recipient that was restored after processing any copy has a fence above that number, and
//! every further copy has the `redelivered` flag, so the recipient does not process it again.

use zoweave_protocol::content::{MessageContent, TaskPart};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::Lane;
use zoweave_protocol::{AgentId, FailureReason, codec};

use super::stream::StreamKey;
use super::tables::{BODIES, OutboxKey, PENDING, PendingMessage, RECOVERIES};
use super::{Outbox, get_task_failure};
use crate::identity::Agent;
use crate::messaging::services::Services;
use crate::messaging::transport::{Transmission, Transmitter};
use crate::pins::{Peer, Resolution, ResolveError};

/// How many messages a stream transmits before the next stream's turn.
const MAX_MESSAGES_PER_TURN: usize = 32;
/// Keeps a step short when messages fail instead of filling the transmitter's batch.
const MAX_MESSAGES_PER_FLUSH: usize = 4096;

/// Which copies may have been transmitted before the present one.
#[derive(Clone, Copy, PartialEq, Eq)]
enum EarlierCopies {
    None,
    /// By this process, an earlier one or a clone.
    OfStoredMessage,
    /// The message is a retry, and a restore may have erased its first call.
    OfLostSend,
}

impl Outbox {
    pub fn record_recovery(&mut self, services: &mut Services, agent: AgentId) {
        // A clone that has attached and stopped causes the same verdict as a restore.
        self.record_possible_clone(agent);
        let now = services.now().wall;
        services.store_mut().put(&RECOVERIES, &agent, &now);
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
    pub fn may_have_lost_sends(&self, services: &Services, agent: AgentId) -> bool {
        let message_ttl = services.context.config.settings.message_ttl;
        let is_recent = |recovered_at| services.now().wall < recovered_at + message_ttl;
        services.identity.get_agent(agent).is_some_and(Agent::has_recovered_since_start)
            || services.store().get(&RECOVERIES, &agent).is_some_and(is_recent)
    }

    pub(super) fn transmit_scheduled(
        &mut self,
        services: &mut Services,
        transmitter: &mut Transmitter,
    ) {
        for lane in Lane::TRANSFER_LANES {
            let mut message_count = 0;
            while message_count < MAX_MESSAGES_PER_FLUSH
                && transmitter.has_capacity(lane)
                && let Some(key) = self.streams.pop_scheduled(lane)
            {
                message_count += self.run_turn(services, transmitter, &key, lane);
            }
            let since = self.saturated_since[lane].unwrap_or(services.now().monotonic);
            self.saturated_since[lane] = (self.streams.count_scheduled(lane) > 0).then_some(since);
        }
    }

    /// Returns how many messages the stream transmitted or failed. A stream that must wait for an
    /// attach or a lookup is scheduled again by that event.
    fn run_turn(
        &mut self,
        services: &mut Services,
        transmitter: &mut Transmitter,
        stream_key: &StreamKey,
        lane: Lane,
    ) -> usize {
        let StreamKey { agent, recipient, .. } = *stream_key;
        let stream = self.streams.get_mut(stream_key);
        let Some(stream) = stream.filter(|stream| !stream.is_delayed) else { return 0 };
        if stream.progressed_at.is_none() {
            stream.waiting_since.get_or_insert(services.now().monotonic);
        }
        // The lookup does not wait for the attach.
        let resolution = services.pins.resolve_peer(services.context, recipient, stream.hub);
        if !services.is_active(agent) {
            services.identity.prioritize_attach(agent);
            return 0;
        }
        let peer = match resolution {
            Resolution::Pending => return 0,
            Resolution::Ready(peer) => Ok(peer),
            Resolution::Failed(ResolveError::Duplicitous) => Err(FailureReason::Duplicitous),
            Resolution::Failed(ResolveError::Retired) => Err(FailureReason::Retired),
            Resolution::Failed(ResolveError::Unknown) => Err(FailureReason::UnknownRecipient),
        };
        let mut message_count = 0;
        while message_count < MAX_MESSAGES_PER_TURN && transmitter.has_capacity(lane) {
            let Some(stream) = self.streams.get_mut(stream_key) else { return message_count };
            let Some((id, message)) = stream.peek_next(services.store(), agent) else {
                return message_count;
            };
            let key = (agent, id);
            let next_lane = transmitter
                .select_lane(message.build_envelope_key(key), message.size_bytes as usize);
            if next_lane != lane {
                self.streams.schedule_on_lane(stream_key, next_lane);
                return message_count;
            }
            stream.pass_message(id, &message);
            message_count += 1;
            match get_task_failure(services, key, &message).map_or(peer, Err) {
                Err(reason) => self.schedule_failure(services, key, &message, reason),
                Ok(_)
                    if message.deadline() <= services.steady_time()
                        || self.is_cut_off(&message) =>
                {
                    self.fail_message(services, key, &message, FailureReason::Expired);
                }
                // Hubs would refuse it. A receipt can still arrive within the grace period.
                Ok(_) if message.expires_at <= services.steady_time() => {}
                Ok(peer) => self.transmit_message(services, transmitter, key, message, peer, lane),
            }
        }
        self.streams.schedule_on_lane(stream_key, lane);
        message_count
    }

    fn classify_earlier_copies(
        &self,
        services: &Services,
        agent: AgentId,
        message: &PendingMessage,
    ) -> EarlierCopies {
        // A recovery ends all tasks, so no restore has erased a call that updated an open task.
        let is_task_update = message.task.is_some_and(|part| part.is_update());
        if message.is_retry && !is_task_update && self.may_have_lost_sends(services, agent) {
            EarlierCopies::OfLostSend
        } else if message.recipient_sequence_number.is_none() && self.is_private(agent, message) {
            EarlierCopies::None
        } else {
            EarlierCopies::OfStoredMessage
        }
    }

    fn transmit_message(
        &mut self,
        services: &mut Services,
        transmitter: &mut Transmitter,
        key: OutboxKey,
        mut message: PendingMessage,
        peer: Peer,
        lane: Lane,
    ) {
        let (agent, id) = key;
        let earlier_copies = self.classify_earlier_copies(services, agent, &message);
        let stream_key = message.build_stream_key(agent);
        let (Some(stream), Some(attached), Some(body)) = (
            self.streams.get_mut(&stream_key),
            services.identity.get_attached(agent),
            services.store().get(&BODIES, &message.position),
        ) else {
            return;
        };
        let (link, sender_fence) = (attached.link, attached.fence);
        let (own_number, peer_number) = (attached.tip.sequence_number, peer.tip.sequence_number);
        stream.notice_issued_at.get_or_insert(attached.notice.issued_at());

        if message.recipient_sequence_number.is_none() {
            message.recipient_sequence_number = Some(match earlier_copies {
                EarlierCopies::None => peer_number,
                EarlierCopies::OfStoredMessage => message.min_recipient_sequence_number,
                EarlierCopies::OfLostSend => 0,
            });
            fix_task_sequence_numbers(services, key, &mut message, own_number, peer_number);
            services.store_mut().put(&PENDING, &key, &message);
        }
        let recipient_sequence_number = message
            .recipient_sequence_number
            .filter(|_| !mutation::is_removed(Rule::RecipientSequenceNumberIsFixed))
            .unwrap_or(peer_number);
        let envelope_key = message.build_envelope_key(key);
        let content = MessageContent {
            sender_fence,
            recipient_sequence_number,
            predecessor: stream.get_previous(id, &message),
            queue: message.queue,
            task: message.task,
            body,
        };
        let transmission = Transmission {
            link,
            lane,
            key: envelope_key,
            peer,
            expires_at: message.expires_at,
            redelivered: earlier_copies != EarlierCopies::None,
            content: codec::SplitEncoding::new(&content, &content.body.payload.bytes),
            receipt: None,
        };
        stream.hub = Some(peer.home);
        let transfer = transmitter.queue_transmission(services, transmission);
        if stream.progressed_at.is_none() {
            let now = services.now().monotonic;
            (stream.progressed_at, stream.first_transfer) = (Some(now), Some(transfer));
            self.start_resend_timer(now, stream_key);
        }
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
