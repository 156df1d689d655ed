#![doc = include_str!("../README.md")]

mod agent;
mod batcher;
mod call_stream;
mod calls;
mod channels;
mod connector;
mod consumer;
mod delegations;
mod error;
mod events;
mod files;
mod lease;
mod replicas;
mod replies;
mod retry;
mod server;
#[doc(hidden)]
pub mod stream_frame;
mod syncing_file;
mod task;
mod tracker;
mod transcripts;
mod transport;
pub mod types;
mod writer;

pub use agent::Agent;
pub use calls::to_milliseconds;
pub use channels::{Channel, PostStream};
pub use consumer::{Consumer, ConsumerOptions, Delivery};
pub use error::{Error, Result, RetryLater};
pub use events::{EventConnection, EventStream};
pub use files::LocalFile;
pub use retry::retry_call;
pub use server::{HandlerError, Server, ServerBuilder};
pub use syncing_file::SyncingFile;
pub use task::{ResumeOptions, Task};
pub use transport::Client;

/// Returns 128 random bits, for a consumer id, a reply queue or an idempotency key.
/// They come from the kernel, since a resumed memory snapshot repeats a generator in the process.
pub fn generate_name() -> types::Name {
    let mut bytes = [0; 16];
    rand::TryRng::try_fill_bytes(&mut rand::rngs::SysRng, &mut bytes)
        .expect("the kernel has a random generator");
    let digits = format!("{:032x}", u128::from_le_bytes(bytes));
    digits.parse().expect("32 hexadecimal digits are a valid name")
}

/// Runs `call` whether or not the result is polled. Dropping the result after a poll cancels it.
fn spawn_call<T: Send + 'static>(
    call: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> {
    struct AbortOnDrop(tokio::task::AbortHandle);
    impl Drop for AbortOnDrop {
        fn drop(&mut self) {
            self.0.abort();
        }
    }

    let task = tokio::spawn(call);
    async {
        let _guard = AbortOnDrop(task.abort_handle());
        task.await.unwrap_or(Err(Error::Closed))
    }
}

/// No code panics while it holds one of this crate's locks.
fn lock_mutex<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("the mutex is not poisoned")
}
