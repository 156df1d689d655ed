//! Each phase's waits beside the network's minimum, and the resources that it used.

use std::collections::BTreeSet;

use zoweave_protocol::collections::HashMap;

use super::Checker;
use super::faults::Intervals;
use super::index::MessageRecords;
use crate::history::{Answer, NEVER, Record, Submission, Time, convert_to_time};
use crate::plan::{MessageNumber, Plan, ProcessKey, find_phase, list_phases};
use crate::report::{HostWaits, HubWaits, LongestWait, Merge, compute_limits};
use crate::scenario::Action;

impl Checker<'_> {
    pub(super) fn measure_phases(&mut self, plan: &Plan) {
        let index = self.index;
        let phases = list_phases(index.scenario);
        let first_contacts = find_first_contacts(index.messages.values());
        let slowdowns = list_slowdowns(plan);
        for (&message, records) in &index.messages {
            let Some((submission, traffic_index)) =
                get_sent_message(records).zip(message.traffic_index())
            else {
                continue;
            };
            let Submission { node, sender, recipient, scheduled, .. } = *submission;
            let [hub, peer] =
                [sender, recipient].map(|agent| index.find_home_hub(agent, scheduled));
            let is_first_contact = first_contacts[&(node, recipient)] == (scheduled, message);
            let round_trip = convert_to_time(plan.get_round_trip(hub, peer));
            let minimum = round_trip / 2 + if is_first_contact { round_trip } else { 0 };
            let handler_latency = records.handlers.first().map(|handler| handler.time - scheduled);
            let overhead = handler_latency.map(|latency| latency - minimum);
            let finished = records.get_outcome().map(|outcome| outcome.time);
            let delivered = finished.filter(|_| records.is_delivered());
            let latency = delivered.map(|time| time - scheduled);

            let phase_index = find_phase(&phases, scheduled);
            let phase = self.summary.phases.entry(phase_index).or_default();
            let waits = phase.traffic.entry(traffic_index).or_default();
            waits.handler_latency.add_value(handler_latency);
            waits.latency.add_value(latency);
            let nodes = [node, index.topology.find_node(recipient)].map(ProcessKey::Node);
            waits.online_latency.add_value(delivered.map(|time| {
                let mut outages = Intervals::default();
                nodes.iter().for_each(|&node| outages.add_all(&index.faults.get(node).not_running));
                outages.measure_uncovered(scheduled, time.max(scheduled))
            }));
            waits.overhead.add_value(overhead);
            if !is_first_contact {
                waits.known_overhead.add_value(overhead);
            }
            if plan.find_area(hub) == plan.find_area(peer) {
                waits.local_latency.add_value(latency);
            }
            let [handler_limit, limit] = compute_limits(index.scenario, minimum, round_trip);
            phase.handler_limit.add_value(Some(handler_limit));
            phase.limit.add_value(Some(limit));

            let end = delivered.unwrap_or(NEVER).max(phases[phase_index].end);
            let has_fault = |process: &ProcessKey| {
                let faults = [&index.faults.get(*process).impaired].into_iter();
                (faults.chain(slowdowns.get(process)))
                    .any(|intervals| intervals.overlaps(scheduled, delivered.unwrap_or(NEVER)))
            };
            let mut processes = [hub, peer].map(ProcessKey::Hub).into_iter().chain(nodes);
            if !plan.topology.list_real_hosts().is_empty() {
                let hosts = processes.clone().map(|process| plan.topology.get_host(process));
                let waits = HostWaits {
                    message_count: 1,
                    total_wait: (finished.or(index.get_end_time(node)))
                        .map_or(0, |time| time - scheduled),
                    longest_wait: latency.unwrap_or(NEVER),
                };
                for host in BTreeSet::from_iter(hosts) {
                    phase.hosts.entry(host).or_default().merge_from(waits);
                }
            }
            phase.hubs.entry(hub).or_default().merge_from(HubWaits {
                message_count: 1,
                finished: end,
                longest_wait: LongestWait {
                    latency: latency.unwrap_or(NEVER),
                    peer,
                    is_first_contact,
                    faulty_process: processes.find(has_fault),
                },
            });
            if let Some(time) = delivered.filter(|&time| time < phases[phases.len() - 1].end) {
                let phase = self.summary.phases.entry(find_phase(&phases, time)).or_default();
                phase.delivered_count += 1;
            }
        }
        for (_, line) in index.list_covered_lines() {
            if let Record::Usage(usage) = &line.record {
                let phase = self.summary.phases.entry(find_phase(&phases, usage.since));
                let hosts = phase.or_default().usage.entry(usage.kind.clone()).or_default();
                hosts.entry(line.host).or_default().merge_from(usage.counts.clone());
            }
        }
    }
}

/// Returns when each process was slow. That explains a wait in the report, and excuses no violation.
fn list_slowdowns(plan: &Plan) -> HashMap<ProcessKey, Intervals> {
    let mut slowdowns: HashMap<_, Intervals> = HashMap::default();
    for step in &plan.steps {
        let action = plan.get_action(step);
        if matches!(
            action,
            Action::Delay { .. }
                | Action::LimitBandwidth { .. }
                | Action::SlowDisk { .. }
                | Action::ThrottleCpu { .. }
                | Action::ShareCore { .. }
        ) {
            let start = convert_to_time(step.at);
            let end = start + action.fault_duration().map_or(NEVER, convert_to_time);
            for &process in &step.processes {
                slowdowns.entry(process).or_default().add_interval(start..end);
            }
        }
    }
    slowdowns
}

fn get_sent_message<'a>(records: &'a MessageRecords<'_>) -> Option<&'a Submission> {
    records.submission.as_deref().filter(|submission| submission.answer != Answer::Refused)
}

/// Returns the scheduled time and the number of the first message from each node to each recipient.
fn find_first_contacts<'a>(
    messages: impl Iterator<Item = &'a MessageRecords<'a>>,
) -> HashMap<(u32, u32), (Time, MessageNumber)> {
    let mut first_contacts = HashMap::default();
    for sent in messages.filter_map(get_sent_message) {
        let message = (sent.scheduled, sent.message);
        let first = first_contacts.entry((sent.node, sent.recipient)).or_insert(message);
        *first = message.min(*first);
    }
    first_contacts
}
