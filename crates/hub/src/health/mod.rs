//! The hub's health. [`Assessor::assess_health`] is its only definition: the console, `doctor`, the
//! metrics, the log and the alerts all report its findings.

mod assessment;
mod duplicates;
mod monitor;
mod node_restores;
mod quorum;
mod views;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use zoweave_protocol::{AlertKind, Federation, HubId};

pub(crate) use self::assessment::Assessor;
pub(crate) use self::duplicates::DuplicateDetector;
pub(crate) use self::monitor::HealthMonitor;
pub(crate) use self::node_restores::NodeRestoreAlerts;
pub use self::quorum::assess_quorum;

/// The discriminant is the value of the metric `hub_health`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    Ok = 0,
    /// The process works, but with less safety or redundancy than it should have.
    Warning = 1,
    Error = 2,
}

/// The result of one check.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub check: String,
    pub severity: Severity,
    /// Names the condition in a few words.
    pub title: String,
    pub message: String,
    /// Absent if the severity is `Ok`.
    pub remedy: Option<String>,
    /// What the hub raises if the condition lasts.
    #[serde(skip)]
    alerts: &'static [AlertKind],
    /// The other hubs that the condition concerns. Each has its own alerts.
    #[serde(skip)]
    hubs: Vec<HubId>,
}

/// The constant part of a [`Finding`] that is not `Ok`.
struct Condition {
    severity: Severity,
    title: &'static str,
    remedy: &'static str,
    alerts: &'static [AlertKind],
}

/// The condition that a check found, if any, and the message.
type CheckResult = (Option<Condition>, String);

impl Condition {
    const fn warning(title: &'static str, remedy: &'static str) -> Self {
        Self { severity: Severity::Warning, title, remedy, alerts: &[] }
    }

    const fn error(title: &'static str, remedy: &'static str) -> Self {
        Self { severity: Severity::Error, ..Self::warning(title, remedy) }
    }

    const fn with_alerts(self, alerts: &'static [AlertKind]) -> Self {
        Self { alerts, ..self }
    }
}

impl Finding {
    fn new(check: &str, (condition, message): CheckResult) -> Self {
        let condition = condition.as_ref();
        Self {
            check: check.to_owned(),
            severity: condition.map_or(Severity::Ok, |condition| condition.severity),
            title: condition.map_or("Healthy", |condition| condition.title).to_owned(),
            message,
            remedy: condition.map(|condition| condition.remedy.to_owned()),
            alerts: condition.map_or(&[], |condition| condition.alerts),
            hubs: Vec::new(),
        }
    }
}

fn format_hub_names<'a>(
    federation: &Federation,
    hubs: impl IntoIterator<Item = &'a HubId>,
) -> String {
    let names = BTreeSet::from_iter(hubs.into_iter().map(|hub| federation.format_hub_name(*hub)));
    Vec::from_iter(names).join(", ")
}
