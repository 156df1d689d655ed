//! A recipient's checks of a notice.

use std::time::Duration;

use super::*;
use crate::federation::{FederationChange, FederationFile};
use crate::{Federation, HubDescriptor, Settings, SigningKey, codec};

const ISSUED_AT: Timestamp = Timestamp(1_800_000_000_000);
const MILLISECOND: Duration = Duration::from_millis(1);

/// Six hubs. Hub 0 is the home hub, and hub `i + 1` is its cosigner with index `i`.
struct Fixture {
    keys: Vec<SigningKey>,
    federation: Federation,
    verifier: NoticeVerifier,
}

impl Fixture {
    fn new() -> Self {
        let keys: Vec<_> = (0..6).map(|index| SigningKey::from_seed([index; 32])).collect();
        let describe_hub = |(index, key): (usize, &SigningKey)| HubDescriptor {
            name: format!("hub{index}"),
            id: key.public_key().into(),
            operator: format!("operator{index}"),
            address: format!("hub{index}.test:7400"),
            location: Default::default(),
        };
        let hubs = keys.iter().enumerate().map(describe_hub).collect();
        let file = FederationFile::create_signed(hubs, &keys[0], Timestamp(0));
        let federation = Federation::new(file).unwrap();
        Self { keys, federation, verifier: NoticeVerifier::default() }
    }

    fn home(&self) -> HubId {
        self.keys[0].public_key().into()
    }

    /// Signs `tree` with the given `(cosigner_index, excluded indexes)` pairs.
    fn sign_round(&self, tree: &MerkleTree, cosigners: &[(u8, &[u8])]) -> RoundCertificate {
        let (home, root) = (self.home(), tree.root());
        let header = RoundHeader { home, federation_version: 1, issued_at: ISSUED_AT, root };
        let cosign = |&(cosigner_index, excluded): &(u8, &[u8])| {
            let key = &self.keys[usize::from(cosigner_index) + 1];
            let signature = header.sign_as_cosigner(key, excluded.iter().copied().collect());
            Cosignature { cosigner_index, signature }
        };
        let home_signature = header.sign_as_home(&self.keys[0], EntrySet::default());
        let cosignatures = cosigners.iter().map(cosign).collect();
        RoundCertificate { header, cosignatures, home_signature }
    }

    fn sign_with_quorum(&self, tree: &MerkleTree) -> RoundCertificate {
        self.sign_round(tree, &[(0, &[]), (2, &[]), (4, &[])])
    }

    fn verify_at(
        &mut self,
        notice: &Notice,
        now: Timestamp,
    ) -> Result<VerifiedNotice, NoticeError> {
        let expected = ExpectedNotice { agent: notice.agent, tip: notice.tip, home: self.home() };
        self.verifier.verify(notice, expected, &self.federation, &Settings::default(), now)
    }

    fn find_error(&mut self, notice: &Notice) -> Option<NoticeError> {
        self.verify_at(notice, ISSUED_AT).err()
    }
}

fn build_tree(entry_count: usize) -> MerkleTree {
    let build_entry = |index: u8| {
        let tip = Tip { sequence_number: index.into(), digest: Digest::hash_bytes(&[index]) };
        (AgentId([index; 32]), tip)
    };
    MerkleTree::new((0..=u8::MAX).take(entry_count).map(build_entry).collect())
}

#[test]
fn every_entry_of_a_round_verifies() {
    let mut fixture = Fixture::new();
    for entry_count in [1, 2, 3, 7, 64, 129, MAX_ROUND_ENTRY_COUNT] {
        let tree = build_tree(entry_count);
        let certificate = Arc::new(fixture.sign_with_quorum(&tree));
        for index in EntrySet::with_first(entry_count).iter() {
            let notice = tree.build_notice(index, certificate.clone());
            assert_eq!(fixture.find_error(&notice), None, "entry {index} of {entry_count}");
        }
    }
}

#[test]
fn decoded_notices_share_one_certificate_after_verification() {
    let mut fixture = Fixture::new();
    let tree = build_tree(MAX_ROUND_ENTRY_COUNT);
    let certificate = Arc::new(fixture.sign_with_quorum(&tree));
    let [first, second] = [0, 1].map(|index| {
        let bytes = codec::encode(&tree.build_notice(index, certificate.clone()));
        assert_eq!(bytes.len(), 686);
        fixture.verify_at(&codec::decode(&bytes).unwrap(), ISSUED_AT).unwrap()
    });
    assert!(Arc::ptr_eq(&first.certificate, &second.certificate));
}

#[test]
fn age_limits_are_inclusive() {
    let mut fixture = Fixture::new();
    let tree = build_tree(1);
    let notice = tree.build_notice(0, fixture.sign_with_quorum(&tree).into());
    let latest = ISSUED_AT + Settings::default().max_notice_age();
    let earliest = ISSUED_AT - Settings::default().max_clock_skew;
    assert!(fixture.verify_at(&notice, latest).is_ok());
    assert!(fixture.verify_at(&notice, earliest).is_ok());
    let too_late = fixture.verify_at(&notice, latest + MILLISECOND);
    assert!(matches!(too_late, Err(NoticeError::Expired { .. })));
    let too_early = fixture.verify_at(&notice, earliest - MILLISECOND);
    assert!(matches!(too_early, Err(NoticeError::IssuedInFuture { .. })));
}

