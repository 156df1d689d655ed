//! Drives NATS JetStream as the lab drives Zoweave: Poisson arrivals, Zipf agents, random
//! payloads, and latency from the scheduled time. NATS runs without TLS, sealing or receipts.

mod client;
mod failover;
mod servers;

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::{Rng, RngExt};
use zoweave_lab::plan::random::{Ranking, derive_rng};

use self::client::{Connection, Publisher};
pub use self::failover::measure_failover;
use self::servers::Servers;
use crate::messages::{AGENTS_PER_HUB, PAYLOAD_BYTES, TRIAL_DURATION, Trial};
use crate::process::read_cpu_seconds;
use crate::results::compute_quantile;

/// A trial that is this far behind its schedule has failed.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

struct ScheduledMessage {
    offset: Duration,
    subject: String,
}

pub async fn run_trial(rate: f64, stream_count: u32) -> Result<Trial> {
    let (servers, mut origin, mut destination) = Servers::start(stream_count).await?;
    let schedule = build_schedule(rate, stream_count, TRIAL_DURATION)?;
    wait_for_streams(&mut origin, &mut destination, stream_count)?;

    let process_groups = [servers.list_process_ids(), vec![std::process::id()]];
    let cpu_seconds_before = process_groups.each_ref().map(|ids| read_cpu_seconds(ids));
    let (start, publisher, inbox) =
        (Instant::now(), origin.publisher.clone(), origin.inbox.clone());
    let (submit_delays, latencies) = std::thread::scope(|scope| {
        // A message that is not stored is not consumed either, so the answers need no inspection.
        scope.spawn(|| schedule.iter().try_for_each(|_| origin.read_message().map(drop)));
        let consumer = scope.spawn(|| consume_messages(&mut destination, &schedule, start));
        (
            publish_messages(&publisher, &inbox, &schedule, start),
            consumer.join().expect("the consumer does not panic"),
        )
    });
    let [server_seconds, own_seconds] =
        [0, 1].map(|index| read_cpu_seconds(&process_groups[index]) - cpu_seconds_before[index]);
    servers.stop().await?;
    let latencies = latencies?;
    Ok(Trial {
        rate,
        is_all_delivered: latencies.iter().all(|latency| latency.is_finite()),
        p50_ms: compute_quantile(&latencies, 0.5),
        p99_ms: compute_quantile(&latencies, 0.99),
        server_cpu_us_per_message: server_seconds * 1e6 / schedule.len() as f64,
        node_cpu_us_per_message: 0.0,
        generator_core_count: own_seconds / TRIAL_DURATION.as_secs_f64(),
        // An overloaded server stops reading, which fails the trial and not the benchmark.
        submit_delay_p99_ms: compute_quantile(&submit_delays.unwrap_or_default(), 0.99),
    })
}

fn build_schedule(
    rate: f64,
    stream_count: u32,
    duration: Duration,
) -> Result<Vec<ScheduledMessage>> {
    let rng = &mut derive_rng(rand::random(), "nats");
    let ranking =
        Ranking::new((0..AGENTS_PER_HUB).collect(), 1.0, rng).map_err(anyhow::Error::msg)?;
    let mut offset = Duration::ZERO;
    let draw_message = || {
        offset += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / rate);
        // One stream per pair keeps the order that Zoweave keeps, and spreads the load most evenly.
        let (sender, recipient) = (ranking.draw_instance(rng), ranking.draw_instance(rng));
        let subject = format!("mailbox.{}.{recipient}", (sender + recipient) % stream_count);
        (offset < duration).then_some(ScheduledMessage { offset, subject })
    };
    Ok(std::iter::from_fn(draw_message).collect())
}

/// Starts the pull requests, and passes one message through each stream, since the destination
/// connects to its sources asynchronously.
fn wait_for_streams(
    origin: &mut Connection,
    destination: &mut Connection,
    stream_count: u32,
) -> Result<()> {
    const MAX_READ_ATTEMPTS: usize = 12;
    for index in 0..stream_count {
        let pull_subject = format!("$JS.API.CONSUMER.MSG.NEXT.DESTINATION_{index}.recipient");
        destination.publisher.publish(
            &pull_subject,
            &destination.inbox,
            br#"{"batch":100000000}"#,
        )?;
        origin.publisher.publish(&format!("mailbox.{index}.probe"), &origin.inbox, b"probe")?;
        origin.read_message()?;
    }
    for _ in 0..stream_count {
        let message = (0..MAX_READ_ATTEMPTS).find_map(|_| destination.read_message().ok());
        let reply_subject = message
            .and_then(|message| message.reply_subject)
            .context("a NATS stream did not start")?;
        destination.publisher.publish(&reply_subject, "", b"")?;
    }
    Ok(())
}

/// Returns how late each message was submitted, in milliseconds.
fn publish_messages(
    publisher: &Publisher,
    inbox: &str,
    schedule: &[ScheduledMessage],
    start: Instant,
) -> Result<Vec<f64>> {
    let mut delays = Vec::new();
    for (index, message) in schedule.iter().enumerate() {
        if start.elapsed() < message.offset {
            publisher.flush()?;
            std::thread::sleep(message.offset.saturating_sub(start.elapsed()));
        }
        publish_message(publisher, inbox, index, message)?;
        delays.push(measure_delay_ms(start, message));
    }
    publisher.flush()?;
    Ok(delays)
}

/// The payload starts with `index`.
fn publish_message(
    publisher: &Publisher,
    reply_subject: &str,
    index: usize,
    message: &ScheduledMessage,
) -> Result<()> {
    let mut payload = [0; PAYLOAD_BYTES];
    rand::rng().fill_bytes(&mut payload);
    payload[..size_of::<usize>()].copy_from_slice(&index.to_le_bytes());
    publisher.publish_with_id(&message.subject, reply_subject, index, &payload)
}

/// Returns each message's latency in milliseconds, which is infinite if it never arrived.
fn consume_messages(
    connection: &mut Connection,
    schedule: &[ScheduledMessage],
    start: Instant,
) -> Result<Vec<f64>> {
    let (mut latencies, mut received_count) = (vec![f64::INFINITY; schedule.len()], 0);
    while received_count < schedule.len()
        && start.elapsed() < schedule[schedule.len() - 1].offset + DRAIN_TIMEOUT
        && let Ok(message) = connection.read_message()
    {
        let Some(reply_subject) = message.reply_subject else { continue };
        let index = usize::from_le_bytes(
            *message.payload.first_chunk().context("a payload was truncated")?,
        );
        if latencies[index].is_infinite() {
            latencies[index] = measure_delay_ms(start, &schedule[index]);
            received_count += 1;
        }
        connection.publisher.publish(&reply_subject, "", b"")?;
    }
    Ok(latencies)
}

fn measure_delay_ms(start: Instant, message: &ScheduledMessage) -> f64 {
    start.elapsed().saturating_sub(message.offset).as_secs_f64() * 1000.0
}
