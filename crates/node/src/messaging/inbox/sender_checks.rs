//! The check of a stored message's sender, which each claim, each offer and each effect on a task passes.

use std::time::Duration;

use zoweave_protocol::collections::{Entry, HashMap};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{AgentId, Instant, Name, Notice};
use zoweave_runtime::Timers;

use super::Inbox;
use super::accounts::QueueKey;
use super::consumers::Subscription;
use super::tables::{InboxKey, InboxMessage, UNCHECKED_RETRIES};
use super::validity::{is_blocked, is_withheld};
use crate::messaging::services::Services;
use crate::pins::{Freshness, SenderRejection};

/// A lookup that has just failed is not repeated, so no event would end the wait for it.
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) enum SenderStatus {
    /// `renewed_notice` replaces a stored notice that has expired.
    Valid {
        renewed_notice: Option<Box<Notice>>,
    },
    /// The caller passes the message to [`PendingChecks::add_message`].
    Pending,
    Blocked,
    Rejected(SenderRejection),
}

/// Checks the access rules, duplicity, the key and the notice's age.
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
    if is_blocked(services, key) {
        return SenderStatus::Blocked;
    }
    if is_withheld(services, key) {
        return SenderStatus::Pending;
    }
    let Services { pins, context, .. } = services;
    let (tip, issued_at) = (message.copy.sender_tip, message.copy.notice_issued_at);
    let result = match is_retried {
        true => pins.check_last_copy(context, key.sender, tip),
        false => pins.check_stored_copy(context, key.sender, tip, issued_at),
    };
    match result {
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

    pub fn contains_queue(&self, queue: &QueueKey) -> bool {
        self.message_counts.contains_key(queue)
    }

    pub fn has_message_for(&self, Subscription { agents, queue, .. }: &Subscription) -> bool {
        !self.message_counts.is_empty()
            && agents.iter().any(|agent| match agent {
                Some(agent) => self.contains_queue(&(*agent, queue.clone())),
                None => self.message_counts.keys().any(|(_, name)| name == queue),
            })
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.timers.next()
    }
}

impl Inbox {
    pub fn handle_finished_lookup(&mut self, sender: AgentId) {
        if self.pending_checks.timers.contains(&sender) {
            self.pending_checks.timers.set(sender, Instant::default());
        }
    }

    /// Keeps an unclaimed message in its stream until its sender can be checked.
    pub(super) fn postpone_claim(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
    ) {
        let now = services.now().monotonic;
        self.pending_checks.add_message(now, key, message);
        self.delay_message(services, key, message, now + RECHECK_INTERVAL);
    }

    pub(super) fn resume_pending_checks(&mut self, now: Instant) {
        let PendingChecks { messages, message_counts, timers } = &mut self.pending_checks;
        while let Some(sender) = timers.pop_due(now) {
            for (key, queue) in messages.swap_remove(&sender).unwrap_or_default() {
                if let Entry::Occupied(mut count) = message_counts.entry((key.agent, queue)) {
                    *count.get_mut() -= 1;
                    if *count.get() == 0 {
                        count.swap_remove();
                    }
                }
                if self.delays.contains(&key) {
                    self.delays.set(key, now);
                }
                self.gaps.add_candidate(key);
                self.consumers.schedule_claimants(key.agent);
            }
        }
    }
}
