//! TLS links, the group-commit store and the state machine driver.

pub mod alerts;
pub mod config;
pub mod driver;
pub mod files;
pub mod machine;
pub mod network;
pub mod process;
pub mod store;
pub mod stranger;
pub mod timers;
pub mod token_bucket;

pub use driver::{Handle, RequestError};
pub use machine::{Input, Io, LinkId, Machine, Output, RequestId};
pub use store::{Store, Table};
pub use timers::Timers;
