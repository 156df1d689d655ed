//! Decides when a stream transmits again.
//!
//! An event that can lose a whole queue rewinds the affected streams at once. A refusal or a
//! rejection delays its stream for a time that doubles. A timeout only sends probes: its usual cause
//! is an absent or overloaded recipient, and a payload would add to the load that caused it.
//!
//! A timeout probes for the stream's first and last message, and for many more after one was `Missing` or
//! `Finished`. The first is the smoothed wait for a receipt plus four deviations. Later ones are shortened
//! by up to half, to a time that other streams share.

use std::ops::RangeInclusive;
use std::time::Duration;

use zoweave_protocol::wire::relay::{MAX_PROBE_TIMEOUT, MIN_PROBE_TIMEOUT};
use zoweave_protocol::{AgentId, HubId, Instant};
use zoweave_runtime::scheduling::{Cost, Job, RoundTripEstimator};

use super::Outbox;
use super::stream::{Stream, StreamKey};
use crate::messaging::services::Services;

const STREAM_TIMERS: Job = Job("outbox stream timers");

/// A receipt also waits for its handler, so the measured time can be far above that of a loss.
const MAX_FIRST_PROBE_TIMEOUT: Duration = Duration::from_secs(8);
/// The first delay lets the rejections of one batch arrive before the resend.
const RESEND_DELAYS: RangeInclusive<Duration> = Duration::from_millis(5)..=Duration::from_secs(5);

impl Outbox {
    /// After an attach: the home hub may have restarted, a report of another hub's restart may
    /// have been missed, and a rotation has revoked the key of the earlier copies.
    pub fn resend_from_agent(&mut self, agent: AgentId) {
        self.resealing.attached_agents.push(agent);
        let keys = self.streams.list_from_agent(agent);
        self.restart_recording(agent, &keys);
        self.rewind_streams(keys);
    }

    /// Returns whether `agent` has transmitted messages that its next attach would resend.
    pub fn awaits_receipts(&self, agent: AgentId) -> bool {
        (self.streams.list_from_agent(agent).iter())
            .any(|key| self.streams.get(key).is_some_and(|stream| stream.awaited_since.is_some()))
    }

    /// After a change of the recipient's keys: it may have recovered or moved.
    pub fn resend_to_recipient(&mut self, recipient: AgentId) {
        self.rewind_streams(self.streams.list_to_recipient(recipient));
    }

    pub fn handle_hub_restart(&mut self, hub: HubId) {
        self.restarted_hubs.insert(hub);
    }

    /// Replaces the queued copies whose notice could expire before the agent's next renewals.
    pub fn renew_notices(&mut self, services: &Services, agent: AgentId) {
        let settings = &services.context.config.settings;
        let margin = 2 * settings.notice_refresh_interval();
        let threshold = services.now().wall - settings.max_notice_age().saturating_sub(margin);
        let mut keys = self.streams.list_from_agent(agent);
        keys.retain(|key| {
            let issued_at = self.streams.get(key).and_then(|stream| stream.notice_issued_at);
            issued_at.is_some_and(|issued_at| issued_at <= threshold)
        });
        self.rewind_streams(keys);
    }

    pub fn schedule_recipient(&mut self, recipient: AgentId) {
        self.pacing.remove_lookup(recipient);
        for key in self.streams.list_to_recipient(recipient) {
            self.streams.schedule(&key);
        }
    }

    pub fn schedule_all(&mut self) {
        for key in self.streams.list_matching(Stream::has_work) {
            self.streams.schedule(&key);
        }
    }

    pub(super) fn start_due_resends(&mut self, services: &mut Services) {
        if !self.restarted_hubs.is_empty() {
            let hubs = std::mem::take(&mut self.restarted_hubs);
            let is_affected = |stream: &Stream| stream.hub.is_some_and(|hub| hubs.contains(&hub));
            self.rewind_streams(self.streams.list_matching(is_affected));
        }
        let now = services.now().monotonic;
        while self.stream_timers.next().is_some_and(|deadline| deadline <= now)
            && services.context.io.budget.try_charge(STREAM_TIMERS, Cost::of_rows(1))
            && let Some(key) = self.stream_timers.pop_due(now)
        {
            self.handle_stream_timer(now, key);
        }
    }

