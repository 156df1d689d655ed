//! Runs this host's share of a plan and writes its history: setup, load and faults, then the drain.

mod actions;
mod context;
mod drain;
mod fork;
mod impersonation;
mod load;
mod lookup;
mod prober;
mod progress;
mod resume;
mod setup;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, anyhow};
use futures_util::future::join_all;
use rayon::prelude::*;
use tokio::runtime::Runtime;
use tokio::task::block_in_place;
use zoweave_protocol::Timestamp;

use self::actions::Executor;
pub use self::context::Context;
pub use self::impersonation::parse_forgery_id;
use self::progress::Phase;
use self::resume::EarlierHistory;
use self::setup::SETUP_TIME;
use crate::application::{Application, Consumer};
use crate::cluster::{Cluster, ResourceSampler, UsageSampler, Workspace, derive_shared_key_seed};
use crate::history::{
    End, FORMAT_VERSION, Heartbeat, HistoryWriter, MILLISECOND, Record, Recorder, SECOND, Start,
    Time, Usage, read_wall_clock,
};
use crate::hosts::Hosts;
use crate::plan::{Plan, ProcessKey, list_phases};
use crate::scenario::Action;

/// The time per node between the end of setup and time 0, in which the applications connect.
const CONNECT_TIME_PER_NODE: Time = MILLISECOND;
const MIN_CONNECT_TIME: Time = 200 * MILLISECOND;
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// Reading a process's memory map takes from 0.3 ms to 30 ms, and delays its page faults. The time
/// between two samples is this multiple of their duration, within [`SAMPLING_INTERVALS`].
const SAMPLING_INTERVAL_FACTOR: Time = 30;
const SAMPLING_INTERVALS: [Time; 2] = [SECOND, 8 * SECOND];
/// Keeps this host's hubs up while the other hosts make their final observations.
const LINGER_TIME: Duration = Duration::from_secs(5);
/// With this many cores, further threads only add latency. journal/fleet-runs.md has the measurements.
const LARGE_CORE_COUNT: usize = 8;
/// Each thread that runs out of tasks searches all the others.
const MAX_APPLICATION_THREAD_COUNT: usize = 64;

/// Builds a runtime that, on a small machine, has a thread for each node's application.
///
/// The kernel shares saturated cores equally among threads. With one thread per core, the applications
/// of 60 nodes on 2 cores would together get the CPU time of two, and would miss their leases.
pub fn build_runtime(plan: &Plan, host: u32) -> std::io::Result<Runtime> {
    let processes = plan.topology.list_processes(host);
    let node_count = processes.filter(|process| matches!(process, ProcessKey::Node(_))).count();
    let core_count = std::thread::available_parallelism()?.get();
    let thread_count = match core_count {
        ..LARGE_CORE_COUNT => node_count.clamp(core_count, MAX_APPLICATION_THREAD_COUNT),
        _ => core_count,
    };
    tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()
}

/// Runs the whole plan on this host.
pub async fn run_locally(
    plan: Arc<Plan>,
    workspace: &Arc<Workspace>,
    history_path: &Path,
) -> Result<()> {
    let (writer, earlier) = (open_history(history_path, false)?, EarlierHistory::default());
    let context = create_context(plan, None, rand::random(), workspace, writer, &earlier)?;
    let setup_records = setup::set_up_federation(&context).await?;
    let connect_time =
        MIN_CONNECT_TIME + CONNECT_TIME_PER_NODE * context.plan.topology.nodes.len() as Time;
    let epoch = Timestamp(((read_wall_clock() + connect_time) / MILLISECOND) as u64);
    start_history(&context, 0, epoch, 0);
    context.recorder.append_all(setup_records);
    drive_run(context, earlier, 0, async |is_drained| is_drained).await
}

