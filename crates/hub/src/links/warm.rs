//! Keeps links open ahead of their use, since a dial adds two round trips to the mail that awaits it.
//!
//! A hub keeps `warm_link_count` links however idle they are. If that covers the federation, it is
//! **fully meshed**: it dials every hub at its start, and again whenever a link fails.

use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{HubId, Instant};
use zoweave_runtime::LinkId;

use super::{DialState, Links};
use crate::{Context, Event};

/// Between the dials to an unreachable hub for which nothing waits. A hub that starts dials in by itself.
pub(super) const WARM_REDIAL_DELAY: Duration = Duration::from_secs(30);
/// A dial and the peer's dial in return take five round trips.
const WARM_UP_TIMEOUT: Duration = Duration::from_secs(2);

/// The first dials of a process.
#[derive(Default)]
pub(super) struct WarmUp {
    /// The hubs that lack a link in either direction, unless a dial has failed, and whether each has dialed in.
    pending_hubs: HashMap<HubId, bool>,
    deadline: Instant,
}

impl Links {
    /// Returns until when a start may still be opening links. [`Event::WarmUpFinished`] ends that earlier.
    pub fn get_warm_up_deadline(&self) -> Option<Instant> {
        (!self.warm_up.pending_hubs.is_empty()).then_some(self.warm_up.deadline)
    }
}

impl Context<'_> {
    pub(crate) fn start_warm_up(&mut self) {
        self.links.warm_up.deadline = self.io.now.monotonic + WARM_UP_TIMEOUT;
        self.open_warm_links();
    }

    /// Requests a link to each other hub if this one is fully meshed.
    pub(crate) fn open_warm_links(&mut self) {
        let (federation, is_fully_meshed) = (self.federation.clone(), self.is_fully_meshed());
        for hub in federation.hubs().iter().filter(|_| is_fully_meshed) {
            self.warm_up_link(hub.id);
        }
    }

    /// As [`Self::connect_to_hub`]. Shortly after the start, a failback waits for that link.
    pub(crate) fn warm_up_link(&mut self, hub: HubId) -> Option<LinkId> {
        let link = self.connect_to_hub(hub);
        if let Some(peer) = self.links.peers.get(&hub)
            && peer.state == DialState::Dialing
            && self.io.now.monotonic < self.links.warm_up.deadline
        {
            let has_dialed_in = peer.clock_offset_ms.is_some();
            self.links.warm_up.pending_hubs.entry(hub).or_insert(has_dialed_in);
        }
        link
    }

    pub(super) fn is_fully_meshed(&self) -> bool {
        self.federation.hubs().len() <= self.config.warm_link_count + 1
            && self.federation.get_hub(self.hub_id).is_some()
    }

    pub(super) fn has_excess_links(&self) -> bool {
        let peers = self.links.peers.values();
        peers.filter(|peer| matches!(peer.state, DialState::Connected(_))).count()
            > self.config.warm_link_count
    }

    /// Records a hello of `hub`, on a link that it has dialed if `is_inbound`.
    pub(super) fn record_warm_up_hello(&mut self, hub: HubId, is_inbound: bool) {
        let Some(has_dialed_in) = self.links.warm_up.pending_hubs.get_mut(&hub) else { return };
        *has_dialed_in |= is_inbound;
        if *has_dialed_in && self.links.get_outbound_link(hub).is_some() {
            self.end_warm_up_of(hub);
        }
    }

    pub(super) fn end_warm_up_of(&mut self, hub: HubId) {
        let pending_hubs = &mut self.links.warm_up.pending_hubs;
        if pending_hubs.swap_remove(&hub).is_some() && pending_hubs.is_empty() {
            self.emit(Event::WarmUpFinished);
        }
    }
}
