//! What the other components read from the witness.

use std::ops::Bound;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::key_log::{Evidence, KeyEvent};
use zoweave_protocol::wire::federation::RoundReport;
use zoweave_protocol::{AgentId, HubId, InvitationId, Notice, Tip};

use super::member::Member;
use super::proposer::{Proposer, Role};
use super::replica::Replica;
use super::{AgentEntry, Witness, evidence};
use crate::Context;

/// The state of a hub in its own group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WitnessStatus {
    /// The hub has not caught up.
    Recovering,
    /// Still recovering after `recovery_timeout`.
    Unverifiable,
    Current,
}

/// What this hub, as a home hub or an acting primary, can say about an agent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AgentStatus {
    /// The hub is current, none of its groups holds the agent, and no restore can have erased it.
    Unknown,
    /// The hub is recovering, or the agent has not logged in since a cold start.
    Withheld,
    /// Still withheld after `recovery_timeout`.
    Unverifiable,
    Duplicitous,
    Retired,
    /// The agent's log names this other home hub.
    HomedElsewhere(HubId),
    /// A round will yield a notice.
    Active,
}

/// One group of this hub, for operators.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    pub home: HubId,
    pub is_current: bool,
    /// Whether `t` cosigners have caught up since the group's last change.
    pub is_settled: bool,
    /// The agents that have their home in the group, and are neither retired nor duplicitous.
    pub agent_count: u64,
    /// The members whose state this process has merged.
    pub merged_members: Vec<HubId>,
    /// Until this hub has caught up, the hubs from which it has completed no pull.
    pub awaited_members: Vec<HubId>,
    /// Buckets that differ from a peer's and are still to be merged.
    pub pending_bucket_count: usize,
    /// Events that this process lacked and got through catch-up or reconciliation.
    pub recovered_event_count: u64,
}

impl Witness {
    pub fn status(&self) -> WitnessStatus {
        self.own_proposer().status()
    }

    /// [`Self::is_current_for_group`] for the hub's own group.
    pub fn is_current_for_all(&self) -> bool {
        self.own_proposer().is_current_for_all()
    }

    /// Whether the hub may start rounds for all agents of `home`.
    pub fn is_current_for_group(&self, home: HubId) -> bool {
        self.get_proposer(home).is_some_and(Proposer::is_current_for_all)
    }

    /// Whether this hub belongs to the group of `home` and has caught up there since its start.
    pub fn is_current_in(&self, home: HubId) -> bool {
        self.get_member(home).is_some_and(Member::is_current)
    }

    /// As [`Self::is_current_in`], and also since the last change of the cosigners or of its role.
    pub fn has_caught_up(&self, home: HubId) -> bool {
        self.get_member(home).is_some_and(Member::has_caught_up)
    }

    /// Whether a notice for `agent` may follow soon: the home hub has reached its cosigners and needs
    /// one read and one round, or an acting primary has yet to read the stored notices.
    pub fn is_catching_up_on(&self, home: HubId, agent: AgentId) -> bool {
        self.get_proposer(home).is_some_and(|proposer| match &proposer.role {
            Role::Home(_) => proposer.is_established() && !proposer.is_current_for(agent),
            Role::Acting(acting) => !acting.notice_recovery.is_finished(),
        })
    }

    /// Whether `recovery_timeout` has passed since this hub began to withhold notices of `home`.
    pub fn is_overdue(&self, context: &Context, home: HubId) -> bool {
        self.get_proposer(home).is_some_and(|proposer| proposer.is_overdue(context))
    }

    /// Counts the entries that wait for a round or are in one, in all groups.
    pub fn count_proposals(&self) -> usize {
        self.list_proposers().map(Proposer::count_proposals).sum()
    }

    /// The duration of this process's fastest round.
    pub fn min_round_duration(&self) -> Duration {
        self.own_proposer().progress.min_duration()
    }

    pub fn get_round_queueing_delay(&self, home: HubId) -> Duration {
        self.get_proposer(home)
            .map_or(Duration::ZERO, |proposer| proposer.progress.queueing_delay())
    }

