//! Counts the node's unfinished messages, and charges the disk for all that a sender leaves behind.

use std::hash::Hash;

use zoweave_protocol::collections::{Entry, HashMap};
use zoweave_protocol::{AgentId, HubId, Name};
use zoweave_runtime::store::{self, Account, AccountKind, Store};

use super::tables::{AcceptedCopy, InboxKey};
use crate::messaging::usage::Usage;

/// An agent, and one of its queues.
pub(super) type QueueKey = (AgentId, Option<Name>);

#[derive(Default)]
pub(super) struct Accounts {
    pub total: Usage,
    pub recipients: UsageMap<AgentId>,
    pub queues: UsageMap<QueueKey>,
    /// The claimed part of `queues`.
    pub claims: UsageMap<QueueKey>,
    pub senders: UsageMap<AgentId>,
    /// A hub and its nodes can invent any number of senders.
    pub sender_hubs: UsageMap<HubId>,
}

/// Holds only the keys that have a message.
pub(super) struct UsageMap<K>(HashMap<K, Usage>);

impl Accounts {
    /// Counts a message for which the disk is already charged.
    pub fn count_message(&mut self, key: InboxKey, copy: &AcceptedCopy) {
        self.total.add_message(copy.size_bytes);
        self.recipients.add_message(key.agent, copy.size_bytes);
        self.queues.add_message((key.agent, copy.queue.clone()), copy.size_bytes);
        self.senders.add_message(key.sender, copy.size_bytes);
        self.sender_hubs.add_message(copy.sender_hub, copy.size_bytes);
    }

    pub fn charge_message(&mut self, store: &mut Store, key: InboxKey, copy: &AcceptedCopy) {
        self.count_message(key, copy);
        let account = build_unfinished_account(copy.sender_hub, key.sender);
        store.charge_account(&account, copy.size_bytes.into());
    }

    pub fn release_message(&mut self, store: &mut Store, key: InboxKey, copy: &AcceptedCopy) {
        self.total.remove_message(copy.size_bytes);
        self.recipients.remove_message(key.agent, copy.size_bytes);
        self.queues.remove_message((key.agent, copy.queue.clone()), copy.size_bytes);
        self.senders.remove_message(key.sender, copy.size_bytes);
        self.sender_hubs.remove_message(copy.sender_hub, copy.size_bytes);
        let account = build_unfinished_account(copy.sender_hub, key.sender);
        store.release_account(&account, copy.size_bytes.into());
    }
}

pub(super) fn build_unfinished_account(hub: HubId, sender: AgentId) -> Account {
    (Account::root().child(AccountKind("inbox"), &()))
        .child(AccountKind("hub"), &hub)
        .child(AccountKind("sender"), &sender)
}

pub(super) fn build_finished_root() -> Account {
    Account::root().child(AccountKind("finished"), &())
}

/// Holds dead letters and deduplication records.
pub(super) fn build_finished_account(hub: HubId, sender: AgentId) -> Account {
    build_finished_root().child(AccountKind("hub"), &hub).child(AccountKind("sender"), &sender)
}

/// It has the same depth, and so the same share of the disk, as one sender.
pub(super) fn build_results_account() -> Account {
    let quota = store::Usage { item_count: 1 << 20, byte_count: 1 << 30 };
    build_finished_root()
        .child(AccountKind("tasks"), &())
        .child(AccountKind("results"), &())
        .with_quota(quota)
}

impl<K: Eq + Hash> UsageMap<K> {
    pub fn get_usage(&self, key: &K) -> Usage {
        self.0.get(key).copied().unwrap_or_default()
    }

    pub fn has_messages(&self, key: &K) -> bool {
        self.0.contains_key(key)
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.0.keys()
    }

    pub fn add_message(&mut self, key: K, size_bytes: u32) {
        self.0.entry(key).or_default().add_message(size_bytes);
    }

    pub fn remove_message(&mut self, key: K, size_bytes: u32) {
        let Entry::Occupied(mut usage) = self.0.entry(key) else {
            unreachable!("a message is removed from an account that did not count it");
        };
        usage.get_mut().remove_message(size_bytes);
        if usage.get().message_count == 0 {
            usage.swap_remove();
        }
    }
}

impl<K> Default for UsageMap<K> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}
