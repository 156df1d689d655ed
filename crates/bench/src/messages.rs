//! 1 KiB messages through six hubs, and through three NATS servers under the same open-loop load.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use zoweave_lab::report::Report;

use crate::lab::{read_percentile, run_scenario};
use crate::nats;
use crate::results::Results;

const SIX_HUBS: &str = include_str!("../../../scenarios/benchmarks/six-hubs.toml");
/// These three repeat `six-hubs.toml`, for the NATS side.
pub const PAYLOAD_BYTES: usize = 1024;
pub const TRIAL_DURATION: Duration = Duration::from_secs(20);
pub const SENDER_COUNT: u32 = 5_000;

pub const DEPLOYMENT_RATE: f64 = 833.0;
/// A hub then has a message every 75 ms, so few of them share a batch.
const LONE_MESSAGE_RATE: f64 = 40.0;
const MAX_SUSTAINABLE_P99_MS: f64 = 1000.0;
const FIRST_SEARCH_RATE: f64 = 24_000.0;
/// A trial far above the highest rate would take minutes to drain.
const SEARCH_STEP: f64 = 1.5;
/// The search ends when the lowest failing rate is within this factor of the highest passing one.
const SEARCH_RESOLUTION: f64 = 1.11;

/// The result of running one system at one rate.
#[derive(Debug, Clone, Copy, Default)]
pub struct Trial {
    pub rate: f64,
    pub is_all_delivered: bool,
    /// From the scheduled time until the recipient's handler starts.
    pub p50_ms: f64,
    pub p99_ms: f64,
    /// Of the hubs and nodes, or of the NATS servers.
    pub cpu_us_per_message: f64,
    pub generator_core_count: f64,
    /// How late the load generator submitted messages.
    pub submit_delay_p99_ms: f64,
}

pub async fn compare_at_rate(binary: &Path, rate: f64, results: &mut Results) -> Result<()> {
    ensure!((1.0..=1e6).contains(&rate), "--rate must be between 1 and 1000000, but is {rate}");
    let trial = run_trial(binary, rate).await?;
    eprintln!("  {trial:.1?}");
    let peer = nats::run_trial(rate).await?;
    eprintln!("  NATS: {peer:.1?}");
    compare_trials(&format!("at {rate}/s"), &trial, &peer, results);
    Ok(())
}

pub async fn measure_throughput(binary: &Path, results: &mut Results) -> Result<()> {
    let trial = find_highest_rate(async |rate| run_trial(binary, rate).await).await?;
    eprintln!("  NATS");
    let peer = find_highest_rate(nats::run_trial).await?;
    compare_trials("at the highest rate", &trial, &peer, results);
    results.add_comparison(
        "Six hubs at the highest rate: messages/s",
        trial.rate,
        "NATS",
        peer.rate,
    );
    Ok(())
}

/// Subtracts what the same processes use without traffic.
pub async fn measure_lone_messages(binary: &Path, results: &mut Results) -> Result<()> {
    let idle_seconds = sum_cpu_seconds(&run_at_rate(binary, 0.0).await?);
    let report = run_at_rate(binary, LONE_MESSAGE_RATE).await?;
    ensure!(report.passed, "an expectation does not hold:\n{report}");
    let [hub, node] = ["hub", "node"].map(|kind| &report.phases["before"].per_message[kind]);
    let message_count = report.traffic["messages"].delivered as f64;
    let compute_cpu_us = |seconds: f64| seconds * 1e6 / message_count;
    for (name, value) in [
        ("syncs, with idle ones", hub.syncs + node.syncs),
        ("frames, with idle ones", hub.frames + node.frames),
        ("wake-ups, with idle ones", hub.wakeups + node.wakeups),
        ("CPU µs, with idle time", compute_cpu_us(sum_cpu_seconds(&report))),
        ("CPU µs", compute_cpu_us(sum_cpu_seconds(&report) - idle_seconds)),
    ] {
        results.add_sample(&format!("Lone message, hubs and nodes: {name}"), value);
    }
    Ok(())
}

