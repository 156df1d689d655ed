use std::collections::BTreeSet;

use super::*;
use crate::{Digest, SigningKey, Timestamp};

fn create_maintainer_key() -> SigningKey {
    SigningKey::from_seed([9; 32])
}

fn create_file(hub_count: usize, operator_count: usize) -> FederationFile {
    let build_descriptor = |index: usize| HubDescriptor {
        name: format!("hub{index}"),
        id: HubId(Digest::hash_bytes(&index.to_le_bytes()).0),
        operator: format!("operator{}", index % operator_count),
        address: format!("hub{index}.example:7400"),
    };
    FederationFile::create_signed(
        (0..hub_count).map(build_descriptor).collect(),
        &create_maintainer_key(),
        Timestamp(1),
    )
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
