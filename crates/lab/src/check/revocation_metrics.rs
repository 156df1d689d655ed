//! How long rotations take to be witnessed and to revoke, and what a thief achieved meanwhile.

use std::collections::BTreeSet;

use super::Checker;
use super::index::{AgentRecords, Index};
use crate::history::{Record, Rotation, SECOND, Time};

/// A connected node must reject a stolen key this long after the rotation's call.
const REVOCATION_TIMEOUT: Time = 2 * SECOND;

impl Checker<'_> {
    pub(super) fn measure_revocation(&mut self) {
        let index = self.index;
        for (_, records) in index.list_covered_agents() {
            for rotation in records
                .rotations
                .iter()
                .filter(|rotation| rotation.called >= 0 && rotation.tip.is_some())
            {
                self.summary
                    .rotation
                    .add_value(rotation.witnessed.then_some(rotation.time - rotation.called));
                if rotation.emergency {
                    let delays = list_revocation_delays(index, records, rotation);
                    // `None` is infinite, so it must order last.
                    if let Some(delay) =
                        delays.into_iter().max_by_key(|delay| delay.unwrap_or(Time::MAX))
                    {
                        self.summary.revocation.add_value(delay);
                    }
                }
            }
            self.count_accepted_forgeries(records);
        }
        let mut rejected = BTreeSet::new();
        for (_, line) in index.list_covered_lines() {
            match &line.record {
                Record::Forgery(_) => self.summary.impersonation.sent += 1,
                Record::Rejection(rejection) => _ = rejected.insert(rejection.message),
                _ => {}
            }
        }
        self.summary.impersonation.rejected = rejected.len() as u64;
    }

    fn count_accepted_forgeries(&mut self, records: &AgentRecords<'_>) {
        let index = self.index;
        for handler in &records.handlers_as_sender {
            if handler.message.traffic_index().is_some() {
                continue;
            }
            let accepted = handler.accepted
                - index.faults.get_node(handler.node).get_clock_offset(handler.time);
            let is_revoked = records.rotations.iter().any(|rotation| {
                rotation
                    .tip
                    .is_some_and(|tip| tip.sequence_number() > handler.sender_tip.sequence_number())
                    && accepted.min(handler.time)
                        > rotation.called + REVOCATION_TIMEOUT + index.clock_error
            });
            let is_connected =
                index.is_connected(handler.node, accepted - REVOCATION_TIMEOUT, accepted);
            self.summary.impersonation.accepted += 1;
            self.summary.impersonation.accepted_after_revocation +=
                u64::from(is_revoked && is_connected);
        }
    }
}

/// Returns how long each connected node that pinned the agent took to see the rotation.
///
/// A node certainly pins the agent once a message between the two has been processed.
fn list_revocation_delays(
    index: &Index<'_>,
    records: &AgentRecords<'_>,
    rotation: &Rotation,
) -> Vec<Option<Time>> {
    let Some(tip) = rotation.tip else { return Vec::new() };
    let recipients = records.handlers_as_sender.iter().map(|handler| (handler.node, handler.time));
    let senders = (records.handlers_as_recipient.iter())
        .filter(|handler| handler.message.traffic_index().is_some())
        .map(|handler| (handler.sender_node, handler.time));
    let pinning_nodes: BTreeSet<u32> = (recipients.chain(senders))
        .filter(|&(node, time)| node != rotation.node && time + index.clock_error < rotation.called)
        .map(|(node, _)| node)
        .collect();
    let measure_delay = |node: u32| {
        let mut pins = records.pins.iter();
        let pin =
            pins.find(|pin| pin.node == node && pin.tip.sequence_number() >= tip.sequence_number());
        let end = pin.map(|pin| pin.time).or(index.get_end_time(node))?;
        let may_have_lost_pin = index.faults.get_node(node).has_rollback(0, rotation.called);
        // A node that lost the pin, and made a new one, reports only later rotations.
        let has_reported_tip = pin.is_some_and(|pin| pin.tip == tip);
        let is_measurable = index.is_connected(node, rotation.called, end)
            && (has_reported_tip || !may_have_lost_pin);
        is_measurable.then(|| pin.map(|pin| pin.time - rotation.called))
    };
    pinning_nodes.into_iter().filter_map(measure_delay).collect()
}
