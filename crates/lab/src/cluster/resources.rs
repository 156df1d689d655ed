//! Reads CPU time, memory, descriptor counts and thread states from Linux's `/proc`.

use rustix::process::Pid;

use super::{Cluster, files};
use crate::history::{Resources, Time};

const KINDS: [&str; 3] = ["hub", "node", "lab"];

/// Remembers the CPU times of the previous sample.
pub struct ResourceSampler {
    cpu_ticks: [u64; 3],
}

impl ResourceSampler {
    pub fn new(cluster: &Cluster) -> Self {
        Self { cpu_ticks: KINDS.map(|kind| sum_cpu_ticks(cluster, kind)) }
    }

    /// Returns the CPU seconds of the hubs, the nodes and the lab since the previous call.
    pub fn measure_cpu(&mut self, cluster: &Cluster) -> [f64; 3] {
        std::array::from_fn(|index| {
            let previous = self.cpu_ticks[index];
            self.cpu_ticks[index] = previous.max(sum_cpu_ticks(cluster, KINDS[index]));
            (self.cpu_ticks[index] - previous) as f64
                / rustix::param::clock_ticks_per_second() as f64
        })
    }

    /// Blocks for about a millisecond per process.
    pub fn take_sample(&mut self, cluster: &Cluster, time: Time) -> [Resources; 3] {
        let cpu_seconds = self.measure_cpu(cluster);
        std::array::from_fn(|index| {
            let kind = KINDS[index];
            let pids = list_pids(cluster, kind);
            let processes = cluster.processes().filter(|process| process.key.kind() == kind);
            Resources {
                time,
                kind: kind.to_owned(),
                cpu_seconds: cpu_seconds[index],
                memory_bytes: pids.iter().filter_map(|&pid| read_proportional_set_size(pid)).sum(),
                disk_bytes: processes
                    .map(|process| files::measure_directory(&process.data_directory()))
                    .sum(),
                file_descriptor_count: pids.iter().map(|&pid| count_descriptors(pid)).sum(),
            }
        })
    }
}

fn list_pids(cluster: &Cluster, kind: &str) -> Vec<Pid> {
    let processes = cluster.processes().filter(|process| process.key.kind() == kind);
    let own_pid = (kind == "lab").then(rustix::process::getpid);
    processes.filter_map(|process| process.get_state().pid).chain(own_pid).collect()
}

fn sum_cpu_ticks(cluster: &Cluster, kind: &str) -> u64 {
    let processes = cluster.processes().filter(|process| process.key.kind() == kind);
    let earlier_ticks: u64 = processes.map(|process| process.get_state().earlier_cpu_ticks).sum();
    earlier_ticks + list_pids(cluster, kind).into_iter().map(read_cpu_ticks).sum::<u64>()
}

/// Returns the user and system time, or 0 if the process has exited.
pub fn read_cpu_ticks(pid: Pid) -> u64 {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    split_stat_fields(&stat).skip(11).take(2).filter_map(|field| field.parse::<u64>().ok()).sum()
}

/// Returns the fields after the command name, which can itself contain spaces.
fn split_stat_fields(stat: &str) -> impl Iterator<Item = &str> {
    stat.rsplit(')').next().unwrap_or_default().split_whitespace()
}

pub fn read_proportional_set_size(pid: Pid) -> Option<u64> {
    let text = std::fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix("Pss:"))?;
    value.split_whitespace().next()?.parse::<u64>().ok().map(|kibibytes| kibibytes << 10)
}

fn count_descriptors(pid: Pid) -> u64 {
    std::fs::read_dir(format!("/proc/{pid}/fd")).map_or(0, |entries| entries.count() as u64)
}
