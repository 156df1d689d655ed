//! The durable queues. Memory and start time grow only with their number, not with their length.

use serde::{Deserialize, Serialize};
use zoweave_protocol::wire::relay::{QueueTag, Refusal, StreamId};
use zoweave_protocol::{
    Digest, Envelope, EnvelopeHeader, EnvelopeKey, HubId, InvitationId, Timestamp, codec,
};
use zoweave_runtime::scheduling::Cost;
use zoweave_runtime::store::StoreError;
use zoweave_runtime::{LinkId, Store, Table};

use super::queue::QueueId;
use super::quota;
use super::routes::is_serving;
use crate::links::LinkRole;
use crate::{Context, table_ids};

/// Counts arrivals at this hub. It is local: no peer ever sees or stores it.
pub(super) type Position = u64;

/// Moving an envelope reads three rows, usually uncached, and writes six.
pub(super) const ENVELOPE_COST: Cost = Cost::of_rows(16);

/// Earlier store formats used only lower positions. Their envelopes stay in [`OLD_ENVELOPES`] until
/// they leave, since a migration would have to copy them all.
const FIRST_POSITION: Position = 1 << 48;

/// See [`EnvelopeSummary::build_envelope_key`].
const ENVELOPES: Table<(u64, Position), Envelope> = Table::new(table_ids::RELAY_ENVELOPES);
const OLD_ENVELOPES: Table<Position, Envelope> = Table::new(table_ids::OLD_RELAY_ENVELOPES);
const NEXT_POSITION: Table<(), Position> = Table::new(table_ids::RELAY_NEXT_POSITION);
pub(super) const QUEUES: Table<(QueueId, Position), EnvelopeSummary> =
    Table::new(table_ids::RELAY_QUEUES);
/// Finds the queued copy of an envelope.
const COPIES: Table<[u8; 16], (QueueId, Position)> = Table::new(table_ids::RELAY_COPIES);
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
    /// The hub that passed the envelope to this one, or this hub for a node's envelope.
    pub source_hub: HubId,
    /// The other hub's group for which this hub took the envelope as its primary.
    pub guest_group: Option<HubId>,
    pub queue_tag: QueueTag,
    /// When the first copy was stored. Absent for an envelope of store format 1.
    pub stored_at: Option<Timestamp>,
    /// When any hub first stored this copy, by this hub's clock. Absent like `stored_at`.
    pub copy_stored_at: Option<Timestamp>,
}

pub(super) struct StoredCopy {
    pub queue: QueueId,
    pub position: Position,
    pub summary: EnvelopeSummary,
}

impl EnvelopeSummary {
    pub fn new(
        context: &Context,
        (link, role): (LinkId, LinkRole),
        header: &EnvelopeHeader,
        size_bytes: usize,
        queue_tag: QueueTag,
    ) -> Self {
        let is_guest = |home: &HubId| *home != context.hub_id && is_serving(context, *home);
        Self {
            key: header.key(),
            sender_hub: header.sender_hub,
            recipient_hub: header.recipient_hub,
            expires_at: header.expires_at,
            size_bytes: size_bytes as u64,
            invitation: context.links.get_invitation(link),
            source_hub: match role {
                LinkRole::InboundHub(peer) | LinkRole::OutboundHub(peer) => peer,
                _ => context.hub_id,
            },
            guest_group: [header.recipient_hub, header.sender_hub].into_iter().find(is_guest),
            queue_tag,
            stored_at: Some(context.io.now.wall),
            copy_stored_at: Some(context.io.now.wall),
        }
    }

    pub fn stream(&self) -> StreamId {
        let Self {
            key: EnvelopeKey { sender, recipient, .. },
            sender_hub,
            recipient_hub,
            queue_tag,
            ..
        } = *self;
        StreamId { sender, sender_hub, recipient, recipient_hub, queue_tag }
    }

