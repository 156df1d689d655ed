#![doc = include_str!("../README.md")]

mod agent;
mod batcher;
mod body;
mod calls;
mod consumer;
mod error;
mod events;
mod retry;
mod router;
mod server;
mod task;
mod tracker;
mod transport;
pub mod types;

pub use agent::Agent;
#[doc(hidden)]
pub use body::collect_body;
pub use calls::to_milliseconds;
pub use consumer::{Consumer, ConsumerOptions, Delivery};
pub use error::{Error, Result};
pub use events::{EventConnection, EventStream};
pub use server::{HandlerError, Server, ServerBuilder};
pub use task::Task;
pub use transport::Client;

/// Returns 128 random bits, for a consumer id, a reply queue or an idempotency key.
pub fn generate_name() -> types::Name {
    let digits = format!("{:032x}", rand::random::<u128>());
    digits.parse().expect("32 hexadecimal digits are a valid name")
}

/// No code panics while it holds one of this crate's locks.
fn lock_mutex<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("the mutex is not poisoned")
}
