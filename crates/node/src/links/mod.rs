//! The node's links to the hubs that serve its agents' groups.
//!
//! Each group has a **first link**, which its [`Dialer`] keeps open and on which any agent can log in.
//! Agents are assigned to slots of at most `agents_per_link` agents. Slot 0 has the first link, and the
//! others get [`extra`] links while that is open. A change of the primary ([`views`]) keeps the slots.
//!
//! While a standby link can announce a takeover, the first link's redial delay is the whole outage so far,
//! within the same bounds.

mod extra;
mod invitations;
mod standby;
mod tickets;
mod views;

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::{Hello, LinkError, TunnelFrame};
use zoweave_protocol::{AgentId, Digest, HubId, Instant, Invitation, ProcessId, Ticket, View};
use zoweave_runtime::dialer::{Destination, Dialer, Route};
use zoweave_runtime::machine::LinkStatus;
use zoweave_runtime::{Io, LinkId, Timers};

use self::extra::ExtraLinks;
use self::standby::Standby;
pub(crate) use self::tickets::read_tickets;
use crate::{Context, Event, Reply};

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
    lookup_link: Option<LinkId>,
    is_stopping: bool,
}

struct GroupLinks {
    invitation: Invitation,
    /// From the same hub, in the order in which they are tried after a refusal.
    other_invitations: VecDeque<Invitation>,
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
    /// Set while the primary is unreachable or silent.
    failing_since: Option<Instant>,
    next_standby_update: Option<Instant>,
    dialer: Dialer,
    /// Whether the group has its first link or dials it.
    is_active: bool,
    /// Never empty.
    slots: Vec<Slot>,
    extra_links: ExtraLinks,
    /// Set unless the first link has joined.
    outage: Option<Outage>,
    /// From the hello on the link that joined last.
    process_id: Option<ProcessId>,
    last_error: Option<String>,
}

struct Outage {
    started_at: Instant,
    next_dial_at: Instant,
}

#[derive(Default)]
struct Slot {
    agents: HashSet<AgentId>,
    link: Option<LinkId>,
    joined: Option<JoinedLink>,
}

struct Connection {
    slot: SlotId,
    binding: Option<Digest>,
    hub_process_id: Option<ProcessId>,
    refusal: Option<String>,
}

impl Links {
    /// Returns the link that carries lookups and the watch list.
    pub fn get_lookup_link(&self) -> Option<LinkId> {
        self.lookup_link
    }

    /// Returns the hub at the other end, if `link` belongs to a slot.
    pub fn get_hub(&self, link: LinkId) -> Option<ServingHub> {
        Some(self.get_slot_hub(self.connections.get(&link)?.slot))
    }

    pub(crate) fn get_slot(&self, link: LinkId) -> Option<SlotId> {
        Some(self.connections.get(&link)?.slot)
    }

    /// Returns why the latest link for the group of `home` closed, unless one has joined since.
    pub fn get_last_error(&self, home: HubId) -> Option<&str> {
        self.groups.get(&home)?.last_error.as_deref()
    }

    /// Returns the transit hub if the first link for the group of `home` is a tunnel.
    pub(crate) fn get_transit_hub(&self, home: HubId) -> Option<HubId> {
        self.get_first_link(home).and(self.groups.get(&home)?.dialer.route()?.transit_hub())
    }

    pub(crate) fn get_slot_hub(&self, slot: SlotId) -> ServingHub {
        let group = &self.groups[slot.group_index];
        ServingHub { home: group.invitation.hub, member: group.primary }
    }

    /// Returns the link on which the agents of `slot` log in: its own, or else the first link.
    pub(crate) fn get_joined_link(&self, slot: SlotId) -> Option<JoinedLink> {
        let slots = &self.groups[slot.group_index].slots;
        slots[slot.index].joined.or(slots[0].joined)
    }

    pub(crate) fn get_first_link(&self, home: HubId) -> Option<LinkId> {
        Some(self.groups.get(&home)?.slots[0].joined?.link)
    }

    /// Lists each group's joined first link, and whether the group has agents.
    pub(crate) fn list_first_links(&self) -> impl Iterator<Item = (Option<LinkId>, bool)> {
        let groups = self.groups.values();
        groups.map(|group| (group.slots[0].joined.map(|joined| joined.link), group.has_agents()))
    }

    /// Returns the member that serves the group of `home` in place of that hub, if there is one.
    pub(crate) fn get_acting_primary(&self, home: HubId) -> Option<HubId> {
        Some(self.groups.get(&home)?.primary).filter(|primary| *primary != home)
    }

