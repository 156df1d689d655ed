//! Handles the messages that were created while the node's clock was ahead.
//!
//! Such a message expires on time, because its lifetime also counts in run time. Its `expires_at`
//! stays as it is, since the recipient deduplicates only until then, and since the clock may instead be
//! behind now. The exception is an expiry so late that hubs refuse it.

use std::ops::Bound;
use std::time::Duration;

use zoweave_protocol::content::TaskPart;
use zoweave_protocol::settings::MAX_MESSAGE_TTL;
use zoweave_protocol::{FailureReason, Now, Timestamp};
use zoweave_runtime::Store;
use zoweave_runtime::scheduling::{Cost, Job};

use super::Outbox;
use super::expiration::EXPIRY_GRACE_PERIOD;
use super::logged_facts::may_have_lowered_expiry;
use super::tables::{HUB_TIME, OutboxKey, PENDING, PendingMessage};
use crate::Context;
use crate::messaging::expiry::ExpiryTime;
use crate::messaging::services::Services;

const CLOCK_CORRECTION: Job = Job("outbox clock correction");
/// How often a node with deadlines stores its run time within `max_clock_skew`.
const RUN_TIME_WRITES_PER_SKEW: u32 = 60;

#[derive(Default)]
pub(super) struct ClockCorrection {
    /// The hub's wall clock, and this node's monotonic clock when that reading arrived.
    hub_reading: Option<Now>,
    /// The most by which the wall clock has exceeded the run time since the last scan began.
    max_offset_ms: Option<i128>,
    /// Where the scan of the pending messages continues.
    cursor: Option<Bound<OutboxKey>>,
}

impl ClockCorrection {
    pub fn record_reading(&mut self, time: ExpiryTime) {
        self.max_offset_ms = self.max_offset_ms.max(Some(compute_offset_ms(time)));
    }
}

impl Outbox {
    /// Lets the hubs' time decide whether the time since this node last ran has really passed.
    pub fn enable_clock_check(context: &mut Context) {
        let (io, max_skew) = (&mut *context.io, context.config.settings.max_clock_skew);
        let run_time = io.clock.run_time();
        let lower_bound = estimate_hub_time(&io.store, run_time);
        io.clock.enable_jump_check(lower_bound, max_skew);
    }

    /// The next start takes all time since the stored run time for downtime, which can delay deadlines.
    /// While the node has any, their timers cause a flush every second.
    pub(super) fn refresh_run_time(&self, services: &mut Services) {
        if self.usage().message_count > 0 || services.tasks.has_open_tasks() {
            let max_age =
                services.context.config.settings.max_clock_skew / RUN_TIME_WRITES_PER_SKEW;
            let io = &mut *services.context.io;
            io.clock.refresh_stored_run_time(&mut io.store, max_age);
        }
    }

    pub fn record_hub_time(&mut self, context: &mut Context, hub_time: Timestamp) {
        let io = &mut *context.io;
        self.clock_correction.hub_reading = Some(Now { wall: hub_time, ..io.now });
        io.clock.set_reference_time(hub_time);
        io.store.put(&HUB_TIME, &(), &ExpiryTime { wall: hub_time, run_time: io.clock.run_time() });
    }

    /// After a step back of the wall clock, adds the pending messages to the index in run time.
    pub(super) fn handle_clock_step(&mut self, services: &mut Services) {
        let now = ExpiryTime { wall: services.now().wall, ..services.expiry_time() };
        let correction = &mut self.clock_correction;
        let tolerated = ExpiryTime { wall: now.wall + EXPIRY_GRACE_PERIOD, ..now };
        if correction.max_offset_ms.take_if(|max| *max > compute_offset_ms(tolerated)).is_some() {
            correction.cursor = Some(Bound::Unbounded);
        }
        correction.record_reading(now);
        while let Some(start) = correction.cursor
            && services.context.io.budget.try_charge(CLOCK_CORRECTION, Cost::of_rows(5))
        {
            let row = services.store().scan(&PENDING, (start, Bound::Unbounded), 1).pop();
            correction.cursor = row.map(|(key, message)| {
                self.run_time_expiry.insert_urgent(
                    services.store_mut(),
                    message.deadline().run_time,
                    key,
                );
                Bound::Excluded(key)
            });
        }
    }

