//! Expands a scenario into concrete targets and times. The plan is a pure function of the scenario,
//! so every host of a run computes the same one without communication.

mod areas;
mod layout;
mod phases;
pub mod random;
mod selection;
mod topology;
mod traffic;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;

pub use self::layout::{HostLayout, Layout, NodePlacement, Placement};
pub use self::phases::{Phase, find_phase, list_phases};
use self::random::{PlanRng, Ranking, derive_rng};
use self::selection::{Resolver, SelectorUse};
pub use self::topology::{NodeLayout, ProcessKey, ReplicaKey, Topology};
pub use self::traffic::{MessageNumber, MessageStream, PlannedMessage, TrafficPlan, draw_size};
use crate::scenario::{Action, HistoryLength, Scenario, ScenarioError};

#[derive(Debug)]
pub struct Plan {
    pub scenario: Scenario,
    pub topology: Topology,
    /// Has the order of `scenario.traffic`.
    pub traffic: Vec<TrafficPlan>,
    /// Ordered by time, then by the position of the event in the file.
    pub steps: Vec<Step>,
}

/// An event's action on the targets that are due at one time.
#[derive(Debug, Clone, Default)]
pub struct Step {
    pub at: Duration,
    pub event_index: usize,
    /// Counts the repetitions of an event that has `every`.
    pub repetition: u32,
    /// The targets of `hubs` and `nodes`. For `clone`, the new nodes.
    pub processes: Vec<ProcessKey>,
    /// The targets of `agents`.
    pub instances: Vec<u32>,
    /// How many targets this repetition of the event has in all its steps.
    pub total_target_count: usize,
    /// For `partition`, the other side. For `fork`, the hubs that are shown the second event.
    pub other_hubs: Vec<u32>,
    /// For `impersonate`.
    pub recipients: Option<Arc<Ranking>>,
}

impl Plan {
    pub fn new(scenario: Scenario, placement: Placement) -> Result<Self, ScenarioError> {
        let mut resolver = Resolver::new(&scenario, Topology::new(&scenario, placement)?);
        let mut steps = Vec::new();
        for mut step in list_repetitions(&scenario) {
            resolve_targets(&scenario, &mut resolver, &mut step)?;
            for step in spread_targets(&scenario, &resolver.topology, step) {
                steps.extend(sample_hub_pairs(&scenario, step));
            }
        }
        steps.retain(|step| step.at <= scenario.duration);
        steps.sort_by_key(|step| (step.at, step.event_index));
        resolver.reset_groups();
        let mut traffic = Vec::new();
        for [senders, recipients] in scenario.traffic.iter().map(SelectorUse::for_traffic) {
            traffic.push(TrafficPlan {
                senders: resolver.select_ranking(&senders, 0)?,
                recipients: resolver.select_ranking(&recipients, 0)?,
            });
        }
        let topology = resolver.topology;
        Ok(Self { scenario, topology, traffic, steps })
    }

    pub fn get_action(&self, step: &Step) -> &Action {
        &self.scenario.events[step.event_index].action
    }

    /// Returns the agents that the matching actions act on.
    pub fn list_target_agents(&self, is_match: impl Fn(&Action) -> bool) -> BTreeSet<u32> {
        let steps = self.steps.iter().filter(|step| is_match(self.get_action(step)));
        steps
            .flat_map(|step| &step.instances)
            .map(|&instance| self.topology.find_agent(instance))
            .collect()
    }

    /// Returns the hubs and nodes that the matching actions act on.
    pub fn list_target_processes(&self, is_match: fn(&Action) -> bool) -> BTreeSet<ProcessKey> {
        let steps = self.steps.iter().filter(|step| is_match(self.get_action(step)));
        steps.flat_map(|step| &step.processes).copied().collect()
    }

    /// Returns the agent's home hub after the moves that are planned before `time`.
    pub fn find_home_hub(&self, agent: u32, time: Duration) -> u32 {
        let mut earlier_steps =
            self.steps[..self.steps.partition_point(|step| step.at < time)].iter().rev();
        let destination = earlier_steps.find_map(|step| match *self.get_action(step) {
            Action::Move { to, .. } if step.instances.binary_search(&agent).is_ok() => Some(to),
            _ => None,
        });
        destination.unwrap_or_else(|| self.topology.find_hub(agent))
    }

