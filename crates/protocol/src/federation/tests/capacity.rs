//! The choice of cosigners with `size` hints.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::placement::{describe_hubs, list_local_member_counts, place_both_ways};
use super::*;

/// Two areas with three regions of four hubs each.
fn describe_sized_hubs(sizes: impl IntoIterator<Item = (usize, u32, u32)>) -> Vec<HubDescriptor> {
    let mut hubs = describe_hubs(&[&[4, 4, 4], &[4, 4, 4]], 24);
    for (index, agents, capacity) in sizes {
        hubs[index].location.size = Some(HubSize { agents, capacity: capacity.try_into().ok() });
    }
    hubs
}

fn list_cosigners(federation: &Federation, home: usize) -> BTreeSet<usize> {
    let group = federation.get_group(federation.hubs()[home].id).unwrap();
    group.cosigners.iter().map(|&hub| federation.get_index(hub).unwrap()).collect()
}

fn count_held_agents(federation: &Federation, hub: &HubEntry) -> u32 {
    let groups = federation.groups().filter(|group| group.contains(hub.id));
    groups
        .map(|group| federation.file().get_size(federation.get_hub(group.home).unwrap()).agents)
        .sum()
}

#[test]
fn large_group_gets_the_large_hubs_even_outside_its_area() {
    let large_hubs = [2, 7, 9, 14, 21];
    let sizes = large_hubs.map(|hub| (hub, 0, 600_000)).into_iter().chain([(11, 500_000, 600_000)]);
    for federation in place_both_ways(describe_sized_hubs(sizes)) {
        assert_eq!(list_cosigners(&federation, 11), large_hubs.into());
    }
}

#[test]
fn groups_share_a_hub_only_within_its_capacity() {
    let sizes = (0..24).map(|hub| (hub, if hub % 8 == 7 { 500_000 } else { 10_000 }, 600_000));
    for federation in place_both_ways(describe_sized_hubs(sizes)) {
        assert!(federation.hubs().iter().all(|hub| count_held_agents(&federation, hub) <= 600_000));
    }
}

#[test]
fn group_stays_in_its_area_if_every_hub_is_too_small() {
    let sizes = (0..24).map(|hub| (hub, if hub == 0 { 500_000 } else { 5000 - hub as u32 }, 0));
    for federation in place_both_ways(describe_sized_hubs(sizes)) {
        assert_eq!(list_local_member_counts(&federation), [5; 24]);
    }
}

#[test]
fn reassignment_ends_with_any_sizes() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    for _ in 0..20 {
        let sizes = (0..24).map(|hub| (hub, rng.random_range(0..300), rng.random_range(1..1200)));
        let [_, reassigned] = place_both_ways(describe_sized_hubs(sizes));
        assert!(reassigned.version() < 20, "{} versions", reassigned.version());
    }
}

#[test]
fn size_is_signed_and_outlasts_a_change_of_location() {
    let size = HubSize { agents: 7, capacity: None };
    let change = FederationChange::SetSize { hub: "HUB1".into(), size };
    let sized = apply_change(&create_file(3, 3), change).pop().unwrap();
    let change = FederationChange::SetLocation { hub: "hub1".into(), location: Default::default() };
    let moved = apply_change(sized.file(), change).pop().unwrap();
    let mut file = FederationFile::from_json(&moved.file().to_json()).unwrap();
    assert_eq!(file.get_size(&file.hubs[1]), size);
    assert!(Federation::new(file.clone()).is_ok());

    file.set_size("hub1", HubSize { agents: 8, capacity: None }).unwrap();
    assert!(matches!(Federation::new(file), Err(FederationError::TooFewSignatures { .. })));
}
