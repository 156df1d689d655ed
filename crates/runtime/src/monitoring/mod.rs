//! What hubs and nodes report to their operators.
//!
//! A machine counts in plain integers that it owns. A scrape copies them, and only then builds a
//! Prometheus registry, so an unobserved process spends neither memory nor time on one.

mod histogram;
mod metrics;
mod webhook;

use std::io;
use std::path::Path;
use std::sync::atomic::AtomicU64;

use serde::{Deserialize, Serialize};

pub use self::histogram::LatencyHistogram;
pub use self::metrics::Metrics;
pub use self::webhook::{Webhook, WebhookUrl};

/// The frames that all links of this process have received.
pub(crate) static RECEIVED_FRAME_COUNT: AtomicU64 = AtomicU64::new(0);
/// The syncs of this process's store files.
pub(crate) static SYNC_COUNT: AtomicU64 = AtomicU64::new(0);

/// What the driver measures around its machine.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct DriverStatistics {
    /// From the start of a sync until the driver sees it complete. Overlapping syncs are skipped.
    pub commit_latency: LatencyHistogram,
    /// How long a step keeps the machine from handling further inputs.
    pub step_duration: LatencyHistogram,
}

/// The size of a file system.
#[derive(Debug, Clone, Copy)]
pub struct DiskSpace {
    pub available_bytes: u64,
    pub total_bytes: u64,
}

impl DiskSpace {
    /// Measures the file system that holds `path`.
    pub fn measure(path: &Path) -> io::Result<Self> {
        let statistics = rustix::fs::statvfs(path)?;
        Ok(Self {
            available_bytes: statistics.f_bavail.saturating_mul(statistics.f_frsize),
            total_bytes: statistics.f_blocks.saturating_mul(statistics.f_frsize),
        })
    }
}
