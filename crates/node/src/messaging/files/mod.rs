//! Files of any size. `docs/protocol/files.md` states the rules.
//!
//! A file travels as an ordinary message that names its digest, so that message alone has the order,
//! the key checks and the outcome. The recipient's node fetches the content in parts, and offers the
//! message once it has verified the digest. Parts are rows of the store.
//!
//! ```text
//! upload ──▶ assembly ──▶ serving ──▶ hubs ──▶ assembly ──▶ download
//!                            ▲────────  hubs ◀── fetching
//! ```
//!
//! [`Files`] has the stored files and the messages that refer to them. [`FileTransfers`] has what is
//! in transit, none of which is durable.

mod admission;
mod assembly;
mod commands;
mod fetching;
mod inspection;
mod references;
mod retention;
mod serving;
mod tables;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use zoweave_protocol::codec::{self, DecodeError};
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::file_transfer::{FILE_QUEUE_TAG, FileRequest, FileResponse};
use zoweave_protocol::{
    AgentId, EnvelopeHeader, EnvelopeKey, EnvelopeKind, FileDigest, HubId, Instant, MessageId,
};
use zoweave_runtime::store::StoreError;
use zoweave_runtime::{RequestId, Store};

use self::admission::Admission;
use self::assembly::{Assembly, Pause};
use self::commands::FileCommands;
use self::fetching::Fetching;
pub use self::inspection::{count_file_rows, read_files};
pub(super) use self::references::FileProgress;
use self::retention::Retention;
use self::serving::Serving;
pub(super) use self::tables::{BodyKey, Reference, StoredPart};
use self::tables::{FILES, FileKey, FileState, REFERENCES, StoredFile};
use super::outbox::OutboxKey;
use super::services::Services;
use super::transport::{Transmission, Transmitter};
use crate::Context;
use crate::command::FilesCommand;
use crate::pins::Resolution;

/// A recipient repeats its request sooner, so hubs need not keep an envelope any longer.
const ENVELOPE_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Files {
    entries: BTreeMap<FileKey, Entry>,
    references: BTreeMap<BodyKey, Reference>,
    admission: Admission,
    assemblies: HashMap<FileKey, Assembly>,
    assembly_pause: Option<Pause>,
    retention: Retention,
    /// The envelopes of this step.
    arrivals: Vec<(EnvelopeHeader, Arrival)>,
    /// The files whose state or stored parts have changed since [`FileTransfers::flush`].
    changed_files: HashSet<FileKey>,
    /// The files whose requests or parts may have been lost since then.
    interrupted_files: HashSet<FileKey>,
    /// The received messages whose [`FileProgress`] has changed, for the inbox.
    changed_messages: Vec<Reference>,
}

enum Arrival {
    Request(FileRequest),
    Response(FileResponse),
}

struct Entry {
    row: StoredFile,
    /// With each message's peer.
    bodies: BTreeSet<(AgentId, BodyKey)>,
    /// By index, the reads of whole parts that no complete download includes yet.
    read_counts: BTreeMap<u64, u64>,
    /// By recipient of a pending message, the end of the part that was transmitted last.
    sent_bytes: BTreeMap<AgentId, u64>,
}

/// The uploads, downloads and transfers in progress.
#[derive(Default)]
pub(super) struct FileTransfers {
    commands: FileCommands,
    fetching: Fetching,
    serving: Serving,
}

impl Files {
    pub fn load(store: &Store) -> Self {
        let mut files = Self { retention: Retention::load(store), ..Self::default() };
        for (key, row) in store.scan(&FILES, .., usize::MAX) {
            files.admission.add_loaded_file(key, &row);
            files.retention.schedule_check(key);
            files.changed_files.insert(key);
            files.entries.insert(
                key,
                Entry {
                    row,
                    bodies: BTreeSet::new(),
                    read_counts: BTreeMap::new(),
                    sent_bytes: BTreeMap::new(),
                },
            );
        }
        for (body, (reference, is_settled)) in store.scan(&REFERENCES, .., usize::MAX) {
            files.index_reference(body, reference);
            files.retention.settled_bodies.extend(is_settled.then_some(body));
            // Body numbers follow the order of arrival. A repeated key is skipped once it is admitted.
            if (files.entries.get(&reference.file))
                .is_some_and(|entry| entry.row.state == FileState::AwaitingSpace)
            {
                files.admission.add_waiting_file(reference.file);
            }
        }
        files
    }

    /// Takes the content of an envelope that has passed every key, notice and signature check.
    pub fn add_arrival(
        &mut self,
        header: EnvelopeHeader,
        content: &Bytes,
    ) -> Result<(), DecodeError> {
        let arrival = match header.kind {
            EnvelopeKind::FileRequest => Arrival::Request(codec::decode(content)?),
            _ => Arrival::Response(codec::decode_shared(content)?),
        };
        self.arrivals.push((header, arrival));
        Ok(())
    }

