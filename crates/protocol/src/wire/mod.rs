//! The frames that travel on links between hubs, nodes and unauthenticated clients.
//!
//! A hub's first frame on every link is [`Hello`]. A hub sends requests and envelopes to another
//! hub only on a link that it dialed, and replies on the link that carried the request. A prompt
//! receipt counts as a reply.

pub mod access;
pub mod broadcast;
mod capabilities;
pub mod directory;
mod early;
mod error;
pub mod federation;
pub mod feed;
pub mod group;
pub mod lane;
pub mod lookup;
pub mod register;
pub mod relay;
pub mod replica;
pub mod session;
pub mod tunnel;
pub mod view;

use serde::{Deserialize, Serialize};

pub use self::access::AccessFrame;
pub use self::broadcast::BroadcastFrame;
pub use self::capabilities::Capabilities;
pub use self::directory::DirectoryFrame;
pub use self::early::EarlyFrame;
pub use self::error::LinkError;
pub use self::federation::FederationFrame;
pub use self::group::GroupFrame;
pub use self::lane::Lane;
pub use self::lookup::LookupFrame;
pub use self::register::RegisterFrame;
pub use self::relay::RelayFrame;
pub use self::replica::ReplicaFrame;
pub use self::session::SessionFrame;
pub use self::tunnel::TunnelFrame;
pub use self::view::ViewFrame;
use crate::limits::{MAX_ENVELOPE_BYTES, TARGET_BATCH_BYTES};
use crate::{ProcessId, Timestamp, codec};

macro_rules! define_frame {
    ($($(#[$attribute:meta])* $variant:ident($payload:ty),)*) => {
        /// Variants are encoded by index, so new ones go last.
        #[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
        pub enum Frame {
            $($(#[$attribute])* $variant($payload),)*
        }

        const VARIANT_COUNT: usize = [$(stringify!($variant)),*].len();

        $(impl From<$payload> for Frame {
            fn from(payload: $payload) -> Self {
                Self::$variant(payload)
            }
        })*
    };
}

define_frame! {
    Hello(Hello),
    Error(LinkError),
    Group(GroupFrame),
    Session(SessionFrame),
    Lookup(LookupFrame),
    Broadcast(BroadcastFrame),
    Relay(RelayFrame),
    Federation(FederationFrame),
    Directory(DirectoryFrame),
    DuplicateHub(DuplicateHub),
    View(ViewFrame),
    Access(AccessFrame),
    Tunnel(TunnelFrame),
    Register(RegisterFrame),
    Replica(ReplicaFrame),
}

/// A smaller frame may be part of a read buffer, which a slice of it would keep alive.
const MIN_SHARED_FRAME_BYTES: usize = 16 << 10;

impl Frame {
    /// Ignores what a later release may add: bytes after the known fields, and a whole frame with an
    /// unknown index, for which it returns `None`.
    pub fn decode(bytes: &bytes::Bytes) -> Result<Option<Self>, codec::DecodeError> {
        if postcard::take_from_bytes::<u32>(bytes)?.0 as usize >= VARIANT_COUNT {
            return Ok(None);
        }
        let decode = |bytes: &bytes::Bytes| match bytes.len() {
            ..MIN_SHARED_FRAME_BYTES => codec::decode(bytes),
            _ => codec::decode_shared(bytes),
        };
        match decode(bytes) {
            Err(codec::DecodeError::TrailingBytes { byte_count }) => {
                decode(&bytes.slice(..bytes.len() - byte_count)).map(Some)
            }
            result => result.map(Some),
        }
    }

    /// Returns the sender's capabilities, if this is the frame with which a hub or node opens a link.
    pub fn get_announced_capabilities(&self) -> Option<Capabilities> {
        match self {
            Self::Hello(Hello { capabilities, .. })
            | Self::Session(
                SessionFrame::Join { capabilities, .. }
                | SessionFrame::JoinWithTicket { capabilities, .. },
            ) => Some(*capabilities),
            _ => None,
        }
    }

    /// A batch ends after a large envelope, so that envelope is not copied.
    pub fn encode_split(&self) -> codec::SplitEncoding {
        if let Self::Relay(RelayFrame::BackgroundTransfer(transfers)) = self
            && let Some(last) = transfers.last()
        {
            return codec::SplitEncoding::new(self, &last.envelope.sealed);
        }
        codec::encode(self).into()
    }

    pub fn lane(&self) -> Lane {
        match self {
            Self::Relay(RelayFrame::Transfer(_) | RelayFrame::Probe(_)) | Self::Directory(_) => {
                Lane::Bulk
            }
            Self::Replica(ReplicaFrame::RecordPart(_)) => Lane::Bulk,
            // The hub refuses the transfers that it overtakes.
            Self::Session(SessionFrame::Leave) => Lane::Bulk,
            Self::Relay(RelayFrame::BackgroundTransfer(_)) => Lane::Background,
            Self::Group(frame) if frame.is_background() => Lane::Background,
            _ => Lane::Control,
        }
    }

    /// Whether the link must notice the frame's loss within a second. Nothing waits for the other frames,
    /// and their acknowledgements would wake both ends again.
    pub fn needs_link_ack(&self) -> bool {
        !matches!(
            self,
            Self::Session(SessionFrame::Counters(_))
                | Self::Broadcast(BroadcastFrame::Watch { tag: None, .. })
        )
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// Differs from the last one seen if the sender has restarted, and so may have been restored.
    pub process_id: ProcessId,
    pub federation_version: u32,
    /// The sender's wall clock, for diagnosing clock skew.
    pub sent_at: Timestamp,
    pub capabilities: Capabilities,
}

/// From a cosigner to a hub: `other_process` runs with the receiver's key at the same time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DuplicateHub {
    pub other_process: ProcessId,
}

/// Whether a peer's `entry` fits in a frame after any batch. Passing on a larger one could exceed the
/// frame size limit, and so close the link to an honest receiver.
pub fn is_relayable(entry: &impl Serialize) -> bool {
    codec::compute_encoded_size(entry) <= MAX_ENVELOPE_BYTES
}

/// Splits `entries` into batches that end once their encoded size reaches [`TARGET_BATCH_BYTES`].
pub fn split_into_batches<T: Serialize>(
    entries: impl IntoIterator<Item = T>,
) -> impl Iterator<Item = Vec<T>> {
    split_by_size(entries, codec::compute_encoded_size)
}

fn split_by_size<T>(
    entries: impl IntoIterator<Item = T>,
    measure_entry: impl Fn(&T) -> usize,
) -> impl Iterator<Item = Vec<T>> {
    let mut entries = entries.into_iter();
    std::iter::from_fn(move || {
        let (mut batch, mut byte_count) = (Vec::new(), 0);
        while byte_count < TARGET_BATCH_BYTES
            && let Some(entry) = entries.next()
        {
            byte_count += measure_entry(&entry);
            batch.push(entry);
        }
        (!batch.is_empty()).then_some(batch)
    })
}
