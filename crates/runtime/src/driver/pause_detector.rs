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
                update_pauses(&state).wake_time = Instant::now() + SLEEP_DURATION;
                std::thread::sleep(SLEEP_DURATION);
            }
        };
        let thread = std::thread::Builder::new().name("pause-detector".to_owned());
        thread.spawn(measure_sleeps).expect("a process can start a thread");
        Self(state)
    }

    /// Includes a pause from which the sleeping thread has yet to wake.
    pub fn take_pauses(&self) -> Vec<Duration> {
        let mut state = self.0.lock().expect("no holder panics");
        // A shorter delay of that thread alone would be split into several pauses.
        if state.wake_time.elapsed() > 4 * SLEEP_DURATION {
            drop(state);
            state = update_pauses(&self.0);
        }
        std::mem::take(&mut state.pauses)
    }
}

fn update_pauses(state: &Mutex<State>) -> MutexGuard<'_, State> {
    let mut state = state.lock().expect("no holder panics");
    let delay = state.wake_time.elapsed();
    if delay >= MIN_PAUSE {
        state.pauses.push(delay);
        state.wake_time += delay;
    }
    state
}
