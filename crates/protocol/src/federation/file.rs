//! The JSON form of the federation file, its validation and its signatures.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::HubLocation;
use super::assignment::Assignment;
use crate::crypto::Verify;
use crate::{Digest, Domain, HubId, PublicKey, Signature, SigningKey, Timestamp, codec};

/// Bounds the size of a notice and the cost of checking it.
const MAX_COSIGNER_COUNT: usize = 15;
/// The length limit of a DNS name.
const MAX_NAME_LENGTH: usize = 253;

/// A federation file that may still be incomplete or unsigned.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FederationFile {
    pub version: u32,
    pub issued_at: Timestamp,
    pub maintainers: Maintainers,
    pub hubs: Vec<HubEntry>,
    #[serde(default)]
    pub locations: BTreeMap<HubId, HubLocation>,
    /// The names that hubs had when they were removed or replaced, oldest first. Addresses with
    /// them keep working.
    #[serde(default)]
    pub former_names: Vec<FormerName>,
    pub signatures: BTreeMap<PublicKey, Signature>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Maintainers {
    pub keys: BTreeSet<PublicKey>,
    pub threshold: usize,
}

/// The public facts that an operator gives the maintainers to have a hub added.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HubDescriptor {
    pub name: String,
    pub id: HubId,
    pub operator: String,
    /// `host:port` of the hub's TLS listener.
    pub address: String,
    #[serde(default, skip_serializing_if = "HubLocation::is_empty")]
    pub location: HubLocation,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HubEntry {
    pub name: String,
    pub id: HubId,
    pub operator: String,
    pub address: String,
    /// Names of other hubs.
    pub cosigners: Vec<String>,
    /// The version that last changed `cosigners`.
    pub group_version: u32,
    /// The previous group, and any earlier one whose notices may still be valid, oldest first.
    /// With them the latest file alone verifies every notice.
    pub former_groups: Vec<FormerGroup>,
}

impl HubEntry {
    /// Returns the address to dial. `peer_addresses` overrides the file's addresses by hub name.
    pub fn select_address<'a>(&'a self, peer_addresses: &'a BTreeMap<String, String>) -> &'a str {
        peer_addresses.get(&self.name).unwrap_or(&self.address)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FormerGroup {
    /// The version that introduced the group.
    pub version: u32,
    /// Keys, since a former cosigner may have left the federation.
    pub cosigners: Vec<HubId>,
    /// The `issued_at` of the version that changed the group.
    pub replaced_at: Timestamp,
}

/// If the file still lists the hub `id`, it was replaced, and its agents are to leave it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FormerName {
    pub name: String,
    pub id: HubId,
}

#[derive(Debug, thiserror::Error)]
pub enum FederationError {
    #[error("malformed federation file: {0}")]
    Malformed(serde_json::Error),
    #[error("a federation needs at least 2 hubs, and this one has {hub_count}")]
    TooFewHubs { hub_count: usize },
    #[error(
        "hub name {name:?} must have 1 to {MAX_NAME_LENGTH} characters from a-z, 0-9, '.', '_' and '-'"
    )]
    InvalidName { name: String },
    #[error("hub {name:?} has the same name or key as another hub")]
    DuplicateHub { name: String },
    #[error(
        "hub {name:?} must have 1 to {MAX_COSIGNER_COUNT} distinct other hubs of the federation as cosigners"
    )]
    InvalidCosigners { name: String },
    #[error("maintainer threshold {threshold} must be between 1 and the key count {key_count}")]
    InvalidThreshold { threshold: usize, key_count: usize },
    #[error(
        "federation version {version} has {signature_count} valid maintainer signatures and needs {threshold}"
    )]
    TooFewSignatures { version: u32, signature_count: usize, threshold: usize },
    #[error("address {address:?} of hub {name:?} must have the form HOST:PORT")]
    InvalidAddress { name: String, address: String },
    #[error(
        "version {version} must directly follow version {previous_version}, with no earlier issued_at"
    )]
    NotSuccessor { version: u32, previous_version: u32 },
    #[error("version {version} changes more than one cosigner of hub {name:?}")]
    UnsafeGroupChange { name: String, version: u32 },
    #[error(
        "group_version or former_groups of hub {name:?} does not follow from the previous version"
    )]
    InvalidGroupHistory { name: String },
    #[error("the federation has no hub named {name:?}")]
    UnknownHub { name: String },
    #[error("hub {cosigner:?} is not a cosigner of hub {name:?}")]
    NotCosigner { name: String, cosigner: String },
    #[error("every other hub already cosigns for hub {name:?}; add a hub first")]
    NoReplacement { name: String },
}

