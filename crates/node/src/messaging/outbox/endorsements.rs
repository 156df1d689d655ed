//! Continues the messages that a restore has erased, from their imported send records.
//!
//! Each becomes a pending message without a body. Its copies are **endorsements**: they name the body by its
//! hash, and the recipient takes it from the copy under the superseded key.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_client::types::{EventData, MessageKey, Outcome};
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::content::{BodyHash, MessageBody};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::send_identity::SendIdentity;
use zoweave_protocol::send_records::{RecordPage, SealedPage, SendRecord};
use zoweave_protocol::{AgentId, Failure, FailureReason, Instant, Name, RotationReason, Timestamp};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::{Store, Table};

use super::Outbox;
use super::expiration::{MessageRecord, delete_outcome};
use super::logged_facts::find_imported_failure;
use super::send_records::reserve_page_number;
use super::stream::StreamKey;
use super::tables::{BODIES, FINISHED, OutboxKey, PENDING, PendingMessage};
use crate::messaging::paged_scan::PagedScan;
use crate::messaging::services::Services;
use crate::table_ids;

const ADOPTION: Job = Job("outbox adoption");
/// How long a stream waits for a missing body, which a hub that is down may hold.
const MISSING_BODY_TIMEOUT: Duration = Duration::from_secs(60);

/// By [`PendingMessage::position`].
const LOST_BODIES: Table<u64, LostBody> = Table::new(table_ids::OUTBOX_LOST_BODIES);
/// The fence of each agent's latest recovery from a clone, which may have written any earlier record.
const CLONE_FENCES: Table<AgentId, u32> = Table::new(table_ids::OUTBOX_CLONE_FENCES);
/// The agents for which a query got `sender_restored` before they had adopted their pages.
const REPORTED_LOSSES: Table<Name, ()> = Table::new(table_ids::OUTBOX_REPORTED_LOSSES);

#[derive(Default)]
pub(super) struct Endorsements {
    /// The rows of [`REPORTED_LOSSES`].
    reported_losses: HashSet<Name>,
    /// The rows of [`LOST_BODIES`].
    lost_bodies: HashMap<u64, LostBody>,
    /// The agents that have imported pages, each with the lowest number that its next one can have.
    adopting_agents: HashMap<AgentId, u64>,
    /// When each stream's wait for missing bodies ends. One wait covers all its messages.
    search_deadlines: HashMap<StreamKey, Instant>,
    /// The results of [`Self::may_endorse`], by agent and by the sequence numbers of the record and the tip.
    checked_records: HashMap<(AgentId, u32, u32), bool>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct LostBody {
    hash: BodyHash,
    /// Of the sender's tip in the record.
    sequence_number: u32,
    /// A query may have got `sender_restored`. That outcome is final, although the message is still endorsed.
    is_reported_lost: bool,
    #[serde(skip)]
    search: BodySearch,
}

/// An endorsement can overtake its body, so one answer does not show that the body is gone.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum BodySearch {
    #[default]
    NotStarted,
    /// The recipient lacked it before [`MISSING_BODY_TIMEOUT`] had passed.
    Waiting,
    MissingAtRecipient,
    /// A later probe has found no copy at the hubs either.
    MissingAtHubs,
}

impl Endorsements {
    pub fn load(store: &Store) -> Self {
        let (mut endorsements, mut scan) = (Self::default(), PagedScan::new(..));
        while let Some(rows) = scan.read_page(store, &LOST_BODIES) {
            endorsements.lost_bodies.extend(rows);
        }
        let rows = store.scan(&REPORTED_LOSSES, .., usize::MAX);
        endorsements.reported_losses.extend(rows.into_iter().map(|(name, ())| name));
        endorsements
    }

    pub fn record_reported_loss(&mut self, store: &mut Store, name: &Name) {
        if self.reported_losses.insert(name.clone()) {
            store.put(&REPORTED_LOSSES, name, &());
        }
    }

    /// Returns the key of `agent` in [`REPORTED_LOSSES`], if it has a row.
    fn find_reported_loss(&self, services: &Services, agent: AgentId) -> Option<Name> {
        let name = services.identity.get_agent(agent)?.name();
        self.reported_losses.contains(name).then(|| name.clone())
    }

    fn finish_adoption(&mut self, services: &mut Services, agent: AgentId) {
        self.adopting_agents.swap_remove(&agent);
        if let Some(name) = self.find_reported_loss(services, agent) {
            self.reported_losses.swap_remove(&name);
            services.store_mut().delete(&REPORTED_LOSSES, &name);
        }
    }

