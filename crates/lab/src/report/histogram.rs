//! A mergeable histogram of durations.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::summary::Merge;
use crate::history::{MILLISECOND, Time};

/// Values are rounded up, so a percentile is never too low, and too high by at most 1%.
const SIGNIFICANT_DIGITS: u32 = 3;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Histogram {
    counts: BTreeMap<u64, u64>,
    infinite_count: u64,
}

/// Milliseconds. `None` is infinite. The percentiles of no values are 0.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
}

impl Histogram {
    /// `None` is infinite. A negative duration, which clock error can cause, counts as 0.
    pub fn add_value(&mut self, duration: Option<Time>) {
        self.add_rounded_value(duration, SIGNIFICANT_DIGITS);
    }

    pub fn add_rounded_value(&mut self, duration: Option<Time>, significant_digits: u32) {
        let Some(duration) = duration else {
            self.infinite_count += 1;
            return;
        };
        let value = duration.max(0) as u64;
        let digit_count = value.checked_ilog10().unwrap_or(0) + 1;
        let unit = 10u64.pow(digit_count.saturating_sub(significant_digits));
        *self.counts.entry(value.next_multiple_of(unit)).or_default() += 1;
    }

    pub fn infinite_count(&self) -> u64 {
        self.infinite_count
    }

    pub fn compute_percentiles(&self) -> Percentiles {
        let [p50, p99, max] = [50, 99, 100].map(|percent| self.find_percentile(percent));
        Percentiles { count: self.count_values(), p50, p99, max }
    }

    /// Returns milliseconds. `None` is infinite.
    pub fn find_percentile(&self, percent: u64) -> Option<f64> {
        let rank = (self.count_values() * percent).div_ceil(100);
        let mut cumulative_count = 0;
        let (&value, _) = std::iter::once((&0, &0)).chain(&self.counts).find(|&(_, count)| {
            cumulative_count += count;
            cumulative_count >= rank
        })?;
        Some(value as f64 / MILLISECOND as f64)
    }

    fn count_values(&self) -> u64 {
        self.counts.values().sum::<u64>() + self.infinite_count
    }
}

impl Merge for Histogram {
    fn merge_from(&mut self, other: Self) {
        self.counts.merge_from(other.counts);
        self.infinite_count += other.infinite_count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_values_are_infinite_and_others_round_up() {
        let mut histogram = Histogram::default();
        (1..=99).for_each(|index| histogram.add_value(Some(index * MILLISECOND + 1)));
        histogram.add_value(None);
        let expected = Percentiles { count: 100, p50: Some(50.1), p99: Some(99.1), max: None };
        assert_eq!(histogram.compute_percentiles(), expected);
        histogram.add_value(None);
        assert_eq!(histogram.compute_percentiles().p99, None);
    }
}
