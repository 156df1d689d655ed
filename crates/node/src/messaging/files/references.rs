//! Connects messages to their files. A file is kept while the body of a message refers to it.

use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::file::compute_part_length;
use zoweave_protocol::{
    AgentId, EnvelopeHeader, FailureReason, FileDigest, FileInfo, HubId, MessageId, Payload,
    PayloadFormat,
};
use zoweave_runtime::Store;
use zoweave_runtime::store::StoreError;

use super::admission::check_size;
use super::tables::{BodyKey, FILES, FileKey, FileState, PARTS, REFERENCES, Reference, StoredPart};
use super::{Entry, Files, build_range};
use crate::Context;

/// Whether a received message may be offered, as far as its file is concerned.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum FileProgress {
    /// Also for a message without a file.
    Complete,
    Incomplete,
    /// The sender has lost or finished its messages with the file, as of this key.
    Missing {
        sender_sequence_number: u32,
    },
    Failed(FailureReason),
}

impl FileProgress {
    pub fn is_pending(self) -> bool {
        matches!(self, Self::Incomplete | Self::Missing { .. })
    }
}

impl Files {
    /// Returns the stored file that a new message's `payload` names. A file of one part is added to
    /// the payload, so that it needs no further envelope.
    pub fn prepare_payload(
        &mut self,
        context: &mut Context,
        agent: AgentId,
        payload: &mut Payload,
    ) -> Result<Option<FileKey>, ApiError> {
        let Some(file @ FileInfo { sha256, size_bytes, .. }) = payload.to_file() else {
            return Ok(None);
        };
        let copy = self.find_complete_copy(agent, sha256);
        let Some((key, entry)) = copy.filter(|(key, _)| key.size_bytes == size_bytes) else {
            let message = format!(
                "the agent has no complete file with sha256 {sha256} and size_bytes {size_bytes}; upload it first"
            );
            return Err(ApiError::new(ErrorCode::NeedsUpload, message));
        };
        if key.count_parts() == 1 {
            let part = context.io.store.get_deferred(&PARTS, &(entry.row.id, 0));
            match part.map(|part| part.load()).transpose() {
                Ok(Some(StoredPart(bytes))) => payload.bytes = file.encode_with_content(&bytes),
                // Pending messages have their own copies of this content.
                Err(StoreError::Corrupt { .. }) => {
                    self.fail_file(context, key, FailureReason::PayloadDamaged);
                    return self.prepare_payload(context, agent, payload);
                }
                Ok(None) | Err(_) => {
                    let message = format!("the node cannot read the file with sha256 {sha256}");
                    return Err(ApiError::new(ErrorCode::Unavailable, message));
                }
            }
        }
        Ok(Some(key))
    }

    /// Takes the result of [`Self::prepare_payload`], once its message is stored at `position`.
    pub fn add_sent_message(&mut self, context: &mut Context, position: u64, reference: Reference) {
        self.add_reference(&mut context.io.store, BodyKey::Outbox { position }, reference);
        self.retain_after_send(context, reference.file);
    }

    /// Call it whenever the inbox writes the body `body_number`, whatever its `payload` is.
    pub fn add_received_message(
        &mut self,
        context: &mut Context,
        body_number: u64,
        (agent, peer, message_id): (AgentId, AgentId, MessageId),
        hub: HubId,
        payload: &Payload,
    ) {
        let body = BodyKey::Inbox { body_number };
        let file = Some(&payload.bytes)
            .filter(|_| payload.format == PayloadFormat::File)
            .and_then(FileInfo::decode_with_content);
        let reference = file.as_ref().map(|&(FileInfo { sha256, size_bytes, .. }, _)| Reference {
            file: FileKey { agent, sha256, size_bytes, origin: peer },
            peer,
            message_id,
        });
        if self.references.get(&body) == reference.as_ref() {
            return;
        }
        self.changed_messages.extend(self.references.get(&body));
        self.remove_reference(context, body);
        let Some((reference, (_, content))) = reference.zip(file) else { return };
        let key = reference.file;
        let is_new = self.create_file(context, key, Some(hub));
        self.add_reference(&mut context.io.store, body, reference);
        let entry = self.entries.get_mut(&key).expect("the file exists");
        entry.row.unread_count += 1;
        context.io.store.put(&FILES, &key, &entry.row);
        if entry.row.state != FileState::AwaitingSpace {
            return;
        }
        // The inbox has admitted these bytes already.
        if key.count_parts() == 1
            && compute_part_length(key.size_bytes, 0) == Some(content.len())
            && check_size(context, key.size_bytes).is_ok()
        {
            self.store_only_part(context, key, content);
        } else if is_new {
            self.admission.add_waiting_file(key);
        }
    }

    /// A sender repeats its messages after the faults that also lose requests and parts.
    pub fn handle_copy(
        &mut self,
        context: &mut Context,
        header: &EnvelopeHeader,
        payload: &Payload,
    ) {
        if let Some(FileInfo { sha256, size_bytes, .. }) = payload.to_file() {
            let (agent, origin) = (header.recipient, header.sender);
            let key = FileKey { agent, sha256, size_bytes, origin };
            self.interrupted_files.insert(key);
            if let Some(Entry { row, .. }) = self.entries.get(&key)
                && let (FileState::Missing { .. }, hub) = (&row.state, row.hub)
            {
                self.create_file(context, key, hub);
                self.admission.add_waiting_file(key);
            }
        }
    }