    pub fn has_lost_bodies(&self) -> bool {
        !self.lost_bodies.is_empty()
    }

    pub fn is_reported_lost(&self, message: &PendingMessage) -> bool {
        self.lost_bodies.get(&message.position).is_some_and(|body| body.is_reported_lost)
    }

    /// Returns `None` if the outbox has the body.
    pub fn get_body_hash(&self, message: &PendingMessage) -> Option<BodyHash> {
        self.lost_bodies.get(&message.position).map(|body| body.hash)
    }

    /// Whether the agent's streams may still lack messages, which its new ones must follow.
    pub fn is_adopting(&self, agent: AgentId) -> bool {
        self.adopting_agents.contains_key(&agent)
    }

    /// Whether the recipient has rejected an endorsement of `message` for lack of its body.
    pub fn is_body_missing(&self, message: &PendingMessage) -> bool {
        self.lost_bodies
            .get(&message.position)
            .is_some_and(|body| body.search != BodySearch::NotStarted)
    }

    pub fn record_missing_copy(&mut self, message: &PendingMessage) {
        if let Some(body) = self.lost_bodies.get_mut(&message.position)
            && body.search == BodySearch::MissingAtRecipient
        {
            body.search = BodySearch::MissingAtHubs;
        }
    }

    pub fn remove_message(&mut self, store: &mut Store, message: &PendingMessage) {
        if self.lost_bodies.swap_remove(&message.position).is_some() {
            store.delete(&LOST_BODIES, &message.position);
            if self.lost_bodies.is_empty() {
                (self.lost_bodies, self.search_deadlines, self.checked_records) =
                    Default::default();
            }
        }
    }

    /// Whether `message` has no body, and a clone or an emergency rotation has followed its record.
    pub fn is_revoked(
        &mut self,
        services: &Services,
        agent: AgentId,
        message: &PendingMessage,
    ) -> bool {
        let sequence_number =
            self.lost_bodies.get(&message.position).map(|body| body.sequence_number);
        sequence_number.is_some_and(|number| !self.may_endorse(services, agent, number))
    }

    /// A thief of a node's `secrets/` can write records. Its owner then rotates in an emergency.
    fn may_endorse(&mut self, services: &Services, agent: AgentId, sequence_number: u32) -> bool {
        let Some(tip) = services.identity.get_agent(agent).map(|agent| agent.tip()) else {
            return false;
        };
        let is_routine = |number| {
            let event = services.identity.read_log(services.store(), agent, number, 1).pop();
            let statement = event.and_then(|event| event.verify_statement());
            statement.is_some_and(|statement| statement.reason != RotationReason::Emergency)
                || mutation::is_removed(Rule::EmergencyEndsEndorsing)
        };
        *self.checked_records.entry((agent, sequence_number, tip.sequence_number)).or_insert_with(
            || {
                let first_valid_number = services.store().get(&CLONE_FENCES, &agent).unwrap_or(0);
                (first_valid_number..tip.sequence_number).contains(&sequence_number)
                    && (sequence_number + 1..=tip.sequence_number).all(is_routine)
            },
        )
    }
}

impl Outbox {
    pub fn record_clone_recovery(&mut self, services: &mut Services, agent: AgentId) {
        let fence = services.get_fence(agent);
        services.store_mut().put(&CLONE_FENCES, &agent, &fence);
    }

    /// Follows each attach.
    pub fn begin_adoption(&mut self, services: &mut Services, agent: AgentId) {
        if services.identity.has_imported_page(services.store(), agent) {
            self.endorsements.adopting_agents.insert(agent, 0);
            self.endorsements.search_deadlines.retain(|key, _| key.agent != agent);
        } else if !self.endorsements.is_adopting(agent) {
            self.endorsements.finish_adoption(services, agent);
        }
    }

    /// It waits until the agent is active, since only the access list shows the generation of the records' key.
    pub(super) fn adopt_imported_pages(&mut self, services: &mut Services) {
        let agents = self.endorsements.adopting_agents.keys().copied();
        for agent in Vec::from_iter(agents.filter(|agent| services.is_active(*agent))) {
            while let Some(first_number) = self.endorsements.adopting_agents.get_mut(&agent) {
                let io = &mut *services.context.io;
                if !io.budget.try_charge(ADOPTION, Cost::of_rows(2)) {
                    return;
                }
                if let Some(page) =
                    services.identity.take_imported_page(&mut io.store, agent, *first_number)
                {
                    *first_number = page.number;
                    self.adopt_page(services, agent, &page);
                } else {
                    self.endorsements.finish_adoption(services, agent);
                    self.resend_from_agent(agent);
                }
            }
        }
    }