    /// Whether entries wait, and no round has completed for a second longer than the fastest took.
    pub fn is_stalled(&self) -> bool {
        self.list_proposers().any(|proposer| proposer.progress.is_stalled())
    }

    pub fn report_rounds(&self, context: &Context) -> RoundReport {
        self.own_proposer().progress.report_rounds(context, &self.members[0].replica.group)
    }

    /// Lists the hub's own group, and then the others by home hub.
    pub fn list_groups(&self, context: &Context) -> Vec<GroupStatus> {
        let mut groups: Vec<_> =
            self.members.iter().map(|member| member.get_status(context)).collect();
        groups[1..].sort_by_key(|group| group.home);
        groups
    }

    pub fn count_cosigned_groups(&self) -> usize {
        self.members.len() - 1
    }

    /// Returns the home hub of a group that holds `agent`, and the invitation in that group's record.
    /// The group of `home` comes first, since a former one may be dishonest.
    pub fn find_invitation(
        &self,
        context: &Context,
        agent: AgentId,
        home: HubId,
    ) -> Option<(HubId, Option<InvitationId>)> {
        let named_member = self.get_member(home);
        named_member.into_iter().chain(self.members.iter()).find_map(|member| {
            let attachment = member.replica.borrow_entry(&context.io.store, agent)?.attachment();
            Some((member.replica.group.home, attachment.map(|attachment| attachment.invitation)))
        })
    }

    /// Whether the key logs of `invitation` have used their share in the group of `home`.
    pub fn is_over_share(&self, context: &Context, home: HubId, invitation: InvitationId) -> bool {
        self.get_member(home)
            .is_some_and(|member| member.replica.is_over_share(context, Some(invitation)))
    }

    /// Returns the agent's entry in the hub's own group, or else in a group that it cosigns for.
    pub fn get_agent(&self, context: &Context, agent: AgentId) -> Option<AgentEntry> {
        self.find_agent(context, agent).map(|(_, entry)| entry)
    }

    /// Whether this hub attaches the agents of `home`, or is about to.
    pub fn is_primary(&self, home: HubId) -> bool {
        self.get_member(home)
            .is_some_and(|member| member.replica.primary() == self.members[0].home())
    }

    /// Returns the agent's entry in the group of `home`.
    pub fn get_hosted_agent(
        &self,
        context: &Context,
        home: HubId,
        agent: AgentId,
    ) -> Option<AgentEntry> {
        let member = self.get_member(home)?;
        let entry = member.replica.get_entry(&context.io.store, agent)?;
        Some(match &member.proposer {
            Some(Proposer { role: Role::Acting(acting), .. }) => acting.complete_entry(entry),
            _ => entry,
        })
    }

