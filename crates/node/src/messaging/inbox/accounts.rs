//! Counts the node's unfinished messages by where they came from.

use zoweave_protocol::collections::{Entry, HashMap};
use zoweave_protocol::{AgentId, HubId};

use super::tables::{AcceptedCopy, InboxKey};
use crate::messaging::usage::Usage;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Account {
    Total,
    Sender(AgentId),
    /// A hub and its nodes can invent any number of senders.
    SenderHub(HubId),
}

#[derive(Default)]
pub(super) struct Accounts(HashMap<Account, Usage>);

impl Accounts {
    pub fn get_usage(&self, account: Account) -> Usage {
        self.0.get(&account).copied().unwrap_or_default()
    }

    pub fn charge_message(&mut self, key: InboxKey, copy: &AcceptedCopy) {
        for account in list_accounts(key, copy) {
            self.0.entry(account).or_default().add_message(copy.size_bytes);
        }
    }

    pub fn release_message(&mut self, key: InboxKey, copy: &AcceptedCopy) {
        for account in list_accounts(key, copy) {
            release_usage(self.0.entry(account), copy.size_bytes);
        }
    }
}

/// Subtracts one message, and removes the entry with its last one.
pub(super) fn release_usage<K>(entry: Entry<K, Usage>, size_bytes: u32) {
    if let Entry::Occupied(mut usage) = entry {
        usage.get_mut().remove_message(size_bytes);
        if usage.get().message_count == 0 {
            usage.swap_remove();
        }
    }
}

fn list_accounts(key: InboxKey, copy: &AcceptedCopy) -> [Account; 3] {
    [Account::Total, Account::Sender(key.sender), Account::SenderHub(copy.sender_hub)]
}