    fn adopt_page(&mut self, services: &mut Services, agent: AgentId, sealed: &SealedPage) {
        let (store, sequence_number) = (&services.context.io.store, sealed.sender_sequence_number);
        let page_key = services.identity.keys.find_page_key(store, agent, sequence_number);
        let Some(page) = page_key.and_then(|key| key.open_page(sealed)) else {
            tracing::debug!(%agent, sealed.number, "a page of send records has another key");
            return services.identity.delete_page(services.context, agent, sealed.number);
        };
        services.context.io.budget.charge(ADOPTION, Cost::of_rows(6 * page.records.len()));
        let may_endorse = self.endorsements.may_endorse(services, agent, sequence_number);
        // A thief's page could use up the numbers.
        if may_endorse {
            reserve_page_number(services.store_mut(), sealed.number);
        }
        for record in &page.records {
            if record.send.compute_expiry() <= services.steady_time() {
                continue;
            }
            if !self.try_release_id(services, agent, record) {
                if may_endorse {
                    self.reorder_repetition(services.store_mut(), agent, record);
                }
            } else if may_endorse {
                self.adopt_record(services, (agent, sequence_number), &page, record);
            } else if let Some(name) = services.get_agent_name(agent) {
                let key = MessageKey { agent: name, id: record.id, send_id: Some(record.send.id) };
                services.context.publish(EventData::Outcome(Outcome::sender_restored(key)));
            }
        }
        let last_order =
            page.records.last().and_then(|record| record.send.order).filter(|_| may_endorse);
        let stream_key = StreamKey { agent, recipient: page.recipient, queue: page.queue };
        match self.streams.get_mut(&stream_key).zip(last_order) {
            Some((stream, order)) => {
                stream.records.add_imported_page(sealed.number, order.timestamp)
            }
            None => services.identity.delete_page(services.context, agent, sealed.number),
        }
    }

    /// Returns false if the outbox has the send of `record`, or one with its id that had not expired before it.
    fn try_release_id(
        &mut self,
        services: &mut Services,
        agent: AgentId,
        record: &SendRecord,
    ) -> bool {
        match self.resolve_message(services, (agent, record.id)) {
            None => true,
            Some(MessageRecord::Finished(earlier))
                if earlier.expires_at <= record.send.accepted_at =>
            {
                self.release_id(services, (agent, record.id), &earlier);
                true
            }
            Some(_) => false,
        }
    }

    /// Gives the timestamp of `record` to a message that has repeated its call during the recovery. The
    /// lost messages that followed it would otherwise precede it.
    fn reorder_repetition(&mut self, store: &mut Store, agent: AgentId, record: &SendRecord) {
        let key = (agent, record.id);
        if let Some(message) = store.get(&PENDING, &key)
            && message.recipient_sequence_number.is_none()
            && let Some(send) = message.send
            && (send.id != record.send.id && send.digest == record.send.digest)
            && let Some(stream) = self.streams.get_mut(&message.build_stream_key(agent))
        {
            stream.remove(store, key, &message);
            let send = Some(SendIdentity { order: record.send.order, ..send });
            let message = stream.insert(store, key, PendingMessage { send, ..message });
            self.last_timestamp = self.last_timestamp.max(message.get_timestamp());
        }
    }

