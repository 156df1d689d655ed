//! Adapts the driver to its thread's load and to the competition for cores.
//!
//! A lightly loaded process is left alone. journal/several-cores.md has the measurements.

use std::thread::ThreadId;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use super::contention::{CoreTicks, read_wait_time};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A thread that runs steps and I/O for this share of the time gives the steps to a thread of their own.
const MIN_SHARE_TO_SPLIT: f64 = 0.6;
/// The steps return once they have taken less than this share for [`MIN_SPLIT_DURATION`].
const MIN_SHARE_WHILE_SPLIT: f64 = 0.25;
const MIN_SPLIT_DURATION: Duration = Duration::from_secs(1);
/// About 1,000 messages a second. Below that, pacing would slow down clients that wait for each
/// answer, and form few batches.
const MIN_ROW_RATE_TO_PACE: f64 = 10_000.0;
/// From this many written rows a second on, the step interval may reach its maximum.
const ROW_RATE_OF_MAX_INTERVAL: f64 = 60_000.0;
/// Cores are scarce if a runnable thread waits for one for this share of the time.
const MIN_WAIT_SHARE_TO_PACE: f64 = 0.2;
/// With more idle time, the waits are the scheduler's, and pacing would only add latency.
const MAX_IDLE_SHARE_TO_PACE: f64 = 0.15;
/// What one sample adds to the step interval, or removes from it.
const STEP_INTERVAL_CHANGE: Duration = Duration::from_millis(2);
/// A message passes about a dozen steps before its handler starts.
const MAX_STEP_INTERVAL: Duration = Duration::from_millis(20);
/// The core delay is what this much work would wait for a core.
const REFERENCE_WORK: Duration = Duration::from_millis(10);
/// Added to the run share, so that a few waits of a nearly idle thread cause no long core delay.
const RUN_SHARE_OFFSET: f64 = 0.02;
const CORE_DELAY_AVERAGING_INTERVAL: Duration = Duration::from_secs(1);

pub struct LoadController {
    has_several_cores: bool,
    measures_core_delay: bool,
    /// Both are moving averages.
    mean_run_share: f64,
    mean_wait_share: f64,
    last_reading: ThreadTimes,
    /// Written since `last_reading`.
    row_count: usize,
    /// How much longer the steps keep their own thread without load.
    split_duration: Duration,
    step_interval: Duration,
}

struct ThreadTimes {
    thread: ThreadId,
    read_at: Instant,
    run_time: Duration,
    /// Both are read only if they can have an effect.
    wait_time: Option<Duration>,
    ticks: Option<CoreTicks>,
}

/// Each share is one of `duration`.
#[derive(Clone, Copy)]
struct Sample {
    duration: Duration,
    run_share: f64,
    wait_share: f64,
    /// Of the cores on which the thread may run.
    idle_share: f64,
    /// Written rows per second.
    row_rate: f64,
}

impl Sample {
    const IDLE: Self = Self {
        duration: SAMPLE_INTERVAL,
        run_share: 0.0,
        wait_share: 0.0,
        idle_share: 1.0,
        row_rate: 0.0,
    };
}

impl LoadController {
    pub fn new(measures_core_delay: bool) -> Self {
        Self {
            measures_core_delay,
            mean_run_share: 0.0,
            mean_wait_share: 0.0,
            has_several_cores: std::thread::available_parallelism().is_ok_and(|n| n.get() > 1),
            last_reading: ThreadTimes::read(),
            row_count: 0,
            split_duration: Duration::ZERO,
            step_interval: Duration::ZERO,
        }
    }

    pub fn needs_dedicated_thread(&self) -> bool {
        !self.split_duration.is_zero()
    }

    /// The least time between the starts of two steps. Without it, processes that share too few
    /// cores spend them on small batches, and starve the busiest one.
    pub fn step_interval(&self) -> Duration {
        self.step_interval
    }

    pub fn record_rows(&mut self, row_count: usize) {
        self.row_count += row_count;
    }

    /// Returns how scarce cores are for this thread. Unlike the sum of its waits, that does not grow
    /// with its own load.
    pub fn compute_core_delay(&self) -> Duration {
        REFERENCE_WORK.mul_f64(self.mean_wait_share / (self.mean_run_share + RUN_SHARE_OFFSET))
    }

    /// Samples the calling thread, at most once per [`SAMPLE_INTERVAL`].
    pub fn measure_load(&mut self) {
        if self.last_reading.read_at.elapsed() < SAMPLE_INTERVAL {
            return;
        }
        let previous = std::mem::replace(&mut self.last_reading, ThreadTimes::read());
        let reading = &mut self.last_reading;
        let duration = reading.read_at - previous.read_at;
        let row_rate = std::mem::take(&mut self.row_count) as f64 / duration.as_secs_f64();
        if reading.thread != previous.thread {
            return;
        }
        let run_share = (reading.run_time - previous.run_time).div_duration_f64(duration);
        let may_pace = row_rate > MIN_ROW_RATE_TO_PACE;
        reading.wait_time = (may_pace || self.measures_core_delay).then(read_wait_time).flatten();
        reading.ticks = may_pace.then(CoreTicks::read).flatten();
        let mut sample = Sample { duration, run_share, row_rate, ..Sample::IDLE };
        if let Some((new, old)) = reading.wait_time.zip(previous.wait_time) {
            sample.wait_share = (new - old).div_duration_f64(duration);
        }
        // The ticks can fall when the allowed cores change.
        if let Some((new, old)) = reading.ticks.zip(previous.ticks)
            && new.total_count > old.total_count
        {
            sample.idle_share = new.idle_count.saturating_sub(old.idle_count) as f64
                / (new.total_count - old.total_count) as f64;
        }
        self.record_sample(sample);
    }

