//! The `[[event]]` tables of a scenario file. docs/lab.md describes each action.

use std::time::Duration;

use bytesize::ByteSize;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

use super::{HubSelector, Selector};

#[derive(Debug, Clone, Deserialize)]
pub struct Event {
    #[serde(with = "humantime_serde")]
    pub at: Duration,
    #[serde(default, with = "humantime_serde")]
    pub over: Duration,
    #[serde(default, with = "humantime_serde")]
    pub every: Option<Duration>,
    /// Receives all other keys, and rejects those that the action does not take.
    #[serde(flatten)]
    pub action: Action,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    Rotate {
        #[serde(default)]
        agents: Selector,
        #[serde(default)]
        emergency: bool,
        #[serde(default)]
        replace_secret: bool,
    },
    Kill {
        hubs: Option<HubSelector>,
        nodes: Option<Selector>,
        #[serde(default)]
        graceful: bool,
        #[serde(default, with = "humantime_serde")]
        restart_after: Option<Duration>,
    },
    Start {
        hubs: Option<HubSelector>,
        nodes: Option<Selector>,
    },
    Pause {
        hubs: Option<HubSelector>,
        nodes: Option<Selector>,
        #[serde(default, with = "humantime_serde")]
        resume_after: Option<Duration>,
    },
    Partition {
        hubs: HubSelector,
        from: Option<HubSelector>,
        /// The probability with which each pair of hubs is cut. The default is all pairs.
        pair_fraction: Option<f64>,
        #[serde(default)]
        one_way: bool,
        #[serde(default, with = "humantime_serde")]
        heal_after: Option<Duration>,
    },
    Disconnect {
        nodes: Selector,
        from: Option<HubSelector>,
        #[serde(default, with = "humantime_serde")]
        heal_after: Option<Duration>,
    },
    Delay {
        hubs: HubSelector,
        #[serde(with = "humantime_serde")]
        round_trip: Duration,
        #[serde(default, with = "humantime_serde")]
        jitter: Duration,
        #[serde(default, with = "humantime_serde")]
        heal_after: Option<Duration>,
    },
    LimitBandwidth {
        hubs: Option<HubSelector>,
        nodes: Option<Selector>,
        bytes_per_second: ByteSize,
        #[serde(default, with = "humantime_serde")]
        heal_after: Option<Duration>,
    },
    SlowDisk {
        hubs: Option<HubSelector>,
        nodes: Option<Selector>,
        #[serde(with = "humantime_serde")]
        sync_delay: Duration,
        #[serde(default, with = "humantime_serde")]
        heal_after: Option<Duration>,
    },
    ThrottleCpu {
        hubs: Option<HubSelector>,
        nodes: Option<Selector>,
        /// The fraction of each `period` in which the process can run.
        share: f64,
        #[serde(default = "get_default_throttle_period", with = "humantime_serde")]
        period: Duration,
        #[serde(default, with = "humantime_serde")]
        heal_after: Option<Duration>,
    },
    ShareCore {
        hubs: Option<HubSelector>,
        nodes: Option<Selector>,
        /// They spin on the same core.
        #[serde(default)]
        busy_threads: u8,
        #[serde(default, with = "humantime_serde")]
        heal_after: Option<Duration>,
    },
    Backup {
        hubs: Option<HubSelector>,
        nodes: Option<Selector>,
        label: String,
    },
    Restore {
        hubs: Option<HubSelector>,
        nodes: Option<Selector>,
        label: String,
        #[serde(default, with = "humantime_serde")]
        restart_after: Duration,
    },
    Wipe {
        hubs: Option<HubSelector>,
        nodes: Option<Selector>,
        #[serde(default, with = "humantime_serde")]
        restart_after: Duration,
    },
    Clone {
        nodes: Selector,
        label: String,
        clone_group: Option<String>,
        #[serde(default)]
        with_secret: bool,
    },
    SkewClock {
        hubs: Option<HubSelector>,
        nodes: Option<Selector>,
        #[serde(rename = "offset", deserialize_with = "deserialize_offset")]
        offset_milliseconds: i64,
    },
    SlowConsumer {
        #[serde(default)]
        agents: Selector,
        #[serde(with = "humantime_serde")]
        processing_time: Duration,
        #[serde(default, with = "humantime_serde")]
        heal_after: Option<Duration>,
    },
    KillConsumer {
        #[serde(default)]
        agents: Selector,
    },
    Corrupt {
        hubs: Option<HubSelector>,
        nodes: Option<Selector>,
        #[serde(default, with = "humantime_serde")]
        restart_after: Duration,
    },
    Fork {
        agents: Selector,
        hubs: HubSelector,
    },
    Impersonate {
        agents: Selector,
        label: String,
        #[serde(default)]
        recipients: Selector,
        rate: f64,
        #[serde(default, with = "humantime_serde")]
        heal_after: Option<Duration>,
    },
    Move {
        agents: Selector,
        to: u32,
    },
}

