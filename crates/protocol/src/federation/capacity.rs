//! How many agents a hub has, and how many it can hold. Each member stores and follows its whole group.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::{FederationError, FederationFile, HubEntry};

/// What 4 cores and 2 GiB hold. docs/performance.md has the sizing table.
pub const DEFAULT_CAPACITY: u32 = 250_000;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HubSize {
    /// How many agents the operator expects to have their home on the hub.
    pub agents: u32,
    /// How many agents the hub's machine can hold, in its own group and those that it cosigns for.
    pub capacity: Option<NonZeroU32>,
}

impl HubSize {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn get_capacity(self) -> u32 {
        self.capacity.map_or(DEFAULT_CAPACITY, u32::from)
    }
}

impl FederationFile {
    pub fn get_size(&self, hub: &HubEntry) -> HubSize {
        self.locations.get(&hub.id).and_then(|hints| hints.size).unwrap_or_default()
    }

    /// Sets the size of the hub `name`, and keeps its other hints.
    pub fn set_size(&mut self, name: &str, size: HubSize) -> Result<(), FederationError> {
        let hub = self.hubs[self.find_index(name)?].id;
        let mut hints = self.locations.get(&hub).cloned().unwrap_or_default();
        hints.size = (!size.is_empty()).then_some(size);
        self.set_hints(hub, hints);
        Ok(())
    }
}
