//! Gives other hubs the logs and notices of this hub's most requested agents ahead of their queries,
//! and withdraws them when they change. [`super::answer_cache`] is the receiving side.
//!
//! Entries only follow an answer on the same link, so they need no packet of their own.
//! journal/round-trips.md compares this with a cache of each hub's own answers.

use std::collections::BTreeMap;

use zoweave_protocol::collections::{Cache, HashMap, HashSet};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::EarlyFrame;
use zoweave_protocol::wire::lookup::{
    LookupFrame, MAX_POPULAR_BATCH_LENGTH, POPULAR_LIFETIME, PopularAgent, compute_popular_share,
};
use zoweave_protocol::{AgentId, Credentials, HubId, Instant};
use zoweave_runtime::LinkId;

use crate::Context;
use crate::witness::{AgentStatus, Witness};

const CANDIDATE_CAPACITY: usize = 4096;

pub(super) struct PopularAgents {
    /// The hubs that have recently asked for each agent that is not listed.
    requesters: Cache<AgentId, Vec<HubId>>,
    /// By ascending number, each agent and its expiry. A withdrawn entry stays, so that no sequence
    /// of rotations makes this hub send more than its share per lifetime.
    entries: BTreeMap<u64, (AgentId, Instant)>,
    /// The numbers of the entries that are not withdrawn.
    numbers: HashMap<AgentId, u64>,
    next_number: u64,
    /// The first number that each link has not got.
    cursors: HashMap<LinkId, u64>,
    answered_links: HashSet<LinkId>,
    withdrawn_entries: Vec<(AgentId, u64)>,
}

impl PopularAgents {
    /// Records that `hub` has got the log and the notice of `agent` on `link`, for a first contact.
    pub fn record_answer(
        &mut self,
        context: &Context,
        (hub, link): (HubId, LinkId),
        agent: AgentId,
    ) {
        let now = context.io.now.monotonic;
        self.answered_links.insert(link);
        self.requesters.evict_unused(now, POPULAR_LIFETIME / 10);
        while let Some(entry) = self.entries.first_entry().filter(|entry| entry.get().1 <= now) {
            let (number, (expired_agent, _)) = entry.remove_entry();
            if self.numbers.get(&expired_agent) == Some(&number) {
                self.numbers.swap_remove(&expired_agent);
            }
        }
        if self.numbers.contains_key(&agent)
            || self.entries.len() >= compute_popular_share(context.federation)
        {
            return;
        }
        let mut requesters = self.requesters.remove(&agent).unwrap_or_default();
        if !requesters.contains(&hub) {
            requesters.push(hub);
        }
        if requesters.len() < context.config.popular_requester_count {
            return self.requesters.insert(agent, requesters);
        }
        self.entries.insert(self.next_number, (agent, now + POPULAR_LIFETIME));
        self.numbers.insert(agent, self.next_number);
        self.next_number += 1;
    }

    pub fn withdraw_agent(&mut self, agent: AgentId) {
        self.withdrawn_entries.extend(self.numbers.swap_remove_entry(&agent));
    }

    pub fn withdraw_all(&mut self) {
        self.withdrawn_entries.extend(self.numbers.drain(..));
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.cursors.swap_remove(&link);
        self.answered_links.swap_remove(&link);
    }

    pub fn flush(&mut self, context: &mut Context, witness: &Witness) {
        self.send_withdrawals(context);
        while let Some(link) = self.answered_links.pop() {
            let cursor = self.cursors.entry(link).or_default();
            let mut agents = Vec::new();
            let listed = (self.entries.range(*cursor..))
                .filter(|(number, (agent, _))| self.numbers.get(agent) == Some(number));
            for (number, &entry) in listed.take(MAX_POPULAR_BATCH_LENGTH) {
                *cursor = number + 1;
                agents.extend(build_entry(context, witness, entry));
            }
            if !agents.is_empty() {
                context.io.send_early(link, EarlyFrame::new(LookupFrame::PopularAgents(agents)));
            }
        }
    }

    fn send_withdrawals(&mut self, context: &mut Context) {
        let entries = std::mem::take(&mut self.withdrawn_entries);
        if entries.is_empty() || mutation::is_removed(Rule::PopularAgentIsWithdrawn) {
            return;
        }
        for (&link, &cursor) in &self.cursors {
            let sent = entries.iter().filter(|(_, number)| *number < cursor);
            let agents = Vec::from_iter(sent.map(|(agent, _)| *agent));
            if !agents.is_empty() {
                context.io.send_early(link, EarlyFrame::new(LookupFrame::WithdrawAgents(agents)));
            }
        }
    }
}

/// Returns `None` unless a query would get the whole log and its notice at once.
fn build_entry(
    context: &Context,
    witness: &Witness,
    (agent, expires_at): (AgentId, Instant),
) -> Option<PopularAgent> {
    let home = context.hub_id;
    (witness.get_agent_status(context, home, agent) == AgentStatus::Active).then_some(())?;
    let notice = witness.get_notice(context, home, agent)?;
    let events = witness.read_log(context, agent, 0, Credentials::MAX_EVENT_COUNT);
    let lifetime_ms = expires_at.duration_since(context.io.now.monotonic).as_millis() as u32;
    (events.last()?.tip() == notice.tip)
        .then_some(PopularAgent { credentials: Credentials { notice, events }, lifetime_ms })
}

impl Default for PopularAgents {
    fn default() -> Self {
        Self {
            requesters: Cache::new(CANDIDATE_CAPACITY),
            entries: BTreeMap::new(),
            numbers: HashMap::default(),
            next_number: 0,
            cursors: HashMap::default(),
            answered_links: HashSet::default(),
            withdrawn_entries: Vec::new(),
        }
    }
}
