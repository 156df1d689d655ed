//! Size limits that every process enforces.

/// The largest payload that an application may send.
pub const MAX_PAYLOAD_BYTES: usize = 16 << 20;

/// The largest envelope: a payload, plus its metadata, notice and key events.
pub const MAX_ENVELOPE_BYTES: usize = MAX_PAYLOAD_BYTES + (512 << 10);

/// A sender starts a new frame once a batch has this size, so that a receiver can work on one
/// batch while the next is in transit.
pub const TARGET_BATCH_BYTES: usize = 256 << 10;

/// The largest frame: a batch that is just below its target size, and one largest envelope.
pub const MAX_FRAME_BYTES: usize = MAX_ENVELOPE_BYTES + (1536 << 10);

/// The most events in one key log.
pub const MAX_LOG_LENGTH: u32 = 65_536;
