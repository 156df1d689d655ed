//! Which hubs exchange bulletins, and the spanning tree that each origin's bulletins follow.
//!
//! Hubs form a ring in the order of the federation file. A hub's neighbors are its cosigners and
//! the hubs whose distance has one non-zero digit in base [`RADIX`]. A bulletin reaches the hub at
//! distance `d` from its origin in one hop per non-zero digit of `d`, highest digit first. So degree
//! and depth are logarithmic, each hub gets one copy, and no tree is stored or negotiated.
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

use crate::Context;

/// Gives 8 neighbors and 3 hops among 40 hubs, and 15 neighbors and 5 hops among 1,000.
const RADIX: usize = 4;
/// With a tenth of the hubs dead, one of these nearly always has what the tree failed to deliver.
const DISTANT_NEIGHBOR_COUNT: usize = 4;
/// In bytes: about 4,000 copies of a single rotation per second. A mass rotation exceeds it, and the
/// tree then spreads the load over all hubs.
const DIRECT_RATE: Rate = Rate { tokens_per_second: 2 << 20, burst_tokens: 4 << 20 };

#[derive(Default)]
pub(super) struct Overlay {
    /// The hubs whose last link closed or failed to open.
    unreachable_hubs: HashSet<HubId>,
    queued_publications: HashMap<HubId, Vec<Publication>>,
    direct_bucket: TokenBucket,
}

impl Overlay {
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
    /// Instead of an unreachable child, it goes to that child's children, over new links.
    pub fn queue_for_children(&mut self, context: &mut Context, publication: &Publication) {
        let federation = context.federation.clone();
        let (Some(origin_index), Some(own_index)) = (
            federation.get_index(publication.bulletin.origin),
            federation.get_index(context.hub_id),
        ) else {
            return;
        };
        let hub_count = federation.hubs().len();
        let mut parents = vec![(own_index + hub_count - origin_index) % hub_count];
        while let Some(parent) = parents.pop() {
            for distance in list_children(parent, hub_count) {
                let child_index = (origin_index + distance) % hub_count;
                if publication.direct_recipients.contains(child_index) {
                    continue;
                }
                let child = federation.hubs()[child_index].id;
                if !self.is_unreachable(child) {
                    context.connect_to_hub(child);
                    self.queue_publication(child, publication);
                } else if self.is_mostly_connected(context) {
                    context.connect_to_hub(child);
                    parents.push(distance);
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

    /// A hub that is cut off would otherwise dial the whole federation.
    fn is_mostly_connected(&self, context: &Context) -> bool {
        let neighbors = list_neighbors(context.federation, context.hub_id);
        2 * neighbors.iter().filter(|&&hub| self.is_unreachable(hub)).count() <= neighbors.len()
    }
}

/// Lists the hubs that `hub` keeps a link to and reconciles with.
pub(super) fn list_neighbors(federation: &Federation, hub: HubId) -> HashSet<HubId> {
    let (Some(index), Some(group)) = (federation.get_index(hub), federation.get_group(hub)) else {
        return HashSet::default();
    };
    let hubs = federation.hubs();
    (list_children(0, hubs.len()).map(|distance| hubs[(index + distance) % hubs.len()].id))
        .chain(group.cosigners.iter().copied())
        .collect()
}

/// Whether `neighbor` is one of the neighbors farthest from `hub`. A subtree is a contiguous part of
/// the ring, so these are the least likely to miss a bulletin together with `hub`.
pub(super) fn is_distant_neighbor(federation: &Federation, hub: HubId, neighbor: HubId) -> bool {
    let hub_count = federation.hubs().len();
    federation.get_index(hub).zip(federation.get_index(neighbor)).is_some_and(|(start, end)| {
        let distance = (end + hub_count - start) % hub_count;
        let mut distances = list_children(0, hub_count).skip_while(|other| *other < distance);
        distances.next() == Some(distance) && distances.count() < DISTANT_NEIGHBOR_COUNT
    })
}

/// Lists the distances that replace one trailing zero digit of `distance`.
fn list_children(distance: usize, hub_count: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(1), |unit| Some(unit * RADIX))
        .take_while(move |unit| *unit < hub_count && distance.is_multiple_of(unit * RADIX))
        .flat_map(move |unit| (1..RADIX).map(move |digit| distance + digit * unit))
        .filter(move |child| *child < hub_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tree_reaches_each_hub_once_over_neighbor_links_at_logarithmic_depth() {
        for hub_count in (2..70).chain([200, 1000]) {
            let neighbor_distances: Vec<_> = list_children(0, hub_count).collect();
            let mut depths = vec![None; hub_count];
            depths[0] = Some(0);
            for parent in 0..hub_count {
                let depth = depths[parent].expect("a nearer hub is the parent");
                assert!(depth <= (hub_count - 1).ilog(RADIX) + 1);
                for child in list_children(parent, hub_count) {
                    assert!(neighbor_distances.contains(&(child - parent)));
                    assert_eq!(depths[child].replace(depth + 1), None);
                }
            }
        }
    }
}
