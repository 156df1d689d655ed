//! What the checks share: the faults so far, and each agent's latest attach.
//!
//! Moments are indexes into the history. Index 0 also stands for "never".

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zoweave_protocol::{AgentId, Federation, HubId, Instant, Notice, Settings};

use crate::history::Record;
use crate::{Host, Observation};

pub(crate) struct Model<'a> {
    /// The published versions. The first one lists all hubs, in the order of their indexes.
    federations: Vec<&'a Federation>,
    pub settings: Settings,
    /// The index of the record that is being checked.
    pub index: usize,
    /// The largest offset that any clock has had.
    pub max_clock_offset: Duration,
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
    pub restore_index: usize,
    pub started_at: Instant,
    /// The latest start, end of a pause or clock step.
    pub disturbed_at: Instant,
}

#[derive(Default)]
struct GroupModel {
    /// The members that were restored and are not known to have caught up since.
    restored_members: BTreeSet<HubId>,
    /// When the home hub and `t` cosigners were last all among those.
    loss_index: usize,
    /// When two cosigners were last among those.
    double_restore_index: usize,
}

#[derive(Default)]
struct AgentModel {
    node: usize,
    home_hubs: BTreeSet<HubId>,
    is_forked: bool,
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
            settings,
            index,
            max_clock_offset,
            hosts,
            groups,
            agents,
            originals,
            names,
            attaches,
        }
    }

    pub fn apply_record(&mut self, &Record { time, ref observation }: &'a Record) {
        let index = self.index;
        self.index += 1;
        match *observation {
            Observation::Started { host } => {
                let host = self.hosts.entry(host).or_default();
                (host.start_index, host.started_at, host.disturbed_at) = (index, time, time);
            }
            Observation::Resumed { host } => {
                self.hosts.entry(host).or_default().disturbed_at = time
            }
            Observation::ClockSet { host, offset_ms } => {
                self.hosts.entry(host).or_default().disturbed_at = time;
                let offset = Duration::from_millis(offset_ms.unsigned_abs());
                self.max_clock_offset = self.max_clock_offset.max(offset);
            }
            Observation::Restored { host, .. } => {
                self.hosts.entry(host).or_default().restore_index = index;
                if let Host::Hub(hub) = host {
                    self.apply_hub_restore(self.get_hub_id(hub), index);
                }
            }
            Observation::FederationPublished { ref federation } => {
                self.federations.push(federation)
            }
            Observation::CaughtUp { hub, home } => {
                let hub = self.get_hub_id(hub);
                self.groups.entry(home).or_default().restored_members.remove(&hub);
            }
            Observation::Cloned { original, clone, .. } => {
                self.originals.insert(clone, self.get_original(original));
            }
            Observation::AgentCreated { ref agent } => {
                let node = self.get_original(agent.node);
                self.agents.entry(agent.id).or_default().node = node;
                self.names.insert((node, &agent.name), agent.id);
            }
            Observation::LoginSent { hub, agent, .. } => {
                let hub = self.get_hub_id(hub);
                self.agents.entry(agent).or_default().home_hubs.insert(hub);
            }
            Observation::Attached { node, agent, sequence_number, fence, .. } => {
                let attach = self.attaches.entry((node, agent)).or_default();
                let fence_index = if fence == attach.fence { attach.fence_index } else { index };
                *attach = Attach { index, fence_index, sequence_number, fence };
            }
            Observation::LogForked { agent } => {
                self.agents.entry(agent).or_default().is_forked = true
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
        let hubs = self.agents.get(&agent).into_iter().flat_map(|agent| &agent.home_hubs);
        hubs.filter_map(|hub| self.federations[0].get_index(*hub))
    }

    /// Whether a hub that the agent has left was removed, so that an old address leads nowhere.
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

    /// A clone that has the rotation secret can sign a branch of its own.
    pub fn may_be_forked(&self, agent: AgentId) -> bool {
        self.agents.get(&agent).is_some_and(|agent| agent.is_forked)
            || self.is_cloned(agent)
            || self.is_unprotected(agent)
    }

    /// Whether all signers of a fact from before `index` may have been restored at the same time.
    pub fn has_group_loss_since(&self, home: usize, index: usize) -> bool {
        self.groups.get(&self.get_hub_id(home)).is_some_and(|group| group.loss_index > index)
    }

    pub fn has_double_restore_since(&self, home: usize, index: usize) -> bool {
        let group = self.groups.get(&self.get_hub_id(home));
        group.is_some_and(|group| group.double_restore_index > index)
    }

    pub fn has_group_loss(&self, agent: AgentId) -> bool {
        self.list_home_hubs(agent).any(|hub| self.has_group_loss_since(hub, 0))
    }

    /// Whether both the agent's group and its node have lost state, so that no process may
    /// remember what the agent did. The promises exclude this case.
    pub fn is_unprotected(&self, agent: AgentId) -> bool {
        self.has_group_loss(agent) && self.has_diverged_since(agent, 0)
    }

    fn get_original(&self, node: usize) -> usize {
        self.originals.get(&node).copied().unwrap_or(node)
    }

    fn apply_hub_restore(&mut self, hub: HubId, index: usize) {
        // A restored hub can act under any earlier version.
        let groups = self.federations.iter().flat_map(|federation| federation.groups());
        for group in groups.filter(|group| group.contains(hub)) {
            let model = self.groups.entry(group.home).or_default();
            model.restored_members.insert(hub);
            let is_home_restored = model.restored_members.contains(&group.home);
            let cosigner_count =
                group.cosigners.iter().filter(|hub| model.restored_members.contains(hub)).count();
            if is_home_restored && cosigner_count >= group.threshold() {
                model.loss_index = index;
            }
            if cosigner_count >= group.cosigners.len().min(2) {
                model.double_restore_index = index;
            }
        }
    }
}
