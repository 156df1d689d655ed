//! Serves the registers that say which replica of a node is active, and ends the links of earlier terms.
//!
//! The primary decides each request against its own log, and answers once a later batch is confirmed. So a
//! deposed primary answers nothing, and an answer never shows a change that a view change can lose.
//! docs/protocol/register.md gives the rules.

mod probes;
mod requests;

use std::collections::VecDeque;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::register::{Register, RegisterId, ReplicaProcess, ReplicaProof};
use zoweave_protocol::wire::{LinkError, RegisterFrame};
use zoweave_protocol::{Digest, HubId, Instant, InvitationId, codec};
use zoweave_runtime::{LinkId, Timers};

use self::probes::ProbeState;
use self::requests::{HeldReply, Request};
use crate::event::BatchIndex;
use crate::sessions::Sessions;
use crate::views::Views;
use crate::{Context, Event};

/// A signature check or a batch costs about as much as this many reads.
const READS_PER_FRAME: usize = 100;

/// The home hub of the group, and the register.
type RegisterKey = (HubId, RegisterId);

#[derive(Default)]
pub struct Registers {
    links: HashMap<LinkId, ReplicaLink>,
    links_by_register: HashMap<RegisterKey, Vec<LinkId>>,
    /// The registers whose requests may have become decidable.
    due_registers: HashSet<RegisterKey>,
    /// By home hub, in the order of their batches.
    held_replies: HashMap<HubId, VecDeque<(BatchIndex, HeldReply)>>,
    /// By requesting link, when its probes count as unanswered.
    probe_deadlines: Timers<LinkId>,
    probe_count: u64,
}

struct ReplicaLink {
    key: RegisterKey,
    process: ReplicaProcess,
    invitation: InvitationId,
    /// Set if the link carries the agents of an active replica, and no requests.
    term: Option<u64>,
    last_request_number: u64,
    /// The request that is not decided yet.
    request: Option<Request>,
    probes: ProbeState,
}

impl Registers {
    pub(crate) fn handle_frame(
        &mut self,
        context: &mut Context,
        views: &Views,
        sessions: &Sessions,
        link: LinkId,
        frame: RegisterFrame,
    ) {
        let is_client = self.links.get(&link).is_some_and(|replica| replica.term.is_none());
        match frame {
            _ if !context.charge_reads(link, READS_PER_FRAME) => {}
            RegisterFrame::Identify(proof) if !self.links.contains_key(&link) => {
                self.add_link(context, views, sessions, link, &proof)
            }
            RegisterFrame::Request { number, change } if is_client => {
                self.handle_request(context, link, number, change)
            }
            RegisterFrame::ProbeReply { number, answer } if is_client => {
                self.handle_probe_reply(context, views, link, number, answer)
            }
            _ => context.reject_frame(link, "Register"),
        }
    }

    pub(crate) fn handle_event(&mut self, context: &mut Context, views: &Views, event: &Event) {
        match *event {
            Event::LinkClosed { link } => self.remove_link(link),
            Event::ViewChanged { home } if views.get_serving_view(home).is_some() => {
                for &key in self.links_by_register.keys().filter(|key| key.0 == home) {
                    self.due_registers.insert(key);
                    self.close_deposed_links(context, views, key);
                }
            }
            Event::PrimaryEnded { home } => {
                self.held_replies.swap_remove(&home);
                let links = self.links.values_mut().filter(|replica| replica.key.0 == home);
                links
                    .for_each(|replica| (replica.request, replica.last_request_number) = (None, 0));
            }
            Event::BatchConfirmed { home, batch } => self.send_held_replies(context, home, batch),
            _ => {}
        }
    }

