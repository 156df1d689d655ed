//! P4: without a rolled-back disk, a dead consumer, a cancellation or an expiry, no message fails and
//! no task ends. Crashes, pauses and partitions explain nothing, outside the limits of the session log.

use zoweave_protocol::{FailureReason, TaskState};

use super::Checker;
use super::index::Index;
use crate::history::{MILLISECOND, NEVER, SECOND, Submission, Time, convert_to_time};
use crate::report::Category;

/// A process that was suspended for longer acts as if it had restarted.
const MAX_SUSPENSION: Time = 30 * SECOND;
/// An unimpaired node and group store an entry on two hubs within this time, plus the attaches'.
const SETTLING_TIME: Time = 5 * SECOND;
const ATTACH_TIME_PER_AGENT: Time = MILLISECOND;

impl Checker<'_> {
    pub(super) fn check_failure_causes(&mut self) {
        let index = self.index;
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
                && !index.may_fail(sent, outcome.time)
                && !index.is_failed_by_rollback(sent, Some(failure.reason), outcome.time)
            {
                let problem = format!("no fault explains a failure as {}", failure.reason);
                self.report(Category::P4, &problem, [sent.line_index, outcome.line_index]);
            }
            let mut ends = index.task_ends.get(message).into_iter().flatten();
            if let Some(end) = ends.find(|end| end.node == sent.node && end.reason.is_some())
                && !(is_canceled && end.reason == Some(TaskState::Canceled.to_string()))
                && !index.may_fail(sent, end.time)
                && !index.is_failed_by_rollback(sent, None, end.time)
            {
                let line_indexes = [sent.line_index, end.line_index];
                self.report(Category::P4, "no fault explains a task's failure", line_indexes);
            }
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

    /// Whether a node's rollback explains that `sent`, or the task that it opened, failed at `time`.
    /// A rollback ends tasks on either side, but fails a plain message only if it may have erased
    /// the recipient's claim.
    fn is_failed_by_rollback(
        &self,
        sent: &Submission,
        reason: Option<FailureReason>,
        time: Time,
    ) -> bool {
        let has_rollback = |agent: u32, start: Time| {
            let faults = self.faults.get_node(self.topology.find_node(agent));
            let (start, end) = (start - self.clock_error, time + self.clock_error);
            faults.has_rollback(start, end) || self.may_have_rotated_detached(agent, start, end)
        };
        match sent.message.find_task(self.scenario) {
            Some(_) => has_rollback(sent.sender, -NEVER) || has_rollback(sent.recipient, -NEVER),
            None => {
                reason == Some(FailureReason::OutcomeUnknown)
                    && has_rollback(sent.recipient, sent.called)
            }
        }
    }

    /// Whether an emergency rotation took effect from `start` to `end`, before the agent had attached
    /// after its host's crash. The node cannot rule out a rollback then, so it recovers.
    fn may_have_rotated_detached(&self, agent: u32, start: Time, end: Time) -> bool {
        let node = self.topology.find_node(agent);
        let settling_time = self.compute_settling_time(self.topology.find_hub(agent));
        let mut rotations = self.planned_emergency_rotations.range((agent, -NEVER)..=(agent, end));
        let recoveries = self.agents.get(&agent).map_or(&[][..], |records| &records.recoveries);
        rotations.any(|&(_, at)| {
            self.has_gap(node, at - settling_time, at)
                && recoveries.iter().any(|recovery| at.max(start) <= recovery.time)
        })
    }

    /// Whether `sent`, or the task that it opened, may have failed by `time` without a rollback.
    fn may_fail(&self, sent: &Submission, time: Time) -> bool {
        let (time, agents) = (time + self.clock_error, [sent.sender, sent.recipient]);
        let get_faults = |&agent: &u32| self.faults.get_node(self.topology.find_node(agent));
        let clock_range: Time =
            agents.iter().map(|agent| get_faults(agent).compute_clock_range(time)).sum();
        self.compute_earliest_expiry(sent) <= time + clock_range + MILLISECOND
            || agents.into_iter().any(|agent| self.is_disrupted(agent, time))
    }

    /// A task's messages end with the task, which ends when any of them expires.
    fn compute_earliest_expiry(&self, sent: &Submission) -> Time {
        let request = sent.message.find_task(self.scenario).map(|task| {
            let records = self.messages.get(&task)?;
            // A worker's shard has only the handler of the request.
            let handled_at = records.handlers.first().map(|_| -NEVER);
            records.submission.as_ref().map(|request| request.scheduled).or(handled_at)
        });
        request.flatten().unwrap_or(sent.scheduled).max(0)
            + convert_to_time(self.scenario.settings.message_ttl)
    }

    fn is_disrupted(&self, agent: u32, time: Time) -> bool {
        let node = self.topology.find_node(agent);
        let has_lost_group = |home| {
            let restored =
                self.list_group(home).filter(|&hub| self.faults.get_hub(hub).has_lost_data(time));
            2 * restored.count() > self.list_group(home).count()
        };
        self.is_cloned(agent, time)
            || self
                .faults
                .get_node(node)
                .corruption_times
                .iter()
                .any(|&corrupted| corrupted <= time)
            || self.planned_forks.contains(&agent)
            || self.nodes_with_killed_consumers.contains(&node)
            || self.has_gap(node, -NEVER, -NEVER)
            || self.faults.get_node(node).application_stops.overlaps(-NEVER, time)
            || self.list_home_hubs(agent, time).any(has_lost_group)
            || self.may_have_lost_entry(agent, time)
    }
}
