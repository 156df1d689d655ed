//! Lets a pending rotation outlive the request that supplied its secret.
//!
//! Before it erases the secret, the node signs the rotation's remaining events. They stay in memory,
//! and each is stored and sent only under a permit, like any other. They reveal no further key.

use zoweave_protocol::{
    AgentId, KeyState, Name, RotationReason, RotationSecret, SigningKey, Statement, Tip, parallel,
};
use zoweave_runtime::RequestId;

use super::Keys;
use super::rotation::SignedRotation;
use crate::keyring::Change;

/// Covers a recorded change, the pending one and a deferred one, each with its ordinary event.
const MAX_PRESIGNED_COUNT: usize = 6;

#[derive(Clone)]
pub(super) struct PresignedRotation {
    pub prior_tip: Tip,
    pub prior_signing_key: SigningKey,
    pub change: Option<Change>,
    /// Its statement is replaced when the event is stored.
    pub signed: SignedRotation,
}

/// The remaining events of one agent's pending rotation.
struct PresigningPlan {
    name: Name,
    prior: KeyState,
    secret: RotationSecret,
    /// Each event's change, and the secret of its keys.
    events: Vec<(Option<Change>, RotationSecret)>,
}

impl Keys {
    /// Erases the secrets that `request` supplied.
    pub fn release_supplied_secrets(&mut self, request: RequestId) {
        if self.secrets.get_supplied_secrets(request).is_empty() {
            return;
        }
        let pending = self.iter().filter(|controller| controller.has_pending_rotation());
        let ids: Vec<_> = pending.map(|controller| controller.id()).collect();
        let plans: Vec<_> = ids.into_iter().filter_map(|id| self.plan_presigning(id)).collect();
        for (plan, presigned) in
            plans.iter().zip(parallel::map(&plans, PresigningPlan::sign_events))
        {
            self[plan.prior.agent].rotation.as_mut().expect("it is pending").presigned = presigned;
        }
        self.secrets.discard_supplied_secrets(request);
    }

    /// Returns `None` if a secret is unavailable.
    fn plan_presigning(&mut self, id: AgentId) -> Option<PresigningPlan> {
        let (name, prior) = (self[id].name().clone(), self[id].latest_key_state().clone());
        let mut plan =
            PresigningPlan { name, prior, secret: self.find_secret(id)?, events: Vec::new() };
        let (mut secret, mut is_prepared) = (plan.secret.clone(), self[id].is_change_prepared());
        let (mut pending, mut deferred) =
            (self[id].pending_change(), self[id].rotation.as_ref()?.deferred);
        for sequence_number in (plan.prior.tip.sequence_number + 1..).take(MAX_PRESIGNED_COUNT) {
            let change = self.select_change(id, sequence_number, pending.filter(|_| is_prepared));
            (secret, is_prepared) = (self.find_next_secret(&secret, change)?, change.is_none());
            plan.events.push((change, secret.clone()));
            if pending == change {
                pending = deferred.take().and_then(|request| request.change);
            }
            if pending.is_none() {
                break;
            }
        }
        Some(plan)
    }
}

impl PresigningPlan {
    /// Stops where the log cannot be extended.
    fn sign_events(&self) -> Vec<PresignedRotation> {
        let (name, mut prior, mut secret) = (&self.name, self.prior.clone(), &self.secret);
        let statement = Statement { fence: 0, reason: RotationReason::Routine };
        let events = self.events.iter().map_while(|(change, next_secret)| {
            let (prior_tip, change) = (prior.tip, *change);
            let prior_signing_key = secret.derive_keys(name, prior_tip.sequence_number).signing_key;
            let signed =
                SignedRotation::sign(name, (secret, next_secret), &prior, change, statement)
                    .ok()?;
            (prior, secret) = (KeyState::from_verified_event(&signed.event), next_secret);
            Some(PresignedRotation { prior_tip, prior_signing_key, change, signed })
        });
        events.collect()
    }
}
