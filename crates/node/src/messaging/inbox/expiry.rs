//! When each message and each deduplication record is checked for its expiry.
//!
//! The index is in run time, so the entries of an earlier process are late by the node's downtime.
//! A scan indexes those messages again.

use std::ops::Bound;
use std::time::Duration;

use zoweave_protocol::settings::MAX_MESSAGE_TTL;
use zoweave_protocol::{AgentId, Instant, Timestamp};
use zoweave_runtime::Store;
use zoweave_runtime::scheduling::{Cost, Job};

use super::backlog::build_finished_root;
use super::tables::{
    EXPIRY, FINISHED, FinishedMessage, InboxKey, InboxMessage, RETENTION_SCAN, UNFINISHED,
};
use crate::messaging::expiry::{ExpiryIndex, ExpiryTime};
use crate::messaging::retention_scan::RetentionScan;
use crate::messaging::services::Services;

const JOB: Job = Job("inbox downtime expiry");
const PAGE_ROW_COUNT: usize = 64;
/// A scan indexes the messages that expire within this time again, which bounds the rate of scans.
const SCAN_HORIZON: Duration = Duration::from_mins(10);

/// An agent's entries within this period get one time. They then sort by agent and sender, whose
/// identifiers the store's prefix compression omits.
const SHARED_CHECK_PERIOD_MS: u64 = 1 << 16;
/// Shorter entries take little space in total, and are not worth a second check.
const MIN_SHARED_CHECK_DELAY: Duration = Duration::from_hours(1);

pub(super) struct MessageExpiry {
    index: ExpiryIndex<InboxKey>,
    downtime: DowntimeExpiry,
    pub retention_scan: RetentionScan<InboxKey, FinishedMessage>,
}

#[derive(Default)]
struct DowntimeExpiry {
    /// The loaded messages have lower body numbers.
    end_body_number: u64,
    /// The earliest expiry of a loaded message that no scan has indexed.
    next_expiry: Option<Timestamp>,
    /// Where the running scan continues, and the expiries that it indexes.
    scan: Option<(Bound<InboxKey>, Timestamp, Timestamp)>,
    next_scan_at: Option<Instant>,
}

impl MessageExpiry {
    pub fn load(store: &Store) -> Self {
        let index = ExpiryIndex::load(store, &EXPIRY, InboxKey::first_of(AgentId::MIN));
        let retention_scan =
            RetentionScan::load(store, &FINISHED, &RETENTION_SCAN, build_finished_root());
        Self { index: index.with_urgency(), downtime: DowntimeExpiry::default(), retention_scan }
    }

    pub fn add_loaded_message(&mut self, message: &InboxMessage) {
        self.downtime.add_message(message);
    }

    /// Checks the message as soon as the steady time reaches `time`. A distant check first comes up to
    /// [`SHARED_CHECK_PERIOD_MS`] early, and its owner repeats it.
    pub fn schedule_check(&mut self, services: &mut Services, time: Timestamp, key: InboxKey) {
        let clock = &services.context.io.clock;
        let run_time = round_check_time(clock.convert_to_run_time(time), clock.run_time(), key);
        self.index.insert_urgent(services.store_mut(), run_time, key);
    }

    /// Leaves a new record to the retention scan if there are many, and removes the check that was scheduled
    /// at its message's `arrival`. If the expiry has changed since, that entry stays and does no harm.
    pub fn handle_new_record(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        record: &FinishedMessage,
        arrival: ExpiryTime,
    ) {
        if self.retention_scan.try_add_record(services.context, record.retained_until) {
            let run_time = arrival.run_time + record.expires_at.duration_since(arrival.wall);
            // The steady time can be a millisecond behind the wall time.
            let mut times = (0..2).map(|delay_ms| {
                round_check_time(Timestamp(run_time.0 + delay_ms), arrival.run_time, key)
            });
            if let Some(time) = times.find(|time| services.store().contains(&EXPIRY, &(*time, key)))
            {
                self.index.remove(services.store_mut(), time, key);
            }
        }
    }

