//! JSON responses and errors.

use axum::http::header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use zoweave_client::types::{ApiError, Batch, BatchResults, ErrorCode, ErrorResponse, ItemResult};
use zoweave_protocol::json::encode_json;

/// A parser's message can quote a whole rejected value.
const MAX_ERROR_MESSAGE_BYTES: usize = 1024;

pub(super) type JsonResult<T> = Result<Json<T>, HttpError>;

/// A JSON request or response body.
pub(super) struct Json<T>(pub T);

#[derive(Debug)]
pub(super) struct HttpError(pub ApiError);

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        let mut body = encode_json(&self.0);
        body.push(b'\n');
        ([(CONTENT_TYPE, HeaderValue::from_static("application/json"))], body).into_response()
    }
}

impl From<ApiError> for HttpError {
    fn from(error: ApiError) -> Self {
        Self(error)
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let Self(mut error) = self;
        error.message.truncate(error.message.floor_char_boundary(MAX_ERROR_MESSAGE_BYTES));
        let status = StatusCode::from_u16(error.code.to_http_status())
            .expect("each code has a valid status");
        let headers = match error.code {
            ErrorCode::Unauthorized => Some([(WWW_AUTHENTICATE, "Bearer")]),
            ErrorCode::Backpressure | ErrorCode::Unavailable => Some([(RETRY_AFTER, "1")]),
            _ => None,
        };
        (status, headers, Json(ErrorResponse { error })).into_response()
    }
}

pub(super) fn build_batch_response<T>(results: BatchResults<T>) -> Json<Batch<ItemResult<T>>> {
    Json(Batch { items: results.into_iter().map(ItemResult::from).collect() })
}

/// Returns the result of a batch with one item.
pub(super) fn take_only_item<T>(mut items: Vec<T>) -> Result<T, ApiError> {
    items.pop().ok_or_else(|| {
        ApiError::new(ErrorCode::Internal, "the node returned no result for the item")
    })
}
