//! What the checker finds in one shard of a history. Summaries of disjoint shards merge exactly.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::phases::PhaseSummary;
use super::{Histogram, PeakUsage};
use crate::history::{Marker, Time};
use crate::plan::HostLayout;

/// Keeps the report readable, and a summary small, when one fault causes thousands of findings.
const MAX_EXAMPLES_PER_PROBLEM: usize = 5;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Category {
    P1,
    P2,
    P3,
    P4,
    P5,
    #[serde(rename = "false_alert")]
    FalseAlert,
    #[serde(rename = "unexpected_exit")]
    UnexpectedExit,
    /// The lab could not carry out or record a part of the run.
    #[serde(rename = "incomplete_run")]
    IncompleteRun,
}

zoweave_protocol::implement_display_from_serde!(Category);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Finding {
    pub category: Category,
    pub problem: String,
    pub count: u64,
    /// The history lines behind the first occurrences.
    pub examples: Vec<Vec<String>>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    /// The scenario file's text.
    pub scenario: String,
    pub host_count: u32,
    /// Empty for a run on one host.
    pub host_layouts: Vec<HostLayout>,
    /// The hosts whose agents this summary covers.
    pub hosts: BTreeSet<u32>,
    /// The hosts that were lost with their histories.
    pub lost_hosts: BTreeSet<u32>,
    pub end: Time,
    pub clock_error: Time,
    pub checked: BTreeMap<Category, u64>,
    pub findings: Vec<Finding>,
    /// Messages for which a record may have been lost together with a host.
    pub unchecked_message_count: u64,
    pub alerts: BTreeMap<String, u64>,
    /// Failures of messages and tasks, by the fault that explains them.
    pub exemptions: BTreeMap<String, u64>,
    pub traffic: BTreeMap<usize, TrafficSummary>,
    /// By the phase's index.
    pub phases: BTreeMap<usize, PhaseSummary>,
    pub recovery: Histogram,
    pub notice_recovery: Histogram,
    /// By node, then by the time of its start after a restore.
    pub mailboxes: BTreeMap<u32, BTreeMap<Time, RestoredMailbox>>,
    pub revocation: Histogram,
    pub rotation: Histogram,
    pub impersonation: Impersonation,
    pub resources: BTreeMap<String, ResourceTotals>,
    pub host_resources: BTreeMap<u32, ResourceTotals>,
    /// By kind, then by the period's index.
    pub period_usage: BTreeMap<String, BTreeMap<usize, PeakUsage>>,
    pub markers: BTreeSet<Marker>,
    /// By kind, then by timeline interval.
    pub alert_timeline: BTreeMap<String, BTreeMap<Time, u64>>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct TrafficSummary {
    pub scheduled: u64,
    pub refused: u64,
    pub backpressure_refusals: u64,
    pub delivered: u64,
    pub failed: BTreeMap<String, u64>,
    pub last_delivery: Latest,
    pub submit_delay: Histogram,
    pub accepted_latency: Histogram,
    pub completed_tasks: u64,
    pub failed_tasks: BTreeMap<String, u64>,
    /// By the start of the interval in which the message was scheduled.
    pub latency_timeline: BTreeMap<Time, Histogram>,
    /// By the start of the interval in which the sender learned `delivered`.
    pub delivery_timeline: BTreeMap<Time, u64>,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Impersonation {
    pub sent: u64,
    pub rejected: u64,
    pub accepted: u64,
    pub accepted_after_revocation: u64,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct ResourceTotals {
    pub cpu_seconds: f64,
    pub peak_memory_bytes: u64,
    pub disk_bytes: u64,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct RestoredMailbox {
    /// Messages that waited for the node when it started.
    pub waiting_count: u64,
    /// Absent if no message arrived.
    pub first_message_delay: Option<Time>,
}

/// A time that merges to the maximum.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Latest(pub Time);

impl Summary {
    pub fn count_check(&mut self, category: Category) {
        *self.checked.entry(category).or_default() += 1;
    }

    /// `get_lines` is called only if the example is kept.
    pub fn add_finding(
        &mut self,
        category: Category,
        problem: &str,
        get_lines: impl FnOnce() -> Vec<String>,
    ) {
        let finding = self.get_or_insert_finding(category, problem);
        finding.count += 1;
        if finding.examples.len() < MAX_EXAMPLES_PER_PROBLEM {
            finding.examples.push(get_lines());
        }
    }

    pub fn count_findings(&self, category: Category) -> u64 {
        let findings = self.findings.iter().filter(|finding| finding.category == category);
        findings.map(|finding| finding.count).sum()
    }

    pub fn get_mailbox(&mut self, node: u32, started: Time) -> &mut RestoredMailbox {
        self.mailboxes.entry(node).or_default().entry(started).or_default()
    }

    pub fn build_mailbox_histogram(&self) -> Histogram {
        let mut histogram = Histogram::default();
        let mailboxes = self.mailboxes.values().flat_map(BTreeMap::values);
        for mailbox in mailboxes.filter(|mailbox| mailbox.waiting_count > 0) {
            histogram.add_value(mailbox.first_message_delay);
        }
        histogram
    }

    pub fn add_resources(&mut self, kind: &str, totals: ResourceTotals) {
        self.resources.entry(kind.to_owned()).or_default().merge_from(totals);
    }

    /// Adds the summary of other hosts of the same run.
    pub fn merge_shard(&mut self, other: Self) -> anyhow::Result<()> {
        anyhow::ensure!(self.scenario == other.scenario, "the summaries have different scenarios");
        if let Some(host) = self.hosts.intersection(&other.hosts).next() {
            anyhow::bail!("two summaries cover host {host}");
        }
        self.hosts.extend(other.hosts);
        self.end = self.end.max(other.end);
        self.clock_error = self.clock_error.max(other.clock_error);
        self.markers.extend(other.markers);
        for Finding { category, problem, count, examples } in other.findings {
            let finding = self.get_or_insert_finding(category, &problem);
            finding.count += count;
            finding.examples.extend(examples);
            finding.examples.truncate(MAX_EXAMPLES_PER_PROBLEM);
        }
        merge_fields!(self, other: checked, unchecked_message_count, alerts, traffic, recovery,
            notice_recovery, mailboxes, revocation, rotation, impersonation, resources,
            alert_timeline, exemptions, phases, period_usage, host_resources);
        Ok(())
    }

    fn get_or_insert_finding(&mut self, category: Category, problem: &str) -> &mut Finding {
        let search = self.findings.binary_search_by(|finding| {
            (finding.category, finding.problem.as_str()).cmp(&(category, problem))
        });
        let index = search.unwrap_or_else(|index| {
            let problem = problem.to_owned();
            self.findings
                .insert(index, Finding { category, problem, count: 0, examples: Vec::new() });
            index
        });
        &mut self.findings[index]
    }
}

pub(crate) trait Merge: Default {
    fn merge_from(&mut self, other: Self);

    fn merge_all(values: impl Iterator<Item = Self>) -> Self {
        let mut merged = Self::default();
        values.for_each(|value| merged.merge_from(value));
        merged
    }
}

macro_rules! merge_fields {
    ($target:ident, $source:ident: $($field:ident),*) => {
        $($target.$field.merge_from($source.$field);)*
    };
}
pub(super) use merge_fields;

impl Merge for TrafficSummary {
    fn merge_from(&mut self, other: Self) {
        merge_fields!(self, other: scheduled, refused, delivered, failed, last_delivery,
            submit_delay, completed_tasks, failed_tasks, latency_timeline,
            delivery_timeline, backpressure_refusals, accepted_latency);
    }
}

impl Merge for Impersonation {
    fn merge_from(&mut self, other: Self) {
        merge_fields!(self, other: sent, rejected, accepted, accepted_after_revocation);
    }
}

impl Merge for ResourceTotals {
    fn merge_from(&mut self, other: Self) {
        merge_fields!(self, other: cpu_seconds, peak_memory_bytes, disk_bytes);
    }
}

impl Merge for RestoredMailbox {
    fn merge_from(&mut self, other: Self) {
        self.waiting_count += other.waiting_count;
        self.first_message_delay = self.first_message_delay.or(other.first_message_delay);
    }
}

impl Merge for Latest {
    fn merge_from(&mut self, other: Self) {
        self.0 = self.0.max(other.0);
    }
}

impl Merge for u64 {
    fn merge_from(&mut self, other: Self) {
        *self += other;
    }
}

impl Merge for f64 {
    fn merge_from(&mut self, other: Self) {
        *self += other;
    }
}

impl<K: Ord, V: Merge> Merge for BTreeMap<K, V> {
    fn merge_from(&mut self, other: Self) {
        for (key, value) in other {
            self.entry(key).or_default().merge_from(value);
        }
    }
}
