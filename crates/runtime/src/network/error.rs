//! Why a link ended.

use std::io::ErrorKind;
use std::time::Duration;

use zoweave_protocol::InvitationId;
use zoweave_protocol::codec::DecodeError;
use zoweave_protocol::wire::LinkError;

use super::tls::WIRE_PROTOCOL;

#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error("cannot connect to {address}: {error}")]
    Connect { address: String, error: std::io::Error },
    #[error("the TLS handshake did not complete within {0:?}")]
    HandshakeTimeout(Duration),
    #[error(
        "the peer does not support wire version {WIRE_PROTOCOL}; upgrade it as docs/runbooks/upgrade.md describes"
    )]
    NoCommonWireVersion,
    #[error("transit hub {address}: {error}")]
    Transit { address: String, error: Box<Self> },
    #[error("it cannot connect to the target either")]
    TargetUnreachable { is_refused: bool },
    #[error("rejected: {0:?}")]
    Rejected(String),
    #[error("the peer sent nothing for {0:?}")]
    IdleTimeout(Duration),
    #[error("closed by the peer")]
    ClosedByPeer,
    #[error("closed locally")]
    ClosedLocally,
    /// The peer gets this error before the link closes.
    #[error(transparent)]
    Protocol(#[from] LinkError),
    #[error("the peer reads too slowly: over {limit} bytes are queued for it")]
    SendQueueFull { limit: usize },
    #[error("the limit on open files allows only {limit} links; raise it")]
    TooManyLinks { limit: usize },
    #[error("this was the oldest of over {limit} unauthenticated links")]
    TooManyUnauthenticatedLinks { limit: usize },
    #[error("unauthenticated links buffer over {limit} bytes, and this one was among the largest")]
    UnauthenticatedBuffersFull { limit: usize },
    #[error(
        "invitation {invitation} buffers over {limit} bytes, and this link was among its largest"
    )]
    InvitationBuffersFull { invitation: InvitationId, limit: usize },
}

impl From<DecodeError> for ConnectionError {
    fn from(error: DecodeError) -> Self {
        LinkError::from_invalid_value("frame", error).into()
    }
}

impl ConnectionError {
    pub fn from_frame_size(size_bytes: usize, limit: usize) -> Self {
        LinkError::from_limit("bytes in a frame", size_bytes, limit).into()
    }

    /// Whether a dial that failed with this error found no process at the address. A TCP proxy in
    /// front of a stopped hub accepts the connection, and then closes it.
    pub fn is_refusal(&self) -> bool {
        use ErrorKind::{ConnectionRefused, ConnectionReset, UnexpectedEof};
        match self {
            Self::Connect { error, .. } | Self::Io(error) => {
                matches!(error.kind(), ConnectionRefused | ConnectionReset | UnexpectedEof)
            }
            Self::Transit { error, .. } => {
                matches!(**error, Self::TargetUnreachable { is_refused: true })
            }
            _ => false,
        }
    }
}
