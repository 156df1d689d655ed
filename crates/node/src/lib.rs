//! The Zoweave node: agents' keys, outbox, inbox, tasks and the local API.
//!
//! [`Node`] is a state machine without I/O. The server and the simulator both drive it.

pub mod access_journal;
mod agents;
pub mod api;
pub mod command;
mod contacts;
mod context;
mod directory;
mod event;
mod event_log;
mod federation;
mod hub_counters;
mod identity;
mod identity_info;
pub mod keyring;
mod lifetimes;
mod links;
mod machine;
mod messaging;
mod migrations;
mod pins;
pub mod register;
pub mod replication;
pub mod server;
pub mod statistics;
mod table_ids;

pub use command::{Command, Reply};
pub use context::NodeConfig;
pub use identity::keys::{StoredKeys, has_own_logs, is_sub_agent, read_log, read_stored_keys};
pub use identity_info::describe_identity;
pub use messaging::{count_file_rows, read_claims, read_files};
pub use migrations::MIGRATIONS;
pub use replication::Node;

use context::Context;
use event::Event;
