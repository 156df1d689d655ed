//! Tells a node which of its detached agents have mail, so that those attach first. The others
//! [can take long](super::idle_logins).

use std::collections::BTreeSet;

use zoweave_protocol::collections::{Cache, HashMap, HashSet};
use zoweave_protocol::{AgentId, Attachment, HubId, ProcessId};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::{Cost, Job};

use super::Sessions;
use super::epochs::SessionState;
use crate::Context;
use crate::witness::Witness;

/// A recovering hub queues mail for any identifier. This many agents take about 4 MiB.
const MAX_PROVISIONAL_AGENT_COUNT: usize = 65_536;

/// An entry matters until the successor has attached all agents, and takes about 100 bytes.
const SUCCESSOR_CAPACITY: usize = 16_384;
/// A node can restart again before it has attached all agents.
const MAX_RESTART_COUNT: usize = 8;
const ANNOUNCING: Job = Job("mail announcements");

pub(super) struct WaitingMail {
    /// The links of each node process, by group. The latest gets its announcements.
    links: HashMap<(HubId, ProcessId), BTreeSet<LinkId>>,
    /// The agents with mail, by the process that has yet to join or to be succeeded.
    agents: HashMap<(HubId, ProcessId), HashSet<AgentId>>,
    /// The keys of `agents` for which there may be a link now.
    released_processes: HashSet<(HubId, ProcessId)>,
    /// For a process without a link, the one that has last attached one of its agents.
    successors: Cache<(HubId, ProcessId), ProcessId>,
    /// For each agent with mail on which the hub has not caught up, the process that was told.
    pub provisional_processes: HashMap<AgentId, Option<ProcessId>>,
}

impl Default for WaitingMail {
    fn default() -> Self {
        let (links, agents, released_processes, provisional_processes) = Default::default();
        let successors = Cache::new(SUCCESSOR_CAPACITY);
        Self { links, agents, released_processes, successors, provisional_processes }
    }
}

impl WaitingMail {
    pub fn add_link(&mut self, home: HubId, process_id: ProcessId, link: LinkId) {
        self.links.entry((home, process_id)).or_default().insert(link);
        self.released_processes.insert((home, process_id));
    }

    /// Call this when `successor` attaches an agent of `process_id`, under the same invitation.
    pub fn record_successor(&mut self, home: HubId, process_id: ProcessId, successor: ProcessId) {
        let process = (home, process_id);
        if !self.links.contains_key(&process) && self.successors.get(&process) != Some(&successor) {
            self.successors.insert(process, successor);
            self.released_processes.insert(process);
        }
    }

    /// Returns the process that now has the agents of `process_id`, as far as the hub knows.
    fn find_successor(&mut self, home: HubId, mut process_id: ProcessId) -> ProcessId {
        for _ in 0..MAX_RESTART_COUNT {
            match self.successors.get(&(home, process_id)) {
                Some(&successor) if !self.links.contains_key(&(home, process_id)) => {
                    process_id = successor
                }
                _ => break,
            }
        }
        process_id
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
        // The node of an agent that awaits a notice asks the home hub for it.
        let needs_login = (self.get_session(agent))
            .is_none_or(|session| session.state == SessionState::AwaitingNotice);
        let Some(attachment) = attachment.filter(|_| needs_login) else {
            return;
        };
        self.route_announcement(home, attachment.process_id, agent);
    }

    pub(super) fn send_released_announcements(&mut self, context: &mut Context) {
        while let Some(&process @ (home, process_id)) = self.waiting_mail.released_processes.last()
            && context.io.budget.try_charge(ANNOUNCING, Cost::of_rows(1))
        {
            let mail = &mut self.waiting_mail;
            let is_own = mail.find_successor(home, process_id) == process_id;
            let agents = (mail.agents.get_mut(&process))
                .filter(|_| !is_own || mail.links.contains_key(&process));
            match agents.and_then(|agents| agents.last().copied()) {
                Some(agent) => {
                    mail.remove_agent(home, process_id, agent);
                    self.route_announcement(home, process_id, agent);
                }
                None => _ = mail.released_processes.pop(),
            }
        }
    }

    fn route_announcement(&mut self, home: HubId, process_id: ProcessId, agent: AgentId) {
        let process_id = self.waiting_mail.find_successor(home, process_id);
        match self.waiting_mail.get_link(home, process_id) {
            Some(link) => self.outgoing.waiting_mail.push(link, agent),
            None => {
                _ = self.waiting_mail.agents.entry((home, process_id)).or_default().insert(agent)
            }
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
