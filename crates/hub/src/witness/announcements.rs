//! Delays the end of catch-up while a peer has announced a later version of the federation file.
//!
//! A quorum under an obsolete version can consist of former cosigners, which lack the later events.
//! An announcement is unsigned, so the delay is bounded for each version that this hub applies.

use std::time::Duration;

use zoweave_protocol::Instant;

use crate::Context;

/// Covers several unanswered requests for the next version.
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Announcements {
    max_version: u32,
    deadline: Instant,
}

impl Announcements {
    pub fn record_version(&mut self, context: &Context, version: u32) {
        if self.max_version <= context.federation.version() {
            self.restart_timeout(context);
        }
        self.max_version = self.max_version.max(version);
    }

    pub fn restart_timeout(&mut self, context: &Context) {
        self.deadline = context.io.now.monotonic + FETCH_TIMEOUT;
    }

    /// Returns the end of the delay, if one is in force.
    pub fn get_deadline(&self, context: &Context) -> Option<Instant> {
        let is_behind = self.max_version > context.federation.version();
        (is_behind && context.io.now.monotonic < self.deadline).then_some(self.deadline)
    }
}
