//! The durable queues. Everything is in the store, so neither memory nor start time grows with the
//! number of queued envelopes.

use serde::{Deserialize, Serialize};
use zoweave_protocol::wire::relay::Refusal;
use zoweave_protocol::{
    Digest, Envelope, EnvelopeKey, HubId, InvitationId, ProcessId, Timestamp, codec,
};
use zoweave_runtime::{Store, Table};

use super::queue::QueueId;
use super::quota::{Accounts, Quotas};
use crate::table_ids;

/// Counts arrivals at this hub. It is local: no peer ever sees or stores it.
pub(super) type Position = u64;

const ENVELOPES: Table<Position, Envelope> = Table::new(table_ids::RELAY_ENVELOPES);
const QUEUES: Table<(QueueId, Position), EnvelopeSummary> = Table::new(table_ids::RELAY_QUEUES);
/// Finds the queued copy of an envelope.
const COPIES: Table<[u8; 16], Position> = Table::new(table_ids::RELAY_COPIES);
const EXPIRIES: Table<(Timestamp, Position), QueueId> = Table::new(table_ids::RELAY_EXPIRIES);

/// What scheduling, quotas and deletion need to know without reading the envelope.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct EnvelopeSummary {
    pub key: EnvelopeKey,
    pub sender_hub: HubId,
    pub recipient_hub: HubId,
    pub expires_at: Timestamp,
    pub size_bytes: u64,
    /// Absent for another hub's sender, and if the sender's link closed before this was stored.
    pub invitation: Option<InvitationId>,
    /// The process that received the envelope with its `redelivered` flag clear, and had not
    /// transmitted it when it wrote this row. For any other process the flag is set.
    pub clear_for: Option<ProcessId>,
}

impl EnvelopeSummary {
    pub fn new(
        envelope: &Envelope,
        invitation: Option<InvitationId>,
        clear_for: Option<ProcessId>,
    ) -> Self {
        let header = &envelope.header;
        Self {
            key: header.key(),
            sender_hub: header.sender_hub,
            recipient_hub: header.recipient_hub,
            expires_at: header.expires_at,
            size_bytes: envelope.size_bytes() as u64,
            invitation,
            clear_for,
        }
    }

    /// It covers `sender_hub`, so that one hub cannot replace what another hub queued.
    fn compute_copy_id(&self) -> [u8; 16] {
        let digest =
            Digest::hash_bytes(&codec::encode(&(self.key, self.sender_hub, self.recipient_hub)));
        *digest.0.first_chunk().expect("a digest has 32 bytes")
    }
}

pub(super) struct Backlog {
    accounts: Accounts,
}

impl Backlog {
    pub fn new(own_hub: HubId, quotas: Quotas) -> Self {
        Self { accounts: Accounts::new(own_hub, quotas) }
    }

    /// Returns a position above those of all stored envelopes.
    pub fn read_next_position(store: &Store) -> Position {
        store.scan_reverse(&ENVELOPES, .., 1).first().map_or(0, |(position, _)| position + 1)
    }

    /// Lists the queues that hold an envelope, with one read for each.
    pub fn list_queues(store: &Store) -> impl Iterator<Item = QueueId> {
        let get_first =
            |rows: Vec<((QueueId, Position), EnvelopeSummary)>| rows.first().map(|(key, _)| key.0);
        std::iter::successors(get_first(store.scan(&QUEUES, .., 1)), move |&queue| {
            get_first(store.scan(&QUEUES, (queue, Position::MAX).., 1))
        })
    }

    pub fn read_queue(
        store: &Store,
        queue: QueueId,
        start: Position,
        limit: usize,
    ) -> Vec<(Position, EnvelopeSummary)> {
        let rows = store.scan(&QUEUES, (queue, start)..(queue, Position::MAX), limit);
        rows.into_iter().map(|((_, position), summary)| (position, summary)).collect()
    }

    pub fn read_summary(
        store: &Store,
        queue: QueueId,
        position: Position,
    ) -> Option<EnvelopeSummary> {
        store.get(&QUEUES, &(queue, position))
    }

    pub fn read_envelope(store: &Store, position: Position) -> Option<Envelope> {
        store.get(&ENVELOPES, &position)
    }

    /// Finds the stored copy of the envelope that `summary` describes.
    pub fn find_copy(
        store: &Store,
        queue: QueueId,
        summary: &EnvelopeSummary,
    ) -> Option<(Position, EnvelopeSummary)> {
        let position = store.get(&COPIES, &summary.compute_copy_id())?;
        Some((position, Self::read_summary(store, queue, position)?))
    }

    /// Lists the first `limit` envelopes that expired before `now`.
    pub fn list_expired(store: &Store, now: Timestamp, limit: usize) -> Vec<(QueueId, Position)> {
        let rows = store.scan(&EXPIRIES, ..(now, 0), limit);
        rows.into_iter().map(|((_, position), queue)| (queue, position)).collect()
    }

    /// Stores `envelope` instead of the `replaced` copy, if any. A refusal changes nothing.
    pub fn insert(
        &mut self,
        store: &mut Store,
        (queue, position): (QueueId, Position),
        summary: &EnvelopeSummary,
        envelope: &Envelope,
        replaced: Option<(Position, EnvelopeSummary)>,
        usable_disk_bytes: u64,
    ) -> Result<(), Refusal> {
        if let Some((_, previous)) = &replaced {
            self.accounts.release_envelope(store, previous);
        }
        if let Err(refusal) = self.accounts.check_quotas(store, summary, usable_disk_bytes) {
            if let Some((_, previous)) = &replaced {
                self.accounts.charge_envelope(store, previous);
            }
            return Err(refusal);
        }
        if let Some((previous_position, previous)) = &replaced {
            delete_rows(store, queue, *previous_position, previous);
        }
        self.accounts.charge_envelope(store, summary);
        store.put(&ENVELOPES, &position, envelope);
        store.put(&QUEUES, &(queue, position), summary);
        store.put(&COPIES, &summary.compute_copy_id(), &position);
        store.put(&EXPIRIES, &(summary.expires_at, position), &queue);
        Ok(())
    }

    /// Deletes an envelope, unless it has already expired or been replaced.
    pub fn remove(
        &mut self,
        store: &mut Store,
        queue: QueueId,
        position: Position,
    ) -> Option<EnvelopeSummary> {
        let summary = Self::read_summary(store, queue, position)?;
        self.accounts.release_envelope(store, &summary);
        delete_rows(store, queue, position, &summary);
        Some(summary)
    }

    /// Must end each step that changed the backlog.
    pub fn flush(&mut self, store: &mut Store) {
        self.accounts.flush(store);
    }
}

fn delete_rows(store: &mut Store, queue: QueueId, position: Position, summary: &EnvelopeSummary) {
    store.delete(&ENVELOPES, &position);
    store.delete(&QUEUES, &(queue, position));
    store.delete(&COPIES, &summary.compute_copy_id());
    store.delete(&EXPIRIES, &(summary.expires_at, position));
}
