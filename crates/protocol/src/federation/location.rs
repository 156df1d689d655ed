//! Where a hub runs. The hints steer the choice of cosigners and of a group's backup.

use serde::{Deserialize, Serialize};

use super::{FederationError, FederationFile, HubEntry, HubSize};
use crate::HubId;

/// Names are free text, and are compared without regard to ASCII letter case.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HubLocation {
    /// A set of regions with short round trips, such as a continent. A group keeps its majority there.
    pub area: Option<String>,
    /// Hubs of one region have the shortest round trips.
    pub region: Option<String>,
    /// Hubs of one failure domain, such as a rack or a site, can fail together.
    pub failure_domain: Option<String>,
    pub size: Option<HubSize>,
}

impl HubLocation {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl FederationFile {
    /// Returns the area of `hub` in lower case.
    pub fn get_area(&self, hub: &HubEntry) -> Option<String> {
        Some(self.locations.get(&hub.id)?.area.as_ref()?.to_ascii_lowercase())
    }

    /// Returns the region of `hub` in lower case.
    pub fn get_region(&self, hub: &HubEntry) -> Option<String> {
        Some(self.locations.get(&hub.id)?.region.as_ref()?.to_ascii_lowercase())
    }

    /// Returns the failure domain of `hub` in lower case. By default it is the host in its address.
    pub fn get_failure_domain(&self, hub: &HubEntry) -> String {
        let domain = self.locations.get(&hub.id).and_then(|hint| hint.failure_domain.as_deref());
        let host = hub.address.rsplit_once(':').map_or(hub.address.as_str(), |(host, _)| host);
        domain.unwrap_or(host).to_ascii_lowercase()
    }

    /// Sets the area of the hubs with these `names`, and keeps their other hints.
    pub fn set_area(&mut self, names: &[String], area: &str) -> Result<(), FederationError> {
        for name in names {
            let hub = self.hubs[self.find_index(name)?].id;
            self.locations.entry(hub).or_default().area = Some(area.to_owned());
        }
        Ok(())
    }

    /// Keeps the hub's size, unless `location` has one.
    pub(super) fn set_location(&mut self, hub: HubId, location: HubLocation) {
        let size = location.size.or(self.locations.get(&hub).and_then(|hints| hints.size));
        self.set_hints(hub, HubLocation { size, ..location });
    }

    pub(super) fn set_hints(&mut self, hub: HubId, location: HubLocation) {
        if location.is_empty() {
            self.locations.remove(&hub);
        } else {
            self.locations.insert(hub, location);
        }
    }
}
