//! Decides whether a recorded message may still be offered, and fails those that may not.
//!
//! A recovery, a retirement or an access rule takes effect at once, because each claim repeats these
//! checks. After the last two, a sweep over several steps finishes the messages that no consumer reaches.

use std::collections::BTreeMap;
use std::ops::Bound;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::content::TaskPart;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{AgentId, FailureReason};
use zoweave_runtime::Store;
use zoweave_runtime::scheduling::{Cost, Job};

use super::Inbox;
use super::claim_markers::{find_lost_failure, is_still_released};
use super::logged_claims::may_have_lost_claim;
use super::tables::{ABANDONED_BELOW, InboxKey, InboxMessage, UNFINISHED};
use super::task_results::record_lost_update;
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
    /// Makes dead letters of the agent's claimed and retried messages. Another state of the node, of
    /// which this one has no record, may have finished them.
    pub fn fail_claimed_messages(&mut self, services: &mut Services, agent: AgentId) {
        let mut keys = self.consumers.list_claims(agent);
        keys.extend(
            self.retried_messages.range(InboxKey::first_of(agent)..=InboxKey::last_of(agent)),
        );
        for key in keys {
            if let Some(message) = self.get_unfinished(services.store(), key) {
                self.fail_message(services, key, message, FailureReason::OutcomeUnknown);
            }
        }
    }

    /// Makes dead letters of the unclaimed messages of an agent that will not attach again.
    pub fn abandon_messages(&mut self, services: &mut Services, agent: AgentId) {
        if !self.accounts.recipients.has_messages(&agent) {
            return;
        }
        services.store_mut().put(&ABANDONED_BELOW, &agent, &self.next_body_number);
        self.sweeps.abandoned_below.insert(agent, self.next_body_number);
        self.sweeps.start_sweep(agent);
    }

    /// `None` stands for all agents or all senders.
    pub fn handle_access_change(
        &mut self,
        services: &mut Services,
        agent: Option<AgentId>,
        sender: Option<AgentId>,
    ) {
        if sender.is_none_or(|sender| self.accounts.senders.has_messages(&sender)) {
            for name in self.consumers.list_names() {
                self.release_unseen_claims(services, &name, agent);
            }
            // A withheld claim may pass the check now.
            self.consumers.schedule_all();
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
        } else if is_retried {
            None
        } else if may_have_lost_claim(
            services,
            key,
            message.recipient_sequence_number,
            message.send.latest,
            message.copy.expires_at,
        ) && !is_still_released(services, key, message)
            && !mutation::is_removed(Rule::ClaimChecksImports)
        {
            Some(FailureReason::OutcomeUnknown)
        } else if is_blocked(services, key) {
            Some(FailureReason::Blocked)
        } else {
            find_fenced_task_reason(services, key, message)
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
            if message.dead_letter_reason.is_none()
                && let Some(reason) = find_lost_failure(services, key, message.copy.expires_at)
            {
                return self.fail_message(services, key, message, reason);
            }
            let claim =
                services.build_claim(key.agent, key.sender, key.id, message.copy.expires_at);
            return match services.identity.has_lost_delivery(services.context, key.agent, claim) {
                true => self.finish_message(services, key, message, Ok(())),
                false => self.move_to_dead_letters(services, key, message, reason),
            };
        }
        if reason == FailureReason::Expired {
            record_lost_update(services, key, &message, |counts| counts.expired_count += 1);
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

/// Returns why the message fails if its task is older than the agent's latest recovery.
fn find_fenced_task_reason(
    services: &Services,
    key: InboxKey,
    message: &InboxMessage,
) -> Option<FailureReason> {
    let (part, fence) = (message.copy.task?, services.identity.get_agent(key.agent)?.fence());
    match part {
        TaskPart::Request { worker_sequence_number, .. } => {
            (worker_sequence_number < fence).then_some(FailureReason::PeerRestored)
        }
        // The state of its task decides for an update that has not had its effect.
        _ => (message.task_context.is_some() && message.recipient_sequence_number < fence)
            .then_some(FailureReason::TaskEnded),
    }
}

pub(super) fn is_withheld(services: &Services, key: InboxKey) -> bool {
    (services.identity.get_agent(key.agent))
        .is_some_and(|agent| services.context.access_rules.is_withheld(agent.name(), key.sender))
}

pub(super) fn is_blocked(services: &Services, key: InboxKey) -> bool {
    (services.identity.get_agent(key.agent))
        .is_some_and(|agent| !contacts::is_allowed(services.context, agent.name(), key.sender))
}
