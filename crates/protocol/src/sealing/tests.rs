//! Sealing and opening envelopes.

use bytes::Bytes;
use proptest::prelude::*;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::*;
use crate::{
    AgentId, DecryptionKey, Digest, EncryptionKey, Envelope, EnvelopeHeader, EnvelopeKind, HubId,
    Instant, MessageId, SigningKey, Timestamp, Tip,
};

/// Both sides of the size at which a batch shares one signature, and a batch of several trees.
const BATCH_SIZES: [usize; 4] = [1, 3, 20, 300];

struct TestAgent {
    id: AgentId,
    signing_key: SigningKey,
    decryption_key: DecryptionKey,
}

fn create_agent(seed: u8) -> TestAgent {
    TestAgent {
        id: AgentId([seed; 32]),
        signing_key: SigningKey::from_seed([seed; 32]),
        decryption_key: DecryptionKey::from_seed([seed + 100; 32]),
    }
}

fn build_request<'a>(
    sender: &'a TestAgent,
    recipient: &TestAgent,
    content: &[u8],
) -> SealRequest<'a> {
    SealRequest {
        header: EnvelopeHeader {
            kind: EnvelopeKind::Message,
            sender: sender.id,
            sender_hub: HubId([1; 32]),
            sender_tip: Tip { sequence_number: 0, digest: Digest(sender.id.0) },
            recipient: recipient.id,
            recipient_hub: HubId([2; 32]),
            encryption_sequence_number: 0,
            message_id: MessageId([3; 16]),
            expires_at: Timestamp(1000),
        },
        credentials: Bytes::new(),
        content: content.to_vec().into(),
        signing_key: &sender.signing_key,
        encryption_key: recipient.decryption_key.compute_encryption_key(),
    }
}

fn seal_requests(requests: Vec<SealRequest>) -> Vec<Envelope> {
    let results =
        Sealer::default().seal_batch(Instant(0), &mut ChaCha20Rng::seed_from_u64(1), requests);
    results.into_iter().map(Result::unwrap).collect()
}

fn seal_in_batch(sender: &TestAgent, recipient: &TestAgent, batch_size: usize) -> Envelope {
    seal_requests(
        (0..batch_size).map(|_| build_request(sender, recipient, b"secret text")).collect(),
    )
    .remove(0)
}

fn open_envelope(
    opener: &mut Opener,
    envelope: &Envelope,
    sender: &TestAgent,
    recipient: &TestAgent,
) -> Result<Bytes, OpenError> {
    let decryption_key = recipient.decryption_key.clone();
    opener
        .open_batch(vec![OpenRequest {
            envelope: envelope.clone(),
            decryption_key,
            sender_key: sender.signing_key.public_key(),
        }])
        .remove(0)
}

#[test]
fn every_changed_byte_and_header_field_is_rejected_even_after_the_original_was_opened() {
    let (alice, bob) = (create_agent(1), create_agent(2));
    let header_changes: [fn(&mut EnvelopeHeader); 6] = [
        |header| header.kind = EnvelopeKind::Receipt,
        |header| header.sender.0[0] ^= 1,
        |header| header.recipient.0[0] ^= 1,
        |header| header.sender_tip.sequence_number += 1,
        |header| header.message_id.0[0] ^= 1,
        |header| header.expires_at.0 += 1,
    ];
    for batch_size in BATCH_SIZES {
        let (envelope, opener) = (seal_in_batch(&alice, &bob, batch_size), &mut Opener::default());
        assert_eq!(open_envelope(opener, &envelope, &alice, &bob).unwrap(), b"secret text"[..]);
        assert!(!envelope.sealed.windows(6).any(|window| window == b"secret"));
        for index in 0..envelope.sealed.len() {
            let mut sealed = envelope.sealed.to_vec();
            sealed[index] ^= 1;
            for sealed in [sealed.into(), envelope.sealed.slice(..index)] {
                assert!(
                    open_envelope(opener, &Envelope { sealed, ..envelope.clone() }, &alice, &bob)
                        .is_err()
                );
            }
        }
        for change_header in header_changes {
            let mut changed = envelope.clone();
            change_header(&mut changed.header);
            assert!(open_envelope(opener, &changed, &alice, &bob).is_err());
        }
    }
}

