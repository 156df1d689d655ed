//! Building, merging and forking key logs.

use zoweave_keri::{ValidationError, Verdict, WitnessPolicy, verify_log};

use super::*;
use crate::delegation::Revocation;
use crate::limits::{MAX_LOG_LENGTH, MAX_PAYLOAD_BYTES};
use crate::{AgentId, HubId, SigningKey, codec};

const NAME: &str = "alice";
const ROUTINE: Statement = Statement { fence: 0, reason: RotationReason::Routine };

fn create_secret(seed: u8) -> RotationSecret {
    RotationSecret::from_bytes([seed; 32])
}

fn create_hub(seed: u8) -> (SigningKey, HubId) {
    let key = SigningKey::from_seed([seed; 32]);
    let hub = key.public_key().into();
    (key, hub)
}

fn extend_log(log: &[KeyEvent], secret: &RotationSecret, kind: RotationKind) -> Vec<KeyEvent> {
    let state = KeyState::from_log(log).unwrap();
    [log, &[secret.build_rotation(NAME, &state, kind, ROUTINE).unwrap()]].concat()
}

/// Builds a log with secret 1 at hub 1, and decodes it so that no verification is cached.
fn build_log(length: usize) -> Vec<KeyEvent> {
    let secret = create_secret(1);
    let log = (1..length).fold(vec![secret.build_inception(NAME, create_hub(1).1)], |log, _| {
        extend_log(&log, &secret, RotationKind::Ordinary)
    });
    codec::decode(&codec::encode(&log)).unwrap()
}

/// Builds a log that differs from that of `build_log` from sequence number 2 on.
fn build_fork(length: usize) -> Vec<KeyEvent> {
    let new_secret = create_secret(2);
    let fork =
        extend_log(&build_log(2), &create_secret(1), RotationKind::ReplaceSecret(&new_secret));
    (3..length).fold(fork, |log, _| extend_log(&log, &new_secret, RotationKind::Ordinary))
}

fn merge_into(stored: &[KeyEvent], incoming: &[KeyEvent]) -> Merge {
    let agent = stored.first().unwrap_or(&incoming[0]).agent();
    let state = stored.last().map(KeyState::from_verified_event);
    merge_events(agent, state.as_ref(), incoming, |index| stored.get(index as usize).cloned())
}

fn replace_statement(event: &KeyEvent, fence: u32, reason: RotationReason, seed: u8) -> KeyEvent {
    let keys = create_secret(seed).derive_keys(NAME, event.sequence_number());
    event.with_statement(Statement { fence, reason }, &keys.signing_key)
}

/// A change of this value makes every existing rotation secret useless.
#[test]
fn derivation_is_stable() {
    assert_eq!(build_log(3)[2].tip().to_string(), "2:EEs_E4wh9B3RSfxYMe_4-bL-YUfYeVqps3R97eNAqFkK");
}

#[test]
fn repeated_rotation_is_the_same_event_whatever_its_statement() {
    let log = build_log(2);
    let statement = Statement { fence: 1, reason: RotationReason::Restored };
    let state = KeyState::from_inception(&log[0]).unwrap();
    let repeated = create_secret(1).build_rotation(NAME, &state, RotationKind::Ordinary, statement);
    assert_eq!(repeated.unwrap().compute_fingerprint(), log[1].compute_fingerprint());
}

#[test]
fn exported_log_with_every_kind_of_event_is_valid_keri() {
    let (old_secret, new_secret) = (create_secret(1), create_secret(2));
    let hubs = [create_hub(1), create_hub(2)];
    let log = extend_log(&build_log(2), &old_secret, RotationKind::ReplaceSecret(&new_secret));
    let log = extend_log(&log, &new_secret, RotationKind::Move(hubs[1].1));
    let log = extend_log(&log, &new_secret, RotationKind::Retire);
    let state = KeyState::from_log(&log).unwrap();
    assert_eq!((state.home_hub, state.move_count, state.is_retired()), (hubs[1].1, 1, true));
    assert_eq!(
        new_secret.build_rotation(NAME, &state, RotationKind::Ordinary, ROUTINE),
        Err(ValidationError::Abandoned.into())
    );

    let add_receipt = |event: &KeyEvent| {
        event.with_receipt(&hubs.iter().find(|hub| hub.1 == event.home_hub()).unwrap().0)
    };
    let stream = export_cesr(&log.iter().map(add_receipt).collect::<Vec<_>>());
    let report = verify_log(stream.as_bytes(), WitnessPolicy::RequireThreshold);
    assert_eq!(report.verdict, Verdict::Valid);
    assert_eq!(report.state.unwrap().said.0, state.tip.digest.0);
}

