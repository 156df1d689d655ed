//! Bounds on what another member's frame may contain.

use zoweave_protocol::Registration;
use zoweave_protocol::limits::TARGET_BATCH_BYTES;
use zoweave_protocol::notice::MAX_ROUND_ENTRY_COUNT;
use zoweave_protocol::wire::group::{
    AgentUpdate, GroupBody, GroupReply, GroupRequest, SignedCounters,
};

use super::catch_up::AGENTS_PER_FETCH;
use super::downloads::MAX_LOG_COUNT;

/// Updates and events per frame, each of which can cost a signature check. Each takes over 64 bytes,
/// so this is twice what fits into a full batch.
const MAX_ITEM_COUNT: usize = TARGET_BATCH_BYTES / 32;

pub(super) fn is_within_limits(body: &GroupBody) -> bool {
    let are_valid_updates = |updates: &[AgentUpdate]| {
        let mut registrations = updates.iter().flat_map(|update| &update.record.registration);
        let item_count: usize = updates.iter().map(|update| 1 + update.events.len()).sum();
        item_count <= MAX_ITEM_COUNT && registrations.all(Registration::has_valid_size)
    };
    let are_valid_counters =
        |counters: &[SignedCounters]| counters.len() <= SignedCounters::MAX_COUNT;
    match body {
        GroupBody::Request(request) => match request {
            GroupRequest::Propose(proposal) => {
                proposal.updates.len() <= MAX_ROUND_ENTRY_COUNT
                    && are_valid_counters(&proposal.counters)
                    && are_valid_updates(&proposal.updates)
            }
            GroupRequest::Confirm(entries) => entries.len() <= MAX_ROUND_ENTRY_COUNT,
            GroupRequest::Fetch(fetch) => fetch.buckets.len() <= AGENTS_PER_FETCH,
            GroupRequest::ReadLogs(logs) => logs.len() <= MAX_LOG_COUNT,
            GroupRequest::Compare { .. } => true,
        },
        GroupBody::Reply(reply) => match reply {
            GroupReply::Cosigned { counters, .. } => are_valid_counters(counters),
            GroupReply::Summary(summary) => are_valid_counters(&summary.counters),
            GroupReply::Corrections(updates)
            | GroupReply::Fetched { updates, .. }
            | GroupReply::Logs(updates) => are_valid_updates(updates),
            GroupReply::ClockMismatch { .. } | GroupReply::Confirmed(_) | GroupReply::CaughtUp => {
                true
            }
        },
    }
}