    /// Returns how many rotations each of the node's agents makes before the run.
    pub fn draw_history_lengths(&self, node: u32) -> Vec<u32> {
        let mut rng = derive_rng(self.scenario.seed, &format!("history_length {node}"));
        let draw_length = |_| match self.scenario.topology.history_length {
            None => 0,
            Some(HistoryLength::Fixed { value }) => value,
            Some(HistoryLength::Uniform { max }) => rng.random_range(0..=max),
            Some(HistoryLength::Zipf { exponent, max }) => {
                let zipf = Zipf::new(f64::from(max + 1), exponent);
                rng.sample(zipf.expect("the scenario's exponent was validated")) as u32 - 1
            }
        };
        self.topology.get_node(node).agents.clone().map(draw_length).collect()
    }

    /// Returns the agents of `instances`, by node.
    pub fn group_by_node(&self, instances: &[u32]) -> BTreeMap<u32, Vec<u32>> {
        let mut agents_by_node: BTreeMap<u32, Vec<u32>> = BTreeMap::new();
        for &instance in instances {
            let agents = agents_by_node.entry(self.topology.find_node(instance)).or_default();
            agents.push(self.topology.find_agent(instance));
        }
        agents_by_node
    }
}

/// Returns one step without targets for each repetition of each event, in time order.
fn list_repetitions(scenario: &Scenario) -> Vec<Step> {
    let mut steps = Vec::new();
    for (event_index, event) in scenario.events.iter().enumerate() {
        let get_next_time =
            |&at: &Duration| at.checked_add(event.every?).filter(|&next| next < scenario.duration);
        for (repetition, at) in (0..).zip(std::iter::successors(Some(event.at), get_next_time)) {
            steps.push(Step { at, event_index, repetition, ..Step::default() });
        }
    }
    steps.sort_by_key(|step| (step.at, step.event_index));
    steps
}

fn resolve_targets<'a>(
    scenario: &'a Scenario,
    resolver: &mut Resolver<'a>,
    step: &mut Step,
) -> Result<(), ScenarioError> {
    let Step { event_index, repetition, .. } = *step;
    let action = &scenario.events[event_index].action;
    let location = format!("event {}", event_index + 1);
    let rng = &mut derive_rng(scenario.seed, &format!("{location} {repetition}"));
    let backup = action.required_backup();
    let mut hubs = Vec::new();
    if let Some(selector) = action.hubs() {
        let has_backup = |hub| resolver.has_backup(backup, ProcessKey::Hub(hub));
        hubs = resolver.select_hubs(&location, selector, rng, has_backup)?;
    }
    let mut nodes = Vec::new();
    if let Some(selector) = action.nodes() {
        let selector_use = SelectorUse::for_event(event_index, "nodes", selector);
        nodes = resolver.select_nodes(&selector_use, repetition, backup)?;
    }
    if let Some(selector) = action.agents() {
        let selector_use = SelectorUse::for_event(event_index, "agents", selector);
        step.instances = resolver.select_instances(&selector_use, repetition, backup)?;
    }
    step.processes.extend(hubs.iter().copied().map(ProcessKey::Hub));
    step.processes.extend(nodes.iter().copied().map(ProcessKey::Node));

    if let Some(label) = backup {
        let find_node = |&instance: &u32| ProcessKey::Node(resolver.topology.find_node(instance));
        let mut sources =
            step.processes.iter().copied().chain(step.instances.iter().map(find_node));
        if let Some(process) = sources.find(|&process| !resolver.has_backup(backup, process)) {
            let problem = format!("no earlier event backs up {process} with label = {label:?}");
            return Err(ScenarioError::new(location, problem));
        }
    }
    match action {
        Action::Backup { label, .. } => {
            step.processes.iter().for_each(|&process| resolver.add_backup(label, process));
        }
        Action::Clone { clone_group, .. } => {
            let clones = nodes.iter().map(|&node| resolver.add_clone(node, clone_group.as_deref()));
            step.processes = clones.map(ProcessKey::Node).collect();
        }
        Action::Partition { from, .. } | Action::Disconnect { from: from @ Some(_), .. } => {
            let is_other_hub = |hub: u32| !hubs.contains(&hub);
            step.other_hubs = match from {
                Some(selector) => resolver.select_hubs(&location, selector, rng, is_other_hub)?,
                None => (0..scenario.topology.hubs).filter(|&hub| is_other_hub(hub)).collect(),
            };
        }
        Action::Rotate { replace_secret: true, .. } => {
            let topology = &resolver.topology;
            let nodes: BTreeSet<u32> =
                step.instances.iter().map(|&instance| topology.find_node(instance)).collect();
            step.instances =
                nodes.iter().flat_map(|&node| topology.get_node(node).instances.clone()).collect();
        }
        Action::Fork { .. } => {
            step.processes.clear();
            step.other_hubs = hubs;
        }
        Action::Impersonate { recipients, .. } => {
            let selector_use = SelectorUse::for_event(event_index, "recipients", recipients);
            step.recipients = Some(Arc::new(resolver.select_ranking(&selector_use, repetition)?));
        }
        _ => {}
    }
    step.total_target_count = step.processes.len() + step.instances.len();
    Ok(())
}

