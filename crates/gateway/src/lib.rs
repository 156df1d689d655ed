//! Gateways between other agent protocols and Zoweave. They are clients of a node's local API.

pub mod a2a;
pub mod mcp;

/// How long a stopping gateway waits for an unreachable node.
const CLOSE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(30);
