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
    Login(AgentId),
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
        let (home, now) = (self.nodes[&link].home, context.io.now.monotonic);
        let (mut versions, mut batch) = (Vec::new(), None);
        for report in reports {
            let (agent, version) = (report.agent, report.entry.version);
            if (report.is_complete || views.get_entry_summary(home, agent).is_some())
                && self.record_version(link, agent, version)
            {
                versions.push((agent, version));
                batch =
                    views.append_report(now, home, report, confirmation == Confirmation::Immediate);
            }
        }
        if let Some(batch) = batch.filter(|_| confirmation != Confirmation::Never) {
            let waiter = BatchWaiter::Confirmation { link, versions };
            self.groups[&home].batch_waiters.push_back((batch, waiter));
        }
    }

    /// Returns `None` until both hubs store the `entry` of a login.
    pub(super) fn require_stored_entry(
        &mut self,
        context: &Context,
        views: &mut Views,
        pending: &mut PendingLogin,
        entry: SessionEntry,
    ) -> Option<()> {
        let (agent, group) = (pending.login.agent, &mut self.groups[&pending.home]);
        if pending.entry_batch.is_none() {
            let report = SessionReport { agent, entry, is_complete: true };
            pending.entry_batch =
                views.append_report(context.io.now.monotonic, pending.home, report, true);
            group.batch_waiters.push_back((pending.entry_batch?, BatchWaiter::Login(agent)));
        }
        (pending.entry_batch <= group.stored_batch).then_some(())
    }

    pub(super) fn handle_stored_batch(
        &mut self,
        context: &mut Context,
        home: HubId,
        batch: BatchIndex,
        commit: CommitNumber,
    ) {
        self.groups.entry(home).or_default().stored_batch = Some(batch);
        while let Some((_, waiter)) =
            self.groups[&home].batch_waiters.pop_front_if(|(awaited, _)| *awaited <= batch)
        {
            match waiter {
                BatchWaiter::Confirmation { link, versions } => {
                    context.io.send_after(commit, link, SessionFrame::ConfirmVersions(versions))
                }
                BatchWaiter::Login(agent) => self.wake_logins(agent),
            }
        }
    }
}
