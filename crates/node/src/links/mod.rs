//! The node's links to the hubs that serve its agents' groups.
//!
//! Agents are assigned to slots of at most `agents_per_link` agents, and each slot keeps one link
//! open. While a hub is unreachable only its [`Dialer`] dials it, so thousands of links cost the same
//! as one. Once that link has joined, the other slots follow on its route, those with waiting work first.

mod tickets;

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::{Hello, LinkError, SessionFrame, TunnelFrame};
use zoweave_protocol::{AgentId, Digest, HubId, Instant, Invitation, ProcessId, Ticket};
use zoweave_runtime::dialer::{Destination, Dialer, Route};
use zoweave_runtime::machine::LinkStatus;
use zoweave_runtime::{Io, LinkId, Timers};

use crate::{Context, Event, Reply};

/// Enough to keep a hub's cores busy, and few enough that the dial order decides who attaches first.
const MAX_CONCURRENT_DIAL_COUNT: usize = 32;
/// Covers the TCP and TLS handshakes and the hub's answer to `Join`.
const JOIN_TIMEOUT: Duration = Duration::from_secs(15);
/// The redial delay is the outage's duration divided by this, so it prolongs an outage by 2% at most.
const REDIAL_DELAY_DIVISOR: u32 = 50;
const MIN_REDIAL_DELAY: Duration = Duration::from_millis(20);
const MAX_REDIAL_DELAY: Duration = Duration::from_millis(500);
/// A hub that refused the invitation will refuse it again.
const REFUSED_REDIAL_DELAY: Duration = Duration::from_secs(5);

/// The member of a group that attaches the group's agents and relays for them. A link serves one
/// group, so a hub that serves two gets separate links.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct ServingHub {
    /// Identifies the group. Key logs, notices and envelope headers name this hub.
    pub home: HubId,
    /// The hub that the node dials.
    pub member: HubId,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct SlotId {
    hub_index: usize,
    index: usize,
}

/// A link whose hub has accepted the node's invitation.
#[derive(Debug, Clone, Copy)]
pub struct JoinedLink {
    pub link: LinkId,
    pub binding: Digest,
}

#[derive(Default)]
pub struct Links {
    hubs: HashMap<ServingHub, HubLinks>,
    connections: HashMap<LinkId, Connection>,
    /// The links that a dialer has dialed and no slot has taken, with the index of their hub.
    attempts: HashMap<LinkId, usize>,
    join_timers: Timers<LinkId>,
    primary_link: Option<LinkId>,
    is_stopping: bool,
}

struct HubLinks {
    invitation: Invitation,
    /// The federation version for which the link of slot 0 has requested missing tickets.
    ticket_version: Option<u32>,
    dialer: Dialer,
    stalled_links: HashSet<LinkId>,
    slots: Vec<Slot>,
    /// The indexes of the slots without a link, in dial order.
    dial_queue: BTreeSet<(DialPriority, usize)>,
    link_count: usize,
    dialing_count: usize,
    /// Set from the loss of a link until the next one has joined.
    outage: Option<Outage>,
    /// From the hello on the link that joined last.
    process_id: Option<ProcessId>,
    last_error: Option<String>,
}

struct Outage {
    started_at: Instant,
    next_dial_at: Instant,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum DialPriority {
    /// Slot 0, which can become the primary link.
    Primary,
    WaitingWork,
    Idle,
}

#[derive(Default)]
struct Slot {
    agents: HashSet<AgentId>,
    /// The agents that log in first on the next link.
    prioritized_agents: HashSet<AgentId>,
    /// Whether the slot has a link or is in the dial queue.
    is_active: bool,
    joined: Option<JoinedLink>,
}

struct Connection {
    slot: SlotId,
    route: Route,
    binding: Option<Digest>,
    hub_process_id: Option<ProcessId>,
    refusal: Option<String>,
}

impl Links {
    /// Returns the link that carries lookups and the watch list.
    pub fn get_primary_link(&self) -> Option<LinkId> {
        self.primary_link
    }

    /// A group is served by its home hub.
    pub fn select_serving_hub(&self, home: HubId) -> ServingHub {
        ServingHub { home, member: home }
    }

    /// Returns the hub at the other end, if `link` belongs to a slot.
    pub fn get_hub(&self, link: LinkId) -> Option<ServingHub> {
        Some(self.get_slot_hub(self.connections.get(&link)?.slot))
    }

    /// Returns why the latest link for the group of `home` closed, unless one has joined since.
    pub fn get_last_error(&self, home: HubId) -> Option<&str> {
        self.hubs.get(&self.select_serving_hub(home))?.last_error.as_deref()
    }

