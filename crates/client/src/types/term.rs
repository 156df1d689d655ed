//! The terms of a replicated node, which order its active replicas.

use std::fmt;
use std::str::FromStr;

/// Has the responding replica's term, and in a request the highest term that the client has seen.
pub const TERM_HEADER: &str = "zoweave-term";

/// The value of [`TERM_HEADER`], as `ID:N`. Only terms of one register are comparable.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReplicaTerm {
    pub register_id: String,
    pub number: u64,
}

#[derive(Debug, thiserror::Error)]
#[error("the header Zoweave-Term is not of the form ID:N")]
pub struct InvalidTerm;

impl FromStr for ReplicaTerm {
    type Err = InvalidTerm;

    fn from_str(text: &str) -> Result<Self, InvalidTerm> {
        let (register_id, number) = text.rsplit_once(':').ok_or(InvalidTerm)?;
        let number = number.parse().map_err(|_| InvalidTerm)?;
        Ok(Self { register_id: register_id.to_owned(), number })
    }
}

impl fmt::Display for ReplicaTerm {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.register_id, self.number)
    }
}
