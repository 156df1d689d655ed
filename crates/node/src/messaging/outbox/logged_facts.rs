//! The outbox's part of the session log: the failures that it decides, and the tasks that it opens.
//!
//! A backup can hold a failed message as pending, and can lack a task whose call is then retried.
//! Each such fact is reported in the form of a claim, so a recovery imports it.
//!
//! | Fact | After a recovery |
//! |---|---|
//! | A message was canceled, or failed for an unusable recipient, a damaged payload or a revoked token. | A backup's copy gets the same failure. If the entry may lack the fact, an untransmitted message from before a restore or crash fails as `sender_restored`. |
//! | A task request with an idempotency key was transmitted. | A `retry` of that key fails as `restored`. Beyond the quota, any task with `retry` does, until the latest expiry, rounded up to an hour. |
//! | Hubs accepted an expiry that could not be verified at the creation. | The message is sent. |
//! | Such an expiry was lowered, or such a message failed. One marker stands for all, until 7 days after the hubs' last known time at their creation. | Each unverified one fails as `restored`, unless the entry has no such marker and cannot have dropped one. |

use serde::Serialize;
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::session_log::{ClaimPosition, LoggedClaim};
use zoweave_protocol::{
    AgentId, Failure, FailureReason, MessageId, SendId, StateVersion, Timestamp,
};
use zoweave_runtime::{Store, Table};

use super::Outbox;
use super::backup_bounds::may_come_from_backup;
use super::marker_quota::{MarkerKind, round_up_expiry, try_charge_marker};
use super::tables::{OutboxKey, PendingMessage};
use crate::identity::Agent;
use crate::messaging::services::Services;
use crate::table_ids;

/// The sender, the expiry and the id of a message.
pub type FactKey = (AgentId, Timestamp, MessageId);

/// The digest of each reported fact, and the reason if it is a failure. A row is deleted with its
/// message's outcome.
const LOGGED_FACTS: Table<FactKey, ([u8; 16], Option<FailureReason>)> =
    Table::new(table_ids::OUTBOX_LOGGED_FACTS);
/// The failures and verified expiries that no hub has confirmed. One without a row in
/// [`LOGGED_FACTS`] is not reported, and only advances the state version.
const UNCONFIRMED_FACTS: Table<FactKey, [u8; 16]> = Table::new(table_ids::OUTBOX_UNCONFIRMED_FACTS);
/// The expiry of the agent's latest [`Fact::UnloggedTasks`].
const UNLOGGED_TASKS: Table<AgentId, Timestamp> = Table::new(table_ids::OUTBOX_UNLOGGED_TASKS);
/// The expiry of the agent's latest [`Fact::ChangedExpiries`].
const CHANGED_EXPIRIES: Table<AgentId, Timestamp> = Table::new(table_ids::OUTBOX_CHANGED_EXPIRIES);
/// How many rows of [`UNCONFIRMED_FACTS`] one report repeats.
const MAX_REPEATED_FACT_COUNT: usize = 1024;

/// The reasons for which an attached agent fails a message that belongs to no task.
const LOGGED_REASONS: [FailureReason; 5] = [
    FailureReason::Canceled,
    FailureReason::UnknownRecipient,
    FailureReason::Retired,
    FailureReason::Duplicitous,
    FailureReason::PayloadDamaged,
];

#[derive(Serialize)]
enum Fact {
    Failed(MessageId, Option<SendId>, Failure),
    OpenedTask(MessageId),
    /// Stands for each `OpenedTask` beyond the quota that expires no later than this fact.
    UnloggedTasks,
    /// Hubs accepted the expiry of a message with `is_expiry_unverified`, so it was not lowered.
    VerifiedExpiry(MessageId, Timestamp),
    /// The agent has lowered the expiry of a message with `is_expiry_unverified`, or has failed one.
    /// Stands for each such message whose `change_marker_expiry` is no later than this fact's expiry.
    ChangedExpiries,
}

/// What each agent has reported since its latest attach.
#[derive(Default)]
pub(super) struct FactReports {
    /// Keys of [`UNCONFIRMED_FACTS`], and the version whose confirmation covers all of them.
    unconfirmed: HashMap<AgentId, (StateVersion, Vec<FactKey>)>,
    /// The agents that have reported their row of [`UNLOGGED_TASKS`].
    agents_with_unlogged_tasks: HashSet<AgentId>,
}

