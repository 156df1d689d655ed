//! What a change of a group's view means to its sessions.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zoweave_protocol::collections::HashSet;
use zoweave_protocol::wire::session::LoginPurpose;
use zoweave_protocol::wire::{EarlyFrame, SessionFrame};
use zoweave_protocol::{AgentId, Epoch, HubId, Notice};
use zoweave_runtime::LinkId;

use super::grant_requests::GrantRequests;
use super::idle_logins::IdleGrants;
use super::reports::BatchWaiter;
use super::{Sessions, Timer};
use crate::Context;
use crate::event::BatchIndex;
use crate::views::Views;

/// Leaves a graceful stop a second to have the last reports confirmed if no member takes over.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);
const STOP_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct GroupSessions {
    pub links: HashSet<LinkId>,
    /// Only the sessions of this generation exist, so one increment ends them all.
    pub generation: u64,
    /// In the order of their batches.
    pub batch_waiters: VecDeque<(BatchIndex, BatchWaiter)>,
    pub confirmed_batch: Option<BatchIndex>,
    /// The batch of each complete entry that is not confirmed yet.
    pub unconfirmed_entries: BTreeMap<AgentId, BatchIndex>,
    /// The batch that each attach awaits, and the result of its round if that came first.
    pub unconfirmed_attaches: BTreeMap<AgentId, (BatchIndex, Option<(Epoch, Notice)>)>,
    pub rotation_requests: GrantRequests,
    pub idle_logins: IdleGrants,
    pub idle_resumes: IdleGrants,
    pub is_guest: bool,
    announced_view_number: u64,
}

impl GroupSessions {
    pub fn add_waiter(&mut self, batch: BatchIndex, waiter: BatchWaiter) {
        let index = self.batch_waiters.partition_point(|(awaited, _)| *awaited <= batch);
        self.batch_waiters.insert(index, (batch, waiter));
    }

    pub fn get_requests_mut(&mut self, purpose: LoginPurpose) -> &mut GrantRequests {
        match purpose {
            LoginPurpose::RoutineRotations => &mut self.rotation_requests,
            LoginPurpose::IdleAgents => &mut self.idle_logins.requests,
            LoginPurpose::IdleResumes => &mut self.idle_resumes.requests,
        }
    }
}

impl Sessions {
    pub(super) fn handle_view_change(&mut self, context: &mut Context, views: &Views, home: HubId) {
        let group = self.groups.entry(home).or_default();
        if let Some(view) = views.get_view(home)
            && std::mem::replace(&mut group.announced_view_number, view.number) != view.number
        {
            for &link in &group.links {
                context.io.send_early(link, EarlyFrame::new(SessionFrame::View(view)));
            }
        }
        self.wake_all_logins();
    }

    /// The next primary has the agents' versions in its log, and their epochs in its replica.
    pub(super) fn handle_primary_end(&mut self, context: &mut Context, home: HubId) {
        self.drop_group_sessions(context, home);
        let group = &mut self.groups[&home];
        (group.unconfirmed_entries, group.unconfirmed_attaches) = Default::default();
        (group.batch_waiters, group.confirmed_batch) = Default::default();
        for &link in group.links.iter().filter(|link| self.nodes[*link].is_leaving()) {
            context.io.send(link, SessionFrame::Left);
        }
    }

    pub(super) fn drop_group_sessions(&mut self, context: &mut Context, home: HubId) {
        let group = self.groups.entry(home).or_default();
        group.generation += 1;
        for &link in &group.links {
            let node = &mut self.nodes[&link];
            if !node.is_leaving() {
                (node.generation, node.attached_count) = (group.generation, 0);
                context.io.send_early(link, EarlyFrame::new(SessionFrame::DetachedAll));
            }
        }
        self.wake_all_logins();
    }

    pub(super) fn begin_stop(&mut self, context: &Context) {
        self.is_stopping = true;
        self.timers.set(Timer::Handover, context.io.now.monotonic + HANDOVER_TIMEOUT);
        self.timers.set(Timer::Stop, context.io.now.monotonic + STOP_TIMEOUT);
    }

    pub(crate) fn is_stopped(&self) -> bool {
        let is_confirmed = self.groups.values().all(|group| group.batch_waiters.is_empty());
        self.is_stopping
            && self.nodes.is_empty()
            && (is_confirmed || !self.timers.contains(&Timer::Stop))
    }

    pub(super) fn flush_groups(&mut self, context: &mut Context, views: &mut Views) {
        for index in 0..self.groups.len() {
            let (&home, group) = self.groups.get_index(index).expect("no group is removed");
            views.set_has_nodes(home, !group.links.is_empty());
            if self.is_stopping
                && !(views.is_handing_over(home) && self.timers.contains(&Timer::Handover))
            {
                self.stop_group(context, views, home);
            }
            self.release_batch_waiters(context, views, home);
        }
    }

    fn stop_group(&mut self, context: &mut Context, views: &mut Views, home: HubId) {
        let group = &mut self.groups[&home];
        group.links.iter().for_each(|&link| context.close_link(link));
        if let Some(batch) = views.flush_reports(context.io.now.monotonic, home)
            && group.batch_waiters.back().is_none_or(|(awaited, _)| *awaited < batch)
        {
            group.add_waiter(batch, BatchWaiter::Stop);
        }
    }
}