    /// Sorts envelopes about as a drain reads them, so that it finds many in each block: by hub, by
    /// mailbox and by sender. A move changes none of these fields. Returns `None` for an old position.
    fn build_envelope_key(&self, position: Position) -> Option<(u64, Position)> {
        let (hub, recipient, sender) = (self.source_hub.0, self.key.recipient.0, self.key.sender.0);
        let [first, second, third, fourth, ..] = recipient;
        let prefix = [hub[1], hub[0], first, second, third, fourth, sender[0], sender[1]];
        (position >= FIRST_POSITION).then_some((u64::from_be_bytes(prefix), position))
    }

    /// It covers `source_hub`, so that one hub cannot replace what another hub queued.
    fn compute_copy_id(&self) -> [u8; 16] {
        let digest =
            Digest::hash_bytes(&codec::encode(&(self.key, self.source_hub, self.recipient_hub)));
        *digest.0.first_chunk().expect("a digest has 32 bytes")
    }
}

/// Returns a position above those of all stored envelopes.
pub(super) fn read_next_position(store: &Store) -> Position {
    store.get(&NEXT_POSITION, &()).unwrap_or(FIRST_POSITION)
}

/// Must share its commit with each new envelope.
pub(super) fn write_next_position(store: &mut Store, position: Position) {
    store.put(&NEXT_POSITION, &(), &position);
}

/// Lists the queues that hold an envelope, each with its first one, with one read for each.
pub(super) fn list_queues(store: &Store) -> impl Iterator<Item = (QueueId, EnvelopeSummary)> {
    let rows = std::iter::successors(store.scan(&QUEUES, .., 1).pop(), |&((queue, _), _)| {
        store.scan(&QUEUES, (queue, Position::MAX).., 1).pop()
    });
    rows.map(|((queue, _), summary)| (queue, summary))
}

/// Lists those of `queues` that hold an envelope, each with the position of its first one.
pub(super) fn list_first_positions(
    store: &Store,
    queues: std::ops::RangeInclusive<QueueId>,
) -> impl Iterator<Item = (QueueId, Position)> {
    let (first, last) = queues.into_inner();
    let find_key =
        move |start| Some(store.scan(&QUEUES, start..=(last, Position::MAX), 1).pop()?.0);
    std::iter::successors(find_key((first, 0)), move |&(queue, _)| find_key((queue, Position::MAX)))
}

pub(super) fn read_summary(
    store: &Store,
    queue: QueueId,
    position: Position,
) -> Option<EnvelopeSummary> {
    store.get(&QUEUES, &(queue, position))
}

pub(super) fn scan_queue(
    store: &Store,
    queue: QueueId,
    start: Position,
    limit: usize,
) -> Vec<(Position, EnvelopeSummary)> {
    let rows = store.scan(&QUEUES, (queue, start)..(queue, Position::MAX), limit);
    rows.into_iter().map(|((_, position), summary)| (position, summary)).collect()
}

/// Returns `None` for a damaged envelope, and an error if a later read may succeed.
pub(super) fn read_envelope(
    store: &Store,
    position: Position,
    summary: &EnvelopeSummary,
) -> Result<Option<Envelope>, StoreError> {
    let value = match summary.build_envelope_key(position) {
        Some(key) => store.get_deferred(&ENVELOPES, &key),
        None => store.get_deferred(&OLD_ENVELOPES, &position),
    };
    match value.map(|value| value.load()).transpose() {
        Err(StoreError::Corrupt { .. }) => Ok(None),
        result => result,
    }
}

/// Finds the stored copy of the envelope that `summary` describes.
pub(super) fn find_copy(store: &Store, summary: &EnvelopeSummary) -> Option<StoredCopy> {
    let (queue, position) = store.get(&COPIES, &summary.compute_copy_id())?;
    Some(StoredCopy { queue, position, summary: read_summary(store, queue, position)? })
}

pub(super) fn has_copy(store: &Store, summary: &EnvelopeSummary) -> bool {
    store.contains(&COPIES, &summary.compute_copy_id())
}

/// Lists the first `limit` envelopes that expired before `now`.
pub(super) fn list_expired(
    store: &Store,
    now: Timestamp,
    limit: usize,
) -> Vec<(QueueId, Position)> {
    let rows = store.scan(&EXPIRIES, ..(now, 0), limit);
    rows.into_iter().map(|((_, position), queue)| (queue, position)).collect()
}

