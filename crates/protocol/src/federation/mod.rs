//! The federation file: each hub's key, operator, address and cosigners, signed by the maintainers.

mod assignment;
mod file;

use std::sync::Arc;

pub use self::file::{FederationError, FederationFile, HubDescriptor, HubEntry, Maintainers};
use crate::HubId;
use crate::collections::HashMap;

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
}

impl Federation {
    /// Checks the file's structure, and that a threshold of its own maintainers signed it.
    pub fn new(file: FederationFile) -> Result<Self, FederationError> {
        file.validate_structure()?;
        file.verify_signatures(&file.maintainers)?;
        let indexes_by_name: HashMap<String, usize> =
            file.hubs.iter().enumerate().map(|(index, hub)| (hub.name.clone(), index)).collect();
        let build_group = |hub: &HubEntry| Group {
            home: hub.id,
            cosigners: hub
                .cosigners
                .iter()
                .map(|name| file.hubs[indexes_by_name[name]].id)
                .collect(),
        };
        let groups = file.hubs.iter().map(|hub| (hub.id, build_group(hub))).collect();
        Ok(Self(Arc::new(Indexed { file, groups, indexes_by_name })))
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

    /// Finds a hub by name, in any letter case.
    pub fn find_hub(&self, name: &str) -> Option<&HubEntry> {
        let indexes = &self.0.indexes_by_name;
        let index = indexes.get(name).or_else(|| indexes.get(&name.to_ascii_lowercase()))?;
        Some(&self.hubs()[*index])
    }

    pub fn get_group(&self, home: HubId) -> Option<&Group> {
        self.0.groups.get(&home)
    }

    pub fn groups(&self) -> impl Iterator<Item = &Group> {
        self.0.groups.values()
    }
}

impl Group {
    /// `t`: how many cosignatures a notice needs. Any two such sets share a cosigner.
    pub fn threshold(&self) -> usize {
        self.cosigners.len() / 2 + 1
    }

    /// `r`: any set of this many cosigners shares one with the signers of every notice.
    pub fn read_quorum(&self) -> usize {
        self.cosigners.len() + 1 - self.threshold()
    }

    /// The home hub, then the cosigners.
    pub fn members(&self) -> impl Iterator<Item = HubId> {
        std::iter::once(self.home).chain(self.cosigners.iter().copied())
    }

    pub fn contains(&self, hub: HubId) -> bool {
        self.members().any(|member| member == hub)
    }
}

#[cfg(test)]
mod tests;
