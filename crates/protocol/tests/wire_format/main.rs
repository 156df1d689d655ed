//! Round trips and byte snapshots of every value that travels on a link.
//!
//! After an intended change of the format, run these tests with `UPDATE_SNAPSHOTS=1`, and update
//! docs/protocol/frames.md.

mod generator;
mod reference;

use std::collections::BTreeSet;
use std::fmt::Debug;

use proptest::prelude::*;
use rand::SeedableRng;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zoweave_protocol::bulletin::BulletinContent;
use zoweave_protocol::channel::ChannelFrame;
use zoweave_protocol::codec::{self, DecodeError};
use zoweave_protocol::content::{Endorsement, MessageContent, ReceiptContent};
use zoweave_protocol::file_transfer::FileResponse;
use zoweave_protocol::sealing::{OpenRequest, Opener, SealRequest, Sealer};
use zoweave_protocol::{Credentials, DecryptionKey, Frame, Instant, SigningKey};

use self::generator::{Mode, Variants, generate_value};
use self::reference::assert_reference_decodes;

/// Enough to reach every variant of a frame.
const SNAPSHOT_SEED_COUNT: u64 = 60_000;

fn read_or_update_snapshot(name: &str, current_text: &str) -> String {
    let path = format!("{}/tests/wire_format/snapshots/{name}.txt", env!("CARGO_MANIFEST_DIR"));
    if std::env::var_os("UPDATE_SNAPSHOTS").is_some() {
        std::fs::write(&path, current_text).unwrap();
    }
    std::fs::read_to_string(path).unwrap()
}

/// Each line has the variants that a value is the first to use, and the value's encoding.
fn assert_snapshot_matches<T: Serialize + DeserializeOwned>(name: &str) {
    let (mut total, mut lines) = (Variants::default(), BTreeSet::new());
    for seed in 0..SNAPSHOT_SEED_COUNT {
        let (value, Variants { used, declared }) = generate_value::<T>(Mode::Complete, seed);
        let new_variants = Vec::from_iter(&used - &total.used).join(",");
        if !new_variants.is_empty() {
            lines.insert(format!("{new_variants} {}\n", hex::encode(codec::encode(&value))));
        }
        total.used.extend(used);
        total.declared.extend(declared);
    }
    assert!(!lines.is_empty());
    assert_eq!(&total.declared - &total.used, BTreeSet::new(), "raise SNAPSHOT_SEED_COUNT");
    let snapshot = read_or_update_snapshot(name, &String::from_iter(lines.iter().cloned()));
    let expected: BTreeSet<String> = snapshot.lines().map(|line| format!("{line}\n")).collect();
    let differences = String::from_iter(&lines ^ &expected);
    assert!(differences.is_empty(), "{differences}set UPDATE_SNAPSHOTS=1 to accept these changes");
}

fn assert_round_trips<T: Serialize + DeserializeOwned + PartialEq + Debug>() {
    proptest!(|(seed: u64, index: prop::sample::Index)| {
        let (value, _) = generate_value::<T>(Mode::Random, seed);
        let mut bytes = codec::encode(&value);
        prop_assert_eq!(codec::compute_encoded_size(&value), bytes.len());
        prop_assert_eq!(codec::decode(&bytes), Ok(value));
        prop_assert!(codec::decode::<T>(&bytes[..index.index(bytes.len())]).is_err());
        bytes.push(0);
        prop_assert_eq!(codec::decode::<T>(&bytes), Err(DecodeError::TrailingBytes { byte_count: 1 }));
    });
}

macro_rules! define_codec_tests {
    ($($name:ident: $type:ty),*) => {$(
        mod $name {
            use super::*;

            #[test]
            fn encoding_matches_the_snapshot() {
                assert_snapshot_matches::<$type>(stringify!($name));
            }

            #[test]
            fn frame_reference_decodes_the_snapshot() {
                let snapshot = include_str!(concat!("snapshots/", stringify!($name), ".txt"));
                assert_reference_decodes(stringify!($type), snapshot);
            }

            #[test]
            fn only_the_exact_encoding_decodes_to_the_value() {
                assert_round_trips::<$type>();
            }
        }
    )*};
}

define_codec_tests!(
    frame: Frame,
    bulletin_content: BulletinContent,
    channel_frame: ChannelFrame,
    credentials: Credentials,
    endorsement: Endorsement,
    file_response: FileResponse,
    message_content: MessageContent,
    receipt_content: ReceiptContent
);

#[test]
fn frame_decoder_ignores_the_additions_of_a_later_release() {
    let frame = Frame::from(zoweave_protocol::wire::TunnelFrame::Unreachable { is_refused: true });
    let bytes = codec::encode(&frame);
    let decode_frame = |bytes: &[u8]| Frame::decode(&bytes.to_vec().into());
    assert_eq!(decode_frame(&[&bytes[..], b"a new field"].concat()), Ok(Some(frame)));
    assert_eq!(decode_frame(&codec::encode(&(1000u32, "a new frame"))), Ok(None));
    assert!(decode_frame(&bytes[..bytes.len() - 1]).is_err());
    assert!(decode_frame(&codec::encode(&(bytes[0], 1000u32, "a new nested variant"))).is_err());
}

/// Sealing is randomized, so this snapshot is opened instead of compared.
#[test]
fn sealed_envelopes_of_the_snapshot_open() {
    let signing_key = SigningKey::from_seed([1; 32]);
    let decryption_key = DecryptionKey::from_seed([2; 32]);
    let build_request = |seed| SealRequest {
        header: generate_value(Mode::Random, seed).0,
        credentials: Default::default(),
        content: b"content".to_vec().into(),
        signing_key: &signing_key,
        encryption_key: decryption_key.compute_encryption_key(),
    };
    let seal_in_batch = |batch_size| {
        let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
        let requests = (0..batch_size).map(|index| build_request(index % 2)).collect();
        let envelope = Sealer::default().seal_batch(Instant(0), rng, requests).remove(0).unwrap();
        hex::encode(codec::encode(&envelope)) + "\n"
    };
    let snapshot = read_or_update_snapshot("envelope", &[1, 20].map(seal_in_batch).concat());

    assert_eq!(snapshot.lines().count(), 2);
    for line in snapshot.lines() {
        let request = OpenRequest {
            envelope: codec::decode(&hex::decode(line).unwrap()).unwrap(),
            decryption_key: decryption_key.clone(),
            sender_key: signing_key.public_key(),
        };
        assert_eq!(Opener::default().open_batch(vec![request]), [Ok("content".into())]);
    }
}
