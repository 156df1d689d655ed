//! Carries out the plan's steps on this host's processes and applications.
//!
//! Steps begin strictly one after another, so a restore always finds the backup before it. Work
//! that lasts, and the end of each fault, run in the background.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::future::join_all;
use rustix::process::Signal;

use super::Context;
use super::fork::fork_log;
use super::impersonation::Attacker;
use crate::application::{Application, Consumer, RotationKind};
use crate::cluster::Process;
use crate::history::{Marker, NEVER, Partition, Time, convert_to_time};
use crate::plan::random::derive_rng;
use crate::plan::{ProcessKey, Step};
use crate::scenario::Action;

/// How long later steps wait for the attacker to resolve the agents of a backup.
const THEFT_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Executor {
    pub context: Arc<Context>,
    pub applications: BTreeMap<u32, Arc<Application>>,
    attacker: Attacker,
    background_task_count: AtomicUsize,
}

impl Executor {
    pub fn new(context: Arc<Context>, applications: BTreeMap<u32, Arc<Application>>) -> Self {
        Self {
            attacker: Attacker::new(context.clone()),
            context,
            applications,
            background_task_count: AtomicUsize::new(0),
        }
    }

    /// Returns whether every timed fault has ended, and every rotation and fork is complete.
    pub fn is_idle(&self) -> bool {
        self.background_task_count.load(Ordering::SeqCst) == 0
    }

    /// Skips the steps before `start`.
    pub async fn run_steps(self: &Arc<Self>, start: Time) {
        let Context { plan, recorder, .. } = &*self.context;
        let mut marked = std::collections::HashSet::new();
        for (step_index, step) in plan.steps.iter().enumerate() {
            let at = convert_to_time(step.at);
            let is_first = marked.insert((step.event_index, step.repetition));
            if at >= start && (is_first || !self.is_remote_rotation(step)) {
                recorder.sleep_until(at).await;
                if is_first {
                    recorder.append(self.build_marker(step));
                }
                self.begin_step(step_index, step).await;
            }
        }
    }

    /// Nearly all steps of a large federation are rotations on other hosts, which need no timer here.
    fn is_remote_rotation(&self, step: &Step) -> bool {
        matches!(self.context.plan.get_action(step), Action::Rotate { .. } | Action::Move { .. })
            && self.list_targets(step).next().is_none()
    }

    fn build_marker(&self, step: &Step) -> Marker {
        let event = &self.context.plan.scenario.events[step.event_index];
        let targets = match (&step.processes[..], step.total_target_count) {
            ([process], 1) => process.to_string(),
            ([], count) => format!("{count} agents"),
            (_, count) => format!("{count} processes"),
        };
        let time = convert_to_time(step.at);
        let until = self.get_end_time(step).unwrap_or(time) + convert_to_time(event.over);
        Marker { time, until, label: format!("{} {targets}", event.action.name()) }
    }

    fn get_end_time(&self, step: &Step) -> Option<Time> {
        let duration = self.context.plan.get_action(step).fault_duration()?;
        Some(convert_to_time(step.at) + convert_to_time(duration))
    }

    async fn begin_step(self: &Arc<Self>, step_index: usize, step: &Step) {
        let Context { plan, recorder, .. } = &*self.context;
        match *plan.get_action(step) {
            Action::Rotate { emergency, replace_secret, .. } => {
                self.start_rotations(step, RotationKind::Keys { emergency, replace_secret });
            }
            Action::Move { to, .. } => self.start_rotations(step, RotationKind::Move { hub: to }),
            Action::Fork { .. } => self.start_forks(step),
            Action::Impersonate { ref label, rate, .. } => {
                self.start_impersonation(step_index, label.clone(), rate)
            }
            Action::KillConsumer { .. } => {
                self.list_consumers(step_index)
                    .for_each(|consumer| consumer.kill_signal.notify_one());
            }
            Action::ShareCore { busy_threads, .. } => {
                let (context, members) = (self.context.clone(), step.processes.clone());
                if members.iter().any(|&key| context.cluster.find_process(key).is_some()) {
                    self.start_slowdown(step, move |is_over| async move {
                        context.cluster.share_core(&members, busy_threads, is_over).await
                    });
                }
            }
            Action::Partition { .. }
            | Action::Disconnect { .. }
            | Action::Delay { .. }
            | Action::LimitBandwidth { .. }
            | Action::SlowConsumer { .. } => {
                self.set_condition(step_index, true).await;
                let executor = self.clone();
                self.schedule_end(step, async move {
                    executor.set_condition(step_index, false).await;
                    Ok(())
                });
            }
            _ => {
                let processes =
                    step.processes.iter().flat_map(|&key| self.select_processes(step, key));
                let tasks = processes.map(|process| {
                    tokio::spawn(self.clone().act_on_process(step_index, process.clone()))
                });
                for result in join_all(tasks).await.into_iter().flatten() {
                    result.unwrap_or_else(|error| recorder.record_error(&error));
                }
            }
        }
        if let Action::Backup { label, .. } = plan.get_action(step) {
            let (executor, label, processes) =
                (self.clone(), label.clone(), step.processes.clone());
            let theft = async move { executor.attacker.steal_identities(&label, &processes).await };
            let theft = tokio::spawn(self.context.stop.clone().run_until_cancelled_owned(theft));
            let _ = tokio::time::timeout(THEFT_TIMEOUT, theft).await;
        }
    }