    /// Returns the transit hub if the first link for the group of `home` is a tunnel.
    pub(crate) fn get_transit_hub(&self, home: HubId) -> Option<HubId> {
        self.connections[&self.get_first_link(home)?].route.transit_hub()
    }

    pub(crate) fn get_slot_hub(&self, slot: SlotId) -> ServingHub {
        self.hubs.keys()[slot.hub_index]
    }

    pub(crate) fn get_joined_link(&self, slot: SlotId) -> Option<JoinedLink> {
        self.hubs[slot.hub_index].slots[slot.index].joined
    }

    /// Returns the link of the first slot for the group of `home`.
    pub(crate) fn get_first_link(&self, home: HubId) -> Option<LinkId> {
        Some(self.hubs.get(&self.select_serving_hub(home))?.slots.first()?.joined?.link)
    }

    pub(crate) fn list_joined_links(&self) -> impl Iterator<Item = LinkId> {
        self.hubs.values().flat_map(|hub| &hub.slots).filter_map(|slot| Some(slot.joined?.link))
    }

    pub(crate) fn list_agents(&self, slot: SlotId) -> impl Iterator<Item = AgentId> {
        self.hubs[slot.hub_index].slots[slot.index].agents.iter().copied()
    }

    pub(crate) fn has_invitation(&self, home: HubId) -> bool {
        self.hubs.contains_key(&self.select_serving_hub(home))
    }

    /// Uses `invitation` for all further links to its hub.
    pub(crate) fn set_invitation(&mut self, invitation: Invitation, now: Instant) {
        let outage = Some(Outage { started_at: now, next_dial_at: now });
        let serving_hub = self.select_serving_hub(invitation.hub);
        if let Some(hub) = self.hubs.get_mut(&serving_hub) {
            (hub.invitation, hub.ticket_version) = (invitation, None);
            hub.outage = hub.outage.take().and(outage);
            return;
        }
        let hub = HubLinks {
            invitation,
            ticket_version: None,
            dialer: Dialer::default(),
            stalled_links: HashSet::default(),
            slots: Vec::new(),
            dial_queue: BTreeSet::new(),
            link_count: 0,
            dialing_count: 0,
            outage,
            process_id: None,
            last_error: None,
        };
        self.hubs.insert(serving_hub, hub);
    }

    /// Opens a link for the group of `home`, although that may have no agent of this node.
    pub(crate) fn connect_to_group(&mut self, home: HubId) {
        let serving_hub = self.select_serving_hub(home);
        if let Some(hub) = self.hubs.get_mut(&serving_hub) {
            hub.activate_slot(0);
        }
    }

    /// Returns `None` if the node has no invitation for `hub`.
    pub(crate) fn assign_agent(
        &mut self,
        agent: AgentId,
        hub: ServingHub,
        agents_per_link: usize,
    ) -> Option<SlotId> {
        let (hub_index, _, hub) = self.hubs.get_full_mut(&hub)?;
        let has_room = hub.slots.last().is_some_and(|slot| slot.agents.len() < agents_per_link);
        let index = hub.slots.len() - usize::from(has_room);
        hub.activate_slot(0);
        hub.activate_slot(index);
        hub.slots[index].agents.insert(agent);
        Some(SlotId { hub_index, index })
    }

    pub(crate) fn remove_agent(&mut self, agent: AgentId, slot: SlotId) {
        self.hubs[slot.hub_index].slots[slot.index].agents.swap_remove(&agent);
    }

    /// Keeps a slot that waits to dial from doing so, unless it is the first of its hub.
    pub(crate) fn suspend_slot(&mut self, slot: SlotId) {
        let hub = &mut self.hubs[slot.hub_index];
        if hub.dial_queue.remove(&(DialPriority::Idle, slot.index)) {
            hub.slots[slot.index].is_active = false;
        }
    }

    pub(crate) fn resume_slot(&mut self, slot: SlotId) {
        self.hubs[slot.hub_index].activate_slot(slot.index);
    }

    /// Moves `slot` ahead of the idle slots if it is waiting to dial.
    pub(crate) fn prioritize_agent(&mut self, agent: AgentId, slot: SlotId) {
        self.hubs[slot.hub_index].slots[slot.index].prioritized_agents.insert(agent);
        self.resume_slot(slot);
        let queue = &mut self.hubs[slot.hub_index].dial_queue;
        if queue.remove(&(DialPriority::Idle, slot.index)) {
            queue.insert((DialPriority::WaitingWork, slot.index));
        }
    }

