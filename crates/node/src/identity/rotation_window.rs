//! Congestion control for routine rotations.
//!
//! An agent is detached from the moment it signs until its hub answers. Rotations that arrive faster
//! than the hub witnesses them therefore wait here, unsigned, while their agents keep messaging. A
//! late answer halves the number that may be unanswered, and each timely one raises it by one.

use std::time::Duration;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::{AgentId, Instant};

use super::{Identity, Timer};

/// An answer is late if it takes this much longer than the fastest one so far.
const MAX_QUEUEING_DELAY: Duration = Duration::from_secs(1);
/// A hub can be slow for other reasons, and rotations must then still advance.
const MIN_LIMIT: usize = 4;
/// The three round trips of a rotation between continents.
const INITIAL_MIN_DURATION: Duration = Duration::from_secs(1);

pub(super) struct RotationWindow {
    /// When each unanswered rotation was signed.
    signed: HashMap<AgentId, Instant>,
    waiting: HashSet<AgentId>,
    limit: usize,
    /// Rotations that were signed before this time do not halve the limit again.
    halved_at: Instant,
    min_duration: Duration,
}

impl Default for RotationWindow {
    fn default() -> Self {
        let (signed, waiting, halved_at) = Default::default();
        Self { signed, waiting, limit: usize::MAX, halved_at, min_duration: INITIAL_MIN_DURATION }
    }
}

impl RotationWindow {
    /// Returns whether the answer to a rotation from `signed_at` is late.
    fn halve_if_late(&mut self, signed_at: Instant, now: Instant) -> bool {
        let is_late = signed_at + self.min_duration + MAX_QUEUEING_DELAY < now;
        if is_late && signed_at >= self.halved_at {
            self.limit = (self.limit.min(self.signed.len()) / 2).max(MIN_LIMIT);
            self.halved_at = now;
        }
        is_late
    }
}

impl Identity {
    /// Returns whether the agent may sign a routine rotation now. If not, it becomes due again later.
    pub(super) fn admit_rotation(&mut self, id: AgentId, now: Instant) -> bool {
        let window = &mut self.rotation_window;
        let is_admitted = window.signed.len() < window.limit;
        if is_admitted {
            window.signed.insert(id, now);
        } else {
            window.waiting.insert(id);
        }
        self.timers.set_if_earlier(Timer::RotationWindow, now + MAX_QUEUEING_DELAY);
        is_admitted
    }

    /// Call it when the agent attaches.
    pub(super) fn record_rotation_answer(&mut self, id: AgentId, now: Instant) {
        let window = &mut self.rotation_window;
        let Some(signed_at) = window.signed.swap_remove(&id) else { return };
        window.min_duration = window.min_duration.min(now.duration_since(signed_at));
        let increase = usize::from(!window.halve_if_late(signed_at, now));
        window.limit = window.limit.saturating_add(increase);
        self.release_rotations(1 + increase);
    }

    /// Accounts for the rotations whose answer is overdue, or was not an attach.
    pub(super) fn review_rotation_window(&mut self, now: Instant) {
        let window = &mut self.rotation_window;
        window.signed.retain(|id, _| self.agents[id].is_logging_in());
        if let Some(&oldest) = window.signed.values().min() {
            window.halve_if_late(oldest, now);
        }
        if !window.signed.is_empty() || !window.waiting.is_empty() {
            self.timers.set(Timer::RotationWindow, now + MAX_QUEUEING_DELAY);
        }
        self.release_rotations(usize::MAX);
    }

    fn release_rotations(&mut self, max_count: usize) {
        let window = &mut self.rotation_window;
        let count = window.limit.saturating_sub(window.signed.len()).min(max_count);
        self.due_agents.extend(std::iter::from_fn(|| window.waiting.pop()).take(count));
    }
}
