//! The times by which stored state expires, so that a wrong wall clock destroys nothing.
//!
//! | Decision | Rule |
//! |---|---|
//! | Fail work whose deadline has passed | Compare the deadline with [`ExpiryClock::steady_time`]. |
//! | Delete a record, or raise a high-water mark | Also wait until [`ExpiryClock::run_time`] reaches the result of [`ExpiryClock::compute_retention_deadline`]. |

use std::time::Duration;

use zoweave_protocol::settings::{MAX_MESSAGE_TTL, MAX_NOTICE_TTL};
use zoweave_protocol::{Instant, Now, Timestamp};

use crate::store::table_ids;
use crate::{Store, Table};

const RUN_TIME: Table<(), Timestamp> = Table::new(table_ids::RUN_TIME);

/// The longest that a forward step of the wall clock is ignored. The end of a suspension is such a
/// step too, so this is also how late it can make a deadline.
const MAX_STEP_DELAY: Duration = Duration::from_mins(1);
/// Applies instead to a jump with which a third clock agrees. The reference clock has this long to
/// contradict both.
const CORROBORATED_JUMP_DELAY: Duration = Duration::from_millis(500);
/// A wall clock that is ahead understates a new record's lifetime. The record outlasts an error
/// that is corrected within this time.
const MIN_RETENTION: Duration = Duration::from_mins(10);

#[derive(Debug, Clone)]
pub struct ExpiryClock {
    now: Now,
    /// The run time, as `wall`, at the start of this process.
    start: Now,
    stored_run_time: Option<Timestamp>,
    /// The latest reading whose wall clock is accepted.
    accepted: Now,
    /// The first reading after a forward step that is not yet accepted.
    step: Option<Now>,
    /// Another process's wall clock, and the monotonic time at which that reading arrived.
    reference: Option<Now>,
    jump_check: Option<JumpCheck>,
}

/// Withholds a forward jump of over `tolerance` while the reference clock contradicts it.
#[derive(Debug, Clone, Copy)]
struct JumpCheck {
    tolerance: Duration,
    /// The latest time that needs no further evidence.
    verified: Now,
    /// When the wall clock jumped beyond `verified`.
    jumped_at: Option<Instant>,
    /// Another clock than the reference clock has agreed with that jump.
    is_corroborated: bool,
}

impl ExpiryClock {
    pub fn load(store: &Store, now: Now) -> Self {
        let stored_run_time = store.get(&RUN_TIME, &());
        let start = Now { wall: stored_run_time.unwrap_or(now.wall), ..now };
        Self {
            now,
            start,
            stored_run_time,
            accepted: now,
            step: None,
            reference: None,
            jump_check: None,
        }
    }

    /// Makes the steady time follow a jump of over `tolerance` only once the reference clock agrees,
    /// or has given no reading for a minute. The present time counts as a jump from `lower_bound`.
    pub fn enable_jump_check(&mut self, lower_bound: Timestamp, tolerance: Duration) {
        let verified = Now { wall: lower_bound, ..self.now };
        self.jump_check.get_or_insert(JumpCheck {
            tolerance,
            verified,
            jumped_at: None,
            is_corroborated: false,
        });
        self.advance(self.now);
    }

    /// Records the present time of the reference clock, which for a node is its hub's.
    pub fn set_reference_time(&mut self, time: Timestamp) {
        self.reference = Some(Now { wall: time, ..self.now });
        self.advance(self.now);
    }

    /// Records the present `time` of a third clock, which for a node is any other hub's. It can
    /// shorten the wait for the reference clock, and never contradicts a jump.
    pub fn corroborate_jump(&mut self, time: Timestamp) {
        if let Some(check) = self.jump_check.as_mut().filter(|check| check.jumped_at.is_some()) {
            check.is_corroborated |= self.now.wall.abs_diff(time) <= check.tolerance;
        }
    }

    /// Returns the present time of the reference clock, if this process has had a reading.
    pub fn get_reference_time(&self) -> Option<Timestamp> {
        self.reference.map(|reference| self.extrapolate(reference))
    }

    /// The local time without the jumps that [`Self::enable_jump_check`] withholds.
    pub fn steady_time(&self) -> Timestamp {
        let verified = self.jump_check.map(|check| self.extrapolate(check.verified));
        verified.into_iter().fold(self.local_time(), Ord::min)
    }

    /// The wall clock without its recent forward steps. A step counts once it has lasted as long as
    /// its size, or a minute, and at once as far as the reference clock agrees. The first reading of
    /// a process counts at once.
    pub fn local_time(&self) -> Timestamp {
        self.extrapolate(self.accepted).min(self.now.wall)
    }

    /// The wall time of the store's first use, plus the monotonic time for which processes have run
    /// on it since. A crash or a restore sets it back, which only delays deletions.
    pub fn run_time(&self) -> Timestamp {
        self.extrapolate(self.start)
    }

    /// Returns the run time at which the steady time will reach `time`, or the present one if it
    /// has. No lifetime is longer than that of a message, however far the wall clock is behind.
    pub fn convert_to_run_time(&self, time: Timestamp) -> Timestamp {
        self.run_time()
            + time.duration_since(self.steady_time()).min(MAX_MESSAGE_TTL + MAX_NOTICE_TTL)
    }

    /// Returns the run time at which the remaining lifetime of a record has passed.
    pub fn compute_retention_deadline(&self, expires_at: Timestamp) -> Timestamp {
        self.convert_to_run_time(expires_at).max(self.run_time() + MIN_RETENTION)
    }

