//! Runs the real hub and node state machines on virtual time, links and disks.
//!
//! A test scripts a [`Simulation`] directly. `ZOWEAVE_SIM_TRACE=1` prints every frame, command and
//! fault. docs/simulator.md describes the model.

mod application;
pub mod history;
mod network;
mod process;
mod simulation;
mod world;

pub use application::{ConsumerMode, MessageRequest};
pub use history::{MessageIndex, Observation};
pub use network::FrameAction;
pub use process::{Backup, StopKind};
pub use simulation::{Agent, Options, Simulation, StrangerLink};
pub use world::{Host, Timing};
