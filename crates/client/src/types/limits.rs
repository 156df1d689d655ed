//! The limits of one request. The node refuses a request that exceeds one, and changes nothing.

use zoweave_types::limits::MAX_PAYLOAD_BYTES;

/// The largest request body: a largest payload in which JSON escapes double every byte.
pub const MAX_BODY_BYTES: usize = 2 * MAX_PAYLOAD_BYTES + (1 << 20);

/// The most items in a batch or a page. It bounds how long one call occupies the node.
pub const MAX_BATCH_ITEMS: usize = 10_000;

/// The node stops adding messages to a response once their payloads reach this size.
pub const TARGET_RESPONSE_BYTES: usize = 4 << 20;

/// The longest `wait_ms`. A client that needs to wait longer repeats the call.
pub const MAX_WAIT_MS: u64 = 300_000;

/// The shortest `lease_ms`. A shorter lease would expire between two polls on a busy machine.
pub const MIN_LEASE_MS: u64 = 1_000;

/// The longest `lease_ms`, which bounds how long a dead consumer holds its claims.
pub const MAX_LEASE_MS: u64 = 3_600_000;

/// The longest delay before a redelivery.
pub const MAX_REDELIVER_DELAY_MS: u64 = 300_000;

/// The longest idempotency key.
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 256;
/// The state that a worker stores with a task.
pub const MAX_CHECKPOINT_BYTES: usize = 1 << 20;
/// No message lives longer.
pub const MAX_RETRY_DELAY_MS: u64 = 7 * 24 * 3_600_000;
