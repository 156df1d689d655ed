//! Passes the nodes' reports to the session log, and confirms them once both of its hubs store them.

use zoweave_protocol::session_log::{SessionEntry, SessionReport};
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::session::Confirmation;
use zoweave_protocol::{AgentId, HubId, StateVersion};
use zoweave_runtime::LinkId;
use zoweave_runtime::store::CommitNumber;

use super::Sessions;
use super::intake::PendingLogin;
use crate::Context;
use crate::views::{BatchIndex, Views};

/// What waits for a batch of reports.
pub(super) enum BatchWaiter {
    Confirmation { link: LinkId, versions: Vec<(AgentId, StateVersion)> },
    Entry(AgentId),
}

impl Sessions {
    pub(super) fn handle_reports(
        &mut self,
        context: &mut Context,
        views: &mut Views,
        link: LinkId,
        reports: Vec<SessionReport>,
        confirmation: Confirmation,
    ) {
        let (home, is_urgent) = (self.nodes[&link].home, confirmation == Confirmation::Immediate);
        let (mut versions, mut batch) = (Vec::new(), None);
        for mut report in reports {
            let (agent, version) = (report.agent, report.entry.version);
            if (report.is_complete || views.get_entry_summary(home, agent).is_some())
                && self.record_version(link, agent, version)
            {
                versions.push((agent, version));
                self.deliveries.add_deliveries(agent, std::mem::take(&mut report.entry.deliveries));
                self.open_claims.apply_report(agent, &mut report.entry);
                batch = self.append_report(context, views, home, report, is_urgent);
            }
        }
        if let Some(batch) = batch.filter(|_| confirmation != Confirmation::Never) {
            let waiter = BatchWaiter::Confirmation { link, versions };
            self.groups[&home].batch_waiters.push_back((batch, waiter));
        }
    }

    /// Appends the login's `new_entry`, if any. Returns `None` until both hubs store the agent's
    /// latest complete entry, whichever login or report has supplied it.
    pub(super) fn require_confirmed_entry(
        &mut self,
        context: &Context,
        views: &mut Views,
        pending: &mut PendingLogin,
        new_entry: Option<SessionEntry>,
    ) -> Option<()> {
        let (home, agent) = (pending.home, pending.login.agent);
        if let Some(entry) = new_entry
            && !std::mem::replace(&mut pending.is_entry_appended, true)
        {
            let report = SessionReport { agent, entry, is_complete: true };
            self.append_report(context, views, home, report, true);
        }
        (!self.groups[&home].unconfirmed_entries.contains_key(&agent)).then_some(())
    }

    fn append_report(
        &mut self,
        context: &Context,
        views: &mut Views,
        home: HubId,
        report: SessionReport,
        is_urgent: bool,
    ) -> Option<BatchIndex> {
        let SessionReport { agent, is_complete, .. } = report;
        let batch = views.append_report(context.io.now.monotonic, home, report, is_urgent)?;
        if is_complete {
            let group = &mut self.groups[&home];
            group.unconfirmed_entries.insert(agent, batch);
            group.batch_waiters.push_back((batch, BatchWaiter::Entry(agent)));
        }
        Some(batch)
    }

    pub(super) fn handle_stored_batch(
        &mut self,
        context: &mut Context,
        home: HubId,
        batch: BatchIndex,
        commit: CommitNumber,
    ) {
        while let Some((_, waiter)) = self
            .groups
            .entry(home)
            .or_default()
            .batch_waiters
            .pop_front_if(|(awaited, _)| *awaited <= batch)
        {
            match waiter {
                BatchWaiter::Confirmation { link, versions } => {
                    context.io.send_after(commit, link, SessionFrame::ConfirmVersions(versions))
                }
                BatchWaiter::Entry(agent) => {
                    let entries = &mut self.groups[&home].unconfirmed_entries;
                    if entries.get(&agent) <= Some(&batch) {
                        entries.remove(&agent);
                        self.wake_logins(agent);
                    }
                }
            }
        }
    }
}
