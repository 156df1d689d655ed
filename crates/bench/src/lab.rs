//! Runs a scenario with the lab's checker on.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use zoweave_lab::check::{ExternalFaults, check_history};
use zoweave_lab::cluster::Workspace;
use zoweave_lab::history::History;
use zoweave_lab::plan::{NodePlacement, Placement, Plan};
use zoweave_lab::report::Report;
use zoweave_lab::run::run_locally;
use zoweave_lab::scenario::Scenario;

/// Stops the processes also when the run is interrupted.
struct WorkspaceGuard(Arc<Workspace>);

impl Drop for WorkspaceGuard {
    fn drop(&mut self) {
        self.0.clean_up();
    }
}

/// Fails on a violated promise, a false alert or an unexpected exit. Undelivered messages only make
/// the figures worse, since the search for the highest rate overloads the system on purpose.
pub async fn run_scenario(binary: &Path, scenario: &toml::Table) -> Result<Report> {
    Ok(record_scenario(binary, scenario).await?.0)
}

/// As [`run_scenario`], and also returns the history.
pub async fn record_scenario(binary: &Path, scenario: &toml::Table) -> Result<(Report, History)> {
    let placement = Placement { host_count: 1, nodes: NodePlacement::default() };
    let plan = Arc::new(Plan::new(Scenario::parse(&scenario.to_string())?, placement)?);
    let workspace = WorkspaceGuard(Arc::new(Workspace::new(binary, None)?));
    let history_path = workspace.0.directory.join("history.jsonl");
    run_locally(plan.clone(), &workspace.0, &history_path).await?;
    let mut history = History::default();
    history.read_file(&history_path)?;
    drop(workspace);
    let report = Report::new(
        &plan.scenario,
        &check_history(&history, &plan, &ExternalFaults::default(), None)?,
    )?;
    ensure!(report.findings.is_empty(), "the checker rejected the run:\n{report}");
    Ok((report, history))
}

/// A percentile is absent if it falls on a failed operation, which counts as infinitely slow.
pub fn read_percentile(milliseconds: Option<f64>) -> f64 {
    milliseconds.unwrap_or(f64::INFINITY)
}
