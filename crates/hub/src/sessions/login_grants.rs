//! Flow control for routine rotations.
//!
//! Nodes ask before they sign, and the hub serves their invitations in turn, within a window.
//! However many nodes ask, messages and emergency rotations thus wait behind a bounded amount of
//! work. journal/rotation-path.md has the measurements.
//!
//! Each grant covers up to half of the window. The hub grants nothing while it catches up, or while no
//! round has completed for 1 s longer than the fastest took.

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_protocol::wire::session::LoginPurpose;
use zoweave_protocol::wire::{EarlyFrame, SessionFrame};
use zoweave_protocol::{HubId, Instant, ProcessId};
use zoweave_runtime::LinkId;

use super::Sessions;
use crate::Context;
use crate::witness::Witness;

/// The hub grants nothing while this many logins are granted or unanswered.
const MIN_WINDOW: usize = 512;
/// The window grows with the duration of the fastest round, so that distant cosigners allow this rate.
const LOGINS_PER_MILLISECOND: usize = 8;
/// Each grant costs its node two syncs. When many nodes ask, this interval makes their batches grow.
const GRANT_INTERVAL: Duration = Duration::from_millis(5);
/// A busy hub has few steps, and makes at most this many grants in each.
const MAX_BURST_LENGTH: u32 = 16;
/// A grant counts towards the window until its logins arrive, or for this long. So a distant node
/// can have several grants in flight, and a dead one blocks nobody.
const GRANT_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct LoginGrants {
    /// Oldest first.
    open_grants: VecDeque<Grant>,
    next_grant_at: Instant,
}

struct Grant {
    process_id: ProcessId,
    expected_count: usize,
    expires_at: Instant,
}

impl LoginGrants {
    /// Takes a frame of logins from `process_id` as the answer to its oldest grant.
    pub fn close_grant(&mut self, process_id: ProcessId) {
        if let Some(index) =
            self.open_grants.iter().position(|grant| grant.process_id == process_id)
        {
            self.open_grants.remove(index);
        }
    }

    fn open_grant(&mut self, now: Instant, process_id: ProcessId, expected_count: usize) {
        self.open_grants.push_back(Grant {
            process_id,
            expected_count,
            expires_at: now + GRANT_TIMEOUT,
        });
        let burst_start = now - GRANT_INTERVAL * (MAX_BURST_LENGTH - 1);
        self.next_grant_at = self.next_grant_at.clamp(burst_start, now) + GRANT_INTERVAL;
    }
}

impl Sessions {
    pub(super) fn grant_logins(&mut self, context: &mut Context, witness: &Witness) {
        let now = context.io.now.monotonic;
        let open_grants = &mut self.login_grants.open_grants;
        while open_grants.pop_front_if(|grant| grant.expires_at <= now).is_some() {}
        // One node can sign half of the window while the group witnesses the other half.
        let max_count = compute_window(witness) / 2;
        while self.compute_next_grant_time(witness).is_some_and(|time| time <= now)
            && let Some(home) = self.select_granted_group(witness)
            && let Some((link, expected_count)) =
                self.groups[&home].rotation_requests.pop_request(max_count)
        {
            self.login_grants.open_grant(now, self.nodes[&link].process_id, expected_count);
            send_grant(context, link, LoginPurpose::RoutineRotations, max_count);
        }
    }

    /// Returns `None` if no link waits, or if the grant must wait for the group.
    pub(super) fn compute_next_grant_time(&self, witness: &Witness) -> Option<Instant> {
        let LoginGrants { open_grants, next_grant_at, .. } = &self.login_grants;
        let free_count =
            compute_window(witness).saturating_sub(self.count_unanswered_logins(witness));
        let requests = &self.groups[&self.select_granted_group(witness)?].rotation_requests;
        if free_count == 0 {
            return None;
        }
        if open_grants.iter().map(|grant| grant.expected_count).sum::<usize>() >= free_count {
            return open_grants.front().map(|grant| grant.expires_at);
        }
        // Waiting cannot enlarge the batch of a caller that makes one rotation at a time.
        let is_sequential =
            requests.count_links() == 1 && open_grants.is_empty() && witness.count_proposals() == 0;
        Some(if is_sequential { Instant::default() } else { *next_grant_at })
    }

    /// The hub's own group precedes those that it serves as an acting primary.
    fn select_granted_group(&self, witness: &Witness) -> Option<HubId> {
        let groups = self
            .groups
            .iter()
            .filter(|(home, group)| group.rotation_requests.is_grantable(witness, **home));
        groups.min_by_key(|(_, group)| group.is_guest).map(|(home, _)| *home)
    }
}

pub(super) fn send_grant(
    context: &mut Context,
    link: LinkId,
    purpose: LoginPurpose,
    max_count: usize,
) {
    let frame = SessionFrame::GrantLogins { purpose, max_count: max_count as u32 };
    context.io.send_early(link, EarlyFrame::new(frame));
}

pub(super) fn compute_window(witness: &Witness) -> usize {
    MIN_WINDOW + LOGINS_PER_MILLISECOND * witness.min_round_duration().as_millis() as usize
}
