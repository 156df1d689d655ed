//! What the checks share: the faults and messages so far, and each agent's latest attach.
//!
//! Moments are indexes into the history. Index 0 also stands for "never".

use std::collections::BTreeMap;
use std::time::Duration;

use zoweave_protocol::session_log::LoggedClaim;
use zoweave_protocol::{
    AgentId, Alert, AlertKind, Federation, HubId, Instant, MessageId, Name, Notice, Settings,
};

use super::log_model::LogModel;
use super::message_model::MessageModel;
use crate::history::Record;
use crate::{Host, LogFact, Observation, OperatorAction};

pub(crate) struct Model<'a> {
    /// The published versions. The first one lists all hubs, in the order of their indexes.
    federations: Vec<&'a Federation>,
    /// The latest version at each hub's latest restore.
    federations_at_restore: BTreeMap<HubId, &'a Federation>,
    pub settings: Settings,
    /// The index of the record that is being checked.
    pub index: usize,
    /// The largest offset that any clock has had.
    pub max_clock_offset: Duration,
    pub(super) messages: MessageModel<'a>,
    pub(super) log: LogModel,
    hosts: BTreeMap<Host, HostModel>,
    groups: BTreeMap<HubId, GroupModel>,
    agents: BTreeMap<AgentId, AgentModel>,
    /// The node from which each clone descends.
    originals: BTreeMap<usize, usize>,
    names: BTreeMap<(usize, &'a str), AgentId>,
    attaches: BTreeMap<(usize, AgentId), Attach>,
}

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct HostModel {
    pub start_index: usize,
    pub start_count: usize,
    pub restore_index: usize,
    /// The latest backup from which a clone was made.
    cloned_backup_index: usize,
    pub started_at: Instant,
    /// The latest start, end of a pause or clock step.
    pub disturbed_at: Instant,
}

#[derive(Default)]
struct GroupModel {
    /// The latest restore of each member that is not known to have caught up since.
    restored_members: BTreeMap<HubId, usize>,
    /// Each member's latest restore among overlapping ones of the home hub and `t` cosigners. A
    /// member still holds what it has signed since, also before it caught up on all agents.
    loss_indexes: BTreeMap<HubId, usize>,
    /// When two cosigners were last among those.
    double_restore_index: usize,
    /// When `t` cosigners were, which can be all signers of an acting primary's round.
    quorum_restore_index: usize,
    /// Whether the home hub and `r` cosigners ever were. That explains an alert, and excuses no loss.
    has_majority_restore: bool,
    /// When the home hub last reported a group restore.
    restore_report_index: usize,
}

impl GroupModel {
    /// Whether the group may have lost a round that the primary `signer` completed at `index`.
    fn has_loss_since(&self, signer: HubId, index: usize) -> bool {
        self.loss_indexes.get(&signer) > Some(&index)
    }
}

#[derive(Default)]
struct AgentModel {
    name: Option<Name>,
    node: usize,
    /// For each hub, the agent's latest attach there, or else its first login.
    home_hubs: BTreeMap<HubId, usize>,
    attach_index: usize,
    /// For each group, the primary that signed the agent's latest attachment.
    attach_signers: BTreeMap<HubId, HubId>,
    /// The highest sequence number that a node has sent to a hub.
    sent_sequence_number: u32,
    /// The same at the latest restore of the agent's node.
    lost_sequence_number: u32,
    /// Whether a command or an alert has called for a recovery.
    has_recovery_cause: bool,
    /// The latest `restored` or `unconfirmed` alert of a node.
    recovery_alert_index: usize,
    /// Whether a second process has had the rotation secret.
    has_shared_secret: bool,
    is_retiring: bool,
    is_unprotected: bool,
}

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Attach {
    pub index: usize,
    /// The first attach with this fence.
    pub fence_index: usize,
    pub sequence_number: u32,
    pub fence: u32,
}

