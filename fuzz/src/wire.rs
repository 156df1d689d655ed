//! Chunks, frames, and the values that travel inside frames.

use std::fmt::Debug;
use std::sync::LazyLock;

use serde::Serialize;
use serde::de::DeserializeOwned;
use zoweave_protocol::content::{MessageContent, ReceiptContent};
use zoweave_protocol::federation::FederationFile;
use zoweave_protocol::wire::Lane;
use zoweave_protocol::{
    Credentials, Federation, HubDescriptor, NoticeVerifier, Payload, SigningKey, Timestamp, codec,
};
use zoweave_runtime::network::chunk::{Reassembler, SendQueue};

static FEDERATION: LazyLock<Federation> = LazyLock::new(|| {
    let describe_hub = |index: u8| HubDescriptor {
        name: format!("hub-{index}"),
        id: SigningKey::from_seed([index; 32]).public_key().into(),
        operator: format!("operator-{index}"),
        address: format!("hub-{index}.test:7400"),
        location: Default::default(),
    };
    let (hubs, maintainer_key) = ([1, 2].map(describe_hub), SigningKey::from_seed([0; 32]));
    Federation::new(FederationFile::create_signed(hubs.into(), &maintainer_key, Timestamp(0)))
        .unwrap()
});

/// Returns the encodings in a snapshot of the wire format tests.
pub fn read_snapshot(name: &str) -> Vec<Vec<u8>> {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../crates/protocol/tests/wire_format");
    let text = std::fs::read_to_string(format!("{directory}/snapshots/{name}.txt")).unwrap();
    text.lines().map(|line| hex::decode(line.rsplit(' ').next().unwrap()).unwrap()).collect()
}

pub fn check_round_trip<T: Serialize + DeserializeOwned + PartialEq + Debug>(input: &[u8]) -> bool {
    let Ok(value) = codec::decode::<T>(input) else { return false };
    let encoded = codec::encode(&value);
    assert!(encoded.len() <= input.len(), "forwarding the value would amplify it");
    assert_eq!(codec::decode(&encoded), Ok(value));
    true
}

/// The notice is attributed to a real hub, which never signed it.
pub fn check_credentials(input: &[u8]) -> bool {
    let Ok(Credentials { mut notice, .. }) = Credentials::decode(input) else { return false };
    let header = &mut std::sync::Arc::make_mut(&mut notice.certificate).header;
    (header.home, header.federation_version) = (FEDERATION.hubs()[0].id, 1);
    assert!(NoticeVerifier::default().verify_signatures(&notice, &FEDERATION).is_err());
    check_round_trip::<Credentials>(input)
}

/// Whatever a peer sends, the local API can show its payload. Only a JSON value is trimmed.
pub fn check_message(input: &[u8]) -> bool {
    check_round_trip::<ReceiptContent>(input);
    let Ok(MessageContent { body, .. }) = codec::decode(input) else { return false };
    let shown: Payload =
        serde_json::from_str(&serde_json::to_string(&body.payload).unwrap()).unwrap();
    assert_eq!(shown.bytes.trim_ascii(), body.payload.bytes.trim_ascii());
    check_round_trip::<MessageContent>(input)
}

pub fn list_chunk_streams() -> Vec<Vec<u8>> {
    let mut queue = SendQueue::default();
    queue.push(Lane::Bulk, b"bulk".to_vec().into());
    queue.push(Lane::Control, b"control".to_vec().into());
    vec![queue.take_chunks(usize::MAX)]
}

/// The frames do not depend on how the socket's reads divide the stream.
pub fn check_chunks(input: &[u8]) -> bool {
    let reassemble_frames = |read_size| {
        let (mut reassembler, mut frames) = (Reassembler::default(), Vec::new());
        for mut bytes in input.chunks(read_size) {
            while let Some(frame) = reassembler.read_frame(&mut bytes).ok()? {
                frames.push(frame);
            }
        }
        Some((frames, reassembler.partial_frame_bytes()))
    };
    let expected = reassemble_frames(usize::MAX);
    assert!([1, 7].map(reassemble_frames).iter().all(|actual| *actual == expected));
    expected.is_some()
}
