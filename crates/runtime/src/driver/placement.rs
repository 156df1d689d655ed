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
    fn is_dedicated(&self) -> bool {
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

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn future_moves_both_ways_and_blocks_no_task_from_its_own_thread() {
        let (placement, runtime_thread) = (Placement::default(), std::thread::current().id());
        let future = placement.clone().run_future(async move {
            for is_dedicated in [true, false, true] {
                placement.set_dedicated(is_dedicated);
                tokio::time::sleep(Duration::from_millis(1)).await;
                tokio::task::yield_now().await;
                assert_eq!(std::thread::current().id() != runtime_thread, is_dedicated);
            }
            let (sender, receiver) = mpsc::channel();
            tokio::spawn(async move { sender.send(std::thread::current().id()) });
            receiver.recv_timeout(Duration::from_mins(1))
        });
        assert_eq!(future.await, Ok(runtime_thread));
    }

    #[tokio::test]
    async fn aborting_the_task_drops_the_future_on_its_own_thread() {
        let (placement, (sender, mut threads)) =
            (Placement::default(), tokio::sync::mpsc::unbounded_channel());
        let task = tokio::spawn(placement.clone().run_future(async move {
            placement.set_dedicated(true);
            tokio::task::yield_now().await;
            sender.send(std::thread::current().id()).unwrap();
            std::future::pending::<()>().await;
        }));
        assert_ne!(threads.recv().await.unwrap(), std::thread::current().id());
        task.abort();
        assert_eq!(threads.recv().await, None);
    }
}
