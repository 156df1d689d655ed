//! Request parsing and limits, with errors that name the rejected parameter.

use std::time::Duration;

use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use utoipa::IntoParams;
use zoweave_client::types::limits::{MAX_BATCH_ITEMS, MAX_IDEMPOTENCY_KEY_BYTES, MAX_WAIT_MS};
use zoweave_client::types::{
    ApiError, Batch, BatchResults, ErrorCode, Payload, Submission, SubmissionBatch,
};
use zoweave_protocol::limits::MAX_PAYLOAD_BYTES;
use zoweave_protocol::settings::MAX_MESSAGE_TTL;

use super::large_bodies::{convert_body, read_body};
use super::response::{HttpError, Json};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub(super) struct Path<T>(pub T);

pub(super) struct Query<T>(pub T);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Wait {
    /// How long to wait for the final state. The response has the state at that time.
    pub wait_ms: Option<u64>,
}

impl From<&Self> for Wait {
    fn from(wait: &Self) -> Self {
        Self { wait_ms: wait.wait_ms }
    }
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header, names("Idempotency-Key"))]
pub(super) struct IdempotencyHeader(
    /// An alternative to `idempotency_key` in the body.
    Option<String>,
);

/// The items of a [`Batch`], so that one malformed item fails alone.
pub(super) struct BatchItems<T>(pub BatchResults<T>);

/// As [`BatchItems`], for a [`SubmissionBatch`].
pub(super) struct SubmissionItems(pub SubmissionBatch<Result<Submission, ApiError>>);

/// Ignores `Content-Type`, so that `curl -d` needs no header.
impl<S: Send + Sync, T: DeserializeOwned + Send + 'static> FromRequest<S> for Json<T> {
    type Rejection = HttpError;

    async fn from_request(request: Request, _: &S) -> Result<Self, HttpError> {
        let body = read_body(request).await?;
        Ok(Self(convert_body(body.len(), move || parse_json(&body)).await?))
    }
}

impl<S: Send + Sync, T: DeserializeOwned + Send + 'static> FromRequest<S> for BatchItems<T> {
    type Rejection = HttpError;

    async fn from_request(request: Request, _: &S) -> Result<Self, HttpError> {
        let body = read_body(request).await?;
        Ok(convert_body(body.len(), move || Self::parse(&body)).await?)
    }
}

impl<S: Send + Sync> FromRequest<S> for SubmissionItems {
    type Rejection = HttpError;

    async fn from_request(request: Request, _: &S) -> Result<Self, HttpError> {
        let body = read_body(request).await?;
        Ok(convert_body(body.len(), move || Self::parse(&body)).await?)
    }
}

impl<T: DeserializeOwned> BatchItems<T> {
    pub(super) fn parse(body: &[u8]) -> Result<Self, ApiError> {
        let items = match serde_json::from_slice(body) {
            Ok(Batch::<T> { items }) => items.into_iter().map(Ok).collect(),
            Err(_) => parse_items(&parse_json::<Batch<_>>(body)?.items)?,
        };
        check_item_count("items", &items)?;
        Ok(Self(items))
    }
}

impl SubmissionItems {
    pub(super) fn parse(body: &[u8]) -> Result<Self, ApiError> {
        let batch = if let Ok(SubmissionBatch { agent, blocked_streams, items }) =
            serde_json::from_slice(body)
        {
            SubmissionBatch { agent, blocked_streams, items: items.into_iter().map(Ok).collect() }
        } else {
            let SubmissionBatch { agent, blocked_streams, items } = parse_json(body)?;
            SubmissionBatch { agent, blocked_streams, items: parse_items(&items)? }
        };
        check_item_count("items", &batch.items)?;
        Ok(Self(batch))
    }
}

/// The slow path of a batch, which a malformed item selects.
fn parse_items<T: DeserializeOwned>(items: &[&RawValue]) -> Result<BatchResults<T>, ApiError> {
    check_item_count("items", items)?;
    Ok(items.iter().map(|item| parse_json(item.get().as_bytes())).collect())
}