    /// Lowers the expiry of an attached agent's message, if hubs refuse it although the node's clock
    /// agrees with its hub's.
    pub(super) fn lower_refused_expiry(
        &mut self,
        services: &mut Services,
        key @ (agent, _): OutboxKey,
        message: &mut PendingMessage,
    ) -> Result<(), FailureReason> {
        let (now, max_skew) = (services.now(), services.context.config.settings.max_clock_skew);
        let agrees_with_node = |hub: Now| {
            now.wall.abs_diff(hub.wall + now.monotonic.duration_since(hub.monotonic)) <= max_skew
        };
        let is_refused = message.expires_at > now.wall + MAX_MESSAGE_TTL + max_skew
            && self.clock_correction.hub_reading.is_some_and(agrees_with_node)
            && may_hubs_refuse(services, message.expires_at);
        // A lost state may have sent the message with an expiry that has passed, so that its recipient
        // has deleted the deduplication record. That holds even if hubs accept `expires_at` by now.
        if (is_refused
            || may_have_lowered_expiry(services, key, message)
            || may_hubs_have_refused_migrated(message, max_skew))
            && services.get_fence(agent) != message.sender_fence
        {
            return Err(FailureReason::Restored);
        }
        if !is_refused {
            if message.is_expiry_unverified && !may_hubs_refuse(services, message.expires_at) {
                message.is_expiry_unverified = false;
                services.store_mut().put(&PENDING, &key, message);
                self.fact_reports.log_verified_expiry(services, key, message);
            }
            return Ok(());
        }
        let lifetime = message.run_time_expiry.duration_since(services.expiry_time().run_time);
        (message.created_at, message.is_expiry_lowered) = (Some(now.wall), true);
        message.expires_at = now.wall + lifetime.min(MAX_MESSAGE_TTL);
        message.is_expiry_unverified = false;
        if let Some(send) = &mut message.send {
            send.accepted_at = message.expires_at - Duration::from_millis(send.lifetime_ms);
        }
        let store = &mut services.context.io.store;
        if let Some(task_key) = message.compute_task_key(key)
            && let Some(TaskPart::Request { deadline, .. }) = &mut message.task
        {
            *deadline = message.expires_at;
            services.tasks.correct_deadline(store, task_key, *deadline);
        }
        store.put(&PENDING, &key, message);
        self.expiry.insert_urgent(store, message.deadline().wall, key);
        Ok(())
    }
}

/// Whether `expires_at` is too late for a lower bound of the hubs' time, which omits only downtime.
pub(super) fn may_hubs_refuse(services: &Services, expires_at: Timestamp) -> bool {
    expires_at
        > compute_max_accepted_expiry(services) + services.context.config.settings.max_clock_skew
}

/// As [`may_hubs_refuse`] at the creation of a message of store format 2, which has no reading of a
/// hub's clock. The run time starts at the wall time, and is a lower bound that omits all downtime.
fn may_hubs_have_refused_migrated(message: &PendingMessage, max_skew: Duration) -> bool {
    let is_unchecked = message.send.is_none() && !message.is_expiry_lowered;
    message.created_at.filter(|_| is_unchecked).is_some_and(|created_at| {
        let run_time = message.run_time_expiry - message.expires_at.duration_since(created_at);
        message.expires_at > run_time + MAX_MESSAGE_TTL + max_skew
    })
}

pub(super) fn compute_max_accepted_expiry(services: &Services) -> Timestamp {
    estimate_hub_time(services.store(), services.expiry_time().run_time) + MAX_MESSAGE_TTL
}

fn estimate_hub_time(store: &Store, run_time: Timestamp) -> Timestamp {
    let reading = store.get(&HUB_TIME, &()).unwrap_or_default();
    reading.wall + run_time.duration_since(reading.run_time)
}

fn compute_offset_ms(ExpiryTime { wall, run_time }: ExpiryTime) -> i128 {
    i128::from(wall.0) - i128::from(run_time.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_hours(24);
    const MAX_SKEW: Duration = Duration::from_mins(5);
    const RUN_TIME: Timestamp = Timestamp(1_700_000_000_000);

    #[test]
    fn message_of_format_2_shows_a_clock_that_was_ahead() {
        let may_be_refused = |clock_error: Duration, ttl: Duration| {
            let message = PendingMessage {
                created_at: Some(RUN_TIME + clock_error),
                run_time_expiry: RUN_TIME + ttl,
                ..PendingMessage::build_migrated(RUN_TIME + clock_error + ttl)
            };
            may_hubs_have_refused_migrated(&message, MAX_SKEW)
        };
        assert!(may_be_refused(7 * DAY, DAY));
        assert!(!may_be_refused(6 * DAY, DAY));
        assert!(!may_be_refused(MAX_SKEW, MAX_MESSAGE_TTL));
    }

    #[test]
    #[should_panic(expected = "bug 2.12: a restored message of format 1 is sent again")]
    fn message_of_format_1_shows_a_clock_that_was_ahead() {
        let message = PendingMessage::build_migrated(RUN_TIME + 8 * DAY);
        assert!(
            may_hubs_have_refused_migrated(&message, MAX_SKEW),
            "bug 2.12: a restored message of format 1 is sent again"
        );
    }
}
