//! Charges the outbox's messages and outcomes to the disk's ledger.

use zoweave_runtime::Store;
use zoweave_runtime::store::{Account, AccountKind, AdmissionError, Usage};

use super::stream::StreamKey;

/// Bounds the time that a start takes to read the pending messages.
const OUTBOX_QUOTA: Usage = Usage { item_count: 8 << 20, byte_count: 32 << 30 };

/// Checks that `stream` can take a message of `size_bytes`, and the store its outcome.
pub(super) fn check_admission(
    store: &Store,
    stream: &StreamKey,
    size_bytes: u32,
) -> Result<(), AdmissionError> {
    store.check_admission(&build_outcome_account(), 0)?;
    check_stream_admission(store, OUTBOX_QUOTA, stream, size_bytes)
}

pub(super) fn read_outbox_usage(store: &Store) -> Usage {
    store.get_usage(&build_outbox_account())
}

pub(super) fn build_stream_account(stream: &StreamKey) -> Account {
    build_limited_account(stream, Usage::MAX)
}

pub(super) fn build_outcome_account() -> Account {
    Account::root().child(AccountKind("record of outcomes"), &())
}

fn check_stream_admission(
    store: &Store,
    quota: Usage,
    stream: &StreamKey,
    size_bytes: u32,
) -> Result<(), AdmissionError> {
    let usage = read_outbox_usage(store);
    let remaining = Usage {
        item_count: quota.item_count.saturating_sub(usage.item_count),
        byte_count: quota.byte_count.saturating_sub(usage.byte_count),
    };
    store.check_admission(&build_limited_account(stream, remaining), size_bytes.into())
}

fn build_outbox_account() -> Account {
    Account::root().child(AccountKind("outbox"), &())
}

/// As with the disk, a limit is a fraction of what remains. So a recipient stops at a third of the
/// quota, however many agents send to it, a stream at a quarter, and each leaves room for the next.
fn build_limited_account(stream: &StreamKey, remaining: Usage) -> Account {
    let divide_remaining = |divisor| Usage {
        item_count: remaining.item_count / divisor,
        byte_count: remaining.byte_count / divisor,
    };
    let queue = stream.queue.as_ref().map(ToString::to_string).unwrap_or_default();
    build_outbox_account()
        .child(AccountKind("backlog for this recipient"), &stream.recipient)
        .with_quota(divide_remaining(2))
        .child(AccountKind("stream"), &(stream.agent, queue))
        .with_quota(divide_remaining(3))
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::AgentId;

    use super::*;

    #[test]
    fn senders_to_absent_recipients_leave_room_for_another_recipient() {
        let (mut store, quota) = (Store::in_memory(), Usage { item_count: 1200, ..Usage::MAX });
        let mut fill_stream = |agent: u8, recipient: u8| {
            let [agent, recipient] = [agent, recipient].map(|byte| AgentId([byte; 32]));
            let stream = StreamKey { agent, recipient, queue: None };
            let add_message = || {
                check_stream_admission(&store, quota, &stream, 1).ok()?;
                store.charge_account(&build_stream_account(&stream), 1);
                Some(())
            };
            std::iter::from_fn(add_message).count()
        };
        assert_eq!([0, 1, 2, 3].map(|agent| fill_stream(agent, 0)), [300, 100, 0, 0]);
        assert_eq!([1, 2, 3].map(|recipient| fill_stream(0, recipient)), [200, 150, 112]);
    }
}