#[test]
fn replaced_secret_controls_nothing_after_the_replacement() {
    let (old_secret, new_secret) = (create_secret(1), create_secret(2));
    let log = build_fork(3);
    let state = KeyState::from_log(&log).unwrap();
    assert!(new_secret.can_rotate(NAME, &state) && new_secret.derives_event(NAME, &log[2]));
    assert!(!old_secret.can_rotate(NAME, &state) && !old_secret.derives_event(NAME, &log[2]));
    assert!(old_secret.build_rotation(NAME, &state, RotationKind::Ordinary, ROUTINE).is_err());
    assert_ne!(state.signing_key, old_secret.derive_rotation_key(NAME, 2).public_key());
}

#[test]
fn stolen_signing_key_cannot_fork_or_extend_the_log() {
    let log = build_log(2);
    let stolen_key = create_secret(1).derive_keys(NAME, 1).signing_key;
    let original = log[1].fields().content;
    for prior in log.iter().map(KeyState::from_verified_event) {
        for rotation_key in [original.rotation_key, stolen_key.public_key()] {
            let content = kel::Content { rotation_key, next_key_digest: None, ..original };
            let forged = codec::encode(&KeyEvent::sign(Some(&prior), content, &stolen_key));
            let merge = merge_into(&log, &[codec::decode(&forged).unwrap()]);
            assert!(matches!(merge.outcome, MergeOutcome::Invalid(_)));
        }
    }
}

#[test]
fn changed_byte_never_yields_another_key_state_or_a_fork() {
    let log = extend_log(&build_log(2), &create_secret(1), RotationKind::Move(create_hub(2).1));
    for (index, event) in log.iter().enumerate() {
        let expected = KeyState::from_verified_event(event);
        for offset in 0..codec::compute_encoded_size(event) {
            let mut bytes = codec::encode(event);
            bytes[offset] ^= 1;
            let Ok(changed) = codec::decode::<[KeyEvent; 1]>(&bytes) else { continue };
            let state = merge_into(&log[..index], &changed).state;
            assert!(state.is_none_or(|state| state == expected), "offset {offset}");
            let merge = merge_into(&log, &changed);
            assert!(merge.updated.is_empty() && !matches!(merge.outcome, MergeOutcome::Fork(_)));
        }
    }
}

#[test]
fn merge_reports_how_events_relate_to_the_log() {
    let (log, fork) = (build_log(5), build_fork(4));
    let broken_chain = [&log[..3], &fork[3..]].concat();
    for (stored_length, incoming, expected, appended) in [
        (0, &log[..], MergeOutcome::Extended, &log[..]),
        (3, &log[1..], MergeOutcome::Extended, &log[3..]),
        (3, &log[..2], MergeOutcome::Known, &[]),
        (0, &log[1..], MergeOutcome::Gap { first_missing: 0 }, &[]),
        (3, &log[4..], MergeOutcome::Gap { first_missing: 3 }, &[]),
        (3, &fork[3..], MergeOutcome::Gap { first_missing: 0 }, &[]),
        (5, &fork[3..], MergeOutcome::Gap { first_missing: 0 }, &[]),
        (1, &broken_chain, MergeOutcome::Invalid(KeyEventError::BrokenChain), &log[1..3]),
    ] {
        let merge = merge_into(&log[..stored_length], incoming);
        assert_eq!((merge.outcome, merge.appended.as_slice()), (expected, appended));
        assert_eq!(merge.state.map(|state| state.tip), appended.last().map(KeyEvent::tip));
    }
}

#[test]
fn fork_yields_equal_evidence_whichever_branch_is_stored_or_longer() {
    let expected = Evidence::new(&build_log(2), [&build_log(3)[2], &build_fork(3)[2]]);
    assert_eq!((expected.verify(), expected.sequence_number()), (Ok(()), 2));
    for (log, fork) in [(build_log(3), build_fork(5)), (build_log(5), build_fork(3))] {
        assert_eq!(merge_into(&log, &fork).outcome, MergeOutcome::Fork(expected.clone()));
        assert_eq!(merge_into(&fork, &log[2..]).outcome, MergeOutcome::Fork(expected.clone()));
    }
    let report = verify_log(expected.to_cesr().as_bytes(), WitnessPolicy::Ignore);
    assert!(
        matches!(report.verdict, Verdict::Duplicitous(conflict) if conflict.sequence_number == 2)
    );
}