    pub(crate) fn take_prioritized_agents(&mut self, slot: SlotId) -> HashSet<AgentId> {
        std::mem::take(&mut self.hubs[slot.hub_index].slots[slot.index].prioritized_agents)
    }

    pub(crate) fn stop_dialing(&mut self) {
        self.is_stopping = true;
    }

    pub(crate) fn handle_link_opened(
        &mut self,
        context: &mut Context,
        link: LinkId,
        binding: Digest,
    ) {
        if let Some(hub_index) = self.attempts.swap_remove(&link) {
            self.adopt_link(context, hub_index, link);
        }
        if let Some(connection) = self.connections.get_mut(&link) {
            connection.binding = Some(binding);
        }
    }

    pub(crate) fn handle_link_status(
        &mut self,
        context: &mut Context,
        link: LinkId,
        status: LinkStatus,
    ) {
        let Some(&Connection { slot, route, .. }) = self.connections.get(&link) else { return };
        let HubLinks { dialer, stalled_links, .. } = &mut self.hubs[slot.hub_index];
        if status != LinkStatus::Stalled {
            stalled_links.swap_remove(&link);
        } else if dialer.route().is_some_and(|latest_route| latest_route != route) {
            return context.io.close(link);
        } else {
            stalled_links.insert(link);
        }
        if status == LinkStatus::Stalled || stalled_links.is_empty() {
            dialer.handle_status(context.io, status);
        }
    }

    pub(crate) fn handle_tunnel_frame(
        &self,
        context: &mut Context,
        link: LinkId,
        frame: TunnelFrame,
    ) {
        match (frame, self.get_hub(link)) {
            (TunnelFrame::Tickets(tickets), Some(hub)) if hub.member == hub.home => {
                tickets::store_tickets(context, &self.hubs[&hub].invitation, tickets);
            }
            _ => context.io.close(link),
        }
    }

    pub(crate) fn handle_hello(&mut self, link: LinkId, hello: Hello) {
        if let Some(connection) = self.connections.get_mut(&link) {
            connection.hub_process_id = Some(hello.process_id);
        }
    }

    pub(crate) fn handle_error(&mut self, link: LinkId, mut error: LinkError) {
        error.truncate_message();
        if let Some(connection) = self.connections.get_mut(&link) {
            tracing::warn!(%link, error = ?error.message, "the home hub refused the link");
            connection.refusal = Some(error.message);
        }
    }

    pub(crate) fn handle_joined(&mut self, context: &mut Context, link: LinkId) {
        let Some(&Connection { slot, binding: Some(binding), hub_process_id, .. }) =
            self.connections.get(&link)
        else {
            return;
        };
        let hub = &mut self.hubs[slot.hub_index];
        if hub.slots[slot.index].joined.replace(JoinedLink { link, binding }).is_some() {
            return;
        }
        self.join_timers.cancel(&link);
        hub.dialing_count -= 1;
        hub.outage = None;
        hub.ticket_version.take_if(|_| slot.index == 0);
        if hub.last_error.take().is_some() {
            tracing::info!(hub = %hub.invitation.hub, "connected to the home hub");
        }
        let previous_process_id = std::mem::replace(&mut hub.process_id, hub_process_id);
        let is_hub_restarted = previous_process_id != hub_process_id;
        context.emit(Event::LinkUp { slot, is_hub_restarted });
        self.select_primary_link(context);
    }

    pub(crate) fn handle_link_closed(
        &mut self,
        context: &mut Context,
        link: LinkId,
        reason: String,
        is_refused: bool,
    ) {
        let Some(hub_index) = self.attempts.swap_remove(&link) else {
            return self.remove_link(context, link, reason);
        };
        let hub = &mut self.hubs[hub_index];
        if hub.dialer.handle_attempt_failure(link, is_refused)
            && let Some((_, index)) = hub.dial_queue.pop_first()
        {
            self.close_slot(context, SlotId { hub_index, index }, reason, false);
        }
    }

    fn remove_link(&mut self, context: &mut Context, link: LinkId, reason: String) {
        let Some(Connection { slot, refusal, .. }) = self.connections.swap_remove(&link) else {
            return;
        };
        self.join_timers.cancel(&link);
        let hub = &mut self.hubs[slot.hub_index];
        let was_joined = hub.slots[slot.index].joined.is_some();
        hub.stalled_links.swap_remove(&link);
        hub.dialing_count -= usize::from(!was_joined);
        hub.link_count -= 1;
        if hub.link_count == 0 {
            hub.dialer.handle_link_loss();
        }
        let is_rejected = refusal.is_some();
        self.close_slot(context, slot, refusal.unwrap_or(reason), is_rejected);
        if was_joined {
            context.emit(Event::LinkDown { link });
            self.select_primary_link(context);
        }
    }

