//! Stores each withdrawal until a hub accepts it, and transmits it again after each attach.

use std::collections::VecDeque;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::content::MessageContent;
use zoweave_protocol::{AgentId, EnvelopeKey, MessageId};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::{Store, Table};

use super::Outbox;
use super::tables::{OutboxKey, PendingMessage};
use super::transmit::build_content;
use crate::messaging::paged_scan::PagedScan;
use crate::messaging::services::Services;
use crate::messaging::transport::Transmitter;
use crate::table_ids;

/// A row is deleted with its message's outcome at the latest, so it never withdraws a later send.
const WITHDRAWALS: Table<OutboxKey, (PendingMessage, MessageContent)> =
    Table::new(table_ids::OUTBOX_WITHDRAWALS);
const WITHDRAWAL: Job = Job("outbox withdrawal");

#[derive(Default)]
pub(super) struct Withdrawals {
    untransmitted: HashMap<AgentId, VecDeque<MessageId>>,
    /// The unanswered withdrawals that were transmitted since their agent's latest attach.
    transmitted: HashMap<OutboxKey, EnvelopeKey>,
    /// For this step, whether the latest answer to any copy of such a message was `Accepted`.
    answers: HashMap<OutboxKey, bool>,
}

impl Withdrawals {
    pub fn schedule_stored(&mut self, store: &Store, agent: AgentId) {
        self.untransmitted.swap_remove(&agent);
        let mut scan = PagedScan::new((agent, MessageId::MIN)..=(agent, MessageId::MAX));
        while let Some(rows) = scan.read_page(store, &WITHDRAWALS) {
            for (key, _) in rows {
                self.transmitted.swap_remove(&key);
                self.untransmitted.entry(agent).or_default().push_back(key.1);
            }
        }
    }

    pub fn remove_agent(&mut self, agent: AgentId) {
        self.untransmitted.swap_remove(&agent);
    }

    pub fn record_answer(&mut self, key: OutboxKey, is_accepted: bool) {
        if self.transmitted.contains_key(&key) {
            self.answers.insert(key, is_accepted);
        }
    }
}

impl Outbox {
    /// Must precede the removal of `message` from its stream.
    pub(super) fn withdraw_copies(
        &mut self,
        services: &mut Services,
        key @ (agent, id): OutboxKey,
        message: &PendingMessage,
    ) {
        let (Some(stream), Some(_)) = (
            self.streams.get_mut(&message.build_stream_key(agent)),
            message.recipient_sequence_number,
        ) else {
            return;
        };
        stream.resend_successor(services.store(), key, message);
        let content =
            MessageContent { is_withdrawn: true, ..build_content(services, stream, key, message) };
        services.store_mut().put(&WITHDRAWALS, &key, &(message.clone(), content));
        self.withdrawals.transmitted.swap_remove(&key);
        self.withdrawals.untransmitted.entry(agent).or_default().push_back(id);
    }

    pub(super) fn flush_withdrawals(
        &mut self,
        services: &mut Services,
        transmitter: &mut Transmitter,
    ) {
        for (key, is_accepted) in std::mem::take(&mut self.withdrawals.answers) {
            // The answer may be that of an earlier copy, and a detach discards a waiting withdrawal.
            if services.is_attached(key.0)
                && self
                    .withdrawals
                    .transmitted
                    .get(&key)
                    .is_some_and(|key| !transmitter.is_unanswered(*key))
            {
                self.withdrawals.transmitted.swap_remove(&key);
                if is_accepted {
                    delete_withdrawal(services.store_mut(), key);
                }
            }
        }
        let mut untransmitted = std::mem::take(&mut self.withdrawals.untransmitted);
        untransmitted.retain(|&agent, ids| {
            while let Some(&id) = ids.front()
                && self.try_transmit_withdrawal(services, transmitter, (agent, id))
            {
                ids.pop_front();
            }
            !ids.is_empty() && services.is_attached(agent)
        });
        self.withdrawals.untransmitted = untransmitted;
    }

    /// Returns false if the withdrawal must wait for a later step.
    fn try_transmit_withdrawal(
        &mut self,
        services: &mut Services,
        transmitter: &mut Transmitter,
        key @ (agent, _): OutboxKey,
    ) -> bool {
        let Some(link) = services.get_active_link(agent) else { return false };
        if !services.context.io.budget.try_charge(WITHDRAWAL, Cost::of_rows(2)) {
            return false;
        }
        let Some((message, content)) = services.store().get(&WITHDRAWALS, &key) else {
            return true;
        };
        // A recovery has ended every task, and a lost state may have reused an expired key.
        let is_obsolete = content.sender_fence != services.get_fence(agent)
            && (message.task.is_some() || message.expiry().has_passed_at(services.expiry_time()));
        let peer = services.pins.get_peer(services.context, message.recipient);
        let Some(peer) = peer.filter(|_| !is_obsolete) else { return true };
        let envelope_key = message.build_envelope_key(key);
        let lane = transmitter.select_lane(link, envelope_key, message.size_bytes);
        let has_capacity = transmitter.has_capacity((link, lane));
        if has_capacity {
            self.transmit_withdrawal(services, transmitter, key, (&message, content), peer, lane);
            self.withdrawals.transmitted.insert(key, envelope_key);
        }
        has_capacity
    }
}

pub(super) fn delete_withdrawal(store: &mut Store, key: OutboxKey) {
    if store.contains(&WITHDRAWALS, &key) {
        store.delete(&WITHDRAWALS, &key);
    }
}
