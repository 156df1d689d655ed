//! The frames of a call stream, for the client and for the node. `docs/api.md` specifies them.

use std::io;

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt};

/// The value of the `Upgrade` header.
pub const PROTOCOL: &str = "zoweave";
/// The label with which a client abandons a call.
pub const CANCEL_LABEL: &str = "cancel";
/// The label of each part of a response but the last.
pub const PART_LABEL: &str = "part";
/// Bounds how long one call delays the others.
pub const MAX_FRAME_BODY_BYTES: usize = 64 << 10;
pub const MAX_OPEN_CALL_COUNT: usize = 1024;
/// For the id, the label and two spaces.
const MAX_HEAD_BYTES: usize = 64;

pub struct StreamFrame {
    /// Chosen by the client, and unique among its open calls.
    pub id: u64,
    /// A request's path, a response's status, [`CANCEL_LABEL`] or [`PART_LABEL`].
    pub label: String,
    pub body: Bytes,
}

impl StreamFrame {
    pub fn encode(self) -> impl Buf {
        let head = format!("{} {} ", self.id, self.label);
        let length = (head.len() + self.body.len()) as u32;
        Buf::chain(Bytes::from([&length.to_be_bytes(), head.as_bytes()].concat()), self.body)
    }

    /// Not cancel safe.
    pub async fn read_from(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let length = reader.read_u32().await? as usize;
        if length > MAX_HEAD_BYTES + MAX_FRAME_BODY_BYTES {
            return Err(io::Error::other(format!(
                "a frame of {length} bytes exceeds the limit of {MAX_FRAME_BODY_BYTES} for a body"
            )));
        }
        let mut bytes = vec![0; length];
        reader.read_exact(&mut bytes).await?;
        Self::parse(bytes.into()).ok_or_else(|| io::Error::other("a frame is not `ID LABEL BODY`"))
    }

    fn parse(bytes: Bytes) -> Option<Self> {
        let mut fields = bytes.splitn(3, |byte| *byte == b' ');
        let id = str::from_utf8(fields.next()?).ok()?.parse().ok()?;
        let label = str::from_utf8(fields.next()?).ok()?.to_owned();
        Some(Self { id, label, body: bytes.slice_ref(fields.next()?) })
    }
}
