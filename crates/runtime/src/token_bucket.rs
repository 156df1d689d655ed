//! A rate limiter that takes its time from the caller.

use std::time::Duration;

use zoweave_protocol::Instant;
use zoweave_protocol::wire::LinkError;

/// A sustained rate, and the burst that an idle bucket admits at once.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Rate {
    pub tokens_per_second: u64,
    pub burst_tokens: u64,
}

/// A token bucket that starts full. It stores only the time at which it is full again.
#[derive(Debug, Clone, Copy, Default)]
pub struct TokenBucket {
    full_at: Duration,
}

impl TokenBucket {
    /// Takes `token_count` tokens unless the bucket is empty. It may go into debt, so that a cost
    /// above the burst is admitted too, and delays what follows.
    pub fn try_take(&mut self, rate: Rate, now: Instant, token_count: u64) -> bool {
        let has_tokens = self.has_tokens(rate, now);
        if has_tokens {
            self.take_tokens(rate, now, token_count);
        }
        has_tokens
    }

    pub fn has_tokens(&self, rate: Rate, now: Instant) -> bool {
        self.full_at < Duration::from_micros(now.0) + rate.compute_refill_time(rate.burst_tokens)
    }

    /// Returns the time at which the bucket has repaid its debt, for a caller that sets a timer.
    pub fn compute_debt_end(&self, rate: Rate) -> Instant {
        Instant(0) + self.full_at.saturating_sub(rate.compute_refill_time(rate.burst_tokens))
    }

    /// Takes tokens for work that is already done, even if the bucket is empty.
    pub fn take_tokens(&mut self, rate: Rate, now: Instant, token_count: u64) {
        self.full_at =
            self.full_at.max(Duration::from_micros(now.0)) + rate.compute_refill_time(token_count);
    }
}

impl Rate {
    /// Returns the error for a peer whose `unit` exceed this rate.
    pub fn build_error(self, unit: impl Into<String>) -> LinkError {
        LinkError::RateExceeded {
            unit: unit.into(),
            per_second: self.tokens_per_second,
            burst: self.burst_tokens,
        }
    }

    fn compute_refill_time(self, token_count: u64) -> Duration {
        Duration::from_nanos(token_count.saturating_mul(1_000_000_000) / self.tokens_per_second)
    }
}

impl std::fmt::Display for Rate {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "{} per second after a burst of {}",
            self.tokens_per_second, self.burst_tokens
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: Rate = Rate { tokens_per_second: 10, burst_tokens: 3 };

    fn count_admitted(bucket: &mut TokenBucket, now_ms: u64) -> usize {
        (0..100).filter(|_| bucket.try_take(RATE, Instant(now_ms * 1000), 1)).count()
    }

    #[test]
    fn admits_the_burst_and_then_the_rate() {
        let mut bucket = TokenBucket::default();
        assert_eq!(count_admitted(&mut bucket, 0), 3);
        assert_eq!(count_admitted(&mut bucket, 200), 2);
        assert_eq!(count_admitted(&mut bucket, 60_000), 3);
    }

    #[test]
    fn a_cost_above_the_burst_is_admitted_and_repaid() {
        let mut bucket = TokenBucket::default();
        assert!(bucket.try_take(RATE, Instant(0), 13));
        assert_eq!(bucket.compute_debt_end(RATE), Instant(1_000_000));
        assert_eq!(count_admitted(&mut bucket, 1000), 0);
        assert_eq!(count_admitted(&mut bucket, 1100), 1);
    }
}
