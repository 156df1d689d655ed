//! Measures the disk store alone, on the workloads of a hub and of a node:
//! `cargo run --release -p zoweave-runtime --example store_benchmark`.

mod tables;

use std::collections::VecDeque;
use std::error::Error;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use zoweave_protocol::Digest;
use zoweave_runtime::store::disk::{CopySource, copy_store};

use crate::tables::Tables;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const ENVELOPE_BYTES: usize = 1536;
const MAILBOX_COUNT: u32 = 8000;
const BACKLOG_LENGTH: usize = 1_000_000;
const OUTCOME_COUNT: usize = 3_000_000;
const BATCH_SIZE: usize = 250;
const STEADY_DURATION: Duration = Duration::from_secs(4);

/// Each case is a process, so that it has its own peak memory. A group shares one directory.
const CASE_GROUPS: &[&[&str]] = &[
    &["steady-1"],
    &["steady-16"],
    &["steady-250"],
    &["steady-16MiB"],
    &["fill", "start", "backup", "drain"],
    &["outcomes"],
];

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        [program] => {
            println!("case rows/s cpu_us written_kib p99_ms max_ms seconds memory_mib disk_mib");
            for cases in CASE_GROUPS {
                let directory = tempfile::tempdir()?;
                for case in *cases {
                    let mut command = Command::new(program);
                    let status = command.arg(case).arg(directory.path()).status()?;
                    status.success().then_some(()).ok_or(format!("case {case} failed"))?;
                }
            }
            Ok(())
        }
        [_, case, directory] => measure_case(case, directory.as_ref()).await,
        _ => Err("usage: store_benchmark [CASE DIRECTORY]".into()),
    }
}

async fn measure_case(case: &str, directory: &Path) -> Result<()> {
    evict_page_cache(directory)?;
    let started_at = Instant::now();
    let mut commits = Commits::default();
    match case {
        "steady-1" => run_steady(directory, &mut commits, 1, ENVELOPE_BYTES, 4096).await?,
        "steady-16" => run_steady(directory, &mut commits, 16, ENVELOPE_BYTES, 4096).await?,
        "steady-250" => run_steady(directory, &mut commits, 250, ENVELOPE_BYTES, 4096).await?,
        "steady-16MiB" => run_steady(directory, &mut commits, 1, 16 << 20, 2).await?,
        "fill" => fill_backlog(directory, &mut commits).await?,
        "start" => std::mem::forget(Tables::open(directory)?),
        "backup" => copy_store(directory, tempfile::tempdir()?.path(), CopySource::DataDirectory)?,
        "drain" => drain_backlog(directory, &mut commits).await?,
        "outcomes" => record_outcomes(directory, &mut commits).await?,
        _ => return Err(format!("unknown case {case}").into()),
    }
    let (seconds, row_count) =
        (started_at.elapsed().as_secs_f64(), commits.row_count.max(1) as f64);
    let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?;
    commits.latencies.sort();
    let read_quantile_ms = |percent: usize| {
        let index = commits.latencies.len().saturating_sub(1) * percent / 100;
        commits.latencies.get(index).map_or(0.0, |latency| latency.as_secs_f64() * 1e3)
    };
    let sizes = directory.read_dir()?.filter_map(|entry| entry.ok()?.metadata().ok());
    println!(
        "{case:<12} {:>7.0} {:>9.1} {:>9.1} {:>6.1} {:>6.0} {seconds:>7.3} {:>5} {:>5}",
        row_count / seconds,
        cpu_time.as_secs_f64() * 1e6 / row_count,
        read_process_counter("io", "write_bytes:")? as f64 / 1024.0 / row_count,
        read_quantile_ms(99),
        read_quantile_ms(100),
        read_process_counter("status", "VmHWM:")? >> 10,
        sizes.map(|metadata| metadata.len()).sum::<u64>() >> 20,
    );
    Ok(())
}

#[derive(Default)]
struct Commits {
    row_count: usize,
    latencies: Vec<Duration>,
}

impl Commits {
    /// `write_rows` returns the number of rows that it handled.
    async fn commit_batch(
        &mut self,
        tables: &mut Tables,
        write_rows: impl FnOnce(&mut Tables) -> Result<usize>,
    ) -> Result<()> {
        let started_at = Instant::now();
        self.row_count += write_rows(tables)?;
        tables.commit().await?;
        self.latencies.push(started_at.elapsed());
        Ok(())
    }
}

