//! Measures what building and verifying a key event costs, beside one bare Ed25519 verification.

use std::hint::black_box;
use std::time::{Duration, Instant};

use zoweave_protocol::crypto::Verify;
use zoweave_protocol::key_log::{RotationKind, export_cesr};
use zoweave_protocol::{
    HubId, KeyEvent, KeyState, RotationReason, RotationSecret, Statement, codec,
};

const EVENT_COUNT: u32 = 1000;
const RUN_COUNT: usize = 15;

fn main() {
    let secret = RotationSecret::from_bytes([1; 32]);
    let log = build_log(&secret);
    let encoded_log = codec::encode(&log);
    println!("wire encoding: {} bytes per event", encoded_log.len() / log.len());
    println!("CESR text: {} bytes per event", export_cesr(&log).len() / log.len());

    let key = secret.derive_keys("alice", 0).signing_key;
    let (public_key, body) = (key.public_key(), [0; 450]);
    let signature = key.sign_raw(&body);
    print_best_time("Ed25519 verification", || {
        assert!((0..EVENT_COUNT).all(|_| public_key.verify_raw(&body, &signature)));
    });
    print_best_time("decode and verify", || {
        let events: Vec<KeyEvent> = codec::decode(&encoded_log).expect("the log was just encoded");
        assert!(KeyState::from_log(&events).is_ok());
    });
    print_best_time("derive, sign and apply", || drop(black_box(build_log(&secret))));
}

fn build_log(secret: &RotationSecret) -> Vec<KeyEvent> {
    let statement = Statement { fence: 0, reason: RotationReason::Routine };
    let events =
        std::iter::successors(Some(secret.build_inception("alice", HubId::MIN)), |event| {
            let state = KeyState::from_verified_event(event);
            secret.build_rotation("alice", &state, RotationKind::Ordinary, statement).ok()
        });
    events.take(EVENT_COUNT as usize).collect()
}

fn print_best_time(label: &str, run: impl Fn()) {
    let measure_run = |_| {
        let start = Instant::now();
        run();
        start.elapsed()
    };
    let best = (0..RUN_COUNT).map(measure_run).fold(Duration::MAX, Duration::min);
    println!("{label}: {:.1?} per event", best / EVENT_COUNT);
}
