//! Carries A2A's JSON-RPC binding between an unmodified client and an unmodified agent.
//!
//! ```text
//! A2A client -> Connector -> node -> hub -> hub -> node -> Exposer -> A2A agent
//! ```
//!
//! Each HTTP exchange is one Zoweave task, called its **carrier**. Bodies pass unchanged, so the
//! two ends agree on the A2A version by themselves. If a message leaves an A2A task unfinished, its
//! carrier stays open, so that a restore of either node fails that task too.
//!
//! A node offers a request once, and the exposer writes it to the agent at most once. No part
//! repeats a request whose outcome is unknown.

mod card;
mod connector;
mod exchange;
mod exposer;
mod failed_tasks;
mod failure;
mod large_bodies;
mod marker;
mod registry;
mod restarts;
mod rpc;
mod upstream;
mod webhook;
mod wire;

pub use connector::{Connector, PublicUrl, RunningConnector};
pub use exposer::{AllowedPeers, Exposer};
pub use large_bodies::DEFAULT_MAX_BODY_BYTES;
pub use upstream::{InvalidUrl, Upstream};
