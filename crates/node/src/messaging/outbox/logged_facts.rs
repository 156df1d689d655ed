//! The outbox's part of the session log: the failures that it decides, and the tasks that it opens.
//!
//! A backup can hold a failed message as pending, and can lack a task whose call is then retried.
//! Each such fact is reported in the form of a claim, so a recovery imports it.

use serde::Serialize;
use zoweave_protocol::session_log::LoggedClaim;
use zoweave_protocol::{
    AgentId, Failure, FailureReason, MessageId, SendId, StateVersion, Timestamp,
};
use zoweave_runtime::store::RestoreMark;
use zoweave_runtime::{Store, Table};

use super::Outbox;
use super::tables::{OutboxKey, PendingMessage};
use crate::messaging::services::Services;
use crate::table_ids;

/// The sender, the expiry and the id of a message.
pub type FactKey = (AgentId, Timestamp, MessageId);

/// The digest of each reported fact, and the reason if it is a failure. A row is deleted with its
/// message's outcome.
const LOGGED_FACTS: Table<FactKey, ([u8; 16], Option<FailureReason>)> =
    Table::new(table_ids::OUTBOX_LOGGED_FACTS);
/// The pending messages below this position come from a backup.
const RESTORED_BELOW: Table<(), u64> = Table::new(table_ids::OUTBOX_RESTORED_BELOW);
const RESTORE_MARK: RestoreMark = RestoreMark::new("outbox");

/// The reasons for which an attached agent fails a message that belongs to no task.
const LOGGED_REASONS: [FailureReason; 4] = [
    FailureReason::Canceled,
    FailureReason::UnknownRecipient,
    FailureReason::Retired,
    FailureReason::Duplicitous,
];

#[derive(Serialize)]
enum Fact {
    Failed(MessageId, Option<SendId>, Failure),
    OpenedTask(MessageId),
}

impl Outbox {
    /// Must run in a process's first flush. A start can lower the next position, so the bound follows.
    pub(super) fn record_restored_messages(&self, store: &mut Store) {
        let is_restored = RESTORE_MARK.is_set(store);
        if is_restored || store.get(&RESTORED_BELOW, &()) > Some(self.first_own_position) {
            store.put(&RESTORED_BELOW, &(), &self.first_own_position);
            RESTORE_MARK.clear(store);
        }
    }

    /// Returns the failure of a message that an earlier process has failed, or may have.
    pub(super) fn find_earlier_failure(
        &self,
        services: &Services,
        (agent, id): OutboxKey,
        message: &PendingMessage,
    ) -> Option<Failure> {
        if self.is_private(agent, message) || message.task.is_some() {
            return None;
        }
        let build_failure =
            |reason, may_have_been_processed| Failure { reason, may_have_been_processed };
        let has_recovered = services.get_fence(agent) != message.sender_fence;
        let is_imported = |failure: &Failure| {
            let fact = Fact::Failed(id, message.send.map(|send| send.id), *failure);
            has_recovered
                && services
                    .identity
                    .get_imported_expiry(
                        services.context,
                        agent,
                        compute_digest(services, agent, &fact),
                    )
                    .is_some()
        };
        let mut failures = [true, false]
            .into_iter()
            .flat_map(|flag| LOGGED_REASONS.map(|reason| build_failure(reason, flag)));
        failures.find(is_imported).or_else(|| {
            let row = services.store().get(&LOGGED_FACTS, &(agent, message.expires_at, id));
            let may_have_lost_failure = message.recipient_sequence_number.is_none()
                && !message.is_retry
                && services.identity.may_lack_import(
                    agent,
                    message.sender_fence,
                    message.expires_at,
                )
                && services.store().get(&RESTORED_BELOW, &()) > Some(message.position);
            let reason = (row.and_then(|(_, reason)| reason))
                .or(may_have_lost_failure.then_some(FailureReason::SenderRestored))?;
            Some(build_failure(reason, true))
        })
    }
}

/// Returns the version whose confirmation makes the failure of an attached agent's message final.
pub(super) fn report_failure(
    services: &mut Services,
    key @ (agent, id): OutboxKey,
    message: &PendingMessage,
    failure: Failure,
) -> StateVersion {
    // A recovery fails these messages anyway, and hubs would keep such an expiry for too long.
    if message.task.is_some() || message.is_expiry_unverified {
        return services.identity.request_confirmation(services.context, agent);
    }
    report_fact(services, key, message, Fact::Failed(id, message.send.map(|send| send.id), failure))
}

/// Must precede the request for the version that the transmission of `message` awaits.
pub(super) fn report_opened_task(
    services: &mut Services,
    key: OutboxKey,
    message: &PendingMessage,
) {
    let has_key = message.send.is_none_or(|send| send.digest.is_some());
    if has_key
        && message.task.is_some_and(|part| !part.is_update())
        && !message.is_expiry_unverified
        && message.expires_at > services.steady_time()
    {
        report_fact(services, key, message, Fact::OpenedTask(key.1));
    }
}

/// Whether a state that a restore erased may have transmitted a task request with this key.
pub fn may_have_opened_task(services: &Services, (agent, id): OutboxKey) -> bool {
    let digest = compute_digest(services, agent, &Fact::OpenedTask(id));
    let build_claim = || LoggedClaim { expires_at: services.steady_time(), digest };
    services.identity.awaits_import(agent)
        || services.identity.may_have_lost_claim(services.context, agent, 0, None, build_claim)
}

/// Returns up to `limit` of the claims that `agent` has reported, from the key after `after`.
pub fn read_logged_facts(
    store: &Store,
    agent: AgentId,
    after: Option<FactKey>,
    limit: usize,
) -> Vec<(FactKey, LoggedClaim)> {
    use std::ops::Bound::{Excluded, Included};
    let start = after.map_or(Included((agent, Timestamp(0), MessageId::MIN)), Excluded);
    let rows = store.scan(
        &LOGGED_FACTS,
        (start, Included((agent, Timestamp(u64::MAX), MessageId::MAX))),
        limit,
    );
    rows.into_iter()
        .map(|(key, (digest, _))| (key, LoggedClaim { expires_at: key.1, digest }))
        .collect()
}

pub(super) fn delete_logged_fact(store: &mut Store, (agent, id): OutboxKey, expires_at: Timestamp) {
    if store.contains(&LOGGED_FACTS, &(agent, expires_at, id)) {
        store.delete(&LOGGED_FACTS, &(agent, expires_at, id));
    }
}

fn report_fact(
    services: &mut Services,
    (agent, id): OutboxKey,
    &PendingMessage { expires_at, .. }: &PendingMessage,
    fact: Fact,
) -> StateVersion {
    let digest = compute_digest(services, agent, &fact);
    let reason = match fact {
        Fact::Failed(_, _, failure) => Some(failure.reason),
        Fact::OpenedTask(_) => None,
    };
    services.store_mut().put(&LOGGED_FACTS, &(agent, expires_at, id), &(digest, reason));
    services.identity.report_claim(services.context, agent, LoggedClaim { expires_at, digest })
}

fn compute_digest(services: &Services, agent: AgentId, fact: &Fact) -> [u8; 16] {
    let agent = services.identity.get_agent(agent).expect("the agent has a session");
    LoggedClaim::compute_fact_digest(agent.name(), &("outbox", fact))
}
