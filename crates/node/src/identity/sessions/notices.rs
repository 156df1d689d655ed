//! Verifies and renews the notices of attached agents.
//!
//! One jittered timer serves all agents, so that a node's requests share rounds and different nodes
//! do not refresh at the same moment.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::RngExt;
use zoweave_protocol::wire::session::LinkBatches;
use zoweave_protocol::wire::{EarlyFrame, SessionFrame};
use zoweave_protocol::{AgentId, Epoch, Notice, NoticeError, Now};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::{Backoff, Cost, Job};

use super::{Attachment, Sessions, State, Timer};
use crate::{Context, Event};

/// The least number of checks per refresh interval. Each also repeats the unanswered requests.
const CHECKS_PER_INTERVAL: u32 = 4;
/// Between the checks while a notice is expired or issued in the future by this node's clock.
const INVALID_NOTICE_DELAYS: RangeInclusive<Duration> =
    Duration::from_millis(250)..=Duration::from_secs(15);
const CHECKING: Job = Job("notice checks");
/// This many agents cost about as much as one row.
const CHECK_PAGE_LENGTH: usize = 16;

#[derive(Default)]
pub(super) struct NoticeChecks {
    last_check: Now,
    backoff: Backoff,
    /// The next index in `Sessions::sessions`, while a check is in progress.
    next_index: Option<usize>,
    has_found_invalid_notice: bool,
    /// The agents for which the last check requested a notice.
    overdue_agents: Vec<AgentId>,
}

impl NoticeChecks {
    pub fn is_running(&self) -> bool {
        self.next_index.is_some()
    }
}

impl Attachment {
    /// Checks that the group has witnessed the notice's tip, so that a home hub cannot fake that.
    /// Recipients judge its age by their own clocks.
    pub fn verify(
        context: &mut Context,
        link: LinkId,
        epoch: Epoch,
        mut notice: Notice,
    ) -> Result<Self, NoticeError> {
        notice.certificate =
            context.notice_verifier.verify_signatures(&notice, context.federation)?;
        Ok(Self { link, epoch, notice, notice_received_at: context.io.now.monotonic })
    }

    pub(super) fn has_valid_time(&self, context: &Context) -> bool {
        self.notice.check_age(&context.config.settings, context.io.now.wall).is_ok()
    }
}

impl Sessions {
    pub fn handle_notices(&mut self, context: &mut Context, link: LinkId, notices: Vec<Notice>) {
        for notice in notices {
            if (self.sessions.get(&notice.agent)).is_some_and(|session| {
                session.is_awaiting_notice() && matches!(session.state, State::Delayed)
            }) {
                // The acting primary has the notice now, so the next login attaches.
                self.detach(context, notice.agent);
            } else if let Some(session) = self.sessions.get_mut(&notice.agent)
                && let State::Attached(current) = &mut session.state
                && (current.link, current.notice.tip) == (link, notice.tip)
                && current.notice.home() == notice.home()
                && let Ok(renewed) = Attachment::verify(context, link, current.epoch, notice)
            {
                context.emit(Event::NoticeRenewed { agent: renewed.notice.agent });
                let is_valid = renewed.has_valid_time(context);
                *current = renewed;
                if !is_valid {
                    self.schedule_notice_retry(context);
                }
            }
        }
    }

    pub fn take_overdue_agents(&mut self) -> Vec<AgentId> {
        std::mem::take(&mut self.notice_checks.overdue_agents)
    }

    /// A step of the wall clock can invalidate every notice.
    pub(super) fn refresh_after_clock_step(&mut self, context: &mut Context) {
        let (now, last) = (context.io.now, self.notice_checks.last_check);
        let expected = last.wall + now.monotonic.duration_since(last.monotonic);
        let step = now.wall.duration_since(expected).max(expected.duration_since(now.wall));
        if step > context.config.settings.max_clock_skew / 2 {
            self.notice_checks.backoff.reset();
            self.begin_notice_check(context);
        }
    }

    pub(super) fn schedule_notice_retry(&mut self, context: &Context) {
        let delay = self.notice_checks.backoff.compute_delay(INVALID_NOTICE_DELAYS);
        self.timers.set_if_earlier(Timer::RefreshNotices, context.io.now.monotonic + delay);
    }

    pub(super) fn schedule_notice_refresh(&mut self, context: &mut Context) {
        self.notice_checks.last_check = context.io.now;
        let period = context.config.settings.notice_refresh_interval() / CHECKS_PER_INTERVAL;
        let delay = context.io.rng.random_range(period / 2..=period);
        self.timers.set(Timer::RefreshNotices, context.io.now.monotonic + delay);
    }

    pub(super) fn begin_notice_check(&mut self, context: &mut Context) {
        let checks = &mut self.notice_checks;
        (checks.next_index, checks.has_found_invalid_notice) = (Some(0), false);
        checks.overdue_agents.clear();
        self.schedule_notice_refresh(context);
    }

    /// The hub pushes a notice each refresh interval. This requests those that would exceed two before
    /// the next check.
    pub(super) fn advance_notice_check(&mut self, context: &mut Context) {
        let Some(mut index) = self.notice_checks.next_index else { return };
        let interval = context.config.settings.notice_refresh_interval();
        let min_age = 2 * interval - interval / CHECKS_PER_INTERVAL;
        let (now, checks) = (context.io.now, &mut self.notice_checks);
        let mut requests = LinkBatches::default();
        while let Some((&id, session)) = self.sessions.get_index(index)
            && (index % CHECK_PAGE_LENGTH > 0
                || context.io.budget.try_charge(CHECKING, Cost::of_rows(1)))
        {
            index += 1;
            let Some(attachment) = session.attachment() else { continue };
            // The wall clock covers a notice that was old on arrival, and the monotonic clock a
            // hub whose clock is slightly ahead.
            let wall_age = now.wall.duration_since(attachment.notice.issued_at());
            let age = wall_age.max(now.monotonic.duration_since(attachment.notice_received_at));
            let is_valid = attachment.has_valid_time(context);
            if age >= min_age || !is_valid {
                requests.push(attachment.link, id);
                checks.overdue_agents.push(id);
                context.io.budget.charge(CHECKING, Cost::of_rows(1));
            }
            checks.has_found_invalid_notice |= !is_valid;
        }
        for (link, batch) in requests.drain() {
            context.io.send_early(link, EarlyFrame::new(SessionFrame::RefreshNotices(batch)));
        }
        checks.next_index = Some(index).filter(|index| *index < self.sessions.len());
        match (checks.next_index, checks.has_found_invalid_notice) {
            (Some(_), _) => {}
            (None, false) => checks.backoff.reset(),
            (None, true) => {
                checks.backoff.record_failure(INVALID_NOTICE_DELAYS);
                self.schedule_notice_retry(context);
            }
        }
    }
}