impl<'a> Model<'a> {
    pub fn new(federation: &'a Federation, settings: Settings) -> Self {
        let (hosts, groups, agents, originals, names, attaches) = Default::default();
        let (index, max_clock_offset) = Default::default();
        Self {
            federations: vec![federation],
            federations_at_restore: BTreeMap::new(),
            settings,
            index,
            max_clock_offset,
            messages: MessageModel::default(),
            log: LogModel::default(),
            hosts,
            groups,
            agents,
            originals,
            names,
            attaches,
        }
    }

    pub fn apply_record(&mut self, record @ &Record { time, ref observation }: &'a Record) {
        let index = self.index;
        self.index += 1;
        self.messages.apply_record(index, record);
        if let Observation::LoginSent { agent, sequence_number, .. }
        | Observation::EventsSubmitted { agent, sequence_number } = *observation
            && let Some(agent) = self.agents.get_mut(&agent)
        {
            agent.sent_sequence_number = agent.sent_sequence_number.max(sequence_number);
        }
        match *observation {
            Observation::Started { host } => {
                let host = self.hosts.entry(host).or_default();
                (host.start_index, host.started_at, host.disturbed_at) = (index, time, time);
                host.start_count += 1;
            }
            Observation::Resumed { host } => {
                self.hosts.entry(host).or_default().disturbed_at = time
            }
            Observation::ClockSet { host, offset_ms } => {
                self.hosts.entry(host).or_default().disturbed_at = time;
                let offset = Duration::from_millis(offset_ms.unsigned_abs());
                self.max_clock_offset = self.max_clock_offset.max(offset);
            }
            Observation::Restored { host, ref backup } => {
                self.hosts.entry(host).or_default().restore_index = index;
                if let Host::Hub(hub) = host {
                    self.apply_hub_restore(self.get_hub_id(hub), index, backup.history_length);
                }
                for agent in self.agents.values_mut().filter(|agent| Host::Node(agent.node) == host)
                {
                    agent.lost_sequence_number = agent.sent_sequence_number;
                }
                self.mark_unprotected_agents();
            }
            Observation::FederationPublished { ref federation } => {
                if let Some(old) = self.federations.last() {
                    self.log.apply_federation(old, federation, index);
                }
                self.federations.push(federation)
            }
            Observation::CaughtUp { hub, home } => {
                let hub = self.get_hub_id(hub);
                self.groups.entry(home).or_default().restored_members.remove(&hub);
            }
            Observation::Cloned { original, clone, ref backup, has_secret } => {
                let source = self.hosts.entry(Host::Node(original)).or_default();
                source.cloned_backup_index = source.cloned_backup_index.max(backup.history_length);
                let node = self.get_original(original);
                self.originals.insert(clone, node);
                for agent in self.agents.values_mut().filter(|agent| agent.node == node) {
                    agent.has_shared_secret |= has_secret;
                }
                self.mark_unprotected_agents();
            }
            Observation::OperatorActed { node, ref names, action } => {
                self.apply_operator_action(self.get_original(node), names, action);
            }
            Observation::Alert {
                host: Host::Node(_),
                alert:
                    Alert {
                        kind: kind @ (AlertKind::Unconfirmed | AlertKind::Restored),
                        agent: Some(agent),
                        ..
                    },
            } => {
                let agent = self.agents.entry(agent).or_default();
                agent.has_recovery_cause |= kind == AlertKind::Unconfirmed;
                agent.recovery_alert_index = index;
            }
            Observation::Alert {
                host: Host::Hub(hub),
                alert: Alert { kind: AlertKind::HubRestored, .. },
            } => self.log.apply_restore_alert(self.get_hub_id(hub), index),
            Observation::Alert { host: Host::Hub(hub), ref alert }
                if is_group_restore_alert(alert) =>
            {
                self.groups.entry(self.get_hub_id(hub)).or_default().restore_report_index = index;
            }
            Observation::AgentCreated { ref agent } => {
                let node = self.get_original(agent.node);
                let model = self.agents.entry(agent.id).or_default();
                (model.node, model.name) = (node, Some(agent.name.clone()));
                self.names.insert((node, &agent.name), agent.id);
            }
            Observation::Log { hub, ref fact } => {
                let hub = self.get_hub_id(hub);
                let own_group = self.federations[self.federations.len() - 1].get_group(hub);
                let find_home = |agent| {
                    Some(
                        *self
                            .agents
                            .get(&agent)?
                            .home_hubs
                            .iter()
                            .max_by_key(|(_, index)| **index)?
                            .0,
                    )
                };
                self.log.apply_fact((hub, own_group), fact, index, find_home);
                if let LogFact::DiskOpened { .. } = fact {
                    self.mark_unprotected_agents();
                }
            }
            Observation::LoginSent { home: hub, agent, .. } => {
                self.agents.entry(agent).or_default().home_hubs.entry(hub).or_insert(index);
            }
            Observation::Attached { hub, home, node, agent, sequence_number, fence } => {
                let signer = self.get_hub_id(hub);
                let model = self.agents.entry(agent).or_default();
                model.home_hubs.insert(home, index);
                model.attach_signers.insert(home, signer);
                model.attach_index = index;
                let attach = self.attaches.entry((node, agent)).or_default();
                let fence_index = if fence == attach.fence { attach.fence_index } else { index };
                *attach = Attach { index, fence_index, sequence_number, fence };
            }
            Observation::LogForked { agent } => {
                self.agents.entry(agent).or_default().has_shared_secret = true
            }
            _ => {}
        }
    }

