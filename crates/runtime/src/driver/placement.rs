//! Moves the driver between the runtime's thread and a thread of its own.
//!
//! Links, the HTTP server and timers always stay on the runtime's thread. An idle driver shares that
//! thread, where an input needs no thread wake-up. A busy one leaves it, so that steps and I/O run in
//! parallel. See journal/several-cores.md.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;

use tokio::sync::oneshot;

/// The default of a main thread, on which the machine runs otherwise.
const MACHINE_STACK_BYTES: usize = 8 << 20;

/// Selects the thread that polls a future. A change takes effect when the future next waits.
#[derive(Clone, Default)]
pub struct Placement {
    is_dedicated: Arc<AtomicBool>,
}

impl Placement {
    pub fn is_dedicated(&self) -> bool {
        self.is_dedicated.load(Ordering::Relaxed)
    }

    /// Only the future that [`Self::run_future`] polls may call it.
    pub fn set_dedicated(&self, is_dedicated: bool) {
        self.is_dedicated.store(is_dedicated, Ordering::Relaxed);
    }

    /// Polls `future` in the calling task, or on a dedicated thread while that is selected.
    pub async fn run_future<T: Send + 'static>(
        self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let mut future = Box::pin(future);
        loop {
            if let Some(output) = self.poll_until_moved(future.as_mut()).await {
                return output;
            }
            let (mut sender, receiver) = oneshot::channel();
            let (placement, runtime) = (self.clone(), tokio::runtime::Handle::current());
            let poll_future = move || {
                let output = runtime.block_on(async {
                    tokio::select! {
                        output = placement.poll_until_moved(future.as_mut()) => output,
                        () = sender.closed() => None,
                    }
                });
                let _ = sender.send(output.ok_or(future));
            };
            let thread = std::thread::Builder::new().name("machine".to_owned());
            (thread.stack_size(MACHINE_STACK_BYTES).spawn(poll_future))
                .expect("a process can start a thread");
            future = match receiver.await.expect("the machine's thread does not panic") {
                Ok(output) => return output,
                Err(future) => future,
            };
        }
    }

    /// Returns `None` once `future` has selected the other thread.
    async fn poll_until_moved<F: Future>(&self, mut future: Pin<&mut F>) -> Option<F::Output> {
        let was_dedicated = self.is_dedicated();
        poll_fn(|context| match future.as_mut().poll(context) {
            Poll::Pending if self.is_dedicated() != was_dedicated => Poll::Ready(None),
            poll => poll.map(Some),
        })
        .await
    }
}
