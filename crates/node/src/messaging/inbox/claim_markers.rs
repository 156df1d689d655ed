//! Further entries in the session log, which say what a logged claim does not mean.
//!
//! By itself, an imported claim means that a handler may have run, after all earlier messages of its
//! stream were claimed. A marker has the claim's expiry and position, so whatever covers a dropped one covers both.
//!
//! | Fact | After a recovery |
//! |---|---|
//! | A message failed as unprocessed. | It fails again, and becomes no dead letter. |
//! | An unclaimed message or a task's update failed, or one was claimed ahead of an earlier one. | Its successors wait for the sender. |
//! | Any other claimed message failed. | It does not count as released, and its successors do not wait. |
//! | A claim was released, or followed a release. | A message that the backup has as released is processed, unless it was claimed again. |

use serde::Serialize;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::content::Disposition;
use zoweave_protocol::session_log::LoggedClaim;
use zoweave_protocol::{AgentId, FailureReason, SendId, Timestamp};

use super::logged_claims::{build_message_claim, may_have_lost_claim};
use super::tables::{InboxKey, InboxMessage, UNFINISHED};
use crate::messaging::outbox::marker_quota::{MarkerKind, try_charge_marker};
use crate::messaging::services::Services;
use crate::messaging::transport::Receipt;

/// Bounds the entries of a message that consumers keep releasing.
const MAX_RELEASE_COUNT: u8 = 8;

/// The reasons for which the inbox fails a message that no consumer has seen.
const UNPROCESSED_REASONS: [FailureReason; 8] = [
    FailureReason::Blocked,
    FailureReason::Expired,
    FailureReason::InvalidDelegation,
    FailureReason::NoConsumer,
    FailureReason::PayloadDamaged,
    FailureReason::PeerRestored,
    FailureReason::Rejected,
    FailureReason::TaskEnded,
];

#[derive(Clone, Copy, Serialize)]
enum Marker {
    /// The message may have been logged ahead of an earlier message of its stream.
    OutOfOrder,
    /// The message with this expiry has failed without `may_have_been_processed`.
    Unprocessed(Timestamp, FailureReason),
    /// The send's release with this number has ended all earlier claims.
    Released(SendId, u8),
    /// A claim has followed that release, and so all earlier ones.
    ClaimedAgain(SendId, u8),
    /// The message has failed after a claim that followed those of all earlier messages.
    FailedInOrder,
}

/// Returns the markers that accompany the `claim` of an unfinished message.
pub(super) fn list_claim_markers(
    services: &Services,
    key: InboxKey,
    message: &InboxMessage,
    claim: LoggedClaim,
    is_out_of_order: bool,
) -> Vec<LoggedClaim> {
    let mut markers =
        list_release_overrides(services, key, claim, message.send.id, message.release_count);
    markers.extend(is_out_of_order.then(|| build_marker(services, key, claim, Marker::OutOfOrder)));
    markers
}

/// Returns the markers that make the first `release_count` releases of a send obsolete: at most one.
pub(super) fn list_release_overrides(
    services: &Services,
    key: InboxKey,
    claim: LoggedClaim,
    send_id: SendId,
    release_count: u8,
) -> Vec<LoggedClaim> {
    let marker = Marker::ClaimedAgain(send_id, release_count);
    Vec::from_iter((release_count > 0).then(|| build_marker(services, key, claim, marker)))
}

/// Returns the markers that accompany the `claim` of a receipt with `needs_logged_claim`.
pub fn list_outcome_markers(
    services: &Services,
    receipt: &Receipt,
    claim: LoggedClaim,
) -> Vec<LoggedClaim> {
    let key = InboxKey { agent: receipt.agent, sender: receipt.peer, id: receipt.message_id };
    let expires_at = receipt.message_expires_at;
    let marker = if receipt.is_in_order { Marker::FailedInOrder } else { Marker::OutOfOrder };
    let mut markers = vec![build_marker(services, key, claim, marker)];
    if let Disposition::Finished(Err(failure)) = receipt.disposition
        && !failure.may_have_been_processed
        && !may_have_lost_claim(
            services,
            key,
            receipt.recipient_sequence_number,
            receipt.send,
            expires_at,
        )
    {
        markers.push(build_marker(
            services,
            key,
            claim,
            Marker::Unprocessed(expires_at, failure.reason),
        ));
    }
    markers
}

