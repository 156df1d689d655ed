//! What makes one version of the federation file a valid successor of another.
//!
//! A version changes at most one cosigner of each group. Every set of `t` signers of the old group
//! then still meets every read quorum of the new one, so no witnessed event can be forgotten.

use std::time::Duration;

use super::{FederationError, FederationFile, FormerGroup, HubEntry};
use crate::HubId;
use crate::collections::HashMap;
use crate::settings::MAX_NOTICE_TTL;

/// A former group's notices are accepted if issued within `notice_ttl` of its replacement, and
/// expire after another `notice_ttl`.
const FORMER_GROUP_RETENTION: Duration = MAX_NOTICE_TTL.saturating_mul(2);

impl FederationFile {
    /// Checks everything about `self` as the version after `previous`, except its signatures.
    pub fn validate_succession(&self, previous: &Self) -> Result<(), FederationError> {
        let (version, previous_version) = (self.version, previous.version);
        if previous_version.checked_add(1) != Some(version) || self.issued_at < previous.issued_at {
            return Err(FederationError::NotSuccessor { version, previous_version });
        }
        self.validate_structure()?;
        let old_groups = previous.resolve_cosigners();
        for (hub, new) in self.hubs.iter().zip(self.resolve_cosigners().values()) {
            let Some(old) = old_groups.get(&hub.id) else { continue };
            let kept_count = new.iter().filter(|cosigner| old.contains(cosigner)).count();
            if old.len().max(new.len()) > kept_count + 1 {
                return Err(FederationError::UnsafeGroupChange { name: hub.name.clone(), version });
            }
        }
        let mut expected = self.clone();
        expected.derive_group_histories(previous);
        match self.hubs.iter().zip(&expected.hubs).find(|(hub, expected)| hub != expected) {
            Some((hub, _)) => Err(FederationError::InvalidGroupHistory { name: hub.name.clone() }),
            None => Ok(()),
        }
    }

    /// Sets each hub's `group_version` and `former_groups` from `previous`.
    pub(super) fn derive_group_histories(&mut self, previous: &Self) {
        let (old_groups, new_groups) = (previous.resolve_cosigners(), self.resolve_cosigners());
        for hub in &mut self.hubs {
            let Some((index, _, old_cosigners)) = old_groups.get_full(&hub.id) else {
                (hub.group_version, hub.former_groups) = (self.version, Vec::new());
                continue;
            };
            let HubEntry { group_version, former_groups, .. } = &previous.hubs[index];
            (hub.group_version, hub.former_groups) = (*group_version, former_groups.clone());
            if *old_cosigners != new_groups[&hub.id] {
                let replaced_at = self.issued_at;
                hub.former_groups
                    .retain(|group| group.replaced_at + FORMER_GROUP_RETENTION >= replaced_at);
                let cosigners = old_cosigners.clone();
                hub.former_groups.push(FormerGroup {
                    version: *group_version,
                    cosigners,
                    replaced_at,
                });
                hub.group_version = self.version;
            }
        }
    }

    /// Maps each hub to its cosigners' keys, in the order of `hubs`.
    pub(super) fn resolve_cosigners(&self) -> HashMap<HubId, Vec<HubId>> {
        let ids: HashMap<&String, HubId> =
            self.hubs.iter().map(|hub| (&hub.name, hub.id)).collect();
        let resolve_names = |hub: &HubEntry| {
            hub.cosigners.iter().filter_map(|name| ids.get(name).copied()).collect()
        };
        self.hubs.iter().map(|hub| (hub.id, resolve_names(hub))).collect()
    }
}
