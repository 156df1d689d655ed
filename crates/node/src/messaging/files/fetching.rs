//! Requests the missing parts of received files.
//!
//! Only the recipient repeats anything. It knows what it has stored, so the same rule covers a lost
//! envelope, a rejected one, and a crash or a restore of any process.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zoweave_protocol::collections::HashSet;
use zoweave_protocol::file_transfer::{FilePart, FileRequest, FileResponse};
use zoweave_protocol::{AgentId, EnvelopeHeader, EnvelopeKey, EnvelopeKind, FileDigest, Instant};
use zoweave_runtime::Timers;
use zoweave_runtime::scheduling::{Cost, Job};

use super::tables::{FileKey, FileState, StoredFile};
use super::window::Window;
use super::{Files, build_message_id, build_range, prepare_transmission};
use crate::Context;
use crate::messaging::services::Services;
use crate::messaging::transport::{Plaintext, Transmitter};

/// The responsive transfers share this many requested parts, apart from one each: 24 MiB.
const SHARED_PART_COUNT: u64 = 96;
/// Each request is sealed and signed, so it covers at least this fraction of the window.
const REQUESTS_PER_WINDOW: u64 = 8;
const MIN_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT: Duration = Duration::from_secs(30);
/// After a request that could not leave, since a lookup or a window was awaited.
const RETRY_DELAY: Duration = Duration::from_millis(200);
const JOB: Job = Job("file requests");

#[derive(Default)]
pub(super) struct Fetching {
    transfers: BTreeMap<FileKey, Transfer>,
    /// The transfers that have stored a part since their last timeout, or have had none.
    responsive_files: HashSet<FileKey>,
    /// When each transfer next tries to send a request.
    request_timers: Timers<FileKey>,
    timeouts: Timers<FileKey>,
}

struct Transfer {
    /// See [`FileRequest::generation`].
    generation: u64,
    window: Window,
    /// The parts below this index are stored or requested.
    next_index: u64,
    /// The parts below this index may answer an earlier request, so they measure no round trip.
    requested_end_index: u64,
    samples: VecDeque<Sample>,
    stored_part_count: u64,
    timeout: Duration,
}

/// The first request for a part that is not yet stored.
struct Sample {
    index: u64,
    requested_at: Instant,
    /// How many parts were outstanding, up to this one.
    requested_count: u64,
}

impl Fetching {
    pub fn iter_files(&self, agent: AgentId) -> impl Iterator<Item = FileKey> {
        let range = build_range(agent..=agent, FileDigest::MIN..=FileDigest::MAX);
        self.transfers.range(range).map(|(key, _)| *key)
    }

    pub fn handle_response(
        &self,
        context: &mut Context,
        files: &mut Files,
        header: &EnvelopeHeader,
        response: FileResponse,
    ) {
        let (FileResponse::Part(FilePart { sha256, size_bytes, .. })
        | FileResponse::Missing(FileRequest { sha256, size_bytes, .. })) = response;
        let key = FileKey { agent: header.recipient, sha256, size_bytes, origin: header.sender };
        let Some(transfer) = self.transfers.get(&key) else { return };
        match response {
            // A part that is not awaited is kept only if it can be stored at once, which bounds the memory.
            FileResponse::Part(FilePart { index, bytes, .. }) => {
                if index < transfer.next_index || index == files.find_first_missing_part(key) {
                    files.add_part(key, index, bytes);
                }
            }
            FileResponse::Missing(FileRequest { generation, .. }) => {
                if generation == transfer.generation && get_fetched_row(files, key).is_some() {
                    let sender_sequence_number = header.sender_tip.sequence_number;
                    files.discard_parts(
                        context,
                        key,
                        FileState::Missing { sender_sequence_number },
                    );
                }
            }
        }
    }

    pub fn handle_interruption(&mut self, files: &mut Files, key: FileKey) {
        if let Some(transfer) = self.transfers.get_mut(&key) {
            transfer.generation = transfer.generation.wrapping_add(1);
            self.resume_transfer(files, key);
        }
    }

    /// Starts, continues or ends the transfer of a file whose row has changed.
    pub fn handle_change(&mut self, services: &mut Services, key: FileKey) {
        let Some(row) = get_fetched_row(services.files, key) else { return self.end_transfer(key) };
        let (now, stored_part_count) = (services.now().monotonic, row.stored_part_count);
        match self.transfers.get_mut(&key) {
            Some(transfer) if transfer.stored_part_count == stored_part_count => return,
            Some(transfer) if transfer.stored_part_count < stored_part_count => {
                transfer.record_progress(now, stored_part_count)
            }
            _ => {
                let generation = u64::from_le_bytes(services.context.io.generate_bytes());
                self.transfers.insert(key, Transfer::new(stored_part_count, generation));
            }
        }
        self.responsive_files.insert(key);
        self.timeouts.cancel(&key);
        self.request_timers.set(key, now);
    }

