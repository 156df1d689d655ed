//! Starts the processes, creates the agents and gives them their `history_length`.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use zoweave_client::types::{AgentInfo, BatchResults, ReplicationStatus, RotateAgentsRequest};
use zoweave_client::{Client, Error};
use zoweave_protocol::Name;

use super::Context;
use super::progress::Phase;
use crate::cluster::{Process, REPLICA_STATUS_PATH, ResourceSampler, format_agent_name};
use crate::history::{Record, Rotation, Time};
use crate::plan::ProcessKey;

/// The time of every record about setup.
pub(super) const SETUP_TIME: Time = -1;
/// Bounds each wait of setup. Other hosts can start minutes later than this one.
const SETUP_TIMEOUT: Duration = Duration::from_secs(300);
const CONCURRENT_START_COUNT: usize = 16;
/// Enough work to fill all cores, and little enough that no process waits seconds for its turn.
/// Counting agents instead of nodes lets the small batches of many nodes share their hub's rounds.
const CONCURRENT_AGENT_COUNT: usize = 8000;
const BATCH_AGENT_COUNT: usize = 2000;
const BACKPRESSURE_DELAY: Duration = Duration::from_millis(200);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_IDLE_POLL_COUNT: usize = 20;

/// What the nodes' calls of one phase share.
struct BatchRunner {
    agent_permits: Semaphore,
    progress: ProgressBar,
}

pub(super) async fn start_processes(processes: Vec<&Arc<Process>>) -> Result<()> {
    let phase = Phase::start("starting processes", processes.len() as u64);
    let start_process = async |process: &Arc<Process>| {
        process.start(None).await?;
        let start = process.wait_until(|state| state.is_ready || state.pid.is_none());
        let is_ready =
            tokio::time::timeout(SETUP_TIMEOUT, start).await.is_ok_and(|state| state.is_ready);
        ensure!(
            is_ready,
            "{} did not start:\n{}",
            process.format_name(),
            process.read_log_excerpt()
        );
        phase.bar.inc(1);
        Ok(())
    };
    stream::iter(processes)
        .map(Ok)
        .try_for_each_concurrent(CONCURRENT_START_COUNT, &start_process)
        .await?;
    phase.finish();
    Ok(())
}

/// Returns the records of the tips that the agents reached.
pub(super) async fn set_up_federation(context: &Context) -> Result<Vec<Record>> {
    let topology = &context.plan.topology;
    let is_original = |node: &u32| topology.get_node(*node).clone_of.is_none();
    let processes = (context.cluster.processes())
        .filter(|process| !matches!(process.key, ProcessKey::Node(node) if !is_original(&node)));
    let processes: Vec<_> = processes.collect();
    if let Some(process) = processes.iter().find(|process| process.data_directory().exists()) {
        bail!("{} holds the data of an earlier run", process.directory.display());
    }
    for founder in processes.iter().filter(|process| process.replica == Some(0)) {
        founder.mark_as_founder()?;
    }
    start_processes(processes).await?;

    let mut nodes: Vec<u32> = context.cluster.list_nodes().filter(is_original).collect();
    // Concurrent nodes should have different hubs.
    nodes.sort_by_key(|node| node.reverse_bits());
    let agent_count = nodes.iter().map(|&node| topology.get_node(node).agents.len() as u64).sum();
    run_on_nodes(context, &nodes, Phase::start("creating agents", agent_count), create_agents)
        .await?;
    let rotation_count =
        nodes.iter().flat_map(|&node| context.plan.draw_history_lengths(node)).map(u64::from).sum();
    let mut records = Vec::new();
    if rotation_count > 0 {
        let phase = Phase::start("building key histories", rotation_count);
        records = run_on_nodes(context, &nodes, phase, build_histories).await?.concat();
    }
    if topology.has_replicas() {
        let phase = Phase::start("synchronizing replicas", nodes.len() as u64);
        run_on_nodes(context, &nodes, phase, wait_for_replicas).await?;
    }
    wait_until_idle(context).await;
    if let Some(process) =
        context.cluster.hubs().map(|(_, hub)| hub).find(|hub| !hub.get_state().is_ready)
    {
        bail!("{} exited during setup:\n{}", process.key, process.read_log_excerpt());
    }
    Ok(records)
}

async fn run_on_nodes<T>(
    context: &Context,
    nodes: &[u32],
    phase: Phase,
    set_up_node: impl AsyncFn(&Context, u32, &BatchRunner) -> Result<T>,
) -> Result<Vec<T>> {
    let runner = BatchRunner {
        agent_permits: Semaphore::new(CONCURRENT_AGENT_COUNT),
        progress: phase.bar.clone(),
    };
    let run_on_node = async |&node: &u32| {
        let describe_node = || {
            let logs = context.cluster.list_processes(ProcessKey::Node(node)).map(|process| {
                format!(
                    "\nthe log of {} ends with:\n{}",
                    process.format_name(),
                    process.read_log_excerpt()
                )
            });
            format!("cannot set up node-{node}{}", String::from_iter(logs))
        };
        set_up_node(context, node, &runner).await.with_context(describe_node)
    };
    let results = FuturesUnordered::from_iter(nodes.iter().map(&run_on_node)).try_collect().await?;
    phase.finish();
    Ok(results)
}

