//! One agent's stored copy of a channel's log: its consistency checks and its retention.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::channel::{ChannelEntry, ChannelId, MAX_HEAD_DISTANCE, Position, SignedPost};
use zoweave_protocol::{AgentId, Digest, HubId, MessageId, Name, Timestamp, codec};
use zoweave_runtime::store::{Account, AccountKind, AdmissionError};
use zoweave_runtime::{Store, Table};

use crate::table_ids;

/// Beyond this size a log drops its oldest entries, whatever its retention.
const MAX_LOG_BYTES: u64 = 1 << 30;
/// What an entry's link and id take.
const ENTRY_OVERHEAD_BYTES: u64 = 256;
/// How long a link outlasts the retention, on this node's clock.
const LINK_LIFETIME: Duration = Duration::from_hours(24);
/// An author signs a post again for at most an hour, and its clock may be ahead.
const REPETITION_PERIOD: Duration = Duration::from_hours(12);
pub const PRUNING_PAGE_LENGTH: usize = 128;

/// By agent, owner and name.
const LOGS: Table<(AgentId, AgentId, Name), LogRow> = Table::new(table_ids::CHANNEL_LOGS);
/// By log number and index, like `LINKS`.
const ENTRIES: Table<(u64, u64), StoredEntry> = Table::new(table_ids::CHANNEL_ENTRIES);
const LINKS: Table<(u64, u64), Link> = Table::new(table_ids::CHANNEL_LINKS);
/// By log number, author and id: the post's index and the digest of its body.
const POST_IDS: Table<(u64, AgentId, MessageId), (u64, Digest)> =
    Table::new(table_ids::CHANNEL_POST_IDS);

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogKey {
    /// The agent of this node.
    pub agent: AgentId,
    pub owner: AgentId,
    pub name: Name,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct LogRow {
    /// Random, and the prefix of the log's other rows.
    pub number: u64,
    pub owner_hub: Option<HubId>,
    pub head: Position,
    /// In the owner's copy, the last entry that may be published.
    pub confirmed: Position,
    pub retention_ms: u64,
    /// The index at which the owner has shown another order.
    pub fork_index: Option<u64>,
    /// The entries below this index are dropped, whether or not their rows are deleted yet.
    pub first_index: u64,
    /// The agent has left, or has deleted its channel.
    pub is_deleted: bool,
    /// A post that was created before this time may repeat one whose id is deleted.
    forgotten_until: Timestamp,
    first_stored_index: u64,
    first_link_index: u64,
    byte_count: u64,
}

#[derive(Serialize, Deserialize)]
pub struct StoredEntry {
    pub digest: Digest,
    /// An earlier entry has the same author and id.
    pub is_duplicate: bool,
    pub entry: ChannelEntry,
}

/// What a node keeps of an entry for [`LINK_LIFETIME`] longer, and always of the last [`MAX_HEAD_DISTANCE`].
#[derive(Serialize, Deserialize)]
struct Link {
    digest: Digest,
    appended_at: Timestamp,
    stored_at: Timestamp,
    /// With the entry, if this copy has got that.
    byte_count: u64,
    post_id: Option<(AgentId, MessageId)>,
}

pub struct Log {
    pub key: LogKey,
    pub row: LogRow,
}

impl LogKey {
    pub fn to_channel(&self) -> ChannelId {
        ChannelId { owner: self.owner, name: self.name.clone() }
    }

    pub fn is_owned(&self) -> bool {
        self.agent == self.owner
    }

    fn to_row_key(&self) -> (AgentId, AgentId, Name) {
        (self.agent, self.owner, self.name.clone())
    }
}

impl Log {
    pub fn load_all(store: &Store) -> impl Iterator<Item = Self> + use<> {
        let rows = store.scan(&LOGS, .., usize::MAX).into_iter();
        rows.map(|((agent, owner, name), row)| Self { key: LogKey { agent, owner, name }, row })
    }

    pub fn new(key: LogKey, number: u64, retention_ms: u64) -> Self {
        let row = LogRow {
            number,
            owner_hub: None,
            head: Position::START,
            confirmed: Position::START,
            retention_ms,
            fork_index: None,
            first_index: 0,
            is_deleted: false,
            forgotten_until: Timestamp(0),
            first_stored_index: 0,
            first_link_index: 0,
            byte_count: 0,
        };
        Self { key, row }
    }

    pub fn write_row(&self, store: &mut Store) {
        store.put(&LOGS, &self.key.to_row_key(), &self.row);
    }

    /// Only for a log without entries and links.
    pub fn delete_row(&self, store: &mut Store) {
        store.delete(&LOGS, &self.key.to_row_key());
    }

    /// Drops all entries. The head stays, so that an owner never uses an index again.
    pub fn mark_deleted(&mut self, store: &mut Store) {
        (self.row.is_deleted, self.row.first_index) = (true, self.row.head.index + 1);
        self.write_row(store);
    }

    pub fn set_confirmed(&mut self, store: &mut Store, position: Position) {
        self.row.confirmed = position;
        self.write_row(store);
    }

    /// Deletes the entries after `confirmed`.
    pub fn delete_unconfirmed_entries(&mut self, store: &mut Store) {
        let (number, start_index) = (self.row.number, self.row.confirmed.index + 1);
        let range = (number, start_index)..=(number, u64::MAX);
        for (key @ (_, index), link) in store.scan(&LINKS, range, usize::MAX) {
            if index >= self.row.first_stored_index {
                self.delete_entry(store, index, &link);
            }
            self.delete_link(store, key, &link);
        }
        self.row.head = self.row.confirmed;
        self.row.first_stored_index = self.row.first_stored_index.min(start_index);
        self.row.first_link_index = self.row.first_link_index.min(start_index);
        self.write_row(store);
    }

    /// Whether the post is so old that it may repeat one whose id is deleted.
    pub fn is_forgotten(&self, post: &SignedPost) -> bool {
        post.header.created_at < self.row.forgotten_until
    }

    pub fn has_entries(&self) -> bool {
        self.row.byte_count > 0
    }

    /// Returns the index and the body's digest of a retained post.
    pub fn find_post(
        &self,
        store: &Store,
        author: AgentId,
        id: MessageId,
    ) -> Option<(u64, Digest)> {
        store.get(&POST_IDS, &(self.row.number, author, id))
    }

    /// Returns `None` if the log has no link with that index.
    pub fn has_position(&self, store: &Store, position: Position) -> Option<bool> {
        if position.index == self.row.head.index {
            return Some(position == self.row.head);
        }
        Some(store.get(&LINKS, &(self.row.number, position.index))?.digest == position.digest)
    }

    /// Returns whether `entry` agrees with all that the log knows.
    pub fn is_consistent(&self, store: &Store, entry: &ChannelEntry, digest: Digest) -> bool {
        let post_head = entry.post.as_ref().map(|post| post.header.head);
        let positions = [entry.previous, Position { index: entry.index, digest }];
        entry.is_well_formed()
            && (positions.into_iter().chain(post_head))
                .all(|position| self.has_position(store, position) != Some(false))
    }

    pub fn check_space(&self, store: &Store, byte_count: usize) -> Result<(), AdmissionError> {
        store.check_admission(&self.build_account(), byte_count as u64 + ENTRY_OVERHEAD_BYTES)
    }

    /// `entry` is consistent and beyond the head.
    pub fn append_entry(
        &mut self,
        store: &mut Store,
        entry: ChannelEntry,
        digest: Digest,
        now: Timestamp,
    ) {
        let ChannelEntry { index, previous, appended_at, .. } = entry;
        self.skip_to(store, previous, now);
        let (number, mut post_id, mut is_duplicate) = (self.row.number, None, false);
        if let Some(post) = &entry.post {
            let (author, id) = (post.header.author, post.header.id);
            is_duplicate = self.find_post(store, author, id).is_some() || self.is_forgotten(post);
            if !is_duplicate {
                store.put(&POST_IDS, &(number, author, id), &(index, post.body.compute_digest()));
                post_id = Some((author, id));
            }
        }
        let byte_count = codec::compute_encoded_size(&entry) as u64 + ENTRY_OVERHEAD_BYTES;
        self.put_link(
            store,
            index,
            &Link { digest, appended_at, stored_at: now, byte_count, post_id },
        );
        store.put(&ENTRIES, &(number, index), &StoredEntry { digest, is_duplicate, entry });
        self.row.head = Position { index, digest };
        self.write_row(store);
    }

    /// Advances the head over entries that this copy does not get.
    pub fn skip_to(&mut self, store: &mut Store, position: Position, now: Timestamp) {
        if position.index > self.row.head.index {
            let (digest, byte_count) = (position.digest, ENTRY_OVERHEAD_BYTES);
            let link = Link { digest, appended_at: now, stored_at: now, byte_count, post_id: None };
            self.put_link(store, position.index, &link);
            self.row.head = position;
            self.write_row(store);
        }
    }

    pub fn get_entry(&self, store: &Store, index: u64) -> Option<StoredEntry> {
        store.get(&ENTRIES, &(self.row.number, index)).filter(|_| index >= self.row.first_index)
    }

    /// Returns up to `max_count` entries after `after_index` and up to `last_index`. It ends with the
    /// entry that reaches `target_bytes`.
    pub fn read_entries(
        &self,
        store: &Store,
        (after_index, last_index): (u64, u64),
        max_count: usize,
        target_bytes: usize,
    ) -> Vec<StoredEntry> {
        let number = self.row.number;
        let start_index = after_index.saturating_add(1).max(self.row.first_index);
        if start_index > last_index {
            return Vec::new();
        }
        let first = store.scan(&ENTRIES, (number, start_index)..=(number, last_index), 1).pop();
        let Some(((_, first_index), first)) = first else { return Vec::new() };
        let (mut entries, mut byte_count) = (vec![first], 0);
        if first_index < last_index {
            // A link is small, and tells how large its entry is.
            let range = (number, first_index)..=(number, last_index);
            for (key @ (_, index), link) in store.scan(&LINKS, range, max_count) {
                if index > first_index && byte_count < target_bytes as u64 {
                    entries.extend(store.get(&ENTRIES, &key));
                }
                byte_count += link.byte_count;
            }
        }
        entries
    }

    pub fn exceeds_size_limit(&self) -> bool {
        self.row.byte_count > MAX_LOG_BYTES
    }

    /// Deletes one page of dropped entries and links. Returns whether more may be due.
    pub fn prune_page(&mut self, store: &mut Store, now: Timestamp, keeps_links: bool) -> bool {
        let (number, retention) = (self.row.number, Duration::from_millis(self.row.retention_ms));
        let mut deleted_count = 0;
        let range = (number, self.row.first_stored_index)..=(number, u64::MAX);
        for ((_, index), link) in store.scan(&LINKS, range, PRUNING_PAGE_LENGTH) {
            let is_expired = now.duration_since(link.appended_at) >= retention;
            if !(index < self.row.first_index || is_expired || self.exceeds_size_limit()) {
                break;
            }
            self.delete_entry(store, index, &link);
            self.row.first_stored_index = index + 1;
            self.row.first_index = self.row.first_index.max(index + 1);
            deleted_count += 1;
        }
        let end_index = match keeps_links {
            true => self.row.head.index.saturating_sub(MAX_HEAD_DISTANCE),
            false => u64::MAX,
        };
        let end_index = end_index.min(self.row.first_stored_index).max(self.row.first_link_index);
        let range = (number, self.row.first_link_index)..(number, end_index);
        for (key @ (_, index), link) in store.scan(&LINKS, range, PRUNING_PAGE_LENGTH) {
            if keeps_links && now.duration_since(link.stored_at) < retention + LINK_LIFETIME {
                break;
            }
            self.delete_link(store, key, &link);
            self.row.forgotten_until =
                self.row.forgotten_until.max(link.stored_at + REPETITION_PERIOD);
            self.row.first_link_index = index + 1;
            deleted_count += 1;
        }
        if deleted_count > 0 {
            self.write_row(store);
        }
        deleted_count >= PRUNING_PAGE_LENGTH
    }

    /// Charges the entry and the link separately, since the link stays longer.
    fn put_link(&mut self, store: &mut Store, index: u64, link: &Link) {
        store.put(&LINKS, &(self.row.number, index), link);
        store.charge_account(&self.build_account(), link.byte_count);
        store.charge_account(&self.build_account(), ENTRY_OVERHEAD_BYTES);
        self.row.byte_count += link.byte_count;
    }

    fn delete_entry(&mut self, store: &mut Store, index: u64, link: &Link) {
        store.delete(&ENTRIES, &(self.row.number, index));
        store.release_account(&self.build_account(), link.byte_count);
        self.row.byte_count -= link.byte_count;
    }

    fn delete_link(&self, store: &mut Store, key: (u64, u64), link: &Link) {
        store.delete(&LINKS, &key);
        store.release_account(&self.build_account(), ENTRY_OVERHEAD_BYTES);
        if let Some((author, id)) = link.post_id {
            store.delete(&POST_IDS, &(self.row.number, author, id));
        }
    }

    fn build_account(&self) -> Account {
        let channels = Account::root().child(AccountKind("channels"), &());
        channels.child(AccountKind("channel owner"), &self.key.owner)
    }
}
