//! The protocol's time parameters, which hubs and nodes share.

use std::time::Duration;

use humantime::format_duration;

/// Promise P2 bounds a notice's age at six hours.
pub const MAX_NOTICE_TTL: Duration = Duration::from_hours(6);
/// Bounds how long mailboxes and deduplication records are kept.
pub const MAX_MESSAGE_TTL: Duration = Duration::from_hours(7 * 24);

/// Below this, the default `max_clock_skew` is less than a round can take.
const MIN_NOTICE_TTL: Duration = Duration::from_secs(6);
const DEFAULT_MAX_CLOCK_SKEW: Duration = Duration::from_mins(5);
const DEFAULT_RECOVERY_TIMEOUT: Duration = Duration::from_mins(15);
const DEFAULT_MESSAGE_TTL: Duration = Duration::from_hours(24);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Settings {
    /// How long a notice is valid.
    pub notice_ttl: Duration,
    /// The largest tolerated difference between two wall clocks.
    pub max_clock_skew: Duration,
    /// How long a recovering hub answers `withheld` before it answers `unverifiable`.
    pub recovery_timeout: Duration,
    /// The lifetime of a message whose sender names none.
    pub message_ttl: Duration,
}

/// [`Settings`] as configured, before defaults and validation.
#[derive(Debug, Clone, Copy, Default)]
pub struct SettingOverrides {
    pub notice_ttl: Option<Duration>,
    pub max_clock_skew: Option<Duration>,
    pub recovery_timeout: Option<Duration>,
    pub message_ttl: Option<Duration>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SettingError {
    #[error("{name} = {} must be above 0s and at most {}", format_duration(*value), format_duration(*maximum))]
    OutOfRange { name: &'static str, value: Duration, maximum: Duration },
    #[error("notice_ttl = {} must be at least {}", format_duration(*.0), format_duration(MIN_NOTICE_TTL))]
    ShortNoticeTtl(Duration),
}

impl Settings {
    pub fn new(overrides: SettingOverrides) -> Result<Self, SettingError> {
        let notice_ttl = overrides.notice_ttl.unwrap_or(MAX_NOTICE_TTL);
        if notice_ttl < MIN_NOTICE_TTL {
            return Err(SettingError::ShortNoticeTtl(notice_ttl));
        }
        let max_clock_skew =
            overrides.max_clock_skew.unwrap_or(DEFAULT_MAX_CLOCK_SKEW.min(notice_ttl / 6));
        let recovery_timeout = overrides.recovery_timeout.unwrap_or(DEFAULT_RECOVERY_TIMEOUT);
        let message_ttl = overrides.message_ttl.unwrap_or(DEFAULT_MESSAGE_TTL);
        for (name, value, maximum) in [
            ("notice_ttl", notice_ttl, MAX_NOTICE_TTL),
            // A notice is accepted up to the age `notice_ttl - max_clock_skew` and refreshed at
            // `notice_ttl / 6`, so a larger skew would reject notices that are not yet due.
            ("max_clock_skew", max_clock_skew, notice_ttl - notice_ttl / 6),
            ("recovery_timeout", recovery_timeout, MAX_MESSAGE_TTL),
            ("message_ttl", message_ttl, MAX_MESSAGE_TTL),
        ] {
            if value.is_zero() || value > maximum {
                return Err(SettingError::OutOfRange { name, value, maximum });
            }
        }
        Ok(Self { notice_ttl, max_clock_skew, recovery_timeout, message_ttl })
    }

    /// The greatest age at which a recipient accepts a notice.
    pub fn max_notice_age(&self) -> Duration {
        self.notice_ttl.saturating_sub(self.max_clock_skew)
    }

    /// The age at which a node asks for a new notice.
    pub fn notice_refresh_interval(&self) -> Duration {
        self.notice_ttl / 6
    }

    /// A notice of this age has missed a renewal.
    pub fn overdue_notice_age(&self) -> Duration {
        2 * self.notice_refresh_interval()
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self::new(SettingOverrides::default())
            .expect("the default settings are within their limits")
    }
}