    pub fn get_hub_id(&self, hub: usize) -> HubId {
        self.federations[0].hubs()[hub].id
    }

    /// Returns the version that `notice` names.
    pub fn get_federation(&self, notice: &Notice) -> &Federation {
        self.federations[notice.federation_version() as usize - 1]
    }

    /// Whether the home hub's latest restore has undone the change of the group that signed `notice`.
    pub fn is_signed_by_restored_former_group(&self, notice: &Notice) -> bool {
        let get_version =
            |federation: &Federation| Some(federation.get_group(notice.home())?.version);
        let federation = self.federations_at_restore.get(&notice.home());
        federation.is_some_and(|federation| {
            get_version(federation) > get_version(self.get_federation(notice))
        })
    }

    pub fn get_host(&self, host: Host) -> HostModel {
        self.hosts.get(&host).copied().unwrap_or_default()
    }

    pub fn get_attach(&self, node: usize, agent: AgentId) -> Attach {
        self.attaches.get(&(node, agent)).copied().unwrap_or_default()
    }

    pub fn find_agent(&self, node: usize, name: &'a str) -> Option<AgentId> {
        self.names.get(&(self.get_original(node), name)).copied()
    }

    /// Returns the node that created `agent`, and its clones.
    pub fn list_nodes(&self, agent: AgentId) -> Vec<usize> {
        let Some(&AgentModel { node, .. }) = self.agents.get(&agent) else { return Vec::new() };
        let clones = self.originals.iter().filter(|(_, original)| **original == node);
        std::iter::once(node).chain(clones.map(|(clone, _)| *clone)).collect()
    }

    pub fn list_home_hubs(&self, agent: AgentId) -> impl Iterator<Item = usize> {
        let hubs = self.agents.get(&agent).into_iter().flat_map(|agent| agent.home_hubs.keys());
        hubs.filter_map(|hub| self.federations[0].get_index(*hub))
    }

    /// Whether a hub that the agent has left was removed.
    pub fn has_removed_home(&self, agent: AgentId) -> bool {
        let mut hubs = self.list_home_hubs(agent).map(|hub| self.get_hub_id(hub));
        hubs.any(|hub| self.federations.iter().any(|federation| federation.get_hub(hub).is_none()))
    }

    pub fn is_cloned(&self, agent: AgentId) -> bool {
        self.list_nodes(agent).len() > 1
    }

