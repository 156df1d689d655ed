//! Answers a node's first query for another hub's popular agent without asking that hub.
//!
//! An entry lasts only as long as the link on which its home hub would withdraw it, so it is normally
//! as recent as an answer in transit. If that link has just become silent or the hub is dishonest, the
//! broadcast protects the node as it protects a pin. Nothing is verified here: a hub supplies only the entries
//! for queries that it would answer itself.

use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::notice::check_notice_age;
use zoweave_protocol::wire::lookup::{
    Answer, AnswerStatus, POPULAR_LIFETIME, PopularAgent, Query, QueryMode, compute_popular_share,
};
use zoweave_protocol::{AgentId, Credentials, HubId, Instant, codec};

use crate::Context;
use crate::broadcast::Broadcast;

/// An idle link would otherwise miss withdrawals until its next keepalive, up to a minute after a
/// partition. journal/round-trips-review.md has the cost of other values.
const MAX_SILENCE: Duration = Duration::from_secs(5);

/// By home hub and agent, each entry with its expiry.
#[derive(Default)]
pub(super) struct AnswerCache(HashMap<HubId, HashMap<AgentId, (Credentials, Instant)>>);

impl AnswerCache {
    pub fn insert_agents(&mut self, context: &Context, home: HubId, agents: Vec<PopularAgent>) {
        let (now, entries) = (context.io.now.monotonic, self.0.entry(home).or_default());
        entries.retain(|_, (_, expires_at)| now < *expires_at);
        for PopularAgent { credentials, lifetime_ms } in agents {
            if entries.len() < compute_popular_share(context.federation)
                && codec::compute_encoded_size(&credentials) <= Credentials::MAX_BYTES
            {
                let lifetime = Duration::from_millis(lifetime_ms.into()).min(POPULAR_LIFETIME);
                entries.insert(credentials.notice.agent, (credentials, now + lifetime));
            }
        }
    }

    pub fn remove_agents(&mut self, home: HubId, agents: &[AgentId]) {
        if let Some(entries) = self.0.get_mut(&home) {
            agents.iter().for_each(|agent| _ = entries.swap_remove(agent));
        }
    }

    pub fn remove_hub(&mut self, home: HubId) {
        self.0.swap_remove(&home);
    }

    /// A node that has a pin, or that cannot use this answer, names a `known_tip`. So each of its
    /// retries and renewals reaches the home hub, as do all queries that are not for a message.
    pub fn find_answer(
        &self,
        context: &Context,
        broadcast: &Broadcast,
        query: Query,
    ) -> Option<Answer> {
        let Query { tag, agent, home, known_tip, mode } = query;
        let (Credentials { notice, events }, expires_at) = self.0.get(&home)?.get(&agent)?;
        let (now, settings) = (context.io.now, &context.config.settings);
        let is_usable = (mode, known_tip) == (QueryMode::AwaitNotice, None)
            && now.monotonic < *expires_at
            && check_notice_age(notice.issued_at(), settings, now.wall).is_ok()
            && context.get_primary(home) == home
            && context.links.is_responsive(home)
            && now.monotonic < context.links.get_receive_time(home) + MAX_SILENCE
            && !broadcast.may_be_outdated(agent, notice.tip);
        is_usable.then(|| Answer {
            tag,
            events: events.clone(),
            status: AnswerStatus::Noticed(notice.clone()),
        })
    }
}
