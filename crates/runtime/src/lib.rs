//! TLS links, the group-commit store and the state machine driver.

pub mod alerts;
pub mod machine;
pub mod store;
pub mod timers;

pub use machine::{Input, Io, LinkId, Machine, Output, RequestId};
pub use store::{Store, Table};
pub use timers::Timers;
