//! Which node process is attached to each agent's mailbox.

use zoweave_protocol::AgentId;
use zoweave_runtime::LinkId;

#[derive(Default)]
pub struct Sessions {}

impl Sessions {
    /// Returns the link on which `agent` may send and receive envelopes.
    pub fn get_attached_link(&self, _agent: AgentId) -> Option<LinkId> {
        todo!()
    }
}
