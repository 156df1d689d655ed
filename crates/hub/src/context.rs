//! The state and services that all components of a hub share.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use zoweave_protocol::wire::{Capabilities, LinkError};
use zoweave_protocol::{
    AgentId, AlertKind, Federation, HubId, InvitationId, ProcessId, Settings, SigningKey,
};
use zoweave_runtime::alerts::AlertLog;
use zoweave_runtime::federation::load_latest_federation;
use zoweave_runtime::machine::{Io, LinkId};

use crate::broadcast::ROTATION_QUOTA_BYTES;
use crate::clocks::PeerClocks;
use crate::health::HEALTH_CHECK_INTERVAL;
use crate::invitation_policies::InvitationPolicies;
use crate::limits::LimitState;
use crate::links::Links;
use crate::primaries::Primaries;
use crate::relay::Quotas;
use crate::sessions::SessionLimits;
use crate::status::Measurements;
use crate::{Event, Predecessor, Reply};

/// What a hub's state machine is started with. None of it comes from the data directory.
#[derive(Debug, Clone)]
pub struct HubConfig {
    pub key: SigningKey,
    /// The version on disk at start. [`Context::federation`] is the version in force.
    pub federation: Federation,
    /// The versions that `federation` replaced on disk, in descending order.
    pub archived_federations: Vec<Federation>,
    pub settings: Settings,
    /// Addresses to dial instead of the federation file's, by hub name.
    pub peer_addresses: BTreeMap<String, String>,
    pub session_limits: SessionLimits,
    pub revoked_invitations: BTreeSet<InvitationId>,
    /// Whether the operator has drained the hub.
    pub is_drained: bool,
    pub quotas: Quotas,
    /// What this hub forwards for any one hub and its nodes. 0 refuses all tunnels.
    pub tunnel_bytes_per_second: u64,
    pub max_tunnel_count: usize,
    /// How many links to other hubs stay open while they are idle.
    pub warm_link_count: usize,
    /// How many hubs must ask for an agent to make it popular. With fewer, a listed agent would reveal
    /// one hub's contact, so only simulations lower it.
    pub popular_requester_count: usize,
    /// Rotations go to an aggregator while this many groups have some within a second. Only
    /// simulations lower it.
    pub busy_group_count: usize,
    /// A smaller federation has no aggregator, whom a dishonest hub could misuse. Only simulations
    /// lower it.
    pub min_aggregating_hub_count: usize,
    /// The stored rotations per origin. Cosigners rely on all hubs having the same value, so it is
    /// not a setting; only simulations lower it.
    pub rotation_quota_bytes: u64,
    /// How often an idle hub tests its cosigners with an empty round, and assesses its health. Only
    /// simulations, which run for days, raise it.
    pub health_check_interval: Duration,
    /// The data directory's creation time since the Unix epoch, if its file system records one.
    pub directory_created_at: Option<Duration>,
    /// What the process announces. Only simulations of other releases change it.
    pub capabilities: Capabilities,
    /// Set if this process has just stopped the previous release on the same store.
    pub predecessor: Option<Predecessor>,
}

impl HubConfig {
    /// A quarter of a gigabit link.
    pub const DEFAULT_TUNNEL_BYTES_PER_SECOND: u64 = 32 << 20;
    /// The five cosigners of a group can then carry 8,000 of its nodes.
    pub const MAX_TUNNEL_COUNT: usize = 4096;
    /// Bounds what idle links cost in a federation of any size; see journal/round-trips.md.
    pub const DEFAULT_WARM_LINK_COUNT: usize = 128;

    /// Returns a configuration with default settings and limits.
    pub fn new(key: SigningKey, federation: Federation) -> Self {
        Self {
            key,
            federation,
            archived_federations: Vec::new(),
            settings: Settings::default(),
            peer_addresses: BTreeMap::new(),
            session_limits: SessionLimits::default(),
            revoked_invitations: BTreeSet::new(),
            is_drained: false,
            quotas: Quotas::default(),
            tunnel_bytes_per_second: Self::DEFAULT_TUNNEL_BYTES_PER_SECOND,
            max_tunnel_count: Self::MAX_TUNNEL_COUNT,
            warm_link_count: Self::DEFAULT_WARM_LINK_COUNT,
            popular_requester_count: 3,
            busy_group_count: 16,
            min_aggregating_hub_count: 130,
            rotation_quota_bytes: ROTATION_QUOTA_BYTES,
            health_check_interval: HEALTH_CHECK_INTERVAL,
            directory_created_at: None,
            capabilities: Capabilities::SUPPORTED,
            predecessor: None,
        }
    }
}

