//! Bounds on what another member's frame may contain.

use zoweave_protocol::limits::TARGET_BATCH_BYTES;
use zoweave_protocol::notice::{MAX_ROUND_ENTRY_COUNT, NoticeBatch};
use zoweave_protocol::record::MAX_ENCRYPTED_NAME_BYTES;
use zoweave_protocol::wire::LinkError;
use zoweave_protocol::wire::group::{
    AgentUpdate, GroupBody, GroupReply, GroupRequest, SignedCounters,
};

/// Updates and events per frame, each of which can cost a signature check. Each takes over 64 bytes,
/// so this is twice what fits into a full batch.
const MAX_ITEM_COUNT: usize = TARGET_BATCH_BYTES / 32;

pub(super) fn check_limits(body: &GroupBody) -> Result<(), LinkError> {
    let check_entries = |count| LinkError::check_limit("entries", count, MAX_ROUND_ENTRY_COUNT);
    let check_counters =
        |count| LinkError::check_limit("counters", count, SignedCounters::MAX_COUNT);
    let check_batches = |batches: &[NoticeBatch]| {
        LinkError::check_limit("batches", batches.len(), MAX_ITEM_COUNT)?;
        batches.iter().try_for_each(|batch| check_entries(batch.entries.len()))
    };
    match body {
        GroupBody::Request(request) => match request {
            GroupRequest::Propose(proposal) => {
                check_entries(proposal.updates.len())?;
                check_counters(proposal.counters.len())?;
                check_updates(&proposal.updates)
            }
            GroupRequest::Confirm(entries) | GroupRequest::CheckTips(entries) => {
                check_entries(entries.len())
            }
            GroupRequest::Fetch(fetch) => check_entries(fetch.buckets.len()),
            GroupRequest::ReadLogs(logs) => check_entries(logs.len()),
            GroupRequest::Renew(page) => check_entries(page.entries.len()),
            GroupRequest::StoreNotices { batches, .. } => check_batches(batches),
            GroupRequest::Compare { .. }
            | GroupRequest::ConfirmRenewal { .. }
            | GroupRequest::ReportGroupRestore
            | GroupRequest::ReadNotices { .. } => Ok(()),
        },
        GroupBody::Reply(reply) => match reply {
            GroupReply::Cosigned { counters, .. }
            | GroupReply::GroupRestoreRecorded { counters }
            | GroupReply::RenewalCosigned { counters, .. } => check_counters(counters.len()),
            GroupReply::Summary(summary) => check_counters(summary.counters.len()),
            GroupReply::Corrections(updates)
            | GroupReply::Fetched { updates, .. }
            | GroupReply::Logs(updates) => check_updates(updates),
            GroupReply::StoredNotices { batches, .. } => check_batches(batches),
            GroupReply::ClockMismatch { .. }
            | GroupReply::Confirmed(_)
            | GroupReply::CaughtUp
            | GroupReply::DiskChecked
            | GroupReply::Refused { .. }
            | GroupReply::TipsChecked { .. }
            | GroupReply::RenewalConfirmed(_) => Ok(()),
        },
    }
}

fn check_updates(updates: &[AgentUpdate]) -> Result<(), LinkError> {
    let item_count = updates.iter().map(|update| 1 + update.events.len()).sum();
    LinkError::check_limit("updates and events", item_count, MAX_ITEM_COUNT)?;
    updates.iter().flat_map(|update| &update.record.registration).try_for_each(|registration| {
        LinkError::check_limit(
            "bytes in a name",
            registration.encrypted_name.0.len(),
            MAX_ENCRYPTED_NAME_BYTES,
        )
    })
}
