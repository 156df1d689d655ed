//! The durable outbox, which owns each sent message until it is `delivered` or `failed`.
//!
//! Hubs may lose any copy, so only the recipient's receipt or the message's expiry finishes it.
//! The recipient discards duplicates, so a resend is always safe.

mod accounts;
mod answers;
mod backup_bounds;
mod cancellation;
mod clock_correction;
mod congestion;
mod credit;
mod endorsements;
mod expiration;
mod failures;
mod inspection;
mod logged_facts;
pub(super) mod marker_quota;
pub(crate) mod migrations;
mod outcomes;
mod pacing;
mod prepared_send;
mod resealing;
mod resend;
mod send_records;
mod stored_outcome;
mod stream;
mod submit;
mod tables;
mod task_output;
mod transmit;
mod withdrawals;

use std::collections::VecDeque;

use zoweave_client::types::{EventData, MessageKey, Outcome};
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::content::RecipientTimes;
use zoweave_protocol::{AgentId, Failure, FailureReason, HubId, Instant, MessageId};
use zoweave_runtime::scheduling::{RoundTripEstimator, Waiters};
use zoweave_runtime::{RequestId, Store, Timers};

use self::accounts::{PendingAccounts, build_outcome_account};
use self::clock_correction::ClockCorrection;
use self::congestion::CongestionControl;
use self::endorsements::Endorsements;
pub(super) use self::expiration::is_id_reused_after;
use self::expiration::{EXPIRED, MessageRecord};
use self::failures::{FailureScan, UnconfirmedFailure};
use self::logged_facts::FactReports;
pub(super) use self::logged_facts::{FactKey, may_have_opened_task, read_logged_facts};
use self::outcomes::{HeldQueries, OutcomeWaiter};
use self::pacing::Pacing;
pub use self::prepared_send::PreparedSend;
use self::resealing::Resealing;
use self::send_records::SendRecords;
use self::stream::{StreamKey, Streams};
pub(super) use self::submit::{Submission, create_message_id};
pub(super) use self::tables::OutboxKey;
use self::tables::{
    BODIES, EXPIRY, EXPIRY_CUTOFFS, ExpiryCutoff, FINISHED, FinishedMessage, PENDING,
    PendingMessage, QUEUE_TAG_SECRET, RETENTION_SCAN, RUN_TIME_EXPIRY,
};
pub(super) use self::task_output::find_unread_task;
use self::withdrawals::Withdrawals;
use super::expiry::ExpiryIndex;
use super::files::BodyKey;
use super::paged_scan::PagedScan;
use super::retention_scan::RetentionScan;
use super::services::Services;
use super::transport::Transmitter;
use super::usage::Usage;
use crate::command::OutboxCommand;

pub(super) struct Outbox {
    streams: Streams,
    accounts: PendingAccounts,
    congestion: CongestionControl,
    pacing: Pacing,
    /// Messages at lower positions were created by an earlier process.
    first_own_position: u64,
    /// Replaces it for an agent whose messages a clone of this process may have transmitted.
    first_private_positions: HashMap<AgentId, u64>,
    next_position: u64,
    /// At least the [`SendOrder::timestamp`](zoweave_protocol::send_identity::SendOrder) of each pending message.
    last_timestamp: u64,
    has_recorded_start: bool,
    is_stopping: bool,
    expiry: ExpiryIndex<OutboxKey>,
    run_time_expiry: ExpiryIndex<OutboxKey>,
    retention_scan: RetentionScan<OutboxKey, FinishedMessage>,
    cutoffs: Vec<ExpiryCutoff>,
    /// Set while the scan of `expiry` is behind.
    next_gap_at: Option<Instant>,
    clock_correction: ClockCorrection,
    waiters: Waiters<OutboxKey, OutcomeWaiter>,
    /// The streams that refused a message in this step, with the reason.
    refusing_streams: HashMap<StreamKey, String>,
    failure_scans: VecDeque<FailureScan>,
    unconfirmed_failures: HashMap<AgentId, VecDeque<UnconfirmedFailure>>,
    fact_reports: FactReports,
    withdrawals: Withdrawals,
    send_records: SendRecords,
    endorsements: Endorsements,
    held_queries: HeldQueries,
    cancel_requests: Vec<(RequestId, MessageKey)>,
    /// The messages whose failure awaits a confirmation, and which must not be transmitted.
    canceled_messages: HashSet<OutboxKey>,
    /// When a delayed stream transmits again, or any other checks its progress.
    stream_timers: Timers<StreamKey>,
    /// How long the node's streams wait for their next receipt.
    receipt_time: RoundTripEstimator,
    resealing: Resealing,
    queue_tag_secret: Option<[u8; 32]>,
    /// The hubs whose restart was reported in this step.
    restarted_hubs: HashSet<HubId>,
}

