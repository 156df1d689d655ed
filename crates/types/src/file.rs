//! The description of a file, which a message carries in place of the file's content.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::byte_array::TextFormat::Hex;
use crate::byte_array::define_byte_array;
use crate::codec;

/// The unit in which nodes store and transfer a file. The last part may be shorter.
pub const FILE_PART_BYTES: usize = 256 << 10;
/// The largest integer that every JSON parser represents exactly.
pub const MAX_FILE_BYTES: u64 = (1 << 53) - 1;
/// The limit of common file systems.
pub const MAX_FILE_NAME_BYTES: usize = 255;

define_byte_array! {
    /// The SHA-256 digest of a file, as `sha256sum` prints it.
    FileDigest, 32, Hex, "sha256"
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FileInfo {
    /// The sender's choice. It has no slash, backslash or control character, and is not `.` or `..`.
    pub name: String,
    pub size_bytes: u64,
    pub sha256: FileDigest,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FileInfoError {
    #[error("the file's name must have 1 to {MAX_FILE_NAME_BYTES} bytes, and has {0}")]
    NameLength(usize),
    #[error("the file's name {0:?} is a path, or has a control character")]
    UnsafeName(String),
    #[error("size_bytes = {0} exceeds the limit of {MAX_FILE_BYTES}")]
    TooLarge(u64),
}

impl FileInfo {
    pub fn validate(&self) -> Result<(), FileInfoError> {
        let Self { name, size_bytes, .. } = self;
        if !(1..=MAX_FILE_NAME_BYTES).contains(&name.len()) {
            Err(FileInfoError::NameLength(name.len()))
        } else if matches!(name.as_str(), "." | "..") || name.contains(is_forbidden_in_name) {
            Err(FileInfoError::UnsafeName(name.clone()))
        } else if *size_bytes > MAX_FILE_BYTES {
            Err(FileInfoError::TooLarge(*size_bytes))
        } else {
            Ok(())
        }
    }

    /// Returns a payload's bytes. Between nodes, `content` has the whole of a file with one part.
    pub fn encode_with_content(&self, content: &[u8]) -> Bytes {
        [&codec::encode(self), content].concat().into()
    }

    /// Reverses [`Self::encode_with_content`]. Returns `None` unless the description is valid.
    pub fn decode_with_content(bytes: &Bytes) -> Option<(Self, Bytes)> {
        let (file, content) = postcard::take_from_bytes::<Self>(bytes).ok()?;
        file.validate().ok()?;
        Some((file, bytes.slice_ref(content)))
    }
}

/// An empty file has one empty part.
pub fn count_file_parts(size_bytes: u64) -> u64 {
    size_bytes.div_ceil(FILE_PART_BYTES as u64).max(1)
}

/// Returns where the part `index` starts, or the file's size for an index beyond its last part.
pub fn compute_part_offset(size_bytes: u64, index: u64) -> u64 {
    index.saturating_mul(FILE_PART_BYTES as u64).min(size_bytes)
}

/// Returns `None` for an index beyond the file's last part.
pub fn compute_part_length(size_bytes: u64, index: u64) -> Option<usize> {
    let remaining_bytes = size_bytes - compute_part_offset(size_bytes, index);
    (index < count_file_parts(size_bytes))
        .then(|| remaining_bytes.min(FILE_PART_BYTES as u64) as usize)
}

/// Bidirectional overrides can make a terminal show another extension than the name has.
fn is_forbidden_in_name(character: char) -> bool {
    character.is_control()
        || matches!(character, '/' | '\\' | '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_file(name: &str) -> FileInfo {
        FileInfo { name: name.into(), size_bytes: 3, sha256: FileDigest::MAX }
    }

    #[test]
    fn encoding_is_stable() {
        let expected = format!("01610320{}62", "ff".repeat(32));
        assert_eq!(hex::encode(build_file("a").encode_with_content(b"b")), expected);
    }

    #[test]
    fn accepts_names_that_people_use() {
        for name in ["report (2).PDF", ".env", "..a", "Übersicht 報告 🎉.txt", &"a".repeat(255)]
        {
            let (file, content) = (build_file(name), Bytes::from("abc"));
            let bytes = file.encode_with_content(&content);
            assert_eq!(FileInfo::decode_with_content(&bytes), Some((file, content)));
        }
    }

    #[test]
    fn rejects_names_that_are_paths_or_control_a_terminal() {
        let long_name = "a".repeat(256);
        for name in ["", ".", "..", "../a", "/a", "a\\b", "a\n", "\x1b[2J", "a\u{202e}", &long_name]
        {
            let bytes = build_file(name).encode_with_content(&[]);
            assert_eq!(FileInfo::decode_with_content(&bytes), None, "{name:?}");
        }
    }

    #[test]
    fn parts_cover_the_file_exactly() {
        let part_bytes = FILE_PART_BYTES as u64;
        for size_bytes in [0, 1, part_bytes - 1, part_bytes, part_bytes + 1, 3 * part_bytes] {
            let lengths = (0..).map_while(|index| compute_part_length(size_bytes, index));
            assert_eq!(lengths.clone().count() as u64, count_file_parts(size_bytes));
            assert_eq!(lengths.sum::<usize>() as u64, size_bytes);
            assert_eq!(compute_part_length(size_bytes, u64::MAX), None);
        }
    }
}
