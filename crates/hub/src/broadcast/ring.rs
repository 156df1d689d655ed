//! The order of the hubs, from which each hub's neighbors and each origin's spanning tree follow.
//!
//! A hub's neighbors are its cosigners and the hubs whose distance has one non-zero digit in base
//! [`RADIX`]. A bulletin reaches the hub at distance `d` from its origin in one hop per non-zero
//! digit of `d`, highest digit first. So degree and depth are logarithmic, each hub gets one copy,
//! and no tree is stored or negotiated. The hubs of an area are adjacent, so the last hops are short.

use zoweave_protocol::collections::HashSet;
use zoweave_protocol::{Federation, HubId};

/// Gives 8 neighbors and 3 hops among 40 hubs, and 15 neighbors and 5 hops among 1,000.
const RADIX: usize = 4;
/// With a tenth of the hubs dead, one of these nearly always has what the tree failed to deliver.
const DISTANT_NEIGHBOR_COUNT: usize = 4;

pub(super) struct Ring {
    federation_version: u32,
    hubs: HashSet<HubId>,
}

impl Ring {
    pub fn new(federation: &Federation) -> Self {
        let (file, mut hubs) = (federation.file(), Vec::from_iter(federation.hubs()));
        hubs.sort_by_cached_key(|hub| (file.get_area(hub), file.get_region(hub)));
        let hubs = hubs.into_iter().map(|hub| hub.id).collect();
        Self { federation_version: federation.version(), hubs }
    }

    pub fn update(&mut self, federation: &Federation) {
        if self.federation_version != federation.version() {
            *self = Self::new(federation);
        }
    }

    /// Lists the children of `parent` in the tree of `origin`.
    pub fn list_children(&self, origin: HubId, parent: HubId) -> impl Iterator<Item = HubId> {
        let (start, hub_count) = (self.hubs.get_index_of(&origin), self.hubs.len());
        start.zip(self.compute_distance(origin, parent)).into_iter().flat_map(
            move |(start, distance)| {
                list_child_distances(distance, hub_count)
                    .map(move |distance| self.hubs[(start + distance) % hub_count])
            },
        )
    }

    /// Lists the hubs that `hub` keeps a link to and reconciles with.
    pub fn list_neighbors(&self, federation: &Federation, hub: HubId) -> HashSet<HubId> {
        let cosigners = federation.get_group(hub).into_iter().flat_map(|group| &group.cosigners);
        self.list_children(hub, hub).chain(cosigners.copied()).collect()
    }

    /// Whether `neighbor` is one of the neighbors farthest from `hub`. A subtree is a contiguous part
    /// of the ring, so these are the least likely to miss a bulletin together with `hub`.
    pub fn is_distant_neighbor(&self, hub: HubId, neighbor: HubId) -> bool {
        self.compute_distance(hub, neighbor).is_some_and(|distance| {
            let mut distances =
                list_child_distances(0, self.hubs.len()).skip_while(|other| *other < distance);
            distances.next() == Some(distance) && distances.count() < DISTANT_NEIGHBOR_COUNT
        })
    }

    fn compute_distance(&self, start: HubId, end: HubId) -> Option<usize> {
        let (start, end) = (self.hubs.get_index_of(&start)?, self.hubs.get_index_of(&end)?);
        Some((end + self.hubs.len() - start) % self.hubs.len())
    }
}

/// Lists the distances that replace one trailing zero digit of `distance`.
fn list_child_distances(distance: usize, hub_count: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(1), |unit| Some(unit * RADIX))
        .take_while(move |unit| *unit < hub_count && distance.is_multiple_of(unit * RADIX))
        .flat_map(move |unit| (1..RADIX).map(move |digit| distance + digit * unit))
        .filter(move |child| *child < hub_count)
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::federation::{FederationFile, HubDescriptor, HubLocation};
    use zoweave_protocol::{SigningKey, Timestamp};

    use super::*;

    #[test]
    fn tree_crosses_between_three_areas_at_most_twice() {
        let descriptors = (0..250).map(|index: u8| HubDescriptor {
            name: format!("hub{index}"),
            id: SigningKey::from_seed([index; 32]).public_key().into(),
            operator: format!("operator{index}"),
            address: format!("hub{index}.invalid:7400"),
            location: HubLocation {
                area: Some(format!("area{}", index % 3)),
                ..Default::default()
            },
        });
        let key = SigningKey::from_seed([255; 32]);
        let file = FederationFile::create_signed(descriptors.collect(), &key, Timestamp(0));
        let federation = Federation::new(file).unwrap();
        let ring = Ring::new(&federation);
        let get_area = |hub| federation.file().get_area(federation.get_hub(hub).unwrap());
        for origin in federation.hubs() {
            let mut parents = vec![(origin.id, 0)];
            while let Some((parent, crossing_count)) = parents.pop() {
                assert!(crossing_count <= 2);
                parents.extend(ring.list_children(origin.id, parent).map(|child| {
                    (child, crossing_count + u32::from(get_area(child) != get_area(parent)))
                }));
            }
        }
    }

    #[test]
    fn tree_reaches_each_hub_once_over_neighbor_links_at_logarithmic_depth() {
        for hub_count in (2..70).chain([200, 1000]) {
            let neighbor_distances: Vec<_> = list_child_distances(0, hub_count).collect();
            let mut depths = vec![None; hub_count];
            depths[0] = Some(0);
            for parent in 0..hub_count {
                let depth = depths[parent].expect("a nearer hub is the parent");
                assert!(depth <= (hub_count - 1).ilog(RADIX) + 1);
                for child in list_child_distances(parent, hub_count) {
                    assert!(neighbor_distances.contains(&(child - parent)));
                    assert_eq!(depths[child].replace(depth + 1), None);
                }
            }
        }
    }
}
