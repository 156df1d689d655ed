//! Measures the pauses of the whole process with a thread that only sleeps. The machine's own thread
//! cannot tell a pause from its load.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// No divisor of a CPU quota's usual period of 100 ms, so that the two do not stay in phase.
const SLEEP_DURATION: Duration = Duration::from_millis(37);
/// A sleep ends this late on a healthy machine too.
const MIN_PAUSE: Duration = Duration::from_millis(10);

/// The thread ends when this is dropped.
pub struct PauseDetector(Arc<Mutex<State>>);

struct State {
    wake_time: Instant,
    pauses: Vec<Duration>,
}

impl PauseDetector {
    pub fn start() -> Self {
        let state = Arc::new(Mutex::new(State { wake_time: Instant::now(), pauses: Vec::new() }));
        let weak_state = Arc::downgrade(&state);
        let measure_sleeps = move || {
            while let Some(state) = weak_state.upgrade() {
                end_pause(&state).wake_time = Instant::now() + SLEEP_DURATION;
                std::thread::sleep(SLEEP_DURATION);
            }
        };
        let thread = std::thread::Builder::new().name("pause-detector".to_owned());
        thread.spawn(measure_sleeps).expect("a process can start a thread");
        Self(state)
    }

    /// A pause also ends with this call, since the caller is running.
    pub fn take_pauses(&self) -> Vec<Duration> {
        std::mem::take(&mut end_pause(&self.0).pauses)
    }
}

fn end_pause(state: &Mutex<State>) -> MutexGuard<'_, State> {
    let mut state = state.lock().expect("no holder panics");
    let delay = state.wake_time.elapsed();
    state.wake_time += delay;
    if delay >= MIN_PAUSE {
        state.pauses.push(delay);
    }
    state
}
