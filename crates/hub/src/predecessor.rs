//! What the process of the previous release was current in, when this one stopped it for an upgrade.
//!
//! Any start can be a restore, so a group whose members all restart waits for every one of them. A
//! scheduled upgrade is no such start: one process has supervised the store's last writer, and has
//! then opened that store. The knowledge exists only in its memory, so no restore brings it back.

use std::collections::{BTreeMap, BTreeSet};

use zoweave_protocol::{HubId, Timestamp};
use zoweave_runtime::driver::SUSPENSION_THRESHOLD;

use crate::Context;

/// Groups are identified by their home hubs.
#[derive(Debug, Clone)]
pub struct Predecessor {
    /// The hub's clock when it reported this state.
    pub time: Timestamp,
    pub federation_version: u32,
    /// It had caught up on the key logs and on the votes.
    pub current_groups: BTreeSet<HubId>,
    /// The number of the installed view when it had first caught up on the votes. An earlier process
    /// may have installed that view's log, but not a later view's.
    pub first_view_numbers: BTreeMap<HubId, u64>,
}

impl Context<'_> {
    pub(crate) fn is_predecessor_current(&self, home: HubId) -> bool {
        self.get_predecessor().is_some_and(|previous| previous.current_groups.contains(&home))
    }

    pub(crate) fn has_predecessor_installed(&self, home: HubId, view_number: u64) -> bool {
        (self.get_predecessor().and_then(|previous| previous.first_view_numbers.get(&home)))
            .is_some_and(|&first_number| view_number > first_number)
    }

    /// After a longer time, this process could be a restored memory snapshot.
    fn get_predecessor(&self) -> Option<&Predecessor> {
        self.config.predecessor.as_ref().filter(|previous| {
            previous.federation_version == self.federation.version()
                && self.io.now.wall.abs_diff(previous.time) < SUSPENSION_THRESHOLD
        })
    }
}
