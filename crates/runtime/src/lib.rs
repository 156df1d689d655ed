//! TLS links, the group-commit store and the state machine driver.

pub mod alerts;
pub mod allocator;
mod backup_config;
pub mod config;
pub mod descriptors;
pub mod dialer;
pub mod driver;
pub mod event_loop;
pub mod expiry_clock;
pub mod federation;
pub mod files;
pub mod flow_control;
pub mod http;
pub mod https_connector;
pub mod logging;
pub mod machine;
pub mod monitoring;
pub mod network;
pub mod process;
pub mod random;
pub mod scheduling;
pub mod store;
pub mod timers;
pub mod token_bucket;
pub mod unauthenticated;

pub use driver::{Handle, RequestError};
pub use machine::{Input, Io, LinkId, Machine, Output, RequestId, StepTracker};
pub use store::{Store, Table, TableId};
pub use timers::Timers;

/// Why a hub or node could not start, or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error(transparent)]
    Config(#[from] config::ConfigError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Store(#[from] store::StoreError),
}
