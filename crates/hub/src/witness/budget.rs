//! Limits the witness's work per step, so that a large catch-up does not stall relaying.
//!
//! Work is counted, not timed, which keeps the state machine deterministic.

use zoweave_protocol::Instant;
use zoweave_protocol::wire::group::AgentUpdate;
use zoweave_runtime::StepTracker;

/// The unit is one row read or written, a few microseconds. A step thus takes about 10 ms.
const UNITS_PER_STEP: usize = 2048;
/// While agents wait for their reads and rounds, other work must not take most of each step.
const UNITS_PER_URGENT_STEP: usize = 8 * UNITS_PER_STEP;
/// Verifying an event's signature takes about 40 µs.
const UNITS_PER_EVENT: usize = 8;

pub(super) struct Budget {
    steps: StepTracker,
    remaining_units: usize,
}

impl Budget {
    pub fn new(now: Instant) -> Self {
        let mut budget = Self { steps: StepTracker::default(), remaining_units: 0 };
        budget.renew(now, false);
        budget
    }

    /// The flushes of one step share a budget. Returns whether this is a new step.
    pub fn renew(&mut self, now: Instant, is_urgent: bool) -> bool {
        let is_new_step = self.steps.enter_step(now);
        if is_new_step {
            self.remaining_units = if is_urgent { UNITS_PER_URGENT_STEP } else { UNITS_PER_STEP };
        }
        is_new_step
    }

    pub fn next_renewal(&self) -> Instant {
        self.steps.next_step_time()
    }

    pub fn is_exhausted(&self) -> bool {
        self.remaining_units == 0
    }

    pub fn charge_rows(&mut self, row_count: usize) {
        self.remaining_units = self.remaining_units.saturating_sub(row_count);
    }

    pub fn charge_verifications(&mut self, signature_count: usize) {
        self.charge_rows(signature_count * UNITS_PER_EVENT);
    }

    pub fn charge_updates(&mut self, updates: &[AgentUpdate]) {
        self.charge_rows(
            updates.iter().map(|update| 2 + update.events.len() * UNITS_PER_EVENT).sum(),
        );
    }
}
