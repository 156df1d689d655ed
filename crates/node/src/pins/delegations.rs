//! Checks a delegation chain against the pins of its delegators.
//!
//! A link is valid while the delegator's pin is current, and no event after the link's tip revokes
//! it. Nothing is stored beyond the pins, so a revocation is as fast and as durable as a rotation.

use std::time::Duration;

use zoweave_protocol::collections::{Cache, HashMap, HashSet};
use zoweave_protocol::delegation::{Delegation, DelegationChain, DelegationError, Revocation};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::notice::{ExpectedNotice, check_notice_age};
use zoweave_protocol::{AgentId, Instant, KeyState, RotationReason, Signature, Tip};
use zoweave_runtime::Timers;
use zoweave_runtime::scheduling::{Cost, Job};

use super::{Peer, Pins, table};
use crate::{Context, Event};

/// An entry takes 305 bytes, so a full cache takes about 12 MiB.
const LINK_CACHE_CAPACITY: usize = 32_768;
const DELEGATOR_CACHE_CAPACITY: usize = 16_384;
const EVICTION_INTERVAL: Duration = Duration::from_hours(1);
const LOG_SCAN: Job = Job("delegators' logs");

/// Why a chain does not count now.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ChainError {
    /// The chain will never be valid.
    Invalid(DelegationError),
    /// Check again after [`Event::LookupFinished`] for the agent that presents the chain.
    Pending,
    /// A lookup has just failed, or the clock has stepped. Check again after a second.
    Stalled,
}

pub(super) struct DelegationCache {
    /// The links whose signature and key are verified, each with the signature of its next link.
    authentic_links: Cache<Delegation, Option<Signature>>,
    summaries: Cache<AgentId, LogSummary>,
    /// By delegator, the agents whose checks wait for it.
    waiters: HashMap<AgentId, HashSet<AgentId>>,
    /// The delegators whose scan has exceeded a step's budget.
    unfinished_scans: Timers<AgentId>,
}

/// What the events of a delegator's log revoke. Each value is the latest such sequence number, or 0.
#[derive(Default)]
struct LogSummary {
    last_scanned: u32,
    revocations: HashMap<Revocation, u32>,
    /// An event without a valid statement may be an emergency rotation, since any hub can remove that.
    last_unexplained: u32,
}

impl From<DelegationError> for ChainError {
    fn from(error: DelegationError) -> Self {
        Self::Invalid(error)
    }
}

impl Pins {
    /// Checks that `agent` acts for each delegator of `chain` now. For a known chain this takes a
    /// few map lookups per link.
    pub fn check_chain(
        &mut self,
        context: &mut Context,
        agent: AgentId,
        chain: &DelegationChain,
    ) -> Result<(), ChainError> {
        chain.check_structure(agent)?;
        let mut result = Ok(());
        // The lookups of all links run together, and any invalid link decides.
        for index in 0..chain.links().len() {
            match self.check_link(context, agent, chain, index) {
                Err(ChainError::Invalid(error)) => return Err(error.into()),
                Err(error) if result != Err(ChainError::Stalled) => result = Err(error),
                _ => {}
            }
        }
        result
    }

    /// Checks the link at `index` of the chain that `agent` presents.
    pub fn check_link(
        &mut self,
        context: &mut Context,
        agent: AgentId,
        chain: &DelegationChain,
        index: usize,
    ) -> Result<(), ChainError> {
        let link = &chain.links()[index];
        let result = self.verify_link(context, link, chain.get_signature(index + 1));
        if result == Err(ChainError::Pending) {
            self.delegations.waiters.entry(link.delegator).or_default().insert(agent);
        }
        result
    }