#[test]
fn other_keys_are_rejected_even_after_the_original_was_opened() {
    let (alice, bob, carol) = (create_agent(1), create_agent(2), create_agent(3));
    for batch_size in BATCH_SIZES {
        let (envelope, opener) = (seal_in_batch(&alice, &bob, batch_size), &mut Opener::default());
        open_envelope(opener, &envelope, &alice, &bob).unwrap();
        assert_eq!(open_envelope(opener, &envelope, &alice, &carol), Err(OpenError::Undecryptable));
        assert_eq!(
            open_envelope(opener, &envelope, &carol, &bob),
            Err(OpenError::InvalidSignature)
        );
    }
}

#[test]
fn holder_of_the_recipient_keys_cannot_forge_a_sender() {
    let (alice, bob) = (create_agent(1), create_agent(2));
    let forger = TestAgent { id: alice.id, ..create_agent(2) };
    for batch_size in BATCH_SIZES {
        let opener = &mut Opener::default();
        open_envelope(opener, &seal_in_batch(&alice, &bob, batch_size), &alice, &bob).unwrap();
        let forgery = seal_in_batch(&forger, &bob, batch_size);
        assert_eq!(open_envelope(opener, &forgery, &alice, &bob), Err(OpenError::InvalidSignature));
    }
}

#[test]
fn process_keys_change_when_discarded_and_when_expired() {
    let (alice, bob) = (create_agent(1), create_agent(2));
    let (sealer, rng) = (&mut Sealer::default(), &mut ChaCha20Rng::seed_from_u64(1));
    let mut read_wrapped_key = |sealer: &mut Sealer, minutes| {
        let now = Instant(0) + std::time::Duration::from_mins(minutes);
        let envelope =
            sealer.seal_batch(now, rng, vec![build_request(&alice, &bob, b"")]).remove(0);
        envelope.unwrap().sealed.slice(..size_of::<transport_key::WrappedKey>())
    };
    let first = read_wrapped_key(sealer, 0);
    assert_eq!(read_wrapped_key(sealer, 14), first);
    let second = read_wrapped_key(sealer, 15);
    assert_ne!(second, first);
    sealer.discard_keys();
    assert_ne!(read_wrapped_key(sealer, 15), second);
}

#[test]
fn idle_process_erases_its_keys_within_their_lifetime() {
    let (alice, bob) = (create_agent(1), create_agent(2));
    let (mut sealer, mut opener) = (Sealer::default(), Opener::default());
    let (rng, requests) =
        (&mut ChaCha20Rng::seed_from_u64(1), vec![build_request(&alice, &bob, b"")]);
    let envelope = sealer.seal_batch(Instant(0), rng, requests).remove(0).unwrap();
    open_envelope(&mut opener, &envelope, &alice, &bob).unwrap();
    let deadline = Instant(0) + std::time::Duration::from_mins(15);

    assert_eq!(sealer.next_erasure_time(), Some(deadline));
    sealer.erase_expired_keys(deadline);
    assert_eq!(sealer.next_erasure_time(), None);
    assert!(opener.next_eviction_time().is_some());
    while let Some(time) = opener.next_eviction_time() {
        assert!(time <= deadline);
        opener.evict_unused_keys(time);
    }
}

#[test]
fn encryption_key_of_small_order_fails_only_its_own_request() {
    let (alice, bob) = (create_agent(1), create_agent(2));
    let invalid =
        SealRequest { encryption_key: EncryptionKey::MIN, ..build_request(&alice, &bob, b"") };
    let requests = vec![invalid, build_request(&alice, &bob, b"")];
    let results =
        Sealer::default().seal_batch(Instant(0), &mut ChaCha20Rng::seed_from_u64(1), requests);
    assert_eq!(results.iter().map(Result::is_ok).collect::<Vec<_>>(), [false, true]);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn each_envelope_of_a_mixed_batch_opens_without_the_others(
        messages in prop::collection::vec((0..4usize, 0..4usize, prop::collection::vec(any::<u8>(), 0..2000)), 0..40),
    ) {
        let agents: Vec<_> = (0..4).map(create_agent).collect();
        let requests = messages.iter().map(|(from, to, content)| build_request(&agents[*from], &agents[*to], content));
        let envelopes = seal_requests(requests.collect());
        prop_assert_eq!(envelopes.len(), messages.len());
        for (envelope, (from, to, content)) in envelopes.iter().zip(&messages) {
            let opened = open_envelope(&mut Opener::default(), envelope, &agents[*from], &agents[*to]);
            prop_assert_eq!(opened, Ok(Bytes::from(content.clone())));
        }
    }
}
