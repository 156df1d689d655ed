//! A replica's requests for its node's register. docs/protocol/register.md gives the rules.

use serde::{Deserialize, Serialize};

use crate::Signature;
use crate::register::{ProbeAnswer, Register, RegisterChange, RegisterRefusal, ReplicaProof};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum RegisterFrame {
    /// Follows the join on each link of a replica. The other variants need a proof without a term.
    Identify(Box<ReplicaProof>),
    /// Replica to hub. It replaces the link's request with a lower `number`. Without `change` it only reads.
    Request {
        number: u64,
        change: Option<Box<(RegisterChange, Signature)>>,
    },
    /// Hub to replica: a majority stores `register`, which was the value at some time after the request.
    Reply {
        number: u64,
        register: Option<Box<Register>>,
        refusal: Option<RegisterRefusal>,
    },
    /// Hub to replica: a majority stores another replica's change.
    Changed(Box<Register>),
    /// Hub to replica: asks whether the process is running.
    Probe {
        number: u64,
    },
    ProbeReply {
        number: u64,
        answer: ProbeAnswer,
    },
    /// Hub to replica: another running process has this replica's key.
    CloneDetected,
}
