//! Builds the receipts that answer a message.

use zoweave_protocol::Timestamp;
use zoweave_protocol::content::Disposition;
use zoweave_protocol::mutation::{self, Rule};

use super::tables::{FinishedMessage, InboxKey};
use crate::messaging::services::Services;
use crate::messaging::transport::Receipt;

pub(super) fn queue_outcome(services: &mut Services, key: InboxKey, finished: FinishedMessage) {
    services.receipts.push(build_outcome_receipt(key, finished));
}

pub(super) fn build_outcome_receipt(key: InboxKey, finished: FinishedMessage) -> Receipt {
    let receipt = build_receipt(key, finished.expires_at, Disposition::Finished(finished.result));
    let recipient_sequence_number = finished.recipient_sequence_number;
    // Otherwise a backup could process a failed message, even after its successors.
    let needs_logged_claim = (finished.result.is_err()
        && !mutation::is_removed(Rule::UnprocessedOutcomeIsLogged))
        || (finished.is_extended && !mutation::is_removed(Rule::ExtendedRecordIsLogged));
    let send = finished.send.latest;
    Receipt {
        send,
        recipient_sequence_number,
        needs_logged_claim,
        is_in_order: finished.was_claimed_in_order
            && !finished.is_extended
            && finished.link.predecessor.is_none(),
        follows_task_end: finished.follows_task_end,
        ..receipt
    }
}

pub(super) fn queue_receipt(
    services: &mut Services,
    key: InboxKey,
    expires_at: Timestamp,
    disposition: Disposition,
) {
    services.receipts.push(build_receipt(key, expires_at, disposition));
}

pub(super) fn build_receipt(
    key: InboxKey,
    message_expires_at: Timestamp,
    disposition: Disposition,
) -> Receipt {
    let InboxKey { agent, sender: peer, id: message_id } = key;
    Receipt {
        agent,
        peer,
        message_id,
        message_expires_at,
        send: None,
        recipient_sequence_number: 0,
        needs_logged_claim: false,
        is_in_order: false,
        is_resealed: false,
        follows_task_end: false,
        times: None,
        disposition,
    }
}
