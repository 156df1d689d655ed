//! The Zoweave node: agents' keys, outbox, inbox, tasks and the local API.
//!
//! [`Node`] is a state machine without I/O. The server and the simulator both drive it.

pub mod api;
pub mod command;
mod contacts;
mod context;
mod directory;
mod event;
mod event_log;
mod federation;
pub mod identity;
pub mod keyring;
pub mod links;
mod machine;
mod messaging;
pub mod pins;
pub mod server;
pub mod statistics;

pub use command::{Command, Reply};
pub use context::{Context, NodeConfig};
pub use event::Event;
pub use machine::Node;