impl Outbox {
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
        find_imported_failure(services, (agent, id), message).or_else(|| {
            let row = services.store().get(&LOGGED_FACTS, &(agent, message.expires_at, id));
            let may_have_lost_failure = message.recipient_sequence_number.is_none()
                && !message.is_retry
                && may_lack_fact(services, agent, message, message.expires_at)
                && may_come_from_backup(services.store(), agent, message.position);
            let reason = (row.and_then(|(_, reason)| reason))
                .or(may_have_lost_failure.then_some(FailureReason::SenderRestored))?;
            Some(Failure { reason, may_have_been_processed: true })
        })
    }
}

impl FactReports {
    pub fn remove_agent(&mut self, store: &mut Store, agent: AgentId) {
        self.unconfirmed.swap_remove(&agent);
        self.agents_with_unlogged_tasks.swap_remove(&agent);
        store.delete(&UNLOGGED_TASKS, &agent);
        store.delete(&CHANGED_EXPIRIES, &agent);
        let first = (agent, Timestamp(0), MessageId::MIN);
        let range = first..=(agent, Timestamp(u64::MAX), MessageId::MAX);
        for (key, _) in store.scan(&LOGGED_FACTS, range.clone(), usize::MAX) {
            store.delete(&LOGGED_FACTS, &key);
        }
        for (key, _) in store.scan(&UNCONFIRMED_FACTS, range, usize::MAX) {
            store.delete(&UNCONFIRMED_FACTS, &key);
        }
    }

    /// Reports `failure` now if the agent is attached, and after each attach until it is confirmed.
    pub fn log_failure(
        &mut self,
        services: &mut Services,
        key: OutboxKey,
        message: &PendingMessage,
        failure: Failure,
    ) {
        // A recovery fails a task's messages anyway.
        if message.task.is_some() {
            return;
        }
        let fact = Fact::Failed(key.1, message.send.map(|send| send.id), failure);
        let fact_key = (key.0, message.expires_at, key.1);
        if is_expiry_unverified(services, key, message) {
            // Hubs would keep this expiry for too long. A recovery fails the message by the agent's
            // marker, so a later state version suffices: it makes a restore cause that recovery.
            self.log_changed_expiry(services, key.0, message);
            let digest = compute_digest(services, key.0, &fact);
            self.add_unconfirmed_fact(services, fact_key, digest);
        } else {
            self.log_fact(services, fact_key, fact);
        }
    }

    /// Must precede the request for the version that a transmission or failure of `message` awaits.
    /// The marker's row is never deleted, so a complete report has it even after its expiry.
    pub fn log_changed_expiry(
        &mut self,
        services: &mut Services,
        agent: AgentId,
        message: &PendingMessage,
    ) {
        let stored_expiry = services.store().get(&CHANGED_EXPIRIES, &agent).unwrap_or_default();
        let key = (agent, message.change_marker_expiry.max(stored_expiry), MessageId::MAX);
        if stored_expiry < key.1 {
            delete_logged_fact(services.store_mut(), (agent, MessageId::MAX), stored_expiry);
            services.store_mut().put(&CHANGED_EXPIRIES, &agent, &key.1);
        }
        if stored_expiry < key.1 || services.store().contains(&UNCONFIRMED_FACTS, &key) {
            self.log_fact(services, key, Fact::ChangedExpiries);
        }
    }

    pub fn log_verified_expiry(
        &mut self,
        services: &mut Services,
        (agent, id): OutboxKey,
        message: &PendingMessage,
    ) {
        let expires_at = message.expires_at;
        if message.task.is_none()
            && try_charge_marker(services, agent, MarkerKind::VerifiedExpiry, expires_at)
        {
            self.log_fact(services, (agent, expires_at, id), Fact::VerifiedExpiry(id, expires_at));
        }
    }

    /// Must precede the request for the version that the transmission of `message` awaits.
    pub fn log_opened_task(
        &mut self,
        services: &mut Services,
        (agent, id): OutboxKey,
        message: &PendingMessage,
    ) {
        let has_key = message.send.is_none_or(|send| send.digest.is_some());
        if !has_key
            || message.task.is_none_or(|part| part.is_update())
            || message.is_expiry_unverified
            || message.expires_at <= services.steady_time()
        {
            return;
        }
        if try_charge_marker(services, agent, MarkerKind::OpenedTask, message.expires_at) {
            let key = (agent, message.expires_at, id);
            let digest = store_fact(services, key, Fact::OpenedTask(id));
            report_fact(services, key, digest);
        } else {
            self.extend_unlogged_tasks(services, agent, round_up_expiry(message.expires_at));
        }
    }

