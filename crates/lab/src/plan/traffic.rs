//! Generates the messages of one `[[traffic]]` table on demand, so that memory does not grow with
//! the run. A Poisson process splits into independent ones, so each host draws only the messages of
//! its own senders, at their share of the rate.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, StandardNormal};
use serde::{Deserialize, Serialize};
use zoweave_protocol::limits::MAX_PAYLOAD_BYTES;

use super::Plan;
use super::random::{PlanRng, Ranking, RankingSubset, derive_rng};
use crate::scenario::{PayloadSize, Scenario, Traffic, TrafficKind};

const SEQUENCE_BITS: u32 = 40;
/// The source index of forged messages, above that of any traffic.
const FORGERY_SOURCE: u64 = 4096;
/// How often a recipient is drawn again if it is the sender or is already in the fan-out.
const MAX_DRAW_ATTEMPTS: usize = 16;

/// Identifies a message in a run: the traffic's index times 2^40, plus a sequence number. The
/// messages of a task have consecutive numbers, and the request's number identifies the task.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MessageNumber(pub u64);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PlannedMessage {
    pub number: MessageNumber,
    pub at: Duration,
    pub sender_instance: u32,
    pub recipient: u32,
    pub size_bytes: usize,
}

#[derive(Debug)]
pub struct TrafficPlan {
    pub senders: Ranking,
    pub recipients: Ranking,
}

/// Yields one host's messages in the order of their scheduled times.
pub struct MessageStream<'a> {
    plan: &'a Plan,
    traffic: &'a Traffic,
    senders: RankingSubset,
    recipients: &'a Ranking,
    rng: PlanRng,
    contact_seed: u64,
    /// The integral of the whole traffic's rate from its start to the last arrival.
    expected_arrivals: f64,
    /// The hosts take the traffic's numbers in turn.
    next_number: u64,
    queued: VecDeque<PlannedMessage>,
}

impl MessageNumber {
    pub fn for_traffic(traffic_index: usize, sequence: u64) -> Self {
        Self((traffic_index as u64) << SEQUENCE_BITS | sequence)
    }

    pub fn for_forgery(step_index: usize, sequence: u32) -> Self {
        Self((FORGERY_SOURCE << SEQUENCE_BITS) + ((step_index as u64) << 28) + u64::from(sequence))
    }

    /// Absent for a forged message.
    pub fn traffic_index(self) -> Option<usize> {
        let source = self.0 >> SEQUENCE_BITS;
        (source < FORGERY_SOURCE).then_some(source as usize)
    }

    pub fn is_cancellation(self, scenario: &Scenario) -> bool {
        self.find_task(scenario).zip(self.traffic_index()).is_some_and(|(task, index)| {
            self.0 - task.0 == u64::from(scenario.traffic[index].task_updates) + 2
        })
    }

    /// Returns the task that the message belongs to, if any.
    pub fn find_task(self, scenario: &Scenario) -> Option<Self> {
        let traffic = scenario.traffic.get(self.traffic_index()?)?;
        let sequence = self.0 % (1 << SEQUENCE_BITS);
        (traffic.kind == TrafficKind::Task).then(|| Self(self.0 - sequence % traffic.step_count()))
    }
}

impl<'a> MessageStream<'a> {
    /// Returns `None` if `host` has none of the traffic's senders.
    pub fn new(plan: &'a Plan, traffic_index: usize, host: u32) -> Option<Self> {
        let traffic = &plan.scenario.traffic[traffic_index];
        let TrafficPlan { senders, recipients } = &plan.traffic[traffic_index];
        let (seed, purpose) = (plan.scenario.seed, format!("traffic {:?}", traffic.name));
        let first_sequence = u64::from(host) * traffic.step_count();
        Some(Self {
            plan,
            traffic,
            senders: senders
                .select_subset(|sender| plan.topology.find_agent_host(sender) == host)?,
            recipients,
            contact_seed: derive_rng(seed, &purpose).random(),
            rng: derive_rng(seed, &format!("{purpose} host {host}")),
            expected_arrivals: 0.0,
            next_number: MessageNumber::for_traffic(traffic_index, first_sequence).0,
            queued: VecDeque::new(),
        })
    }

