//! Drains hubs during the faults of an ordinary seed, so that a running home hub is a follower.

use rand::RngExt;

use super::Driver;
use super::scenarios::{FIRST_DRAIN_SEED, FIRST_FILE_SEED};

/// An operator cannot drain a member of a smaller group.
const MIN_HUB_COUNT: usize = 3;

impl Driver {
    /// Drains the first node's hub, in half of the runs before its agents exist.
    pub(super) fn drain_first_hub(&mut self) {
        if self.has_drains() && self.rng.random() {
            self.simulation.set_drained(self.profile.options.node_hubs[0], true);
        }
    }

    /// Drains or undrains a hub before every fifth action, on average.
    pub(super) fn change_drain(&mut self) {
        if self.has_drains() && self.rng.random_ratio(1, 5) {
            let (hub, is_drained) = (self.choose_hub(), self.rng.random_ratio(2, 3));
            self.simulation.set_drained(hub, is_drained);
        }
    }

    pub(super) fn has_drains(&self) -> bool {
        (FIRST_DRAIN_SEED..FIRST_FILE_SEED).contains(&self.profile.options.seed)
            && self.profile.scenario.is_none()
            && self.simulation.hub_count() >= MIN_HUB_COUNT
    }

    /// With an even seed, progress must not depend on the end of the first hub's drain.
    pub(super) fn end_drains(&mut self) {
        let first_hub = usize::from(self.profile.options.seed.is_multiple_of(2));
        if self.has_drains() {
            (first_hub..self.simulation.hub_count())
                .for_each(|hub| self.simulation.set_drained(hub, false));
        }
    }
}
