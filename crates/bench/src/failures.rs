//! Recovery and revocation in the failure scenarios: 40 hubs and 200,000 agents.

use std::path::Path;

use anyhow::{Context, Result};
use toml::Table;
use zoweave_lab::history::{History, Time};
use zoweave_lab::report::Report;

use crate::catch_up::{find_catch_up, list_restarts};
use crate::lab::{read_percentile, record_scenario, run_scenario};
use crate::results::Results;
use crate::roofline::Primitives;

const HUB_RESTORE: &str = include_str!("../../../scenarios/hub-restore.toml");
const CLONED_IDENTITY: &str = include_str!("../../../scenarios/cloned-identity.toml");
const EMERGENCY_ROTATIONS: &str =
    include_str!("../../../scenarios/benchmarks/emergency-rotations.toml");
const MASS_ROTATION: &str = include_str!("../../../scenarios/benchmarks/mass-rotation.toml");

/// The attached copy gets this long to rotate before the new process recovers.
const CLONE_RULE_WAIT_MS: f64 = 2000.0;

pub async fn measure_restore(binary: &Path, results: &mut Results) -> Result<()> {
    let costs = &Primitives::measure(binary, results).await?;
    let scenario = HUB_RESTORE.parse()?;
    let run @ (report, _) = &record_scenario(binary, &scenario).await?;
    add_recovery(
        results,
        "Restore, 8000 agents on 8000 links",
        run,
        costs.estimate_restore_ms(8_000, 8_000),
    );
    let memory_bytes: u64 = report.resources.values().map(|totals| totals.peak_memory_bytes).sum();
    results.add_sample(
        "Restore: peak memory of all processes, GiB",
        memory_bytes as f64 / f64::from(1 << 30),
    );
    compare_unaffected_traffic(binary, results, "Restore", scenario, report).await
}

pub async fn measure_restore_with_shared_links(
    binary: &Path,
    results: &mut Results,
    agent_count: u32,
) -> Result<()> {
    let costs = &Primitives::measure(binary, results).await?;
    let run = record_scenario(binary, &build_restore_with_shared_links(agent_count)?).await?;
    let name = format!("Restore, {agent_count} agents, one link per node");
    add_recovery(results, &name, &run, costs.estimate_restore_ms(agent_count, 0));
    Ok(())
}

pub async fn measure_revocation(binary: &Path, results: &mut Results) -> Result<()> {
    let costs = &Primitives::measure(binary, results).await?;
    let scenario = EMERGENCY_ROTATIONS.parse()?;
    let report = run_scenario(binary, &scenario).await?;
    let p99 = read_percentile(report.revocation_ms.p99);
    results.add_comparison(
        "Emergency rotations: `revocation_ms.p99`",
        p99,
        "roofline",
        costs.estimate_revocation_ms(),
    );
    compare_unaffected_traffic(binary, results, "Emergency rotations", scenario, &report).await
}

/// The background traffic alone keeps most of 8 cores busy, which a hub's own machine would not be.
pub async fn measure_without_background(binary: &Path, results: &mut Results) -> Result<()> {
    let costs = &Primitives::measure(binary, results).await?;
    let mut runs = Vec::new();
    for text in [HUB_RESTORE, EMERGENCY_ROTATIONS] {
        let mut scenario = text.parse()?;
        remove_traffic(&mut scenario, "background")?;
        remove_topology_key(&mut scenario, "history_length")?;
        runs.push(record_scenario(binary, &scenario).await?);
    }
    let name = "Restore, 8000 links, no background traffic";
    add_recovery(results, name, &runs[0], costs.estimate_restore_ms(8_000, 8_000));
    results.add_comparison(
        "Emergency rotations, no background traffic: `revocation_ms.p99`",
        read_percentile(runs[1].0.revocation_ms.p99),
        "roofline",
        costs.estimate_revocation_ms(),
    );
    Ok(())
}