    /// Draws a Poisson arrival by inverting the integral of the linear rate.
    fn draw_arrival(&mut self) -> Option<Duration> {
        let Traffic { start, rate, .. } = *self.traffic;
        let remaining = self.plan.scenario.duration.saturating_sub(start);
        let duration = self.traffic.duration.unwrap_or(remaining);
        let slope = (self.traffic.end_rate.unwrap_or(rate) - rate) / duration.as_secs_f64();
        self.expected_arrivals += self.rng.sample::<f64, _>(Exp1) / self.senders.probability;
        let current_rate = (rate * rate + 2.0 * slope * self.expected_arrivals).sqrt();
        let seconds = 2.0 * self.expected_arrivals / (rate + current_rate);
        // The conversion fails once a falling rate has reached zero.
        let elapsed = Duration::try_from_secs_f64(seconds).ok()?;
        (elapsed < duration.min(remaining)).then(|| start + elapsed)
    }

    fn draw_operation(&mut self) -> Option<()> {
        let at = self.draw_arrival()?;
        let sender_instance = self.senders.draw_instance(&mut self.rng);
        let size_bytes = draw_size(self.traffic.size, &mut self.rng);
        let topology = &self.plan.topology;
        let sender = topology.find_agent(sender_instance);
        let mut excluded = BTreeSet::from([sender]);
        let ranked = self.recipients.instances();
        let mut remaining = ranked.iter().map(|&instance| topology.find_agent(instance));
        for index in 0..self.traffic.fanout {
            let recipient = (0..MAX_DRAW_ATTEMPTS)
                .map(|attempt| self.draw_recipient(sender, attempt < MAX_DRAW_ATTEMPTS / 2))
                .chain(&mut remaining)
                .find(|&recipient| excluded.insert(recipient));
            // An agent sends to itself only if it is the only recipient.
            let Some(recipient) = recipient.or((index == 0).then_some(sender)) else { break };
            let number = MessageNumber(self.next_number);
            self.next_number +=
                self.traffic.step_count() * u64::from(topology.placement.host_count);
            self.queued.push_back(PlannedMessage {
                number,
                at,
                sender_instance,
                recipient,
                size_bytes,
            });
        }
        Some(())
    }

    fn draw_recipient(&mut self, sender: u32, may_use_contact: bool) -> u32 {
        let recipients = self.recipients;
        let instance = match self.traffic.contacts {
            Some(count)
                if may_use_contact && !self.rng.random_bool(self.traffic.new_contact_fraction) =>
            {
                // A contact is a function of the sender and an index, so no list is stored.
                let contact = u64::from(sender) << 32 | u64::from(self.rng.random_range(0..count));
                recipients.draw_instance(&mut PlanRng::seed_from_u64(self.contact_seed ^ contact))
            }
            _ => recipients.draw_instance(&mut self.rng),
        };
        self.plan.topology.find_agent(instance)
    }
}

impl Iterator for MessageStream<'_> {
    type Item = PlannedMessage;

    fn next(&mut self) -> Option<PlannedMessage> {
        if self.queued.is_empty() {
            self.draw_operation()?;
        }
        self.queued.pop_front()
    }
}

pub fn draw_size(size: PayloadSize, rng: &mut PlanRng) -> usize {
    match size {
        PayloadSize::Fixed { value } => value.0 as usize,
        PayloadSize::Lognormal { median, sigma, max } => {
            let factor = (sigma * rng.sample::<f64, _>(StandardNormal)).exp();
            let max_bytes = max.map_or(MAX_PAYLOAD_BYTES, |max| max.0 as usize);
            ((median.0 as f64 * factor) as usize).min(max_bytes)
        }
    }
}
