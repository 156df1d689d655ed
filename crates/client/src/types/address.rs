//! The ways to name a peer.

use serde::{Deserialize, Serialize};
use utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};
use zoweave_types::ParseError;
use zoweave_types::name::NameError;

use super::{AgentId, Name};

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Address {
    /// `IDENTIFIER@hub` or `IDENTIFIER`. The hub's name is only a routing hint.
    Identifier { id: AgentId, hub: Option<String> },
    /// A contact's alias, or else the name of an agent on the same node.
    Name(Name),
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error("invalid address: {0}")]
    Identifier(#[from] ParseError),
    #[error("address is neither IDENTIFIER@hub nor an alias: {0}")]
    Name(#[from] NameError),
}

impl Address {
    pub fn new(id: AgentId, hub: impl Into<String>) -> Self {
        Self::Identifier { id, hub: Some(hub.into()) }
    }
}

impl std::str::FromStr for Address {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let text = text.trim();
        if let Some((id, hub)) = text.split_once('@') {
            return Ok(Self::new(id.parse()?, hub.parse::<Name>()?.as_str()));
        }
        match text.parse() {
            Ok(id) => Ok(Self::Identifier { id, hub: None }),
            Err(_) => Ok(Self::Name(text.parse()?)),
        }
    }
}

impl std::fmt::Display for Address {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Identifier { id, hub: Some(hub) } => write!(formatter, "{id}@{hub}"),
            Self::Identifier { id, hub: None } => id.fmt(formatter),
            Self::Name(name) => name.fmt(formatter),
        }
    }
}

impl TryFrom<String> for Address {
    type Error = AddressError;

    fn try_from(text: String) -> Result<Self, AddressError> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

impl utoipa::PartialSchema for Address {
    fn schema() -> RefOr<Schema> {
        let description =
            "`IDENTIFIER@hub`, `IDENTIFIER`, an alias, or the name of an agent on this node.";
        ObjectBuilder::new().schema_type(Type::String).description(Some(description)).into()
    }
}

impl utoipa::ToSchema for Address {}
