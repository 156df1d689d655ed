//! A node with replicas counts as one process that never loses its disk.
//!
//! So a replica's fault explains no failure, recovery or alert. It only suspends the time bounds, for the
//! duration of a takeover, and while no replica runs.

use std::collections::BTreeMap;

use super::faults::{Faults, Interval, Intervals, ProcessFaults};
use crate::history::{Change, History, Process, Record, Replica, SECOND, Time};
use crate::plan::{ProcessKey, ReplicaKey, Topology};

const TAKEOVER_TIME: Time = 3 * SECOND;

impl Faults {
    pub(super) fn add_replica_faults(&mut self, history: &History, topology: &Topology) {
        let mut records: BTreeMap<ReplicaKey, Vec<Process>> = BTreeMap::new();
        for line in &history.lines {
            match line.record {
                Record::Replica(Replica { time, node, replica, ref change }) => {
                    let (process, change) = (ProcessKey::Node(node), change.clone());
                    let records = records.entry(ReplicaKey { node, index: replica }).or_default();
                    records.push(Process { time, process, change });
                }
                // The replicas of that host's applications have run without them.
                Record::Gap(ref gap) if topology.has_replicas() => {
                    for process in topology.list_processes(line.host) {
                        if let ProcessKey::Node(node) = process {
                            let interval = gap.since.unwrap_or(0)..gap.time;
                            self.get_mut(process).application_stops.add_interval(interval.clone());
                            self.add_node_outage(node, interval);
                        }
                    }
                }
                _ => {}
            }
        }
        let mut outages: BTreeMap<u32, Vec<Intervals>> = BTreeMap::new();
        for (ReplicaKey { node, .. }, mut records) in records {
            records.sort_by_key(|record| record.time);
            let faults = ProcessFaults::new(&Vec::from_iter(records.iter().enumerate()), false);
            for record in &records {
                if matches!(record.change, Change::Killed | Change::Exited { .. } | Change::Paused)
                {
                    self.add_takeover(node, record.time);
                }
            }
            let node_faults = self.get_mut(ProcessKey::Node(node));
            node_faults.clock_steps.extend(faults.clock_steps);
            node_faults.clock_steps.sort_unstable();
            outages.entry(node).or_default().push(faults.not_running);
        }
        for (node, outages) in outages {
            let has_all_replicas = outages.len() == topology.replicas_per_node as usize;
            let common = outages.into_iter().reduce(|first, second| first.intersect(&second));
            for interval in common.filter(|_| has_all_replicas).unwrap_or_default().0 {
                self.add_node_outage(node, interval.start..interval.end + TAKEOVER_TIME);
            }
        }
    }

    pub(super) fn add_takeover(&mut self, node: u32, start: Time) {
        self.add_node_outage(node, start..start + TAKEOVER_TIME);
    }

    fn add_node_outage(&mut self, node: u32, interval: Interval) {
        let faults = self.get_mut(ProcessKey::Node(node));
        faults.not_running.add_interval(interval.clone());
        faults.impaired.add_interval(interval);
    }
}
