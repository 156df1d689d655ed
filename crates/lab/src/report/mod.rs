//! Turns the checker's summary into the report: JSON, a table and an HTML timeline.

mod histogram;
mod hosts;
mod html;
mod periods;
mod phase_tables;
mod phases;
mod summary;
mod text;

use std::collections::BTreeMap;

use indexmap::IndexMap;
use serde::Serialize;
use serde_json::Value;

pub use self::histogram::{Histogram, Percentiles};
pub use self::hosts::{HostReport, HostWaits};
pub use self::html::render_html;
pub use self::periods::{PeakUsage, PeriodReport, find_period};
pub use self::phases::{HubWaits, LongestWait, PhaseReport, compute_limits};
use self::phases::{PhaseSummary, WaitReport, describe_limit};
pub(crate) use self::summary::Merge;
pub use self::summary::{
    Category, Finding, Impersonation, ResourceTotals, Summary, TrafficSummary,
};
use crate::history::{MILLISECOND, SECOND, Time, convert_to_time};
use crate::plan::{Phase, list_phases};
use crate::scenario::{Scenario, ScenarioError, Traffic};

const PROMISES: [Category; 5] =
    [Category::P1, Category::P2, Category::P3, Category::P4, Category::P5];
const ALERT_NAMES: [&str; 7] =
    ["duplicity", "clone", "rollback", "restored", "unconfirmed", "unverifiable", "takeover"];

/// docs/lab-report.md describes each field.
#[derive(Debug, Serialize)]
pub struct Report {
    pub name: String,
    pub seed: u64,
    pub passed: bool,
    pub host_count: u32,
    pub clock_error_ms: f64,
    pub violations: BTreeMap<Category, u64>,
    pub checked: BTreeMap<Category, u64>,
    pub false_alerts: u64,
    pub unexpected_exits: u64,
    pub unchecked_messages: u64,
    pub alerts: BTreeMap<&'static str, u64>,
    pub exemptions: BTreeMap<String, u64>,
    pub traffic: BTreeMap<String, TrafficReport>,
    /// In the order of time.
    pub phases: IndexMap<String, PhaseReport>,
    pub limit_method: String,
    pub recovery_ms: Percentiles,
    pub notice_recovery_ms: Percentiles,
    pub mailbox_recovery_ms: Percentiles,
    pub revocation_ms: Percentiles,
    pub rotation_ms: Percentiles,
    pub impersonation: Impersonation,
    pub resources: BTreeMap<&'static str, ResourceTotals>,
    /// Empty for a run on one host.
    pub hosts: Vec<HostReport>,
    /// Empty for a short run, like `growth`.
    pub periods: Vec<PeriodReport>,
    pub growth: BTreeMap<String, f64>,
    pub expectations: Vec<ExpectationResult>,
    pub findings: Vec<Finding>,
}

#[derive(Debug, Serialize)]
pub struct TrafficReport {
    pub scheduled: u64,
    pub refused: u64,
    pub backpressure_refusals: u64,
    pub delivered: u64,
    pub failed: BTreeMap<String, u64>,
    pub delivered_fraction: f64,
    pub delivered_per_second: f64,
    #[serde(flatten)]
    pub waits: WaitReport,
    pub submit_delay_ms: Percentiles,
    pub accepted_latency_ms: Percentiles,
    pub tasks: TaskReport,
}

#[derive(Debug, Serialize)]
pub struct TaskReport {
    pub completed: u64,
    pub failed: BTreeMap<String, u64>,
}

#[derive(Debug, Serialize)]
pub struct ExpectationResult {
    pub metric: String,
    pub min: Option<f64>,
    pub max: Option<f64>,
    pub value: f64,
    pub holds: bool,
}

