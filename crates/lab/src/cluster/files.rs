//! Copies, removes, measures and damages directories.

use std::fs::OpenOptions;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rand::RngExt;
use zoweave_runtime::files::add_context;

use crate::plan::random::PlanRng;

/// Enough that some hit live data, even in a file that is mostly free pages.
const FLIPPED_BITS_PER_FILE: usize = 16;

/// Lists the files under `directory`, in a stable order.
fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in std::fs::read_dir(directory).map_err(add_context("list", directory))? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            paths.extend(list_files(&entry.path())?);
        } else {
            paths.push(entry.path());
        }
    }
    paths.sort();
    Ok(paths)
}

/// Makes `destination` a copy of `source`.
pub(super) fn replace_directory(source: &Path, destination: &Path) -> io::Result<()> {
    let paths = list_files(source)?;
    remove_directory(destination)?;
    std::fs::create_dir_all(destination)?;
    std::fs::set_permissions(destination, source.metadata()?.permissions())?;
    for path in paths {
        let copy =
            destination.join(path.strip_prefix(source).expect("the path was listed under source"));
        std::fs::create_dir_all(copy.parent().unwrap_or(destination))?;
        std::fs::copy(&path, copy).map_err(add_context("copy", &path))?;
    }
    Ok(())
}

pub(super) fn remove_directory(directory: &Path) -> io::Result<()> {
    match std::fs::remove_dir_all(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.map_err(add_context("remove", directory)),
    }
}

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
