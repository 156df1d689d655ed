//! A replica's client for its node's register. docs/protocol/register.md gives the rules.
//!
//! It has its own link to every member of the group, so a failover needs no handshake and the next
//! primary can probe it at once. It never uses the store, and none of its frames waits for a commit.

mod member_link;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::register::{
    ProbeAnswer, Register, RegisterChange, RegisterRefusal, ReplicaKeys, ReplicaProcess,
    ReplicaProof,
};
use zoweave_protocol::wire::session::ProcessKey;
use zoweave_protocol::wire::{Capabilities, EarlyFrame, RegisterFrame, SessionFrame, TunnelFrame};
use zoweave_protocol::{Digest, Federation, Frame, HubId, Instant, Invitation, Ticket};
use zoweave_runtime::dialer::Destination;
use zoweave_runtime::machine::Input;
use zoweave_runtime::{Io, LinkId, Store};

use self::member_link::MemberLink;

/// A primary that is replaced and returns between two announcements has dropped the request.
const RESEND_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Clone)]
pub struct RegisterConfig {
    pub keys: ReplicaKeys,
    /// Its hub's group stores the register.
    pub invitation: Invitation,
    pub federation: Federation,
    /// Addresses to dial instead of the federation file's, by hub name.
    pub peer_addresses: BTreeMap<String, String>,
    pub capabilities: Capabilities,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RegisterEvent {
    /// [`RegisterClient::register`] has a later revision, by this replica's change or another's.
    Changed(Register),
    /// The group has no register, or an earlier revision than this process knew. That follows the first
    /// read of a new register, and a group restore. [`RegisterClient::register`] is now the group's value.
    Missing,
    /// The latest request has ended. The `Changed` or `Missing` that it caused precedes this.
    Answered(Result<(), RegisterRefusal>),
    /// Another running process has this replica's key.
    CloneDetected,
}

/// The owner passes each input to [`Self::handle_input`], ends each step with [`Self::flush`], and takes
/// the results from [`Self::poll_event`]. The client reads the register by itself at its start, and
/// whenever it may have missed a change.
pub struct RegisterClient {
    config: RegisterConfig,
    /// Not that of the [`crate::Node`], which starts anew in each term.
    process_key: ProcessKey,
    tickets: Vec<Ticket>,
    members: HashMap<HubId, MemberLink>,
    register: Option<Register>,
    request: Option<Request>,
    request_count: u64,
    needs_read: bool,
    probe_answer: Option<ProbeAnswer>,
    events: VecDeque<RegisterEvent>,
    last_error: Option<String>,
}

struct Request {
    number: u64,
    change: Option<RegisterChange>,
    /// Whether the owner awaits [`RegisterEvent::Answered`].
    is_awaited: bool,
    /// The latest revision that preceded the request.
    known_revision: Option<u64>,
    resend_time: Instant,
}

impl RegisterClient {
    /// Draws a new process id, which no register names yet.
    pub fn new<R>(config: RegisterConfig, io: &mut Io<R>) -> Self {
        Self {
            config,
            process_key: ProcessKey::from_seed(io.generate_bytes()),
            tickets: Vec::new(),
            members: HashMap::default(),
            register: None,
            request: None,
            request_count: 0,
            needs_read: true,
            probe_answer: Some(ProbeAnswer::Running { member_id: None }),
            events: VecDeque::new(),
            last_error: None,
        }
    }

    /// The latest confirmed value that this process knows.
    pub fn register(&self) -> Option<&Register> {
        self.register.as_ref()
    }

    /// This process, as a register names it.
    pub fn process(&self) -> ReplicaProcess {
        let key = self.config.keys.replica_key.public_key();
        ReplicaProcess { key, process_id: self.process_key.compute_process_id() }
    }

    /// Its hub's group gets the requests.
    pub fn invitation(&self) -> &Invitation {
        &self.config.invitation
    }

    pub fn federation(&self) -> &Federation {
        &self.config.federation
    }

    /// Continues in another group, as the same process. It abandons the unanswered request.
    pub fn set_invitation<R>(&mut self, io: &mut Io<R>, invitation: Invitation) {
        self.members.drain(..).for_each(|(_, member)| member.close_links(io));
        self.tickets.clear();
        (self.config.invitation, self.request, self.needs_read) = (invitation, None, true);
    }

    /// Why a hub last refused a link, unless a request was answered since.
    pub fn last_error(&self) -> Option<&str> {
        self.last_error.as_deref()
    }

    /// Starts a read that reflects every change that was confirmed before this call. It replaces the
    /// unanswered request.
    pub fn read_register(&mut self) {
        self.start_request(None, true);
    }