/// The markers of the releases that each detached agent has made. The quota bounds them.
#[derive(Default)]
pub(super) struct UnreportedReleases(HashMap<AgentId, Vec<LoggedClaim>>);

impl UnreportedReleases {
    /// Reports that a claimed message returns to its queue. The caller stores `message`.
    pub fn report_release(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
    ) {
        // A recovery ends every task, and fails each message that a handler may have started.
        if message.is_claimed()
            && message.copy.task.is_none()
            && message.failed_attempt_count == 0
            && message.release_count < MAX_RELEASE_COUNT
            && try_charge_marker(services, key.agent, MarkerKind::Release, message.copy.expires_at)
        {
            message.release_count += 1;
            let marker = Marker::Released(message.send.id, message.release_count);
            let claim = build_message_claim(services, key, message, true);
            let marker = build_marker(services, key, claim, marker);
            // The claim's own report may be lost. Another backup would then process the message as new,
            // and report nothing that overrides this release.
            if services.is_attached(key.agent) {
                services.identity.report_claim(services.context, key.agent, claim);
                services.identity.report_claim(services.context, key.agent, marker);
            } else {
                self.0.entry(key.agent).or_default().extend([claim, marker]);
            }
        }
    }

    /// An attach without a recovery shows that no other state has claimed the messages meanwhile.
    pub fn handle_attach(&mut self, services: &mut Services, agent: AgentId) {
        if services.is_attached(agent) {
            for marker in self.0.swap_remove(&agent).unwrap_or_default() {
                services.identity.report_claim(services.context, agent, marker);
            }
        }
    }

    pub fn discard_markers(&mut self, agent: AgentId) {
        self.0.swap_remove(&agent);
    }
}

/// Whether the imports show that no lost state has claimed or failed `message` since its last release.
pub(super) fn is_still_released(
    services: &Services,
    key: InboxKey,
    message: &InboxMessage,
) -> bool {
    // The releases since the recovery are not among the imports.
    let send_id = message.send.id;
    let latest_marker = (1..=message.release_count)
        .flat_map(|number| {
            [Marker::Released(send_id, number), Marker::ClaimedAgain(send_id, number)]
        })
        .rfind(|marker| is_imported(services, key, *marker));
    matches!(latest_marker, Some(Marker::Released(..)))
        && !(message.release_count + 1..=MAX_RELEASE_COUNT)
            .any(|number| is_imported(services, key, Marker::ClaimedAgain(send_id, number)))
        && !is_imported(services, key, Marker::OutOfOrder)
        && !is_imported(services, key, Marker::FailedInOrder)
        && !services.identity.may_lack_import(
            services.context,
            key.agent,
            message.recipient_sequence_number,
            message.send.latest,
            build_message_claim(services, key, message, true),
        )
}

/// Returns the reason for which a lost state has failed the message as unprocessed.
pub(super) fn find_lost_failure(
    services: &Services,
    key: InboxKey,
    expires_at: Timestamp,
) -> Option<FailureReason> {
    UNPROCESSED_REASONS
        .into_iter()
        .find(|reason| is_imported(services, key, Marker::Unprocessed(expires_at, *reason)))
}

/// Whether a lost state has claimed a message of which no row remains, and all before it in its stream.
pub(super) fn was_claimed_in_order(
    services: &Services,
    key: InboxKey,
    expires_at: Timestamp,
) -> bool {
    let claim = services.build_claim(key.agent, key.sender, key.id, expires_at);
    services.identity.has_ordered_import(services.context, key.agent, claim)
        && !is_imported(services, key, Marker::OutOfOrder)
        && !services.store().contains(&UNFINISHED, &key)
}

fn is_imported(services: &Services, key: InboxKey, marker: Marker) -> bool {
    let digest = compute_digest(services, key, marker);
    services.identity.get_imported_expiry(services.context, key.agent, digest).is_some()
}

fn build_marker(
    services: &Services,
    key: InboxKey,
    claim: LoggedClaim,
    marker: Marker,
) -> LoggedClaim {
    LoggedClaim { digest: compute_digest(services, key, marker), ..claim }
}

fn compute_digest(services: &Services, key: InboxKey, marker: Marker) -> [u8; 16] {
    LoggedClaim::compute_fact_digest(
        services.get_log_name(key.agent),
        &("inbox", key.sender, key.id, marker),
    )
}
