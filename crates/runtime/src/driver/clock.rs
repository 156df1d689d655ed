//! The real clocks, and the detection of a suspension.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use zoweave_protocol::{Instant, Now, Timestamp};

use crate::files;

pub struct Clock {
    origin: tokio::time::Instant,
    offset_file: Option<PathBuf>,
    offset_milliseconds: i64,
    /// Both clocks at the last call of `measure_gap`.
    last_reading: Now,
}

impl Clock {
    pub fn new(offset_file: Option<PathBuf>) -> Self {
        let origin = tokio::time::Instant::now();
        let mut clock =
            Self { origin, offset_file, offset_milliseconds: 0, last_reading: Now::default() };
        clock.reload_offset();
        clock.measure_gap();
        clock
    }

    pub fn read_time(&self) -> Now {
        let (monotonic, wall) = (self.read_monotonic_time(), Timestamp::from(SystemTime::now()));
        Now { monotonic, wall: Timestamp(wall.0.saturating_add_signed(self.offset_milliseconds)) }
    }

    /// Returns the time since the previous call. It takes the larger advance of the two clocks,
    /// because the monotonic clock stands still while a machine sleeps. A hypervisor that continues both
    /// clocks from a memory snapshot, as Firecracker does, leaves no gap.
    pub fn measure_gap(&mut self) -> Duration {
        let now = self.read_time();
        let previous = std::mem::replace(&mut self.last_reading, now);
        now.monotonic.duration_since(previous.monotonic).max(now.wall.duration_since(previous.wall))
    }

    /// A missing file means no offset. A file that is being written leaves the offset unchanged.
    pub fn reload_offset(&mut self) {
        let Some(path) = &self.offset_file else { return };
        self.offset_milliseconds = files::read_text(path)
            .map_or(0, |text| text.parse().unwrap_or(self.offset_milliseconds));
    }

    pub fn convert_deadline(&self, deadline: Instant) -> tokio::time::Instant {
        self.origin + deadline.duration_since(Instant(0))
    }

    pub fn read_monotonic_time(&self) -> Instant {
        Instant(0) + self.origin.elapsed()
    }
}
