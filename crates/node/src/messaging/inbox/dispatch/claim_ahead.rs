//! Claims ahead for a consumer with a backlog, so that its next message is confirmed by the time a
//! slot of `max_in_flight` is free.
//!
//! A restore fails every claimed message, so the node claims only as many more as the consumer
//! handles during one confirmation.
//!
//! A settlement frees its slot when the node receives it. A task's or a redelivered message is not claimed
//! ahead. Such claims return to the queue if one gets no slot within a second and two confirmation times.
//! In a queue with several consumers, claims that lack a poll or a slot return two confirmation times after
//! their consumer's last call.

use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AgentId, Instant, StateVersion};
use zoweave_runtime::scheduling::RoundTripEstimator;

use super::consumers::Consumer;

const MAX_CLAIMS_AHEAD: usize = 64;

/// Measures the time from a claim to its confirmation, with one claim at a time.
#[derive(Default)]
pub(super) struct ConfirmationTimer {
    sampled_claim: Option<(AgentId, StateVersion, Instant)>,
    estimator: RoundTripEstimator,
}

/// How many more messages a consumer's poll may return.
pub(super) struct FreeSlots {
    total: usize,
    /// Empty without `max_in_flight_per_agent`.
    by_agent: HashMap<AgentId, usize>,
}

impl ConfirmationTimer {
    pub fn record_claim(&mut self, agent: AgentId, version: StateVersion, now: Instant) {
        self.sampled_claim.get_or_insert((agent, version, now));
    }

    pub fn record_confirmation(&mut self, agent: AgentId, confirmed: StateVersion, now: Instant) {
        let claim = self.sampled_claim.take_if(|claim| claim.0 == agent && claim.1 <= confirmed);
        if let Some((_, _, claimed_at)) = claim {
            self.estimator.add_sample(now.duration_since(claimed_at));
        }
    }

    pub fn discard_sample(&mut self, agent: AgentId) {
        self.sampled_claim.take_if(|claim| claim.0 == agent);
    }

    pub fn smoothed(&self) -> Duration {
        self.estimator.smoothed()
    }
}

impl FreeSlots {
    pub fn new(consumer: &Consumer) -> Self {
        let inputs =
            consumer.input_claims.iter().filter(|position| !consumer.offers.contains_key(position));
        let outstanding_count = consumer.claims.len() - consumer.offers.len() - inputs.count();
        let total = match consumer.poll.map_or(0, |poll| poll.max_in_flight) {
            // A draining consumer must still get the claims that it may have seen.
            0 => usize::MAX,
            max_in_flight => max_in_flight.saturating_sub(outstanding_count),
        };
        let mut by_agent = HashMap::default();
        if let Some(limit) = consumer.max_in_flight_per_agent() {
            consumer
                .offers
                .values()
                .for_each(|offer| *by_agent.entry(offer.key.agent).or_insert(limit) += 1);
            for (agent, count) in &mut by_agent {
                *count = count.saturating_sub(consumer.count_claims(*agent));
            }
        }
        Self { total, by_agent }
    }

    pub fn has_slot(&self, agent: AgentId) -> bool {
        self.total > 0 && self.by_agent.get(&agent) != Some(&0)
    }

    pub fn take_slot(&mut self, agent: AgentId) {
        if self.has_slot(agent) {
            self.total -= 1;
            self.by_agent.get_mut(&agent).into_iter().for_each(|count| *count -= 1);
        }
    }
}

/// Returns `limit`, plus the messages that as many handlers finish within `lookahead`.
pub(super) fn extend_limit(limit: usize, lookahead: Duration, handler_time: Duration) -> usize {
    let count = limit as u128 * lookahead.as_micros() / handler_time.as_micros().max(1);
    limit.saturating_add(count.min(MAX_CLAIMS_AHEAD as u128) as usize)
}
