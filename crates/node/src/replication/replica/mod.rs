//! One replica: routes its inputs, and moves it between the roles.
//!
//! ```text
//! waiting ──join──▶ following ──takeover──▶ active
//!    └───────restart, or an operator's command───▲
//! ```
//!
//! Any other transition is an exit, after which a new machine starts as waiting.

mod commands;
mod inactive;
mod relocation;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use zoweave_protocol::register::{
    ChangeKind, MemberId, ProbeAnswer, Register, RegisterChange, RegisterId, RegisterLocation,
    RegisterRefusal,
};
use zoweave_protocol::wire::ReplicaFrame;
use zoweave_protocol::wire::replica::{CommitPosition, PeerRole, PeerStatus};
use zoweave_protocol::{AlertKind, Federation, HubId, Instant, PublicKey};
use zoweave_runtime::federation::read_version;
use zoweave_runtime::machine::{Input, Io, Machine};
use zoweave_runtime::scheduling::Backoff;
use zoweave_runtime::store::disk::FORMAT_VERSION;
use zoweave_runtime::{RequestId, Store};

use super::active::Active;
use super::membership::Membership;
use super::peers::{PeerFrame, Peers};
use super::receiver::Receiver;
use super::{
    HEARTBEAT_INTERVAL, ReplicaConfig, ReplicaList, ReplicaState, SUSPICION_TIMEOUT, StoreDisposal,
    election,
};
use crate::register::{RegisterClient, RegisterConfig, RegisterEvent};
use crate::{Command, NodeConfig, Reply};

/// Follows a refused change of the register.
const RETRY_DELAYS: RangeInclusive<Duration> = Duration::from_millis(10)..=SUSPICION_TIMEOUT;
/// A replica that has a stream runs a step at least this often, unless its process is delayed.
const MAX_STEP_INTERVAL: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Replica {
    node_config: NodeConfig,
    config: ReplicaConfig,
    register_id: RegisterId,
    list: ReplicaList,
    role: Role,
    peers: Peers,
    client: RegisterClient,
    location: Option<RegisterLocation>,
    /// The latest sealed value, until a later one is known.
    seal: Option<Register>,
    /// The last hub for which this replica has searched its files for an invitation.
    sought_hub: Option<HubId>,
    /// Whether the group has answered at all.
    has_read_register: bool,
    /// Whether it has answered with none, or with an older one than before, and not since with a current one.
    is_register_lost: bool,
    /// The highest term and revision from the register, a peer or the store. An older register was
    /// rolled back, or is out of date.
    latest_known: (u64, u64),
    /// The active replica before the latest change of the register.
    previous_active: Option<PublicKey>,
    last_refusal: Option<RegisterRefusal>,
    is_founder: bool,
    /// An operator's unanswered command to take over.
    promotion: Option<RequestId>,
    federation_version: u32,
    retry_time: Instant,
    backoff: Backoff,
    join_time: Instant,
    maintenance_time: Instant,
    last_step_at: Instant,
    is_stopping: bool,
    exit: Option<StoreDisposal>,
}

enum Role {
    /// The store is as the process found it.
    Waiting {
        member_id: Option<MemberId>,
        last_commit: Option<CommitPosition>,
    },
    Following(Box<Receiver>),
    Active(Box<Active>),
}

impl Replica {
    pub fn start(node_config: NodeConfig, config: ReplicaConfig, io: &mut Io<Reply>) -> Self {
        let client = RegisterClient::new(
            RegisterConfig {
                keys: config.keys.clone(),
                invitation: node_config.read_current_invitation(),
                federation: node_config.federation.clone(),
                peer_addresses: node_config.peer_addresses.clone(),
                capabilities: node_config.capabilities,
            },
            io,
        );
        let last_commit = Membership::load_last_commit(&io.store);
        let location = config.secrets.load_register_location().unwrap_or_else(|error| {
            tracing::warn!(%error, "looking for the register at the default hub");
            None
        });
        let mut replica = Self {
            location,
            seal: None,
            sought_hub: None,
            register_id: config.keys.register_id(),
            list: config.list.clone(),
            role: Role::Waiting { member_id: Membership::load_trusted_id(&io.store), last_commit },
            peers: Peers::default(),
            client,
            has_read_register: false,
            is_register_lost: false,
            latest_known: (last_commit.unwrap_or_default().term, 0),
            previous_active: None,
            last_refusal: None,
            is_founder: config.secrets.has_founder_mark(),
            promotion: None,
            federation_version: node_config.federation.version(),
            retry_time: Instant(0),
            backoff: Backoff::default(),
            join_time: Instant(0),
            maintenance_time: Instant(0),
            last_step_at: io.now.monotonic,
            is_stopping: false,
            exit: None,
            node_config,
            config,
        };
        replica.reload_list(io);
        replica.load_routes(&io.store);
        replica.follow_register(io, true);
        replica
    }

