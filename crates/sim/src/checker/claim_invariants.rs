//! The session log has every message that a handler got, or that was answered as unprocessed.
//!
//! A gap runs a handler twice only after a restore of the node and a resend, which few runs add.

use std::collections::{BTreeMap, BTreeSet};

use zoweave_protocol::session_log::{ClaimKind, LoggedClaim, SessionEntry};
use zoweave_protocol::{AgentId, Epoch, Failure, FailureReason, HubId, Timestamp};

use super::log_model::has_majority;
use super::{Check, Exemption, Model, ensure};
use crate::history::Record;
use crate::{HubFact, LogFact, MessageIndex, MessageRequest, Observation};

/// Only a recipient decides this, except for the untransmitted update of a task that has expired.
const EXPIRED_UNPROCESSED: Failure =
    Failure { reason: FailureReason::Expired, may_have_been_processed: false };

#[derive(Default)]
pub(super) struct ClaimInvariants {
    /// The claims that a primary has sent to another member.
    replicated_digests: BTreeSet<[u8; 16]>,
    replicated_watermarks: BTreeSet<LoggedClaim>,
    /// The hubs whose disks have had each claim, by group.
    holders: BTreeMap<([u8; 16], HubId), BTreeSet<HubId>>,
    /// The first report of each claim, with its agent.
    reported_claims: BTreeMap<[u8; 16], (AgentId, LoggedClaim)>,
    /// The watermarks that each hub has stored, by group and agent.
    watermarks: BTreeMap<(HubId, HubId, AgentId), BTreeSet<LoggedClaim>>,
    /// The highest horizon that each hub has stored, by group and agent.
    horizons: BTreeMap<(HubId, HubId, AgentId), Timestamp>,
    /// Each with the history index of its grant.
    mail_fences: BTreeMap<AgentId, BTreeMap<Epoch, (u32, usize)>>,
    handler_runs: BTreeMap<AgentId, Vec<HandlerRun>>,
}

struct HandlerRun {
    message: MessageIndex,
    claim: LoggedClaim,
    /// The recipient's. No copy of the message names a higher one.
    sequence_number: u32,
}

