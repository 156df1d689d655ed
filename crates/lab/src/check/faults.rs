//! Answers what was wrong with a process at a given time, from the history's fault records.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use crate::history::{Change, History, NEVER, Process, Record, Time};
use crate::plan::{ProcessKey, Topology};

pub(super) type Interval = Range<Time>;

/// A set of possibly overlapping intervals.
#[derive(Debug, Clone, Default)]
pub(super) struct Intervals(pub Vec<Interval>);

#[derive(Debug, Default)]
pub(super) struct ProcessFaults {
    /// From each stop until the process was ready again.
    stops: Vec<Interval>,
    /// Stopped or paused.
    pub not_running: Intervals,
    /// Not running, or cut off: a node from its hub, or a hub from any other hub.
    pub impaired: Intervals,
    /// A hub was cut off from any other hub.
    pub partitioned: Intervals,
    /// A node's host was paused or down, with its applications.
    pub application_stops: Intervals,
    /// When an original node was first cloned.
    pub cloned_at: Option<Time>,
    pub rollbacks: Vec<Rollback>,
    pub corruption_times: Vec<Time>,
    /// The time and the new offset of each change of the wall clock.
    pub clock_steps: Vec<(Time, Time)>,
}

/// A start from an old or empty data directory.
#[derive(Debug, Clone, Copy)]
pub(super) struct Rollback {
    pub line_index: usize,
    /// Absent if the directory was empty.
    pub backup_time: Option<Time>,
    pub is_clone: bool,
    pub stopped: Time,
    pub started: Time,
}

#[derive(Debug, Default)]
pub(super) struct Faults {
    processes: HashMap<ProcessKey, ProcessFaults>,
    no_faults: ProcessFaults,
    /// By host: the times whose records may be missing.
    gaps: BTreeMap<u32, Intervals>,
}

impl Intervals {
    pub fn add_interval(&mut self, interval: Interval) {
        let index = self.0.partition_point(|other| other.start <= interval.start);
        self.0.insert(index, interval);
    }

    pub fn add_all(&mut self, other: &Self) {
        other.0.iter().for_each(|interval| self.add_interval(interval.clone()));
    }

    pub fn intersect(&self, other: &Self) -> Self {
        let mut common = Self::default();
        for first in &self.0 {
            let parts = other
                .0
                .iter()
                .map(|second| first.start.max(second.start)..first.end.min(second.end));
            parts.filter(|part| !part.is_empty()).for_each(|part| common.add_interval(part));
        }
        common
    }

    pub fn overlaps(&self, start: Time, end: Time) -> bool {
        self.0.iter().any(|interval| interval.start <= end && start < interval.end)
    }

    /// Returns how much of `start..end` is outside all intervals.
    pub fn measure_uncovered(&self, start: Time, end: Time) -> Time {
        let (mut total, mut position) = (0, start);
        for interval in &self.0 {
            total += interval.start.clamp(position, end) - position;
            position = interval.end.clamp(position, end);
        }
        total + end - position
    }

    /// Returns the start of each interval that has lasted `duration` by `end`.
    pub fn list_starts(&self, duration: Time, end: Time) -> impl Iterator<Item = Time> {
        let has_lasted =
            move |interval: &&Interval| interval.start + duration <= interval.end.min(end);
        self.0.iter().filter(has_lasted).map(|interval| interval.start)
    }

    /// Returns the end of the first span of length `duration` after `start` that meets no interval.
    pub fn find_deadline(&self, start: Time, duration: Time) -> Time {
        let extend_start = |start: Time, interval: &Interval| {
            if interval.start <= start + duration { start.max(interval.end) } else { start }
        };
        self.0.iter().fold(start, extend_start) + duration
    }
}

impl ProcessFaults {
    /// `records` are one process's, in time order.
    pub fn new(records: &[(usize, &Process)], is_clone: bool) -> Self {
        let mut faults = Self::default();
        let find_end = |position: usize, is_end: fn(&Change) -> bool| {
            let later = records[position..].iter().find(|(_, record)| is_end(&record.change));
            later.map_or(NEVER, |(_, record)| record.time)
        };
        if is_clone {
            faults.not_running.add_interval(-NEVER..find_end(0, |change| *change == Change::Ready));
        }
        for (position, &(line_index, &Process { time, ref change, .. })) in
            records.iter().enumerate()
        {
            let mut add_rollback = |backup_time, is_clone| {
                let stop = faults.stops.iter().find(|stop| stop.contains(&time));
                let stopped = stop.map_or(time, |stop| stop.start);
                let started = find_end(position, |change| *change == Change::Started);
                faults.rollbacks.push(Rollback {
                    line_index,
                    backup_time,
                    is_clone,
                    stopped,
                    started,
                });
            };
            match *change {
                Change::Restored { backup_time } => add_rollback(Some(backup_time), false),
                Change::Cloned { backup_time, .. } => add_rollback(Some(backup_time), true),
                Change::Wiped => add_rollback(None, false),
                Change::Killed | Change::Exited { .. } => {
                    let stop = time..find_end(position, |change| *change == Change::Ready);
                    faults.not_running.add_interval(stop.clone());
                    faults.stops.push(stop);
                }
                Change::Paused => {
                    let end = find_end(position, |change| {
                        matches!(change, Change::Resumed | Change::Killed)
                    });
                    faults.not_running.add_interval(time..end);
                }
                Change::Disconnected => {
                    let end = find_end(position, |change| *change == Change::Reconnected);
                    faults.impaired.add_interval(time..end);
                }
                Change::Corrupted => faults.corruption_times.push(time),
                Change::Skewed { offset } => faults.clock_steps.push((time, offset)),
                Change::Started
                | Change::Ready
                | Change::Current { .. }
                | Change::Activated { .. }
                | Change::Resumed
                | Change::Reconnected => {}
            }
        }
        faults.impaired.add_all(&faults.not_running);
        faults
    }

