//! Payloads on the command line, and received messages on the terminal.

use std::ffi::OsStr;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::value::RawValue;
use zoweave_client::types::{FileInfo, Name, Payload, PayloadFormat, ReceivedMessage};
use zoweave_client::{Agent, Client, LocalFile};
use zoweave_protocol::limits::MAX_PAYLOAD_BYTES;

use super::file_progress::{get_sending_progress, show_progress};
use crate::input::{InputPath, open_input};
use crate::output::{Output, escape_text};

#[derive(Debug, clap::Args)]
pub struct PayloadArguments {
    /// The payload
    text: Option<String>,
    /// Read the payload from a file, or from stdin if it is -. Over 16 MiB, it implies --as-file
    #[arg(long, conflicts_with = "text")]
    file: Option<InputPath>,
    /// Send the payload as a JSON value. By default TEXT is sent as text, and a file as binary data
    #[arg(long)]
    as_json: bool,
    /// Send a file with its name and digest, which the recipient saves, instead of binary data
    #[arg(long, requires = "file", conflicts_with = "as_json")]
    as_file: bool,
    /// A media type for the recipient
    #[arg(long, value_name = "TYPE")]
    content_type: Option<String>,
}

impl PayloadArguments {
    /// Also returns the file that the payload stands for, which the node must have before a send.
    pub async fn read_required_payload(self) -> Result<(Payload, Option<LocalFile>)> {
        ensure!(
            self.text.is_some() || self.file.is_some(),
            "pass the payload as TEXT or with --file"
        );
        self.read_payload().await
    }

    /// As [`Self::read_required_payload`], with empty text if the command has no payload.
    pub async fn read_payload(self) -> Result<(Payload, Option<LocalFile>)> {
        let (mut payload, file) = match &self.file {
            Some(InputPath(path)) => read_file(path, self.as_file).await?,
            None => (Payload::from_text(self.text.unwrap_or_default()), None),
        };
        if self.as_json {
            ensure!(file.is_none(), "a JSON payload has at most {MAX_PAYLOAD_BYTES} bytes");
            let text = payload.as_text().context("the payload is not UTF-8")?;
            payload = serde_json::from_str::<&RawValue>(text.trim_start_matches('\u{feff}'))
                .and_then(Payload::from_json)
                .context("the payload is not valid JSON")?;
        }
        Ok((Payload { content_type: self.content_type, ..payload }, file))
    }
}

pub async fn upload_file(client: &Client, agent: &Name, file: &LocalFile) -> Result<()> {
    let sender = Agent::new(client.clone(), client.get_agent(agent).await?);
    let get_progress = async || get_sending_progress(client, agent, file.info()).await;
    Ok(show_progress(sender.upload_file(file), get_progress).await.map(drop)?)
}

/// What fits in a payload is binary data, unless `is_file`.
async fn read_file(path: &Path, is_file: bool) -> Result<(Payload, Option<LocalFile>)> {
    let read_error = || format!("cannot read {}", path.display());
    let regular_size = (path.metadata().ok())
        .filter(|metadata| metadata.is_file() && path != "-")
        .map(|metadata| metadata.len());
    if regular_size.is_some_and(|size| is_file || size > MAX_PAYLOAD_BYTES as u64) {
        let file = LocalFile::open(path).await?;
        return Ok((Payload::from(&file), Some(file)));
    }
    let (mut input, mut bytes) = (open_input(path).with_context(read_error)?, Vec::new());
    (&mut input)
        .take(MAX_PAYLOAD_BYTES as u64 + 1)
        .read_to_end(&mut bytes)
        .with_context(read_error)?;
    if !is_file && bytes.len() <= MAX_PAYLOAD_BYTES {
        return Ok((Payload::from_bytes(bytes), None));
    }
    // A file is read twice, which a pipe cannot be.
    let mut copy = tempfile::tempfile().context("cannot create a temporary file")?;
    std::io::copy(&mut bytes.as_slice().chain(input), &mut copy)
        .with_context(|| format!("cannot copy {} to a temporary file", path.display()))?;
    let name =
        path.file_name().filter(|name| *name != "-").map_or("stdin".into(), OsStr::to_string_lossy);
    let file = LocalFile::from_file(copy, name.into()).await?;
    Ok((Payload::from(&file), Some(file)))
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
    let text = format_payload(&message.payload, is_payload_saved);
    let delegators = super::delegation::format_delegators(&message.delegators);
    let delegators = delegators.map(|list| format!(" for {list}")).unwrap_or_default();
    output.print(
        message,
        format_args!("{}{delegators}{task}{state}: {text}", message.sender_address()),
    )
}

/// Returns one line.
pub fn format_payload(payload: &Payload, is_payload_saved: bool) -> String {
    match payload.as_text() {
        Some(text) if payload.format != PayloadFormat::Binary => escape_text(text),
        _ if let Some(FileInfo { name, size_bytes, sha256 }) = payload.to_file() => {
            format!("(a file of {size_bytes} bytes with sha256 {sha256}) {}", escape_text(&name))
        }
        _ if is_payload_saved || payload.bytes.is_empty() => {
            format!("({} bytes of binary data)", payload.bytes.len())
        }
        _ => {
            let encoded = BASE64_STANDARD.encode(&payload.bytes);
            format!("({} bytes of binary data) base64:{encoded}", payload.bytes.len())
        }
    }
}