impl Action {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Rotate { .. } => "rotate",
            Self::Kill { .. } => "kill",
            Self::Start { .. } => "start",
            Self::Pause { .. } => "pause",
            Self::Partition { .. } => "partition",
            Self::Disconnect { .. } => "disconnect",
            Self::Delay { .. } => "delay",
            Self::LimitBandwidth { .. } => "limit_bandwidth",
            Self::SlowDisk { .. } => "slow_disk",
            Self::ThrottleCpu { .. } => "throttle_cpu",
            Self::ShareCore { .. } => "share_core",
            Self::Backup { .. } => "backup",
            Self::Restore { .. } => "restore",
            Self::Wipe { .. } => "wipe",
            Self::Clone { .. } => "clone",
            Self::SkewClock { .. } => "skew_clock",
            Self::SlowConsumer { .. } => "slow_consumer",
            Self::KillConsumer { .. } => "kill_consumer",
            Self::Corrupt { .. } => "corrupt",
            Self::Fork { .. } => "fork",
            Self::Impersonate { .. } => "impersonate",
            Self::Move { .. } => "move",
        }
    }

    /// The `hubs` key.
    pub fn hubs(&self) -> Option<&HubSelector> {
        match self {
            Self::Kill { hubs, .. }
            | Self::Start { hubs, .. }
            | Self::Pause { hubs, .. }
            | Self::LimitBandwidth { hubs, .. }
            | Self::SlowDisk { hubs, .. }
            | Self::ThrottleCpu { hubs, .. }
            | Self::ShareCore { hubs, .. }
            | Self::Backup { hubs, .. }
            | Self::Restore { hubs, .. }
            | Self::Wipe { hubs, .. }
            | Self::SkewClock { hubs, .. }
            | Self::Corrupt { hubs, .. } => hubs.as_ref(),
            Self::Partition { hubs, .. } | Self::Delay { hubs, .. } | Self::Fork { hubs, .. } => {
                Some(hubs)
            }
            _ => None,
        }
    }

    /// The `nodes` key.
    pub fn nodes(&self) -> Option<&Selector> {
        match self {
            Self::Kill { nodes, .. }
            | Self::Start { nodes, .. }
            | Self::Pause { nodes, .. }
            | Self::LimitBandwidth { nodes, .. }
            | Self::SlowDisk { nodes, .. }
            | Self::ThrottleCpu { nodes, .. }
            | Self::ShareCore { nodes, .. }
            | Self::Backup { nodes, .. }
            | Self::Restore { nodes, .. }
            | Self::Wipe { nodes, .. }
            | Self::SkewClock { nodes, .. }
            | Self::Corrupt { nodes, .. } => nodes.as_ref(),
            Self::Disconnect { nodes, .. } | Self::Clone { nodes, .. } => Some(nodes),
            _ => None,
        }
    }

    /// The `agents` key.
    pub fn agents(&self) -> Option<&Selector> {
        match self {
            Self::Rotate { agents, .. }
            | Self::SlowConsumer { agents, .. }
            | Self::KillConsumer { agents }
            | Self::Fork { agents, .. }
            | Self::Impersonate { agents, .. }
            | Self::Move { agents, .. } => Some(agents),
            _ => None,
        }
    }

    /// The label of the backup that the action reads.
    pub fn required_backup(&self) -> Option<&str> {
        match self {
            Self::Restore { label, .. }
            | Self::Clone { label, .. }
            | Self::Impersonate { label, .. } => Some(label),
            _ => None,
        }
    }

    /// The `restart_after`, `resume_after` or `heal_after` key.
    pub fn fault_duration(&self) -> Option<Duration> {
        match *self {
            Self::Kill { restart_after: duration, .. }
            | Self::Pause { resume_after: duration, .. }
            | Self::Partition { heal_after: duration, .. }
            | Self::Disconnect { heal_after: duration, .. }
            | Self::Delay { heal_after: duration, .. }
            | Self::LimitBandwidth { heal_after: duration, .. }
            | Self::SlowDisk { heal_after: duration, .. }
            | Self::ThrottleCpu { heal_after: duration, .. }
            | Self::ShareCore { heal_after: duration, .. }
            | Self::SlowConsumer { heal_after: duration, .. }
            | Self::Impersonate { heal_after: duration, .. } => duration,
            Self::Restore { restart_after, .. }
            | Self::Wipe { restart_after, .. }
            | Self::Corrupt { restart_after, .. } => Some(restart_after),
            _ => None,
        }
    }
}

/// The default period of Linux's CPU quotas.
fn get_default_throttle_period() -> Duration {
    Duration::from_millis(100)
}

fn deserialize_offset<'de, D: Deserializer<'de>>(deserializer: D) -> Result<i64, D::Error> {
    let text = String::deserialize(deserializer)?;
    let sign = if text.starts_with('-') { -1 } else { 1 };
    let magnitude = humantime::parse_duration(text.strip_prefix(['-', '+']).unwrap_or(&text))
        .map_err(|error| D::Error::custom(format!("offset = {text:?}: {error}")))?;
    Ok(sign * i64::try_from(magnitude.as_millis()).map_err(D::Error::custom)?)
}
