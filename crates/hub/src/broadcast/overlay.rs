//! Direct fan-out: the origin sends each bulletin to every hub, and dials those that it has no link
//! to. Neighbors, which reconcile with each other, are a hub's cosigners and the hubs whose distance
//! in the federation file has one non-zero digit in base [`RADIX`].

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

    /// Queues a bulletin of this hub for every other hub. No hub relays another's bulletins.
    pub fn queue_bulletin(&mut self, context: &Context, bulletin: &Bulletin) {
        if bulletin.origin == context.hub_id {
            for hub in context.federation.hubs().iter().filter(|hub| hub.id != context.hub_id) {
                self.queued_bulletins.entry(hub.id).or_default().push(bulletin.clone());
            }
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
