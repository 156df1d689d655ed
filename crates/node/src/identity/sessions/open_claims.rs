//! Tells the primary which claims have not ended, and keeps those that a recovery has imported.
//!
//! A change advances no version. Each effect of a claim's end awaits a confirmation, whose report has it.

use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::session_log::{
    ClaimHolder, MAX_OPEN_CLAIM_COUNT, OpenClaimChanges, SessionReport,
};
use zoweave_protocol::{AgentId, Instant};

/// How long after an import its claims wait for their consumers to poll. They have had the whole
/// recovery to reconnect, and a dead one's claims hold back their streams.
const CONSUMER_RECONNECT_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct OpenClaims {
    /// For each agent that has opened a claim since its latest attach.
    unreported: HashMap<AgentId, OpenClaimChanges>,
    /// Never stored, since a backup would bring back the claims that have ended since.
    imported: HashMap<AgentId, HashMap<[u8; 16], ImportedOpenClaim>>,
}

#[derive(Clone, Copy)]
pub struct ImportedOpenClaim {
    pub holder: ClaimHolder,
    pub reconnect_deadline: Instant,
}

impl OpenClaims {
    /// The agent must be attached.
    pub fn open_claim(&mut self, id: AgentId, digest: [u8; 16], holder: ClaimHolder) {
        self.unreported.entry(id).or_default().changes.push((digest, Some(holder)));
    }

    pub fn close_claim(&mut self, id: AgentId, digest: [u8; 16]) {
        if let Some(unreported) = self.unreported.get_mut(&id) {
            unreported.changes.push((digest, None));
        }
    }

    pub fn has_imported_claims(&self, id: AgentId) -> bool {
        self.imported.contains_key(&id)
    }

    pub fn get_imported_claim(&self, id: AgentId, digest: [u8; 16]) -> Option<ImportedOpenClaim> {
        self.imported.get(&id)?.get(&digest).copied()
    }

    pub fn take_imported_claim(&mut self, id: AgentId, digest: [u8; 16]) -> Option<ClaimHolder> {
        let claims = self.imported.get_mut(&id)?;
        let claim = claims.swap_remove(&digest)?;
        if claims.is_empty() {
            self.discard_imported_claims(id);
        }
        Some(claim.holder)
    }

    pub fn discard_imported_claims(&mut self, id: AgentId) {
        self.imported.swap_remove(&id);
    }

    pub(super) fn import_claims(&mut self, now: Instant, id: AgentId, claims: OpenClaimChanges) {
        self.discard_imported_claims(id);
        let reconnect_deadline = now + CONSUMER_RECONNECT_TIMEOUT;
        for (digest, holder) in claims.changes.into_iter().take(MAX_OPEN_CLAIM_COUNT) {
            let claim =
                holder.map(|holder| (digest, ImportedOpenClaim { holder, reconnect_deadline }));
            self.imported.entry(id).or_default().extend(claim);
        }
    }

    /// The next report has no base, so the primary discards the agent's open claims.
    pub(super) fn handle_detach(&mut self, id: AgentId) {
        self.unreported.swap_remove(&id);
    }

    pub(super) fn complete_report(&mut self, report: &mut SessionReport) {
        let Some(unreported) = self.unreported.get_mut(&report.agent) else { return };
        let open_claims = std::mem::take(unreported);
        unreported.base_counter = Some(report.entry.version.counter);
        if open_claims.changes.len() <= 2 * MAX_OPEN_CLAIM_COUNT {
            report.entry.open_claims = open_claims;
        }
    }
}
