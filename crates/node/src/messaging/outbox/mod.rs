//! The durable outbox, which owns each sent message until it is `delivered` or `failed`.
//!
//! Hubs may lose any copy, so only the recipient's receipt or the message's expiry finishes it.
//! The recipient discards duplicates, so a resend is always safe.

mod answers;
mod congestion;
mod failures;
mod outcomes;
mod resend;
mod stream;
mod submit;
mod tables;
mod transmit;

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_client::types::{EventData, Outcome};
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::lane::{Lane, PerLane};
use zoweave_protocol::{AgentId, Failure, FailureReason, HubId, Instant, MessageId};
use zoweave_runtime::token_bucket::TokenBucket;
use zoweave_runtime::{RequestId, Store, Timers};

use self::congestion::CongestionControl;
use self::failures::UnconfirmedFailure;
use self::outcomes::OutcomeWaiters;
use self::stream::{StreamKey, Streams};
pub(super) use self::submit::{Submission, create_message_id};
pub(super) use self::tables::OutboxKey;
use self::tables::{BODIES, EXPIRY, FINISHED, FinishedMessage, PENDING, PendingMessage};
use super::expiry::ExpiryIndex;
use super::paged_scan::PagedScan;
use super::services::Services;
use super::transport::Transmitter;
use super::usage::Usage;
use crate::command::OutboxCommand;

/// How long after `expires_at` a receipt is still awaited. The promised bound is 2 s.
const EXPIRY_GRACE_PERIOD: Duration = Duration::from_millis(500);
/// An outcome stays readable until the message expires, and at least this long.
const MIN_OUTCOME_RETENTION: Duration = Duration::from_mins(10);

pub(super) struct Outbox {
    streams: Streams,
    usage: Usage,
    congestion: CongestionControl,
    /// Messages at lower positions were created by an earlier process.
    first_own_position: u64,
    /// Replaces it for an agent whose messages a clone of this process may have transmitted.
    first_private_positions: HashMap<AgentId, u64>,
    next_position: u64,
    expiry: ExpiryIndex<OutboxKey>,
    waiters: OutcomeWaiters,
    unconfirmed_failures: HashMap<AgentId, VecDeque<UnconfirmedFailure>>,
    /// When each stream that awaits receipts checks its progress.
    resend_timers: Timers<StreamKey>,
    /// When each delayed stream transmits again.
    delay_timers: Timers<StreamKey>,
    /// Limits the rate at which those timers fire.
    resend_bucket: TokenBucket,
    /// Until then, the backlog of an outage explains a late receipt.
    backlog_until: Instant,
    /// The hubs whose restart was reported in this step.
    restarted_hubs: HashSet<HubId>,
    /// Since when every flush has left a stream waiting for the lane's window.
    saturated_since: PerLane<Option<Instant>>,
}

impl Outbox {
    pub fn load(store: &Store) -> Self {
        let (mut streams, mut usage, mut next_position) = (Streams::default(), Usage::default(), 1);
        let mut position_ranges = HashMap::default();
        let mut scan = PagedScan::new(..);
        while let Some(rows) = scan.read_page(store, &PENDING) {
            for ((agent, id), message) in rows {
                let key = message.build_stream_key(agent);
                let stream = streams.get_or_create(&key);
                let (first, last) = position_ranges.entry(key).or_insert((u64::MAX, 0));
                if message.position < *first {
                    (*first, stream.head) = (message.position, Some(id));
                    stream.rewind();
                }
                if message.position > *last {
                    (*last, stream.tail) = (message.position, Some(id));
                }
                stream.register_message(&message);
                usage.add_message(message.size_bytes);
                next_position = next_position.max(message.position + 1);
            }
        }
        let mut outbox = Self {
            streams,
            usage,
            congestion: CongestionControl::default(),
            first_own_position: next_position,
            first_private_positions: HashMap::default(),
            next_position,
            expiry: ExpiryIndex::load(store, &EXPIRY, (AgentId::MIN, MessageId::MIN)),
            waiters: OutcomeWaiters::default(),
            unconfirmed_failures: HashMap::default(),
            resend_timers: Timers::new(),
            delay_timers: Timers::new(),
            backlog_until: Instant::default(),
            resend_bucket: TokenBucket::default(),
            restarted_hubs: HashSet::default(),
            saturated_since: PerLane::default(),
        };
        outbox.schedule_all();
        outbox
    }

    pub fn handle_command(
        &mut self,
        services: &mut Services,
        transmitter: &Transmitter,
        request: RequestId,
        command: OutboxCommand,
    ) {
        let reply = match command {
            OutboxCommand::Send(items) => self.send_messages(services, items).into(),
            OutboxCommand::Get(key) => self.describe_message(services, transmitter, key).into(),
            OutboxCommand::WaitForOutcomes(query) => {
                return self.wait_for_outcomes(services, request, query);
            }
        };
        services.context.io.reply(request, reply);
    }

