//! Gateways between other agent protocols and Zoweave. They are clients of a node's local API.

pub mod a2a;
pub mod mcp;
