//! The pages of send records in a group's session log. Only their agent's node can read them.
//!
//! A node deletes the pages that it no longer needs, but forgets their numbers when it restarts. So a
//! page also ends with its expiry, and the lowest numbers give way beyond the agent's limit.

use serde::{Deserialize, Serialize};
use zoweave_protocol::send_records::{MAX_ENTRY_PAGE_BYTES, PageChanges, SealedPage};
use zoweave_protocol::{AgentId, HubId, Timestamp};
use zoweave_runtime::scheduling::Cost;
use zoweave_runtime::store::{Account, AccountKind};
use zoweave_runtime::{Io, Table};

use super::log::LOG_JOB;
use crate::{Reply, table_ids};

/// By group, agent and number.
const PAGES: Table<(HubId, AgentId, u64), SealedPage> = Table::new(table_ids::SEND_RECORD_PAGES);

/// Part of an entry's head.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct PageSummary {
    byte_count: u64,
    /// At most the earliest expiry of the pages.
    earliest_expiry: Timestamp,
}

/// An entry's group and agent.
type EntryId = (HubId, AgentId);

impl PageSummary {
    pub fn has_expired_page(&self, expired_until: Timestamp) -> bool {
        self.byte_count > 0 && self.earliest_expiry <= expired_until
    }

    /// Returns the pages in the order of their numbers.
    pub fn read_pages(&self, io: &mut Io<Reply>, entry: EntryId) -> Vec<SealedPage> {
        self.scan_pages(io, entry, usize::MAX)
    }

    /// A page for which the disk has no space is left out, since only a restore of its node needs it.
    pub fn apply_changes(
        &mut self,
        io: &mut Io<Reply>,
        entry @ (home, agent): EntryId,
        changes: &PageChanges,
    ) {
        for page in &changes.pages {
            let (key, account) = ((home, agent, page.number), build_account(home));
            io.budget.charge(LOG_JOB, Cost::of_rows(1) + Cost::of_bytes(page.ciphertext.len()));
            if (self.byte_count > 0 && io.store.contains(&PAGES, &key))
                || io.store.check_admission(&account, page.size_bytes()).is_err()
            {
                continue;
            }
            io.store.put(&PAGES, &key, page);
            io.store.charge_account(&account, page.size_bytes());
            if self.byte_count == 0 || page.expires_at < self.earliest_expiry {
                self.earliest_expiry = page.expires_at;
            }
            self.byte_count += page.size_bytes();
        }
        for &number in &changes.deleted_numbers {
            io.budget.charge(LOG_JOB, Cost::of_rows(1));
            if let Some(page) = io.store.get(&PAGES, &(home, agent, number)) {
                self.delete_page(io, entry, &page);
            }
        }
        while self.byte_count > MAX_ENTRY_PAGE_BYTES
            && let Some(page) = self.scan_pages(io, entry, 1).pop()
        {
            self.delete_page(io, entry, &page);
        }
    }

    pub fn delete_expired_pages(
        &mut self,
        io: &mut Io<Reply>,
        entry: EntryId,
        expired_until: Timestamp,
    ) {
        if !self.has_expired_page(expired_until) {
            return;
        }
        self.earliest_expiry = Timestamp(u64::MAX);
        for page in self.read_pages(io, entry) {
            match page.expires_at <= expired_until {
                true => self.delete_page(io, entry, &page),
                false => self.earliest_expiry = self.earliest_expiry.min(page.expires_at),
            }
        }
    }

    fn scan_pages(
        &self,
        io: &mut Io<Reply>,
        (home, agent): EntryId,
        limit: usize,
    ) -> Vec<SealedPage> {
        if self.byte_count == 0 {
            return Vec::new();
        }
        let rows = io.store.scan(&PAGES, (home, agent, 0)..=(home, agent, u64::MAX), limit);
        let byte_count = rows.iter().map(|(_, page)| page.ciphertext.len()).sum();
        io.budget.charge(LOG_JOB, Cost::of_rows(rows.len()) + Cost::of_bytes(byte_count));
        rows.into_iter().map(|(_, page)| page).collect()
    }

    fn delete_page(&mut self, io: &mut Io<Reply>, (home, agent): EntryId, page: &SealedPage) {
        io.store.delete(&PAGES, &(home, agent, page.number));
        io.store.release_account(&build_account(home), page.size_bytes());
        self.byte_count -= page.size_bytes();
    }
}

/// Apart from that of the claims, so that pages displace none.
fn build_account(home: HubId) -> Account {
    Account::root().child(AccountKind("send records"), &()).child(AccountKind("group"), &home)
}
