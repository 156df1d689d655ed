//! Has the home hub sign the notices of new keys while another member is the primary.
//!
//! A hub that is drained or slow can be a follower for days. The node then repeats such logins on its
//! standby link to that hub, whose notices reach the primary as they reach any cosigner.
//!
//! An overdue notice is enrolled after 5 s. While 128 enrollments are unanswered, an idle agent waits its
//! turn after an emergency rotation, and that call does not wait for the notice. `NeedEvents` repeats an
//! enrollment at once, and `NeedOwnerProof` queues one with the proof.

use std::time::Duration;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::session::{LoginReply, Verdict};
use zoweave_protocol::{AgentId, HubId, Instant};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::Cost;

use super::Identity;
use super::planner::PLANNING;
use super::sessions::{LOGIN_RETRY_DELAY, LoginDraft};
use crate::Context;
use crate::links::Links;

/// A rotation that can wait is signed only this soon after the home hub has completed a round.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(2);

/// Paces the enrollments for which nothing waits.
const RENEWAL_BATCH_SIZE: usize = 128;
/// The batches start at this size and grow by one, since all nodes of a restored hub begin while it catches up.
const FIRST_RENEWAL_BATCH_SIZE: usize = 8;
const RENEWAL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Enrollments {
    home_hubs: HashMap<HubId, HomeHub>,
    /// After a cold start, the home hub withholds an agent's notice until the agent has logged in there.
    queued_agents: HashSet<AgentId>,
    next_renewal_time: Instant,
    /// Since `queued_agents` was last empty.
    renewal_batch_count: usize,
    /// These lack a notice for which something waits, so their enrollments are not paced.
    urgent_agents: Vec<AgentId>,
    /// The first sequence number that the home hub lacks, for each enrollment to be repeated.
    missing_events: HashMap<AgentId, u32>,
}

#[derive(Default)]
struct HomeHub {
    /// The latest standby link.
    link: Option<LinkId>,
    signs_until: Instant,
    /// Their rotations wait for evidence that the hub signs notices.
    waiting_agents: HashSet<AgentId>,
    next_probe_time: Instant,
    /// The enrollments on `link` that have no reply.
    unanswered_count: usize,
}

impl Enrollments {
    /// Returns whether the agent's next key would get a notice. If not, it is scheduled when that changes.
    pub fn poll_home_hub(&mut self, links: &Links, home: HubId, id: AgentId, now: Instant) -> bool {
        if links.get_acting_primary(home).is_none() {
            return true;
        }
        let hub = self.home_hubs.entry(home).or_default();
        let is_signing = now < hub.signs_until && links.get_home_standby_link(home).is_some();
        if !is_signing {
            hub.waiting_agents.insert(id);
        }
        is_signing
    }

    pub fn remove_agents(&mut self, ids: &HashSet<AgentId>) {
        self.urgent_agents.retain(|id| !ids.contains(id));
        for id in ids {
            self.queued_agents.swap_remove(id);
            self.missing_events.swap_remove(id);
            self.home_hubs.values_mut().for_each(|hub| _ = hub.waiting_agents.swap_remove(id));
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let hubs = self.home_hubs.values().filter(|hub| !hub.waiting_agents.is_empty());
        let renewal_time = (!self.queued_agents.is_empty()).then_some(self.next_renewal_time);
        let urgent_time = (!self.urgent_agents.is_empty()).then_some(Instant(0));
        hubs.map(|hub| hub.next_probe_time).chain(renewal_time).chain(urgent_time).min()
    }

    fn is_home_hub_behind(&self, home: HubId) -> bool {
        self.home_hubs.get(&home).is_some_and(|hub| hub.unanswered_count >= RENEWAL_BATCH_SIZE)
    }
}

impl Identity {
    /// Records that something waits for the agent's attach, which may need its home hub's notice.
    pub(super) fn prioritize_enrollment(&mut self, id: AgentId) {
        if self.keys.get(id).is_some()
            && self.sessions.record_waiting_work(id)
            && self.lacks_notice(id)
            && self.enrollments.queued_agents.swap_remove(&id)
        {
            self.enrollments.urgent_agents.push(id);
        }
    }

