//! Counts alerts, and finds those that no injected fault explains.

use std::collections::{BTreeSet, HashMap};

use zoweave_protocol::AlertKind;

use super::Checker;
use super::faults::Intervals;
use super::index::Index;
use crate::history::{Alert, Lookup, LookupAnswer, NEVER, Record, SECOND, Time};
use crate::plan::ProcessKey;
use crate::report::{Category, compute_timeline_interval};

/// How long a node and its hub's group must be unimpaired for an attach or a detach to be complete.
const SETTLING_TIME: Time = 5 * SECOND;
/// Extends [`SETTLING_TIME`] for a node that was seen to be attaching, for each agent of its hub.
const ATTACH_TIME_PER_AGENT: Time = SECOND / 1000;
/// How long before a node's planned fault the lab reads its status.
pub const STATUS_PROBE_LEAD_TIME: Time = SECOND / 2;
/// A process that was suspended for longer acts as if it had restarted.
const MAX_SUSPENSION: Time = 30 * SECOND;

impl Checker<'_> {
    pub(super) fn check_alerts(&mut self) {
        let index = self.index;
        let interval = compute_timeline_interval(index.scenario);
        let explainer = Explainer::new(index);
        let mut counted = BTreeSet::new();
        for (line_index, line) in index.lines.iter().enumerate() {
            let (kind, agent, process) = match line.record {
                Record::Alert(Alert { kind, agent, process, .. }) => (kind, agent, process),
                Record::Lookup(Lookup {
                    answer: LookupAnswer::Unverifiable, agent, hub, ..
                }) => (AlertKind::Unverifiable, Some(agent), ProcessKey::Hub(hub)),
                _ => continue,
            };
            if !agent.map_or(index.covers_process(process), |agent| index.covers_agent(agent)) {
                continue;
            }
            if counted.insert((kind, agent.ok_or(process))) {
                let name = kind.as_str();
                *self.summary.alerts.entry(name.to_owned()).or_default() += 1;
                let timeline = self.summary.alert_timeline.entry(name.to_owned()).or_default();
                *timeline.entry(line.record.time() / interval * interval).or_default() += 1;
            }
            if let Record::Alert(alert) = &line.record
                && !explainer.is_explained(alert)
            {
                let problem = format!("no fault explains this {} alert", kind.as_str());
                self.report(Category::FalseAlert, &problem, [line_index]);
            }
        }
    }
}

struct Explainer<'a> {
    index: &'a Index<'a>,
    /// When each original node was first cloned.
    clone_times: HashMap<u32, Time>,
    /// The node, the time and the agent of each `unconfirmed` alert that a node raised.
    unconfirmed_alerts: BTreeSet<(u32, Time, u32)>,
}

impl<'a> Explainer<'a> {
    fn new(index: &'a Index<'a>) -> Self {
        let mut clone_times = HashMap::new();
        for (node, layout) in (0..).zip(&index.topology.nodes) {
            let mut rollbacks = index.faults.get_node(node).rollbacks.iter();
            if let Some(rollback) = rollbacks.find(|rollback| rollback.is_clone) {
                let time = clone_times
                    .entry(index.topology.find_node(layout.agents.start))
                    .or_insert(NEVER);
                *time = rollback.stopped.min(*time);
            }
        }
        let unconfirmed_alerts = index.lines.iter().filter_map(|line| match line.record {
            Record::Alert(Alert {
                kind: AlertKind::Unconfirmed,
                process: ProcessKey::Node(node),
                time,
                agent,
                ..
            }) => Some((node, time, agent?)),
            _ => None,
        });
        Self { index, clone_times, unconfirmed_alerts: unconfirmed_alerts.collect() }
    }