impl FederationFile {
    /// Creates version 1, with no hubs.
    pub fn new(maintainers: Maintainers, issued_at: Timestamp) -> Self {
        let (hubs, locations, former_names, signatures) = Default::default();
        Self { version: 1, issued_at, maintainers, hubs, locations, former_names, signatures }
    }

    /// Creates a complete version 1 that has one maintainer.
    pub fn create_signed(
        hubs: Vec<HubDescriptor>,
        maintainer_key: &SigningKey,
        issued_at: Timestamp,
    ) -> Self {
        let maintainers = Maintainers { keys: [maintainer_key.public_key()].into(), threshold: 1 };
        let mut file = Self::new(maintainers, issued_at);
        file.add_founding_hubs(hubs);
        file.sign(maintainer_key);
        file
    }

    pub fn from_json(text: &str) -> Result<Self, FederationError> {
        serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(FederationError::Malformed)
    }

    /// Omits empty `locations` and `former_names`, and unset hints, so that an operator can go back to a
    /// release from before those fields. The binary encoding cannot omit a field.
    pub fn to_json(&self) -> String {
        let mut value = serde_json::to_value(self).expect("a federation file is serializable");
        let locations = value["locations"].as_object_mut().into_iter().flatten();
        for hints in locations.filter_map(|(_, location)| location.as_object_mut()) {
            hints.retain(|_, hint| !hint.is_null());
        }
        if let Some(fields) = value.as_object_mut().filter(|_| self.locations.is_empty()) {
            fields.shift_remove("locations");
        }
        if let Some(fields) = value.as_object_mut().filter(|_| self.former_names.is_empty()) {
            fields.shift_remove("former_names");
        }
        format!("{value:#}\n")
    }

    /// Adds hubs to a federation that has not run yet, and assigns all cosigners afresh.
    pub fn add_founding_hubs(&mut self, hubs: Vec<HubDescriptor>) {
        self.append_hubs(hubs);
        self.assign_founding_cosigners();
    }

    /// Sets the location of `hub` in a federation that has not run yet, and assigns all cosigners afresh.
    pub fn set_founding_location(
        &mut self,
        hub: &str,
        location: HubLocation,
    ) -> Result<(), FederationError> {
        self.set_location(self.hubs[self.find_index(hub)?].id, location);
        self.assign_founding_cosigners();
        Ok(())
    }

    /// Adds hubs without cosigners.
    pub(super) fn append_hubs(&mut self, descriptors: Vec<HubDescriptor>) {
        for descriptor in descriptors {
            self.set_location(descriptor.id, descriptor.location.clone());
            self.former_names.retain(|former| former.id != descriptor.id);
            self.hubs.push(descriptor.into());
        }
    }

    /// Assigns all cosigners afresh, in a federation that has not run yet.
    pub fn assign_founding_cosigners(&mut self) {
        self.hubs.iter_mut().for_each(|hub| hub.cosigners.clear());
        let homes = 0..self.hubs.len();
        Assignment::new(self).fill_groups(homes);
        self.signatures.clear();
    }

    pub fn sign(&mut self, maintainer_key: &SigningKey) {
        let signature = maintainer_key.sign(Domain::Federation, &self.signed_fields());
        self.signatures.insert(maintainer_key.public_key(), signature);
    }

