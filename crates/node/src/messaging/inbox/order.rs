//! Numbers each stream's messages in the order sent.
//!
//! A message gets its **ordinal** once all earlier messages of its stream have arrived. Only then can
//! it affect its task, and [`super::streams`] offers it by that number alone.
//!
//! Messages name each other by id and not by a counter, which a sender's restore would reuse. An id
//! can reappear later in a stream, when an idempotency key is repeated. So a row stands for a
//! predecessor only if it has not expired, and has had a copy under the sender's current key.
//! A missing predecessor is skipped once it has expired, or if a restore has erased its claim.

use std::collections::BTreeSet;

use zoweave_protocol::collections::{Entry, HashMap};
use zoweave_protocol::content::Disposition;
use zoweave_protocol::expiry_chain::ExpiryChain;
use zoweave_protocol::{AgentId, MessageId, Timestamp};
use zoweave_runtime::Store;
use zoweave_runtime::scheduling::{Cost, Job};

use super::claim_markers::was_claimed_in_order;
use super::pruning::record_skipped_messages;
use super::sender_checks::{SenderStatus, check_sender};
use super::tables::{FINISHED, InboxKey, InboxMessage, Link, UNFINISHED};
use super::task_effects::apply_worker_update;
use super::{Inbox, queue_receipt};
use crate::messaging::services::Services;

/// Bounds the reads of one search. A further search continues within the step's budget.
const MAX_SKIPPED_PREDECESSOR_COUNT: usize = 8;
/// Ends a cycle of links. After it, the sender is asked to name another predecessor.
const MAX_SEARCH_COUNT: u32 = 512;

/// The messages that have a gap before them.
#[derive(Default)]
pub(super) struct Gaps {
    /// Each awaited id, with a message that waits for it, by agent and sender.
    successors: HashMap<(AgentId, AgentId), BTreeSet<(MessageId, MessageId)>>,
    /// The messages whose gap may have closed, by agent, each with its count of incomplete searches.
    candidates: HashMap<AgentId, Vec<(InboxKey, u32)>>,
}

/// The nearest earlier message that is missing, or has a gap before it.
#[derive(Clone, Copy)]
pub(super) struct Predecessor {
    pub id: MessageId,
    is_missing: bool,
    /// The search has ended at its limit, without reading the rows of `id`.
    is_unchecked: bool,
    expiry_chain: ExpiryChain,
}

impl Link {
    pub fn with_predecessor(self, predecessor: Option<Predecessor>) -> Self {
        let expiry_chain = predecessor.map(|earlier| earlier.expiry_chain).unwrap_or_default();
        Self { predecessor: predecessor.map(|earlier| earlier.id), expiry_chain, ..self }
    }
}

impl Gaps {
    pub fn add_candidate(&mut self, key: InboxKey) {
        self.candidates.entry(key.agent).or_default().push((key, 0));
    }

    /// Makes candidates of the messages that wait for the message `key`.
    pub fn notify_successors(&mut self, key: InboxKey) {
        let range = (key.id, MessageId::MIN)..=(key.id, MessageId::MAX);
        let Some(successors) = self.successors.get(&(key.agent, key.sender)) else { return };
        for &(_, id) in successors.range(range) {
            self.candidates.entry(key.agent).or_default().push((key.with_id(id), 0));
        }
    }
}