    /// Of a node's replicas, most actions affect only the active one. A later restore may find any of them
    /// active, so each is backed up.
    fn select_processes(&self, step: &Step, key: ProcessKey) -> Vec<&Arc<Process>> {
        let Context { plan, cluster, recorder, .. } = &*self.context;
        let is_for_all =
            matches!(plan.get_action(step), Action::Start { .. } | Action::Backup { .. });
        let processes = Vec::from_iter(cluster.list_processes(key).filter(|process| {
            is_for_all
                || process.replica.is_none()
                || process.was_active_before(convert_to_time(step.at))
        }));
        if processes.is_empty() && plan.topology.placement.host_count == 1 {
            recorder.record_error(&anyhow!("no replica of {key} was active at {:?}", step.at));
        }
        processes
    }

    async fn act_on_process(
        self: Arc<Self>,
        step_index: usize,
        process: Arc<Process>,
    ) -> Result<()> {
        let Context { plan, cluster, is_resumable, .. } = &*self.context;
        let step = &plan.steps[step_index];
        match plan.get_action(step) {
            Action::Start { .. } => process.start(None).await?,
            Action::Backup { label, .. } => process.create_backup(label, *is_resumable).await?,
            Action::SkewClock { offset_milliseconds, .. } => {
                process.set_clock_offset(*offset_milliseconds)?
            }
            Action::Pause { .. } => {
                if let Some(generation) = process.pause().await {
                    self.schedule_end(step, async move {
                        process.resume(generation).await;
                        Ok(())
                    });
                }
            }
            Action::SlowDisk { sync_delay, .. } => {
                let delay = convert_to_time(*sync_delay);
                process.change_sync_delay(delay)?;
                self.schedule_end(step, async move { process.change_sync_delay(-delay) });
            }
            &Action::ThrottleCpu { share, period, .. } => self
                .start_slowdown(step, move |is_over| async move {
                    process.throttle_cpu(share, period, is_over).await
                }),
            Action::Clone { label, with_secret, .. } => {
                if let ProcessKey::Node(node) = process.key
                    && let Some(original) = plan.topology.get_node(node).clone_of
                {
                    process.clone_backup(cluster.get_node(original), label, *with_secret)?;
                    process.start(None).await?;
                }
            }
            action => {
                // A slow sync removes a standby, and the wipe would then erase the only current copy.
                if matches!(action, Action::Wipe { .. }) && process.replica.is_some() {
                    process.wait_for_standby().await;
                }
                let signal = match action {
                    Action::Kill { graceful: true, .. } => Signal::TERM,
                    _ => Signal::KILL,
                };
                let generation = process.kill(signal).await;
                match action {
                    Action::Restore { label, .. } => process.restore_backup(label)?,
                    Action::Wipe { .. } => process.wipe_data()?,
                    Action::Corrupt { .. } => {
                        let purpose = format!("step {step_index} {}", process.key);
                        process.corrupt_data(&mut derive_rng(plan.scenario.seed, &purpose))?;
                    }
                    _ => {}
                }
                self.schedule_end(step, async move { process.start(Some(generation)).await });
            }
        }
        Ok(())
    }

