//! The federation file: each hub's key, operator, address and cosigners, signed by the maintainers.

mod assignment;
mod capacity;
mod file;
mod location;
mod planning;
mod publication;
mod succession;
#[cfg(test)]
mod tests;

use std::sync::Arc;

pub use self::capacity::{DEFAULT_CAPACITY, HubSize};
pub use self::file::{
    FederationError, FederationFile, FormerGroup, FormerName, HubDescriptor, HubEntry, Maintainers,
};
pub use self::location::HubLocation;
pub use self::planning::FederationChange;
pub use self::publication::{Reports, UnsafeStep, find_invalidated_notices, list_unsafe_steps};
use crate::collections::HashMap;
use crate::{HubId, Timestamp};

/// A validated federation file, indexed for lookups. Cloning is cheap.
#[derive(Debug, Clone)]
pub struct Federation(Arc<Indexed>);

#[derive(Debug)]
struct Indexed {
    file: FederationFile,
    /// Has the order of `file.hubs`.
    groups: HashMap<HubId, Group>,
    indexes_by_name: HashMap<String, usize>,
}

/// A home hub and its cosigners.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Group {
    pub home: HubId,
    pub cosigners: Vec<HubId>,
    /// The federation version that last changed `cosigners`. Rounds and notices name it.
    pub version: u32,
    /// The cosigners before that change. Empty if the group has never changed.
    pub previous_cosigners: Vec<HubId>,
}

/// The cosigners that a hub had in some version.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SigningGroup<'a> {
    pub cosigners: &'a [HubId],
    /// The date of the later version that changed the group, if there is one.
    pub replaced_at: Option<Timestamp>,
}

impl Federation {
    /// Checks the file's structure, and that a threshold of its own maintainers signed it.
    pub fn new(file: FederationFile) -> Result<Self, FederationError> {
        file.validate_structure()?;
        file.verify_signatures(&file.maintainers)?;
        let indexes_by_name: HashMap<String, usize> =
            file.hubs.iter().enumerate().map(|(index, hub)| (hub.name.clone(), index)).collect();
        let groups = (file.resolve_cosigners().into_iter().zip(&file.hubs))
            .map(|((home, cosigners), hub)| {
                let previous_group = hub.former_groups.last();
                let previous_cosigners =
                    previous_group.map(|group| group.cosigners.clone()).unwrap_or_default();
                (home, Group { home, cosigners, version: hub.group_version, previous_cosigners })
            })
            .collect();
        Ok(Self(Arc::new(Indexed { file, groups, indexes_by_name })))
    }

    /// Checks that `file` is a safe next version, signed by a threshold of this version's
    /// maintainers and by a threshold of its own.
    pub fn verify_successor(&self, mut file: FederationFile) -> Result<Self, FederationError> {
        // No signature covers `signatures`, and every hub and node would store a relay's additions.
        file.signatures.retain(|key, _| {
            self.file().maintainers.keys.contains(key) || file.maintainers.keys.contains(key)
        });
        file.verify_signatures(&self.file().maintainers)?;
        file.validate_succession(self.file())?;
        Self::new(file)
    }

    pub fn file(&self) -> &FederationFile {
        &self.0.file
    }

    pub fn version(&self) -> u32 {
        self.0.file.version
    }

    pub fn hubs(&self) -> &[HubEntry] {
        &self.0.file.hubs
    }

    /// Returns the hub's index in [`Self::hubs`].
    pub fn get_index(&self, hub: HubId) -> Option<usize> {
        self.0.groups.get_index_of(&hub)
    }

    pub fn get_hub(&self, hub: HubId) -> Option<&HubEntry> {
        self.get_index(hub).map(|index| &self.hubs()[index])
    }

    /// Returns the hub's name, or its key as text if this version does not list it.
    pub fn format_hub_name(&self, hub: HubId) -> String {
        self.get_hub(hub).map_or_else(|| hub.to_string(), |entry| entry.name.clone())
    }

    /// Finds a hub by name, in any letter case.
    pub fn find_hub(&self, name: &str) -> Option<&HubEntry> {
        let indexes = &self.0.indexes_by_name;
        let index = indexes.get(name).or_else(|| indexes.get(&name.to_ascii_lowercase()))?;
        Some(&self.hubs()[*index])
    }

    /// Returns the hub that an address with `name` refers to. That hub may have left the federation.
    pub fn resolve_hub_name(&self, name: &str) -> Option<HubId> {
        self.find_hub(name).map(|hub| hub.id).or_else(|| {
            let mut names = self.file().former_names.iter();
            names.rfind(|former| former.name.eq_ignore_ascii_case(name)).map(|former| former.id)
        })
    }

