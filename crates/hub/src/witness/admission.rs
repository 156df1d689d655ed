//! Bounds what the members of a group can make this hub store.
//!
//! Only the home hub adds agents to its group, and a cosigner gives each group a share of its disk.
//! Both rules must look like omissions to the rest of the protocol, which tolerates those.

use zoweave_protocol::wire::group::{GroupBody, GroupReply, GroupRequest, MemberState};

use super::budget::Budget;
use super::replica::Replica;
use crate::Context;
use crate::limits::Limit;

/// Removes the updates that `replica` must not store. Returns false if the frame is to be treated
/// as lost. `state` is this hub's state in the group.
pub(super) fn admit_frame(
    context: &mut Context,
    replica: &mut Replica,
    budget: &mut Budget,
    state: MemberState,
    body: &mut GroupBody,
) -> bool {
    let updates = match body {
        // A cosigner that stores no further rotation must not renew a notice either.
        GroupBody::Request(GroupRequest::Propose(_)) => return check_quota(context, replica),
        GroupBody::Reply(
            GroupReply::Corrections(updates)
            | GroupReply::Fetched { updates, .. }
            | GroupReply::Logs(updates),
        ) => updates,
        _ => return true,
    };
    // A catch-up needs every log. A home hub could otherwise give out invalid proofs, have its
    // cosigners forget a rotation in their next restores, and get a notice for the revoked key.
    if state == MemberState::CaughtUp {
        let mut proofs = replica.verify_record_proofs(updates).into_iter();
        let received_count = updates.len();
        updates.retain(|update| {
            proofs.next().flatten().is_some()
                || replica.borrow_entry(&context.io.store, update.agent).is_some()
        });
        budget.charge_verifications(received_count - updates.len());
    }
    check_quota(context, replica)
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
