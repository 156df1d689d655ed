//! Decides whether a recorded message may still be offered, and fails those that may not.
//!
//! A recovery or an access rule takes effect at once, because each claim repeats these checks. A
//! sweep over several steps then finishes the messages that no consumer reaches.

use std::collections::BTreeMap;
use std::ops::Bound;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{AgentId, FailureReason};
use zoweave_runtime::Store;
use zoweave_runtime::scheduling::{Cost, Job};

use super::Inbox;
use super::tables::{ABANDONED_BELOW, InboxKey, InboxMessage, UNFINISHED};
use crate::contacts;
use crate::messaging::services::Services;

const SWEEP_PAGE_ROW_COUNT: usize = 64;

pub(super) struct Sweeps {
    /// Where each agent's sweep continues.
    cursors: BTreeMap<AgentId, Bound<InboxKey>>,
    /// The rows of [`ABANDONED_BELOW`].
    abandoned_below: HashMap<AgentId, u64>,
}

impl Sweeps {
    pub fn load(store: &Store) -> Self {
        let abandoned_below = HashMap::from_iter(store.scan(&ABANDONED_BELOW, .., usize::MAX));
        let mut sweeps = Self { cursors: BTreeMap::new(), abandoned_below };
        sweeps.abandoned_below.clone().into_keys().for_each(|agent| sweeps.start_sweep(agent));
        sweeps
    }

    pub fn start_sweep(&mut self, agent: AgentId) {
        self.cursors.insert(agent, Bound::Included(InboxKey::first_of(agent)));
    }

    pub fn is_abandoned(&self, key: InboxKey, message: &InboxMessage) -> bool {
        self.abandoned_below.get(&key.agent).is_some_and(|end| message.body_number < *end)
    }

    /// Returns the lowest body number that counts as abandoned for no agent.
    pub fn min_new_body_number(&self) -> u64 {
        self.abandoned_below.values().copied().max().unwrap_or(0)
    }
}

impl Inbox {
    /// Makes dead letters of all the agent's unfinished messages. Another state of the node, of which
    /// this one has no record, may have processed them.
    pub fn abandon_messages(&mut self, services: &mut Services, agent: AgentId) {
        if !self.accounts.recipients.has_messages(&agent) {
            return;
        }
        services.store_mut().put(&ABANDONED_BELOW, &agent, &self.next_body_number);
        self.sweeps.abandoned_below.insert(agent, self.next_body_number);
        self.sweeps.start_sweep(agent);
        for key in self.consumers.list_claims(agent) {
            if let Some(message) = self.get_unfinished(services.store(), key) {
                self.fail_message(services, key, message, FailureReason::OutcomeUnknown);
            }
        }
    }

    /// `None` stands for all agents or all senders.
    pub fn handle_access_change(&mut self, agent: Option<AgentId>, sender: Option<AgentId>) {
        if sender.is_none_or(|sender| self.accounts.senders.has_messages(&sender)) {
            match agent {
                Some(agent) => self.sweeps.start_sweep(agent),
                None => self.accounts.recipients.keys().for_each(|id| self.sweeps.start_sweep(*id)),
            }
        }
    }

    /// Returns why an unclaimed message must not be offered, whatever copy arrives next.
    pub(super) fn find_failure_reason(
        &self,
        services: &Services,
        key: InboxKey,
        message: &InboxMessage,
    ) -> Option<FailureReason> {
        let is_retried = message.dead_letter_reason.is_some();
        if !is_retried && message.copy.expires_at <= services.steady_time() {
            Some(FailureReason::Expired)
        } else if self.sweeps.is_abandoned(key, message) {
            Some(FailureReason::OutcomeUnknown)
        } else {
            (!is_retried && is_blocked(services, key)).then_some(FailureReason::Blocked)
        }
    }

    /// Keeps the message as a dead letter if its outcome is unknown.
    pub(super) fn fail_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: InboxMessage,
        reason: FailureReason,
    ) {
        if reason == FailureReason::OutcomeUnknown {
            return self.move_to_dead_letters(services, key, message, reason);
        }
        let failure = message.build_failure(reason);
        self.finish_message(services, key, message, Err(failure));
    }

    pub(super) fn continue_sweeps(&mut self, services: &mut Services) {
        const JOB: Job = Job("inbox sweep");
        while let Some((&agent, &start)) = self.sweeps.cursors.first_key_value()
            && services.context.io.budget.try_charge(JOB, Cost::of_rows(SWEEP_PAGE_ROW_COUNT))
        {
            let range = (start, Bound::Included(InboxKey::last_of(agent)));
            let rows = services.store().scan(&UNFINISHED, range, SWEEP_PAGE_ROW_COUNT);
            for &(key, _) in &rows {
                self.sweeps.cursors.insert(agent, Bound::Excluded(key));
                // The row is read again, since finishing a neighbor changes it.
                if let Some(message) = self.get_unfinished(services.store(), key)
                    && !message.is_claimed()
                    && let Some(reason) = self.find_failure_reason(services, key, &message)
                {
                    self.fail_message(services, key, message, reason);
                    services.context.io.budget.charge(JOB, Cost::of_rows(8));
                }
            }
            if rows.len() < SWEEP_PAGE_ROW_COUNT {
                self.sweeps.cursors.remove(&agent);
                if self.sweeps.abandoned_below.swap_remove(&agent).is_some() {
                    services.store_mut().delete(&ABANDONED_BELOW, &agent);
                }
            }
        }
    }
}

pub(super) fn is_blocked(services: &Services, key: InboxKey) -> bool {
    (services.identity.get_agent(key.agent))
        .is_some_and(|agent| !contacts::is_allowed(services.context, agent.name(), key.sender))
}

/// An operator's retry of a dead letter is exempt, since its sender will not seal it again.
pub(super) fn has_revoked_key(
    services: &mut Services,
    key: InboxKey,
    message: &InboxMessage,
) -> bool {
    message.dead_letter_reason.is_none()
        && services.pins.check_tip(services.context, key.sender, message.copy.sender_tip).is_err()
        && !mutation::is_removed(Rule::ClaimRechecksKey)
}