    /// Checks the message again at `run_time`, or with a later batch.
    pub fn repeat_check(&mut self, store: &mut Store, run_time: Timestamp, key: InboxKey) {
        self.index.insert(store, run_time, key);
    }

    /// Returns a batch of the messages whose check is due. Each flush must call it.
    pub fn pop_due(&mut self, services: &mut Services, is_backlog_empty: bool) -> Vec<InboxKey> {
        if is_backlog_empty {
            self.downtime = DowntimeExpiry::default();
            self.index.clear_urgency();
        }
        self.reindex_loaded_messages(services);
        self.index.pop_due_by_run_time(services.context.io)
    }

    /// Returns the run time at which the timeout of the request `message` has passed since its arrival.
    /// The node's downtime counts as far as both its own clock and its hub's show it.
    pub fn compute_request_deadline(
        &self,
        services: &Services,
        message: &InboxMessage,
    ) -> Option<Timestamp> {
        let clock = &services.context.io.clock;
        let timeout = Duration::from_millis(message.send.latest?.lifetime_ms).min(MAX_MESSAGE_TTL);
        let wall_age = (message.arrival_wall_time.zip(clock.get_reference_time()))
            .filter(|_| message.body_number < self.downtime.end_body_number)
            .map(|(arrival, hub_time)| hub_time.min(clock.steady_time()).duration_since(arrival));
        let latest_arrival = clock.run_time() - wall_age.unwrap_or_default();
        Some(message.arrival_run_time.into_iter().fold(latest_arrival, Ord::min) + timeout)
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.index.next_timeout(),
            self.downtime.next_scan_at,
            self.retention_scan.next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    fn reindex_loaded_messages(&mut self, services: &mut Services) {
        let (state, io) = (&mut self.downtime, &mut *services.context.io);

        let now = io.clock.steady_time();
        state.scan = state.scan.or_else(|| {
            let earliest = state.next_expiry.take_if(|time| *time <= now)?;
            Some((Bound::Unbounded, earliest, now + SCAN_HORIZON))
        });
        while let Some((start, earliest, latest)) = state.scan
            && io.budget.try_charge(JOB, Cost::of_rows(2 * PAGE_ROW_COUNT))
        {
            let rows = io.store.scan(&UNFINISHED, (start, Bound::Unbounded), PAGE_ROW_COUNT);
            let last_row = rows.get(PAGE_ROW_COUNT - 1);
            state.scan = last_row.map(|(key, _)| (Bound::Excluded(*key), earliest, latest));
            for (key, message) in rows {
                let expires_at = message.copy.expires_at;
                if message.body_number >= state.end_body_number || expires_at < earliest {
                    continue;
                }
                if expires_at > latest {
                    state.add_message(&message);
                } else {
                    let run_time = io.clock.convert_to_run_time(expires_at);
                    self.index.insert_urgent(&mut io.store, run_time, key);
                }
            }
        }
        state.next_scan_at =
            state.next_expiry.map(|time| io.now.monotonic + time.duration_since(now));
    }
}

fn round_check_time(mut run_time: Timestamp, now: Timestamp, key: InboxKey) -> Timestamp {
    if run_time >= now + MIN_SHARED_CHECK_DELAY {
        // Each agent has its own phase, so that the checks of all do not come at once.
        let phase = u64::from(u16::from_be_bytes([key.agent.0[0], key.agent.0[1]]));
        run_time.0 -= (run_time.0 + phase) % SHARED_CHECK_PERIOD_MS;
    }
    run_time
}

impl DowntimeExpiry {
    fn add_message(&mut self, message: &InboxMessage) {
        self.end_body_number = self.end_body_number.max(message.body_number + 1);
        self.next_expiry = self.next_expiry.into_iter().chain([message.copy.expires_at]).min();
    }
}