    pub(crate) fn advance(&mut self, now: Now) {
        self.now = now;
        if let Some(step) = self.step {
            let size = self.extrapolate(step).duration_since(self.extrapolate(self.accepted));
            if now.monotonic >= step.monotonic + size.min(MAX_STEP_DELAY) {
                (self.accepted, self.step) = (step, None);
            }
        }
        let reference_time = self.get_reference_time();
        if let Some(time) = reference_time.filter(|time| *time > self.extrapolate(self.accepted)) {
            self.accepted = Now { wall: time.min(now.wall), ..now };
        }
        self.jump_check = self.jump_check.map(|check| self.check_jump(check, reference_time));
        if now.wall <= self.extrapolate(self.accepted) {
            (self.accepted, self.step) = (now, None);
        } else {
            self.step.get_or_insert(now);
        }
    }

    /// Adds the run time to a batch that has other writes, at most once a second.
    pub(crate) fn save_run_time(&mut self, store: &mut Store) {
        if store.has_writes() {
            self.refresh_stored_run_time(store, Duration::ZERO);
        }
    }

    /// Stores the run time if the stored one is at least `max_age`, and a second, behind.
    pub fn refresh_stored_run_time(&mut self, store: &mut Store, max_age: Duration) {
        let run_time = self.run_time();
        if self.stored_run_time <= Some(run_time - max_age.max(Duration::from_secs(1))) {
            store.put(&RUN_TIME, &(), &run_time);
            self.stored_run_time = Some(run_time);
        }
    }

    fn check_jump(&self, check: JumpCheck, reference_time: Option<Timestamp>) -> JumpCheck {
        let now = self.now;
        let time = reference_time.into_iter().fold(self.extrapolate(check.verified), Ord::max);
        let jumped_at = check.jumped_at.unwrap_or(now.monotonic);
        // The monotonic clock stops during a suspension, so an earlier reading proves nothing.
        let is_contradicted = self.reference.is_some_and(|reading| reading.monotonic >= jumped_at);
        let delay = if check.is_corroborated { CORROBORATED_JUMP_DELAY } else { MAX_STEP_DELAY };
        if now.wall <= time + check.tolerance
            || (!is_contradicted && now.monotonic >= jumped_at + delay)
        {
            return JumpCheck { verified: now, jumped_at: None, is_corroborated: false, ..check };
        }
        JumpCheck { verified: Now { wall: time, ..now }, jumped_at: Some(jumped_at), ..check }
    }

    fn extrapolate(&self, reading: Now) -> Timestamp {
        reading.wall + self.now.monotonic.duration_since(reading.monotonic)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TableId;

    const DAY: u64 = 86_400;

    fn create_now(monotonic_seconds: u64, wall_seconds: u64) -> Now {
        Now {
            monotonic: Instant(monotonic_seconds * 1_000_000),
            wall: Timestamp(wall_seconds * 1000),
        }
    }

    #[test]
    fn steady_time_follows_only_a_step_that_lasts() {
        let mut clock = ExpiryClock::load(&Store::in_memory(), create_now(0, 1000));
        for (case, monotonic, wall, expected) in [
            ("brief step", 100, DAY + 1100, 1100),
            ("its correction", 105, 1105, 1105),
            ("second step", 200, DAY + 1200, 1200),
            ("just before a minute", 259, DAY + 1259, 1259),
            ("after a minute", 260, DAY + 1260, DAY + 1260),
            ("backward step", 300, 1300, 1300),
            ("small step", 400, 1402, 1400),
            ("large step after the small one", 500, DAY + 1502, 1502),
        ] {
            clock.advance(create_now(monotonic, wall));
            assert_eq!(clock.steady_time(), Timestamp(expected * 1000), "{case}");
        }
    }

    #[test]
    fn downtime_counts_unless_the_reference_clock_contradicts_it() {
        for (reference, expected) in
            [(Some(DAY), [DAY, DAY + 60]), (Some(2000), [2000, 2060]), (None, [1000, DAY + 60])]
        {
            let mut clock = ExpiryClock::load(&Store::in_memory(), create_now(0, DAY));
            clock.enable_jump_check(Timestamp(1_000_000), Duration::from_mins(5));
            if let Some(seconds) = reference {
                clock.set_reference_time(Timestamp(seconds * 1000));
            }
            let times = [0, 60].map(|seconds| {
                clock.advance(create_now(seconds, DAY + seconds));
                clock.steady_time().0 / 1000
            });
            assert_eq!(times, expected);
        }
    }

    #[test]
    fn third_clock_confirms_downtime_unless_the_reference_clock_contradicts_it() {
        for (third, reference, expected) in [
            (DAY, None, DAY + 1),
            (DAY, Some(2000), 2001),
            (2000, None, 1001),
            (2 * DAY, None, 1001),
        ] {
            let mut clock = ExpiryClock::load(&Store::in_memory(), create_now(0, DAY));
            clock.enable_jump_check(Timestamp(1_000_000), Duration::from_mins(5));
            clock.corroborate_jump(Timestamp(third * 1000));
            if let Some(seconds) = reference {
                clock.set_reference_time(Timestamp(seconds * 1000));
            }
            clock.advance(create_now(1, DAY + 1));
            assert_eq!(clock.steady_time(), Timestamp(expected * 1000));
        }
    }

    #[test]
    fn run_time_ignores_the_wall_clock_across_a_restart() {
        let mut store = Store::in_memory();
        let mut clock = ExpiryClock::load(&store, create_now(0, 1000));
        let deadline = clock.compute_retention_deadline(Timestamp(4_600_000));
        clock.advance(create_now(600, 9 * DAY));
        store.put(&Table::new(TableId::new(200, "test")), &(), &());
        clock.save_run_time(&mut store);

        let mut clock = ExpiryClock::load(&store, create_now(0, 9 * DAY));
        assert_eq!(clock.run_time(), Timestamp(1_600_000));
        clock.advance(create_now(3000, 9 * DAY));
        assert_eq!(clock.run_time(), deadline);
    }
}
