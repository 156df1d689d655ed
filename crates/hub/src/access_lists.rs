//! Stores each node's encrypted access rules and revoked tokens, so that a restore of the node's whole
//! directory does not undo them. Nodes write what a restored hub lacks, so hubs only forward writes.

use std::ops::Bound;

use zoweave_protocol::limits::TARGET_BATCH_BYTES;
use zoweave_protocol::wire::access::{
    AccessCursor, AccessFrame, MAX_ACCESS_ENTRY_BYTES, SealedEntry,
};
use zoweave_protocol::wire::{EarlyFrame, LinkError, split_into_batches};
use zoweave_protocol::{Digest, HubId, InvitationId, codec};
use zoweave_runtime::store::{Account, AccountKind, AdmissionError, Migration, Usage};
use zoweave_runtime::{LinkId, Store, Table};

use crate::access_backfill::BACKFILL_READER;
use crate::access_relay::{AccessRelay, PageRequest};
use crate::links::LinkRole;
use crate::lookup::Limiter;
use crate::{Context, table_ids};

/// The hub that forwarded a write, if any, and the invitation of the node.
type Writer = (Option<HubId>, InvitationId);

/// The list, the invitation and the slot.
pub(crate) type EntryKey = (Digest, [u8; 8], Digest);

const PAGE_ENTRY_COUNT: usize = 256;
/// A node's batches are smaller, since an entry takes over 32 bytes.
const MAX_WRITE_ENTRY_COUNT: usize = TARGET_BATCH_BYTES / 32;
/// Per invitation: over twice the rules that a node admits.
const QUOTA: Usage = Usage { item_count: 1 << 18, ..Usage::MAX };

/// By list, invitation and slot. A node with a new invitation reads the entries of its earlier ones,
/// and no invitation overwrites another's.
const ENTRIES: Table<EntryKey, SealedEntry> = Table::new(table_ids::ACCESS_ENTRIES_BY_LIST);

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
    relay: &mut AccessRelay,
    link: LinkId,
    frame: AccessFrame,
) {
    use LinkRole::{InboundHub, OutboundHub};
    match (frame, context.links.get_role(link), context.links.get_invitation(link)) {
        (AccessFrame::ReadPage { list, after }, ..) => {
            // The node continues from `after` on its next link.
            if !limiter.admit_request(context, link, 1) {
                return context.io.close(link);
            }
            let (entries, next) = read_page(&context.io.store, list, after);
            let page = AccessFrame::Page { entries, next };
            limiter.charge_reply(context, link, &page);
            context.io.send_early(link, EarlyFrame::new(page));
        }
        (AccessFrame::RevokeInvitation { home, revocation }, ..) => {
            context.handle_direct_revocation(link, home, revocation)
        }
        (AccessFrame::Read { list }, _, Some(_)) => send_list(context, link, list),
        (AccessFrame::Write { list, entries }, _, Some(invitation)) => {
            write_entries(context, link, (None, invitation), list, &entries);
        }
        (AccessFrame::WriteGroup { list, entries }, _, Some(invitation)) => {
            if write_entries(context, link, (None, invitation), list, &entries) {
                let home = context.links.get_node_home(link);
                let group = home.and_then(|home| context.federation.get_group(home));
                let frame = AccessFrame::ForwardedWrite { invitation, list, entries };
                for member in Vec::from_iter(group.into_iter().flat_map(|group| group.members())) {
                    context.send_early_to_hub(member, EarlyFrame::new(frame.clone()));
                }
            }
        }
        (AccessFrame::ForwardedWrite { invitation, list, entries }, Some(InboundHub(hub)), _) => {
            write_entries(context, link, (Some(hub), invitation), list, &entries);
        }
        (AccessFrame::ReadMemberPage { member, list, after }, _, Some(_)) => {
            relay.start_read(context, link, member, PageRequest { list, after })
        }
        (AccessFrame::ForwardedRead { reader, list, after }, Some(InboundHub(_)), _) => {
            let (entries, next) = read_page(&context.io.store, list, after);
            let page = AccessFrame::ForwardedPage { reader, list, entries, next };
            match reader {
                BACKFILL_READER => context.io.send(link, page),
                _ => context.io.send_early(link, EarlyFrame::new(page)),
            }
        }
        (AccessFrame::ForwardedPage { reader, list, entries, next }, Some(OutboundHub(hub)), _) => {
            if check_entries(context, link, &entries, PAGE_ENTRY_COUNT) {
                relay.relay_page(context, (LinkId(reader), hub, list), entries, next)
            }
        }
        _ => context.reject_frame(link, "Access"),
    }
}