/// Stores `envelope` instead of the `replaced` copy, if any. A refusal changes nothing.
pub(super) fn insert_envelope(
    context: &mut Context,
    (queue, position): (QueueId, Position),
    summary: &EnvelopeSummary,
    envelope: &Envelope,
    replaced: Option<&StoredCopy>,
) -> Result<(), Refusal> {
    if let Some(copy) = replaced {
        quota::release_envelope(&mut context.io.store, copy.queue.destination, &copy.summary);
    }
    let admission = quota::check_quotas(context, queue.destination, summary);
    let store = &mut context.io.store;
    match replaced {
        Some(copy) if admission.is_ok() => {
            delete_rows(store, copy.queue, copy.position, &copy.summary)
        }
        Some(copy) => quota::charge_envelope(store, copy.queue.destination, &copy.summary),
        None => {}
    }
    admission?;
    quota::charge_envelope(store, queue.destination, summary);
    write_envelope(store, position, summary, envelope);
    write_index_rows(store, (queue, position), summary);
    Ok(())
}

/// `summary` must be the envelope's row as it is stored now.
pub(super) fn remove_envelope(
    store: &mut Store,
    (queue, position): (QueueId, Position),
    summary: &EnvelopeSummary,
) {
    debug_assert!(store.contains(&QUEUES, &(queue, position)), "{position} is not in {queue:?}");
    quota::release_envelope(store, queue.destination, summary);
    delete_rows(store, queue, position, summary);
}

pub(super) fn move_envelope(
    store: &mut Store,
    position: Position,
    (old_queue, old_summary): (QueueId, &EnvelopeSummary),
    (new_queue, new_summary): (QueueId, &EnvelopeSummary),
) {
    quota::release_envelope(store, old_queue.destination, old_summary);
    quota::charge_envelope(store, new_queue.destination, new_summary);
    store.delete(&QUEUES, &(old_queue, position));
    store.delete(&COPIES, &old_summary.compute_copy_id());
    write_index_rows(store, (new_queue, position), new_summary);
}

/// Exchanges the positions of two copies in one queue, unless either is unreadable.
pub(super) fn swap_copies(store: &mut Store, copies: [&StoredCopy; 2]) {
    let [Ok(Some(first)), Ok(Some(second))] =
        copies.map(|copy| read_envelope(store, copy.position, &copy.summary))
    else {
        return;
    };
    for copy in copies {
        delete_rows(store, copy.queue, copy.position, &copy.summary);
    }
    for (copy, envelope, position) in
        [(copies[0], first, copies[1].position), (copies[1], second, copies[0].position)]
    {
        write_envelope(store, position, &copy.summary, &envelope);
        write_index_rows(store, (copy.queue, position), &copy.summary);
    }
}

fn write_envelope(
    store: &mut Store,
    position: Position,
    summary: &EnvelopeSummary,
    envelope: &Envelope,
) {
    match summary.build_envelope_key(position) {
        Some(key) => store.put(&ENVELOPES, &key, envelope),
        None => store.put(&OLD_ENVELOPES, &position, envelope),
    }
}

pub(super) fn write_index_rows(
    store: &mut Store,
    key @ (queue, position): (QueueId, Position),
    summary: &EnvelopeSummary,
) {
    store.put(&QUEUES, &key, summary);
    store.put(&COPIES, &summary.compute_copy_id(), &key);
    store.put(&EXPIRIES, &(summary.expires_at, position), &queue);
}

fn delete_rows(store: &mut Store, queue: QueueId, position: Position, summary: &EnvelopeSummary) {
    match summary.build_envelope_key(position) {
        Some(key) => store.delete(&ENVELOPES, &key),
        None => store.delete(&OLD_ENVELOPES, &position),
    }
    store.delete(&QUEUES, &(queue, position));
    store.delete(&COPIES, &summary.compute_copy_id());
    store.delete(&EXPIRIES, &(summary.expires_at, position));
}
