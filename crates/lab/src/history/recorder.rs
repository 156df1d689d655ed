//! The run's clock, together with the history that its times are written to.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use tokio::time::Instant;
use zoweave_protocol::Timestamp;

use super::{End, HistoryWriter, LabError, MILLISECOND, NEVER, Time, convert_to_time};

pub struct Recorder {
    writer: HistoryWriter,
    /// Unset during setup, whose length is not known in advance.
    origin: OnceLock<Origin>,
    has_ended: AtomicBool,
}

struct Origin {
    instant: Instant,
    /// The run's time at `instant`.
    time: Time,
    /// This host's wall clock at time 0.
    wall_epoch: Time,
}

/// Returns this host's wall clock, in microseconds since the Unix epoch.
pub fn read_wall_clock() -> Time {
    convert_to_time(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
}

impl Recorder {
    pub fn new(writer: HistoryWriter) -> Self {
        Self { writer, origin: OnceLock::new(), has_ended: AtomicBool::new(false) }
    }

    /// Makes time 0 the moment at which this host's wall clock shows `wall_epoch`. From then on the
    /// run's time follows the monotonic clock.
    pub fn start_clock(&self, wall_epoch: Time) {
        let (instant, time) = (Instant::now(), read_wall_clock() - wall_epoch);
        self.origin.get_or_init(|| Origin { instant, time, wall_epoch });
    }

    /// Returns false during setup and cleanup.
    pub fn is_running(&self) -> bool {
        self.origin.get().is_some() && !self.has_ended.load(Ordering::SeqCst)
    }

    /// Writes the last record, and makes the history durable.
    pub async fn finish_history(&self, end: End) -> std::io::Result<()> {
        self.has_ended.store(true, Ordering::SeqCst);
        self.append(end);
        self.sync().await
    }

    pub fn now(&self) -> Time {
        self.origin
            .get()
            .map_or(-NEVER, |origin| origin.time + convert_to_time(origin.instant.elapsed()))
    }

    /// Converts a reading of a process's wall clock. An injected offset stays in the result.
    pub fn convert_timestamp(&self, timestamp: Timestamp) -> Time {
        let wall_epoch = self.origin.get().map_or(0, |origin| origin.wall_epoch);
        (timestamp.0 as Time).saturating_mul(MILLISECOND).clamp(0, NEVER) - wall_epoch
    }

    pub async fn sleep_until(&self, time: Time) {
        if let Some(duration) = self.compute_remaining(time) {
            tokio::time::sleep(duration).await;
        }
    }

    /// Returns `None` once `time` has come.
    pub fn compute_remaining(&self, time: Time) -> Option<Duration> {
        u64::try_from(time - self.now()).ok().map(Duration::from_micros)
    }

    pub fn record_error(&self, error: &anyhow::Error) {
        self.append(LabError { time: self.now(), message: format!("{error:#}") });
    }
}

impl std::ops::Deref for Recorder {
    type Target = HistoryWriter;

    fn deref(&self) -> &HistoryWriter {
        &self.writer
    }
}
