//! Reads from Linux's `/proc` how scarce the cores are on which the calling thread may run.
//!
//! All counters only grow. A kernel without these statistics yields `None`.

use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct CoreTicks {
    pub idle_count: u64,
    pub total_count: u64,
}

/// Returns the calling thread's time in the kernel's run queue.
pub fn read_wait_time() -> Option<Duration> {
    parse_wait_time(&std::fs::read_to_string("/proc/thread-self/schedstat").ok()?)
}

fn parse_wait_time(statistics: &str) -> Option<Duration> {
    Some(Duration::from_nanos(statistics.split(' ').nth(1)?.parse().ok()?))
}

impl CoreTicks {
    pub fn read() -> Option<Self> {
        Self::parse(&std::fs::read_to_string("/proc/stat").ok()?, &sched_getaffinity(None).ok()?)
    }

    fn parse(statistics: &str, cores: &CpuSet) -> Option<Self> {
        let mut sum = Self::default();
        for line in statistics.lines().filter_map(|line| line.strip_prefix("cpu")) {
            let (core, fields) = line.split_once(' ')?;
            if core.parse().is_ok_and(|core| core < CpuSet::MAX_CPU && cores.is_set(core)) {
                // user, nice, system, idle, iowait, irq, softirq and steal
                let ticks = Vec::from_iter(fields.split(' ').take(8).flat_map(str::parse::<u64>));
                sum.idle_count += ticks.get(3..5)?.iter().sum::<u64>();
                sum.total_count += ticks.iter().sum::<u64>();
            }
        }
        Some(sum)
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
        let expected = CoreTicks { idle_count: 34, total_count: 137 };
        assert_eq!(CoreTicks::parse(statistics, &cores), Some(expected));
    }

    #[test]
    fn wait_time_is_the_second_field() {
        assert_eq!(parse_wait_time("900 250 3\n"), Some(Duration::from_nanos(250)));
    }
}
