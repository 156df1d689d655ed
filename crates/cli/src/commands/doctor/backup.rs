//! Checks the age of the latest backup in the configured bucket.

use std::time::{Duration, SystemTime};

use zoweave_protocol::Timestamp;

use super::report::Report;
use super::run_probe;
use crate::commands::backup::{BackupSecret, Bucket, Subject, check_backup_config};

const REMEDY: &str = "read the process's log, and see docs/runbooks/backup.md";

/// Without a table `[backup]` there is no finding.
pub async fn check_backups(report: &mut Report, subject: &Subject) {
    let Some(config) = &subject.config().backup else { return };
    let find_latest = async {
        check_backup_config(config)?;
        BackupSecret::read(subject.config())?;
        let (bucket, series) = (Bucket::open(subject.config(), None)?, subject.derive_series()?);
        bucket.find_latest_backup(&series, subject.config().settings.max_clock_skew).await
    };
    match run_probe(find_latest).await {
        Err(error) => report.add_error(
            "backup",
            error,
            "correct the table [backup], secrets/backup.credentials and secrets/backup.secret",
        ),
        Ok(None) => {
            report.add_warning("backup", format!("{} has no backup yet", config.url), REMEDY)
        }
        Ok(Some(backup)) => {
            let age = Timestamp::from(SystemTime::now()).duration_since(backup.created_at);
            let text = humantime::format_duration(Duration::from_secs(age.as_secs()));
            let message = format!("the latest backup is {text} old: {}", backup.url);
            match age <= config.interval.saturating_mul(2) {
                true => report.add_success("backup", message),
                false => report.add_error("backup", message, REMEDY),
            }
        }
    }
}
