//! Messages that a handler may have processed without an acknowledgement. Only an operator, who can
//! find out what the handler did, has them offered again.
//!
//! An **unverified** dead letter instead shows a message that a restored sender has not sealed again.
//! It is never offered, and records no outcome: the row from which it was made stays until its expiry, and
//! shares its body. A later copy therefore withdraws the dead letter, and is offered as usual.

use std::ops::Bound;
use std::time::Duration;

use zoweave_client::types::limits::TARGET_RESPONSE_BYTES;
use zoweave_client::types::{
    ApiError, BatchResults, DeadLetter, DeliveryKey, ErrorCode, EventData, ListQuery, Page,
};
use zoweave_protocol::collections::HashSet;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{AgentId, FailureReason, Instant, SendId};
use zoweave_runtime::Store;
use zoweave_runtime::store::Account;

use super::backlog::{Backlog, build_finished_account, build_unverified_account};
use super::dispatch::build_received_message;
use super::sender_checks::{SenderStatus, check_sender};
use super::superseded_copies::{SupersededCopies, list_superseded_copies};
use super::tables::{
    DEAD_LETTER_EXPIRY, DEAD_LETTERS, DeadLetterKey, FINISHED, InboxKey, InboxMessage,
    REPORTED_CLAIMS, State, StoredBody, StoredDeadLetter, UNCHECKED_RETRIES, UNFINISHED,
    delete_body, read_body,
};
use crate::messaging::expiry::ExpiryIndex;
use crate::messaging::services::Services;

/// Long enough for an operator's absence. It bounds the disk space of unattended dead letters.
pub(super) const RETENTION: Duration = Duration::from_hours(30 * 24);

pub(super) struct DeadLetters {
    expiry: ExpiryIndex<DeadLetterKey>,
    /// The rows of [`REPORTED_CLAIMS`].
    reported_claims: HashSet<InboxKey>,
}

impl DeadLetters {
    pub fn load(store: &Store) -> Self {
        let min_key = (InboxKey::first_of(AgentId::MIN), SendId::MIN);
        let reported_claims =
            store.scan(&REPORTED_CLAIMS, .., usize::MAX).into_iter().map(|(key, ())| key).collect();
        Self { expiry: ExpiryIndex::load(store, &DEAD_LETTER_EXPIRY, min_key), reported_claims }
    }

    /// Takes over the body of `message`, which has no other row.
    pub fn add_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: InboxMessage,
        reason: FailureReason,
    ) {
        services.context.counters.dead_letter_count += 1;
        let (send_id, unverified) = (message.send.id, message.is_stranded());
        if let Some(agent) = services.get_agent_name(key.agent) {
            let InboxKey { sender, id, .. } = key;
            services.context.publish(EventData::DeadLetter {
                agent,
                sender,
                id,
                send_id,
                reason,
                unverified,
            });
        }
        let failed_at = services.now().wall;
        let retained_until = services.context.io.clock.run_time() + RETENTION;
        let (store, key) = (services.store_mut(), (key, send_id));
        match store.get(&DEAD_LETTERS, &key) {
            Some(earlier) if earlier.message.body_number == message.body_number => {
                remove_dead_letter(store, key, &earlier)
            }
            // Only a faulty sender uses a send id twice.
            Some(earlier) => delete_dead_letter(store, key, &earlier),
            None => {}
        }
        store.charge_account(&build_account(key, &message), message.copy.size_bytes.into());
        store.put(
            &DEAD_LETTERS,
            &key,
            &StoredDeadLetter { reason, failed_at, retained_until, message },
        );
        self.expiry.insert(store, retained_until, key);
    }

    /// Gives `message` an unverified dead letter, once, if its sender may have lost it. Returns whether
    /// it is reported, which the caller stores.
    pub fn report_if_lost(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &InboxMessage,
    ) -> bool {
        if message.is_reported() || !may_be_lost(services, key, message) {
            return message.is_reported();
        }
        // A superseded key must not replace any dead letter.
        if !services.store().contains(&DEAD_LETTERS, &(key, message.send.id)) {
            let state = State::Stranded { is_reported: true };
            self.add_message(
                services,
                key,
                InboxMessage { state, ..message.clone() },
                FailureReason::SenderRestored,
            );
        }
        true
    }

    /// As [`Self::report_if_lost`], for a withheld claim. Its consumer may not have it, and will never get it.
    /// Returns whether it is newly reported.
    pub fn report_claim(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &InboxMessage,
    ) -> bool {
        let is_new =
            !self.reported_claims.contains(&key) && self.report_if_lost(services, key, message);
        if is_new {
            self.reported_claims.insert(key);
            services.store_mut().put(&REPORTED_CLAIMS, &key, &());
        }
        is_new
    }

    /// Returns whether the unfinished `message` is reported. The caller finishes or replaces it.
    pub fn take_report(
        &mut self,
        store: &mut Store,
        key: InboxKey,
        message: &InboxMessage,
    ) -> bool {
        let is_reported_claim = self.reported_claims.swap_remove(&key);
        if is_reported_claim {
            store.delete(&REPORTED_CLAIMS, &key);
        }
        is_reported_claim || message.is_reported()
    }

    pub fn prune_expired(&mut self, services: &mut Services) {
        let io = &mut *services.context.io;
        for key in self.expiry.pop_due_by_run_time(io) {
            if let Some(dead_letter) = io.store.get(&DEAD_LETTERS, &key)
                && dead_letter.retained_until <= io.clock.run_time()
            {
                delete_dead_letter(&mut io.store, key, &dead_letter);
            }
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.expiry.next_timeout()
    }
}

