//! Runs hubs and nodes as child processes, for `zoweave up`, the demo, the lab and the tests.

pub mod directories;
mod ports;
mod process;
mod retry;

pub use self::ports::ReservedPorts;
pub use self::process::{Role, ServerProcess};
pub use self::retry::{WAIT_TIMEOUT, retry_until_ok};
