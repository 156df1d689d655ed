//! Keeps the body of a copy that arrives under a superseded key, until its expiry or a later copy.
//!
//! The node rejects such a copy, and its sender seals it again. A restored sender may have lost it, and
//! the hub has now deleted the only other one. Whoever has stolen the old key can sign such a copy too.
//! So it affects no recorded message, stream or task, until its sender endorses it under the current key.
//! Otherwise it becomes an unverified dead letter.

use zoweave_protocol::content::{BodyHash, MessageBody, MessageContent};
use zoweave_protocol::delegation::DelegationChain;
use zoweave_protocol::file::count_file_parts;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{AgentId, EnvelopeHeader, Instant, Timestamp};
use zoweave_runtime::Store;
use zoweave_runtime::store::AdmissionError;

use super::arrival::add_file;
use super::arrival::build_link;
use super::backlog::{Backlog, build_unverified_account};
use super::dead_letters::{
    has_dead_letter, has_failed_without_body, may_be_lost, withdraw_dead_letter,
};
use super::send_comparison::{RecordedSend, SendRelation};
use super::sender_checks::is_blocked;
use super::tables::{
    AcceptedCopy, FINISHED, InboxKey, InboxMessage, SUPERSEDED_COPIES, SUPERSEDED_EXPIRY, State,
    StoredBody, SupersededKey, delete_body, read_body,
};
use crate::messaging::expiry::ExpiryIndex;
use crate::messaging::paged_scan::PagedScan;
use crate::messaging::services::Services;
use crate::messaging::usage::UsageMap;

/// Bounds the reads for one message id. A sender has one body for it per restore.
const MAX_COPIES_PER_ID: usize = 16;

pub(super) struct SupersededCopies {
    senders: UsageMap<AgentId>,
    expiry: ExpiryIndex<SupersededKey>,
}

impl SupersededCopies {
    pub fn load(backlog: &mut Backlog, store: &Store, now: Instant) -> Self {
        let (mut senders, mut scan) = (UsageMap::default(), PagedScan::new(..));
        while let Some(rows) = scan.read_page(store, &SUPERSEDED_COPIES) {
            rows.into_iter().for_each(|((key, _), _)| senders.add_message(key.sender, 0));
        }
        senders.keys().for_each(|sender| backlog.resealing_timers.restart_timer(*sender, now));
        let min_key = (InboxKey::first_of(AgentId::MIN), [0; _]);
        Self { senders, expiry: ExpiryIndex::load(store, &SUPERSEDED_EXPIRY, min_key) }
    }

    pub fn has_sender(&self, sender: AgentId) -> bool {
        self.senders.has_messages(&sender)
    }

    /// Stores a copy whose signature verifies. Fails if the disk has no space, and the copy may be the only one.
    pub fn add_copy(
        &mut self,
        backlog: &mut Backlog,
        services: &mut Services,
        header: &EnvelopeHeader,
        content: MessageContent,
    ) -> Result<(), AdmissionError> {
        let key = InboxKey::from(header);
        let (hash, copies) =
            (content.body.compute_hash(), list_superseded_copies(services.store(), key));
        if content.is_withdrawn
            || header.expires_at <= services.steady_time()
            || is_blocked(services, key, content.chain.as_ref())
            || is_recorded(backlog, services, header, &content)
            || copies.len() == MAX_COPIES_PER_ID
            || copies.iter().any(|((_, stored_hash), _)| *stored_hash == hash)
            || mutation::is_removed(Rule::SupersededCopyIsKept)
        {
            return Ok(());
        }
        let (mut message, size_bytes) =
            (build_row(services, header, &content), content.body.size_bytes());
        let account = build_unverified_account(header.sender_hub, header.sender);
        if let Err(error) = services.store().check_admission(&account, size_bytes.into()) {
            return if may_be_lost(services, key, &message) { Err(error) } else { Ok(()) };
        }
        let io = &mut services.context.io;
        // The node has not verified the copy's notice.
        let body = StoredBody { body: content.body, ..StoredBody::default() };
        message.body_number = backlog.store_body(&mut io.store, &body);
        io.store.charge_account(&account, size_bytes.into());
        io.store.put(&SUPERSEDED_COPIES, &(key, hash), &message);
        self.expiry.insert(
            &mut io.store,
            io.clock.convert_to_run_time(header.expires_at),
            (key, hash),
        );
        self.senders.add_message(key.sender, 0);
        // A dead letter gives access to a file that its message includes. No other is fetched.
        if body.body.payload.to_file().is_some_and(|file| count_file_parts(file.size_bytes) == 1) {
            add_file(services, key, message.body_number, &message.copy, &body);
        }
        backlog.resealing_timers.restart_timer(key.sender, services.now().monotonic);
        Ok(())
    }

