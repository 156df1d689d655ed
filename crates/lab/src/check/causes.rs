//! P4: without a rolled-back disk, a dead consumer, a cancellation or an expiry, no message fails and
//! no task ends. Crashes, pauses and partitions explain nothing, outside the limits of the session log.

use std::collections::BTreeMap;

use zoweave_protocol::{FailureReason, TaskState};

use super::Checker;
use super::faults::Rollback;
use super::index::Index;
use crate::history::{MILLISECOND, NEVER, SECOND, Submission, Time, convert_to_time};
use crate::report::Category;

/// A process that was suspended for longer acts as if it had restarted.
const MAX_SUSPENSION: Time = 30 * SECOND;
/// An unimpaired node and group store an entry on two hubs within this time, plus the attaches'.
const SETTLING_TIME: Time = 5 * SECOND;
const ATTACH_TIME_PER_AGENT: Time = MILLISECOND;
/// How many messages a node claims for a consumer beyond its `max_in_flight`.
const MAX_CLAIMS_AHEAD: usize = 64;

impl Checker<'_> {
    pub(super) fn check_failure_causes(&mut self) {
        let index = self.index;
        let mut remaining_claim_counts = BTreeMap::new();
        for (message, records) in &index.messages {
            let Some(sent) =
                records.submission.as_ref().filter(|sent| index.covers_agent(sent.sender))
            else {
                continue;
            };
            let traffic =
                message.traffic_index().and_then(|number| index.scenario.traffic.get(number));
            let is_canceled = traffic.is_some_and(|traffic| traffic.cancel_after.is_some());
            // `check_delivery` covers `sender_restored`.
            if let Some(outcome) = records.get_outcome()
                && let Some(failure) = outcome.failure
                && failure.reason != FailureReason::SenderRestored
                && !(is_canceled && failure.reason == FailureReason::TaskEnded)
            {
                let mut cause = index.find_failure_cause(sent, Some(failure.reason), outcome.time);
                // A restore fails a plain message that no handler saw only if it was claimed.
                if cause == Some("node_restore")
                    && records.handlers.is_empty()
                    && message.find_task(index.scenario).is_none()
                {
                    let remaining_count = remaining_claim_counts
                        .entry(sent.recipient)
                        .or_insert_with(|| index.count_claim_slots(sent.recipient));
                    match remaining_count.checked_sub(1) {
                        Some(count) => *remaining_count = count,
                        None => {
                            cause = index.find_permanent_fault(
                                sent.recipient,
                                outcome.time + index.clock_error,
                            )
                        }
                    }
                }
                let problem = format!("no fault explains a failure as {}", failure.reason);
                self.require_cause(cause, &problem, [sent.line_index, outcome.line_index]);
            }
            let mut ends = index.task_ends.get(message).into_iter().flatten();
            if let Some(end) = ends.find(|end| end.node == sent.node && end.reason.is_some())
                && !(is_canceled && end.reason == Some(TaskState::Canceled.to_string()))
            {
                let cause = index.find_failure_cause(sent, None, end.time);
                let line_indexes = [sent.line_index, end.line_index];
                self.require_cause(cause, "no fault explains a task's failure", line_indexes);
            }
        }
    }

    /// Counts `cause`, or reports `problem` if there is none.
    fn require_cause(&mut self, cause: Option<&str>, problem: &str, line_indexes: [usize; 2]) {
        match cause {
            Some(cause) => *self.summary.exemptions.entry(cause.to_owned()).or_default() += 1,
            None => self.report(Category::P4, problem, line_indexes),
        }
    }
}

