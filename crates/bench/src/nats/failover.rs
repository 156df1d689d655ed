//! How long messages wait when the leader of a JetStream stream with three replicas fails. The
//! servers have default timers. The clients are connected to a surviving server, so they lose no time
//! on reconnecting.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use zoweave_launcher::retry_until_ok;

use super::client::{Connection, Publisher};
use super::servers::Servers;
use super::{ScheduledMessage, build_schedules, consume_messages, publish_message};
use crate::results::compute_quantile;

/// That of the traffic `to-hub` in scenarios/hub-outage.toml.
const MESSAGES_PER_SECOND: f64 = 100.0;
const FAULT_TIME: Duration = Duration::from_secs(3);
/// Covers two elections at the longest election timeout.
const DURATION: Duration = Duration::from_secs(25);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The default of 30 s would measure this timer instead of the failover.
const ACK_WAIT: Duration = Duration::from_secs(1);

/// Sends `signal` to the leader, and returns the longest latency in milliseconds.
pub async fn measure_failover(signal: Signal) -> Result<f64> {
    let (servers, addresses) = Servers::start_cluster()?;
    let leader = retry_until_ok(async || create_stream(addresses[0])).await?;
    let leader_id = Pid::from_raw(servers.list_process_ids()[leader].cast_signed());
    let survivor = addresses[(leader + 1) % addresses.len()];
    let (mut origin, mut destination) = (Connection::open(survivor)?, Connection::open(survivor)?);
    let consumer = json!({
        "durable_name": "recipient",
        "deliver_subject": destination.inbox,
        "ack_policy": "explicit",
        "ack_wait": ACK_WAIT.as_nanos(),
    });
    let request = json!({ "stream_name": "MAIL", "config": consumer });
    origin.call_api("CONSUMER.CREATE.MAIL.recipient", &request)?;

    let schedule = &build_schedules(MESSAGES_PER_SECOND, 1, DURATION)?[0];
    let (start, publisher, inbox) =
        (Instant::now(), origin.publisher.clone(), origin.inbox.clone());
    let (stored_sender, stored_indexes) = mpsc::channel();
    destination.set_read_timeout(DURATION)?;
    origin.set_read_timeout(DURATION)?;
    // It ends when the servers stop.
    std::thread::spawn(move || {
        while let Ok(message) = origin.read_message() {
            message.parse_stored_index().map(|index| stored_sender.send(index));
        }
    });
    let latencies = std::thread::scope(|scope| {
        let consumer = scope.spawn(|| consume_messages(&mut destination, schedule, start));
        let producer = scope
            .spawn(|| publish_until_stored(&publisher, &inbox, schedule, start, stored_indexes));
        std::thread::sleep(FAULT_TIME);
        kill_process(leader_id.context("the leader has no process id")?, signal)?;
        producer.join().expect("the producer does not panic")?;
        consumer.join().expect("the consumer does not panic")
    });
    servers.stop().await?;
    Ok(compute_quantile(&latencies?, 1.0))
}

/// Returns the index of the stream's leader.
fn create_stream(address: SocketAddr) -> Result<usize> {
    let stream = json!({ "name": "MAIL", "subjects": ["mailbox.>"], "num_replicas": 3 });
    let info = Connection::open(address)?.call_api("STREAM.CREATE.MAIL", &stream)?;
    let leader = info["cluster"]["leader"].as_str().and_then(|name| name.strip_prefix("replica"));
    Ok(leader.context("the stream has no leader")?.parse()?)
}

/// Publishes each message at its time, and repeats it until its index is in `stored_indexes`.
fn publish_until_stored(
    publisher: &Publisher,
    inbox: &str,
    schedule: &[ScheduledMessage],
    start: Instant,
    stored_indexes: Receiver<usize>,
) -> Result<()> {
    let mut due_times =
        BTreeMap::from_iter(schedule.iter().map(|message| message.offset).enumerate());
    while let Some(&next_time) = due_times.values().min().filter(|time| **time < 2 * DURATION) {
        std::thread::sleep(next_time.saturating_sub(start.elapsed()));
        stored_indexes.try_iter().for_each(|index| _ = due_times.remove(&index));
        let now = start.elapsed();
        for (&index, due_time) in due_times.iter_mut().filter(|(_, time)| **time <= now) {
            *due_time = now + RETRY_INTERVAL;
            publish_message(publisher, &format!("{inbox}.{index}"), index, &schedule[index])?;
        }
        publisher.flush()?;
    }
    Ok(())
}
