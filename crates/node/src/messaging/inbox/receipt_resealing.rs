//! Repeats a rotated agent's receipts of deliveries under its new key.
//!
//! A sender that was offline rejects the earlier ones, and can ask for new ones only while this node
//! runs. The node does not know which receipts have arrived, so it repeats those of unexpired messages.

use std::collections::VecDeque;
use std::ops::Bound;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::{AgentId, Instant, MessageId};
use zoweave_runtime::scheduling::{Cost, Job};

use super::receipts::build_outcome_receipt;
use super::tables::{FINISHED, InboxKey};
use crate::identity::keys::ResealingState;
use crate::messaging::services::Services;
use crate::messaging::transport::Receipt;

const JOB: Job = Job("receipt resealing");
const PAGE_ROW_COUNT: usize = 64;
/// Bounds a rotation's traffic, and the space that its receipts take in mailboxes.
const MAX_ROW_COUNT: usize = 4096;

#[derive(Default)]
pub struct ReceiptResealing {
    /// The rotated agents whose receipts have not all been transmitted.
    unfinished_agents: HashSet<AgentId>,
    scans: HashMap<AgentId, Scan>,
    last_page_time: Option<Instant>,
}

struct Scan {
    /// Served round-robin, so that one sender's records do not use up [`MAX_ROW_COUNT`].
    ranges: VecDeque<(Bound<InboxKey>, InboxKey)>,
    remaining_row_count: usize,
}

impl ReceiptResealing {
    pub fn remove_agent(&mut self, agent: AgentId) {
        self.unfinished_agents.swap_remove(&agent);
        self.scans.swap_remove(&agent);
    }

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
            let range = (Bound::Included(InboxKey::first_of(agent)), InboxKey::last_of(agent));
            let ranges = VecDeque::from([range]);
            self.scans.insert(agent, Scan { ranges, remaining_row_count: MAX_ROW_COUNT });
        }
    }

    pub fn is_unfinished(&self, agent: AgentId) -> bool {
        self.unfinished_agents.contains(&agent)
    }

    /// Scans run one at a time, so any agent's page is progress for an unfinished `agent`.
    pub fn get_progress_time(&self, agent: AgentId) -> Option<Instant> {
        self.last_page_time.filter(|_| self.is_unfinished(agent))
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
        let limit = PAGE_ROW_COUNT.min(scan.remaining_row_count);
        let Some((start, end)) = scan.ranges.pop_front().filter(|_| limit > 0) else {
            self.unfinished_agents.swap_remove(&agent);
            return self.scans.pop().is_some();
        };
        let rows = services.store().scan(&FINISHED, (start, Bound::Included(end)), limit);
        services.context.io.budget.charge(JOB, Cost::of_rows(rows.len()));
        if let Some(&(last_key, _)) = rows.get(limit - 1) {
            let sender_end = last_key.with_id(MessageId::MAX);
            if sender_end < end {
                scan.ranges.push_front((Bound::Excluded(sender_end), end));
            }
            if last_key < sender_end {
                scan.ranges.push_back((Bound::Excluded(last_key), sender_end));
            }
        }
        scan.remaining_row_count -= rows.len();
        self.last_page_time = Some(services.now().monotonic);
        for (key, finished) in rows {
            // The receipt of a failure would take further space in the session log.
            if finished.result.is_ok() && finished.expires_at > services.steady_time() {
                let receipt = build_outcome_receipt(key, finished);
                services.receipts.push(Receipt { is_resealed: true, ..receipt });
            }
        }
        true
    }
}
