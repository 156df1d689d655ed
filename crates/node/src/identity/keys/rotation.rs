//! Signs and stores rotations.
//!
//! An ordinary event depends only on the secret and the prior tip, so a restored node repeats it
//! byte for byte. An event that makes a [`Change`] does not. It therefore directly follows an
//! ordinary event of the same process, which has repeated whatever event a restore hid, and it is
//! recorded in the keyring's journal before it is signed. From then on this node signs nothing else
//! at that sequence number, whatever backup it starts from.

use std::time::Duration;

use zoweave_client::types::{ApiError, ErrorCode, EventData};
use zoweave_protocol::key_log::RotationKind;
use zoweave_protocol::{
    AgentId, Instant, KeyEvent, KeyState, Name, Registration, RotationReason, RotationSecret,
    SigningKey, Statement, parallel,
};
use zoweave_runtime::Store;

use super::departure::Departure;
use super::{Controller, Keys, Phase, RecoveryCause, SigningPermit, tables};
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

/// A requested rotation whose last event is not yet signed.
#[derive(Default)]
pub(super) struct PendingRotation {
    is_emergency: bool,
    /// A change takes an ordinary event and then a second one.
    change: Option<Change>,
    /// The sequence number of the ordinary event that this process signed for `change`.
    prepared_sequence_number: Option<u32>,
    bypass_time: Option<Instant>,
}

/// An agent's next event, unsigned.
pub struct RotationDraft {
    name: Name,
    secret: RotationSecret,
    /// The secret of the event's keys. It differs from `secret` if the event replaces that.
    next_secret: RotationSecret,
    prior: KeyState,
    change: Option<Change>,
    statement: Statement,
}

impl RotationDraft {
    pub fn derive_prior_signing_key(&self) -> SigningKey {
        self.secret.derive_keys(&self.name, self.prior.tip.sequence_number).signing_key
    }

    fn sign_event(&self, permit: &SigningPermit) -> Result<KeyEvent, ApiError> {
        assert_eq!(permit.tip, self.prior.tip, "a permit applies to the successor of its tip");
        let kind = match self.change {
            None => RotationKind::Ordinary,
            Some(Change::ReplaceSecret(_)) => RotationKind::ReplaceSecret(&self.next_secret),
            Some(Change::Move(hub)) => RotationKind::Move(hub),
            Some(Change::Retire) => RotationKind::Retire,
        };
        (self.secret.build_rotation(&self.name, &self.prior, kind, self.statement))
            .map_err(|error| ApiError::new(ErrorCode::InvalidState, error.to_string()))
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
        self.rotation.as_ref()?.change
    }

    /// Whether the pending rotation can wait, and would leave the agent without a notice while an
    /// acting primary serves it.
    pub fn needs_home_hub(&self) -> bool {
        self.has_pending_rotation()
            && !self.has_urgent_rotation()
            && !matches!(self.pending_change(), Some(Change::Move(_) | Change::Retire))
    }

    pub fn has_pending_move(&self) -> bool {
        matches!(self.pending_change(), Some(Change::Move(_)))
    }

    /// From this time on the pending rotation goes through the cosigners if the agent is detached.
    pub fn bypass_time(&self) -> Option<Instant> {
        self.rotation.as_ref()?.bypass_time
    }

    /// Whether an event is yet to be signed, or to be stored by the group.
    pub fn is_rotating(&self) -> bool {
        let is_tip_stored =
            self.is_tip_acknowledged() || self.has_permit() || self.key_state().is_retired();
        !self.is_blocked()
            && (self.has_pending_rotation() || self.departure().is_some() || !is_tip_stored)
    }

    pub fn has_made_change(&self, change: Change) -> bool {
        match change {
            Change::ReplaceSecret(tag) => self.registration().owner_tag == tag,
            Change::Move(hub) => self.latest_key_state().home_hub == hub,
            Change::Retire => self.latest_key_state().is_retired(),
        }
    }

