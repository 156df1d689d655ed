//! The node's own agents, as the later components use them.
//!
//! | Part | State |
//! |---|---|
//! | [`keys`] | Each agent's log, private keys and phase, and the rotation secrets. It sends no frame. |
//! | [`sessions`] | Each agent's login, epoch, notice and state version. It signs no event. |
//! | [`cosigners`] | The tips that are being submitted to a group without its home hub |
//!
//! Frames ([`verdicts`]), commands and timers only update that state and schedule the agent. The
//! flush then asks [`planner`] for each scheduled agent's next action, and performs the actions in
//! batches. No path therefore depends on the order of the inputs, and an interrupted procedure
//! resumes from the stored state. docs/protocol/sessions.md gives the rules.

mod agent;
mod cosigners;
mod enrollments;
pub mod keys;
mod move_preparations;
mod owner_proofs;
mod planner;
mod removal;
pub mod sessions;
mod verdicts;

use std::time::Duration;

use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::send_identity::SendIdentity;
use zoweave_protocol::session_log::{LoggedClaim, SessionEntry};
use zoweave_protocol::wire::session::Confirmation;
use zoweave_protocol::{AgentId, DecryptionKey, HubId, Instant, KeyEvent, StateVersion, Timestamp};
use zoweave_runtime::scheduling::Job;
use zoweave_runtime::{LinkId, Store, Timers};

pub use self::agent::{Agent, Attached};
use self::cosigners::Cosigners;
use self::enrollments::Enrollments;
use self::keys::{Controller, Keys, Phase, RecoveryCause, RotationRequest};
use self::move_preparations::MovePreparations;
pub(crate) use self::owner_proofs::{
    MAX_LOST_ROTATION_COUNT, RESTORED_LOG_MIGRATION, raise_rotation_bound,
};
use self::sessions::Sessions;
use crate::keyring::Change;
use crate::keyring::writer::WriteOwner;
use crate::links::Links;
use crate::{Context, Event};

/// Old decryption keys are kept for over a week, so their deletion need not be prompt.
const KEY_DELETION_INTERVAL: Duration = Duration::from_hours(1);

pub struct Identity {
    pub keys: Keys,
    sessions: Sessions,
    cosigners: Cosigners,
    enrollments: Enrollments,
    move_preparations: MovePreparations,
    /// The sequence numbers from which and up to which each agent repeats its lost rotations.
    rotation_targets: HashMap<AgentId, (u32, u32)>,
    timers: Timers<Timer>,
    /// The version under which the agents were assigned to their links.
    federation_version: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Timer {
    BypassHub(AgentId),
    DepartureVerdict(AgentId),
    /// Checks again for a secret.
    Replan(AgentId),
    /// Ends the delay after a rotation has failed.
    RetryRotation(AgentId),
    DeleteOldKeys,
}

impl Identity {
    pub fn find_agent(&self, name: &str) -> Option<AgentId> {
        self.keys.ids_by_name().get(name).copied()
    }

    /// As [`Self::find_agent`], for a name in an API request.
    pub fn require_agent(&self, name: &str) -> Result<Agent<'_>, ApiError> {
        let agent = self.find_agent(name).and_then(|id| self.get_agent(id));
        agent.ok_or_else(|| {
            let reason = match (self.keys.has_all_agents, self.keys.is_discovering) {
                (true, _) => return ApiError::unknown_agent(name),
                (_, true) => "its hubs have not listed its agents yet",
                (_, false) => "it cannot regain agents without its rotation secret",
            };
            let message = format!("this node's data has no agent named {name:?}, and {reason}");
            ApiError::new(ErrorCode::Unavailable, message)
        })
    }

