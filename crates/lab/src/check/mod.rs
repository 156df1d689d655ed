//! Checks a history against the five promises, and measures it. It uses nothing but the records.
//!
//! Every check is about one agent, and needs only the records whose subject that agent is, the
//! records of the agent's own host, and the faults. The hosts can therefore check their own agents.

mod acceptance;
mod alerts;
mod causes;
mod delivery;
mod duplicity;
mod external;
mod faults;
mod index;
mod notices;
mod phase_metrics;
mod recovery_metrics;
mod replicas;
mod restores;
mod revocation_metrics;
mod tasks;
mod traffic_metrics;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;

pub use self::duplicity::EVIDENCE_TIMEOUT;
pub use self::external::ExternalFaults;
use self::index::Index;
use crate::history::{Change, History, Process, Record, Replica, SECOND, Time};
use crate::plan::Plan;
use crate::report::{Category, Merge, PeakUsage, ResourceTotals, Summary, find_period};

/// How much later than a node the lab may learn of a change, when the processors are saturated.
const OBSERVATION_DELAY: Time = SECOND;

struct Checker<'a> {
    index: &'a Index<'a>,
    summary: Summary,
}

/// Checks the agents of the host `shard`, or all agents.
pub fn check_history(
    history: &History,
    plan: &Plan,
    external_faults: &ExternalFaults,
    shard: Option<u32>,
) -> Result<Summary> {
    let host_count = plan.topology.placement.host_count;
    let hosts: BTreeSet<u32> =
        (0..host_count).filter(|&host| shard.is_none_or(|shard| shard == host)).collect();
    let checked_hosts = hosts.iter().copied().filter(|&host| !external_faults.is_lost(host));
    let index = Index::new(history, plan, external_faults, checked_hosts.collect())?;
    let summary = Summary {
        scenario: plan.scenario.text.clone(),
        host_count,
        host_layouts: plan.topology.list_real_hosts().to_vec(),
        hosts,
        lost_hosts: (0..host_count).filter(|&host| external_faults.is_lost(host)).collect(),
        end: index.end_times.values().copied().max().unwrap_or(0),
        clock_error: index.clock_error,
        markers: index.external_markers.iter().cloned().collect(),
        ..Summary::default()
    };
    let mut checker = Checker { index: &index, summary };
    checker.check_notices();
    checker.check_acceptance();
    checker.check_restores();
    checker.check_task_ends();
    checker.check_cancellations();
    checker.check_delivery();
    checker.check_failure_causes();
    checker.check_duplicity();
    checker.check_alerts();
    checker.measure_traffic();
    checker.measure_phases(plan);
    checker.measure_recovery();
    checker.measure_revocation();
    checker.summarize_run();
    Ok(checker.summary)
}

impl Checker<'_> {
    fn report(
        &mut self,
        category: Category,
        problem: &str,
        line_indexes: impl IntoIterator<Item = usize>,
    ) {
        let format_line = |line_index: usize| self.index.lines[line_index].to_string();
        let get_lines = || line_indexes.into_iter().map(format_line).collect();
        self.summary.add_finding(category, problem, get_lines);
    }

    fn summarize_run(&mut self) {
        let index = self.index;
        let mut peaks = BTreeMap::<_, PeakUsage>::new();
        let mut resources: BTreeMap<(&str, u32), ResourceTotals> = BTreeMap::new();
        for (line_index, line) in index.list_covered_lines() {
            match &line.record {
                Record::Process(Process { change: Change::Exited { .. }, .. })
                | Record::Replica(Replica { change: Change::Exited { .. }, .. }) => {
                    self.report(Category::UnexpectedExit, "a process exited", [line_index]);
                }
                Record::LabError(_) => {
                    self.report(
                        Category::IncompleteRun,
                        "the lab could not perform a step",
                        [line_index],
                    );
                }
                Record::Marker(marker) => _ = self.summary.markers.insert(marker.clone()),
                Record::Resources(sample) => {
                    let totals = resources.entry((&sample.kind, line.host)).or_default();
                    totals.cpu_seconds += sample.cpu_seconds;
                    totals.peak_memory_bytes = totals.peak_memory_bytes.max(sample.memory_bytes);
                    totals.disk_bytes = sample.disk_bytes;
                    let period = find_period(index.scenario, sample.time);
                    let peak = peaks.entry((&sample.kind, period, line.host)).or_default();
                    peak.memory_bytes = peak.memory_bytes.max(sample.memory_bytes);
                    peak.disk_bytes = peak.disk_bytes.max(sample.disk_bytes);
                }
                _ => {}
            }
        }
        for ((kind, period, _), peak) in peaks {
            let periods = self.summary.period_usage.entry(kind.clone()).or_default();
            periods.entry(period).or_default().merge_from(peak);
        }
        for ((kind, host), totals) in resources {
            self.summary.host_resources.entry(host).or_default().merge_from(totals);
            self.summary.add_resources(kind, totals);
        }
        for host in index.hosts.iter().filter(|host| !index.end_times.contains_key(host)) {
            let get_lines = || vec![format!("host {host}")];
            self.summary.add_finding(
                Category::IncompleteRun,
                "a history has no end record",
                get_lines,
            );
        }
    }
}
