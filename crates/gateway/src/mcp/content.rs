//! How a peer's message is shown to the model.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::{Value, json};
use zoweave_client::types::{Payload, ReceivedMessage};

/// The payload bytes in one result, so that a peer cannot fill the model's context. It is a
/// multiple of 3, so base64 parts can be concatenated.
const PART_BYTES: usize = 6144;

pub(super) fn describe_message(handle: &str, message: &ReceivedMessage, offset: usize) -> Value {
    let (file, byte_count) = (message.payload.to_file(), message.payload.bytes.len());
    let (encoding, content, end) = match file {
        Some(_) => ("file", None, byte_count),
        None => extract_part(&message.payload, offset),
    };
    let mut description = json!({
        "handle": handle,
        "verified_sender": message.sender_address(),
        "verified_delegators": (!message.delegators.is_empty()).then_some(&message.delegators),
        "accepted_at": message.accepted_at,
        "task": message.task,
        "request_send_id": message.request_send_id,
        "index": message.index,
        "worker_attempt": message.worker_attempt,
        "reply_to": message.reply_to,
        "expects_reply": message.reply_queue.is_some() && message.task.is_none(),
        "redelivered": message.redelivered.then_some(true),
        "byte_count": file.as_ref().map_or(byte_count as u64, |file| file.size_bytes),
        "next_offset": (end < byte_count).then_some(end),
        "encoding": encoding,
        "sha256": file.as_ref().map(|file| file.sha256),
        "untrusted_file_name": file.map(|file| file.name),
        "untrusted_headers": (!message.headers.is_empty()).then(|| json!(message.headers).to_string()),
        "untrusted_content_type": message.payload.content_type,
        "untrusted_content": content,
    });
    if let Value::Object(fields) = &mut description {
        fields.retain(|_, value| !value.is_null());
    }
    description
}

pub(super) fn is_last_part(message: &ReceivedMessage, offset: usize) -> bool {
    message.payload.to_file().is_some()
        || message.payload.bytes.len().saturating_sub(offset) <= PART_BYTES
}

/// Returns the encoding, the part that starts at `offset`, and the offset of its end.
pub(super) fn extract_part(
    payload: &Payload,
    offset: usize,
) -> (&'static str, Option<String>, usize) {
    let start = offset.min(payload.bytes.len());
    let end = payload.bytes.len().min(start + PART_BYTES);
    match payload.as_text() {
        Some(text) => {
            let (start, end) = (text.floor_char_boundary(start), text.floor_char_boundary(end));
            ("text", Some(text[start..end].to_owned()), end)
        }
        None => ("base64", Some(STANDARD.encode(&payload.bytes[start..end])), end),
    }
}
