//! Derives the rotations that the journal's revocations and recorded changes still require.
//!
//! The journal states what is revoked, and never which rotation to make. Its entries therefore
//! hold for any backup and for agents that are discovered later, and a log that has passed them
//! needs nothing.
//!
//! For a recorded move that the stored log lacks, the node asks the old group's cosigners for the later
//! events. If it cannot join the old hub, it logs in at the new one, or at the hub that listed a later
//! registration. It repeats a recorded retirement whose hub was removed.

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::{AgentId, OwnerTag, Timestamp};

use super::{Controller, Keys, Phase, RotationRequest};
use crate::keyring::writer::WriteOwner;
use crate::keyring::{Change, JournalEntry};

#[derive(Default)]
pub struct Revocations {
    /// See [`JournalEntry::RevokedKeys`].
    keys: HashMap<AgentId, Option<u32>>,
    /// While the keys of undiscovered agents are revoked, the agents that have a later entry.
    covered_agents: Option<HashSet<AgentId>>,
    /// Whether each revoked secret was revoked in an emergency.
    secrets: HashMap<OwnerTag, bool>,
    pub successor: Option<OwnerTag>,
    /// See [`JournalEntry::SignedRotation`].
    pub(super) signed_tips: HashMap<AgentId, u32>,
    /// The highest known generation of the newest secret's access key.
    pub access_generation: u64,
}

impl Revocations {
    pub fn is_secret_revoked(&self, tag: OwnerTag) -> bool {
        self.secrets.contains_key(&tag)
    }

    /// Returns the entry that starts a generation of the access key. `now` puts that after any
    /// generation that a restore has lost.
    pub fn build_access_revocation(&self, now: Timestamp) -> JournalEntry {
        let next_generation = self.access_generation.saturating_add(1).max(now.0);
        JournalEntry::RevokedAccessKeys { next_generation }
    }

    pub(super) fn index_entry(&mut self, entry: &JournalEntry) {
        match *entry {
            JournalEntry::RevokedKeys { agent, sequence_number } => {
                self.keys.insert(agent, sequence_number);
                if let Some(agents) = &mut self.covered_agents {
                    agents.insert(agent);
                }
            }
            JournalEntry::RevokedUndiscoveredKeys(is_revoked) => {
                self.covered_agents = is_revoked.then(HashSet::default);
            }
            JournalEntry::RevokedSecrets { ref owner_tags, successor, is_emergency } => {
                for &tag in owner_tags {
                    *self.secrets.entry(tag).or_default() |= is_emergency;
                }
                if self.successor.replace(successor) != Some(successor) {
                    self.access_generation = 0;
                }
            }
            JournalEntry::RevokedAccessKeys { next_generation } => {
                self.access_generation = next_generation.max(self.access_generation);
            }
            JournalEntry::SignedRotation { agent, sequence_number } => {
                let tip = self.signed_tips.entry(agent).or_default();
                *tip = sequence_number.max(*tip);
            }
            _ => {}
        }
    }

    /// Returns the sequence number after the agent's revoked keys, if that is known.
    pub(super) fn find_first_valid_key(&self, id: AgentId) -> Option<u32> {
        self.keys.get(&id)?.map(|last_revoked| last_revoked + 1)
    }

    fn is_uncovered(&self, id: AgentId) -> bool {
        self.covered_agents.as_ref().is_some_and(|agents| !agents.contains(&id))
    }

    fn is_every_key_revoked(&self, id: AgentId) -> bool {
        self.is_uncovered(id) || self.keys.get(&id) == Some(&None)
    }

    fn is_key_revoked(&self, id: AgentId, sequence_number: u32) -> bool {
        self.is_every_key_revoked(id) || self.keys.get(&id) >= Some(&Some(sequence_number))
    }
}

impl Keys {
    /// Returns the entry that revokes the agent's current key.
    pub fn build_key_revocation(&self, agent: AgentId) -> JournalEntry {
        let (controller, tip) = (&self[agent], self[agent].latest_key_state().tip);
        let sequence_number = controller.has_permit().then_some(tip.sequence_number);
        JournalEntry::RevokedKeys { agent, sequence_number }
    }

