//! The messages that wait for the node's first contact with a hub, by the token that sent them.
//!
//! A restore of the whole directory can undo a token's revocation, and only a hub can tell.

use zoweave_protocol::{AgentId, Digest, MessageId};
use zoweave_runtime::Table;
use zoweave_runtime::scheduling::{Cost, Job};

use crate::{Context, Event, table_ids};

/// By the token's digest and the message's position in the outbox.
const UNVERIFIED_SENDS: Table<(Digest, u64), (AgentId, MessageId)> =
    Table::new(table_ids::UNVERIFIED_SENDS);
const PAGE_ROW_COUNT: usize = 64;

pub(crate) fn record_unverified_send(
    context: &mut Context,
    message: (AgentId, MessageId),
    position: u64,
) {
    if let Some(digest) = context.access_rules.unverified_token {
        context.io.store.put(&UNVERIFIED_SENDS, &(digest, position), &message);
    }
}

pub(super) fn revoke_sends(context: &mut Context, token_digest: Digest) {
    for ((_, position), (agent, id)) in
        context.io.store.scan_prefix(&UNVERIFIED_SENDS, &token_digest, usize::MAX)
    {
        context.emit(Event::SendRevoked { agent, id, position });
    }
}

/// Returns whether no record remains.
pub(super) fn delete_records(context: &mut Context) -> bool {
    while context.io.budget.try_charge(Job("unverified sends"), Cost::of_rows(PAGE_ROW_COUNT)) {
        let rows = context.io.store.scan(&UNVERIFIED_SENDS, .., PAGE_ROW_COUNT);
        rows.iter().for_each(|(key, _)| context.io.store.delete(&UNVERIFIED_SENDS, key));
        if rows.len() < PAGE_ROW_COUNT {
            return true;
        }
    }
    false
}
