//! Applies the disk's ledger to the outbox's messages and outcomes.
//!
//! A start reads all pending messages anyway, so they are counted in memory and cost no ledger rows.

use zoweave_protocol::AgentId;
use zoweave_runtime::Store;
use zoweave_runtime::store::{self, Account, AccountKind, AdmissionError};

use crate::messaging::usage::{Usage, UsageMap};

/// Bounds the time that a start takes to read the pending messages.
pub(super) const OUTBOX_QUOTA: Usage = Usage { message_count: 8 << 20, byte_count: 32 << 30 };

#[derive(Default)]
pub(super) struct PendingAccounts {
    pub total: Usage,
    pub recipients: UsageMap<AgentId>,
}

impl PendingAccounts {
    pub fn add_message(&mut self, recipient: AgentId, size_bytes: u32) {
        self.total.add_message(size_bytes);
        self.recipients.add_message(recipient, size_bytes);
    }

    pub fn remove_message(&mut self, recipient: AgentId, size_bytes: u32) {
        self.total.remove_message(size_bytes);
        self.recipients.remove_message(recipient, size_bytes);
    }

    /// As with the disk, a limit is a fraction of what remains. So a recipient stops at a third of
    /// `quota`, however many agents send to it, a stream at a quarter, and each leaves room for the next.
    pub fn check_admission(
        &self,
        store: &Store,
        quota: Usage,
        recipient: AgentId,
        stream_usage: Usage,
        size_bytes: u32,
    ) -> Result<(), AdmissionError> {
        let divide_remaining = |divisor| store::Usage {
            item_count: quota.message_count.saturating_sub(self.total.message_count) / divisor,
            byte_count: quota.byte_count.saturating_sub(self.total.byte_count) / divisor,
        };
        let levels = [
            ("outbox", self.total, quota.into()),
            (
                "backlog for this recipient",
                self.recipients.get_usage(&recipient),
                divide_remaining(2),
            ),
            ("stream", stream_usage, divide_remaining(3)),
        ];
        let levels = levels.map(|(kind, usage, quota)| (AccountKind(kind), usage.into(), quota));
        store.check_levels(levels, size_bytes.into())
    }
}

pub(super) fn build_outcome_account() -> Account {
    Account::root().child(AccountKind("record of outcomes"), &())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn senders_to_absent_recipients_leave_room_for_another_recipient() {
        let (store, quota) = (Store::in_memory(), Usage { message_count: 1200, ..OUTBOX_QUOTA });
        let mut accounts = PendingAccounts::default();
        let fill_new_stream = |recipient: u8| {
            let (recipient, mut usage) = (AgentId([recipient; 32]), Usage::default());
            while accounts.check_admission(&store, quota, recipient, usage, 1).is_ok() {
                accounts.add_message(recipient, 1);
                usage.add_message(1);
            }
            usage.message_count
        };
        assert_eq!([0, 0, 0, 0, 1, 2, 3].map(fill_new_stream), [300, 100, 0, 0, 200, 150, 112]);
    }
}
