//! The stored form of access lists: pages, which are records of a quorum log, and retained entries.
//!
//! A group can lose its log. A member therefore retains, outside any log, each entry that a copy or a
//! reset removes from its own. The retained entries also include each [`MemberCopy`].

use std::collections::BTreeMap;
use std::ops::{Bound, RangeInclusive};

use serde::{Deserialize, Serialize};
use zoweave_protocol::wire::access::{MAX_ACCESS_ENTRY_BYTES, SealedEntry};
use zoweave_protocol::wire::feed::LogRecord;
use zoweave_protocol::{Digest, HubId, InvitationId, codec};
use zoweave_runtime::store::{Account, AccountKind, AdmissionError, Migration, Usage};
use zoweave_runtime::{Store, Table};

use crate::table_ids;

/// Per list and invitation. 100,000 rules then take a quarter of each record's maximum size.
const PAGE_COUNT: u16 = 1024;
/// Follows the digest of the list's id in a page's key. No other kind of key, a whole digest, has it.
const KEY_MARKER: &[u8; 6] = b"access";
/// Per group: ten times the rules that a node admits.
const RETENTION_QUOTA: Usage = Usage { item_count: 1 << 20, ..Usage::MAX };
/// For all member copies of one invitation: over twice the rules that a node admits.
const COPY_QUOTA: Usage = Usage { item_count: 1 << 18, ..Usage::MAX };

/// The writer and the slot.
pub(crate) type RetainedKey = ([u8; 8], Digest);

/// By list, writer and slot.
const RETAINED_ENTRIES: Table<(Digest, [u8; 8], Digest), SealedEntry> =
    Table::new(table_ids::RETAINED_ACCESS_ENTRIES);

/// Before format 4, a hub had all entries outside any log, and no row named a group.
pub(crate) const ORDER_ENTRIES_BY_LIST: Migration = Migration {
    format_version: 3,
    name: "order_access_entries_by_list",
    run_batch: |batch| {
        batch.rewrite_rows(&FORMAT_2_ENTRIES, |store, key @ (invitation, list, slot), entry| {
            store.delete(&FORMAT_2_ENTRIES, &key);
            store.put(&RETAINED_ENTRIES, &(list, invitation, slot), &entry);
        })
    },
};
const FORMAT_2_ENTRIES: Table<([u8; 8], Digest, Digest), SealedEntry> =
    Table::new(table_ids::OLD_ACCESS_ENTRIES);

/// The entries that one invitation has written to one range of a list's slots.
#[derive(Serialize, Deserialize)]
pub(crate) struct Page {
    list: Digest,
    /// By slot.
    entries: BTreeMap<Digest, (u64, Vec<u8>)>,
}

impl Page {
    /// A missing record, or an invalid one from a dishonest primary, is an empty page.
    pub fn from_record(list: Digest, record: Option<&LogRecord>) -> Self {
        let page = record.and_then(|record| codec::decode::<Self>(&record.value).ok());
        Self { list, entries: page.map(|page| page.entries).unwrap_or_default() }
    }

    /// An empty value deletes the record.
    pub fn encode_value(&self) -> Vec<u8> {
        if self.entries.is_empty() { Vec::new() } else { codec::encode(self) }
    }

    pub fn merge_entry(&mut self, SealedEntry { slot, revision, ciphertext }: &SealedEntry) {
        let stored_revision = self.get_revision(slot);
        if ciphertext.is_empty() && stored_revision <= Some(*revision) {
            self.entries.remove(slot);
        } else if stored_revision < Some(*revision) {
            self.entries.insert(*slot, (*revision, ciphertext.to_vec()));
        }
    }

    pub fn into_entries(self) -> impl Iterator<Item = SealedEntry> {
        let entries = self.entries.into_iter();
        entries.map(|(slot, (revision, ciphertext))| SealedEntry {
            slot,
            revision,
            ciphertext: ciphertext.into(),
        })
    }

    fn get_revision(&self, slot: &Digest) -> Option<u64> {
        self.entries.get(slot).map(|(revision, _)| *revision)
    }
}

/// The entries of one list that a node has written to this hub directly. No primary can change them.
pub(crate) struct MemberCopy {
    list: Digest,
    writer: [u8; 8],
}

impl MemberCopy {
    /// The home hub can issue any invitation but lacks `token`, and a thief of the list's key has only that.
    pub fn new(list: Digest, home: HubId, invitation: InvitationId, token: Digest) -> Self {
        Self { list, writer: derive_writer(&(home, invitation, token)) }
    }

    /// Returns the entries of this copy, and the list's other retained entries.
    pub fn read_entries(&self, store: &Store) -> (Vec<SealedEntry>, Vec<SealedEntry>) {
        let (mut own, mut others) = (Vec::new(), Vec::new());
        for ((writer, _), entry) in scan_retained_entries(store, self.list, None, usize::MAX) {
            if writer == self.writer { &mut own } else { &mut others }.push(entry);
        }
        (own, others)
    }

