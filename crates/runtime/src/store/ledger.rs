//! Divides the disk among a tree of accounts.
//!
//! The root is the disk. Every write of the store is charged to it at once, so the available space
//! is never outdated, however many writes one step admits. It excludes the reserve with which the
//! store finishes and deletes what it has admitted.
//!
//! A component charges each item that a peer or an application can make it keep to an account below
//! the root. An account may hold a multiple of the space that is still available: 4 for a child of
//! the root, and half as much with each further level. With the multiple `n` it stops at
//! `n / (n + 1)` of the disk, before its parent does, so it always leaves space for its siblings.

use std::fmt;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zoweave_protocol::collections::HashMap;

use super::{Key, Store, Table, Write, table_ids};

/// A written byte can be in the redo log, in a run, and in the output of a compaction.
const COPIES_PER_WRITE: u64 = 3;
/// About what the keys, index rows and fixed fields of one item take.
const ITEM_OVERHEAD_BYTES: u64 = 256;
/// The multiple of the available space that a child of the root may hold.
const TOP_LEVEL_MULTIPLE: u64 = 4;

/// The writes that finish any item are about as large as one of this size.
pub const MAX_SMALL_ITEM_BYTES: u64 = 16 << 10;

const USAGE: Table<AccountKey, Usage> = Table::new(table_ids::LEDGER_USAGE);

/// What an account stands for, such as `"sender"`. The name is part of the storage format.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AccountKind(pub &'static str);

/// The path from the root to an account. A charge applies to every account on it.
#[derive(Debug, Clone)]
pub struct Account {
    path: Vec<u8>,
    levels: SmallVec<[Level; 3]>,
}

#[derive(Debug, Clone, Copy)]
struct Level {
    kind: AccountKind,
    path_length: usize,
    quota: Usage,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub item_count: u64,
    pub byte_count: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum AdmissionError {
    #[error("the disk is full: {required} are required, and {available} are available")]
    DiskFull { required: ByteSize, available: ByteSize },
    #[error("the {kind} holds {usage}, and its share of the disk is {share}")]
    ShareExceeded { kind: AccountKind, usage: Usage, share: ByteSize },
    #[error("the {kind} holds {usage}, and its quota is {quota}")]
    QuotaExceeded { kind: AccountKind, usage: Usage, quota: Usage },
}

/// The space with which a store finishes what it has admitted.
#[derive(Debug, Clone, Copy)]
pub struct Reserve {
    pub size_bytes: u64,
    /// The free space after all pending writes. It exceeds `size_bytes` unless the disk is full.
    pub free_bytes: u64,
}

/// Why admitted work needs a further item.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReservePurpose {
    /// The work may need any number of such items.
    Progress,
    /// The item ends the work, which frees its space.
    Completion,
}

impl Reserve {
    pub const UNLIMITED: Self = Self { size_bytes: 0, free_bytes: u64::MAX };
    pub const EXHAUSTED: Self = Self { size_bytes: 0, free_bytes: 0 };
}

pub(super) struct Ledger {
    available_bytes: u64,
    reserve: Reserve,
    /// The accounts that changed in this batch. Each is written once, at its end.
    changed_accounts: HashMap<AccountKey, Usage>,
}

/// The depth and then the path, so that siblings are adjacent.
#[derive(PartialEq, Eq, Hash)]
struct AccountKey(SmallVec<[u8; 128]>);

impl Account {
    pub fn root() -> Self {
        Self { path: Vec::with_capacity(128), levels: SmallVec::new() }
    }

    /// All accounts of one `kind` below one parent must have the same type of `key`.
    pub fn child(mut self, kind: AccountKind, key: &impl Key) -> Self {
        self.path.extend_from_slice(kind.0.as_bytes());
        self.path.push(0);
        key.encode_key(&mut self.path);
        self.levels.push(Level { kind, path_length: self.path.len(), quota: Usage::MAX });
        self
    }

    /// Gives the last account of the path a limit that applies on a disk of any size.
    pub fn with_quota(mut self, quota: Usage) -> Self {
        self.levels.last_mut().expect("the root has no quota").quota = quota;
        self
    }