/// An empty body is an empty object.
pub(super) fn parse_json<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, ApiError> {
    let text = match body.strip_prefix(BYTE_ORDER_MARK).unwrap_or(body) {
        [] => b"{}",
        text => text,
    };
    serde_json::from_slice(text).map_err(|error| {
        // Tracking the path allocates for every key, so only a rejected body pays for it.
        let deserializer = &mut serde_json::Deserializer::from_slice(text);
        let cause = match serde_path_to_error::deserialize::<_, T>(deserializer) {
            Err(error_with_path) => error_with_path.to_string(),
            Ok(_) => error.to_string(),
        };
        ApiError::invalid_request(format!("invalid request: {cause}"))
    })
}

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Path<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, HttpError> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        Ok(Self(path.map_err(|rejection| ApiError::invalid_request(rejection.body_text()))?.0))
    }
}

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, HttpError> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        Ok(Self(query.map_err(|rejection| ApiError::invalid_request(rejection.body_text()))?.0))
    }
}

impl Wait {
    pub(super) fn new(wait_ms: Option<u64>) -> Self {
        Self { wait_ms }
    }

    pub(super) fn get_duration(&self, default: Duration) -> Result<Duration, ApiError> {
        self.wait_ms.map(check_wait).transpose()?;
        Ok(self.wait_ms.map_or(default, Duration::from_millis))
    }
}

impl<S: Send + Sync> FromRequestParts<S> for IdempotencyHeader {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, HttpError> {
        let header = parts.headers.get("idempotency-key");
        let key = header.map(|value| String::from_utf8(value.as_bytes().to_vec())).transpose();
        let key = key.map_err(|_| ApiError::invalid_request("Idempotency-Key is not UTF-8"))?;
        Ok(Self(key.map(unquote_key).transpose()?))
    }
}

/// The header's standard form is a string of RFC 8941, whose syntax is a subset of JSON's.
fn unquote_key(header: String) -> Result<String, ApiError> {
    if !header.starts_with('"') {
        return Ok(header);
    }
    serde_json::from_str(&header).map_err(|error| {
        ApiError::invalid_request(format!("Idempotency-Key is not a valid quoted string: {error}"))
    })
}

impl IdempotencyHeader {
    pub(super) fn merge_into(self, body_key: &mut Option<String>) -> Result<(), ApiError> {
        match self.0 {
            Some(key) if *body_key.get_or_insert_with(|| key.clone()) != key => {
                Err(ApiError::invalid_request(
                    "Idempotency-Key differs from idempotency_key in the body",
                ))
            }
            _ => Ok(()),
        }
    }
}

pub(super) fn check_range(
    name: &str,
    value: u64,
    minimum: u64,
    maximum: u64,
) -> Result<(), ApiError> {
    if (minimum..=maximum).contains(&value) {
        return Ok(());
    }
    Err(ApiError::invalid_request(format!("{name} = {value} must be from {minimum} to {maximum}")))
}

pub(super) fn check_wait(wait_ms: u64) -> Result<(), ApiError> {
    check_range("wait_ms", wait_ms, 0, MAX_WAIT_MS)
}

pub(super) fn check_lifetime(name: &str, milliseconds: Option<u64>) -> Result<(), ApiError> {
    milliseconds
        .map_or(Ok(()), |value| check_range(name, value, 1, MAX_MESSAGE_TTL.as_millis() as u64))
}

pub(super) fn check_item_count<T>(name: &str, items: &[T]) -> Result<(), ApiError> {
    if items.len() > MAX_BATCH_ITEMS {
        let message =
            format!("{name} has {} items, and the limit is {MAX_BATCH_ITEMS}", items.len());
        return Err(ApiError::new(ErrorCode::TooLarge, message));
    }
    Ok(())
}

/// Checks the fields that sends and task changes share.
pub(super) fn check_message(
    payload: &Payload,
    idempotency_key: Option<&str>,
    retry: bool,
) -> Result<(), ApiError> {
    if payload.bytes.len() > MAX_PAYLOAD_BYTES {
        return Err(ApiError::payload_too_large(payload));
    }
    match idempotency_key {
        Some(key) => check_range(
            "length of idempotency_key",
            key.len() as u64,
            1,
            MAX_IDEMPOTENCY_KEY_BYTES as u64,
        ),
        None if retry => Err(ApiError::invalid_request("retry needs an idempotency_key")),
        None => Ok(()),
    }
}
