//! Reserves a file's whole size before its first part, so that an admitted file can be completed.

use std::collections::VecDeque;
use std::time::Duration;

use bytesize::ByteSize;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AgentId, FailureReason, HubId, Instant};
use zoweave_runtime::Store;
use zoweave_runtime::store::{Account, AccountKind, Usage};

use super::Files;
use super::assembly::build_initial_state;
use super::tables::{FileKey, FileState, StoredFile};
use crate::Context;

const ALL_FILES: AccountKind = AccountKind("file store");
const HUB: AccountKind = AccountKind("hub");
const ORIGIN: AccountKind = AccountKind("agent");
/// Bounds the memory of one origin's files, at about 1 KiB each.
const MAX_FILE_COUNT: u64 = 65_536;
/// The ledger admits an item only if the disk could hold this many copies.
const DISK_SPACE_FACTOR: u64 = 3;
/// A deletion frees its disk space some time later, and no event reports that.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Admission {
    /// What the partial files still lack. The ledger's available space includes it.
    unwritten_bytes: u64,
    /// By sender and in order, so that a file holds no space while it waits for an earlier message.
    waiting_files: HashMap<AgentId, VecDeque<FileKey>>,
    retry_at: Instant,
}

pub(super) enum Refusal {
    /// The file would not fit even if the node held no other.
    Permanent(String),
    Temporary(String),
}

impl Admission {
    pub fn add_loaded_file(&mut self, key: FileKey, row: &StoredFile) {
        self.unwritten_bytes += count_unwritten_bytes(key, row);
    }

    pub fn add_waiting_file(&mut self, key: FileKey) {
        self.waiting_files.entry(key.origin).or_default().push_back(key);
        self.retry_at = Instant::default();
    }

    pub fn check_file(
        &self,
        context: &Context,
        key: FileKey,
        hub: Option<HubId>,
    ) -> Result<(), Refusal> {
        check_size(context, key.size_bytes).map_err(Refusal::Permanent)?;
        let (store, size) = (&context.io.store, ByteSize(key.size_bytes));
        let quota =
            Usage { item_count: MAX_FILE_COUNT, byte_count: context.config.file_quota_bytes };
        let unreserved = ByteSize(store.available_bytes().saturating_sub(self.unwritten_bytes));
        let cause = match store.check_admission(&build_account(key, hub).with_quota(quota), size.0)
        {
            Err(error) => error.to_string(),
            Ok(()) if size > unreserved => format!("other files leave {unreserved} of the disk"),
            Ok(()) => return Ok(()),
        };
        Err(Refusal::Temporary(format!("the node cannot store a file of {size} now: {cause}")))
    }

    pub fn update_accounts(
        &mut self,
        store: &mut Store,
        key: FileKey,
        old_row: &StoredFile,
        new_row: &StoredFile,
    ) {
        self.unwritten_bytes += count_unwritten_bytes(key, new_row);
        self.unwritten_bytes -= count_unwritten_bytes(key, old_row);
        match (is_charged(old_row), is_charged(new_row)) {
            (false, true) => store.charge_account(&build_account(key, new_row.hub), key.size_bytes),
            (true, false) => {
                store.release_account(&build_account(key, old_row.hub), key.size_bytes)
            }
            _ => {}
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        (!self.waiting_files.is_empty()).then_some(self.retry_at)
    }
}

impl Files {
    pub(super) fn admit_waiting_files(&mut self, context: &mut Context) {
        let now = context.io.now.monotonic;
        if self.admission.next_timeout().is_none_or(|time| now < time) {
            return;
        }
        self.admission.retry_at = now + RETRY_INTERVAL;
        let mut waiting_files = std::mem::take(&mut self.admission.waiting_files);
        waiting_files.retain(|_, keys| {
            while keys.pop_front_if(|key| self.decide_admission(context, *key)).is_some() {}
            !keys.is_empty()
        });
        self.admission.waiting_files = waiting_files;
    }

    /// Returns false if the file must wait.
    fn decide_admission(&mut self, context: &mut Context, key: FileKey) -> bool {
        let entry = self.entries.get(&key);
        let Some(entry) = entry.filter(|entry| entry.row.state == FileState::AwaitingSpace) else {
            return true;
        };
        let state = match self.admission.check_file(context, key, entry.row.hub) {
            Ok(()) => build_initial_state(),
            Err(Refusal::Temporary(_)) => return false,
            Err(Refusal::Permanent(reason)) => {
                tracing::warn!(sender = %key.origin, recipient = %key.agent, reason, "refused a file");
                FileState::Failed(FailureReason::TooLarge)
            }
        };
        self.update_row(&mut context.io.store, key, |row| row.state = state);
        true
    }
}

/// Fails if a file of `size_bytes` would not fit even if the node held no other.
pub(super) fn check_size(context: &Context, size_bytes: u64) -> Result<(), String> {
    let (store, size) = (&context.io.store, ByteSize(size_bytes));
    let quota = ByteSize(context.config.file_quota_bytes);
    let held_bytes = store.get_usage(&Account::root().child(ALL_FILES, &())).byte_count;
    let space = ByteSize(store.available_bytes().saturating_add(held_bytes));
    let required = ByteSize(DISK_SPACE_FACTOR * size_bytes);
    if size > quota {
        Err(format!("the file has {size}, which exceeds the node's file_quota of {quota}"))
    } else if required > space {
        Err(format!("a file of {size} requires {required} of disk space, and the node has {space}"))
    } else {
        Ok(())
    }
}

fn build_account(key: FileKey, hub: Option<HubId>) -> Account {
    let hub = hub.unwrap_or(HubId::MIN);
    Account::root().child(ALL_FILES, &()).child(HUB, &hub).child(ORIGIN, &key.origin)
}

fn is_charged(row: &StoredFile) -> bool {
    matches!(row.state, FileState::Partial { .. } | FileState::Complete)
}

fn count_unwritten_bytes(key: FileKey, row: &StoredFile) -> u64 {
    match row.state {
        FileState::Partial { .. } => key.size_bytes - key.compute_offset(row.stored_part_count),
        _ => 0,
    }
}
