//! Bounds what the holder of one invitation can make the hub store and queue.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use zoweave_protocol::collections::{Cache, HashMap};
use zoweave_protocol::wire::LinkError;
use zoweave_protocol::wire::session::LoginRefusal;
use zoweave_protocol::{AgentId, HubId, Instant, InvitationId};
use zoweave_runtime::token_bucket::{Rate, TokenBucket};

use crate::limits::Limit;
use crate::{Context, SessionLimits};

/// The most unanswered logins and events of one invitation, at about 500 bytes each. It is over
/// twice what the 100,000 agents of the largest hub need when all rotate at once.
pub(super) const MAX_PENDING_ENTRY_COUNT: usize = 500_000;

/// Each agent may make ten emergency rotations at once and one a minute, whatever else its
/// invitation does. Further ones count as routine.
const EMERGENCY_RATE: Rate = Rate { tokens_per_second: 1, burst_tokens: 10 * EMERGENCY_COST };
const EMERGENCY_COST: u64 = 60;
/// An agent that drops out of the cache gets a full allowance again.
const EMERGENCY_BUCKET_CAPACITY: usize = 65_536;

pub(super) struct Limiter {
    /// Only the hub's operator can add a key, by issuing an invitation.
    accounts: HashMap<InvitationId, Account>,
    emergency_buckets: Cache<AgentId, TokenBucket>,
}

#[derive(Default)]
struct Account {
    creation_bucket: TokenBucket,
    rotation_bucket: TokenBucket,
    pending_entry_count: Arc<AtomicUsize>,
    link_count: Arc<AtomicUsize>,
}

/// Counts towards an invitation's pending entries or links until it is dropped.
pub(super) struct Charge {
    entry_count: usize,
    total: Arc<AtomicUsize>,
}

impl Charge {
    fn try_new(total: &Arc<AtomicUsize>, entry_count: usize, limit: usize) -> Option<Self> {
        if total.load(Relaxed) + entry_count > limit {
            return None;
        }
        total.fetch_add(entry_count, Relaxed);
        Some(Self { entry_count, total: total.clone() })
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.total.fetch_sub(self.entry_count, Relaxed);
    }
}

impl Default for Limiter {
    fn default() -> Self {
        Self {
            accounts: HashMap::default(),
            emergency_buckets: Cache::new(EMERGENCY_BUCKET_CAPACITY),
        }
    }
}

impl Limiter {
    pub fn charge_entries(
        &mut self,
        invitation: InvitationId,
        entry_count: usize,
    ) -> Result<Charge, LinkError> {
        let total = &self.accounts.entry(invitation).or_default().pending_entry_count;
        Charge::try_new(total, entry_count, MAX_PENDING_ENTRY_COUNT).ok_or_else(|| {
            let unit = format!("unanswered logins and events of invitation {invitation}");
            LinkError::from_limit(unit, total.load(Relaxed) + entry_count, MAX_PENDING_ENTRY_COUNT)
        })
    }

    pub fn admit_link(
        &mut self,
        limits: SessionLimits,
        invitation: InvitationId,
    ) -> Option<Charge> {
        let total = &self.accounts.entry(invitation).or_default().link_count;
        Charge::try_new(total, 1, limits.links.get())
    }

    pub fn admit_creation(
        &mut self,
        context: &mut Context,
        home: HubId,
        invitation: InvitationId,
    ) -> Result<(), LoginRefusal> {
        let bucket = &mut self.accounts.entry(invitation).or_default().creation_bucket;
        let rate = context.get_session_rate(home, SessionLimits::creation_rate);
        if bucket.try_take(rate, context.io.now.monotonic, 1) {
            return Ok(());
        }
        context.report_limit(Limit::Agents, format_args!("invitation {invitation} exceeds {rate}"));
        Err(LoginRefusal::CreationRateLimit)
    }

    pub fn admit_rotations(
        &mut self,
        context: &mut Context,
        home: HubId,
        invitation: InvitationId,
        event_count: usize,
    ) -> Result<(), LoginRefusal> {
        let bucket = &mut self.accounts.entry(invitation).or_default().rotation_bucket;
        let rate = context.get_session_rate(home, SessionLimits::rotation_rate);
        if bucket.try_take(rate, context.io.now.monotonic, event_count as u64) {
            return Ok(());
        }
        context
            .report_limit(Limit::Rotations, format_args!("invitation {invitation} exceeds {rate}"));
        Err(LoginRefusal::RotationRateLimit)
    }

    pub fn admit_emergency(&mut self, now: Instant, agent: AgentId) -> bool {
        let mut bucket = self.emergency_buckets.get(&agent).copied().unwrap_or_default();
        let is_admitted = bucket.try_take(EMERGENCY_RATE, now, EMERGENCY_COST);
        self.emergency_buckets.insert(agent, bucket);
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pending_entries_are_bounded_per_invitation_until_released() {
        let mut limiter = Limiter::default();
        let charge = limiter.charge_entries(InvitationId::MIN, MAX_PENDING_ENTRY_COUNT).unwrap();
        assert!(limiter.charge_entries(InvitationId::MIN, 1).is_err());
        assert!(limiter.charge_entries(InvitationId::MAX, 1).is_ok());
        drop(charge);
        assert!(limiter.charge_entries(InvitationId::MIN, MAX_PENDING_ENTRY_COUNT).is_ok());
    }
}
