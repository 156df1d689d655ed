//! A host's disk: an ordered map, or the server's own store with that map as its model.

mod real_store;
mod volume;

use zoweave_protocol::Instant;
use zoweave_runtime::Store;
use zoweave_runtime::store::{Batch, CommitNumber, MemoryDisk, Reserve, Snapshot};

use self::real_store::RealStore;
use crate::StopKind;

#[derive(Default)]
pub struct Disk {
    model: MemoryDisk,
    real_store: Option<RealStore>,
    pub free_space: FreeSpace,
}

/// What other programs leave of the disk.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum FreeSpace {
    #[default]
    All,
    /// The process refuses new work.
    OnlyReserve,
    /// The writes of a real store fail too.
    None,
}

impl Disk {
    /// Moves the rows of a stopped process to a real store on a volume of `capacity_bytes`.
    pub fn use_real_store(&mut self, seed: u64, capacity_bytes: u64) {
        self.real_store = Some(RealStore::new(seed, capacity_bytes, &self.take_snapshot()));
    }

    pub fn has_real_store(&self) -> bool {
        self.real_store.is_some()
    }

    /// Returns how often a write of the real store had to wait for space.
    pub fn blocked_task_count(&self) -> u64 {
        self.real_store.as_ref().map_or(0, |store| store.blocked_task_count)
    }

    pub fn open_store(&mut self, now: Instant) -> Store {
        let model_store = self.model.open_store();
        self.real_store.as_mut().map_or(model_store, |store| store.open_store(now))
    }

    pub fn write_batch(&mut self, batch: Batch) {
        if let Some(store) = &mut self.real_store {
            store.write_batch(batch.clone());
        }
        self.model.write(batch);
    }

    pub fn unsynced_batch_count(&self) -> usize {
        self.model.unsynced_batch_count()
    }

    pub fn start_sync(&mut self) {
        if let Some(store) = &mut self.real_store {
            store.writer().start_sync();
        }
    }

    /// Returns the last of the `batch_count` commits that the sync covers, unless the disk is full.
    pub fn finish_sync(&mut self, batch_count: usize) -> Option<CommitNumber> {
        let commit = self.model.sync_prefix(0) + batch_count as u64;
        let is_durable = self.get_open_store().is_none_or(|store| store.finish_syncs() >= commit);
        is_durable.then(|| self.model.sync_prefix(batch_count))
    }

    /// Runs some of a real store's checkpoints and compactions.
    pub fn advance_tasks(&mut self, now: Instant) {
        let is_synced = self.unsynced_batch_count() == 0;
        if let Some(store) = self.get_open_store() {
            if is_synced {
                // The log must still rotate.
                store.finish_syncs();
            }
            store.advance_tasks(now);
        }
    }

    pub fn measure_available_bytes(&mut self) -> u64 {
        let store = self.get_open_store();
        let byte_count = store.map_or(u64::MAX, |store| store.writer().measure_available_bytes());
        if self.free_space == FreeSpace::All { byte_count } else { 0 }
    }

    /// Returns the reserve as of the last [`Self::measure_available_bytes`].
    pub fn get_reserve(&mut self) -> Reserve {
        let reserve =
            self.get_open_store().map_or(Reserve::UNLIMITED, |store| store.writer().reserve());
        if self.free_space == FreeSpace::None { Reserve::EXHAUSTED } else { reserve }
    }

    /// Keeps a prefix of the unsynced batches. It panics unless a real store has done the same.
    pub fn close_store(&mut self, kind: StopKind, rng: &mut impl rand::RngExt) {
        let unsynced_count = self.unsynced_batch_count();
        let Some(rows) = self.get_open_store().map(|store| store.close_store(kind)) else {
            self.model.sync_prefix(match kind {
                StopKind::Graceful | StopKind::Suspension => unsynced_count,
                StopKind::Kill => rng.random_range(0..=unsynced_count),
                StopKind::PowerLoss => 0,
            });
            return;
        };
        while self.take_snapshot() != rows {
            assert!(
                self.unsynced_batch_count() > 0,
                "after {kind:?} the rows match no commit since the last sync"
            );
            self.model.sync_prefix(1);
        }
    }

    /// Returns the durable rows, as a backup would.
    pub fn take_snapshot(&self) -> Snapshot {
        self.model.take_snapshot()
    }

    /// Replaces the rows of a stopped process.
    pub fn restore(&mut self, snapshot: Snapshot) {
        if let Some(store) = &mut self.real_store {
            store.restore(&snapshot);
        }
        self.model.restore(snapshot);
    }

    fn get_open_store(&mut self) -> Option<&mut RealStore> {
        let store = self.real_store.as_mut()?;
        store.volume.set_exhausted(self.free_space == FreeSpace::None);
        Some(store)
    }
}