    /// Begins or ends a fault of the network or of consumers.
    async fn set_condition(&self, step_index: usize, is_active: bool) {
        let Context { plan, cluster, recorder, .. } = &*self.context;
        let step = &plan.steps[step_index];
        let mut local_processes =
            step.processes.iter().filter_map(|&key| cluster.find_process(key));
        match *plan.get_action(step) {
            Action::SlowConsumer { processing_time, .. } => {
                for consumer in self.list_consumers(step_index) {
                    consumer.processing_times.send_modify(|times| {
                        times.remove(&step_index);
                        times.extend(is_active.then_some((step_index, processing_time)));
                    });
                }
            }
            Action::Disconnect { .. } => {
                for process in local_processes.collect::<Vec<_>>() {
                    process.record_disconnection(is_active).await;
                }
            }
            Action::Partition { .. } if is_active && local_processes.next().is_some() => {
                let hubs = step.processes.iter().map(|process| process.index()).collect();
                let (time, until) = (recorder.now(), self.get_end_time(step));
                recorder.append(Partition { time, until, hubs, from: step.other_hubs.clone() });
            }
            _ => {}
        }
        cluster.network.set_fault(plan, &cluster.keys, step, is_active);
    }

    /// `run_slowdown` gets a function that returns whether the fault of `step` has ended.
    fn start_slowdown<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        step: &Step,
        run_slowdown: impl FnOnce(Box<dyn Fn() -> bool + Send + Sync>) -> F,
    ) {
        let (context, end) = (self.context.clone(), self.get_end_time(step).unwrap_or(NEVER));
        let is_over = move || context.recorder.now() >= end;
        self.context.spawn_until_stopped(run_slowdown(Box::new(is_over)));
        // The drain waits for the end of every timed fault.
        self.schedule_end(step, async { Ok(()) });
    }

    fn start_rotations(self: &Arc<Self>, step: &Step, kind: RotationKind) {
        for (application, agents) in self.list_targets(step) {
            let application = application.clone();
            self.spawn_task(async move {
                application.rotate_agents(agents, kind).await;
                Ok(())
            });
        }
    }

    fn start_forks(self: &Arc<Self>, step: &Step) {
        for (application, agents) in self.list_targets(step) {
            for agent in agents {
                let (context, application, hubs) =
                    (self.context.clone(), application.clone(), step.other_hubs.clone());
                self.spawn_task(
                    async move { fork_log(&context, &application, agent, &hubs).await },
                );
            }
        }
    }

    fn start_impersonation(self: &Arc<Self>, step_index: usize, label: String, rate: f64) {
        let duration = self.context.duration();
        let end = self
            .get_end_time(&self.context.plan.steps[step_index])
            .map_or(duration, |end| end.min(duration));
        let executor = self.clone();
        self.context.spawn_until_stopped(async move {
            tokio::select! {
                () = executor.attacker.impersonate_agents(step_index, &label, rate) => {}
                () = executor.context.recorder.sleep_until(end) => {}
            }
        });
    }

    /// Lists this host's applications that have agents among the step's targets.
    fn list_targets(&self, step: &Step) -> impl Iterator<Item = (&Arc<Application>, Vec<u32>)> {
        let agents_by_node = self.context.plan.group_by_node(&step.instances).into_iter();
        agents_by_node.filter_map(|(node, agents)| Some((self.applications.get(&node)?, agents)))
    }

    fn list_consumers(&self, step_index: usize) -> impl Iterator<Item = &Consumer> {
        self.list_targets(&self.context.plan.steps[step_index])
            .flat_map(|(application, _)| &application.consumers)
            .filter(move |consumer| consumer.step_indexes.contains(&step_index))
    }

    /// Does nothing if the step's fault is permanent.
    fn schedule_end(
        self: &Arc<Self>,
        step: &Step,
        end_fault: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        let Some(end) = self.get_end_time(step) else { return };
        let context = self.context.clone();
        self.spawn_task(async move {
            match context.stop.run_until_cancelled(context.recorder.sleep_until(end)).await {
                Some(()) => end_fault.await,
                None => Ok(()),
            }
        });
    }

    /// The drain waits for the task.
    fn spawn_task(self: &Arc<Self>, task: impl Future<Output = Result<()>> + Send + 'static) {
        self.background_task_count.fetch_add(1, Ordering::SeqCst);
        let executor = self.clone();
        tokio::spawn(async move {
            task.await.unwrap_or_else(|error| executor.context.recorder.record_error(&error));
            executor.background_task_count.fetch_sub(1, Ordering::SeqCst);
        });
    }
}
