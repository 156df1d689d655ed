//! Where the time goes in each phase of a run: the waits beside their limit, the hubs that were
//! last, and what the machines did.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::hosts::{HostLoad, HostWaits, list_last_hosts};
use super::summary::{Merge, merge_fields};
use super::{Histogram, Percentiles};
use crate::history::{Counter, Counts, MILLISECOND, NEVER, SECOND, Time, convert_to_time};
use crate::plan::{HostLayout, Phase, ProcessKey};
use crate::scenario::Scenario;

/// The sender's node, a majority of its group, the recipient's node and a majority of its group.
const SYNC_COUNT: Time = 4;
const SYNC_TIME: Time = MILLISECOND;
const MAJORITY_ROUND_TRIP_COUNT: Time = 2;
/// The hops between applications, nodes and hubs, and their steps, on each way of a message.
const LOCAL_TIME: Time = 3 * MILLISECOND;
const LAST_HUB_COUNT: usize = 3;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PhaseSummary {
    /// The messages that were scheduled in the phase, by the traffic's index.
    pub traffic: BTreeMap<usize, Waits>,
    pub handler_limit: Histogram,
    pub limit: Histogram,
    /// The same messages by the sender's hub.
    pub hubs: BTreeMap<u32, HubWaits>,
    /// Empty for a run on one host.
    pub hosts: BTreeMap<u32, HostWaits>,
    /// The messages that became `delivered` during the phase.
    pub delivered_count: u64,
    /// By the kind of the `usage` record, then by host.
    pub usage: BTreeMap<String, BTreeMap<u32, Counts>>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Waits {
    pub handler_latency: Histogram,
    pub latency: Histogram,
    pub overhead: Histogram,
    pub known_overhead: Histogram,
    pub local_latency: Histogram,
    pub online_latency: Histogram,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct HubWaits {
    pub message_count: u64,
    /// The last delivery, or the phase's end if that is later. [`NEVER`] if a message failed.
    pub finished: Time,
    pub longest_wait: LongestWait,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LongestWait {
    /// [`NEVER`] if the message failed.
    pub latency: Time,
    /// The recipient's hub.
    pub peer: u32,
    pub is_first_contact: bool,
    /// One of the message's hubs and nodes that was down, paused, cut off or slowed meanwhile.
    pub faulty_process: Option<ProcessKey>,
}

/// docs/lab-report.md describes each field.
#[derive(Debug, Serialize)]
pub struct PhaseReport {
    pub start_seconds: f64,
    pub end_seconds: f64,
    #[serde(flatten)]
    pub waits: WaitReport,
    pub handler_limit_ms: Percentiles,
    pub limit_ms: Percentiles,
    pub traffic: BTreeMap<String, WaitReport>,
    pub hub_finish_ms: HubSpread,
    pub hub_longest_wait_ms: HubSpread,
    pub last_hubs: Vec<LastHub>,
    pub last_hosts: Vec<HostLoad>,
    pub machines: MachineReport,
    pub per_message: BTreeMap<&'static str, ProcessReport>,
}

#[derive(Debug, Serialize)]
pub struct WaitReport {
    pub handler_latency_ms: Percentiles,
    pub latency_ms: Percentiles,
    pub overhead_ms: Percentiles,
    pub known_overhead_ms: Percentiles,
    pub local_latency_ms: Percentiles,
    pub online_latency_ms: Percentiles,
}

/// Percentiles over the hubs, in milliseconds. `None` is infinite.
#[derive(Debug, Serialize)]
pub struct HubSpread {
    pub p50: Option<f64>,
    pub p90: Option<f64>,
    pub max: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct LastHub {
    pub hub: u32,
    pub longest_wait_ms: Option<f64>,
    pub recipient_hub: u32,
    pub is_first_contact: bool,
    pub faulty_process: Option<ProcessKey>,
    /// The hub's sent messages, as a multiple of the mean over the hubs.
    pub relative_load: f64,
    /// The machines of `hub` and of `recipient_hub`.
    pub machines: [MachineShares; 2],
}

#[derive(Debug, Serialize)]
pub struct MachineReport {
    #[serde(flatten)]
    pub shares: MachineShares,
    pub flushes_per_message: f64,
    pub packets_per_message: f64,
}

/// Fractions of the cores' time.
#[derive(Debug, Serialize)]
pub struct MachineShares {
    pub computing: f64,
    pub kernel: f64,
    pub disk_wait: f64,
    pub stolen: f64,
    pub idle: f64,
}

#[derive(Debug, Serialize)]
pub struct ProcessReport {
    pub cpu_ms: f64,
    pub syncs: f64,
    pub frames: f64,
    pub wakeups: f64,
    /// The mean duration of one sync.
    pub sync_ms: f64,
}

/// Returns the least time that a message could need to its handler, and to `delivered`.
pub fn compute_limits(scenario: &Scenario, network_minimum: Time, round_trip: Time) -> [Time; 2] {
    let majority_time =
        MAJORITY_ROUND_TRIP_COUNT * convert_to_time(scenario.areas.local_round_trip);
    let handler_limit = network_minimum + SYNC_COUNT * SYNC_TIME + majority_time + LOCAL_TIME;
    [handler_limit, handler_limit + round_trip / 2 + LOCAL_TIME]
}

pub(super) fn describe_limit(scenario: &Scenario) -> String {
    let round_trip = convert_to_time(scenario.areas.local_round_trip);
    let [overhead, sync, local, round_trip] =
        [compute_limits(scenario, 0, 0)[0], SYNC_TIME, LOCAL_TIME, round_trip]
            .map(|time| time as f64 / MILLISECOND as f64);
    format!(
        "The overhead's limit is {overhead} ms: {SYNC_COUNT} consecutive syncs of {sync} ms, \
         {MAJORITY_ROUND_TRIP_COUNT} round trips of {round_trip} ms to a near majority, and {local} ms for local hops.\n\
         The handler's limit adds half the round trip between the two hubs, and a whole one for a first contact.\n\
         The limit of `delivered` adds another half and {local} ms."
    )
}

impl PhaseReport {
    pub(super) fn new(
        scenario: &Scenario,
        hosts: &[HostLayout],
        phase: &Phase,
        summary: &PhaseSummary,
    ) -> Self {
        let get_waits = |index| summary.traffic.get(&index).cloned().unwrap_or_default();
        let traffic = scenario.traffic.iter().enumerate();
        let divide_count = |counts: &Counts, counter| {
            divide_counts(get_count(counts, counter), summary.delivered_count)
        };
        let build_process_report = |kind| {
            let counts = summary.sum_usage(kind);
            let [sync_time, sync_count] = [Counter::CommitMicroseconds, Counter::Commits]
                .map(|counter| get_count(&counts, counter));
            let report = ProcessReport {
                cpu_ms: divide_count(&counts, Counter::CpuMicroseconds) / 1000.0,
                syncs: divide_count(&counts, Counter::Syncs),
                frames: divide_count(&counts, Counter::Frames),
                wakeups: divide_count(&counts, Counter::Wakeups),
                sync_ms: divide_counts(sync_time, sync_count) / 1000.0,
            };
            (kind, report)
        };
        let machine_counts = summary.sum_usage("machine");
        let hubs = || summary.hubs.values();
        Self {
            start_seconds: phase.start as f64 / SECOND as f64,
            end_seconds: phase.end as f64 / SECOND as f64,
            waits: WaitReport::new(&Merge::merge_all(summary.traffic.values().cloned())),
            handler_limit_ms: summary.handler_limit.compute_percentiles(),
            limit_ms: summary.limit.compute_percentiles(),
            traffic: traffic
                .map(|(index, traffic)| (traffic.name.clone(), WaitReport::new(&get_waits(index))))
                .collect(),
            hub_finish_ms: HubSpread::new(
                hubs().map(|hub| filter_finite(hub.finished).map(|time| time - phase.end)),
            ),
            hub_longest_wait_ms: HubSpread::new(
                hubs().map(|hub| filter_finite(hub.longest_wait.latency)),
            ),
            last_hubs: summary.list_last_hubs(hosts),
            last_hosts: list_last_hosts(summary, phase.end - phase.start),
            machines: MachineReport {
                shares: MachineShares::new(&machine_counts),
                flushes_per_message: divide_count(&machine_counts, Counter::Flushes),
                packets_per_message: divide_count(&machine_counts, Counter::Packets),
            },
            per_message: ["hub", "node", "lab"].map(build_process_report).into(),
        }
    }
}

impl PhaseSummary {
    fn sum_usage(&self, kind: &str) -> Counts {
        Merge::merge_all(self.usage.get(kind).into_iter().flat_map(BTreeMap::values).cloned())
    }

    fn list_last_hubs(&self, hosts: &[HostLayout]) -> Vec<LastHub> {
        let total_count = self.hubs.values().map(|waits| waits.message_count).sum();
        let measure_machine = |hub: u32| {
            let host = hosts.iter().position(|host| host.hubs.contains(&hub)).unwrap_or(0);
            let counts = self.usage.get("machine").and_then(|usage| usage.get(&(host as u32)));
            MachineShares::new(counts.unwrap_or(&Counts::new()))
        };
        let describe_hub = |(&hub, waits): (&u32, &HubWaits)| {
            let LongestWait { latency, peer, is_first_contact, faulty_process } =
                waits.longest_wait;
            LastHub {
                hub,
                longest_wait_ms: HubSpread::new([filter_finite(latency)]).max,
                recipient_hub: peer,
                is_first_contact,
                faulty_process,
                relative_load: divide_counts(
                    waits.message_count * self.hubs.len() as u64,
                    total_count,
                ),
                machines: [hub, peer].map(measure_machine),
            }
        };
        let mut hubs = Vec::from_iter(&self.hubs);
        hubs.sort_by_key(|(_, waits)| std::cmp::Reverse(waits.longest_wait.latency));
        hubs.into_iter().take(LAST_HUB_COUNT).map(describe_hub).collect()
    }
}

impl WaitReport {
    pub(super) fn new(waits: &Waits) -> Self {
        Self {
            handler_latency_ms: waits.handler_latency.compute_percentiles(),
            latency_ms: waits.latency.compute_percentiles(),
            overhead_ms: waits.overhead.compute_percentiles(),
            known_overhead_ms: waits.known_overhead.compute_percentiles(),
            local_latency_ms: waits.local_latency.compute_percentiles(),
            online_latency_ms: waits.online_latency.compute_percentiles(),
        }
    }
}

impl HubSpread {
    fn new(durations: impl IntoIterator<Item = Option<Time>>) -> Self {
        let mut histogram = Histogram::default();
        durations.into_iter().for_each(|duration| histogram.add_value(duration));
        let [p50, p90, max] = [50, 90, 100].map(|percent| histogram.find_percentile(percent));
        Self { p50, p90, max }
    }
}

impl MachineShares {
    pub(super) fn new(counts: &Counts) -> Self {
        let ticks = Counter::TICKS.map(|counter| get_count(counts, counter));
        let [computing, kernel, disk_wait, stolen, idle] =
            ticks.map(|tick_count| divide_counts(tick_count, ticks.iter().sum()));
        Self { computing, kernel, disk_wait, stolen, idle }
    }
}

impl Merge for PhaseSummary {
    fn merge_from(&mut self, other: Self) {
        merge_fields!(self, other: traffic, handler_limit, limit, hubs, hosts, delivered_count, usage);
    }
}

impl Merge for Waits {
    fn merge_from(&mut self, other: Self) {
        merge_fields!(self, other: handler_latency, latency, overhead, known_overhead,
            local_latency, online_latency);
    }
}

impl Merge for HubWaits {
    fn merge_from(&mut self, other: Self) {
        self.message_count += other.message_count;
        self.finished = self.finished.max(other.finished);
        self.longest_wait = self.longest_wait.max(other.longest_wait);
    }
}

fn get_count(counts: &Counts, counter: Counter) -> u64 {
    counts.get(&counter).copied().unwrap_or(0)
}

/// Returns 0 if `divisor` is 0.
pub(super) fn divide_counts(dividend: u64, divisor: u64) -> f64 {
    if divisor == 0 { 0.0 } else { dividend as f64 / divisor as f64 }
}

fn filter_finite(time: Time) -> Option<Time> {
    (time < NEVER).then_some(time)
}
