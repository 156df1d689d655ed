//! Derives timeouts from measured round trips, with the gains of RFC 6298.

use std::time::Duration;

/// The round trip that is assumed before the first sample, as in RFC 9002. It makes the first
/// timeout a second.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(333);

#[derive(Debug, Clone, Copy)]
pub struct RoundTripEstimator {
    smoothed: Duration,
    deviation: Duration,
    minimum: Option<Duration>,
}

impl Default for RoundTripEstimator {
    fn default() -> Self {
        Self { smoothed: INITIAL_ROUND_TRIP, deviation: INITIAL_ROUND_TRIP / 2, minimum: None }
    }
}

impl RoundTripEstimator {
    pub fn add_sample(&mut self, sample: Duration) {
        *self = match self.minimum {
            None => Self { smoothed: sample, deviation: sample / 2, minimum: Some(sample) },
            Some(minimum) => Self {
                smoothed: (self.smoothed * 7 + sample) / 8,
                deviation: (self.deviation * 3 + self.smoothed.abs_diff(sample)) / 4,
                minimum: Some(minimum.min(sample)),
            },
        };
    }

    /// The recent average, which includes queueing.
    pub fn smoothed(&self) -> Duration {
        self.smoothed
    }

    /// The fastest sample, which approximates the distance.
    pub fn minimum(&self) -> Option<Duration> {
        self.minimum
    }

    /// Returns the time after which an answer is overdue.
    pub fn compute_timeout(&self) -> Duration {
        self.smoothed + self.deviation * 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_converges_on_a_steady_path_and_covers_a_spike() {
        let mut estimator = RoundTripEstimator::default();
        assert_eq!((estimator.compute_timeout().as_millis(), estimator.minimum()), (999, None));
        (0..50).for_each(|_| estimator.add_sample(Duration::from_millis(20)));
        assert_eq!(estimator.compute_timeout().as_millis(), 20);

        estimator.add_sample(Duration::from_millis(100));
        assert_eq!(estimator.compute_timeout().as_millis(), 110);
        assert_eq!(estimator.minimum(), Some(Duration::from_millis(20)));
    }
}
