//! The check of a stored message's sender, which each claim, each offer and each effect on a task passes.

use std::time::Duration;

use zoweave_protocol::collections::{Entry, HashMap, HashSet};
use zoweave_protocol::delegation::DelegationChain;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{AgentId, FailureReason, Instant, Name, Notice};
use zoweave_runtime::Timers;

use super::backlog::QueueKey;
use super::tables::{InboxKey, InboxMessage, UNCHECKED_RETRIES};
use crate::contacts;
use crate::messaging::services::Services;
use crate::pins::{ChainError, Freshness, SenderRejection};

/// A lookup that has just failed is not repeated, so no event would end the wait for it.
pub(super) const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) enum SenderStatus {
    /// `renewed_notice` replaces a stored notice that has expired.
    Valid {
        renewed_notice: Option<Box<Notice>>,
    },
    /// The caller passes the message to [`PendingChecks::add_message`].
    Pending,
    /// [`find_refusal`] has the reason.
    Blocked,
    Rejected(SenderRejection),
}

/// Checks the access rules, the chain, duplicity, the key and the notice's age. It awaits an incomplete file.
pub(super) fn check_sender(
    services: &mut Services,
    key: InboxKey,
    message: &InboxMessage,
) -> SenderStatus {
    let is_retried = message.dead_letter_reason.is_some();
    if mutation::is_removed(Rule::ClaimRechecksKey)
        || (is_retried && services.store().contains(&UNCHECKED_RETRIES, &message.body_number))
    {
        return SenderStatus::Valid { renewed_notice: None };
    }
    let chain = message.copy.chain.as_ref();
    if is_blocked(services, key, chain) {
        return SenderStatus::Blocked;
    }
    let chain_result = check_chain(services, key, chain);
    if let Err(ChainError::Invalid(_)) = chain_result {
        return SenderStatus::Blocked;
    }
    let (tip, issued_at) = (message.copy.sender_tip, message.copy.notice_issued_at);
    let awaits_file = services.files.get_progress(message.body_number).is_pending();
    // A pending check withholds its queue's credit, and the file of a revoked key may never arrive.
    let is_key_revoked = |services: &mut Services| {
        let peer = services.pins.get_peer(services.context, key.sender);
        peer.is_some_and(|peer| peer.tip.sequence_number > tip.sequence_number)
    };
    if is_withheld(services, key, chain) || (awaits_file && !is_key_revoked(services)) {
        return SenderStatus::Pending;
    }
    let Services { pins, context, .. } = services;
    let result = match is_retried {
        true => pins.check_last_copy(context, key.sender, tip),
        false => pins.check_stored_copy(context, key.sender, tip, issued_at),
    };
    match result {
        Ok(_) if awaits_file || chain_result.is_err() => SenderStatus::Pending,
        Ok(Freshness::Current) => SenderStatus::Valid { renewed_notice: None },
        Ok(Freshness::Renewed(notice)) => SenderStatus::Valid { renewed_notice: Some(notice) },
        Ok(Freshness::Pending) => SenderStatus::Pending,
        Err(rejection) => SenderStatus::Rejected(rejection),
    }
}

/// The messages whose check returned [`SenderStatus::Pending`].
#[derive(Default)]
pub(super) struct PendingChecks {
    /// Each message with its queue, by sender.
    messages: HashMap<AgentId, HashMap<InboxKey, Option<Name>>>,
    message_counts: HashMap<QueueKey, usize>,
    timers: Timers<AgentId>,
}

impl PendingChecks {
    pub fn add_message(&mut self, now: Instant, key: InboxKey, message: &InboxMessage) {
        if let Entry::Vacant(entry) = self.messages.entry(key.sender).or_default().entry(key) {
            let queue = entry.insert(message.copy.queue.clone());
            *self.message_counts.entry((key.agent, queue.clone())).or_default() += 1;
        }
        self.timers.set_if_earlier(key.sender, now + RECHECK_INTERVAL);
    }

