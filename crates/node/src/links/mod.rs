//! The node's links to the hubs that serve its agents' groups.
//!
//! Agents are assigned to slots of at most `agents_per_link` agents, and each slot keeps one link
//! open. While a hub is unreachable only its [`Dialer`] dials it, so thousands of links cost the same
//! as one. Once that link has joined, the other slots follow on its route, those with waiting work first.
//! Slots belong to a group, so a change of its primary ([`views`]) replaces only their links.

mod standby;
mod tickets;
mod views;

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::{Hello, LinkError, TunnelFrame};
use zoweave_protocol::{AgentId, Digest, HubId, Instant, Invitation, ProcessId, Ticket, View};
use zoweave_runtime::dialer::{Destination, Dialer, Route};
use zoweave_runtime::machine::LinkStatus;
use zoweave_runtime::{Io, LinkId, Timers};

use self::standby::Standby;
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
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ServingHub {
    /// Identifies the group. Key logs, notices and envelope headers name this hub.
    pub home: HubId,
    /// The primary of the group's latest view.
    pub member: HubId,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct SlotId {
    group_index: usize,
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
    /// By home hub.
    groups: HashMap<HubId, GroupLinks>,
    connections: HashMap<LinkId, Connection>,
    /// The links that a dialer has dialed and no slot has taken, with the index of their group.
    attempts: HashMap<LinkId, usize>,
    join_timers: Timers<LinkId>,
    primary_link: Option<LinkId>,
    is_stopping: bool,
}

struct GroupLinks {
    invitation: Invitation,
    /// For the current cosigners.
    tickets: Vec<Ticket>,
    /// The federation version for which `tickets` were loaded, and missing ones were requested.
    ticket_version: Option<u32>,
    view: Option<View>,
    /// Of the views that this process has received. The stored one may predate a restore of the group.
    max_view_number: u64,
    /// The primary's own view while that is below `max_view_number`, and when the node follows it.
    lower_view: Option<(View, Instant)>,
    /// The member that the slots dial.
    primary: HubId,
    standbys: HashMap<HubId, Standby>,
    /// While the primary fails, the time from which every member gets a standby link.
    takeover_deadline: Option<Instant>,
    next_standby_update: Option<Instant>,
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

    /// Returns the hub at the other end, if `link` belongs to a slot.
    pub fn get_hub(&self, link: LinkId) -> Option<ServingHub> {
        Some(self.get_slot_hub(self.connections.get(&link)?.slot))
    }

    /// Returns why the latest link for the group of `home` closed, unless one has joined since.
    pub fn get_last_error(&self, home: HubId) -> Option<&str> {
        self.groups.get(&home)?.last_error.as_deref()
    }

    /// Returns the transit hub if the first link for the group of `home` is a tunnel.
    pub(crate) fn get_transit_hub(&self, home: HubId) -> Option<HubId> {
        self.connections[&self.get_first_link(home)?].route.transit_hub()
    }

    pub(crate) fn get_slot_hub(&self, slot: SlotId) -> ServingHub {
        let group = &self.groups[slot.group_index];
        ServingHub { home: group.invitation.hub, member: group.primary }
    }

    pub(crate) fn get_joined_link(&self, slot: SlotId) -> Option<JoinedLink> {
        self.groups[slot.group_index].slots[slot.index].joined
    }

    /// Returns the link of the first slot for the group of `home`.
    pub(crate) fn get_first_link(&self, home: HubId) -> Option<LinkId> {
        Some(self.groups.get(&home)?.slots.first()?.joined?.link)
    }

    /// Returns the member that serves the group of `home` in place of that hub, if there is one.
    pub(crate) fn get_acting_primary(&self, home: HubId) -> Option<HubId> {
        Some(self.groups.get(&home)?.primary).filter(|primary| *primary != home)
    }

    /// As [`Self::get_first_link`], if the home hub itself serves its group.
    pub(crate) fn get_home_link(&self, home: HubId) -> Option<LinkId> {
        self.get_first_link(home).filter(|_| self.get_acting_primary(home).is_none())
    }

    pub(crate) fn list_joined_links(&self) -> impl Iterator<Item = LinkId> {
        self.groups
            .values()
            .flat_map(|group| &group.slots)
            .filter_map(|slot| Some(slot.joined?.link))
    }

    pub(crate) fn list_agents(&self, slot: SlotId) -> impl Iterator<Item = AgentId> {
        self.groups[slot.group_index].slots[slot.index].agents.iter().copied()
    }

    pub(crate) fn has_invitation(&self, home: HubId) -> bool {
        self.groups.contains_key(&home)
    }

    /// Uses `invitation` for all further links to its hub.
    pub(crate) fn set_invitation(&mut self, context: &Context, invitation: Invitation) {
        let (home, now) = (invitation.hub, context.io.now.monotonic);
        let outage = Some(Outage { started_at: now, next_dial_at: now });
        if let Some(group) = self.groups.get_mut(&home) {
            (group.invitation, group.ticket_version) = (invitation, None);
            group.outage = group.outage.take().and(outage);
            return;
        }
        let group = GroupLinks {
            invitation,
            ticket_version: None,
            tickets: Vec::new(),
            view: context.io.store.get(&views::VIEWS, &home),
            max_view_number: 0,
            lower_view: None,
            primary: home,
            standbys: HashMap::default(),
            takeover_deadline: None,
            next_standby_update: None,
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
        self.groups.insert(home, group);
    }

    /// Opens a link for the group of `home`, although that may have no agent of this node.
    pub(crate) fn connect_to_group(&mut self, home: HubId) {
        if let Some(group) = self.groups.get_mut(&home) {
            group.activate_slot(0);
        }
    }

    /// Returns `None` if the node has no invitation for `home`.
    pub(crate) fn assign_agent(
        &mut self,
        agent: AgentId,
        home: HubId,
        agents_per_link: usize,
    ) -> Option<SlotId> {
        let (group_index, _, group) = self.groups.get_full_mut(&home)?;
        let has_room = group.slots.last().is_some_and(|slot| slot.agents.len() < agents_per_link);
        let index = group.slots.len() - usize::from(has_room);
        group.activate_slot(0);
        group.activate_slot(index);
        group.slots[index].agents.insert(agent);
        Some(SlotId { group_index, index })
    }

    pub(crate) fn remove_agent(&mut self, agent: AgentId, slot: SlotId) {
        self.groups[slot.group_index].slots[slot.index].agents.swap_remove(&agent);
    }

    /// Keeps a slot that waits to dial from doing so, unless it is the first of its hub.
    pub(crate) fn suspend_slot(&mut self, slot: SlotId) {
        let group = &mut self.groups[slot.group_index];
        if group.dial_queue.remove(&(DialPriority::Idle, slot.index)) {
            group.slots[slot.index].is_active = false;
        }
    }

    pub(crate) fn resume_slot(&mut self, slot: SlotId) {
        self.groups[slot.group_index].activate_slot(slot.index);
    }

    /// Moves `slot` ahead of the idle slots if it is waiting to dial.
    pub(crate) fn prioritize_agent(&mut self, agent: AgentId, slot: SlotId) {
        self.groups[slot.group_index].slots[slot.index].prioritized_agents.insert(agent);
        self.resume_slot(slot);
        let queue = &mut self.groups[slot.group_index].dial_queue;
        if queue.remove(&(DialPriority::Idle, slot.index)) {
            queue.insert((DialPriority::WaitingWork, slot.index));
        }
    }

    pub(crate) fn take_prioritized_agents(&mut self, slot: SlotId) -> HashSet<AgentId> {
        std::mem::take(&mut self.groups[slot.group_index].slots[slot.index].prioritized_agents)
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
        if let Some(group_index) = self.attempts.swap_remove(&link) {
            self.adopt_link(context, group_index, link);
        }
        if let Some(connection) = self.connections.get_mut(&link) {
            connection.binding = Some(binding);
        } else if let Some((_, standby)) = self.find_standby(link) {
            standby.binding = Some(binding);
        }
    }

    pub(crate) fn handle_link_status(
        &mut self,
        context: &mut Context,
        link: LinkId,
        status: LinkStatus,
    ) {
        let Some(&Connection { slot, route, .. }) = self.connections.get(&link) else { return };
        let GroupLinks { dialer, stalled_links, .. } = &mut self.groups[slot.group_index];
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
        &mut self,
        context: &mut Context,
        link: LinkId,
        frame: TunnelFrame,
    ) {
        match (frame, self.get_hub(link)) {
            (TunnelFrame::Tickets(tickets), Some(hub)) if hub.member == hub.home => {
                let group = &mut self.groups[&hub.home];
                tickets::store_tickets(context, &group.invitation, tickets);
                group.tickets = tickets::load_tickets(context, &group.invitation);
            }
            _ => context.io.close(link),
        }
    }

    pub(crate) fn handle_hello(&mut self, link: LinkId, hello: Hello) {
        if let Some(connection) = self.connections.get_mut(&link) {
            connection.hub_process_id = Some(hello.process_id);
        }
    }

    pub(crate) fn handle_error(&mut self, link: LinkId, error: LinkError) {
        let message = error.format_truncated();
        if let Some(connection) = self.connections.get_mut(&link) {
            tracing::warn!(%link, error = ?message, "the home hub refused the link");
            connection.refusal = Some(message);
        }
    }

    pub(crate) fn handle_joined(&mut self, context: &mut Context, link: LinkId) {
        let Some(&Connection { slot, binding: Some(binding), hub_process_id, .. }) =
            self.connections.get(&link)
        else {
            return;
        };
        let group = &mut self.groups[slot.group_index];
        if group.slots[slot.index].joined.replace(JoinedLink { link, binding }).is_some() {
            return;
        }
        self.join_timers.cancel(&link);
        group.dialing_count -= 1;
        group.outage = None;
        group.ticket_version.take_if(|_| slot.index == 0);
        if group.last_error.take().is_some() {
            tracing::info!(hub = %group.primary, "connected to the serving hub");
        }
        let previous_process_id = std::mem::replace(&mut group.process_id, hub_process_id);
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
        let Some(group_index) = self.attempts.swap_remove(&link) else {
            self.handle_standby_closed(context, link);
            return self.remove_link(context, link, reason);
        };
        let group = &mut self.groups[group_index];
        if group.dialer.handle_attempt_failure(link, is_refused)
            && let Some((_, index)) = group.dial_queue.pop_first()
        {
            self.close_slot(context, SlotId { group_index, index }, reason, false);
        }
    }

    fn remove_link(&mut self, context: &mut Context, link: LinkId, reason: String) {
        let Some(Connection { slot, refusal, .. }) = self.connections.swap_remove(&link) else {
            return;
        };
        let group = &mut self.groups[slot.group_index];
        let was_joined = group.slots[slot.index].joined.is_some();
        group.stalled_links.swap_remove(&link);
        group.dialing_count -= usize::from(!was_joined);
        group.link_count -= 1;
        if group.link_count == 0 {
            group.dialer.handle_link_loss();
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
        for group_index in 0..self.groups.len() {
            self.groups[group_index].update_tickets(context);
            self.discard_lost_view(context, group_index);
            self.follow_primary(context, group_index);
            self.start_due_dials(context, group_index);
            self.update_standbys(context, group_index);
        }
    }

    pub(crate) fn next_timeout(&self) -> Option<Instant> {
        let groups = self.groups.values().filter(|_| !self.is_stopping);
        let dial_times = groups.flat_map(|group| {
            [
                group.get_next_dial_time(),
                group.dialer.next_timeout(),
                group.next_standby_update,
                group.lower_view.map(|(_, deadline)| deadline),
            ]
        });
        dial_times.flatten().chain(self.join_timers.next()).min()
    }

    fn start_due_dials(&mut self, context: &mut Context, group_index: usize) {
        let (member, now) = (self.groups[group_index].primary, context.io.now.monotonic);
        let is_due = |time: Option<Instant>| time.is_some_and(|time| time <= now);
        let group = &mut self.groups[group_index];
        if !is_due(group.dialer.next_timeout()) && !is_due(group.get_next_dial_time()) {
            return;
        }
        let tickets = group.tickets.clone();
        if is_due(group.dialer.next_timeout()) {
            let (io, destination) = create_destination(context, member, &tickets);
            let transit_hubs = tickets.iter().map(|ticket| (ticket.member, 0));
            let links = group.dialer.handle_timeout(io, &destination, transit_hubs);
            self.attempts.extend(links.into_iter().map(|link| (link, group_index)));
        }
        while let group = &mut self.groups[group_index]
            && is_due(group.get_next_dial_time())
        {
            if context.federation.get_hub(member).is_none() {
                group.last_error = Some("the hub is not in the federation file".to_owned());
                return group.delay_next_dial(context, true);
            }
            let (io, destination) = create_destination(context, member, &tickets);
            if let Some(route) = group.dialer.route().filter(|_| group.outage.is_none())
                && let Some(link) = destination.dial(io, route)
            {
                self.assign_link(context, group_index, link, route);
            } else {
                group.dialer.handle_link_loss();
                self.attempts
                    .extend(group.dialer.dial(io, &destination).map(|link| (link, group_index)));
            }
        }
    }

    /// Uses a dialer's `link` if that has won, and closes the links whose route it improves on.
    fn adopt_link(&mut self, context: &mut Context, group_index: usize, link: LinkId) {
        let group = &self.groups[group_index];
        let Some(route) = group.dialer.get_attempt_route(link).filter(|_| !self.is_stopping) else {
            return context.io.close(link);
        };
        let is_replaced = |(link, connection): &(&LinkId, &Connection)| {
            let is_detour = route == Route::Direct && connection.route != route;
            connection.slot.group_index == group_index
                && (is_detour || group.stalled_links.contains(*link))
        };
        for old_link in
            Vec::from_iter(self.connections.iter().filter(is_replaced).map(|(link, _)| *link))
        {
            context.io.close(old_link);
            self.remove_link(context, old_link, "replaced by a new link".to_owned());
        }
        let (io, destination) = create_destination(context, self.groups[group_index].primary, &[]);
        self.groups[group_index].dialer.handle_link_opened(io, &destination, link);
        self.assign_link(context, group_index, link, route);
    }

    /// Gives `link` to the first slot of the dial queue.
    fn assign_link(
        &mut self,
        context: &mut Context,
        group_index: usize,
        link: LinkId,
        route: Route,
    ) {
        let group = &mut self.groups[group_index];
        let Some((_, index)) = group.dial_queue.pop_first() else {
            if group.link_count == 0 {
                group.dialer.handle_link_loss();
            }
            return context.io.close(link);
        };
        group.send_join(context, link, group.primary);
        group.link_count += 1;
        group.dialing_count += 1;
        let slot = SlotId { group_index, index };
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
        let group = &mut self.groups[slot.group_index];
        group.delay_next_dial(context, is_rejected);
        group.slots[slot.index].is_active = false;
        if group.has_agents_for(slot.index) {
            group.activate_slot(slot.index);
        }
        if group.last_error.is_none() && !is_rejected && !self.is_stopping {
            tracing::warn!(hub = %group.primary, ?reason, "no link to the serving hub");
        }
        group.last_error = Some(reason);
        let was_joined = group.slots[slot.index].joined.take().is_some();
        context.emit(Event::SlotClosed { slot, was_joined });
    }

    /// Only a hub's slot 0 is eligible. Each change makes the node send its watch list again, which
    /// must not repeat for each of a failing hub's links. So an open primary link is replaced only
    /// if its hub has none of the node's agents, and another connected hub has some.
    fn select_primary_link(&mut self, context: &mut Context) {
        let link = (self.groups.iter())
            .filter_map(|(&home, group)| Some((self.get_first_link(home)?, group)))
            .max_by_key(|&(link, group)| (group.has_agents_for(0), self.primary_link == Some(link)))
            .map(|(link, _)| link);
        if std::mem::replace(&mut self.primary_link, link) != link {
            context.emit(Event::PrimaryLinkChanged { link });
        }
    }
}

impl GroupLinks {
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
