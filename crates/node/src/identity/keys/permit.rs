//! The precondition of every signature, which keeps a restored node from forking its own log.

use zoweave_protocol::{HubId, Tip};

use super::Controller;

/// States that `t` cosigners of `group` store `tip`, and that the group has reported no later event
/// to this process. Three answers establish that: `Attached`, a verdict on a recovery's inquiry, and
/// the results of `r` current cosigners. A removed group stores nothing, and permits only a move
/// and the repetition of a retirement.
///
/// It is neither stored nor cloned, so it permits one event of one process.
#[derive(Debug, PartialEq, Eq)]
#[must_use]
pub struct SigningPermit {
    group: HubId,
    pub(super) tip: Tip,
    /// False while the home hub may use an earlier group version, whose threshold lacks `tip`.
    is_confirmed: bool,
}

impl SigningPermit {
    pub(in crate::identity) fn new(group: HubId, tip: Tip) -> Self {
        Self { group, tip, is_confirmed: true }
    }

    pub(in crate::identity) fn with_confirmation(self, is_confirmed: bool) -> Self {
        Self { is_confirmed, ..self }
    }
}

impl Controller {
    /// A permit lapses when the latest tip or the group changes.
    pub fn has_permit(&self) -> bool {
        self.permit.as_ref().is_some_and(|permit| {
            (permit.group, permit.tip) == (self.witness_group(), self.latest_key_state().tip)
        })
    }

    /// Whether the permit also shows that the latest tip survives the restore of a cosigner.
    pub fn has_confirmed_permit(&self) -> bool {
        self.has_permit() && self.permit.as_ref().is_some_and(|permit| permit.is_confirmed)
    }

    pub fn discard_permit(&mut self) {
        self.permit = None;
    }

    pub fn grant_permit(&mut self, permit: SigningPermit) {
        assert!(!self.is_blocked(), "agent {} is blocked, and must not sign", self.id());
        self.permit = Some(permit);
    }
}
