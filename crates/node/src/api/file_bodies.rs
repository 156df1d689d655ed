//! Maps HTTP bodies and ranges to a file's parts.

use std::ops::Range;
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::http::HeaderValue;
use bytes::{Buf, Bytes};
use futures_util::TryStreamExt;
use zoweave_client::types::limits::MAX_BODY_BYTES;
use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::file::{FILE_PART_BYTES, compute_part_length, compute_part_offset};

/// The parts of all uploads that wait for the machine or its disk: 16 MiB.
pub(super) const MAX_RESERVED_PARTS: usize = 64;
/// How long a body may make no progress.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Cuts an upload's body into parts.
pub(super) struct PartReader {
    body: BodyDataStream,
    /// Read from `body`, and not yet consumed.
    chunk: Bytes,
    /// The position of `chunk` in the file.
    offset: u64,
    end_offset: Option<u64>,
}

impl PartReader {
    /// `body` starts at `offset` in its file.
    pub fn new(body: Body, offset: u64) -> Self {
        let end_offset = body.size_hint().exact().map(|length| offset.saturating_add(length));
        Self { body: body.into_data_stream(), chunk: Bytes::new(), offset, end_offset }
    }

    /// Present if the request states the body's length.
    pub fn end_offset(&self) -> Option<u64> {
        self.end_offset
    }

    /// Skips to the part `index`, and returns it. Returns `None` if the body ends before it starts.
    pub async fn read_part(
        &mut self,
        size_bytes: u64,
        index: u64,
    ) -> Result<Option<Bytes>, ApiError> {
        let start_offset = compute_part_offset(size_bytes, index);
        while self.offset < start_offset {
            if self.read_bytes(start_offset - self.offset).await?.is_empty() {
                return Ok(None);
            }
        }
        let Some(length) = compute_part_length(size_bytes, index) else {
            return match self.read_bytes(1).await?.is_empty() {
                true => Ok(None),
                false => Err(build_error(format!("the body exceeds size_bytes = {size_bytes}"))),
            };
        };
        let mut part = Vec::with_capacity(length);
        while part.len() < length {
            let bytes = self.read_bytes((length - part.len()) as u64).await?;
            if bytes.is_empty() && part.is_empty() {
                return Ok(None);
            } else if bytes.is_empty() {
                return Err(build_error(format!(
                    "the body ends at offset {}, which is neither size_bytes = {size_bytes} nor a multiple of {FILE_PART_BYTES}",
                    self.offset
                )));
            }
            part.extend_from_slice(&bytes);
        }
        Ok(Some(part.into()))
    }

    /// A client that is still writing may not read the response. A longer body is not worth the wait.
    pub async fn discard_remainder(&mut self) {
        let Some(end_offset) = self.end_offset else { return };
        while (1..=MAX_BODY_BYTES as u64).contains(&end_offset.saturating_sub(self.offset))
            && self.read_bytes(u64::MAX).await.is_ok_and(|bytes| !bytes.is_empty())
        {}
    }

    /// Returns up to `max_length` bytes, and none only at the body's end.
    async fn read_bytes(&mut self, max_length: u64) -> Result<Bytes, ApiError> {
        while self.chunk.is_empty() {
            let result = tokio::time::timeout(IDLE_TIMEOUT, self.body.try_next()).await;
            let chunk = result
                .map_err(|_| {
                    ApiError::new(
                        ErrorCode::Timeout,
                        format!("the body was idle for {IDLE_TIMEOUT:?}"),
                    )
                })?
                .map_err(|error| build_error(format!("cannot read the body: {error}")))?;
            let Some(chunk) = chunk else { break };
            self.chunk = chunk;
        }
        let length = max_length.min(self.chunk.len() as u64);
        self.offset = self.offset.saturating_add(length);
        Ok(self.chunk.copy_to_bytes(length as usize))
    }
}

/// Returns the bytes that a `Range` header selects, which are none if it cannot be satisfied. RFC 9110
/// lets a server ignore a malformed header or several ranges.
pub(super) fn parse_range(header: &HeaderValue, size_bytes: u64) -> Option<Range<u64>> {
    let (unit, range) = header.to_str().ok()?.split_once('=')?;
    let (first, last) =
        range.trim().split_once('-').filter(|_| unit.eq_ignore_ascii_case("bytes"))?;
    Some(match (first, last) {
        ("", length) => size_bytes.saturating_sub(length.parse().ok()?)..size_bytes,
        (first, "") => first.parse().ok()?..size_bytes,
        (first, last) => {
            first.parse().ok()?..size_bytes.min(last.parse::<u64>().ok()?.saturating_add(1))
        }
    })
}

fn build_error(message: String) -> ApiError {
    ApiError::new(ErrorCode::InvalidRequest, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn range_is_limited_to_the_file() {
        let parse = |text| parse_range(&HeaderValue::from_static(text), 10);
        assert_eq!(parse("bytes=2-4"), Some(2..5));
        assert_eq!(parse("Bytes=2-18446744073709551615"), Some(2..10));
        assert_eq!(parse("bytes=2-"), Some(2..10));
        assert_eq!(parse("bytes=-3"), Some(7..10));
        assert_eq!(parse("bytes=-30"), Some(0..10));
        assert!(parse("bytes=10-").is_some_and(|range| range.is_empty()));
        for ignored in ["bytes=0-1,4-5", "lines=0-1", "bytes=a-b", "bytes"] {
            assert_eq!(parse(ignored), None, "{ignored}");
        }
    }
}