/// Applies `over`: gives each target its own step, at equal intervals. Processes keep their order,
/// as in a rolling restart, and agents are shuffled.
fn spread_targets(scenario: &Scenario, topology: &Topology, mut step: Step) -> Vec<Step> {
    let event = &scenario.events[step.event_index];
    if event.over.is_zero() {
        return vec![step];
    }
    // A node's agents share one secret, so they replace it together.
    let is_per_node = matches!(event.action, Action::Rotate { replace_secret: true, .. });
    let mut targets: Vec<(Vec<ProcessKey>, Vec<u32>)> = std::mem::take(&mut step.instances)
        .chunk_by(|&left, &right| {
            is_per_node && topology.find_node(left) == topology.find_node(right)
        })
        .map(|instances| (Vec::new(), instances.to_vec()))
        .collect();
    let purpose = format!("event {} {} over", step.event_index, step.repetition);
    targets.shuffle(&mut derive_rng(scenario.seed, &purpose));
    targets.extend(step.processes.drain(..).map(|process| (vec![process], Vec::new())));
    let interval = event.over / (targets.len() as u32).max(1);
    let create_step = |(index, (processes, instances))| Step {
        at: step.at + interval * index,
        processes,
        instances,
        ..step.clone()
    };
    (0..).zip(targets).map(create_step).collect()
}

/// Applies `pair_fraction`: gives each hub its own step, with a sample of `other_hubs`.
fn sample_hub_pairs(scenario: &Scenario, mut step: Step) -> Vec<Step> {
    let action = &scenario.events[step.event_index].action;
    let Action::Partition { pair_fraction: Some(fraction), .. } = *action else {
        return vec![step];
    };
    let purpose = format!("event {} {} pairs", step.event_index, step.repetition);
    let seed: u64 = derive_rng(scenario.seed, &purpose).random();
    // A pair has one draw, even if each of its hubs is on both sides.
    let is_cut = |hub: u32, other: u32| {
        let pair = u64::from(hub.min(other)) << 32 | u64::from(hub.max(other));
        hub != other && PlanRng::seed_from_u64(seed ^ pair).random_bool(fraction)
    };
    let (processes, candidates) =
        (std::mem::take(&mut step.processes), std::mem::take(&mut step.other_hubs));
    let create_step = |process: ProcessKey| {
        let other_hubs = candidates.iter().copied().filter(|&other| is_cut(process.index(), other));
        Step { processes: vec![process], other_hubs: other_hubs.collect(), ..step.clone() }
    };
    processes.into_iter().map(create_step).filter(|step| !step.other_hubs.is_empty()).collect()
}
