//! Carries a request, a response or an event that exceeds a payload as a file. Large file parts,
//! whose bytes A2A puts into the JSON, cause those.

use bytes::Bytes;
use zoweave_client::types::{ApiError, ErrorCode, Payload, ReceivedMessage};
use zoweave_client::{Agent, Result};
use zoweave_types::limits::MAX_PAYLOAD_BYTES;

/// A gateway holds a few copies of each body in memory, as A2A's clients and agents do.
pub const DEFAULT_MAX_BODY_BYTES: usize = 256 << 20;

/// Returns `payload`, or the file that replaces it.
pub(super) async fn store_payload(agent: &Agent, payload: Payload) -> Result<Payload> {
    match payload.bytes.len() {
        ..=MAX_PAYLOAD_BYTES => Ok(payload),
        _ => agent.upload_bytes("a2a.json", payload.bytes).await,
    }
}

/// Reverses [`store_payload`]. It fails with `too_large` beyond `max_bytes`.
pub(super) async fn load_payload(
    agent: &Agent,
    message: &ReceivedMessage,
    max_bytes: usize,
) -> Result<Bytes> {
    let Some(file) = message.payload.to_file() else { return Ok(message.payload.bytes.clone()) };
    check_size(file.size_bytes, max_bytes)?;
    let buffer = Vec::with_capacity(file.size_bytes as usize);
    Ok(message.write_to(agent.client(), buffer).await?.into())
}

pub(super) fn check_size(size_bytes: u64, max_bytes: usize) -> Result<(), ApiError> {
    if size_bytes <= max_bytes as u64 {
        return Ok(());
    }
    let text = format!("a body of {size_bytes} bytes exceeds --max-body-size of {max_bytes} bytes");
    Err(ApiError::new(ErrorCode::TooLarge, text))
}
