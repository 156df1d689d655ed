//! Signs and stores rotations.
//!
//! An ordinary event depends only on the secret and the prior tip, so a restored node repeats it
//! byte for byte. An event that makes a [`Change`] does not. It therefore directly follows an
//! ordinary event of the same process, which has repeated whatever event a restore hid, and it is
//! recorded in the keyring's journal before it is signed. From then on this node signs nothing else
//! at that sequence number, whatever backup it starts from.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_client::types::{ApiError, ErrorCode, EventData};
use zoweave_protocol::delegation::Revocation;
use zoweave_protocol::key_log::{AgentKeys, RotationKind};
use zoweave_protocol::{
    AgentId, Instant, KeyEvent, KeyState, Name, Registration, RotationReason, RotationSecret,
    SigningKey, Statement, parallel,
};
use zoweave_runtime::Store;

use super::departure::Departure;
use super::presigning::PresignedRotation;
use super::{Controller, Keys, Phase, RecoveryCause, ResealingState, SigningPermit, tables};
use crate::keyring::Change;
use crate::{Context, Event};

/// How long an urgent rotation waits for a reachable hub to attach the agent. Rotating while
/// detached ends the agent's tasks, which a verdict that is on its way would avoid.
const HUB_BYPASS_DELAY: Duration = Duration::from_millis(500);

/// What an operator or an application asks for.
#[derive(Debug, Clone, Copy, Default)]
pub struct RotationRequest {
    pub is_emergency: bool,
    pub change: Option<Change>,
    /// Whether to go through the cosigners if the home hub does not attach the agent.
    pub may_bypass_hub: bool,
}

/// A rotation whose last event is not yet signed. A change takes an ordinary event and then a second.
#[derive(Default)]
pub(super) struct PendingRotation {
    /// What this process was asked for.
    requested: Option<RotationRequest>,
    /// A move, retirement or revocation that waits for the requested replacement of the secret.
    pub(super) deferred: Option<RotationRequest>,
    /// What the journal requires after the latest known event.
    required: Option<RotationRequest>,
    /// The sequence number of the ordinary event that this process signed for the change.
    prepared_sequence_number: Option<u32>,
    bypass_time: Option<Instant>,
    /// See [`super::presigning`].
    pub(super) presigned: Vec<PresignedRotation>,
}

/// An agent's next event.
pub struct RotationDraft {
    name: Name,
    prior: KeyState,
    change: Option<Change>,
    statement: Statement,
    source: EventSource,
}

enum EventSource {
    Secrets {
        secret: RotationSecret,
        /// The secret of the event's keys. It differs from `secret` if the event replaces that.
        next_secret: RotationSecret,
    },
    Presigned(Box<PresignedRotation>),
}

/// An event with all else that its commit needs from the secret.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SignedRotation {
    pub event: KeyEvent,
    keys: AgentKeys,
    registration: Registration,
}

impl SignedRotation {
    pub(super) fn sign(
        name: &Name,
        (secret, next_secret): (&RotationSecret, &RotationSecret),
        prior: &KeyState,
        change: Option<Change>,
        statement: Statement,
    ) -> Result<Self, ApiError> {
        let kind = match change {
            None => RotationKind::Ordinary,
            Some(Change::ReplaceSecret(_)) => RotationKind::ReplaceSecret(next_secret),
            Some(Change::Move(hub)) => RotationKind::Move(hub),
            Some(Change::Retire) => RotationKind::Retire,
            Some(Change::Revoke(revocation)) => RotationKind::Revoke(revocation),
        };
        let event = (secret.build_rotation(name, prior, kind, statement))
            .map_err(|error| ApiError::new(ErrorCode::InvalidState, error.to_string()))?;
        let keys = next_secret.derive_keys(name, event.sequence_number());
        Ok(Self { keys, registration: build_registration(next_secret, name, &event), event })
    }
}

impl RotationDraft {
    pub fn derive_prior_signing_key(&self) -> SigningKey {
        match &self.source {
            EventSource::Secrets { secret, .. } => {
                secret.derive_keys(&self.name, self.prior.tip.sequence_number).signing_key
            }
            EventSource::Presigned(presigned) => presigned.prior_signing_key.clone(),
        }
    }

    fn sign_event(&self, permit: &SigningPermit) -> Result<SignedRotation, ApiError> {
        let Self { name, prior, change, statement, source } = self;
        assert_eq!(permit.tip, prior.tip, "a permit applies to the successor of its tip");
        match source {
            EventSource::Secrets { secret, next_secret } => {
                SignedRotation::sign(name, (secret, next_secret), prior, *change, *statement)
            }
            EventSource::Presigned(presigned) => {
                let signed = presigned.signed.clone();
                let event = signed.event.with_statement(*statement, &signed.keys.signing_key);
                Ok(SignedRotation { event, ..signed })
            }
        }
    }
}