    /// Returns the enrollments that accompany `logins` and `resumes`, and those that are due to probe a home hub or to renew a notice.
    pub(super) fn draft_enrollments(
        &mut self,
        context: &mut Context,
        links: &Links,
        logins: &[LoginDraft],
        resumes: &[(AgentId, LinkId)],
    ) -> Vec<LoginDraft> {
        let attaches = logins.iter().filter(|login| login.is_attach());
        let (mut agents, paced_agents): (Vec<_>, _) =
            (attaches.map(|login| login.id).chain(resumes.iter().map(|(id, _)| *id)))
                .partition(|&id| self.lacks_notice(id) && !self.can_delay_notice(context, id));
        let now = context.io.now.monotonic;
        self.queue_renewals(links, paced_agents, now);
        for (&home, hub) in &mut self.enrollments.home_hubs {
            if hub.waiting_agents.is_empty() || now < hub.next_probe_time {
                continue;
            }
            hub.next_probe_time = now + LOGIN_RETRY_DELAY;
            // The logins at a home hub that has returned continue the rotations.
            hub.waiting_agents.retain(|&id| {
                links.get_acting_primary(home).is_some()
                    && self.keys.get(id).is_some_and(|controller| controller.needs_home_hub())
            });
            agents.extend(hub.waiting_agents.first());
        }
        while let Some(id) = (self.enrollments.urgent_agents)
            .pop_if(|_| context.io.budget.try_charge(PLANNING, Cost::of_signatures(1)))
        {
            agents.push(id);
        }
        agents.extend(self.pop_due_renewals(now));
        let missing_events = std::mem::take(&mut self.enrollments.missing_events);
        agents.extend(missing_events.keys());
        let draft_enrollment = |id| {
            let controller = self.keys.get(id)?;
            let link = links.get_home_standby_link(controller.witness_group())?;
            let hub = self.enrollments.home_hubs.entry(controller.witness_group()).or_default();
            hub.unanswered_count += 1;
            Some(LoginDraft::for_enrollment(link, controller, missing_events.get(&id).copied()))
        };
        agents.into_iter().filter_map(draft_enrollment).collect()
    }

    /// Whether the home hub follows an acting primary, and should soon sign the agent's notice.
    pub(crate) fn expects_enrollment(&self, links: &Links, id: AgentId) -> bool {
        let home = self.keys[id].witness_group();
        links.get_home_standby_link(home).is_some() && !self.enrollments.is_home_hub_behind(home)
    }

    fn lacks_notice(&self, id: AgentId) -> bool {
        !self.keys[id].is_tip_acknowledged() || self.sessions[id].is_awaiting_notice()
    }

    /// Whether the home hub is behind, and nothing waits for the notice. The call of an emergency
    /// rotation then ends once the group stores the event.
    fn can_delay_notice(&self, context: &Context, id: AgentId) -> bool {
        let (controller, session) = (&self.keys[id], &self.sessions[id]);
        self.enrollments.is_home_hub_behind(controller.witness_group())
            && !session.has_waiting_work
            && (session.is_awaiting_notice()
                || controller.has_unacknowledged_emergency(&context.io.store))
    }

