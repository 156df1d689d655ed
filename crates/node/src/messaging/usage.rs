//! What the limits of the outbox and the inbox count.

use std::hash::Hash;

use zoweave_protocol::collections::{Entry, HashMap};
use zoweave_runtime::store;

/// A count of messages and of their payload bytes.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Usage {
    pub message_count: u64,
    pub byte_count: u64,
}

impl Usage {
    pub fn add_message(&mut self, size_bytes: u32) {
        self.message_count += 1;
        self.byte_count += u64::from(size_bytes);
    }

    pub fn remove_message(&mut self, size_bytes: u32) {
        self.message_count -= 1;
        self.byte_count -= u64::from(size_bytes);
    }

    pub fn has_reached(self, limit: Self) -> bool {
        self.message_count >= limit.message_count || self.byte_count >= limit.byte_count
    }
}

impl std::fmt::Display for Usage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} messages with {} bytes", self.message_count, self.byte_count)
    }
}

impl From<Usage> for store::Usage {
    fn from(usage: Usage) -> Self {
        Self { item_count: usage.message_count, byte_count: usage.byte_count }
    }
}

/// Holds only the keys that have a message.
pub(super) struct UsageMap<K>(HashMap<K, Usage>);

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
