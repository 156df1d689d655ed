//! Latency, memory and disk over the course of a long run, which show whether any of them keeps growing.

use std::collections::BTreeMap;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use super::summary::merge_fields;
use super::text::{Table, build_row, format_milliseconds};
use super::{Histogram, Merge, Percentiles, Summary};
use crate::history::{SECOND, Time, convert_to_time};
use crate::scenario::Scenario;

const PERIOD_COUNT: usize = 12;
/// A shorter run has too few samples, and never leaves its warm-up.
const MIN_DURATION: Duration = Duration::from_mins(2);
const KINDS: [&str; 2] = ["hub", "node"];

/// Of the processes of one kind. The hosts' peaks add up.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct PeakUsage {
    pub memory_bytes: u64,
    pub disk_bytes: u64,
}

#[derive(Debug, Serialize)]
pub struct PeriodReport {
    pub start_seconds: Time,
    pub latency_ms: Percentiles,
    #[serde(flatten)]
    pub usage: BTreeMap<&'static str, PeakUsage>,
}

impl Merge for PeakUsage {
    fn merge_from(&mut self, other: Self) {
        merge_fields!(self, other: memory_bytes, disk_bytes);
    }
}

/// Returns the index of the period that contains `time`. The last one includes the run's end.
pub fn find_period(scenario: &Scenario, time: Time) -> usize {
    let index = time.max(0) * PERIOD_COUNT as Time / convert_to_time(scenario.duration).max(1);
    (index as usize).min(PERIOD_COUNT - 1)
}

pub(super) fn build_periods(scenario: &Scenario, summary: &Summary) -> Vec<PeriodReport> {
    let build_period = |index| {
        let intervals = summary.traffic.values().flat_map(|traffic| &traffic.latency_timeline);
        let intervals = intervals.filter(|(time, _)| find_period(scenario, **time) == index);
        let get_usage = |kind| summary.period_usage.get(kind)?.get(&index).copied();
        PeriodReport {
            start_seconds: convert_to_time(scenario.duration) * index as Time
                / PERIOD_COUNT as Time
                / SECOND,
            latency_ms: Histogram::merge_all(intervals.map(|(_, histogram)| histogram.clone()))
                .compute_percentiles(),
            usage: KINDS.map(|kind| (kind, get_usage(kind).unwrap_or_default())).into(),
        }
    };
    (0..PERIOD_COUNT).filter(|_| scenario.duration >= MIN_DURATION).map(build_period).collect()
}

/// Returns each quantity's mean over the last third of `periods`, divided by that over the second third.
pub(super) fn compute_growth(periods: &[PeriodReport]) -> BTreeMap<String, f64> {
    if periods.is_empty() {
        return BTreeMap::new();
    }
    let (earlier, later) = periods[PERIOD_COUNT / 3..].split_at(PERIOD_COUNT / 3);
    let compute_ratio = |get_value: &dyn Fn(&PeriodReport) -> f64| {
        later.iter().map(get_value).sum::<f64>() / earlier.iter().map(get_value).sum::<f64>()
    };
    let mut growth = BTreeMap::from([
        (
            "latency_p50".to_owned(),
            compute_ratio(&|period| period.latency_ms.p50.unwrap_or(f64::INFINITY)),
        ),
        (
            "latency_p99".to_owned(),
            compute_ratio(&|period| period.latency_ms.p99.unwrap_or(f64::INFINITY)),
        ),
    ]);
    for kind in KINDS {
        growth.insert(
            format!("{kind}_memory"),
            compute_ratio(&|period| period.usage[kind].memory_bytes as f64),
        );
        growth.insert(
            format!("{kind}_disk"),
            compute_ratio(&|period| period.usage[kind].disk_bytes as f64),
        );
    }
    growth
}

pub(super) fn build_period_table(periods: &[PeriodReport]) -> Table {
    let mut table = vec![build_row![
        "from second",
        "messages",
        "ms: p50",
        "p99",
        "hubs: memory",
        "disk",
        "nodes: memory",
        "disk"
    ]];
    for PeriodReport { start_seconds, latency_ms, usage } in periods {
        let [p50, p99] = [latency_ms.p50, latency_ms.p99].map(format_milliseconds);
        let mut row = build_row![start_seconds, latency_ms.count, p50, p99];
        let sizes = usage.values().flat_map(|usage| [usage.memory_bytes, usage.disk_bytes]);
        row.extend(sizes.map(|size| ByteSize(size).to_string()));
        table.push(row);
    }
    table
}
