//! The links of nodes: admission by invitation, revocation, and the end of a link.

use std::time::Duration;

use zoweave_protocol::collections::{Cache, HashMap, HashSet};
use zoweave_protocol::wire::session::{LoginPurpose, ProcessProof};
use zoweave_protocol::wire::{EarlyFrame, LinkError, SessionFrame};
use zoweave_protocol::{AgentId, Digest, HubId, Invitation, InvitationId, ProcessId};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::Coalescer;

use super::limits::Charge;
use super::reports::BatchWaiter;
use super::{Sessions, Timer};
use crate::Context;
use crate::limits::Limit;
use crate::links::{LinkRole, NodeCredential};
use crate::views::Views;

/// A node with one link per agent presents one invitation thousands of times.
const VERIFIED_INVITATION_CAPACITY: usize = 4096;
/// A process matters only while an older link is open, and an entry takes about 40 bytes.
const JOINED_PROCESS_CAPACITY: usize = 65_536;

/// Lets one pass over the waiting logins serve all links that close together.
const DISCARD_DELAY: Duration = Duration::from_secs(1);

/// Follows [`SessionFrame::Leave`]. No session has it.
const LEFT_GENERATION: u64 = u64::MAX;

pub(super) struct Admission {
    /// The TLS exporter values of the links that have not joined.
    pub bindings: HashMap<LinkId, Digest>,
    verified_invitations: Cache<Invitation, ()>,
    /// The link on which each node process joined last, even if it has closed.
    pub latest_links: Cache<ProcessId, LinkId>,
}

pub(super) struct NodeLink {
    /// The group whose agents log in on this link.
    pub home: HubId,
    pub binding: Digest,
    pub invitation: InvitationId,
    pub process_id: ProcessId,
    /// The group's, or [`LEFT_GENERATION`].
    pub generation: u64,
    pub attached_count: usize,
    pub sent_probe: u64,
    pub answered_probe: u64,
    /// The agents with a login that waits for this link's probe reply.
    pub probing_agents: HashSet<AgentId>,
    pub link_checks: Coalescer,
    _charge: Charge,
}

impl NodeLink {
    pub fn is_leaving(&self) -> bool {
        self.generation == LEFT_GENERATION
    }
}

impl Default for Admission {
    fn default() -> Self {
        Self {
            bindings: HashMap::default(),
            verified_invitations: Cache::new(VERIFIED_INVITATION_CAPACITY),
            latest_links: Cache::new(JOINED_PROCESS_CAPACITY),
        }
    }
}

impl Admission {
    pub fn check_invitation(
        &mut self,
        context: &Context,
        invitation: Invitation,
    ) -> Result<NodeCredential, LinkError> {
        let Invitation { hub, id, .. } = invitation;
        if hub != context.hub_id {
            return Err(LinkError::WrongHub {
                invitation: id,
                actual: hub,
                expected: context.hub_id,
            });
        }
        if context.is_invitation_revoked(hub, id) {
            return Err(LinkError::RevokedInvitation(id));
        }
        if self.verified_invitations.get(&invitation).is_none() {
            invitation
                .verify_signature()
                .map_err(|error| LinkError::from_invalid_value("invitation", error))?;
            self.verified_invitations.insert(invitation, ());
        }
        Ok(NodeCredential { home: hub, invitation: id, account: id })
    }
}

