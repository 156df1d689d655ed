//! Deletes what messaging keeps for a removed sub-agent. Its records, outcomes, tasks and files
//! expire as usual, and no list shows them meanwhile.

use zoweave_protocol::AgentId;

use super::services::Services;
use super::{Messaging, Pipeline};

impl Messaging {
    pub(crate) fn has_outgoing_messages(&self, agent: AgentId) -> bool {
        self.pipeline.outbox.has_messages_from(agent)
    }

    pub(crate) fn has_unfinished_messages(&self, agent: AgentId) -> bool {
        self.has_outgoing_messages(agent) || self.pipeline.inbox.has_messages_for(agent)
    }
}

impl Pipeline {
    pub(super) fn remove_agent(&mut self, services: &mut Services, agent: AgentId) {
        services.receipts.resume_agent(agent);
        self.outbox.remove_agent(services.store_mut(), agent);
        self.inbox.remove_agent(services, agent);
    }
}
