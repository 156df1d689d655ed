//! Turns a maintainer's request into a series of versions, each a safe step from the one before.

use super::assignment::Assignment;
use super::{
    FederationError, FederationFile, FormerName, HubDescriptor, HubLocation, HubSize, Maintainers,
};
use crate::Timestamp;

/// Hubs are named in any letter case.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum FederationChange {
    /// Existing groups change only if they have fewer than five cosigners.
    AddHubs(Vec<HubDescriptor>),
    /// Also replaces these hubs in every group that they cosign for, where another hub is available.
    RemoveHubs(Vec<String>),
    /// Adds a hub under the name of a listed one, which is renamed to `NAME-replaced` and stays until
    /// its agents have moved.
    ReplaceHub(HubDescriptor),
    SetAddress {
        hub: String,
        address: String,
    },
    /// Changes no group.
    SetLocation {
        hub: String,
        location: HubLocation,
    },
    /// Changes no group, and no other hint.
    SetArea {
        hubs: Vec<String>,
        area: String,
    },
    /// Changes no group, and no other hint.
    SetSize {
        hub: String,
        size: HubSize,
    },
    /// Without a `replacement`, the best available hub is chosen.
    ReplaceCosigner {
        hub: String,
        cosigner: String,
        replacement: Option<String>,
    },
    SetMaintainers(Maintainers),
    /// Applies the choice of cosigners to every group. It plans no version if no group can improve.
    ReassignCosigners,
}

/// Unsigned versions that follow `base`.
struct Plan<'a> {
    base: &'a FederationFile,
    versions: Vec<FederationFile>,
    issued_at: Timestamp,
}

impl FederationFile {
    /// Returns the unsigned versions that carry out `change`, in the order of publication.
    pub fn plan_change(
        &self,
        change: FederationChange,
        issued_at: Timestamp,
    ) -> Result<Vec<Self>, FederationError> {
        let mut plan =
            Plan { base: self, versions: Vec::new(), issued_at: issued_at.max(self.issued_at) };
        match change {
            FederationChange::AddHubs(descriptors) => plan.add_hubs(self.clone(), descriptors)?,
            FederationChange::ReplaceHub(descriptor) => {
                plan.add_hubs(self.release_name(&descriptor.name)?, vec![descriptor])?
            }
            FederationChange::RemoveHubs(names) => plan.remove_hubs(&names)?,
            FederationChange::SetAddress { hub, address } => {
                let mut draft = self.clone();
                draft.hubs[self.find_index(&hub)?].address = address;
                plan.push_version(draft)?;
            }
            FederationChange::SetLocation { hub, location } => {
                let mut draft = self.clone();
                draft.set_location(self.hubs[self.find_index(&hub)?].id, location);
                plan.push_version(draft)?;
            }
            FederationChange::SetArea { hubs, area } => {
                let mut draft = self.clone();
                draft.set_area(&hubs, &area)?;
                plan.push_version(draft)?;
            }
            FederationChange::SetSize { hub, size } => {
                let mut draft = self.clone();
                draft.set_size(&hub, size)?;
                plan.push_version(draft)?;
            }
            FederationChange::ReplaceCosigner { hub, cosigner, replacement } => {
                plan.push_version(self.replace_cosigner(
                    &hub,
                    &cosigner,
                    replacement.as_deref(),
                )?)?;
            }
            FederationChange::SetMaintainers(maintainers) => {
                plan.push_version(Self { maintainers, ..self.clone() })?;
            }
            FederationChange::ReassignCosigners => plan.reassign_cosigners()?,
        }
        Ok(plan.versions)
    }

    /// Renames the hub that has `name`.
    fn release_name(&self, name: &str) -> Result<Self, FederationError> {
        let (index, mut draft) = (self.find_index(name)?, self.clone());
        let (name, id) = (self.hubs[index].name.clone(), self.hubs[index].id);
        let new_name = format!("{name}-replaced");
        for hub in &mut draft.hubs {
            let names = hub.cosigners.iter_mut().chain([&mut hub.name]);
            names.filter(|other| **other == name).for_each(|other| other.clone_from(&new_name));
        }
        draft.former_names.push(FormerName { name, id });
        Ok(draft)
    }