    /// Hashes what the maintainers sign. Copies that differ only in signatures have equal digests.
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_bytes(&codec::encode(&self.signed_fields()))
    }

    /// Checks that a threshold of `maintainers` signed this version.
    pub fn verify_signatures(&self, maintainers: &Maintainers) -> Result<(), FederationError> {
        let signature_count = (self.signatures.iter())
            .filter(|(key, _)| maintainers.keys.contains(key))
            .filter(|(key, signature)| {
                key.verify(Domain::Federation, &self.signed_fields(), signature)
            })
            .count();
        let (version, threshold) = (self.version, maintainers.threshold);
        if signature_count < threshold {
            return Err(FederationError::TooFewSignatures { version, signature_count, threshold });
        }
        Ok(())
    }

    pub(super) fn validate_structure(&self) -> Result<(), FederationError> {
        let (threshold, key_count) = (self.maintainers.threshold, self.maintainers.keys.len());
        if !(1..=key_count).contains(&threshold) {
            return Err(FederationError::InvalidThreshold { threshold, key_count });
        }
        if self.hubs.len() < 2 {
            return Err(FederationError::TooFewHubs { hub_count: self.hubs.len() });
        }
        let (mut names, mut ids) = (BTreeSet::new(), BTreeSet::new());
        for hub in &self.hubs {
            HubDescriptor::validate_name(&hub.name)?;
            let port = hub.address.rsplit_once(':').filter(|(host, _)| !host.is_empty());
            if port.is_none_or(|(_, port)| port.parse::<u16>().is_err()) {
                let (name, address) = (hub.name.clone(), hub.address.clone());
                return Err(FederationError::InvalidAddress { name, address });
            }
            if hub.group_version > self.version {
                return Err(FederationError::InvalidGroupHistory { name: hub.name.clone() });
            }
            if !names.insert(&hub.name) || !ids.insert(hub.id) {
                return Err(FederationError::DuplicateHub { name: hub.name.clone() });
            }
        }
        for hub in &self.hubs {
            let valid_cosigners: BTreeSet<_> = hub
                .cosigners
                .iter()
                .filter(|name| **name != hub.name && names.contains(name))
                .collect();
            if valid_cosigners.len() != hub.cosigners.len()
                || !(1..=MAX_COSIGNER_COUNT).contains(&hub.cosigners.len())
            {
                return Err(FederationError::InvalidCosigners { name: hub.name.clone() });
            }
        }
        Ok(())
    }

    /// Signatures cover the binary encoding, so reformatting the JSON does not invalidate them.
    /// Each later list is a suffix that is omitted if it and all after it are empty, so earlier files
    /// keep their signatures.
    fn signed_fields(&self) -> impl Serialize {
        #[derive(Serialize)]
        #[serde(untagged)]
        enum Suffix<T> {
            Absent,
            Present(Vec<T>),
        }
        fn collect_suffix<T>(items: impl Iterator<Item = T>, is_last: bool) -> Suffix<T> {
            let items = Vec::from_iter(items);
            if items.is_empty() && is_last { Suffix::Absent } else { Suffix::Present(items) }
        }
        let locations = || self.locations.iter();
        let regions = locations().map(|(hub, hints)| (hub, &hints.region, &hints.failure_domain));
        let areas = locations().filter_map(|(hub, hints)| Some((hub, hints.area.as_ref()?)));
        let sizes = locations().filter_map(|(hub, hints)| Some((hub, hints.size?)));
        let lacks_sizes = sizes.clone().next().is_none();
        let is_last = self.former_names.is_empty() && lacks_sizes;
        let (regions, areas) = (collect_suffix(regions, is_last), collect_suffix(areas, is_last));
        let names = collect_suffix(self.former_names.iter(), lacks_sizes);
        let sizes = collect_suffix(sizes, true);
        (self.version, self.issued_at, &self.maintainers, &self.hubs, regions, areas, names, sizes)
    }
}

impl HubDescriptor {
    pub fn validate_name(name: &str) -> Result<(), FederationError> {
        let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'.' | b'_' | b'-');
        if !(1..=MAX_NAME_LENGTH).contains(&name.len()) || !name.bytes().all(is_allowed) {
            return Err(FederationError::InvalidName { name: name.to_owned() });
        }
        Ok(())
    }
}

/// The result has no location, which an entry does not hold.
impl From<HubEntry> for HubDescriptor {
    fn from(HubEntry { name, id, operator, address, .. }: HubEntry) -> Self {
        Self { name, id, operator, address, location: HubLocation::default() }
    }
}

impl From<HubDescriptor> for HubEntry {
    fn from(HubDescriptor { name, id, operator, address, .. }: HubDescriptor) -> Self {
        Self {
            name,
            id,
            operator,
            address,
            cosigners: Vec::new(),
            group_version: 1,
            former_groups: Vec::new(),
        }
    }
}
