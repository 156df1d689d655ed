//! How much a process may still write.

use std::path::Path;

/// The machine refuses new work before it uses this space, so that the work it has already
/// accepted, which includes deletions, can still commit.
const RESERVED_BYTES: u64 = 64 << 20;

/// Returns the free space of the file system of `directory`, less the reserve.
pub fn measure_usable_bytes(directory: &Path) -> u64 {
    rustix::fs::statvfs(directory).map_or(u64::MAX, |statistics| {
        let total_bytes = statistics.f_blocks.saturating_mul(statistics.f_frsize);
        let available_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
        available_bytes.saturating_sub(RESERVED_BYTES.min(total_bytes / 4))
    })
}
