//! Watches each of this host's hubs from outside: its notices, its evidence and its alerts.
//!
//! A restored hub is most likely to sign an old tip in its first moments, for an agent that rotated
//! after the backup and is offline. So those agents are queried from the instant of each start.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::Context;
use super::lookup::HubLookup;
use crate::check::EVIDENCE_TIMEOUT;
use crate::cluster::Process;
use crate::history::{LookupAnswer, NEVER, Record, RecoveryProbe, SECOND, Time, convert_to_time};
use crate::plan::ProcessKey;
use crate::plan::random::{PlanRng, derive_rng};
use crate::scenario::Action;

/// The interval between two routine queries in the whole federation.
const ROUTINE_INTERVAL: Duration = Duration::from_millis(25);
const MIN_START_INTERVAL: Duration = Duration::from_millis(10);
const MAX_START_INTERVAL: Duration = Duration::from_millis(500);
/// How many agents are queried at a time while a started hub withholds every notice.
const WITHHELD_BATCH_SIZE: usize = 4;
const OFFLINE_SAMPLE_SIZE: usize = 512;
const ONLINE_SAMPLE_SIZE: usize = 200;
/// The sample after a start with unchanged data.
const RESTART_SAMPLE_SIZE: usize = 32;
const ALERT_POLL_INTERVAL: Duration = Duration::from_secs(2);
const EVIDENCE_POLL_INTERVAL: Duration = Duration::from_millis(250);

struct Prober<'a> {
    context: &'a Context,
    hub: u32,
    lookup: HubLookup<'a>,
    rng: PlanRng,
    agents: Range<u32>,
    /// The planned key changes that concern this hub, as times and agents in time order.
    key_changes: Vec<(Time, u32)>,
    /// The sampled agents that have had no notice since the hub's last start.
    awaited: VecDeque<u32>,
}

pub(super) async fn probe_notices(context: Arc<Context>, hub: u32, process: Arc<Process>) {
    let mut prober = Prober::new(&context, hub);
    // Until time 0, another host may still be creating this hub's agents.
    context.recorder.sleep_until(0).await;
    let (mut rollback_count, mut start_count) = (0, process.get_state().start_count);
    loop {
        let state = process.wait_until(|state| state.pid.is_some()).await;
        if state.rollback_count != rollback_count {
            prober.sample_after_rollback(state.backup_time);
        } else if state.start_count != start_count {
            let sample = prober.draw_agents(RESTART_SAMPLE_SIZE / 2);
            prober.awaited.extend(sample);
        }
        (rollback_count, start_count) = (state.rollback_count, state.start_count);
        let probe_process = async {
            process.state.send_modify(|state| state.is_being_probed = true);
            prober.probe_awaited_agents().await;
            process.state.send_modify(|state| state.is_being_probed = false);
            prober.probe_routinely().await;
        };
        tokio::select! {
            () = probe_process => {}
            _ = process.wait_until(|now| now.pid != state.pid) => {}
        }
    }
}

impl<'a> Prober<'a> {
    fn new(context: &'a Context, hub: u32) -> Self {
        let plan = &context.plan;
        let agents = plan.topology.find_hub_agents(hub);
        let mut key_changes = Vec::new();
        for step in &plan.steps {
            let includes_other_agents = match *plan.get_action(step) {
                Action::Rotate { .. } => false,
                Action::Fork { .. } => true,
                Action::Move { to, .. } => to == hub,
                _ => continue,
            };
            let targets = step.instances.iter().map(|&instance| plan.topology.find_agent(instance));
            let targets = targets.filter(|agent| includes_other_agents || agents.contains(agent));
            key_changes.extend(targets.map(|agent| (convert_to_time(step.at), agent)));
        }
        let rng = derive_rng(plan.scenario.seed, &format!("prober {hub}"));
        Self {
            context,
            hub,
            lookup: HubLookup::new(context, hub),
            rng,
            agents,
            key_changes,
            awaited: VecDeque::new(),
        }
    }

    fn list_changed_agents(&self, since: Time) -> impl DoubleEndedIterator<Item = u32> {
        let find_index = |time: Time| self.key_changes.partition_point(|change| change.0 < time);
        let end = find_index(self.context.recorder.now());
        self.key_changes[find_index(since).min(end)..end].iter().map(|change| change.1)
    }

    /// Draws `count` of the agents whose keys changed last, and `count` of all agents.
    fn draw_agents(&mut self, count: usize) -> Vec<u32> {
        let recent: Vec<u32> = self.list_changed_agents(-NEVER).rev().take(64).collect();
        let mut agents: BTreeSet<u32> = recent.sample(&mut self.rng, count).copied().collect();
        if !self.agents.is_empty() {
            agents.extend((0..count).map(|_| self.rng.random_range(self.agents.clone())));
        }
        agents.into_iter().collect()
    }

