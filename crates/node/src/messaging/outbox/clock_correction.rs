//! Corrects the times that the outbox stored while the node's clock was ahead.
//!
//! A stored time in the future means that the clock was ahead then, or that it is behind now. Only
//! the home hub's clock tells the two apart, so rows change only while the two clocks agree. A
//! corrected message keeps its lifetime, which then counts from the correction. One that this
//! process did not create fails instead.

use std::ops::Bound;

use zoweave_protocol::content::TaskPart;
use zoweave_protocol::settings::MAX_MESSAGE_TTL;
use zoweave_protocol::{AgentId, FailureReason, MessageId, Now, Timestamp};
use zoweave_runtime::Store;
use zoweave_runtime::scheduling::{Cost, Job};

use super::Outbox;
use super::tables::{EXPIRY, FINISHED, OutboxKey, PENDING, PendingMessage, RECOVERIES};
use crate::messaging::services::Services;

const CLOCK_CORRECTION: Job = Job("outbox clock correction");

pub(super) struct ClockCorrection {
    /// The hub's wall clock, and this node's monotonic clock when that reading arrived.
    hub_reading: Option<Now>,
    /// No stored reading of the wall clock is later, except in the rows after `cursor`.
    latest_reading: Timestamp,
    /// Where a correction continues in the expiry index.
    cursor: Option<(Timestamp, OutboxKey)>,
}

impl ClockCorrection {
    pub fn load(store: &Store) -> Self {
        let last_entry = store.scan_reverse(&EXPIRY, .., 1).pop();
        let recovery_times = store.scan(&RECOVERIES, .., usize::MAX).into_iter().map(|row| row.1);
        let readings =
            recovery_times.chain(last_entry.map(|((time, _), ())| time - MAX_MESSAGE_TTL));
        Self { hub_reading: None, latest_reading: readings.max().unwrap_or_default(), cursor: None }
    }

    pub fn record_reading(&mut self, time: Timestamp) {
        self.latest_reading = self.latest_reading.max(time);
    }
}

impl PendingMessage {
    /// The clock's reading at the creation, or a lower bound of it.
    pub(super) fn min_created_at(&self) -> Timestamp {
        self.created_at.unwrap_or(self.expires_at - MAX_MESSAGE_TTL)
    }
}

impl Outbox {
    pub fn record_hub_time(&mut self, now: Now, hub_time: Timestamp) {
        self.clock_correction.hub_reading = Some(Now { wall: hub_time, ..now });
    }

    pub(super) fn correct_stored_times(&mut self, services: &mut Services) {
        let (now, max_skew) = (services.now(), services.context.config.settings.max_clock_skew);
        let correction = &mut self.clock_correction;
        correction.record_reading(now.wall);
        let agrees_with_hub = correction.hub_reading.is_some_and(|hub| {
            now.wall.abs_diff(hub.wall + now.monotonic.duration_since(hub.monotonic)) <= max_skew
        });
        if !agrees_with_hub {
            return;
        }
        let latest_valid_time = now.wall + max_skew;
        if correction.latest_reading > latest_valid_time {
            let stored_time = std::mem::replace(&mut correction.latest_reading, now.wall);
            tracing::warn!(%stored_time, "the clock was ahead; correcting the outbox's times");
            correction.cursor = Some((now.wall, (AgentId::MIN, MessageId::MIN)));
            for (agent, recovered_at) in services.store().scan(&RECOVERIES, .., usize::MAX) {
                if recovered_at > latest_valid_time {
                    services.store_mut().put(&RECOVERIES, &agent, &latest_valid_time);
                }
            }
        }
        while let Some(cursor) = self.clock_correction.cursor
            && services.context.io.budget.try_charge(CLOCK_CORRECTION, Cost::of_rows(5))
        {
            let row =
                services.store().scan(&EXPIRY, (Bound::Excluded(cursor), Bound::Unbounded), 1);
            self.clock_correction.cursor = row.first().map(|(entry, ())| *entry);
            if let Some(entry @ (_, key)) = self.clock_correction.cursor
                && let Some(deadline) = correct_message(services, key, now.wall, latest_valid_time)
            {
                services.store_mut().delete(&EXPIRY, &entry);
                self.expiry.insert(services.store_mut(), deadline, key);
                // Another process may have corrected it to an earlier expiry, at which the
                // recipient deleted its deduplication record.
                let message = services.store().get(&PENDING, &key);
                if let Some(message) = message.filter(|message| !self.is_private(key.0, message)) {
                    self.fail_message(services, key, &message, FailureReason::Expired);
                }
            }
        }
    }
}

/// Returns the message's new entry in the expiry index, if it had a time after `latest_valid_time`.
fn correct_message(
    services: &mut Services,
    key: OutboxKey,
    now: Timestamp,
    latest_valid_time: Timestamp,
) -> Option<Timestamp> {
    let store = &mut services.context.io.store;
    if let Some(mut message) = store.get(&PENDING, &key) {
        let created_at = Some(message.min_created_at()).filter(|time| *time > latest_valid_time)?;
        let clock_error = created_at.duration_since(now);
        (message.created_at, message.expires_at) = (Some(now), message.expires_at - clock_error);
        message.is_expiry_lowered = true;
        if let Some(task_key) = message.compute_task_key(key)
            && let Some(TaskPart::Request { deadline, .. }) = &mut message.task
        {
            *deadline = *deadline - clock_error;
            services.tasks.correct_deadline(store, task_key, *deadline);
        }
        store.put(&PENDING, &key, &message);
        return Some(message.deadline());
    }
    let mut finished = store.get(&FINISHED, &key)?;
    let reading = finished.finished_at.max(finished.expires_at - MAX_MESSAGE_TTL);
    (reading > latest_valid_time).then(|| {
        finished.expires_at = finished.expires_at - reading.duration_since(now);
        finished.finished_at = now;
        store.put(&FINISHED, &key, &finished);
        finished.expires_at.max(now)
    })
}
