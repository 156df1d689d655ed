//! P3, for the peers: every task ends on each side, at the latest by its deadline. A cancellation
//! reaches the consumer that runs the task, or keeps it from starting.

use super::{Checker, OBSERVATION_DELAY};
use crate::history::{Answer, SECOND, Time, convert_to_time};
use crate::report::Category;
use crate::scenario::Action;

/// How long after its deadline a task may still be open.
const DEADLINE_DELAY: Time = 2 * SECOND;

impl Checker<'_> {
    pub(super) fn check_cancellations(&mut self) {
        let index = self.index;
        let kills_consumers = (index.scenario.events.iter())
            .any(|event| matches!(event.action, Action::KillConsumer { .. }));
        for handler in
            index.list_covered_agents().flat_map(|(_, records)| &records.handlers_as_recipient)
        {
            let task = handler
                .message
                .find_task(index.scenario)
                .filter(|_| handler.message.is_cancellation(index.scenario));
            let request = task.and_then(|task| index.messages.get(&task)?.handlers.first());
            let Some(request) = request.filter(|request| request.node == handler.node) else {
                continue;
            };
            let faults = index.faults.get_node(handler.node);
            let accepted = handler.accepted + faults.compute_clock_range(handler.time);
            let problem =
                if request.time > faults.not_running.find_deadline(accepted, OBSERVATION_DELAY) {
                    "a canceled task started its handler"
                } else if handler.consumer != request.consumer && !kills_consumers {
                    "a cancellation went to another consumer than its task's request"
                } else {
                    continue;
                };
            self.report(Category::P4, problem, [request.line_index, handler.line_index]);
        }
    }

    pub(super) fn check_task_ends(&mut self) {
        let index = self.index;
        for (&task, records) in &index.messages {
            let Some(traffic_index) = task.traffic_index() else { continue };
            if task.find_task(index.scenario) != Some(task) {
                continue;
            }
            let timeout = convert_to_time(index.scenario.compute_task_timeout(traffic_index));
            let accepted = records.submission.iter().filter(|sent| sent.answer == Answer::Accepted);
            let requester = accepted.map(|sent| (true, [sent.node; 2], sent.time, sent.line_index));
            let worker = (records.handlers.iter())
                .filter(|handler| index.covers_agent(handler.recipient))
                .map(|handler| {
                    (false, [handler.node, handler.sender_node], handler.time, handler.line_index)
                });
            for (is_requester, nodes @ [node, _], opened, line_index) in requester.chain(worker) {
                let mut ends = index.task_ends.get(&task).into_iter().flatten();
                let end = ends.find(|end| end.node == node && end.is_requester == is_requester);
                let Some(ended) = end.map(|end| end.time).or(index.get_end_time(node)) else {
                    continue;
                };
                let clock_range: Time = nodes
                    .iter()
                    .map(|&node| index.faults.get_node(node).compute_clock_range(ended))
                    .sum();
                let deadline = opened + timeout + clock_range + index.clock_error;
                let not_running = &index.faults.get_node(node).not_running;
                if ended > not_running.find_deadline(deadline, DEADLINE_DELAY + OBSERVATION_DELAY) {
                    let line_indexes =
                        [line_index].into_iter().chain(end.map(|end| end.line_index));
                    self.report(
                        Category::P3,
                        "a task stayed open after its deadline",
                        line_indexes,
                    );
                }
            }
        }
    }
}
