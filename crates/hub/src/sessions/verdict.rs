//! Compares the state that a node presents with the agent's last epoch and its session log entry.

use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::feed::SessionSummary;
use zoweave_protocol::wire::session::NodeState;
use zoweave_protocol::{Attachment, ProcessId, StateVersion};

/// What a node presents in a login whose tip is the hub's.
#[derive(Debug, Clone, Copy)]
pub(super) struct PresentedState {
    pub process_id: ProcessId,
    pub sequence_number: u32,
    pub node: NodeState,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Freshness {
    Current,
    /// The node has recovered past the last epoch, but does not know which messages that claimed.
    NeedsImport,
    Stale,
    Unconfirmed,
}

impl PresentedState {
    /// Whether restores of the group may have erased an attach since the agent's move number
    /// `move_count`. Neither `last` nor the entry then shows what an earlier process has done.
    pub fn may_follow_lost_attach(
        &self,
        (last, entry): (Option<Attachment>, Option<SessionSummary>),
        move_count: u32,
        min_trusted_number: u64,
    ) -> bool {
        let NodeState { mail_fence, version, attached_epoch, has_attached, .. } = self.node;
        let is_epoch_unknown = (has_attached || version != StateVersion::default())
            && version.epoch.move_count == move_count
            && last.map_or(min_trusted_number > 0, |last| version.epoch > last.epoch)
            && Some(version.epoch) > entry.map(|entry| entry.version.epoch);
        let is_last_untrusted =
            entry.is_none() && last.is_some_and(|last| last.epoch.view_number < min_trusted_number);
        let has_fenced_all_mail = match last {
            Some(last) => mail_fence > last.sequence_number,
            None => mail_fence >= self.sequence_number.max(1),
        };
        (is_epoch_unknown || is_last_untrusted) && attached_epoch.is_none() && !has_fenced_all_mail
    }
}

pub(super) fn check_freshness(
    presented: PresentedState,
    last: Option<Attachment>,
    entry: Option<SessionSummary>,
) -> Freshness {
    let NodeState { fence, mail_fence, version, is_recovering, attached_epoch, .. } =
        presented.node;
    let has_reached_fence = presented.sequence_number >= fence
        || mutation::is_removed(Rule::TipReachesFenceBeforeAttach);
    let has_recovered =
        last.map_or(is_recovering, |last| fence > last.sequence_number) && has_reached_fence;
    // Restores of all its signers can have erased the attachment that names the process.
    let is_same_process = |last: Attachment| {
        (presented.process_id == last.process_id || attached_epoch > Some(last.epoch))
            && !mutation::is_removed(Rule::SameProcessAttaches)
    };
    // Setting the mail fence advances no version, so an equal version does not imply it.
    let checks_mail_fence = !mutation::is_removed(Rule::AttachRequiresMailFence);
    let freshness = match (entry, last) {
        (_, Some(last)) if fence < last.fence => Freshness::Stale,
        (Some(entry), _) if version < entry.version => Freshness::Stale,
        (Some(entry), _) if mail_fence < entry.mail_fence && checks_mail_fence => {
            Freshness::NeedsImport
        }
        (Some(_), _) => Freshness::Current,
        (None, None) if is_recovering => Freshness::NeedsImport,
        (None, None) => Freshness::Current,
        (None, Some(last)) => match last.final_version {
            _ if mail_fence > last.sequence_number => Freshness::Current,
            Some(final_version) if version < final_version => Freshness::Stale,
            None if !is_same_process(last) => Freshness::Unconfirmed,
            _ if is_recovering && !is_same_process(last) && checks_mail_fence => {
                Freshness::NeedsImport
            }
            _ => Freshness::Current,
        },
    };
    match freshness {
        _ if has_recovered && mutation::is_removed(Rule::RecoveryImportsEntry) => {
            Freshness::Current
        }
        Freshness::Stale | Freshness::Unconfirmed if has_recovered => Freshness::NeedsImport,
        _ => freshness,
    }
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::Epoch;

    use super::Freshness::{Current, NeedsImport, Stale, Unconfirmed};
    use super::*;

    const SAME: ProcessId = ProcessId::MIN;
    const OTHER: ProcessId = ProcessId::MAX;

    fn build_version(number: u64) -> StateVersion {
        let epoch = Epoch { counter: number / 10, ..Epoch::default() };
        StateVersion { epoch, counter: number % 10 }
    }

    fn build_state(process_id: ProcessId, numbers: [u32; 3], version: u64) -> PresentedState {
        let ([sequence_number, fence, mail_fence], version) = (numbers, build_version(version));
        let node = NodeState { fence, mail_fence, version, ..NodeState::default() };
        PresentedState { process_id, sequence_number, node }
    }

    /// The last epoch has the sequence number 5 and the fence 3. The columns are the process, its
    /// sequence number, fence and mail fence, its version, the final version and the logged version.
    #[test]
    fn first_applicable_row_decides() {
        let cases = [
            ("fence below the record's", SAME, [5, 2, 0], 27, Some(27), Some(27), Stale),
            ("hub and node crashed", OTHER, [5, 3, 0], 27, None, Some(27), Current),
            ("unreported version", OTHER, [5, 3, 0], 28, None, Some(27), Current),
            ("lower version", SAME, [5, 3, 0], 26, None, Some(27), Stale),
            ("higher counter of an earlier epoch", OTHER, [5, 3, 0], 19, None, Some(27), Stale),
            ("rotation without a recovery", OTHER, [6, 3, 0], 26, None, Some(27), Stale),
            ("fence equal to the record's key", OTHER, [5, 5, 5], 10, None, Some(27), Stale),
            ("recovered past the record", OTHER, [6, 6, 6], 10, None, Some(27), NeedsImport),
            ("imported the entry", OTHER, [6, 6, 0], 27, None, Some(27), Current),
            ("no entry, same process", SAME, [5, 3, 0], 27, None, None, Current),
            ("no entry, final version", OTHER, [5, 3, 0], 27, Some(27), None, Current),
            ("no entry, higher final version", OTHER, [5, 3, 0], 26, Some(27), None, Stale),
            ("no entry, no final version", OTHER, [5, 3, 3], 27, None, None, Unconfirmed),
            ("no entry, recovered", OTHER, [6, 6, 3], 27, None, None, NeedsImport),
            ("no entry, mail fenced", OTHER, [6, 6, 6], 10, Some(27), None, Current),
        ];
        for (name, process_id, numbers, version, final_version, logged, expected) in cases {
            let last = Attachment {
                epoch: build_version(20).epoch,
                process_id: SAME,
                sequence_number: 5,
                fence: 3,
                final_version: final_version.map(build_version),
                invitation: zoweave_protocol::InvitationId::MIN,
            };
            let presented = build_state(process_id, numbers, version);
            let freshness = check_freshness(
                presented,
                Some(last),
                logged.map(|version| SessionSummary {
                    version: build_version(version),
                    mail_fence: 0,
                }),
            );
            assert_eq!(freshness, expected, "{name}");
        }
    }

    #[test]
    fn group_without_a_record_attaches_a_recovered_node_only_after_an_import() {
        let mut presented = build_state(OTHER, [6, 6, 0], 27);
        assert_eq!(check_freshness(presented, None, None), Current);
        presented.node.is_recovering = true;
        assert_eq!(check_freshness(presented, None, None), NeedsImport);
    }
}