/// The large hub without the background traffic, of which three quarters would pass through it.
pub async fn measure_restore_of_rotated_hub(binary: &Path, results: &mut Results) -> Result<()> {
    let costs = &Primitives::measure(binary, results).await?;
    let mut scenario = build_restore_with_shared_links(100_000)?;
    remove_traffic(&mut scenario, "background")?;
    let run = record_scenario(binary, &scenario).await?;
    let name = "Restore, 100000 rotated agents, no background traffic";
    add_recovery(results, name, &run, costs.estimate_restore_ms(100_000, 0));
    Ok(())
}

pub async fn measure_mass_rotation(binary: &Path, results: &mut Results) -> Result<()> {
    let costs = &Primitives::measure(binary, results).await?;
    let report = run_scenario(binary, &MASS_ROTATION.parse()?).await?;
    let duration =
        read_percentile(report.rotation_ms.max).max(read_percentile(report.revocation_ms.max));
    let name = format!(
        "{} emergency rotations at once: ms until all are witnessed and revoked",
        report.rotation_ms.count
    );
    results.add_comparison(
        &name,
        duration,
        "roofline",
        costs.estimate_rotations_ms(report.rotation_ms.count),
    );
    Ok(())
}

pub async fn measure_clone(binary: &Path, results: &mut Results) -> Result<()> {
    let scenario = CLONED_IDENTITY.parse()?;
    let report = run_scenario(binary, &scenario).await?;
    let maximum = read_percentile(report.mailbox_recovery_ms.max);
    results.add_comparison(
        "Cloned identity: `mailbox_recovery_ms.max`",
        maximum,
        "the clone rule's wait",
        CLONE_RULE_WAIT_MS,
    );
    compare_unaffected_traffic(binary, results, "Cloned identity", scenario, &report).await
}

fn build_restore_with_shared_links(agent_count: u32) -> Result<Table> {
    let mut scenario: Table = HUB_RESTORE.parse()?;
    // Building the key histories would double the time of the run.
    remove_topology_key(&mut scenario, "history_length")?;
    remove_topology_key(&mut scenario, "link_per_agent_hubs")?;
    scenario["topology"]["hub_agents"]["0"] = agent_count.into();
    Ok(scenario)
}

/// Also removes the expectations, which may refer to it.
fn remove_traffic(scenario: &mut Table, name: &str) -> Result<()> {
    scenario.remove("expect");
    let traffic = scenario["traffic"].as_array_mut().context("the scenario has no traffic")?;
    traffic.retain(|traffic| traffic["name"].as_str() != Some(name));
    Ok(())
}

fn remove_topology_key(scenario: &mut Table, key: &str) -> Result<()> {
    scenario["topology"].as_table_mut().context("the scenario has no topology")?.remove(key);
    Ok(())
}

fn add_recovery(
    results: &mut Results,
    name: &str,
    (report, history): &(Report, History),
    roofline_ms: f64,
) {
    let (recovery, notices) = (report.recovery_ms.p99, report.notice_recovery_ms.max);
    results.add_comparison(
        &format!("{name}: `recovery_ms.p99`"),
        read_percentile(recovery),
        "roofline for all agents",
        roofline_ms,
    );
    results.add_sample(&format!("{name}: `notice_recovery_ms.max`"), read_percentile(notices));
    for start in list_restarts(history) {
        let (duration, event_count) = find_catch_up(history, start..Time::MAX);
        // An overloaded machine completes fewer rotations than the scenario starts.
        results.add_sample(&format!("{name}: lost events"), event_count as f64);
        results.add_sample(&format!("{name}: ms until current for all agents"), duration);
    }
}

/// Runs `scenario` again without its events, and compares the traffic that they should not affect.
pub async fn compare_unaffected_traffic(
    binary: &Path,
    results: &mut Results,
    name: &str,
    mut scenario: Table,
    report: &Report,
) -> Result<()> {
    scenario.remove("event");
    remove_traffic(&mut scenario, "from-stolen-copy")?;
    let fault_free = run_scenario(binary, &scenario).await?;
    let [p99, fault_free_p99] = [report, &fault_free]
        .map(|report| read_percentile(report.traffic["control"].waits.latency_ms.p99));
    results.add_comparison(
        &format!("{name}: unaffected traffic, `latency_ms.p99`"),
        p99,
        "without faults",
        fault_free_p99,
    );
    Ok(())
}
