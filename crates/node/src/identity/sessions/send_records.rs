//! Reports the outbox's pages of send records, and stores those that a recovery imports.

use zoweave_protocol::AgentId;
use zoweave_protocol::send_records::SealedPage;
use zoweave_protocol::wire::session::Confirmation;
use zoweave_runtime::{Store, Table};

use crate::identity::Identity;
use crate::{Context, table_ids};

/// By agent and number. The outbox removes them before the agent transmits again.
const IMPORTED_PAGES: Table<(AgentId, u64), SealedPage> =
    Table::new(table_ids::IMPORTED_SEND_RECORDS);
/// Fewer deletions wait for the agent's next report. One of their own would make each backup stale.
const MAX_UNREPORTED_DELETION_COUNT: usize = 64;

impl Identity {
    /// Adds `page` to the entry of an attached agent. A detach can lose it.
    pub fn report_page(&mut self, context: &mut Context, id: AgentId, page: SealedPage) {
        // Otherwise the primary may delay the report's copies, and its restore would erase the page.
        self.sessions.confirmation = Confirmation::Immediate;
        self.sessions.advance_version(context, id);
        self.sessions.unsent_reports[&id].entry.send_records.pages.push(page);
    }

    /// A page whose deletion is lost only causes redundant endorsements, until it expires.
    pub fn delete_page(&mut self, context: &mut Context, id: AgentId, number: u64) {
        let numbers = self.sessions.unreported_deletions.entry(id).or_default();
        numbers.push(number);
        if numbers.len() >= MAX_UNREPORTED_DELETION_COUNT
            && self.sessions[id].attachment().is_some()
        {
            self.sessions.advance_version(context, id);
        }
    }

    pub fn has_imported_page(&self, store: &Store, id: AgentId) -> bool {
        self.sessions.imports.contains_key(&id)
            && !store.scan_prefix(&IMPORTED_PAGES, &id, 1).is_empty()
    }

    /// Removes and returns the imported page with the lowest number from `first_number` on.
    pub fn take_imported_page(
        &self,
        store: &mut Store,
        id: AgentId,
        first_number: u64,
    ) -> Option<SealedPage> {
        let (key, page) =
            store.scan(&IMPORTED_PAGES, (id, first_number)..=(id, u64::MAX), 1).pop()?;
        store.delete(&IMPORTED_PAGES, &key);
        Some(page)
    }
}

pub(super) fn store_imported_pages(store: &mut Store, id: AgentId, pages: &[SealedPage]) {
    pages.iter().for_each(|page| store.put(&IMPORTED_PAGES, &(id, page.number), page));
}