    pub fn get_state(&self) -> ReplicaState {
        let (term, is_active) = match &self.role {
            Role::Active(active) if self.exit.is_none() => (active.term, true),
            _ => (self.latest_known.0, false),
        };
        ReplicaState { register_id: self.register_id, term, is_active, exit: self.exit }
    }

    pub fn handle_input(&mut self, io: &mut Io<Reply>, input: Input<Command>) {
        let Some(input) = self.handle_own_input(io, input) else { return };
        if let Role::Active(active) = &mut self.role
            && active.links.route_input(&input)
        {
            return active.links.record_dials(io, |io| active.node.handle_input(io, input));
        }
        let input = self.client.handle_input(io, input);
        let Some(frame) = input.and_then(|input| self.peers.handle_input(io, input)) else {
            return;
        };
        match (&mut self.role, frame) {
            (_, PeerFrame { frame: ReplicaFrame::Tickets(tickets), .. }) => {
                self.client.add_tickets(tickets)
            }
            (_, PeerFrame { frame: ReplicaFrame::Location(location), .. }) => {
                self.handle_register_events(io);
                self.adopt_location(location);
                self.follow_register(io, false)
            }
            (
                Role::Following(receiver),
                PeerFrame { link, frame: ReplicaFrame::RecordPart(part), .. },
            ) if receiver.link == Some(link) => receiver.handle_part(io.now.monotonic, part),
            (Role::Active(active), frame) => active.handle_frame(io, &mut self.peers, frame),
            (_, frame) => self.peers.close_link(io, frame.link, "this replica has no such stream"),
        }
    }

    pub fn flush(&mut self, io: &mut Io<Reply>) {
        let now = io.now.monotonic;
        self.discount_own_pause(now);
        let is_maintenance_due = self.maintenance_time <= now;
        if is_maintenance_due {
            self.run_maintenance(io);
        }
        self.handle_register_events(io);
        self.follow_register(io, is_maintenance_due);
        let versions =
            self.peers.list_statuses().map(|(_, status)| election::get_known_version(status));
        self.latest_known = versions.fold(self.latest_known, Ord::max);
        if !matches!(self.role, Role::Active(_)) {
            self.flush_inactive(io);
        }
        self.flush_active(io);
        self.client.set_probe_answer(Some(self.build_probe_answer(now)));
        self.client.flush(io);
        let mut peers = std::mem::take(&mut self.peers);
        peers.flush(io, self.client.tickets(), self.location.as_ref(), |peer| {
            self.build_status(peer, now)
        });
        self.peers = peers;
        let state = self.get_state();
        self.config.state.send_if_modified(|shown| shown.replace(state) != Some(state));
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let role_timeout = match &self.role {
            Role::Waiting { .. } => None,
            Role::Following(receiver) => {
                let suspicion_time = receiver.get_suspicion_time();
                let is_pending = suspicion_time > self.last_step_at;
                is_pending.then(|| suspicion_time.min(self.last_step_at + MAX_STEP_INTERVAL))
            }
            Role::Active(active) => active.next_timeout(),
        };
        let retry_time = Some(self.retry_time).filter(|time| *time > self.last_step_at);
        let timeouts =
            [role_timeout, retry_time, self.client.next_timeout(), self.peers.next_timeout()];
        timeouts.into_iter().flatten().chain([self.maintenance_time]).min()
    }

    pub fn is_stopped(&self) -> bool {
        match &self.role {
            Role::Active(active) => active.node.is_stopped(),
            _ => true,
        }
    }

    fn get_own_key(&self) -> PublicKey {
        self.client.process().key
    }

    /// Returns the register, unless it is sealed, or a later one is known to exist or to have existed.
    fn get_current_register(&self) -> Option<&Register> {
        self.client.register().filter(|register| is_current(register, self.latest_known))
    }