impl Check<'_> for ClaimInvariants {
    fn check_record(&mut self, model: &Model, record: &Record) -> Result<(), String> {
        match record.observation {
            Observation::Hub { fact: HubFact::ClaimsReceived(ref claims), .. } => {
                self.replicated_digests.extend(claims.iter().map(|claim| claim.digest));
                self.replicated_watermarks
                    .extend(claims.iter().filter(|claim| claim.kind() == ClaimKind::Watermark));
            }
            Observation::Log { fact: LogFact::ReportsReceived(ref reports), .. } => {
                for report in reports {
                    for claim in &report.entry.claims {
                        self.reported_claims.entry(claim.digest).or_insert((report.agent, *claim));
                    }
                }
            }
            Observation::Log { hub, fact: LogFact::LogStored { ref change, .. } } => {
                let (hub, home) = (model.get_hub_id(hub), change.home);
                for entry in &change.entries {
                    let horizon = self.horizons.entry((hub, home, entry.agent)).or_default();
                    *horizon = entry.head.unwrap_or_default().horizon.max(*horizon);
                    self.watermarks
                        .entry((hub, home, entry.agent))
                        .or_default()
                        .extend(&entry.watermarks);
                    for &digest in &entry.added_digests {
                        self.holders.entry((digest, home)).or_default().insert(hub);
                    }
                }
            }
            Observation::HandlerStarted { node, message: Some(message), ref received, .. } => {
                let digest =
                    LoggedClaim::compute_digest(&received.agent, received.sender, received.id);
                ensure!(
                    self.is_stored_by_majority(model, digest),
                    "{message:?} reached a handler before a majority stored its claim"
                );
                let Some(agent) = model.find_agent(node, &received.agent) else { return Ok(()) };
                self.handler_runs.entry(agent).or_default().push(HandlerRun {
                    message,
                    claim: LoggedClaim {
                        expires_at: received.expires_at,
                        ..self.reported_claims[&digest].1
                    },
                    sequence_number: model.get_attach(node, agent).sequence_number,
                });
            }
            Observation::MessageFinished { message: index, ref outcome }
                if outcome.failure == Some(EXPIRED_UNPROCESSED) =>
            {
                let message = model.messages.get_message(index);
                let digest = (message.recipient).and_then(|recipient| {
                    model.compute_claim_digest(recipient, (message.sender.id, outcome.id))
                });
                ensure!(
                    digest.is_none_or(|digest| self.is_stored_by_majority(model, digest))
                        || model.apply_exemption(
                            Exemption::UnloggedExpiryOfUpdate,
                            matches!(message.request, MessageRequest::UpdateTask(..))
                        ),
                    "{index:?} was answered as unprocessed before a majority stored that answer"
                );
            }
            Observation::Hub {
                hub,
                fact: HubFact::EntrySent { agent, sequence_number, ref entry },
            } => {
                for run in self.handler_runs.get(&agent).into_iter().flatten() {
                    let creation_index = model.messages.get_message(run.message).creation_index;
                    // A former group can answer a login that the node has abandoned.
                    ensure!(
                        run.is_covered_by(entry)
                            || run.sequence_number >= sequence_number
                            || model.apply_exemption(
                                Exemption::UnnoticedRestoreOfMessage,
                                model.is_unprotected_since(agent, creation_index)
                            ),
                        "hub {hub} sent an entry of {agent} that does not cover {:?}",
                        run.message
                    );
                }
            }
            Observation::Hub {
                fact: HubFact::EpochGranted { agent, epoch, mail_fence }, ..
            } => {
                let mail_fences = self.mail_fences.entry(agent).or_default();
                mail_fences.insert(epoch, (mail_fence, model.index));
                let is_ordered = |other: Epoch, fence: u32| {
                    if other < epoch { fence <= mail_fence } else { fence >= mail_fence }
                };
                mail_fences.retain(|&other, &mut (fence, index)| {
                    // A group that has lost a view ahead of its clock continues with lower epochs.
                    is_ordered(other, fence)
                        || !(model.apply_exemption(
                            Exemption::EpochLostByAllSigners,
                            other > epoch
                                && model.clocks.has_offset()
                                && model.has_quorum_restore_since(agent, index),
                        ) || model.apply_exemption(
                            Exemption::UnnoticedRestoreAtAttach,
                            model.is_unprotected_since(agent, index),
                        ))
                });
                ensure!(
                    mail_fences.iter().all(|(other, (fence, _))| is_ordered(*other, *fence)),
                    "the mail fence of {agent} fell: {mail_fences:?}"
                );
            }
            _ => {}
        }
        Ok(())
    }
}

impl ClaimInvariants {
    /// A member that is over a limit stores a claim by raising the entry's horizon or a watermark.
    fn is_stored_by_majority(&self, model: &Model, digest: [u8; 16]) -> bool {
        let Some(&(agent, claim)) = self.reported_claims.get(&digest) else { return false };
        let is_holder = |hub, home| {
            self.holders.get(&(digest, home)).is_some_and(|hubs| hubs.contains(&hub))
                || self.horizons.get(&(hub, home, agent)) >= Some(&claim.expires_at)
                || (self.watermarks.get(&(hub, home, agent)).into_iter().flatten())
                    .any(|watermark| watermark.covers_claim(&claim))
        };
        (self.replicated_digests.contains(&digest)
            || self.replicated_watermarks.iter().any(|watermark| watermark.covers_claim(&claim)))
            && model
                .list_groups()
                .any(|group| has_majority(group, |hub| is_holder(hub, group.home)))
    }
}

impl HandlerRun {
    fn is_covered_by(&self, entry: &SessionEntry) -> bool {
        entry
            .claims
            .iter()
            .any(|claim| claim.digest == self.claim.digest || claim.covers_claim(&self.claim))
            || self.claim.expires_at <= entry.horizon
            || self.sequence_number < entry.mail_fence
    }
}
