//! Compares the state that a node presents with the agent's last epoch.

use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{Attachment, ProcessId, StateVersion};

/// What a node presents in a login whose tip is the hub's.
#[derive(Debug, Clone, Copy)]
pub(super) struct PresentedState {
    pub process_id: ProcessId,
    pub sequence_number: u32,
    pub fence: u32,
    pub version: StateVersion,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Freshness {
    Current,
    Stale,
    Unconfirmed,
}

/// `last.final_version` is the last reported version if it is known, from the record or because
/// this hub process served the epoch.
pub(super) fn check_freshness(presented: PresentedState, last: Option<Attachment>) -> Freshness {
    let Some(last) = last else { return Freshness::Current };
    let has_reached_fence = presented.sequence_number >= presented.fence
        || mutation::is_removed(Rule::TipReachesFenceBeforeAttach);
    let is_same_process =
        presented.process_id == last.process_id && !mutation::is_removed(Rule::SameProcessAttaches);
    match last.final_version {
        // The node has recovered past everything that the last epoch can have done.
        _ if presented.fence > last.sequence_number && has_reached_fence => Freshness::Current,
        _ if presented.fence < last.fence => Freshness::Stale,
        Some(version) if presented.version >= version => Freshness::Current,
        Some(_) => Freshness::Stale,
        None if is_same_process => Freshness::Current,
        None => Freshness::Unconfirmed,
    }
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::Epoch;

    use super::Freshness::{Current, Stale, Unconfirmed};
    use super::*;

    const SAME: ProcessId = ProcessId::MIN;
    const OTHER: ProcessId = ProcessId::MAX;

    fn build_version((epoch_counter, counter): (u64, u64)) -> StateVersion {
        StateVersion { epoch: Epoch { counter: epoch_counter, ..Epoch::default() }, counter }
    }

    /// The last epoch has the sequence number 5 and the fence 3.
    #[test]
    fn first_applicable_row_decides() {
        let cases = [
            ("recovered past the record", OTHER, 6, 6, (1, 0), Some((2, 7)), Current),
            ("recovered, final version unknown", OTHER, 6, 6, (1, 0), None, Current),
            ("tip below the new fence", OTHER, 5, 6, (1, 0), Some((2, 7)), Stale),
            ("fence equal to the record's key", OTHER, 5, 5, (1, 0), Some((2, 7)), Stale),
            ("fence below the record's", SAME, 5, 2, (2, 7), Some((2, 7)), Stale),
            ("equal version", OTHER, 5, 3, (2, 7), Some((2, 7)), Current),
            ("unreported version", OTHER, 5, 3, (2, 8), Some((2, 7)), Current),
            ("lower version", SAME, 5, 3, (2, 6), Some((2, 7)), Stale),
            ("higher counter of an earlier epoch", OTHER, 5, 3, (1, 9), Some((2, 7)), Stale),
            ("rotation without a recovery", OTHER, 6, 3, (2, 6), Some((2, 7)), Stale),
            ("hub crashed alone", SAME, 5, 3, (2, 7), None, Current),
            ("hub and node crashed", OTHER, 5, 3, (2, 7), None, Unconfirmed),
        ];
        for (name, process_id, sequence_number, fence, version, final_version, expected) in cases {
            let presented = PresentedState {
                process_id,
                sequence_number,
                fence,
                version: build_version(version),
            };
            let last = Attachment {
                epoch: build_version((2, 0)).epoch,
                process_id: SAME,
                sequence_number: 5,
                fence: 3,
                final_version: final_version.map(build_version),
                invitation: zoweave_protocol::InvitationId::MIN,
            };
            assert_eq!(check_freshness(presented, Some(last)), expected, "{name}");
            assert_eq!(check_freshness(presented, None), Current, "{name}, without a record");
        }
    }
}