    /// Returns the messages to fail, since the part in the envelope `key` is unreadable.
    pub fn handle_read_error(
        &mut self,
        context: &mut Context,
        key: EnvelopeKey,
        error: &StoreError,
    ) -> Vec<OutboxKey> {
        let damaged_file = (self.entries)
            .range(build_range(key.sender..=key.sender, FileDigest::MIN..=FileDigest::MAX))
            .find(|(_, entry)| key.message_id.0.starts_with(&entry.row.id.to_be_bytes()))
            .filter(|_| matches!(error, StoreError::Corrupt { .. }));
        match damaged_file {
            Some((&file, _)) => self.fail_damaged_file(context, file),
            None => Vec::new(),
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let has_changes = !(self.changed_files.is_empty()
            && self.interrupted_files.is_empty()
            && self.changed_messages.is_empty());
        let timeouts = [
            has_changes.then(Instant::default),
            self.assembly_pause.as_ref().map(|pause| pause.retry_at),
            self.admission.next_timeout(),
            self.retention.next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    /// Iterates over the agent's copies of the content `sha256`.
    fn iter_copies(
        &self,
        agent: AgentId,
        sha256: FileDigest,
    ) -> impl Iterator<Item = (FileKey, &Entry)> {
        self.entries
            .range(build_range(agent..=agent, sha256..=sha256))
            .map(|(key, entry)| (*key, entry))
    }

    fn find_complete_copy(&self, agent: AgentId, sha256: FileDigest) -> Option<(FileKey, &Entry)> {
        self.iter_copies(agent, sha256).find(|(_, entry)| entry.row.state == FileState::Complete)
    }

    /// Changes and stores the row of an existing file.
    fn update_row(
        &mut self,
        store: &mut Store,
        key: FileKey,
        update: impl FnOnce(&mut StoredFile),
    ) {
        let entry = self.entries.get_mut(&key).expect("the file exists");
        let old_row = entry.row.clone();
        update(&mut entry.row);
        store.put(&FILES, &key, &entry.row);
        self.admission.update_accounts(store, key, &old_row, &entry.row);
        self.changed_files.insert(key);
        if entry.row.state == FileState::Complete || entry.row.state.is_discarded() {
            self.changed_messages
                .extend(entry.iter_inbox_bodies().map(|body| self.references[body]));
        }
    }
}

impl FileTransfers {
    pub fn handle_command(
        &mut self,
        services: &mut Services,
        request: RequestId,
        command: FilesCommand,
    ) {
        self.commands.handle_command(services, request, command);
    }

    pub fn cancel_command(&mut self, request: RequestId) {
        self.commands.cancel_command(request);
    }

    /// The agent's requests may have been lost with its link, or rejected after its rotation. And a
    /// restore may have erased the claims of the messages that wait for its files.
    pub fn handle_attach(&mut self, files: &mut Files, agent: AgentId) {
        files.interrupted_files.extend(self.fetching.iter_files(agent));
        files.recheck_messages(Some(agent));
    }

    /// `has_inbox_body` says whether the inbox still has the body with a number. Returns the sent
    /// messages whose file a download has found damaged.
    pub fn flush(
        &mut self,
        services: &mut Services,
        transmitter: &mut Transmitter,
        has_inbox_body: fn(&Store, u64) -> bool,
    ) -> Vec<OutboxKey> {
        let damaged_messages = self.commands.finish_reads(services);
        let Services { files, context, .. } = services;
        for key in std::mem::take(&mut files.interrupted_files) {
            self.fetching.handle_interruption(files, key);
        }
        for (header, arrival) in std::mem::take(&mut files.arrivals) {
            match arrival {
                Arrival::Request(request) => self.serving.handle_request(files, &header, request),
                Arrival::Response(response) => {
                    self.fetching.handle_response(context, files, &header, response)
                }
            }
        }
        files.store_hashed_parts(context);
        files.admit_waiting_files(context);
        for key in std::mem::take(&mut services.files.changed_files) {
            self.commands.answer_writes(services, key);
            self.fetching.handle_change(services, key);
        }
        // A failed upload's writes have their answers by now.
        services.files.delete_unused_files(services.context, has_inbox_body);
        self.fetching.flush(services, transmitter);
        self.serving.flush(services, transmitter);
        damaged_messages
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.fetching.next_timeout()
    }
}

fn build_range(
    agents: RangeInclusive<AgentId>,
    digests: RangeInclusive<FileDigest>,
) -> RangeInclusive<FileKey> {
    let ((first_agent, last_agent), (first_digest, last_digest)) =
        (agents.into_inner(), digests.into_inner());
    let first =
        FileKey { agent: first_agent, sha256: first_digest, size_bytes: 0, origin: AgentId::MIN };
    first..=FileKey {
        agent: last_agent,
        sha256: last_digest,
        size_bytes: u64::MAX,
        origin: AgentId::MAX,
    }
}

/// A repeated envelope has the same id, so a hub stores it once.
fn build_message_id(file_id: u64, index: u64) -> MessageId {
    MessageId((u128::from(file_id) << 64 | u128::from(index)).to_be_bytes())
}

/// Returns `None` unless the envelope's sender may transmit, and its recipient's key is known.
pub(super) fn prepare_transmission(
    services: &mut Services,
    transmitter: &mut Transmitter,
    key: EnvelopeKey,
    hub_hint: Option<HubId>,
    size_bytes: usize,
) -> Option<Transmission> {
    let resolution = services.pins.resolve_peer(services.context, key.recipient, hub_hint);
    let Some(link) = services.get_active_link(key.sender) else {
        services.identity.prioritize_attach(key.sender);
        return None;
    };
    let Resolution::Ready(peer) = resolution else { return None };
    Some(Transmission {
        link,
        lane: transmitter.select_lane(link, key, size_bytes as u32),
        key,
        queue: None,
        queue_tag: FILE_QUEUE_TAG,
        peer,
        expires_at: services.now().wall + ENVELOPE_LIFETIME,
        awaited_version: None,
        receipt: None,
        path: None,
    })
}
