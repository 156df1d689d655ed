//! Lets the runtime's thread make a blocking call that is usually short, such as a sync.
//!
//! Handing the call to another thread would cost two wake-ups. Instead the thread leaves the
//! runtime, arms a timer, and makes the call itself. Only if the timer expires does a standby thread
//! wake up, and run the spawned tasks until the call returns.
//!
//! The limits for a short call and for that timer grow while wake-ups are slow.

use std::cell::RefCell;
use std::io;
use std::os::fd::OwnedFd;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Poll, Waker};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::runtime::Runtime;
use tokio::sync::Notify;

/// The default of a main thread, whose tasks the standby thread runs.
const STANDBY_STACK_BYTES: usize = 8 << 20;

thread_local! {
    static INLINE_CALL: RefCell<InlineCall> = const { RefCell::new(InlineCall::Unavailable) };
}

enum InlineCall {
    Unavailable,
    /// The waker makes [`run_event_loop`] leave the runtime.
    Available(Waker),
    /// With its takeover delay.
    Scheduled(Box<dyn FnOnce()>, Duration),
}

struct Standby {
    timer: OwnedFd,
    is_call_running: AtomicBool,
    call_returned: Notify,
    is_stopped: AtomicBool,
}

/// Also ends the standby thread when a panic unwinds.
struct StopOnDrop<'a>(&'a Standby);

/// As [`Runtime::block_on`], with support for inline calls. `future` itself is not polled during
/// such a call, so it must spawn whatever has to stay responsive.
pub fn run_event_loop<T>(runtime: &Runtime, future: impl Future<Output = T>) -> io::Result<T> {
    let standby = Standby {
        timer: rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?,
        is_call_running: AtomicBool::new(false),
        call_returned: Notify::new(),
        is_stopped: AtomicBool::new(false),
    };
    let future = pin!(future);
    // The set polls `future` only if it was woken, and not at each return to the runtime.
    let mut futures = FuturesUnordered::from_iter([future]);
    std::thread::scope(|scope| {
        let _guard = StopOnDrop(&standby);
        let builder = std::thread::Builder::new().name("standby".to_owned());
        builder.stack_size(STANDBY_STACK_BYTES).spawn_scoped(scope, || standby.serve(runtime))?;
        loop {
            let output = runtime.block_on(std::future::poll_fn(|context| {
                if INLINE_CALL.with_borrow(|call| matches!(call, InlineCall::Scheduled(..))) {
                    return Poll::Ready(None);
                }
                INLINE_CALL.set(InlineCall::Available(context.waker().clone()));
                futures.poll_next_unpin(context)
            }));
            if let InlineCall::Scheduled(call, delay) = INLINE_CALL.replace(InlineCall::Unavailable)
            {
                standby.monitor_call(call, delay);
            }
            if let Some(output) = output {
                return Ok(output);
            }
        }
    })
}

/// Returns whether this thread runs [`run_event_loop`], and has no scheduled call.
pub(crate) fn can_call_inline() -> bool {
    INLINE_CALL.with_borrow(|call| matches!(call, InlineCall::Available(_)))
}

/// Runs `call` on this thread, after the tasks that are ready. It delays the spawned tasks by at most
/// `takeover_delay`, which must not be zero. [`can_call_inline`] must hold.
pub(crate) fn schedule_inline_call(takeover_delay: Duration, call: impl FnOnce() + 'static) {
    let previous = INLINE_CALL.replace(InlineCall::Scheduled(Box::new(call), takeover_delay));
    let InlineCall::Available(waker) = previous else { panic!("can_call_inline is false") };
    waker.wake();
}

/// Runs this thread's scheduled call now, if it has one.
pub(crate) fn run_scheduled_call() {
    if let InlineCall::Scheduled(call, _) = INLINE_CALL.replace(InlineCall::Unavailable) {
        call();
    }
}

impl Standby {
    fn serve(&self, runtime: &Runtime) {
        while !self.is_stopped.load(Ordering::SeqCst) {
            rustix::io::retry_on_intr(|| rustix::io::read(&self.timer, &mut [0; 8]))
                .expect("a timerfd is readable");
            runtime.block_on(async {
                while self.is_call_running.load(Ordering::SeqCst) {
                    self.call_returned.notified().await;
                }
            });
        }
    }

    fn monitor_call(&self, call: impl FnOnce(), takeover_delay: Duration) {
        self.is_call_running.store(true, Ordering::SeqCst);
        self.set_timer(takeover_delay);
        call();
        self.end_call(Duration::ZERO);
    }

    fn end_call(&self, timer_delay: Duration) {
        self.is_call_running.store(false, Ordering::SeqCst);
        self.call_returned.notify_one();
        self.set_timer(timer_delay);
    }

    /// A zero `delay` disarms the timer.
    fn set_timer(&self, delay: Duration) {
        let it_value = Timespec::try_from(delay).expect("the delay is short");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)
            .expect("the timerfd and its setting are valid");
    }
}

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, Ordering::SeqCst);
        self.0.end_call(Duration::from_nanos(1));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::sync::oneshot;

    use super::*;
    use crate::process::build_runtime;

    const TAKEOVER_DELAY: Duration = Duration::from_millis(10);

    #[test]
    fn tasks_and_timers_run_during_each_blocked_inline_call() {
        let main_thread = std::thread::current().id();
        let run_calls = async {
            for _ in 0..3 {
                let (start_sender, call_started) = oneshot::channel();
                let (unblock_sender, unblock_receiver) = mpsc::channel();
                let task = tokio::spawn(async move {
                    let call_thread = call_started.await.unwrap();
                    tokio::time::sleep(TAKEOVER_DELAY).await;
                    unblock_sender.send(()).unwrap();
                    call_thread
                });
                schedule_inline_call(TAKEOVER_DELAY, move || {
                    start_sender.send(std::thread::current().id()).unwrap();
                    unblock_receiver.recv_timeout(Duration::from_mins(1)).unwrap();
                });
                assert!(!can_call_inline());
                assert_eq!(task.await.unwrap(), main_thread);
            }
        };
        run_event_loop(&build_runtime().unwrap(), run_calls).unwrap();
        assert!(!can_call_inline());
    }
}