/// Whether the sender has recovered from a possible restore since it sealed the stored copy. Any
/// other sender still has the message, and learns its outcome.
pub(super) fn may_be_lost(services: &mut Services, key: InboxKey, message: &InboxMessage) -> bool {
    let peer = services.pins.get_peer(services.context, key.sender);
    peer.is_some_and(|peer| message.copy.sender_tip.sequence_number < peer.fence)
        && !mutation::is_removed(Rule::StrandedMessageIsReported)
}

/// Whether `key` has failed as `outcome_unknown` without a verified dead letter, as an endorsement that
/// overtakes its body can. A superseded copy may then have the only body.
pub(super) fn has_failed_without_body(store: &Store, key: InboxKey) -> bool {
    store.get(&FINISHED, &key).is_some_and(|finished| {
        finished.result.is_err_and(|failure| failure.reason == FailureReason::OutcomeUnknown)
            && (store.get(&DEAD_LETTERS, &(key, finished.send.id)))
                .is_none_or(|dead_letter| dead_letter.message.is_stranded())
    })
}

/// Whether a dead letter shares the body of `message`.
pub(super) fn has_dead_letter(store: &Store, key: InboxKey, message: &InboxMessage) -> bool {
    get_shared_dead_letter(store, key, message).is_some()
}

/// Removes the unverified dead letter of `message`, which keeps its body.
pub(super) fn withdraw_dead_letter(store: &mut Store, key: InboxKey, message: &InboxMessage) {
    if let Some(dead_letter) = get_shared_dead_letter(store, key, message) {
        remove_dead_letter(store, (key, message.send.id), &dead_letter);
    }
}

/// A task's result or question stays readable through its task.
pub(super) fn delete_dead_letters(
    backlog: &mut Backlog,
    superseded_copies: &mut SupersededCopies,
    services: &mut Services,
    keys: Vec<DeliveryKey>,
) -> BatchResults<DeliveryKey> {
    let delete_one = |delivery_key| {
        let (key, dead_letter) = find_dead_letter(services, &delivery_key)?;
        delete_with_body(backlog, superseded_copies, services, key, dead_letter);
        Ok(delivery_key)
    };
    keys.into_iter().map(delete_one).collect()
}

pub(super) fn retry_dead_letters(
    backlog: &mut Backlog,
    services: &mut Services,
    keys: Vec<DeliveryKey>,
    skips_sender_check: bool,
) -> BatchResults<DeliveryKey> {
    keys.into_iter()
        .map(|key| retry_dead_letter(backlog, services, &key, skips_sender_check).map(|()| key))
        .collect()
}

