//! The slowest messages and rotations while one process fails at peak load.

use std::path::Path;

use anyhow::{Context, Result};
use toml::Table;
use zoweave_lab::report::{Percentiles, Report};

use crate::lab::{read_percentile, run_scenario};
use crate::results::Results;

const PEAK_LOAD: &str = include_str!("../../../scenarios/benchmarks/peak-load.toml");

const TARGETS: [(&str, &str); 3] = [
    ("cosigner", "hubs = [3]"),
    ("peer hub", "hubs = [7]"),
    ("node", "nodes = { hubs = [7], count = 1 }"),
];
const ACTIONS: [(&str, &str); 2] = [
    ("killed for 5 s", "action = 'kill'\nrestart_after = '5s'"),
    ("paused for 5 s", "action = 'pause'\nresume_after = '5s'"),
];

pub async fn measure_tails(binary: &Path, results: &mut Results) -> Result<()> {
    let fault_free = run_scenario(binary, &PEAK_LOAD.parse()?).await?;
    for (name, scenario) in list_scenarios()? {
        let report = run_scenario(binary, &scenario).await?;
        for ((figure, value), (_, reference)) in
            list_figures(&report).zip(list_figures(&fault_free))
        {
            let name = format!("Peak load, {name}: {figure}");
            results.add_comparison(&name, value, "without faults", reference);
        }
    }
    Ok(())
}

fn list_scenarios() -> Result<Vec<(String, Table)>> {
    let mut scenarios = Vec::new();
    for (target_name, target) in TARGETS {
        for (action_name, action) in ACTIONS {
            let event: Table = format!("at = '8s'\n{action}\n{target}").parse()?;
            let mut scenario: Table = PEAK_LOAD.parse()?;
            let events = scenario["event"].as_array_mut().context("the scenario has no events")?;
            events.push(event.into());
            scenarios.push((format!("{target_name} {action_name}"), scenario));
        }
    }
    let mut scenario: Table = PEAK_LOAD.parse()?;
    scenario["settings"]["notice_ttl"] = "30s".into();
    scenarios.push(("notices refreshed every 5 s".to_owned(), scenario));
    Ok(scenarios)
}

fn list_figures(report: &Report) -> impl Iterator<Item = (String, f64)> {
    let percentiles = [
        ("other traffic", &report.traffic["control"].waits.latency_ms),
        ("traffic to hub 7", &report.traffic["affected"].waits.latency_ms),
        ("rotations", &report.rotation_ms),
    ];
    percentiles.into_iter().flat_map(|(subject, &Percentiles { p99, max, .. })| {
        [("p99", p99), ("max", max)]
            .map(|(label, value)| (format!("{subject}, {label} ms"), read_percentile(value)))
    })
}
