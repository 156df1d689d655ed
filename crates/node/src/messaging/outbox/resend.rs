//! Decides when a stream transmits again.
//!
//! An event that can lose a whole queue rewinds the affected streams at once. A rejection of one
//! copy resends after a delay that doubles, since the new copy may be rejected too.
//! Silence only sends probes, at a limited rate for the whole node: its usual cause is an absent or
//! overloaded recipient, and a full resend would add to the load that caused it.

use std::time::Duration;

use zoweave_protocol::wire::relay::MIN_RESEND_TIMEOUT;
use zoweave_protocol::{AgentId, HubId, Instant, MessageId};
use zoweave_runtime::token_bucket::Rate;

use super::Outbox;
use super::stream::{Stream, StreamKey};
use crate::messaging::services::Services;
use crate::messaging::transport::Transmitter;

/// A recipient that is absent for a day costs each of its streams a few hundred probes.
const MAX_RESEND_TIMEOUT: Duration = Duration::from_mins(5);
/// A stream that could not transmit for this long has met an outage.
const MIN_OUTAGE: Duration = Duration::from_secs(1);
/// For this long after an outage, streams start with a resend timeout of the same length.
const BACKLOG_PERIOD: Duration = MIN_RESEND_TIMEOUT.saturating_mul(1 << BACKLOG_TIMEOUT_COUNT);
const BACKLOG_TIMEOUT_COUNT: u32 = 2;
/// Lets the rejections of one batch arrive before the resend.
const MIN_RESEND_DELAY: Duration = Duration::from_millis(5);
const MAX_RESEND_DELAY: Duration = Duration::from_secs(5);

/// Timeouts resend at most 500 messages a second, a few percent of what a node can send.
const TIMER_RESEND_RATE: Rate = Rate { tokens_per_second: 500, burst_tokens: 500 };
/// This many payload bytes count as one more message towards that rate.
const TIMER_RESEND_BYTES: u64 = 16 << 10;
/// One large resend delays those of other streams by at most 5 s.
const MAX_TIMER_RESEND_COST: u64 = 5 * TIMER_RESEND_RATE.tokens_per_second;

impl Outbox {
    /// After an attach: the home hub may have restarted, a report of another hub's restart may
    /// have been missed, and a rotation has revoked the key of the earlier copies.
    pub fn resend_from_agent(&mut self, agent: AgentId) {
        self.rewind_streams(self.streams.list_from_agent(agent));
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
        for key in self.streams.list_to_recipient(recipient) {
            self.streams.schedule(&key);
        }
    }

    pub fn schedule_all(&mut self) {
        for key in self.streams.list_matching(Stream::has_work) {
            self.streams.schedule(&key);
        }
    }

    /// Starts the timer at a stream's first transmission. After an outage the path has a backlog, to
    /// which early probes would add.
    pub(super) fn start_resend_timer(&mut self, now: Instant, key: StreamKey) {
        let Some(stream) = self.streams.get_mut(&key) else { return };
        if stream.waiting_since.take().is_some_and(|since| since + MIN_OUTAGE <= now) {
            self.backlog_until = now + BACKLOG_PERIOD;
        }
        if now < self.backlog_until {
            stream.timeout_count = stream.timeout_count.max(BACKLOG_TIMEOUT_COUNT);
        }
        self.resend_timers.set(key, now + stream.compute_resend_timeout());
    }

    pub(super) fn start_due_resends(&mut self, now: Instant, transmitter: &Transmitter) {
        if !self.restarted_hubs.is_empty() {
            let hubs = std::mem::take(&mut self.restarted_hubs);
            self.backlog_until = now + BACKLOG_PERIOD;
            let is_affected = |stream: &Stream| stream.hub.is_some_and(|hub| hubs.contains(&hub));
            self.rewind_streams(self.streams.list_matching(is_affected));
        }
        while let Some(key) = self.delay_timers.pop_due(now) {
            if let Some(stream) = self.streams.get_mut(&key) {
                stream.is_delayed = false;
                self.streams.schedule(&key);
            }
        }
        while self.resend_bucket.compute_debt_end(TIMER_RESEND_RATE) <= now
            && let Some(key) = self.resend_timers.pop_due(now)
        {
            self.handle_resend_timer(now, transmitter, key);
        }
    }

