//! Sends bulletins along the spanning tree of their origin, which [`Ring`] defines.
//!
//! Each hop costs a network delay, so the origin sends an urgent bulletin itself over every link
//! that its traffic keeps open anyway, and the tree skips those hubs. journal/broadcast.md compares
//! this with the tree alone and with direct fan-out alone.

use zoweave_protocol::bulletin::Bulletin;
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::broadcast::{HubSet, Publication};
use zoweave_protocol::wire::{BroadcastFrame, split_into_batches};
use zoweave_protocol::{Federation, HubId};
use zoweave_runtime::token_bucket::{Rate, TokenBucket};

use super::ring::Ring;
use crate::Context;

/// In bytes: about 4,000 copies of a single rotation per second. A mass rotation exceeds it, and the
/// tree then spreads the load over all hubs.
const DIRECT_RATE: Rate = Rate { tokens_per_second: 2 << 20, burst_tokens: 4 << 20 };

pub(super) struct Overlay {
    pub ring: Ring,
    /// The hubs whose last link closed or failed to open.
    unreachable_hubs: HashSet<HubId>,
    queued_publications: HashMap<HubId, Vec<Publication>>,
    direct_bucket: TokenBucket,
}

impl Overlay {
    pub fn new(federation: &Federation) -> Self {
        let (unreachable_hubs, queued_publications, direct_bucket) = Default::default();
        Self { ring: Ring::new(federation), unreachable_hubs, queued_publications, direct_bucket }
    }

    pub fn set_reachable(&mut self, hub: HubId, is_reachable: bool) {
        if is_reachable {
            self.unreachable_hubs.swap_remove(&hub);
        } else {
            self.unreachable_hubs.insert(hub);
        }
    }

    pub fn is_unreachable(&self, hub: HubId) -> bool {
        self.unreachable_hubs.contains(&hub)
    }

    /// Queues a bulletin of this hub for the hubs that get it in one hop, and returns them.
    pub fn queue_direct_copies(
        &mut self,
        context: &Context,
        bulletin: &Bulletin,
        is_urgent: bool,
    ) -> HubSet {
        // Cosigners publish what they do not see in time, so they always hear from the origin.
        let group = context.federation.get_group(context.hub_id);
        let mut hubs: HashSet<HubId> =
            group.into_iter().flat_map(|group| &group.cosigners).copied().collect();
        if is_urgent {
            let (now, byte_count) = (context.io.now.monotonic, bulletin.content.len() as u64);
            let peers = context.links.list_peers().filter(|peer| peer.is_connected);
            let peers =
                peers.take_while(|_| self.direct_bucket.try_take(DIRECT_RATE, now, byte_count));
            hubs.extend(peers.map(|peer| peer.hub));
        }
        let direct_recipients =
            hubs.iter().filter_map(|&hub| context.federation.get_index(hub)).collect();
        let publication = Publication { bulletin: bulletin.clone(), direct_recipients };
        hubs.into_iter().for_each(|hub| self.queue_publication(hub, &publication));
        publication.direct_recipients
    }

    /// Queues `publication` for those children of this hub that the origin did not send it to.
    /// It also goes to the children of a stalled or unreachable child, over new links.
    pub fn queue_for_children(&mut self, context: &mut Context, publication: &Publication) {
        let (origin, mut parents) = (publication.bulletin.origin, vec![context.hub_id]);
        while let Some(parent) = parents.pop() {
            for child in Vec::from_iter(self.ring.list_children(origin, parent)) {
                let index = context.federation.get_index(child);
                let needs_copy =
                    index.is_some_and(|index| !publication.direct_recipients.contains(index));
                if needs_copy && !self.is_unreachable(child) {
                    context.connect_to_hub(child);
                    self.queue_publication(child, publication);
                }
                if self.is_failing(context, child) && self.is_mostly_connected(context) {
                    context.connect_to_hub(child);
                    parents.push(child);
                }
            }
        }
    }

    /// Sends without waiting for the disk: a bulletin is signed, and implies nothing about this hub.
    pub fn flush(&mut self, context: &mut Context) {
        for (hub, publications) in self.queued_publications.drain(..) {
            for batch in split_into_batches(publications) {
                let frame = BroadcastFrame::Publish(batch);
                match context.links.get_outbound_link(hub) {
                    // This does not count as use, so direct copies keep no link open.
                    Some(link) => context.io.send_early(link, frame),
                    None => context.send_to_hub(hub, frame),
                }
            }
        }
    }

    fn queue_publication(&mut self, hub: HubId, publication: &Publication) {
        self.queued_publications.entry(hub).or_default().push(publication.clone());
    }

    fn is_failing(&self, context: &Context, hub: HubId) -> bool {
        self.is_unreachable(hub)
            || (context.links.get_outbound_link(hub).is_some() && !context.links.is_responsive(hub))
    }

    /// A hub that is cut off would otherwise dial the whole federation.
    fn is_mostly_connected(&self, context: &Context) -> bool {
        let neighbors = self.ring.list_neighbors(context.federation, context.hub_id);
        2 * neighbors.iter().filter(|&&hub| self.is_failing(context, hub)).count()
            <= neighbors.len()
    }
}
