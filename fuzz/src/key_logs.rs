//! CESR streams, key events and evidence. No input may yield an event that nobody signed.

use std::sync::LazyLock;

use zoweave_keri::{Verdict, WitnessPolicy, parse_stream, verify_log};
use zoweave_protocol::key_log::{MergeOutcome, RotationKind, merge_events};
use zoweave_protocol::{
    Evidence, HubId, KeyEvent, KeyState, RotationReason, RotationSecret, Statement, codec,
};

const PREFIX_LENGTH: usize = 2;

/// Two logs of one agent, which differ in the event after their common prefix.
static BRANCHES: LazyLock<[Vec<KeyEvent>; 2]> = LazyLock::new(|| {
    let secret = RotationSecret::from_bytes([1; 32]);
    let statement = Statement { fence: 0, reason: RotationReason::Routine };
    [RotationKind::Retire, RotationKind::Move(HubId::MAX)].map(|last_kind| {
        let mut log = vec![secret.build_inception("alice", HubId::MIN)];
        for kind in [RotationKind::Ordinary, last_kind] {
            let state = KeyState::from_log(&log).unwrap();
            log.push(secret.build_rotation("alice", &state, kind, statement).unwrap());
        }
        log
    })
});

static EVIDENCE: LazyLock<Evidence> = LazyLock::new(|| {
    Evidence::new(&BRANCHES[0][..PREFIX_LENGTH], BRANCHES.each_ref().map(|log| &log[PREFIX_LENGTH]))
});

pub fn list_streams() -> Vec<Vec<u8>> {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../crates/keri/tests/fixtures");
    (std::fs::read_dir(directory).unwrap().map(Result::unwrap))
        .filter(|entry| entry.file_name().to_string_lossy().starts_with("valid_"))
        .map(|entry| std::fs::read(entry.path()).unwrap())
        .chain([EVIDENCE.to_cesr().into_bytes()])
        .collect()
}

pub fn check_stream(input: &[u8]) -> bool {
    for event in parse_stream(input).map_while(Result::ok) {
        assert_eq!(Vec::from_iter(parse_stream(event.to_string().as_bytes())), [Ok(event)]);
    }
    let [strict, lenient] = [WitnessPolicy::RequireThreshold, WitnessPolicy::Ignore]
        .map(|policy| verify_log(input, policy));
    assert!(strict.verdict != Verdict::Valid || strict == lenient);
    !matches!(lenient.verdict, Verdict::Invalid(_))
}

pub fn list_evidence() -> Vec<Vec<u8>> {
    vec![codec::encode(&*EVIDENCE)]
}

/// Evidence that a hub accepts is the real fork, and its export convinces an offline verifier.
pub fn check_evidence(input: &[u8]) -> bool {
    let Ok(evidence) = codec::decode::<Evidence>(input) else { return false };
    if evidence.verify().is_err() {
        return false;
    }
    assert!(evidence.branches().iter().all(is_signed_event));
    let verdict = verify_log(evidence.to_cesr().as_bytes(), WitnessPolicy::Ignore).verdict;
    assert!(matches!(verdict, Verdict::Duplicitous(_)), "{verdict:?}");
    true
}

pub fn list_logs() -> Vec<Vec<u8>> {
    BRANCHES.iter().flat_map(|log| [&log[..], &log[PREFIX_LENGTH..]]).map(codec::encode).collect()
}

/// Merges the events into each prefix of the first branch.
pub fn check_merge(input: &[u8]) -> bool {
    let Ok(events) = codec::decode::<Vec<KeyEvent>>(input) else { return false };
    for length in 0..=BRANCHES[0].len() {
        let stored = &BRANCHES[0][..length];
        let state = stored.last().map(KeyState::from_verified_event);
        let read_event = |index: u32| stored.get(index as usize).cloned();
        let merge = merge_events(EVIDENCE.agent(), state.as_ref(), &events, read_event);
        assert!(merge.changed_events().all(is_signed_event));
        assert!(merge.state.is_none_or(|state| state.fence == 0));
        if let MergeOutcome::Fork(evidence) = merge.outcome {
            assert_eq!(evidence, *EVIDENCE);
        }
    }
    true
}

fn is_signed_event(event: &KeyEvent) -> bool {
    let fingerprint = event.compute_fingerprint();
    BRANCHES.iter().flatten().any(|signed| signed.compute_fingerprint() == fingerprint)
}
