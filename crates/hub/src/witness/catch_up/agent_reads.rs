//! Catches up on single agents ahead of the pulls, so that the time until a restored hub serves an
//! agent does not grow with what it has lost for the others.
//!
//! The quorum argument holds for each agent by itself: any `t` current cosigners include one that
//! stores each witnessed fact about it. A cosigner counts only on a link on which it has reported
//! that it is current, and a link never spans its restart. A read that fails is left to the pulls.
//! journal/catch-up-per-agent.md has the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::notice::MAX_ROUND_ENTRY_COUNT;
use zoweave_protocol::{AgentId, HubId, Instant};

use crate::Context;
use crate::witness::downloads::{Downloads, Purpose};
use crate::witness::replica::Replica;

/// Anyone can ask for any identifier. This many take about 12 MiB, and the others await the pulls.
const MAX_AGENT_COUNT: usize = 65_536;
/// The outstanding requests per cosigner. Further agents wait, and so share one request.
const REQUEST_WINDOW: usize = 16;
/// Each agent pauses the pulls for this long, which leaves the processors to its login and mail.
const PAUSE_PER_AGENT: Duration = Duration::from_micros(500);
/// Bounds the sum of those pauses, since anyone can cause them.
const MAX_TOTAL_PAUSE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(in crate::witness) struct AgentReads {
    /// The cosigners whose entry is merged, for each agent in the order of the requests.
    agents: HashMap<AgentId, Vec<HubId>>,
    /// The current cosigners, each with how many of `agents` it was asked for on its link.
    requested_counts: BTreeMap<HubId, usize>,
    /// The agents that have reached the read quorum since the last [`Self::take_completed`].
    completed_agents: Vec<AgentId>,
    /// Whether the reader is a current cosigner, and so counts towards the quorum.
    is_own_replica_counted: bool,
    pause_end: Instant,
    /// How many of `agents` have extended the pause.
    pausing_agent_count: usize,
}

impl AgentReads {
    pub fn new(is_own_replica_counted: bool) -> Self {
        Self { is_own_replica_counted, ..Self::default() }
    }

    /// Returns whether `agent` is new.
    pub fn add_agent(&mut self, agent: AgentId) -> bool {
        let is_new = self.agents.len() < MAX_AGENT_COUNT && !self.agents.contains_key(&agent);
        if is_new {
            self.agents.insert(agent, Vec::new());
        }
        is_new
    }

    /// Call this after merging the counters of a summary in which `cosigner` is current.
    pub fn add_cosigner(&mut self, cosigner: HubId) {
        self.requested_counts.entry(cosigner).or_default();
    }

    pub fn remove_cosigner(&mut self, cosigner: HubId) {
        self.requested_counts.remove(&cosigner);
    }

    /// Whether the group's counters are merged from a read quorum.
    pub fn has_quorum(&self, replica: &Replica) -> bool {
        self.requested_counts.len() >= self.compute_quorum(replica)
    }

    /// Records that the replica holds all that `cosigner` had for `agent` when it replied.
    pub fn record_merge(&mut self, replica: &Replica, cosigner: HubId, agent: AgentId) {
        let read_quorum = match mutation::is_removed(Rule::AgentReadNeedsQuorum) {
            true => 1,
            false => self.compute_quorum(replica),
        };
        if let Some(cosigners) = self.agents.get_mut(&agent)
            && !cosigners.contains(&cosigner)
            && cosigners.len() < read_quorum
        {
            cosigners.push(cosigner);
            self.completed_agents.extend((cosigners.len() == read_quorum).then_some(agent));
        }
    }

    /// Returns when the pulls continue, if they are paused at `now`.
    pub fn update_pause(&mut self, replica: &Replica, now: Instant) -> Option<Instant> {
        self.has_quorum(replica).then_some(())?;
        let old_count = std::mem::replace(&mut self.pausing_agent_count, self.agents.len());
        let [old_total, new_total] = [old_count, self.agents.len()]
            .map(|agent_count| (PAUSE_PER_AGENT * agent_count as u32).min(MAX_TOTAL_PAUSE));
        self.pause_end = self.pause_end.max(now) + (new_total - old_total);
        (self.pause_end > now).then_some(self.pause_end)
    }

    pub fn take_completed(&mut self) -> Vec<AgentId> {
        std::mem::take(&mut self.completed_agents)
    }

    pub fn send_requests(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        downloads: &mut Downloads,
    ) {
        for (&cosigner, requested_count) in &mut self.requested_counts {
            while *requested_count < self.agents.len()
                && downloads.count_requests(cosigner, Purpose::AgentRead) < REQUEST_WINDOW
            {
                let agents = self.agents[*requested_count..].keys().take(MAX_ROUND_ENTRY_COUNT);
                let logs = Vec::from_iter(agents.map(|&agent| {
                    let entry = replica.borrow_entry(&context.io.store, agent);
                    (agent, entry.map_or(0, |entry| entry.log_length()))
                }));
                *requested_count += logs.len();
                downloads.request_logs(
                    context,
                    &replica.group,
                    cosigner,
                    Purpose::AgentRead,
                    &logs,
                );
            }
        }
    }

    fn compute_quorum(&self, replica: &Replica) -> usize {
        replica.group.threshold().max(replica.read_quorum())
            - usize::from(self.is_own_replica_counted)
    }
}
