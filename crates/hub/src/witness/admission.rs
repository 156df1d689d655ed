//! Decides which members may write, and bounds what they can make this hub store.
//!
//! Only the home hub and the primary add agents, and a cosigner gives each group a share of its disk.
//! Both rules must look like omissions to the rest of the protocol, which tolerates those.

use std::sync::Arc;

use zoweave_protocol::HubId;
use zoweave_protocol::acting::expand_attachments;
use zoweave_protocol::wire::group::{
    Authority, GroupBody, GroupReply, GroupRequest, MemberState, Proposal,
};
use zoweave_runtime::scheduling::{Cost, Job};

use super::frames::InboundFrame;
use super::replica::Replica;
use crate::Context;
use crate::limits::Limit;

/// A dishonest acting primary must not fill `group_bytes`, which would stop the home hub's rounds.
pub(super) fn may_primary_add_agents(context: &Context, replica: &Replica) -> bool {
    replica.get_used_bytes(&context.io.store) < context.config.quotas.group_bytes.0 / 4
}

/// Removes the updates that `replica` must not store. Returns false if the frame is to be treated
/// as lost. `state` is this hub's state in the group.
pub(super) fn admit_frame(
    context: &mut Context,
    replica: &mut Replica,
    job: Job,
    state: MemberState,
    inbound: &mut InboundFrame,
) -> bool {
    let peer = inbound.peer;
    let updates = match &mut inbound.frame.body {
        // A cosigner that stores no further rotation must not renew a notice either.
        GroupBody::Request(GroupRequest::Propose(proposal)) => {
            return admit_proposal(context, replica, peer, proposal)
                && check_quota(context, replica);
        }
        GroupBody::Request(GroupRequest::Renew(_) | GroupRequest::StoreNotices { .. }) => {
            return peer == replica.group.home && check_quota(context, replica);
        }
        GroupBody::Reply(
            GroupReply::Corrections(updates)
            | GroupReply::Fetched { updates, .. }
            | GroupReply::Logs(updates),
        ) => updates,
        _ => return true,
    };
    // A cosigner's catch-up needs every log. A home hub could otherwise give out invalid proofs,
    // have its cosigners forget a rotation in their next restores, and get the old tip signed.
    if state == MemberState::CaughtUp || replica.group.home == context.hub_id {
        let mut proofs = replica.verify_record_proofs(updates).into_iter();
        let received_count = updates.len();
        // Twice the primary's limit, so that a member takes what the others have accepted.
        let admits_acting_agents =
            replica.get_used_bytes(&context.io.store) < context.config.quotas.group_bytes.0 / 2;
        updates.retain(|update| {
            proofs.next().flatten().is_some()
                || replica.borrow_entry(&context.io.store, update.agent).is_some()
                || (admits_acting_agents
                    && replica.acting_verifier.verify_attachment(update, context.federation))
        });
        context.io.budget.charge(job, Cost::of_signatures(received_count - updates.len()));
    }
    check_quota(context, replica)
}

/// Returns whether `peer` has the authority that it claims. An acting primary's proposal is reduced
/// to what such a member may write.
fn admit_proposal(
    context: &Context,
    replica: &mut Replica,
    peer: HubId,
    proposal: &mut Proposal,
) -> bool {
    match &proposal.authority {
        Authority::Home { .. } => peer == replica.group.home,
        Authority::Candidate { .. } => proposal.updates.is_empty(),
        Authority::Acting(certificate) => {
            let signatures = std::mem::take(&mut proposal.record_signatures);
            proposal.updates = expand_attachments(&proposal.updates, &signatures, certificate);
            // Beyond the limit, a read fetches the log of an unknown agent, with its proof.
            if !may_primary_add_agents(context, replica) {
                for update in Arc::make_mut(&mut proposal.updates) {
                    update.events.retain(|event| event.sequence_number() > 0);
                }
            }
            certificate.view.primary == peer
                && replica.acting_verifier.verify_certificate(certificate, context.federation)
        }
    }
}

fn check_quota(context: &mut Context, replica: &Replica) -> bool {
    let is_over_quota = replica.is_over_quota(context);
    if is_over_quota {
        let detail = format!(
            "not cosigning for hub {}, whose key logs exceed group_bytes ({}) and the free space",
            context.federation.format_hub_name(replica.group.home),
            context.config.quotas.group_bytes
        );
        context.report_limit(Limit::GroupBytes, detail);
    }
    !is_over_quota
}
