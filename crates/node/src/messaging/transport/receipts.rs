//! Receipts that wait for their agent's attach, for the session log, or for capacity in the link's window.
//!
//! After losing a link, a node repeats its unacknowledged receipts. If the hub has restarted, it repeats
//! only those of the last second, since the senders then ask for any others. Receipts that are sealed again
//! after a rotation advance no state version.

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::content::{
    Disposition, RECEIPT_EXPIRY_EXTENSION, ReceiptContent, RecipientTimes,
};
use zoweave_protocol::send_identity::SendIdentity;
use zoweave_protocol::session_log::LoggedClaim;
use zoweave_protocol::wire::Lane;
use zoweave_protocol::wire::relay::CUT_THROUGH_TIMEOUT;
use zoweave_protocol::{AgentId, EnvelopeKey, EnvelopeKind, MessageId, StateVersion, Timestamp};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::{Cost, Job};

use super::receipt_tokens::TokenCache;
use super::{Plaintext, Transmission, Transmitter};
use crate::messaging::inbox::list_outcome_markers;
use crate::messaging::services::Services;

/// About 24 MiB, for each kind of waiting receipts. Beyond it receipts are
/// dropped, and the senders' probes ask for them again.
const MAX_RECEIPT_COUNT: usize = 131_072;
const RECEIPTS: Job = Job("receipts");

#[derive(Debug, Clone, Copy)]
pub struct Receipt {
    /// The message's recipient, which signs the receipt.
    pub agent: AgentId,
    /// The message's sender.
    pub peer: AgentId,
    pub message_id: MessageId,
    pub message_expires_at: Timestamp,
    /// The send whose outcome the receipt reports.
    pub send: Option<SendIdentity>,
    /// The message's number, or 0 if it is not known.
    pub recipient_sequence_number: u32,
    /// The receipt waits for the confirmation of a report that lists its message.
    pub needs_logged_claim: bool,
    /// The message was claimed after all earlier ones of its stream.
    pub is_in_order: bool,
    /// The receipt only repeats an earlier one under a new key, so it advances no state version.
    pub is_resealed: bool,
    /// See [`ReceiptContent::follows_task_end`].
    pub follows_task_end: bool,
    pub times: Option<RecipientTimes>,
    pub disposition: Disposition,
}

impl Receipt {
    pub fn build_claim(&self, services: &Services) -> LoggedClaim {
        let claim =
            services.build_claim(self.agent, self.peer, self.message_id, self.message_expires_at);
        let position =
            services.compute_claim_position(self.agent, self.peer, self.send, self.is_in_order);
        LoggedClaim { position, ..claim }
    }

    /// The node may have decided the outcome before it imported the claims that a restore erased.
    fn to_content(self, services: &Services, sender_fence: u32) -> ReceiptContent {
        let Self { agent, recipient_sequence_number: number, mut disposition, .. } = self;
        let (identity, context) = (&services.identity, &services.context);
        if let Disposition::Finished(Err(failure)) = &mut disposition
            && identity.may_have_lost_claim(context, agent, number, self.send, || {
                self.build_claim(services)
            })
        {
            failure.may_have_been_processed = true;
            if identity.has_lost_delivery(context, agent, self.build_claim(services)) {
                disposition = Disposition::Finished(Ok(()));
            }
        }
        ReceiptContent {
            sender_fence,
            disposition,
            send_id: self.send.map(|send| send.id),
            follows_task_end: self.follows_task_end,
            times: self.times,
        }
    }
}

#[derive(Default)]
pub struct ReceiptQueue {
    pub(super) tokens: TokenCache,
    scheduled: VecDeque<Receipt>,
    /// The receipts of agents that could not transmit.
    deferred: HashMap<AgentId, Vec<Receipt>>,
    deferred_count: usize,
    /// The receipts that wait for each link's window. No list is empty.
    blocked: HashMap<LinkId, VecDeque<Receipt>>,
    blocked_count: usize,
    /// By agent, in the order of the versions that they wait for.
    unconfirmed: HashMap<AgentId, VecDeque<(StateVersion, Receipt)>>,
    unconfirmed_count: usize,
    /// Receipts of closed links whose acknowledgement the hub was probably only deferring.
    probably_forwarded: Vec<Receipt>,
    /// By agent, the other receipts of closed links.
    unanswered: HashMap<AgentId, Vec<Receipt>>,
}

impl ReceiptQueue {
    pub fn push(&mut self, receipt: Receipt) {
        if self.scheduled.len() < MAX_RECEIPT_COUNT {
            self.scheduled.push_back(receipt);
        }
    }

    /// Queues a receipt again whose link closed `age` after its transmission. It does not prioritize
    /// its agent's login, since a sender that lacks the receipt resends.
    pub fn push_unanswered(&mut self, receipt: Receipt, age: Duration) {
        if age <= CUT_THROUGH_TIMEOUT {
            self.unanswered.entry(receipt.agent).or_default().push(receipt);
        } else {
            self.probably_forwarded.push(receipt);
        }
    }

    /// After a hub's restart the senders resend their unfinished messages, and so ask for the
    /// receipts that they lack. Repeating all would more than double the work of its recovery.
    pub fn handle_link_up(&mut self, is_hub_restarted: bool) {
        let receipts = std::mem::take(&mut self.probably_forwarded);
        if !is_hub_restarted {
            receipts.into_iter().for_each(|receipt| self.push(receipt));
        }
    }