    /// Requests the outstanding parts again. The path may have changed, so the window starts anew.
    fn resume_transfer(&mut self, files: &mut Files, key: FileKey) {
        let Some(transfer) = self.transfers.get_mut(&key) else { return };
        files.discard_unordered_parts(key);
        transfer.next_index = files.find_first_missing_part(key);
        transfer.window = Window::default();
        transfer.samples.clear();
        self.timeouts.cancel(&key);
        self.request_timers.set(key, Instant::default());
    }

    pub fn flush(&mut self, services: &mut Services, transmitter: &mut Transmitter) {
        let now = services.now().monotonic;
        while let Some(key) = self.timeouts.pop_due(now) {
            let transfer = self.transfers.get_mut(&key).expect("a timer ends with its transfer");
            transfer.timeout = (2 * transfer.timeout).min(MAX_TIMEOUT);
            self.responsive_files.swap_remove(&key);
            self.resume_transfer(services.files, key);
        }
        while self.request_timers.next().is_some_and(|time| time <= now)
            && services.context.io.budget.try_charge(JOB, Cost::of_rows(4))
            && let Some(key) = self.request_timers.pop_due(now)
        {
            self.request_parts(services, transmitter, key);
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        [self.timeouts.next(), self.request_timers.next()].into_iter().flatten().min()
    }

    fn request_parts(
        &mut self,
        services: &mut Services,
        transmitter: &mut Transmitter,
        key: FileKey,
    ) {
        let transfer = self.transfers.get_mut(&key).expect("a timer ends with its transfer");
        let Some(entry) = services.files.entries.get(&key) else { return };
        let (now, file_id, hub) = (services.now().monotonic, entry.row.id, entry.row.hub);
        let window_count = match self.responsive_files.contains(&key) {
            true => (transfer.window.part_count())
                .min(1 + SHARED_PART_COUNT / self.responsive_files.len() as u64),
            false => 1,
        };
        let start_index = transfer.next_index;
        let end_index = (transfer.stored_part_count + window_count).min(key.count_parts());
        let min_count =
            if end_index == key.count_parts() { 1 } else { window_count / REQUESTS_PER_WINDOW };
        self.timeouts.set_if_earlier(key, now + transfer.timeout);
        if end_index < start_index + min_count.max(1) || services.store().is_disk_nearly_full() {
            return;
        }
        let envelope_key = EnvelopeKey {
            sender: key.agent,
            recipient: key.origin,
            message_id: build_message_id(file_id, start_index),
            kind: EnvelopeKind::FileRequest,
        };
        let transmission = prepare_transmission(services, transmitter, envelope_key, hub, 0);
        let Some(transmission) = transmission.filter(|transmission| {
            transmitter.has_capacity((transmission.link, transmission.lane))
        }) else {
            // An attach resumes the transfer, but the pins may be synchronized only after it.
            if services.is_attached(key.agent) && transfer.timeout < MAX_TIMEOUT {
                self.request_timers.set(key, now + RETRY_DELAY);
            }
            return;
        };
        let FileKey { sha256, size_bytes, .. } = key;
        let request = FileRequest {
            sha256,
            size_bytes,
            start_index,
            end_index,
            generation: transfer.generation,
        };
        transmitter.queue_file_transmission(now, transmission, Plaintext::FileRequest(request));
        transfer.record_request(now, end_index);
    }

    fn end_transfer(&mut self, key: FileKey) {
        if self.transfers.remove(&key).is_some() {
            self.responsive_files.swap_remove(&key);
            self.request_timers.cancel(&key);
            self.timeouts.cancel(&key);
        }
    }
}

impl Transfer {
    fn new(stored_part_count: u64, generation: u64) -> Self {
        Self {
            generation,
            window: Window::default(),
            next_index: stored_part_count,
            // An earlier process may have requested a whole window.
            requested_end_index: match stored_part_count {
                0 => 0,
                _ => stored_part_count + SHARED_PART_COUNT,
            },
            samples: VecDeque::new(),
            stored_part_count,
            timeout: MIN_TIMEOUT,
        }
    }

    fn record_request(&mut self, requested_at: Instant, end_index: u64) {
        let new_indexes = self.next_index.max(self.requested_end_index)..end_index;
        self.samples.extend(new_indexes.map(|index| Sample {
            index,
            requested_at,
            requested_count: index + 1 - self.stored_part_count,
        }));
        self.next_index = end_index;
        self.requested_end_index = self.requested_end_index.max(end_index);
    }

    fn record_progress(&mut self, now: Instant, stored_part_count: u64) {
        self.stored_part_count = stored_part_count;
        self.next_index = self.next_index.max(stored_part_count);
        while let Some(sample) =
            self.samples.pop_front_if(|sample| sample.index < stored_part_count)
        {
            let round_trip = now.duration_since(sample.requested_at);
            self.window.add_sample(round_trip, sample.requested_count);
            self.timeout = (2 * round_trip).clamp(MIN_TIMEOUT, MAX_TIMEOUT);
        }
    }
}

/// Returns the row of a file whose parts the node must fetch.
fn get_fetched_row(files: &Files, key: FileKey) -> Option<&StoredFile> {
    let row = &files.entries.get(&key)?.row;
    (row.hub.is_some() && matches!(row.state, FileState::Partial { .. })).then_some(row)
}
