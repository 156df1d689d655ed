//! The scenario file: a federation, its traffic, its faults and the bounds on the report.

mod event;
mod network;
mod placement;
mod scaling;
mod selector;
mod validation;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use bytesize::ByteSize;
use serde::Deserialize;
use zoweave_protocol::Settings;
use zoweave_protocol::settings::{MAX_MESSAGE_TTL, SettingError, SettingOverrides};

pub use self::event::{Action, Event};
pub use self::network::Areas;
pub use self::placement::PlacementSection;
pub use self::selector::{DistributionKind, HubFilter, HubSelector, Selector};

#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("[settings]: {0}")]
    Setting(#[from] SettingError),
    #[error("{location}: {problem}")]
    Invalid { location: String, problem: String },
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    #[serde(with = "humantime_serde")]
    pub duration: Duration,
    #[serde(default, with = "humantime_serde")]
    drain_timeout: Option<Duration>,
    pub topology: TopologySection,
    #[serde(default, rename = "network")]
    pub areas: Areas,
    #[serde(default)]
    pub placement: PlacementSection,
    #[serde(default, rename = "settings")]
    setting_section: SettingSection,
    #[serde(default)]
    pub consumers: ConsumerSection,
    #[serde(default)]
    pub traffic: Vec<Traffic>,
    #[serde(default, rename = "event")]
    pub events: Vec<Event>,
    #[serde(default, rename = "expect")]
    pub expectations: Vec<Expectation>,
    /// `[settings]` with the product's defaults applied.
    #[serde(skip)]
    pub settings: Settings,
    /// The file's text, which the history repeats so that it can be checked by itself.
    #[serde(skip)]
    pub text: String,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TopologySection {
    pub hubs: u32,
    /// The default is one operator per hub.
    pub operators: Option<u32>,
    pub agents: u32,
    #[serde(default = "get_default_agents_per_node")]
    pub agents_per_node: u32,
    #[serde(default = "get_default_replicas_per_node")]
    pub replicas_per_node: u32,
    #[serde(default)]
    pub hub_size_exponent: f64,
    #[serde(default)]
    pub hub_agents: BTreeMap<String, u32>,
    /// With any entry, the federation file has each hub's size.
    #[serde(default)]
    pub hub_capacities: BTreeMap<String, NonZeroU32>,
    #[serde(default)]
    pub link_per_agent_hubs: Vec<u32>,
    pub history_length: Option<HistoryLength>,
}

#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ConsumerSection {
    /// How many consumers compete for each agent's messages.
    pub pool_size: NonZeroU32,
    pub max_in_flight: usize,
}

impl Default for ConsumerSection {
    fn default() -> Self {
        // Enough unacknowledged messages for 100,000 a second at 40 ms each.
        Self { pool_size: NonZeroU32::MIN, max_in_flight: 4096 }
    }
}

/// How many rotations an agent makes before the run.
#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(tag = "distribution", rename_all = "snake_case", deny_unknown_fields)]
pub enum HistoryLength {
    /// From 0 to `max`. The weight of `n` rotations is `(n + 1)^-exponent`.
    Zipf {
        exponent: f64,
        max: u32,
    },
    Uniform {
        max: u32,
    },
    Fixed {
        value: u32,
    },
}

#[derive(Debug, Clone, Copy, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct SettingSection {
    #[serde(with = "humantime_serde")]
    notice_ttl: Option<Duration>,
    #[serde(with = "humantime_serde")]
    recovery_timeout: Option<Duration>,
    #[serde(with = "humantime_serde")]
    message_ttl: Option<Duration>,
    #[serde(with = "humantime_serde")]
    max_clock_skew: Option<Duration>,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    pub name: String,
    #[serde(default, with = "humantime_serde")]
    pub start: Duration,
    /// The default is the rest of the run.
    #[serde(default, with = "humantime_serde")]
    pub duration: Option<Duration>,
    pub rate: f64,
    pub end_rate: Option<f64>,
    #[serde(default)]
    pub kind: TrafficKind,
    #[serde(default)]
    pub task_updates: u32,
    #[serde(default = "get_default_task_duration", with = "humantime_serde")]
    pub task_duration: Duration,
    /// When the requester cancels each task, counted from its opening.
    #[serde(default, with = "humantime_serde")]
    pub cancel_after: Option<Duration>,
    /// Each send is preceded by a retry of an earlier message between the same agents.
    #[serde(default)]
    pub repeat_keys: bool,
    #[serde(default = "get_default_fanout")]
    pub fanout: u32,
    #[serde(default)]
    pub senders: Selector,
    #[serde(default)]
    pub recipients: Selector,
    pub contacts: Option<u32>,
    #[serde(default)]
    pub new_contact_fraction: f64,
    #[serde(default)]
    pub size: PayloadSize,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TrafficKind {
    #[default]
    Message,
    Task,
}

#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(tag = "distribution", rename_all = "snake_case", deny_unknown_fields)]
pub enum PayloadSize {
    Fixed { value: ByteSize },
    Lognormal { median: ByteSize, sigma: f64, max: Option<ByteSize> },
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expectation {
    pub metric: String,
    pub min: Option<f64>,
    pub max: Option<f64>,
}

impl Scenario {
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        let mut scenario: Self = toml::from_str(text)?;
        let SettingSection { notice_ttl, recovery_timeout, message_ttl, max_clock_skew } =
            scenario.setting_section;
        scenario.settings = Settings::new(SettingOverrides {
            notice_ttl,
            max_clock_skew,
            recovery_timeout,
            message_ttl,
        })?;
        scenario.text = text.to_owned();
        validation::validate_scenario(&scenario)?;
        Ok(scenario)
    }

    /// Returns the time from a task's opening to its deadline.
    pub fn compute_task_timeout(&self, traffic_index: usize) -> Duration {
        let timeout =
            self.traffic[traffic_index].task_duration.saturating_add(self.settings.message_ttl);
        timeout.min(MAX_MESSAGE_TTL)
    }

    /// Names the traffic and events that start after `duration`, and so never run.
    pub fn list_unreachable_tables(&self) -> Vec<String> {
        let traffic = self.traffic.iter().filter(|traffic| traffic.start >= self.duration);
        let events = (1..).zip(&self.events).filter(|(_, event)| event.at > self.duration);
        (traffic.map(|traffic| format!("traffic {:?}", traffic.name)))
            .chain(events.map(|(number, _)| format!("event {number}")))
            .collect()
    }

    pub fn drain_timeout(&self) -> Duration {
        self.drain_timeout.unwrap_or(self.settings.message_ttl + Duration::from_secs(60))
    }
}

impl Traffic {
    /// One for a message. For a task: the request, the updates, the result and any cancellation.
    pub fn step_count(&self) -> u64 {
        match self.kind {
            TrafficKind::Message => 1,
            TrafficKind::Task => {
                u64::from(self.task_updates) + 2 + u64::from(self.cancel_after.is_some())
            }
        }
    }
}

impl ScenarioError {
    pub(crate) fn new(location: impl Into<String>, problem: impl Into<String>) -> Self {
        Self::Invalid { location: location.into(), problem: problem.into() }
    }
}

impl Default for PayloadSize {
    fn default() -> Self {
        Self::Fixed { value: ByteSize::kib(1) }
    }
}

fn get_default_replicas_per_node() -> u32 {
    1
}

fn get_default_agents_per_node() -> u32 {
    100
}

fn get_default_task_duration() -> Duration {
    Duration::from_secs(2)
}

fn get_default_fanout() -> u32 {
    1
}
