//! Takes evidence of a fork from a node or from the witness, and publishes it.

use zoweave_protocol::bulletin::{BulletinContent, BulletinId};
use zoweave_protocol::wire::lookup::Submission;
use zoweave_protocol::wire::{EarlyFrame, LinkError, LookupFrame};
use zoweave_protocol::{Evidence, Group, InvitationId, codec};
use zoweave_runtime::LinkId;
use zoweave_runtime::token_bucket::Rate;

use super::Broadcast;
use crate::Context;
use crate::witness::Witness;

/// This many bytes of evidence count as one read of an invitation.
pub(super) const EVIDENCE_BYTES_PER_READ: usize = 256;
/// In bytes of new evidence per invitation. It admits a thousand typical forks at once.
const EVIDENCE_RATE: Rate = Rate { tokens_per_second: 16 << 10, burst_tokens: 2 << 20 };

impl Broadcast {
    /// Passes on a node's evidence, and confirms it by sending it back. The node repeats what is not
    /// confirmed, so the rate limit only delays it.
    pub(super) fn handle_reported_evidence(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        link: LinkId,
        evidence: Evidence,
    ) {
        let (agent, byte_count) = (evidence.agent(), codec::compute_encoded_size(&evidence));
        let Some(invitation) = context.links.get_invitation(link) else { return };
        if !context.charge_reads(link, byte_count / EVIDENCE_BYTES_PER_READ) {
            return;
        }
        if !witness.has_evidence(context, agent) {
            let bucket = self.evidence_buckets.entry(invitation).or_default();
            if !bucket.try_take(EVIDENCE_RATE, context.io.now.monotonic, byte_count as u64) {
                return;
            }
            if let Err(error) = evidence.verify() {
                return context.reject_link(link, LinkError::from_invalid_value("evidence", error));
            }
            // This hub's groups must freeze their agent, even if the evidence is not broadcast.
            if self.publish_evidence(context, witness, &evidence, Some(invitation))
                || witness.get_agent(context, agent).is_some()
            {
                witness.store_evidence(context, evidence.clone());
            } else {
                show_fork_to_group(context, &evidence);
            }
        }
        self.watchers.confirm_evidence(context, link, evidence);
    }

    /// Returns false if the evidence is beyond its account's share. `reporter` is the invitation
    /// of the node that sent it.
    pub(super) fn publish_evidence(
        &mut self,
        context: &mut Context,
        witness: &Witness,
        evidence: &Evidence,
        reporter: Option<InvitationId>,
    ) -> bool {
        if self.archive.contains(BulletinId::for_evidence(evidence.agent())) {
            return true;
        }
        let is_admitted = self.shares.admit_evidence(context, witness, evidence, reporter);
        if is_admitted {
            self.publish_content(context, BulletinContent::Evidence(evidence.clone()));
        }
        is_admitted
    }
}

/// Has the agent's group find the fork itself, freeze the agent and charge the broadcast to it.
fn show_fork_to_group(context: &mut Context, evidence: &Evidence) {
    let (agent, branches) = (evidence.agent(), evidence.branches());
    let home = branches[0].prior_home_hub();
    // No forwarded request has this tag, so the results are ignored.
    let submissions = branches.clone().map(|event| Submission {
        tag: u64::MAX,
        agent,
        home,
        events: vec![event],
    });
    let federation = context.federation.clone();
    for member in federation.get_group(home).into_iter().flat_map(Group::members) {
        context.send_early_to_hub(
            member,
            EarlyFrame::new(LookupFrame::SubmitEvents(submissions.to_vec())),
        );
    }
}
