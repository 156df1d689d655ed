//! The state and services that all components of a hub share.

use std::collections::VecDeque;

use zoweave_protocol::wire::LinkError;
use zoweave_protocol::{AgentId, AlertKind, Federation, HubId, ProcessId};
use zoweave_runtime::alerts::AlertLog;
use zoweave_runtime::federation::load_latest_federation;
use zoweave_runtime::machine::{Io, LinkId};

use crate::clocks::PeerClocks;
use crate::invitation_policies::InvitationPolicies;
use crate::limits::LimitState;
use crate::links::Links;
use crate::measurements::Measurements;
use crate::primaries::Primaries;
use crate::{Event, HubConfig, Reply};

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
