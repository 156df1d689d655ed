//! Passes the nodes' reports to the session log, and holds what waits for their confirmation.

use zoweave_protocol::session_log::{SessionEntry, SessionReport};
use zoweave_protocol::wire::session::{Confirmation, Login, LoginReply, Verdict};
use zoweave_protocol::wire::{EarlyFrame, SessionFrame};
use zoweave_protocol::{AgentId, HubId, StateVersion};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::{Cost, Job};

use super::Sessions;
use super::intake::PendingLogin;
use crate::Context;
use crate::event::BatchIndex;
use crate::views::Views;

pub(super) const CONFIRMATION: Job = Job("confirmed batches");

/// What waits for a batch of reports.
pub(super) enum BatchWaiter {
    Confirmation { link: LinkId, versions: Vec<(AgentId, StateVersion)> },
    Entry(AgentId),
    Attach(AgentId),
    Resume { agent: AgentId, link: LinkId, number: u64 },
    Verdict { link: LinkId, reply: Box<LoginReply> },
    Leave(LinkId),
    Stop,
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
                && self.get_attached_link(agent) == Some(link)
            {
                versions.push((agent, version));
                self.deliveries.add_deliveries(agent, std::mem::take(&mut report.entry.deliveries));
                batch = self.append_report(context, views, home, report, is_urgent);
            }
        }
        if let Some(batch) = batch.filter(|_| confirmation != Confirmation::Never) {
            let waiter = BatchWaiter::Confirmation { link, versions };
            self.groups[&home].batch_waiters.push_back((batch, waiter));
        }
    }

    /// Appends the login's `new_entry`, if any. Returns `None` until a majority stores the agent's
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

    /// Sends a verdict that a deposed primary's log, or an unconfirmed report, could make wrong.
    pub(super) fn send_confirmed_verdict(
        &mut self,
        context: &Context,
        views: &mut Views,
        pending: &PendingLogin,
        verdict: Verdict,
    ) {
        let (home, Login { number, agent, .. }) = (pending.home, &pending.login);
        let Some(batch) =
            views.require_confirmed_read(context.io.now.monotonic, (home, *agent), false)
        else {
            return self.send_verdict(pending, verdict);
        };
        let reply = Box::new(LoginReply { number: *number, agent: *agent, verdict });
        self.groups[&home]
            .batch_waiters
            .push_back((batch, BatchWaiter::Verdict { link: pending.link, reply }));
    }

    /// Holds the reply to an attach until the log that it was decided on is confirmed.
    pub(super) fn hold_attach(
        &mut self,
        context: &Context,
        views: &mut Views,
        key @ (home, agent): (HubId, AgentId),
    ) {
        if let Some(batch) = views.require_confirmed_read(context.io.now.monotonic, key, true) {
            let group = &mut self.groups[&home];
            group.unconfirmed_attaches.insert(agent, (batch, None));
            group.add_waiter(batch, BatchWaiter::Attach(agent));
        }
    }

    pub(super) fn release_batch_waiters(
        &mut self,
        context: &mut Context,
        views: &Views,
        home: HubId,
    ) {
        let Some(batch) = self.groups[&home].confirmed_batch else { return };
        while let Some((_, waiter)) =
            self.groups[&home].batch_waiters.pop_front_if(|(awaited, _)| {
                *awaited <= batch && context.io.budget.try_charge(CONFIRMATION, Cost::of_rows(1))
            })
        {
            match waiter {
                BatchWaiter::Confirmation { link, versions } => context
                    .io
                    .send_early(link, EarlyFrame::new(SessionFrame::ConfirmVersions(versions))),
                BatchWaiter::Attach(agent) => {
                    let attaches = &mut self.groups[&home].unconfirmed_attaches;
                    if attaches.get(&agent).is_some_and(|(awaited, _)| *awaited <= batch) {
                        let held = attaches.remove(&agent).and_then(|(_, held)| held);
                        self.witnessed_attaches.extend(held);
                    }
                }
                BatchWaiter::Verdict { link, reply } => self.outgoing.replies.push(link, *reply),
                BatchWaiter::Resume { agent, link, number } => {
                    self.complete_resume(context, views, agent, (link, number))
                }
                BatchWaiter::Leave(link) => context.io.send(link, SessionFrame::Left),
                BatchWaiter::Stop => {}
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
