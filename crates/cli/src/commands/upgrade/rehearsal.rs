//! The checks before an upgrade is scheduled.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use zoweave_runtime::monitoring::DiskSpace;
use zoweave_runtime::store::{Migration, disk, migrate_store};

/// Within the data directory, which may be the only writable one on its file system.
const REHEARSAL_DIRECTORY: &str = "upgrade-rehearsal";

pub struct Rehearsal {
    pub duration: Duration,
    /// The migrated store, since the snapshot may end up sharing no file with it.
    pub required_bytes: u64,
    pub available_bytes: u64,
}

/// Fails unless `binary` is the release that wrote `format_version`.
pub fn check_previous_binary(binary: &Path, format_version: u32) -> Result<()> {
    let output = Command::new(binary).arg("--version").stdin(Stdio::null()).output()?;
    let (version, expected) =
        (String::from_utf8_lossy(&output.stdout), format!("zoweave 0.{format_version}."));
    ensure!(
        version.starts_with(&expected),
        "its --version is {:?}, but a store of format {format_version} needs {expected}x",
        version.lines().next().unwrap_or_default()
    );
    Ok(())
}

/// Performs the steps of the switch on a copy of the store, which a process may be running on.
pub async fn rehearse_switch(data_directory: &Path, migrations: &[Migration]) -> Result<Rehearsal> {
    let copy = data_directory.join(REHEARSAL_DIRECTORY);
    if copy.try_exists()? {
        std::fs::remove_dir_all(&copy)?;
    }
    let available_bytes = DiskSpace::measure(data_directory)?.available_bytes;
    // The copy, its rewritten rows, and as much again for the running process.
    let min_bytes = 3 * measure_files(data_directory)?;
    ensure!(
        available_bytes >= min_bytes,
        "it needs {} of free space, three times the store's size, but {} is available",
        ByteSize(min_bytes),
        ByteSize(available_bytes)
    );
    zoweave_runtime::files::create_private_directory(&copy)?;
    let result = migrate_copy(data_directory, &copy, migrations).await;
    std::fs::remove_dir_all(&copy).with_context(|| format!("cannot remove {}", copy.display()))?;
    result.map(|(duration, required_bytes)| Rehearsal { duration, required_bytes, available_bytes })
}

/// Returns the duration without the copying, and the size of the result.
async fn migrate_copy(
    data_directory: &Path,
    copy: &Path,
    migrations: &[Migration],
) -> Result<(Duration, u64)> {
    disk::copy_store(data_directory, copy, disk::CopySource::DataDirectory)?;
    let start = Instant::now();
    disk::link_store(copy, &copy.join(super::SNAPSHOT_DIRECTORY))?;
    let (mut store, mut writer) = disk::open_store(copy)?;
    migrate_store(&mut store, &mut writer, migrations).await?;
    Ok((start.elapsed(), measure_files(copy)?))
}

/// Skips a file that a compaction deletes meanwhile.
fn measure_files(directory: &Path) -> Result<u64> {
    let entries = directory.read_dir()?.filter_map(|entry| entry.ok()?.metadata().ok());
    Ok(entries.filter(|entry| entry.is_file()).map(|entry| entry.size()).sum())
}
