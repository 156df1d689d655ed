//! Stores each node's encrypted access rules and revoked tokens, so that a restore of the node's whole
//! directory does not undo them. Nodes write what a restored hub lacks, so nothing is replicated.

use std::ops::Bound;

use zoweave_protocol::wire::access::{
    AccessCursor, AccessFrame, MAX_ACCESS_ENTRY_BYTES, SealedEntry,
};
use zoweave_protocol::wire::{EarlyFrame, LinkError, split_into_batches};
use zoweave_protocol::{Digest, InvitationId};
use zoweave_runtime::store::{Account, AccountKind, AdmissionError, Migration, Usage};
use zoweave_runtime::{LinkId, Store, Table};

use crate::lookup::Limiter;
use crate::{Context, table_ids};

const PAGE_ENTRY_COUNT: usize = 256;
/// Per invitation: over twice the rules that a node admits.
const QUOTA: Usage = Usage { item_count: 1 << 18, ..Usage::MAX };

/// By list, invitation and slot. A node with a new invitation reads the entries of its earlier ones,
/// and no invitation overwrites another's.
const ENTRIES: Table<(Digest, [u8; 8], Digest), SealedEntry> =
    Table::new(table_ids::ACCESS_ENTRIES_BY_LIST);

pub(crate) const ORDER_ENTRIES_BY_LIST: Migration = Migration {
    format_version: 3,
    name: "order_access_entries_by_list",
    run_batch: |batch| {
        batch.rewrite_rows(&FORMAT_2_ENTRIES, |store, key @ (invitation, list, slot), entry| {
            store.delete(&FORMAT_2_ENTRIES, &key);
            store.put(&ENTRIES, &(list, invitation, slot), &entry);
        })
    },
};
const FORMAT_2_ENTRIES: Table<([u8; 8], Digest, Digest), SealedEntry> =
    Table::new(table_ids::ACCESS_ENTRIES);

pub(crate) fn handle_frame(
    context: &mut Context,
    limiter: &mut Limiter,
    link: LinkId,
    frame: AccessFrame,
) {
    if let AccessFrame::ReadPage { list, after } = frame {
        // The node continues from `after` on its next link.
        if !limiter.admit_request(context, link, 1) {
            return context.io.close(link);
        }
        let page = read_page(&context.io.store, list, after);
        limiter.charge_reply(context, link, &page);
        return context.io.send_early(link, EarlyFrame::new(page));
    }
    if let AccessFrame::RevokeInvitation { home, revocation } = frame {
        return context.handle_direct_revocation(link, home, revocation);
    }
    let Some(invitation) = context.links.get_invitation(link) else {
        return context.reject_frame(link, "Access");
    };

    match frame {
        AccessFrame::Read { list } => {
            let rows = context.io.store.scan_prefix(&ENTRIES, &list, usize::MAX);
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
                let store = &mut context.io.store;
                let results =
                    entries.iter().map(|entry| store_entry(store, invitation, list, entry));
                if let Err(error) = results.fold(Ok(()), Result::and) {
                    tracing::warn!(%invitation, %error, "cannot store a node's access entry");
                    context.io.send(link, AccessFrame::WriteRefused);
                }
            }
        }
        _ => context.reject_frame(link, "Access"),
    }
}

fn read_page(store: &Store, list: Digest, after: Option<AccessCursor>) -> AccessFrame {
    let build_key = |(invitation, slot): AccessCursor| (list, invitation.0, slot);
    let start = after.map_or(Bound::Included((InvitationId::MIN, Digest::MIN)), Bound::Excluded);
    let end = Bound::Included(build_key((InvitationId::MAX, Digest::MAX)));
    let rows = store.scan(&ENTRIES, (start.map(build_key), end), PAGE_ENTRY_COUNT);
    let last_row = rows.get(PAGE_ENTRY_COUNT - 1);
    let next = last_row.map(|&((_, invitation, slot), _)| (InvitationId(invitation), slot));
    AccessFrame::Page { entries: rows.into_iter().map(|(_, entry)| entry).collect(), next }
}

fn store_entry(
    store: &mut Store,
    invitation: InvitationId,
    list: Digest,
    entry: &SealedEntry,
) -> Result<(), AdmissionError> {
    let key = (list, invitation.0, entry.slot);
    let stored_revision = store.get(&ENTRIES, &key).map(|stored| stored.revision);
    if stored_revision.is_none() {
        let lists = Account::root().child(AccountKind("access lists"), &());
        let account = lists.child(AccountKind("invitation"), &invitation.0).with_quota(QUOTA);
        store.check_admission(&account, MAX_ACCESS_ENTRY_BYTES as u64)?;
        store.charge_account(&account, MAX_ACCESS_ENTRY_BYTES as u64);
    }
    if stored_revision < Some(entry.revision) {
        store.put(&ENTRIES, &key, entry);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_cover_each_entry_of_one_list_once() {
        let (mut store, list) = (Store::in_memory(), Digest([7; 32]));
        for revision in 0..600_u64 {
            let entry = SealedEntry { slot: list, revision, ciphertext: "sealed".into() };
            for list in [Digest::MIN, list, Digest::MAX] {
                store.put(&ENTRIES, &(list, revision.to_be_bytes(), entry.slot), &entry);
            }
        }
        let (mut revisions, mut cursor) = (Vec::new(), Some(None));
        while let Some(after) = cursor
            && let AccessFrame::Page { entries, next } = read_page(&store, list, after)
        {
            revisions.extend(entries.iter().map(|entry| entry.revision));
            cursor = next.map(Some);
        }
        assert_eq!(revisions, Vec::from_iter(0..600));
    }

    #[test]
    fn migration_keeps_the_entries_of_each_invitation() {
        let (mut store, list, slot) = (Store::in_memory(), Digest([7; 32]), Digest([8; 32]));
        let entry = SealedEntry { slot, revision: 1, ciphertext: "sealed".into() };
        for invitation in [[1; 8], [2; 8]] {
            store.put(&FORMAT_2_ENTRIES, &(invitation, list, slot), &entry);
        }
        ORDER_ENTRIES_BY_LIST.run_to_completion(&mut store);
        let expected = [[1; 8], [2; 8]].map(|invitation| ((list, invitation, slot), entry.clone()));
        assert_eq!(store.scan_prefix(&ENTRIES, &list, usize::MAX), expected);
    }
}
