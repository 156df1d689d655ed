//! Why a rotation happened. This is signed apart from the event, so that a restored node repeats
//! the event byte for byte even if its reason and its fence are different now.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use super::KeyEvent;
use crate::crypto::Verify;
use crate::{Domain, Signature, SigningKey};

/// Of two statements for one event the greater wins: by `fence` first, then by `reason`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Statement {
    /// The node's fence. Peers count at most the event's sequence number, so that a stolen signing
    /// key has no effect beyond its own rotation.
    pub fence: u32,
    pub reason: RotationReason,
}

/// In the order of precedence, lowest first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RotationReason {
    Routine,
    /// The hub could not rule out a restore of the node.
    Unconfirmed,
    /// The hub found the node's state stale.
    Restored,
    Emergency,
}

impl RotationReason {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Routine => "routine",
            Self::Unconfirmed => "unconfirmed",
            Self::Restored => "restored",
            Self::Emergency => "emergency",
        }
    }
}

impl std::fmt::Display for RotationReason {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(self.as_str())
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct SignedStatement {
    pub statement: Statement,
    signature: Signature,
    /// Only copies of one event share a statement, so the result holds for each of them.
    #[serde(skip)]
    is_valid: OnceLock<bool>,
}

impl PartialEq for SignedStatement {
    fn eq(&self, other: &Self) -> bool {
        (self.statement, self.signature) == (other.statement, other.signature)
    }
}

impl Eq for SignedStatement {}

impl SignedStatement {
    pub fn sign(event: &KeyEvent, statement: Statement, signing_key: &SigningKey) -> Self {
        let value = (event.agent(), event.tip(), statement);
        Self {
            statement,
            signature: signing_key.sign(Domain::Statement, &value),
            is_valid: OnceLock::new(),
        }
    }

    pub fn verify(&self, event: &KeyEvent) -> bool {
        let value = (event.agent(), event.tip(), self.statement);
        *self
            .is_valid
            .get_or_init(|| event.signing_key().verify(Domain::Statement, &value, &self.signature))
    }
}
