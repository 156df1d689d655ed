//! Batches a proposer's entries into pipelined rounds, and repeats those that fail.
//!
//! An agent is queued, and a round takes its entry as it is when the round starts. Until the agent
//! is witnessed or found duplicitous, it is always waiting or in an open round.
//!
//! A round starts at once if it is full, or if none is open and the last had one entry.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::RngExt;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::notice::{EntrySet, MAX_ROUND_ENTRY_COUNT, RoundSignature};
use zoweave_protocol::wire::group::{AgentUpdate, Proposal};
use zoweave_protocol::{AgentId, Group, HubId, Instant, Timestamp};
use zoweave_runtime::Timers;
use zoweave_runtime::scheduling::{Coalescer, Spacing};

use super::round::Round;
use crate::Context;
use crate::witness::frames::REQUEST_TIMEOUT;
use crate::witness::replica::{Replica, UpdateBatch};

/// As a first sequence number: the cosigners are expected to hold the whole log.
pub(super) const NO_EVENTS: u32 = u32::MAX;

/// While proposals overlap, rounds that are not full start this far apart. A round costs the group
/// 50 frames and 6 syncs however small it is. journal/rounds.md has the measurements.
/// Under a stream of rotations the spacing grows with the events of the previous round.
const ROUND_SPACING: Spacing = Spacing {
    min: Duration::from_millis(10),
    per_item: Duration::from_millis(5),
    max: Duration::from_millis(40),
};
/// At `ROUND_SPACING`, this many rounds cover two round trips of 600 ms.
const MAX_OPEN_ROUND_COUNT: usize = 128;
/// Bounds the work that is queued at a cosigner ahead of an emergency rotation.
const MAX_OPEN_ENTRY_COUNT: usize = 16_384;
/// Paces rounds that cannot succeed because too many cosigners' clocks disagree.
const CLOCK_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Rounds {
    /// The agents that wait for a round, oldest first.
    queue: VecDeque<AgentId>,
    /// For each waiting agent, the first event that the cosigners probably lack. An agent that is
    /// not in `queue` waits for the hub's catch-up.
    first_sequence_numbers: HashMap<AgentId, u32>,
    last_round_id: u64,
    last_started_at: Instant,
    last_entry_count: usize,
    coalescer: Coalescer,
    rounds: BTreeMap<u64, Round>,
    /// The agent, round id and index of each open entry.
    open_entries: BTreeSet<(AgentId, u64, u8)>,
    /// The rounds with cosignatures that have not been counted.
    cosigned_rounds: BTreeSet<u64>,
    deadlines: Timers<u64>,
}

impl Rounds {
    /// A cosignature covers no record, so the ids must differ from those of an earlier proposer in this
    /// process, whose replies can still arrive.
    pub fn new(context: &mut Context) -> Self {
        Self { last_round_id: context.io.rng.random_range(..1 << 48), ..Self::default() }
    }

    pub fn count_entries(&self) -> usize {
        self.first_sequence_numbers.len() + self.open_entries.len()
    }

    /// Whether no round is open and no agent waits for one.
    pub fn is_idle(&self) -> bool {
        self.rounds.is_empty() && self.first_sequence_numbers.is_empty()
    }

    pub fn has_open_round(&self) -> bool {
        !self.rounds.is_empty()
    }

    pub fn contains_agent(&self, agent: AgentId) -> bool {
        self.first_sequence_numbers.contains_key(&agent) || self.find_open_entry(agent).is_some()
    }

    pub fn get_round(&self, round_id: u64) -> &Round {
        &self.rounds[&round_id]
    }

    /// Knows the open rounds, and the latest one even if it has ended.
    pub fn get_start_time(&self, round_id: u64) -> Option<Instant> {
        let latest = (round_id == self.last_round_id).then_some(self.last_started_at);
        self.rounds.get(&round_id).map(|round| round.started_at).or(latest)
    }

    pub fn enqueue_agent(&mut self, agent: AgentId, first_sequence_number: u32) {
        let first = self.first_sequence_numbers.entry(agent).or_insert_with(|| {
            self.queue.push_back(agent);
            NO_EVENTS
        });
        *first = first_sequence_number.min(*first);
    }

    /// Queues `agent` again if it waited for the catch-up.
    pub fn resume_agent(&mut self, agent: AgentId) {
        self.queue.extend(self.first_sequence_numbers.contains_key(&agent).then_some(agent));
    }

    pub fn resume_all_agents(&mut self) {
        self.queue = self.first_sequence_numbers.keys().copied().collect();
    }

    /// Moves the agent from its open rounds back to the queue, since its log has changed.
    pub fn withdraw_agent(&mut self, agent: AgentId) {
        while let Some((round_id, index)) = self.find_open_entry(agent) {
            self.enqueue_agent(agent, NO_EVENTS);
            self.close_entries(round_id, EntrySet::from_iter([index]));
        }
    }

    /// When the next round may start, or `None` if nothing is queued or the window is full.
    pub fn next_start_time(&self) -> Option<Instant> {
        let has_window = self.rounds.len() < MAX_OPEN_ROUND_COUNT
            && self.open_entries.len() < MAX_OPEN_ENTRY_COUNT;
        // Waiting cannot enlarge the batch of a caller that makes one proposal at a time.
        let is_sequential = self.rounds.is_empty() && self.last_entry_count <= 1;
        let is_eager = is_sequential || self.queue.len() >= MAX_ROUND_ENTRY_COUNT;
        let start_time =
            if is_eager { self.last_started_at } else { self.coalescer.next_batch_time() };
        (has_window && !self.queue.is_empty()).then_some(start_time)
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.deadlines.next()
    }

