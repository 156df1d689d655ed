//! The records of a group's log: opaque values that the primary replaces whole, such as registers.
//!
//! A record is never deleted, since a proposer that merges two logs would bring it back.

use std::collections::BTreeMap;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::feed::{LogRecord, Position};
use zoweave_protocol::{Digest, HubId, InvitationId};
use zoweave_runtime::{Store, Table};

use crate::relay::Quotas;
use crate::table_ids;

/// About 1,300 registers.
pub(super) const MAX_OWNER_BYTES: u64 = 1 << 20;

pub(super) const RECORDS: Table<(HubId, Digest), LogRecord> = Table::new(table_ids::LOG_RECORDS);

/// The values stay in the store.
#[derive(Default)]
pub(super) struct RecordIndex {
    heads: BTreeMap<Digest, RecordHead>,
    owner_bytes: HashMap<InvitationId, u64>,
    pub total_bytes: u64,
}

struct RecordHead {
    version: Position,
    owner: InvitationId,
    byte_count: u64,
}

pub(super) fn measure_record(record: &LogRecord) -> u64 {
    Quotas::GROUP_ROW_BYTES + record.value.len() as u64
}

impl RecordIndex {
    pub fn get_version(&self, key: Digest) -> Option<Position> {
        self.heads.get(&key).map(|head| head.version)
    }

    pub fn get_owner_bytes(&self, owner: InvitationId) -> u64 {
        self.owner_bytes.get(&owner).copied().unwrap_or(0)
    }

    pub fn list_versions(&self, first: Digest) -> impl Iterator<Item = (Digest, Position)> {
        self.heads.range(first..).map(|(&key, head)| (key, head.version))
    }

    pub fn read_record(&self, store: &Store, home: HubId, key: Digest) -> Option<LogRecord> {
        self.heads.get(&key).and_then(|_| store.get(&RECORDS, &(home, key)))
    }

    /// Returns the previous version.
    pub fn replace_head(&mut self, key: Digest, record: Option<&LogRecord>) -> Option<Position> {
        let previous = self.heads.remove(&key);
        if let Some(RecordHead { owner, byte_count, .. }) = previous {
            self.total_bytes -= byte_count;
            self.owner_bytes[&owner] -= byte_count;
            if self.owner_bytes[&owner] == 0 {
                self.owner_bytes.swap_remove(&owner);
            }
        }
        if let Some(record @ &LogRecord { version, owner, .. }) = record {
            let byte_count = measure_record(record);
            self.total_bytes += byte_count;
            *self.owner_bytes.entry(owner).or_default() += byte_count;
            self.heads.insert(key, RecordHead { version, owner, byte_count });
        }
        previous.map(|head| head.version)
    }
}
