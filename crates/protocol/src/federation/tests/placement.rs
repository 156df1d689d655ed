//! The choice of cosigners with `area` hints, at the founding and in an existing federation.

use std::collections::BTreeMap;

use super::*;

/// Created and signed by release 0.3, with regions and failure domains.
const EARLIER_FILE: &str = include_str!("release-0.3.json");

/// Each item is an area, and has the hub count of each of its regions. A site has two hubs.
type Layout<'a> = &'a [&'a [usize]];

pub(super) fn describe_hubs(layout: Layout, operator_count: usize) -> Vec<HubDescriptor> {
    let mut hubs = Vec::new();
    for (area, regions) in layout.iter().enumerate() {
        for (region, &hub_count) in regions.iter().enumerate() {
            for index in 0..hub_count {
                let location = HubLocation {
                    area: Some(format!("Area{area}")),
                    region: Some(format!("{area}-{region}")),
                    failure_domain: Some(format!("{area}-{region}-{}", index / 2)),
                    size: None,
                };
                hubs.push(HubDescriptor {
                    location,
                    ..build_descriptor(hubs.len(), operator_count)
                });
            }
        }
    }
    hubs
}

pub(super) fn found_federation(hubs: Vec<HubDescriptor>) -> Federation {
    Federation::new(FederationFile::create_signed(hubs, &create_maintainer_key(), Timestamp(1)))
        .unwrap()
}

/// Founds the federation without areas and sizes, adds them, and returns each version of the reassignment.
fn reassign_federation(hubs: Vec<HubDescriptor>) -> Vec<Federation> {
    let locations = hubs.iter().map(|hub| (hub.id, hub.location.clone())).collect();
    let clear_area = |mut hub: HubDescriptor| {
        (hub.location.area, hub.location.size) = (None, None);
        hub
    };
    let spread = found_federation(hubs.into_iter().map(clear_area).collect());
    let mut file = FederationFile { locations, ..spread.file().clone() };
    file.sign(&create_maintainer_key());
    let mut versions = apply_change(&file, FederationChange::ReassignCosigners);
    versions.insert(0, Federation::new(file).unwrap());
    versions
}

pub(super) fn place_both_ways(hubs: Vec<HubDescriptor>) -> [Federation; 2] {
    [found_federation(hubs.clone()), reassign_federation(hubs).pop().unwrap()]
}

fn is_local(federation: &Federation, group: &Group, hub: HubId) -> bool {
    let locations = &federation.file().locations;
    locations[&hub].area == locations[&group.home].area
}

pub(super) fn list_local_member_counts(federation: &Federation) -> Vec<usize> {
    let count_members =
        |group: &Group| group.members().filter(|hub| is_local(federation, group, *hub)).count();
    federation.groups().map(count_members).collect()
}

/// Returns the most members of one group that have the same `get_key`.
fn find_largest_share(federation: &Federation, get_key: impl Fn(&HubEntry) -> String) -> usize {
    let mut counts = BTreeMap::<_, usize>::new();
    for group in federation.groups() {
        for hub in group.members() {
            *counts.entry((group.home, get_key(federation.get_hub(hub).unwrap()))).or_default() +=
                1;
        }
    }
    counts.into_values().max().unwrap()
}

/// Returns the most local seats and the most remote seats that a hub has.
fn find_highest_seat_counts(federation: &Federation) -> [usize; 2] {
    [true, false].map(|is_local_seat| {
        let mut counts = BTreeMap::<_, usize>::new();
        for group in federation.groups() {
            for &hub in &group.cosigners {
                *counts.entry(hub).or_default() +=
                    usize::from(is_local(federation, group, hub) == is_local_seat);
            }
        }
        counts.into_values().max().unwrap()
    })
}

#[test]
fn earlier_file_keeps_its_signature_and_its_choice_of_cosigners() {
    let file = FederationFile::from_json(EARLIER_FILE).unwrap();
    assert!(!file.to_json().contains("area"));
    let mut reassigned = Federation::new(file.clone()).unwrap().file().clone();
    reassigned.assign_founding_cosigners();
    assert_eq!(reassigned.hubs, file.hubs);
}

#[test]
fn area_is_signed() {
    let federation = found_federation(describe_hubs(&[&[2], &[2]], 4));
    let json = federation.file().to_json();
    assert_eq!(FederationFile::from_json(&json).unwrap(), *federation.file());
    let edited = FederationFile::from_json(&json.replace("Area1", "Area0")).unwrap();
    assert!(matches!(Federation::new(edited), Err(FederationError::TooFewSignatures { .. })));
}

#[test]
fn five_members_are_local_and_spread_with_a_balanced_load() {
    let cases: [(Layout, usize); 4] = [
        (&[&[6], &[6], &[6]], 18),
        (&[&[14], &[13], &[13]], 25),
        (&[&[8, 6, 6], &[4, 4, 4], &[8]], 25),
        (&[&[150, 150, 100, 3], &[100, 100, 97], &[300]], 400),
    ];
    for (layout, operator_count) in cases {
        for federation in place_both_ways(describe_hubs(layout, operator_count)) {
            let file = federation.file();
            let local_counts = BTreeSet::from_iter(list_local_member_counts(&federation));
            assert_eq!(local_counts, [5].into(), "{layout:?}");
            assert_eq!(find_largest_share(&federation, |hub| hub.operator.clone()), 1);
            assert_eq!(find_largest_share(&federation, |hub| file.get_failure_domain(hub)), 2);
            let [local_count, remote_count] = find_highest_seat_counts(&federation);
            assert!(
                local_count <= 7 && remote_count <= 3,
                "{layout:?}: {local_count}, {remote_count}"
            );
        }
    }
}

#[test]
fn small_area_gives_all_its_hubs() {
    for federation in place_both_ways(describe_hubs(&[&[1], &[3], &[4], &[6]], 14)) {
        let expected = [vec![1], vec![3; 3], vec![4; 4], vec![5; 6]].concat();
        assert_eq!(list_local_member_counts(&federation), expected);
    }
}

#[test]
fn operator_diversity_outranks_the_area() {
    let mut hubs = describe_hubs(&[&[8], &[8]], 16);
    for (index, hub) in hubs[..8].iter_mut().enumerate() {
        hub.operator = format!("shared{}", index % 2);
    }
    for federation in place_both_ways(hubs) {
        assert_eq!(find_largest_share(&federation, |hub| hub.operator.clone()), 1);
        assert_eq!(list_local_member_counts(&federation), [[2; 8], [5; 8]].concat());
    }
}

#[test]
fn majority_outlives_any_region_that_is_not_the_whole_area() {
    for federation in place_both_ways(describe_hubs(&[&[6, 6], &[6, 6]], 24)) {
        let get_region = |hub: &HubEntry| federation.file().get_region(hub).unwrap();
        assert_eq!(find_largest_share(&federation, get_region), 2);
        assert_eq!(list_local_member_counts(&federation), [4; 24]);
    }
}

#[test]
fn only_hub_of_a_third_region_does_not_cosign_for_the_whole_area() {
    for federation in place_both_ways(describe_hubs(&[&[30, 30, 1], &[60]], 121)) {
        assert_eq!(find_highest_seat_counts(&federation)[0], 10);
        assert!(list_local_member_counts(&federation).iter().all(|count| *count >= 4));
    }
}

#[test]
fn hubs_on_one_host_are_placed_by_area() {
    let mut hubs = describe_hubs(&[&[6], &[6], &[6]], 18);
    hubs.iter_mut().for_each(|hub| hub.location.failure_domain = Some("host".into()));
    for federation in place_both_ways(hubs) {
        assert_eq!(list_local_member_counts(&federation), [5; 18]);
    }
}

#[test]
fn reassignment_keeps_the_diversity_in_every_version_and_ends() {
    let versions = reassign_federation(describe_hubs(&[&[8, 6, 6], &[4, 4, 4], &[8]], 25));
    assert!((3..=7).contains(&(versions.len() - 1)), "{}", versions.len());
    for federation in &versions {
        assert_eq!(find_largest_share(federation, |hub| hub.operator.clone()), 1);
        assert!(
            find_largest_share(federation, |hub| federation.file().get_failure_domain(hub)) <= 2
        );
    }
    let last = versions.last().unwrap().file();
    assert!(apply_change(last, FederationChange::ReassignCosigners).is_empty());
}
