//! Uploading and downloading files. Bodies are streamed in parts, so a file's size costs no memory.

use axum::body::Body;
use axum::http::header::{
    ACCEPT_RANGES, CONTENT_LENGTH, CONTENT_RANGE, CONTENT_TYPE, RANGE, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderMap, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;
use zoweave_client::types::*;
use zoweave_protocol::file::{FILE_PART_BYTES, MAX_FILE_BYTES, compute_part_offset};

use super::Routes;
use crate::api::caller::Caller;
use crate::api::extract::{Path, Query, check_range};
use crate::api::file_bodies::{PartReader, parse_range};
use crate::api::response::{HttpError, Json, JsonResult};
use crate::command::{FileAddress, FilesCommand};

/// Enough to overlap the reading, the hashing and the sync of an upload.
const MAX_UNSTORED_PARTS: usize = 24;
const READ_AHEAD_PARTS: usize = 8;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct UploadQuery {
    /// Where the body starts in the file. It must not exceed `stored_bytes`.
    #[serde(default)]
    offset: u64,
    /// The whole file's size. By default, the body ends the file.
    size_bytes: Option<u64>,
}

/// An alternative to the header `Range`.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct DownloadQuery {
    #[serde(default)]
    offset: u64,
    /// By default, the response ends with the file.
    max_bytes: Option<u64>,
}

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(upload_file, download_file))
        .routes(routes!(get_file, delete_file))
        .routes(routes!(list_files))
}

/// Stores a file or a part of it, so that the agent can send it. Bytes that the node has are skipped.
#[utoipa::path(put, path = "/v1/agents/{name}/files/{sha256}/content",
    params(("name" = Name, Path), ("sha256" = FileDigest, Path), UploadQuery),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, body = FileStatus)))]
async fn upload_file(
    caller: Caller,
    Path((agent, sha256)): Path<(Name, FileDigest)>,
    Query(query): Query<UploadQuery>,
    body: Body,
) -> JsonResult<FileStatus> {
    let mut reader = PartReader::new(body, query.offset);
    let result = store_body(&caller, FileAddress { agent, sha256 }, query, &mut reader).await;
    reader.discard_remainder().await;
    Ok(Json(result?))
}

async fn store_body(
    caller: &Caller,
    file: FileAddress,
    UploadQuery { offset, size_bytes }: UploadQuery,
    reader: &mut PartReader,
) -> Result<FileStatus, ApiError> {
    caller.require_agent(&file.agent)?;
    let Some(size_bytes) = size_bytes.or(reader.end_offset()) else {
        let message = "a body without Content-Length needs the parameter size_bytes";
        return Err(ApiError::new(ErrorCode::InvalidRequest, message));
    };
    check_range("size_bytes", size_bytes, 0, MAX_FILE_BYTES)?;
    check_range("offset", offset, 0, size_bytes)?;
    let command = FilesCommand::StartUpload { file: file.clone(), size_bytes };
    let mut status: FileStatus = caller.run_command(command).await?;
    if status.is_complete {
        return Ok(status);
    }
    if offset > status.stored_bytes {
        let message = format!("offset = {offset} exceeds stored_bytes = {}", status.stored_bytes);
        return Err(ApiError::new(ErrorCode::InvalidState, message));
    }
    let first_index = status.stored_bytes / FILE_PART_BYTES as u64;
    let writes = stream::try_unfold((reader, first_index), |(reader, index)| {
        let file = file.clone();
        async move {
            let Some(bytes) = reader.read_part(size_bytes, index).await? else { return Ok(None) };
            let reservation = caller.reserve_upload_part().await;
            let command = FilesCommand::WritePart { file, size_bytes, index, bytes };
            let write = async move {
                let _reservation = reservation;
                caller.run_command::<FileStatus>(command).await
            };
            Ok(Some((write.boxed(), (reader, index + 1))))
        }
    });
    let mut statuses = writes.try_buffered(MAX_UNSTORED_PARTS).boxed();
    while let Some(later_status) = statuses.try_next().await? {
        status = later_status;
    }
    Ok(status)
}

/// Returns the content of a complete file that the agent has received or uploaded.
#[utoipa::path(get, path = "/v1/agents/{name}/files/{sha256}/content",
    params(("name" = Name, Path), ("sha256" = FileDigest, Path), DownloadQuery,
        ("Range" = Option<String>, Header, description = "One range of bytes")),
    responses((status = OK, content_type = "application/octet-stream"),
        (status = PARTIAL_CONTENT, content_type = "application/octet-stream")))]
