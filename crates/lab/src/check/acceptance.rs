//! P2: an accepted message has a matching, fresh notice, and a key that its node has not seen revoked.

use std::collections::HashMap;

use super::{Checker, OBSERVATION_DELAY};
use crate::history::{Handler, MILLISECOND, Time, convert_to_time};
use crate::report::Category;

impl Checker<'_> {
    pub(super) fn check_acceptance(&mut self) {
        let index = self.index;
        let notice_ttl = convert_to_time(index.scenario.settings.notice_ttl);
        for (_, records) in index.list_covered_agents() {
            let mut pins_by_node: HashMap<u32, Vec<_>> = HashMap::new();
            for pin in &records.pins {
                pins_by_node.entry(pin.node).or_default().push(pin);
            }
            for handler in &records.handlers_as_sender {
                self.summary.count_check(Category::P2);
                if handler.notice_tip != handler.sender_tip {
                    let problem = "an accepted message's notice does not match its tip";
                    self.report(Category::P2, problem, [handler.line_index]);
                }
                if handler.accepted - handler.notice_issued > notice_ttl {
                    let problem = "an accepted message's notice is older than notice_ttl";
                    self.report(Category::P2, problem, [handler.line_index]);
                }
                let revocation =
                    pins_by_node.get(&handler.node).into_iter().flatten().find(|pin| {
                        pin.tip.sequence_number() > handler.sender_tip.sequence_number()
                            && self.is_accepted_after(handler, pin.time, pin.advanced)
                    });
                if let Some(pin) = revocation {
                    let problem = "a node accepted a key after it had seen a later rotation";
                    self.report(Category::P2, problem, [pin.line_index, handler.line_index]);
                }
            }
        }
    }

    /// Returns whether the node certainly accepted the message after an event of its own, and had
    /// not lost that event to a restore. The event has `node_time` on the node's clock, and the lab
    /// saw it at `observed`.
    pub(super) fn is_accepted_after(
        &self,
        handler: &Handler,
        observed: Time,
        node_time: Time,
    ) -> bool {
        let faults = self.index.faults.get_node(handler.node);
        let (start, end) = (observed.min(handler.time), observed.max(handler.time));
        let submission = self.index.messages[&handler.message].submission.as_ref();
        let is_sent_later =
            submission.is_some_and(|sent| sent.called > observed + self.index.clock_error);
        let uncertainty = faults.compute_clock_range(end + OBSERVATION_DELAY);
        (is_sent_later || handler.accepted >= node_time + MILLISECOND + uncertainty)
            && !faults.has_rollback(start, end)
    }
}
