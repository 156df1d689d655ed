//! P2: an accepted message has a matching, fresh notice and a key that the node has not seen revoked.

use std::collections::BTreeMap;

use zoweave_client::types::{EventData, ReceivedMessage};
use zoweave_protocol::notice::NoticeVerifier;
use zoweave_protocol::{AgentId, MessageId, Notice, codec};

use super::{Check, Model, ensure};
use crate::history::Record;
use crate::{Host, MessageIndex, Observation};

#[derive(Default)]
pub(super) struct SenderCheck {
    verifier: NoticeVerifier,
    /// When each node told its application of each of a peer's sequence numbers.
    pins: BTreeMap<(usize, AgentId), Vec<(usize, u32)>>,
    creation_indexes: BTreeMap<MessageIndex, usize>,
    /// When each forged message with a valid signature was made.
    forgery_indexes: BTreeMap<MessageId, usize>,
}

impl Check<'_> for SenderCheck {
    fn check_record(&mut self, model: &Model, record: &Record) -> Result<(), String> {
        match record.observation {
            Observation::NodeEvent { node, event: EventData::PinAdvanced { peer, tip, .. } } => {
                self.pins.entry((node, peer)).or_default().push((model.index, tip.sequence_number));
            }
            Observation::Restored { host: Host::Node(restored_node), .. } => {
                self.pins.retain(|(node, _), _| *node != restored_node);
            }
            Observation::MessageCreated { message, .. } => {
                self.creation_indexes.insert(message, model.index);
            }
            Observation::EnvelopeForged { id, has_stolen_key: true, .. } => {
                self.forgery_indexes.insert(id, model.index);
            }
            Observation::HandlerStarted { node, message, ref received } => {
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

    /// A message may have been claimed just before the node saw the rotation, so only rotations
    /// that it saw before the message existed count.
    fn check_key(
        &self,
        node: usize,
        message: Option<MessageIndex>,
        received: &ReceivedMessage,
    ) -> Result<(), String> {
        let (id, signer) = (received.id, received.sender_tip.sequence_number);
        let creation_index = message
            .map_or(self.forgery_indexes.get(&id), |message| self.creation_indexes.get(&message))
            .ok_or_else(|| {
                format!("node {node} accepted message {id}, which no signing key signed")
            })?;
        for (index, pin) in self.pins.get(&(node, received.sender)).into_iter().flatten() {
            ensure!(
                index > creation_index || *pin <= signer,
                "node {node} accepted message {id} under key {signer} after it had seen key {pin}"
            );
        }
        Ok(())
    }
}