    pub(crate) fn flush(&mut self, context: &mut Context) {
        self.select_primary_link(context);
        while let Some(link) = self.join_timers.pop_due(context.io.now.monotonic) {
            context.io.close(link);
        }
        if self.is_stopping {
            return;
        }
        for hub_index in 0..self.hubs.len() {
            self.start_due_dials(context, hub_index);
            let (hub, version) = (&mut self.hubs[hub_index], context.federation.version());
            if let Some(joined) = hub.slots.first().and_then(|slot| slot.joined)
                && hub.ticket_version.replace(version) != Some(version)
            {
                tickets::request_missing_tickets(context, &hub.invitation, joined.link);
            }
        }
    }

    pub(crate) fn next_timeout(&self) -> Option<Instant> {
        let hubs = self.hubs.values().filter(|_| !self.is_stopping);
        let dial_times = hubs.flat_map(|hub| [hub.get_next_dial_time(), hub.dialer.next_timeout()]);
        dial_times.flatten().chain(self.join_timers.next()).min()
    }

    fn start_due_dials(&mut self, context: &mut Context, hub_index: usize) {
        let (member, now) = (self.hubs.keys()[hub_index].member, context.io.now.monotonic);
        let is_due = |time: Option<Instant>| time.is_some_and(|time| time <= now);
        let hub = &mut self.hubs[hub_index];
        if !is_due(hub.dialer.next_timeout()) && !is_due(hub.get_next_dial_time()) {
            return;
        }
        let tickets = tickets::load_tickets(context, &hub.invitation);
        if is_due(hub.dialer.next_timeout()) {
            let (io, destination) = create_destination(context, member, &tickets);
            let transit_hubs = tickets.iter().map(|ticket| (ticket.member, 0));
            let links = hub.dialer.handle_timeout(io, &destination, transit_hubs);
            self.attempts.extend(links.into_iter().map(|link| (link, hub_index)));
        }
        while let hub = &mut self.hubs[hub_index]
            && is_due(hub.get_next_dial_time())
        {
            if context.federation.get_hub(member).is_none() {
                hub.last_error = Some("the hub is not in the federation file".to_owned());
                return hub.delay_next_dial(context, true);
            }
            let (io, destination) = create_destination(context, member, &tickets);
            if let Some(route) = hub.dialer.route().filter(|_| hub.outage.is_none())
                && let Some(link) = destination.dial(io, route)
            {
                self.assign_link(context, hub_index, link, route);
            } else {
                hub.dialer.handle_link_loss();
                self.attempts
                    .extend(hub.dialer.dial(io, &destination).map(|link| (link, hub_index)));
            }
        }
    }

    /// Uses a dialer's `link` if that has won, and closes the links whose route it improves on.
    fn adopt_link(&mut self, context: &mut Context, hub_index: usize, link: LinkId) {
        let hub = &self.hubs[hub_index];
        let Some(route) = hub.dialer.get_attempt_route(link).filter(|_| !self.is_stopping) else {
            return context.io.close(link);
        };
        let is_replaced = |(link, connection): &(&LinkId, &Connection)| {
            let is_detour = route == Route::Direct && connection.route != route;
            connection.slot.hub_index == hub_index
                && (is_detour || hub.stalled_links.contains(*link))
        };
        for old_link in
            Vec::from_iter(self.connections.iter().filter(is_replaced).map(|(link, _)| *link))
        {
            context.io.close(old_link);
            self.remove_link(context, old_link, "replaced by a new link".to_owned());
        }
        let (io, destination) =
            create_destination(context, self.hubs.keys()[hub_index].member, &[]);
        self.hubs[hub_index].dialer.handle_link_opened(io, &destination, link);
        self.assign_link(context, hub_index, link, route);
    }