    /// As [`Self::get_first_link`], if the home hub itself serves its group.
    pub(crate) fn get_home_link(&self, home: HubId) -> Option<LinkId> {
        self.get_joined_home_link(home).map(|joined| joined.link)
    }

    pub(crate) fn get_joined_home_link(&self, home: HubId) -> Option<JoinedLink> {
        self.groups.get(&home)?.slots[0].joined.filter(|_| self.get_acting_primary(home).is_none())
    }

    pub(crate) fn list_joined_links(&self) -> impl Iterator<Item = LinkId> {
        self.groups
            .values()
            .flat_map(|group| &group.slots)
            .filter_map(|slot| Some(slot.joined?.link))
    }

    /// Lists the agents that can use the link of `slot`.
    pub(crate) fn list_agents(&self, slot: SlotId) -> impl Iterator<Item = AgentId> {
        self.groups[slot.group_index].list_agents(slot.index)
    }

    /// Lists the home hubs for which the node has an invitation.
    pub(crate) fn list_groups(&self) -> impl Iterator<Item = HubId> {
        self.groups.keys().copied()
    }

    pub(crate) fn list_group_agents(&self, home: HubId) -> impl Iterator<Item = AgentId> {
        self.groups.get(&home).into_iter().flat_map(|group| group.list_agents(0))
    }

    /// Lists the tickets that permit a tunnel to `hub`.
    pub(crate) fn list_transit_tickets(&self, context: &Context, hub: HubId) -> Vec<Ticket> {
        let has_hub =
            |home| context.federation.get_group(home).is_some_and(|group| group.contains(hub));
        let groups = self.groups.iter().filter(|(home, _)| has_hub(**home));
        groups.flat_map(|(_, group)| group.tickets.clone()).collect()
    }

    pub(crate) fn has_invitation(&self, home: HubId) -> bool {
        self.groups.contains_key(&home)
    }

    /// Uses `invitation` for all further links to its hub.
    pub(crate) fn set_invitation(&mut self, context: &Context, invitation: Invitation) {
        let (home, now) = (invitation.hub, context.io.now.monotonic);
        let outage = Some(Outage { started_at: now, next_dial_at: now });
        if let Some(group) = self.groups.get_mut(&home) {
            group.select_invitation(invitation);
            group.outage = group.outage.take().and(outage);
            return;
        }
        let group = GroupLinks {
            invitation,
            other_invitations: VecDeque::new(),
            ticket_version: None,
            tickets: Vec::new(),
            view: context.io.store.get(&views::VIEWS, &home),
            max_view_number: 0,
            lower_view: None,
            primary: home,
            standbys: HashMap::default(),
            failing_since: None,
            next_standby_update: None,
            dialer: Dialer::default(),
            is_active: false,
            slots: vec![Slot::default()],
            extra_links: ExtraLinks::default(),
            outage,
            process_id: None,
            last_error: None,
        };
        self.groups.insert(home, group);
    }