    /// `payer` is the invitation to which the limits of the writer's link apply.
    pub fn write_entry(
        &self,
        store: &mut Store,
        payer: InvitationId,
        entry: &SealedEntry,
    ) -> Result<(), AdmissionError> {
        let account = build_root_account().child(AccountKind("member copies"), &payer.0);
        let (account, key) = (account.with_quota(COPY_QUOTA), (self.list, self.writer, entry.slot));
        if !entry.ciphertext.is_empty() {
            return merge_retained_entry(store, &account, key, entry);
        }
        if store.get(&RETAINED_ENTRIES, &key).is_some_and(|it| it.revision <= entry.revision) {
            store.delete(&RETAINED_ENTRIES, &key);
            store.release_account(&account, MAX_ACCESS_ENTRY_BYTES as u64);
        }
        Ok(())
    }
}

fn derive_writer(source: &impl Serialize) -> [u8; 8] {
    *Digest::hash_bytes(&codec::encode(source)).0.first_chunk().expect("a digest has 32 bytes")
}

fn build_root_account() -> Account {
    Account::root().child(AccountKind("access lists"), &())
}

fn merge_retained_entry(
    store: &mut Store,
    account: &Account,
    key: (Digest, [u8; 8], Digest),
    entry: &SealedEntry,
) -> Result<(), AdmissionError> {
    let stored_revision = store.get(&RETAINED_ENTRIES, &key).map(|stored| stored.revision);
    if stored_revision.is_none() {
        store.check_admission(account, MAX_ACCESS_ENTRY_BYTES as u64)?;
        store.charge_account(account, MAX_ACCESS_ENTRY_BYTES as u64);
    }
    if stored_revision < Some(entry.revision) {
        store.put(&RETAINED_ENTRIES, &key, entry);
    }
    Ok(())
}

pub(crate) fn compute_page_index(slot: Digest) -> u16 {
    u16::from_be_bytes([slot.0[0], slot.0[1]]) / (u16::MAX / PAGE_COUNT + 1)
}

/// Each invitation has its own pages, so the thief of a list's key replaces no entry of its owner.
pub(crate) fn derive_page_key(list: Digest, invitation: InvitationId, index: u16) -> Digest {
    let mut key = Digest::hash_bytes(&codec::encode(&("access list", list)));
    key.0[16..22].copy_from_slice(KEY_MARKER);
    key.0[22..30].copy_from_slice(&invitation.0);
    key.0[30..].copy_from_slice(&index.to_be_bytes());
    key
}

/// Covers the pages of all invitations.
pub(crate) fn derive_key_range(list: Digest) -> RangeInclusive<Digest> {
    derive_page_key(list, InvitationId::MIN, 0)..=derive_page_key(list, InvitationId::MAX, u16::MAX)
}

pub(crate) fn is_page_key(key: Digest) -> bool {
    key.0[16..22] == *KEY_MARKER
}

/// Retains the entries of the page `removed` that its `replacement` in the log of `home` lacks.
pub(crate) fn retain_entries(
    store: &mut Store,
    home: HubId,
    removed: &LogRecord,
    replacement: Option<&LogRecord>,
) {
    let Ok(page @ Page { list, .. }) = codec::decode(&removed.value) else { return };
    let replacement = Page::from_record(list, replacement);
    // A primary can name any invitation, so each group has its own rows and its own share.
    let writer = derive_writer(&(home, removed.owner));
    let account =
        build_root_account().child(AccountKind("group"), &home).with_quota(RETENTION_QUOTA);
    for entry in page.into_entries() {
        if replacement.get_revision(&entry.slot) >= Some(entry.revision)
            || entry.ciphertext.len() > MAX_ACCESS_ENTRY_BYTES
        {
            continue;
        }
        if let Err(error) =
            merge_retained_entry(store, &account, (list, writer, entry.slot), &entry)
        {
            return tracing::warn!(%home, %error, "cannot retain an access entry");
        }
    }
}

