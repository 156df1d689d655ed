//! Which merges make a member current.
//!
//! Every witnessed fact is stored by `t` of the `m` cosigners, and a current member has lost nothing
//! that it signed. Any `r = m - t + 1` cosigners include one of those `t`. The home hub stores the
//! fact too, unless another member was the primary.
//!
//! The home hub also hears from `t` cosigners, as its first round must anyway. If `m` is even, two of
//! those store each fact, so a dishonest one cannot hide it.

use std::collections::BTreeMap;

use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::group::MemberState;
use zoweave_protocol::{Group, HubId};

/// The members whose replica this process has merged under the group's version, each with its state
/// when the pull began. The member itself is always included.
pub(super) type MergedMembers = BTreeMap<HubId, MemberState>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::witness) enum Quorum {
    /// The member holds every fact that it could have signed.
    Complete,
    /// The home hub holds all that the group has, but every signer of a fact may have lost it.
    ColdStart,
    /// As `ColdStart`, and `t` cosigners are known to have been restored.
    GroupRestore,
}

/// `may_be_deposed` says that a member has promised a view above the one in which the home hub, as
/// its primary, has caught up.
pub(super) fn find_quorum(
    group: &Group,
    read_quorum: usize,
    member: HubId,
    merged: &MergedMembers,
    may_be_deposed: bool,
) -> Option<Quorum> {
    let is_current = |hub| merged.get(hub).is_some_and(|state| state.is_current());
    let other_cosigners = || group.cosigners.iter().filter(|cosigner| **cosigner != member);
    let merged_count = other_cosigners().filter(|cosigner| merged.contains_key(cosigner)).count();
    let current_count = match mutation::is_removed(Rule::ReadQuorumExcludesRecoveringMembers) {
        true => merged_count,
        false => group.cosigners.iter().filter(|cosigner| is_current(cosigner)).count(),
    };
    let rule = if member == group.home { Rule::HomeHubCatchesUp } else { Rule::CosignerCatchesUp };
    let min_merged_count = if member == group.home { group.threshold() } else { 0 };
    if (current_count >= read_quorum && merged_count >= min_merged_count)
        || mutation::is_removed(rule)
    {
        return Some(Quorum::Complete);
    }
    match (member == group.home, is_current(&group.home)) {
        // The home hub may have become current under an obsolete version, so it needs a read quorum
        // again. A removed hub has no cosigners.
        (true, true) => group.cosigners.is_empty().then_some(Quorum::Complete),
        (true, false) => (merged_count == group.cosigners.len()).then_some(Quorum::ColdStart),
        // The other cosigners keep a dishonest home hub from hiding an event from this one, and
        // unless `t` were restored, one of them knows of any later view.
        (false, true) => {
            let needs_all =
                may_be_deposed && !mutation::is_removed(Rule::DeposedHomeHubClearsNoCosigner);
            let quorum = if needs_all { usize::MAX } else { read_quorum.max(group.threshold()) };
            (merged_count >= quorum.min(other_cosigners().count())).then_some(Quorum::Complete)
        }
        (false, false) => None,
    }
}

#[cfg(test)]
mod tests {
    use super::Quorum::{ColdStart, Complete};
    use super::*;

    /// Each character is a member, the home hub first. The member itself is `*` if recovering and
    /// `T` if transitioning. A peer is `C` if merged while current, `r` if merged while recovering,
    /// and `-` if not merged. `D` is a current home hub that may be deposed.
    fn find_quorum_for(states: &str) -> Option<Quorum> {
        let members = || (0..).map(|index| HubId([index; 32])).zip(states.chars());
        let cosigners = members().skip(1).map(|(hub, _)| hub).collect();
        let group =
            Group { home: HubId::MIN, cosigners, version: 1, previous_cosigners: Vec::new() };
        let (member, _) = members().find(|(_, state)| matches!(state, '*' | 'T')).unwrap();
        let merged = members().filter_map(|(hub, state)| match state {
            '*' | 'r' => Some((hub, MemberState::Recovering)),
            'T' => Some((hub, MemberState::Transitioning)),
            'C' | 'D' => Some((hub, MemberState::CaughtUp)),
            _ => None,
        });
        find_quorum(&group, group.read_quorum(), member, &merged.collect(), states.contains('D'))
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
            ("D*rrr-", None),
            ("D*rrrr", Some(Complete)),
            ("C*Cr-", None),
            ("-TCC--", Some(Complete)),
            ("CTC---", None),
            ("TCCrrr", None),
            ("TCCC--", Some(Complete)),
            ("*CC--", None),
            ("*CCr-", Some(Complete)),
            ("*C-", None),
            ("*Cr", Some(Complete)),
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