    /// Whether the agent has a clone, or its node was restored after `index`.
    pub fn has_diverged_since(&self, agent: AgentId, index: usize) -> bool {
        let is_restored = |node| self.get_host(Host::Node(node)).restore_index > index;
        self.is_cloned(agent) || self.list_nodes(agent).into_iter().any(is_restored)
    }

    /// Whether neither an alert nor a report has followed the latest restore of the agent's node.
    /// A node that rotates again ignores the verdict `Attached`, so that proves nothing.
    pub fn has_unreported_restore(&self, agent: AgentId) -> bool {
        let alert_index = self.agents.get(&agent).map_or(0, |agent| agent.recovery_alert_index);
        self.has_diverged_since(agent, alert_index.max(self.log.get_report_index(agent)))
    }

    /// Whether the agent's node sent an event beyond `sequence_number` before its latest restore.
    pub fn has_lost_event_beyond(&self, agent: AgentId, sequence_number: u32) -> bool {
        self.agents.get(&agent).is_some_and(|agent| agent.lost_sequence_number > sequence_number)
    }

    /// Whether what `node` stored at `index` may since have been lost, or copied to a clone.
    pub fn has_branched_since(&self, node: usize, index: usize) -> bool {
        let host = self.get_host(Host::Node(node));
        host.restore_index.max(host.cloned_backup_index) > index
    }

    /// Whether a fault or an operator has given the agent cause to recover. A move away from a
    /// removed hub counts as a recovery.
    pub fn may_have_recovered(&self, agent: AgentId) -> bool {
        self.agents.get(&agent).is_some_and(|agent| agent.has_recovery_cause)
            || self.has_diverged_since(agent, 0)
            || self.may_be_forked(agent)
            || self.has_removed_home(agent)
    }

    pub fn may_be_forked(&self, agent: AgentId) -> bool {
        self.agents.get(&agent).is_some_and(|agent| agent.has_shared_secret || agent.is_unprotected)
    }

    pub fn has_incomplete_import(&self, agent: AgentId) -> bool {
        self.log.has_incomplete_import(agent)
    }

    pub fn is_retiring(&self, agent: AgentId) -> bool {
        self.agents.get(&agent).is_some_and(|agent| agent.is_retiring)
    }

    /// Whether all signers of a fact from before `index` may have been restored at the same time.
    pub fn has_group_loss_since(&self, home: usize, index: usize) -> bool {
        let home = self.get_hub_id(home);
        self.groups.get(&home).is_some_and(|group| group.has_loss_since(home, index))
    }

    /// Whether the home hub has reported its group's latest loss as a group restore.
    pub fn is_group_loss_reported(&self, home: usize) -> bool {
        let home = self.get_hub_id(home);
        self.groups
            .get(&home)
            .is_some_and(|group| !group.has_loss_since(home, group.restore_report_index))
    }

    /// Whether a process with the agent's rotation secret may have an older log than another had.
    pub fn may_have_stale_owner(&self, agent: AgentId) -> bool {
        self.agents.get(&agent).is_some_and(|agent| {
            agent.has_shared_secret || self.get_host(Host::Node(agent.node)).restore_index > 0
        })
    }

    pub fn has_group_restore(&self, home: usize) -> bool {
        self.groups
            .get(&self.get_hub_id(home))
            .is_some_and(|group| group.quorum_restore_index > 0 || group.has_majority_restore)
    }

    pub fn has_quorum_restore_since(&self, agent: AgentId, index: usize) -> bool {
        let mut groups =
            self.list_home_hubs(agent).filter_map(|hub| self.groups.get(&self.get_hub_id(hub)));
        groups.any(|group| group.quorum_restore_index > index)
    }

    pub fn has_double_restore_since(&self, home: usize, index: usize) -> bool {
        let group = self.groups.get(&self.get_hub_id(home));
        group.is_some_and(|group| group.double_restore_index > index)
    }

    /// Whether a hub received the claim, or `recipient` has imported an entry with dropped claims.
    pub fn may_have_logged_claim(&self, recipient: AgentId, key: (AgentId, MessageId)) -> bool {
        self.log.has_incomplete_import(recipient)
            || self
                .compute_claim_digest(recipient, key)
                .is_none_or(|digest| self.log.was_claim_reported(digest))
    }