    /// Repeats `change` across links and views until it is answered. It replaces the unanswered request,
    /// which the group may still apply until it has a later revision. So may a refused change of which
    /// another copy is under way. Only [`Self::register`] says who is active.
    pub fn compare_and_set(&mut self, change: RegisterChange) {
        self.start_request(Some(change), true);
    }

    /// Whether a call of [`Self::read_register`] or [`Self::compare_and_set`] is unanswered.
    pub fn has_request(&self) -> bool {
        self.request.as_ref().is_some_and(|request| request.is_awaited)
    }

    /// With `None`, as for a stalled disk, the replica answers no probe.
    pub fn set_probe_answer(&mut self, answer: Option<ProbeAnswer>) {
        self.probe_answer = answer;
    }

    /// Ignores a version that is not later than the present one.
    pub fn set_federation(&mut self, federation: &Federation) {
        if federation.version() > self.config.federation.version() {
            self.config.federation = federation.clone();
            self.members.values_mut().for_each(|member| member.has_requested_tickets = false);
        }
    }

    pub fn tickets(&self) -> &[Ticket] {
        &self.tickets
    }

    /// Keeps those for new members. Another replica's can be for an invitation that has been revoked.
    pub fn add_tickets(&mut self, tickets: Vec<Ticket>) {
        let &Invitation { hub, id, .. } = &self.config.invitation;
        for ticket in tickets {
            if (ticket.home, ticket.invitation) == (hub, id)
                && self.tickets.iter().all(|known| known.member != ticket.member)
            {
                self.tickets.push(ticket);
            }
        }
    }

    /// Takes the tickets in a node's `store`.
    pub fn load_tickets(&mut self, store: &Store) {
        self.add_tickets(crate::links::read_tickets(store, &self.config.invitation));
    }

    pub fn poll_event(&mut self) -> Option<RegisterEvent> {
        self.events.pop_front()
    }

    pub fn owns_link(&self, link: LinkId) -> bool {
        self.members.values().any(|member| member.owns(link))
    }

    /// Returns `input` unless it belongs to one of this client's links.
    pub fn handle_input<C, R>(&mut self, io: &mut Io<R>, input: Input<C>) -> Option<Input<C>> {
        let (Input::LinkOpened { link, .. }
        | Input::LinkClosed { link, .. }
        | Input::LinkStatus { link, .. }
        | Input::Frame { link, .. }) = input
        else {
            return Some(input);
        };
        let Some((&hub, member)) = self.members.iter_mut().find(|(_, member)| member.owns(link))
        else {
            return Some(input);
        };
        match input {
            Input::LinkOpened { binding, .. } => {
                let destination = self.config.build_destination(hub, &self.tickets);
                if member.adopt_link(io, &destination, link) {
                    self.send_join(io, hub, link, binding);
                }
            }
            Input::LinkClosed { is_refused, .. } => member.handle_link_closed(io, link, is_refused),
            _ if member.link != Some(link) => {}
            Input::LinkStatus { status, .. } => member.dialer.handle_status(io, status),
            Input::Frame { frame, .. } => self.handle_frame(io, hub, frame),
            _ => {}
        }
        None
    }