    pub fn get_progress(&self, body_number: u64) -> FileProgress {
        let reference = self.references.get(&BodyKey::Inbox { body_number });
        match reference.map(|reference| &self.entries[&reference.file].row.state) {
            None | Some(FileState::Complete) => FileProgress::Complete,
            Some(FileState::Failed(reason)) => FileProgress::Failed(*reason),
            Some(&FileState::Missing { sender_sequence_number }) => {
                FileProgress::Missing { sender_sequence_number }
            }
            Some(FileState::AwaitingSpace | FileState::Partial { .. }) => FileProgress::Incomplete,
        }
    }

    pub fn has_inbox_file(&self, body_number: u64) -> bool {
        self.references.contains_key(&BodyKey::Inbox { body_number })
    }

    /// Whether `payload` names a file that the body `body_number` does not have, or not completely.
    pub fn lacks_file(&self, body_number: u64, payload: &Payload) -> bool {
        payload.to_file().is_some()
            && !(self.has_inbox_file(body_number)
                && self.get_progress(body_number) == FileProgress::Complete)
    }

    /// Lets the inbox check again the agent's messages whose files are incomplete, or all agents'.
    pub fn recheck_messages(&mut self, agent: Option<AgentId>) {
        let (first, last) = (agent.unwrap_or(AgentId::MIN), agent.unwrap_or(AgentId::MAX));
        for (_, entry) in
            self.entries.range(build_range(first..=last, FileDigest::MIN..=FileDigest::MAX))
        {
            if entry.row.state != FileState::Complete {
                self.changed_messages
                    .extend(entry.iter_inbox_bodies().map(|body| self.references[body]));
            }
        }
    }

    /// Returns the received messages whose [`FileProgress`] has changed since the previous call.
    pub fn take_changed_messages(&mut self) -> Vec<Reference> {
        std::mem::take(&mut self.changed_messages)
    }

    /// Its sender serves no parts after a message's outcome. A dead letter or a transcript keeps a
    /// complete file.
    pub fn handle_inbox_outcome(&mut self, context: &mut Context, body_number: u64) {
        let body = BodyKey::Inbox { body_number };
        if self.get_progress(body_number) != FileProgress::Complete {
            self.count_read(&mut context.io.store, self.references[&body].file);
            self.remove_reference(context, body);
        } else if self.references.contains_key(&body) {
            self.retention.finished_bodies.push(body);
        }
    }

    /// The message has its outcome, and is no dead letter.
    pub fn mark_settled(&mut self, store: &mut Store, body_number: u64) {
        let body = BodyKey::Inbox { body_number };
        if let Some(reference) = self.references.get(&body) {
            store.put(&REFERENCES, &body, &(*reference, true));
            self.retention.settled_bodies.insert(body);
        }
    }

    pub fn remove_reference(&mut self, context: &mut Context, body: BodyKey) {
        let Some(Reference { file: key, peer, .. }) = self.references.remove(&body) else { return };
        context.io.store.delete(&REFERENCES, &body);
        self.retention.settled_bodies.swap_remove(&body);
        let entry = self.entries.get_mut(&key).expect("a reference keeps its file");
        entry.bodies.remove(&(peer, body));
        if !entry.is_sent_to(peer) {
            entry.sent_bytes.remove(&peer);
        }
        if matches!(body, BodyKey::Inbox { .. }) {
            self.retain_if_unread(context, key);
        }
        self.retention.schedule_check(key);
    }

    /// Says how far the recipient has fetched the file of the message at `position`, until it has all.
    pub fn describe_transfer(&self, position: u64) -> Option<String> {
        let Reference { file, peer, .. } = self.references.get(&BodyKey::Outbox { position })?;
        let sent_bytes = self.entries[file].sent_bytes.get(peer).copied().unwrap_or(0);
        (1..file.size_bytes)
            .contains(&sent_bytes)
            .then(|| "the recipient's node to fetch the rest of its file".into())
    }

    /// Returns the file that `agent` has a pending message with for `recipient`.
    pub(super) fn find_sent_file(
        &self,
        agent: AgentId,
        sha256: FileDigest,
        recipient: AgentId,
    ) -> Option<FileKey> {
        let mut copies = self.iter_copies(agent, sha256);
        copies.find_map(|(key, entry)| entry.is_sent_to(recipient).then_some(key))
    }

    pub(super) fn index_reference(&mut self, body: BodyKey, reference: Reference) {
        if let Some(entry) = self.entries.get_mut(&reference.file) {
            entry.bodies.insert((reference.peer, body));
            self.references.insert(body, reference);
        }
    }

    fn add_reference(&mut self, store: &mut Store, body: BodyKey, reference: Reference) {
        store.put(&REFERENCES, &body, &(reference, false));
        self.index_reference(body, reference);
    }
}

impl Entry {
    pub(super) fn iter_inbox_bodies(&self) -> impl Iterator<Item = &BodyKey> {
        self.bodies
            .iter()
            .map(|(_, body)| body)
            .filter(|body| matches!(body, BodyKey::Inbox { .. }))
    }

    pub(super) fn is_sent_to(&self, recipient: AgentId) -> bool {
        let [first, last] = [0, u64::MAX].map(|position| (recipient, BodyKey::Outbox { position }));
        self.row.state == FileState::Complete && self.bodies.range(first..=last).next().is_some()
    }
}
