//! The offsets that each host's wall clock has had. Moments are indexes into the history.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Host;

#[derive(Default)]
pub(super) struct ClockModel {
    /// The index and the new `offset_ms` of each step.
    steps: BTreeMap<Host, Vec<(usize, i64)>>,
}

impl ClockModel {
    pub fn apply_step(&mut self, host: Host, index: usize, offset_ms: i64) {
        self.steps.entry(host).or_default().push((index, offset_ms));
    }

    /// Whether any host has had a nonzero `offset_ms`.
    pub fn has_offset(&self) -> bool {
        self.steps.values().flatten().any(|&(_, offset_ms)| offset_ms != 0)
    }

    /// Returns the largest difference among the true time and the clocks of `hosts` since `index`.
    pub fn compute_error(&self, hosts: impl IntoIterator<Item = Host>, index: usize) -> Duration {
        let (mut min_ms, mut max_ms) = (0_i64, 0_i64);
        for steps in hosts.into_iter().filter_map(|host| self.steps.get(&host)) {
            let first = steps.partition_point(|(start, _)| *start <= index).saturating_sub(1);
            for &(_, offset_ms) in &steps[first..] {
                (min_ms, max_ms) = (offset_ms.min(min_ms), offset_ms.max(max_ms));
            }
        }
        Duration::from_millis(max_ms.abs_diff(min_ms))
    }
}
