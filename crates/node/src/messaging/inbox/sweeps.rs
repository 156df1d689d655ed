//! After a retirement or an access rule, finishes the messages that no consumer reaches, over several steps.

use std::collections::BTreeMap;
use std::ops::Bound;

use zoweave_protocol::AgentId;
use zoweave_runtime::scheduling::{Cost, Job};

use super::backlog::Backlog;
use super::tables::{InboxKey, UNFINISHED};
use crate::messaging::services::Services;

const SWEEP_PAGE_ROW_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct Sweeps {
    /// Where each agent's sweep continues.
    cursors: BTreeMap<AgentId, Bound<InboxKey>>,
}

impl Sweeps {
    pub fn start_sweep(&mut self, agent: AgentId) {
        self.cursors.insert(agent, Bound::Included(InboxKey::first_of(agent)));
    }

    /// `None` stands for all agents or all senders.
    pub fn handle_access_change(
        &mut self,
        backlog: &mut Backlog,
        services: &mut Services,
        agent: Option<AgentId>,
        sender: Option<AgentId>,
    ) {
        if sender.is_none_or(|sender| backlog.accounts.has_sender(sender)) {
            for name in backlog.consumers.list_names() {
                backlog.release_unseen_claims(services, &name, agent);
            }
            // A withheld claim may pass the check now.
            backlog.consumers.schedule_all();
            match agent {
                Some(agent) => self.start_sweep(agent),
                None => backlog.accounts.iter_recipients().for_each(|id| self.start_sweep(id)),
            }
        }
    }

    pub fn continue_sweeps(&mut self, backlog: &mut Backlog, services: &mut Services) {
        const JOB: Job = Job("inbox sweep");
        while let Some((&agent, &start)) = self.cursors.first_key_value()
            && services.context.io.budget.try_charge(JOB, Cost::of_rows(SWEEP_PAGE_ROW_COUNT))
        {
            let range = (start, Bound::Included(InboxKey::last_of(agent)));
            let rows = services.store().scan(&UNFINISHED, range, SWEEP_PAGE_ROW_COUNT);
            for &(key, _) in &rows {
                self.cursors.insert(agent, Bound::Excluded(key));
                // The row is read again, since finishing a neighbor changes it.
                if let Some(message) = backlog.get_unfinished(services.store(), key)
                    && !message.is_claimed()
                    && let Some(reason) = backlog.find_failure_reason(services, key, &message)
                {
                    backlog.fail_message(services, key, message, reason);
                    services.context.io.budget.charge(JOB, Cost::of_rows(8));
                }
            }
            if rows.len() < SWEEP_PAGE_ROW_COUNT {
                self.cursors.remove(&agent);
                backlog.finish_abandonment(services.store_mut(), agent);
            }
        }
    }
}