    pub(crate) fn flush(&mut self, context: &mut Context, views: &mut Views) {
        while let Some(link) = self.probe_deadlines.pop_due(context.io.now.monotonic) {
            self.due_registers.insert(self.links[&link].key);
        }
        while let Some(key) = self.due_registers.pop() {
            if views.get_serving_view(key.0).is_some() {
                for link in self.list_links(key).map(|(link, _)| link).collect::<Vec<_>>() {
                    self.decide_request(context, views, link);
                }
            }
        }
    }

    pub(crate) fn next_timeout(&self) -> Option<Instant> {
        self.probe_deadlines.next()
    }

    fn add_link(
        &mut self,
        context: &mut Context,
        views: &Views,
        sessions: &Sessions,
        link: LinkId,
        proof: &ReplicaProof,
    ) {
        let Some((home, process_id)) = sessions.get_joined_process(link) else {
            return context.reject_frame(link, "Register");
        };
        let (Some(id), Some(invitation)) =
            (proof.verify(process_id), context.links.get_invitation_from(home, link))
        else {
            let cause = "its signatures are not for the process that joined on this link";
            return context
                .reject_link(link, LinkError::from_invalid_value("replica proof", cause));
        };
        let key = (home, id);
        let replica = ReplicaLink {
            key,
            process: ReplicaProcess { key: proof.replica_key, process_id },
            invitation,
            term: proof.term,
            last_request_number: 0,
            request: None,
            probes: ProbeState::default(),
        };
        self.links.insert(link, replica);
        let links = self.links_by_register.entry(key).or_default();
        links.push(link);
        // Several loops run over the links of one register.
        if !context.charge_reads(link, links.len() / 8) {
            return;
        }
        match proof.term {
            Some(_) if views.get_serving_view(home).is_none() => {}
            Some(_) => self.close_deposed_links(context, views, key),
            None => self.start_clone_check(context, link),
        }
    }

    fn remove_link(&mut self, link: LinkId) {
        let Some(ReplicaLink { key, .. }) = self.links.swap_remove(&link) else { return };
        self.probe_deadlines.cancel(&link);
        self.due_registers.insert(key);
        let links = &mut self.links_by_register[&key];
        links.retain(|other| *other != link);
        if links.is_empty() {
            self.links_by_register.swap_remove(&key);
        }
    }

    fn list_links(&self, key: RegisterKey) -> impl Iterator<Item = (LinkId, &ReplicaLink)> {
        let links = self.links_by_register.get(&key).into_iter().flatten();
        links.map(|link| (*link, &self.links[link]))
    }

    /// Lists the links that carry the replicas' requests and probes.
    fn list_clients(&self, key: RegisterKey) -> impl Iterator<Item = (LinkId, &ReplicaLink)> {
        self.list_links(key).filter(|(_, replica)| replica.term.is_none())
    }

    /// Detaches the agents of earlier terms, so that the next term's logins find no clone. If a view change
    /// loses the term that this hub has read, that has cost the active replica only its links.
    ///
    /// A group without the register, or with a sealed one, has some of the node's agents, or was restored. It relies on the proofs.
    fn close_deposed_links(&self, context: &mut Context, views: &Views, key: RegisterKey) {
        let claimed_terms = self.list_links(key).filter_map(|(_, replica)| replica.term);
        let stored = read_register(context, views, key);
        let stored_term =
            stored.filter(|stored| stored.next_hub.is_none()).map(|stored| stored.term);
        let Some(current_term) = stored_term.or(claimed_terms.max()) else { return };
        for (link, replica) in self.list_links(key) {
            if let Some(term) = replica.term.filter(|term| *term < current_term) {
                context.reject_link(link, LinkError::TermEnded { term, current_term });
            }
        }
    }
}

fn derive_record_key(id: RegisterId) -> Digest {
    Digest::hash_bytes(&codec::encode(&("register", id)))
}

/// Includes a change that is not confirmed yet.
fn read_register(context: &Context, views: &Views, (home, id): RegisterKey) -> Option<Register> {
    codec::decode(&views.read_record(&context.io.store, home, derive_record_key(id))?.value).ok()
}
