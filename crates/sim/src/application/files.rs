//! The files that applications send. A name and a size determine the content, so none is kept.

use bytes::Bytes;
use sha2::{Digest, Sha256};
use zoweave_node::command::{FileAddress, FilesCommand};
use zoweave_protocol::file::{FILE_PART_BYTES, count_file_parts};
use zoweave_protocol::{FileDigest, FileInfo, Name, Payload};

/// Returns a payload that the application uploads whenever its node lacks the file.
pub fn build_file_payload(name: &str, size_bytes: usize) -> Payload {
    let sha256 = FileDigest(Sha256::digest(generate_content(name, size_bytes)).0);
    Payload::from_file(&FileInfo { name: name.into(), size_bytes: size_bytes as u64, sha256 })
}

/// No two parts are equal.
pub(crate) fn generate_content(name: &str, size_bytes: usize) -> Bytes {
    let mut content = vec![0; size_bytes];
    for (index, part) in content.chunks_mut(FILE_PART_BYTES).enumerate() {
        part.iter_mut()
            .zip(format!("{index} {name}").bytes())
            .for_each(|(byte, value)| *byte = value);
    }
    content.into()
}

/// Returns the command that continues an upload after `stored_bytes`, or else the one that starts it.
pub(super) fn build_upload_command(
    agent: Name,
    FileInfo { name, size_bytes, sha256 }: FileInfo,
    stored_bytes: Option<u64>,
) -> FilesCommand {
    let file = FileAddress { agent, sha256 };
    let Some(offset) = stored_bytes else { return FilesCommand::StartUpload { file, size_bytes } };
    let (content, index) =
        (generate_content(&name, size_bytes as usize), offset / FILE_PART_BYTES as u64);
    let bytes =
        content.slice(offset as usize..content.len().min(offset as usize + FILE_PART_BYTES));
    FilesCommand::WritePart { file, size_bytes, index, bytes }
}

/// Returns the payload as JSON shows it, without the content of a small file.
pub(crate) fn normalize_payload(payload: &Payload) -> Payload {
    match payload.to_file() {
        Some(file) => Payload { bytes: Payload::from_file(&file).bytes, ..payload.clone() },
        None => payload.clone(),
    }
}

/// Whether the recipient's node must request the payload's content.
pub(crate) fn is_fetched(payload: &Payload) -> bool {
    payload.to_file().is_some_and(|file| count_file_parts(file.size_bytes) > 1)
}