    fn replace_cosigner(
        &self,
        hub: &str,
        cosigner: &str,
        replacement: Option<&str>,
    ) -> Result<Self, FederationError> {
        let (home, cosigner) = (self.find_index(hub)?, self.find_name(cosigner)?);
        let name = self.hubs[home].name.clone();
        if !self.hubs[home].cosigners.contains(&cosigner) {
            return Err(FederationError::NotCosigner { name, cosigner });
        }
        let mut draft = self.clone();
        draft.hubs[home].cosigners.retain(|name| *name != cosigner);
        if let Some(replacement) = replacement {
            draft.hubs[home].cosigners.push(self.find_name(replacement)?);
        } else if !Assignment::new(&mut draft).add_cosigner(home, &[cosigner]) {
            return Err(FederationError::NoReplacement { name });
        }
        Ok(draft)
    }

    pub(super) fn find_index(&self, name: &str) -> Result<usize, FederationError> {
        (self.hubs.iter().position(|hub| hub.name.eq_ignore_ascii_case(name)))
            .ok_or_else(|| FederationError::UnknownHub { name: name.to_owned() })
    }

    fn find_name(&self, name: &str) -> Result<String, FederationError> {
        Ok(self.hubs[self.find_index(name)?].name.clone())
    }
}

impl Plan<'_> {
    /// New groups start at their full size. Existing ones grow by one cosigner per version.
    fn add_hubs(
        &mut self,
        mut draft: FederationFile,
        descriptors: Vec<HubDescriptor>,
    ) -> Result<(), FederationError> {
        let old_hub_count = self.base.hubs.len();
        let grow_old_groups = |draft: &mut FederationFile| {
            let mut assignment = Assignment::new(draft);
            (0..old_hub_count).filter(|&home| assignment.grow_group(home)).count()
        };
        draft.append_hubs(descriptors);
        let new_hubs = old_hub_count..draft.hubs.len();
        Assignment::new(&mut draft).fill_groups(new_hubs);
        grow_old_groups(&mut draft);
        loop {
            self.push_version(draft)?;
            draft = self.create_draft();
            if grow_old_groups(&mut draft) == 0 {
                return Ok(());
            }
        }
    }

    /// Takes one hub per version out of its groups, since several may cosign for one group. They stay
    /// listed until the last version, so that those groups can still copy what they signed.
    fn remove_hubs(&mut self, names: &[String]) -> Result<(), FederationError> {
        let names: Vec<String> =
            names.iter().map(|name| self.base.find_name(name)).collect::<Result<_, _>>()?;
        let hub_count = self.base.hubs.iter().filter(|hub| !names.contains(&hub.name)).count();
        if hub_count < 2 {
            return Err(FederationError::TooFewHubs { hub_count });
        }
        for name in &names {
            let mut draft = self.create_draft();
            let affected_groups: Vec<usize> = (0..draft.hubs.len())
                .filter(|&home| draft.hubs[home].cosigners.contains(name))
                .filter(|&home| !names.contains(&draft.hubs[home].name))
                .collect();
            if affected_groups.is_empty() {
                continue;
            }
            for &home in &affected_groups {
                draft.hubs[home].cosigners.retain(|cosigner| cosigner != name);
            }
            let mut assignment = Assignment::new(&mut draft);
            for home in affected_groups {
                assignment.add_cosigner(home, &names);
            }
            self.push_version(draft)?;
        }
        let mut draft = self.create_draft();
        for hub in draft.hubs.extract_if(.., |hub| names.contains(&hub.name)) {
            draft.locations.remove(&hub.id);
            draft.former_names.push(FormerName { name: hub.name, id: hub.id });
        }
        self.push_version(draft)
    }

    /// Each version replaces at most one cosigner of each group.
    fn reassign_cosigners(&mut self) -> Result<(), FederationError> {
        loop {
            let mut draft = self.create_draft();
            let homes = 0..draft.hubs.len();
            let mut assignment = Assignment::new(&mut draft);
            if homes.filter(|&home| assignment.improve_group(home)).count() == 0 {
                return Ok(());
            }
            self.push_version(draft)?;
        }
    }

    fn create_draft(&self) -> FederationFile {
        self.versions.last().unwrap_or(self.base).clone()
    }

    fn push_version(&mut self, mut draft: FederationFile) -> Result<(), FederationError> {
        let previous = self.versions.last().unwrap_or(self.base);
        draft.version = previous.version.saturating_add(1);
        draft.issued_at = self.issued_at;
        draft.signatures.clear();
        draft.derive_group_histories(previous);
        draft.validate_succession(previous)?;
        self.versions.push(draft);
        Ok(())
    }
}
