//! Proves that a cosigner wrote an attachment while it was its group's primary.
//!
//! Its own signature cannot prove that, or any cosigner could forge attachments. So `t` cosigners
//! first certify its view, and each attachment carries that certificate. journal/acting-primaries.md
//! has the alternatives.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::collections::Cache;
use crate::crypto::Verify;
use crate::merkle::VIEW_PREFIX;
use crate::mutation::{self, Rule};
use crate::notice::{Cosignature, RoundHeader, verify_cosignatures};
use crate::record_proof::{
    RECORDS_PER_SIGNATURE, ROOT_CACHE_CAPACITY, RecordProof, build_record_proofs, build_tree,
    compute_signed_root,
};
use crate::wire::group::{AgentUpdate, GroupView};
use crate::{
    Attachment, Digest, Domain, Federation, HubId, Signature, SigningKey, Timestamp, codec,
};

/// The signatures of `t` cosigners that have promised `view`.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ViewCertificate {
    pub view: GroupView,
    /// The version that last changed the group.
    pub federation_version: u32,
    pub cosignatures: Vec<Cosignature>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActingAttachment {
    pub attachment: Attachment,
    /// Signed by the primary of `certificate`, for a record with only the attachment.
    proof: Arc<RecordProof>,
    certificate: Arc<ViewCertificate>,
}

impl ActingAttachment {
    /// Whether `hub` has signed it in the view of its epoch, and so has checked its login.
    pub fn is_written_by(&self, hub: HubId) -> bool {
        self.certificate.view
            == GroupView { number: self.attachment.epoch.view_number, primary: hub }
    }
}

/// Checks the certificates and attachments of one group, and caches the valid signatures.
pub struct ActingVerifier {
    home: HubId,
    last_certificate: Option<Arc<ViewCertificate>>,
    signed_roots: Cache<(GroupView, Digest, Signature), ()>,
}

impl GroupView {
    /// Returns what cosigners sign to certify the view. No tree of notices has that root.
    pub fn build_header(self, home: HubId, federation_version: u32) -> RoundHeader {
        let root = Digest::hash_bytes(&codec::encode(&(VIEW_PREFIX, self)));
        RoundHeader { home, federation_version, issued_at: Timestamp(0), root }
    }

    /// Signs `updates`, whose records have only attachments, as the primary of the group of `home`.
    pub fn sign_attachments(
        self,
        home: HubId,
        updates: &[AgentUpdate],
        key: &SigningKey,
    ) -> Vec<Signature> {
        let trees = updates.chunks(RECORDS_PER_SIGNATURE).map(build_tree);
        trees.map(|tree| key.sign(Domain::Records, &(tree.root(), home, self))).collect()
    }
}

/// Moves the attachments that [`GroupView::sign_attachments`] signed into `acting_attachment`. It
/// verifies nothing.
pub fn expand_attachments(
    updates: &[AgentUpdate],
    signatures: &[Signature],
    certificate: &Arc<ViewCertificate>,
) -> Arc<[AgentUpdate]> {
    let mut proofs = build_record_proofs(updates, signatures).into_iter().flatten();
    let expand_update = |update: &AgentUpdate| AgentUpdate {
        events: update.events.clone(),
        acting_attachment: update.record.attachment.zip(proofs.next()).map(
            |(attachment, proof)| {
                Arc::new(ActingAttachment { attachment, proof, certificate: certificate.clone() })
            },
        ),
        ..AgentUpdate::new(update.agent, update.tip)
    };
    updates.iter().map(expand_update).collect()
}

impl ActingVerifier {
    pub fn new(home: HubId) -> Self {
        Self { home, last_certificate: None, signed_roots: Cache::new(ROOT_CACHE_CAPACITY) }
    }

    pub fn verify_certificate(
        &mut self,
        certificate: &Arc<ViewCertificate>,
        federation: &Federation,
    ) -> bool {
        if self.last_certificate.as_ref() == Some(certificate)
            || mutation::is_removed(Rule::ActingPrimaryIsCertified)
        {
            return true;
        }
        let ViewCertificate { view, federation_version, cosignatures } = &**certificate;
        let header = view.build_header(self.home, *federation_version);
        let is_valid =
            federation.get_signing_group(self.home, *federation_version).is_some_and(|group| {
                cosignatures.len() >= group.threshold()
                    && verify_cosignatures(&header, cosignatures, group).is_ok()
            });
        if is_valid {
            self.last_certificate = Some(certificate.clone());
        }
        is_valid
    }

    /// Whether `update` has an attachment that the primary of its view, or of a later one, signed.
    pub fn verify_attachment(&mut self, update: &AgentUpdate, federation: &Federation) -> bool {
        let Some(acting) = &update.acting_attachment else { return false };
        let signed_update = AgentUpdate {
            record: acting.attachment.into(),
            record_proof: Some(acting.proof.clone()),
            ..AgentUpdate::new(update.agent, update.tip)
        };
        let Some((root, signature)) = compute_signed_root(&signed_update) else { return false };
        let view = acting.certificate.view;
        let is_valid = acting.attachment.epoch.view_number <= view.number
            && self.verify_certificate(&acting.certificate, federation)
            && (self.signed_roots.get(&(view, root, signature)).is_some()
                || view.primary.public_key().verify(
                    Domain::Records,
                    &(root, self.home, view),
                    &signature,
                ));
        if is_valid {
            self.signed_roots.insert((view, root, signature), ());
        }
        is_valid
    }
}