/// A component's view of the hub during one call.
pub struct Context<'a> {
    pub io: &'a mut Io<Reply>,
    pub config: &'a HubConfig,
    pub hub_id: HubId,
    pub process_id: ProcessId,
    pub federation: &'a mut Federation,
    pub links: &'a mut Links,
    pub(crate) primaries: &'a mut Primaries,
    pub(crate) peer_clocks: &'a mut PeerClocks,
    pub(crate) invitation_policies: &'a mut InvitationPolicies,
    pub(crate) alerts: &'a mut AlertLog,
    pub(crate) limits: &'a mut LimitState,
    pub(crate) measurements: &'a mut Measurements,
    pub(crate) events: &'a mut VecDeque<Event>,
}

/// Owns what a [`Context`] borrows.
pub(crate) struct SharedState {
    config: HubConfig,
    hub_id: HubId,
    process_id: ProcessId,
    federation: Federation,
    pub(crate) links: Links,
    primaries: Primaries,
    peer_clocks: PeerClocks,
    invitation_policies: InvitationPolicies,
    alerts: AlertLog,
    limits: LimitState,
    measurements: Measurements,
    events: VecDeque<Event>,
}

impl SharedState {
    pub(crate) fn new(config: HubConfig, io: &mut Io<Reply>) -> Self {
        Self {
            hub_id: config.key.public_key().into(),
            process_id: ProcessId(io.generate_bytes()),
            federation: load_latest_federation(&mut io.store, &config.federation),
            links: Links::default(),
            primaries: Primaries::default(),
            peer_clocks: PeerClocks::default(),
            invitation_policies: InvitationPolicies::load(&io.store, &config),
            alerts: AlertLog::load(&io.store),
            limits: LimitState::default(),
            measurements: Measurements::default(),
            events: VecDeque::new(),
            config,
        }
    }

    pub(crate) fn create_context<'a>(&'a mut self, io: &'a mut Io<Reply>) -> Context<'a> {
        let Self {
            config,
            hub_id,
            process_id,
            federation,
            links,
            primaries,
            peer_clocks,
            invitation_policies,
            alerts,
            limits,
            measurements,
            events,
        } = self;
        Context {
            io,
            config,
            hub_id: *hub_id,
            process_id: *process_id,
            federation,
            links,
            primaries,
            peer_clocks,
            invitation_policies,
            alerts,
            limits,
            measurements,
            events,
        }
    }
}

impl Context<'_> {
    /// Queues `event` for every component, within this step.
    pub fn emit(&mut self, event: Event) {
        self.events.push_back(event);
    }

    /// Whether this hub is `home` or one of its cosigners.
    pub fn is_member_of(&self, home: HubId) -> bool {
        self.federation.get_group(home).is_some_and(|group| group.contains(self.hub_id))
    }

    pub fn raise_alert(&mut self, kind: AlertKind, agent: Option<AgentId>, detail: String) {
        self.alerts.raise(self.io, kind, agent, detail);
    }

    /// Raises an alert that the node on `link` caused.
    pub fn raise_node_alert(
        &mut self,
        kind: AlertKind,
        agent: AgentId,
        link: LinkId,
        detail: String,
    ) {
        let home = self.links.get_node_home(link);
        let invitation = home.and_then(|home| self.links.get_invitation_from(home, link));
        self.alerts.raise_for_invitation(self.io, kind, Some(agent), invitation, detail);
    }

    /// Tells a peer that broke the protocol what it did, and closes its link.
    pub fn reject_link(&mut self, link: LinkId, error: LinkError) {
        tracing::debug!(?link, ?error, "closing link after a protocol error");
        self.io.send_early(link, error);
        self.close_link(link);
    }

    /// Rejects a `frame` that the role of `link` does not permit.
    pub fn reject_frame(&mut self, link: LinkId, frame: &str) {
        let Some(role) = self.links.get_role(link) else { return };
        self.reject_link(
            link,
            LinkError::UnexpectedFrame { frame: frame.to_owned(), role: format!("{role:?}") },
        );
    }
}
