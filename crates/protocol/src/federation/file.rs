//! The JSON form of the federation file, its validation and its signatures.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::assignment::assign_cosigners;
use crate::{Domain, HubId, PublicKey, Signature, SigningKey, Timestamp};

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
}

#[derive(Debug, thiserror::Error)]
pub enum FederationError {
    #[error("malformed federation file: {0}")]
    Malformed(#[from] serde_json::Error),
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
}

impl FederationFile {
    /// Creates version 1, with no hubs.
    pub fn new(maintainers: Maintainers, issued_at: Timestamp) -> Self {
        Self { version: 1, issued_at, maintainers, hubs: Vec::new(), signatures: BTreeMap::new() }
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
        Ok(serde_json::from_str(text.trim_start_matches('\u{feff}'))?)
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a federation file is serializable") + "\n"
    }

    /// Adds hubs to a federation that has not run yet, and assigns all cosigners afresh.
    pub fn add_founding_hubs(&mut self, hubs: Vec<HubDescriptor>) {
        self.hubs.extend(hubs.into_iter().map(HubEntry::from));
        self.hubs.iter_mut().for_each(|hub| hub.cosigners.clear());
        assign_cosigners(&mut self.hubs);
        self.signatures.clear();
    }

    pub fn sign(&mut self, maintainer_key: &SigningKey) {
        let signature = maintainer_key.sign(Domain::Federation, &self.signed_fields());
        self.signatures.insert(maintainer_key.public_key(), signature);
    }

    pub(super) fn verify_signatures(
        &self,
        maintainers: &Maintainers,
    ) -> Result<(), FederationError> {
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
    fn signed_fields(&self) -> impl Serialize {
        (self.version, self.issued_at, &self.maintainers, &self.hubs)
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

impl From<HubDescriptor> for HubEntry {
    fn from(HubDescriptor { name, id, operator, address }: HubDescriptor) -> Self {
        Self { name, id, operator, address, cosigners: Vec::new() }
    }
}
