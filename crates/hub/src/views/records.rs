//! The records of a group's log: opaque values that the primary replaces whole, such as registers.
//!
//! A proposer that merges two logs can bring a deleted record back. That is harmless for a page of an
//! access list, and no register is deleted.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::feed::{LogRecord, Position};
use zoweave_protocol::{Digest, HubId, InvitationId};
use zoweave_runtime::{Store, Table};

use crate::Quotas;
use crate::access_pages::is_page_key;
use crate::table_ids;

pub(super) const RECORDS: Table<(HubId, Digest), LogRecord> = Table::new(table_ids::LOG_RECORDS);

/// Each kind has its own quotas.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum RecordKind {
    Register,
    AccessPage,
}

/// The size of one kind of records in one log.
#[derive(Debug, Clone, Copy, Default)]
pub struct RecordUsage {
    /// Of those that are charged to one invitation.
    pub owner_bytes: u64,
    pub total_bytes: u64,
}

/// The values stay in the store.
#[derive(Default)]
pub(super) struct RecordIndex {
    heads: BTreeMap<Digest, RecordHead>,
    owner_bytes: HashMap<(RecordKind, InvitationId), u64>,
    /// By kind.
    total_bytes: [u64; 2],
}

struct RecordHead {
    version: Position,
    owner: InvitationId,
    byte_count: u64,
}

pub fn measure_value(value: &[u8]) -> u64 {
    if value.is_empty() { 0 } else { Quotas::GROUP_ROW_BYTES + value.len() as u64 }
}

impl RecordKind {
    pub(super) fn from_key(key: Digest) -> Self {
        if is_page_key(key) { Self::AccessPage } else { Self::Register }
    }
}

impl RecordUsage {
    pub fn add_bytes(&mut self, byte_count: u64) {
        self.owner_bytes += byte_count;
        self.total_bytes += byte_count;
    }
}

impl RecordIndex {
    pub fn get_version(&self, key: Digest) -> Option<Position> {
        self.heads.get(&key).map(|head| head.version)
    }

    pub fn get_usage(&self, kind: RecordKind, owner: InvitationId) -> RecordUsage {
        let owner_bytes = self.owner_bytes.get(&(kind, owner)).copied().unwrap_or(0);
        RecordUsage { owner_bytes, total_bytes: self.total_bytes[kind as usize] }
    }

    pub fn sum_bytes(&self) -> u64 {
        self.total_bytes.iter().sum()
    }

    pub fn list_versions(
        &self,
        range: impl RangeBounds<Digest>,
    ) -> impl Iterator<Item = (Digest, Position)> {
        self.heads.range(range).map(|(&key, head)| (key, head.version))
    }

    pub fn read_record(&self, store: &Store, home: HubId, key: Digest) -> Option<LogRecord> {
        self.heads.get(&key).and_then(|_| store.get(&RECORDS, &(home, key)))
    }

    /// Returns the previous version.
    pub fn replace_head(&mut self, key: Digest, record: Option<&LogRecord>) -> Option<Position> {
        let (previous, kind) = (self.heads.remove(&key), RecordKind::from_key(key));
        if let Some(RecordHead { owner, byte_count, .. }) = previous {
            self.total_bytes[kind as usize] -= byte_count;
            self.owner_bytes[&(kind, owner)] -= byte_count;
            if self.owner_bytes[&(kind, owner)] == 0 {
                self.owner_bytes.swap_remove(&(kind, owner));
            }
        }
        if let Some(&LogRecord { version, owner, ref value }) = record {
            let byte_count = measure_value(value);
            self.total_bytes[kind as usize] += byte_count;
            *self.owner_bytes.entry((kind, owner)).or_default() += byte_count;
            self.heads.insert(key, RecordHead { version, owner, byte_count });
        }
        previous.map(|head| head.version)
    }
}
