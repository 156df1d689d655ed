//! Takes a running hub's or node's backups at the configured interval.
//!
//! The bucket says when the last one was taken, so the schedule outlasts restarts, restores and
//! takeovers. A child process takes each backup, since that opens every file of the store, and the
//! server's descriptors and memory have fixed shares.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use tokio::process::Command;
use tokio::task::JoinSet;
use zoweave_protocol::Timestamp;
use zoweave_runtime::config::BackupConfig;

use super::archive::parse_recipients;
use super::bucket::{Bucket, check_endpoint, parse_configured_url};
use super::subject::Subject;

const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the delay of a retry, and of noticing another process's backup or a step of the clock.
const MAX_CHECK_INTERVAL: Duration = Duration::from_mins(10);
/// How soon a standby notices that it has become active.
const STANDBY_CHECK_INTERVAL: Duration = Duration::from_secs(10);

struct Schedule {
    subject: Subject,
    config: BackupConfig,
    path: PathBuf,
    executable: PathBuf,
}

/// Takes backups until the result is dropped. Fails if the table `[backup]` is invalid.
pub fn spawn_backups(subject: Subject, path: &Path) -> Result<JoinSet<()>> {
    let mut task = JoinSet::new();
    if let Some(config) = subject.config().backup.clone() {
        check_backup_config(&config)?;
        let (path, executable) = (path.to_owned(), std::env::current_exe()?);
        task.spawn(Schedule { subject, config, path, executable }.run());
    }
    Ok(task)
}

pub fn check_backup_config(config: &BackupConfig) -> Result<()> {
    ensure!(config.interval >= MIN_INTERVAL, "backup.interval must be at least {MIN_INTERVAL:?}");
    parse_configured_url(config)?;
    check_endpoint(config)?;
    parse_recipients(config).map(drop)
}

impl Schedule {
    async fn run(self) {
        let check_interval = (self.config.interval / 4).clamp(MIN_INTERVAL, MAX_CHECK_INTERVAL);
        // The server first opens and perhaps migrates its store.
        let mut delay = MIN_INTERVAL;
        loop {
            tokio::time::sleep(delay).await;
            if self.subject.require_current_store().await.is_err() {
                self.config.set_last_time(None);
                delay = check_interval.min(STANDBY_CHECK_INTERVAL);
                continue;
            }
            // Until a backup is known, the age counts from now.
            self.config
                .set_last_time(self.config.get_last_time().or(Some(SystemTime::now().into())));
            delay = match self.back_up_if_due().await {
                Ok(delay) => delay.min(check_interval),
                Err(error) => {
                    tracing::error!(error = format!("{error:#}"), "the scheduled backup failed");
                    check_interval
                }
            };
        }
    }

    /// Returns the time until the next call is due.
    async fn back_up_if_due(&self) -> Result<Duration> {
        let (config, series) = (self.subject.config(), self.subject.derive_series()?);
        let bucket = Bucket::open(config, None)?;
        if let Some(latest) =
            bucket.find_latest_backup(&series, config.settings.max_clock_skew).await?
        {
            self.config.set_last_time(Some(latest.created_at));
            let delay = (latest.created_at + self.config.interval)
                .duration_since(Timestamp::from(SystemTime::now()));
            if !delay.is_zero() {
                return Ok(delay);
            }
        }
        let mut command = Command::new(&self.executable);
        command.args([self.subject.role(), "backup", "--"]).arg(&self.path);
        let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await?;
        let [stdout, stderr] =
            [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        ensure!(output.status.success(), "{}: {}", output.status, stderr.trim());
        tracing::info!(result = stdout.trim(), "took the scheduled backup");
        if !stderr.is_empty() {
            tracing::warn!(warning = stderr.trim(), "the scheduled backup has a warning");
        }
        Ok(MIN_INTERVAL)
    }
}
