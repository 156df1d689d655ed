//! Tells a node which of its detached agents have mail, so that those attach first. The others
//! [can take long](super::idle_logins).

use std::collections::BTreeSet;

use zoweave_protocol::collections::{Cache, HashMap, HashSet};
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::session::KeyProof;
use zoweave_protocol::{AgentId, Attachment, HubId, ProcessId};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::{Cost, Job};

use super::Sessions;
use super::epochs::SessionState;
use super::nodes::NodeLink;
use crate::Context;
use crate::witness::Witness;

/// A recovering hub queues mail for any identifier. This many agents take about 4 MiB.
const MAX_PROVISIONAL_AGENT_COUNT: usize = 65_536;

/// An entry matters until the successor has attached all agents, and takes about 100 bytes.
const SUCCESSOR_CAPACITY: usize = 16_384;
/// A node can restart again before it has attached all agents.
const MAX_RESTART_COUNT: usize = 8;
const ANNOUNCING: Job = Job("mail announcements");

/// A node process in one group.
type Process = (HubId, ProcessId);

pub(super) struct WaitingMail {
    /// The links of each node process. The latest gets its announcements.
    links: HashMap<Process, BTreeSet<LinkId>>,
    /// The agents with mail, by the process in their attachment. An announcement can be lost with its
    /// link or its process, so only an attach removes an agent.
    agents: HashMap<Process, HashSet<AgentId>>,
    /// For a key of `agents` whose link may have changed, how many leading agents to announce again.
    due_counts: HashMap<Process, usize>,
    /// For a process without a link, the one that has last proved to own one of its agents.
    successors: Cache<Process, ProcessId>,
    /// By predecessor and possible successor, the link and the agent of an unanswered request for that proof.
    proof_requests: Cache<(Process, ProcessId), (LinkId, AgentId)>,
    /// For a process, the others whose announcements were routed to it.
    predecessors: Cache<Process, BTreeSet<ProcessId>>,
    /// For each agent with mail on which the hub has not caught up, the process that was told.
    pub provisional_processes: HashMap<AgentId, Option<ProcessId>>,
}

impl Default for WaitingMail {
    fn default() -> Self {
        Self {
            links: HashMap::default(),
            agents: HashMap::default(),
            due_counts: HashMap::default(),
            successors: Cache::new(SUCCESSOR_CAPACITY),
            proof_requests: Cache::new(SUCCESSOR_CAPACITY),
            predecessors: Cache::new(SUCCESSOR_CAPACITY),
            provisional_processes: HashMap::default(),
        }
    }
}

impl WaitingMail {
    pub fn add_link(&mut self, home: HubId, process_id: ProcessId, link: LinkId) {
        self.links.entry((home, process_id)).or_default().insert(link);
        // A process that attached an agent meanwhile was a clone.
        self.successors.remove(&(home, process_id));
        self.repeat_announcements(home, process_id);
    }

    fn is_new_successor(&mut self, process: Process, successor: ProcessId) -> bool {
        !self.links.contains_key(&process) && self.successors.get(&process) != Some(&successor)
    }

    fn repeat_announcements(&mut self, home: HubId, process_id: ProcessId) {
        let predecessors = self.predecessors.remove(&(home, process_id)).unwrap_or_default();
        for process in predecessors.into_iter().chain([process_id]).map(|id| (home, id)) {
            if let Some(agents) = self.agents.get(&process) {
                self.due_counts.insert(process, agents.len());
            }
        }
    }

