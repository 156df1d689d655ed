//! The file of `check --faults`: faults that were injected into whole hosts from outside the lab.
//!
//! A crash, a power loss and a replaced host need no entry, since the restarted lab records them.

use anyhow::{Result, ensure};
use serde::Deserialize;
use zoweave_protocol::Timestamp;

use super::faults::{Faults, Interval};
use crate::history::{MILLISECOND, Marker, NEVER, SECOND, Time};
use crate::plan::{NodePlacement, ProcessKey, Topology};

#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExternalFaults {
    #[serde(default, rename = "fault")]
    faults: Vec<ExternalFault>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct ExternalFault {
    kind: Kind,
    hosts: Vec<u32>,
    /// Seconds since the Unix epoch.
    start: f64,
    /// Absent if the fault lasted until the end of the run.
    end: Option<f64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Pause,
    /// The hosts lost some or all of their links to other hosts, in one or both directions.
    Partition,
    /// Nothing that needs a commit has a time bound meanwhile.
    SlowDisk,
    FullDisk,
    /// The hosts were lost for good, with their histories.
    Loss,
}

zoweave_protocol::implement_display_from_serde!(Kind);

impl ExternalFaults {
    pub fn is_lost(&self, host: u32) -> bool {
        self.faults.iter().any(|fault| fault.kind == Kind::Loss && fault.hosts.contains(&host))
    }

    /// Adds the faults to those of the history, and returns their markers for the timeline.
    pub(super) fn apply(
        &self,
        epoch: Timestamp,
        topology: &Topology,
        faults: &mut Faults,
    ) -> Result<Vec<Marker>> {
        let convert_time = |seconds: f64| {
            ((seconds * SECOND as f64) as Time).clamp(0, NEVER) - epoch.0 as Time * MILLISECOND
        };
        let mut markers = Vec::new();
        for &ExternalFault { kind, ref hosts, start, end } in &self.faults {
            let interval = convert_time(start)..end.map_or(NEVER, convert_time);
            for &host in hosts {
                let host_count = topology.placement.host_count;
                ensure!(
                    host < host_count,
                    "a fault names host {host}, but the run has {host_count} hosts"
                );
                apply_fault(kind, host, &interval, topology, faults);
            }
            let label = format!("{kind} hosts {hosts:?}");
            markers.push(Marker { time: interval.start, until: interval.end, label });
        }
        Ok(markers)
    }
}

fn apply_fault(
    kind: Kind,
    host: u32,
    interval: &Interval,
    topology: &Topology,
    faults: &mut Faults,
) {
    if kind == Kind::Loss {
        faults.add_gap(host, -NEVER..NEVER);
    }
    for replica in
        topology.list_replicas().filter(|&replica| topology.get_replica_host(replica) == host)
    {
        faults.add_takeover(replica.node, interval.start);
    }
    for process in topology.list_processes(host) {
        let is_beside_hub = matches!(process, ProcessKey::Node(node)
            if topology.get_host(ProcessKey::Hub(topology.get_node(node).hub)) == host)
            && topology.placement.nodes == NodePlacement::WithHub
            && !topology.has_replicas();
        let process_faults = faults.get_mut(process);
        if kind != Kind::Partition || !is_beside_hub {
            process_faults.impaired.add_interval(interval.clone());
        }
        if kind == Kind::Partition {
            process_faults.partitioned.add_interval(interval.clone());
        } else {
            process_faults.application_stops.add_interval(interval.clone());
            process_faults.not_running.add_interval(interval.clone());
        }
    }
}
