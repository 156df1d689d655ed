//! Counts alerts, and finds those that no injected fault explains.

use std::collections::BTreeSet;

use zoweave_protocol::AlertKind;

use super::Checker;
use super::index::Index;
use crate::history::{Alert, Lookup, LookupAnswer, NEVER, Record};
use crate::plan::ProcessKey;
use crate::report::{Category, compute_timeline_interval};

impl Checker<'_> {
    pub(super) fn check_alerts(&mut self) {
        let index = self.index;
        let interval = compute_timeline_interval(index.scenario);
        let mut counted = BTreeSet::new();
        for (line_index, line) in index.lines.iter().enumerate() {
            let (kind, agent, process) = match line.record {
                Record::Alert(Alert { kind, agent, process, .. }) => (kind, agent, process),
                Record::Lookup(Lookup {
                    answer: LookupAnswer::Unverifiable, agent, hub, ..
                }) => (AlertKind::Unverifiable, Some(agent), ProcessKey::Hub(hub)),
                _ => continue,
            };
            if !agent.map_or(index.covers_process(process), |agent| index.covers_agent(agent)) {
                continue;
            }
            if counted.insert((kind, agent.ok_or(process))) {
                let name = kind.as_str();
                *self.summary.alerts.entry(name.to_owned()).or_default() += 1;
                let timeline = self.summary.alert_timeline.entry(name.to_owned()).or_default();
                *timeline.entry(line.record.time() / interval * interval).or_default() += 1;
            }
            if let Record::Alert(alert) = &line.record
                && !is_explained(index, alert)
            {
                let problem = format!("no fault explains this {} alert", kind.as_str());
                self.report(Category::FalseAlert, &problem, [line_index]);
            }
        }
    }
}

fn is_explained(index: &Index, alert: &Alert) -> bool {
    let time = alert.time + index.clock_error;
    match alert.kind {
        AlertKind::Duplicity => alert.agent.is_some_and(|agent| {
            index.agents[&agent].forks.iter().any(|fork| fork.time <= time)
                || index.has_gap(index.topology.find_node(agent), -NEVER, -NEVER)
                    && index.has_planned_fork(agent, time)
        }),
        AlertKind::Clone => alert.agent.is_some_and(|agent| index.is_cloned(agent, time)),
        AlertKind::Restored => alert.agent.is_some_and(|agent| index.was_rolled_back(agent, time)),
        AlertKind::Unconfirmed => alert.agent.is_some_and(|agent| {
            index.was_rolled_back(agent, time) || index.may_have_lost_entry(agent, time)
        }),
        AlertKind::HubRestored => index.faults.get(alert.process).has_lost_data(time),
        AlertKind::HubClone => false,
        AlertKind::ColdStart if matches!(alert.process, ProcessKey::Hub(_)) => {
            let mut members = index.list_group(alert.process.index());
            members.any(|hub| index.faults.get_hub(hub).impaired.overlaps(-NEVER, time))
        }
        // Only a step of the home hub's clock can date an earlier tip after a later one.
        AlertKind::Rollback => alert.agent.is_some_and(|agent| {
            let mut hubs = index.list_home_hubs(agent, time);
            hubs.any(|hub| index.faults.get_hub(hub).compute_clock_range(time) > 0)
        }),
        _ => true,
    }
}
