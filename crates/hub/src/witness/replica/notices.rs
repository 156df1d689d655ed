//! A cosigner's copies of the home hub's notices. They are read only for a new acting primary, so
//! a batch is one row and has no index.

use std::ops::Bound;

use zoweave_protocol::limits::TARGET_BATCH_BYTES;
use zoweave_protocol::notice::NoticeBatch;
use zoweave_protocol::wire::group::{GroupReply, NoticeCursor};
use zoweave_protocol::{AgentId, Digest, Timestamp, codec};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::{Store, Table};

use super::{GroupNumber, Replica};
use crate::witness::budget::SCANNING;
use crate::{Context, table_ids};

/// The group, the certificate's `issued_at` and root, and the first agent that it covers in the batch.
pub(in crate::witness) type NoticeKey = (GroupNumber, Timestamp, Digest, AgentId);

const NOTICE_BATCHES: Table<NoticeKey, NoticeBatch> = Table::new(table_ids::NOTICE_BATCHES);

impl Replica {
    /// Stores `batch` unverified, since recipients verify each notice. Only the home hub's times
    /// decide what is deleted, so this hub's clock cannot.
    pub fn store_notices(
        &mut self,
        context: &mut Context,
        batch: &NoticeBatch,
        superseded_before: Timestamp,
    ) {
        let (store, header) = (&mut context.io.store, batch.certificate.header);
        let Some((_, first_agent)) = batch.list_agents().next() else { return };
        let key = (self.row.number, header.issued_at, header.root, first_agent);
        let oldest_time =
            superseded_before.max(header.issued_at - context.config.settings.notice_ttl);
        self.oldest_notice_time = self.oldest_notice_time.min(Some(header.issued_at));
        if self.oldest_notice_time < Some(oldest_time) {
            self.obsolete_notice_time = self.obsolete_notice_time.max(Some(oldest_time));
        }
        if !store.contains(&NOTICE_BATCHES, &key) {
            store.put(&NOTICE_BATCHES, &key, batch);
            store.charge_account(&self.account, codec::compute_encoded_size(batch) as u64);
        }
    }

    pub fn delete_obsolete_notices(&mut self, context: &mut Context) {
        let (store, mut last_key) = (&mut context.io.store, None);
        while let Some(obsolete_time) = self.obsolete_notice_time
            && context.io.budget.try_charge(SCANNING, Cost::of_rows(16))
        {
            match self.read_next_notices(store, last_key) {
                Some((key @ (_, issued_at, ..), batch)) if issued_at < obsolete_time => {
                    store.delete(&NOTICE_BATCHES, &key);
                    store
                        .release_account(&self.account, codec::compute_encoded_size(&batch) as u64);
                    last_key = Some(key);
                }
                oldest => {
                    self.oldest_notice_time = oldest.map(|((_, issued_at, ..), _)| issued_at);
                    self.obsolete_notice_time = None;
                }
            }
        }
    }

    /// Returns one page of the stored batches above `after`.
    pub fn serve_notices(
        &self,
        context: &mut Context,
        job: Job,
        mut after: Option<NoticeCursor>,
    ) -> GroupReply {
        let (mut batches, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < TARGET_BATCH_BYTES {
            let key =
                after.map(|(issued_at, root, agent)| (self.row.number, issued_at, root, agent));
            let Some(((_, issued_at, root, agent), batch)) =
                self.read_next_notices(&context.io.store, key)
            else {
                return GroupReply::StoredNotices { batches, next: None };
            };
            context.io.budget.charge(job, Cost::of_rows(4 + batch.entries.len() / 8));
            size_bytes += codec::compute_encoded_size(&batch);
            after = Some((issued_at, root, agent));
            batches.push(batch);
        }
        GroupReply::StoredNotices { batches, next: after }
    }

    /// Returns the oldest stored batch above `after`.
    pub fn read_next_notices(
        &self,
        store: &Store,
        after: Option<NoticeKey>,
    ) -> Option<(NoticeKey, NoticeBatch)> {
        let first = (self.row.number, Timestamp(0), Digest::MIN, AgentId::MIN);
        let last = (self.row.number, Timestamp(u64::MAX), Digest::MAX, AgentId::MAX);
        let start = after.map_or(Bound::Included(first), Bound::Excluded);
        store.scan(&NOTICE_BATCHES, (start, Bound::Included(last)), 1).pop()
    }
}
