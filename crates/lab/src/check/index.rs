//! Groups a history's records by message, task and agent.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use zoweave_protocol::collections::HashMap;

use super::ExternalFaults;
use super::faults::Faults;
use crate::history::{
    Alert, Attached, Fork, Handler, History, Line, Lookup, Marker, Move, NEVER, Outcome, Pin,
    Record, Recovery, RecoveryProbe, Rotation, StaleRound, Start, Submission, TaskEnd, Time,
    convert_to_time,
};
use crate::plan::{MessageNumber, Plan, ProcessKey, Topology};
use crate::scenario::{Action, Scenario};

/// A record and its index in [`History::lines`].
pub(super) struct Entry<'a, T> {
    pub line_index: usize,
    record: &'a T,
}

#[derive(Default)]
pub(super) struct MessageRecords<'a> {
    pub submission: Option<Entry<'a, Submission>>,
    pub outcomes: Vec<Entry<'a, Outcome>>,
    pub handlers: Vec<Entry<'a, Handler>>,
}

/// The records about one agent. Those of one host are in the order written.
#[derive(Default)]
pub(super) struct AgentRecords<'a> {
    pub submissions: Vec<Entry<'a, Submission>>,
    pub handlers_as_sender: Vec<Entry<'a, Handler>>,
    pub handlers_as_recipient: Vec<Entry<'a, Handler>>,
    pub rotations: Vec<Entry<'a, Rotation>>,
    pub pins: Vec<Entry<'a, Pin>>,
    pub lookups: Vec<Entry<'a, Lookup>>,
    pub recovery_probes: Vec<Entry<'a, RecoveryProbe>>,
    pub stale_rounds: Vec<Entry<'a, StaleRound>>,
    pub alerts: Vec<Entry<'a, Alert>>,
    pub recoveries: Vec<Entry<'a, Recovery>>,
    pub attachments: Vec<Entry<'a, Attached>>,
    pub forks: Vec<Entry<'a, Fork>>,
    pub moves: Vec<Entry<'a, Move>>,
}

pub(super) struct Index<'a> {
    pub lines: &'a [Line],
    pub scenario: &'a Scenario,
    pub topology: &'a Topology,
    pub cosigners: &'a [Vec<u32>],
    /// The hosts whose agents and processes are checked.
    pub hosts: BTreeSet<u32>,
    /// How far the times of two hosts can differ for one instant.
    pub clock_error: Time,
    pub faults: Faults,
    /// Each agent, and the time at which its fork is due.
    planned_forks: BTreeSet<(u32, Time)>,
    /// Each agent, and the time at which its rotation is due.
    pub planned_emergency_rotations: BTreeSet<(u32, Time)>,
    /// Each node, and the time at which the kill of a consumer is due.
    pub planned_consumer_kills: BTreeSet<(u32, Time)>,
    /// Each agent, and the times at which its consumers are due to become slow and fast again.
    pub planned_slow_consumers: Vec<(u32, Time, Time)>,
    pub external_markers: Vec<Marker>,
    pub end_times: BTreeMap<u32, Time>,
    pub messages: HashMap<MessageNumber, MessageRecords<'a>>,
    pub task_ends: HashMap<MessageNumber, Vec<Entry<'a, TaskEnd>>>,
    pub agents: BTreeMap<u32, AgentRecords<'a>>,
}

impl<'a> Index<'a> {
    pub fn new(
        history: &'a History,
        plan: &'a Plan,
        external_faults: &ExternalFaults,
        hosts: BTreeSet<u32>,
    ) -> Result<Self> {
        let Plan { scenario, topology, .. } = plan;
        let first_start = history.get_start()?;
        if let Some(line) = history.lines.iter().find(|line| !is_within_plan(&line.record, plan)) {
            anyhow::bail!("an index is outside the scenario's topology in {line}");
        }
        let mut faults = Faults::new(history, topology);
        let mut index = Self {
            lines: &history.lines,
            scenario,
            topology,
            cosigners: &first_start.cosigners,
            hosts,
            clock_error: 0,
            external_markers: external_faults.apply(first_start.epoch, topology, &mut faults)?,
            faults,
            planned_forks: list_planned_actions(plan, |action| {
                matches!(action, Action::Fork { .. })
            })
            .collect(),
            planned_emergency_rotations: list_planned_actions(plan, |action| {
                matches!(action, Action::Rotate { emergency: true, .. })
            })
            .collect(),
            planned_consumer_kills: list_planned_actions(plan, |action| {
                matches!(action, Action::KillConsumer { .. })
            })
            .map(|(agent, time)| (topology.find_node(agent), time))
            .collect(),
            planned_slow_consumers: list_slow_consumers(plan),
            end_times: BTreeMap::new(),
            messages: HashMap::default(),
            task_ends: HashMap::default(),
            agents: BTreeMap::new(),
        };
        for (line_index, line) in history.lines.iter().enumerate() {
            if let Record::Start(start) = &line.record {
                require_same_run(first_start, start)
                    .with_context(|| format!("host {}", line.host))?;
            }
            index.add_line(line_index, line);
        }
        for records in index.agents.values_mut() {
            // Several hosts can query one hub.
            records.lookups.sort_by_key(|lookup| lookup.time);
        }
        Ok(index)
    }