    /// Whether no receipt waits for the step's budget or for a window.
    pub fn is_drained(&self) -> bool {
        self.scheduled.is_empty() && self.blocked.is_empty()
    }

    fn defer(&mut self, receipt: Receipt) {
        if self.deferred_count < MAX_RECEIPT_COUNT {
            self.deferred_count += 1;
            self.deferred.entry(receipt.agent).or_default().push(receipt);
        }
    }

    pub fn resume_agent(&mut self, agent: AgentId) {
        let receipts = self.deferred.swap_remove(&agent).unwrap_or_default();
        self.deferred_count -= receipts.len();
        self.scheduled.extend(receipts);
        self.scheduled.extend(self.unanswered.swap_remove(&agent).unwrap_or_default());
    }

    pub fn resume_all(&mut self) {
        self.deferred_count = 0;
        self.scheduled.extend(std::mem::take(&mut self.deferred).into_values().flatten());
    }

    pub fn handle_confirmation(&mut self, agent: AgentId, confirmed: StateVersion) {
        let Some(receipts) = self.unconfirmed.get_mut(&agent) else { return };
        while let Some((_, receipt)) = receipts.pop_front_if(|(version, _)| *version <= confirmed) {
            self.unconfirmed_count -= 1;
            self.scheduled.push_back(Receipt { needs_logged_claim: false, ..receipt });
        }
        if receipts.is_empty() {
            self.unconfirmed.swap_remove(&agent);
        }
    }

    /// The next epoch would confirm their versions, but not their claims.
    pub fn handle_detach(&mut self, agent: AgentId) {
        for (_, receipt) in self.unconfirmed.swap_remove(&agent).unwrap_or_default() {
            self.unconfirmed_count -= 1;
            self.push(receipt);
        }
    }

    fn await_confirmation(&mut self, version: StateVersion, receipt: Receipt) {
        if self.unconfirmed_count < MAX_RECEIPT_COUNT {
            self.unconfirmed_count += 1;
            self.unconfirmed.entry(receipt.agent).or_default().push_back((version, receipt));
        }
    }

    fn await_window(&mut self, link: LinkId, receipt: Receipt) {
        if self.blocked_count < MAX_RECEIPT_COUNT {
            self.blocked_count += 1;
            self.blocked.entry(link).or_default().push_back(receipt);
        }
    }

    fn find_unblocked_link(&self, transmitter: &Transmitter) -> Option<LinkId> {
        self.blocked.keys().copied().find(|link| transmitter.has_capacity((*link, Lane::Bulk)))
    }

    fn has_due_receipt(&self, transmitter: &Transmitter) -> bool {
        !self.scheduled.is_empty() || self.find_unblocked_link(transmitter).is_some()
    }

    fn pop_due(&mut self, transmitter: &Transmitter) -> Option<Receipt> {
        let Some(link) = self.find_unblocked_link(transmitter) else {
            return self.scheduled.pop_front();
        };
        let receipt = self.blocked[&link].pop_front();
        self.blocked_count -= 1;
        if self.blocked[&link].is_empty() {
            self.blocked.swap_remove(&link);
        }
        receipt
    }
}

pub fn transmit_receipts(services: &mut Services, transmitter: &mut Transmitter) {
    while services.receipts.has_due_receipt(transmitter)
        && services.context.io.budget.try_charge(RECEIPTS, Cost::of_rows(1))
        && let Some(receipt) = services.receipts.pop_due(transmitter)
    {
        let Receipt { agent, peer: recipient, message_id, .. } = receipt;
        let attached = services.identity.get_attached(agent);
        let Some(attached) = attached.filter(|_| services.pins.is_synchronized()) else {
            if services.get_terminal_reason(agent).is_none() {
                services.receipts.defer(receipt);
                services.identity.prioritize_attach(agent);
            }
            continue;
        };
        if receipt.needs_logged_claim {
            let claim = receipt.build_claim(services);
            for marker in list_outcome_markers(services, &receipt, claim) {
                services.identity.report_claim(services.context, agent, marker);
            }
            let version = services.identity.report_claim(services.context, agent, claim);
            services.receipts.await_confirmation(version, receipt);
            continue;
        }
        if !transmitter.has_capacity((attached.link, Lane::Bulk)) {
            services.receipts.await_window(attached.link, receipt);
            continue;
        }
        let expires_at = receipt.message_expires_at + RECEIPT_EXPIRY_EXTENSION;
        if expires_at + services.context.config.settings.max_clock_skew < services.now().wall {
            continue;
        }
        // Without a pin there is no key to seal to: the rejected envelope proved no log.
        let Some(peer) = services.pins.get_peer(services.context, recipient) else { continue };
        let transmission = Transmission {
            link: attached.link,
            lane: Lane::Bulk,
            key: EnvelopeKey { sender: agent, recipient, message_id, kind: EnvelopeKind::Receipt },
            queue: None,
            queue_tag: 0,
            peer,
            expires_at,
            awaited_version: None,
            receipt: Some(receipt),
            path: None,
        };
        let plaintext = match services.receipts.tokens.take_token(&receipt, &attached) {
            Some(token) => {
                let times = receipt.send.zip(receipt.times);
                Plaintext::Token(token, times.map(|(send, times)| token.mask_times(send.id, times)))
            }
            None => Plaintext::Receipt(receipt.to_content(services, attached.fence)),
        };
        transmitter.queue_transmission(services, transmission, plaintext);
    }
}
