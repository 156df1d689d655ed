//! A federation in one thread. Every run with the same options and the same script is identical.

mod commands;
mod delegations;
mod faults;
mod replicas;
mod unauthenticated;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use zoweave_client::types::EventData;
use zoweave_hub::{Hub, HubConfig};
use zoweave_node::keyring::MemoryKeyring;
use zoweave_node::{Node, NodeConfig, read_claims, read_files};
use zoweave_protocol::federation::{FederationFile, HubLocation};
use zoweave_protocol::invitation::InvitationId;
use zoweave_protocol::{
    Digest, Federation, HubDescriptor, HubId, Instant, Invitation, RotationSecret, Settings,
    SigningKey, Timestamp,
};
use zoweave_runtime::machine::Runner;
use zoweave_runtime::{LinkId, RequestId};

pub use self::commands::Agent;
use self::replicas::ReplicaSet;
pub use self::unauthenticated::UnauthenticatedLink;
use crate::application::files::generate_content;
use crate::application::{Application, Messages};
use crate::checker::ExemptionCounts;
use crate::history::{History, Observation};
use crate::network::{Arrival, Packet};
use crate::process::{Control, Process};
use crate::world::{START_TIME, World};
use crate::{Host, Timing};

/// How much virtual time a blocking call may take. It exceeds the longest wait of the local API.
const WAIT_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Debug, Clone)]
pub struct Options {
    pub seed: u64,
    pub hub_count: usize,
    /// The home hub of each node.
    pub node_hubs: Vec<usize>,
    /// The hints of the first hubs.
    pub hub_locations: Vec<HubLocation>,
    pub settings: Settings,
    pub timing: Timing,
}

/// Six hubs, and nodes 0, 1 and 2 on the hubs with the same indexes.
impl Default for Options {
    fn default() -> Self {
        let (hub_locations, settings, timing) = Default::default();
        Self { seed: 0, hub_count: 6, node_hubs: vec![0, 1, 2], hub_locations, settings, timing }
    }
}

/// Hubs and nodes are named by their indexes. Time passes only in the methods that say so.
pub struct Simulation {
    pub(crate) world: World,
    federation: Federation,
    settings: Settings,
    hubs: Vec<Process<Hub>>,
    nodes: Vec<NodeHost>,
    /// By the index of the node's first replica.
    replica_sets: BTreeMap<usize, ReplicaSet>,
    messages: Messages,
    unauthenticated_links: BTreeMap<LinkId, UnauthenticatedLink>,
    request_count: u64,
    /// The unanswered commands that issue or revoke a delegation.
    delegation_requests: std::collections::BTreeSet<RequestId>,
    /// How many more events may run. It turns a livelock into a panic.
    pub(crate) event_budget: u64,
    /// Of a random run.
    pub(crate) exemption_counts: ExemptionCounts,
    hub_replies: BTreeMap<RequestId, Option<zoweave_hub::Reply>>,
    /// The hubs that are current, but could still lose what they have pulled in a crash.
    unsynced_catch_ups: BTreeSet<usize>,
    node_replies: BTreeMap<RequestId, Option<zoweave_node::Reply>>,
}

struct NodeHost {
    process: Process<Node>,
    keyring: Arc<MemoryKeyring>,
    application: Application,
}

/// The owner of the next event. At equal times the earlier variant goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum EventSource {
    Network,
    Process(Host),
    Application(usize),
}

impl Simulation {
    /// Creates a federation whose processes are stopped, so that their configuration can be changed.
    pub fn new(options: Options) -> Self {
        let Options { seed, hub_count, node_hubs, hub_locations, settings, timing } = options;
        let keys: Vec<SigningKey> = (0..hub_count)
            .map(|hub| Digest::hash_bytes(format!("seed {seed} hub {hub}").as_bytes()))
            .map(|digest| SigningKey::from_seed(digest.0))
            .collect();
        let descriptors = keys.iter().enumerate().map(|(hub, key)| HubDescriptor {
            name: format!("hub{hub}"),
            id: key.public_key().into(),
            operator: format!("operator{hub}"),
            address: format!("hub{hub}.invalid:7400"),
            location: hub_locations.get(hub).cloned().unwrap_or_default(),
        });
        let file = FederationFile::create_signed(
            descriptors.collect(),
            &Self::maintainer_key(),
            START_TIME,
        );
        let federation = Federation::new(file).expect("hub_count is at least 2");
        let hubs = keys.iter().enumerate().map(|(hub, key)| {
            let config = HubConfig {
                settings,
                health_check_interval: Duration::from_mins(1),
                ..HubConfig::new(key.clone(), federation.clone())
            };
            Process::new(Host::Hub(hub), Some(key.public_key()), config)
        });
        let mut simulation = Self {
            world: World::new(seed, timing, keys.iter().map(SigningKey::public_key).collect()),
            hubs: hubs.collect(),
            federation,
            settings,
            nodes: Vec::new(),
            replica_sets: BTreeMap::new(),
            messages: Messages::default(),
            unauthenticated_links: BTreeMap::new(),
            request_count: 0,
            delegation_requests: Default::default(),
            event_budget: u64::MAX,
            exemption_counts: ExemptionCounts::new(),
            hub_replies: BTreeMap::new(),
            unsynced_catch_ups: BTreeSet::new(),
            node_replies: BTreeMap::new(),
        };
        for hub in node_hubs {
            simulation.add_node(hub);
        }
        simulation
    }