    fn add_line(&mut self, line_index: usize, line: &'a Line) {
        macro_rules! add_entry {
            ($map:ident[$key:expr].$list:ident, $record:ident) => {
                self.$map.entry($key).or_default().$list.push(Entry { line_index, record: $record })
            };
        }
        match &line.record {
            Record::Submission(record) => {
                let entry = Entry { line_index, record };
                self.messages.entry(record.message).or_default().submission.get_or_insert(entry);
                add_entry!(agents[record.sender].submissions, record);
            }
            Record::Outcome(record) => add_entry!(messages[record.message].outcomes, record),
            Record::Handler(record) => {
                add_entry!(messages[record.message].handlers, record);
                add_entry!(agents[record.sender].handlers_as_sender, record);
                add_entry!(agents[record.recipient].handlers_as_recipient, record);
            }
            Record::TaskEnd(record) => {
                self.task_ends.entry(record.task).or_default().push(Entry { line_index, record });
            }
            Record::Rotation(record) => add_entry!(agents[record.agent].rotations, record),
            Record::Pin(record) => add_entry!(agents[record.agent].pins, record),
            Record::Lookup(record) => add_entry!(agents[record.agent].lookups, record),
            Record::RecoveryProbe(record) => {
                add_entry!(agents[record.agent].recovery_probes, record)
            }
            Record::StaleRound(record) => add_entry!(agents[record.agent].stale_rounds, record),
            Record::Alert(record @ Alert { agent: Some(agent), .. }) => {
                add_entry!(agents[*agent].alerts, record)
            }
            Record::Recovery(record) => add_entry!(agents[record.agent].recoveries, record),
            Record::Attached(record) => add_entry!(agents[record.agent].attachments, record),
            Record::Fork(record) => add_entry!(agents[record.agent].forks, record),
            Record::Move(record) => add_entry!(agents[record.agent].moves, record),
            Record::Clock(clock) => self.clock_error = self.clock_error.max(2 * clock.error),
            Record::End(end) => _ = self.end_times.insert(line.host, end.time),
            _ => {}
        }
    }

    pub fn covers_agent(&self, agent: u32) -> bool {
        self.hosts.contains(&self.topology.find_agent_host(agent))
    }

    pub fn covers_process(&self, process: ProcessKey) -> bool {
        self.hosts.contains(&self.topology.get_host(process))
    }

    pub fn list_covered_agents(&self) -> impl Iterator<Item = (u32, &AgentRecords<'a>)> {
        let agents = self.agents.iter().map(|(&agent, records)| (agent, records));
        agents.filter(|&(agent, _)| self.covers_agent(agent))
    }

    /// Lists the lines that the covered hosts wrote, with their indexes.
    pub fn list_covered_lines(&self) -> impl Iterator<Item = (usize, &'a Line)> {
        self.lines.iter().enumerate().filter(|(_, line)| self.hosts.contains(&line.host))
    }

    /// Returns when the node's host ended its run. Absent if its history is incomplete.
    pub fn get_end_time(&self, node: u32) -> Option<Time> {
        self.end_times.get(&self.topology.get_host(ProcessKey::Node(node))).copied()
    }

    /// Returns whether records of the node's host may be missing between `start` and `end`.
    pub fn has_gap(&self, node: u32, start: Time, end: Time) -> bool {
        let host = self.topology.get_host(ProcessKey::Node(node));
        self.faults.has_gap(host, start - self.clock_error, end + self.clock_error)
    }

    pub fn has_planned_fork(&self, agent: u32, end: Time) -> bool {
        self.planned_forks.range((agent, -NEVER)..=(agent, end)).next().is_some()
    }

    pub fn find_home_hub(&self, agent: u32, time: Time) -> u32 {
        self.list_home_hubs(agent, time).last().expect("an agent has a first hub")
    }