impl Sessions {
    /// `credential` is the result of checking the invitation or the ticket.
    pub(super) fn handle_join(
        &mut self,
        context: &mut Context,
        views: &Views,
        link: LinkId,
        credential: Result<NodeCredential, LinkError>,
        process: ProcessProof,
    ) {
        let (Some(binding), Some(LinkRole::Unauthenticated)) =
            (self.admission.bindings.swap_remove(&link), context.links.get_role(link))
        else {
            return context.reject_frame(link, "Join");
        };
        if self.is_stopping {
            return context.close_link(link);
        }
        let credential @ NodeCredential { home, account: id, .. } = match credential {
            Ok(credential) => credential,
            Err(error) => return context.reject_link(link, error),
        };
        let Some(process_id) = process.verify(binding) else {
            let reason = "its signature is not for this link's channel binding";
            return context
                .reject_link(link, LinkError::from_invalid_value("process proof", reason));
        };
        let limits = context.config.session_limits;
        let limit = limits.links.get().div_ceil(2);
        if home != context.hub_id
            && self.groups.get(&home).is_some_and(|group| group.links.len() >= limit)
        {
            let error = LinkError::from_limit(
                format!("links of the nodes of hub {home}"),
                limit + 1,
                limit,
            );
            return context.reject_for_limit(link, Limit::Links, error);
        }
        let Some(charge) = self.limiter.admit_link(limits, id) else {
            let limit = limits.links.get();
            let error =
                LinkError::from_limit(format!("links of invitation {id}"), limit + 1, limit);
            return context.reject_for_limit(link, Limit::Links, error);
        };
        if !context.require_read_budget(link, id) {
            return;
        }
        let node = NodeLink {
            home,
            binding,
            invitation: id,
            process_id,
            generation: self.groups.entry(home).or_default().generation,
            attached_count: 0,
            sent_probe: 0,
            answered_probe: 0,
            probing_agents: HashSet::default(),
            link_checks: Coalescer::default(),
            _charge: charge,
        };
        context.admit_node(link, credential);
        self.nodes.insert(link, node);
        self.admission.latest_links.insert(process_id, link);
        context.io.send_early(link, EarlyFrame::new(SessionFrame::Joined));
        if let Some(view) = views.get_view(home) {
            context.io.send_early(link, EarlyFrame::new(SessionFrame::View(view)));
        }
        let group = &mut self.groups[&home];
        group.links.insert(link);
        group.is_guest = home != context.hub_id;
        self.waiting_mail.add_link(home, process_id, link);
    }

    pub(super) fn accepts_logins(&self, link: LinkId) -> bool {
        self.nodes.get(&link).is_some_and(|node| !node.is_leaving())
    }

    /// Counts queued work against the link's invitation, or closes the link if that has too much.
    pub(super) fn charge_link(
        &mut self,
        context: &mut Context,
        link: LinkId,
        entry_count: usize,
    ) -> Option<Charge> {
        let charge = self.limiter.charge_entries(self.nodes[&link].invitation, entry_count);
        charge.map_err(|error| context.reject_link(link, error)).ok()
    }

    pub(super) fn handle_link_closed(&mut self, context: &mut Context, link: LinkId) {
        self.admission.bindings.swap_remove(&link);
        let Some(node) = self.nodes.swap_remove(&link) else { return };
        let group = &mut self.groups[&node.home];
        group.links.swap_remove(&link);
        self.waiting_mail.remove_link(node.home, node.process_id, link);
        self.timers.cancel(&Timer::Probe(link));
        self.due_agents.extend(node.probing_agents);
        for purpose in
            [LoginPurpose::RoutineRotations, LoginPurpose::IdleAgents, LoginPurpose::IdleResumes]
        {
            group.get_requests_mut(purpose).remove_link(node.invitation, link);
        }
        if !self.waiting_logins.is_empty() {
            self.timers
                .set_if_earlier(Timer::DiscardLogins, context.io.now.monotonic + DISCARD_DELAY);
        }
    }

    pub(super) fn handle_leave(&mut self, context: &mut Context, views: &mut Views, link: LinkId) {
        let node = &mut self.nodes[&link];
        if node.is_leaving() {
            return;
        }
        (node.generation, node.attached_count) = (LEFT_GENERATION, 0);
        match views.flush_reports(context.io.now.monotonic, node.home) {
            Some(batch) => self.groups[&node.home].add_waiter(batch, BatchWaiter::Leave(link)),
            None => context.io.send(link, SessionFrame::Left),
        }
        self.due_agents.extend(std::mem::take(&mut node.probing_agents));
    }
}
