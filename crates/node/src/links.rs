//! The node's links to the hubs that serve its agents' groups.
//!
//! Agents are assigned to slots of at most `agents_per_link` agents, and each slot keeps one link
//! open. While a hub is unreachable only one slot dials it, so thousands of links cost the same as
//! one. Once that link has joined, the other slots follow, those with waiting work first.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::{Hello, LinkError, SessionFrame};
use zoweave_protocol::{AgentId, Digest, HubId, Instant, Invitation, ProcessId};
use zoweave_runtime::{LinkId, Timers};

use crate::{Context, Event};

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
    join_timers: Timers<LinkId>,
    primary_link: Option<LinkId>,
    is_stopping: bool,
}

struct HubLinks {
    invitation: Invitation,
    slots: Vec<Slot>,
    /// The indexes of the slots without a link, in dial order.
    dial_queue: BTreeSet<(DialPriority, usize)>,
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
            hub.invitation = invitation;
            hub.outage = hub.outage.take().and(outage);
            return;
        }
        let hub = HubLinks {
            invitation,
            slots: Vec::new(),
            dial_queue: BTreeSet::new(),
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

    pub(crate) fn handle_link_opened(&mut self, link: LinkId, binding: Digest) {
        if let Some(connection) = self.connections.get_mut(&link) {
            connection.binding = Some(binding);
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
        if hub.last_error.take().is_some() {
            tracing::info!(hub = %hub.invitation.hub, "connected to the home hub");
        }
        let previous_process_id = std::mem::replace(&mut hub.process_id, hub_process_id);
        let is_hub_restarted = previous_process_id != hub_process_id;
        context.emit(Event::LinkUp { slot, is_hub_restarted });
        self.select_primary_link(context);
    }

    /// Dials again if the slot has agents.
    pub(crate) fn handle_link_closed(
        &mut self,
        context: &mut Context,
        link: LinkId,
        reason: String,
    ) {
        let Some(Connection { slot, refusal, .. }) = self.connections.swap_remove(&link) else {
            return;
        };
        self.join_timers.cancel(&link);
        let hub = &mut self.hubs[slot.hub_index];
        hub.schedule_redial(context, slot.index, refusal.is_some());
        if !hub.has_agents_for(slot.index) {
            hub.slots[slot.index].is_active = false;
            hub.dial_queue.retain(|(_, index)| *index != slot.index);
        }
        if hub.last_error.is_none() && refusal.is_none() && !self.is_stopping {
            tracing::warn!(hub = %hub.invitation.hub, ?reason, "no link to the home hub");
        }
        hub.last_error = Some(refusal.unwrap_or(reason));
        let was_joined = hub.slots[slot.index].joined.take().is_some();
        context.emit(Event::SlotClosed { slot, was_joined });
        if was_joined {
            context.emit(Event::LinkDown { link });
            self.select_primary_link(context);
        } else {
            hub.dialing_count -= 1;
        }
    }

    pub(crate) fn flush(&mut self, context: &mut Context) {
        self.select_primary_link(context);
        let now = context.io.now.monotonic;
        while let Some(link) = self.join_timers.pop_due(now) {
            context.io.close(link);
        }
        for (hub_index, (serving_hub, hub)) in self.hubs.iter_mut().enumerate() {
            while !self.is_stopping
                && hub.get_next_dial_time().is_some_and(|time| time <= now)
                && let Some((_, index)) = hub.dial_queue.pop_first()
            {
                let Some(link) = dial_hub(context, serving_hub.member) else {
                    hub.last_error = Some("the hub is not in the federation file".to_owned());
                    hub.schedule_redial(context, index, true);
                    break;
                };
                let (invitation, process_id) = (hub.invitation.clone(), context.process_id);
                context.io.send_early(link, SessionFrame::Join { invitation, process_id });
                hub.dialing_count += 1;
                let slot = SlotId { hub_index, index };
                let connection =
                    Connection { slot, binding: None, hub_process_id: None, refusal: None };
                self.connections.insert(link, connection);
                self.join_timers.set(link, now + JOIN_TIMEOUT);
            }
        }
    }

    pub(crate) fn next_timeout(&self) -> Option<Instant> {
        let dial_times = self.hubs.values().filter_map(HubLinks::get_next_dial_time);
        dial_times.filter(|_| !self.is_stopping).chain(self.join_timers.next()).min()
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

    fn schedule_redial(&mut self, context: &mut Context, index: usize, is_refused: bool) {
        let now = context.io.now.monotonic;
        let started_at = self.outage.as_ref().map_or(now, |outage| outage.started_at);
        let delay = if is_refused {
            REFUSED_REDIAL_DELAY
        } else {
            (now.duration_since(started_at) / REDIAL_DELAY_DIVISOR)
                .clamp(MIN_REDIAL_DELAY, MAX_REDIAL_DELAY)
        };
        let next_dial_at = now + context.io.rng.random_range(delay / 2..=delay);
        self.outage = Some(Outage { started_at, next_dial_at });
        self.enqueue_dial(index);
    }

    fn get_next_dial_time(&self) -> Option<Instant> {
        self.dial_queue.first()?;
        match &self.outage {
            Some(outage) => (self.dialing_count == 0).then_some(outage.next_dial_at),
            None => (self.dialing_count < MAX_CONCURRENT_DIAL_COUNT).then(Instant::default),
        }
    }
}

/// Returns `None` if `hub` is not in the federation.
pub(crate) fn dial_hub(context: &mut Context, hub: HubId) -> Option<LinkId> {
    let entry = context.federation.get_hub(hub)?;
    let address = entry.select_address(&context.config.peer_addresses);
    Some(context.io.dial(address, hub.public_key()))
}