async fn create_agents(context: &Context, node: u32, runner: &BatchRunner) -> Result<()> {
    let client = context.cluster.get_node_client(node);
    let agents = context.plan.topology.get_node(node).agents.clone().collect();
    let create = async |names: Vec<Name>| client.create_agents(&names, SETUP_TIMEOUT).await;
    for (agent, info) in call_until_witnessed(agents, runner, create).await? {
        context.cluster.keys.add_agent_id(agent, info.id);
    }
    Ok(())
}

async fn wait_for_replicas(context: &Context, node: u32, runner: &BatchRunner) -> Result<()> {
    let (client, deadline) =
        (context.cluster.get_node_client(node), Instant::now() + SETUP_TIMEOUT);
    loop {
        let status = client.get::<ReplicationStatus>(REPLICA_STATUS_PATH).await;
        if status.as_ref().is_ok_and(ReplicationStatus::is_complete) {
            runner.progress.inc(1);
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "its replicas are not synchronized: {status:?}");
        tokio::time::sleep(BACKPRESSURE_DELAY).await;
    }
}

async fn build_histories(
    context: &Context,
    node: u32,
    runner: &BatchRunner,
) -> Result<Vec<Record>> {
    let client: &Client = context.cluster.get_node_client(node);
    let all_agents = context.plan.topology.get_node(node).agents.clone();
    let lengths = context.plan.draw_history_lengths(node);
    let get_length = |agent: u32| lengths[(agent - all_agents.start) as usize];
    let rotate = async |agents: Vec<Name>| {
        client
            .rotate_agents(&RotateAgentsRequest { agents, ..Default::default() }, SETUP_TIMEOUT)
            .await
    };
    let mut records = Vec::new();
    for round in 1..=lengths.iter().copied().max().unwrap_or(0) {
        let agents = all_agents.clone().filter(|&agent| get_length(agent) >= round).collect();
        for (agent, info) in call_until_witnessed(agents, runner, &rotate).await? {
            if get_length(agent) == round {
                let (time, tip) = (SETUP_TIME, Some(info.tip.into()));
                records.push(
                    Rotation {
                        time,
                        agent,
                        node,
                        called: time,
                        emergency: false,
                        tip,
                        witnessed: true,
                    }
                    .into(),
                );
            }
        }
    }
    Ok(records)
}

/// Calls in batches, and repeats the items that meet backpressure.
async fn call_until_witnessed(
    mut agents: Vec<u32>,
    runner: &BatchRunner,
    call: impl AsyncFn(Vec<Name>) -> Result<BatchResults<AgentInfo>, Error>,
) -> Result<Vec<(u32, AgentInfo)>> {
    let mut witnessed = Vec::new();
    let mut deadline = Instant::now() + SETUP_TIMEOUT;
    while !agents.is_empty() {
        let batch = agents.split_off(agents.len().saturating_sub(BATCH_AGENT_COUNT));
        let permits = runner.agent_permits.acquire_many(batch.len() as u32).await?;
        let results = match call(batch.iter().copied().map(format_agent_name).collect()).await {
            Err(Error::Api(error)) => vec![Err(error); batch.len()],
            results => results?,
        };
        drop(permits);
        let remaining_count = agents.len();
        for (agent, result) in batch.into_iter().zip(results) {
            match result.map_err(Error::Api) {
                Ok(info) if info.witnessed => {
                    witnessed.push((agent, info));
                    runner.progress.inc(1);
                    deadline = Instant::now() + SETUP_TIMEOUT;
                }
                Ok(info) => bail!(
                    "{} is still {}: {}",
                    info.name,
                    info.state,
                    info.wait_reason.unwrap_or_default()
                ),
                Err(error)
                    if error.is_transient()
                        && !error.may_have_been_applied()
                        && Instant::now() < deadline =>
                {
                    agents.push(agent);
                }
                Err(error) => return Err(error.into()),
            }
        }
        if agents.len() > remaining_count {
            tokio::time::sleep(BACKPRESSURE_DELAY).await;
        }
    }
    Ok(witnessed)
}

/// Gives the broadcasts and compactions that setup caused a few seconds to finish.
async fn wait_until_idle(context: &Context) {
    let mut sampler = ResourceSampler::new(&context.cluster);
    for _ in 0..MAX_IDLE_POLL_COUNT {
        tokio::time::sleep(IDLE_POLL_INTERVAL).await;
        let [hub_seconds, node_seconds, _] = sampler.measure_cpu(&context.cluster);
        if hub_seconds + node_seconds < IDLE_POLL_INTERVAL.as_secs_f64() {
            return;
        }
    }
}
