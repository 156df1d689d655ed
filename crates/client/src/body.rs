//! Reads HTTP bodies, for the client and for the node.

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body;

use crate::types::limits::MAX_BODY_BYTES;

/// Copies each chunk as it arrives, so that the connection reuses its buffer. `BodyExt::collect`
/// would hold a large body in memory twice.
pub async fn collect_body<B: Body<Data = Bytes> + Unpin>(mut body: B) -> Result<Bytes, B::Error> {
    let mut buffer = Vec::with_capacity(MAX_BODY_BYTES.min(body.size_hint().lower() as usize));
    while let Some(frame) = body.frame().await {
        buffer.extend_from_slice(&frame?.into_data().unwrap_or_default());
    }
    Ok(buffer.into())
}