impl Report {
    /// Fails if an `[[expect]]` names no number of the report.
    pub fn new(scenario: &Scenario, summary: &Summary) -> Result<Self, ScenarioError> {
        let get_checked = |promise| summary.checked.get(&promise).copied().unwrap_or(0);
        let get_resources = |kind| summary.resources.get(kind).copied().unwrap_or_default();
        let no_traffic = TrafficSummary::default();
        let build_traffic = |(index, traffic): (usize, &Traffic)| {
            let totals = summary.traffic.get(&index).unwrap_or(&no_traffic);
            let phases = summary.phases.values().filter_map(|phase| phase.traffic.get(&index));
            let waits = WaitReport::new(&Merge::merge_all(phases.cloned()));
            (traffic.name.clone(), TrafficReport::new(traffic, totals, waits))
        };
        let empty_phase = PhaseSummary::default();
        let build_phase = |(index, phase): (usize, &Phase)| {
            let totals = summary.phases.get(&index).unwrap_or(&empty_phase);
            (phase.name.clone(), PhaseReport::new(scenario, &summary.host_layouts, phase, totals))
        };
        let periods = periods::build_periods(scenario, summary);
        let mut report = Self {
            name: scenario.name.clone(),
            seed: scenario.seed,
            passed: summary.findings.is_empty(),
            host_count: summary.host_count,
            clock_error_ms: summary.clock_error as f64 / MILLISECOND as f64,
            violations: PROMISES.map(|promise| (promise, summary.count_findings(promise))).into(),
            checked: PROMISES.map(|promise| (promise, get_checked(promise))).into(),
            false_alerts: summary.count_findings(Category::FalseAlert),
            unexpected_exits: summary.count_findings(Category::UnexpectedExit),
            unchecked_messages: summary.unchecked_message_count,
            alerts: ALERT_NAMES
                .map(|name| (name, summary.alerts.get(name).copied().unwrap_or(0)))
                .into(),
            exemptions: summary.exemptions.clone(),
            traffic: scenario.traffic.iter().enumerate().map(build_traffic).collect(),
            phases: list_phases(scenario).iter().enumerate().map(build_phase).collect(),
            limit_method: describe_limit(scenario),
            recovery_ms: summary.recovery.compute_percentiles(),
            notice_recovery_ms: summary.notice_recovery.compute_percentiles(),
            mailbox_recovery_ms: summary.build_mailbox_histogram().compute_percentiles(),
            revocation_ms: summary.revocation.compute_percentiles(),
            rotation_ms: summary.rotation.compute_percentiles(),
            impersonation: summary.impersonation,
            resources: ["hub", "node", "lab"].map(|kind| (kind, get_resources(kind))).into(),
            hosts: hosts::build_host_reports(summary, convert_to_time(scenario.duration)),
            growth: periods::compute_growth(&periods),
            periods,
            expectations: Vec::new(),
            findings: summary.findings.clone(),
        };
        let fields = serde_json::to_value(&report).expect("a report has only string keys");
        for expectation in scenario.expectations.iter().cloned() {
            let crate::scenario::Expectation { metric, min, max } = expectation;
            let value = find_metric(&fields, &metric).ok_or_else(|| {
                ScenarioError::new("[[expect]]", format!("the report has no number {metric:?}"))
            })?;
            let holds = min.is_none_or(|min| value >= min) && max.is_none_or(|max| value <= max);
            report.passed &= holds;
            report.expectations.push(ExpectationResult { metric, min, max, value, holds });
        }
        Ok(report)
    }
}

impl TrafficReport {
    fn new(traffic: &Traffic, totals: &TrafficSummary, waits: WaitReport) -> Self {
        let TrafficSummary { scheduled, refused, delivered, .. } = *totals;
        let elapsed = (totals.last_delivery.0 - convert_to_time(traffic.start)).max(1);
        Self {
            scheduled,
            refused,
            backpressure_refusals: totals.backpressure_refusals,
            delivered,
            failed: totals.failed.clone(),
            delivered_fraction: match scheduled - refused {
                0 => 1.0,
                sent_count => delivered as f64 / sent_count as f64,
            },
            delivered_per_second: delivered as f64 * SECOND as f64 / elapsed as f64,
            waits,
            submit_delay_ms: totals.submit_delay.compute_percentiles(),
            accepted_latency_ms: totals.accepted_latency.compute_percentiles(),
            tasks: TaskReport {
                completed: totals.completed_tasks,
                failed: totals.failed_tasks.clone(),
            },
        }
    }
}

/// Returns the width of one interval of the timeline, which has about 120 of them.
pub fn compute_timeline_interval(scenario: &Scenario) -> Time {
    const UNIT: Time = 250 * MILLISECOND;
    (convert_to_time(scenario.duration) / 120 / UNIT).max(1) * UNIT
}

/// Follows a dotted path, in which a traffic's name may itself contain dots.
fn find_metric(value: &Value, path: &str) -> Option<f64> {
    value.as_object()?.iter().find_map(|(key, field)| match (path.strip_prefix(key)?, field) {
        ("", Value::Null) => Some(f64::INFINITY),
        ("", Value::Bool(flag)) => Some(f64::from(*flag)),
        ("", Value::Object(counts)) if key == "failed" => {
            counts.values().map(Value::as_u64).sum::<Option<u64>>().map(|sum| sum as f64)
        }
        ("", _) => field.as_f64(),
        (rest, _) => {
            // A reason that never occurred is absent from the report.
            find_metric(field, rest.strip_prefix('.')?).or((key == "failed").then_some(0.0))
        }
    })
}
