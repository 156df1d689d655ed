//! What a group replicates about an agent besides its key log.
//!
//! Each part merges by taking the maximum of a total order, so merging is commutative, associative
//! and idempotent, and members converge whatever the order in which they hear of changes.

use serde::{Deserialize, Serialize};

use crate::{EncryptedName, Epoch, InvitationId, OwnerTag, ProcessId, StateVersion};

/// Bounds a record's size. It covers the longest agent name, a nonce and a tag.
pub const MAX_ENCRYPTED_NAME_BYTES: usize = 512;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgentRecord {
    /// The latest attach. Absent if the agent has never been attached.
    pub attachment: Option<Attachment>,
    pub registration: Option<Registration>,
}

/// One epoch of an agent's mailbox. A round writes it at the attach.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    pub epoch: Epoch,
    /// The node process that attached.
    pub process_id: ProcessId,
    /// The sequence number of the key that it attached with.
    pub sequence_number: u32,
    pub fence: u32,
    /// The last state version that the node reported. Only hubs before 0.4 wrote it, at the detach.
    pub final_version: Option<StateVersion>,
    /// The invitation of the first attach with this key. The broadcast charges the agent's
    /// rotations to it.
    pub invitation: InvitationId,
}

/// Lets the holder of a rotation secret list its agents and recover their names.
///
/// The derived order decides a merge, so `sequence_number` must stay the first field.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Registration {
    /// The agent's sequence number when it registered. It is higher after a change of secret.
    pub sequence_number: u32,
    pub owner_tag: OwnerTag,
    /// At most [`MAX_ENCRYPTED_NAME_BYTES`] long.
    pub encrypted_name: EncryptedName,
}

impl AgentRecord {
    /// Merges `other` into this record, and returns whether that changed it. An oversized
    /// registration is ignored.
    pub fn merge(&mut self, other: &Self) -> bool {
        let has_later_attachment =
            other.attachment.map(Attachment::rank) > self.attachment.map(Attachment::rank);
        if has_later_attachment {
            self.attachment = other.attachment;
        }
        let has_later_registration = other.registration > self.registration
            && other.registration.as_ref().is_some_and(Registration::has_valid_size);
        if has_later_registration {
            self.registration.clone_from(&other.registration);
        }
        has_later_attachment || has_later_registration
    }

    /// Orders whole records. The merge of two records ranks at least as high as both.
    pub fn rank(&self) -> impl Ord + Copy {
        (self.attachment.map(Attachment::rank), &self.registration)
    }
}

impl From<Attachment> for AgentRecord {
    fn from(attachment: Attachment) -> Self {
        Self { attachment: Some(attachment), registration: None }
    }
}

impl Attachment {
    /// The later epoch wins, and within an epoch the record with a final version. The remaining
    /// fields are equal within an epoch, and only make the order total.
    pub fn rank(self) -> impl Ord + Copy {
        let Self { epoch, process_id, sequence_number, fence, final_version, invitation } = self;
        (epoch, final_version, sequence_number, fence, process_id, invitation)
    }
}

impl Registration {
    pub fn has_valid_size(&self) -> bool {
        self.encrypted_name.0.len() <= MAX_ENCRYPTED_NAME_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_attachment(view_number: u64, final_counter: Option<u64>) -> Attachment {
        let epoch = Epoch { move_count: 0, view_number, counter: 1 };
        let final_version = final_counter.map(|counter| StateVersion { epoch, counter });
        Attachment {
            epoch,
            process_id: ProcessId::MIN,
            sequence_number: 0,
            fence: 0,
            final_version,
            invitation: InvitationId::MIN,
        }
    }

    fn build_registered_record(sequence_number: u32, name_length: usize) -> AgentRecord {
        let encrypted_name = EncryptedName(vec![0; name_length].into());
        let registration =
            Registration { sequence_number, owner_tag: OwnerTag::MIN, encrypted_name };
        AgentRecord { attachment: None, registration: Some(registration) }
    }

    #[test]
    fn later_epoch_wins_and_then_the_final_version() {
        let ascending =
            [(1, None), (1, Some(9)), (2, None), (2, Some(0))].map(|(view_number, counter)| {
                AgentRecord::from(build_attachment(view_number, counter))
            });
        for (index, record) in ascending.iter().enumerate() {
            for (other_index, other) in ascending.iter().enumerate() {
                let mut merged = record.clone();
                assert_eq!(merged.merge(other), other_index > index);
                assert_eq!(merged, ascending[index.max(other_index)]);
            }
        }
    }

    #[test]
    fn registration_merges_independently_of_the_attachment() {
        let attachment = build_attachment(1, None);
        let latest = build_registered_record(2, MAX_ENCRYPTED_NAME_BYTES);
        let mut record = AgentRecord::from(attachment);
        assert!(record.merge(&latest));
        assert!(!record.merge(&build_registered_record(1, 8)));
        assert!(!record.merge(&build_registered_record(3, MAX_ENCRYPTED_NAME_BYTES + 1)));
        assert_eq!(record, AgentRecord { attachment: Some(attachment), ..latest });
    }
}
