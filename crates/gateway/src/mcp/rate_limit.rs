//! Limits tool calls, so that a model in a loop cannot flood its peers.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use zoweave_client::types::{ApiError, ErrorCode};

const WINDOW: Duration = Duration::from_mins(1);

pub(super) struct CallLimiter {
    calls_per_minute: NonZeroUsize,
    /// When each admitted call leaves the window, in ascending order.
    expiry_times: VecDeque<Instant>,
}

impl CallLimiter {
    pub fn new(calls_per_minute: NonZeroUsize) -> Self {
        Self { calls_per_minute, expiry_times: VecDeque::new() }
    }

    pub fn admit_call(&mut self, now: Instant) -> Result<(), ApiError> {
        while self.expiry_times.pop_front_if(|expires_at| *expires_at <= now).is_some() {}
        if self.expiry_times.len() < self.calls_per_minute.get() {
            self.expiry_times.push_back(now + WINDOW);
            return Ok(());
        }
        let message = format!(
            "the limit of {} tool calls per minute is reached; call again in {} s",
            self.calls_per_minute,
            (self.expiry_times[0] - now).as_secs_f64().ceil()
        );
        Err(ApiError::new(ErrorCode::Backpressure, message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusal_names_the_delay_and_does_not_extend_it() {
        let (mut limiter, start) =
            (CallLimiter::new(NonZeroUsize::new(2).unwrap()), Instant::now());
        let mut call_at = |seconds| limiter.admit_call(start + Duration::from_secs(seconds));
        assert!(call_at(0).is_ok() && call_at(10).is_ok());
        assert!(call_at(59).unwrap_err().message.ends_with("again in 1 s"));
        assert!(call_at(60).is_ok());
        assert!(call_at(60).unwrap_err().message.ends_with("again in 10 s"));
    }
}