    /// Lists the hubs that had the name of `hub` before it.
    pub fn list_predecessors(&self, hub: HubId) -> impl Iterator<Item = HubId> {
        let (name, names) = (self.get_hub(hub).map(|hub| &hub.name), &self.file().former_names);
        names.iter().filter(move |former| Some(&former.name) == name).map(|former| former.id)
    }

    /// Whether `hub` is listed only until its agents have moved.
    pub fn is_replaced(&self, hub: HubId) -> bool {
        self.get_hub(hub).is_some() && self.has_former_name(hub)
    }

    /// Whether `hub` has left. A hub that this version does not list may also be a later one.
    pub fn is_removed(&self, hub: HubId) -> bool {
        self.get_hub(hub).is_none() && self.has_former_name(hub)
    }

    fn has_former_name(&self, hub: HubId) -> bool {
        self.file().former_names.iter().any(|former| former.id == hub)
    }

    /// Whether the two hubs have one operator or one failure domain, or either is not listed.
    pub fn can_fail_together(&self, first: HubId, second: HubId) -> bool {
        self.get_hub(first).zip(self.get_hub(second)).is_none_or(|(first, second)| {
            let file = self.file();
            first.operator == second.operator
                || file.get_failure_domain(first) == file.get_failure_domain(second)
        })
    }

    /// Lists the cosigners of `home` in the order in which they replace it: those in its area first.
    pub fn list_successors(&self, home: HubId) -> Vec<HubId> {
        let get_area = |hub| self.file().get_area(self.get_hub(hub)?);
        let mut cosigners =
            self.get_group(home).map(|group| group.cosigners.clone()).unwrap_or_default();
        cosigners.sort_by_cached_key(|&hub| get_area(hub) != get_area(home));
        cosigners
    }

    pub fn get_group(&self, home: HubId) -> Option<&Group> {
        self.0.groups.get(&home)
    }

    /// Returns the group that `home` had in `version`, unless its notices have all expired.
    pub fn get_signing_group(&self, home: HubId, version: u32) -> Option<SigningGroup<'_>> {
        let (index, _, group) = self.0.groups.get_full(&home)?;
        if version >= group.version {
            return Some(SigningGroup { cosigners: &group.cosigners, replaced_at: None });
        }
        let former =
            self.hubs()[index].former_groups.iter().rfind(|group| group.version <= version)?;
        Some(SigningGroup { cosigners: &former.cosigners, replaced_at: Some(former.replaced_at) })
    }

    pub fn groups(&self) -> impl Iterator<Item = &Group> {
        self.0.groups.values()
    }
}

impl Group {
    /// `t`: how many cosignatures a notice needs. Any two such sets share a cosigner.
    pub fn threshold(&self) -> usize {
        compute_threshold(self.cosigners.len())
    }

    /// `r`: any set of this many cosigners shares one with the signers of every notice.
    pub fn read_quorum(&self) -> usize {
        compute_read_quorum(self.cosigners.len())
    }

    /// The larger of `r` before and after the group's last change. It applies until `t` cosigners
    /// have caught up under the new version.
    pub fn transitional_read_quorum(&self) -> usize {
        compute_read_quorum(self.previous_cosigners.len()).max(self.read_quorum())
    }

    /// Whether `t` of the cosigners before the group's last change satisfy `is_holder`, or all that
    /// remain of them. A read quorum of that version then includes one.
    pub fn has_previous_threshold(&self, is_holder: impl Fn(&HubId) -> bool) -> bool {
        let remaining =
            || self.previous_cosigners.iter().filter(|hub| self.cosigners.contains(hub));
        let threshold = compute_threshold(self.previous_cosigners.len()).min(remaining().count());
        remaining().filter(|hub| is_holder(hub)).count() >= threshold
    }

    /// The cosigner that the group's last change removed. Until that change is settled, it can be
    /// the only hub that still stores a witnessed fact.
    pub fn former_cosigner(&self) -> Option<HubId> {
        self.previous_cosigners.iter().copied().find(|hub| !self.cosigners.contains(hub))
    }

    /// The home hub, then the cosigners.
    pub fn members(&self) -> impl Iterator<Item = HubId> {
        std::iter::once(self.home).chain(self.cosigners.iter().copied())
    }

    pub fn contains(&self, hub: HubId) -> bool {
        self.members().any(|member| member == hub)
    }
}

impl SigningGroup<'_> {
    pub fn threshold(&self) -> usize {
        compute_threshold(self.cosigners.len())
    }
}

fn compute_threshold(cosigner_count: usize) -> usize {
    cosigner_count / 2 + 1
}

fn compute_read_quorum(cosigner_count: usize) -> usize {
    cosigner_count + 1 - compute_threshold(cosigner_count)
}
