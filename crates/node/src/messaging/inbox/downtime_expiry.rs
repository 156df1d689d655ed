//! Expires the messages of an earlier process on time. Their entries in the expiry index are in run
//! time, and so are late by the node's downtime.

use std::ops::Bound;
use std::time::Duration;

use zoweave_protocol::settings::MAX_MESSAGE_TTL;
use zoweave_protocol::{Instant, Timestamp};
use zoweave_runtime::scheduling::{Cost, Job};

use super::Inbox;
use super::tables::{InboxKey, InboxMessage, UNFINISHED};
use crate::messaging::services::Services;

const JOB: Job = Job("inbox downtime expiry");
const PAGE_ROW_COUNT: usize = 64;
/// A scan indexes the messages that expire within this time again, which bounds the rate of scans.
const SCAN_HORIZON: Duration = Duration::from_mins(10);

#[derive(Default)]
pub(super) struct DowntimeExpiry {
    /// The loaded messages have lower body numbers.
    end_body_number: u64,
    /// The earliest expiry of a loaded message that no scan has indexed.
    next_expiry: Option<Timestamp>,
    /// Where the running scan continues, and the expiries that it indexes.
    scan: Option<(Bound<InboxKey>, Timestamp, Timestamp)>,
    next_scan_at: Option<Instant>,
}

impl DowntimeExpiry {
    pub fn add_message(&mut self, message: &InboxMessage) {
        self.end_body_number = self.end_body_number.max(message.body_number + 1);
        self.next_expiry = self.next_expiry.into_iter().chain([message.copy.expires_at]).min();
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
            .filter(|_| message.body_number < self.end_body_number)
            .map(|(arrival, hub_time)| hub_time.min(clock.steady_time()).duration_since(arrival));
        let latest_arrival = clock.run_time() - wall_age.unwrap_or_default();
        Some(message.arrival_run_time.into_iter().fold(latest_arrival, Ord::min) + timeout)
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.next_scan_at
    }
}

impl Inbox {
    pub(super) fn reindex_loaded_messages(&mut self, services: &mut Services) {
        let (state, io) = (&mut self.downtime_expiry, &mut *services.context.io);
        if self.accounts.total.message_count == 0 {
            *state = DowntimeExpiry::default();
        }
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
                    self.expiry.insert_urgent(&mut io.store, run_time, key);
                }
            }
        }
        state.next_scan_at =
            state.next_expiry.map(|time| io.now.monotonic + time.duration_since(now));
    }
}