impl Outbox {
    pub fn load(store: &Store, now: Instant) -> Self {
        let endorsements = Endorsements::load(store);
        let (mut streams, mut accounts) = (Streams::default(), PendingAccounts::default());
        let mut clock_correction = ClockCorrection::default();
        let cutoffs = store.get(&EXPIRY_CUTOFFS, &()).unwrap_or_default();
        let mut next_position = cutoffs.last().map_or(1, |cutoff| cutoff.end_position);
        let (mut rank_ranges, mut last_timestamp) = (HashMap::default(), 0);
        let mut scan = PagedScan::new(..);
        while let Some(rows) = scan.read_page(store, &PENDING) {
            for ((agent, id), message) in rows {
                let key = message.build_stream_key(agent);
                let stream = streams.get_or_create(&key);
                let rank = message.get_rank();
                let (first, last) = rank_ranges.entry(key).or_insert((rank, rank));
                if rank <= *first {
                    (*first, stream.head) = (rank, Some(id));
                    stream.head_created_at = message.created_at;
                    stream.rewind();
                }
                if rank >= *last {
                    (*last, stream.tail) = (rank, Some(id));
                }
                stream.has_inserted_message |= endorsements.get_body_hash(&message).is_some();
                stream.register_message(&message);
                accounts.add_message(message.recipient, message.size_bytes);
                clock_correction.record_reading(message.expiry());
                next_position = next_position.max(message.position + 1);
                last_timestamp = last_timestamp.max(message.get_timestamp());
            }
        }
        let load_index =
            |table| ExpiryIndex::load(store, table, (AgentId::MIN, MessageId::MIN)).with_urgency();
        let mut outbox = Self {
            streams,
            accounts,
            congestion: CongestionControl::default(),
            pacing: Pacing::default(),
            first_own_position: next_position,
            first_private_positions: HashMap::default(),
            next_position,
            last_timestamp,
            has_recorded_start: false,
            is_stopping: false,
            expiry: load_index(&EXPIRY),
            run_time_expiry: load_index(&RUN_TIME_EXPIRY),
            retention_scan: RetentionScan::load(
                store,
                &FINISHED,
                &RETENTION_SCAN,
                build_outcome_account(),
            ),
            cutoffs,
            next_gap_at: None,
            clock_correction,
            waiters: Waiters::default(),
            refusing_streams: HashMap::default(),
            failure_scans: VecDeque::new(),
            unconfirmed_failures: HashMap::default(),
            fact_reports: FactReports::default(),
            withdrawals: Withdrawals::default(),
            send_records: SendRecords::default(),
            endorsements,
            held_queries: HeldQueries::new(now),
            cancel_requests: Vec::new(),
            canceled_messages: HashSet::default(),
            stream_timers: Timers::new(),
            receipt_time: RoundTripEstimator::default(),
            resealing: Resealing::default(),
            queue_tag_secret: store.get(&QUEUE_TAG_SECRET, &()),
            restarted_hubs: HashSet::default(),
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
            OutboxCommand::Send(items) => {
                let reply = self.send_messages(services, items).into();
                return self.reply_to_send(services.context, request, reply);
            }
            OutboxCommand::Get(key) => self.describe_message(services, transmitter, key).into(),
            OutboxCommand::ListMessages(query) => {
                self.list_messages(services, transmitter, &query).into()
            }
            OutboxCommand::ListStreams(query) => {
                self.list_streams(services, transmitter, &query).into()
            }
            OutboxCommand::Cancel(key) => return self.cancel_requests.push((request, key)),
            OutboxCommand::WaitForOutcomes(query) => {
                return self.wait_for_outcomes(services, request, query);
            }
        };
        services.context.io.reply(request, reply);
    }

    pub fn cancel_command(&mut self, request: RequestId) {
        self.waiters.remove(request);
        self.held_queries.remove_query(request);
    }

    pub fn flush(&mut self, services: &mut Services, transmitter: &mut Transmitter) {
        self.record_start(services);
        self.refusing_streams.clear();
        self.handle_clock_step(services);
        self.refresh_run_time(services);
        self.continue_failure_scans(services);
        self.expire_messages(services);
        self.adopt_imported_pages(services);
        self.resume_held_queries(services);
        self.answer_due_waiters(services);
        self.cancel_requested_messages(services, transmitter);
        self.flush_withdrawals(services, transmitter);
        self.start_due_resends(services);
        self.transmit_scheduled(services, transmitter);
        self.report_due_records(services);
        let is_awaited = |hub| self.streams.is_awaited(None) || self.streams.count_waiting(hub) > 0;
        self.pacing.flush(services.context.io, self.is_stopping, is_awaited);
    }

    pub fn has_messages_from(&self, agent: AgentId) -> bool {
        let has_messages = |key| self.streams.get(key).is_some_and(|stream| stream.tail.is_some());
        self.streams.list_from_agent(agent).iter().any(has_messages)
    }

