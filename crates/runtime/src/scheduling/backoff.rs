//! Exponential delays between attempts.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::{Rng, RngExt};

/// Counts consecutive failures. The caller supplies the range of delays with each one, so its
/// start can be a measured timeout.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Backoff {
    failure_count: u32,
}

impl Backoff {
    pub fn from_failure_count(failure_count: u32) -> Self {
        Self { failure_count }
    }

    /// Returns the start of `delays`, doubled for each recorded failure, and at most its end.
    pub fn compute_delay(self, delays: RangeInclusive<Duration>) -> Duration {
        delays.start().saturating_mul(2u32.saturating_pow(self.failure_count)).min(*delays.end())
    }

    /// Records a failure, and returns the delay before the next attempt.
    pub fn record_failure(&mut self, delays: RangeInclusive<Duration>) -> Duration {
        let delay = self.compute_delay(delays);
        self.failure_count = self.failure_count.saturating_add(1);
        delay
    }

    /// Like [`Self::record_failure`], but shortens the delay by up to half, so that the peers of a
    /// failed process do not all retry at once.
    pub fn record_failure_with_jitter(
        &mut self,
        delays: RangeInclusive<Duration>,
        rng: &mut impl Rng,
    ) -> Duration {
        let delay = self.record_failure(delays);
        rng.random_range(delay / 2..=delay)
    }

    pub fn failure_count(self) -> u32 {
        self.failure_count
    }

    pub fn reset(&mut self) {
        self.failure_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAYS: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(5);

    #[test]
    fn delay_doubles_up_to_the_maximum_until_a_reset() {
        let mut backoff = Backoff::default();
        let delays: Vec<_> = (0..100).map(|_| backoff.record_failure(DELAYS).as_secs()).collect();
        assert_eq!((&delays[..4], delays[99]), (&[1, 2, 4, 5][..], 5));
        backoff.reset();
        assert_eq!(backoff.compute_delay(DELAYS), *DELAYS.start());
    }
}