    fn adopt_record(
        &mut self,
        services: &mut Services,
        (agent, sequence_number): (AgentId, u32),
        page: &RecordPage,
        record: &SendRecord,
    ) {
        let (SendRecord { id, send, .. }, now) = (*record, services.expiry_time());
        let (key, expires_at) = ((agent, id), send.compute_expiry());
        let lifetime = expires_at.duration_since(now.wall.max(send.accepted_at));
        let message = PendingMessage {
            position: self.next_position,
            recipient: page.recipient,
            hub_hint: page.hub_hint,
            queue: page.queue.clone(),
            expires_at,
            size_bytes: 0,
            fingerprint: 0,
            previous: None,
            next: None,
            min_recipient_sequence_number: record.recipient_sequence_number,
            recipient_sequence_number: Some(record.recipient_sequence_number),
            is_retry: false,
            task: None,
            created_at: Some(send.accepted_at),
            is_expiry_lowered: record.is_expiry_lowered,
            run_time_expiry: now.run_time + lifetime,
            sender_fence: send.sender_fence,
            token_digest: None,
            send: Some(send),
            is_expiry_unverified: false,
            successor_chain: Default::default(),
            change_marker_expiry: Timestamp::default(),
        };
        let body = LostBody {
            hash: record.body_hash,
            sequence_number,
            is_reported_lost: self.endorsements.find_reported_loss(services, agent).is_some(),
            search: BodySearch::NotStarted,
        };
        self.next_position += 1;
        self.last_timestamp = self.last_timestamp.max(message.get_timestamp());
        let (stream_key, store) = (message.build_stream_key(agent), services.store_mut());
        store.put(&LOST_BODIES, &message.position, &body);
        self.endorsements.lost_bodies.insert(message.position, body);
        self.accounts.add_message(message.recipient, 0);
        self.congestion.add_message(&stream_key.to_queue_key());
        self.expiry.insert_urgent(store, message.deadline().wall, key);
        let message = self.streams.get_or_create(&stream_key).insert(store, key, message);
        if let Some(failure) = find_imported_failure(services, key, &message) {
            self.finish_message(services, key, &message, Err(failure));
        }
    }

    /// Stores the `body` of a repeated call, if the pending `message` has lost exactly that one.
    pub(super) fn supply_body(
        &mut self,
        services: &mut Services,
        key: OutboxKey,
        mut message: PendingMessage,
        body: &MessageBody,
    ) {
        let (stream_key, size_bytes) = (message.build_stream_key(key.0), body.size_bytes());
        let Some(stream) = self.streams.get_mut(&stream_key) else { return };
        if self.endorsements.get_body_hash(&message).is_none_or(|hash| hash != body.compute_hash())
            || body.payload.to_file().is_some()
            || services.store().is_disk_nearly_full()
        {
            return;
        }
        stream.usage.remove_message(0);
        stream.usage.add_message(size_bytes);
        self.accounts.remove_message(message.recipient, 0);
        self.accounts.add_message(message.recipient, size_bytes);
        message.size_bytes = size_bytes;
        let store = services.store_mut();
        store.put(&BODIES, &message.position, body);
        store.put(&PENDING, &key, &message);
        self.endorsements.remove_message(store, &message);
        if stream.has_passed(&message) {
            stream.resend_message(key.1);
            self.streams.schedule(&stream_key);
        }
    }

    /// Handles the recipient's answer that it lacks the body of an endorsement.
    pub(super) fn handle_missing_body(
        &mut self,
        services: &mut Services,
        key: OutboxKey,
        message: &PendingMessage,
    ) {
        let stream_key = message.build_stream_key(key.0);
        // Otherwise a repeated call has supplied the body, and has caused a copy.
        let Some(body) = self.endorsements.lost_bodies.get_mut(&message.position) else { return };
        let now = services.now().monotonic;
        let deadlines = &mut self.endorsements.search_deadlines;
        if now < *deadlines.entry(stream_key.clone()).or_insert(now + MISSING_BODY_TIMEOUT)
            && !mutation::is_removed(Rule::MissingBodyIsProbed)
        {
            body.search = BodySearch::Waiting;
            if let Some(stream) = self.streams.get_mut(&stream_key)
                && stream.has_passed(message)
            {
                stream.resend_message(key.1);
                self.delay_stream(services, stream_key);
            }
            return;
        }
        if body.search == BodySearch::MissingAtHubs
            || mutation::is_removed(Rule::MissingBodyIsProbed)
        {
            self.record_progress(services.now().monotonic, &stream_key);
            self.discard_lost_message(services, key, message);
        } else if let Some(stream) = self.streams.get_mut(&stream_key) {
            body.search = BodySearch::MissingAtRecipient;
            stream.request_body_probe(key.1);
        }
        self.streams.schedule(&stream_key);
    }

    /// Fails a message without a body, and keeps no outcome. A query then gets the same one, and a retry sends the message again.
    pub(super) fn discard_lost_message(
        &mut self,
        services: &mut Services,
        key: OutboxKey,
        message: &PendingMessage,
    ) {
        if let Some(stream) = self.streams.get_mut(&message.build_stream_key(key.0)) {
            stream.resend_successor(services.store(), key, message);
        }
        let failure =
            Failure { reason: FailureReason::SenderRestored, may_have_been_processed: true };
        self.finish_message(services, key, message, Err(failure));
        let finished = services.store().get(&FINISHED, &key);
        if let Some(finished) = finished.filter(|finished| finished.result == Err(failure)) {
            delete_outcome(services.store_mut(), key, &finished);
        }
    }
}
