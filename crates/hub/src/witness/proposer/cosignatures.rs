//! The verified cosignatures of one round or renewal.

use std::collections::BTreeMap;
use std::sync::Arc;

use zoweave_protocol::notice::{
    Cosignature, EntrySet, RoundCertificate, RoundHeader, RoundSignature,
};
use zoweave_protocol::{Group, HubId, SigningKey};

pub(super) struct Cosignatures {
    pub header: RoundHeader,
    /// Each cosigner's latest signature, by cosigner index.
    signatures: BTreeMap<u8, RoundSignature>,
}

impl Cosignatures {
    pub fn new(header: RoundHeader) -> Self {
        Self { header, signatures: BTreeMap::new() }
    }

    /// Ignores a signature once all of `open` is approved, since it would only enlarge the notices.
    pub fn add_signature(
        &mut self,
        group: &Group,
        open: EntrySet,
        cosigner: HubId,
        signature: RoundSignature,
    ) {
        match group.cosigners.iter().position(|member| *member == cosigner) {
            _ if self.find_approved(group, open) == Some(open) => {}
            Some(index) if self.header.verify_cosignature(cosigner, &signature) => {
                self.signatures.insert(index as u8, signature);
            }
            _ => tracing::warn!(%cosigner, "ignoring an invalid cosignature"),
        }
    }

    /// Returns the entries of `open` that `t` cosigners have signed, or `None` if fewer have answered.
    pub fn find_approved(&self, group: &Group, open: EntrySet) -> Option<EntrySet> {
        let threshold = group.threshold();
        let count_signers =
            |index| self.signatures.values().filter(|signature| signature.covers(index)).count();
        (self.signatures.len() >= threshold)
            .then(|| open.iter().filter(|index| count_signers(*index) >= threshold).collect())
    }

    pub fn to_vec(&self) -> Vec<Cosignature> {
        self.signatures
            .iter()
            .map(|(&cosigner_index, &signature)| Cosignature { cosigner_index, signature })
            .collect()
    }

    pub fn sign_as_home(&self, key: &SigningKey, excluded: EntrySet) -> Arc<RoundCertificate> {
        let home_signature = self.header.sign_as_home(key, excluded);
        Arc::new(RoundCertificate {
            header: self.header,
            cosignatures: self.to_vec(),
            home_signature,
        })
    }
}