fn compare_trials(condition: &str, trial: &Trial, peer: &Trial, results: &mut Results) {
    for (name, value, peer_value) in [
        ("cores used by the load generator", trial.generator_core_count, peer.generator_core_count),
        ("`submit_delay_ms.p99`", trial.submit_delay_p99_ms, peer.submit_delay_p99_ms),
        ("CPU µs per message", trial.cpu_us_per_message, peer.cpu_us_per_message),
        ("`handler_latency_ms.p99`", trial.p99_ms, peer.p99_ms),
        ("`handler_latency_ms.p50`", trial.p50_ms, peer.p50_ms),
    ] {
        results.add_comparison(&format!("Six hubs {condition}: {name}"), value, "NATS", peer_value);
    }
}

async fn run_at_rate(binary: &Path, rate: f64) -> Result<Report> {
    let mut scenario: toml::Table = SIX_HUBS.parse()?;
    scenario["traffic"][0]["rate"] = rate.into();
    scenario["seed"] = rand::random::<u32>().into();
    run_scenario(binary, &scenario).await
}

fn sum_cpu_seconds(report: &Report) -> f64 {
    report.resources["hub"].cpu_seconds + report.resources["node"].cpu_seconds
}

async fn run_trial(binary: &Path, rate: f64) -> Result<Trial> {
    let report = run_at_rate(binary, rate).await?;
    let traffic = &report.traffic["messages"];
    Ok(Trial {
        rate,
        is_all_delivered: traffic.delivered == traffic.scheduled,
        p50_ms: read_percentile(traffic.waits.handler_latency_ms.p50),
        p99_ms: read_percentile(traffic.waits.handler_latency_ms.p99),
        cpu_us_per_message: sum_cpu_seconds(&report) * 1e6 / traffic.scheduled as f64,
        generator_core_count: report.resources["lab"].cpu_seconds / TRIAL_DURATION.as_secs_f64(),
        submit_delay_p99_ms: read_percentile(traffic.submit_delay_ms.p99),
    })
}

/// Raises or lowers the rate until one trial passes and one fails, and then bisects.
async fn find_highest_rate(run_trial: impl AsyncFn(f64) -> Result<Trial>) -> Result<Trial> {
    let (mut best, mut failing_rate) = (None::<Trial>, None::<f64>);
    loop {
        let rate = match (best, failing_rate) {
            (None, None) => FIRST_SEARCH_RATE,
            (Some(best), None) => (best.rate * SEARCH_STEP).round(),
            (None, Some(failing)) => (failing / SEARCH_STEP).round(),
            (Some(best), Some(failing)) if failing <= best.rate * SEARCH_RESOLUTION => {
                return Ok(best);
            }
            (Some(best), Some(failing)) => (best.rate * failing).sqrt().round(),
        };
        ensure!(rate >= 100.0, "no rate of at least 100 messages a second is sustainable");
        let trial = run_trial(rate).await?;
        eprintln!("  {trial:.1?}");
        if trial.is_all_delivered && trial.p99_ms < MAX_SUSTAINABLE_P99_MS {
            best = Some(trial);
        } else {
            failing_rate = Some(rate);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn search_ends_just_below_the_rate_at_which_latency_or_delivery_fails() {
        for (latency_limit, delivery_limit) in [(3_000.0, 1e9), (1e9, 70_000.0f64)] {
            let run_trial = async |rate| {
                let p99_ms = if rate <= latency_limit { 1.0 } else { MAX_SUSTAINABLE_P99_MS };
                Ok(Trial {
                    rate,
                    p99_ms,
                    is_all_delivered: rate <= delivery_limit,
                    ..Trial::default()
                })
            };
            let limit = delivery_limit.min(latency_limit);
            let rate = find_highest_rate(run_trial).await.unwrap().rate;
            assert!((limit / SEARCH_RESOLUTION..=limit).contains(&rate), "{rate}");
        }
    }
}