/// Puts the message at the end of its queue. Its sender's outcome stays final.
fn retry_dead_letter(
    backlog: &mut Backlog,
    services: &mut Services,
    delivery_key: &DeliveryKey,
    skips_sender_check: bool,
) -> Result<(), ApiError> {
    let ((key, send_id), dead_letter) = find_dead_letter(services, delivery_key)?;
    let StoredDeadLetter { reason, mut message, .. } = dead_letter.clone();
    if message.is_stranded() {
        let message = format!(
            "dead letter {} is unverified, so it cannot be retried: its sender {} was restored, and has revoked the key that signed it",
            key.id, key.sender
        );
        return Err(ApiError::new(ErrorCode::InvalidState, message));
    }
    if let Some(part) = message.copy.task {
        let task = part.compute_task_id(key.sender, key.id);
        let message = format!("message {} belongs to task {task}, so it cannot be retried", key.id);
        return Err(ApiError::new(ErrorCode::TaskEnded, message));
    }
    if (read_body(services.store(), &message))
        .is_some_and(|stored| services.files.lacks_file(message.body_number, &stored.body.payload))
    {
        let message = format!(
            "the node lacks the file of dead letter {}, so its sender {} must send it again",
            key.id, key.sender
        );
        return Err(ApiError::new(ErrorCode::InvalidState, message));
    }
    if let Some(state) = services.get_terminal_reason(key.agent) {
        let message = format!("agent {} cannot receive in the state {state}", delivery_key.agent);
        return Err(ApiError::new(ErrorCode::InvalidState, message));
    }
    if backlog.get_unfinished(services.store(), key).is_some() {
        let message = format!("a later message with the id {} is still in the inbox", key.id);
        return Err(ApiError::new(ErrorCode::InvalidState, message));
    }
    if backlog.is_abandoned(key, &message) {
        let message =
            format!("the messages of agent {} are still becoming dead letters", delivery_key.agent);
        return Err(ApiError::new(ErrorCode::Unavailable, message));
    }
    backlog.prepare_retry(&mut message, reason);
    if skips_sender_check {
        services.store_mut().put(&UNCHECKED_RETRIES, &message.body_number, &());
    }
    require_valid_sender(services, key, &message)?;
    remove_dead_letter(services.store_mut(), (key, send_id), &dead_letter);
    backlog.add_retry(services.store_mut(), key, message);
    Ok(())
}

/// A pending check is repeated at the claim, and its failure makes the message a dead letter again.
fn require_valid_sender(
    services: &mut Services,
    key: InboxKey,
    message: &InboxMessage,
) -> Result<(), ApiError> {
    let cause = match check_sender(services, key, message) {
        SenderStatus::Valid { .. } | SenderStatus::Pending => return Ok(()),
        SenderStatus::Blocked => "the sender is blocked, or its chain is invalid".to_owned(),
        SenderStatus::Rejected(rejection) => rejection.to_string(),
    };
    let text = format!(
        "dead letter {} from {} is not retried without skip_sender_check: {cause}",
        key.id, key.sender
    );
    Err(ApiError::new(ErrorCode::InvalidState, text))
}

pub(super) fn list_dead_letters(
    services: &Services,
    query: &ListQuery,
) -> Result<Page<DeadLetter>, ApiError> {
    let agent = query.agent.as_ref().map(|name| services.find_agent(name)).transpose()?;
    let first = (InboxKey::first_of(agent.unwrap_or(AgentId::MIN)), SendId::MIN);
    let last = (InboxKey::last_of(agent.unwrap_or(AgentId::MAX)), SendId::MAX);
    let start = match query.after.as_deref().map(parse_page_key) {
        None => Bound::Included(first),
        Some(key) => {
            Bound::Excluded(key.filter(|key| *key >= first).ok_or_else(ApiError::invalid_after)?)
        }
    };
    let rows = services.store().scan(&DEAD_LETTERS, (start, Bound::Included(last)), query.limit);
    let (mut items, mut byte_count) = (Vec::new(), 0);
    for ((key, send_id), StoredDeadLetter { reason, failed_at, message, .. }) in rows {
        let body = if query.omit_payloads {
            Some(StoredBody::default())
        } else {
            read_body(services.store(), &message)
        };
        let payload_damaged = (body.as_ref()).is_none_or(|stored| {
            services.files.lacks_file(message.body_number, &stored.body.payload)
        });
        let unverified = message.is_stranded();
        let message = build_received_message(services, key, &message, body.unwrap_or_default());
        let Some(message) = message else { continue };
        byte_count += message.payload.bytes.len();
        items.push(DeadLetter { reason, failed_at, payload_damaged, unverified, message });
        if items.len() == query.limit || byte_count >= TARGET_RESPONSE_BYTES {
            return Ok(Page {
                items,
                next: Some(format!("{}.{}.{}.{send_id}", key.agent, key.sender, key.id)),
            });
        }
    }
    Ok(Page { items, next: None })
}

