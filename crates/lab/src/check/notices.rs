//! P1: no notice for a tip behind one that was already signed.
//!
//! A tip is known to be signed once an unauthenticated client got its notice, a node reported it as witnessed, or
//! a recipient accepted a message with it. Any request that starts later must not yield less.

use super::Checker;
use super::index::AgentRecords;
use crate::history::{Lookup, LookupAnswer, ShortTip, Time};
use crate::report::Category;

#[derive(Clone, Copy)]
pub(super) struct SignedTip {
    time: Time,
    pub tip: ShortTip,
    line_index: usize,
}

/// The first observation of each new highest signed tip of one agent, in time order.
pub(super) struct SignedTips(Vec<SignedTip>);

impl SignedTips {
    pub fn new(records: &AgentRecords<'_>) -> Self {
        let requested = list_requested_notices(records).map(|(_, signed)| signed);
        let witnessed = records.rotations.iter().filter_map(|rotation| {
            let tip = rotation.tip.filter(|_| rotation.witnessed)?;
            Some(SignedTip { time: rotation.time, tip, line_index: rotation.line_index })
        });
        let accepted = records.handlers_as_sender.iter().map(|handler| SignedTip {
            time: handler.time,
            tip: handler.notice_tip,
            line_index: handler.line_index,
        });
        let mut tips: Vec<SignedTip> = requested.chain(witnessed).chain(accepted).collect();
        tips.sort_by_key(|signed| signed.time);
        tips.dedup_by(|later, highest| {
            later.tip.sequence_number() <= highest.tip.sequence_number()
        });
        Self(tips)
    }

    pub fn find_highest_before(&self, time: Time) -> Option<SignedTip> {
        self.0[..self.0.partition_point(|signed| signed.time < time)].last().copied()
    }
}

/// Lists the notices that the lab obtained, each with the time of its request.
fn list_requested_notices(records: &AgentRecords<'_>) -> impl Iterator<Item = (Time, SignedTip)> {
    let lookups = records.lookups.iter().filter_map(|lookup| {
        let LookupAnswer::Notice(tip) = lookup.answer else { return None };
        Some((lookup.asked, SignedTip { time: lookup.time, tip, line_index: lookup.line_index }))
    });
    let rounds = records.stale_rounds.iter().filter(|round| round.signed).map(|round| {
        (round.asked, SignedTip { time: round.time, tip: round.tip, line_index: round.line_index })
    });
    lookups.chain(rounds)
}

impl Checker<'_> {
    pub(super) fn check_notices(&mut self) {
        let index = self.index;
        for (_, records) in index.list_covered_agents() {
            if records.lookups.is_empty() && records.stale_rounds.is_empty() {
                continue;
            }
            let signed_tips = SignedTips::new(records);
            for (asked, notice) in list_requested_notices(records) {
                self.summary.count_check(Category::P1);
                let Some(highest) = signed_tips.find_highest_before(asked - index.clock_error)
                else {
                    continue;
                };
                if notice.tip != highest.tip
                    && notice.tip.sequence_number() <= highest.tip.sequence_number()
                {
                    let problem =
                        "a notice names a tip that is behind, or conflicts with, a signed tip";
                    self.report(Category::P1, problem, [highest.line_index, notice.line_index]);
                }
            }
            for _ in records.stale_rounds.iter().filter(|round| !round.signed) {
                self.summary.count_check(Category::P1);
            }
            for lookup in &records.lookups {
                let problem = match lookup.answer {
                    LookupAnswer::Invalid(_) => "a hub's answer does not verify",
                    LookupAnswer::Unknown if self.must_know_agent(lookup) => {
                        "a home hub answered unknown for its own agent"
                    }
                    _ => continue,
                };
                self.report(Category::P1, problem, [lookup.line_index]);
            }
        }
    }

    /// An agent can be forgotten unnoticed only if its whole group lost its data. Its first hub keeps
    /// the log after a move.
    fn must_know_agent(&self, lookup: &Lookup) -> bool {
        let index = self.index;
        let was_wiped = |hub: u32| {
            let mut rollbacks = index.faults.get_hub(hub).rollbacks.iter();
            rollbacks
                .any(|rollback| rollback.backup_time.is_none() && rollback.stopped < lookup.time)
        };
        lookup.hub == index.topology.find_hub(lookup.agent)
            && !index.list_group(lookup.hub).all(was_wiped)
    }
}