    pub fn handle_attach(&mut self, services: &mut Services, agent: AgentId) {
        self.agents_with_unlogged_tasks.swap_remove(&agent);
        self.unconfirmed.swap_remove(&agent);
        self.repeat_unconfirmed_facts(services, agent);
    }

    pub fn handle_confirmation(&mut self, services: &mut Services, agent: AgentId) {
        let confirmed_version = services.identity.get_agent(agent).map(Agent::confirmed_version);
        if self
            .unconfirmed
            .get(&agent)
            .is_some_and(|(version, _)| Some(*version) <= confirmed_version)
            && let Some((_, keys)) = self.unconfirmed.swap_remove(&agent)
        {
            keys.iter().for_each(|key| services.store_mut().delete(&UNCONFIRMED_FACTS, key));
            self.repeat_unconfirmed_facts(services, agent);
        }
    }

    fn extend_unlogged_tasks(
        &mut self,
        services: &mut Services,
        agent: AgentId,
        expires_at: Timestamp,
    ) {
        let stored_expiry = services.store().get(&UNLOGGED_TASKS, &agent).unwrap_or_default();
        if self.agents_with_unlogged_tasks.insert(agent) || stored_expiry < expires_at {
            let key = (agent, expires_at.max(stored_expiry), MessageId::MIN);
            delete_logged_fact(services.store_mut(), (agent, MessageId::MIN), stored_expiry);
            services.store_mut().put(&UNLOGGED_TASKS, &agent, &key.1);
            let digest = store_fact(services, key, Fact::UnloggedTasks);
            report_fact(services, key, digest);
        }
    }

    fn log_fact(&mut self, services: &mut Services, key: FactKey, fact: Fact) {
        let digest = store_fact(services, key, fact);
        self.add_unconfirmed_fact(services, key, digest);
    }

    fn add_unconfirmed_fact(&mut self, services: &mut Services, key: FactKey, digest: [u8; 16]) {
        services.store_mut().put(&UNCONFIRMED_FACTS, &key, &digest);
        self.report_unconfirmed_fact(services, key, digest);
    }

    fn repeat_unconfirmed_facts(&mut self, services: &mut Services, agent: AgentId) {
        let range =
            (agent, Timestamp(0), MessageId::MIN)..=(agent, Timestamp(u64::MAX), MessageId::MAX);
        for (key, digest) in
            services.store().scan(&UNCONFIRMED_FACTS, range, MAX_REPEATED_FACT_COUNT)
        {
            self.report_unconfirmed_fact(services, key, digest);
        }
    }

    fn report_unconfirmed_fact(&mut self, services: &mut Services, key: FactKey, digest: [u8; 16]) {
        if services.is_attached(key.0) {
            let (version, keys) = self.unconfirmed.entry(key.0).or_default();
            *version = match services.store().contains(&LOGGED_FACTS, &key) {
                true => report_fact(services, key, digest),
                false => services.identity.request_confirmation(services.context, key.0),
            };
            keys.push(key);
        }
    }
}

/// Returns the failure of `message` that a state has logged before the agent's recovery.
pub(super) fn find_imported_failure(
    services: &Services,
    (agent, id): OutboxKey,
    message: &PendingMessage,
) -> Option<Failure> {
    let has_recovered = services.get_fence(agent) != message.sender_fence;
    let is_imported = |failure: &Failure| {
        let fact = Fact::Failed(id, message.send.map(|send| send.id), *failure);
        has_recovered && get_imported_expiry(services, agent, &fact).is_some()
    };
    let list_failures = |may_have_been_processed| {
        LOGGED_REASONS.map(|reason| Failure { reason, may_have_been_processed })
    };
    [true, false].into_iter().flat_map(list_failures).find(is_imported)
}