    /// While this process did not run, it could not hear the others.
    fn discount_own_pause(&mut self, now: Instant) {
        let previous_step_at = std::mem::replace(&mut self.last_step_at, now);
        let pause = now.duration_since(previous_step_at).saturating_sub(MAX_STEP_INTERVAL);
        match &mut self.role {
            Role::Following(receiver) if receiver.get_suspicion_time() > previous_step_at => {
                receiver.extend_timeout(now, pause)
            }
            Role::Active(active) => active.extend_timeouts(now, pause),
            _ => {}
        }
    }

    fn run_maintenance(&mut self, io: &mut Io<Reply>) {
        self.maintenance_time = io.now.monotonic + MAINTENANCE_INTERVAL;
        self.load_routes(&io.store);
        if self.has_read_register && self.get_current_register().is_none() && self.may_request(io) {
            self.client.read_register();
        }
    }

    fn load_routes(&mut self, store: &Store) {
        while let Some(file) = read_version(store, self.federation_version + 1) {
            self.federation_version += 1;
            Federation::new(file)
                .iter()
                .for_each(|federation| self.client.set_federation(federation));
        }
        self.client.load_tickets(store);
    }

    fn reload_list(&mut self, io: &mut Io<Reply>) {
        match self.config.secrets.load_replica_list() {
            Ok(list) => self.list = list,
            Err(error) => tracing::warn!(%error, "the previous list of replicas stays in force"),
        }
        self.update_peers(io);
    }

    /// A replica that was away may lack the latest list, so it also admits those in the register.
    fn update_peers(&mut self, io: &mut Io<Reply>) {
        let register = self.client.register().filter(|_| !matches!(self.role, Role::Active(_)));
        let registered = register.into_iter().flat_map(|register| &register.replicas);
        let mut addresses = BTreeMap::from_iter(registered.map(|key| (*key, None)));
        let listed = self.list.replicas.iter();
        addresses.extend(listed.map(|replica| (replica.key, Some(replica.address.clone()))));
        addresses.remove(&self.get_own_key());
        self.peers.set_addresses(io, addresses);
    }

    fn handle_register_events(&mut self, io: &mut Io<Reply>) {
        while let Some(event) = self.client.poll_event() {
            match event {
                RegisterEvent::Changed(register) => {
                    (self.has_read_register, self.backoff) = (true, Backoff::default());
                    self.latest_known = self.latest_known.max((register.term, register.revision));
                    self.is_register_lost &= (register.term, register.revision) < self.latest_known;
                    self.track_register(&register);
                    if register.active != self.client.process() {
                        self.previous_active = Some(register.active.key);
                    }
                    let members = self.list_member_names(&register);
                    tracing::info!(
                        term = register.term,
                        ?members,
                        "the set of replicas has changed"
                    );
                    self.update_peers(io);
                }
                RegisterEvent::Missing => {
                    (self.has_read_register, self.is_register_lost) = (true, true)
                }
                RegisterEvent::Answered(result) => {
                    self.last_refusal = result.err();
                    if let Err(refusal) = result {
                        tracing::debug!(%refusal, "the group refused a change of the register");
                        self.retry_time =
                            io.now.monotonic + self.backoff.record_failure(RETRY_DELAYS);
                        self.refuse_promotion(io, refusal);
                    }
                }
                RegisterEvent::CloneDetected => {
                    let detail = "two running processes have the key of this replica";
                    match &mut self.role {
                        Role::Active(active) => {
                            active.node.raise_alert(io, AlertKind::Clone, detail.to_owned())
                        }
                        _ => tracing::error!("{detail}"),
                    }
                }
            }
        }
    }

    /// After a seal, the only request is its import.
    fn may_request(&self, io: &Io<Reply>) -> bool {
        self.seal.is_none() && !self.client.has_request() && self.retry_time <= io.now.monotonic
    }

    fn build_replacement(
        &self,
        io: &Io<Reply>,
        kind: ChangeKind,
        member_id: MemberId,
    ) -> RegisterChange {
        // Any replica but the founder was added to a register, even if it knows no term of it.
        let latest_known = self.latest_known.max((u64::from(!self.is_founder), 0));
        let (history, member) = ((latest_known, io.now.wall), (self.client.process(), member_id));
        election::build_replacement(kind, self.client.register(), history, member, &self.list)
    }