    fn verify_link(
        &mut self,
        context: &mut Context,
        link: &Delegation,
        parent_signature: Option<Signature>,
    ) -> Result<(), ChainError> {
        let delegator = link.delegator;
        link.check_expiry(context.io.clock.steady_time())?;
        if self.is_duplicitous(delegator) || self.is_retired(context, delegator) {
            return Err(DelegationError::InactiveDelegator { delegator }.into());
        }
        let pinned_tip = self.table.get_tip(&context.io.store, delegator);
        let Some(tip) = pinned_tip.filter(|tip| tip.sequence_number >= link.tip.sequence_number)
        else {
            link.verify_signature(parent_signature)?;
            return Err(self.fetch_delegator(context, link));
        };
        if self.delegations.authentic_links.get(link) != Some(&parent_signature) {
            let event = table::get_event(&context.io.store, delegator, link.tip.sequence_number);
            if !event
                .is_some_and(|event| link.matches_state(&KeyState::from_verified_event(&event)))
            {
                return Err(DelegationError::InvalidSignature { delegator }.into());
            }
            link.verify_signature(parent_signature)?;
            self.delegations.authentic_links.insert(link.clone(), parent_signature);
        }
        if !mutation::is_removed(Rule::ChainChecksRevocations) {
            self.check_later_events(context, link, tip)?;
        }
        self.check_delegator_freshness(context, link)?;
        link.check_expiry(context.io.now.wall).map_err(|_| ChainError::Stalled)
    }

    /// Checks the events from the link's tip to the pinned `tip`.
    fn check_later_events(
        &mut self,
        context: &mut Context,
        link: &Delegation,
        tip: Tip,
    ) -> Result<(), ChainError> {
        let (delegator, issued_number) = (link.delegator, link.tip.sequence_number);
        let summary = self.delegations.scan_log(context, delegator, tip)?;
        let is_revoked = |revocation| summary.revocations.get(&revocation) > Some(&issued_number);
        if is_revoked(Revocation::ALL)
            || (!summary.revocations.is_empty()
                && is_revoked(Revocation::for_delegate(delegator, link.delegate)))
        {
            return Err(DelegationError::Revoked { delegator }.into());
        }
        if summary.last_unexplained > issued_number {
            let home = self.get_peer(context, delegator).map_or(link.home_hub, |peer| peer.home);
            return Err(classify_wait(self.fetch_statements(context, delegator, home)));
        }
        Ok(())
    }

    /// Returns whether an emergency rotation follows `tip` in the log of `agent`, once that is known.
    pub(super) fn has_later_emergency(
        &mut self,
        context: &mut Context,
        (agent, peer): (AgentId, Peer),
        tip: Tip,
    ) -> Option<bool> {
        let summary = self.delegations.scan_log(context, agent, peer.tip).ok()?;
        if summary.revocations.get(&Revocation::ALL) > Some(&tip.sequence_number) {
            return Some(true);
        }
        if summary.last_unexplained > tip.sequence_number {
            self.fetch_statements(context, agent, peer.home);
            return None;
        }
        Some(false)
    }

    /// A pin counts only together with a notice that has not expired.
    fn check_delegator_freshness(
        &mut self,
        context: &mut Context,
        link: &Delegation,
    ) -> Result<(), ChainError> {
        let (delegator, settings) = (link.delegator, context.config.settings);
        let now = context.io.now.wall;
        let notice_time = (self.table.get_pin(&context.io.store, delegator))
            .and_then(table::Pin::get_notice_time)
            .filter(|&time| check_notice_age(time, &settings, now).is_ok())
            .filter(|_| self.table.check_complete(delegator).is_ok());
        match notice_time {
            None => return Err(self.fetch_delegator(context, link)),
            // Renewing at half the lifetime keeps the lookup off the path of a chain in regular use.
            Some(time) if now > time + settings.max_notice_age() / 2 => {
                self.fetch_delegator(context, link);
            }
            Some(_) => {}
        }
        let is_current = self.poll_up_to_date(context, delegator) && self.is_synchronized();
        is_current.then_some(()).ok_or(ChainError::Pending)
    }

    /// Fetches the delegator's later events and a notice. They are charged like a sender's.
    fn fetch_delegator(&mut self, context: &Context, link: &Delegation) -> ChainError {
        let (agent, peer) = (link.delegator, self.get_peer(context, link.delegator));
        let tip = peer.map_or(link.tip, |peer| peer.tip);
        let mut hubs = peer.map(|peer| peer.home).into_iter().chain([link.home_hub]);
        if let Some(home) = hubs.find(|&hub| context.federation.get_hub(hub).is_some()) {
            return classify_wait(self.fetch_renewal(context, ExpectedNotice { agent, tip, home }));
        }
        // The delegator may have left that hub since it signed the link.
        if peer.is_none() && context.federation.is_removed(link.home_hub) {
            match self.search_agent(context, agent, link.home_hub) {
                Some(true) => return ChainError::Pending,
                None => return ChainError::Stalled,
                Some(false) => {}
            }
        }
        DelegationError::InactiveDelegator { delegator: agent }.into()
    }

