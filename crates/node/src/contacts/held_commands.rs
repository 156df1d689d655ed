//! Delays the calls that arrive in the first moments of a process, until a hub has returned the
//! revoked tokens.

use std::time::Duration;

use zoweave_protocol::Instant;
use zoweave_runtime::RequestId;

use crate::command::TokenCommand;

/// From the start of the process. A reachable group answers well within this time.
const HOLD_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct HeldCommands {
    /// In the order of their arrival.
    calls: Vec<(RequestId, TokenCommand)>,
    deadline: Instant,
}

impl HeldCommands {
    pub(super) fn new(now: Instant) -> Self {
        Self { calls: Vec::new(), deadline: now + HOLD_DURATION }
    }

    pub(super) fn is_expired(&self, now: Instant) -> bool {
        self.deadline <= now
    }

    pub fn hold_command(&mut self, request: RequestId, call: TokenCommand) {
        self.calls.push((request, call));
    }

    pub fn cancel_command(&mut self, request: RequestId) {
        self.calls.retain(|(held_request, _)| *held_request != request);
    }

    pub(super) fn take_commands(&mut self) -> Vec<(RequestId, TokenCommand)> {
        std::mem::take(&mut self.calls)
    }

    pub(super) fn next_timeout(&self) -> Option<Instant> {
        (!self.calls.is_empty()).then_some(self.deadline)
    }
}