    /// Returns the link that gets the announcements for the agents of `process_id`.
    fn select_link(&mut self, home: HubId, process_id: ProcessId) -> Option<LinkId> {
        let successor = self.find_successor(home, process_id);
        if successor != process_id {
            let mut predecessors = self.predecessors.remove(&(home, successor)).unwrap_or_default();
            predecessors.insert(process_id);
            self.predecessors.insert((home, successor), predecessors);
        }
        self.get_link(home, successor)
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

    pub fn add_agent(&mut self, home: HubId, process_id: ProcessId, agent: AgentId) {
        self.agents.entry((home, process_id)).or_default().insert(agent);
    }

    /// Returns whether `agent` had mail under `process_id`.
    pub fn remove_agent(&mut self, home: HubId, process_id: ProcessId, agent: AgentId) -> bool {
        let Some(agents) = self.agents.get_mut(&(home, process_id)) else { return false };
        let had_mail = agents.swap_remove(&agent);
        if agents.is_empty() {
            self.agents.swap_remove(&(home, process_id));
        }
        had_mail
    }

    /// Takes the next due agent of `process`, which must be in `due_counts`. A removal moves the last
    /// agent, so the descending index skips none.
    fn pop_due_agent(&mut self, process: Process) -> Option<AgentId> {
        let (agents, count) = (self.agents.get(&process)?, &mut self.due_counts[&process]);
        *count = agents.len().min(*count).checked_sub(1)?;
        Some(agents[*count])
    }

    pub fn get_link(&self, home: HubId, process_id: ProcessId) -> Option<LinkId> {
        self.links.get(&(home, process_id))?.last().copied()
    }

    pub fn remove_link(&mut self, home: HubId, process_id: ProcessId, link: LinkId) {
        let links = &mut self.links[&(home, process_id)];
        links.remove(&link);
        match links.last() {
            None => _ = self.links.swap_remove(&(home, process_id)),
            Some(&latest) if latest < link => self.repeat_announcements(home, process_id),
            Some(_) => {}
        }
    }
}

impl Sessions {
    /// Call this when the process on `link` attaches an agent of `predecessor`, under the same invitation.
    /// It may be a thief of that one signing key, which must not learn of the other agents' mail.
    pub(super) fn request_successor_proof(
        &mut self,
        context: &mut Context,
        link: LinkId,
        predecessor: ProcessId,
        agent: AgentId,
    ) {
        let Some(&NodeLink { home, process_id, .. }) = self.nodes.get(&link) else { return };
        let (mail, key) = (&mut self.waiting_mail, ((home, predecessor), process_id));
        if mail.is_new_successor((home, predecessor), process_id)
            && mail.proof_requests.get(&key).is_none_or(|(link, _)| !self.nodes.contains_key(link))
        {
            mail.proof_requests.insert(key, (link, agent));
            context.io.send(link, SessionFrame::RequestSuccessorProof { predecessor, agent });
        }
    }

    pub(super) fn handle_successor_proof(
        &mut self,
        context: &Context,
        witness: &Witness,
        link: LinkId,
        predecessor: ProcessId,
        proof: &KeyProof,
    ) {
        let NodeLink { home, process_id, .. } = self.nodes[&link];
        let mail = &mut self.waiting_mail;
        if let Some((_, agent)) = mail.proof_requests.remove(&((home, predecessor), process_id))
            && let Some(entry) = witness.get_hosted_agent(context, home, agent)
            && entry.key_state.is_next_rotation_key(proof.signing_key)
            && proof.verify(
                KeyProof::derive_successor_binding(process_id),
                agent,
                entry.key_state.tip,
            )
            && mail.is_new_successor((home, predecessor), process_id)
        {
            mail.successors.insert((home, predecessor), process_id);
            mail.repeat_announcements(home, predecessor);
        }
    }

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
        self.waiting_mail.add_agent(home, attachment.process_id, agent);
        if let Some(link) = self.waiting_mail.select_link(home, attachment.process_id) {
            self.outgoing.waiting_mail.push(link, agent);
        }
    }

    pub(super) fn send_due_announcements(&mut self, context: &mut Context) {
        let mail = &mut self.waiting_mail;
        while let Some((&process @ (home, process_id), _)) = mail.due_counts.last()
            && context.io.budget.try_charge(ANNOUNCING, Cost::of_rows(1))
        {
            match mail.select_link(home, process_id).zip(mail.pop_due_agent(process)) {
                Some((link, agent)) => self.outgoing.waiting_mail.push(link, agent),
                None => _ = mail.due_counts.pop(),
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
