//! 1 KiB messages through two hubs, and through two NATS servers under the same open-loop load.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::lab::{read_percentile, run_scenario};
use crate::nats;
use crate::results::Results;
use crate::roofline::Primitives;
use crate::workloads::traffic::compare_with_twice_the_rate;

const TWO_HUBS: &str = include_str!("../../../scenarios/two-hubs.toml");
/// These three repeat `two-hubs.toml`, for the NATS side.
pub const PAYLOAD_BYTES: usize = 1024;
pub const TRIAL_DURATION: Duration = Duration::from_secs(20);
pub const AGENTS_PER_HUB: u32 = 5_000;

const DEPLOYMENT_RATE: f64 = 833.0;
const MAX_SUSTAINABLE_P99_MS: f64 = 250.0;
const FIRST_SEARCH_RATE: f64 = 16_000.0;
/// The search ends when the lowest failing rate is within this factor of the highest passing one.
const SEARCH_RESOLUTION: f64 = 1.1;
/// NATS syncs each stream separately, so it is measured with each of these and the best counts.
const NATS_STREAM_COUNTS: [u32; 2] = [16, 64];

/// The result of running one system at one rate.
#[derive(Debug, Clone, Copy, Default)]
pub struct Trial {
    pub rate: f64,
    pub is_all_delivered: bool,
    /// From the scheduled time until the recipient's handler starts.
    pub p50_ms: f64,
    pub p99_ms: f64,
    /// Of both hubs, or both NATS servers.
    pub server_cpu_us_per_message: f64,
    /// NATS has no counterpart of the nodes.
    pub node_cpu_us_per_message: f64,
    pub generator_core_count: f64,
    /// How late the load generator submitted messages.
    pub submit_delay_p99_ms: f64,
}

pub async fn measure_latency(
    binary: &Path,
    costs: &Primitives,
    results: &mut Results,
) -> Result<()> {
    let trial = run_trial(binary, DEPLOYMENT_RATE).await?;
    let peer = nats::run_trial(DEPLOYMENT_RATE, NATS_STREAM_COUNTS[0]).await?;
    results.add_comparison(
        "Two hubs at 833/s: `handler_latency_ms.p50`",
        trial.p50_ms,
        "roofline",
        costs.estimate_message_ms(),
    );
    results.add_comparison(
        "Two hubs at 833/s: `handler_latency_ms.p99`",
        trial.p99_ms,
        "NATS",
        peer.p99_ms,
    );
    Ok(())
}

pub async fn measure_throughput(binary: &Path, results: &mut Results) -> Result<()> {
    let trial = find_highest_rate(async |rate| run_trial(binary, rate).await).await?;
    let mut peer = Trial::default();
    for stream_count in NATS_STREAM_COUNTS {
        eprintln!("  NATS with {stream_count} streams");
        let candidate =
            find_highest_rate(async |rate| nats::run_trial(rate, stream_count).await).await?;
        peer = std::cmp::max_by(candidate, peer, |left, right| left.rate.total_cmp(&right.rate));
    }
    for (name, value, peer_value) in [
        ("messages/s", trial.rate, peer.rate),
        ("`handler_latency_ms.p99`", trial.p99_ms, peer.p99_ms),
        (
            "CPU µs per message, both hubs",
            trial.server_cpu_us_per_message,
            peer.server_cpu_us_per_message,
        ),
        ("cores used by the load generator", trial.generator_core_count, peer.generator_core_count),
        (
            "load generator's `submit_delay_ms.p99`",
            trial.submit_delay_p99_ms,
            peer.submit_delay_p99_ms,
        ),
    ] {
        results.add_comparison(
            &format!("Two hubs at the highest rate: {name}"),
            value,
            "NATS",
            peer_value,
        );
    }
    results.add_sample(
        "Two hubs at the highest rate: CPU µs per message, both nodes",
        trial.node_cpu_us_per_message,
    );
    compare_with_twice_the_rate(
        binary,
        &TWO_HUBS.parse()?,
        (trial.rate, "the highest rate"),
        results,
    )
    .await
}

async fn run_trial(binary: &Path, rate: f64) -> Result<Trial> {
    let mut scenario: toml::Table = TWO_HUBS.parse()?;
    scenario["traffic"][0]["rate"] = rate.into();
    scenario["seed"] = rand::random::<u32>().into();
    let report = run_scenario(binary, &scenario).await?;
    let traffic = &report.traffic["messages"];
    let compute_cpu_us = |kind| report.resources[kind].cpu_seconds * 1e6 / traffic.scheduled as f64;
    Ok(Trial {
        rate,
        is_all_delivered: traffic.delivered == traffic.scheduled,
        p50_ms: read_percentile(traffic.waits.handler_latency_ms.p50),
        p99_ms: read_percentile(traffic.waits.handler_latency_ms.p99),
        server_cpu_us_per_message: compute_cpu_us("hub"),
        node_cpu_us_per_message: compute_cpu_us("node"),
        generator_core_count: report.resources["lab"].cpu_seconds / TRIAL_DURATION.as_secs_f64(),
        submit_delay_p99_ms: read_percentile(traffic.submit_delay_ms.p99),
    })
}

/// Doubles or halves the rate until one trial passes and one fails, and then bisects.
async fn find_highest_rate(run_trial: impl AsyncFn(f64) -> Result<Trial>) -> Result<Trial> {
    let (mut best, mut failing_rate) = (None::<Trial>, None::<f64>);
    loop {
        let rate = match (best, failing_rate) {
            (None, None) => FIRST_SEARCH_RATE,
            (Some(best), None) => best.rate * 2.0,
            (None, Some(failing)) => failing / 2.0,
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
                let p99_ms = if rate <= latency_limit { 1.0 } else { 250.0 };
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
