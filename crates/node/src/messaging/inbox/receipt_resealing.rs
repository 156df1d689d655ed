//! Repeats a rotated agent's receipts of deliveries under its new key.
//!
//! A sender that was offline rejects the earlier ones, and can ask for new ones only while this node
//! runs. The node does not know which receipts have arrived, so it repeats those of unexpired messages.

use std::ops::Bound;

use zoweave_protocol::AgentId;
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_runtime::scheduling::{Cost, Job};

use super::build_outcome_receipt;
use super::tables::{FINISHED, InboxKey};
use crate::identity::keys::ResealingState;
use crate::messaging::services::Services;

const JOB: Job = Job("receipt resealing");
const PAGE_ROW_COUNT: usize = 64;
/// Bounds a rotation's traffic, and the space that its receipts take in mailboxes.
const MAX_ROW_COUNT: usize = 4096;

#[derive(Default)]
pub struct ReceiptResealing {
    /// The rotated agents whose receipts have not all been transmitted.
    unfinished_agents: HashSet<AgentId>,
    scans: HashMap<AgentId, Scan>,
}

struct Scan {
    start: Bound<InboxKey>,
    remaining_row_count: usize,
}

impl ReceiptResealing {
    pub fn handle_new_keys(&mut self, services: &Services, agent: AgentId) {
        let range = InboxKey::first_of(agent)..=InboxKey::last_of(agent);
        if services.identity.keys[agent].resealing != ResealingState::Complete
            && !services.store().scan(&FINISHED, range, 1).is_empty()
        {
            self.unfinished_agents.insert(agent);
        }
    }

    pub fn handle_attach(&mut self, agent: AgentId) {
        if self.is_unfinished(agent) {
            let start = Bound::Included(InboxKey::first_of(agent));
            self.scans.insert(agent, Scan { start, remaining_row_count: MAX_ROW_COUNT });
        }
    }

    pub fn is_unfinished(&self, agent: AgentId) -> bool {
        self.unfinished_agents.contains(&agent)
    }

    /// Queues one page of receipts once all earlier ones have left. Returns whether to call again.
    pub fn queue_next_page(&mut self, services: &mut Services) -> bool {
        let Some((&agent, scan)) = self.scans.last_mut() else { return false };
        if !services.receipts.is_drained()
            || !services.pins.is_synchronized()
            || !services.context.io.budget.try_charge(JOB, Cost::of_rows(1))
        {
            return false;
        }
        // The next attach starts the scan again.
        if !services.is_attached(agent) {
            return self.scans.pop().is_some();
        }
        let range = (scan.start, Bound::Included(InboxKey::last_of(agent)));
        let limit = PAGE_ROW_COUNT.min(scan.remaining_row_count);
        let rows = services.store().scan(&FINISHED, range, limit);
        services.context.io.budget.charge(JOB, Cost::of_rows(rows.len()));
        let Some(&(last_key, _)) = rows.last() else {
            self.unfinished_agents.swap_remove(&agent);
            return self.scans.pop().is_some();
        };
        scan.start = Bound::Excluded(last_key);
        scan.remaining_row_count -= rows.len();
        for (key, finished) in rows {
            // The receipt of a failure would take further space in the session log.
            if finished.result.is_ok() && finished.expires_at > services.steady_time() {
                services.receipts.push(build_outcome_receipt(key, finished));
            }
        }
        true
    }
}
