//! What each host of a run ran and used, and how long its mail waited.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use super::phase_tables::format_share;
use super::phases::{MachineShares, PhaseSummary, divide_counts};
use super::summary::Merge;
use super::text::{Table, build_row, format_milliseconds};
use super::{Report, Summary};
use crate::history::{Counter, Counts, MILLISECOND, NEVER, Time};
use crate::plan::HostLayout;

const LAST_HOST_COUNT: usize = 3;

/// The messages that have one of their two nodes or home hubs on a host.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct HostWaits {
    pub message_count: u64,
    /// A failed message counts until its failure, or until the end of the run.
    pub total_wait: Time,
    /// [`NEVER`] if a message failed.
    pub longest_wait: Time,
}

/// docs/lab-report.md describes each field.
#[derive(Debug, Serialize)]
pub struct HostReport {
    pub region: Option<String>,
    pub hubs: Vec<u32>,
    pub node_count: u32,
    pub peak_memory_bytes: u64,
    pub disk_bytes: u64,
    #[serde(flatten)]
    pub load: HostLoad,
}

/// One host during a phase, or during the whole run.
#[derive(Debug, Serialize)]
pub struct HostLoad {
    pub host: u32,
    pub cores: BTreeMap<&'static str, f64>,
    pub machine: MachineShares,
    pub message_count: u64,
    pub mean_wait_ms: f64,
    pub longest_wait_ms: Option<f64>,
}

/// Returns no report for a run on one host.
pub(super) fn build_host_reports(summary: &Summary, duration: Time) -> Vec<HostReport> {
    let phases = Vec::from_iter(summary.phases.values());
    let build_report = |(host, layout): (u32, &HostLayout)| {
        let resources = summary.host_resources.get(&host).copied().unwrap_or_default();
        HostReport {
            region: layout.region.clone(),
            hubs: layout.hubs.clone(),
            node_count: layout.node_count,
            peak_memory_bytes: resources.peak_memory_bytes,
            disk_bytes: resources.disk_bytes,
            load: HostLoad::new(host, &phases, duration),
        }
    };
    (0..).zip(&summary.host_layouts).map(build_report).collect()
}

/// Returns the hosts with the highest mean wait. The longest wait cannot tell a slow host from its peers.
pub(super) fn list_last_hosts(phase: &PhaseSummary, duration: Time) -> Vec<HostLoad> {
    let mut hosts =
        Vec::from_iter(phase.hosts.keys().map(|&host| HostLoad::new(host, &[phase], duration)));
    hosts.sort_by(|left, right| right.mean_wait_ms.total_cmp(&left.mean_wait_ms));
    hosts.truncate(LAST_HOST_COUNT);
    hosts
}

impl HostLoad {
    fn new(host: u32, phases: &[&PhaseSummary], duration: Time) -> Self {
        let sum_usage = |kind: &str| -> Counts {
            let counts = phases.iter().filter_map(|phase| phase.usage.get(kind)?.get(&host));
            Merge::merge_all(counts.cloned())
        };
        let count_cores = |kind| {
            let cpu_time = sum_usage(kind).get(&Counter::CpuMicroseconds).copied().unwrap_or(0);
            (kind, divide_counts(cpu_time, duration as u64))
        };
        let waits: HostWaits =
            Merge::merge_all(phases.iter().filter_map(|phase| phase.hosts.get(&host)).copied());
        Self {
            host,
            cores: ["hub", "node", "lab"].map(count_cores).into(),
            machine: MachineShares::new(&sum_usage("machine")),
            message_count: waits.message_count,
            mean_wait_ms: divide_counts(waits.total_wait as u64, waits.message_count)
                / MILLISECOND as f64,
            longest_wait_ms: (waits.longest_wait < NEVER)
                .then_some((waits.longest_wait / MILLISECOND) as f64),
        }
    }

    pub(super) fn build_header() -> Vec<String> {
        build_row!["cores: hubs; nodes; lab", "idle", "stolen", "messages", "mean wait", "longest"]
    }

    pub(super) fn build_cells(&self) -> Vec<String> {
        build_row![
            ["hub", "node", "lab"].map(|kind| format!("{:.2}", self.cores[kind])).join("; "),
            format_share(self.machine.idle),
            format_share(self.machine.stolen),
            self.message_count,
            format!("{:.0}", self.mean_wait_ms),
            format_milliseconds(self.longest_wait_ms),
        ]
    }
}

impl Report {
    pub(super) fn build_host_table(&self) -> Table {
        let header = build_row!["host", "region", "hubs", "nodes", "memory", "disk"];
        let build_host_row = |host: &HostReport| {
            let cells = build_row![
                host.load.host,
                host.region.as_deref().unwrap_or("-").escape_debug(),
                match host.hubs[..] {
                    [hub] => format!("hub-{hub}"),
                    _ => host.hubs.len().to_string(),
                },
                host.node_count,
                ByteSize(host.peak_memory_bytes),
                ByteSize(host.disk_bytes),
            ];
            [cells, host.load.build_cells()].concat()
        };
        let rows = self.hosts.iter().map(build_host_row);
        [[header, HostLoad::build_header()].concat()].into_iter().chain(rows).collect()
    }
}

impl Merge for HostWaits {
    fn merge_from(&mut self, other: Self) {
        self.message_count += other.message_count;
        self.total_wait += other.total_wait;
        self.longest_wait = self.longest_wait.max(other.longest_wait);
    }
}
