//! Agents, key histories and evidence, as the admin API reports them. Each call reads one page, so
//! that its cost does not depend on the number of agents.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zoweave_protocol::{
    AgentId, Digest, EncryptionKey, Evidence, InvitationId, KeyEvent, KeyState, PublicKey,
    RotationReason, Tip,
};

use crate::Context;
use crate::relay::{Relay, Usage};
use crate::sessions::Sessions;
use crate::witness::{AgentStatus, Witness};

const AGENTS_PER_PAGE: usize = 50;
const COUNTED_AGENTS_PER_PAGE: usize = 1024;
const EVENTS_PER_PAGE: u32 = 25;
/// Low, because each piece of evidence contains a whole log.
const FORKS_PER_PAGE: usize = 5;

/// Items in ascending order of agent.
#[derive(Debug, Serialize)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// The `after` of the next page, if there is one.
    pub next: Option<AgentId>,
}

#[derive(Debug, Serialize)]
pub struct AgentSummary {
    pub id: AgentId,
    pub status: &'static str,
    pub home_hub: String,
    /// The hub that serves the agents of `home_hub` now.
    pub primary_hub: String,
    /// Absent if another hub has the agent's session and mailbox.
    pub is_attached: Option<bool>,
    pub tip: Tip,
    pub mailbox: Usage,
}

#[derive(Debug, Serialize)]
pub struct AgentHistory {
    #[serde(flatten)]
    pub summary: AgentSummary,
    /// Newest first.
    pub events: Vec<EventSummary>,
    pub fork: Option<Fork>,
}

#[derive(Debug, Serialize)]
pub struct EventSummary {
    #[serde(flatten)]
    pub tip: Tip,
    pub signing_key: PublicKey,
    pub encryption_key: EncryptionKey,
    /// Absent in a retirement.
    pub next_key_digest: Option<Digest>,
    pub home_hub: String,
    /// Present in a move.
    pub previous_hub: Option<String>,
    /// Present if the event has a valid statement.
    pub reason: Option<RotationReason>,
    pub has_receipt: bool,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct InvitationUsage {
    pub link_count: u64,
    /// The hub's agents that last attached with the invitation.
    pub agent_count: u64,
    /// The API reports it as `revoked_at`.
    #[serde(skip)]
    pub is_revoked: bool,
}

/// Two valid events that extend the same tip.
#[derive(Debug, Serialize)]
pub struct Fork {
    pub agent: AgentId,
    pub common_tip: Option<Tip>,
    pub branches: [EventSummary; 2],
}

pub(crate) struct Inspector<'a> {
    pub context: &'a Context<'a>,
    pub witness: &'a Witness,
    pub sessions: &'a Sessions,
    pub relay: &'a Relay,
}

