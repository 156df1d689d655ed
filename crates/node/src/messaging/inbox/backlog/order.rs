//! Numbers each stream's messages in the order sent.
//!
//! A message gets its **ordinal** once all earlier messages of its stream have arrived. Only then can
//! it affect its task, and [`super::streams`] offers it by that number alone.
//!
//! Messages name each other by id and not by a counter, which a sender's restore would reuse. An id
//! can reappear later in a stream, when an idempotency key is repeated. So a row stands for a
//! predecessor only if it has not expired, and has had a copy under the sender's current key.
//! A missing predecessor is skipped once it has expired, or if a restore has erased its claim.
//!
//! If a restored sender appends a recorded message again, that copy's successors also wait for its
//! predecessor.

use zoweave_protocol::content::Disposition;
use zoweave_protocol::expiry_chain::ExpiryChain;
use zoweave_protocol::{FailureReason, MessageId, Timestamp};
use zoweave_runtime::scheduling::{Cost, Job};

use super::Backlog;
use crate::messaging::inbox::claim_markers::was_claimed_in_order;
use crate::messaging::inbox::pruning::record_skipped_messages;
use crate::messaging::inbox::receipts::queue_receipt;
use crate::messaging::inbox::sender_checks::{SenderStatus, check_sender};
use crate::messaging::inbox::tables::{FINISHED, InboxKey, InboxMessage, Link, State, UNFINISHED};
use crate::messaging::inbox::task_effects::apply_worker_update;
use crate::messaging::services::Services;

/// Bounds the reads of one search. A further search continues within the step's budget.
const MAX_SKIPPED_PREDECESSOR_COUNT: usize = 8;
/// Ends a cycle of links. After it, the sender is asked to name another predecessor.
const MAX_SEARCH_COUNT: u32 = 512;
const JOB: Job = Job("ordinals");

/// The nearest earlier message that is missing, or has a gap before it.
#[derive(Clone, Copy)]
pub struct Predecessor {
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

impl Backlog {
    /// Stores a message under `link`, with an ordinal if no gap precedes it.
    pub fn link_message(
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
                self.gaps.continue_search(key, search_count + 1);
            }
            Some(Predecessor { id, is_missing: true, expiry_chain, .. }) => {
                if let Some((_, time)) = expiry_chain.get_first()
                    && (services.steady_time()..message.copy.expires_at).contains(&time)
                {
                    self.expiry.schedule_check(services, time, key);
                }
                let disposition = Disposition::UnknownPredecessor(id);
                queue_receipt(services, key, message.copy.expires_at, disposition);
            }
            Some(_) => {}
        }
        if !message.follows_gap() {
            self.gaps.notify_successors(key);
        }
        if message.state == State::Queued
            && let Some(progress) = self.admit_to_transcript(services, key, message)
        {
            message.state = State::InTranscript(progress);
            self.add_to_indexes(key, message);
        } else {
            self.add_to_order(key, message);
        }
        services.store_mut().put(&UNFINISHED, &key, message);
    }

    /// Continues along each stream in which a gap has closed.
    pub fn propagate_ordinals(&mut self, services: &mut Services) {
        let agents = self.gaps.iter_candidate_agents();
        for agent in agents.filter(|agent| services.is_active(*agent)).collect::<Vec<_>>() {
            while self.gaps.retain_agent(agent) {
                if !services.context.io.budget.try_charge(JOB, Cost::of_rows(3)) {
                    return;
                }
                if let Some((key, search_count)) = self.gaps.pop_candidate(agent)
                    && let Some(mut message) = self.get_unfinished(services.store(), key)
                    && message.follows_gap()
                {
                    let link = message.link;
                    self.continue_linking(services, key, &mut message, link, search_count);
                    self.fail_if_claim_is_lost(services, key, message);
                }
            }
        }
    }

    /// Fails a `message` behind a gap that an erased state may have finished, or whose task a recovery
    /// has ended. Its sender may have that outcome, and then sends no copy that closes the gap, so no
    /// claim would check it.
    fn fail_if_claim_is_lost(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: InboxMessage,
    ) {
        if message.link.predecessor.is_some()
            && message.state == State::Queued
            && let Some(reason @ (FailureReason::OutcomeUnknown | FailureReason::PeerRestored)) =
                self.find_failure_reason(services, key, &message)
        {
            services.context.io.budget.charge(JOB, Cost::of_rows(8));
            self.fail_message(services, key, message, reason);
        }
    }

    pub fn is_predecessor_missing(&self, services: &Services, key: InboxKey, link: Link) -> bool {
        self.follow_links(services, key, link, &mut None).is_some_and(|earlier| earlier.is_missing)
    }

    pub fn find_predecessor(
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

    pub fn follow_links(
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
        message.ordinal = Some(self.streams.allocate_position());
        if message.is_claimed() {
            self.consumers.schedule_claimants(key.agent);
        }
    }
}
