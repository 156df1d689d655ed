//! Runs the benchmarks, and prints each figure beside a peer's or the roofline from the same run.

mod catch_up;
mod failover;
mod failures;
mod federation;
mod key_events;
mod lab;
mod memory;
mod messages;
mod nats;
mod process;
mod reconnect;
mod relay;
mod results;
mod roofline;
mod tails;
mod workloads;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, bail};
use clap::{Parser, ValueEnum};
use rustix::process::Signal;
use zoweave_lab::cluster::find_binary;
use zoweave_runtime::allocator::Allocator;
use zoweave_runtime::process::{listen_for_stop_signal, raise_descriptor_limit};

use crate::results::Results;
use crate::workloads::{backlog, commands, payloads, traffic};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Measures Zoweave beside NATS JetStream, keripy and the hardware's limits.
///
/// nats-server 2.11 or later is taken from NATS_SERVER or PATH. keripy is installed on first use.
/// Data goes to the temporary directory, so set TMPDIR to the disk under test.
#[derive(Parser)]
struct Arguments {
    /// The benchmarks to run [default: all, which takes about 50 minutes]
    benchmarks: Vec<Benchmark>,
    /// Run each benchmark this many times, and print medians and ranges
    #[arg(long, default_value_t = 1)]
    repeats: u32,
    /// Run `throughput` only at this many messages a second, instead of searching
    #[arg(long)]
    rate: Option<f64>,
    /// Also write every sample to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// The zoweave program [default: the one beside this program, or in PATH]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
}

#[derive(Debug, Clone, Copy, ValueEnum)]
enum Benchmark {
    /// A hub with 8,000 agents is killed, and restored a minute later; against NATS with three replicas
    Outage,
    /// The same with the hub paused
    OutagePaused,
    /// Some pairs of live hubs cannot reach each other
    BrokenPaths,
    /// A hub and its nodes crash together
    SiteCrash,
    /// Nodes with a backlog are restored
    NodeRestore,
    /// A hub with 8,000 agents on 8,000 links is restored
    Restore,
    /// The same with one link per node
    RestoreSharedLinks,
    /// The same with 100,000 agents
    RestoreLargeHub,
    /// The same without the background traffic
    RestoreRotatedHub,
    /// A hub with 100,000 agents has lost 0, 300 or 100,000 rotations
    CatchUp,
    /// 8,000 independent clients reconnect at once
    Reconnect,
    /// Emergency rotations while a thief sends with the old keys
    Revocation,
    /// 5,000 emergency rotations at once
    MassRotation,
    /// An owner returns while a stolen copy is attached
    Clone,
    /// The restore and the emergency rotations without their background traffic
    NoBackground,
    /// The slowest messages while a process is killed or paused at peak load
    Tails,
    /// Verify and store key events, against keripy
    KeyEvents,
    /// Six hubs at 833 messages a second, against NATS with three replicas
    Latency,
    /// Their highest rate with a p99 under 1 s, against the same
    Throughput,
    /// The CPU time of hubs and nodes for a message that shares no batch
    LoneMessages,
    /// One hub, driven with envelopes that were sealed in advance
    Relay,
    /// Memory of idle processes
    Memory,
    /// Payloads from 100 B to 16 MiB between two agents
    Payloads,
    /// First contacts, large nodes, fan-out, task updates, a slow consumer and mixed sizes
    Patterns,
    /// Twice the load that two nodes sustain
    Overload,
    /// Fill, back up, restore and drain a mailbox of 1,000,000 envelopes
    Backlog,
    /// The commands on a node with 100,000 agents
    Agents,
    /// List, export and search many dead letters, tasks, contacts and cards
    Lists,
    /// A key log of 10,000 events
    LongLog,
}

#[tokio::main]
async fn main() -> ExitCode {
    raise_descriptor_limit();
    let run = async {
        tokio::select! {
            result = run_benchmarks(Arguments::parse()) => result,
            () = listen_for_stop_signal()? => bail!("interrupted"),
        }
    };
    run.await.map_or_else(
        |error| {
            eprintln!("error: {error:#}");
            // Returning would wait for the traffic threads of an interrupted run.
            std::process::exit(1)
        },
        |()| ExitCode::SUCCESS,
    )
}

async fn run_benchmarks(arguments: Arguments) -> Result<()> {
    let binary = &arguments.binary.map_or_else(find_binary, Ok)?;
    let benchmarks = match arguments.benchmarks.as_slice() {
        [] => Benchmark::value_variants(),
        selected => selected,
    };
    let results = &mut Results::default();
    for _ in 0..arguments.repeats {
        for benchmark in benchmarks {
            eprintln!("benchmark: {benchmark:?}");
            match benchmark {
                Benchmark::Outage => {
                    failover::measure_hub_outage(binary, results, Signal::KILL).await
                }
                Benchmark::OutagePaused => {
                    failover::measure_hub_outage(binary, results, Signal::STOP).await
                }
                Benchmark::BrokenPaths => failover::measure_broken_paths(binary, results).await,
                Benchmark::SiteCrash => failover::measure_site_crash(binary, results).await,
                Benchmark::NodeRestore => failover::measure_node_restore(binary, results).await,
                Benchmark::Restore => failures::measure_restore(binary, results).await,
                Benchmark::RestoreSharedLinks => {
                    failures::measure_restore_with_shared_links(binary, results, 8_000).await
                }
                Benchmark::RestoreLargeHub => {
                    failures::measure_restore_with_shared_links(binary, results, 100_000).await
                }
                Benchmark::CatchUp => catch_up::measure_catch_up(binary, results).await,
                Benchmark::Reconnect => reconnect::measure_reconnect(binary, results).await,
                Benchmark::Tails => tails::measure_tails(binary, results).await,
                Benchmark::NoBackground => {
                    failures::measure_without_background(binary, results).await
                }
                Benchmark::RestoreRotatedHub => {
                    failures::measure_restore_of_rotated_hub(binary, results).await
                }
                Benchmark::Revocation => failures::measure_revocation(binary, results).await,
                Benchmark::MassRotation => failures::measure_mass_rotation(binary, results).await,
                Benchmark::Clone => failures::measure_clone(binary, results).await,
                Benchmark::KeyEvents => key_events::measure_key_events(results).await,
                Benchmark::Latency => {
                    messages::compare_at_rate(binary, messages::DEPLOYMENT_RATE, results).await
                }
                Benchmark::Throughput => match arguments.rate {
                    Some(rate) => messages::compare_at_rate(binary, rate, results).await,
                    None => messages::measure_throughput(binary, results).await,
                },
                Benchmark::LoneMessages => messages::measure_lone_messages(binary, results).await,
                Benchmark::Relay => relay::measure_relay(binary, results).await,
                Benchmark::Memory => memory::measure_memory(binary, results).await,
                Benchmark::Payloads => payloads::measure_payloads(binary, results).await,
                Benchmark::Patterns => traffic::measure_patterns(binary, results).await,
                Benchmark::Overload => traffic::measure_overload(binary, results).await,
                Benchmark::Backlog => backlog::measure_backlog(binary, results).await,
                Benchmark::Agents => commands::measure_agents(binary, results).await,
                Benchmark::Lists => commands::measure_lists(binary, results).await,
                Benchmark::LongLog => commands::measure_long_log(binary, results).await,
            }?;
            if let Some(path) = &arguments.json {
                std::fs::write(path, serde_json::to_string_pretty(results)?)?;
            }
        }
    }
    println!("{results}");
    Ok(())
}