impl Inspector<'_> {
    /// Lists the agents of the hub's own group.
    pub fn list_agents(&self, after: Option<AgentId>) -> Page<AgentSummary> {
        let entries = self.witness.list_hosted_agents(
            self.context,
            self.context.hub_id,
            after,
            AGENTS_PER_PAGE + 1,
        );
        let agents = entries.iter().map(|entry| self.summarize_agent(&entry.key_state));
        Page::new(agents, AGENTS_PER_PAGE, |agent| agent.id)
    }

    /// Returns an agent of any of the hub's groups, with its latest events below `before`.
    pub fn read_history(&self, agent: AgentId, before: Option<u32>) -> Option<AgentHistory> {
        let key_state = self.witness.get_agent(self.context, agent)?.key_state;
        let end = before.unwrap_or(u32::MAX).min(key_state.tip.sequence_number + 1);
        let start = end.saturating_sub(EVENTS_PER_PAGE);
        let log = self.witness.read_log(self.context, agent, start, (end - start) as usize);
        let events = log.iter().rev();
        let evidence = self.witness.get_evidence(self.context, agent);
        Some(AgentHistory {
            summary: self.summarize_agent(&key_state),
            events: events.map(|event| self.summarize_event(event)).collect(),
            fork: evidence.map(|evidence| self.summarize_evidence(&evidence)),
        })
    }

    /// Counts one page of agents. The first page also has the open links and the revocations.
    pub fn count_invitation_usage(
        &self,
        after: Option<AgentId>,
    ) -> Page<(InvitationId, InvitationUsage)> {
        let Self { context, witness, .. } = self;
        let mut usage = BTreeMap::<_, InvitationUsage>::new();
        for id in context.list_own_revocations().filter(|_| after.is_none()) {
            usage.entry(id).or_default().is_revoked = true;
        }
        for (link, _) in context.links.list_links().into_iter().filter(|_| after.is_none()) {
            if let Some(invitation) = context.links.get_invitation_from(context.hub_id, link) {
                usage.entry(invitation).or_default().link_count += 1;
            }
        }
        let entries =
            witness.list_hosted_agents(context, context.hub_id, after, COUNTED_AGENTS_PER_PAGE);
        let residents = entries.iter().filter(|entry| entry.is_resident_at(context.hub_id));
        for attachment in residents.filter_map(|entry| entry.record.attachment) {
            usage.entry(attachment.invitation).or_default().agent_count += 1;
        }
        Page {
            items: Vec::from_iter(usage),
            next: entries.last().map(|entry| entry.key_state.agent),
        }
    }

    pub fn list_forks(&self, after: Option<AgentId>) -> Page<Fork> {
        let evidence = self.witness.list_evidence(self.context, after, FORKS_PER_PAGE + 1);
        let forks = evidence.iter().map(|evidence| self.summarize_evidence(evidence));
        Page::new(forks, FORKS_PER_PAGE, |fork| fork.agent)
    }

    fn summarize_agent(&self, key_state: &KeyState) -> AgentSummary {
        let id = key_state.agent;
        let is_attached = self.sessions.get_attached_link(id).is_some();
        let primary = self.context.get_primary(key_state.home_hub);
        let group =
            if primary == self.context.hub_id { key_state.home_hub } else { self.context.hub_id };
        AgentSummary {
            id,
            status: match self.witness.get_agent_status(self.context, group, id) {
                AgentStatus::Unknown => "unknown",
                AgentStatus::Withheld => "withheld",
                AgentStatus::Unverifiable => "unverifiable",
                AgentStatus::Duplicitous => "duplicitous",
                AgentStatus::Retired => "retired",
                AgentStatus::HomedElsewhere(_) => "homed_elsewhere",
                AgentStatus::Active => "active",
            },
            home_hub: self.context.federation.format_hub_name(key_state.home_hub),
            primary_hub: self.context.federation.format_hub_name(primary),
            is_attached: (is_attached || primary == self.context.hub_id).then_some(is_attached),
            tip: key_state.tip,
            mailbox: self.relay.read_mailbox_usage(&self.context.io.store, id),
        }
    }

    fn summarize_event(&self, event: &KeyEvent) -> EventSummary {
        let federation = &self.context.federation;
        EventSummary {
            tip: event.tip(),
            signing_key: event.signing_key(),
            encryption_key: event.encryption_key(),
            next_key_digest: KeyState::from_verified_event(event).next_key_digest,
            home_hub: federation.format_hub_name(event.home_hub()),
            previous_hub: event.previous_hub().map(|hub| federation.format_hub_name(hub)),
            reason: event.verify_statement().map(|statement| statement.reason),
            has_receipt: event.has_receipt(),
        }
    }

    fn summarize_evidence(&self, evidence: &Evidence) -> Fork {
        Fork {
            agent: evidence.agent(),
            common_tip: evidence.branches()[0].prior_tip(),
            branches: evidence.branches().each_ref().map(|event| self.summarize_event(event)),
        }
    }
}

impl<T> Page<T> {
    fn new(
        mut candidates: impl Iterator<Item = T>,
        limit: usize,
        get_agent: fn(&T) -> AgentId,
    ) -> Self {
        let items: Vec<T> = candidates.by_ref().take(limit).collect();
        Self { next: candidates.next().and(items.last().map(get_agent)), items }
    }
}
