//! What users notice of a hub's outage, a broken path, a site's crash and a node's restore.

use std::path::Path;

use anyhow::{Context, Result};
use rustix::process::Signal;
use toml::{Table, Value};
use zoweave_lab::report::Report;

use crate::failures::compare_unaffected_traffic;
use crate::lab::{read_percentile, run_scenario};
use crate::nats;
use crate::results::Results;

const HUB_OUTAGE: &str = include_str!("../../../scenarios/hub-outage.toml");
const BROKEN_PATHS: &str = include_str!("../../../scenarios/broken-paths.toml");
const SITE_CRASH: &str = include_str!("../../../scenarios/site-crash.toml");
const NODE_RESTORE: &str = include_str!("../../../scenarios/node-restore.toml");

/// `signal` is `KILL` or `STOP`.
pub async fn measure_hub_outage(
    binary: &Path,
    results: &mut Results,
    signal: Signal,
) -> Result<()> {
    let nats_wait_ms = nats::measure_failover(signal).await?;
    let (name, scenario) = match signal {
        Signal::STOP => ("Hub paused", replace_restore_with_pause(HUB_OUTAGE.parse()?)?),
        _ => ("Hub killed", HUB_OUTAGE.parse()?),
    };
    let report = run_scenario(binary, &scenario).await?;
    for traffic in ["to-hub", "from-hub"] {
        results.add_comparison(
            &format!("{name}: `{traffic}`, `latency_ms.max`"),
            read_percentile(report.traffic[traffic].waits.latency_ms.max),
            "NATS with three replicas",
            nats_wait_ms,
        );
    }
    add_failure_counts(results, name, &report);
    compare_unaffected_traffic(binary, results, name, scenario, &report).await
}

pub async fn measure_broken_paths(binary: &Path, results: &mut Results) -> Result<()> {
    let mut scenario: Table = BROKEN_PATHS.parse()?;
    let report = run_scenario(binary, &scenario).await?;
    scenario.remove("event");
    let fault_free = run_scenario(binary, &scenario).await?;
    let [maximum, fault_free_maximum] = [&report, &fault_free]
        .map(|report| read_percentile(report.traffic["across"].waits.latency_ms.max));
    let name = "Broken paths: `across`, `latency_ms.max`";
    results.add_comparison(name, maximum, "without faults", fault_free_maximum);
    add_failure_counts(results, "Broken paths", &report);
    Ok(())
}

pub async fn measure_site_crash(binary: &Path, results: &mut Results) -> Result<()> {
    let report = run_scenario(binary, &SITE_CRASH.parse()?).await?;
    add_failure_counts(results, "Site crash", &report);
    let recovery_count = report.alerts["restored"] + report.alerts["unconfirmed"];
    results.add_sample("Site crash: agents that rotated", recovery_count as f64);
    Ok(())
}

pub async fn measure_node_restore(binary: &Path, results: &mut Results) -> Result<()> {
    let report = run_scenario(binary, &NODE_RESTORE.parse()?).await?;
    add_failure_counts(results, "Node restore", &report);
    let failed_fraction = 1.0 - report.traffic["backlog"].delivered_fraction;
    results.add_sample("Node restore: % of the backlog that fails", 100.0 * failed_fraction);
    Ok(())
}

fn add_failure_counts(results: &mut Results, name: &str, report: &Report) {
    let all_traffic = report.traffic.values();
    let message_count: u64 = all_traffic
        .clone()
        .map(|traffic| traffic.scheduled.saturating_sub(traffic.refused + traffic.delivered))
        .sum();
    let task_count: u64 = all_traffic.flat_map(|traffic| traffic.tasks.failed.values()).sum();
    results.add_sample(
        &format!("{name}: accepted messages that were not delivered"),
        message_count as f64,
    );
    results.add_sample(&format!("{name}: failed tasks"), task_count as f64);
}

fn replace_restore_with_pause(mut scenario: Table) -> Result<Table> {
    let events = scenario["event"].as_array_mut().into_iter().flatten();
    let event = (events.filter_map(Value::as_table_mut))
        .find(|event| event["action"].as_str() == Some("restore"))
        .context("the scenario has no restore")?;
    let downtime = event.remove("restart_after").context("the restore has no restart_after")?;
    event.remove("label");
    event.extend([("action".into(), "pause".into()), ("resume_after".into(), downtime)]);
    Ok(scenario)
}
