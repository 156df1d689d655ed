//! Payloads on the command line, and received messages on the terminal.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::value::RawValue;
use zoweave_client::types::{Payload, PayloadFormat, ReceivedMessage};
use zoweave_protocol::limits::MAX_PAYLOAD_BYTES;

use crate::input::{InputPath, read_input};
use crate::output::{Output, escape_text};

#[derive(Debug, clap::Args)]
pub struct PayloadArguments {
    /// The payload
    text: Option<String>,
    /// Read the payload from a file, or from stdin if it is -
    #[arg(long, conflicts_with = "text")]
    file: Option<InputPath>,
    /// Send the payload as a JSON value. By default TEXT is sent as text, and a file as binary data
    #[arg(long)]
    as_json: bool,
    /// A media type for the recipient
    #[arg(long, value_name = "TYPE")]
    content_type: Option<String>,
}

impl PayloadArguments {
    pub fn read_required_payload(self) -> Result<Payload> {
        ensure!(
            self.text.is_some() || self.file.is_some(),
            "pass the payload as TEXT or with --file"
        );
        self.read_payload()
    }

    /// Returns empty text if the command has no payload.
    pub fn read_payload(self) -> Result<Payload> {
        let mut payload = match &self.file {
            Some(InputPath(path)) => read_file(path)?,
            None => Payload::from_text(self.text.unwrap_or_default()),
        };
        if self.as_json {
            let text = payload.as_text().context("the payload is not UTF-8")?;
            payload = serde_json::from_str::<&RawValue>(text.trim_start_matches('\u{feff}'))
                .and_then(Payload::from_json)
                .context("the payload is not valid JSON")?;
        }
        Ok(Payload { content_type: self.content_type, ..payload })
    }
}

fn read_file(path: &Path) -> Result<Payload> {
    let bytes = read_input(path, MAX_PAYLOAD_BYTES as u64 + 1)?;
    ensure!(
        bytes.len() <= MAX_PAYLOAD_BYTES,
        "cannot read {}: a payload has at most {MAX_PAYLOAD_BYTES} bytes",
        path.display()
    );
    Ok(Payload::from_bytes(bytes))
}

/// Prints one line, so that a payload cannot imitate another sender's message.
pub fn print_message(output: Output, message: &ReceivedMessage) -> Result<()> {
    print_message_line(output, message, false)
}

/// As [`print_message`], but prints only the size of a binary payload if `is_payload_saved`.
pub fn print_message_line(
    output: Output,
    message: &ReceivedMessage,
    is_payload_saved: bool,
) -> Result<()> {
    let task = message.task.map(|task| format!(" task {}", task.id)).unwrap_or_default();
    let state = message.task_state().map(|state| format!(" {state}")).unwrap_or_default();
    let payload = &message.payload;
    let text = match payload.as_text() {
        Some(text) if payload.format != PayloadFormat::Binary => escape_text(text),
        _ if is_payload_saved || payload.bytes.is_empty() => {
            format!("({} bytes of binary data)", payload.bytes.len())
        }
        _ => {
            let encoded = BASE64_STANDARD.encode(&payload.bytes);
            format!("({} bytes of binary data) base64:{encoded}", payload.bytes.len())
        }
    };
    output.print(message, format_args!("{}{task}{state}: {text}", message.sender_address()))
}
