//! Asks a node for the events that its watch list shows this hub to lack (promise P1).
//!
//! A hub pushes a rotation before its group stores it. If the hub is restored in between, only the
//! peers' pins have the event.

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::broadcast::WatchEntry;
use zoweave_protocol::wire::{EarlyFrame, LookupFrame};
use zoweave_protocol::{AgentId, KeyState};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::{Cost, Job};

use crate::Context;
use crate::links::LinkRole;
use crate::witness::Witness;

const COMPARING: Job = Job("comparison of watched tips");
/// About 60 MiB. Beyond it, a node shows its events only when it gets a notice for an earlier tip.
const MAX_ENTRY_COUNT: usize = 1 << 20;

/// The watched sequence numbers that are still to be compared with the stored logs.
#[derive(Default)]
pub(crate) struct LaterTips(HashMap<(LinkId, AgentId), u32>);

impl LaterTips {
    pub fn add_entries(&mut self, context: &Context, link: LinkId, entries: &[WatchEntry]) {
        if context.links.get_role(link) == Some(LinkRole::Node) {
            let rotated = entries.iter().filter(|entry| entry.tip.sequence_number > 0);
            let admitted = rotated.take(MAX_ENTRY_COUNT - self.0.len());
            self.0.extend(admitted.map(|entry| ((link, entry.agent), entry.tip.sequence_number)));
        }
    }

    /// Waits for the hub's catch-up, which usually brings the events.
    pub fn flush(&mut self, context: &mut Context, witness: &Witness) {
        while !self.0.is_empty()
            && witness.is_current_in(context.hub_id)
            && context.io.budget.try_charge(COMPARING, Cost::of_rows(2))
        {
            let ((link, agent), sequence_number) = self.0.pop().expect("the map is not empty");
            if self.0.is_empty() {
                self.0.shrink_to_fit();
            }
            if let Some(KeyState { tip: stored_tip, home_hub: home, .. }) =
                witness.get_agent(context, agent).map(|entry| entry.key_state)
                && stored_tip.sequence_number < sequence_number
                && context.is_member_of(home)
            {
                let request = LookupFrame::RequestEvents { agent, home, stored_tip };
                context.io.send_early(link, EarlyFrame::new(request));
            }
        }
    }
}