    /// Opens a link for the group of `home`, although that may have no agent of this node.
    pub(crate) fn connect_to_group(&mut self, home: HubId) {
        if let Some(group) = self.groups.get_mut(&home) {
            group.is_active = true;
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
        if group.slots.last().is_some_and(|slot| slot.agents.len() >= agents_per_link) {
            group.slots.push(Slot::default());
        }
        let index = group.slots.len() - 1;
        group.is_active = true;
        group.slots[index].agents.insert(agent);
        group.update_dial_queue(index);
        Some(SlotId { group_index, index })
    }

    pub(crate) fn remove_agent(&mut self, agent: AgentId, slot: SlotId) {
        let group = &mut self.groups[slot.group_index];
        group.slots[slot.index].agents.swap_remove(&agent);
        group.update_dial_queue(slot.index);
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
        if let Some(&group_index) = self.attempts.get(&link) {
            self.adopt_link(context, group_index, link);
        }
        if let Some(connection) = self.connections.get_mut(&link) {
            connection.binding = Some(binding);
            let group = &self.groups[connection.slot.group_index];
            group.send_join(context, (link, binding), group.primary);
        } else {
            self.handle_standby_opened(context, link, binding);
        }
    }

    pub(crate) fn handle_link_status(
        &mut self,
        context: &mut Context,
        link: LinkId,
        status: LinkStatus,
    ) {
        let Some(&Connection { slot, .. }) = self.connections.get(&link) else { return };
        if slot.is_first() {
            self.groups[slot.group_index].dialer.handle_status(context.io, status);
        } else if status == LinkStatus::Stalled {
            context.io.close(link);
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
                // The link has joined with another invitation, and the next one gets usable tickets.
                if tickets.iter().any(|ticket| ticket.invitation != group.invitation.id) {
                    return context.io.close(link);
                }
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
        if !slot.is_first() {
            group.extra_links.record_join(context.io.now.monotonic);
            return context.emit(Event::ExtraLinkUp { slot });
        }
        (group.outage, group.ticket_version) = (None, None);
        if group.last_error.take().is_some() {
            tracing::info!(hub = %group.primary, "connected to the serving hub");
        }
        let previous_process_id = std::mem::replace(&mut group.process_id, hub_process_id);
        let is_hub_restarted = previous_process_id != hub_process_id;
        context.emit(Event::LinkUp { slot, is_hub_restarted });
        self.select_lookup_link(context);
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
        if group.dialer.handle_attempt_failure(link, is_refused) && group.is_active {
            self.begin_outage(context, group_index, reason, false);
        }
    }

    fn remove_link(&mut self, context: &mut Context, link: LinkId, reason: String) {
        let Some(Connection { slot, refusal, .. }) = self.connections.swap_remove(&link) else {
            return;
        };
        let SlotId { group_index, index } = slot;
        let group = &mut self.groups[group_index];
        group.slots[index].link = None;
        let was_joined = group.slots[index].joined.take().is_some();
        if was_joined {
            context.emit(Event::LinkDown { link, slot });
        }
        if slot.is_first() {
            group.dialer.handle_link_loss();
            for index in 1..group.slots.len() {
                self.close_link(context, SlotId { group_index, index }, &reason);
            }
            let is_rejected = refusal.is_some();
            self.begin_outage(context, group_index, refusal.unwrap_or(reason), is_rejected);
            return self.select_lookup_link(context);
        }
        group.update_dial_queue(index);
        if !was_joined {
            group.extra_links.record_failed_dial(context.io.now.monotonic);
        }
    }

    fn close_link(&mut self, context: &mut Context, slot: SlotId, reason: &str) {
        if let Some(link) = self.groups[slot.group_index].slots[slot.index].link {
            context.io.close(link);
            self.remove_link(context, link, reason.to_owned());
        }
    }

    pub(crate) fn flush(&mut self, context: &mut Context) {
        self.select_lookup_link(context);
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
            self.dial_first_link(context, group_index);
            self.dial_extra_link(context, group_index);
            self.update_standbys(context, group_index);
        }
    }

    pub(crate) fn next_timeout(&self) -> Option<Instant> {
        let groups = self.groups.values().filter(|_| !self.is_stopping);
        let dial_times = groups.flat_map(|group| {
            [
                group.get_next_dial_time(),
                group.get_next_extra_dial_time(),
                group.dialer.next_timeout(),
                group.next_standby_update,
                group.lower_view.map(|(_, deadline)| deadline),
            ]
        });
        dial_times.flatten().chain(self.join_timers.next()).min()
    }

    fn dial_first_link(&mut self, context: &mut Context, group_index: usize) {
        let (group, now) = (&mut self.groups[group_index], context.io.now.monotonic);
        if group.dialer.next_timeout().is_some_and(|time| time <= now) {
            let (io, destination) = create_destination(context, group.primary, &group.tickets);
            let transit_hubs = group.tickets.iter().map(|ticket| (ticket.member, 0));
            let links = group.dialer.handle_timeout(io, &destination, transit_hubs);
            self.attempts.extend(links.into_iter().map(|link| (link, group_index)));
        }
        if group.get_next_dial_time().is_none_or(|time| time > now) {
            return;
        }
        if context.federation.get_hub(group.primary).is_none() {
            group.last_error = Some("the hub is not in the federation file".to_owned());
            return group.delay_next_dial(context, true);
        }
        let (io, destination) = create_destination(context, group.primary, &group.tickets);
        self.attempts.extend(group.dialer.dial(io, &destination).map(|link| (link, group_index)));
    }

    /// Makes a dialer's `link` the first link, if that attempt has won.
    fn adopt_link(&mut self, context: &mut Context, group_index: usize, link: LinkId) {
        let (group, slot) = (&self.groups[group_index], SlotId { group_index, index: 0 });
        if group.dialer.get_attempt_route(link).is_none() || !group.is_active || self.is_stopping {
            return context.io.close(link);
        }
        self.attempts.swap_remove(&link);
        self.close_link(context, slot, "replaced by a new link");
        let group = &mut self.groups[group_index];
        group.is_active = true;
        let (io, destination) = create_destination(context, group.primary, &[]);
        group.dialer.handle_link_opened(io, &destination, link);
        self.assign_link(context, slot, link);
    }

    fn assign_link(&mut self, context: &mut Context, slot: SlotId, link: LinkId) {
        let group = &mut self.groups[slot.group_index];
        let old_link = group.slots[slot.index].link.replace(link);
        assert_eq!(old_link, None, "{slot:?} got the second link {link}");
        let connection = Connection { slot, binding: None, hub_process_id: None, refusal: None };
        self.connections.insert(link, connection);
        self.join_timers.set(link, context.io.now.monotonic + JOIN_TIMEOUT);
    }

    /// Records that the group has lost its first link or got none, and dials again if it has agents.
    fn begin_outage(
        &mut self,
        context: &mut Context,
        group_index: usize,
        reason: String,
        is_rejected: bool,
    ) {
        let group = &mut self.groups[group_index];
        let was_joined = group.outage.is_none();
        group.delay_next_dial(context, is_rejected);
        if is_rejected && !was_joined && group.primary == group.invitation.hub {
            group.select_next_invitation();
        }
        group.is_active = group.has_agents();
        if group.last_error.is_none() && !is_rejected && !self.is_stopping {
            tracing::warn!(hub = %group.primary, ?reason, "no link to the serving hub");
        }
        group.last_error = Some(reason);
        context.emit(Event::GroupDisconnected { home: group.invitation.hub, was_joined });
    }

    /// Each change makes the node send its watch list again. So an open lookup link is replaced only
    /// if it has stalled, or if its hub has none of the node's agents and another connected hub has
    /// some. A removed hub may still run, but the broadcast no longer reaches it.
    fn select_lookup_link(&mut self, context: &mut Context) {
        let link = (self.groups.iter())
            .filter(|(_, group)| context.federation.get_hub(group.primary).is_some())
            .filter_map(|(&home, group)| Some((self.get_first_link(home)?, group)))
            .max_by_key(|&(link, group)| {
                (!group.dialer.is_stalled(), group.has_agents(), self.lookup_link == Some(link))
            })
            .map(|(link, _)| link);
        if std::mem::replace(&mut self.lookup_link, link) != link {
            context.emit(Event::LookupLinkChanged { link });
        }
    }
}

impl SlotId {
    fn is_first(self) -> bool {
        self.index == 0
    }
}

impl GroupLinks {
    fn list_agents(&self, index: usize) -> impl Iterator<Item = AgentId> {
        let slots = if index == 0 { &self.slots[..] } else { &self.slots[index..=index] };
        slots.iter().flat_map(|slot| &slot.agents).copied()
    }

