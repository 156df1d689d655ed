//! What the checks share: the faults and messages so far, and each agent's latest attach.
//!
//! Moments are indexes into the history. Index 0 also stands for "never".

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zoweave_protocol::session_log::{LoggedClaim, compute_stream_digest};
use zoweave_protocol::{
    AgentId, Alert, AlertKind, Federation, Group, HubId, Instant, MessageId, Name, Notice,
    Settings, TaskId,
};

use super::clocks::ClockModel;
use super::log_model::LogModel;
use super::message_model::{Message, MessageModel};
use super::{Exemption, ExemptionCounts};
use crate::history::Record;
use crate::{Host, LogFact, Observation, OperatorAction};

/// A message or a task is final this long after its expiry, or after its node is next running.
pub(super) const OUTCOME_BOUND: Duration = Duration::from_secs(2);
/// How long a node waits for a hub to confirm a downtime of over `max_clock_skew`.
const DOWNTIME_CONFIRMATION_TIMEOUT: Duration = Duration::from_mins(1);

pub(crate) struct Model<'a> {
    /// The published versions. The first one lists all hubs, in the order of their indexes.
    federations: Vec<&'a Federation>,
    /// The latest version at each hub's latest restore.
    federations_at_restore: BTreeMap<HubId, &'a Federation>,
    pub settings: Settings,
    /// The index of the record that is being checked.
    pub index: usize,
    pub exemption_counts: RefCell<ExemptionCounts>,
    pub(super) clocks: ClockModel,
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
    /// The latest `hub_restored` alert.
    restore_alert_index: usize,
    /// The latest backup from which a clone was made.
    cloned_backup_index: usize,
    pub started_at: Instant,
    /// The latest start, end of a pause or clock step.
    pub disturbed_at: Instant,
    /// The latest stop or pause.
    stopped_at: Instant,
    /// The end of the latest downtime of over `max_clock_skew`.
    long_downtime_end: Option<Instant>,
    /// The first attach after `long_downtime_end`. A hub has sent its time by then.
    downtime_confirmed_at: Option<Instant>,
    /// When a consumer last died or stopped polling.
    pub consumer_stop_index: usize,
    pub has_redelivery: bool,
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
    /// The members that have not caught up since their restore, or since they detected it. A hub that
    /// detects a restore only at a later start cannot know that it has caught up in between.
    suspected_members: BTreeSet<HubId>,
    /// Whether `t` cosigners, or the home hub and `r`, were ever among those. That explains an alert,
    /// and excuses no loss.
    has_suspected_quorum: bool,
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
    /// The latest restore or clone that no process may be able to detect.
    unnoticed_restore_index: usize,
    /// Whether the agent had rotated by then.
    may_have_lost_key_event: bool,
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

        Self {
            federations: vec![federation],
            federations_at_restore: BTreeMap::new(),
            settings,
            index: 0,
            exemption_counts: RefCell::default(),
            clocks: ClockModel::default(),
            messages: MessageModel::default(),
            log: LogModel::new(federation),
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
        if let Observation::Started { host } | Observation::Resumed { host } = *observation {
            let host = self.hosts.entry(host).or_default();
            // A restart repeats the wait for a downtime that is still unconfirmed.
            let is_unconfirmed = host
                .long_downtime_end
                .is_some_and(|end| host.stopped_at <= end + DOWNTIME_CONFIRMATION_TIMEOUT);
            if is_unconfirmed || time.duration_since(host.stopped_at) > self.settings.max_clock_skew
            {
                (host.long_downtime_end, host.downtime_confirmed_at) = (Some(time), None);
            }
        }
        self.apply_outage(observation, index);
        match *observation {
            Observation::Stopped { host, .. } | Observation::Paused { host } => {
                self.hosts.entry(host).or_default().stopped_at = time
            }
            Observation::RedeliveryEnabled { node } => {
                self.hosts.entry(Host::Node(node)).or_default().has_redelivery = true
            }
            Observation::ConsumerStopped { node } => {
                self.hosts.entry(Host::Node(node)).or_default().consumer_stop_index = index
            }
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
                self.clocks.apply_step(host, index, offset_ms);
            }
            Observation::Restored { host, ref backup } => {
                self.hosts.entry(host).or_default().restore_index = index;
                if let Host::Hub(hub) = host {
                    self.apply_hub_restore(self.get_hub_id(hub), index, backup.history_length);
                }
                for agent in self.agents.values_mut().filter(|agent| Host::Node(agent.node) == host)
                {
                    agent.lost_sequence_number = agent.sent_sequence_number;
                    // The backup can hold the keys and fences of the branch that was lost.
                    if backup.history_length <= agent.unnoticed_restore_index
                        && agent.unnoticed_restore_index > 0
                    {
                        agent.unnoticed_restore_index = index;
                    }
                }
                self.mark_unprotected_agents();
            }
            Observation::FederationPublished { ref federation } => {
                self.log.apply_federation(federation);
                self.federations.push(federation);
                federation.groups().for_each(|group| self.update_suspected_quorum(group));
            }
            Observation::CaughtUp { hub, home } => {
                let hub = self.get_hub_id(hub);
                let group = self.groups.entry(home).or_default();
                group.restored_members.remove(&hub);
                group.suspected_members.remove(&hub);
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
            } => {
                self.log.apply_restore_alert(self.get_hub_id(hub));
                // Only the first alert after a restore is its detection.
                let host = self.hosts.entry(Host::Hub(hub)).or_default();
                if std::mem::replace(&mut host.restore_alert_index, index) < host.restore_index {
                    self.suspect_member(self.get_hub_id(hub));
                }
            }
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
                let host = self.hosts.entry(Host::Node(node)).or_default();
                host.downtime_confirmed_at.get_or_insert(time);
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

    /// Returns `is_applicable`, and counts it. Call it only for a check that fails otherwise.
    pub fn apply_exemption(&self, exemption: Exemption, is_applicable: bool) -> bool {
        if is_applicable {
            *self.exemption_counts.borrow_mut().entry(exemption).or_default() += 1;
        }
        is_applicable
    }

    /// Returns the clock error at the nodes of both sides, since the message or its task was created.
    pub(super) fn compute_clock_error(&self, message: &Message) -> Duration {
        let agents = self.agents.keys().filter(|id| message.any_agent(|agent| agent == **id));
        let hosts = agents.flat_map(|agent| self.list_nodes(*agent)).map(Host::Node);
        self.clocks.compute_error(hosts, self.messages.get_origin_index(message))
    }

    /// Whether `node` may, until just before `now`, have waited for a hub to confirm its downtime.
    pub(super) fn has_unconfirmed_downtime(&self, node: usize, now: Instant) -> bool {
        let host = self.get_host(Host::Node(node));
        let end = host.long_downtime_end;
        end.is_some_and(|end| now <= end + DOWNTIME_CONFIRMATION_TIMEOUT + OUTCOME_BOUND)
            && host.downtime_confirmed_at.is_none_or(|time| now <= time + OUTCOME_BOUND)
    }

    /// Whether `task` may be open at `node` at `now`, by the timeout that its requester asked for.
    pub fn may_task_be_open(&self, task: TaskId, node: usize, now: Instant) -> bool {
        let Some(request) = self.messages.find_task_request(task) else { return true };
        self.is_within_deadline(
            request,
            request.submitted_at + request.get_ttl(&self.settings),
            node,
            now,
        )
    }

    pub(super) fn is_within_deadline(
        &self,
        request: &Message,
        deadline: Instant,
        node: usize,
        now: Instant,
    ) -> bool {
        now <= deadline.max(self.get_host(Host::Node(node)).disturbed_at) + OUTCOME_BOUND
            || self.apply_exemption(
                Exemption::ClockError,
                now <= deadline + self.compute_clock_error(request) + OUTCOME_BOUND,
            )
            || self.apply_exemption(
                Exemption::UnconfirmedDowntime,
                self.has_unconfirmed_downtime(node, now),
            )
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

    /// Finds a hub by its first name or its key, with whether any version has removed or replaced it.
    pub fn find_hub(&self, name: &str) -> Option<(HubId, bool)> {
        let mut hubs = self.federations.iter().flat_map(|federation| federation.hubs());
        let id = hubs.find(|hub| hub.name == name || hub.id.to_string() == name)?.id;
        let is_leaving =
            |federation: &&Federation| federation.is_removed(id) || federation.is_replaced(id);
        Some((id, self.federations.iter().any(is_leaving)))
    }

    pub fn list_hosts(&self) -> impl Iterator<Item = Host> {
        self.hosts.keys().copied()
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
        self.agents
            .get(&agent)
            .is_some_and(|agent| agent.has_shared_secret || agent.may_have_lost_key_event)
    }

    /// As [`Self::may_be_forked`], for a check that fails otherwise.
    pub(super) fn explain_fork(&self, agent: AgentId) -> bool {
        self.agents.get(&agent).is_some_and(|agent| agent.has_shared_secret)
            || self.apply_exemption(Exemption::ForkAfterLostKeyEvent, self.may_be_forked(agent))
    }

    pub fn has_incomplete_import(&self, agent: AgentId) -> bool {
        self.log.has_incomplete_import_since(agent, 0)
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

    pub fn may_report_group_restore(&self, home: usize) -> bool {
        self.groups.get(&self.get_hub_id(home)).is_some_and(|group| group.has_suspected_quorum)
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

    /// Whether a hub received the claim.
    pub fn may_have_logged_claim(&self, recipient: AgentId, key: (AgentId, MessageId)) -> bool {
        self.compute_claim_digest(recipient, key)
            .is_none_or(|digest| self.log.was_claim_reported(digest))
    }

    pub fn compute_claim_digest(
        &self,
        recipient: AgentId,
        (sender, id): (AgentId, MessageId),
    ) -> Option<[u8; 16]> {
        Some(LoggedClaim::compute_digest(self.agents.get(&recipient)?.name.as_ref()?, sender, id))
    }

    /// Returns the digest of the stream to the default queue, which all simulated applications use.
    pub fn compute_stream_digest(&self, sender: AgentId, recipient: AgentId) -> Option<[u8; 8]> {
        Some(compute_stream_digest(self.agents.get(&recipient)?.name.as_ref()?, sender, 0))
    }

    pub fn get_group(&self, home: HubId, group_version: u32) -> Option<&'a Group> {
        self.federations[group_version as usize - 1].get_group(home)
    }

    /// Lists every published version of every group.
    pub fn list_groups(&self) -> impl Iterator<Item = &'a Group> {
        self.federations.iter().flat_map(|federation| federation.groups())
    }

    /// Whether the invariants of the quorum log still apply after a rollback of `hub`.
    pub fn may_roll_back(&self, hub: usize) -> bool {
        self.log.may_roll_back(self.get_hub_id(hub))
    }

    pub fn has_group_loss(&self, agent: AgentId) -> bool {
        self.list_home_hubs(agent).any(|hub| self.has_group_loss_since(hub, 0))
    }

    /// Whether the agent's group and a copy of its node have both lost state with no attach in
    /// between, so that no process may remember what the agent did. That is bug 4.9.
    /// It concerns the facts from before that restore, here `index`, and all facts of a cloned agent.
    pub fn is_unprotected_since(&self, agent: AgentId, index: usize) -> bool {
        let restore_index =
            self.agents.get(&agent).map_or(0, |agent| agent.unnoticed_restore_index);
        restore_index > index || (restore_index > 0 && self.is_cloned(agent))
    }

    pub fn is_task_unprotected(&self, task: TaskId, agents: [AgentId; 2]) -> bool {
        self.messages.find_task_request(task).is_some_and(|request| {
            agents.iter().any(|agent| self.is_unprotected_since(*agent, request.creation_index))
        })
    }

    /// Whether the agent had rotated before a restore that may have gone unnoticed.
    pub fn may_have_lost_key_event(&self, agent: AgentId) -> bool {
        self.agents.get(&agent).is_some_and(|agent| agent.may_have_lost_key_event)
    }

    fn apply_outage(&mut self, observation: &Observation, index: usize) {
        let (hubs, is_active) = match *observation {
            Observation::Stopped { host: Host::Hub(hub), .. }
            | Observation::Paused { host: Host::Hub(hub) } => ([hub; 2], true),
            Observation::Started { host: Host::Hub(hub) }
            | Observation::Resumed { host: Host::Hub(hub) } => ([hub; 2], false),
            Observation::PathChanged { hubs, is_faulty } if hubs[0] != hubs[1] => (hubs, is_faulty),
            _ => return,
        };
        self.log.apply_outage(hubs.map(|hub| self.get_hub_id(hub)), is_active, index);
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
            let agent = self.agents.entry(id).or_default();
            agent.unnoticed_restore_index = self.index;
            agent.may_have_lost_key_event = agent.sent_sequence_number > 0;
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

    pub fn get_original(&self, node: usize) -> usize {
        self.originals.get(&node).copied().unwrap_or(node)
    }

    fn suspect_member(&mut self, hub: HubId) {
        for group in Vec::from_iter(self.list_groups().filter(|group| group.contains(hub))) {
            self.groups.entry(group.home).or_default().suspected_members.insert(hub);
            self.update_suspected_quorum(group);
        }
    }

    /// A smaller group can consist mostly of members that have not caught up since their restores.
    fn update_suspected_quorum(&mut self, group: &Group) {
        if let Some(model) = self.groups.get_mut(&group.home) {
            let cosigners =
                group.cosigners.iter().filter(|hub| model.suspected_members.contains(hub));
            let has_home = model.suspected_members.contains(&group.home);
            let count = cosigners.count();
            // The restore of a single hub is no group restore, even if it is the only cosigner.
            model.has_suspected_quorum |=
                count >= group.threshold().max(2) || (has_home && count >= group.read_quorum());
        }
    }

    fn apply_hub_restore(&mut self, hub: HubId, index: usize, backup_index: usize) {
        self.log.apply_restore(hub, index, backup_index);
        self.suspect_member(hub);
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
