//! Advances each agent's state version, and reports it with its claims to the session log. The group
//! can then distinguish a restored node from a current one, and tell it what it has processed.

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::session_log::{LoggedClaim, LoggedDelivery, SessionEntry, SessionReport};
use zoweave_protocol::wire::session::{Confirmation, LinkBatches};
use zoweave_protocol::wire::{SessionFrame, split_into_batches};
use zoweave_protocol::{AgentId, StateVersion};
use zoweave_runtime::{LinkId, Store, Table};

use super::issued_versions::compute_counter_step;
use super::{Attachment, Sessions};
use crate::{Context, Event, table_ids};

const VERSIONS: Table<AgentId, StateVersion> = Table::new(table_ids::STATE_VERSIONS);

impl Sessions {
    /// Stores the next state version of an attached agent in this step's commit. The report leaves
    /// once that is durable.
    pub fn advance_version(&mut self, context: &mut Context, id: AgentId) -> StateVersion {
        let mut version = self[id].version;
        let &Attachment { epoch, .. } =
            self[id].attachment().expect("only its own epoch makes a process's version unique");
        if epoch > version.epoch && !mutation::is_removed(Rule::StateVersionIncludesEpoch) {
            version = StateVersion { epoch, counter: 0 };
        }
        version.counter = version.counter.saturating_add(compute_counter_step(context.io.now));
        let is_last_unreported = self.unsent_reports.contains_key(&id);
        self.sessions[&id].issued_versions.add_version(version, is_last_unreported);
        self.write_version(&mut context.io.store, id, version);
        let report = self.unsent_reports.entry(id).or_insert_with(|| {
            let mail_fence = self.imports.get(&id).map_or(0, |import| import.mail_fence);
            let entry = SessionEntry { mail_fence, ..SessionEntry::default() };
            SessionReport { agent: id, entry, is_complete: false }
        });
        report.entry.version = version;
        version
    }

    /// As [`Self::advance_version`], with `claim` in the report. [`Event::VersionConfirmed`] follows.
    /// If the agent detaches first, a later epoch confirms the version, but not the claim.
    pub fn request_confirmation(
        &mut self,
        context: &mut Context,
        id: AgentId,
        claim: Option<LoggedClaim>,
        confirmation: Confirmation,
    ) -> StateVersion {
        let version = self.advance_version(context, id);
        self.unsent_reports[&id].entry.claims.extend(claim);
        self.sessions[&id].awaited_version = version;
        self.confirmation = self.confirmation.max(confirmation);
        version
    }

    /// Adds to the report of an attached agent that a consumer has acknowledged a claim.
    pub fn report_delivery(
        &mut self,
        context: &mut Context,
        id: AgentId,
        delivery: LoggedDelivery,
    ) {
        if !self.unsent_reports.contains_key(&id) {
            self.advance_version(context, id);
        }
        self.unsent_reports[&id].entry.deliveries.push(delivery);
    }

    pub fn confirm_versions(
        &mut self,
        context: &mut Context,
        link: LinkId,
        versions: Vec<(AgentId, StateVersion)>,
    ) {
        for (id, version) in versions {
            if self.get_epoch(id, link).is_some()
                && self[id].confirmed_version < version
                && version <= self[id].version
            {
                self.sessions[&id].confirmed_version = version;
                self.sessions[&id].issued_versions.remove_up_to(version);
                context.emit(Event::VersionConfirmed { agent: id });
            }
        }
    }

    /// The session log has no entry for the agent. Its reports wait for [`Self::supply_claims`].
    pub fn request_claims(&mut self, context: &mut Context, id: AgentId) {
        self.collected_entries.insert(id, None);
        context.emit(Event::ClaimsRequired { agent: id });
    }

    /// Completes the agent's entry with the claims and the horizon of its inbox.
    pub fn supply_claims(&mut self, context: &mut Context, id: AgentId, mut entry: SessionEntry) {
        if self.collected_entries.swap_remove(&id).is_none() && self[id].attachment().is_none() {
            return;
        }
        if !mutation::is_removed(Rule::CompleteReportHasImports) {
            entry.merge(self.read_imported_entry(&context.io.store, id));
        }
        entry.normalize_claims();
        if self[id].attachment().is_some() {
            self.request_confirmation(context, id, None, Confirmation::Immediate);
            self.unsent_reports[&id].entry.merge(entry);
            self.unsent_reports[&id].is_complete = true;
        } else {
            self.collected_entries.insert(id, Some(entry));
            self.detach(context, id);
        }
    }

    pub(super) fn write_version(&mut self, store: &mut Store, id: AgentId, version: StateVersion) {
        self.sessions[&id].version = version;
        store.put(&VERSIONS, &id, &version);
    }

    pub fn report_versions(&mut self, context: &mut Context) {
        let mut batches = LinkBatches::default();
        let is_ready = |id: &AgentId, _: &mut _| !self.collected_entries.contains_key(id);
        for (id, mut report) in self.unsent_reports.extract_if(.., is_ready) {
            if let Some(attachment) = self.sessions[&id].attachment() {
                report.entry.send_records.deleted_numbers =
                    self.unreported_deletions.swap_remove(&id).unwrap_or_default();
                batches.push(attachment.link, report);
            }
        }
        let confirmation = std::mem::take(&mut self.confirmation);
        for (link, batch) in batches.drain() {
            for reports in split_into_batches(batch) {
                context.io.send(link, SessionFrame::Report { reports, confirmation });
            }
        }
    }
}

pub(super) fn read_versions(store: &Store) -> HashMap<AgentId, StateVersion> {
    store.scan(&VERSIONS, .., usize::MAX).into_iter().collect()
}

pub(super) fn delete_version(store: &mut Store, id: AgentId) {
    store.delete(&VERSIONS, &id);
}