    fn has_agents(&self) -> bool {
        self.list_agents(0).next().is_some()
    }

    fn is_primary_failing(&self) -> bool {
        self.outage.is_some() || self.dialer.is_stalled()
    }

    fn delay_next_dial(&mut self, context: &mut Context, is_rejected: bool) {
        let now = context.io.now.monotonic;
        let started_at = self.outage.as_ref().map_or(now, |outage| outage.started_at);
        let delay = if is_rejected {
            REFUSED_REDIAL_DELAY
        } else {
            // A standby link announces the next primary, so the node then backs off exponentially.
            let divisor = if self.expects_takeover() { 1 } else { REDIAL_DELAY_DIVISOR };
            (now.duration_since(started_at) / divisor).clamp(MIN_REDIAL_DELAY, MAX_REDIAL_DELAY)
        };
        let next_dial_at = now + context.io.rng.random_range(delay / 2..=delay);
        self.outage = Some(Outage { started_at, next_dial_at });
    }

    fn get_next_dial_time(&self) -> Option<Instant> {
        let needs_dial =
            self.is_active && self.slots[0].link.is_none() && !self.dialer.has_direct_attempt();
        needs_dial.then_some(self.outage.as_ref()?.next_dial_at)
    }
}

/// Returns `None` if `hub` is not in the federation.
pub(crate) fn dial_hub(context: &mut Context, hub: HubId) -> Option<LinkId> {
    let (io, destination) = create_destination(context, hub, &[]);
    destination.dial(io, Route::Direct)
}

pub(crate) fn create_destination<'a>(
    context: &'a mut Context,
    hub: HubId,
    tickets: &'a [Ticket],
) -> (&'a mut Io<Reply>, Destination<'a>) {
    let (federation, peer_addresses) = (&*context.federation, &context.config.peer_addresses);
    (context.io, Destination { hub, federation, peer_addresses, tickets })
}
