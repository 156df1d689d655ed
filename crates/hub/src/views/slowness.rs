//! Finds out whether this hub is much slower than the other members of a group.
//!
//! In a **survey**, all members [measure](super::measurement) their delays at once. So a load or a disk that
//! they share makes none of them slow. Only a primary with a cause starts one, or a home hub before its failback.
//!
//! A saturated primary ignores its delays of disk and link. A survey that gets no reports for 1 s uses
//! those of the previous one.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::wire::view::{Survey, ViewReply, ViewRequest};
use zoweave_protocol::{HubId, Instant};

use super::failure_detector::get_round_trip;
use super::measurement::{Delays, Resource};
use super::member::{Decision, Member};
use super::requests::Purpose;
use crate::Context;

/// A member is slow if its delay exceeds this, plus `SLOWNESS_FACTOR` times the others'.
pub(super) const MIN_SLOW_DELAY: Duration = Duration::from_millis(50);
const SLOWNESS_FACTOR: u32 = 5;
/// A failback has this lower factor for pauses, on the fastest member's delay. A catch-up slows the other
/// members, and a home hub that passed only because of that would hand its group over again within seconds.
const FAILBACK_PAUSE_FACTOR: u32 = 2;
/// This multiple of the hub's longest recent step or backlog is due to its load, which would move with the group.
pub(super) const LOAD_FACTOR: u32 = 10;
/// Surveys must find the hub slow for this long, and `CONFIRMATION_COUNT` times in a row. Two suffice if
/// the second finds a delay this long, since a growing queue would prolong each further one.
const CONFIRMATION_TIME: Duration = Duration::from_secs(1);
const CONFIRMATION_COUNT: u32 = 3;
/// Between the surveys of a confirmation.
const SHORT_SURVEY_INTERVAL: Duration = Duration::from_millis(200);
const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// The interval is at least this multiple of the others' delay, so surveys add little to a shared overload.
const SURVEY_SPACING_FACTOR: u32 = 10;
const MAX_SURVEY_INTERVAL: Duration = Duration::from_secs(8);
/// How long a primary that was slow must be healthy before it is preferred again. It doubles with each
/// demotion that follows the previous hold within `DEMOTION_RETENTION`.
const MIN_HOLD_TIME: Duration = Duration::from_secs(20);
const MAX_HOLD_DOUBLING_COUNT: u32 = 4;
const DEMOTION_RETENTION: Duration = Duration::from_mins(10);
/// A link that has been slow for this long counts as a longer path.
const PATH_CHANGE_TIME: Duration = Duration::from_mins(10);
/// A slow leader repeats its report well within this time.
const LEADER_REPORT_LIFETIME: Duration = Duration::from_secs(10);
/// A peer may have learned a longer timeout from a pause of this length.
const MIN_REPORTED_PAUSE: Duration = Duration::from_millis(100);

/// Why a hub leaves a group to other members.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlownessStatus {
    pub resource: Resource,
    /// At least this, in the last survey that found the hub slow.
    pub delay_ms: u64,
    /// The other members' delay in that survey.
    pub reference_delay_ms: u64,
}

#[derive(Default)]
pub(super) struct Slowness {
    /// The delays that the other members have reported in the running survey.
    survey: Option<Vec<Duration>>,
    survey_started_at: Instant,
    survey_ended_at: Instant,
    next_survey_time: Instant,
    /// Whether the latest survey found this hub healthy enough for a failback.
    has_passed: bool,
    /// Set while consecutive surveys find this hub slow.
    streak: Option<Streak>,
    hold: Option<Hold>,
    /// The delay of a leader that finds itself slow, and when that report expires.
    leader_report: Option<(HubId, Duration, Instant)>,
}

struct Streak {
    started_at: Instant,
    survey_count: u32,
    is_confirmed: bool,
    status: SlownessStatus,
}

struct Hold {
    status: SlownessStatus,
    doubling_count: u32,
    ends_at: Instant,
}

impl Slowness {
    pub fn is_slow(&self) -> bool {
        self.streak.as_ref().is_some_and(|streak| streak.is_confirmed)
    }

    /// Returns a status while the hub is slow, or has not been healthy for long enough.
    pub fn get_status(&self, context: &Context) -> Option<SlownessStatus> {
        let streak = self.streak.as_ref().filter(|streak| streak.is_confirmed);
        let hold = self.hold.as_ref().filter(|hold| context.io.now.monotonic < hold.ends_at);
        streak.map(|streak| streak.status).or(hold.map(|hold| hold.status))
    }

    pub fn is_held_for(&self, context: &Context, resource: Resource) -> bool {
        self.get_status(context).is_some_and(|status| status.resource == resource)
    }

    /// Whether a survey has just found this hub healthy, and no hold remains.
    pub fn permits_failback(&self, context: &Context) -> bool {
        let (now, delays) = (context.io.now.monotonic, &context.io.delays);
        self.has_passed
            && now < self.next_survey_time + SURVEY_INTERVAL
            && delays.find_longest_pause(self.survey_ended_at) < MIN_REPORTED_PAUSE
            && self.get_status(context).is_none()
    }

