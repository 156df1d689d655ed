//! P3: a node that lost published state detects it, and its open tasks end on both sides.
//!
//! An agent is *stale* in a backup if it certainly had an outside effect after the backup: it
//! processed a message that was sent later, a message that it sent later was processed, or a later
//! rotation was witnessed. An agent need not report a restore if it lost nothing, or only plain
//! sends whose reports were lost with a primary.

use std::collections::BTreeMap;

use super::faults::Rollback;
use super::index::AgentRecords;
use super::{Checker, OBSERVATION_DELAY};
use crate::history::{Answer, MILLISECOND, NEVER, Time};
use crate::plan::{MessageNumber, ProcessKey};
use crate::report::Category;

/// A node's life from a rollback until its next one.
#[derive(Clone, Copy)]
struct RestoredNode {
    node: u32,
    /// The node that the backup was taken from.
    source_node: u32,
    rollback: Rollback,
    end: Time,
}

impl Checker<'_> {
    pub(super) fn check_restores(&mut self) {
        let index = self.index;
        for (node, layout) in (0..).zip(&index.topology.nodes) {
            let rollbacks = &index.faults.get_node(node).rollbacks;
            if rollbacks.is_empty() || !index.covers_process(ProcessKey::Node(node)) {
                continue;
            }
            for (position, &rollback) in rollbacks.iter().enumerate() {
                let restored = RestoredNode {
                    node,
                    source_node: layout.clone_of.filter(|_| rollback.is_clone).unwrap_or(node),
                    rollback,
                    end: rollbacks.get(position + 1).map_or(NEVER, |next| next.stopped),
                };
                for agent in layout.agents.clone() {
                    self.summary.count_check(Category::P3);
                    if let Some(records) = index.agents.get(&agent)
                        && let Some(lost_effect) = self.find_lost_effect(restored, records)
                    {
                        self.check_stale_agent(restored, records, lost_effect);
                    }
                }
            }
        }
    }

    /// Returns the line index of an outside effect that the backup lacks.
    fn find_lost_effect(
        &self,
        restored: RestoredNode,
        records: &AgentRecords<'_>,
    ) -> Option<usize> {
        let index = self.index;
        let RestoredNode { source_node, rollback, .. } = restored;
        let backup_time = rollback.backup_time.unwrap_or(-NEVER);
        let received = records.handlers_as_recipient.iter().find(|handler| {
            let uncertainty = index.faults.get_node(source_node).compute_clock_range(handler.time);
            handler.node == source_node
                && handler.accepted > backup_time + uncertainty
                && handler.time < rollback.stopped
        });
        let sent = records.handlers_as_sender.iter().find(|handler| {
            let submission = index.messages[&handler.message].submission.as_ref();
            submission.is_some_and(|sent| {
                sent.node == source_node
                    && sent.called > backup_time
                    && handler.time + index.clock_error < rollback.stopped
            })
        });
        let rotated = records.rotations.iter().find(|rotation| {
            rotation.node == source_node
                && rotation.witnessed
                && rotation.called > backup_time
                && rotation.time < rollback.stopped
        });
        let handled = received.or(sent).map(|handler| handler.line_index);
        handled.or(rotated.map(|rotation| rotation.line_index))
    }

    fn check_stale_agent(
        &mut self,
        restored: RestoredNode,
        records: &AgentRecords<'_>,
        lost_effect: usize,
    ) {
        let index = self.index;
        let RestoredNode { node, rollback, end, .. } = restored;
        let activities = self.list_activities(restored, records);
        // A restored node repeats the events that its backup holds.
        let uncertainty = MILLISECOND + index.faults.get_node(node).compute_clock_range(end);
        let recovery = records.recoveries.iter().find(|recovery| {
            recovery.node == node
                && (rollback.started..end + OBSERVATION_DELAY).contains(&recovery.time)
                && recovery.raised + uncertainty >= rollback.started
        });
        if let Some(&(time, line_index, _)) = activities.iter().min() {
            let not_running = &index.faults.get_node(node).not_running;
            let deadline =
                not_running.find_deadline(time + index.clock_error, 2 * OBSERVATION_DELAY);
            if deadline < end && recovery.is_none_or(|recovery| recovery.time > deadline) {
                let problem = "a stale agent became active without reporting the restore";
                self.report(Category::P3, problem, [lost_effect, rollback.line_index, line_index]);
            }
        }

        let open_tasks = self.list_started_tasks(restored, records);
        for &(_, line_index, message) in &activities {
            let task = message.and_then(|message| message.find_task(index.scenario));
            if let Some(&(opening, _)) = task.and_then(|task| open_tasks.get(&task)) {
                let problem = "a stale agent continued a task";
                self.report(Category::P3, problem, [opening, rollback.line_index, line_index]);
            }
        }
        let Some((recovery, run_end)) = recovery.zip(index.get_end_time(node)) else { return };
        let deadline = index
            .faults
            .get_node(node)
            .not_running
            .find_deadline(recovery.time, 2 * OBSERVATION_DELAY);
        for (task, (opening, is_requester)) in open_tasks {
            let mut ends = index.task_ends.get(&task).into_iter().flatten();
            let has_ended = ends.any(|end| end.node == node && end.is_requester == is_requester);
            if !has_ended && !rollback.is_clone && deadline < run_end {
                let problem = "a task stayed open after its node recovered";
                self.report(Category::P3, problem, [opening, recovery.line_index]);
            }
        }
    }

    /// Lists the time, line index and message of each sign that the agent was attached.
    fn list_activities(
        &self,
        restored: RestoredNode,
        records: &AgentRecords<'_>,
    ) -> Vec<(Time, usize, Option<MessageNumber>)> {
        let is_within = |node: u32, time: Time| {
            node == restored.node && (restored.rollback.started..restored.end).contains(&time)
        };
        let received = records
            .handlers_as_recipient
            .iter()
            .filter(|handler| is_within(handler.node, handler.time));
        let sent = records.handlers_as_sender.iter().filter(|handler| {
            let submission = self.index.messages[&handler.message].submission.as_ref();
            submission.is_some_and(|sent| is_within(sent.node, sent.called))
        });
        let attachments =
            records.attachments.iter().filter(|attached| is_within(attached.node, attached.time));
        (received.chain(sent))
            .map(|handler| (handler.time, handler.line_index, Some(handler.message)))
            .chain(attachments.map(|attached| (attached.time, attached.line_index, None)))
            .collect()
    }

    /// Maps each task that the agent began before the rollback to the line index of its opening,
    /// and to whether the agent is its requester.
    fn list_started_tasks(
        &self,
        restored: RestoredNode,
        records: &AgentRecords<'_>,
    ) -> BTreeMap<MessageNumber, (usize, bool)> {
        let opens_task = |message: MessageNumber, node: u32, time: Time| {
            node == restored.source_node
                && time < restored.rollback.stopped
                && message.find_task(self.index.scenario) == Some(message)
        };
        let requested = (records.submissions.iter())
            .filter(|sent| {
                sent.answer == Answer::Accepted && opens_task(sent.message, sent.node, sent.time)
            })
            .map(|sent| (sent.message, (sent.line_index, true)));
        let received = (records.handlers_as_recipient.iter())
            .filter(|handler| opens_task(handler.message, handler.node, handler.time))
            .map(|handler| (handler.message, (handler.line_index, false)));
        requested.chain(received).collect()
    }
}