    pub fn cancel_command(&mut self, request: RequestId) {
        self.waiters.remove(request);
    }

    pub fn flush(&mut self, services: &mut Services, transmitter: &mut Transmitter) {
        let now = services.now();
        for key in self.expiry.pop_due(services.store_mut(), now) {
            self.handle_expiry(services, key);
        }
        self.waiters.answer_timed_out(services.context);
        self.start_due_resends(now.monotonic, transmitter);
        self.transmit_scheduled(services, transmitter);
    }

    pub fn usage(&self) -> Usage {
        self.usage
    }

    pub fn can_transmit(&self, transmitter: &Transmitter) -> bool {
        (Lane::TRANSFER_LANES.into_iter())
            .any(|lane| self.streams.count_scheduled(lane) > 0 && transmitter.has_capacity(lane))
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.expiry.next_timeout(),
            self.waiters.next_timeout(),
            self.delay_timers.next(),
            self.next_resend_time(),
        ];
        timeouts.into_iter().flatten().min()
    }

    pub fn fail_all_messages(
        &mut self,
        services: &mut Services,
        agent: AgentId,
        reason: FailureReason,
    ) {
        self.fail_matching_messages(services, agent, |_, _, _| Some(reason));
    }

    pub fn fail_messages_of_failed_tasks(&mut self, services: &mut Services, agent: AgentId) {
        self.fail_matching_messages(services, agent, get_task_failure);
    }

    fn fail_matching_messages(
        &mut self,
        services: &mut Services,
        agent: AgentId,
        get_reason: impl Fn(&Services, OutboxKey, &PendingMessage) -> Option<FailureReason>,
    ) {
        let mut scan = PagedScan::new((agent, MessageId::MIN)..=(agent, MessageId::MAX));
        while let Some(rows) = scan.read_page(services.store(), &PENDING) {
            for (key, message) in rows {
                // The row is read again, since finishing a neighbor changes it.
                if let Some(reason) = get_reason(services, key, &message)
                    && let Some(message) = services.store().get(&PENDING, &key)
                {
                    self.fail_message(services, key, &message, reason);
                }
            }
        }
    }

    /// Returns a message that is still pending. It first fails an overdue one, so that no caller
    /// sees `pending` past the bound while the expiry index works through a backlog.
    fn get_unexpired(&mut self, services: &mut Services, key: OutboxKey) -> Option<PendingMessage> {
        let message = services.store().get(&PENDING, &key)?;
        if services.now().wall < message.expires_at + EXPIRY_GRACE_PERIOD {
            return Some(message);
        }
        self.fail_message(services, key, &message, FailureReason::Expired);
        None
    }

    fn handle_expiry(&mut self, services: &mut Services, key: OutboxKey) {
        let finished = services.store().get(&FINISHED, &key).or_else(|| {
            self.get_unexpired(services, key);
            services.store().get(&FINISHED, &key)
        });
        let Some(finished) = finished else { return };
        let retained_until = finished.finished_at + MIN_OUTCOME_RETENTION;
        if services.now().wall < retained_until {
            self.expiry.insert(services.store_mut(), retained_until, key);
        } else {
            services.store_mut().delete(&FINISHED, &key);
        }
    }

    fn finish_message(
        &mut self,
        services: &mut Services,
        key: OutboxKey,
        message: &PendingMessage,
        result: Result<(), Failure>,
    ) {
        let (agent, id) = key;
        let stream_key = message.build_stream_key(agent);
        let Some(stream) = self.streams.get_mut(&stream_key) else { return };
        stream.remove(services.store_mut(), key, message);
        if stream.head.is_none() {
            self.streams.remove(&stream_key);
            self.resend_timers.cancel(&stream_key);
            self.delay_timers.cancel(&stream_key);
        }
        self.usage.remove_message(message.size_bytes);
        let now = services.now();
        self.congestion.finish_message(now.monotonic, message.recipient, message.size_bytes);

        let task_key = message.compute_task_key(key);
        let finished = FinishedMessage {
            result,
            recipient: message.recipient,
            expires_at: message.expires_at,
            finished_at: now.wall,
            fingerprint: message.fingerprint,
            task: task_key.map(|(_, task)| task),
        };
        services.store_mut().delete(&BODIES, &message.position);
        services.store_mut().put(&FINISHED, &key, &finished);

        if let Some(name) = services.get_agent_name(agent) {
            let outcome = Outcome::from_result(name, id, result);
            self.waiters.record_outcome(services.context, key, &outcome);
            services.context.publish(EventData::Outcome(outcome));
        }
        if let (Some(task_key), Err(failure)) = (task_key, result) {
            services.tasks.fail_task(services.context, task_key, failure.reason);
        }
    }
}

/// Returns the reason for which this node ended the message's task, if it did.
fn get_task_failure(
    services: &Services,
    key: OutboxKey,
    message: &PendingMessage,
) -> Option<FailureReason> {
    services.tasks.get_failure_reason(services.store(), message.compute_task_key(key)?)
}