fn send_list(context: &mut Context, link: LinkId, list: Digest) {
    let rows = context.io.store.scan_prefix(&ENTRIES, &list, usize::MAX);
    if context.charge_reads(link, 1 + rows.len()) {
        let batches = split_into_batches(rows.into_iter().map(|(_, entry)| entry));
        for (entries, is_last) in batches.map(|batch| (batch, false)).chain([(Vec::new(), true)]) {
            let frame = AccessFrame::Entries { list, entries, is_last };
            context.io.send_early(link, EarlyFrame::new(frame));
        }
    }
}

/// Closes `link` and returns false if there are over `max_count` entries, or one is too large.
fn check_entries(
    context: &mut Context,
    link: LinkId,
    entries: &[SealedEntry],
    max_count: usize,
) -> bool {
    let length = entries.iter().map(|entry| entry.ciphertext.len()).max().unwrap_or(0);
    LinkError::check_limit("bytes in an access entry", length, MAX_ACCESS_ENTRY_BYTES)
        .and(LinkError::check_limit("access entries", entries.len(), max_count))
        .map_err(|error| context.reject_link(link, error))
        .is_ok()
}

/// Returns false if it has closed `link`.
fn write_entries(
    context: &mut Context,
    link: LinkId,
    writer: Writer,
    list: Digest,
    entries: &[SealedEntry],
) -> bool {
    if !check_entries(context, link, entries, MAX_WRITE_ENTRY_COUNT)
        || !context.charge_reads(link, entries.len())
    {
        return false;
    }
    let (store, (forwarder, invitation)) = (&mut context.io.store, writer);
    let results = entries.iter().map(|entry| store_entry(store, writer, list, entry));
    if let Err(error) = results.fold(Ok(()), Result::and) {
        tracing::warn!(%invitation, %error, "cannot store a node's access entry");
        if forwarder.is_none() {
            context.io.send(link, AccessFrame::WriteRefused);
        }
    }
    true
}

/// Returns the entries after `after`, and the cursor of the next page.
fn read_page(
    store: &Store,
    list: Digest,
    after: Option<AccessCursor>,
) -> (Vec<SealedEntry>, Option<AccessCursor>) {
    let build_key = |(invitation, slot): AccessCursor| (list, invitation.0, slot);
    let start = after.map_or(Bound::Included((InvitationId::MIN, Digest::MIN)), Bound::Excluded);
    let end = Bound::Included(build_key((InvitationId::MAX, Digest::MAX)));
    let rows = store.scan(&ENTRIES, (start.map(build_key), end), PAGE_ENTRY_COUNT);
    let last_row = rows.get(PAGE_ENTRY_COUNT - 1);
    let next = last_row.map(|&((_, invitation, slot), _)| (InvitationId(invitation), slot));
    (rows.into_iter().map(|(_, entry)| entry).collect(), next)
}

/// Returns the frames that forward what nodes have written here in the page of rows after `after`, and
/// the cursor of the next page.
pub(crate) fn build_backfill_writes(
    store: &Store,
    after: Option<EntryKey>,
) -> (Vec<AccessFrame>, Option<EntryKey>) {
    let start = after.map_or(Bound::Unbounded, Bound::Excluded);
    let rows = store.scan(&ENTRIES, (start, Bound::Unbounded), PAGE_ENTRY_COUNT);
    let runs = rows.chunk_by(|(first, _), (second, _)| (first.0, first.1) == (second.0, second.1));
    let writes = runs.filter_map(|run| {
        let (list, id, _) = run[0].0;
        let invitation = InvitationId(id);
        (store.get_usage(&build_account((None, invitation))).item_count > 0).then(|| {
            let entries = run.iter().map(|(_, entry)| entry.clone()).collect();
            AccessFrame::ForwardedWrite { invitation, list, entries }
        })
    });
    (writes.collect(), rows.get(PAGE_ENTRY_COUNT - 1).map(|(key, _)| *key))
}