#[test]
fn evidence_without_a_fork_is_rejected() {
    let (log, fork) = (build_log(4), build_fork(4));
    let other_inception = create_secret(1).build_inception("bob", create_hub(1).1);
    for (prefix, branches) in [
        (&log[..2], [&log[2], &log[2]]),
        (&log[..2], [&log[2], &log[3]]),
        (&log[..3], [&log[3], &fork[3]]),
        (&log[..1], [&log[2], &fork[2]]),
        (&log[..0], [&log[0], &other_inception]),
    ] {
        assert!(Evidence::new(prefix, branches).verify().is_err(), "{branches:?}");
    }
}

#[test]
fn evidence_for_the_longest_log_is_smaller_than_the_largest_payload() {
    let (secret, kind) =
        (RotationSecret::from_bytes([1; 32]), RotationKind::Revoke(Revocation::ALL));
    let state = KeyState::from_verified_event(&secret.build_inception("a", HubId::MIN));
    let event = &secret.build_rotation("a", &state, kind, ROUTINE).unwrap();
    let evidence = Evidence::new(&vec![event.clone(); MAX_LOG_LENGTH as usize], [event, event]);
    assert!(codec::compute_encoded_size(&evidence) < MAX_PAYLOAD_BYTES);
}

#[test]
fn valid_statement_with_the_highest_fence_wins_in_any_order() {
    let log = build_log(3);
    let mut copies = [
        replace_statement(&log[2], 2, RotationReason::Restored, 1),
        replace_statement(&log[2], 2, RotationReason::Routine, 1),
        replace_statement(&log[2], 1, RotationReason::Emergency, 1),
        replace_statement(&log[2], 9, RotationReason::Emergency, 2),
        KeyEvent::new(log[2].fields().clone(), log[2].signature()),
    ];
    let expected = copies[0].clone();
    for _ in 0..copies.len() {
        copies.rotate_left(1);
        let merge = merge_into(&log[..2], &copies);
        assert_eq!((&merge.appended[0], merge.state.unwrap().fence), (&expected, 2));
        let merge = merge_into(&log, &copies);
        assert_eq!((&merge.updated[0], merge.state.unwrap().fence), (&expected, 2));
    }
}

#[test]
fn fence_is_limited_to_the_sequence_number_of_its_event() {
    let mut log = build_log(2);
    log[1] = replace_statement(&log[1], u32::MAX, RotationReason::Restored, 1);
    assert_eq!(KeyState::from_log(&log).unwrap().fence, 1);
}

#[test]
fn workers_accept_no_forged_fence() {
    const VALID_COUNT: u32 = 60;
    let sign_fence = |event: &KeyEvent| {
        let fence = event.sequence_number();
        replace_statement(
            event,
            fence,
            RotationReason::Restored,
            if fence < VALID_COUNT { 1 } else { 2 },
        )
    };
    let log = Vec::from_iter(build_log(80).iter().map(sign_fence));
    start_verification(&log);
    assert_eq!(KeyState::from_log(&log).unwrap().fence, VALID_COUNT - 1);
}

#[test]
fn only_a_valid_receipt_replaces_another() {
    let event = &build_log(1)[0];
    let [valid, forged] = [1, 2].map(|seed| event.with_receipt(&create_hub(seed).0));
    assert_eq!(event.merge_attachments(&valid).as_ref(), Some(&valid));
    assert_eq!(forged.merge_attachments(&valid).as_ref(), Some(&valid));
    assert_eq!(event.merge_attachments(&forged), None);
    assert_eq!(valid.merge_attachments(&forged), None);
}

#[test]
fn name_decrypts_only_with_its_secret_and_agent() {
    let encrypted = create_secret(1).encrypt_name(AgentId::MIN, NAME);
    assert_eq!(create_secret(1).decrypt_name(AgentId::MIN, &encrypted).as_deref(), Some(NAME));
    assert_eq!(create_secret(1).decrypt_name(AgentId::MAX, &encrypted), None);
    assert_eq!(create_secret(2).decrypt_name(AgentId::MIN, &encrypted), None);
}
