//! Serves consumers: claims messages for their polls, offers them, and applies their settlements.

mod claim_ahead;
mod claims;
mod consumers;
mod lease_clock;
mod offers;
mod poll;
mod settle;
mod task_claims;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{AgentId, StateVersion};

use self::claim_ahead::ConfirmationTimer;
pub(super) use self::consumers::Consumers;
pub(super) use self::offers::{build_received_message, withdraw_response};
pub(super) use self::poll::cancel_poll;
use self::settle::Settlements;
use super::backlog::Backlog;
use super::logged_claims::report_claim;
use super::mailbox_barriers::MailboxBarriers;
use crate::messaging::services::Services;

#[derive(Default)]
pub(super) struct Dispatcher {
    pub settlements: Settlements,
    pub barriers: MailboxBarriers,
    confirmation_timer: ConfirmationTimer,
    /// For each agent that had claims at its latest attach, the version that reports them again.
    reported_claim_versions: HashMap<AgentId, StateVersion>,
}

impl Dispatcher {
    pub fn handle_attach(
        &mut self,
        backlog: &mut Backlog,
        services: &mut Services,
        agent: AgentId,
    ) {
        self.barriers.reset_barriers(agent, services.now().monotonic);
        // A report of an earlier epoch may have been lost, although a later version is confirmed.
        for key in backlog.consumers.list_claims(agent) {
            if let Some(message) = backlog.get_unfinished(services.store(), key) {
                let version = match mutation::is_removed(Rule::StoredClaimIsReportedAgain) {
                    true => services.identity.request_confirmation(services.context, agent),
                    false => report_claim(backlog, services, key, &message),
                };
                self.reported_claim_versions.insert(agent, version);
            }
        }
        if backlog.accounts.has_recipient(agent) {
            backlog.consumers.notify_subscribers(agent, |_| true);
        }
        self.handle_confirmation(backlog, services, agent);
    }

    pub fn remove_agent(&mut self, agent: AgentId) {
        self.barriers.remove_agent(agent);
        self.reported_claim_versions.swap_remove(&agent);
    }

    /// Undoes the claims that no consumer has seen, so that they pass the checks again later.
    pub fn handle_detach(
        &mut self,
        backlog: &mut Backlog,
        services: &mut Services,
        agent: AgentId,
    ) {
        self.confirmation_timer.discard_sample(agent);
        for consumer in backlog.consumers.list_subscribers(agent) {
            backlog.release_unseen_claims(services, &consumer, Some(agent));
        }
    }

    pub fn handle_confirmation(
        &mut self,
        backlog: &mut Backlog,
        services: &mut Services,
        agent: AgentId,
    ) {
        if let Some(version) =
            services.identity.get_agent(agent).map(|agent| agent.confirmed_version())
        {
            self.confirmation_timer.record_confirmation(agent, version, services.now().monotonic);
            services.receipts.handle_confirmation(agent, version);
        }
        backlog.consumers.schedule_subscribers(agent);
        self.settlements.advance_settlements(backlog, services, agent);
    }
}