fn build_account((forwarder, invitation): Writer) -> Account {
    let mut lists = Account::root().child(AccountKind("access lists"), &());
    if let Some(hub) = forwarder {
        lists = lists.child(AccountKind("forwarding hub"), &hub);
    }
    lists.child(AccountKind("invitation"), &invitation.0).with_quota(QUOTA)
}

fn store_entry(
    store: &mut Store,
    writer @ (forwarder, mut invitation): Writer,
    list: Digest,
    entry: &SealedEntry,
) -> Result<(), AdmissionError> {
    // A hub can name any invitation, so its writes have their own rows and their own share.
    if forwarder.is_some() {
        invitation.0.copy_from_slice(&Digest::hash_bytes(&codec::encode(&writer)).0[..8]);
    }
    let key = (list, invitation.0, entry.slot);
    let stored_revision = store.get(&ENTRIES, &key).map(|stored| stored.revision);
    let account = build_account((forwarder, invitation));
    if entry.ciphertext.is_empty() {
        if stored_revision.is_some_and(|revision| revision <= entry.revision) {
            store.delete(&ENTRIES, &key);
            store.release_account(&account, MAX_ACCESS_ENTRY_BYTES as u64);
        }
        return Ok(());
    }
    if stored_revision.is_none() {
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
        while let Some(after) = cursor {
            let (entries, next) = read_page(&store, list, after);
            revisions.extend(entries.iter().map(|entry| entry.revision));
            cursor = next.map(Some);
        }
        assert_eq!(revisions, Vec::from_iter(0..600));
    }

    #[test]
    fn forwarded_entry_replaces_none_of_another_writer() {
        let (mut store, list, invitation) =
            (Store::in_memory(), Digest([7; 32]), InvitationId::MIN);
        for (revision, forwarder) in (0..).zip([None, Some(HubId::MIN), Some(HubId::MAX)]) {
            let entry = SealedEntry { slot: list, revision, ciphertext: "sealed".into() };
            store_entry(&mut store, (forwarder, invitation), list, &entry).unwrap();
        }
        assert_eq!(read_page(&store, list, None).0.len(), 3);
    }

    #[test]
    fn backfill_covers_each_entry_of_a_node_once_and_no_forwarded_entry() {
        let mut store = Store::in_memory();
        for revision in 0..600_u64 {
            let (list, slot) =
                (Digest([revision as u8 % 3; 32]), Digest::hash_bytes(&revision.to_le_bytes()));
            let entry = SealedEntry { slot, revision, ciphertext: "sealed".into() };
            for forwarder in [None, Some(HubId::MIN)] {
                store_entry(&mut store, (forwarder, InvitationId::MIN), list, &entry).unwrap();
            }
        }
        let (mut revisions, mut cursor) = (Vec::new(), Some(None));
        while let Some(after) = cursor {
            let (writes, next) = build_backfill_writes(&store, after);
            for write in writes {
                let AccessFrame::ForwardedWrite { entries, .. } = write else {
                    panic!("{write:?}")
                };
                revisions.extend(entries.iter().map(|entry| entry.revision));
            }
            cursor = next.map(Some);
        }
        revisions.sort_unstable();
        assert_eq!(revisions, Vec::from_iter(0..600));
    }

    #[test]
    fn deletion_spares_a_later_revision_and_other_writers() {
        let (mut store, list) = (Store::in_memory(), Digest([7; 32]));
        let writers = [InvitationId::MIN, InvitationId::MAX].map(|invitation| (None, invitation));
        for writer in writers {
            let entry = SealedEntry { slot: list, revision: 2, ciphertext: "sealed".into() };
            store_entry(&mut store, writer, list, &entry).unwrap();
        }
        for (revision, expected_count) in [(1, 2), (2, 1), (3, 1)] {
            let deletion = SealedEntry { slot: list, revision, ciphertext: "".into() };
            store_entry(&mut store, writers[0], list, &deletion).unwrap();
            assert_eq!(read_page(&store, list, None).0.len(), expected_count);
            let usage = store.get_usage(&Account::root().child(AccountKind("access lists"), &()));
            assert_eq!(usage.item_count, expected_count as u64);
        }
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
