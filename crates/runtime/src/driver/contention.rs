//! Reads from Linux's `/proc` how scarce the cores are on which the calling thread may run.

use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity};

/// Counters that only grow.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Contention {
    /// The thread's time in the kernel's run queue.
    pub wait_time: Duration,
    pub idle_ticks: u64,
    pub total_ticks: u64,
}

impl Contention {
    /// Returns `None` on a kernel without these statistics.
    pub fn read() -> Option<Self> {
        let read_file = |path| std::fs::read_to_string(path).ok();
        let cores = sched_getaffinity(None).ok()?;
        Self::parse(&read_file("/proc/thread-self/schedstat")?, &read_file("/proc/stat")?, &cores)
    }

    fn parse(thread_statistics: &str, core_statistics: &str, cores: &CpuSet) -> Option<Self> {
        let wait_time = Duration::from_nanos(thread_statistics.split(' ').nth(1)?.parse().ok()?);
        let mut contention = Self { wait_time, idle_ticks: 0, total_ticks: 0 };
        for line in core_statistics.lines().filter_map(|line| line.strip_prefix("cpu")) {
            let (core, fields) = line.split_once(' ')?;
            if core.parse().is_ok_and(|core| core < CpuSet::MAX_CPU && cores.is_set(core)) {
                // user, nice, system, idle, iowait, irq, softirq and steal
                let ticks = Vec::from_iter(fields.split(' ').take(8).flat_map(str::parse::<u64>));
                contention.idle_ticks += ticks.get(3..5)?.iter().sum::<u64>();
                contention.total_ticks += ticks.iter().sum::<u64>();
            }
        }
        Some(contention)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_allowed_cores_count() {
        let statistics = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 5 5 5 5 5 5 5 5 0 0\ncpu1 1 0 2 30 4 0 0 100 7 0\nintr 8";
        let mut cores = CpuSet::new();
        cores.set(1);
        let wait_time = Duration::from_nanos(250);
        let expected = Contention { wait_time, idle_ticks: 34, total_ticks: 137 };
        assert_eq!(Contention::parse("900 250 3\n", statistics, &cores), Some(expected));
    }
}