async fn download_file(
    caller: Caller,
    Path((agent, sha256)): Path<(Name, FileDigest)>,
    Query(DownloadQuery { offset, max_bytes }): Query<DownloadQuery>,
    method: Method,
    headers: HeaderMap,
) -> Result<Response, HttpError> {
    caller.require_agent(&agent)?;
    let file = FileAddress { agent, sha256 };
    let command = FilesCommand::StartDownload(file.clone());
    let FileStatus { size_bytes, .. } = caller.run_command(command).await?;
    let requested_range = headers.get(RANGE).and_then(|value| parse_range(value, size_bytes));
    check_range("offset", offset, 0, size_bytes)?;
    let end_offset = size_bytes.min(offset.saturating_add(max_bytes.unwrap_or(size_bytes)));
    let range = requested_range.clone().unwrap_or(offset..end_offset);
    if range.is_empty() && requested_range.is_some() {
        let headers = [(CONTENT_RANGE, format!("bytes */{size_bytes}"))];
        let message = format!("Range starts beyond the file's {size_bytes} bytes");
        let error = HttpError(ApiError::new(ErrorCode::InvalidRequest, message));
        return Ok((StatusCode::RANGE_NOT_SATISFIABLE, headers, error).into_response());
    }

    let (start, end, part_bytes) = (range.start, range.end, FILE_PART_BYTES as u64);
    let caller = std::sync::Arc::new(caller);
    let parts = stream::iter(start / part_bytes..end.div_ceil(part_bytes)).map(move |index| {
        let [offset, next_offset] =
            [index, index + 1].map(|index| compute_part_offset(size_bytes, index));
        let is_whole = method == Method::GET && start <= offset && next_offset <= end;
        let (caller, command) =
            (caller.clone(), FilesCommand::ReadPart { file: file.clone(), index, is_whole });
        async move {
            let bytes: Bytes = caller.run_command(command).await?;
            let length = bytes.len().min((end - offset) as usize);
            Ok::<_, ApiError>(bytes.slice(start.saturating_sub(offset) as usize..length))
        }
    });
    // The first read's error can still be a response. A later one closes the connection.
    let mut parts = Box::pin(parts.buffered(READ_AHEAD_PARTS));
    let first_part = parts.try_next().await?;
    let body = Body::from_stream(stream::iter(first_part.map(Ok)).chain(parts));
    let headers = [
        (CONTENT_TYPE, "application/octet-stream".into()),
        (X_CONTENT_TYPE_OPTIONS, "nosniff".into()),
        (ACCEPT_RANGES, "bytes".into()),
        (CONTENT_LENGTH, (end - start).to_string()),
    ];
    Ok(match requested_range {
        None => (headers, body).into_response(),
        Some(_) => {
            let content_range =
                [(CONTENT_RANGE, format!("bytes {start}-{}/{size_bytes}", end - 1))];
            (StatusCode::PARTIAL_CONTENT, headers, content_range, body).into_response()
        }
    })
}

/// Says how far a file's upload or transfer has come.
#[utoipa::path(get, path = "/v1/agents/{name}/files/{sha256}",
    params(("name" = Name, Path), ("sha256" = FileDigest, Path)),
    responses((status = OK, body = FileStatus)))]
async fn get_file(
    caller: Caller,
    Path((agent, sha256)): Path<(Name, FileDigest)>,
) -> JsonResult<FileStatus> {
    caller.require_agent(&agent)?;
    caller.forward_command(FilesCommand::Get(FileAddress { agent, sha256 })).await
}

/// Deletes a file that no message has, which the node would otherwise do later.
#[utoipa::path(delete, path = "/v1/agents/{name}/files/{sha256}",
    params(("name" = Name, Path), ("sha256" = FileDigest, Path)),
    responses((status = OK, body = FileStatus)))]
async fn delete_file(
    caller: Caller,
    Path((agent, sha256)): Path<(Name, FileDigest)>,
) -> JsonResult<FileStatus> {
    caller.require_agent(&agent)?;
    caller.forward_command(FilesCommand::Delete(FileAddress { agent, sha256 })).await
}

/// Lists the stored files, complete or not.
#[utoipa::path(get, path = "/v1/files", params(ListQuery),
    responses((status = OK, body = Page<FileStatus>)))]
async fn list_files(
    caller: Caller,
    Query(query): Query<ListQuery>,
) -> JsonResult<Page<FileStatus>> {
    caller.forward_command(FilesCommand::List(caller.restrict_query(query)?)).await
}