impl RotationRequest {
    /// The change of `self` takes precedence.
    fn merge(self, other: Self) -> Self {
        Self {
            is_emergency: self.is_emergency || other.is_emergency,
            change: self.change.or(other.change),
            may_bypass_hub: self.may_bypass_hub || other.may_bypass_hub,
        }
    }
}

impl PendingRotation {
    fn merge_requests(&self) -> RotationRequest {
        self.requested.unwrap_or_default().merge(self.required.unwrap_or_default())
    }
}

impl Controller {
    pub fn has_pending_rotation(&self) -> bool {
        self.rotation.is_some()
    }

    pub fn has_urgent_rotation(&self) -> bool {
        self.has_emergency_rotation() || self.bypass_time().is_some()
    }

    pub fn pending_change(&self) -> Option<Change> {
        self.rotation.as_ref()?.merge_requests().change
    }

    /// The part of the pending rotation that does not come from the journal.
    pub fn get_requested_rotation(&self) -> Option<RotationRequest> {
        self.rotation.as_ref()?.requested
    }

    pub fn has_required_rotation(&self) -> bool {
        self.rotation.as_ref().is_some_and(|rotation| rotation.required.is_some())
    }

    /// Whether this process has signed the latest event in preparation of the pending change.
    pub(super) fn is_change_prepared(&self) -> bool {
        let prepared =
            self.rotation.as_ref().and_then(|rotation| rotation.prepared_sequence_number);
        prepared == Some(self.latest_key_state().tip.sequence_number)
    }

    /// Makes the next event ordinary, unless the journal records a change at its sequence number.
    pub(in crate::identity) fn discard_change_preparation(&mut self) {
        if let Some(rotation) = &mut self.rotation {
            rotation.prepared_sequence_number = None;
        }
    }

    /// Whether the pending rotation can wait, and would leave the agent without a notice while an
    /// acting primary serves it.
    pub fn needs_home_hub(&self) -> bool {
        self.has_pending_rotation() && !self.has_urgent_rotation() && !self.has_pending_departure()
    }

    pub fn has_pending_departure(&self) -> bool {
        matches!(self.pending_change(), Some(Change::Move(_) | Change::Retire))
    }

    pub fn has_pending_move(&self) -> bool {
        matches!(self.pending_change(), Some(Change::Move(_)))
    }

    /// Whether a move would replace no pending change of another kind.
    pub fn may_start_move(&self) -> bool {
        self.pending_change().is_none() || self.has_pending_move()
    }

    /// From this time on the pending rotation goes through the cosigners if the agent is detached.
    pub fn bypass_time(&self) -> Option<Instant> {
        self.rotation.as_ref()?.bypass_time
    }

    /// Whether an event is yet to be signed, or to be stored by the group.
    pub fn is_rotating(&self) -> bool {
        let is_tip_stored = self.is_tip_acknowledged()
            || self.has_confirmed_permit()
            || self.key_state().is_retired();
        !self.is_blocked()
            && (self.has_pending_rotation() || self.departure().is_some() || !is_tip_stored)
    }

    pub fn has_made_change(&self, change: Change) -> bool {
        match change {
            Change::ReplaceSecret(tag) => self.registration().owner_tag == tag,
            Change::Move(hub) => self.latest_key_state().home_hub == hub,
            Change::Retire => self.latest_key_state().is_retired(),
            Change::Revoke(revocation) => self.signed_revocations.contains(&revocation),
        }
    }

    /// The agent may have issued a further delegation since this process signed `revocation`.
    pub fn forget_revocation(&mut self, revocation: Revocation) {
        self.signed_revocations.retain(|signed| *signed != revocation);
    }

    pub fn has_unacknowledged_emergency(&self, store: &Store) -> bool {
        !self.is_tip_acknowledged()
            && tables::read_event(store, self.id(), self.tip().sequence_number)
                .is_some_and(|event| event.is_urgent())
    }

    pub(in crate::identity) fn request_rotation(&mut self, request: RotationRequest, now: Instant) {
        let rotation = self.rotation.get_or_insert_default();
        if matches!(request.change, Some(Change::ReplaceSecret(_))) {
            let is_deferrable = |earlier: &RotationRequest| {
                matches!(earlier.change, Some(Change::Move(_) | Change::Retire | Change::Revoke(_)))
            };
            rotation.deferred = rotation.requested.filter(is_deferrable).or(rotation.deferred);
        }
        rotation.requested = Some(request.merge(rotation.requested.unwrap_or_default()));
        self.update_rotation(now);
    }