    /// Iterates from the root's child to this account.
    fn iterate_keys(&self) -> impl DoubleEndedIterator<Item = AccountKey> {
        (self.levels.iter().enumerate()).map(|(depth, level)| {
            let mut key = SmallVec::from_slice(&[depth as u8]);
            key.extend_from_slice(&self.path[..level.path_length]);
            AccountKey(key)
        })
    }

    fn to_key(&self) -> AccountKey {
        self.iterate_keys().next_back().expect("the root has no row")
    }
}

impl Usage {
    pub const MAX: Self = Self { item_count: u64::MAX, byte_count: u64::MAX };

    fn add_item(self, byte_count: u64) -> Self {
        Self { item_count: self.item_count + 1, byte_count: self.byte_count + byte_count }
    }
}

impl Store {
    /// Checks that the disk, `account` and its ancestors can take one more item of `byte_count`.
    pub fn check_admission(
        &self,
        account: &Account,
        byte_count: u64,
    ) -> Result<(), AdmissionError> {
        // No account holds more than its ancestor, so one read usually decides for all levels.
        if let Some(top_usage) = account.iterate_keys().next().map(|key| self.read_usage(&key)) {
            let bounds = account.levels.iter().map(|level| (level.kind, top_usage, level.quota));
            if self.check_levels(bounds, byte_count).is_ok() {
                return Ok(());
            }
        }
        let levels = account.iterate_keys().zip(&account.levels);
        self.check_levels(
            levels.map(|(key, level)| (level.kind, self.read_usage(&key), level.quota)),
            byte_count,
        )
    }

    /// As [`Self::check_admission`], for a component that counts its items itself. `levels` has the
    /// kind, usage and quota of each account from the root's child down.
    pub fn check_levels(
        &self,
        levels: impl IntoIterator<Item = (AccountKind, Usage, Usage)>,
        byte_count: u64,
    ) -> Result<(), AdmissionError> {
        let available = ByteSize(self.ledger.available_bytes);
        let required = ByteSize(COPIES_PER_WRITE * (byte_count + ITEM_OVERHEAD_BYTES));
        if required > available {
            return Err(AdmissionError::DiskFull { required, available });
        }
        let mut share = ByteSize(available.0.saturating_mul(TOP_LEVEL_MULTIPLE));
        for (kind, usage, quota) in levels {
            let Usage { item_count, byte_count } = usage.add_item(byte_count);
            if item_count > quota.item_count || byte_count > quota.byte_count {
                return Err(AdmissionError::QuotaExceeded { kind, usage, quota });
            }
            if byte_count + item_count * ITEM_OVERHEAD_BYTES > share.0 {
                return Err(AdmissionError::ShareExceeded { kind, usage, share });
            }
            share.0 /= 2;
        }
        Ok(())
    }

    /// Adds one item. It checks nothing, so that admitted work can always continue.
    pub fn charge_account(&mut self, account: &Account, byte_count: u64) {
        self.update_usage(account, |usage| usage.add_item(byte_count));
    }

    /// Removes one item that was charged to `account` with the same `byte_count`.
    pub fn release_account(&mut self, account: &Account, byte_count: u64) {
        self.update_usage(account, |usage| {
            // The usage is durable, so a panic in production would repeat after every start.
            debug_assert!(
                usage.item_count > 0 && usage.byte_count >= byte_count,
                "{byte_count} bytes are released from {usage} of {:?}",
                account.levels
            );
            debug_assert!(usage.item_count > 1 || usage.byte_count == byte_count, "bytes leak");
            Usage {
                item_count: usage.item_count.saturating_sub(1),
                byte_count: usage.byte_count.saturating_sub(byte_count),
            }
        });
    }

    pub fn get_usage(&self, account: &Account) -> Usage {
        self.read_usage(&account.to_key())
    }

