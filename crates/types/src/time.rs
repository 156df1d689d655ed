//! Time as plain values, so that the server and the simulator can both supply it.

use std::ops::{Add, Sub};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

/// The last millisecond of the year 9999, which is the last that RFC 3339 can represent.
const MAX_PRINTABLE_MILLISECONDS: u64 = 253_402_300_799_999;

/// Both clocks, read at the start of a step.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Now {
    /// For timeouts. It never steps.
    pub monotonic: Instant,
    /// For values that are stored or sent. It can step in either direction.
    pub wall: Timestamp,
}

/// Microseconds on this process's monotonic clock.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(pub u64);

/// Milliseconds since the Unix epoch.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct Timestamp(pub u64);

/// Implements arithmetic that saturates, since a timestamp can come from a peer.
macro_rules! implement_arithmetic {
    ($name:ident, $from_units:ident, $as_units:ident) => {
        impl $name {
            /// Returns zero if `earlier` is later than `self`.
            pub fn duration_since(self, earlier: Self) -> Duration {
                Duration::$from_units(self.0.saturating_sub(earlier.0))
            }
        }

        impl Add<Duration> for $name {
            type Output = Self;

            fn add(self, duration: Duration) -> Self {
                Self(self.0.saturating_add(duration.$as_units().try_into().unwrap_or(u64::MAX)))
            }
        }

        impl Sub<Duration> for $name {
            type Output = Self;

            fn sub(self, duration: Duration) -> Self {
                Self(self.0.saturating_sub(duration.$as_units().try_into().unwrap_or(u64::MAX)))
            }
        }
    };
}

implement_arithmetic!(Instant, from_micros, as_micros);
implement_arithmetic!(Timestamp, from_millis, as_millis);

impl Timestamp {
    /// Returns the distance to `other`, whichever is earlier.
    pub fn abs_diff(self, other: Self) -> Duration {
        Duration::from_millis(self.0.abs_diff(other.0))
    }
}

impl From<SystemTime> for Timestamp {
    fn from(time: SystemTime) -> Self {
        Self(0) + time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
    }
}

impl std::fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let since_epoch = Duration::from_millis(self.0.min(MAX_PRINTABLE_MILLISECONDS));
        humantime::format_rfc3339_millis(SystemTime::UNIX_EPOCH + since_epoch).fmt(formatter)
    }
}
