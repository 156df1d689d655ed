//! Validation of federation files and of their successors.

mod capacity;
mod placement;

use std::collections::BTreeSet;

use super::*;
use crate::{Digest, SigningKey, Timestamp};

fn create_maintainer_key() -> SigningKey {
    SigningKey::from_seed([9; 32])
}

fn build_descriptor(index: usize, operator_count: usize) -> HubDescriptor {
    HubDescriptor {
        name: format!("hub{index}"),
        id: HubId(Digest::hash_bytes(&index.to_le_bytes()).0),
        operator: format!("operator{}", index % operator_count),
        address: format!("hub{index}.example:7400"),
        location: Default::default(),
    }
}

fn create_file(hub_count: usize, operator_count: usize) -> FederationFile {
    let hubs = (0..hub_count).map(|index| build_descriptor(index, operator_count)).collect();
    FederationFile::create_signed(hubs, &create_maintainer_key(), Timestamp(1))
}

#[test]
fn quorums_follow_the_hub_count() {
    for (hub_count, expected) in
        [(2, (1, 1, 1)), (3, (2, 2, 1)), (4, (3, 2, 2)), (5, (4, 3, 2)), (40, (5, 3, 3))]
    {
        for group in Federation::new(create_file(hub_count, hub_count)).unwrap().groups() {
            assert_eq!((group.cosigners.len(), group.threshold(), group.read_quorum()), expected);
        }
    }
}

#[test]
fn cosigners_belong_to_distinct_operators_and_share_the_load() {
    for (hub_count, operator_count) in [(6, 6), (40, 25), (200, 100)] {
        let federation = Federation::new(create_file(hub_count, operator_count)).unwrap();
        for group in federation.groups() {
            let operators: BTreeSet<_> =
                group.members().map(|hub| &federation.get_hub(hub).unwrap().operator).collect();
            assert_eq!(operators.len(), 6);
            let group_count =
                federation.groups().filter(|other| other.cosigners.contains(&group.home)).count();
            assert!(
                (4..=6).contains(&group_count),
                "hub_count={hub_count} group_count={group_count}"
            );
        }
    }
}

#[test]
fn each_group_has_a_near_cosigner_and_keeps_a_majority_without_any_one_region() {
    for (hub_count, region_count) in [(12, 3), (40, 3), (200, 8)] {
        let describe_hub = |index| {
            let region = Some(format!("Region{}", index * region_count / hub_count));
            let failure_domain = Some(format!("site{}", index / 2));
            let location = HubLocation { region, failure_domain, ..HubLocation::default() };
            HubDescriptor { location, ..build_descriptor(index, 25) }
        };
        let hubs = (0..hub_count).map(describe_hub).collect();
        let file = FederationFile::create_signed(hubs, &create_maintainer_key(), Timestamp(1));
        let federation = Federation::new(file).unwrap();
        let get_region = |hub| federation.file().get_region(federation.get_hub(hub).unwrap());
        for group in federation.groups() {
            let is_near = |&hub: &HubId| {
                get_region(hub) == get_region(group.home)
                    && !federation.can_fail_together(hub, group.home)
            };
            assert!(group.cosigners.iter().any(is_near));
            for member in group.members() {
                let others = group.members().filter(|hub| get_region(*hub) != get_region(member));
                assert!(others.count() >= 4, "hub_count={hub_count}");
            }
            let load = federation.groups().filter(|other| other.cosigners.contains(&group.home));
            assert!(load.count() <= 7, "hub_count={hub_count}");
        }
    }
}

#[test]
fn locations_are_signed_and_the_host_is_the_default_failure_domain() {
    let first = Federation::new(create_file(3, 3)).unwrap();
    let [left, right] = [0, 1].map(|index| first.hubs()[index].id);
    assert!(!first.can_fail_together(left, right));
    let location =
        HubLocation { failure_domain: Some("HUB0.example".into()), ..Default::default() };
    let change = FederationChange::SetLocation { hub: "hub1".into(), location };
    let mut file = first.file().plan_change(change, Timestamp(2)).unwrap().remove(0);
    file.sign(&create_maintainer_key());
    let parsed = FederationFile::from_json(&file.to_json()).unwrap();
    assert!(first.verify_successor(parsed).unwrap().can_fail_together(left, right));
    file.locations.clear();
    assert!(matches!(Federation::new(file), Err(FederationError::TooFewSignatures { .. })));
}

