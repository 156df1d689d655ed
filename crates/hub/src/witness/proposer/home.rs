//! What only the home hub proposes: its start number, cold starts, records and its invitation policy.
//!
//! After merging the group's counters, the hub raises the start number, which ranks its policy above
//! those of earlier processes. Every proposal carries the counters.

use std::collections::BTreeMap;
use std::sync::Arc;

use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::record_proof::sign_records;
use zoweave_protocol::wire::group::{
    AgentUpdate, Authority, GroupCounters, Proposal, SignedPolicy,
};
use zoweave_protocol::{AlertKind, HubId, Instant};

use super::alerts::Alerts;
use super::notice_feed::NoticeFeed;
use super::renewal::Renewals;
use super::round::Round;
use crate::Context;
use crate::witness::frames::{REQUEST_TIMEOUT, Requester};
use crate::witness::replica::Replica;

pub(in crate::witness) struct Home {
    /// The numbers that this process chose. Absent until it has merged the group's.
    pub(super) counters: Option<GroupCounters>,
    /// When an empty round tests the cosigners, unless another round starts first.
    pub(super) test_round_at: Instant,
    pub(super) renewals: Renewals,
    pub(super) feed: NoticeFeed,
    pub(super) alerts: Alerts,
    replicated_policy: Option<Arc<SignedPolicy>>,
    /// Whether this process has had a cold start other than the group's first start.
    pub(super) has_had_cold_start: bool,
    /// Whether no round has completed since this process raised `restore_number`.
    pub(super) is_restore_unreplicated: bool,
    /// The unanswered reports of a group restore, each with the time at which it expires.
    restore_reports: BTreeMap<HubId, (Requester, Instant)>,
}

impl Home {
    pub(super) fn new(context: &Context) -> Self {
        let (counters, test_round_at, renewals, feed, replicated_policy) = Default::default();
        Self {
            counters,
            test_round_at,
            renewals,
            feed,
            alerts: Alerts::new(context),
            replicated_policy,
            has_had_cold_start: false,
            is_restore_unreplicated: false,
            restore_reports: BTreeMap::new(),
        }
    }

    /// Adds the report of `cosigner`. Removes and returns all reports once there are `required_count`.
    pub(super) fn collect_restore_reports(
        &mut self,
        context: &Context,
        cosigner: HubId,
        requester: Requester,
        required_count: usize,
    ) -> Vec<Requester> {
        let now = context.io.now.monotonic;
        self.restore_reports.retain(|_, (_, expires_at)| *expires_at > now);
        self.restore_reports.insert(cosigner, (requester, now + REQUEST_TIMEOUT));
        if self.restore_reports.len() < required_count {
            return Vec::new();
        }
        let reports = std::mem::take(&mut self.restore_reports);
        reports.into_values().map(|(requester, _)| requester).collect()
    }

    pub(super) fn choose_start_number(&mut self, context: &mut Context, replica: &mut Replica) {
        if self.counters.is_some() {
            return;
        }
        let start_number = compute_next_number(context, replica.counters().start_number);
        let counters = GroupCounters { start_number, ..replica.counters() };
        replica.merge_counters(&mut context.io.store, counters);
        self.counters = Some(counters);
    }

    /// Returns whether this process had chosen its numbers. The cosigners that were current then
    /// have restarted, so it must choose again.
    pub(super) fn begin_cold_start(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        is_group_restored: bool,
    ) -> bool {
        tracing::info!("cold start: each agent's notice is withheld until it logs in");
        // A group's first start is a cold start too.
        self.has_had_cold_start = replica.counters().start_number > 0;
        self.is_restore_unreplicated = is_group_restored;
        if is_group_restored {
            let detail = String::from(
                "most of the hub's cosigners or of its group were restored together, so rotations and whole agents \
                 may be lost; each agent is withheld until its node proves that it has the rotation \
                 secret, and revoked invitations can be valid again",
            );
            context.raise_alert(AlertKind::ColdStart, None, detail);
        } else if self.has_had_cold_start {
            let detail = format!(
                "the hub started together with so many of its cosigners that it cannot rule out a restore \
                 of the whole group; after such a restore, its {} agents' nodes can be restored unnoticed, \
                 and revoked keys and invitations can be valid again",
                replica.resident_count()
            );
            context.raise_alert(AlertKind::ColdStart, None, detail);
        }
        raise_cold_start_number(context, replica, is_group_restored);
        self.replicated_policy = None;
        self.counters.take().is_some()
    }

