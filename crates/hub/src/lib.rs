//! The Zoweave hub: witness, cosigner, relay and broadcast.
//!
//! [`Hub`] is a state machine without I/O. The server and the simulator both drive it.

pub mod broadcast;
pub mod command;
mod context;
mod directory;
mod event;
mod federation;
pub mod inspection;
pub mod links;
mod lookup;
mod machine;
pub mod relay;
pub mod server;
pub mod sessions;
pub mod status;
pub mod witness;

pub use command::{Command, Reply};
pub use context::{Context, HubConfig};
pub use event::Event;
pub use machine::Hub;