    pub fn compute_claim_digest(
        &self,
        recipient: AgentId,
        (sender, id): (AgentId, MessageId),
    ) -> Option<[u8; 16]> {
        Some(LoggedClaim::compute_digest(self.agents.get(&recipient)?.name.as_ref()?, sender, id))
    }

    pub fn count_members(&self, home: HubId, group_version: u32) -> usize {
        let group = self.federations[group_version as usize - 1].get_group(home);
        group.map_or(0, |group| group.members().count())
    }

    pub fn has_group_loss(&self, agent: AgentId) -> bool {
        self.list_home_hubs(agent).any(|hub| self.has_group_loss_since(hub, 0))
    }

    /// Whether the agent's group and a copy of its node have both lost state with no attach in
    /// between, so that no process may remember what the agent did. The promises exclude this case.
    /// It is permanent, since backups and peers keep keys and fences of the lost branch.
    pub fn is_unprotected(&self, agent: AgentId) -> bool {
        self.agents.get(&agent).is_some_and(|agent| agent.is_unprotected)
    }

    fn mark_unprotected_agents(&mut self) {
        let agents = self.agents.iter().filter(|(id, agent)| {
            let has_lost_record = |(hub, &index)| {
                let signer = *agent.attach_signers.get(hub).unwrap_or(hub);
                self.groups.get(hub).is_some_and(|group| group.has_loss_since(signer, index))
            };
            (agent.home_hubs.iter().any(has_lost_record)
                || agent.home_hubs.keys().any(|&home| self.log.has_hidden_rollback(**id, home)))
                && self.has_diverged_since(**id, agent.attach_index)
        });
        for id in agents.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.agents.entry(id).or_default().is_unprotected = true;
        }
    }

    fn apply_operator_action(&mut self, node: usize, names: &[Name], action: OperatorAction) {
        for (&(_, name), &id) in self.names.range((node, "")..(node + 1, "")) {
            if names.is_empty() || names.iter().any(|selected| **selected == *name) {
                let agent = self.agents.entry(id).or_default();
                match action {
                    OperatorAction::Retirement => agent.is_retiring = true,
                    OperatorAction::PossibleRecovery => agent.has_recovery_cause = true,
                }
            }
        }
    }

    fn get_original(&self, node: usize) -> usize {
        self.originals.get(&node).copied().unwrap_or(node)
    }

    fn apply_hub_restore(&mut self, hub: HubId, index: usize, backup_index: usize) {
        self.log.apply_restore(hub, index, backup_index);
        self.federations_at_restore.insert(hub, self.federations[self.federations.len() - 1]);
        // A restored hub can act under any earlier version.
        let groups = self.federations.iter().flat_map(|federation| federation.groups());
        for group in groups.filter(|group| group.contains(hub)) {
            let model = self.groups.entry(group.home).or_default();
            model.restored_members.insert(hub, index);
            let cosigner_count = group
                .cosigners
                .iter()
                .filter(|hub| model.restored_members.contains_key(hub))
                .count();
            let is_home_restored = model.restored_members.contains_key(&group.home);
            model.has_majority_restore |= is_home_restored && cosigner_count >= group.read_quorum();
            if is_home_restored && cosigner_count >= group.threshold() {
                model.loss_indexes.extend(&model.restored_members);
            }
            let members = model.restored_members.keys().copied().filter(|&hub| group.contains(hub));
            self.log.apply_overlapping_restores(group, &Vec::from_iter(members), index);
            if cosigner_count >= group.threshold() {
                model.quorum_restore_index = index;
            }
            if cosigner_count >= group.cosigners.len().min(2) {
                model.double_restore_index = index;
            }
        }
    }
}

pub(super) fn is_group_restore_alert(alert: &Alert) -> bool {
    alert.kind == AlertKind::ColdStart && alert.detail.contains("were restored together")
}