    pub fn contains_message(&self, key: InboxKey) -> bool {
        self.messages.get(&key.sender).is_some_and(|messages| messages.contains_key(&key))
    }

    pub fn contains_queue(&self, queue: &QueueKey) -> bool {
        self.message_counts.contains_key(queue)
    }

    /// An absent agent means all agents.
    pub fn has_message_for(&self, agents: &HashSet<Option<AgentId>>, queue: &Option<Name>) -> bool {
        !self.message_counts.is_empty()
            && agents.iter().any(|agent| match agent {
                Some(agent) => self.contains_queue(&(*agent, queue.clone())),
                None => self.message_counts.keys().any(|(_, name)| name == queue),
            })
    }

    /// Makes the checks of the sender's messages due.
    pub fn resume_sender(&mut self, sender: AgentId) {
        if self.timers.contains(&sender) {
            self.timers.set(sender, Instant::default());
        }
    }

    /// Removes and returns the messages of one sender whose checks are due.
    pub fn pop_due(&mut self, now: Instant) -> Option<Vec<InboxKey>> {
        let messages = self.messages.swap_remove(&self.timers.pop_due(now)?).unwrap_or_default();
        for (key, queue) in &messages {
            if let Entry::Occupied(mut count) =
                self.message_counts.entry((key.agent, queue.clone()))
            {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.swap_remove();
                }
            }
        }
        Some(messages.into_keys().collect())
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.timers.next()
    }
}

/// Returns why an access rule or its own chain excludes a message, whatever its sender's key.
pub(super) fn find_refusal(
    services: &mut Services,
    key: InboxKey,
    chain: Option<&DelegationChain>,
) -> Option<FailureReason> {
    if is_blocked(services, key, chain) {
        return Some(FailureReason::Blocked);
    }
    let Err(ChainError::Invalid(error)) = check_chain(services, key, chain) else { return None };
    tracing::debug!(sender = %key.sender, id = %key.id, %error, "invalid delegation chain");
    Some(FailureReason::InvalidDelegation)
}

pub(super) fn has_expired_with_invalid_chain(
    services: &mut Services,
    key: InboxKey,
    message: &InboxMessage,
) -> bool {
    message.copy.expires_at <= services.steady_time()
        && find_refusal(services, key, message.copy.chain.as_ref())
            == Some(FailureReason::InvalidDelegation)
}

/// Returns the delegators for which the message's sender acts now, nearest first. It is empty while
/// the chain cannot be verified, which is never the case directly after [`check_sender`] has passed.
pub(super) fn list_verified_delegators(
    services: &mut Services,
    key: InboxKey,
    message: &InboxMessage,
) -> Vec<AgentId> {
    let chain = message.copy.chain.as_ref();
    list_claimed_delegators(chain.filter(|_| check_chain(services, key, chain).is_ok()))
}

/// An unverified chain may decide this, since no message with an invalid chain is offered.
pub(super) fn is_blocked(
    services: &Services,
    key: InboxKey,
    chain: Option<&DelegationChain>,
) -> bool {
    services.identity.get_agent(key.agent).is_some_and(|agent| {
        let delegators = list_claimed_delegators(chain);
        !contacts::is_allowed(services.context, agent.name(), key.sender, &delegators)
    })
}

fn is_withheld(services: &Services, key: InboxKey, chain: Option<&DelegationChain>) -> bool {
    services.identity.get_agent(key.agent).is_some_and(|agent| {
        let delegators = list_claimed_delegators(chain);
        services.context.access_rules.is_withheld(agent.name(), key.sender, &delegators)
    })
}

fn check_chain(
    services: &mut Services,
    key: InboxKey,
    chain: Option<&DelegationChain>,
) -> Result<(), ChainError> {
    chain.map_or(Ok(()), |chain| services.pins.check_chain(services.context, key.sender, chain))
}

fn list_claimed_delegators(chain: Option<&DelegationChain>) -> Vec<AgentId> {
    chain.map(DelegationChain::list_delegators).unwrap_or_default()
}
