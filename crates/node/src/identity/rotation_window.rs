//! Holds routine rotations back while the hub is slow to witness them.
//!
//! An agent is detached from the moment it signs until its hub answers. Rotations that arrive faster
//! than the hub witnesses them therefore wait here, unsigned, while their agents keep messaging.

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_protocol::collections::HashSet;
use zoweave_protocol::{AgentId, Instant};

use super::reattachment::compute_batch_length;
use super::{Identity, Timer};

/// Above the three round trips of a rotation between continents.
const SLOW_ROTATION_DURATION: Duration = Duration::from_secs(1);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct RotationWindow {
    /// When each admitted rotation was signed, oldest first. Some may be witnessed already.
    signed: VecDeque<(Instant, AgentId)>,
    waiting: HashSet<AgentId>,
}

impl Identity {
    /// Returns whether the agent may sign a routine rotation now. If not, it becomes due again later.
    pub(super) fn admit_rotation(&mut self, id: AgentId, now: Instant) -> bool {
        let RotationWindow { signed, waiting } = &mut self.rotation_window;
        let is_answered = |&mut (time, id): &mut (Instant, AgentId)| {
            time < now && !self.agents[&id].is_logging_in()
        };
        while signed.pop_front_if(is_answered).is_some() {}
        let is_hub_slow = !waiting.is_empty()
            || signed.front().is_some_and(|&(time, _)| time + SLOW_ROTATION_DURATION < now);
        if is_hub_slow && signed.len() >= compute_batch_length(self.agents.len()) {
            waiting.insert(id);
            self.timers.set_if_earlier(Timer::RotationWindow, now + CHECK_INTERVAL);
            return false;
        }
        signed.push_back((now, id));
        true
    }

    pub(super) fn advance_rotation_window(&mut self, now: Instant) {
        let RotationWindow { signed, waiting } = &mut self.rotation_window;
        signed.retain(|(_, id)| self.agents[id].is_logging_in());
        let free_count = compute_batch_length(self.agents.len()).saturating_sub(signed.len());
        self.due_agents.extend(waiting.drain(..free_count.min(waiting.len())));
        if !waiting.is_empty() {
            self.timers.set(Timer::RotationWindow, now + CHECK_INTERVAL);
        }
    }
}