    /// Returns the body with `hash` of a stored copy or of the unfinished message, and the chain that it came with.
    pub fn find_body(
        &self,
        backlog: &Backlog,
        store: &Store,
        key: InboxKey,
        hash: BodyHash,
    ) -> Option<(MessageBody, Option<DelegationChain>)> {
        let read =
            |message: InboxMessage| Some((read_body(store, &message)?.body, message.copy.chain));
        let copy = self
            .has_sender(key.sender)
            .then(|| store.get(&SUPERSEDED_COPIES, &(key, hash)))
            .flatten();
        copy.and_then(read).or_else(|| {
            read(backlog.get_unfinished(store, key)?)
                .filter(|(body, _)| body.compute_hash() == hash)
        })
    }

    /// Returns the stored copies that are the send of `content`, or have its body.
    pub fn list_replaced(
        &self,
        store: &Store,
        header: &EnvelopeHeader,
        content: &MessageContent,
    ) -> Vec<SupersededKey> {
        if !self.has_sender(header.sender) {
            return Vec::new();
        }
        let send_id = RecordedSend::new(content.send, header.expires_at).id;
        (list_superseded_copies(store, header.into()).into_iter())
            .filter(|((_, hash), copy)| {
                copy.send.id == send_id || *hash == content.body.compute_hash()
            })
            .map(|(key, _)| key)
            .collect()
    }

    /// Deletes a copy that one under the current key has replaced, with its dead letter.
    pub fn delete_replaced(&mut self, store: &mut Store, key: SupersededKey) {
        if let Some(message) = store.get(&SUPERSEDED_COPIES, &key) {
            withdraw_dead_letter(store, key.0, &message);
            self.delete_copy(store, key, &message);
        }
    }

    /// Deletes the copy of `key` with `body_number`, if there is one.
    pub fn delete_by_body(&mut self, store: &mut Store, key: InboxKey, body_number: u64) {
        for (key, message) in list_superseded_copies(store, key) {
            if message.body_number == body_number {
                self.delete_copy(store, key, &message);
            }
        }
    }

    pub fn prune_expired(&mut self, backlog: &mut Backlog, services: &mut Services) {
        for key in self.expiry.pop_due_by_run_time(services.context.io) {
            let Some(message) = services.store().get(&SUPERSEDED_COPIES, &key) else { continue };
            if message.copy.expires_at > services.steady_time() {
                let io = &mut services.context.io;
                self.expiry.insert(
                    &mut io.store,
                    io.clock.convert_to_run_time(message.copy.expires_at),
                    key,
                );
            } else {
                backlog.dead_letters.report_if_lost(services, key.0, &message);
                self.delete_copy(services.store_mut(), key, &message);
            }
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.expiry.next_timeout()
    }

    fn delete_copy(&mut self, store: &mut Store, key: SupersededKey, message: &InboxMessage) {
        let account = build_unverified_account(message.copy.sender_hub, key.0.sender);
        store.release_account(&account, message.copy.size_bytes.into());
        store.delete(&SUPERSEDED_COPIES, &key);
        self.senders.remove_message(key.0.sender, 0);
        if !has_dead_letter(store, key.0, message) {
            delete_body(store, message);
        }
    }
}

pub(super) fn list_superseded_copies(
    store: &Store,
    key: InboxKey,
) -> Vec<(SupersededKey, InboxMessage)> {
    store.scan_prefix(&SUPERSEDED_COPIES, &key, MAX_COPIES_PER_ID)
}

/// Whether this state of the node, or one that a restore has erased, has accepted the copy's send.
fn is_recorded(
    backlog: &Backlog,
    services: &Services,
    header: &EnvelopeHeader,
    content: &MessageContent,
) -> bool {
    let (key @ InboxKey { agent, sender, id }, store) = (header.into(), services.store());
    let records = [
        (store.get(&FINISHED, &key).filter(|_| !has_failed_without_body(store, key)))
            .map(|finished| (finished.send, finished.expires_at)),
        backlog.get_unfinished(store, key).map(|message| (message.send, message.copy.expires_at)),
    ];
    let claim = services.build_claim(agent, sender, id, header.expires_at);
    records.into_iter().flatten().any(|(send, expires_at)| {
        let relation = send.compare_copy(
            expires_at,
            content.send,
            header.expires_at,
            services.steady_time(),
            || false,
        );
        matches!(relation, SendRelation::Same | SendRelation::Repeated)
    }) || services.identity.has_lost_delivery(services.context, agent, claim)
}

fn build_row(
    services: &Services,
    header: &EnvelopeHeader,
    content: &MessageContent,
) -> InboxMessage {
    let copy = AcceptedCopy {
        sender_hub: header.sender_hub,
        sender_tip: header.sender_tip,
        notice_issued_at: Timestamp::default(),
        accepted_at: services.now().wall,
        expires_at: header.expires_at,
        queue: content.queue.clone(),
        chain: content.chain.clone(),
        task: content.task,
        size_bytes: content.body.size_bytes(),
    };
    let send = RecordedSend::new(content.send, header.expires_at);
    let message = InboxMessage::new(0, send, copy, build_link(header, content));
    InboxMessage { state: State::Stranded { is_reported: false }, ..message }
}