    /// Gives `link` to the first slot of the dial queue.
    fn assign_link(&mut self, context: &mut Context, hub_index: usize, link: LinkId, route: Route) {
        let hub = &mut self.hubs[hub_index];
        let Some((_, index)) = hub.dial_queue.pop_first() else {
            if hub.link_count == 0 {
                hub.dialer.handle_link_loss();
            }
            return context.io.close(link);
        };
        let (invitation, process_id) = (hub.invitation.clone(), context.process_id);
        context.io.send_early(link, SessionFrame::Join { invitation, process_id });
        hub.link_count += 1;
        hub.dialing_count += 1;
        let slot = SlotId { hub_index, index };
        let connection =
            Connection { slot, route, binding: None, hub_process_id: None, refusal: None };
        self.connections.insert(link, connection);
        self.join_timers.set(link, context.io.now.monotonic + JOIN_TIMEOUT);
    }

    /// Records that `slot` has lost its link or got none, and dials again if it has agents.
    fn close_slot(
        &mut self,
        context: &mut Context,
        slot: SlotId,
        reason: String,
        is_rejected: bool,
    ) {
        let hub = &mut self.hubs[slot.hub_index];
        hub.delay_next_dial(context, is_rejected);
        hub.slots[slot.index].is_active = false;
        if hub.has_agents_for(slot.index) {
            hub.activate_slot(slot.index);
        }
        if hub.last_error.is_none() && !is_rejected && !self.is_stopping {
            tracing::warn!(hub = %hub.invitation.hub, ?reason, "no link to the home hub");
        }
        hub.last_error = Some(reason);
        let was_joined = hub.slots[slot.index].joined.take().is_some();
        context.emit(Event::SlotClosed { slot, was_joined });
    }

    /// Only a hub's slot 0 is eligible. Each change makes the node send its watch list again, which
    /// must not repeat for each of a failing hub's links. So an open primary link is replaced only
    /// if its hub has none of the node's agents, and another connected hub has some.
    fn select_primary_link(&mut self, context: &mut Context) {
        let link = (self.hubs.iter())
            .filter_map(|(serving_hub, hub)| Some((self.get_first_link(serving_hub.home)?, hub)))
            .max_by_key(|&(link, hub)| (hub.has_agents_for(0), self.primary_link == Some(link)))
            .map(|(link, _)| link);
        if std::mem::replace(&mut self.primary_link, link) != link {
            context.emit(Event::PrimaryLinkChanged { link });
        }
    }
}

impl HubLinks {
    fn activate_slot(&mut self, index: usize) {
        if index == self.slots.len() {
            self.slots.push(Slot::default());
        }
        if !std::mem::replace(&mut self.slots[index].is_active, true) {
            self.enqueue_dial(index);
        }
    }

    /// The first slot is needed as long as any is, since only its link can be the primary one.
    fn has_agents_for(&self, index: usize) -> bool {
        let slots = if index == 0 { &self.slots[..] } else { &self.slots[index..=index] };
        slots.iter().any(|slot| !slot.agents.is_empty())
    }

    fn enqueue_dial(&mut self, index: usize) {
        let priority = if index == 0 { DialPriority::Primary } else { DialPriority::Idle };
        self.dial_queue.insert((priority, index));
    }

    fn delay_next_dial(&mut self, context: &mut Context, is_rejected: bool) {
        let now = context.io.now.monotonic;
        let started_at = self.outage.as_ref().map_or(now, |outage| outage.started_at);
        let delay = if is_rejected {
            REFUSED_REDIAL_DELAY
        } else {
            (now.duration_since(started_at) / REDIAL_DELAY_DIVISOR)
                .clamp(MIN_REDIAL_DELAY, MAX_REDIAL_DELAY)
        };
        let next_dial_at = now + context.io.rng.random_range(delay / 2..=delay);
        self.outage = Some(Outage { started_at, next_dial_at });
    }

    fn get_next_dial_time(&self) -> Option<Instant> {
        self.dial_queue.first()?;
        match &self.outage {
            _ if self.dialer.route().is_none() && self.dialer.has_direct_attempt() => None,
            Some(outage) => (self.dialing_count == 0).then_some(outage.next_dial_at),
            None => (self.dialing_count < MAX_CONCURRENT_DIAL_COUNT).then(Instant::default),
        }
    }
}

/// Returns `None` if `hub` is not in the federation.
pub(crate) fn dial_hub(context: &mut Context, hub: HubId) -> Option<LinkId> {
    let (io, destination) = create_destination(context, hub, &[]);
    destination.dial(io, Route::Direct)
}

fn create_destination<'a>(
    context: &'a mut Context,
    hub: HubId,
    tickets: &'a [Ticket],
) -> (&'a mut Io<Reply>, Destination<'a>) {
    let (federation, peer_addresses) = (&*context.federation, &context.config.peer_addresses);
    (context.io, Destination { hub, federation, peer_addresses, tickets })
}
