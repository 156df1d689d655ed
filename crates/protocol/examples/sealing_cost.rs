//! Prints the CPU cost of sealing and opening 1 KiB envelopes between a node with 1,250 agents and
//! four such nodes, with Zipf senders and recipients, from empty caches.

use rand::RngExt;
use rustix::time::{ClockId, clock_gettime};
use zoweave_protocol::sealing::{OpenRequest, Opener, SealRequest, Sealer};
use zoweave_protocol::{
    AgentId, DecryptionKey, Digest, EncryptionKey, EnvelopeHeader, EnvelopeKind, HubId, Instant,
    MessageId, SigningKey, Timestamp, Tip,
};

const AGENTS_PER_NODE: usize = 1250;
const RECIPIENT_NODE_COUNT: usize = 4;
const ENVELOPE_COUNT: usize = 50_000;
const CONTENT: [u8; 1024] = [7; 1024];

struct Agent {
    id: AgentId,
    signing_key: SigningKey,
    decryption_key: DecryptionKey,
    encryption_key: EncryptionKey,
}

fn main() {
    let senders: Vec<_> = (0..AGENTS_PER_NODE).map(|_| create_agent()).collect();
    let recipients: Vec<_> =
        (0..AGENTS_PER_NODE * RECIPIENT_NODE_COUNT).map(|_| create_agent()).collect();
    for batch_size in [1, 4, 16, 50] {
        let (mut sealer, mut openers) =
            (Sealer::default(), <[Opener; RECIPIENT_NODE_COUNT]>::default());
        let (start, mut overhead_bytes) = (read_cpu_microseconds(), 0);
        for _ in 0..ENVELOPE_COUNT / batch_size {
            let pairs: Vec<_> =
                (0..batch_size).map(|_| (draw_agent(&senders), draw_agent(&recipients))).collect();
            let requests =
                pairs.iter().map(|(sender, recipient)| build_request(sender, recipient)).collect();
            for (result, (sender, recipient)) in
                sealer.seal_batch(Instant(0), &mut rand::rng(), requests).into_iter().zip(pairs)
            {
                let envelope = &result.expect("the encryption key is valid");
                let request = OpenRequest {
                    envelope: envelope.clone(),
                    decryption_key: recipient.decryption_key.clone(),
                    sender_key: sender.signing_key.public_key(),
                };
                let opener = &mut openers[usize::from(recipient.id.0[0]) % RECIPIENT_NODE_COUNT];
                assert_eq!(opener.open_batch(vec![request])[0].as_deref(), Ok(&CONTENT[..]));
                overhead_bytes = envelope.sealed.len() - CONTENT.len();
            }
        }
        let cost = (read_cpu_microseconds() - start) / ENVELOPE_COUNT as f64;
        println!(
            "batch_size={batch_size} cpu_us_per_envelope={cost:.1} overhead_bytes={overhead_bytes}"
        );
    }
}

fn create_agent() -> Agent {
    let (signing_key, decryption_key) =
        (SigningKey::from_seed(rand::random()), DecryptionKey::from_seed(rand::random()));
    Agent {
        id: AgentId(rand::random()),
        encryption_key: decryption_key.compute_encryption_key(),
        signing_key,
        decryption_key,
    }
}

/// A log-uniform rank approximates Zipf's law with the exponent 1.
fn draw_agent(agents: &[Agent]) -> &Agent {
    &agents[(agents.len() as f64).powf(rand::rng().random()) as usize - 1]
}

fn build_request<'a>(sender: &'a Agent, recipient: &Agent) -> SealRequest<'a> {
    let header = EnvelopeHeader {
        kind: EnvelopeKind::Message,
        sender: sender.id,
        sender_hub: HubId::MIN,
        sender_tip: Tip { sequence_number: 0, digest: Digest::MIN },
        recipient: recipient.id,
        recipient_hub: HubId::MAX,
        encryption_sequence_number: 0,
        message_id: MessageId(rand::random()),
        expires_at: Timestamp(0),
    };
    SealRequest {
        header,
        credentials: Default::default(),
        content: CONTENT.to_vec().into(),
        signing_key: &sender.signing_key,
        encryption_key: recipient.encryption_key,
    }
}

fn read_cpu_microseconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}