/// Runs this host's share. Time 0 is `epoch` on host 0's clock. If that has passed, the run is resumed.
pub async fn run_on_host(
    plan: Arc<Plan>,
    workspace: &Arc<Workspace>,
    history_path: &Path,
    hosts: &Hosts,
    epoch: Timestamp,
) -> Result<()> {
    hosts.serve_status(epoch).await?;
    let is_resumed = read_wall_clock() > epoch.0 as Time * MILLISECOND;
    let writer = open_history(history_path, is_resumed)?;
    let earlier = EarlierHistory::read(history_path, epoch)?;
    if is_resumed {
        earlier.announce_resumption(&plan.scenario, epoch)?;
    }
    let key_seed = derive_shared_key_seed(plan.scenario.seed, epoch);
    let context = create_context(plan, Some(hosts), key_seed, workspace, writer, &earlier)?;
    derive_alert_subjects(&context);
    // The load of setup would delay the readings.
    let clock = match earlier.find_clock() {
        Some(clock) => clock,
        None => hosts.measure_clock(epoch, SETUP_TIME).await?,
    };
    let setup_records =
        if is_resumed { Vec::new() } else { setup::set_up_federation(&context).await? };
    start_history(&context, hosts.index, epoch, clock.offset);
    context.recorder.append(clock.clone());
    let (all_hosts, recorder, end) = (hosts.clone(), context.recorder.clone(), context.duration());
    context.spawn_until_stopped(async move {
        all_hosts.record_drift(epoch, &clock, &recorder, end).await
    });
    context.recorder.append_all(setup_records);
    let now = context.recorder.now();
    if is_resumed {
        earlier.restart_processes(&context).await?;
    } else if now > 0 {
        context
            .recorder
            .record_error(&anyhow!("setup ended {} s after --start-time", now / SECOND + 1));
    } else {
        eprintln!("ready {} s before the start time", -now / SECOND);
    }
    let is_run_drained = async |is_drained| {
        hosts.exchange_status(Some(epoch), is_drained).await.is_ok_and(|status| status.is_drained)
    };
    drive_run(context, earlier, if is_resumed { now } else { 0 }, is_run_drained).await?;
    tokio::time::sleep(LINGER_TIME).await;
    Ok(())
}

fn open_history(path: &Path, is_resumed: bool) -> Result<HistoryWriter> {
    let writer = if is_resumed { HistoryWriter::resume(path) } else { HistoryWriter::create(path) };
    writer.with_context(|| format!("cannot write {}", path.display()))
}

fn create_context(
    plan: Arc<Plan>,
    hosts: Option<&Hosts>,
    key_seed: u64,
    workspace: &Arc<Workspace>,
    writer: HistoryWriter,
    earlier: &EarlierHistory,
) -> Result<Arc<Context>> {
    let recorder = Arc::new(Recorder::new(writer));
    let cluster = Cluster::create(&plan, hosts, key_seed, workspace, &recorder)?;
    Ok(Arc::new(Context::new(
        plan,
        recorder,
        cluster,
        hosts.is_some(),
        earlier.choose_history_id(),
    )))
}

/// Learns the identifiers of other hosts' agents that this host's processes may raise alerts about.
fn derive_alert_subjects(context: &Context) {
    let mut agents =
        context.plan.list_target_agents(|action| matches!(action, Action::Fork { .. }));
    let clones = context.plan.topology.nodes.iter().filter(|node| node.clone_of.is_some());
    agents.extend(clones.flat_map(|node| node.agents.clone()));
    agents.into_par_iter().for_each(|agent| _ = context.cluster.keys.get_agent_id(agent));
}

fn start_history(context: &Context, host: u32, epoch: Timestamp, clock_offset: Time) {
    let Plan { scenario, topology, .. } = &*context.plan;
    context.recorder.append(Start {
        time: SETUP_TIME,
        format_version: FORMAT_VERSION,
        host,
        history_id: context.history_id,
        placement: topology.placement,
        epoch,
        cosigners: (0..topology.hub_count)
            .map(|hub| context.cluster.keys.list_cosigners(hub))
            .collect(),
        scenario: scenario.text.clone(),
    });
    context.recorder.start_clock(epoch.0 as Time * MILLISECOND + clock_offset);
}