    /// Creates a federation and starts all its processes.
    pub fn start(options: Options) -> Self {
        let mut simulation = Self::new(options);
        simulation.start_stopped_hosts();
        simulation
    }

    /// The only maintainer of the federation file.
    pub fn maintainer_key() -> SigningKey {
        SigningKey::from_seed([0; 32])
    }

    /// Adds a stopped node with a new rotation secret, and returns its index.
    pub fn add_node(&mut self, hub: usize) -> usize {
        let secret = RotationSecret::from_bytes(self.world.rng.random());
        let keyring = Arc::new(MemoryKeyring::new([secret]));
        let config =
            NodeConfig::new(self.federation.clone(), self.create_invitation(hub), keyring.clone());
        self.add_configured_node(NodeConfig { settings: self.settings, ..config }, keyring)
    }

    pub fn create_invitation(&mut self, hub: usize) -> Invitation {
        Invitation::new(&self.hubs[hub].config.key, InvitationId(self.world.rng.random()))
    }

    pub fn hub_count(&self) -> usize {
        self.hubs.len()
    }

    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    /// All hubs, then all nodes.
    pub fn hosts(&self) -> impl Iterator<Item = Host> + use<> {
        (0..self.hubs.len()).map(Host::Hub).chain((0..self.nodes.len()).map(Host::Node))
    }

    /// Version 1 of the federation file.
    pub fn federation(&self) -> &Federation {
        &self.federation
    }

    pub fn settings(&self) -> Settings {
        self.settings
    }

    pub fn hub_id(&self, hub: usize) -> HubId {
        self.hub_key(hub).public_key().into()
    }

    pub fn hub_key(&self, hub: usize) -> &SigningKey {
        &self.hubs[hub].config.key
    }

    /// A change takes effect at the hub's next start.
    pub fn hub_config_mut(&mut self, hub: usize) -> &mut HubConfig {
        &mut self.hubs[hub].config
    }

    /// A change takes effect at the node's next start.
    pub fn node_config_mut(&mut self, node: usize) -> &mut NodeConfig {
        &mut self.nodes[node].process.config
    }

    pub fn keyring(&self, node: usize) -> &MemoryKeyring {
        &self.nodes[node].keyring
    }

    /// The machine and the store of a running node.
    pub fn node_runner(&self, node: usize) -> Option<&Runner<Node>> {
        self.nodes[node].process.runner()
    }

    pub fn timing_mut(&mut self) -> &mut Timing {
        &mut self.world.timing
    }

    pub fn history(&self) -> &History {
        &self.world.history
    }

    /// The virtual time since the simulation was created.
    pub fn now(&self) -> Instant {
        self.world.now
    }