    /// A higher `cold_start_number` than this process chose comes from a cold start that it did not
    /// know. That one may be the earlier of the two, so logins under it do not count either. The same
    /// holds for `restore_number`. Returns whether there was one.
    pub(super) fn outrank_foreign_cold_start(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
    ) -> bool {
        let (Some(own), merged) = (&mut self.counters, replica.counters()) else { return false };
        let is_group_restored = own.restore_number < merged.restore_number;
        let is_outranked = is_group_restored || own.cold_start_number < merged.cold_start_number;
        if is_outranked {
            let raised = raise_cold_start_number(context, replica, is_group_restored);
            *own = GroupCounters { start_number: own.start_number, ..raised };
        }
        is_outranked
    }

    pub(super) fn update_policy(&self, context: &mut Context) {
        if let Some(counters) = self.counters {
            context.update_own_policy(counters.start_number);
        }
    }

    pub(super) fn get_unreplicated_policy(&self, context: &Context) -> Option<Arc<SignedPolicy>> {
        context
            .get_policy(context.hub_id)
            .filter(|policy| Some(*policy) != self.replicated_policy.as_ref())
            .cloned()
    }

    pub(super) fn build_proposal(
        &mut self,
        context: &Context,
        replica: &Replica,
        updates: Vec<AgentUpdate>,
    ) -> Proposal {
        self.test_round_at = context.io.now.monotonic + context.config.health_check_interval;
        Proposal {
            issued_at: context.io.now.wall,
            counters: replica.signed_counters().to_vec(),
            record_signatures: sign_records(&updates, &context.config.key),
            updates: updates.into(),
            authority: Authority::Home { view_number: replica.get_view_number_of(context.hub_id) },
            policy: self.get_unreplicated_policy(context),
        }
    }

    pub(super) fn record_completion(&mut self, round: &Round) {
        self.is_restore_unreplicated = false;
        if round.proposal.policy.is_some() {
            self.replicated_policy.clone_from(&round.proposal.policy);
        }
    }

    pub(super) fn handle_connect(&mut self, context: &Context, peer: HubId) {
        self.test_round_at = context.io.now.monotonic;
        self.renewals.remove_cosigner(peer);
        self.feed.schedule_resend(context, peer);
    }

    pub(super) fn next_timeout(&self, is_current_for_all: bool) -> Option<Instant> {
        let renewal_timeout = is_current_for_all.then(|| self.renewals.next_timeout());
        [renewal_timeout, self.feed.next_timeout(), self.alerts.next_timeout()]
            .into_iter()
            .flatten()
            .min()
    }
}

fn raise_cold_start_number(
    context: &mut Context,
    replica: &mut Replica,
    is_group_restored: bool,
) -> GroupCounters {
    let old_number = replica.counters().cold_start_number;
    let cold_start_number = match mutation::is_removed(Rule::ColdStartNumberNeverRepeats) {
        true => old_number + 1,
        false => compute_next_number(context, old_number),
    };
    let mut counters = GroupCounters { cold_start_number, ..replica.counters() };
    if is_group_restored {
        counters.restore_number = cold_start_number;
    }
    replica.merge_counters(&mut context.io.store, counters);
    counters
}

/// The clock keeps a number from repeating even if the whole group has lost `old_number`'s successors.
/// It can do so only while no number is ahead of it.
fn compute_next_number(context: &Context, old_number: u64) -> u64 {
    old_number.saturating_add(1).max(context.read_bounded_clock().0)
}
