//! What a change of a group's view means to its sessions.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zoweave_protocol::collections::HashSet;
use zoweave_protocol::wire::session::{LoginReply, Verdict};
use zoweave_protocol::wire::{EarlyFrame, SessionFrame};
use zoweave_protocol::{AgentId, Epoch, HubId, Instant, Notice};
use zoweave_runtime::LinkId;

use super::grant_requests::GrantRequests;
use super::reports::BatchWaiter;
use super::{Sessions, Timer};
use crate::Context;
use crate::views::{BatchIndex, Views};
use crate::witness::Witness;

/// Leaves a graceful stop a second for the detach rounds if no member takes over.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct GroupSessions {
    pub links: HashSet<LinkId>,
    /// In the order of their batches.
    pub batch_waiters: VecDeque<(BatchIndex, BatchWaiter)>,
    /// The batch of each complete entry that is not confirmed yet.
    pub unconfirmed_entries: BTreeMap<AgentId, BatchIndex>,
    /// The batch that each attach awaits, and the result of its round if that came first.
    pub unconfirmed_attaches: BTreeMap<AgentId, (BatchIndex, Option<(Epoch, Notice)>)>,
    pub rotation_requests: GrantRequests,
    pub idle_requests: GrantRequests,
    pub next_idle_grant_at: Instant,
    pub is_guest: bool,
    announced_view_number: u64,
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
        self.due_agents.extend(self.waiting_logins.keys());
    }

    /// The next primary has the agents' versions in its log, so no detach round is needed.
    pub(super) fn drop_group_sessions(&mut self, home: HubId) {
        let group = self.groups.entry(home).or_default();
        (group.unconfirmed_entries, group.unconfirmed_attaches) = Default::default();
        for (_, waiter) in std::mem::take(&mut group.batch_waiters) {
            if let BatchWaiter::Verdict { link, reply } = waiter {
                self.outgoing.replies.push(link, LoginReply { verdict: Verdict::Retry, ..*reply });
            }
        }
        for agent in self.list_group_agents(home) {
            self.notify_node(agent);
            self.remove_session(agent);
        }
        let logins = self.waiting_logins.values_mut().flatten();
        logins.filter(|pending| pending.home == home).for_each(|pending| {
            (pending.is_entry_appended, pending.liveness_probe_number) = (false, None)
        });
    }

    pub(super) fn begin_stop(&mut self, context: &Context) {
        self.is_stopping = true;
        self.timers.set(Timer::Handover, context.io.now.monotonic + HANDOVER_TIMEOUT);
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.is_stopping && self.nodes.is_empty() && self.sessions.is_empty()
    }

    pub(super) fn flush_groups(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        views: &mut Views,
    ) {
        for index in 0..self.groups.len() {
            let (&home, group) = self.groups.get_index(index).expect("no group is removed");
            views.set_has_nodes(home, !group.links.is_empty());
            if self.is_stopping
                && !(views.is_handing_over(home) && self.timers.contains(&Timer::Handover))
            {
                self.stop_group(context, witness, home);
            }
        }
    }

    /// Stores every final version at once, so that the agents do not depend on the session log.
    fn stop_group(&mut self, context: &mut Context, witness: &mut Witness, home: HubId) {
        self.groups[&home].links.iter().for_each(|&link| context.close_link(link));
        for agent in self.list_group_agents(home) {
            self.end_session(context, witness, agent);
        }
    }

    fn list_group_agents(&self, home: HubId) -> Vec<AgentId> {
        let sessions = self.sessions.iter().filter(|(_, session)| session.home == home);
        sessions.map(|(&agent, _)| agent).collect()
    }
}
