//! The row format of an [`AcceptedCopy`], in which a message without a chain takes no further byte.

use serde::{Deserialize, Serialize};
use zoweave_protocol::content::TaskPart;
use zoweave_protocol::delegation::QueueAndChain;
use zoweave_protocol::{HubId, Timestamp, Tip};

use super::tables::AcceptedCopy;

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedCopy {
    sender_hub: HubId,
    sender_tip: Tip,
    notice_issued_at: Timestamp,
    accepted_at: Timestamp,
    expires_at: Timestamp,
    queue: QueueAndChain,
    task: Option<TaskPart>,
    size_bytes: u32,
}

impl From<AcceptedCopy> for EncodedCopy {
    fn from(copy: AcceptedCopy) -> Self {
        let AcceptedCopy {
            sender_hub,
            sender_tip,
            notice_issued_at,
            accepted_at,
            expires_at,
            queue,
            chain,
            task,
            size_bytes,
        } = copy;
        let queue = QueueAndChain::new(queue, chain);
        Self {
            sender_hub,
            sender_tip,
            notice_issued_at,
            accepted_at,
            expires_at,
            queue,
            task,
            size_bytes,
        }
    }
}

impl From<EncodedCopy> for AcceptedCopy {
    fn from(copy: EncodedCopy) -> Self {
        let EncodedCopy {
            sender_hub,
            sender_tip,
            notice_issued_at,
            accepted_at,
            expires_at,
            queue,
            task,
            size_bytes,
        } = copy;
        let (queue, chain) = queue.into_parts();
        Self {
            sender_hub,
            sender_tip,
            notice_issued_at,
            accepted_at,
            expires_at,
            queue,
            chain,
            task,
            size_bytes,
        }
    }
}
