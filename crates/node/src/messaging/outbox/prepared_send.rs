//! The hashes of a send, which the API computes so that the machine's thread reads no payload.

use zoweave_client::types::{Address, ForAgent, SendRequest};
use zoweave_protocol::MessageId;
use zoweave_protocol::send_identity::ContentDigest;

#[derive(Debug, Clone)]
pub struct PreparedSend {
    pub(super) item: ForAgent<SendRequest>,
    /// Present with an idempotency key.
    pub(super) id: Option<MessageId>,
    /// Present if the address also has the recipient's identifier, which only the machine finds for a name.
    pub(super) digest: Option<ContentDigest>,
}

impl From<ForAgent<SendRequest>> for PreparedSend {
    fn from(item: ForAgent<SendRequest>) -> Self {
        let SendRequest { to, payload, idempotency_key, queue, .. } = &item.request;
        let id = idempotency_key.as_deref().map(MessageId::from_idempotency_key);
        let digest = match (to, id) {
            (Address::Identifier { id: recipient, .. }, Some(_)) => {
                Some(ContentDigest::compute(*recipient, queue.as_ref(), None, payload))
            }
            _ => None,
        };
        Self { item, id, digest }
    }
}
