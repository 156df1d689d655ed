//! Paces the logins of idle agents after a change of the primary.
//!
//! No message waits for these logins, so they get only the capacity that the group has to spare. The
//! queueing delay of its rounds measures that. journal/unnoticed-restore.md has the measurements.

use std::ops::RangeInclusive;
use std::time::Duration;

use zoweave_protocol::wire::session::LoginPurpose;
use zoweave_protocol::{HubId, Instant};

use super::Sessions;
use super::groups::GroupSessions;
use super::login_grants::send_grant;
use crate::Context;
use crate::witness::Witness;

/// Each stage of this many logins takes a fraction of a step.
const BATCH_LENGTH: usize = 48;
/// The interval between full batches is this many queueing delays.
const INTERVAL_FACTOR: u32 = 4;
const BATCH_INTERVALS: RangeInclusive<Duration> =
    Duration::from_millis(5)..=Duration::from_millis(250);

impl Sessions {
    pub(super) fn grant_idle_logins(&mut self, context: &mut Context, witness: &Witness) {
        let now = context.io.now.monotonic;
        for (&home, group) in &mut self.groups {
            while group.get_idle_grant_time(witness, home).is_some_and(|time| time <= now)
                && let Some((link, count)) = group.idle_requests.pop_request(BATCH_LENGTH)
            {
                let interval = compute_batch_interval(context, witness, home);
                group.next_idle_grant_at = group.next_idle_grant_at.max(now - interval / 2)
                    + interval * count as u32 / BATCH_LENGTH as u32;
                send_grant(context, link, LoginPurpose::IdleAgents, BATCH_LENGTH);
            }
        }
    }

    pub(super) fn compute_next_idle_grant_time(&self, witness: &Witness) -> Option<Instant> {
        let groups = self.groups.iter();
        groups.filter_map(|(&home, group)| group.get_idle_grant_time(witness, home)).min()
    }
}

impl GroupSessions {
    fn get_idle_grant_time(&self, witness: &Witness, home: HubId) -> Option<Instant> {
        self.idle_requests.is_grantable(witness, home).then_some(self.next_idle_grant_at)
    }
}

fn compute_batch_interval(context: &Context, witness: &Witness, home: HubId) -> Duration {
    // A home hub that has returned will take over soon, and every agent then logs in again.
    if context.links.is_responsive(home) {
        return *BATCH_INTERVALS.end();
    }
    (witness.get_round_queueing_delay(home) * INTERVAL_FACTOR)
        .clamp(*BATCH_INTERVALS.start(), *BATCH_INTERVALS.end())
}
