//! Measures the disk store alone on a mailbox workload:
//! `cargo run --release -p zoweave-runtime --example store_benchmark`.
//!
//! Each commit queues a batch of envelopes, then reads and deletes as many of the oldest ones.

use std::collections::VecDeque;
use std::error::Error;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use zoweave_protocol::{Digest, MessageId};
use zoweave_runtime::store::disk::{Writer, open_store};
use zoweave_runtime::{Store, Table};

const ENVELOPES: Table<(Digest, u64), Bytes> = Table::new(1, "envelopes");
const OUTCOMES: Table<MessageId, [u8; 32]> = Table::new(2, "outcomes");
const ENVELOPE_BYTES: usize = 1536;
const MAILBOX_COUNT: f64 = 8000.0;
const RUN_DURATION: Duration = Duration::from_secs(3);

struct Workload {
    store: Store,
    writer: Writer,
    queued_keys: VecDeque<(Digest, u64)>,
    envelope_count: u64,
    backlog_length: usize,
    /// Whether each envelope also leaves a permanent row under a random key, as at a node.
    keeps_outcomes: bool,
}

impl Workload {
    async fn commit_batch(&mut self, batch_size: usize) -> Result<(), Box<dyn Error>> {
        let envelope = Bytes::from(rand::random::<[u8; ENVELOPE_BYTES]>().to_vec());
        for _ in 0..batch_size {
            // Approximates a Zipf distribution with exponent 1.
            let rank = MAILBOX_COUNT.powf(rand::random()) as u32;
            let key = (Digest::hash_bytes(&rank.to_le_bytes()), self.envelope_count);
            self.store.put(&ENVELOPES, &key, &envelope);
            self.queued_keys.push_back(key);
            self.envelope_count += 1;
            let id = MessageId(rand::random());
            if self.keeps_outcomes && !self.store.contains(&OUTCOMES, &id) {
                self.store.put(&OUTCOMES, &id, &[0; 32]);
            }
        }
        for key in
            self.queued_keys.drain(..self.queued_keys.len().saturating_sub(self.backlog_length))
        {
            self.store.get(&ENVELOPES, &key).ok_or("a queued envelope is missing")?;
            self.store.delete(&ENVELOPES, &key);
        }
        self.writer.append(self.store.take_batch().ok_or("the batch is empty")?);
        Ok(self.writer.sync().await?)
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    println!("backlog outcomes batch envelopes/s cpu_us p99_commit_ms reopen_ms disk_mib");
    for (backlog_length, keeps_outcomes) in [(512, false), (512, true), (325_000, false)] {
        for batch_size in [1, 16, 256] {
            print!("{backlog_length:>7} {keeps_outcomes:>8} {batch_size:>5} ");
            measure_case(tempfile::tempdir()?.path(), backlog_length, keeps_outcomes, batch_size)
                .await?;
        }
    }
    Ok(())
}

async fn measure_case(
    directory: &Path,
    backlog_length: usize,
    keeps_outcomes: bool,
    batch_size: usize,
) -> Result<(), Box<dyn Error>> {
    let (store, writer) = open_store(directory)?;
    let queued_keys = VecDeque::new();
    let mut workload =
        Workload { store, writer, queued_keys, envelope_count: 0, backlog_length, keeps_outcomes };
    while workload.queued_keys.len() < backlog_length {
        workload.commit_batch(backlog_length.min(8192)).await?;
    }

    let (started_at, cpu_before, mut latencies) = (Instant::now(), read_cpu_time(), Vec::new());
    while started_at.elapsed() < RUN_DURATION {
        let commit_started_at = Instant::now();
        workload.commit_batch(batch_size).await?;
        latencies.push(commit_started_at.elapsed());
    }
    let count = (latencies.len() * batch_size) as f64;
    let rate = count / started_at.elapsed().as_secs_f64();
    let cpu_us = (read_cpu_time() - cpu_before).as_secs_f64() * 1e6 / count;
    latencies.sort();
    let p99_ms = latencies[latencies.len() * 99 / 100].as_secs_f64() * 1e3;

    drop(workload);
    let reopened_at = Instant::now();
    let _reopened = open_store(directory)?;
    let reopen_ms = reopened_at.elapsed().as_millis();
    let sizes = directory.read_dir()?.map(|entry| Ok(entry?.metadata()?.len()));
    let disk_mib = sizes.sum::<std::io::Result<u64>>()? >> 20;
    println!("{rate:>11.0} {cpu_us:>6.1} {p99_ms:>13.1} {reopen_ms:>9} {disk_mib:>8}");
    Ok(())
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}