    pub fn has_unacknowledged_emergency(&self, store: &Store) -> bool {
        !self.is_tip_acknowledged()
            && tables::read_event(store, self.id(), self.tip().sequence_number)
                .is_some_and(|event| event.claims_reason(RotationReason::Emergency))
    }

    pub(in crate::identity) fn request_rotation(&mut self, request: RotationRequest, now: Instant) {
        let rotation = self.rotation.get_or_insert_default();
        rotation.is_emergency |= request.is_emergency;
        rotation.change = request.change.or(rotation.change);
        if request.may_bypass_hub {
            rotation.bypass_time.get_or_insert(now + HUB_BYPASS_DELAY);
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
        self.rotation.as_ref().is_some_and(|rotation| rotation.is_emergency)
    }

    /// Keeps the pending rotation only if its change is still to be made.
    fn continue_rotation(&mut self, signed_change: Option<Change>, now: Instant) {
        let has_change = self.pending_change().is_some_and(|change| !self.has_made_change(change));
        let sequence_number = self.tip().sequence_number;
        self.rotation.take_if(|_| !has_change);
        if let Some(rotation) = &mut self.rotation {
            rotation.prepared_sequence_number = signed_change.is_none().then_some(sequence_number);
            rotation.bypass_time = rotation.bypass_time.and(Some(now + HUB_BYPASS_DELAY));
        }
    }
}

impl Keys {
    /// Returns `None` if a secret that the event needs is unavailable.
    pub fn draft_rotation(&mut self, id: AgentId) -> Option<RotationDraft> {
        let secret = self.find_secret(id)?;
        let controller = &self.controllers[&id];
        let prior = controller.latest_key_state().clone();
        let sequence_number = prior.tip.sequence_number + 1;
        let prepared_change = (controller.rotation.as_deref())
            .filter(|rotation| rotation.prepared_sequence_number == Some(prior.tip.sequence_number))
            .and_then(|rotation| rotation.change)
            // Every event before a recorded move is either ordinary or recorded too.
            .filter(|_| self.secrets.find_lost_move(controller).is_none());
        let change = self.secrets.get_recorded_change(id, sequence_number).or(prepared_change);
        let next_secret = match change {
            Some(Change::ReplaceSecret(tag)) => self.secrets.find_by_tag(tag)?,
            _ => secret.clone(),
        };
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
        Some(RotationDraft { name, secret, next_secret, prior, change, statement })
    }

    /// Returns the secret that can sign the event after the agent's latest one.
    pub fn find_secret(&mut self, id: AgentId) -> Option<RotationSecret> {
        let controller = &self.controllers[&id];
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
            && draft
                .change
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
            (id, event.map(|event| self.commit_rotation(context, &draft, &event)))
        };
        drafts.into_iter().zip(events).map(store_event).collect()
    }

    fn commit_rotation(&mut self, context: &mut Context, draft: &RotationDraft, event: &KeyEvent) {
        let RotationDraft { name, next_secret, prior, change, statement, .. } = draft;
        let (id, tip) = (event.agent(), event.tip());
        let needs_verdict = self[id].recovery().is_none();
        self.commit_recovery(context, id);

        let controller = &mut self[id];
        controller.append_event(context, event, next_secret.derive_keys(name, tip.sequence_number));
        // The later sequence number also outranks whatever the holder of a revoked key registered.
        controller.stored.registration = build_registration(next_secret, name, event);
        controller.stored.is_acknowledged = false;
        controller.stored.departure = matches!(change, Some(Change::Move(_) | Change::Retire))
            .then_some(Departure { hub: prior.home_hub, needs_verdict, receipt_count: 0 });
        controller.save(&mut context.io.store);
        controller.cosigner_count = 0;

        let emergency = statement.reason == RotationReason::Emergency;
        context.publish(EventData::Rotation { agent: name.clone(), id, tip, emergency });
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