/// Each commit queues a batch, and delivers as many of the oldest envelopes.
async fn run_steady(
    directory: &Path,
    commits: &mut Commits,
    batch_size: usize,
    envelope_bytes: usize,
    backlog_length: usize,
) -> Result<()> {
    let (tables, started_at) = (&mut Tables::open(directory)?, Instant::now());
    let (envelope, mut mailboxes) = (generate_envelope(envelope_bytes), VecDeque::new());
    while started_at.elapsed() < STEADY_DURATION {
        let write_rows = |tables: &mut Tables| {
            for mailbox in std::iter::repeat_with(choose_mailbox).take(batch_size) {
                tables.push_envelope(mailbox, rand::random(), &envelope)?;
                mailboxes.push_back(mailbox);
            }
            for mailbox in mailboxes.drain(..mailboxes.len().saturating_sub(backlog_length)) {
                assert!(tables.pop_envelopes(mailbox, 1)? == [&envelope]);
            }
            Ok(batch_size)
        };
        commits.commit_batch(tables, write_rows).await?;
    }
    Ok(())
}

async fn fill_backlog(directory: &Path, commits: &mut Commits) -> Result<()> {
    let (tables, envelope) = (&mut Tables::open(directory)?, generate_envelope(ENVELOPE_BYTES));
    while commits.row_count < BACKLOG_LENGTH {
        let write_rows = |tables: &mut Tables| {
            for _ in 0..BATCH_SIZE {
                tables.push_envelope(choose_mailbox(), rand::random(), &envelope)?;
            }
            Ok(BATCH_SIZE)
        };
        commits.commit_batch(tables, write_rows).await?;
    }
    Ok(())
}

async fn drain_backlog(directory: &Path, commits: &mut Commits) -> Result<()> {
    let (tables, expected) = (&mut Tables::open(directory)?, generate_envelope(ENVELOPE_BYTES));
    let mut mailboxes: VecDeque<_> = (0..=MAILBOX_COUNT).map(name_mailbox).collect();
    while !mailboxes.is_empty() {
        let write_rows = |tables: &mut Tables| {
            let mut row_count = 0;
            while row_count < BATCH_SIZE
                && let Some(mailbox) = mailboxes.pop_front()
            {
                let envelopes = tables.pop_envelopes(mailbox, 128)?;
                assert!(envelopes.iter().all(|envelope| *envelope == expected));
                row_count += envelopes.len();
                mailboxes.extend((envelopes.len() == 128).then_some(mailbox));
            }
            Ok(row_count)
        };
        commits.commit_batch(tables, write_rows).await?;
    }
    assert_eq!(commits.row_count, BACKLOG_LENGTH);
    Ok(())
}

async fn record_outcomes(directory: &Path, commits: &mut Commits) -> Result<()> {
    let (tables, started_at) = (&mut Tables::open(directory)?, Instant::now());
    while commits.row_count < OUTCOME_COUNT && started_at.elapsed() < 5 * STEADY_DURATION {
        let write_rows = |tables: &mut Tables| {
            for _ in 0..BATCH_SIZE {
                tables.record_outcome(choose_mailbox(), rand::random())?;
            }
            Ok(BATCH_SIZE)
        };
        commits.commit_batch(tables, write_rows).await?;
    }
    Ok(())
}

/// Approximates a Zipf distribution with exponent 1.
fn choose_mailbox() -> Digest {
    name_mailbox(f64::from(MAILBOX_COUNT).powf(rand::random()) as u32)
}

fn name_mailbox(rank: u32) -> Digest {
    Digest::hash_bytes(&rank.to_le_bytes())
}

fn generate_envelope(byte_count: usize) -> Bytes {
    (0..byte_count).map(|index| (index % 251) as u8).collect()
}

fn evict_page_cache(directory: &Path) -> Result<()> {
    for entry in directory.read_dir()? {
        let file = std::fs::File::open(entry?.path())?;
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

fn read_process_counter(file: &str, label: &str) -> Result<u64> {
    let text = std::fs::read_to_string(Path::new("/proc/self").join(file))?;
    let value = text.split_whitespace().skip_while(|word| *word != label).nth(1);
    Ok(value.ok_or(format!("{file} lacks {label}"))?.parse()?)
}
