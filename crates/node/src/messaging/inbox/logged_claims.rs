//! The inbox's part of the session log: the claims that it reports, and those that a restore lost.

use std::ops::Bound;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::send_identity::SendIdentity;
use zoweave_protocol::session_log::{LoggedClaim, MAX_UNNORMALIZED_CLAIM_COUNT, SessionEntry};
use zoweave_protocol::{AgentId, StateVersion, Timestamp};
use zoweave_runtime::scheduling::{Cost, Job};

use super::backlog::Backlog;
use super::claim_markers::{list_claim_markers, list_outcome_markers, list_release_overrides};
use super::receipts::build_outcome_receipt;
use super::tables::{FINISHED, FinishedMessage, InboxKey, InboxMessage, UNFINISHED};
use crate::messaging::outbox::{FactKey, read_logged_facts};
use crate::messaging::services::Services;

const COLLECTION: Job = Job("claim collection");
const PAGE_LENGTH: usize = 256;

/// The scans that collect the whole entries which the session log lacks.
#[derive(Default)]
pub(super) struct ClaimCollections(HashMap<AgentId, Collection>);

struct Collection {
    entry: SessionEntry,
    /// Rows move from the unfinished to the finished ones, so a scan in that order misses none.
    has_unfinished_rows: bool,
    start: Bound<InboxKey>,
    last_outbox_key: Option<FactKey>,
}

impl ClaimCollections {
    pub fn start_collection(&mut self, agent: AgentId) {
        let (entry, start) = (SessionEntry::default(), Bound::Included(InboxKey::first_of(agent)));
        self.0.insert(
            agent,
            Collection { entry, has_unfinished_rows: true, start, last_outbox_key: None },
        );
    }

    /// `pruned_until` is the latest expiry of any deleted record.
    pub fn flush(&mut self, services: &mut Services, pruned_until: Timestamp) {
        while let Some((&agent, collection)) = self.0.last_mut()
            && services.context.io.budget.try_charge(COLLECTION, Cost::of_rows(1))
        {
            if !collection.read_page(services, agent)
                && let Some((_, Collection { mut entry, .. })) = self.0.pop()
            {
                entry.horizon = entry.horizon.max(pruned_until);
                services.identity.supply_claims(services.context, agent, entry);
            }
        }
    }
}

impl Collection {
    /// Returns whether another page follows.
    fn read_page(&mut self, services: &mut Services, agent: AgentId) -> bool {
        if self.entry.claims.len() > MAX_UNNORMALIZED_CLAIM_COUNT {
            self.entry.normalize_claims();
        }
        let facts = read_logged_facts(services, agent, self.last_outbox_key, PAGE_LENGTH);
        if let Some(&(key, _)) = facts.last() {
            self.last_outbox_key = Some(key);
            services.context.io.budget.charge(COLLECTION, Cost::of_rows(facts.len()));
            self.entry.claims.extend(facts.into_iter().map(|(_, claim)| claim));
            return true;
        }
        let range = (self.start, Bound::Included(InboxKey::last_of(agent)));
        let (mut keys, claims) = (Vec::new(), &mut self.entry.claims);
        if self.has_unfinished_rows {
            for (key, row) in services.store().scan(&UNFINISHED, range, PAGE_LENGTH) {
                keys.push(key);
                if row.is_claimed() || row.failed_attempt_count > 0 {
                    let is_out_of_order = row.is_task_update();
                    let claim = build_message_claim(services, key, &row, !is_out_of_order);
                    claims.push(claim);
                    claims.extend(list_claim_markers(services, key, &row, claim, is_out_of_order));
                }
            }
        } else {
            for (key, row) in services.store().scan(&FINISHED, range, PAGE_LENGTH) {
                keys.push(key);
                let receipt = build_outcome_receipt(key, row);
                let claim = receipt.build_claim(services);
                claims.push(claim);
                claims.extend(list_release_overrides(
                    services,
                    key,
                    claim,
                    row.send.id,
                    row.release_count,
                ));
                if receipt.needs_logged_claim {
                    claims.extend(list_outcome_markers(services, &receipt, claim));
                }
            }
        }
        services.context.io.budget.charge(COLLECTION, Cost::of_rows(keys.len()));
        let last_key = keys.get(PAGE_LENGTH - 1).copied();
        self.start = last_key.map_or(Bound::Included(InboxKey::first_of(agent)), Bound::Excluded);
        last_key.is_some() || std::mem::take(&mut self.has_unfinished_rows)
    }
}

/// Returns the version whose confirmation lets the claimed `message` be offered.
pub(super) fn report_claim(
    backlog: &Backlog,
    services: &mut Services,
    key: InboxKey,
    message: &InboxMessage,
) -> StateVersion {
    let has_overtaken =
        message.is_task_update() && backlog.streams.has_earlier_unclaimed(key, message);
    let claim = build_message_claim(services, key, message, !has_overtaken);
    for marker in list_claim_markers(services, key, message, claim, has_overtaken) {
        services.identity.report_claim(services.context, key.agent, marker);
    }
    services.identity.report_claim(services.context, key.agent, claim)
}

pub(super) fn build_message_claim(
    services: &Services,
    key: InboxKey,
    message: &InboxMessage,
    is_in_order: bool,
) -> LoggedClaim {
    let position =
        services.compute_claim_position(key.agent, key.sender, message.send.latest, is_in_order);
    LoggedClaim {
        position,
        ..services.build_claim(key.agent, key.sender, key.id, message.copy.expires_at)
    }
}

/// Deletes the imported claim of the delivered message `finished`, if `send` has other content and
/// follows its expiry. The record has all that the claim states, and shows that `send` is no retry of it.
pub(super) fn delete_superseded_import(
    services: &mut Services,
    key: InboxKey,
    finished: &FinishedMessage,
    send: SendIdentity,
) {
    let digests = finished.send.latest.and_then(|recorded| recorded.digest).zip(send.digest);
    if finished.result.is_ok()
        && !finished.is_extended
        && finished.expires_at <= send.accepted_at.min(services.steady_time())
        && digests.is_some_and(|(recorded, digest)| recorded != digest)
    {
        let claim = services.build_claim(key.agent, key.sender, key.id, finished.expires_at);
        services.identity.delete_imported_claim(services.context, key.agent, claim);
    }
}

/// Whether a state of the node that a restore erased may have processed the message.
pub(super) fn may_have_lost_claim(
    services: &Services,
    key: InboxKey,
    recipient_sequence_number: u32,
    send: Option<SendIdentity>,
    expires_at: Timestamp,
) -> bool {
    let build_claim = || LoggedClaim {
        position: services.compute_claim_position(key.agent, key.sender, send, true),
        ..services.build_claim(key.agent, key.sender, key.id, expires_at)
    };
    (services.identity).may_have_lost_claim(
        services.context,
        key.agent,
        recipient_sequence_number,
        send,
        build_claim,
    )
}
