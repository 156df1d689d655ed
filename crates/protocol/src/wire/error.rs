//! Why an end closes a link.

use std::fmt::Display;

use serde::{Deserialize, Serialize};

use crate::{HubId, InvitationId};

/// Variants are encoded by index, so new ones go last. Fields and limits are named by text, so that
/// an older peer can show a newer one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum LinkError {
    #[error("this {frame} frame is not allowed on a link with role {role}")]
    UnexpectedFrame { frame: String, role: String },
    #[error("invalid {name}: {cause}")]
    InvalidValue { name: String, cause: String },
    #[error("{value} {unit} exceed the limit of {limit}")]
    LimitExceeded { unit: String, value: u64, limit: u64 },
    #[error("{unit} exceed the limit of {per_second} per second after a burst of {burst}")]
    RateExceeded { unit: String, per_second: u64, burst: u64 },
    #[error("invitation {invitation} is for hub {actual}, not for {expected}")]
    WrongHub { invitation: InvitationId, actual: HubId, expected: HubId },
    #[error("invitation {0} is revoked; ask the hub's operator for a new one")]
    RevokedInvitation(InvitationId),
    #[error("the ticket of invitation {invitation} of hub {home} is not valid at this hub")]
    InvalidTicket { home: HubId, invitation: InvitationId },
    #[error("this link may open no tunnel to hub {0}")]
    ForbiddenTarget(HubId),
    #[error("this replica's term {term} has ended; term {current_term} has begun")]
    TermEnded { term: u64, current_term: u64 },
}

impl LinkError {
    pub fn from_invalid_value(name: &str, cause: impl Display) -> Self {
        Self::InvalidValue { name: name.to_owned(), cause: cause.to_string() }
    }

    pub fn from_limit(unit: impl Display, value: usize, limit: usize) -> Self {
        Self::LimitExceeded { unit: unit.to_string(), value: value as u64, limit: limit as u64 }
    }

    pub fn check_limit(unit: &str, value: usize, limit: usize) -> Result<(), Self> {
        if value <= limit { Ok(()) } else { Err(Self::from_limit(unit, value, limit)) }
    }

    /// Bounds a peer's text before it is logged, or copied into each agent's status.
    pub fn format_truncated(&self) -> String {
        const MAX_MESSAGE_BYTES: usize = 1024;
        let message = self.to_string();
        message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)].to_owned()
    }
}