    pub fn remove_agent(&mut self, store: &mut Store, agent: AgentId) {
        self.first_private_positions.swap_remove(&agent);
        self.unconfirmed_failures.swap_remove(&agent);
        self.resealing.remove_agent(agent);
        self.withdrawals.remove_agent(agent);
        self.fact_reports.remove_agent(store, agent);
        marker_quota::delete_counts(store, agent);
        backup_bounds::delete_bound(store, agent);
        store.delete(&tables::RECOVERIES, &agent);
    }

    pub fn usage(&self) -> Usage {
        self.accounts.total
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.expiry.next_timeout(),
            self.run_time_expiry.next_timeout(),
            self.retention_scan.next_timeout(),
            self.waiters.next_deadline(),
            self.held_queries.next_timeout(),
            self.send_records.next_tick_at,
            self.stream_timers.next(),
            self.pacing.next_timeout(),
            self.resealing.timers.next(),
        ];
        timeouts.into_iter().flatten().min()
    }

    fn finish_message(
        &mut self,
        services: &mut Services,
        key: OutboxKey,
        message: &PendingMessage,
        result: Result<(), Failure>,
    ) {
        if let Some(failure) = self.record_outcome(services, key, message, result, None) {
            report_failure_to_task(services, key, message, failure);
        }
    }

    /// Finishes a message without changing its task, and returns its failure.
    fn record_outcome(
        &mut self,
        services: &mut Services,
        key: OutboxKey,
        message: &PendingMessage,
        result: Result<(), Failure>,
        times: Option<RecipientTimes>,
    ) -> Option<Failure> {
        let (agent, id) = key;
        let stream_key = message.build_stream_key(agent);
        let stream = self.streams.get_mut(&stream_key)?;
        // Later copies name a message of which the recipient gets no copy. A successor whose own
        // failure is unconfirmed causes this rewind later.
        let must_rewind = message.recipient_sequence_number.is_none()
            && stream.has_passed(message)
            && message.next.is_some_and(|next| !self.canceled_messages.contains(&(agent, next)));
        if must_rewind {
            stream.rewind_to(id, message);
        }
        let was_head = stream.head == Some(id);
        stream.remove(services.store_mut(), key, message);
        if was_head {
            let timestamp = stream.head.map_or(u64::MAX, |_| message.get_timestamp());
            self.send_records.delete_pages(services, agent, &mut stream.records, timestamp);
        }
        let is_reported_lost = self.endorsements.is_reported_lost(message);
        self.endorsements.remove_message(services.store_mut(), message);
        if stream.head.is_none() {
            self.streams.remove(&stream_key);
            self.stream_timers.cancel(&stream_key);
        } else if must_rewind {
            self.streams.schedule(&stream_key);
        }
        self.canceled_messages.swap_remove(&key);
        self.accounts.remove_message(message.recipient, message.size_bytes);
        let now = services.now();
        self.congestion.finish_message(
            now.monotonic,
            &stream_key.to_queue_key(),
            message.size_bytes,
        );

        let result = if self.is_cut_off(message) { Err(EXPIRED) } else { result };
        let finished =
            FinishedMessage { times, ..message.to_finished(key, result, services.expiry_time()) };
        if let Some(created_at) =
            message.created_at.filter(|_| result.is_ok() && message.task.is_none())
        {
            services
                .context
                .counters
                .delivery_latency
                .record_duration(now.wall.duration_since(created_at));
        }
        services.store_mut().charge_account(&build_outcome_account(), 0);
        services.store_mut().delete(&BODIES, &message.position);
        services
            .files
            .remove_reference(services.context, BodyKey::Outbox { position: message.position });
        services.store_mut().put(&FINISHED, &key, &finished);
        if self.retention_scan.try_add_record(services.context, finished.retained_until) {
            self.expiry.remove(services.store_mut(), message.deadline().wall, key);
        }
        if is_reported_lost {
            expiration::delete_outcome(services.store_mut(), key, &finished);
        }

        if let Some(name) = services.get_agent_name(agent) {
            let mut outcome = MessageRecord::Finished(finished).to_outcome(name, id);
            if is_reported_lost {
                outcome = Outcome::sender_restored(outcome.key());
            }
            self.notify_waiters(services.context, key, &outcome);
            services.context.publish(EventData::Outcome(outcome));
        }
        result.err()
    }
}

/// Returns the reason for which this node ended the message's task, if it did.
fn get_task_failure(
    services: &Services,
    key: OutboxKey,
    message: &PendingMessage,
) -> Option<FailureReason> {
    services
        .tasks
        .get_failure_reason(services.store(), message.find_current_task(services.store(), key)?)
}

fn report_failure_to_task(
    services: &mut Services,
    key: OutboxKey,
    message: &PendingMessage,
    failure: Failure,
) {
    if let Some((task_key, part)) =
        message.find_current_task(services.store(), key).zip(message.task)
    {
        services.tasks.handle_send_failure(services.context, task_key, part, failure.reason);
    }
}
