//! A standby's end of the active replica's stream.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zoweave_protocol::Instant;
use zoweave_protocol::register::{MemberId, ReplicaProcess};
use zoweave_protocol::wire::replica::{RecordKind, RecordPart};
use zoweave_protocol::wire::{EarlyFrame, ReplicaFrame};
use zoweave_runtime::expiry_clock::ExpiryClock;
use zoweave_runtime::machine::WorkerTask;
use zoweave_runtime::{Io, LinkId};

use super::membership::Membership;
use super::{SUSPICION_TIMEOUT, SecretStorage};
use crate::Reply;

pub(super) struct Receiver {
    pub active: ReplicaProcess,
    pub member_id: MemberId,
    /// `None` once the stream has ended. The process then remains a member until its removal.
    pub link: Option<LinkId>,
    /// Whether the store and the secrets are a whole copy.
    pub is_complete: bool,
    heard_at: Instant,
    received_offset: u64,
    acknowledged_offset: u64,
    partial_record: Vec<u8>,
    /// The records that are not applied, each with its end offset. The first may be `installation`'s.
    records: VecDeque<(RecordKind, Bytes, u64)>,
    /// No later record is applied before the secrets are durable.
    installation: Option<WorkerTask<io::Result<()>>>,
}

impl Receiver {
    /// Requests a stream on `link`. The store must be unused.
    pub fn join(io: &mut Io<Reply>, link: LinkId, active: ReplicaProcess) -> Self {
        let member_id = MemberId(io.generate_bytes());
        Membership::Copying.save(&mut io.store);
        io.send_early(link, EarlyFrame::new(ReplicaFrame::Join { member_id }));
        Self {
            active,
            member_id,
            link: Some(link),
            is_complete: false,
            heard_at: io.now.monotonic,
            received_offset: 0,
            acknowledged_offset: 0,
            partial_record: Vec::new(),
            records: VecDeque::new(),
            installation: None,
        }
    }

    pub fn handle_part(&mut self, now: Instant, part: RecordPart) {
        self.heard_at = now;
        self.received_offset += part.compute_stream_size();
        let bytes = match part.kind {
            Some(_) if self.partial_record.is_empty() => part.bytes,
            _ => {
                self.partial_record.extend_from_slice(&part.bytes);
                part.kind
                    .map(|_| std::mem::take(&mut self.partial_record))
                    .unwrap_or_default()
                    .into()
            }
        };
        self.records.extend(part.kind.map(|kind| (kind, bytes, self.received_offset)));
    }

    /// Drops the records that were not applied, and so not acknowledged.
    pub fn end_stream(&mut self) {
        (self.link, self.partial_record) = (None, Vec::new());
        self.records.clear();
    }

    pub fn extend_timeout(&mut self, now: Instant, pause: Duration) {
        self.heard_at = now.min(self.heard_at + pause);
    }

    /// Returns when the active replica counts as lost, unless more of its stream arrives.
    pub fn get_suspicion_time(&self) -> Instant {
        self.link.map_or(Instant(0), |_| self.heard_at + SUSPICION_TIMEOUT)
    }

    pub fn is_installing_secrets(&self) -> bool {
        self.installation.is_some()
    }

    /// Applies the records, and acknowledges them once they are synced. Returns whether the secrets
    /// have changed. After an error the caller must end the stream.
    pub fn flush(
        &mut self,
        io: &mut Io<Reply>,
        secrets: &Arc<dyn SecretStorage>,
    ) -> io::Result<bool> {
        let mut offset = self.acknowledged_offset;
        let installed = self.installation.as_mut().and_then(WorkerTask::take_result);
        let has_new_secrets = installed.is_some();
        if let Some(result) = installed {
            self.installation = None;
            result?;
            offset = self.records.pop_front().map_or(offset, |(.., end_offset)| end_offset);
        }
        while self.installation.is_none()
            && let Some((kind, bytes, end_offset)) = self.records.front()
        {
            match kind {
                RecordKind::Heartbeat => {}
                RecordKind::Writes => io.store.apply_writes(bytes).map_err(io::Error::other)?,
                RecordKind::Secrets => {
                    let (secrets, changes) = (secrets.clone(), bytes.clone());
                    let install = move || secrets.apply_changes(&changes);
                    self.installation = Some(io.workers.start_blocking_call(install));
                    break;
                }
                RecordKind::CopyEnd => {
                    tracing::info!("copied the store of the active replica");
                    Membership::Member(self.member_id).save(&mut io.store);
                    self.is_complete = true;
                }
            }
            offset = *end_offset;
            self.records.pop_front();
        }
        if io.store.has_writes() {
            // Otherwise this process would replace the active replica's run time with its own.
            io.clock = ExpiryClock::load(&io.store, io.now);
        }
        let offset = if self.records.is_empty() { self.received_offset } else { offset };
        if let Some(link) = self.link.filter(|_| offset > self.acknowledged_offset) {
            self.acknowledged_offset = offset;
            io.send(link, ReplicaFrame::Acknowledge { offset });
        }
        Ok(has_new_secrets)
    }
}
