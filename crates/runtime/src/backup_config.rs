//! The table `[backup]` of a configuration file, and what the process knows of its backups.

use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use zoweave_protocol::Timestamp;

/// Where scheduled backups go. docs/configuration.md describes the keys.
#[derive(Debug, Clone, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackupConfig {
    pub url: String,
    pub endpoint: String,
    #[serde(default = "get_default_region")]
    pub region: String,
    pub recipients: Vec<String>,
    #[serde(default = "get_default_interval", with = "humantime_serde")]
    pub interval: Duration,
    #[serde(default = "get_default_kept_count", rename = "keep")]
    pub kept_count: NonZeroUsize,
    /// From which the metrics count the last backup's age, while this process is to take backups.
    /// All clones share it.
    #[serde(skip)]
    last_time: Arc<Mutex<Option<Timestamp>>>,
}

impl BackupConfig {
    /// In the secrets directory.
    pub const CREDENTIALS_FILE: &str = "backup.credentials";
    /// In the secrets directory. It authenticates the backups.
    pub const SECRET_FILE: &str = "backup.secret";

    pub fn get_last_time(&self) -> Option<Timestamp> {
        *self.last_time.lock().expect("no holder panics")
    }

    pub fn set_last_time(&self, time: Option<Timestamp>) {
        *self.last_time.lock().expect("no holder panics") = time;
    }
}

fn get_default_region() -> String {
    "us-east-1".to_owned()
}

fn get_default_interval() -> Duration {
    Duration::from_hours(24)
}

fn get_default_kept_count() -> NonZeroUsize {
    NonZeroUsize::new(14).expect("it is not zero")
}
