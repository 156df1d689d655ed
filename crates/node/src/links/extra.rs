//! The links beyond a group's first one, for a node with a limit on `agents_per_link`.
//!
//! No agent waits for them: it uses the first link until its own has joined. They are therefore
//! dialed last, one by one, and only to the home hub. journal/unnoticed-restore.md has the measurements.

use std::collections::BTreeSet;
use std::time::Duration;

use zoweave_protocol::{HubId, Instant};

use super::{GroupLinks, Links, REFUSED_REDIAL_DELAY, SlotId, create_destination};
use crate::Context;

/// Dials are this many join durations apart, so a busy hub gets few handshakes.
const DIAL_INTERVAL_FACTOR: u32 = 8;
/// A longer join shows the hub's distance rather than its load.
const MAX_DIAL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct ExtraLinks {
    /// The indexes of the slots that have agents and no link, except 0.
    dial_queue: BTreeSet<usize>,
    is_paused: bool,
    last_dial_at: Instant,
    next_dial_at: Instant,
}

impl ExtraLinks {
    pub fn record_join(&mut self, now: Instant) {
        let interval = now.duration_since(self.last_dial_at) * DIAL_INTERVAL_FACTOR;
        self.next_dial_at = self.next_dial_at.min(self.last_dial_at + interval);
    }

    pub fn record_failed_dial(&mut self, now: Instant) {
        self.next_dial_at = now + REFUSED_REDIAL_DELAY;
    }
}

impl Links {
    pub(crate) fn set_extra_links_paused(&mut self, home: HubId, is_paused: bool) {
        if let Some(group) = self.groups.get_mut(&home) {
            group.extra_links.is_paused = is_paused;
        }
    }

    /// The link takes the route of the first one.
    pub(super) fn dial_extra_link(&mut self, context: &mut Context, group_index: usize) {
        let (group, now) = (&mut self.groups[group_index], context.io.now.monotonic);
        if group.get_next_extra_dial_time().is_none_or(|time| time > now) {
            return;
        }
        let extra_links = &mut group.extra_links;
        (extra_links.last_dial_at, extra_links.next_dial_at) = (now, now + MAX_DIAL_INTERVAL);
        let route = group.dialer.route().expect("the first link has joined");
        let (io, destination) = create_destination(context, group.primary, &group.tickets);
        if let Some(link) = destination.dial(io, route) {
            let index = extra_links.dial_queue.pop_first().expect("a slot has no link");
            self.assign_link(context, SlotId { group_index, index }, link);
        }
    }
}

impl GroupLinks {
    /// Follows each change of the agents of the slot with `index`, and the loss of its link.
    pub(super) fn update_dial_queue(&mut self, index: usize) {
        let slot = &self.slots[index];
        if index > 0 && slot.link.is_none() && !slot.agents.is_empty() {
            self.extra_links.dial_queue.insert(index);
        } else {
            self.extra_links.dial_queue.remove(&index);
        }
    }

    pub(super) fn get_next_extra_dial_time(&self) -> Option<Instant> {
        let ExtraLinks { dial_queue, is_paused, next_dial_at, .. } = &self.extra_links;
        let is_home_serving = self.primary == self.invitation.hub && !self.is_primary_failing();
        (is_home_serving && !is_paused && !dial_queue.is_empty()).then_some(*next_dial_at)
    }
}
