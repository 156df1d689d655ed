//! Suspends an agent's claims while another process contests its mailbox.
//!
//! If that process takes over, this one can report no further acknowledgement, so each claim that is
//! open at that moment fails. The contest gives the consumers time to settle them.

use std::time::Duration;

use zoweave_protocol::collections::HashSet;
use zoweave_protocol::{AgentId, Instant};
use zoweave_runtime::Timers;

/// Covers the contest and the winner's rotation.
const SUSPENSION_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Contests {
    /// The agents that were suspended since their latest attach. Further logins do not extend that.
    contested_agents: HashSet<AgentId>,
    pub(super) suspensions: Timers<AgentId>,
}

impl Contests {
    pub fn suspend_claims(&mut self, agent: AgentId, now: Instant) {
        if self.contested_agents.insert(agent) {
            self.suspensions.set(agent, now + SUSPENSION_DURATION);
        }
    }

    pub(super) fn handle_attach(&mut self, agent: AgentId) {
        self.contested_agents.swap_remove(&agent);
        self.suspensions.cancel(&agent);
    }
}
