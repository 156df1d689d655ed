//! Has the home hub sign the notices of new keys while another member is the primary.
//!
//! A hub that is drained or slow can be a follower for days. The node then repeats such logins on its
//! standby link to that hub, whose notices reach the primary as they reach any cosigner.

use std::time::Duration;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::session::{LoginReply, Verdict};
use zoweave_protocol::{AgentId, HubId, Instant};

use super::Identity;
use super::sessions::{LOGIN_RETRY_DELAY, LoginDraft};
use crate::Context;
use crate::links::Links;

/// A rotation that can wait is signed only this soon after the home hub has completed a round.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(2);

/// By home hub.
#[derive(Default)]
pub(super) struct Enrollments(HashMap<HubId, HomeHub>);

#[derive(Default)]
struct HomeHub {
    signs_until: Instant,
    /// Their rotations wait for evidence that the hub signs notices.
    waiting_agents: HashSet<AgentId>,
    next_probe_time: Instant,
}

impl Enrollments {
    /// Returns whether the agent's next key would get a notice. If not, it is scheduled when that changes.
    pub fn poll_home_hub(&mut self, links: &Links, home: HubId, id: AgentId, now: Instant) -> bool {
        if links.get_acting_primary(home).is_none() {
            return true;
        }
        let hub = self.0.entry(home).or_default();
        let is_signing = now < hub.signs_until && links.get_home_standby_link(home).is_some();
        if !is_signing {
            hub.waiting_agents.insert(id);
        }
        is_signing
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let hubs = self.0.values().filter(|hub| !hub.waiting_agents.is_empty());
        hubs.map(|hub| hub.next_probe_time).min()
    }
}

impl Identity {
    /// Returns the enrollments that accompany `logins`, and those that are due to probe a home hub.
    pub(super) fn draft_enrollments(
        &mut self,
        context: &Context,
        links: &Links,
        logins: &[LoginDraft],
    ) -> Vec<LoginDraft> {
        let lacks_notice = |&id: &AgentId| {
            !self.keys[id].is_tip_acknowledged() || self.sessions[id].is_awaiting_notice()
        };
        let attaches = logins.iter().filter(|login| login.is_attach());
        let mut agents = Vec::from_iter(attaches.map(|login| login.id).filter(lacks_notice));
        let now = context.io.now.monotonic;
        for (&home, hub) in &mut self.enrollments.0 {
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
        let draft_enrollment = |id| {
            let link = links.get_home_standby_link(self.keys[id].witness_group())?;
            Some(LoginDraft::for_enrollment(link, &self.keys[id]))
        };
        agents.into_iter().filter_map(draft_enrollment).collect()
    }

    /// Any other verdict than `Available` is left to the login at the primary.
    pub(crate) fn handle_enrollment_replies(
        &mut self,
        context: &Context,
        home: HubId,
        replies: &[LoginReply],
    ) {
        if replies.iter().any(|reply| reply.verdict == Verdict::Available) {
            let hub = self.enrollments.0.entry(home).or_default();
            (hub.signs_until, hub.next_probe_time) =
                (context.io.now.monotonic + EVIDENCE_LIFETIME, Instant(0));
            hub.waiting_agents.drain(..).for_each(|id| self.sessions.schedule(id));
        }
    }
}
