//! The Zoweave hub: witness, cosigner, relay and broadcast.
//!
//! [`Hub`] is a state machine without I/O. The server and the simulator both drive it.

mod access_lists;
mod access_pages;
mod access_relay;
pub mod broadcast;
mod clocks;
pub mod command;
mod config;
mod context;
mod directory;
mod event;
mod federation;
pub mod health;
pub mod inspection;
mod invitation_policies;
#[cfg(test)]
mod layer_tests;
pub mod limits;
mod links;
mod lookup;
mod machine;
mod measurements;
mod migrations;
mod predecessor;
mod primaries;
mod registers;
pub mod relay;
pub mod server;
mod sessions;
pub mod status;
mod store_owner;
mod table_ids;
mod views;
mod witness;

pub use command::{Command, Reply};
pub use config::{HubConfig, Quotas, SessionLimits};
pub use machine::Hub;
pub use migrations::MIGRATIONS;
pub use predecessor::Predecessor;
pub use store_owner::read_store_owner;
pub use views::{
    StoredHead, ViewStatus, read_log_claims, read_log_heads, read_log_states, read_rollback_counter,
};
pub use witness::{GroupStatus, WitnessStatus, has_stored_registration};

use context::Context;
use event::Event;
