//! The arguments, results and errors that all tools share.

use std::fmt::Display;
use std::str::FromStr;
use std::time::Duration;

use rmcp::handler::server::tool::IntoCallToolResult;
use rmcp::model::{CallToolResponse, CallToolResult};
use rmcp::service::RequestContext;
use rmcp::{ErrorData, RoleServer};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use zoweave_client::Error;
use zoweave_client::types::{ApiError, Headers, Payload};

/// Below the 60 seconds after which common MCP clients give up on a call.
pub(super) const MAX_WAIT_SECONDS: u32 = 50;
pub(super) const MAX_CALL_DURATION: Duration = Duration::from_secs(MAX_WAIT_SECONDS as u64);
/// How long a running node may take to answer a query.
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) type CallContext = RequestContext<RoleServer>;
pub(super) type ToolResult<T = CallToolResult> = Result<T, ToolError>;

/// An error that the model can read and act on, unlike a JSON-RPC error.
pub(super) struct ToolError(Error);

impl<E: Into<Error>> From<E> for ToolError {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoCallToolResult for ToolError {
    fn into_call_tool_result(self) -> Result<CallToolResponse, ErrorData> {
        let error = json!({
            "error": self.0.to_string(),
            "may_have_been_applied": self.0.may_have_been_applied(),
        });
        Ok(CallToolResult::structured_error(error).into())
    }
}

/// Fails after `timeout`. The library would wait longer than common MCP clients do.
pub(super) async fn limit_query<T>(
    timeout: Duration,
    query: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    tokio::time::timeout(timeout, query).await.unwrap_or(Err(Error::Timeout { timeout }))
}

pub(super) fn build_result(mut value: Value) -> ToolResult {
    escape_tag_characters(&mut value);
    Ok(CallToolResult::structured(value))
}

/// Unicode's tag characters mirror ASCII. A model reads them, but its user's screen shows nothing.
fn escape_tag_characters(value: &mut Value) {
    let is_tag = |character| matches!(character, '\u{e0000}'..='\u{e007f}');
    match value {
        Value::String(text) if text.contains(is_tag) => {
            for character in std::mem::take(text).chars() {
                if is_tag(character) {
                    text.extend(character.escape_unicode());
                } else {
                    text.push(character);
                }
            }
        }
        Value::Array(items) => items.iter_mut().for_each(escape_tag_characters),
        Value::Object(fields) => fields.values_mut().for_each(escape_tag_characters),
        _ => {}
    }
}

pub(super) fn parse_argument<T: FromStr<Err: Display>>(name: &str, text: &str) -> ToolResult<T> {
    text.parse().map_err(|error| ApiError::invalid_request(format!("{name}: {error}")).into())
}

pub(super) fn parse_wait(wait_seconds: Option<u32>, default_seconds: u32) -> ToolResult<Duration> {
    let seconds = wait_seconds.unwrap_or(default_seconds);
    if seconds > MAX_WAIT_SECONDS {
        let message = format!("wait_seconds is {seconds}, and the limit is {MAX_WAIT_SECONDS}");
        return Err(ApiError::invalid_request(message).into());
    }
    Ok(Duration::from_secs(seconds.into()))
}

/// Returns the W3C trace context in the call's `_meta`, or no headers if it is invalid.
pub(super) fn extract_trace_context(context: &CallContext) -> Headers {
    let get_field =
        |name: &str| Some((name.to_owned(), context.meta.get(name)?.as_str()?.to_owned()));
    Headers::new(["traceparent", "tracestate", "baggage"].into_iter().filter_map(get_field))
        .unwrap_or_default()
}

pub(super) fn parse_payload(text: String, is_json: bool) -> ToolResult<Payload> {
    if !is_json {
        return Ok(text.into());
    }
    (serde_json::from_str::<&RawValue>(&text).and_then(Payload::from_json))
        .map_err(|error| ApiError::invalid_request(format!("text is not JSON: {error}")).into())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn result_contains_no_tag_character() {
        let result = build_result(json!({ "messages": ["é\u{e0041}"] })).ok().unwrap();
        assert_eq!(result.structured_content, Some(json!({ "messages": [r"é\u{e0041}"] })));
    }
}
