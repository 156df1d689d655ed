//! Step 2 of a view change: which member's log the new view starts with.
//!
//! A majority stores each confirmed batch, and a trusted member has lost none. So the highest position
//! of any `n - q + 1` trusted members includes them all. So does that of all `n` members, unless a
//! majority was rolled back. Each has promised the new view, so no earlier one can confirm more.

use std::cmp::Reverse;
use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::feed::{LogState, Position};
use zoweave_protocol::wire::view::Trust;
use zoweave_protocol::{HubId, View};

#[derive(Debug, Clone, Copy)]
pub(super) struct Answer {
    pub state: LogState,
    pub trust: Trust,
    pub round_trip: Duration,
}

/// What a proposer knows while it waits for positions.
pub(super) struct Survey<'a> {
    pub proposer: HubId,
    /// With the proposer's own.
    pub answers: &'a HashMap<HubId, Answer>,
    pub members: &'a [HubId],
    /// Set while no view is known to have started since the last change of the members.
    pub former_members: Option<&'a [HubId]>,
    /// The members that have not answered in time.
    pub absent_members: &'a [HubId],
    /// A lower position shows that a majority was rolled back, or is from before that.
    pub min_tag: u64,
    /// The highest view that a majority of the voters knows.
    pub last_view: Option<View>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum LogOrigin {
    /// The proposer reads each of these logs in turn, and then has the new view's.
    Sources(Vec<(HubId, LogState)>),
    /// No log is known to be complete. An incomplete entry could hide a node's restore, and none cannot.
    Empty,
}

/// Whether the positions of these members cover every confirmed batch of a group of `member_count`.
pub(super) fn is_read_quorum(member_count: usize, trusts: impl Iterator<Item = Trust>) -> bool {
    let trusts = Vec::from_iter(trusts);
    let trusted_count = trusts.iter().filter(|&&trust| trust >= Trust::Trusted).count();
    trusted_count >= count_read_quorum(member_count) || trusts.len() == member_count
}

fn count_read_quorum(member_count: usize) -> usize {
    let read_count = member_count - member_count / 2;
    read_count - usize::from(mutation::is_removed(Rule::ReadQuorumIsComplete))
}

