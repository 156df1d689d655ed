//! The wrappers that batch and list calls share.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{ApiError, Name};

/// The body of a batch request or response. A response has one item per request item, in order.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Batch<T> {
    pub items: Vec<T>,
}

/// A batch item: the agent that the single call has in its path, and the single call's body.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ForAgent<T> {
    pub agent: Name,
    pub request: T,
}

/// The result of one item of a batch: `{"ok": …}` or `{"error": …}`. Items fail independently.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ItemResult<T> {
    Ok(T),
    Error(ApiError),
}

/// The results of a batch, in the order of its items.
pub type BatchResults<T> = Vec<Result<T, ApiError>>;

impl<T> From<Result<T, ApiError>> for ItemResult<T> {
    fn from(result: Result<T, ApiError>) -> Self {
        result.map_or_else(Self::Error, Self::Ok)
    }
}

impl<T> From<ItemResult<T>> for Result<T, ApiError> {
    fn from(item: ItemResult<T>) -> Self {
        match item {
            ItemResult::Ok(value) => Ok(value),
            ItemResult::Error(error) => Err(error),
        }
    }
}

/// Selects one page of a list.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, utoipa::IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListQuery {
    /// Only the items of this agent. By default, those of every agent that the token covers.
    pub agent: Option<Name>,
    /// The `next` value of the previous page.
    pub after: Option<String>,
    pub limit: usize,
    /// Returns each dead letter with an empty payload and `notice.encoded`, and no reply fields.
    pub omit_payloads: bool,
    /// Whether the caller can decode a file. If not, a dead letter that is one has an empty payload and
    /// `payload_damaged`. The libraries set it.
    #[serde(skip_serializing_if = "super::is_default")]
    pub accept_files: bool,
}

impl ListQuery {
    /// Parses `after` as the key type of the list.
    pub fn parse_after<K: std::str::FromStr>(&self) -> Result<Option<K>, ApiError> {
        self.after.as_deref().map(str::parse).transpose().map_err(|_| ApiError::invalid_after())
    }

    /// Returns the page of the first `limit` items. `format_key` gives an item's `after` value.
    pub fn collect_page<T>(
        &self,
        items: impl IntoIterator<Item = T>,
        format_key: impl FnOnce(&T) -> String,
    ) -> Page<T> {
        let items: Vec<T> = items.into_iter().take(self.limit).collect();
        let next = items.last().filter(|_| items.len() == self.limit).map(format_key);
        Page { items, next }
    }
}

impl Default for ListQuery {
    fn default() -> Self {
        Self { agent: None, after: None, limit: 1000, omit_payloads: false, accept_files: false }
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// The opaque `after` value of the next page. Null on the last page.
    pub next: Option<String>,
}