    fn record_sample(&mut self, sample: Sample) {
        let Sample { duration, run_share, wait_share, idle_share, row_rate } = sample;
        let weight = duration.div_duration_f64(CORE_DELAY_AVERAGING_INTERVAL).min(1.0);
        self.mean_run_share += weight * (run_share - self.mean_run_share);
        self.mean_wait_share += weight * (wait_share - self.mean_wait_share);
        let min_share =
            if self.needs_dedicated_thread() { MIN_SHARE_WHILE_SPLIT } else { MIN_SHARE_TO_SPLIT };
        self.split_duration = match self.has_several_cores && run_share >= min_share {
            true => MIN_SPLIT_DURATION,
            false => self.split_duration.saturating_sub(duration),
        };
        let are_cores_scarce =
            wait_share >= MIN_WAIT_SHARE_TO_PACE && idle_share <= MAX_IDLE_SHARE_TO_PACE;
        self.step_interval = if are_cores_scarce {
            let share = (row_rate - MIN_ROW_RATE_TO_PACE)
                / (ROW_RATE_OF_MAX_INTERVAL - MIN_ROW_RATE_TO_PACE);
            (self.step_interval + STEP_INTERVAL_CHANGE)
                .min(MAX_STEP_INTERVAL.mul_f64(share.clamp(0.0, 1.0)))
        } else {
            let sample_count = duration.div_duration_f64(SAMPLE_INTERVAL);
            self.step_interval.saturating_sub(STEP_INTERVAL_CHANGE.mul_f64(sample_count))
        };
    }
}

impl ThreadTimes {
    fn read() -> Self {
        let run_time = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        let thread = std::thread::current().id();
        Self { thread, read_at: Instant::now(), run_time, wait_time: None, ticks: None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NO_LOAD: Sample = Sample { idle_share: 0.0, ..Sample::IDLE };

    fn record_samples(load: &mut LoadController, count: usize, sample: Sample) {
        (0..count).for_each(|_| load.record_sample(sample));
    }

    #[test]
    fn steps_keep_their_own_thread_until_a_second_of_light_load() {
        let mut load = LoadController { has_several_cores: true, ..LoadController::new(false) };
        let phases =
            [(50, 0.5, false), (1, 0.6, true), (50, 0.3, true), (9, 0.2, true), (1, 0.2, false)];
        for (count, run_share, expected) in phases {
            record_samples(&mut load, count, Sample { run_share, ..NO_LOAD });
            assert_eq!(load.needs_dedicated_thread(), expected, "{count} samples of {run_share}");
        }
        load.has_several_cores = false;
        record_samples(&mut load, 1, Sample { run_share: 1.0, ..NO_LOAD });
        assert!(!load.needs_dedicated_thread());
    }

    #[test]
    fn core_delay_follows_the_ratio_of_waits_to_run_time() {
        let mut load = LoadController::new(true);
        for (run_share, wait_share, expected_ms) in
            [(0.02, 0.9, 225.0), (0.48, 0.5, 10.0), (0.005, 0.05, 20.0), (0.1, 0.0, 0.0)]
        {
            record_samples(&mut load, 100, Sample { run_share, wait_share, ..NO_LOAD });
            assert_eq!((load.compute_core_delay().as_secs_f64() * 1000.0).round(), expected_ms);
        }
    }

    #[test]
    fn steps_are_paced_only_while_many_writes_wait_for_a_core() {
        let mut load = LoadController::new(false);
        let phases = [
            (50, 0.1, 1e6, 0),
            (50, 0.9, 10_000.0, 0),
            (3, 0.2, 1e6, 6),
            (50, 0.5, 35_000.0, 10),
            (50, 0.5, 1e6, 20),
            (4, 0.1, 1e6, 12),
        ];
        for (count, wait_share, row_rate, expected_ms) in phases {
            record_samples(&mut load, count, Sample { wait_share, row_rate, ..NO_LOAD });
            assert_eq!(load.step_interval(), Duration::from_millis(expected_ms));
        }
        load.record_sample(Sample { wait_share: 0.5, idle_share: 0.2, row_rate: 1e6, ..NO_LOAD });
        assert_eq!(load.step_interval(), Duration::from_millis(10));
        load.record_sample(Sample { duration: Duration::from_secs(1), ..NO_LOAD });
        assert_eq!(load.step_interval(), Duration::ZERO);
    }
}