    fn sample_after_rollback(&mut self, backup_time: Option<Time>) {
        let (context, hub) = (self.context, self.hub);
        let candidates: BTreeSet<u32> = match backup_time {
            // A rotation that was planned just before the backup can complete after it.
            Some(backup_time) => self.list_changed_agents(backup_time - SECOND).collect(),
            None => self.agents.clone().collect(),
        };
        let (mut offline, mut online): (Vec<u32>, Vec<u32>) =
            candidates.into_iter().partition(|&agent| {
                let node = context
                    .cluster
                    .find_process(ProcessKey::Node(context.plan.topology.find_node(agent)));
                node.is_some_and(|node| !node.get_state().is_ready)
            });
        let mut sample = self.draw_agents(RESTART_SAMPLE_SIZE / 2);
        sample.extend(&*offline.partial_shuffle(&mut self.rng, OFFLINE_SAMPLE_SIZE).0);
        sample.extend(&*online.partial_shuffle(&mut self.rng, ONLINE_SAMPLE_SIZE).0);
        sample.extend(self.awaited.drain(..));
        sample.sort_unstable();
        sample.dedup();
        sample.shuffle(&mut self.rng);
        let time = context.recorder.now();
        context.recorder.append_all(
            sample.iter().map(|&agent| Record::from(RecoveryProbe { time, agent, hub })).collect(),
        );
        self.awaited = sample.into();
    }

    async fn probe_awaited_agents(&mut self) {
        let started = tokio::time::Instant::now();
        let mut is_serving = false;
        while !self.awaited.is_empty() {
            let count = if is_serving {
                self.awaited.len()
            } else {
                WITHHELD_BATCH_SIZE.min(self.awaited.len())
            };
            let mut agents: Vec<u32> = self.awaited.iter().copied().take(count).collect();
            let results = self.lookup.query_agents(&agents).await;
            let answered: BTreeSet<u32> = (results.iter())
                .filter(|result| {
                    !matches!(result.answer, LookupAnswer::Withheld | LookupAnswer::Unverifiable)
                })
                .map(|result| result.agent)
                .collect();
            agents.retain(|agent| !answered.contains(agent));
            self.awaited.drain(..count);
            self.awaited.extend(agents);
            is_serving |= !answered.is_empty();
            if answered.is_empty() {
                // The interval adds at most 2% to a measured recovery time above half a second.
                tokio::time::sleep(
                    (started.elapsed() / 50).clamp(MIN_START_INTERVAL, MAX_START_INTERVAL),
                )
                .await;
            }
        }
    }

    async fn probe_routinely(&mut self) {
        let interval = ROUTINE_INTERVAL * self.context.plan.topology.hub_count.max(8);
        loop {
            tokio::time::sleep(interval.mul_f64(self.rng.random_range(0.5..1.5))).await;
            let agents = self.draw_agents(1);
            self.lookup.query_agents(&agents).await;
        }
    }
}

pub(super) async fn poll_hub_alerts(context: Arc<Context>, process: Arc<Process>) {
    loop {
        tokio::time::sleep(ALERT_POLL_INTERVAL.mul_f64(rand::random_range(0.5..1.5))).await;
        read_hub_alerts(&context, &process).await;
    }
}

pub(super) async fn read_hub_alerts(context: &Context, process: &Process) {
    let request = process.client.get::<Vec<zoweave_protocol::Alert>>("/v1/alerts");
    if let Ok(Ok(alerts)) = tokio::time::timeout(ALERT_POLL_INTERVAL, request).await {
        alerts.into_iter().for_each(|alert| context.record_alert(process.key, alert));
    }
}

/// Queries the hub until it has shown evidence of every fork, or for as long as the checker allows.
pub(super) async fn wait_for_evidence(context: &Context, hub: u32, mut agents: BTreeSet<u32>) {
    let mut lookup = HubLookup::new(context, hub);
    let deadline = context.recorder.now() + EVIDENCE_TIMEOUT + SECOND;
    loop {
        for result in lookup.query_agents(&Vec::from_iter(agents.iter().copied())).await {
            if result.answer == LookupAnswer::Duplicitous {
                agents.remove(&result.agent);
            }
        }
        if agents.is_empty() || context.recorder.now() > deadline {
            return;
        }
        tokio::time::sleep(EVIDENCE_POLL_INTERVAL).await;
    }
}
