//! Orders the logins after a restart of the home hub.
//!
//! An agent with waiting work logs in at once. The others follow in batches, each when the hub
//! grants a turn. journal/restore-path.md has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::{AgentId, HubId};
use zoweave_runtime::LinkId;

use super::agent::{Agent, Session};
use super::{Identity, Timer};
use crate::Context;
use crate::links::SlotId;

/// The cost of a batch, in logins.
const BATCH_COST: usize = 64;
/// A handshake takes as much CPU as this many logins.
const HANDSHAKE_COST: usize = 3;
/// When a hub stops, all its links close within this time.
const LINK_LOSS_DELAY: Duration = Duration::from_millis(200);

/// The agents that were attached when their link to one hub closed.
#[derive(Default)]
pub(super) struct Reattachment {
    agents: VecDeque<AgentId>,
    /// The link of the unanswered request for a turn.
    turn_link: Option<LinkId>,
}

impl Identity {
    /// Lets an agent with waiting work dial and log in before idle agents.
    pub fn prioritize_attach(&mut self, id: AgentId) {
        let Some(&Agent {
            slot: Some(slot), session: Session::Detached | Session::Deferred, ..
        }) = self.agents.get(&id)
        else {
            return;
        };
        self.release_agent(id);
        match self.links.get_joined_link(slot) {
            Some(_) if self.due_agents.is_empty() => {}
            Some(_) => self.due_agents.push_front(id),
            None => self.links.prioritize_agent(id, slot),
        }
    }

    /// Detaches the agents of a slot whose link has closed, and defers those that were attached.
    pub(super) fn detach_slot(&mut self, context: &mut Context, slot: SlotId) {
        let (hub, mut needs_link) = (self.links.get_slot_hub(slot), false);
        for id in self.links.list_agents(slot).collect::<Vec<_>>() {
            let agent = &mut self.agents[&id];
            if matches!(agent.session, Session::Deferred) {
                continue;
            }
            let is_idle = agent.is_attached() && !agent.has_urgent_rotation();
            agent.is_reattaching = false;
            self.detach_agent(context, id);
            if is_idle {
                self.agents[&id].session = Session::Deferred;
                self.reattachments.entry(hub).or_default().agents.push_back(id);
            }
            needs_link |= !is_idle;
        }
        if !needs_link {
            self.links.suspend_slot(slot);
        }
        // No other link will join, and so start the reattachment, if this one closed alone.
        if self.links.get_first_link(hub).is_some() {
            self.timers
                .set_if_earlier(Timer::Reattach(hub), context.io.now.monotonic + LINK_LOSS_DELAY);
        }
    }

    /// A hub that has not restarted still has the epochs, and resumes them only for a short time.
    pub(super) fn start_reattachment(
        &mut self,
        context: &mut Context,
        hub: HubId,
        is_hub_restarted: bool,
    ) {
        let turn_link = self.reattachments.get(&hub).and_then(|waiting| waiting.turn_link);
        if is_hub_restarted || turn_link.is_some() {
            self.request_login_turn(context, hub);
        } else if !self.timers.contains(&Timer::Reattach(hub))
            && let Some(reattachment) = self.reattachments.swap_remove(&hub)
        {
            reattachment.agents.into_iter().for_each(|id| self.release_agent(id));
        }
    }

    pub(super) fn request_login_turn(&mut self, context: &mut Context, hub: HubId) {
        if let Some(link) = self.links.get_first_link(hub)
            && let Some(Reattachment { agents, turn_link }) = self.reattachments.get_mut(&hub)
            && turn_link.replace(link) != Some(link)
        {
            let batch_count = agents.len().div_ceil(compute_batch_length(context)) as u32;
            context.io.send_early(link, SessionFrame::RequestLoginTurn { batch_count });
        }
    }

    pub(super) fn handle_login_turn(&mut self, context: &mut Context, link: LinkId) {
        let Some(hub) = self.links.get_hub(link) else { return };
        let Some(Reattachment { mut agents, .. }) = self.reattachments.swap_remove(&hub) else {
            return;
        };
        let mut remaining_count = compute_batch_length(context);
        while remaining_count > 0
            && let Some(id) = agents.pop_front()
        {
            remaining_count -= usize::from(matches!(self.agents[&id].session, Session::Deferred));
            self.release_agent(id);
        }
        if !agents.is_empty() {
            self.reattachments.insert(hub, Reattachment { agents, turn_link: None });
            self.request_login_turn(context, hub);
        }
    }

    /// Lets a deferred agent dial and log in.
    pub(super) fn release_agent(&mut self, id: AgentId) {
        if let Agent { session: session @ Session::Deferred, slot, .. } = &mut self.agents[&id] {
            *session = Session::Detached;
            slot.inspect(|slot| self.links.resume_slot(*slot));
            self.due_agents.push_back(id);
        }
    }
}

fn compute_batch_length(context: &Context) -> usize {
    let agents_per_link = context.config.agents_per_link.get().min(BATCH_COST);
    BATCH_COST * agents_per_link / (agents_per_link + HANDSHAKE_COST)
}