    /// Lists the entries of the group of `home` in ascending order, for the agents above `after`.
    pub fn list_hosted_agents(
        &self,
        context: &Context,
        home: HubId,
        after: Option<AgentId>,
        limit: usize,
    ) -> Vec<AgentEntry> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.get_member(home)
            .into_iter()
            .flat_map(|member| {
                member.replica.list_entries(&context.io.store, start, AgentId::MAX, limit)
            })
            .collect()
    }

    /// Only the home hub calls an agent unknown, since only it takes part in every creation.
    pub fn get_agent_status(&self, context: &Context, home: HubId, agent: AgentId) -> AgentStatus {
        let withheld = match self.is_overdue(context, home) {
            true => AgentStatus::Unverifiable,
            false => AgentStatus::Withheld,
        };
        let is_home = home == context.hub_id;
        let is_current = is_home && self.status() == WitnessStatus::Current;
        let Some((replica, entry)) = self.find_agent(context, agent) else {
            return match evidence::has_evidence(&context.io.store, agent) {
                true => AgentStatus::Duplicitous,
                false
                    if is_home
                        && self.own_proposer().may_lack_agents(
                            &self.members[0].replica,
                            context.io.now.monotonic,
                        ) =>
                {
                    withheld
                }
                false if is_current && self.is_current_for_group(home) => AgentStatus::Unknown,
                false if is_current => AgentStatus::Withheld,
                false => withheld,
            };
        };
        let may_have_notice = || match is_home {
            true => {
                (is_current || self.own_proposer().is_current_for(agent))
                    && replica.group.home == home
                    && replica.is_valid_login_marker(entry.login_marker)
            }
            false => self.get_notice(context, home, agent).is_some(),
        };
        if entry.is_duplicitous {
            AgentStatus::Duplicitous
        } else if entry.key_state.is_retired() {
            AgentStatus::Retired
        } else if entry.key_state.home_hub != home {
            AgentStatus::HomedElsewhere(entry.key_state.home_hub)
        } else if may_have_notice() {
            AgentStatus::Active
        } else {
            withheld
        }
    }

    /// Whether only a proof of the rotation secret ends the withholding of the agent of `entry`.
    pub fn needs_owner_proof(&self, home: HubId, entry: &AgentEntry) -> bool {
        self.get_member(home)
            .is_some_and(|member| member.replica.needs_owner_proof(entry.login_marker))
    }

    /// Whether lookups for the agent of `entry` can get a notice without another login.
    pub fn can_serve_notice(&self, context: &Context, home: HubId, entry: &AgentEntry) -> bool {
        self.get_member(home).is_some_and(|Member { proposer, replica, .. }| {
            proposer
                .as_ref()
                .is_some_and(|proposer| proposer.can_serve_notice(context, replica, entry))
        })
    }

    /// Returns the highest `settled_version` that `home` is known to have signed.
    pub fn get_home_settled_version(&self, home: HubId) -> u32 {
        let counters =
            self.get_member(home).into_iter().flat_map(|member| member.replica.signed_counters());
        counters.map(|signed| signed.counters.settled_version).max().unwrap_or(0)
    }

    /// Whether this hub has yet to complete a round for `agent`.
    pub fn has_proposal(&self, agent: AgentId) -> bool {
        self.list_proposers().any(|proposer| proposer.has_proposal(agent))
    }

    /// Returns a notice for the agent's stored tip that recipients accept now, if the hub has one.
    pub fn get_notice(&self, context: &Context, home: HubId, agent: AgentId) -> Option<Notice> {
        let member = self.get_member(home)?;
        member.proposer.as_ref()?.get_notice(context, &member.replica, agent)
    }

    /// Whether the agent has a notice that has missed no renewal. It reads no row.
    pub fn has_recent_notice(&self, context: &Context, home: HubId, agent: AgentId) -> bool {
        self.get_proposer(home).is_some_and(|proposer| proposer.has_recent_notice(context, agent))
    }

    /// Returns at most `limit` events from sequence number `from` on. At the home hub,
    /// witnessed events carry its KERI receipt.
    pub fn read_log(
        &self,
        context: &Context,
        agent: AgentId,
        from: u32,
        limit: usize,
    ) -> Vec<KeyEvent> {
        self.find_agent(context, agent)
            .map(|(replica, entry)| replica.read_log(&context.io.store, &entry, from, limit))
            .unwrap_or_default()
    }

    /// Whether the stored log has exactly this event, at its tip or earlier.
    pub fn contains_tip(&self, context: &Context, agent: AgentId, tip: Tip) -> bool {
        (self.find_agent(context, agent))
            .is_some_and(|(replica, entry)| replica.contains_tip(&context.io.store, &entry, tip))
    }

    pub fn has_evidence(&self, context: &Context, agent: AgentId) -> bool {
        evidence::has_evidence(&context.io.store, agent)
    }

    pub fn get_evidence(&self, context: &Context, agent: AgentId) -> Option<Evidence> {
        evidence::get_evidence(&context.io.store, agent)
    }

    /// Lists evidence in ascending order of agent, for the agents above `after`.
    pub fn list_evidence(
        &self,
        context: &Context,
        after: Option<AgentId>,
        limit: usize,
    ) -> Vec<Evidence> {
        evidence::list_evidence(&context.io.store, after, limit)
    }

    fn find_agent(&self, context: &Context, agent: AgentId) -> Option<(&Replica, AgentEntry)> {
        self.members.iter().find_map(|member| {
            Some((&member.replica, member.replica.get_entry(&context.io.store, agent)?))
        })
    }
}