    /// Ends the stream's delay, or checks its progress.
    fn handle_stream_timer(&mut self, now: Instant, key: StreamKey) {
        let Some(stream) = self.streams.get_mut(&key) else { return };
        let was_delayed = std::mem::take(&mut stream.is_delayed);
        // After a rewind, the next transmission starts the timer again.
        if stream.compute_probe_time(&self.receipt_time).is_some_and(|time| time <= now) {
            stream.start_probes();
            stream.timeouts.record_failure(MIN_PROBE_TIMEOUT..=MAX_PROBE_TIMEOUT);
            stream.awaited_since = Some(now);
        }
        if let Some(time) = stream.compute_probe_time(&self.receipt_time) {
            self.stream_timers.set(key.clone(), time);
        }
        if was_delayed || stream.has_due_probe() {
            stream.credit.stop_awaiting_answers();
            self.streams.schedule(&key);
        }
    }

    fn rewind_streams(&mut self, keys: Vec<StreamKey>) {
        for key in keys {
            if let Some(stream) = self.streams.get_mut(&key) {
                stream.rewind();
                stream.leave_path();
                (stream.timeouts, stream.delays, stream.is_delayed) = Default::default();
                (stream.losses, stream.credit, stream.diagnosis) = Default::default();
                self.streams.schedule(&key);
            }
        }
    }

    /// Handles the receipt of an outcome.
    pub(super) fn record_progress(&mut self, now: Instant, key: &StreamKey) {
        let Some(stream) = self.streams.get_mut(key) else { return };
        let timeout_count = stream.timeouts.failure_count();
        if let Some(awaited_since) = &mut stream.awaited_since {
            let earlier_wait = MIN_PROBE_TIMEOUT * timeout_count;
            let sample = earlier_wait + now.duration_since(std::mem::replace(awaited_since, now));
            self.receipt_time.add_sample(sample.min(MAX_FIRST_PROBE_TIMEOUT));
        }
        (stream.timeouts, stream.losses, stream.delays, stream.diagnosis) = Default::default();
        if timeout_count > 0 {
            self.advance_probe_timer(key);
        }
    }

    /// Handles a probe that found a lost message or receipt. The timeouts of the wait before that
    /// loss say nothing about the new copy, so only repeated losses prolong the next one.
    pub(super) fn record_loss(&mut self, key: &StreamKey) {
        if let Some(stream) = self.streams.get_mut(key)
            && !std::mem::replace(&mut stream.is_loss_suspected, true)
            && stream.timeouts.failure_count() > stream.losses.failure_count()
        {
            stream.losses.record_failure(MIN_PROBE_TIMEOUT..=MAX_PROBE_TIMEOUT);
            stream.timeouts = stream.losses;
            self.advance_probe_timer(key);
        }
    }

    /// Follows a decrease of the stream's backoff, for which its timer can be minutes too late.
    fn advance_probe_timer(&mut self, key: &StreamKey) {
        let stream = self.streams.get(key);
        if let Some(time) = stream.and_then(|stream| stream.compute_probe_time(&self.receipt_time))
        {
            self.stream_timers.set_if_earlier(key.clone(), time);
        }
    }

    pub(super) fn delay_stream(&mut self, services: &Services, key: StreamKey) {
        if let Some(stream) = self.streams.get_mut(&key)
            && !std::mem::replace(&mut stream.is_delayed, true)
        {
            let delay = stream.delays.record_failure(RESEND_DELAYS);
            self.stream_timers.set(key, services.now().monotonic + delay);
        }
    }
}

impl Stream {
    /// Returns when a receipt is overdue, if one is awaited.
    pub(super) fn compute_probe_time(&self, receipt_time: &RoundTripEstimator) -> Option<Instant> {
        let max_timeout =
            if self.is_loss_suspected { MIN_PROBE_TIMEOUT } else { MAX_FIRST_PROBE_TIMEOUT };
        let timeout = receipt_time.compute_timeout().clamp(MIN_PROBE_TIMEOUT, max_timeout);
        let delay = self.timeouts.compute_delay(timeout..=MAX_PROBE_TIMEOUT);
        // Repeated probes are rounded to common times, so that the node's streams share frames.
        let granularity = (((delay - timeout) / 4).as_micros() as u64).next_power_of_two();
        let Instant(deadline) = self.awaited_since? + delay;
        Some(Instant(deadline - deadline % granularity))
    }
}
