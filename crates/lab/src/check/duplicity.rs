//! P5: a fork is reported, every hub ends up with the evidence, and no holder accepts a branch.

use std::collections::BTreeMap;

use zoweave_protocol::AlertKind;

use super::Checker;
use super::index::{AgentRecords, Entry};
use crate::history::{Fork, LookupAnswer, NEVER, SECOND, Time};
use crate::plan::ProcessKey;
use crate::report::Category;

/// Evidence must reach a hub once it and the fork's sources have been unimpaired for this long.
pub const EVIDENCE_TIMEOUT: Time = 30 * SECOND;

impl Checker<'_> {
    pub(super) fn check_duplicity(&mut self) {
        for (agent, records) in self.index.list_covered_agents() {
            if let Some(fork) = records.forks.iter().find(|fork| fork.is_received) {
                self.summary.count_check(Category::P5);
                self.check_evidence_spread(agent, fork, records);
                self.check_frozen_identity(records);
            }
        }
    }

    fn check_evidence_spread(
        &mut self,
        agent: u32,
        fork: &Entry<'_, Fork>,
        records: &AgentRecords<'_>,
    ) {
        let index = self.index;
        let mut source_outages = index.faults.get_hub(fork.hub).impaired.clone();
        source_outages
            .add_all(&index.faults.get_hub(index.find_home_hub(agent, fork.time)).impaired);
        let last_lookups: BTreeMap<u32, _> =
            records.lookups.iter().map(|lookup| (lookup.hub, lookup)).collect();
        for (&hub, lookup) in &last_lookups {
            let mut outages = source_outages.clone();
            outages.add_all(&index.faults.get_hub(hub).impaired);
            if lookup.answer != LookupAnswer::Duplicitous
                && lookup.asked > outages.find_deadline(fork.time, EVIDENCE_TIMEOUT)
            {
                let problem = "a hub has no evidence of a fork";
                self.report(Category::P5, problem, [fork.line_index, lookup.line_index]);
            }
        }
        let is_reported = records.alerts.iter().any(|alert| alert.kind == AlertKind::Duplicity);
        if !is_reported && source_outages.find_deadline(fork.time, EVIDENCE_TIMEOUT) < NEVER {
            self.report(Category::P5, "a fork raised no duplicity alert", [fork.line_index]);
        }
    }

    fn check_frozen_identity(&mut self, records: &AgentRecords<'_>) {
        let index = self.index;
        let mut first_evidence = BTreeMap::new();
        for lookup in &records.lookups {
            if lookup.answer == LookupAnswer::Duplicitous {
                first_evidence.entry(lookup.hub).or_insert(lookup);
            } else if let (LookupAnswer::Notice(_), Some(evidence)) =
                (&lookup.answer, first_evidence.get(&lookup.hub))
                && evidence.time < lookup.asked
                && !index.faults.get_hub(lookup.hub).has_rollback(evidence.asked, lookup.time)
            {
                let problem = "a hub served a notice after it had served evidence";
                self.report(Category::P5, problem, [evidence.line_index, lookup.line_index]);
            }
        }
        let mut first_alerts = BTreeMap::new();
        for alert in records.alerts.iter().filter(|alert| alert.kind == AlertKind::Duplicity) {
            first_alerts.entry(alert.process).or_insert(alert);
        }
        for handler in &records.handlers_as_sender {
            if let Some(alert) = first_alerts.get(&ProcessKey::Node(handler.node))
                && self.is_accepted_after(handler, alert.time, alert.raised)
            {
                let problem =
                    "a node accepted a message from an agent that it knew to be duplicitous";
                self.report(Category::P5, problem, [alert.line_index, handler.line_index]);
            }
        }
    }
}