#[test]
fn notice_must_match_the_expected_agent_tip_and_home() {
    let mut fixture = Fixture::new();
    let tree = build_tree(2);
    let notice = tree.build_notice(0, fixture.sign_with_quorum(&tree).into());
    let matching = ExpectedNotice { agent: notice.agent, tip: notice.tip, home: fixture.home() };
    let mut verify_against = |expected| {
        let settings = Settings::default();
        fixture.verifier.verify(&notice, expected, &fixture.federation, &settings, ISSUED_AT)
    };
    let result = verify_against(ExpectedNotice { agent: AgentId::MAX, ..matching });
    assert!(matches!(result, Err(NoticeError::AgentMismatch { .. })));
    let tip = Tip { digest: Digest::MAX, ..notice.tip };
    let result = verify_against(ExpectedNotice { tip, ..matching });
    assert!(matches!(result, Err(NoticeError::TipMismatch { .. })));
    let result = verify_against(ExpectedNotice { home: HubId::MAX, ..matching });
    assert!(matches!(result, Err(NoticeError::HomeMismatch { .. })));
}

#[test]
fn cosignature_does_not_count_for_an_entry_that_it_excludes() {
    let mut fixture = Fixture::new();
    let tree = build_tree(3);
    let cosigners: [(u8, &[u8]); 4] = [(0, &[1, 2]), (1, &[2]), (2, &[]), (3, &[])];
    let certificate = Arc::new(fixture.sign_round(&tree, &cosigners));
    let errors =
        [0, 1, 2].map(|index| fixture.find_error(&tree.build_notice(index, certificate.clone())));
    let too_few = NoticeError::TooFewCosignatures { cosignature_count: 2, threshold: 3 };
    assert_eq!(errors, [None, None, Some(too_few)]);
}

#[test]
fn excluded_entry_cannot_use_another_index_or_drop_the_exclusion() {
    let mut fixture = Fixture::new();
    let tree = build_tree(2);
    let mut certificate = fixture.sign_with_quorum(&tree);
    certificate.home_signature =
        certificate.header.sign_as_home(&fixture.keys[0], EntrySet::from_iter([1]));
    assert_eq!(fixture.find_error(&tree.build_notice(0, certificate.clone().into())), None);

    let notice = tree.build_notice(1, certificate.clone().into());
    assert_eq!(fixture.find_error(&notice), Some(NoticeError::ExcludedByHome { index: 1 }));
    // Index 3 takes the same path through a tree of height 1.
    let aliased = Notice { index: 3, ..notice };
    assert_eq!(fixture.find_error(&aliased), Some(NoticeError::InvalidProof { index: 3 }));
    certificate.home_signature.excluded = EntrySet::default();
    let error = fixture.find_error(&tree.build_notice(1, certificate.into()));
    assert_eq!(error, Some(NoticeError::InvalidHomeSignature { home: fixture.home() }));
}

#[test]
fn repeated_misattributed_and_unknown_cosigners_are_rejected() {
    let mut fixture = Fixture::new();
    let tree = build_tree(1);
    for (signer_index, cosigner_index) in [(1, 1), (2, 3), (2, 5)] {
        let mut certificate = fixture.sign_round(&tree, &[(0, &[]), (1, &[]), (signer_index, &[])]);
        certificate.cosignatures[2].cosigner_index = cosigner_index;
        let error = fixture.find_error(&tree.build_notice(0, certificate.into()));
        assert_eq!(error, Some(NoticeError::InvalidCosignature { cosigner_index }));
    }
}

#[test]
fn proof_for_another_tip_or_of_excessive_length_is_rejected() {
    let mut fixture = Fixture::new();
    let tree = build_tree(4);
    let notice = tree.build_notice(2, fixture.sign_with_quorum(&tree).into());
    let other_tip = Notice { tip: Tip { sequence_number: 1, ..notice.tip }, ..notice.clone() };
    let long_proof = Notice { proof: vec![Digest::MIN; 9].into(), ..notice };
    for notice in [other_tip, long_proof] {
        assert_eq!(fixture.find_error(&notice), Some(NoticeError::InvalidProof { index: 2 }));
    }
}

#[test]
fn former_cosigners_count_only_until_notice_ttl_after_their_removal() {
    let latest_removal = ISSUED_AT - Settings::default().notice_ttl;
    for (replaced_at, is_valid) in [(latest_removal, true), (latest_removal - MILLISECOND, false)] {
        let mut fixture = Fixture::new();
        let tree = build_tree(1);
        let notice = tree.build_notice(0, fixture.sign_with_quorum(&tree).into());
        assert_eq!(fixture.find_error(&notice), None);

        let signers =
            FederationChange::RemoveHubs(["hub1", "hub3", "hub5"].map(String::from).into());
        for mut file in fixture.federation.file().plan_change(signers, replaced_at).unwrap() {
            file.sign(&fixture.keys[0]);
            fixture.federation = fixture.federation.verify_successor(file).unwrap();
        }
        let expected = (!is_valid).then_some(NoticeError::FormerGroup { version: 1, replaced_at });
        assert_eq!(fixture.find_error(&notice), expected);
    }
}
