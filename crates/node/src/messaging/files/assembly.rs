//! Hashes and stores the parts of an uploaded or fetched file, in order.
//!
//! Parts are committed together with the hash state that follows them. So a file continues at its
//! last commit after any crash or restore, and no part is read twice to verify the digest.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use sha2::digest::common::hazmat::SerializableState;
use sha2::{Digest, Sha256};
use zoweave_protocol::file::{FILE_PART_BYTES, compute_part_length};
use zoweave_protocol::file_transfer::MAX_WINDOW_PARTS;
use zoweave_protocol::{FailureReason, Instant};
use zoweave_runtime::machine::WorkerTask;
use zoweave_runtime::scheduling::{Cost, Job};

use super::Files;
use super::tables::{FileKey, FileState, PARTS, StoredPart};
use crate::Context;

/// Other messages wait for the step that stores them, and for its sync.
const MAX_PARTS_PER_TASK: usize = 8;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
const JOB: Job = Job("file assembly");

/// The parts of one file that are not yet stored.
#[derive(Default)]
pub(super) struct Assembly {
    /// The parts below this index are stored, or `task` has them.
    next_index: u64,
    parts: BTreeMap<u64, Bytes>,
    task: Option<WorkerTask<HashedParts>>,
}

/// A wait for the store's checkpoint. Further parts would make the store stop other messages too.
pub(super) struct Pause {
    started_at: Instant,
    pub retry_at: Instant,
}

struct HashedParts {
    parts: Vec<Bytes>,
    /// The file's state once they are stored.
    state: FileState,
}

impl Files {
    /// Returns false unless the part belongs to a partial file, within the window after its stored parts.
    pub(super) fn add_part(&mut self, key: FileKey, index: u64, bytes: Bytes) -> bool {
        let Some(row) = self.entries.get(&key).map(|entry| &entry.row) else { return false };
        if !matches!(row.state, FileState::Partial { .. })
            || compute_part_length(key.size_bytes, index) != Some(bytes.len())
            || index >= row.stored_part_count + MAX_WINDOW_PARTS
        {
            return false;
        }
        let assembly = (self.assemblies.entry(key)).or_insert_with(|| Assembly {
            next_index: row.stored_part_count,
            ..Assembly::default()
        });
        if index >= assembly.next_index {
            assembly.parts.insert(index, bytes);
        }
        true
    }

    /// Returns the index of the first part that is neither stored nor in memory.
    pub(super) fn find_first_missing_part(&self, key: FileKey) -> u64 {
        match self.assemblies.get(&key) {
            Some(assembly) => assembly.find_first_missing_part(),
            None => self.entries.get(&key).map_or(0, |entry| entry.row.stored_part_count),
        }
    }

    /// Frees the memory of the parts that follow a missing one.
    pub(super) fn discard_unordered_parts(&mut self, key: FileKey) {
        if let Some(assembly) = self.assemblies.get_mut(&key) {
            assembly.parts.split_off(&assembly.find_first_missing_part());
        }
    }

    /// Completes or fails a file of one part within this step, so that its message keeps its position.
    pub(super) fn store_only_part(&mut self, context: &mut Context, key: FileKey, bytes: Bytes) {
        self.assemblies.swap_remove(&key);
        context.io.budget.charge(JOB, Cost::of_bytes(bytes.len()));
        self.store_parts(context, key, hash_parts(key, Sha256::new(), 0, vec![bytes]));
    }

    pub(super) fn store_hashed_parts(&mut self, context: &mut Context) {
        let paused_at = self.assembly_pause.take().map(|pause| pause.started_at);
        // In reverse, since a removal moves the last assembly.
        for position in (0..self.assemblies.len()).rev() {
            let key = *self.assemblies.get_index(position).expect("position is in range").0;
            if context.io.store.awaits_checkpoint() {
                let now = context.io.now.monotonic;
                let started_at = paused_at.unwrap_or(now);
                let delay =
                    (now.duration_since(started_at) / 8).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
                self.assembly_pause = Some(Pause { started_at, retry_at: now + delay });
                return;
            }
            self.continue_assembly(context, key);
        }
    }