    /// Dials the members, and sends the request to each one that announces itself as the primary.
    pub fn flush<R>(&mut self, io: &mut Io<R>) {
        if self.needs_read && self.request.is_none() {
            self.start_request(None, false);
        }
        let (home, now) = (self.config.invitation.hub, io.now.monotonic);
        let cosigners = self.config.federation.list_successors(home);
        self.tickets.retain(|ticket| cosigners.contains(&ticket.member));
        let hubs = Vec::from_iter(self.tickets.iter().map(|ticket| ticket.member).chain([home]));
        for (_, member) in self.members.extract_if(.., |hub, _| !hubs.contains(hub)) {
            member.close_links(io);
        }
        let latest_view = self.members.values().filter_map(|member| member.view).max();
        let primary = latest_view.map_or(home, |view| view.primary);
        let is_resend_due = self.request.as_ref().is_some_and(|request| request.resend_time <= now);
        for &hub in &hubs {
            let member = self.members.entry(hub).or_default();
            let transit_hubs = self.tickets.iter().filter(|_| hub == primary);
            let destination = self.config.build_destination(hub, &self.tickets);
            member.dial(io, &destination, transit_hubs.map(|ticket| ticket.member));
            let Some(link) = member.link else { continue };
            if hub == home
                && self.tickets.len() < cosigners.len()
                && !std::mem::replace(&mut member.has_requested_tickets, true)
            {
                io.send_early(link, EarlyFrame::new(TunnelFrame::RequestTickets));
            }
            if let Some(Request { number, change, .. }) = &self.request
                && member.view.is_some_and(|view| view.primary == hub)
                && (member.sent_number.replace(*number) != Some(*number) || is_resend_due)
            {
                let change = change.clone().map(|change| {
                    let signature = change.sign(&self.config.keys.replica_key);
                    Box::new((change, signature))
                });
                io.send_early(link, RegisterFrame::Request { number: *number, change });
            }
        }
        if let Some(request) = self.request.as_mut().filter(|_| is_resend_due) {
            request.resend_time = now + RESEND_INTERVAL;
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let resend_time = self.request.as_ref().map(|request| request.resend_time);
        self.members.values().filter_map(MemberLink::next_timeout).chain(resend_time).min()
    }

    /// Closes all links, so that the hubs' probes do not wait for this client.
    pub fn close<R>(self, io: &mut Io<R>) {
        self.members.into_values().for_each(|member| member.close_links(io));
    }

    /// Only the home hub gets the invitation.
    fn send_join<R>(&self, io: &mut Io<R>, hub: HubId, link: LinkId, binding: Digest) {
        let &RegisterConfig { ref keys, ref invitation, capabilities, .. } = &self.config;
        let process = self.process_key.sign_binding(binding);
        let join = match self.tickets.iter().find(|ticket| ticket.member == hub).cloned() {
            _ if hub == invitation.hub => {
                SessionFrame::Join { invitation: invitation.clone(), process, capabilities }
            }
            Some(ticket) => SessionFrame::JoinWithTicket { ticket, process, capabilities },
            None => return,
        };
        io.send_early(link, EarlyFrame::new(join));
        let proof = ReplicaProof::new(keys, self.process().process_id, None);
        io.send_early(link, RegisterFrame::Identify(proof.into()));
    }

    fn start_request(&mut self, change: Option<RegisterChange>, is_awaited: bool) {
        (self.request_count, self.needs_read) = (self.request_count + 1, false);
        self.request = Some(Request {
            number: self.request_count,
            change,
            is_awaited,
            known_revision: self.register.as_ref().map(|register| register.revision),
            resend_time: Instant(0),
        });
    }

    fn handle_frame<R>(&mut self, io: &mut Io<R>, hub: HubId, frame: Frame) {
        let member = &mut self.members[&hub];
        match frame {
            Frame::Session(SessionFrame::Joined) => member.backoff.reset(),
            Frame::Session(SessionFrame::View(view)) => {
                (member.view, member.sent_number) = (Some(view), None);
                self.needs_read |= view.primary == hub;
            }
            Frame::Tunnel(TunnelFrame::Tickets(tickets)) if hub == self.config.invitation.hub => {
                self.add_tickets(tickets)
            }
            Frame::Error(error) => self.last_error = Some(error.format_truncated()),
            Frame::Register(RegisterFrame::Probe { number }) => {
                if let (Some(link), Some(answer)) = (member.link, self.probe_answer) {
                    io.send_early(link, RegisterFrame::ProbeReply { number, answer });
                }
            }
            // Only a member that claims to be the primary is heard.
            Frame::Register(_) if member.view.is_none_or(|view| view.primary != hub) => {}
            Frame::Register(RegisterFrame::Changed(register)) => self.adopt_register(*register),
            Frame::Register(RegisterFrame::Reply { number, register, refusal }) => {
                self.handle_reply(number, register.map(|register| *register), refusal)
            }
            Frame::Register(RegisterFrame::CloneDetected) => {
                self.events.push_back(RegisterEvent::CloneDetected)
            }
            _ => {}
        }
    }

    fn handle_reply(
        &mut self,
        number: u64,
        register: Option<Register>,
        refusal: Option<RegisterRefusal>,
    ) {
        let Some(request) = self.request.take_if(|request| request.number == number) else {
            return;
        };
        self.last_error = None;
        let revision = register.as_ref().map(|register| register.revision);
        if revision < request.known_revision || (register.is_none() && self.register.is_none()) {
            self.register = register;
            self.events.push_back(RegisterEvent::Missing);
        } else if let Some(register) = register {
            self.adopt_register(register);
        }
        if request.is_awaited {
            self.events.push_back(RegisterEvent::Answered(refusal.map_or(Ok(()), Err)));
        }
    }

    /// A former primary's frame can arrive after its successor's.
    fn adopt_register(&mut self, register: Register) {
        if self.register.as_ref().is_none_or(|known| known.revision < register.revision) {
            self.register = Some(register.clone());
            self.events.push_back(RegisterEvent::Changed(register));
        }
    }
}

impl RegisterConfig {
    fn build_destination<'a>(&'a self, hub: HubId, tickets: &'a [Ticket]) -> Destination<'a> {
        Destination {
            hub,
            federation: &self.federation,
            peer_addresses: &self.peer_addresses,
            tickets,
        }
    }
}