    pub(in crate::identity) fn set_required_rotation(
        &mut self,
        request: Option<RotationRequest>,
        now: Instant,
    ) {
        if request.is_some() || self.rotation.is_some() {
            self.rotation.get_or_insert_default().required = request;
            self.update_rotation(now);
        }
    }

    /// Follows each change of the pending rotation's requests.
    fn update_rotation(&mut self, now: Instant) {
        self.rotation.take_if(|rotation| rotation.requested.or(rotation.required).is_none());
        if let Some(rotation) = &mut self.rotation {
            let bypass_time = rotation.bypass_time.unwrap_or(now + HUB_BYPASS_DELAY);
            rotation.bypass_time = rotation.merge_requests().may_bypass_hub.then_some(bypass_time);
        }
    }

    pub fn cancel_rotation(&mut self, context: &mut Context, error: ApiError) {
        self.rotation = None;
        // A recovery would otherwise repeat the failure at once.
        if self.recovery().is_some() {
            self.permit = None;
        }
        context.emit(Event::RotationFailed { agent: self.id(), error });
    }

    fn has_emergency_rotation(&self) -> bool {
        self.rotation.as_ref().is_some_and(|rotation| rotation.merge_requests().is_emergency)
    }

    /// Keeps the pending rotation only if its change is still to be made.
    fn continue_rotation(&mut self, signed_change: Option<Change>, now: Instant) {
        let Some(mut rotation) = self.rotation.take() else { return };
        for request in [&mut rotation.requested, &mut rotation.required] {
            request.take_if(|request| {
                request.change.is_none_or(|change| self.has_made_change(change))
            });
        }
        rotation.requested = rotation.requested.or_else(|| rotation.deferred.take());
        rotation.prepared_sequence_number =
            signed_change.is_none().then_some(self.tip().sequence_number);
        rotation.bypass_time = None;
        self.rotation = Some(rotation);
        self.update_rotation(now);
    }
}

impl Keys {
    /// Returns `None` if a secret that the pending rotation needs is unavailable.
    pub fn draft_rotation(&mut self, id: AgentId) -> Option<RotationDraft> {
        let prior = self[id].latest_key_state().clone();
        let sequence_number = prior.tip.sequence_number + 1;
        let prepared_change = self[id].pending_change().filter(|_| self[id].is_change_prepared());
        let change = self.select_change(id, sequence_number, prepared_change);
        let source = self.find_event_secrets(id, change).or_else(|| {
            if self.is_sub_agent(id) {
                return Some(EventSource::Presigned(Box::new(self.get_retirement(id)?)));
            }
            let mut events = self[id].rotation.as_ref()?.presigned.iter();
            let event =
                events.find(|event| (event.prior_tip, event.change) == (prior.tip, change))?;
            Some(EventSource::Presigned(Box::new(event.clone())))
        })?;
        let controller = &self[id];
        let cause = controller.recovery().map(|recovery| recovery.cause);
        let reason = match cause {
            _ if controller.has_emergency_rotation() => RotationReason::Emergency,
            Some(RecoveryCause::Stale | RecoveryCause::Clone) => RotationReason::Restored,
            Some(RecoveryCause::Unconfirmed | RecoveryCause::DetachedRotation) => {
                RotationReason::Unconfirmed
            }
            None => RotationReason::Routine,
        };
        let fence = if cause.is_some() { sequence_number } else { controller.fence() };
        let (name, statement) = (controller.name().clone(), Statement { fence, reason });
        Some(RotationDraft { name, prior, change, statement, source })
    }

    /// Returns the change of event `sequence_number`. Its predecessor is the ordinary event of
    /// `prepared_change`.
    pub(super) fn select_change(
        &self,
        id: AgentId,
        sequence_number: u32,
        prepared_change: Option<Change>,
    ) -> Option<Change> {
        if self.is_sub_agent(id) {
            return Some(Change::Retire);
        }
        // Every event that the node has signed is either ordinary or recorded.
        let may_change = !self.secrets.may_have_signed(id, sequence_number);
        self.secrets
            .get_recorded_change(id, sequence_number)
            .or(prepared_change.filter(|_| may_change))
    }

    /// Returns the secret of the keys of an event that `secret` signs and that makes `change`.
    pub(super) fn find_next_secret(
        &mut self,
        secret: &RotationSecret,
        change: Option<Change>,
    ) -> Option<RotationSecret> {
        match change {
            Some(Change::ReplaceSecret(tag)) => self.secrets.find_by_tag(tag),
            _ => Some(secret.clone()),
        }
    }

    fn find_event_secrets(&mut self, id: AgentId, change: Option<Change>) -> Option<EventSource> {
        let secret = self.find_secret(id).filter(|_| !self.is_sub_agent(id))?;
        // Otherwise each attempt would add the ordinary event of a change that cannot follow.
        self.find_next_secret(&secret, self[id].pending_change())?;
        Some(EventSource::Secrets { next_secret: self.find_next_secret(&secret, change)?, secret })
    }

