//! A million messages wait for an absent agent: start time, backup and restore with full stores,
//! and then the rate and the memory of the drain.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use zoweave::local::{ServerProcess, retry_until_ok};
use zoweave_client::types::Settlement;
use zoweave_hub::status::HubStatus;

use super::measure_ms;
use super::pair::Pair;
use crate::process::read_peak_memory_kib;
use crate::results::Results;

const BACKLOG_LENGTH: usize = 1_000_000;
const PAYLOAD_BYTES: usize = 1024;
const STATUS_INTERVAL: Duration = Duration::from_millis(20);

type Figures = Vec<(&'static str, f64)>;

pub async fn measure_backlog(binary: &Path, results: &mut Results) -> Result<()> {
    let references = collect_figures(binary, BACKLOG_LENGTH / 10).await?;
    let figures = collect_figures(binary, BACKLOG_LENGTH).await?;
    for ((name, value), (_, reference)) in figures.into_iter().zip(references) {
        results.add_comparison(
            &format!("Backlog of 1,000,000: {name}"),
            value,
            "a tenth",
            reference,
        );
    }
    Ok(())
}

async fn collect_figures(binary: &Path, length: usize) -> Result<Figures> {
    let (mut pair, mut figures) = (Pair::start(binary).await?, Figures::new());
    let compute_rate = |milliseconds| length as f64 * 1000.0 / milliseconds;
    pair.fixture.local.nodes[1].process.stop().await?;
    let mut last_message = None;
    let fill_ms = measure_ms(async {
        last_message = Some(pair.send_messages(0..length, PAYLOAD_BYTES).await?);
        wait_for_hub_count(&pair, length, |status| status.backlog.total.envelope_count).await
    });
    figures.push(("messages queued per second", compute_rate(fill_ms.await?)));
    let local = &mut pair.fixture.local;
    figures.push(("hub's peak MiB while it fills", read_peak_mib(&local.hubs[1].process)?));
    figures.push(("sender's peak MiB while it fills", read_peak_mib(&local.nodes[0].process)?));

    let backup = pair.run_command("hub backup hub-1 backup");
    figures.push(("`hub backup`, ms", measure_ms(backup).await?));
    pair.fixture.local.nodes[0].process.kill().await?;
    pair.fixture.local.hubs[1].process.kill().await?;
    let start = pair.fixture.local.hubs[1].start();
    figures.push(("hub start after a kill, ms", measure_ms(start).await?));
    pair.fixture.local.hubs[1].process.stop().await?;
    let restore = pair.run_command("hub restore hub-1 backup");
    figures.push(("`hub restore`, ms", measure_ms(restore).await?));
    pair.fixture.local.hubs[1].start().await?;
    wait_for_hub_count(&pair, length, |status| status.backlog.total.envelope_count).await?;

    let start = pair.fixture.local.nodes[0].start();
    figures.push(("sender's start after a kill, ms", measure_ms(start).await?));
    // The hub may have been restored, so the sender resends its whole outbox.
    let resend = wait_for_hub_count(&pair, length, |status| status.relay.received_count);
    figures.push(("messages resent per second", compute_rate(measure_ms(resend).await?)));

    let drain_ms = measure_ms(async {
        pair.fixture.local.nodes[1].start().await?;
        pair.receive_messages(0..length, PAYLOAD_BYTES, Settlement::Acknowledge).await?;
        pair.wait_for_delivery(last_message.context("no message was sent")?).await
    });
    figures.push(("messages drained per second", compute_rate(drain_ms.await?)));
    let local = &pair.fixture.local;
    figures.push(("hub's peak MiB in the drain", read_peak_mib(&local.hubs[1].process)?));
    figures.push(("recipient's peak MiB in the drain", read_peak_mib(&local.nodes[1].process)?));
    Ok(figures)
}

/// Waits for a count at the recipient's hub, and fails once it has not grown for a minute.
async fn wait_for_hub_count(
    pair: &Pair,
    expected_count: usize,
    read_count: fn(HubStatus) -> u64,
) -> Result<()> {
    let mut count = 0;
    while count < expected_count as u64 {
        let read_greater_count = async || {
            tokio::time::sleep(STATUS_INTERVAL).await;
            let new_count = read_count(pair.fixture.local.hubs[1].admin.get_status().await?);
            ensure!(new_count > count, "the hub counts {new_count} of {expected_count} envelopes");
            Ok(new_count)
        };
        count = retry_until_ok(read_greater_count).await?;
    }
    Ok(())
}

fn read_peak_mib(process: &ServerProcess) -> Result<f64> {
    Ok(read_peak_memory_kib(process.id().context("the process has exited")?)? / 1024.0)
}
