//! Round trips of the codec, and rejection of every corrupted stream.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use zoweave_keri::{Digest, Establishment, Event, EventKind, IndexedSignature, Key, Prefix};
use zoweave_keri::{SignedEvent, Signer, Verdict, WitnessPolicy, parse_stream, verify_log};

use crate::fixtures::{compute_verdict, read_fixture};

fn generate_digest() -> impl Strategy<Value = Digest> {
    any::<[u8; 32]>().prop_map(Digest)
}

fn generate_key() -> impl Strategy<Value = Key> {
    any::<([u8; 32], bool)>().prop_map(|(bytes, is_transferable)| Key { bytes, is_transferable })
}

prop_compose! {
    fn generate_kind()(
        (signing_threshold, next_threshold, witness_threshold) in any::<(u64, u64, u64)>(),
        [keys, witnesses, added_witnesses] in [(); 3].map(|()| vec(generate_key(), 0..4)),
        next_key_digests in vec(generate_digest(), 0..4),
        traits in vec(".{0,4}", 0..3),
        prior_said in generate_digest(),
        variant in 0..3,
    ) -> EventKind {
        let establishment =
            Establishment { signing_threshold, keys, next_threshold, next_key_digests, witness_threshold };
        let removed_witnesses = witnesses.clone();
        match variant {
            0 => EventKind::Inception { establishment, witnesses, traits },
            1 => EventKind::Rotation { prior_said, establishment, removed_witnesses, added_witnesses },
            _ => EventKind::Interaction { prior_said },
        }
    }
}

prop_compose! {
    fn generate_signature()(
        index in 0..130_usize,
        other_index in proptest::option::of(0..130_usize),
        has_same_index: bool,
        signature: [u8; 64],
    ) -> IndexedSignature {
        let prior_next_index = if has_same_index { Some(index) } else { other_index };
        IndexedSignature { signer: Signer { index, prior_next_index }, signature }
    }
}

prop_compose! {
    fn generate_event()(
        said in generate_digest(),
        key in proptest::option::of(generate_key()),
        sequence_number: u64,
        kind in generate_kind(),
        seals in vec(".{0,8}", 0..3),
        controller_signatures in vec(generate_signature(), 0..4),
        witness_signatures in vec(generate_signature(), 0..4),
    ) -> SignedEvent {
        let prefix = key.map_or(Prefix::SelfAddressing(said), Prefix::Basic);
        let seals = serde_json::to_string(&seals).unwrap();
        let mut event = Event { said, prefix, sequence_number, kind, seals };
        event.assign_said();
        let mut signed_event = SignedEvent::new(event);
        signed_event.controller_signatures = controller_signatures;
        signed_event.witness_signatures = witness_signatures;
        signed_event
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn events_round_trip(events in vec(generate_event(), 0..3)) {
        let stream: String = events.iter().map(ToString::to_string).collect();
        let parsed: Vec<_> = parse_stream(stream.as_bytes()).collect::<Result<_, _>>()?;
        for signed_event in &parsed {
            signed_event.event().verify_said(signed_event.body())?;
        }
        prop_assert_eq!(parsed, events);
    }

    /// A few changes leave a valid stream, such as signature code `B` for `A` in an inception.
    #[test]
    fn changed_byte_never_yields_another_key_state(index: Index, mask in 1..=u8::MAX) {
        let mut stream = read_fixture("valid_profile").into_bytes();
        let expected = verify_log(&stream, WitnessPolicy::RequireThreshold);
        *index.get_mut(&mut stream) ^= mask;
        let actual = verify_log(&stream, WitnessPolicy::RequireThreshold);
        prop_assert!(matches!(actual.verdict, Verdict::Invalid(_) | Verdict::Unsupported(_)) || actual == expected);
    }

    #[test]
    fn truncated_stream_is_valid_only_at_an_event_boundary(index: Index) {
        let stream = read_fixture("valid_profile");
        let (head, tail) = stream.split_at(index.index(stream.len()));
        let is_boundary = !head.is_empty() && tail.starts_with(r#"{"v":"#);
        prop_assert_eq!(compute_verdict(head) == Verdict::Valid, is_boundary);
    }

    #[test]
    fn arbitrary_attachments_are_rejected(attachments in "(-[A-EV0]A[A-D][0-2A-Cé_]{0,200}){0,3}") {
        let stream = read_fixture("valid_profile");
        let (body, _) = stream.split_once("-AAB").unwrap();
        let verdict = compute_verdict([body, &attachments].concat());
        prop_assert!(matches!(verdict, Verdict::Invalid(_) | Verdict::Unsupported(_)));
    }
}