    /// Returns the secret that can sign the event after the agent's latest one.
    pub fn find_secret(&mut self, id: AgentId) -> Option<RotationSecret> {
        let Some(controller) = self.controllers.get(&id) else {
            return self.find_sub_agent_secret(id);
        };
        let Some(recovery) = controller.recovery() else {
            return self.secrets.find_by_tag(controller.registration().owner_tag);
        };
        let mut secrets = self.secrets.list_secrets();
        secrets.find(|secret| secret.can_rotate(controller.name(), &recovery.key_state)).cloned()
    }

    /// Returns the permit for `draft`, unless its change must first be made durable in the journal.
    /// [`Event::KeyringWritten`] then follows.
    pub fn take_permit_or_record(&mut self, draft: &RotationDraft) -> Option<SigningPermit> {
        let (id, sequence_number) = (draft.prior.agent, draft.prior.tip.sequence_number + 1);
        let is_ready = self[id].has_permit()
            && (draft.change.filter(|_| !self.is_sub_agent(id)))
                .is_none_or(|change| self.secrets.poll_recording(id, sequence_number, change));
        self[id].permit.take_if(|_| is_ready)
    }

    /// Signs and stores the events. An agent keeps its permit if its event cannot be signed.
    pub fn sign_rotations(
        &mut self,
        context: &mut Context,
        drafts: Vec<(RotationDraft, SigningPermit)>,
    ) -> Vec<(AgentId, Result<(), ApiError>)> {
        let events = parallel::map(&drafts, |(draft, permit)| draft.sign_event(permit));
        let store_event = |((draft, permit), event): ((RotationDraft, _), Result<_, ApiError>)| {
            let id = draft.prior.agent;
            self[id].permit = event.is_err().then_some(permit);
            (id, event.map(|signed| self.commit_rotation(context, &draft, signed)))
        };
        drafts.into_iter().zip(events).map(store_event).collect()
    }

    fn commit_rotation(
        &mut self,
        context: &mut Context,
        draft: &RotationDraft,
        signed: SignedRotation,
    ) {
        let SignedRotation { event, keys, registration } = signed;
        let RotationDraft { name, prior, change, statement, .. } = draft;
        let (id, tip) = (event.agent(), event.tip());
        let needs_verdict = self[id].recovery().is_none();
        // The keys before a repeated event may be revoked, and then a thief can write their list.
        if let EventSource::Secrets { secret, .. } = &draft.source
            && !needs_verdict
            && (self[id].must_recover() || crate::contacts::is_restored(&context.io.store))
            && !self.secrets.may_have_signed(id, tip.sequence_number)
        {
            let keys = secret.derive_keys(name, prior.tip.sequence_number);
            crate::contacts::record_recovered_keys(&mut context.io.store, id, &keys);
        }
        self.commit_recovery(context, id);
        if !self.is_sub_agent(id) {
            self.limit_key_revocation(id, prior.tip.sequence_number);
            self.record_signed_rotation(id, tip.sequence_number);
        }

        let former_tag = self[id].registration().owner_tag;
        *self.owner_tag_counts.get_mut(&former_tag).expect("each agent is counted") -= 1;
        *self.owner_tag_counts.entry(registration.owner_tag).or_default() += 1;
        let controller = &mut self[id];
        controller.append_event(context, &event, keys);
        // The later sequence number also outranks whatever the holder of a revoked key registered.
        controller.stored.registration = registration;
        controller.stored.is_acknowledged = false;
        controller.stored.departure = matches!(change, Some(Change::Move(_) | Change::Retire))
            .then_some(Departure { hub: prior.home_hub, needs_verdict, receipt_count: 0 });
        controller.save(&mut context.io.store);
        controller.cosigner_count = 0;
        controller.resealing = ResealingState::Running;

        let emergency = statement.reason == RotationReason::Emergency;
        context.publish(EventData::Rotation { agent: name.clone(), id, tip, emergency });
        self.track_revocations(context, &event);
        let controller = &mut self[id];
        controller.continue_rotation(*change, context.io.now.monotonic);
        if event.is_retirement() {
            controller.block(context, Phase::Retired);
        }
    }
}

/// Registers the agent under `secret`, as of `event`.
pub(super) fn build_registration(
    secret: &RotationSecret,
    name: &Name,
    event: &KeyEvent,
) -> Registration {
    Registration {
        sequence_number: event.sequence_number(),
        owner_tag: secret.derive_owner_tag(),
        encrypted_name: secret.encrypt_name(event.agent(), name),
    }
}
