//! Paces the logins and resumes of idle agents.
//!
//! No message waits for them, so they get only the capacity that the group has to spare. For logins, the
//! queueing delay of its rounds measures that. journal/unnoticed-restore.md and journal/sessions-review.md
//! have the measurements.
//!
//! The queueing delay is the amount by which recent rounds exceeded the fastest. No resumes are granted
//! while others are queued.

use std::ops::RangeInclusive;
use std::time::Duration;

use zoweave_protocol::wire::session::{LoginPurpose, MAX_BATCH_LENGTH};
use zoweave_protocol::{HubId, Instant};

use super::Sessions;
use super::grant_requests::GrantRequests;
use super::login_grants::{compute_window, send_grant};
use crate::Context;
use crate::witness::Witness;

/// Each stage of this many logins takes a fraction of a step.
const MIN_LOGIN_BATCH_LENGTH: usize = 48;
/// Up to this queueing delay a batch of logins fills a frame. Above it, the batch shrinks in proportion.
const FULL_BATCH_DELAY: Duration = Duration::from_millis(10);
/// The interval between full batches of logins is this many queueing delays.
const INTERVAL_FACTOR: u32 = 4;
const LOGIN_INTERVALS: RangeInclusive<Duration> =
    Duration::from_millis(5)..=Duration::from_millis(250);
/// Between full frames of resumes. A busy hub has longer steps, and grants about one frame in each.
const RESUME_INTERVAL: Duration = Duration::from_millis(8);

#[derive(Default)]
pub(super) struct IdleGrants {
    pub requests: GrantRequests,
    next_grant_at: Instant,
    last_grant_at: Instant,
    /// The granted logins that have not arrived. Those of agents that have attached meanwhile never do.
    granted_count: usize,
}

impl Sessions {
    pub(super) fn grant_idle_logins(&mut self, context: &mut Context, witness: &Witness) {
        let may_resume = !self.resumes.has_due_resumes();
        let free_count =
            compute_window(witness).saturating_sub(self.count_unanswered_logins(witness));
        for (&home, group) in &mut self.groups {
            if group.idle_logins.get_grant_time(witness, home).is_some() {
                let pace = compute_login_pace(witness.get_round_queueing_delay(home));
                group.idle_logins.grant_logins(context, pace, free_count);
            }
            if may_resume && group.idle_resumes.get_grant_time(witness, home).is_some() {
                let pace = (MAX_BATCH_LENGTH, RESUME_INTERVAL);
                group.idle_resumes.send_grants(context, LoginPurpose::IdleResumes, pace);
            }
        }
    }

    pub(super) fn compute_next_idle_grant_time(&self, witness: &Witness) -> Option<Instant> {
        let times = self.groups.iter().flat_map(|(&home, group)| {
            [&group.idle_logins, &group.idle_resumes]
                .map(|grants| grants.get_grant_time(witness, home))
        });
        times.flatten().min()
    }
}

impl IdleGrants {
    pub fn record_logins(&mut self, login_count: usize) {
        self.granted_count = self.granted_count.saturating_sub(login_count);
    }

    fn get_grant_time(&self, witness: &Witness, home: HubId) -> Option<Instant> {
        self.requests.is_grantable(witness, home).then_some(self.next_grant_at)
    }

    /// The queueing delay shows a slowdown only once a round completes. Until then, the window limits
    /// the batches to one in the longest interval.
    fn grant_logins(&mut self, context: &mut Context, pace: (usize, Duration), free_count: usize) {
        let now = context.io.now.monotonic;
        let is_overdue = self.last_grant_at + *LOGIN_INTERVALS.end() <= now;
        if is_overdue {
            self.granted_count = 0;
        }
        if is_overdue || self.granted_count + pace.0 <= free_count {
            self.send_grants(context, LoginPurpose::IdleAgents, pace);
        } else if self.next_grant_at <= now {
            self.next_grant_at = now + *LOGIN_INTERVALS.start();
        }
    }

    fn send_grants(
        &mut self,
        context: &mut Context,
        purpose: LoginPurpose,
        (batch_length, interval): (usize, Duration),
    ) {
        let now = context.io.now.monotonic;
        while self.next_grant_at <= now
            && let Some((link, count)) = self.requests.pop_request(batch_length)
        {
            self.next_grant_at = self.next_grant_at.max(now - interval / 2)
                + interval * count as u32 / batch_length as u32;
            (self.last_grant_at, self.granted_count) = (now, self.granted_count + count);
            send_grant(context, link, purpose, batch_length);
        }
    }
}

/// Returns the length of a batch, and the interval between batches.
fn compute_login_pace(queueing_delay: Duration) -> (usize, Duration) {
    let share = FULL_BATCH_DELAY.div_duration_f64(queueing_delay.max(FULL_BATCH_DELAY));
    let batch_length = ((MAX_BATCH_LENGTH as f64 * share) as usize).max(MIN_LOGIN_BATCH_LENGTH);
    let interval = queueing_delay * INTERVAL_FACTOR;
    (batch_length, interval.clamp(*LOGIN_INTERVALS.start(), *LOGIN_INTERVALS.end()))
}
