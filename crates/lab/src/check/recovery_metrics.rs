//! How long messages, notices and mailboxes take to recover after a restore.

use std::collections::BTreeMap;

use super::Checker;
use super::index::Index;
use super::notices::SignedTips;
use crate::history::{Answer, LookupAnswer, NEVER, SECOND, Submission, Time};

/// Messages scheduled up to this long after a restored hub's start count as affected.
const AFFECTED_WINDOW: Time = 5 * SECOND;

impl Checker<'_> {
    pub(super) fn measure_recovery(&mut self) {
        let index = self.index;
        for records in index.messages.values() {
            let Some(submission) =
                records.submission.as_ref().filter(|sent| sent.answer != Answer::Refused)
            else {
                continue;
            };
            let finished = match (&submission.answer, records.get_outcome()) {
                (_, Some(outcome)) => outcome.time,
                (Answer::Error(_), None) => submission.time,
                (_, None) => NEVER,
            };
            if let Some(start) = find_recovery_start(index, submission, finished) {
                self.summary.recovery.add_value(records.is_delivered().then_some(finished - start));
            }
            let handled = records.handlers.first().map_or(NEVER, |handler| handler.time);
            self.note_waiting_mail(submission, handled.min(finished));
        }
        self.measure_notice_recovery();
        self.measure_first_messages();
    }

    fn measure_notice_recovery(&mut self) {
        let index = self.index;
        for (_, records) in index.list_covered_agents() {
            if records.recovery_probes.is_empty() {
                continue;
            }
            let signed_tips = SignedTips::new(records);
            for probe in &records.recovery_probes {
                let rollbacks = &index.faults.get_hub(probe.hub).rollbacks;
                let Some(rollback) =
                    rollbacks.iter().rfind(|rollback| rollback.started <= probe.time)
                else {
                    continue;
                };
                let get_latest = |time| {
                    signed_tips
                        .find_highest_before(time)
                        .map_or(0, |signed| signed.tip.sequence_number())
                };
                let has_lost_events = rollback.backup_time.is_none_or(|backup_time| {
                    let mut rotations =
                        records.rotations.iter().filter(|rotation| rotation.tip.is_some());
                    rotations.any(|rotation| {
                        rotation.time > backup_time && rotation.called < rollback.stopped
                    })
                });
                let latest = get_latest(rollback.started);
                let notice = records.lookups.iter().find(|lookup| {
                    lookup.hub == probe.hub
                        && lookup.time > rollback.started
                        && matches!(lookup.answer, LookupAnswer::Notice(tip) if tip.sequence_number() >= latest)
                });
                let is_notice_due = records.forks.is_empty() && records.moves.is_empty();
                if has_lost_events && (notice.is_some() || is_notice_due) {
                    self.summary
                        .notice_recovery
                        .add_value(notice.map(|lookup| lookup.time - rollback.started));
                }
            }
        }
    }

    /// Mail waits for a restored node if it was sent before the node's start, and neither processed
    /// nor final by then. Only the sender's shard knows that.
    fn note_waiting_mail(&mut self, submission: &Submission, waited_until: Time) {
        let node = self.index.topology.find_node(submission.recipient);
        for rollback in &self.index.faults.get_node(node).rollbacks {
            if submission.answer == Answer::Accepted
                && (submission.scheduled..waited_until).contains(&rollback.started)
            {
                self.summary.get_mailbox(node, rollback.started).waiting_count += 1;
            }
        }
    }

    /// Finds each restored node's first message. Mail that a clone takes meanwhile waits too.
    fn measure_first_messages(&mut self) {
        let index = self.index;
        for (node, layout) in (0..).zip(&index.topology.nodes) {
            for rollback in
                index.faults.get_node(node).rollbacks.iter().filter(|rollback| !rollback.is_clone)
            {
                let agents = index
                    .agents
                    .range(layout.agents.clone())
                    .filter(|(agent, _)| index.covers_agent(**agent));
                let mut first_times: BTreeMap<u32, Time> = BTreeMap::new();
                for handler in agents.flat_map(|(_, records)| &records.handlers_as_recipient) {
                    if handler.time > rollback.started {
                        let time = first_times.entry(handler.node).or_insert(NEVER);
                        *time = handler.time.min(*time);
                    }
                }
                let first_time = first_times.remove(&node);
                let mailbox = self.summary.get_mailbox(node, rollback.started);
                mailbox.first_message_delay = first_time.map(|time| time - rollback.started);
                let is_taken_by_clone =
                    first_times.values().any(|&time| first_time.is_some_and(|first| time < first));
                mailbox.waiting_count += u64::from(is_taken_by_clone);
            }
        }
    }
}

/// Returns the time from which the message's recovery counts, if a hub's restore affected it.
fn find_recovery_start(index: &Index<'_>, submission: &Submission, finished: Time) -> Option<Time> {
    let Submission { sender, recipient, scheduled, .. } = *submission;
    let hubs = [sender, recipient].map(|agent| index.find_home_hub(agent, scheduled));
    let hub_start = (hubs.iter().flat_map(|&hub| &index.faults.get_hub(hub).rollbacks))
        .filter(|rollback| {
            rollback.stopped < finished && scheduled <= rollback.started + AFFECTED_WINDOW
        })
        .map(|rollback| rollback.started)
        .max()?;
    let nodes = [submission.node, index.topology.find_node(recipient)];
    let is_node_impaired =
        |&node: &u32| index.faults.get_node(node).impaired.overlaps(scheduled, finished);
    // An acting primary can deliver the message before the hub starts.
    (!nodes.iter().any(is_node_impaired)).then_some(scheduled.max(hub_start).min(finished))
}
