//! Tells the nodes that outlived this hub's previous process which of their agents have mail, so
//! that those log in first. It is only a hint: every agent logs in soon without one.

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::{AgentId, Attachment, ProcessId};
use zoweave_runtime::LinkId;

use super::Sessions;
use crate::Context;
use crate::witness::Witness;

/// A recovering hub queues mail for any identifier. This many agents take about 4 MiB.
const MAX_PROVISIONAL_AGENT_COUNT: usize = 65_536;

#[derive(Default)]
pub(super) struct WaitingMail {
    /// The latest link of each node process.
    links: HashMap<ProcessId, LinkId>,
    /// The agents with mail, by the process that has yet to join.
    agents: HashMap<ProcessId, HashSet<AgentId>>,
    /// For each agent with mail on which the hub has not caught up, the process that was told.
    pub provisional_processes: HashMap<AgentId, Option<ProcessId>>,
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
    /// The catch-up may show that another process was attached than the restored record names.
    pub(super) fn repeat_announcement(
        &mut self,
        context: &Context,
        witness: &mut Witness,
        agent: AgentId,
    ) {
        if let Some(process_id) = self.waiting_mail.provisional_processes.swap_remove(&agent)
            && process_id != get_attachment(context, witness, agent).map(|last| last.process_id)
        {
            self.announce_mail(context, witness, agent);
        }
    }

    pub(super) fn announce_mail(
        &mut self,
        context: &Context,
        witness: &mut Witness,
        agent: AgentId,
    ) {
        let attachment = get_attachment(context, witness, agent);
        let processes = &mut self.waiting_mail.provisional_processes;
        if !witness.poll_agent_current(context.hub_id, agent)
            && processes.len() < MAX_PROVISIONAL_AGENT_COUNT
        {
            processes.insert(agent, attachment.map(|attachment| attachment.process_id));
        }
        let Some(attachment) = attachment else { return };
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

fn get_attachment(context: &Context, witness: &Witness, agent: AgentId) -> Option<Attachment> {
    witness.get_hosted_agent(context, context.hub_id, agent)?.attachment()
}