    /// Returns the first `limit` children of `parent` that have `kind` and a key above `after`,
    /// and that held an item at the end of the previous step.
    pub fn list_usage<K: Key>(
        &self,
        parent: &Account,
        kind: AccountKind,
        after: Option<&K>,
        limit: usize,
    ) -> Vec<(K, Usage)> {
        let AccountKey(prefix) = parent.clone().child(kind, &()).to_key();
        let (mut start, mut end) = (prefix.to_vec(), prefix.clone());
        if let Some(key) = after {
            key.encode_key(&mut start);
            start.push(0);
        }
        end[prefix.len() - 1] += 1;
        (self.scan(&USAGE, AccountKey(start.into())..AccountKey(end), limit).into_iter())
            .filter_map(|(key, usage)| {
                let key = K::decode_key(&mut &key.0[prefix.len()..]);
                Some((self.check_decoded(&USAGE, key)?, usage))
            })
            .collect()
    }

    /// Returns whether only the reserve is left. The machine then refuses work that adds data.
    pub fn is_disk_full(&self) -> bool {
        self.ledger.available_bytes == 0
    }

    /// Sets what the disk has left, beyond the reserve and all copies of the earlier writes.
    pub fn set_available_bytes(&mut self, available_bytes: u64) {
        self.ledger.available_bytes = available_bytes;
    }

    pub fn set_reserve(&mut self, reserve: Reserve) {
        self.ledger.reserve = reserve;
    }

    /// Returns whether so little is available that an account of any size may exceed its share.
    pub fn is_disk_nearly_full(&self) -> bool {
        self.ledger.available_bytes <= self.ledger.reserve.size_bytes
    }

    /// Returns whether admitted work may store an item of `byte_count`, whatever the shares. It leaves
    /// half of the reserve to the store's own deletions, or an eighth if it is a small completion.
    pub fn can_use_reserve(&self, purpose: ReservePurpose, byte_count: u64) -> bool {
        let Reserve { size_bytes, free_bytes } = self.ledger.reserve;
        let min_free_bytes = match (purpose, byte_count) {
            (ReservePurpose::Completion, ..=MAX_SMALL_ITEM_BYTES) => size_bytes / 8,
            _ => size_bytes / 2,
        };
        self.is_disk_nearly_full()
            && min_free_bytes + COPIES_PER_WRITE * (byte_count + ITEM_OVERHEAD_BYTES) <= free_bytes
    }

    pub fn available_bytes(&self) -> u64 {
        self.ledger.available_bytes
    }

    pub(super) fn write_changed_accounts(&mut self) {
        for (key, usage) in std::mem::take(&mut self.ledger.changed_accounts) {
            match usage.item_count {
                0 => self.delete(&USAGE, &key),
                _ => self.put(&USAGE, &key, &usage),
            }
        }
    }

    fn read_usage(&self, key: &AccountKey) -> Usage {
        let changed_usage = self.ledger.changed_accounts.get(key).copied();
        changed_usage.or_else(|| self.get(&USAGE, key)).unwrap_or_default()
    }

    fn update_usage(&mut self, account: &Account, update: impl Fn(Usage) -> Usage) {
        for key in account.iterate_keys() {
            let usage = update(self.read_usage(&key));
            self.ledger.changed_accounts.insert(key, usage);
        }
    }
}

impl Ledger {
    pub fn new() -> Self {
        Self {
            available_bytes: u64::MAX,
            reserve: Reserve::UNLIMITED,
            changed_accounts: HashMap::default(),
        }
    }

    pub fn charge_write(&mut self, write: Write) {
        let byte_count = COPIES_PER_WRITE * write.compute_size() as u64;
        self.available_bytes = self.available_bytes.saturating_sub(byte_count);
        self.reserve.free_bytes = self.reserve.free_bytes.saturating_sub(byte_count);
    }
}

/// It is the whole key of its table, so it needs no terminator.
impl Key for AccountKey {
    fn encode_key(&self, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(&self.0);
    }

    fn decode_key(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self(SmallVec::from_slice(std::mem::take(bytes))))
    }
}

impl fmt::Display for AccountKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.0)
    }
}

impl fmt::Display for Usage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} items with {}", self.item_count, ByteSize(self.byte_count))
    }
}
