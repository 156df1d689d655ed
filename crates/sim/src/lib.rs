//! Runs the real hub and node state machines on virtual time, links and disks.
//!
//! A test scripts a [`Simulation`] directly, and [`random`] derives a script from a seed.
//! [`checker`] checks the promises against the history of either. `ZOWEAVE_SIM_TRACE=1` prints every
//! frame, command and fault. docs/simulator.md describes the model.

mod application;
pub mod checker;
mod disk;
mod disk_monitor;
pub mod history;
mod invariant_monitor;
mod log_monitor;
mod lookup_monitor;
mod mail_monitor;
mod monitor;
mod network;
mod process;
pub mod random;
mod replica_monitor;
mod replica_secrets;
mod simulation;
mod world;

pub use application::{ConsumerMode, MessageRequest, build_file_payload};
pub use disk::{Disk, FreeSpace};
pub use disk_monitor::{EntryChange, LogChange};
pub use history::{MessageIndex, Observation, OperatorAction};
pub use invariant_monitor::HubFact;
pub use log_monitor::LogFact;
pub use network::{FrameAction, PathFault};
pub use process::{Backup, StopKind};
pub use simulation::{Agent, Options, Simulation, UnauthenticatedLink};
pub use world::{Host, Timing};