    pub fn record_report(&mut self, delay_ms: u32) {
        self.survey
            .iter_mut()
            .for_each(|delays| delays.push(Duration::from_millis(delay_ms.into())));
    }

    fn record_slow_survey(&mut self, now: Instant, status: SlownessStatus, is_primary: bool) {
        let started_at = self.survey_started_at;
        let streak = (self.streak).get_or_insert(Streak {
            started_at,
            survey_count: 0,
            is_confirmed: false,
            status,
        });
        (streak.status, streak.survey_count) = (status, streak.survey_count + 1);
        let is_long = Duration::from_millis(status.delay_ms) >= CONFIRMATION_TIME;
        if streak.survey_count < CONFIRMATION_COUNT - u32::from(is_long)
            || now < streak.started_at + CONFIRMATION_TIME
        {
            self.next_survey_time = started_at + SHORT_SURVEY_INTERVAL;
            return;
        }
        let is_demotion = !std::mem::replace(&mut streak.is_confirmed, true) && is_primary;
        self.hold.take_if(|hold| hold.ends_at + DEMOTION_RETENTION <= now);
        let doubling_count = match &self.hold {
            Some(hold) => {
                (hold.doubling_count + u32::from(is_demotion)).min(MAX_HOLD_DOUBLING_COUNT)
            }
            None if is_primary => 0,
            None => return,
        };
        let ends_at = now + MIN_HOLD_TIME * (1 << doubling_count);
        self.hold = Some(Hold { status, doubling_count, ends_at });
    }
}

impl Member {
    /// With two members, the home hub is always the primary.
    pub fn advance_survey(&mut self, context: &mut Context) {
        let awaits_failback = self.hub == self.group.home && self.primary.is_none();
        if self.group.cosigners.len() < 2 || !(self.primary.is_some() || awaits_failback) {
            (self.slowness.survey, self.slowness.streak) = (None, None);
            return self.requests.cancel_requests(Purpose::Survey);
        }
        if self.slowness.survey.is_none() {
            let has_cause = match awaits_failback {
                true => self.get_followed_view().is_some() && self.can_be_primary(context),
                false => self.has_survey_cause(context),
            };
            if !has_cause || !self.wakeup.poll_deadline(context, self.slowness.next_survey_time) {
                return;
            }
            self.start_survey(context);
        }
        if let Some((delays, reference)) = self.poll_survey(context) {
            self.finish_survey(context, delays, reference);
        }
    }

    pub fn decide_measurement(
        &mut self,
        context: &mut Context,
        received_at: Instant,
        survey: Survey,
    ) -> Decision {
        self.poll_delays(context, received_at, survey.padding_bytes).map_or(
            Decision::Defer,
            |delays| {
                let delay_ms = convert_to_milliseconds(delays.compute_total());
                Decision::Reply(ViewReply::Measured { delay_ms })
            },
        )
    }

    /// Takes what `peer` says about itself when it starts a survey.
    pub fn record_survey_request(&mut self, context: &Context, peer: HubId, survey: Survey) {
        let Survey { slow_delay_ms, longest_pause_ms, .. } = survey;
        self.detector.discount_pause(peer, Duration::from_millis(longest_pause_ms.into()));
        if self.get_leader() == Some(peer) {
            let expires_at = context.io.now.monotonic + LEADER_REPORT_LIFETIME;
            self.slowness.leader_report =
                slow_delay_ms.map(|delay| (peer, Duration::from_millis(delay.into()), expires_at));
        }
    }

    /// Whether `leader` finds itself slow, and this member is not known to be twice as fast.
    pub fn is_as_slow_as(&self, context: &Context, leader: HubId) -> bool {
        let Some((hub, leader_delay, expires_at)) = self.slowness.leader_report else {
            return false;
        };
        let is_faster = self.measurements.latest.is_some_and(|(started_at, delays)| {
            started_at + LEADER_REPORT_LIFETIME + MAX_SURVEY_INTERVAL >= expires_at
                && 2 * delays.compute_total().max(self.measurements.get_age(context))
                    <= leader_delay
        });
        hub == leader && context.io.now.monotonic < expires_at && !is_faster
    }

    /// Lists the followers whose acknowledgements take much longer than the others', beyond their distance.
    pub fn list_slow_followers(&self, context: &Context) -> Vec<HubId> {
        let followers = self.subscribers.iter().filter(|feed| feed.stored_index.is_some());
        let mut delays = Vec::from_iter(followers.map(|feed| {
            let latency = feed.estimate_latency(context.io.now.monotonic);
            (latency.saturating_sub(get_round_trip(context, feed.peer)), feed.peer)
        }));
        delays.sort_unstable();
        let Some(&(median, _)) = delays.get(delays.len().saturating_sub(1) / 2) else {
            return Vec::new();
        };
        delays.retain(|(delay, _)| *delay > MIN_SLOW_DELAY + SLOWNESS_FACTOR * median);
        delays.into_iter().map(|(_, follower)| follower).collect()
    }

