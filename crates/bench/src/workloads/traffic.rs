//! Traffic patterns under the lab's checker, each beside a variant that lacks the difficulty.

use std::path::Path;

use anyhow::{Result, ensure};
use toml::Table;
use zoweave_lab::report::Report;

use crate::lab::{read_percentile, run_scenario};
use crate::results::Results;

macro_rules! load_scenario {
    ($name:literal) => {
        include_str!(concat!("../../../../scenarios/benchmarks/", $name, ".toml")).parse::<Table>()
    };
}

pub async fn measure_patterns(binary: &Path, results: &mut Results) -> Result<()> {
    let mut compare = async |name, mut scenario: Table, variant_name, simplify: fn(&mut Table)| {
        let value = measure_latency_ms(binary, &scenario).await?;
        simplify(&mut scenario);
        let reference = measure_latency_ms(binary, &scenario).await?;
        results.add_comparison(
            &format!("{name}: `latency_ms.p99`"),
            value,
            variant_name,
            reference,
        );
        anyhow::Ok(())
    };
    compare(
        "First contacts at 2,000/s",
        load_scenario!("first-contacts")?,
        "800 agents",
        |scenario| {
            scenario["topology"]["agents"] = 800.into();
            scenario["topology"]["agents_per_node"] = 100.into();
        },
    )
    .await?;
    compare(
        "Nodes with 10,000 agents at 5,000/s",
        load_scenario!("large-nodes")?,
        "100 agents",
        |scenario| {
            scenario["topology"]["agents"] = 200.into();
            scenario["topology"]["agents_per_node"] = 100.into();
        },
    )
    .await?;
    compare(
        "Fan-out of 1,000",
        load_scenario!("fan-out")?,
        "as many single messages",
        |scenario| {
            scenario["traffic"][0]["fanout"] = 1.into();
            scenario["traffic"][0]["rate"] = 3000.into();
        },
    )
    .await?;
    compare(
        "10,000 task updates at once",
        load_scenario!("task-updates")?,
        "a tenth",
        |scenario| {
            scenario["traffic"][0]["task_updates"] = 1000.into();
        },
    )
    .await?;
    compare("Beside a slow consumer", load_scenario!("slow-consumer")?, "a fast one", |scenario| {
        scenario["event"][0]["heal_after"] = "1ms".into();
    })
    .await?;
    compare(
        "Beside payloads of up to 16 MiB",
        load_scenario!("payload-sizes")?,
        "up to 10 KiB",
        |scenario| {
            for index in [2, 3] {
                scenario["traffic"][index]["size"]["value"] = "10KiB".into();
            }
        },
    )
    .await
}

/// Doubles the rate until the senders are pushed back, and takes that run's goodput as the capacity.
pub async fn measure_overload(binary: &Path, results: &mut Results) -> Result<()> {
    let scenario = load_scenario!("overload")?;
    let (mut rate, mut capacity) = (8000.0, f64::INFINITY);
    while capacity > 0.9 * rate {
        rate *= 2.0;
        capacity =
            run_at_rate(binary, &scenario, rate).await?.traffic["messages"].delivered_per_second;
    }
    let collect_figures = async |rate| {
        let report = run_at_rate(binary, &scenario, rate).await?;
        let traffic = &report.traffic["messages"];
        let read_mib = |kind| report.resources[kind].peak_memory_bytes as f64 / f64::from(1 << 20);
        anyhow::Ok([
            ("messages delivered per second", traffic.delivered_per_second),
            ("`backpressure_refusals`", traffic.backpressure_refusals as f64),
            ("`accepted_latency_ms.p99`", read_percentile(traffic.accepted_latency_ms.p99)),
            ("peak MiB of all nodes", read_mib("node")),
            ("peak MiB of both hubs", read_mib("hub")),
        ])
    };
    let references = collect_figures(capacity).await?;
    for ((name, value), (_, reference)) in
        collect_figures(2.0 * capacity).await?.into_iter().zip(references)
    {
        results.add_comparison(
            &format!("Twice the capacity: {name}"),
            value,
            "at that rate",
            reference,
        );
    }
    Ok(())
}

async fn run_at_rate(binary: &Path, scenario: &Table, rate: f64) -> Result<Report> {
    let mut scenario = scenario.clone();
    scenario["traffic"][0]["rate"] = rate.into();
    run_to_completion(binary, &scenario).await
}

/// Returns the p99 of the traffic named `control`, or else of the only one.
async fn measure_latency_ms(binary: &Path, scenario: &Table) -> Result<f64> {
    let Report { traffic, .. } = run_to_completion(binary, scenario).await?;
    let observed = traffic.get("control").or(traffic.values().next());
    Ok(read_percentile(observed.and_then(|traffic| traffic.waits.latency_ms.p99)))
}

async fn run_to_completion(binary: &Path, scenario: &Table) -> Result<Report> {
    let report = run_scenario(binary, scenario).await?;
    ensure!(report.passed, "an expectation does not hold:\n{report}");
    Ok(report)
}
