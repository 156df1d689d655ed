//! What the limits of the outbox and the inbox count.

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
