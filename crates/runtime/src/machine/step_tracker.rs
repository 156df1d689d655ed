//! Tells one step from the next, for work that is limited per step.

use std::time::Duration;

use zoweave_protocol::Instant;

/// A step can flush a component several times, all at the same `now`.
#[derive(Default)]
pub struct StepTracker {
    step_time: Option<Instant>,
}

impl StepTracker {
    /// Returns whether this is the first call in the step at `now`.
    pub fn enter_step(&mut self, now: Instant) -> bool {
        self.step_time.replace(now) != Some(now)
    }

    /// The earliest time of a step after the last one entered.
    pub fn next_step_time(&self) -> Instant {
        self.step_time.unwrap_or_default() + Duration::from_micros(1)
    }
}
