//! Bounds on what another member's frame may contain.
//!
//! Records and counters are unsigned and merge by maximum. One value at the end of its range would
//! outrank every later honest value for ever, so a frame with such a value is not merged.

use zoweave_protocol::Timestamp;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::notice::MAX_ROUND_ENTRY_COUNT;
use zoweave_protocol::wire::group::{
    AgentUpdate, GroupBody, GroupCounters, GroupReply, GroupRequest,
};

use super::catch_up::AGENTS_PER_FETCH;
use super::downloads::MAX_LOG_COUNT;

/// Honest numbers follow the clock, so no wrong clock puts one beyond this margin. The limit grows
/// with the clock, so even a number at the limit has valid successors.
const NUMBER_MARGIN: u64 = 1 << 62;

pub(super) fn is_within_limits(body: &GroupBody, now: Timestamp) -> bool {
    let max_number = now.0.saturating_add(NUMBER_MARGIN);
    let are_valid_updates =
        |updates: &[AgentUpdate]| updates.iter().all(|update| is_valid_update(update, max_number));
    let are_valid_counters = |counters: &GroupCounters| {
        counters.start_number.max(counters.cold_start_number) <= max_number
    };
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

/// A record is merged only into a log that contains `update.tip`, which therefore bounds it.
fn is_valid_update(update: &AgentUpdate, max_number: u64) -> bool {
    let AgentUpdate { tip, record, login_marker, .. } = update;
    // Without that rule a record can be ahead of its log, and this bound would mask the removal.
    let max_sequence_number = match mutation::is_removed(Rule::LoginMarkerReplicatesWithLog) {
        true => u32::MAX,
        false => tip.sequence_number,
    };
    *login_marker <= max_number
        && record.attachment.is_none_or(|attachment| {
            attachment.sequence_number <= max_sequence_number
                && attachment.epoch.move_count <= max_sequence_number
                && attachment.epoch.start_number.max(attachment.epoch.counter) <= max_number
        })
        && (record.registration.as_ref())
            .is_none_or(|registration| registration.sequence_number <= max_sequence_number)
}