impl Inbox {
    /// Stores a message under `link`, with an ordinal if no gap precedes it.
    pub(super) fn link_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
        link: Link,
    ) {
        self.continue_linking(services, key, message, link, 0);
    }

    fn continue_linking(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
        link: Link,
        search_count: u32,
    ) {
        self.remove_from_order(services.store(), key, message);
        let predecessor = self.find_predecessor(services, key, link);
        message.link = link.with_predecessor(predecessor);
        match predecessor {
            None => self.assign_ordinal(services, key, message),
            Some(Predecessor { is_unchecked: true, .. }) if search_count < MAX_SEARCH_COUNT => {
                self.gaps.candidates.entry(key.agent).or_default().push((key, search_count + 1));
            }
            Some(Predecessor { id, is_missing: true, expiry_chain, .. }) => {
                if let Some((_, time)) = expiry_chain.get_first()
                    && (services.steady_time()..message.copy.expires_at).contains(&time)
                {
                    let io = &mut services.context.io;
                    self.expiry.insert_urgent(
                        &mut io.store,
                        io.clock.convert_to_run_time(time),
                        key,
                    );
                }
                let disposition = Disposition::UnknownPredecessor(id);
                queue_receipt(services, key, message.copy.expires_at, disposition);
            }
            Some(_) => {}
        }
        if !message.follows_gap() {
            self.gaps.notify_successors(key);
        }
        self.add_to_order(key, message);
        services.store_mut().put(&UNFINISHED, &key, message);
    }

    /// Continues along each stream in which a gap has closed.
    pub(super) fn propagate_ordinals(&mut self, services: &mut Services) {
        let agents = self.gaps.candidates.keys().copied();
        for agent in agents.filter(|agent| services.is_active(*agent)).collect::<Vec<_>>() {
            while let Some(&(key, search_count)) = self.gaps.candidates[&agent].last() {
                if !services.context.io.budget.try_charge(Job("ordinals"), Cost::of_rows(3)) {
                    return;
                }
                self.gaps.candidates[&agent].pop();
                if let Some(mut message) = self.get_unfinished(services.store(), key)
                    && message.follows_gap()
                {
                    let link = message.link;
                    self.continue_linking(services, key, &mut message, link, search_count);
                }
            }
            self.gaps.candidates.swap_remove(&agent);
        }
    }

    /// Adds a message to the indexes that depend on its link and its ordinal.
    pub(super) fn add_to_order(&mut self, key: InboxKey, message: &InboxMessage) {
        if let Some(id) = message.link.predecessor {
            self.gaps.successors.entry((key.agent, key.sender)).or_default().insert((id, key.id));
        }
        self.index_task_update(key, message);
        self.add_to_stream(key, message);
    }

    pub(super) fn remove_from_order(
        &mut self,
        store: &Store,
        key: InboxKey,
        message: &InboxMessage,
    ) {
        if let Some(id) = message.link.predecessor
            && let Entry::Occupied(mut entry) = self.gaps.successors.entry((key.agent, key.sender))
            && entry.get_mut().remove(&(id, key.id))
            && entry.get().is_empty()
        {
            entry.swap_remove();
        }
        self.task_routes.remove_update(key, message);
        self.remove_from_stream(store, key, message);
    }

    pub(super) fn is_predecessor_missing(
        &self,
        services: &Services,
        key: InboxKey,
        link: Link,
    ) -> bool {
        self.follow_links(services, key, link, &mut None).is_some_and(|earlier| earlier.is_missing)
    }

    pub(super) fn find_predecessor(
        &self,
        services: &mut Services,
        key: InboxKey,
        link: Link,
    ) -> Option<Predecessor> {
        let mut latest_skipped_expiry = None;
        let predecessor = self.follow_links(services, key, link, &mut latest_skipped_expiry);
        if let Some(expires_at) = latest_skipped_expiry {
            record_skipped_messages(services.store_mut(), key, link.accepted_at, expires_at);
        }
        predecessor
    }

    pub(super) fn follow_links(
        &self,
        services: &Services,
        key: InboxKey,
        Link { mut predecessor, sender_sequence_number, mut accepted_at, mut expiry_chain }: Link,
        latest_skipped_expiry: &mut Option<Timestamp>,
    ) -> Option<Predecessor> {
        for _ in 0..MAX_SKIPPED_PREDECESSOR_COUNT {
            let id = predecessor.filter(|id| *id != key.id)?;
            let missing = Predecessor { id, is_missing: true, is_unchecked: false, expiry_chain };
            if let Some(message) = self.get_unfinished(services.store(), key.with_id(id))
                && message.dead_letter_reason.is_none()
            {
                let is_missing = message.link.sender_sequence_number < sender_sequence_number
                    || message.copy.expires_at <= accepted_at;
                if !is_missing {
                    return message.follows_gap().then_some(Predecessor { is_missing, ..missing });
                }
            } else if let Some(finished) = services.store().get(&FINISHED, &key.with_id(id))
                && finished.link.sender_sequence_number >= sender_sequence_number
                && finished.expires_at > services.steady_time().max(accepted_at)
            {
                Link { predecessor, accepted_at, expiry_chain, .. } = finished.link;
                continue;
            }
            let Some((_, expires_at)) = expiry_chain.get_first() else { return Some(missing) };
            if expires_at <= services.steady_time() {
                *latest_skipped_expiry = Some(expires_at).max(*latest_skipped_expiry);
                expiry_chain.remove_first();
                predecessor = expiry_chain.get_first().map(|(id, _)| id);
            } else if was_claimed_in_order(services, key.with_id(id), expires_at) {
                return None;
            } else {
                return Some(missing);
            }
        }
        predecessor.map(|id| Predecessor { id, is_missing: true, is_unchecked: true, expiry_chain })
    }

    /// A task's update gets no ordinal while it may not take effect, so neither do later ones.
    fn assign_ordinal(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
    ) {
        if message.ordinal.is_some() {
            return;
        }
        if message.is_task_update() && message.task_context.is_none() {
            if !services.is_active(key.agent) {
                return self.gaps.add_candidate(key);
            }
            match check_sender(services, key, message) {
                SenderStatus::Valid { .. } | SenderStatus::Blocked => {}
                SenderStatus::Pending => {
                    return self.pending_checks.add_message(services.now().monotonic, key, message);
                }
                SenderStatus::Rejected(_) => return,
            }
            if self.find_failure_reason(services, key, message).is_none() {
                apply_worker_update(services, key, message);
            }
        }
        message.ordinal = Some(self.allocate_position());
        if message.is_claimed() {
            self.consumers.schedule_claimants(key.agent);
        }
    }
}