    fn flush_active(&mut self, io: &mut Io<Reply>) {
        let (process, may_request) = (self.client.process(), self.may_request(io));
        let Role::Active(active) = &mut self.role else { return };
        let stored = self.client.register();
        let current = stored.filter(|register| is_current(register, self.latest_known));
        let register = current.filter(|register| register.active == process);
        // A peer can report the term of this replica's rewrite before the group does.
        let is_deposed = current.is_some() != register.is_some()
            || self.latest_known.0 > active.term.max(active.requested_term);
        register.into_iter().for_each(|register| active.set_term(register.term));
        active.update_followers(io, &mut self.peers, register);
        let change = register.filter(|_| may_request).and_then(|register| {
            active.build_register_update(register, &self.list).or_else(|| {
                let is_movable = |hub: &HubId| {
                    *hub != self.client.invitation().hub
                        && self.client.federation().get_hub(*hub).is_some()
                };
                let hub = active.node.get_connected_default_hub().filter(is_movable)?;
                Some(register.build_update(|sealed| sealed.next_hub = Some(hub)))
            })
        });
        // This step's writes must be complete even if it is the last, so the machine flushes in any case.
        let has_new_secrets = active.flush(io);
        let (member_id, first_commit) = (active.member_id, active.first_commit);
        if has_new_secrets {
            self.reload_list(io);
            // The register may need the new list.
            self.retry_time = self.retry_time.max(io.now.monotonic + Duration::from_micros(1));
        }
        if is_deposed {
            tracing::warn!(
                term = self.latest_known.0,
                "a later term has begun; this replica restarts"
            );
            self.exit = Some(StoreDisposal::Reuse);
        } else if let Some(change) = change {
            self.client.compare_and_set(change);
        } else if self.is_register_lost && may_request && self.find_possible_successor().is_none() {
            tracing::warn!("the group has lost the register of this node; rewriting it");
            let change = self.build_replacement(io, ChangeKind::Rewrite, member_id);
            if let Role::Active(active) = &mut self.role {
                active.requested_term = change.register.term.max(active.requested_term);
            }
            self.client.compare_and_set(change);
        }
        if self.is_founder && io.is_synced(first_commit) {
            self.is_founder = !self.clear_founder_mark();
        }
        self.answer_reloads(io);
    }

    /// Returns whether that has succeeded.
    fn clear_founder_mark(&self) -> bool {
        let result = self.config.secrets.clear_founder_mark();
        result.inspect_err(|error| tracing::warn!(%error, "cannot clear the founder mark")).is_ok()
    }

    /// Returns a member that keeps this active replica from rewriting a lost register.
    fn find_possible_successor(&self) -> Option<PublicKey> {
        let Role::Active(active) = &self.role else { return None };
        election::find_possible_successor(
            active.list_members(),
            &self.peers,
            self.client.register(),
        )
    }

    fn build_probe_answer(&self, now: Instant) -> ProbeAnswer {
        let member_id = match &self.role {
            Role::Waiting { .. } => None,
            Role::Following(receiver) => receiver.is_complete.then_some(receiver.member_id),
            Role::Active(active) if active.is_disk_stalled(now) => return ProbeAnswer::Resigned,
            Role::Active(active) => Some(active.member_id),
        };
        ProbeAnswer::Running { member_id }
    }

    fn build_status(&self, peer: PublicKey, now: Instant) -> PeerStatus {
        let register = self.client.register();
        let (mut term, revision) = election::get_version(register);
        let listed_id = register.and_then(|register| register.get_member_id(self.get_own_key()));
        let role = match &self.role {
            &Role::Waiting { member_id, last_commit } => {
                let is_member = member_id.is_some() && member_id == listed_id;
                PeerRole::Waiting { last_commit, is_member }
            }
            Role::Following(receiver) if receiver.is_complete => PeerRole::Standby,
            Role::Following(_) => PeerRole::Joining,
            Role::Active(active) => {
                term = active.term;
                PeerRole::Active {
                    may_join: active.may_join(peer) && !self.is_founder && self.exit.is_none(),
                    is_disk_stalled: active.is_disk_stalled(now),
                }
            }
        };
        PeerStatus { store_format_version: FORMAT_VERSION, term, revision, role }
    }
}

fn is_current(register: &Register, latest_known: (u64, u64)) -> bool {
    register.next_hub.is_none() && (register.term, register.revision) >= latest_known
}