    /// The time on a wall clock without an offset.
    pub fn wall_time(&self) -> Timestamp {
        self.world.wall_time()
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Runs until `condition` holds after an event, or for `timeout`. Returns whether it held.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> bool {
        let deadline = self.world.now + timeout;
        while !condition(self) {
            if !self.run_next_event(deadline) {
                return false;
            }
        }
        true
    }

    /// Runs until `condition` holds, and panics if that takes over ten minutes.
    #[track_caller]
    pub fn wait_until(&mut self, condition: impl FnMut(&Self) -> bool) {
        assert!(self.run_until(WAIT_TIMEOUT, condition), "timeout after {WAIT_TIMEOUT:?}");
    }

    /// Runs the next event and returns true, or advances to `deadline` if that comes first.
    pub fn run_next_event(&mut self, deadline: Instant) -> bool {
        let (time, source) = self.find_next_event();
        self.world.now = self.world.now.max(time.min(deadline));
        if time > deadline {
            return false;
        }
        self.event_budget = self.event_budget.checked_sub(1).expect("event_budget is exhausted");
        match source {
            EventSource::Network => {
                if let Some(arrival) = self.world.network.handle_event(self.world.now) {
                    self.deliver_packet(arrival);
                }
            }
            EventSource::Process(host) => {
                self.control_host(host, |process, world| process.handle_event(world));
            }
            EventSource::Application(node) => self.run_application(node),
        }
        true
    }

    fn find_next_event(&self) -> (Instant, EventSource) {
        let mut next = (self.world.network.next_event_time(), EventSource::Network);
        let mut consider = |time: Option<Instant>, source| {
            next = time.map_or(next, |time| next.min((time, source)));
        };
        for (hub, process) in self.hubs.iter().enumerate() {
            consider(process.next_event_time(), EventSource::Process(Host::Hub(hub)));
        }
        for (node, NodeHost { process, application, .. }) in self.nodes.iter().enumerate() {
            consider(process.next_event_time(), EventSource::Process(Host::Node(node)));
            if self.nodes[self.get_selected_replica(node)].process.is_running() {
                consider(application.next_event_time(), EventSource::Application(node));
            }
        }
        for (&node, set) in &self.replica_sets {
            consider(set.switch_time, EventSource::Application(node));
        }
        next
    }

    fn deliver_packet(&mut self, Arrival { end, host, link, packet }: Arrival) {
        if host == Host::Unauthenticated {
            let link = link.and_then(|link| self.unauthenticated_links.get_mut(&link));
            return link.expect("the client dialed the link").receive_packet(packet);
        }
        if let (Host::Hub(hub), Some(link), Packet::Frame(frame)) = (host, link, &packet) {
            self.world.record_received_frame(hub, link, frame);
        }
        if let (Host::Node(node), Some(link), Packet::Frame(frame)) = (host, link, &packet) {
            self.world.record_received_copies(node, link, frame);
        }
        self.control_host(host, |process, world| {
            let link = link.or_else(|| {
                let link = process.accept_link();
                let arrival = world.draw_deadline(|timing| &timing.link_latency);
                world.network.answer_dial(end, link, arrival);
                link
            });
            if let Some(link) = link {
                process.receive_packet(world, link, packet);
            }
        });
    }

    /// Runs `action` on a process, and passes the resulting replies on to their callers.
    fn control_host<T>(
        &mut self,
        host: Host,
        action: impl FnOnce(&mut dyn Control, &mut World) -> T,
    ) -> T {
        match host {
            Host::Hub(hub) => {
                let is_current = |process: &Process<Hub>| {
                    process.runner().is_some_and(|runner| runner.machine().is_current())
                };
                let was_current = is_current(&self.hubs[hub]);
                let result = action(&mut self.hubs[hub], &mut self.world);
                if !is_current(&self.hubs[hub]) {
                    self.unsynced_catch_ups.remove(&hub);
                } else if !was_current {
                    self.unsynced_catch_ups.insert(hub);
                }
                if self.hubs[hub].hardware().disk.unsynced_batch_count() == 0
                    && self.unsynced_catch_ups.remove(&hub)
                {
                    let home = self.hub_id(hub);
                    self.world.record_observation(Observation::CaughtUp { hub, home });
                }
                self.hub_replies.extend(self.hubs[hub].replies.drain(..));
                result
            }
            Host::Node(node) => {
                let result = action(&mut self.nodes[node].process, &mut self.world);
                self.run_application(node);
                result
            }
            Host::Unauthenticated => panic!("the client has no process"),
        }
    }

    /// `replica` is the process that may have new replies.
    fn run_application(&mut self, replica: usize) {
        let node = self.world.replicas.get_owner(replica);
        for (request, reply) in std::mem::take(&mut self.nodes[replica].process.replies) {
            self.record_delegation_reply(request, reply.as_ref());
            if let Some(zoweave_node::Reply::Events(response)) = &reply
                && response.events.iter().any(|event| {
                    matches!(event.data, EventData::PinAdvanced { .. } | EventData::Rotation { .. })
                })
            {
                let snapshot = self.nodes[replica].process.hardware().disk.take_snapshot();
                let claims = read_claims(&snapshot.open_store());
                self.world.record_observation(Observation::ClaimsHeld { claims });
            }
            if let Some(zoweave_node::Reply::Polled(response)) = &reply {
                for file in response.messages.iter().filter_map(|message| message.payload.to_file())
                {
                    let store =
                        self.nodes[replica].process.hardware().disk.take_snapshot().open_store();
                    let copies = read_files(&store, file.sha256);
                    let expected = generate_content(&file.name, file.size_bytes as usize);
                    assert!(!copies.is_empty(), "{file:?} was offered before it was durable");
                    assert!(
                        copies.iter().all(|copy| *copy == expected),
                        "{file:?} has other content"
                    );
                }
            }
            let application = &mut self.nodes[node].application;
            match application.open_calls.remove(&request) {
                Some(call) => {
                    application.handle_reply(&mut self.world, &mut self.messages, call, reply);
                }
                None => drop(self.node_replies.insert(request, reply)),
            }
        }
        self.follow_active_replica(node);
        let selected = self.get_selected_replica(node);
        if !self.nodes[selected].process.is_running() {
            return;
        }
        let application = &mut self.nodes[node].application;
        for (call, command) in application.take_due_calls(self.world.now, &mut self.messages) {
            self.request_count += 1;
            let request = RequestId(self.request_count);
            self.nodes[node].application.open_calls.insert(request, call);
            self.nodes[selected].process.submit_command(&mut self.world, request, command);
        }
    }

    fn add_configured_node(&mut self, config: NodeConfig, keyring: Arc<MemoryKeyring>) -> usize {
        let node = self.nodes.len();
        let process = Process::new(Host::Node(node), None, config);
        self.nodes.push(NodeHost { process, keyring, application: Application::new(node) });
        node
    }
}
