//! Verifies and renews the notices of attached agents.
//!
//! One jittered timer serves all agents, so that a node's requests share rounds and different nodes
//! do not refresh at the same moment.

use rand::RngExt;
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::session::LinkBatches;
use zoweave_protocol::{Notice, NoticeError};
use zoweave_runtime::LinkId;

use super::agent::Session;
use super::{Identity, Timer};
use crate::{Context, Event};

/// The least number of checks per refresh interval. Each also repeats the unanswered requests.
const CHECKS_PER_INTERVAL: u32 = 4;

impl Identity {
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
        for (&id, agent) in &self.agents {
            let Session::Attached { link, notice, notice_received_at, .. } = &agent.session else {
                continue;
            };
            // The wall clock covers a notice that was old on arrival, and the monotonic clock a
            // hub whose clock is ahead.
            let wall_age = now.wall.duration_since(notice.issued_at());
            if wall_age.max(now.monotonic.duration_since(*notice_received_at)) >= min_age {
                requests.push(*link, id);
            }
        }
        for (link, batch) in requests.drain() {
            context.io.send_early(link, SessionFrame::RefreshNotices(batch));
        }
        self.schedule_notice_refresh(context);
    }

    pub(super) fn handle_notices(
        &mut self,
        context: &mut Context,
        source: LinkId,
        notices: Vec<Notice>,
    ) {
        for renewed in notices {
            if let Some(agent) = self.agents.get_mut(&renewed.agent)
                && let Session::Attached { link, notice, notice_received_at, .. } =
                    &mut agent.session
                && (*link, notice.tip) == (source, renewed.tip)
                && notice.home() == renewed.home()
                && let Ok(renewed) = verify_own_notice(context, renewed)
            {
                context.emit(Event::NoticeRenewed { agent: renewed.agent });
                (*notice, *notice_received_at) = (renewed, context.io.now.monotonic);
            }
        }
    }
}

/// Checks that the group has witnessed the notice's tip, so that a home hub cannot fake that.
/// Recipients judge its age by their own clocks.
pub(super) fn verify_own_notice(
    context: &mut Context,
    notice: Notice,
) -> Result<Notice, NoticeError> {
    let certificate = context.notice_verifier.verify_signatures(&notice, context.federation)?;
    Ok(Notice { certificate, ..notice })
}