    /// Lists the stops, and the pauses that are longer than `max_suspension`.
    pub fn list_restarts(&self, max_suspension: Time) -> impl Iterator<Item = &Interval> {
        let is_restart = move |interval: &&Interval| {
            self.stops.contains(interval) || interval.end - interval.start >= max_suspension
        };
        self.not_running.0.iter().filter(is_restart)
    }

    pub fn has_rollback(&self, start: Time, end: Time) -> bool {
        self.rollbacks.iter().any(|rollback| rollback.stopped <= end && start <= rollback.started)
    }

    /// Whether the disk was rolled back or damaged until `end`.
    pub fn has_lost_data(&self, end: Time) -> bool {
        self.has_rollback(-NEVER, end) || self.corruption_times.iter().any(|&time| time <= end)
    }

    pub fn get_clock_offset(&self, time: Time) -> Time {
        self.clock_steps.iter().rfind(|step| step.0 <= time).map_or(0, |step| step.1)
    }

    /// Returns the difference between the largest and the smallest offset of the clock until `end`.
    pub fn compute_clock_range(&self, end: Time) -> Time {
        let offsets = || self.clock_steps.iter().filter(|step| step.0 <= end).map(|step| step.1);
        offsets().fold(0, Time::max) - offsets().fold(0, Time::min)
    }
}

impl Faults {
    pub fn new(history: &History, topology: &Topology) -> Self {
        let mut records: HashMap<ProcessKey, Vec<(usize, &Process)>> = HashMap::new();
        for (line_index, record) in history.records().enumerate() {
            if let Record::Process(record) = record {
                records.entry(record.process).or_default().push((line_index, record));
            }
        }
        let mut faults = Self::default();
        for (process, mut records) in records {
            records.sort_by_key(|(_, record)| record.time);
            let is_clone = matches!(process, ProcessKey::Node(node) if topology.get_node(node).clone_of.is_some());
            faults.processes.insert(process, ProcessFaults::new(&records, is_clone));
        }
        for (node, layout) in (0..).zip(&topology.nodes) {
            if let Some(&Rollback { stopped, .. }) =
                faults.get_node(node).rollbacks.iter().find(|rollback| rollback.is_clone)
            {
                let original =
                    faults.get_mut(ProcessKey::Node(topology.find_node(layout.agents.start)));
                original.cloned_at = Some(stopped.min(original.cloned_at.unwrap_or(NEVER)));
            }
        }
        for line in &history.lines {
            match &line.record {
                Record::Partition(partition) => {
                    let interval = partition.time..partition.until.unwrap_or(NEVER);
                    for &hub in partition.hubs.iter().chain(&partition.from) {
                        let hub_faults = faults.get_mut(ProcessKey::Hub(hub));
                        hub_faults.impaired.add_interval(interval.clone());
                        hub_faults.partitioned.add_interval(interval.clone());
                    }
                }
                Record::Gap(gap) => {
                    faults.add_gap(line.host, gap.since.unwrap_or(-NEVER)..gap.time);
                }
                _ => {}
            }
        }
        faults.add_replica_faults(history, topology);
        faults
    }

    pub fn get(&self, process: ProcessKey) -> &ProcessFaults {
        self.processes.get(&process).unwrap_or(&self.no_faults)
    }

    pub fn get_mut(&mut self, process: ProcessKey) -> &mut ProcessFaults {
        self.processes.entry(process).or_default()
    }

    pub fn get_hub(&self, hub: u32) -> &ProcessFaults {
        self.get(ProcessKey::Hub(hub))
    }

    pub fn get_node(&self, node: u32) -> &ProcessFaults {
        self.get(ProcessKey::Node(node))
    }

    pub fn add_gap(&mut self, host: u32, interval: Interval) {
        self.gaps.entry(host).or_default().add_interval(interval);
    }

    pub fn has_gap(&self, host: u32, start: Time, end: Time) -> bool {
        self.gaps.get(&host).is_some_and(|gaps| gaps.overlaps(start, end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uncovered_time_includes_the_wait_before_and_between_intervals() {
        let intervals = Intervals(vec![0..15, 30..50, 35..40, 45..60, 70..80, 200..NEVER]);
        assert_eq!(intervals.measure_uncovered(10, 100), 15 + 10 + 20);
        assert_eq!(intervals.measure_uncovered(32, 55), 0);
    }
}
