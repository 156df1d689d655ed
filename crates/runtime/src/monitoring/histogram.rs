//! A histogram that records a value with two additions, and no lock or search.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The last finite bound is 8.4 s.
const BUCKET_COUNT: usize = 20;
const FIRST_BOUND_MICROSECONDS: u64 = 32;

/// Bucket `i` counts the durations up to `32 << i` microseconds that no earlier bucket counts.
/// The last bucket has no upper bound.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencyHistogram {
    bucket_counts: [u64; BUCKET_COUNT],
    sum_microseconds: u64,
}

impl LatencyHistogram {
    pub fn record_duration(&mut self, duration: Duration) {
        let microseconds = duration.as_micros() as u64;
        let multiple = microseconds.saturating_sub(1) / FIRST_BOUND_MICROSECONDS;
        let index = (u64::BITS - multiple.leading_zeros()) as usize;
        self.bucket_counts[index.min(BUCKET_COUNT - 1)] += 1;
        self.sum_microseconds = self.sum_microseconds.wrapping_add(microseconds);
    }

    pub(super) fn sum_seconds(&self) -> f64 {
        self.sum_microseconds as f64 / 1e6
    }

    /// Returns each bucket's upper bound in seconds, and its count. The last bound is infinite.
    pub(super) fn list_buckets(&self) -> [(f64, u64); BUCKET_COUNT] {
        let mut buckets = std::array::from_fn(|index| {
            ((FIRST_BOUND_MICROSECONDS << index) as f64 / 1e6, self.bucket_counts[index])
        });
        buckets[BUCKET_COUNT - 1].0 = f64::INFINITY;
        buckets
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn upper_bounds_are_inclusive() {
        for (microseconds, expected_bound) in [
            (0, 0.000_032),
            (32, 0.000_032),
            (33, 0.000_064),
            (1024, 0.001_024),
            (1025, 0.002_048),
            (8_388_608, 8.388_608),
            (8_388_609, f64::INFINITY),
            (u64::MAX, f64::INFINITY),
        ] {
            let mut histogram = LatencyHistogram::default();
            histogram.record_duration(Duration::from_micros(microseconds));
            assert!(histogram.list_buckets().contains(&(expected_bound, 1)), "{microseconds} µs");
        }
    }
}
