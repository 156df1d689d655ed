//! Counts the node's unfinished messages by recipient and by source.

use std::hash::Hash;

use zoweave_protocol::collections::{Entry, HashMap};
use zoweave_protocol::{AgentId, HubId, Name};

use super::tables::{AcceptedCopy, InboxKey};
use crate::messaging::usage::Usage;

#[derive(Default)]
pub(super) struct Accounts {
    pub total: Usage,
    pub recipients: UsageMap<AgentId>,
    queues: UsageMap<(AgentId, Option<Name>)>,
    pub senders: UsageMap<AgentId>,
    /// A hub and its nodes can invent any number of senders.
    pub sender_hubs: UsageMap<HubId>,
}

/// Holds only the keys that have a message.
pub(super) struct UsageMap<K>(HashMap<K, Usage>);

impl Accounts {
    pub fn get_queue_usage(&self, agent: AgentId, queue: &Option<Name>) -> Usage {
        self.queues.get_usage((agent, queue.clone()))
    }

    pub fn charge_message(&mut self, key: InboxKey, copy: &AcceptedCopy) {
        self.total.add_message(copy.size_bytes);
        self.recipients.add_message(key.agent, copy.size_bytes);
        self.queues.add_message((key.agent, copy.queue.clone()), copy.size_bytes);
        self.senders.add_message(key.sender, copy.size_bytes);
        self.sender_hubs.add_message(copy.sender_hub, copy.size_bytes);
    }

    pub fn release_message(&mut self, key: InboxKey, copy: &AcceptedCopy) {
        self.total.remove_message(copy.size_bytes);
        self.recipients.remove_message(key.agent, copy.size_bytes);
        self.queues.remove_message((key.agent, copy.queue.clone()), copy.size_bytes);
        self.senders.remove_message(key.sender, copy.size_bytes);
        self.sender_hubs.remove_message(copy.sender_hub, copy.size_bytes);
    }
}

impl<K: Clone + Eq + Hash> UsageMap<K> {
    pub fn get_usage(&self, key: K) -> Usage {
        self.0.get(&key).copied().unwrap_or_default()
    }

    pub fn has_messages(&self, key: K) -> bool {
        self.0.contains_key(&key)
    }

    pub fn keys(&self) -> impl Iterator<Item = K> {
        self.0.keys().cloned()
    }

    fn add_message(&mut self, key: K, size_bytes: u32) {
        self.0.entry(key).or_default().add_message(size_bytes);
    }

    fn remove_message(&mut self, key: K, size_bytes: u32) {
        if let Entry::Occupied(mut usage) = self.0.entry(key) {
            usage.get_mut().remove_message(size_bytes);
            if usage.get().message_count == 0 {
                usage.swap_remove();
            }
        }
    }
}

impl<K> Default for UsageMap<K> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}
