//! Lets the runtime's thread make a blocking call that is usually short, such as a sync.
//!
//! Handing the call to another thread would cost two wake-ups. Instead the thread leaves the
//! runtime, arms a timer, and makes the call itself. Only if the timer expires does a standby thread
//! wake up, and run the spawned tasks until the call returns.

use std::cell::RefCell;
use std::io;
use std::os::fd::OwnedFd;
use std::pin::pin;
use std::task::{Poll, Waker};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::runtime::Runtime;
use tokio::sync::watch;

/// The longest that an inline call delays the spawned tasks.
pub const TAKEOVER_DELAY: Duration = Duration::from_millis(10);
/// The default of a main thread, whose tasks the standby thread runs.
const STANDBY_STACK_BYTES: usize = 8 << 20;

thread_local! {
    static INLINE_CALL: RefCell<InlineCall> = const { RefCell::new(InlineCall::Unavailable) };
}

enum InlineCall {
    Unavailable,
    /// The waker makes [`run_event_loop`] leave the runtime.
    Available(Waker),
    Scheduled(Box<dyn FnOnce()>),
}

/// Dropping it ends the standby thread.
struct Standby<'a> {
    timer: &'a OwnedFd,
    is_call_running: Option<watch::Sender<bool>>,
}

/// As [`Runtime::block_on`], with support for [`schedule_inline_call`]. `future` itself is not polled
/// during such a call.
pub fn run_event_loop<T>(runtime: &Runtime, future: impl Future<Output = T>) -> io::Result<T> {
    let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
    let (sender, mut is_call_running) = watch::channel(false);
    // The set polls `future` only if it was woken, and not at each return to the runtime.
    let future = pin!(future);
    let mut futures = FuturesUnordered::from_iter([future]);
    std::thread::scope(|scope| {
        let standby = Standby { timer: &timer, is_call_running: Some(sender) };
        let builder = std::thread::Builder::new().name("standby".to_owned());
        builder.stack_size(STANDBY_STACK_BYTES).spawn_scoped(scope, || {
            while is_call_running.has_changed().is_ok() {
                rustix::io::retry_on_intr(|| rustix::io::read(&timer, &mut [0; 8]))
                    .expect("a timerfd is readable");
                let _ = runtime.block_on(is_call_running.wait_for(|is_running| !is_running));
            }
        })?;
        loop {
            let output = runtime.block_on(std::future::poll_fn(|context| {
                if INLINE_CALL.with_borrow(|call| matches!(call, InlineCall::Scheduled(_))) {
                    return Poll::Ready(None);
                }
                INLINE_CALL.set(InlineCall::Available(context.waker().clone()));
                futures.poll_next_unpin(context)
            }));
            standby.set_call_running(true);
            run_scheduled_call();
            standby.set_call_running(false);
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

/// Runs `call` on this thread, after the tasks that are ready. [`can_call_inline`] must hold.
pub(crate) fn schedule_inline_call(call: impl FnOnce() + 'static) {
    let previous = INLINE_CALL.replace(InlineCall::Scheduled(Box::new(call)));
    let InlineCall::Available(waker) = previous else { panic!("can_call_inline is false") };
    waker.wake();
}

/// Runs this thread's scheduled call now, if it has one.
pub(crate) fn run_scheduled_call() {
    if let InlineCall::Scheduled(call) = INLINE_CALL.replace(InlineCall::Unavailable) {
        call();
    }
}

impl Standby<'_> {
    fn set_call_running(&self, is_running: bool) {
        self.is_call_running.iter().for_each(|sender| _ = sender.send_replace(is_running));
        self.set_timer(if is_running { TAKEOVER_DELAY } else { Duration::ZERO });
    }

    /// A zero `delay` disarms the timer.
    fn set_timer(&self, delay: Duration) {
        let it_value = Timespec::try_from(delay).expect("the delay is short");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        rustix::time::timerfd_settime(self.timer, TimerfdTimerFlags::empty(), &setting)
            .expect("the timerfd and its setting are valid");
    }
}

impl Drop for Standby<'_> {
    fn drop(&mut self) {
        self.is_call_running = None;
        self.set_timer(Duration::from_nanos(1));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::sync::oneshot;

    use super::*;
    use crate::process::build_runtime;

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
                schedule_inline_call(move || {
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