    fn continue_assembly(&mut self, context: &mut Context, key: FileKey) {
        while let Some(assembly) = self.assemblies.get_mut(&key) {
            if let Some(task) = &mut assembly.task {
                let Some(hashed) = task.take_result() else { return };
                assembly.task = None;
                self.store_parts(context, key, hashed);
                continue;
            }
            let FileState::Partial { hash_state } = &self.entries[&key].row.state else {
                self.assemblies.swap_remove(&key);
                return;
            };
            let start_index = assembly.next_index;
            let parts: Vec<_> = (start_index..)
                .map_while(|index| assembly.parts.remove(&index))
                .take(MAX_PARTS_PER_TASK)
                .collect();
            if parts.is_empty() {
                if assembly.parts.is_empty() {
                    self.assemblies.swap_remove(&key);
                }
                return;
            }
            assembly.next_index += parts.len() as u64;
            let (hasher, cost) = (load_hasher(hash_state), parts.iter().map(Bytes::len).sum());
            assembly.task =
                Some(context.io.workers.start_computation(Cost::of_bytes(cost), move || {
                    hash_parts(key, hasher, start_index, parts)
                }));
        }
    }

    fn store_parts(&mut self, context: &mut Context, key: FileKey, hashed: HashedParts) {
        let HashedParts { parts, state } = hashed;
        if let FileState::Failed(reason) = state {
            tracing::warn!(origin = %key.origin, sha256 = %key.sha256, "a file's content has another digest");
            return self.fail_file(context, key, reason);
        }
        let (row, store) = (&self.entries[&key].row, &mut context.io.store);
        let end_index = row.stored_part_count + parts.len() as u64;
        context.io.budget.charge(JOB, Cost::of_bytes(parts.len() * FILE_PART_BYTES / 4));
        for (index, bytes) in (row.stored_part_count..).zip(parts) {
            store.put(&PARTS, &(row.id, index), &StoredPart(bytes));
        }
        self.update_row(store, key, |row| (row.stored_part_count, row.state) = (end_index, state));
    }
}

impl Assembly {
    fn find_first_missing_part(&self) -> u64 {
        (self.next_index..).find(|index| !self.parts.contains_key(index)).expect("parts is finite")
    }
}

pub(super) fn build_initial_state() -> FileState {
    FileState::Partial { hash_state: Sha256::new().serialize().to_vec() }
}

/// An unreadable state makes the file fail the comparison of its digest.
fn load_hasher(hash_state: &[u8]) -> Sha256 {
    let hasher = hash_state.try_into().ok().and_then(|state| Sha256::deserialize(state).ok());
    hasher.unwrap_or_default()
}

fn hash_parts(
    key: FileKey,
    mut hasher: Sha256,
    start_index: u64,
    parts: Vec<Bytes>,
) -> HashedParts {
    parts.iter().for_each(|bytes| hasher.update(bytes));
    let state = if start_index + (parts.len() as u64) < key.count_parts() {
        FileState::Partial { hash_state: hasher.serialize().to_vec() }
    } else if hasher.finalize().0 == key.sha256.0 {
        FileState::Complete
    } else {
        FileState::Failed(FailureReason::PayloadDamaged)
    };
    HashedParts { parts, state }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The state is part of the storage format, so an update of the library must not change it.
    #[test]
    fn hash_state_encoding_is_stable() {
        let hash_state = Sha256::new().chain_update([7; 64]).serialize();
        let words = "5fd7d9828641af4607ed7103a54f0c549b37e116abfe30e55fa25d6fb3140218";
        assert_eq!(hex::encode(hash_state), format!("{words}01{}", "00".repeat(71)));
        let resumed = load_hasher(&hash_state).chain_update([7; 3]);
        assert_eq!(resumed.finalize(), Sha256::digest([7; 67]));
    }
}
