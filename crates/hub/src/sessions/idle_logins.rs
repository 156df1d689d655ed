//! Paces the logins and resumes of idle agents.
//!
//! No message waits for them, so they get only the capacity that the group has to spare. For logins, the
//! queueing delay of its rounds measures that. journal/unnoticed-restore.md has the measurements.

use std::ops::RangeInclusive;
use std::time::Duration;

use zoweave_protocol::wire::session::{LoginPurpose, MAX_BATCH_LENGTH};
use zoweave_protocol::{HubId, Instant};

use super::Sessions;
use super::grant_requests::GrantRequests;
use super::login_grants::send_grant;
use crate::Context;
use crate::witness::Witness;

/// Each stage of this many logins takes a fraction of a step.
const LOGIN_BATCH_LENGTH: usize = 48;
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
}

impl Sessions {
    pub(super) fn grant_idle_logins(&mut self, context: &mut Context, witness: &Witness) {
        let may_resume = !self.resumes.has_due_resumes();
        for (&home, group) in &mut self.groups {
            if group.idle_logins.get_grant_time(witness, home).is_some() {
                let pace = (LOGIN_BATCH_LENGTH, compute_login_interval(witness, home));
                group.idle_logins.send_grants(context, LoginPurpose::IdleAgents, pace);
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
    fn get_grant_time(&self, witness: &Witness, home: HubId) -> Option<Instant> {
        self.requests.is_grantable(witness, home).then_some(self.next_grant_at)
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
            send_grant(context, link, purpose, batch_length);
        }
    }
}

fn compute_login_interval(witness: &Witness, home: HubId) -> Duration {
    (witness.get_round_queueing_delay(home) * INTERVAL_FACTOR)
        .clamp(*LOGIN_INTERVALS.start(), *LOGIN_INTERVALS.end())
}
