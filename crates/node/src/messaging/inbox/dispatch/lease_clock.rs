//! The time that counts against leases: only that in which the node can answer a consumer's call.

use std::time::Duration;

use zoweave_protocol::Instant;
use zoweave_runtime::Io;
use zoweave_runtime::store::CommitNumber;

/// While a lease runs, the clock is advanced this often. Any longer interval is a pause of the node.
const TICK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct LeaseClock {
    elapsed: Duration,
    last_tick_at: Instant,
    /// The commit for which replies wait, and when that was first seen.
    awaited_commit: Option<(CommitNumber, Instant)>,
}

impl LeaseClock {
    pub fn advance<R>(&mut self, io: &Io<R>) {
        let (now, commit) = (io.now.monotonic, io.first_awaited_commit());
        let interval = now.duration_since(std::mem::replace(&mut self.last_tick_at, now));
        self.awaited_commit = (self.awaited_commit.filter(|(awaited, _)| Some(*awaited) == commit))
            .or(commit.map(|commit| (commit, now)));
        let is_stalled = self.awaited_commit.is_some_and(|(_, since)| now >= since + TICK_INTERVAL);
        if io.accepts_commands && !is_stalled {
            self.elapsed += interval.min(TICK_INTERVAL);
        }
    }

    pub fn elapsed(&self) -> Duration {
        self.elapsed
    }

    pub fn next_tick_at(&self) -> Instant {
        self.last_tick_at + TICK_INTERVAL
    }
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::Now;
    use zoweave_runtime::Store;
    use zoweave_runtime::random::Generator;

    use super::*;

    #[test]
    fn time_does_not_count_while_commands_are_refused() {
        let mut io = Io::<()>::new(Now::default(), Store::in_memory(), Generator::Kernel);
        let mut clock = LeaseClock::default();
        for accepts_commands in [true, false, false, true] {
            io.now.monotonic = clock.next_tick_at();
            io.accepts_commands = accepts_commands;
            clock.advance(&io);
        }
        assert_eq!(clock.elapsed(), 2 * TICK_INTERVAL);
    }
}
