//! P2: an accepted message has a matching, fresh notice and a key that the node has not seen revoked.

use std::collections::{BTreeMap, BTreeSet};

use zoweave_client::types::{EventData, ReceivedMessage};
use zoweave_protocol::notice::NoticeVerifier;
use zoweave_protocol::{AgentId, MessageId, Notice, codec};

use super::{Check, Model, ensure};
use crate::history::Record;
use crate::{Host, MessageIndex, Observation};

/// The sender and the id of each claimed message.
type Claims = Vec<(AgentId, MessageId)>;

#[derive(Default)]
pub(super) struct SenderCheck {
    verifier: NoticeVerifier,
    /// By node and agent, the sequence number of each `pin_advanced` or `rotation` event, and the
    /// messages that the node had claimed by then.
    pins: BTreeMap<(usize, AgentId), Vec<(u32, Claims)>>,
    /// From the latest [`Observation::ClaimsHeld`].
    claims: Claims,
    /// The forged messages that have a valid signature.
    forgeries: BTreeSet<MessageId>,
}

impl Check<'_> for SenderCheck {
    fn check_record(&mut self, model: &Model, record: &Record) -> Result<(), String> {
        match record.observation {
            Observation::NodeEvent {
                node,
                event:
                    EventData::PinAdvanced { peer, tip, .. } | EventData::Rotation { id: peer, tip, .. },
            } => {
                self.pins
                    .entry((node, peer))
                    .or_default()
                    .push((tip.sequence_number, self.claims.clone()));
            }
            Observation::Restored { host: Host::Node(restored_node), .. } => {
                self.pins.retain(|(node, _), _| *node != restored_node);
            }
            Observation::ClaimsHeld { ref claims } => self.claims.clone_from(claims),
            Observation::EnvelopeForged { id, has_stolen_key: true, .. } => {
                self.forgeries.insert(id);
            }
            Observation::HandlerStarted { node, message, ref received, .. } => {
                self.check_notice(model, received)?;
                self.check_key(node, message, received)?;
            }
            _ => {}
        }
        Ok(())
    }
}

impl SenderCheck {
    fn check_notice(&mut self, model: &Model, received: &ReceivedMessage) -> Result<(), String> {
        let ReceivedMessage { id, sender, sender_tip, accepted_at, .. } = *received;
        let notice: Notice = codec::decode(&received.notice.encoded)
            .map_err(|error| format!("the notice of message {id} does not decode: {error}"))?;
        ensure!(
            (notice.agent, notice.tip) == (sender, sender_tip),
            "message {id} with tip {sender_tip} was accepted with a notice for tip {}",
            notice.tip
        );
        let age = accepted_at.duration_since(notice.issued_at());
        ensure!(
            age <= model.settings.notice_ttl,
            "message {id} was accepted at notice age {age:?}"
        );
        let result = self.verifier.verify_signatures(&notice, model.get_federation(&notice));
        result.map(drop).map_err(|error| format!("the notice of message {id} is invalid: {error}"))
    }

    /// The claim is the last check of the key, so only an earlier claim excuses a revoked one.
    fn check_key(
        &self,
        node: usize,
        message: Option<MessageIndex>,
        received: &ReceivedMessage,
    ) -> Result<(), String> {
        let (id, signer) = (received.id, received.sender_tip.sequence_number);
        ensure!(
            message.is_some() || self.forgeries.contains(&id),
            "node {node} accepted message {id}, which no signing key signed"
        );
        for (pin, claims) in self.pins.get(&(node, received.sender)).into_iter().flatten() {
            ensure!(
                *pin <= signer || claims.contains(&(received.sender, id)),
                "node {node} accepted message {id} under key {signer} after it had seen key {pin}"
            );
        }
        Ok(())
    }
}
