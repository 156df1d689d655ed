//! Tells the nodes that outlived this hub's previous process which of their agents have mail, so
//! that those log in first. It is only a hint: every agent logs in soon without one.

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::{AgentId, ProcessId};
use zoweave_runtime::LinkId;

use super::Sessions;
use crate::Context;
use crate::witness::Witness;

#[derive(Default)]
pub(super) struct WaitingMail {
    /// The latest link of each node process.
    links: HashMap<ProcessId, LinkId>,
    /// The agents with mail, by the process that has yet to join.
    agents: HashMap<ProcessId, HashSet<AgentId>>,
}

impl WaitingMail {
    /// Returns the agents to announce on `link`.
    pub fn add_link(&mut self, process_id: ProcessId, link: LinkId) -> HashSet<AgentId> {
        self.links.insert(process_id, link);
        self.agents.swap_remove(&process_id).unwrap_or_default()
    }

    pub fn remove_link(&mut self, process_id: ProcessId, link: LinkId) {
        if self.links.get(&process_id) == Some(&link) {
            self.links.swap_remove(&process_id);
        }
    }
}

impl Sessions {
    pub(super) fn announce_mail(&mut self, context: &Context, witness: &Witness, agent: AgentId) {
        let entry = witness.get_hosted_agent(context, agent);
        let Some(attachment) = entry.and_then(|entry| entry.record.attachment) else { return };
        if witness.start_number() == Some(attachment.epoch.start_number) {
            return;
        }
        if let Some(&link) = self.waiting_mail.links.get(&attachment.process_id) {
            self.outgoing.waiting_mail.push(link, agent);
        } else {
            self.waiting_mail.agents.entry(attachment.process_id).or_default().insert(agent);
        }
    }
}