/// Skips the messages and steps that were due before `start`.
/// `is_run_drained` receives whether this host has drained, and returns whether all have.
async fn drive_run(
    context: Arc<Context>,
    earlier: EarlierHistory,
    start: Time,
    is_run_drained: impl AsyncFn(bool) -> bool,
) -> Result<()> {
    let mut trackers = earlier.rebuild_trackers(&context);
    let (mut applications, mut send_tasks) = (BTreeMap::new(), Vec::new());
    for (node, consumers) in Consumer::plan_consumers(&context.plan, context.cluster.list_nodes()) {
        let tracker = trackers.remove(&node).unwrap_or_default();
        let (application, send_task) = Application::start(&context, node, consumers, tracker);
        applications.insert(node, application);
        send_tasks.push(send_task);
    }
    for (hub, process) in context.cluster.hubs() {
        context.spawn_until_stopped(prober::probe_notices(context.clone(), hub, process.clone()));
        context.spawn_until_stopped(prober::poll_hub_alerts(context.clone(), process.clone()));
    }
    if context.is_resumable {
        context.spawn_until_stopped(record_heartbeats(context.clone()));
    }
    let executor = Arc::new(Executor::new(context.clone(), applications));
    let generators = load::start_generators(&executor, start, earlier.list_submitted_messages());
    drop(earlier);

    let usage_sampler = tokio::spawn(record_usage(context.clone()));
    context.recorder.sleep_until(0).await;
    let sampler = tokio::spawn(sample_resources(context.clone()));
    tokio::join!(executor.run_steps(start), show_progress(&context));
    generators.await?;
    sampler.await?;
    usage_sampler.await?;
    drain::drain_run(&executor, is_run_drained).await;

    context.stop.cancel();
    let end = End { time: context.recorder.now() };
    join_all(send_tasks).await;
    Ok(context.recorder.finish_history(end).await?)
}

async fn show_progress(context: &Context) {
    let phase = Phase::start("running the scenario", context.plan.scenario.duration.as_secs());
    phase.bar.set_message("s");
    while context.recorder.now() < context.duration() {
        let now = context.recorder.now();
        phase.bar.set_position((now / SECOND) as u64);
        context.recorder.sleep_until(context.duration().min(now + SECOND)).await;
    }
    phase.finish();
}

async fn sample_resources(context: Arc<Context>) {
    let Context { cluster, recorder, .. } = &*context;
    let [min_interval, max_interval] = SAMPLING_INTERVALS;
    let mut interval = min_interval;
    let mut sampler = block_in_place(|| ResourceSampler::new(cluster));
    while recorder.now() < context.duration() {
        recorder.sleep_until(context.duration().min(recorder.now() + interval)).await;
        let start = recorder.now();
        let sample = block_in_place(|| sampler.take_sample(cluster, start));
        interval =
            ((recorder.now() - start) * SAMPLING_INTERVAL_FACTOR).clamp(min_interval, max_interval);
        recorder.append_all(sample.map(Record::from).into());
    }
}

/// Takes one sample at the end of each phase.
async fn record_usage(context: Arc<Context>) {
    let Context { plan, cluster, recorder, .. } = &*context;
    let mut sampler = UsageSampler::default();
    recorder.sleep_until(-MIN_CONNECT_TIME).await;
    let resumed_at = recorder.now();
    sampler.take_sample(cluster).await;
    for phase in list_phases(&plan.scenario).into_iter().filter(|phase| phase.end > resumed_at) {
        recorder.sleep_until(phase.end).await;
        let (time, since) = (recorder.now(), phase.start.max(resumed_at));
        for (kind, counts) in sampler.take_sample(cluster).await {
            recorder.append(Usage { time, since, kind: kind.to_owned(), counts });
        }
    }
}

async fn record_heartbeats(context: Arc<Context>) {
    loop {
        context.recorder.append(Heartbeat { time: context.recorder.now() });
        context.sync_history_if_resumable().await;
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
    }
}
