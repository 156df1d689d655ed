//! Which hubs exchange bulletins, and the spanning tree that each origin's bulletins follow.
//!
//! Hubs form a ring in the order of the federation file. A hub's neighbors are its cosigners and
//! the hubs whose distance has one non-zero digit in base [`RADIX`]. A bulletin reaches the hub at
//! distance `d` from its origin in one hop per non-zero digit of `d`, highest digit first. So degree
//! and depth are logarithmic, each hub gets one copy, and no tree is stored or negotiated.

use zoweave_protocol::bulletin::Bulletin;
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::{BroadcastFrame, split_into_batches};
use zoweave_protocol::{Federation, HubId};

use crate::Context;

/// Gives 8 neighbors and 3 hops among 40 hubs, and 15 neighbors and 5 hops among 1,000.
const RADIX: usize = 4;

#[derive(Default)]
pub(super) struct Overlay {
    /// The hubs whose last link closed or failed to open.
    unreachable_hubs: HashSet<HubId>,
    queued_bulletins: HashMap<HubId, Vec<Bulletin>>,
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

    /// Queues `bulletin` for this hub's children. If it `may_bypass` an unreachable child, it goes
    /// to that child's children, over new links.
    pub fn queue_bulletin(&mut self, context: &mut Context, bulletin: &Bulletin, may_bypass: bool) {
        let federation = context.federation.clone();
        let (Some(origin_index), Some(own_index), Some(group)) = (
            federation.get_index(bulletin.origin),
            federation.get_index(context.hub_id),
            federation.get_group(bulletin.origin),
        ) else {
            return;
        };
        // Cosigners publish what they do not see in time, so they hear from the origin directly.
        let mut recipients =
            if own_index == origin_index { group.cosigners.clone() } else { Vec::new() };
        let hub_count = federation.hubs().len();
        let mut parents = vec![(own_index + hub_count - origin_index) % hub_count];
        while let Some(parent) = parents.pop() {
            for distance in list_children(parent, hub_count) {
                let child = federation.hubs()[(origin_index + distance) % hub_count].id;
                if !self.is_unreachable(child) {
                    recipients.extend(Some(child).filter(|_| !group.contains(child)));
                } else if may_bypass && self.is_mostly_connected(context) {
                    context.connect_to_hub(child);
                    parents.push(distance);
                }
            }
        }
        for hub in recipients {
            self.queued_bulletins.entry(hub).or_default().push(bulletin.clone());
        }
    }

    /// Sends without waiting for the disk: a bulletin is signed, and implies nothing about this hub.
    pub fn flush(&mut self, context: &mut Context) {
        for (hub, bulletins) in self.queued_bulletins.drain(..) {
            for batch in split_into_batches(bulletins) {
                context.send_early_to_hub(hub, BroadcastFrame::Publish(batch));
            }
        }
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