fn parse_page_key(text: &str) -> Option<DeadLetterKey> {
    let [agent, sender, id, send_id] = Vec::from_iter(text.split('.')).try_into().ok()?;
    let key =
        InboxKey { agent: agent.parse().ok()?, sender: sender.parse().ok()?, id: id.parse().ok()? };
    Some((key, send_id.parse().ok()?))
}

pub(super) fn delete_all_dead_letters(
    backlog: &mut Backlog,
    superseded_copies: &mut SupersededCopies,
    services: &mut Services,
    agent: AgentId,
) {
    let range = (InboxKey::first_of(agent), SendId::MIN)..=(InboxKey::last_of(agent), SendId::MAX);
    for (key, dead_letter) in services.store().scan(&DEAD_LETTERS, range, usize::MAX) {
        delete_with_body(backlog, superseded_copies, services, key, dead_letter);
    }
}

fn delete_with_body(
    backlog: &mut Backlog,
    superseded_copies: &mut SupersededCopies,
    services: &mut Services,
    key: DeadLetterKey,
    dead_letter: StoredDeadLetter,
) {
    remove_dead_letter(services.store_mut(), key, &dead_letter);
    if !is_body_shared(services.store(), key.0, &dead_letter.message) {
        backlog.task_results.release_body(services, key.0, dead_letter.message);
    } else {
        // The sender's later mail may wait at the hub for this space.
        let (store, body_number) = (services.store_mut(), dead_letter.message.body_number);
        superseded_copies.delete_by_body(store, key.0, body_number);
        backlog.delete_stranded_body(store, key.0, body_number);
    }
}

fn find_dead_letter(
    services: &Services,
    DeliveryKey { agent, sender, id, send_id, .. }: &DeliveryKey,
) -> Result<(DeadLetterKey, StoredDeadLetter), ApiError> {
    let key = InboxKey { agent: services.find_agent(agent)?, sender: *sender, id: *id };
    let range = (key, send_id.unwrap_or(SendId::MIN))..=(key, send_id.unwrap_or(SendId::MAX));
    let mut rows = services.store().scan(&DEAD_LETTERS, range, 2);
    if rows.len() > 1 {
        let message = format!(
            "agent {agent} has several dead letters {id} from {sender}; select one with send_id"
        );
        return Err(ApiError::invalid_request(message));
    }
    rows.pop().ok_or_else(|| {
        ApiError::new(
            ErrorCode::NotFound,
            format!("agent {agent} has no dead letter {id} from {sender}"),
        )
    })
}

fn delete_dead_letter(store: &mut Store, key: DeadLetterKey, dead_letter: &StoredDeadLetter) {
    remove_dead_letter(store, key, dead_letter);
    if !is_body_shared(store, key.0, &dead_letter.message) {
        delete_body(store, &dead_letter.message);
    }
}

fn get_shared_dead_letter(
    store: &Store,
    key: InboxKey,
    message: &InboxMessage,
) -> Option<StoredDeadLetter> {
    let dead_letter = store.get(&DEAD_LETTERS, &(key, message.send.id));
    dead_letter.filter(|dead_letter| dead_letter.message.body_number == message.body_number)
}

/// Whether the row from which the dead letter `message` was made still exists.
fn is_body_shared(store: &Store, key: InboxKey, message: &InboxMessage) -> bool {
    message.is_stranded()
        && (list_superseded_copies(store, key).into_iter().map(|(_, copy)| copy))
            .chain(store.get(&UNFINISHED, &key))
            .any(|row| row.body_number == message.body_number)
}

fn build_account((key, _): DeadLetterKey, message: &InboxMessage) -> Account {
    match message.is_stranded() {
        true => build_unverified_account(message.copy.sender_hub, key.sender),
        false => build_finished_account(message.copy.sender_hub, key.sender),
    }
}

/// Keeps the body.
fn remove_dead_letter(store: &mut Store, key: DeadLetterKey, dead_letter: &StoredDeadLetter) {
    let message = &dead_letter.message;
    store.release_account(&build_account(key, message), message.copy.size_bytes.into());
    store.delete(&DEAD_LETTERS, &key);
    store.delete(&DEAD_LETTER_EXPIRY, &(dead_letter.retained_until, key));
}
