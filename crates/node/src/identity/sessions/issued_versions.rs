//! Detects that a process has resumed from a snapshot of its memory.
//!
//! It keeps its process id and its epoch, and advances its versions until it notices that its link is
//! dead. They can pass those that it had reported after the snapshot. But the counter's steps depend on
//! the clocks, so the session log then has a version that this process never issued.

use zoweave_protocol::{AgentId, Now, StateVersion};
use zoweave_runtime::Store;

use super::{Session, Sessions};

const MAX_VERSION_COUNT: usize = 4096;

/// The versions after `floor` that the process may have sent to a hub.
#[derive(Default)]
pub(super) struct IssuedVersions {
    floor: StateVersion,
    /// Ascending.
    versions: Vec<StateVersion>,
}

impl IssuedVersions {
    pub fn add_version(&mut self, version: StateVersion, replaces_last: bool) {
        self.versions.pop_if(|_| replaces_last);
        self.versions.push(version);
        if self.versions.len() > MAX_VERSION_COUNT {
            self.remove_up_to(self.versions[MAX_VERSION_COUNT / 2]);
        }
    }

    pub fn remove_up_to(&mut self, floor: StateVersion) {
        self.floor = self.floor.max(floor);
        self.versions = self.versions.iter().copied().filter(|version| *version > floor).collect();
    }
}

pub(super) fn compute_counter_step(now: Now) -> u64 {
    let clocks = [now.wall.0, now.monotonic.0].map(u64::to_le_bytes);
    1 + u64::from(crc32fast::hash(clocks.as_flattened()) as u16)
}

impl Session {
    /// Whether another history of this process has reported `version`.
    pub fn is_foreign_version(&self, version: StateVersion) -> bool {
        version > self.get_common_version() && !self.issued_versions.versions.contains(&version)
    }

    fn get_common_version(&self) -> StateVersion {
        self.loaded_version.max(self.issued_versions.floor)
    }
}

impl Sessions {
    /// Returns to the last version that both histories share, so that the hub finds the agent stale.
    pub fn discard_unconfirmed_versions(&mut self, store: &mut Store, id: AgentId) {
        self.sessions[&id].issued_versions.versions.clear();
        self.sessions[&id].is_resumable = false;
        self.write_version(store, id, self[id].get_common_version());
    }
}
