//! Returns the claims that a restore erased to the consumers that held them.
//!
//! Only the consumer knows whether an offer reached it. It remembers each message until a hub has
//! confirmed the end of its claim. So a claim that was open in the session log's latest report can be
//! offered to the same consumer again, like a stored claim after a crash.

use zoweave_client::types::{SettleStatus, Settlement};
use zoweave_protocol::session_log::{ClaimHolder, LoggedClaim};
use zoweave_protocol::{Instant, Name, SendId, Timestamp};

use super::Inbox;
use super::claims::try_charge_claim;
use super::tables::{InboxKey, InboxMessage, State};
use crate::messaging::services::Services;

pub(super) enum Resumption {
    Ready(Name),
    /// The claim's consumer may still poll.
    Pending,
}

impl Inbox {
    /// Returns `None` unless an imported open claim lets the message be offered, now or later.
    pub(super) fn find_resumption(
        &self,
        services: &Services,
        key: InboxKey,
        send_id: SendId,
        expires_at: Timestamp,
    ) -> Option<Resumption> {
        let digest = compute_imported_digest(services, key)?;
        let claim = services.identity.open_claims().get_imported_claim(key.agent, digest)?;
        let is_holder = |name: &Name| {
            self.reconnected_consumers
                .get(name)
                .is_some_and(|time| *time < claim.reconnect_deadline)
                && build_holder(services, key, send_id, expires_at, name) == claim.holder
        };
        let consumer = self.consumers.list_subscribers(key.agent).into_iter().find(is_holder);
        let is_pending = services.now().monotonic < claim.reconnect_deadline;
        (consumer.map(Resumption::Ready)).or(is_pending.then_some(Resumption::Pending))
    }

    /// Once this is false it stays so, and the message's successors need not wait for its copy.
    pub(super) fn may_resume_claim(&self, services: &Services, key: InboxKey) -> bool {
        let first_time = self.reconnected_consumers.first().map(|(_, time)| *time);
        get_reconnect_deadline(services, key) > Some(first_time.unwrap_or(services.now().monotonic))
    }

    pub(super) fn schedule_resumption_check(&mut self, services: &Services, key: InboxKey) {
        let deadline = get_reconnect_deadline(services, key);
        if let Some(deadline) = deadline.filter(|time| *time > services.now().monotonic) {
            self.resumption_timers.set(key, deadline);
        }
    }

    /// Fails the arrived messages whose consumer has not returned, even if no other one polls.
    pub(super) fn fail_unresumed_messages(&mut self, services: &mut Services) {
        let now = services.now().monotonic;
        while self.resumption_timers.next().is_some_and(|deadline| deadline <= now)
            && try_charge_claim(services)
            && let Some(key) = self.resumption_timers.pop_due(now)
        {
            self.fail_if_invalid(services, key);
            self.gaps.notify_successors(key);
        }
    }
}

pub(super) fn report_open_claim(services: &mut Services, key: InboxKey, message: &InboxMessage) {
    // A recovery ends every task, and fails each message that another handler may have started.
    if let State::Claimed { consumer, .. } = &message.state
        && message.copy.task.is_none()
        && message.failed_attempt_count == 0
        && message.dead_letter_reason.is_none()
    {
        let holder =
            build_holder(services, key, message.send.id, message.copy.expires_at, consumer);
        let digest = compute_digest(services, key);
        services.identity.open_claims_mut().open_claim(key.agent, digest, holder);
    }
}

/// Must precede each change of a claimed message's state.
pub(super) fn report_claim_end(services: &mut Services, key: InboxKey, message: &InboxMessage) {
    if message.is_claimed() && message.copy.task.is_none() {
        let digest = compute_digest(services, key);
        services.identity.open_claims_mut().close_claim(key.agent, digest);
    }
}

/// Must precede any answer to a settlement of the message, after which its consumer forgets it.
pub(super) fn take_imported_claim(services: &mut Services, key: InboxKey) -> Option<ClaimHolder> {
    let digest = compute_imported_digest(services, key)?;
    services.identity.open_claims_mut().take_imported_claim(key.agent, digest)
}

/// Returns a status if the call acknowledges an imported claim of `consumer` that was not resumed.
pub(super) fn settle_imported_claim(
    services: &mut Services,
    (key, send_id): (InboxKey, Option<SendId>),
    consumer: &Name,
    settlement: Settlement,
) -> Option<SettleStatus> {
    let holder = take_imported_claim(services, key)?;
    let digest = compute_digest(services, key);
    let expires_at = services.identity.get_imported_expiry(services.context, key.agent, digest)?;
    let caller = build_holder(services, key, send_id.unwrap_or(SendId::MIN), expires_at, consumer);
    let is_holder = caller.consumer_digest == holder.consumer_digest
        && (send_id.is_none() || caller.send_digest == holder.send_digest);
    (is_holder && matches!(settlement, Settlement::Acknowledge)).then(|| {
        let claim = LoggedClaim { expires_at, digest };
        services.identity.record_lost_delivery(services.context, key.agent, claim);
        SettleStatus::Confirmed
    })
}

fn get_reconnect_deadline(services: &Services, key: InboxKey) -> Option<Instant> {
    let digest = compute_imported_digest(services, key)?;
    Some(services.identity.open_claims().get_imported_claim(key.agent, digest)?.reconnect_deadline)
}

fn build_holder(
    services: &Services,
    key: InboxKey,
    send_id: SendId,
    expires_at: Timestamp,
    consumer: &Name,
) -> ClaimHolder {
    let agent = services.identity.get_agent(key.agent).expect("the agent has a session");
    let [consumer_digest, send_digest] = [None, Some(send_id)].map(|send_id| {
        let fact = ("holder", key.sender, key.id, expires_at, consumer, send_id);
        let digest = LoggedClaim::compute_fact_digest(agent.name(), &fact);
        std::array::from_fn(|index| digest[index])
    });
    ClaimHolder { consumer_digest, send_digest }
}

/// Returns `None`, without hashing, if the agent has no imported open claim.
fn compute_imported_digest(services: &Services, key: InboxKey) -> Option<[u8; 16]> {
    (services.identity.open_claims().has_imported_claims(key.agent))
        .then(|| compute_digest(services, key))
}

fn compute_digest(services: &Services, key: InboxKey) -> [u8; 16] {
    services.build_claim(key.agent, key.sender, key.id, Timestamp::default()).digest
}