pub(crate) fn scan_retained_entries(
    store: &Store,
    list: Digest,
    after: Option<RetainedKey>,
    limit: usize,
) -> impl Iterator<Item = (RetainedKey, SealedEntry)> + use<> {
    let build_key = |(writer, slot): RetainedKey| (list, writer, slot);
    let start = after.map_or(Bound::Included(([0; 8], Digest::MIN)), Bound::Excluded);
    let end = Bound::Included(build_key(([u8::MAX; 8], Digest::MAX)));
    let rows = store.scan(&RETAINED_ENTRIES, (start.map(build_key), end), limit);
    rows.into_iter().map(|((_, writer, slot), entry)| ((writer, slot), entry))
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIST: Digest = Digest([7; 32]);

    fn build_entry(slot: u8, revision: u64, ciphertext: &'static str) -> SealedEntry {
        SealedEntry { slot: Digest([slot; 32]), revision, ciphertext: ciphertext.into() }
    }

    fn build_record(owner: InvitationId, entries: &[SealedEntry]) -> LogRecord {
        let mut page = Page::from_record(LIST, None);
        entries.iter().for_each(|entry| page.merge_entry(entry));
        LogRecord { version: Default::default(), owner, value: page.encode_value() }
    }

    fn list_retained_entries(store: &Store) -> Vec<SealedEntry> {
        scan_retained_entries(store, LIST, None, usize::MAX).map(|(_, entry)| entry).collect()
    }

    #[test]
    fn deletion_spares_a_later_revision() {
        for (revision, is_deleted) in [(1, false), (2, true), (3, true)] {
            let entries = [build_entry(1, 2, "sealed"), build_entry(1, revision, "")];
            assert_eq!(build_record(InvitationId::MIN, &entries).value.is_empty(), is_deleted);
        }
    }

    #[test]
    fn only_entries_that_the_replacement_lacks_are_retained() {
        let mut store = Store::in_memory();
        let entries = [1, 2, 3, 4].map(|slot| build_entry(slot, 2, "sealed"));
        let replacement = [(1, 3), (2, 2), (3, 1)]
            .map(|(slot, revision)| build_entry(slot, revision, "replacement"));
        let [removed, replacement] =
            [&entries[..], &replacement].map(|entries| build_record(InvitationId::MIN, entries));
        retain_entries(&mut store, HubId::MIN, &removed, Some(&replacement));
        assert_eq!(list_retained_entries(&store), entries[2..]);
    }

    #[test]
    fn retained_entry_replaces_none_of_another_group_or_invitation() {
        let mut store = Store::in_memory();
        let writers = [
            (HubId::MIN, InvitationId::MIN),
            (HubId::MIN, InvitationId::MAX),
            (HubId::MAX, InvitationId::MIN),
        ];
        for (revision, (home, owner)) in (0..).zip(writers) {
            let record = build_record(owner, &[build_entry(1, revision, "sealed")]);
            retain_entries(&mut store, home, &record, None);
        }
        assert_eq!(list_retained_entries(&store).len(), 3);
    }

    #[test]
    fn member_copy_changes_only_with_its_invitation_and_token() {
        let (mut store, entry) = (Store::in_memory(), build_entry(1, 2, "sealed"));
        let build_copy = |invitation, token| MemberCopy::new(LIST, HubId::MIN, invitation, token);
        let (copy, payer) = (build_copy(InvitationId::MIN, Digest::MIN), InvitationId::MIN);
        copy.write_entry(&mut store, payer, &entry).unwrap();
        for (invitation, token) in
            [(InvitationId::MIN, Digest::MAX), (InvitationId::MAX, Digest::MIN)]
        {
            for entry in [build_entry(1, 3, "forged"), build_entry(1, 3, "")] {
                build_copy(invitation, token).write_entry(&mut store, payer, &entry).unwrap();
            }
        }
        assert_eq!(copy.read_entries(&store), (vec![entry], Vec::new()));
        copy.write_entry(&mut store, payer, &build_entry(1, 2, "")).unwrap();
        assert_eq!(list_retained_entries(&store), []);
        assert_eq!(store.get_usage(&build_root_account()).item_count, 0);
    }

    #[test]
    fn scans_cover_each_retained_entry_of_one_list_once() {
        let mut store = Store::in_memory();
        for revision in 0..600_u64 {
            for list in [Digest::MIN, LIST, Digest::MAX] {
                let key = (list, revision.to_be_bytes(), LIST);
                store.put(&RETAINED_ENTRIES, &key, &build_entry(7, revision, "sealed"));
            }
        }
        let (mut revisions, mut after) = (Vec::new(), None);
        for _ in 0..4 {
            for (key, entry) in scan_retained_entries(&store, LIST, after, 256) {
                revisions.push(entry.revision);
                after = Some(key);
            }
        }
        assert_eq!(revisions, Vec::from_iter(0..600));
    }

    #[test]
    fn migration_keeps_the_entries_of_each_invitation() {
        let (mut store, entry) = (Store::in_memory(), build_entry(8, 1, "sealed"));
        for invitation in [[1; 8], [2; 8]] {
            store.put(&FORMAT_2_ENTRIES, &(invitation, LIST, entry.slot), &entry);
        }
        ORDER_ENTRIES_BY_LIST.run_to_completion(&mut store);
        assert_eq!(list_retained_entries(&store), [entry.clone(), entry]);
    }
}