    pub fn get_agent(&self, id: AgentId) -> Option<Agent<'_>> {
        Some(self.build_agent(self.keys.get(id)?))
    }

    /// Agents keep their index, and new ones get the next. Sub-agents have none.
    pub fn get_agent_at(&self, index: usize) -> Option<Agent<'_>> {
        Some(self.build_agent(self.keys.get_at(index)?))
    }

    pub fn list_agents(&self) -> impl Iterator<Item = Agent<'_>> {
        self.keys.iter().map(|controller| self.build_agent(controller))
    }

    fn build_agent<'a>(&'a self, controller: &'a Controller) -> Agent<'a> {
        let session = &self.sessions[controller.id()];
        Agent { controller, session, has_lost_link: self.sessions.has_lost_link(session) }
    }

    /// Returns `None` unless the agent may claim, acknowledge and transmit.
    pub fn get_attached(&self, id: AgentId) -> Option<Attached<'_>> {
        self.get_agent(id)?.get_attached()
    }

    /// Whether the hubs have shown that the store lacks no agent.
    pub fn has_all_agents(&self) -> bool {
        self.keys.has_all_agents
    }

    /// Returns the key that event `sequence_number` introduced, while envelopes for it can arrive.
    pub fn get_decryption_key(
        &self,
        store: &Store,
        id: AgentId,
        sequence_number: u32,
    ) -> Option<DecryptionKey> {
        self.keys.get(id)?.get_decryption_key(store, sequence_number)
    }

    /// Returns at most `limit` events of the agent's log, from the sequence number `first` on.
    pub fn read_log(&self, store: &Store, id: AgentId, first: u32, limit: usize) -> Vec<KeyEvent> {
        keys::read_log(store, id, first, limit)
    }

    /// See [`Sessions::prioritize_attach`].
    pub fn prioritize_attach(&mut self, id: AgentId) {
        self.sessions.prioritize_attach(id);
        self.prioritize_enrollment(id);
    }

    /// See [`Sessions::advance_version`].
    pub fn advance_version(&mut self, context: &mut Context, id: AgentId) {
        self.sessions.advance_version(context, id);
    }

    /// See [`Sessions::request_confirmation`].
    pub fn request_confirmation(&mut self, context: &mut Context, id: AgentId) -> StateVersion {
        self.sessions.request_confirmation(context, id, None, Confirmation::Immediate)
    }

    /// As [`Self::request_confirmation`], for a version that no message waits for.
    pub fn request_deferred_confirmation(
        &mut self,
        context: &mut Context,
        id: AgentId,
    ) -> StateVersion {
        self.sessions.request_confirmation(context, id, None, Confirmation::Deferred)
    }

    /// Adds a message to the attached agent's entry, and returns the version that confirms it.
    pub fn report_claim(
        &mut self,
        context: &mut Context,
        id: AgentId,
        claim: LoggedClaim,
    ) -> StateVersion {
        self.sessions.request_confirmation(context, id, Some(claim), Confirmation::Immediate)
    }

    /// See [`Sessions::report_delivery`].
    pub fn report_delivery(&mut self, context: &mut Context, id: AgentId, claim: LoggedClaim) {
        let delivery = claim.authenticate_delivery(self.keys[id].decryption_key());
        self.sessions.report_delivery(context, id, delivery);
    }

    /// See [`Sessions::has_lost_delivery`].
    pub fn has_lost_delivery(&self, context: &Context, id: AgentId, claim: LoggedClaim) -> bool {
        self.sessions.has_lost_delivery(&context.io.store, id, claim)
    }

    pub fn get_imported_expiry(
        &self,
        context: &Context,
        id: AgentId,
        digest: [u8; 16],
    ) -> Option<Timestamp> {
        self.sessions.get_imported_expiry(&context.io.store, id, digest)
    }

    /// See [`Sessions::may_lack_import`].
    pub fn may_lack_import(
        &self,
        context: &Context,
        id: AgentId,
        fence: u32,
        send: Option<SendIdentity>,
        claim: LoggedClaim,
    ) -> bool {
        self.sessions.may_lack_import(&context.io.store, id, fence, send, claim)
    }

    /// See [`Sessions::has_ordered_import`].
    pub fn has_ordered_import(&self, context: &Context, id: AgentId, claim: LoggedClaim) -> bool {
        self.sessions.has_ordered_import(&context.io.store, id, claim)
    }

    /// Whether the agent has recovered, and has yet to import its entry.
    pub fn awaits_import(&self, id: AgentId) -> bool {
        self.sessions.describe_state(&self.keys[id]).is_recovering
    }

    /// Answers [`Event::ClaimsRequired`].
    pub fn supply_claims(&mut self, context: &mut Context, id: AgentId, entry: SessionEntry) {
        self.sessions.supply_claims(context, id, entry);
    }

    /// See [`Sessions::delete_imported_claim`].
    pub fn delete_imported_claim(&self, context: &mut Context, id: AgentId, claim: LoggedClaim) {
        self.sessions.delete_imported_claim(&mut context.io.store, id, claim);
    }

    /// See [`Sessions::may_have_lost_claim`].
    pub fn may_have_lost_claim(
        &self,
        context: &Context,
        id: AgentId,
        number: u32,
        send: Option<SendIdentity>,
        build_claim: impl FnOnce() -> LoggedClaim,
    ) -> bool {
        self.sessions.may_have_lost_claim(context.io, id, number, send, build_claim)
    }

    pub(crate) fn start(context: &mut Context, links: &mut Links) -> Self {
        let mut keys = Keys::load(context);
        if let Some(error) = keys.diagnose_secrets(None) {
            tracing::error!(%error, "restore the secrets directory from its backup");
        }
        for invitation in keys.secrets.invitations() {
            links.set_invitation(context, invitation.clone());
        }
        links.connect_to_group(keys.secrets.default_hub());
        let mut cosigners = Cosigners::default();
        for controller in keys.iter_all() {
            if controller.has_unacknowledged_emergency(&context.io.store) {
                cosigners.submit_tip(context, controller);
            }
        }
        let sessions = Sessions::load(context, &keys);
        let federation_version = context.federation.version();
        let mut timers = Timers::new();
        timers.set(Timer::DeleteOldKeys, context.io.now.monotonic);
        owner_proofs::apply_restore_mark(&mut context.io.store, &keys);
        let (enrollments, move_preparations, rotation_targets) = Default::default();
        Self {
            keys,
            sessions,
            cosigners,
            enrollments,
            move_preparations,
            rotation_targets,
            timers,
            federation_version,
        }
    }

    pub(crate) fn add_agent(&mut self, context: &mut Context, agent: keys::NewAgent) {
        // Only a listed agent tells an emptied store from that of a new node.
        let reveals_restore = agent.recovery_cause.is_some() && self.keys.iter().next().is_none();
        if let Some(controller) = self.keys.add_agent(context, agent) {
            self.sessions.add_agent(controller, Default::default());
            if reveals_restore {
                owner_proofs::mark_restore_unchecked(&mut context.io.store);
            }
        }
    }

    pub(crate) fn schedule_unattached_agents(&mut self) {
        self.sessions.schedule_unattached_agents();
    }

    pub(crate) fn schedule_agent(&mut self, id: AgentId) {
        self.sessions.schedule(id);
    }

    /// Plans the rotations again that the journal requires, since a secret has been supplied.
    pub(crate) fn resume_rotations(&mut self) {
        for controller in self.keys.iter().filter(|controller| controller.lacks_secret) {
            self.sessions.schedule(controller.id());
        }
    }

    /// Merges `request` into the agent's pending rotation. One event serves all requests so far. A move
    /// first waits until its new group stores the log.
    pub(crate) fn request_rotation(&mut self, id: AgentId, request: RotationRequest, now: Instant) {
        match request.change {
            Some(Change::Move(hub)) if self.keys[id].pending_change() != request.change => {
                self.move_preparations.add_move(id, hub, request, now)
            }
            _ => self.schedule_rotation(id, request, now),
        }
    }

    /// Whether the federation still has a member of the last group of `home`.
    pub(crate) fn has_group_members(&mut self, context: &Context, home: HubId) -> bool {
        self.cosigners.load_group(context, home).is_some()
    }

    pub(crate) fn cancel_move_preparation(&mut self, id: AgentId) {
        self.move_preparations.remove_move(id);
    }

    fn schedule_rotation(&mut self, id: AgentId, request: RotationRequest, now: Instant) {
        self.keys[id].request_rotation(request, now);
        if self.keys[id].has_urgent_rotation() {
            self.sessions.prioritize_attach(id);
            self.sessions.schedule_first(id);
        } else {
            self.sessions.schedule(id);
        }
    }

    /// Lets an agent in `conflict` or `needs_secret` recover, whichever process is attached.
    pub(crate) fn take_over_agent(&mut self, context: &mut Context, id: AgentId) {
        self.timers.cancel(&Timer::RetryRotation(id));
        self.sessions.schedule(id);
        if self.keys[id].take_over(context) || self.sessions[id].owner_proof_state.is_some() {
            self.sessions.detach(context, id);
        }
    }

    pub(crate) fn handle_link_closed(&mut self, context: &Context, link: LinkId, is_refused: bool) {
        self.cosigners.handle_link_closed(link, context.io.now.monotonic, is_refused);
        self.sessions.finish_leaving(link);
    }

    pub(crate) fn handle_event(&mut self, context: &mut Context, links: &mut Links, event: &Event) {
        match *event {
            Event::LinkUp { slot, .. } => self.sessions.handle_link_up(links, slot),
            Event::ExtraLinkUp { slot } => self.sessions.move_agents(links, slot),
            Event::LinkDown { slot, link, .. } => {
                self.move_preparations.handle_link_down(link, context.io.now.monotonic);
                self.sessions.detach_slot(links, slot, link)
            }
            Event::KeyringWritten { owner: WriteOwner::Agent(agent), ref result } => match result {
                Ok(()) => self.sessions.schedule(agent),
                Err(error) => self.cancel_rotation(context, agent, error.clone()),
            },
            Event::AgentRecovered { agent, has_raised_alert: true, .. } => {
                self.sessions.record_recovery_alert(&mut context.io.store, agent)
            }
            Event::PeerDuplicitous { agent } if self.keys.get(agent).is_some() => {
                self.sessions.detach(context, agent);
                self.keys[agent].block(context, Phase::Duplicitous);
            }
            _ => {}
        }
    }

    pub(crate) fn flush(&mut self, context: &mut Context, links: &mut Links) {
        self.sessions.flush(context, links, &self.keys);
        while let Some(timer) =
            self.timers.pop_due_within_budget(context.io, Job("rotation timeouts"), 1)
        {
            self.handle_timer(context, timer);
        }
        let version = context.federation.version();
        if std::mem::replace(&mut self.federation_version, version) != version {
            self.sessions.schedule_unattached_agents();
        }
        self.run_scheduled_agents(context, links);
        self.send_move_preparations(context, links);
        self.sessions.request_login_grants(context, links);
        self.cosigners.flush(context, links, &self.keys, &self.sessions);
        self.keys.secrets.flush(context);
    }

    pub(crate) fn next_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.timers.next(),
            self.sessions.next_timeout(),
            self.cosigners.next_timeout(),
            self.enrollments.next_timeout(),
            self.move_preparations.next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    pub(crate) fn begin_stop(&mut self, context: &mut Context, links: &mut Links) {
        self.sessions.begin_stop(context, links);
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.sessions.is_stopped()
    }

    fn handle_timer(&mut self, context: &mut Context, timer: Timer) {
        match timer {
            Timer::BypassHub(id) | Timer::Replan(id) | Timer::RetryRotation(id) => {
                self.sessions.schedule(id)
            }
            Timer::DepartureVerdict(id) => {
                let cause = RecoveryCause::DetachedRotation;
                self.keys[id].record_departure_verdict(context, Some(cause));
                self.sessions.schedule(id);
            }
            Timer::DeleteOldKeys => {
                let is_finished = keys::delete_expired_keys(context.io)
                    && self.sessions.delete_expired_imports(context.io);
                let delay =
                    if is_finished { KEY_DELETION_INTERVAL } else { Duration::from_secs(1) };
                self.timers.set(timer, context.io.now.monotonic + delay);
            }
        }
    }
}