    pub(super) fn next_resend_time(&self) -> Option<Instant> {
        Some(self.resend_timers.next()?.max(self.resend_bucket.compute_debt_end(TIMER_RESEND_RATE)))
    }

    fn handle_resend_timer(&mut self, now: Instant, transmitter: &Transmitter, key: StreamKey) {
        let Some(stream) = self.streams.get_mut(&key) else { return };
        // After a rewind, the next transmission starts the timer again.
        let Some(progressed_at) = stream.progressed_at else { return };
        let deadline = progressed_at + stream.compute_resend_timeout();
        if now < deadline {
            return self.resend_timers.set(key, deadline);
        }
        let is_in_transit =
            stream.first_transfer.is_some_and(|transfer| transmitter.is_unanswered(transfer));
        if !is_in_transit {
            self.resend_bucket.take_tokens(TIMER_RESEND_RATE, now, stream.resend_after_timeout());
        }
        self.resend_timers.set(key.clone(), now + stream.compute_resend_timeout());
        self.streams.schedule(&key);
    }

    fn rewind_streams(&mut self, keys: Vec<StreamKey>) {
        for key in keys {
            if let Some(stream) = self.streams.get_mut(&key) {
                stream.rewind();
                (stream.timeout_count, stream.delay_count, stream.is_delayed) = (0, 0, false);
                self.delay_timers.cancel(&key);
                self.streams.schedule(&key);
            }
        }
    }

    pub(super) fn delay_stream(&mut self, services: &Services, key: StreamKey) {
        if let Some(stream) = self.streams.get_mut(&key)
            && !std::mem::replace(&mut stream.is_delayed, true)
        {
            let delay = compute_backoff(MIN_RESEND_DELAY, MAX_RESEND_DELAY, stream.delay_count);
            stream.delay_count += 1;
            self.delay_timers.set(key, services.now().monotonic + delay);
        }
    }
}

impl Stream {
    pub(super) fn compute_resend_timeout(&self) -> Duration {
        compute_backoff(MIN_RESEND_TIMEOUT, MAX_RESEND_TIMEOUT, self.timeout_count)
    }

    pub(super) fn remove_probe(&mut self, id: MessageId) -> bool {
        self.probes.extract_if(.., |probe| *probe == id).count() > 0
    }

    pub(super) fn record_progress(&mut self, now: Instant, was_probe: bool) {
        self.progressed_at = self.progressed_at.map(|_| now);
        (self.timeout_count, self.delay_count, self.diagnosis) = (0, 0, None);
        self.is_loss_suspected = was_probe;
    }

    /// Resends the head, whose loss blocks all others, and the tail, which makes the recipient
    /// report a gap before it. Returns the cost in tokens of [`TIMER_RESEND_RATE`].
    fn resend_after_timeout(&mut self) -> u64 {
        self.timeout_count += 1;
        let message_count = if self.is_loss_suspected {
            self.rewind();
            self.usage.message_count
        } else {
            let tail = self.tail.filter(|_| !self.has_work() && self.tail != self.head);
            let head = self.head.filter(|_| self.has_passed_head());
            head.into_iter().chain(tail).for_each(|id| self.resend_message(id));
            self.probes = head.into_iter().chain(tail).collect();
            self.probes.len() as u64
        };
        let mean_size_bytes = self.usage.byte_count / self.usage.message_count.max(1);
        (message_count * (1 + mean_size_bytes / TIMER_RESEND_BYTES)).min(MAX_TIMER_RESEND_COST)
    }
}

fn compute_backoff(minimum: Duration, maximum: Duration, attempt_count: u32) -> Duration {
    minimum.saturating_mul(2u32.saturating_pow(attempt_count)).min(maximum)
}