impl Survey<'_> {
    /// Returns `None` while further answers are needed.
    pub fn select_origin(&self) -> Option<LogOrigin> {
        let has_positions = (is_read_quorum(self.members.len(), self.list_trusts(self.members))
            || self.has_inherited_log())
            && self.former_members.is_none_or(|members| self.has_read_former_group(members));
        has_positions.then_some(())?;
        // Among equal positions, a clean and near log is the cheapest to read.
        let mut ranking = Vec::from_iter(self.answers.iter().map(|(&hub, &answer)| (hub, answer)));
        ranking.sort_by_key(|(_, Answer { state, round_trip, .. })| {
            (Reverse(state.position), state.is_dirty, *round_trip)
        });
        if let [(hub, first), (_, second), ..] = ranking[..]
            && first.state.position.tag > second.state.position.tag
            && hub != self.proposer
            && self.is_tag_refuted(hub)?
        {
            ranking.remove(0);
        }
        let highest = ranking[0].1.state.position;
        ranking.retain(|(_, answer)| answer.state.position.tag == highest.tag);
        let is_writer = |(_, answer): &&(HubId, Answer)| answer.trust == Trust::Writer;
        if ranking.iter().filter(is_writer).any(|(hub, _)| *hub == self.proposer) {
            return Some(LogOrigin::Sources(Vec::new()));
        }
        if !ranking.iter().any(|entry| is_writer(&entry))
            && (highest == Position::default() || self.has_lost_majority(highest.tag))
        {
            return Some(LogOrigin::Empty);
        }
        // The second highest goes first. The highest can then only add to it, even if it is forged.
        ranking.truncate(2);
        ranking.dedup_by_key(|(_, answer)| answer.state.position);
        let own = self.answers[&self.proposer].state.position;
        let sources = ranking.iter().rev().filter(|(_, answer)| answer.state.position > own);
        Some(LogOrigin::Sources(sources.map(|(hub, answer)| (*hub, answer.state)).collect()))
    }

    /// Before 0.4 a report was confirmed by the view's two hubs, so either's complete log has them all.
    fn has_inherited_log(&self) -> bool {
        self.last_view.is_some_and(|view| {
            let mut answers =
                [view.primary, view.backup].into_iter().filter_map(|hub| self.answers.get(&hub));
            answers.any(|answer| {
                answer.trust == Trust::Inherited && answer.state.position.tag >= view.number
            })
        })
    }

    fn list_groups(&self) -> impl Iterator<Item = &[HubId]> {
        std::iter::once(self.members).chain(self.former_members)
    }

    fn list_trusts(&self, members: &[HubId]) -> impl Iterator<Item = Trust> {
        members.iter().filter_map(|hub| Some(self.answers.get(hub)?.trust))
    }

    fn count_trusted(&self, members: &[HubId]) -> usize {
        self.list_trusts(members).filter(|&trust| trust >= Trust::Trusted).count()
    }

    fn has_heard_from(&self, members: &[HubId]) -> bool {
        members
            .iter()
            .all(|hub| self.answers.contains_key(hub) || self.absent_members.contains(hub))
    }

    /// A majority's promises keep a rolled-back member from rejoining the former group. An absent member
    /// counts as rolled back instead, so that a change can replace hubs that are gone for good.
    fn has_read_former_group(&self, members: &[HubId]) -> bool {
        let has_read_quorum = is_read_quorum(members.len(), self.list_trusts(members));
        let has_majority = 2 * self.list_trusts(members).count() > members.len();
        let has_remaining_members = (members.iter())
            .all(|hub| self.answers.contains_key(hub) || !self.members.contains(hub));
        (has_read_quorum && has_majority)
            || (self.has_heard_from(members) && (has_read_quorum || has_remaining_members))
    }

    /// Only `holder` has the highest tag. Returns whether the others prove that this view never started,
    /// even if one of them lies, or `None` while one may still answer.
    fn is_tag_refuted(&self, holder: HubId) -> Option<bool> {
        let is_refuted = self.list_groups().all(|members| {
            let others = Vec::from_iter(members.iter().copied().filter(|&hub| hub != holder));
            self.count_trusted(&others) > count_read_quorum(members.len())
        });
        (is_refuted || self.list_groups().all(|members| self.has_heard_from(members)))
            .then_some(is_refuted)
    }

    fn has_lost_majority(&self, highest_tag: u64) -> bool {
        let has_lost_majority = |members: &[HubId]| {
            let intact_count =
                self.list_trusts(members).filter(|&trust| trust > Trust::Restored).count();
            self.count_trusted(members) < count_read_quorum(members.len())
                && (highest_tag < self.min_tag || intact_count < count_read_quorum(members.len()))
        };
        self.list_groups().any(has_lost_majority)
            && !mutation::is_removed(Rule::RestoredMajorityDiscardsLog)
    }
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::SigningKey;

    use super::*;

    fn build_hub(index: usize) -> HubId {
        SigningKey::from_seed([index as u8; 32]).public_key().into()
    }

    /// Each word of `answers` is a member's trust and position, as in `T5.7`, or `?` while it may answer,
    /// or `-` if it is absent. Member 0 proposes. With `is_changed`, the last has replaced the one before.
    /// The last view is number 5, of members 1 and 2.
    fn select_origin(answers: &str, is_changed: bool) -> String {
        let words = Vec::from_iter(answers.split(' '));
        let hubs = Vec::from_iter((0..words.len()).map(build_hub));
        let parse_answer = |word: &str| {
            let (tag, index) = word[1..].split_once('.')?;
            let position = Position { tag: tag.parse().unwrap(), index: index.parse().unwrap() };
            let trusts = [
                Trust::Restored,
                Trust::Untrusted,
                Trust::Inherited,
                Trust::Trusted,
                Trust::Writer,
            ];
            let (trust, round_trip) = (trusts["RUITW".find(&word[..1]).unwrap()], Duration::ZERO);
            Some(Answer { state: LogState { position, is_dirty: false }, trust, round_trip })
        };
        let members = hubs.iter().copied().zip(&words);
        let answers = members.clone().filter_map(|(hub, word)| Some((hub, parse_answer(word)?)));
        let absent_members =
            Vec::from_iter(members.filter(|(_, word)| **word == "-").map(|(hub, _)| hub));
        let mut members = hubs.clone();
        if is_changed {
            members.remove(hubs.len() - 2);
        }
        let survey = Survey {
            proposer: hubs[0],
            answers: &answers.collect(),
            members: &members,
            former_members: is_changed.then_some(&hubs[..hubs.len() - 1]),
            absent_members: &absent_members,
            min_tag: 3,
            last_view: Some(View {
                number: 5,
                primary: build_hub(1),
                backup: build_hub(2),
                group_version: 1,
            }),
        };
        match survey.select_origin() {
            None => "wait".to_owned(),
            Some(LogOrigin::Empty) => "empty".to_owned(),
            Some(LogOrigin::Sources(sources)) => {
                let find_index = |hub| hubs.iter().position(|known| known == hub).unwrap();
                format!("{:?}", Vec::from_iter(sources.iter().map(|(hub, _)| find_index(hub))))
            }
        }
    }

    #[test]
    fn origin_covers_every_confirmed_batch() {
        let cases = [
            ("three trusted", "T5.7 T5.7 T5.6 U5.1 ? -", "[]"),
            ("two trusted", "T5.7 T5.7 U5.7 U5.7 U5.7 -", "wait"),
            ("all members", "U5.7 U5.7 U5.7 U5.7 U5.7 U5.8", "[5]"),
            ("two ahead", "T5.7 T5.9 T5.8 T5.7 ? -", "[2, 1]"),
            ("two equally ahead", "T5.7 T5.9 T5.9 T5.7 ? -", "[1]"),
            ("later tag with a lower index", "T5.9 T6.8 T6.8 T5.9 ? -", "[1]"),
            ("writer ignores a forged index", "W5.7 T5.99 T5.7 T5.7 ? ?", "[]"),
            ("writer ignores a forged writer", "W5.7 W5.99 T5.7 T5.7 ? ?", "[]"),
            ("lone tag, one may answer", "T5.7 T9.8 T5.7 T5.7 ? -", "wait"),
            ("lone tag, refuted", "T5.7 T9.8 T5.7 T5.7 T5.7 -", "[]"),
            ("lone tag, not refuted", "T5.7 T9.8 T5.7 T5.7 U5.7 -", "[1]"),
            ("three restored", "R4.1 R4.1 R4.1 U5.7 U5.7 U5.7", "[3]"),
            ("four restored", "R4.1 R4.1 R4.1 R4.1 T5.7 T5.7", "empty"),
            ("four restored beside the writer", "R4.1 R4.1 R4.1 R4.1 T5.7 W5.7", "[4]"),
            ("below the least tag", "U2.7 U2.7 U2.7 U2.7 U2.7 U2.7", "empty"),
            ("inherited from the primary", "U0.0 I5.0 U0.0 U0.0 - -", "[1]"),
            ("inherited from the backup", "U0.0 - I5.0 U0.0 U0.0 -", "[2]"),
            ("inherited from an unaccepted view", "U0.0 - I6.0 U0.0 U0.0 -", "[2]"),
            ("inherited from an earlier view", "U0.0 I4.0 U0.0 U0.0 U0.0 -", "wait"),
            ("inherited by another member", "U0.0 - U0.0 I5.0 U0.0 U0.0", "wait"),
            ("two members, one trusted", "R4.1 T5.7", "[1]"),
            ("two members, both restored", "R4.1 R4.1", "empty"),
        ];
        for (name, answers, expected) in cases {
            assert_eq!(select_origin(answers, false), expected, "{name}");
        }
    }

    #[test]
    fn change_of_members_needs_the_former_group() {
        let cases = [
            ("former majority", "T5.7 T5.7 T5.7 T5.7 ? ? ?", "[]"),
            ("only a new majority", "T5.7 T5.7 T5.7 ? ? ? U0.0", "wait"),
            ("three former members are gone", "T5.7 T5.7 T5.7 - - - U0.0", "[]"),
            ("removed member may answer", "U5.7 U5.7 U5.7 U5.7 U5.7 ? U0.0", "wait"),
            ("removed member is absent", "U5.7 U5.7 U5.7 U5.7 U5.7 - U0.0", "[]"),
            ("it counts as restored", "R4.1 R4.1 R4.1 U5.7 U5.7 - U0.0", "empty"),
            ("removed member has the only copy", "R4.1 T5.7 U0.0", "[1]"),
        ];
        for (name, answers, expected) in cases {
            assert_eq!(select_origin(answers, true), expected, "{name}");
        }
    }
}
