//! What a cosigner does as its group's primary, in place of the home hub.
//!
//! Its empty round has `t` cosigners certify its view. It then writes attachments under that
//! certificate, and serves the notices that the home hub has signed.

use std::sync::Arc;

use zoweave_protocol::acting::{ViewCertificate, expand_attachments};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::group::{AgentUpdate, Authority, Proposal};
use zoweave_protocol::{AgentId, AgentRecord, Attachment, Tip};
use zoweave_runtime::scheduling::Cost;

use super::notice_recovery::NoticeRecovery;
use super::notices::Notices;
use super::round::Round;
use super::tip_checks::TipChecks;
use crate::witness::budget::SCANNING;
use crate::witness::replica::{AgentEntry, NoticeKey, Replica};
use crate::{Context, Event};

#[derive(Default)]
pub(in crate::witness) struct Acting {
    certificate: Option<Arc<ViewCertificate>>,
    /// These wait for a round. The replica stores only attachments that it can prove.
    unsigned_attachments: HashMap<AgentId, Attachment>,
    /// The `cold_start_number` under which each otherwise withheld agent has logged in here.
    pub login_markers: HashMap<AgentId, u64>,
    last_loaded_notices: Option<NoticeKey>,
    pub has_loaded_notices: bool,
    pub notice_recovery: NoticeRecovery,
    pub tip_checks: TipChecks,
}

impl Acting {
    pub fn add_attachment(&mut self, entry: AgentEntry, attachment: Attachment) {
        let agent = entry.key_state.agent;
        if Some(attachment.rank()) > self.complete_entry(entry).attachment().map(Attachment::rank) {
            self.unsigned_attachments.insert(agent, attachment);
        }
    }

    /// Returns `entry` with any later attachment that waits for a round.
    pub fn complete_entry(&self, mut entry: AgentEntry) -> AgentEntry {
        let unsigned = self.unsigned_attachments.get(&entry.key_state.agent).copied();
        if unsigned.map(Attachment::rank) > entry.attachment().map(Attachment::rank) {
            (entry.record.attachment, entry.acting_attachment) = (unsigned, None);
        }
        entry
    }

    /// A stored notice for `tip` can predate an event or a cold start.
    pub(super) fn may_serve_tip(&self, replica: &Replica, entry: &AgentEntry, tip: Tip) -> bool {
        let acting_marker = self.login_markers.get(&entry.key_state.agent).copied().unwrap_or(0);
        entry.is_latest_tip(tip)
            && replica.is_valid_login_marker(entry.login_marker.max(acting_marker))
    }

    pub(super) fn get_certificate(&self, replica: &Replica) -> Option<&Arc<ViewCertificate>> {
        self.certificate.as_ref().filter(|certificate| {
            (Some(certificate.view), certificate.federation_version)
                == (replica.view, replica.group.version)
        })
    }

    pub(super) fn load_notices(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        notices: &mut Notices,
    ) {
        while !self.has_loaded_notices && !context.io.budget.is_exhausted(SCANNING) {
            if let Some((key, batch)) =
                replica.read_next_notices(&context.io.store, self.last_loaded_notices)
            {
                context.io.budget.charge(SCANNING, Cost::of_rows(4 + batch.entries.len() / 8));
                self.last_loaded_notices = Some(key);
                notices.add_stored_batch(context, batch);
            } else {
                self.has_loaded_notices = true;
                context.emit(Event::NoticesLoaded);
            }
        }
    }

    /// Signs the attachments of `updates`, and stores them as any cosigner does.
    pub(super) fn build_proposal(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        updates: Vec<AgentUpdate>,
    ) -> Proposal {
        let keep_attachment = |update: AgentUpdate| {
            let unsigned = self.unsigned_attachments.swap_remove(&update.agent);
            let attachment = [unsigned, update.attachment()]
                .into_iter()
                .flatten()
                .max_by_key(|attachment| attachment.rank());
            let record = AgentRecord { attachment, registration: None };
            AgentUpdate {
                events: update.events,
                record,
                ..AgentUpdate::new(update.agent, update.tip)
            }
        };
        let mut proposal =
            Proposal::new(context.io.now.wall, updates.into_iter().map(keep_attachment).collect());
        let Some(certificate) = self.get_certificate(replica) else {
            let view_number =
                replica.get_view_number_of(context.hub_id).expect("this hub is the primary");
            return Proposal { authority: Authority::Candidate { view_number }, ..proposal };
        };
        proposal.record_signatures = certificate.view.sign_attachments(
            replica.group.home,
            &proposal.updates,
            &context.config.key,
        );
        let signed_updates =
            expand_attachments(&proposal.updates, &proposal.record_signatures, certificate);
        replica.merge_proposed_records(context, &signed_updates, &[]);
        Proposal { authority: Authority::Acting(certificate.clone()), ..proposal }
    }

    /// A change of the view or of the group ends all rounds, so `round` is for the current ones.
    pub(super) fn record_completion(&mut self, replica: &Replica, round: &Round) {
        if let (Authority::Candidate { .. }, Some(view)) = (&round.proposal.authority, replica.view)
        {
            let (federation_version, cosignatures) =
                (replica.group.version, round.cosignatures.to_vec());
            self.certificate =
                Some(Arc::new(ViewCertificate { view, federation_version, cosignatures }));
        }
    }
}
