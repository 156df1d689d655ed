//! Stores each node's encrypted access rules and revoked tokens, so that a restore of the node's whole
//! directory does not undo them. Nodes write what a restored hub lacks, so nothing is replicated.

use zoweave_protocol::wire::access::{AccessFrame, MAX_ACCESS_ENTRY_BYTES, SealedEntry};
use zoweave_protocol::wire::{EarlyFrame, LinkError, split_into_batches};
use zoweave_protocol::{Digest, InvitationId};
use zoweave_runtime::store::{Account, AccountKind, Usage};
use zoweave_runtime::{LinkId, Store, Table};

use crate::{Context, table_ids};

/// Per invitation: over twice the rules that a node admits. It bounds the answer to one read.
const QUOTA: Usage = Usage { item_count: 1 << 18, ..Usage::MAX };

/// By invitation, list and slot.
const ENTRIES: Table<([u8; 8], Digest, Digest), SealedEntry> =
    Table::new(table_ids::ACCESS_ENTRIES);

pub(crate) fn handle_frame(context: &mut Context, link: LinkId, frame: AccessFrame) {
    let Some(invitation) = context.links.get_invitation(link) else {
        return context.reject_frame(link, "Access");
    };

    match frame {
        AccessFrame::Read { list } => {
            let rows = context.io.store.scan_prefix(&ENTRIES, &(invitation.0, list), usize::MAX);
            if context.charge_reads(link, 1 + rows.len()) {
                for entries in split_into_batches(rows.into_iter().map(|(_, entry)| entry)) {
                    context.io.send_early(
                        link,
                        EarlyFrame::new(AccessFrame::Entries { list, entries, is_last: false }),
                    );
                }
                context.io.send_early(
                    link,
                    EarlyFrame::new(AccessFrame::Entries {
                        list,
                        entries: Vec::new(),
                        is_last: true,
                    }),
                );
            }
        }
        AccessFrame::Write { list, entries } => {
            let length = entries.iter().map(|entry| entry.ciphertext.len()).max().unwrap_or(0);
            if let Err(error) =
                LinkError::check_limit("bytes in an access entry", length, MAX_ACCESS_ENTRY_BYTES)
            {
                return context.reject_link(link, error);
            }
            if context.charge_reads(link, entries.len()) {
                entries
                    .iter()
                    .for_each(|entry| store_entry(&mut context.io.store, invitation, list, entry));
            }
        }
        _ => context.reject_frame(link, "Access"),
    }
}

fn store_entry(store: &mut Store, invitation: InvitationId, list: Digest, entry: &SealedEntry) {
    let key = (invitation.0, list, entry.slot);
    let stored_revision = store.get(&ENTRIES, &key).map(|stored| stored.revision);
    if stored_revision.is_none() {
        let lists = Account::root().child(AccountKind("access lists"), &());
        let account = lists.child(AccountKind("invitation"), &invitation.0).with_quota(QUOTA);
        if let Err(error) = store.check_admission(&account, MAX_ACCESS_ENTRY_BYTES as u64) {
            return tracing::debug!(%invitation, %error, "not storing an access entry");
        }
        store.charge_account(&account, MAX_ACCESS_ENTRY_BYTES as u64);
    }
    if stored_revision < Some(entry.revision) {
        store.put(&ENTRIES, &key, entry);
    }
}