    /// Queues `attaching_agents`, the agents with overdue notices, and all agents of a home hub with a
    /// new standby link, since that hub may have restarted.
    fn queue_renewals(&mut self, links: &Links, attaching_agents: Vec<AgentId>, now: Instant) {
        let was_empty = self.enrollments.queued_agents.is_empty();
        for (home, link) in links.list_home_standby_links() {
            let hub = self.enrollments.home_hubs.entry(home).or_default();
            if hub.link.replace(link) == Some(link) {
                continue;
            }
            hub.unanswered_count = 0;
            let members = self.keys.iter_all().filter(|keys| keys.witness_group() == home);
            let (unnoticed, noticed): (Vec<_>, Vec<_>) =
                members.map(|keys| keys.id()).partition(|&id| self.lacks_notice(id));
            let (urgent, idle): (Vec<_>, Vec<_>) =
                unnoticed.into_iter().partition(|&id| self.sessions[id].has_waiting_work);
            self.enrollments.urgent_agents.extend(urgent);
            // The queue is served from its end.
            self.enrollments.queued_agents.extend(noticed.into_iter().chain(idle));
        }
        let Enrollments { queued_agents, next_renewal_time, .. } = &mut self.enrollments;
        let has_link = |&id: &AgentId| {
            self.keys.get(id).is_some_and(|controller| {
                links.get_home_standby_link(controller.witness_group()).is_some()
            })
        };
        let overdue_agents = self.sessions.take_overdue_agents();
        queued_agents.extend(attaching_agents.into_iter().chain(overdue_agents).filter(has_link));
        // A hub that has only restarted takes its group back meanwhile.
        if was_empty {
            *next_renewal_time = now + LOGIN_RETRY_DELAY;
            self.enrollments.renewal_batch_count = 0;
        }
    }

    fn pop_due_renewals(&mut self, now: Instant) -> Vec<AgentId> {
        let Enrollments { queued_agents, next_renewal_time, renewal_batch_count, .. } =
            &mut self.enrollments;
        if queued_agents.is_empty() || now < *next_renewal_time {
            return Vec::new();
        }
        let batch_size = RENEWAL_BATCH_SIZE.min(FIRST_RENEWAL_BATCH_SIZE + *renewal_batch_count);
        *renewal_batch_count += 1;
        let first_index = queued_agents.len().saturating_sub(batch_size);
        // An acting primary holds the login of an agent that its group has lost.
        let is_active = |&id: &AgentId| {
            self.keys.get(id).is_some()
                && (self.sessions[id].is_cleared() || self.sessions[id].is_logging_in())
        };
        // A reply shortens this delay.
        *next_renewal_time = now + LOGIN_RETRY_DELAY;
        let agents = Vec::from_iter(queued_agents.drain(first_index..).filter(is_active));
        if agents.is_empty() {
            *next_renewal_time = now + RENEWAL_INTERVAL;
        }
        agents
    }

    /// Any other verdict than `Available`, `NeedEvents` and `NeedOwnerProof` is left to the login at the primary.
    pub(crate) fn handle_enrollment_replies(
        &mut self,
        context: &Context,
        home: HubId,
        replies: &[LoginReply],
    ) {
        for reply in replies.iter().filter(|reply| reply.verdict == Verdict::NeedOwnerProof) {
            if self.keys.get(reply.agent).is_some_and(|keys| keys.witness_group() == home)
                && self.enable_owner_proof(&context.io.store, reply.agent)
            {
                self.enrollments.queued_agents.insert(reply.agent);
            }
        }
        let Enrollments { next_renewal_time, missing_events, .. } = &mut self.enrollments;
        *next_renewal_time = (*next_renewal_time).min(context.io.now.monotonic + RENEWAL_INTERVAL);
        for reply in replies {
            if let Verdict::NeedEvents { first_sequence_number } = reply.verdict
                && self.keys.get(reply.agent).is_some_and(|controller| {
                    controller.witness_group() == home
                        && first_sequence_number <= controller.tip().sequence_number
                })
            {
                missing_events.insert(reply.agent, first_sequence_number);
            }
        }
        let hub = self.enrollments.home_hubs.entry(home).or_default();
        hub.unanswered_count = hub.unanswered_count.saturating_sub(replies.len());
        if replies.iter().any(|reply| reply.verdict == Verdict::Available) {
            (hub.signs_until, hub.next_probe_time) =
                (context.io.now.monotonic + EVIDENCE_LIFETIME, Instant(0));
            hub.waiting_agents.drain(..).for_each(|id| self.sessions.schedule(id));
        }
    }
}