    fn is_explained(&self, alert: &Alert) -> bool {
        let index = self.index;
        let time = alert.time + index.clock_error;
        let is_cloned = |agent| {
            self.clone_times
                .get(&index.topology.find_node(agent))
                .is_some_and(|&start| start <= time)
        };
        let is_recovery_expected = |agent| {
            let faults = index.faults.get_node(index.topology.find_node(agent));
            is_cloned(agent)
                || faults.has_rollback(-NEVER, time)
                || faults.corruption_times.iter().any(|&corrupted| corrupted <= time)
        };
        match alert.kind {
            AlertKind::Duplicity => alert.agent.is_some_and(|agent| {
                index.agents[&agent].forks.iter().any(|fork| fork.time <= time)
                    || index.has_gap(index.topology.find_node(agent), -NEVER, -NEVER)
                        && index.planned_forks.contains(&agent)
            }),
            AlertKind::Clone => alert.agent.is_some_and(is_cloned),
            AlertKind::Restored => alert.agent.is_some_and(is_recovery_expected),
            AlertKind::Unconfirmed => alert.agent.is_some_and(|agent| {
                is_recovery_expected(agent)
                    || index
                        .list_home_hubs(agent, time)
                        .any(|hub| self.has_joint_failure(agent, hub, time))
            }),
            // Only a step of the home hub's clock can date an earlier tip after a later one.
            AlertKind::Rollback => alert.agent.is_some_and(|agent| {
                let mut hubs = index.list_home_hubs(agent, time);
                hubs.any(|hub| index.faults.get_hub(hub).compute_clock_range(time) > 0)
            }),
            _ => true,
        }
    }

    /// Returns the times at which the agent may have been unable to attach.
    fn find_attach_outages(&self, agent: u32, hub: u32) -> Intervals {
        let index = self.index;
        let mut outages = index.find_group_outages(hub);
        outages.add_all(&index.faults.get_node(index.topology.find_node(agent)).impaired);
        outages
    }

    /// Returns how long after a start of `hub` the agent may have been unattached at `stop_time`.
    fn compute_attach_time(&self, agent: u32, hub: u32, stop_time: Time, alert_time: Time) -> Time {
        let (topology, node) = (self.index.topology, self.index.topology.find_node(agent));
        let faults = self.index.faults.get_node(node);
        let alerts =
            self.unconfirmed_alerts.range((node, stop_time, 0)..=(node, alert_time, u32::MAX));
        let was_attaching = faults.attaching_counts.iter().any(|&(time, agent_count)| {
            (stop_time - 4 * STATUS_PROBE_LEAD_TIME..=stop_time).contains(&time)
                && alerts.clone().count() as u64 <= agent_count
        });
        let agent_count = if was_attaching { topology.find_hub_agents(hub).len() } else { 0 };
        SETTLING_TIME + ATTACH_TIME_PER_AGENT * agent_count as Time
    }

    /// Returns whether the node and its hub both stopped, with no time in between for the hub to
    /// write the detach or for the node to attach again.
    fn has_joint_failure(&self, agent: u32, hub: u32, time: Time) -> bool {
        let index = self.index;
        let node_faults = index.faults.get_node(index.topology.find_node(agent));
        let group_outages = index.find_group_outages(hub);
        let attach_outages = self.find_attach_outages(agent, hub);
        let is_group_restored = || {
            let was_restored =
                |&member: &u32| index.faults.get_hub(member).has_rollback(-NEVER, time);
            index.list_group(hub).filter(was_restored).count()
                > index.cosigners[hub as usize].len() / 2 + 1
        };
        node_faults.list_restarts(MAX_SUSPENSION).filter(|stop| stop.start <= time).any(
            |node_stop| {
                // A hub does not learn of the stop of a node that it cannot reach.
                let noticed = node_faults.unreachable.find_deadline(node_stop.start, 0);
                let hub_stops = index.faults.get_hub(hub).list_restarts(MAX_SUSPENSION);
                hub_stops.filter(|stop| stop.start <= time).any(|hub_stop| {
                    let (settled, second_stop) = if node_stop.start < hub_stop.start {
                        (group_outages.find_deadline(noticed, SETTLING_TIME), hub_stop.start)
                    } else {
                        let duration = self.compute_attach_time(agent, hub, node_stop.start, time);
                        (attach_outages.find_deadline(hub_stop.start, duration), node_stop.start)
                    };
                    second_stop <= settled + index.clock_error || is_group_restored()
                })
            },
        )
    }
}