    /// Lists the agent's first hub, and the destination of each move that was called until `time`.
    pub fn list_home_hubs(&self, agent: u32, time: Time) -> impl Iterator<Item = u32> {
        let moves = self.agents.get(&agent).map_or(&[][..], |records| &records.moves);
        let moves = moves.iter().filter(move |record| record.time <= time);
        std::iter::once(self.topology.find_hub(agent)).chain(moves.map(|record| record.hub))
    }

    /// Returns whether the node ran, with a link to a running hub, from `start` to `end`.
    pub fn is_connected(&self, node: u32, start: Time, end: Time) -> bool {
        let (start, end) = (start - self.clock_error, end + self.clock_error);
        let hub_faults = self.faults.get_hub(self.topology.get_node(node).hub);
        !self.faults.get_node(node).impaired.overlaps(start, end)
            && !hub_faults.not_running.overlaps(start, end)
    }

    pub fn list_group(&self, hub: u32) -> impl Iterator<Item = u32> {
        std::iter::once(hub).chain(self.cosigners[hub as usize].iter().copied())
    }
}

/// Lists each target agent of the matching actions, and the time at which its step is due.
fn list_planned_actions(
    plan: &Plan,
    is_match: fn(&Action) -> bool,
) -> impl Iterator<Item = (u32, Time)> {
    plan.steps.iter().filter(move |step| is_match(plan.get_action(step))).flat_map(|step| {
        let agents = step.instances.iter().map(|&instance| plan.topology.find_agent(instance));
        agents.map(|agent| (agent, convert_to_time(step.at)))
    })
}

fn list_slow_consumers(plan: &Plan) -> Vec<(u32, Time, Time)> {
    let mut periods = Vec::new();
    for step in &plan.steps {
        if let Action::SlowConsumer { heal_after, .. } = *plan.get_action(step) {
            let end = heal_after.map_or(NEVER, |duration| convert_to_time(step.at + duration));
            let agents = step.instances.iter().map(|&instance| plan.topology.find_agent(instance));
            periods.extend(agents.map(|agent| (agent, convert_to_time(step.at), end)));
        }
    }
    periods
}

fn require_same_run(first: &Start, other: &Start) -> Result<()> {
    ensure!(first.scenario == other.scenario, "the histories have different scenarios");
    ensure!(first.placement == other.placement, "the histories have different placements");
    ensure!(first.epoch == other.epoch, "the histories have different start times");
    Ok(())
}

/// Guards every later use of an index from the record.
fn is_within_plan(record: &Record, plan: &Plan) -> bool {
    let is_agent = |agent: u32| agent < plan.topology.agent_count;
    let is_node = |node: u32| (node as usize) < plan.topology.nodes.len();
    let is_hub = |hub: u32| hub < plan.topology.hub_count;
    let is_process = |process| match process {
        ProcessKey::Hub(hub) => is_hub(hub),
        ProcessKey::Node(node) => is_node(node),
    };
    let has_valid_fields = match record {
        Record::Start(start) => {
            start.cosigners.len() == plan.topology.hub_count as usize
                && start.cosigners.iter().flatten().all(|&hub| is_hub(hub))
        }
        Record::Replica(record) => {
            is_node(record.node) && record.replica < plan.topology.replicas_per_node
        }
        Record::Submission(record) => is_node(record.node) && is_agent(record.recipient),
        Record::Handler(record) => {
            is_node(record.node) && is_node(record.sender_node) && is_agent(record.recipient)
        }
        Record::Outcome(Outcome { node, .. })
        | Record::TaskEnd(TaskEnd { node, .. })
        | Record::Rotation(Rotation { node, .. })
        | Record::Pin(Pin { node, .. }) => is_node(*node),
        Record::Lookup(Lookup { hub, .. }) | Record::Move(Move { hub, .. }) => is_hub(*hub),
        Record::Process(record) => is_process(record.process),
        Record::Alert(record) => is_process(record.process),
        _ => true,
    };
    has_valid_fields && record.subject_agent().is_none_or(is_agent)
}

impl<T> std::ops::Deref for Entry<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.record
    }
}

impl<'a> MessageRecords<'a> {
    /// Returns the outcome that the sender's application learned first.
    pub fn get_outcome(&self) -> Option<&Entry<'a, Outcome>> {
        let node = self.submission.as_ref()?.node;
        self.outcomes.iter().find(|outcome| outcome.node == node)
    }

    pub fn is_delivered(&self) -> bool {
        self.get_outcome().is_some_and(|outcome| outcome.failure.is_none())
    }
}
