//! Whether and how fast the home hub's rounds complete, for its health and for the flow control of
//! routine rotations.

use std::collections::BTreeMap;
use std::time::Duration;

use zoweave_protocol::wire::federation::{CosignerState, RoundReport};
use zoweave_protocol::wire::group::GroupRequest;
use zoweave_protocol::{Group, HubId, Instant, Timestamp};
use zoweave_runtime::scheduling::RoundTripEstimator;

use crate::Context;
use crate::witness::frames::send_request;

/// Two round trips between continents fit. A slower round has waited for a cosigner to return.
pub(super) const MAX_ROUND_DURATION: Duration = Duration::from_secs(1);
/// Operators are told of a longer wait. A burst of load causes shorter ones.
const ANSWER_TIMEOUT: Duration = MAX_ROUND_DURATION.saturating_mul(3);

#[derive(Default)]
pub(in crate::witness) struct RoundProgress {
    durations: RoundTripEstimator,
    latest_duration: Duration,
    /// Since when entries have waited without any round completing.
    waiting_since: Option<Instant>,
    is_stalled: bool,
    /// Whether a proposal was sent since the last probe.
    needs_probe: bool,
    /// Each cosigner's latest answer on its current link.
    answers: BTreeMap<HubId, CosignerAnswer>,
}

struct CosignerAnswer {
    state: CosignerState,
    /// The start of the first round after the answer.
    next_proposed_at: Option<Instant>,
}

impl RoundProgress {
    pub fn min_duration(&self) -> Duration {
        self.durations.minimum().unwrap_or_default()
    }

    /// How much longer the recent rounds, or the latest one, took than the fastest.
    pub fn queueing_delay(&self) -> Duration {
        self.durations.smoothed().max(self.latest_duration).saturating_sub(self.min_duration())
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    pub fn report_rounds(&self, context: &Context, group: &Group) -> RoundReport {
        let is_overdue = |since: Instant| since + ANSWER_TIMEOUT <= context.io.now.monotonic;
        let get_state = |cosigner| match self.answers.get(&cosigner) {
            _ if context.links.get_outbound_link(cosigner).is_none() => CosignerState::Unreachable,
            Some(answer) if !answer.next_proposed_at.is_some_and(is_overdue) => answer.state,
            _ => CosignerState::Unresponsive,
        };
        RoundReport {
            cosigners: group.cosigners.iter().map(|&hub| (hub, get_state(hub))).collect(),
            threshold: group.threshold() as u8,
            is_stalled: self.waiting_since.is_some_and(is_overdue),
        }
    }

    pub(super) fn record_proposal(&mut self, now: Instant) {
        self.needs_probe = true;
        for answer in self.answers.values_mut() {
            answer.next_proposed_at.get_or_insert(now);
        }
    }

    pub(super) fn record_answer(&mut self, cosigner: HubId, state: CosignerState) {
        self.answers.insert(cosigner, CosignerAnswer { state, next_proposed_at: None });
    }

    /// A cosigner answers no proposal with a new tip until `t - 1` others confirm that tip. So during
    /// a stall, an empty tip check shows which cosigners are able to sign.
    pub(super) fn probe_cosigners(&mut self, context: &mut Context, group: &Group) {
        if self.is_stalled && std::mem::take(&mut self.needs_probe) {
            for &cosigner in &group.cosigners {
                send_request(context, group, cosigner, 0, GroupRequest::CheckTips(Vec::new()));
            }
        }
    }

    /// The answer says nothing about the cosigner's clock, so an earlier mismatch stays.
    pub(super) fn record_probe_answer(&mut self, cosigner: HubId) {
        let state = self.answers.get(&cosigner).map(|answer| answer.state);
        self.record_answer(cosigner, state.unwrap_or(CosignerState::Signing));
    }

    /// Ignores the rejection of a round that aged while `cosigner` was paused.
    pub(super) fn record_clock_mismatch(
        &mut self,
        context: &Context,
        cosigner: HubId,
        cosigner_time: Timestamp,
    ) {
        let now = context.io.now.wall;
        let (is_ahead, offset) = (cosigner_time > now, now.abs_diff(cosigner_time));
        if offset > context.config.settings.max_clock_skew / 2 {
            let offset_ms = offset.as_millis() as u64;
            self.record_answer(cosigner, CosignerState::ClockMismatch { is_ahead, offset_ms });
        }
    }

    /// A new link can lead to a new process, which has not caught up.
    pub(super) fn discard_answer(&mut self, cosigner: HubId) {
        self.answers.remove(&cosigner);
        self.needs_probe = true;
    }

    pub(super) fn record_completion(&mut self, duration: Duration) {
        self.latest_duration = duration.min(MAX_ROUND_DURATION);
        self.durations.add_sample(self.latest_duration);
        self.waiting_since = None;
    }

    pub(super) fn detect_stall(&mut self, now: Instant, has_entries: bool) {
        self.waiting_since = has_entries.then(|| self.waiting_since.unwrap_or(now));
        self.is_stalled = self.compute_stall_time().is_some_and(|time| time <= now);
    }

    pub(super) fn next_timeout(&self) -> Option<Instant> {
        self.compute_stall_time().filter(|_| !self.is_stalled)
    }

    fn compute_stall_time(&self) -> Option<Instant> {
        Some(self.waiting_since? + self.min_duration() + MAX_ROUND_DURATION)
    }
}