/// Whether a state that a restore erased may have lowered the expiry of `message`.
pub(super) fn may_have_lowered_expiry(
    services: &Services,
    key @ (agent, _): OutboxKey,
    message: &PendingMessage,
) -> bool {
    let marker_expiry = message.change_marker_expiry;
    is_expiry_unverified(services, key, message)
        && (get_imported_expiry(services, agent, &Fact::ChangedExpiries) >= Some(marker_expiry)
            || may_lack_fact(services, agent, message, marker_expiry))
}

/// Whether the imports may lack a fact with `expires_at` that a state reported since the creation of `message`.
fn may_lack_fact(
    services: &Services,
    agent: AgentId,
    message: &PendingMessage,
    expires_at: Timestamp,
) -> bool {
    let marker = build_marker(services, agent, expires_at, [0; _]);
    services.identity.may_lack_import(services.context, agent, message.sender_fence, None, marker)
}

/// Whether neither this state nor a lost one has found that hubs accept the expiry of `message`.
fn is_expiry_unverified(
    services: &Services,
    (agent, id): OutboxKey,
    message: &PendingMessage,
) -> bool {
    message.is_expiry_unverified
        && get_imported_expiry(services, agent, &Fact::VerifiedExpiry(id, message.expires_at))
            .is_none()
}

/// Whether a state that a restore erased may have transmitted a task request with this key.
pub fn may_have_opened_task(services: &Services, (agent, id): OutboxKey) -> bool {
    let digest = compute_digest(services, agent, &Fact::OpenedTask(id));
    let build_claim = || build_marker(services, agent, services.steady_time(), digest);
    let earliest_expiry = services.steady_time() - services.context.config.settings.max_clock_skew;
    services.identity.awaits_import(agent)
        || get_imported_expiry(services, agent, &Fact::UnloggedTasks) >= Some(earliest_expiry)
        || services.identity.may_have_lost_claim(services.context, agent, 0, None, build_claim)
}

/// Returns up to `limit` of the claims that `agent` has reported, from the key after `after`.
pub fn read_logged_facts(
    services: &Services,
    agent: AgentId,
    after: Option<FactKey>,
    limit: usize,
) -> Vec<(FactKey, LoggedClaim)> {
    use std::ops::Bound::{Excluded, Included};
    let start = after.map_or(Included((agent, Timestamp(0), MessageId::MIN)), Excluded);
    let rows = services.store().scan(
        &LOGGED_FACTS,
        (start, Included((agent, Timestamp(u64::MAX), MessageId::MAX))),
        limit,
    );
    rows.into_iter()
        .map(|(key, (digest, _))| (key, build_marker(services, agent, key.1, digest)))
        .collect()
}

pub(super) fn delete_logged_fact(store: &mut Store, (agent, id): OutboxKey, expires_at: Timestamp) {
    if store.contains(&LOGGED_FACTS, &(agent, expires_at, id)) {
        store.delete(&LOGGED_FACTS, &(agent, expires_at, id));
        store.delete(&UNCONFIRMED_FACTS, &(agent, expires_at, id));
    }
}

/// Returns the digest of `fact`.
fn store_fact(services: &mut Services, key: FactKey, fact: Fact) -> [u8; 16] {
    let digest = compute_digest(services, key.0, &fact);
    let reason = match fact {
        Fact::Failed(_, _, failure) => Some(failure.reason),
        _ => None,
    };
    services.store_mut().put(&LOGGED_FACTS, &key, &(digest, reason));
    digest
}

fn report_fact(
    services: &mut Services,
    (agent, expires_at, _): FactKey,
    digest: [u8; 16],
) -> StateVersion {
    let marker = build_marker(services, agent, expires_at, digest);
    services.identity.report_claim(services.context, agent, marker)
}

fn build_marker(
    services: &Services,
    agent: AgentId,
    expires_at: Timestamp,
    digest: [u8; 16],
) -> LoggedClaim {
    let position =
        services.identity.get_agent(agent).map(|agent| ClaimPosition::for_outbox(agent.name()));
    LoggedClaim { expires_at, digest, position }
}

fn get_imported_expiry(services: &Services, agent: AgentId, fact: &Fact) -> Option<Timestamp> {
    let digest = compute_digest(services, agent, fact);
    services.identity.get_imported_expiry(services.context, agent, digest)
}

fn compute_digest(services: &Services, agent: AgentId, fact: &Fact) -> [u8; 16] {
    LoggedClaim::compute_fact_digest(services.get_log_name(agent), &("outbox", fact))
}
