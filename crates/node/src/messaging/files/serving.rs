//! Transmits the parts that recipients have requested. Transfers take turns.
//!
//! A peer gets parts of a file only while a message with that file is pending for it.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::file_transfer::{FilePart, FileRequest, MAX_WINDOW_PARTS};
use zoweave_protocol::{AgentId, EnvelopeHeader, EnvelopeKey, EnvelopeKind, HubId};
use zoweave_runtime::machine::Workers;
use zoweave_runtime::scheduling::{Cost, Job};

use super::tables::{FileKey, PARTS};
use super::{Files, build_message_id, prepare_transmission};
use crate::messaging::services::Services;
use crate::messaging::transport::{Plaintext, Transmitter};

/// A node has few links, so a step stops after this many turns that found their window full.
const MAX_BLOCKED_TURNS: usize = 16;
const JOB: Job = Job("file parts");

/// A file and its recipient.
type TransferKey = (FileKey, AgentId);

#[derive(Default)]
pub(super) struct Serving {
    /// No set of indexes is empty.
    requests: HashMap<TransferKey, (HubId, BTreeSet<u64>)>,
    /// Each key of `requests` once.
    turns: VecDeque<TransferKey>,
    /// The requests of this step that no pending message allows.
    refused_requests: Vec<(EnvelopeHeader, FileRequest)>,
}

enum Turn {
    Transmitted,
    AwaitsWindow,
    /// The recipient repeats its request if it still needs the parts.
    Abandoned,
}

impl Serving {
    pub fn handle_request(&mut self, files: &Files, header: &EnvelopeHeader, request: FileRequest) {
        let FileRequest { sha256, size_bytes, start_index, end_index, .. } = request;
        let file = files.find_sent_file(header.recipient, sha256, header.sender);
        let Some(file) = file.filter(|file| file.size_bytes == size_bytes) else {
            return self.refused_requests.push((*header, request));
        };
        let end_index = end_index.min(file.count_parts());
        if start_index >= end_index {
            return;
        }
        let (_, indexes) = self.requests.entry((file, header.sender)).or_insert_with(|| {
            self.turns.push_back((file, header.sender));
            (header.sender_hub, BTreeSet::new())
        });
        indexes.extend((start_index..end_index).take(MAX_WINDOW_PARTS as usize));
        while indexes.len() as u64 > MAX_WINDOW_PARTS {
            indexes.pop_first();
        }
    }

    pub fn flush(&mut self, services: &mut Services, transmitter: &mut Transmitter) {
        for (header, request) in self.refused_requests.drain(..) {
            report_missing_file(services, transmitter, &header, request);
        }
        let mut blocked_count = 0;
        while blocked_count < self.turns.len().min(MAX_BLOCKED_TURNS)
            && services.context.io.budget.try_charge(JOB, Cost::of_rows(1))
            && let Some(key) = self.turns.pop_front()
        {
            let (hub, indexes) = &mut self.requests[&key];
            let index = *indexes.first().expect("indexes is not empty");
            match transmit_part(services, transmitter, key, *hub, index) {
                Turn::Transmitted => _ = indexes.pop_first(),
                Turn::AwaitsWindow => blocked_count += 1,
                Turn::Abandoned => indexes.clear(),
            }
            if indexes.is_empty() {
                self.requests.swap_remove(&key);
            } else {
                self.turns.push_back(key);
            }
        }
    }
}

fn report_missing_file(
    services: &mut Services,
    transmitter: &mut Transmitter,
    header: &EnvelopeHeader,
    request: FileRequest,
) {
    let EnvelopeHeader { sender: recipient, recipient: sender, message_id, sender_hub, .. } =
        *header;
    let key = EnvelopeKey { sender, recipient, message_id, kind: EnvelopeKind::FileResponse };
    if let Some(transmission) =
        prepare_transmission(services, transmitter, key, Some(sender_hub), 0)
        && transmitter.has_capacity((transmission.link, transmission.lane))
    {
        let plaintext = Plaintext::MissingFile(request);
        transmitter.queue_file_transmission(services.now().monotonic, transmission, plaintext);
    }
}

fn transmit_part(
    services: &mut Services,
    transmitter: &mut Transmitter,
    (file, recipient): TransferKey,
    hub: HubId,
    index: u64,
) -> Turn {
    let entry = services.files.entries.get(&file).filter(|entry| entry.is_sent_to(recipient));
    let Some(file_id) = entry.map(|entry| entry.row.id) else { return Turn::Abandoned };
    let key = EnvelopeKey {
        sender: file.agent,
        recipient,
        message_id: build_message_id(file_id, index),
        kind: EnvelopeKind::FileResponse,
    };
    let (start_offset, end_offset) = (file.compute_offset(index), file.compute_offset(index + 1));
    let length = (end_offset - start_offset) as usize;
    let Some(transmission) = prepare_transmission(services, transmitter, key, Some(hub), length)
    else {
        return Turn::Abandoned;
    };
    if !transmitter.has_capacity((transmission.link, transmission.lane)) {
        return Turn::AwaitsWindow;
    }
    let Some(bytes) = services.store().get_deferred(&PARTS, &(file_id, index)) else {
        return Turn::Abandoned;
    };
    let FileKey { sha256, size_bytes, .. } = file;
    let part = FilePart { sha256, size_bytes, index, bytes: Bytes::new() };
    let io = &mut *services.context.io;
    io.budget.charge(JOB, Cost::of_bytes(length).min(Workers::MAX_INLINE_COST));
    transmitter.queue_file_transmission(
        io.now.monotonic,
        transmission,
        Plaintext::FilePart(part, bytes),
    );
    let entry = services.files.entries.get_mut(&file).expect("the file exists");
    entry.sent_bytes.insert(recipient, end_offset);
    Turn::Transmitted
}
