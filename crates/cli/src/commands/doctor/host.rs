//! Checks that need no network: the configuration, file modes and the disk.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use zoweave_runtime::config::CommonConfig;
use zoweave_runtime::files;
use zoweave_runtime::monitoring::DiskSpace;

use super::report::Report;
use crate::output::quote_shell_word;

pub const CONFIGURATION_REMEDY: &str = "correct or restore that file; see docs/configuration.md";

const LOW_SPACE: ByteSize = ByteSize::gib(1);
/// A message waits for several syncs, so this makes its latency noticeable.
const SLOW_SYNC_DURATION: Duration = Duration::from_millis(50);
const SYNC_SAMPLE_COUNT: usize = 5;

/// Reports a configuration that has loaded. `key` is the setting that holds `api_address`.
pub fn check_configuration(report: &mut Report, key: &str, api_address: SocketAddr) {
    report.add_success("configuration", "the settings, secrets and federation file are valid");
    if !api_address.ip().is_loopback() {
        report.add_warning(
            "configuration",
            format!("{key} = {api_address} accepts bearer tokens from other hosts without TLS"),
            "listen on 127.0.0.1, and use an SSH tunnel or a TLS proxy",
        );
    }
}

pub fn check_file_modes(report: &mut Report, config: &CommonConfig) {
    let mut paths = Vec::new();
    let mut result = find_exposed_paths(&config.secrets_directory, &mut paths);
    if result.is_ok() && config.data_directory.exists() {
        result = add_if_exposed(&config.data_directory, &mut paths);
    }
    let words: Vec<_> =
        paths.iter().map(|path| quote_shell_word(&path.to_string_lossy())).collect();
    match result {
        Err(error) => report.add_error("file_modes", error, "run this as the directory's owner"),
        Ok(()) if paths.is_empty() => {
            report.add_success("file_modes", "only the owner can access the secrets and the data")
        }
        Ok(()) => report.add_error(
            "file_modes",
            format!("other users have permissions on {}", words.join(", ")),
            &format!("chmod go-rwx {}", words.join(" ")),
        ),
    }
}

pub fn check_disk(report: &mut Report, data_directory: &Path) {
    if let Err(error) = zoweave_runtime::store::disk::read_format_version(data_directory) {
        let remedy = "mount the volume, correct data_directory, or run `restore`";
        report.add_error("store", error, remedy);
    }
    // `restore` creates a missing data directory.
    let directory = data_directory.ancestors().find(|path| path.exists()).unwrap_or(".".as_ref());
    match DiskSpace::measure(directory).and_then(|space| Ok((space, measure_sync(directory)?))) {
        Ok((space, sync_duration)) => {
            let is_full = space.subtract_fixed_reserve() == 0;
            assess_disk(report, ByteSize(space.available_bytes), is_full, sync_duration)
        }
        Err(error) => report.add_error(
            "disk",
            files::add_context("write to", directory)(error),
            "make data_directory a directory that this user can write, on a disk with free space",
        ),
    }
}

fn assess_disk(report: &mut Report, available: ByteSize, is_full: bool, sync_duration: Duration) {
    let message = format!("{available} is free, and a sync takes {sync_duration:.1?}");
    let space_remedy = "free space or enlarge the disk; never delete files in data_directory";
    if is_full {
        report.add_error("disk", format!("{message}; new messages are refused"), space_remedy);
    } else if available < LOW_SPACE {
        report.add_warning("disk", message, space_remedy);
    } else if sync_duration > SLOW_SYNC_DURATION {
        report.add_warning("disk", message, "move data_directory to a faster or less busy disk");
    } else {
        report.add_success("disk", message);
    }
}

fn find_exposed_paths(path: &Path, exposed_paths: &mut Vec<PathBuf>) -> io::Result<()> {
    add_if_exposed(path, exposed_paths)?;
    for entry in path.read_dir().map_err(files::add_context("list", path))? {
        add_if_exposed(&entry?.path(), exposed_paths)?;
    }
    Ok(())
}

fn add_if_exposed(path: &Path, exposed_paths: &mut Vec<PathBuf>) -> io::Result<()> {
    if path.metadata().map_err(files::add_context("inspect", path))?.mode() & 0o077 != 0 {
        exposed_paths.push(path.to_owned());
    }
    Ok(())
}

/// Returns the median time of a small durable write to an unnamed file.
fn measure_sync(directory: &Path) -> io::Result<Duration> {
    let mut file = tempfile::tempfile_in(directory)?;
    let mut durations = [Duration::ZERO; SYNC_SAMPLE_COUNT];
    for duration in &mut durations {
        let started_at = Instant::now();
        file.write_all(&[0; 4096])?;
        file.sync_data()?;
        *duration = started_at.elapsed();
    }
    durations.sort();
    Ok(durations[SYNC_SAMPLE_COUNT / 2])
}

#[cfg(test)]
mod tests {
    use super::super::report::Severity;
    use super::*;

    #[test]
    fn disk_severity_boundaries() {
        for (available, is_full, sync_duration, expected) in [
            (LOW_SPACE, false, SLOW_SYNC_DURATION, Severity::Ok),
            (LOW_SPACE, false, SLOW_SYNC_DURATION + Duration::from_nanos(1), Severity::Warning),
            (ByteSize(LOW_SPACE.0 - 1), false, Duration::ZERO, Severity::Warning),
            (ByteSize::mib(1), true, Duration::ZERO, Severity::Error),
        ] {
            let mut report = Report::default();
            assess_disk(&mut report, available, is_full, sync_duration);
            assert_eq!(report.count_findings(expected), 1, "{report}");
        }
    }
}
