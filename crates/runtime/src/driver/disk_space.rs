//! How much a process may still write.

use std::path::Path;

use crate::monitoring::DiskSpace;

/// The machine refuses new work before it uses this space, so that the work it has already
/// accepted, which includes deletions, can still commit.
const RESERVED_BYTES: u64 = 64 << 20;

/// Returns the free space of the file system of `directory`, less the reserve.
pub fn measure_usable_bytes(directory: &Path) -> u64 {
    DiskSpace::measure(directory).map_or(u64::MAX, |DiskSpace { available_bytes, total_bytes }| {
        available_bytes.saturating_sub(RESERVED_BYTES.min(total_bytes / 4))
    })
}
