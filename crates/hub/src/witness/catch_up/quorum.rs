//! Which merges make a member current.
//!
//! Every witnessed fact is stored by the home hub and `t` of the `m` cosigners, and a current member
//! has lost nothing that it signed. Any `r = m - t + 1` cosigners include one of those `t`.

use std::collections::BTreeMap;

use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{Group, HubId};

/// The peers from which a pull has completed since this process started.
pub(super) type MergedPeers = BTreeMap<HubId, MergedPeer>;

#[derive(Debug, Clone, Copy)]
pub(super) struct MergedPeer {
    /// The peer's state when the pull began.
    pub was_current: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::witness) enum Quorum {
    /// The member holds every fact that it could have signed.
    Complete,
    /// The home hub holds all that the group has, but every signer of a fact may have lost it.
    ColdStart,
}

pub(super) fn find_quorum(group: &Group, member: HubId, merged: &MergedPeers) -> Option<Quorum> {
    let counts_recovering = mutation::is_removed(Rule::ReadQuorumExcludesRecoveringMembers);
    let cosigners = || group.cosigners.iter().filter_map(|cosigner| merged.get(cosigner));
    let current_count = cosigners().filter(|peer| peer.was_current || counts_recovering).count();
    let rule = if member == group.home { Rule::HomeHubCatchesUp } else { Rule::CosignerCatchesUp };
    if current_count >= group.read_quorum() || mutation::is_removed(rule) {
        return Some(Quorum::Complete);
    }
    let (merged_count, cosigner_count) = (cosigners().count(), group.cosigners.len());
    if member == group.home {
        return (merged_count == cosigner_count).then_some(Quorum::ColdStart);
    }
    // The other cosigners keep a dishonest home hub from hiding an event from this one.
    let has_current_home = merged.get(&group.home).is_some_and(|home| home.was_current);
    let has_other_cosigners = merged_count >= group.read_quorum().min(cosigner_count - 1);
    (has_current_home && has_other_cosigners).then_some(Quorum::Complete)
}

#[cfg(test)]
mod tests {
    use super::Quorum::{ColdStart, Complete};
    use super::*;

    /// Each character is a member, the home hub first: `*` the member itself, `C` merged while
    /// current, `r` merged while recovering, `-` not merged.
    fn find_quorum_for(states: &str) -> Option<Quorum> {
        let members = || (0..).map(|index| HubId([index; 32])).zip(states.chars());
        let cosigners = members().skip(1).map(|(hub, _)| hub).collect();
        let group = Group { home: HubId([0; 32]), cosigners };
        let (member, _) = members().find(|(_, state)| *state == '*').unwrap();
        let merged = (members().filter(|(_, state)| matches!(state, 'C' | 'r')))
            .map(|(hub, state)| (hub, MergedPeer { was_current: state == 'C' }));
        find_quorum(&group, member, &merged.collect())
    }

    #[test]
    fn quorum_boundaries() {
        for (states, expected) in [
            ("*CCC--", Some(Complete)),
            ("*CCCrr", Some(Complete)),
            ("*CCrr-", None),
            ("*CCrrr", Some(ColdStart)),
            ("-*CCC-", Some(Complete)),
            ("r*CCrr", None),
            ("C*rrr-", Some(Complete)),
            ("C*CC--", None),
            ("*CC--", Some(Complete)),
            ("*C-", Some(Complete)),
            ("*r-", None),
            ("C*-", None),
            ("C*r", Some(Complete)),
            ("*r", Some(ColdStart)),
            ("r*", None),
            ("C*", Some(Complete)),
        ] {
            assert_eq!(find_quorum_for(states), expected, "states {states}");
        }
    }
}
