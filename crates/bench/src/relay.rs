//! One hub's forwarding rate. The benchmark plays a sending and a receiving node, with envelopes
//! that it sealed in advance, and compares each one that arrives with the original.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use zoweave_lab::plan::random::{Ranking, derive_rng};
use zoweave_protocol::key_log::{AgentKeys, RotationSecret};
use zoweave_protocol::sealing::{SealRequest, Sealer};
use zoweave_protocol::wire::relay::{RelayFrame, Transfer, TransferAck, TransferAnswer};
use zoweave_protocol::wire::session::{MAX_BATCH_LENGTH, SessionFrame, Verdict};
use zoweave_protocol::{
    Credentials, Envelope, EnvelopeHeader, EnvelopeKind, Frame, HubId, MessageId, Notice, Settings,
    Timestamp,
};
use zoweave_runtime::network::ClientLink;

use crate::federation::{Fixture, build_first_login, receive_frame};
use crate::messages::PAYLOAD_BYTES;
use crate::process::read_cpu_seconds;
use crate::results::Results;

const AGENTS_PER_SIDE: u32 = 2_000;
/// Far more than are in flight at once, so that the hub never holds two copies of one.
const DISTINCT_ENVELOPE_COUNT: usize = 50_000;
const TRANSFER_COUNT: usize = 60 * DISTINCT_ENVELOPE_COUNT;
const BATCH_LENGTH: usize = 100;
const MAX_UNANSWERED_COUNT: usize = 1_500;

struct AttachedAgent {
    keys: AgentKeys,
    notice: Notice,
}

pub async fn measure_relay(binary: &Path, results: &mut Results) -> Result<()> {
    let fixture = Fixture::start(binary, 0).await?;
    let (hub, process_ids) = (fixture.hub().id, [fixture.get_hub_process_id()?]);
    let mut links = fixture.open_links(2).await?;
    let (mut sender_link, mut recipient_link) = (links.remove(0), links.remove(0));
    let senders = attach_agents(&mut sender_link, hub).await?;
    let recipients = attach_agents(&mut recipient_link, hub).await?;
    let envelopes = seal_envelopes(hub, &senders, &recipients)?;

    let (start, cpu_seconds_before) = (Instant::now(), read_cpu_seconds(&process_ids));
    let receiver = tokio::spawn(receive_envelopes(recipient_link, envelopes.clone()));
    tokio::try_join!(send_envelopes(sender_link, &envelopes), async { receiver.await? })?;
    let cpu_seconds = read_cpu_seconds(&process_ids) - cpu_seconds_before;
    results.add_sample(
        "One hub, sealed in advance: envelopes/s",
        TRANSFER_COUNT as f64 / start.elapsed().as_secs_f64(),
    );
    results.add_sample(
        "One hub, sealed in advance: CPU µs per envelope",
        cpu_seconds * 1e6 / TRANSFER_COUNT as f64,
    );
    Ok(())
}

async fn attach_agents(link: &mut ClientLink, hub: HubId) -> Result<Vec<AttachedAgent>> {
    let secret = RotationSecret::from_bytes(rand::random());
    let derive_keys = |number: u64| secret.derive_keys(&number.to_string(), 0);
    let build_login = |number| build_first_login(&secret, number, hub, link.binding());
    let logins: Vec<_> = (0..u64::from(AGENTS_PER_SIDE)).map(build_login).collect();
    logins
        .chunks(MAX_BATCH_LENGTH)
        .for_each(|batch| link.send(SessionFrame::Login(batch.to_vec())));
    let mut agents = Vec::new();
    while agents.len() < logins.len() {
        let Frame::Session(SessionFrame::LoginReplies(replies)) = receive_frame(link).await? else {
            continue;
        };
        for reply in replies {
            let Verdict::Attached { notice, .. } = reply.verdict else {
                anyhow::bail!("login failed: {:?}", reply.verdict)
            };
            agents.push(AttachedAgent { keys: derive_keys(reply.number), notice });
        }
    }
    Ok(agents)
}

/// An envelope's message id is its index.
fn seal_envelopes(
    hub: HubId,
    senders: &[AttachedAgent],
    recipients: &[AttachedAgent],
) -> Result<Arc<[Envelope]>> {
    let rng = &mut derive_rng(rand::random(), "relay");
    let ranking =
        Ranking::new((0..AGENTS_PER_SIDE).collect(), 1.0, rng).map_err(anyhow::Error::msg)?;
    let build_request = |index: usize| {
        let [sender, recipient] =
            [senders, recipients].map(|agents| &agents[ranking.draw_instance(rng) as usize]);
        SealRequest {
            header: EnvelopeHeader {
                kind: EnvelopeKind::Message,
                sender: sender.notice.agent,
                sender_hub: hub,
                sender_tip: sender.notice.tip,
                recipient: recipient.notice.agent,
                recipient_hub: hub,
                encryption_sequence_number: 0,
                message_id: MessageId((index as u128).to_le_bytes()),
                expires_at: Timestamp::from(std::time::SystemTime::now())
                    + Settings::default().message_ttl,
            },
            credentials: Credentials::encode(&sender.notice, &[]),
            content: rand::random_iter().take(PAYLOAD_BYTES).collect::<Vec<_>>().into(),
            signing_key: &sender.keys.signing_key,
            encryption_key: recipient.keys.decryption_key.compute_encryption_key(),
        }
    };
    let requests = (0..DISTINCT_ENVELOPE_COUNT).map(build_request).collect();
    Ok(Sealer::default()
        .seal_batch(Default::default(), &mut rand::rng(), requests)
        .into_iter()
        .collect::<Result<_, _>>()?)
}

async fn send_envelopes(mut link: ClientLink, envelopes: &[Envelope]) -> Result<()> {
    let build_transfer = |(tag, envelope)| Transfer::new(tag, envelope);
    let mut transfers = (0..).zip(envelopes.iter().cycle().cloned()).map(build_transfer);
    let (mut sent_count, mut answered_count) = (0, 0);
    while answered_count < TRANSFER_COUNT {
        while sent_count < TRANSFER_COUNT.min(answered_count + MAX_UNANSWERED_COUNT) {
            link.send(RelayFrame::Transfer(transfers.by_ref().take(BATCH_LENGTH).collect()));
            sent_count += BATCH_LENGTH;
        }
        if let Frame::Relay(RelayFrame::Acknowledge(acks)) = receive_frame(&mut link).await? {
            for TransferAck { tag_count, answer, .. } in acks {
                ensure!(
                    matches!(answer, TransferAnswer::Accepted(_)),
                    "the hub answered {answer:?}"
                );
                answered_count += tag_count as usize;
            }
        }
    }
    Ok(())
}

async fn receive_envelopes(mut link: ClientLink, envelopes: Arc<[Envelope]>) -> Result<()> {
    let mut received_count = 0;
    while received_count < TRANSFER_COUNT {
        let Frame::Relay(RelayFrame::Transfer(transfers)) = receive_frame(&mut link).await? else {
            continue;
        };
        for Transfer { envelope, .. } in &transfers {
            let index = u128::from_le_bytes(envelope.header.message_id.0) as usize;
            ensure!(envelopes.get(index) == Some(envelope), "envelope {index} changed in transit");
        }
        received_count += transfers.len();
        link.send(RelayFrame::Acknowledge(
            transfers
                .iter()
                .map(|transfer| TransferAck {
                    first_tag: transfer.tag,
                    tag_count: 1,
                    answer: TransferAnswer::ACCEPTED,
                })
                .collect(),
        ));
    }
    link.close().await;
    Ok(())
}
