//! Drives NATS JetStream as the lab drives Zoweave: Poisson arrivals, Zipf agents, random
//! payloads, and latency from the scheduled time. NATS runs without TLS, sealing or receipts.

mod client;
mod failover;
mod servers;
mod streams;

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::{Rng, RngExt};
use zoweave_lab::plan::random::{Ranking, derive_rng};

use self::client::{Connection, Publisher};
pub use self::failover::measure_failover;
use self::servers::Servers;
use self::streams::open_stream;
use crate::messages::{PAYLOAD_BYTES, SENDER_COUNT, TRIAL_DURATION, Trial};
use crate::process::read_cpu_seconds;
use crate::results::compute_quantile;

const STREAM_COUNT: usize = 4;
/// A trial that is this far behind its schedule has failed.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

struct ScheduledMessage {
    offset: Duration,
    subject: String,
}

/// Sends through three servers, which each hold a replica of every stream and consumer.
pub async fn run_trial(rate: f64) -> Result<Trial> {
    let (servers, addresses) = Servers::start_cluster()?;
    let mut streams = Vec::new();
    for (index, schedule) in
        build_schedules(rate, STREAM_COUNT, TRIAL_DURATION)?.into_iter().enumerate()
    {
        streams.push((open_stream(&addresses, index).await?, schedule));
    }
    let process_groups = [servers.list_process_ids(), vec![std::process::id()]];
    let cpu_seconds_before = process_groups.each_ref().map(|ids| read_cpu_seconds(ids));
    let start = Instant::now();
    let results: Result<Vec<_>> = std::thread::scope(|scope| {
        let threads = streams.into_iter().map(|(connections, schedule)| {
            scope.spawn(move || drive_stream(connections, &schedule, start))
        });
        let threads = Vec::from_iter(threads).into_iter();
        threads.map(|thread| thread.join().expect("a client does not panic")).collect()
    });
    let [server_seconds, own_seconds] =
        [0, 1].map(|index| read_cpu_seconds(&process_groups[index]) - cpu_seconds_before[index]);
    servers.stop().await?;
    let (submit_delays, latencies): (Vec<_>, Vec<_>) = results?.into_iter().unzip();
    let latencies = latencies.concat();
    Ok(Trial {
        rate,
        is_all_delivered: latencies.iter().all(|latency| latency.is_finite()),
        p50_ms: compute_quantile(&latencies, 0.5),
        p99_ms: compute_quantile(&latencies, 0.99),
        cpu_us_per_message: server_seconds * 1e6 / latencies.len() as f64,
        generator_core_count: own_seconds / TRIAL_DURATION.as_secs_f64(),
        submit_delay_p99_ms: compute_quantile(&submit_delays.concat(), 0.99),
    })
}

/// Returns the submit delays and the latencies of one stream's messages.
fn drive_stream(
    [mut origin, mut destination]: [Connection; 2],
    schedule: &[ScheduledMessage],
    start: Instant,
) -> Result<(Vec<f64>, Vec<f64>)> {
    let (publisher, inbox) = (origin.publisher.clone(), origin.inbox.clone());
    std::thread::scope(|scope| {
        // A message that is not stored is not consumed either, so the answers need no inspection.
        scope.spawn(|| schedule.iter().try_for_each(|_| origin.read_message().map(drop)));
        let consumer = scope.spawn(|| consume_messages(&mut destination, schedule, start));
        // An overloaded server stops reading, which fails the trial and not the benchmark.
        let delays = publish_messages(&publisher, &inbox, schedule, start).unwrap_or_default();
        Ok((delays, consumer.join().expect("the consumer does not panic")?))
    })
}

/// Returns each stream's messages.
fn build_schedules(
    rate: f64,
    stream_count: usize,
    duration: Duration,
) -> Result<Vec<Vec<ScheduledMessage>>> {
    let rng = &mut derive_rng(rand::random(), "nats");
    let ranking =
        Ranking::new((0..SENDER_COUNT).collect(), 1.0, rng).map_err(anyhow::Error::msg)?;
    let mut schedules = Vec::from_iter((0..stream_count).map(|_| Vec::new()));
    let mut offset = Duration::ZERO;
    loop {
        offset += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / rate);
        if offset >= duration {
            return Ok(schedules);
        }
        // One stream per pair keeps the order that Zoweave keeps, and spreads the load most evenly.
        let (sender, recipient) = (ranking.draw_instance(rng), ranking.draw_instance(rng));
        let index = (sender + recipient) as usize % stream_count;
        let subject = format!("mailbox.{index}.{recipient}");
        schedules[index].push(ScheduledMessage { offset, subject });
    }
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
