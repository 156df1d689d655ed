//! Tells the nodes that outlived the group's previous primary which of their agents have mail, so
//! that those log in first. The others [can take minutes](super::idle_logins).

use std::collections::BTreeSet;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::{AgentId, Attachment, HubId, ProcessId};
use zoweave_runtime::LinkId;

use super::Sessions;
use crate::Context;
use crate::witness::Witness;

/// A recovering hub queues mail for any identifier. This many agents take about 4 MiB.
const MAX_PROVISIONAL_AGENT_COUNT: usize = 65_536;

#[derive(Default)]
pub(super) struct WaitingMail {
    /// The links of each node process, by group. The latest gets its announcements.
    links: HashMap<(HubId, ProcessId), BTreeSet<LinkId>>,
    /// The agents with mail, by the process that has yet to join.
    agents: HashMap<(HubId, ProcessId), HashSet<AgentId>>,
    /// For each agent with mail on which the hub has not caught up, the process that was told.
    pub provisional_processes: HashMap<AgentId, Option<ProcessId>>,
}

impl WaitingMail {
    /// Returns the agents to announce on `link`.
    pub fn add_link(
        &mut self,
        home: HubId,
        process_id: ProcessId,
        link: LinkId,
    ) -> HashSet<AgentId> {
        self.links.entry((home, process_id)).or_default().insert(link);
        self.agents.swap_remove(&(home, process_id)).unwrap_or_default()
    }

    /// Call this when `agent` attaches, with the process of its previous attachment.
    pub fn remove_agent(&mut self, home: HubId, process_id: ProcessId, agent: AgentId) {
        if let Some(agents) = self.agents.get_mut(&(home, process_id))
            && agents.swap_remove(&agent)
            && agents.is_empty()
        {
            self.agents.swap_remove(&(home, process_id));
        }
    }

    pub fn get_link(&self, home: HubId, process_id: ProcessId) -> Option<LinkId> {
        self.links.get(&(home, process_id))?.last().copied()
    }

    pub fn remove_link(&mut self, home: HubId, process_id: ProcessId, link: LinkId) {
        let links = &mut self.links[&(home, process_id)];
        links.remove(&link);
        if links.is_empty() {
            self.links.swap_remove(&(home, process_id));
        }
    }
}

impl Sessions {
    /// The catch-up may show that another process was attached than the restored record names.
    pub(super) fn repeat_announcement(
        &mut self,
        context: &Context,
        witness: &mut Witness,
        home: HubId,
        agent: AgentId,
    ) {
        if let Some(process_id) = self.waiting_mail.provisional_processes.swap_remove(&agent)
            && process_id
                != get_attachment(context, witness, home, agent).map(|last| last.process_id)
        {
            self.announce_mail(context, witness, home, agent);
        }
    }

    pub(super) fn announce_mail(
        &mut self,
        context: &Context,
        witness: &mut Witness,
        home: HubId,
        agent: AgentId,
    ) {
        let attachment = get_attachment(context, witness, home, agent);
        let processes = &mut self.waiting_mail.provisional_processes;
        if !witness.poll_agent_current(home, agent) && processes.len() < MAX_PROVISIONAL_AGENT_COUNT
        {
            processes.insert(agent, attachment.map(|attachment| attachment.process_id));
        }
        let Some(attachment) = attachment.filter(|_| !self.sessions.contains_key(&agent)) else {
            return;
        };
        let process = (home, attachment.process_id);
        if let Some(link) = self.waiting_mail.get_link(home, attachment.process_id) {
            self.outgoing.waiting_mail.push(link, agent);
        } else {
            self.waiting_mail.agents.entry(process).or_default().insert(agent);
        }
    }
}

fn get_attachment(
    context: &Context,
    witness: &Witness,
    home: HubId,
    agent: AgentId,
) -> Option<Attachment> {
    witness.get_hosted_agent(context, home, agent)?.attachment()
}