    fn has_survey_cause(&mut self, context: &Context) -> bool {
        let delays = discount_load(context, self.estimate_delays(context));
        self.slowness.streak.is_some()
            || 2 * delays.compute_total() > MIN_SLOW_DELAY
            || context.io.delays.find_longest_pause(self.slowness.survey_started_at)
                >= MIN_REPORTED_PAUSE
    }

    fn start_survey(&mut self, context: &mut Context) {
        let longest_pause = context.io.delays.find_longest_pause(self.slowness.survey_started_at);
        // A primary that must resign anyway accepts any successor.
        let streak = self.slowness.streak.as_ref().filter(|_| !self.must_resign(context));
        let backlog_bytes = self.subscribers.iter().map(|feed| feed.unacknowledged_bytes).min();
        let survey = Survey {
            padding_bytes: backlog_bytes.unwrap_or(0).try_into().unwrap_or(u16::MAX),
            slow_delay_ms: streak
                .map(|streak| streak.status.delay_ms.try_into().unwrap_or(u32::MAX)),
            longest_pause_ms: convert_to_milliseconds(longest_pause),
        };
        self.broadcast_request(context, Purpose::Survey, ViewRequest::Measure(survey));
        self.slowness.survey = Some(Vec::new());
        self.slowness.survey_started_at = context.io.now.monotonic;
    }

    /// Returns this hub's delays and those of a majority's slowest other member, once they decide the survey.
    fn poll_survey(&mut self, context: &mut Context) -> Option<(Delays, Duration)> {
        let result = self.poll_delays(context, self.slowness.survey_started_at, 0);
        let needed_count = self.count_needed_followers();
        let reports = self.slowness.survey.as_mut()?;
        reports.sort_unstable();
        let reference = match (reports.get(needed_count - 1), &self.slowness.streak) {
            (Some(&reference), _) => reference,
            (None, None) => return None,
            // The reports can wait in the queues of this hub's own links.
            (None, Some(streak)) => {
                let deadline = self.slowness.survey_started_at + CONFIRMATION_TIME;
                (!streak.is_confirmed && self.wakeup.poll_deadline(context, deadline))
                    .then_some(())?;
                Duration::from_millis(streak.status.reference_delay_ms)
            }
        };
        let delays =
            discount_load(context, result.unwrap_or_else(|| self.estimate_delays(context)));
        // A stalled disk never completes the measurement.
        if result.is_none() && delays.compute_total() <= compute_slow_delay(reference) {
            self.wakeup.poll_deadline(context, context.io.now.monotonic + MIN_SLOW_DELAY);
            return None;
        }
        Some((delays, reference))
    }

    fn finish_survey(&mut self, context: &Context, delays: Delays, reference: Duration) {
        let (now, slowness) = (context.io.now.monotonic, &mut self.slowness);
        self.requests.cancel_requests(Purpose::Survey);
        self.wakeup.request_flush();
        let shortest_delay = slowness.survey.iter().flatten().copied().min().unwrap_or(reference);
        (slowness.survey, slowness.next_survey_time) = (
            None,
            now + (reference * SURVEY_SPACING_FACTOR).clamp(SURVEY_INTERVAL, MAX_SURVEY_INTERVAL),
        );
        slowness.survey_ended_at = now;
        let is_healthy = delays.compute_total() <= compute_slow_delay(reference);
        slowness.has_passed =
            is_healthy && delays.pause <= MIN_SLOW_DELAY + FAILBACK_PAUSE_FACTOR * shortest_delay;
        if is_healthy {
            return slowness.streak = None;
        }
        let status = SlownessStatus {
            resource: delays.find_slowest_resource(),
            delay_ms: convert_to_milliseconds(delays.compute_total()).into(),
            reference_delay_ms: convert_to_milliseconds(reference).into(),
        };
        let was_slow = slowness.is_slow();
        slowness.record_slow_survey(now, status, self.primary.is_some());
        if slowness.is_slow() && !was_slow {
            tracing::warn!(home = %self.group.home, ?status, "this hub is much slower than its group");
        }
        if let Some(streak) = &mut slowness.streak
            && status.resource == Resource::Link
            && streak.started_at + PATH_CHANGE_TIME <= now
        {
            streak.started_at = now - CONFIRMATION_TIME;
            self.measurements.extend_distances(
                self.measurements.latest.map_or(delays, |(_, delays)| delays).link,
            );
        }
    }
}

fn compute_slow_delay(reference: Duration) -> Duration {
    MIN_SLOW_DELAY + SLOWNESS_FACTOR * reference
}

/// Removes what this hub's own work may have added to `delays`.
fn discount_load(context: &Context, delays: Delays) -> Delays {
    let (now, load) = (context.io.now.monotonic, &context.io.delays);
    let allowance =
        if load.is_saturated(now) { Duration::MAX } else { LOAD_FACTOR * load.get_load_delay(now) };
    let [sync, link] = [delays.sync, delays.link].map(|delay| delay.saturating_sub(allowance));
    Delays { sync, link, ..delays }
}

fn convert_to_milliseconds(duration: Duration) -> u32 {
    duration.as_millis().try_into().unwrap_or(u32::MAX)
}
