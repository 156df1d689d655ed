//! How much a store may still admit, so that it can always finish and delete what it holds.
//!
//! Deleting a row needs space before it frees any: in the log, in a checkpoint, and for the merge
//! that drops the row, whose output can be as large as the blocks of all runs.

use crate::monitoring::DiskSpace;
use crate::store::Reserve;

/// For the log and the checkpoints of admitted work, and for moving the values of one segment.
const MAX_FIXED_RESERVE_BYTES: u64 = 64 << 20;

/// What the rows that a store already holds will still write.
pub struct PendingWrites {
    pub unsynced_log_bytes: u64,
    pub memtable_bytes: u64,
    pub block_bytes: u64,
    /// How much of that the running checkpoint and compactions have written.
    pub unlisted_bytes: u64,
}

impl DiskSpace {
    /// Returns the space that an empty store could use.
    pub fn subtract_fixed_reserve(self) -> u64 {
        self.available_bytes.saturating_sub(self.compute_fixed_reserve())
    }

    /// A segment of several values is at most this large, so that they can move on a full disk.
    pub(super) fn compute_value_segment_bytes(self) -> u64 {
        self.compute_fixed_reserve() / 4
    }

    fn compute_fixed_reserve(self) -> u64 {
        MAX_FIXED_RESERVE_BYTES.min(self.total_bytes / 4)
    }
}

impl PendingWrites {
    /// A memtable is written by its checkpoint, and then by a merge.
    pub fn compute_segment_bytes(&self) -> u64 {
        2 * self.memtable_bytes + self.block_bytes
    }

    pub fn compute_reserve(&self, space: DiskSpace) -> Reserve {
        let unwritten_bytes = self.compute_segment_bytes().saturating_sub(self.unlisted_bytes);
        let free_bytes =
            space.available_bytes.saturating_sub(self.unsynced_log_bytes + unwritten_bytes);
        Reserve { size_bytes: space.compute_fixed_reserve(), free_bytes }
    }
}
