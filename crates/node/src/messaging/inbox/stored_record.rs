//! The stored form of a deduplication record. journal/bounded-state.md has its size.

use serde::{Deserialize, Serialize};
use zoweave_protocol::expiry_chain::ExpiryChain;
use zoweave_protocol::{Failure, HubId, MessageId, SendId, Timestamp};
use zoweave_runtime::{Store, Table};

use super::send_comparison::RecordedSend;
use super::tables::{FinishedMessage, Link};
use crate::messaging::stored_send::{StoredSend, TimeOffset, compute_time_bases};
use crate::table_ids;

/// Its rows are never deleted. There is one for each hub from which the node has had a message.
const NUMBERED_HUBS: Table<u32, HubId> = Table::new(table_ids::INBOX_NUMBERED_HUBS);

/// Stands for a hub's key, in a tenth of the bytes.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct HubNumber(u32);

#[derive(Serialize, Deserialize)]
pub(super) struct StoredRecord {
    result: Result<(), Failure>,
    latest_send: Option<StoredSend>,
    /// Absent if it is that of `latest_send`.
    first_send_id: Option<SendId>,
    replaced_until: Timestamp,
    release_count: u8,
    expires_at: TimeOffset,
    retained_until: TimeOffset,
    recipient_sequence_number: u32,
    is_extended: bool,
    was_claimed_in_order: bool,
    follows_task_end: bool,
    link: (Option<MessageId>, u32, TimeOffset, ExpiryChain),
    sender_hub: HubNumber,
}

impl HubNumber {
    /// Returns the first number from the key's first two bytes on that no other hub has.
    pub fn assign(store: &mut Store, hub: HubId) -> Self {
        let mut number = u16::from_be_bytes([hub.0[0], hub.0[1]]).into();
        while let Some(numbered_hub) = store.get(&NUMBERED_HUBS, &number) {
            if numbered_hub == hub {
                return Self(number);
            }
            number += 1;
        }
        store.put(&NUMBERED_HUBS, &number, &hub);
        Self(number)
    }

    /// Returns `None` only after a failed read, which ends the step.
    pub fn read_hub(self, store: &Store) -> Option<HubId> {
        store.get(&NUMBERED_HUBS, &self.0)
    }
}

impl From<FinishedMessage> for StoredRecord {
    fn from(record: FinishedMessage) -> Self {
        let RecordedSend { id, latest, replaced_until } = record.send;
        let Link { predecessor, sender_sequence_number, accepted_at, expiry_chain } = record.link;
        let (acceptance, expiry) = compute_time_bases(latest);
        Self {
            result: record.result,
            latest_send: latest.map(Into::into),
            first_send_id: latest.is_none_or(|send| send.id != id).then_some(id),
            replaced_until,
            release_count: record.release_count,
            expires_at: TimeOffset::new(record.expires_at, expiry),
            retained_until: TimeOffset::new(record.retained_until, record.expires_at),
            recipient_sequence_number: record.recipient_sequence_number,
            is_extended: record.is_extended,
            was_claimed_in_order: record.was_claimed_in_order,
            follows_task_end: record.follows_task_end,
            link: (
                predecessor,
                sender_sequence_number,
                TimeOffset::new(accepted_at, acceptance),
                expiry_chain,
            ),
            sender_hub: record.sender_hub,
        }
    }
}

impl TryFrom<StoredRecord> for FinishedMessage {
    type Error = &'static str;

    fn try_from(stored: StoredRecord) -> Result<Self, Self::Error> {
        let latest = stored.latest_send.map(Into::into);
        let (acceptance, expiry) = compute_time_bases(latest);
        let id =
            stored.first_send_id.or(latest.map(|send| send.id)).ok_or("a record has no send id")?;
        let (predecessor, sender_sequence_number, accepted_at, expiry_chain) = stored.link;
        let (accepted_at, expires_at) =
            (accepted_at.add_to(acceptance), stored.expires_at.add_to(expiry));
        Ok(Self {
            result: stored.result,
            send: RecordedSend { id, latest, replaced_until: stored.replaced_until },
            release_count: stored.release_count,
            expires_at,
            retained_until: stored.retained_until.add_to(expires_at),
            recipient_sequence_number: stored.recipient_sequence_number,
            is_extended: stored.is_extended,
            was_claimed_in_order: stored.was_claimed_in_order,
            follows_task_end: stored.follows_task_end,
            link: Link { predecessor, sender_sequence_number, accepted_at, expiry_chain },
            sender_hub: stored.sender_hub,
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use zoweave_protocol::{FailureReason, codec};

    use super::*;
    use crate::messaging::stored_send::tests::{build_typical_send, generate_send};

    fn build_typical_record() -> FinishedMessage {
        let send = build_typical_send();
        let (accepted_at, expires_at) = (send.accepted_at, send.compute_expiry());
        FinishedMessage {
            result: Ok(()),
            send: RecordedSend::new(Some(send), expires_at),
            release_count: 0,
            expires_at,
            retained_until: Timestamp(expires_at.0 - 60_000),
            recipient_sequence_number: 3,
            is_extended: false,
            was_claimed_in_order: true,
            follows_task_end: false,
            link: Link {
                predecessor: None,
                sender_sequence_number: 3,
                accepted_at,
                expiry_chain: ExpiryChain::default(),
            },
            sender_hub: HubNumber(u16::MAX.into()),
        }
    }

    #[test]
    fn typical_record_is_small() {
        assert_eq!(codec::compute_encoded_size(&build_typical_record()), 64);
    }

    #[test]
    fn hubs_with_equal_first_bytes_get_different_numbers() {
        let mut store = Store::in_memory();
        let hubs = [1, 2, 1, 3]
            .map(|last| HubId(std::array::from_fn(|index| if index == 31 { last } else { 9 })));
        let numbers = hubs.map(|hub| HubNumber::assign(&mut store, hub));
        assert_eq!(numbers.map(|number| number.read_hub(&store)), hubs.map(Some));
        assert_eq!(numbers[0], numbers[2]);
    }

    proptest! {
        #[test]
        fn any_record_decodes_unchanged(latest in generate_send(), id in 7..9_u8, times: [u64; 4], numbers: [u8; 3], flags: [bool; 4]) {
            let [replaced_until, expires_at, retained_until, accepted_at] = times.map(Timestamp);
            let failure = Failure { reason: FailureReason::Expired, may_have_been_processed: true };
            let expiry_chain = ExpiryChain::default().prepend_message(MessageId::MAX, expires_at);
            let record = FinishedMessage {
                result: if flags[0] { Ok(()) } else { Err(failure) },
                send: RecordedSend { id: SendId([id; 8]), latest, replaced_until },
                release_count: numbers[0],
                expires_at,
                retained_until,
                recipient_sequence_number: numbers[1].into(),
                is_extended: flags[1],
                was_claimed_in_order: flags[2],
                follows_task_end: flags[3],
                link: Link { predecessor: Some(MessageId::MAX), sender_sequence_number: numbers[2].into(), accepted_at, expiry_chain },
                ..build_typical_record()
            };
            prop_assert_eq!(codec::decode(&codec::encode(&record)), Ok(record));
        }
    }
}
