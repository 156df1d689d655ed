//! Counts what the machine and its processes do during a phase, from `/proc` and `/metrics`.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use rustix::process::Pid;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::block_in_place;

use super::{Cluster, Process, read_cpu_ticks};
use crate::history::{Counter, Counts};
use crate::plan::ProcessKey;

/// The counts of a process that does not answer in time go to the next phase.
const METRICS_TIMEOUT: Duration = Duration::from_secs(1);
const CONCURRENT_REQUEST_COUNT: usize = 8;
/// Each counter's series, and the factor that converts its unit.
const METRICS: [(Counter, &str, f64); 4] = [
    (Counter::Syncs, "zoweave_syncs_total", 1.0),
    (Counter::Commits, "zoweave_commit_duration_seconds_count", 1.0),
    (Counter::CommitMicroseconds, "zoweave_commit_duration_seconds_sum", 1e6),
    (Counter::Frames, "zoweave_received_frames_total", 1.0),
];

/// Remembers the previous reading of each counter.
#[derive(Default)]
pub struct UsageSampler {
    machine: Counts,
    lab: Counts,
    /// By the process and its `start_count`, since each start resets the counters.
    processes: BTreeMap<(ProcessKey, Option<u32>, u64), Counts>,
}

impl UsageSampler {
    /// Returns the counts of the machine, the hubs, the nodes and the lab since the previous call.
    pub async fn take_sample(&mut self, cluster: &Cluster) -> BTreeMap<&'static str, Counts> {
        let mut totals: BTreeMap<_, Counts> = BTreeMap::new();
        let mut add_increases = |kind, previous: &mut Counts, current: Counts| {
            for (counter, value) in current {
                let increase = value.saturating_sub(previous.insert(counter, value).unwrap_or(0));
                *totals.entry(kind).or_default().entry(counter).or_default() += increase;
            }
        };
        let running = cluster.processes().filter_map(|process| {
            let state = process.get_state();
            Some((process.clone(), state.pid?, state.start_count))
        });
        let running = Vec::from_iter(running);
        block_in_place(|| {
            add_increases("machine", &mut self.machine, read_machine_counts());
            add_increases("lab", &mut self.lab, read_process_counts(rustix::process::getpid()));
            for (process, pid, start_count) in &running {
                let previous =
                    self.processes.entry((process.key, process.replica, *start_count)).or_default();
                add_increases(process.key.kind(), previous, read_process_counts(*pid));
            }
        });
        let requests = running.into_iter().map(|(process, _, start_count)| async move {
            let counts = tokio::time::timeout(METRICS_TIMEOUT, fetch_metrics(&process)).await;
            (
                (process.key, process.replica, start_count),
                counts.ok().and_then(Result::ok).unwrap_or_default(),
            )
        });
        let mut results =
            stream::iter(Vec::from_iter(requests)).buffer_unordered(CONCURRENT_REQUEST_COUNT);
        while let Some((key, counts)) = results.next().await {
            add_increases(key.0.kind(), self.processes.entry(key).or_default(), counts);
        }
        totals
    }
}

async fn fetch_metrics(process: &Process) -> std::io::Result<Counts> {
    let address = process.client.url().trim_start_matches("http://").trim_end_matches('/');
    let (mut connection, mut text) = (TcpStream::connect(address).await?, String::new());
    let request = format!("GET /metrics HTTP/1.0\r\nHost: {address}\r\n\r\n");
    connection.write_all(request.as_bytes()).await?;
    connection.read_to_string(&mut text).await?;
    let read_metric = |(counter, series, factor): (Counter, &str, f64)| {
        Some((counter, (find_value(&text, series)? * factor) as u64))
    };
    Ok(METRICS.into_iter().filter_map(read_metric).collect())
}

fn read_process_counts(pid: Pid) -> Counts {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let wakeup_counts = threads.filter_map(|thread| {
        let status = std::fs::read_to_string(thread.path().join("status")).ok()?;
        find_value(&status, "voluntary_ctxt_switches:")
    });
    let cpu_time = read_cpu_ticks(pid) * 1_000_000 / rustix::param::clock_ticks_per_second();
    [(Counter::CpuMicroseconds, cpu_time), (Counter::Wakeups, wakeup_counts.sum::<f64>() as u64)]
        .into()
}

fn read_machine_counts() -> Counts {
    let read_file = |path| std::fs::read_to_string(path).unwrap_or_default();
    let mut counts = sum_core_ticks(&read_file("/proc/stat"), &read_file("/proc/self/status"));
    counts.insert(Counter::Flushes, sum_flushes(&read_file("/proc/diskstats")));
    counts.extend(find_sent_segments(&read_file("/proc/net/snmp")).map(|n| (Counter::Packets, n)));
    counts
}

/// Counts only the cores that `status` allows, so that a run under `taskset` measures its own.
fn sum_core_ticks(stat: &str, status: &str) -> Counts {
    let mask = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed:"));
    let digits = mask.unwrap_or_default().chars().rev().filter_map(|digit| digit.to_digit(16));
    let digits = Vec::from_iter(digits);
    let is_allowed = |core: usize| digits.get(core / 4).is_some_and(|d| d >> (core % 4) & 1 == 1);
    let mut counts = Counts::new();
    for line in stat.lines() {
        let Some((core, ticks)) = line.strip_prefix("cpu").and_then(|line| line.split_once(' '))
        else {
            continue;
        };
        let ticks = Vec::from_iter(ticks.split(' ').filter_map(|field| field.parse::<u64>().ok()));
        if let [user, nice, system, idle, disk_wait, irq, softirq, stolen, ..] = ticks[..]
            && core.parse().is_ok_and(is_allowed)
        {
            let ticks = [user + nice, system + irq + softirq, disk_wait, stolen, idle];
            for (counter, tick_count) in Counter::TICKS.into_iter().zip(ticks) {
                *counts.entry(counter).or_default() += tick_count;
            }
        }
    }
    counts
}

/// The kernel counts flushes only for whole disks, so partitions add nothing.
fn sum_flushes(diskstats: &str) -> u64 {
    const FLUSH_FIELD_INDEX: usize = 18;
    let fields =
        diskstats.lines().filter_map(|line| line.split_whitespace().nth(FLUSH_FIELD_INDEX));
    fields.filter_map(|field| field.parse::<u64>().ok()).sum()
}

fn find_sent_segments(snmp: &str) -> Option<u64> {
    let mut lines = snmp.lines().filter(|line| line.starts_with("Tcp:"));
    let mut fields = lines.next()?.split(' ').zip(lines.next()?.split(' '));
    fields.find(|(name, _)| *name == "OutSegs")?.1.parse().ok()
}

/// Returns the number on the line that has only `name` before it.
fn find_value(text: &str, name: &str) -> Option<f64> {
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticks_of_other_cores_are_left_out() {
        let stat = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 9 9 9 9 9 9 9 9 0 0\n\
                    cpu1 1 2 3 4 5 6 7 8 0 0\ncpu32 10 0 0 0 0 0 0 0 0 0\nintr 1 2 3";
        let counts = sum_core_ticks(stat, "Cpus_allowed:\t1,00000002\nCpus_allowed_list:\t1,32");
        assert_eq!(Counter::TICKS.map(|counter| counts[&counter]), [13, 16, 5, 8, 4]);
    }
}