    /// If a round is due, returns its updates: those of the current agents at the front of the queue.
    pub fn take_due_updates(
        &mut self,
        context: &Context,
        replica: &Replica,
        is_current: impl Fn(AgentId) -> bool,
    ) -> Option<Vec<AgentUpdate>> {
        self.next_start_time().filter(|start_time| *start_time <= context.io.now.monotonic)?;
        let mut batch = UpdateBatch::new(&context.io.store, replica);
        while batch.len() < MAX_ROUND_ENTRY_COUNT
            && !batch.is_full()
            && let Some(agent) = self.queue.pop_front()
        {
            let from = is_current(agent).then(|| self.first_sequence_numbers.swap_remove(&agent));
            let Some(from) = from.flatten() else { continue };
            match replica.get_entry(&context.io.store, agent) {
                Some(entry) if !entry.is_duplicitous => batch.push_entry(entry, from),
                _ => {}
            }
        }
        if self.queue.is_empty() {
            self.queue.shrink_to(MAX_ROUND_ENTRY_COUNT);
            self.first_sequence_numbers.shrink_to(MAX_ROUND_ENTRY_COUNT);
        }
        Some(batch.into_updates()).filter(|updates| !updates.is_empty())
    }

    pub fn resend_proposals(&self, context: &mut Context, group: &Group, cosigner: HubId) {
        for (&round_id, round) in &self.rounds {
            round.send_proposal(context, group, round_id, cosigner);
        }
    }

    pub fn add_cosignature(
        &mut self,
        group: &Group,
        round_id: u64,
        cosigner: HubId,
        signature: RoundSignature,
    ) {
        if let Some(round) = self.rounds.get_mut(&round_id) {
            round.cosignatures.add_signature(group, round.open, cosigner, signature);
            self.cosigned_rounds.insert(round_id);
        }
    }

    pub fn handle_clock_mismatch(
        &mut self,
        context: &Context,
        group: &Group,
        round_id: u64,
        cosigner: HubId,
        cosigner_time: Timestamp,
    ) {
        let Some(round) = self.rounds.get_mut(&round_id) else { return };
        let (now, max_clock_skew) = (context.io.now, context.config.settings.max_clock_skew);
        let offset = now.wall.abs_diff(cosigner_time);
        round.clock_mismatches.insert(cosigner);
        if offset <= max_clock_skew
            && now.monotonic.duration_since(round.started_at) > max_clock_skew / 2
        {
            // The clocks agree, and the round aged while the cosigner was unavailable.
            self.deadlines.set_if_earlier(round_id, now.monotonic);
        } else if round.clock_mismatches.len() == group.read_quorum() {
            self.deadlines.set_if_earlier(round_id, round.started_at + CLOCK_RETRY_DELAY);
        }
    }

    /// Returns a round that `t` cosigners have answered, and its open entries that `t` have signed.
    pub fn pop_approved(&mut self, group: &Group) -> Option<(u64, EntrySet)> {
        std::iter::from_fn(|| self.cosigned_rounds.pop_first()).find_map(|round_id| {
            let round = self.rounds.get(&round_id)?;
            Some((round_id, round.cosignatures.find_approved(group, round.open)?))
        })
    }

    /// Closes entries of an open round, and the round itself if it has no others.
    pub fn close_entries(&mut self, round_id: u64, indexes: EntrySet) {
        let round = self.rounds.get_mut(&round_id).expect("the round is open");
        round.open = round.open.difference(indexes);
        for index in indexes.iter() {
            self.open_entries.remove(&(round.get_update(index).agent, round_id, index));
        }
        if round.open.is_empty() {
            self.rounds.remove(&round_id);
            self.deadlines.cancel(&round_id);
        }
    }

    /// Queues the open entries of each round that has timed out again.
    pub fn expire_rounds(&mut self, now: Instant) {
        while let Some(round_id) = self.deadlines.pop_due(now) {
            let open = self.get_round(round_id).open;
            for index in open.iter() {
                let AgentUpdate { agent, events, .. } = self.get_round(round_id).get_update(index);
                self.enqueue_agent(
                    *agent,
                    events.first().map_or(NO_EVENTS, |event| event.sequence_number()),
                );
            }
            self.close_entries(round_id, open);
        }
    }

    /// With `is_cosigned`, this hub adds its own cosignature.
    pub fn start_round(
        &mut self,
        context: &mut Context,
        group: &Group,
        proposal: Proposal,
        is_cosigned: bool,
    ) -> &Round {
        let (round_id, now, updates) =
            (self.last_round_id + 1, context.io.now.monotonic, &proposal.updates);
        (self.last_round_id, self.last_started_at, self.last_entry_count) =
            (round_id, now, updates.len());
        let event_count = updates.iter().map(|update| update.events.len()).sum();
        self.coalescer.record_batch(ROUND_SPACING, now, event_count);
        let entries = updates.iter().zip(0..=u8::MAX);
        self.open_entries.extend(entries.map(|(update, index)| (update.agent, round_id, index)));
        self.deadlines.set(round_id, now + REQUEST_TIMEOUT);
        let round = self.rounds.entry(round_id).or_insert(Round::new(context, group, proposal));
        group.members().for_each(|member| round.send_proposal(context, group, round_id, member));
        if is_cosigned {
            let signature = round
                .cosignatures
                .header
                .sign_as_cosigner(&context.config.key, EntrySet::default());
            self.add_cosignature(group, round_id, context.hub_id, signature);
        }
        self.get_round(round_id)
    }

    fn find_open_entry(&self, agent: AgentId) -> Option<(u64, u8)> {
        let range = (agent, 0, 0)..=(agent, u64::MAX, u8::MAX);
        self.open_entries.range(range).next().map(|&(_, round_id, index)| (round_id, index))
    }
}