    /// The node has all its agents, so a revocation of undiscovered ones must spare new agents.
    pub fn limit_revocation_to_known_agents(&mut self) {
        let revocations = &self.secrets.revocations;
        if revocations.covered_agents.is_some() {
            let entries = (self.controllers.keys())
                .filter(|&&agent| revocations.is_uncovered(agent))
                .map(|&agent| JournalEntry::RevokedKeys { agent, sequence_number: None })
                .chain([JournalEntry::RevokedUndiscoveredKeys(false)]);
            self.secrets.record_entries(WriteOwner::Background, entries.collect());
        }
    }

    /// A removed group replicates nothing, so restores can erase its logs. A forced move must still
    /// follow their last events, and the node may not run between the removal and its own restore.
    pub(super) fn record_signed_rotation(&mut self, agent: AgentId, sequence_number: u32) {
        if !self.secrets.may_have_signed(agent, sequence_number) {
            let entry = JournalEntry::SignedRotation { agent, sequence_number };
            self.secrets.record_entries(WriteOwner::Background, vec![entry]);
        }
    }

    /// The node has signed the successor of event `sequence_number`, where the log thus ended.
    pub(super) fn limit_key_revocation(&mut self, agent: AgentId, sequence_number: u32) {
        if self.secrets.revocations.is_every_key_revoked(agent) {
            let entry = JournalEntry::RevokedKeys { agent, sequence_number: Some(sequence_number) };
            self.secrets.record_entries(WriteOwner::Background, vec![entry]);
        }
    }

    /// Returns what the journal requires after the agent's latest known event.
    pub(in crate::identity) fn find_required_rotation(
        &mut self,
        id: AgentId,
    ) -> Option<RotationRequest> {
        let controller = Some(&self[id]).filter(|controller| controller.can_attach())?;
        let tip = controller.latest_key_state().tip;
        let owner_tag = if tip == controller.tip() {
            Some(controller.registration().owner_tag)
        } else {
            let secret = self.secrets.revocations.successor.and_then(|_| self.find_secret(id));
            secret.map(|secret| secret.derive_owner_tag())
        };
        let revocations = &self.secrets.revocations;
        let secret_revocation = owner_tag.and_then(|tag| revocations.secrets.get(&tag));
        let is_emergency =
            secret_revocation == Some(&true) || revocations.is_key_revoked(id, tip.sequence_number);
        let change = (self.secrets.has_recorded_retirement(id).then_some(Change::Retire))
            .or(secret_revocation.and(revocations.successor).map(Change::ReplaceSecret))
            // A process recorded this change, and stopped before the group had its event.
            .or(self.secrets.get_recorded_change(id, tip.sequence_number + 1))
            .or(self.secrets.find_lost_revocation(id, tip));
        let request = RotationRequest { is_emergency, change, may_bypass_hub: is_emergency };
        (is_emergency || change.is_some()).then_some(request)
    }

    /// Whether the agent keeps a revoked key or secret until the node gets a rotation secret.
    pub fn is_revocation_stalled(&self, controller: &Controller) -> bool {
        let revocations = &self.secrets.revocations;
        controller.lacks_secret
            && matches!(controller.phase(), Phase::Active)
            && (revocations.is_secret_revoked(controller.registration().owner_tag)
                || revocations.is_key_revoked(controller.id(), controller.tip().sequence_number))
    }

    /// Says what the node cannot finish until it gets a rotation secret.
    pub fn diagnose_missing_secret(&self, stalled_count: usize) -> Option<String> {
        let problem = match (stalled_count, self.unnamed_agent_count) {
            (0, 0) => return None,
            (0, count) => format!("the hubs list {count} agents that the node's data lacks"),
            (count, _) => format!("{count} agents still have a revoked key or rotation secret"),
        };
        Some(format!("{problem}; run `zoweave agent recover --all` with --secret-file"))
    }
}
