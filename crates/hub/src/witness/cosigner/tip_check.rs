//! Compares the tips of a proposal or a confirmation request with the stored logs.

use std::sync::Arc;

use zoweave_protocol::Instant;
use zoweave_protocol::notice::EntrySet;
use zoweave_protocol::wire::group::{GroupReply, RoundEntry};

use crate::Context;
use crate::witness::frames::{REQUEST_TIMEOUT, Requester};
use crate::witness::replica::{LogChanges, Replica, UpdateBatch};

pub(super) struct TipCheck {
    pub requester: Requester,
    pub deadline: Instant,
    pub entries: Vec<RoundEntry>,
    /// The entries whose tip was the tip of the stored log at their last check.
    pub latest: EntrySet,
    /// The entries whose tip is in the stored log, which may be longer.
    stored: EntrySet,
    /// The entries whose events have not arrived yet.
    missing: EntrySet,
}

impl TipCheck {
    pub fn new(
        context: &mut Context,
        replica: &Replica,
        requester: Requester,
        entries: Vec<RoundEntry>,
    ) -> Self {
        let missing = entries.iter().map(|entry| entry.index).collect();
        let (latest, stored) = Default::default();
        let deadline = context.io.now.monotonic + REQUEST_TIMEOUT;
        let mut check = Self { requester, deadline, entries, latest, stored, missing };
        check.check_entries(context, replica, missing);
        check
    }

    pub fn has_missing_tips(&self) -> bool {
        !self.missing.is_empty()
    }

    /// Checks the missing entries whose logs have changed, and returns whether fewer are missing.
    pub fn handle_log_changes(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        changes: &LogChanges,
    ) -> bool {
        let missing = self.missing;
        if self.has_missing_tips() {
            let changed = (self.entries.iter()).filter(|entry| {
                missing.contains(entry.index) && changes.contains_key(&entry.agent)
            });
            self.check_entries(context, replica, changed.map(|entry| entry.index).collect());
        }
        self.missing != missing
    }

    /// Checks the entries with these indexes, and sends the requester any longer log or evidence.
    pub fn check_entries(&mut self, context: &mut Context, replica: &Replica, indexes: EntrySet) {
        let store = &context.io.store;
        let mut corrections = UpdateBatch::new(store, replica);
        for &RoundEntry { index, agent, tip } in &self.entries {
            let entry =
                indexes.contains(index).then(|| replica.borrow_entry(store, agent)).flatten();
            let Some(entry) = entry else { continue };
            if !entry.is_duplicitous {
                if !replica.contains_tip(store, &entry, tip) {
                    continue;
                }
                self.stored.insert(index);
            }
            self.missing.remove(index);
            if entry.is_latest_tip(tip) {
                self.latest.insert(index);
            } else {
                self.latest.remove(index);
                corrections
                    .push_entry(Arc::unwrap_or_clone(entry), tip.sequence_number.saturating_add(1));
            }
        }
        let updates = corrections.into_updates();
        if !updates.is_empty() {
            self.requester.send_reply(context, GroupReply::Corrections(updates));
        }
    }

    /// Returns the entries for which the replica has evidence, or another tip that is not shorter.
    pub fn find_superseded(&self, context: &Context, replica: &Replica) -> EntrySet {
        let is_superseded = |&&RoundEntry { index, agent, tip }: &&RoundEntry| {
            !self.latest.contains(index)
                && replica.borrow_entry(&context.io.store, agent).is_some_and(|entry| {
                    entry.is_duplicitous || entry.log_length() > tip.sequence_number
                })
        };
        self.entries.iter().filter(is_superseded).map(|entry| entry.index).collect()
    }

    pub fn send_confirmation(&self, context: &mut Context) {
        if !self.stored.is_empty() {
            self.requester.send_reply(context, GroupReply::Confirmed(self.stored));
        }
    }
}
