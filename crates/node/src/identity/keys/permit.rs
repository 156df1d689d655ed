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
}

impl SigningPermit {
    pub(in crate::identity) fn new(group: HubId, tip: Tip) -> Self {
        Self { group, tip }
    }
}

impl Controller {
    /// A permit lapses when the latest tip or the group changes.
    pub fn has_permit(&self) -> bool {
        self.permit == Some(SigningPermit::new(self.witness_group(), self.latest_key_state().tip))
    }

    pub fn discard_permit(&mut self) {
        self.permit = None;
    }

    pub fn grant_permit(&mut self, permit: SigningPermit) {
        assert!(!self.is_blocked(), "agent {} is blocked, and must not sign", self.id());
        self.permit = Some(permit);
    }
}