    /// Fetches the notice for a delegator's new tip before the next message needs it.
    pub(super) fn prefetch_delegator(&mut self, context: &Context, agent: AgentId) {
        if self.delegations.is_delegator(agent)
            && let Some(pin) = self.table.get_pin(&context.io.store, agent)
            && pin.get_notice_time().is_none()
            && !pin.state.is_retired()
        {
            let home = pin.state.home_hub;
            self.fetch_notice(context, agent, home);
        }
    }
}

impl DelegationCache {
    /// A stored event of `agent` has got another statement.
    pub fn discard_summary(&mut self, agent: AgentId) {
        if self.summaries.remove(&agent).is_some() {
            self.summaries.insert(agent, LogSummary::default());
        }
    }

    pub fn resume_waiters(&mut self, context: &mut Context, delegator: AgentId) {
        for agent in self.waiters.swap_remove(&delegator).unwrap_or_default() {
            context.emit(Event::LookupFinished { agent });
        }
    }

    pub fn flush(&mut self, context: &mut Context) {
        let now = context.io.now.monotonic;
        self.authentic_links.evict_unused(now, EVICTION_INTERVAL);
        self.summaries.evict_unused(now, EVICTION_INTERVAL);
        while let Some(delegator) = self.unfinished_scans.pop_due(now) {
            self.resume_waiters(context, delegator);
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.unfinished_scans.next()
    }

    fn is_delegator(&mut self, agent: AgentId) -> bool {
        self.summaries.get(&agent).is_some()
    }

    /// Extends the summary to `tip`, as far as the step's budget allows.
    fn scan_log(
        &mut self,
        context: &mut Context,
        delegator: AgentId,
        tip: Tip,
    ) -> Result<&LogSummary, ChainError> {
        let is_complete = |summary: &LogSummary| summary.last_scanned == tip.sequence_number;
        if !self.summaries.get(&delegator).is_some_and(is_complete) {
            let mut summary = self.summaries.remove(&delegator).unwrap_or_default();
            while !is_complete(&summary)
                && context.io.budget.try_charge(LOG_SCAN, Cost::of_signatures(1))
            {
                summary.add_next_event(context, delegator);
            }
            self.summaries.insert(delegator, summary);
        }
        self.summaries.get(&delegator).filter(|summary| is_complete(summary)).ok_or_else(|| {
            let next_step = context.io.now.monotonic + Duration::from_millis(1);
            self.unfinished_scans.set_if_earlier(delegator, next_step);
            ChainError::Pending
        })
    }
}

impl LogSummary {
    fn add_next_event(&mut self, context: &Context, delegator: AgentId) {
        self.last_scanned += 1;
        let event = table::get_event(&context.io.store, delegator, self.last_scanned);
        let event = event.expect("a pin has all events up to its tip");
        self.revocations.extend(event.revocation().zip(Some(self.last_scanned)));
        match event.verify_statement().map(|statement| statement.reason) {
            Some(RotationReason::Emergency) => {
                self.revocations.insert(Revocation::ALL, self.last_scanned);
            }
            Some(_) => {}
            None => self.last_unexplained = self.last_scanned,
        }
    }
}

impl Default for DelegationCache {
    fn default() -> Self {
        Self {
            authentic_links: Cache::new(LINK_CACHE_CAPACITY),
            summaries: Cache::new(DELEGATOR_CACHE_CAPACITY),
            waiters: HashMap::default(),
            unfinished_scans: Timers::new(),
        }
    }
}

fn classify_wait(is_lookup_running: bool) -> ChainError {
    if is_lookup_running { ChainError::Pending } else { ChainError::Stalled }
}