#[test]
fn signature_survives_a_byte_order_mark_and_crlf_but_no_edit() {
    let json = create_file(3, 3).to_json();
    let parse_federation = |text: &str| FederationFile::from_json(text).and_then(Federation::new);
    assert!(parse_federation(&format!("\u{feff}{}", json.replace('\n', "\r\n"))).is_ok());
    let edited = parse_federation(&json.replace("hub1.example", "other.example"));
    assert!(matches!(edited, Err(FederationError::TooFewSignatures { signature_count: 0, .. })));
}

#[test]
fn signed_file_with_an_invalid_structure_is_rejected() {
    type Edit = fn(&mut FederationFile);
    let cases: [(Edit, &str); 6] = [
        (|file| file.hubs.truncate(1), "at least 2 hubs"),
        (|file| file.hubs[1].id = file.hubs[0].id, "same name or key"),
        (|file| file.hubs[0].name = "Hub 0".into(), "hub name"),
        (|file| file.hubs[0].cosigners[0] = "hub0".into(), "distinct other hubs"),
        (|file| file.hubs[0].cosigners = vec!["hub1".into(); 2], "distinct other hubs"),
        (|file| file.maintainers.threshold = 0, "threshold 0"),
    ];
    for (edit_file, expected) in cases {
        let mut file = create_file(3, 3);
        edit_file(&mut file);
        file.sign(&create_maintainer_key());
        let message = Federation::new(file).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

/// Plans, signs and verifies `change`, and returns each version after `file`.
fn apply_change(file: &FederationFile, change: FederationChange) -> Vec<Federation> {
    let mut federation = Federation::new(file.clone()).unwrap();
    let versions = file.plan_change(change, Timestamp(2)).unwrap().into_iter().map(|mut file| {
        file.sign(&create_maintainer_key());
        federation = federation.verify_successor(file).unwrap();
        federation.clone()
    });
    versions.collect()
}

fn build_replacement(cosigner: &str) -> FederationChange {
    FederationChange::ReplaceCosigner {
        hub: "HUB0".into(),
        cosigner: cosigner.into(),
        replacement: None,
    }
}

#[test]
fn small_groups_grow_by_one_cosigner_per_version() {
    let change =
        FederationChange::AddHubs((2..7).map(|index| build_descriptor(index, 7)).collect());
    let list_group_sizes =
        |federation: &Federation| federation.groups().map(|group| group.cosigners.len()).collect();
    let sizes: Vec<Vec<_>> =
        apply_change(&create_file(2, 7), change).iter().map(list_group_sizes).collect();
    assert_eq!(sizes, [2, 3, 4, 5].map(|size| [size, size, 5, 5, 5, 5, 5]));
}

#[test]
fn new_hub_changes_no_full_group() {
    let change = FederationChange::AddHubs(vec![build_descriptor(6, 7)]);
    let [federation] = apply_change(&create_file(6, 7), change).try_into().unwrap();
    let versions: Vec<_> = federation.groups().map(|group| group.version).collect();
    assert_eq!(versions, [1, 1, 1, 1, 1, 1, 2]);
}

#[test]
fn removed_hubs_are_replaced_one_at_a_time_and_never_by_each_other() {
    let change = FederationChange::RemoveHubs(vec!["hub1".into(), "hub6".into()]);
    let [first, second, third] = apply_change(&create_file(9, 9), change).try_into().unwrap();
    assert!(!first.hubs()[0].cosigners.contains(&"hub6".to_owned()));
    assert_eq!([second.hubs().len(), third.hubs().len()], [9, 7]);
    assert!(third.groups().all(|group| group.cosigners.len() == 5));
}

#[test]
fn hub_is_not_removed_before_the_groups_that_it_has_left_are_settled() {
    let base = Federation::new(create_file(3, 3)).unwrap();
    let change = FederationChange::RemoveHubs(vec!["hub2".into()]);
    let [departure, removal] = apply_change(base.file(), change).try_into().unwrap();
    let (hub, cosigner) = ("hub0".to_owned(), "hub2".to_owned());
    for (current, expected) in [
        (&departure, UnsafeStep::RemovesSource { hub: hub.clone(), cosigner: cosigner.clone() }),
        (&base, UnsafeStep::RemovesCosigner { hub, cosigner }),
    ] {
        assert_eq!(list_unsafe_steps(current, &removal, &Reports::new())[0], expected);
    }
}

#[test]
fn impossible_changes_are_refused() {
    for (change, expected) in [
        (FederationChange::RemoveHubs(vec!["hub0".into(), "hub1".into()]), "at least 2 hubs"),
        (FederationChange::RemoveHubs(vec!["hub9".into()]), "no hub named"),
        (FederationChange::AddHubs(vec![build_descriptor(1, 3)]), "same name or key"),
        (FederationChange::SetAddress { hub: "hub0".into(), address: "host".into() }, "HOST:PORT"),
        (build_replacement("hub0"), "not a cosigner"),
        (build_replacement("hub1"), "add a hub first"),
    ] {
        let message = create_file(3, 3).plan_change(change, Timestamp(2)).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn signed_but_unsafe_successor_is_rejected() {
    type Edit = fn(&mut FederationFile);
    let cases: [(Edit, &str); 5] = [
        (|file| file.version = 3, "must directly follow"),
        (|file| file.issued_at = Timestamp(0), "must directly follow"),
        (|file| file.hubs[0].cosigners.truncate(3), "more than one cosigner"),
        (|file| file.hubs[0].former_groups.clear(), "former_groups"),
        (|file| file.hubs[1].cosigners.reverse(), "group_version"),
    ];
    let federation = Federation::new(create_file(8, 8)).unwrap();
    for (edit_file, expected) in cases {
        let mut file = federation
            .file()
            .plan_change(build_replacement("hub1"), Timestamp(2))
            .unwrap()
            .remove(0);
        edit_file(&mut file);
        file.sign(&create_maintainer_key());
        let message = federation.verify_successor(file).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn change_of_maintainers_needs_the_old_and_the_new_threshold() {
    let federation = Federation::new(create_file(2, 2)).unwrap();
    let keys =
        [create_maintainer_key(), SigningKey::from_seed([1; 32]), SigningKey::from_seed([2; 32])];
    let maintainers =
        Maintainers { keys: keys[1..].iter().map(SigningKey::public_key).collect(), threshold: 2 };
    let change = FederationChange::SetMaintainers(maintainers);
    let draft = federation.file().plan_change(change, Timestamp(2)).unwrap().remove(0);
    for (signers, is_valid) in [(0..2, false), (1..3, false), (0..3, true)] {
        let mut file = draft.clone();
        keys[signers].iter().for_each(|key| file.sign(key));
        assert_eq!(federation.verify_successor(file).is_ok(), is_valid);
    }
}

#[test]
fn former_groups_are_kept_while_their_notices_can_be_valid() {
    let retention = crate::settings::MAX_NOTICE_TTL * 2;
    let second =
        create_file(8, 8).plan_change(build_replacement("hub1"), Timestamp(2)).unwrap().remove(0);
    for (delay, expected_count) in [(Timestamp(2), 2), (Timestamp(3), 1)] {
        let third =
            second.plan_change(build_replacement("hub2"), delay + retention).unwrap().remove(0);
        assert_eq!(third.hubs[0].former_groups.len(), expected_count);
    }
}

#[test]
fn successor_keeps_only_the_signatures_of_maintainers() {
    let federation = Federation::new(create_file(8, 8)).unwrap();
    let mut expected =
        federation.file().plan_change(build_replacement("hub1"), Timestamp(2)).unwrap().remove(0);
    expected.sign(&create_maintainer_key());
    let mut padded = expected.clone();
    padded.sign(&SigningKey::from_seed([1; 32]));
    assert_eq!(*federation.verify_successor(padded).unwrap().file(), expected);
}
