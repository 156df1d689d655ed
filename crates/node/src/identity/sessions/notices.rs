//! Verifies and renews the notices of attached agents.
//!
//! One jittered timer serves all agents, so that a node's requests share rounds and different nodes
//! do not refresh at the same moment.

use rand::RngExt;
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::session::LinkBatches;
use zoweave_protocol::{Epoch, Notice, NoticeError};
use zoweave_runtime::LinkId;

use super::{Attachment, Sessions, State, Timer};
use crate::{Context, Event};

/// The least number of checks per refresh interval. Each also repeats the unanswered requests.
const CHECKS_PER_INTERVAL: u32 = 4;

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
}

impl Sessions {
    pub fn handle_notices(&mut self, context: &mut Context, link: LinkId, notices: Vec<Notice>) {
        for notice in notices {
            if let Some(session) = self.sessions.get_mut(&notice.agent)
                && let State::Attached(current) = &mut session.state
                && (current.link, current.notice.tip) == (link, notice.tip)
                && current.notice.home() == notice.home()
                && let Ok(renewed) = Attachment::verify(context, link, current.epoch, notice)
            {
                context.emit(Event::NoticeRenewed { agent: renewed.notice.agent });
                *current = renewed;
            }
        }
    }

    pub(super) fn schedule_notice_refresh(&mut self, context: &mut Context) {
        let period = context.config.settings.notice_refresh_interval() / CHECKS_PER_INTERVAL;
        let delay = context.io.rng.random_range(period / 2..=period);
        self.timers.set(Timer::RefreshNotices, context.io.now.monotonic + delay);
    }

    /// Requests the notices that would exceed the refresh interval before the next check.
    pub(super) fn refresh_notices(&mut self, context: &mut Context) {
        let interval = context.config.settings.notice_refresh_interval();
        let min_age = interval - interval / CHECKS_PER_INTERVAL;
        let now = context.io.now;
        let mut requests = LinkBatches::default();
        for (&id, session) in &self.sessions {
            let Some(attachment) = session.attachment() else { continue };
            // The wall clock covers a notice that was old on arrival, and the monotonic clock a
            // hub whose clock is ahead.
            let wall_age = now.wall.duration_since(attachment.notice.issued_at());
            if wall_age.max(now.monotonic.duration_since(attachment.notice_received_at)) >= min_age
            {
                requests.push(attachment.link, id);
            }
        }
        for (link, batch) in requests.drain() {
            context.io.send_early(link, SessionFrame::RefreshNotices(batch));
        }
        self.schedule_notice_refresh(context);
    }
}
