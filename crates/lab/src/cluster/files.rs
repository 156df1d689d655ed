//! Syncs, measures and damages directories.

use std::fs::OpenOptions;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use rand::RngExt;
use zoweave_launcher::directories::list_files;

use crate::plan::random::PlanRng;

/// Enough that some hit live data, even in a file that is mostly free pages.
const FLIPPED_BITS_PER_FILE: usize = 16;

/// Makes the files under `directory` survive a power loss.
pub(super) fn sync_directory(directory: &Path) -> io::Result<()> {
    list_files(directory)?.iter().try_for_each(|path| {
        std::fs::File::open(path)?.sync_all()?;
        zoweave_runtime::files::sync_parent_directory(path)
    })
}

/// Returns the allocated bytes. A file that disappears meanwhile counts as empty.
pub(super) fn measure_directory(directory: &Path) -> u64 {
    let paths = list_files(directory).unwrap_or_default();
    paths
        .iter()
        .filter_map(|path| path.metadata().ok())
        .map(|metadata| metadata.blocks() * 512)
        .sum()
}

/// Damages each file of at least one disk block. Damage to a small version file would hide whether
/// the process detects the damage to its data.
pub(super) fn flip_bits(directory: &Path, rng: &mut PlanRng) -> io::Result<()> {
    for path in list_files(directory)? {
        let file = OpenOptions::new().read(true).write(true).open(&path)?;
        let length = file.metadata()?.len();
        for _ in (0..FLIPPED_BITS_PER_FILE).filter(|_| length >= 512) {
            let (offset, mut byte) = (rng.random_range(0..length), [0]);
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ 1 << rng.random_range(0..8)], offset)?;
        }
    }
    Ok(())
}