impl Index<'_> {
    /// Whether the agent's node ran on an older or damaged disk until `time`, or had a clone.
    pub(super) fn was_rolled_back(&self, agent: u32, time: Time) -> bool {
        self.is_cloned(agent, time)
            || self.faults.get_node(self.topology.find_node(agent)).has_lost_data(time)
    }

    pub(super) fn is_cloned(&self, agent: u32, time: Time) -> bool {
        self.faults.get_node(self.topology.find_node(agent)).cloned_at.is_some_and(|at| at <= time)
    }

    /// Whether a new process of the agent's node may have found no entry in the session log. That
    /// takes two members of its group: one that lost its log, and another that restarted or was away.
    /// Their faults and the node's restart must leave no time in between to store the entry again.
    pub(super) fn may_have_lost_entry(&self, agent: u32, time: Time) -> bool {
        let node_faults = self.faults.get_node(self.topology.find_node(agent));
        self.list_home_hubs(agent, time).any(|home| {
            let find_deadline = self.build_settling_deadline(self.topology.find_node(agent), home);
            node_faults.list_restarts(MAX_SUSPENSION).filter(|stop| stop.start <= time).any(
                |stop| {
                    let deadline = find_deadline(stop.start);
                    let is_concurrent = |start| find_deadline(start) == deadline;
                    let was_impaired = |&hub: &u32| {
                        self.faults.get_hub(hub).impaired.list_starts(0, time).any(is_concurrent)
                    };
                    self.list_group(home).filter(was_impaired).count() >= 2
                        && self
                            .list_group(home)
                            .flat_map(|hub| self.list_log_losses(hub, time))
                            .any(is_concurrent)
                },
            )
        })
    }

    fn compute_settling_time(&self, home: u32) -> Time {
        SETTLING_TIME + ATTACH_TIME_PER_AGENT * self.topology.find_hub_agents(home).len() as Time
    }

    /// Returns a function from a fault's time to the time by which `node` has reported to the
    /// group of `home` again.
    fn build_settling_deadline(&self, node: u32, home: u32) -> impl Fn(Time) -> Time {
        let mut outages = self.faults.get_node(node).impaired.clone();
        self.list_group(home).for_each(|hub| outages.add_all(&self.faults.get_hub(hub).impaired));
        let settling_time = self.compute_settling_time(home);
        move |start| outages.find_deadline(start, settling_time)
    }

    /// Returns when, until `time`, `hub` was restored or corrupted.
    fn list_log_losses(&self, hub: u32, time: Time) -> Vec<Time> {
        let faults = self.faults.get_hub(hub);
        (faults.rollbacks.iter().map(|rollback| rollback.stopped))
            .chain(faults.corruption_times.iter().copied())
            .filter(|&start| start <= time)
            .collect()
    }

    /// Names the fault that explains why `sent`, or the task that it opened, failed at `time`.
    fn find_failure_cause(
        &self,
        sent: &Submission,
        reason: Option<FailureReason>,
        time: Time,
    ) -> Option<&'static str> {
        let agents = [sent.sender, sent.recipient];
        let get_faults = |agent: u32| self.faults.get_node(self.topology.find_node(agent));
        let (opened, end) = (self.find_earliest_start(sent), time + self.clock_error);
        let clock_range: Time =
            agents.map(|agent| get_faults(agent).compute_clock_range(end)).iter().sum();
        let expiry = opened + convert_to_time(self.scenario.settings.message_ttl);
        if expiry <= end + clock_range + MILLISECOND {
            return Some("expiry");
        }
        // An interruption ends tasks on either side, but fails a plain message only through the
        // recipient's claim.
        let interruption = if sent.message.find_task(self.scenario).is_some() {
            let (start, sender_faults) = (opened - self.clock_error, get_faults(sent.sender));
            let is_retried_after_restore = sender_faults.has_rollback(-NEVER, end)
                && sender_faults.not_running.overlaps(sent.called, sent.time);
            let is_before_recovery = |agent: u32| {
                get_faults(agent).has_rollback(-NEVER, end)
                    && self.has_recovered_since(agent, start)
            };
            (agents.into_iter().find_map(|agent| self.find_interruption(agent, start, end)))
                .or(agents.into_iter().any(is_before_recovery).then_some("node_restore"))
                .or(is_retried_after_restore.then_some("retry_after_restore"))
        } else if reason == Some(FailureReason::OutcomeUnknown) {
            self.find_interruption(sent.recipient, sent.called - self.clock_error, end)
        } else {
            None
        };
        interruption
            .or_else(|| agents.into_iter().find_map(|agent| self.find_permanent_fault(agent, end)))
    }

    /// Returns how many claims the agent's consumers can have held at all rollbacks of its node together.
    fn count_claim_slots(&self, agent: u32) -> usize {
        let consumers = &self.scenario.consumers;
        let count_slots = |rollback: &Rollback| {
            let is_slow = self.planned_slow_consumers.iter().any(|&(slow_agent, start, end)| {
                slow_agent == agent && (start + SECOND..end).contains(&rollback.stopped)
            });
            let slot_count = if is_slow { 1 } else { consumers.max_in_flight };
            consumers.pool_size.get() as usize * (slot_count + MAX_CLAIMS_AHEAD)
        };
        self.faults.get_node(self.topology.find_node(agent)).rollbacks.iter().map(count_slots).sum()
    }

    /// Names a fault from `start` to `end` that ends the agent's claims and open tasks.
    fn find_interruption(&self, agent: u32, start: Time, end: Time) -> Option<&'static str> {
        let node = self.topology.find_node(agent);
        let faults = self.faults.get_node(node);
        if faults.has_rollback(start, end) {
            Some("node_restore")
        } else if self.may_have_rotated_detached(agent, start, end) {
            Some("detached_emergency_rotation")
        } else if self.planned_consumer_kills.range((node, -NEVER)..=(node, end)).next().is_some() {
            Some("killed_consumer")
        } else {
            faults.application_stops.overlaps(start, end).then_some("stopped_application")
        }
    }

    fn has_recovered_since(&self, agent: u32, start: Time) -> bool {
        let recoveries = self.agents.get(&agent).map_or(&[][..], |records| &records.recoveries);
        recoveries.iter().any(|recovery| start <= recovery.time)
    }

    /// Whether an emergency rotation took effect from `start` to `end`, before the agent had attached
    /// after its host's crash. The node cannot rule out a rollback then, so it recovers.
    fn may_have_rotated_detached(&self, agent: u32, start: Time, end: Time) -> bool {
        let node = self.topology.find_node(agent);
        let settling_time = self.compute_settling_time(self.topology.find_hub(agent));
        let mut rotations = self.planned_emergency_rotations.range((agent, -NEVER)..=(agent, end));
        rotations.any(|&(_, at)| {
            self.has_gap(node, at - settling_time, at)
                && self.has_recovered_since(agent, at.max(start))
        })
    }

    /// A task's messages end with the task, so they share the start of its request.
    fn find_earliest_start(&self, sent: &Submission) -> Time {
        let request = sent.message.find_task(self.scenario).map(|task| {
            let records = self.messages.get(&task)?;
            // A worker's shard has only the handler of the request.
            let handled_at = records.handlers.first().map(|_| -NEVER);
            records.submission.as_ref().map(|request| request.scheduled).or(handled_at)
        });
        request.flatten().unwrap_or(sent.scheduled).max(0)
    }

    /// Names a fault until `time` after which any message of the agent can fail.
    fn find_permanent_fault(&self, agent: u32, time: Time) -> Option<&'static str> {
        let node = self.topology.find_node(agent);
        if self.is_cloned(agent, time) {
            Some("clone")
        } else if self.faults.get_node(node).corruption_times.iter().any(|&start| start <= time) {
            Some("corruption")
        } else if self.has_planned_fork(agent, time) {
            Some("fork")
        } else if self.has_gap(node, -NEVER, -NEVER) {
            Some("lost_host")
        } else if self.list_home_hubs(agent, time).any(|home| self.has_lost_group(node, home, time))
        {
            Some("group_restore")
        } else {
            self.may_have_lost_entry(agent, time).then_some("lost_session_log_entry")
        }
    }

    /// Whether a majority of the group of `home` lost its data until `time`, with no time in between
    /// to catch up.
    fn has_lost_group(&self, node: u32, home: u32, time: Time) -> bool {
        let find_deadline = self.build_settling_deadline(node, home);
        let list_deadlines = |hub| self.list_log_losses(hub, time).into_iter().map(&find_deadline);
        self.list_group(home).flat_map(list_deadlines).any(|deadline| {
            let is_concurrent = |&hub: &u32| list_deadlines(hub).any(|other| other == deadline);
            2 * self.list_group(home).filter(is_concurrent).count() > self.list_group(home).count()
        })
    }
}
