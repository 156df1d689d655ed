//! What the demo does with stolen keys. It speaks the wire protocol directly, as an attacker would.

use std::time::SystemTime;

use anyhow::{Context, Result, bail};
use zoweave_client::types::{AgentInfo, KeyStateInfo, ReceivedMessage};
use zoweave_node::keyring::parse_secrets;
use zoweave_protocol::content::{MessageBody, MessageContent};
use zoweave_protocol::credentials::Credentials;
use zoweave_protocol::key_log::{Evidence, KeyState, RotationKind, RotationReason, Statement};
use zoweave_protocol::sealing::{SealRequest, Sealer};
use zoweave_protocol::wire::lookup::{AnswerStatus, Query, QueryMode};
use zoweave_protocol::wire::relay::{Transfer, TransferAnswer};
use zoweave_protocol::wire::{Hello, RelayFrame};
use zoweave_protocol::{
    AgentId, Envelope, EnvelopeHeader, EnvelopeKind, Frame, HubEntry, HubId, Instant, MessageId,
    ProcessId, RotationSecret, SigningKey, codec,
};
use zoweave_runtime::files;
use zoweave_runtime::network::ClientLink;
use zoweave_runtime::unauthenticated::UnauthenticatedClient;

use crate::local::{LocalNode, WAIT_TIMEOUT};

/// An agent whose keys the demo has taken from its node's directory.
pub struct StolenIdentity {
    agent: AgentInfo,
    home: HubId,
    secret: RotationSecret,
}

impl StolenIdentity {
    pub fn read_from_node(node: &LocalNode, agent: &AgentInfo, home: HubId) -> Result<Self> {
        let text = files::read_text(&node.directory.rotation_secret_path())?;
        let secret = parse_secrets(&text)?.pop().context("the node has no rotation secret")?;
        Ok(Self { agent: agent.clone(), home, secret })
    }

    /// Seals a new message with the inception key, and with the unexpired notice of `genuine`.
    pub fn forge_envelope(
        &self,
        genuine: &ReceivedMessage,
        (recipient, recipient_hub): (AgentId, HubId),
        recipient_keys: &KeyStateInfo,
    ) -> Result<Envelope> {
        let name = self.agent.name.as_str();
        let content = MessageContent {
            recipient_sequence_number: recipient_keys.tip.sequence_number,

            body: MessageBody { payload: "forged".into(), ..MessageBody::default() },
            ..MessageContent::default()
        };
        let request = SealRequest {
            header: EnvelopeHeader {
                kind: EnvelopeKind::Message,
                sender: self.agent.id,
                sender_hub: self.home,
                sender_tip: genuine.sender_tip,
                recipient,
                recipient_hub,
                encryption_sequence_number: recipient_keys.tip.sequence_number,
                message_id: MessageId(rand::random()),
                expires_at: genuine.expires_at,
            },
            credentials: Credentials::encode(
                &codec::decode(&genuine.notice.encoded)?,
                &[self.secret.build_inception(name, self.home)],
            ),
            content: codec::encode(&content).into(),
            signing_key: &self.secret.derive_keys(name, 0).signing_key,
            encryption_key: recipient_keys.encryption_key,
        };
        Ok(Sealer::default().seal_batch(Instant(0), &mut rand::rng(), vec![request]).remove(0)?)
    }

    /// Shows `hub` a validly signed event 1 that differs from the agent's own.
    pub async fn show_fork(&self, hub: &HubEntry) -> Result<()> {
        let name = self.agent.name.as_str();
        let inception = self.secret.build_inception(name, self.home);
        let fork = self.secret.build_rotation(
            name,
            &KeyState::from_inception(&inception)?,
            RotationKind::ReplaceSecret(&RotationSecret::from_bytes(rand::random())),
            Statement { fence: 0, reason: RotationReason::Routine },
        )?;
        let mut client = UnauthenticatedClient::connect(&hub.address, hub.id).await?;
        client.show_events(self.home, &[inception, fork]).await?;
        Ok(())
    }
}

/// Gives `envelope` to `hub` in the name of the sender's home hub, whose key is `hub_key`.
pub async fn inject_envelope(
    hub: &HubEntry,
    hub_key: SigningKey,
    process_id: ProcessId,
    envelope: Envelope,
) -> Result<()> {
    let mut link = ClientLink::connect(&hub.address, hub.id.public_key(), Some(hub_key)).await?;
    link.send(Hello {
        process_id,
        federation_version: 1,
        sent_at: SystemTime::now().into(),
        capabilities: Default::default(),
    });
    link.send(RelayFrame::Transfer(vec![Transfer::new(0, envelope)]));
    loop {
        match tokio::time::timeout(WAIT_TIMEOUT, link.receive()).await?? {
            Frame::Hello(_) => {}
            Frame::Relay(RelayFrame::Acknowledge(acks))
                if acks.iter().all(|ack| matches!(ack.answer, TransferAnswer::Accepted(_))) =>
            {
                return Ok(());
            }
            reply => bail!("{} did not queue the envelope: {reply:?}", hub.name),
        }
    }
}

/// Asks `hub` about `agent`, as anyone may, and expects evidence from the hub's own store.
pub async fn query_evidence(hub: &HubEntry, agent: AgentId, home: HubId) -> Result<Evidence> {
    let query =
        Query { tag: 0, agent, home, known_tip: None, mode: QueryMode::Log { member: hub.id } };
    let mut client = UnauthenticatedClient::connect(&hub.address, hub.id).await?;
    match client.send_queries(&[query]).await?.remove(0).status {
        AnswerStatus::Duplicitous(evidence) => Ok(evidence),
        status => bail!("{} answered {status:?}, without evidence", hub.name),
    }
}
