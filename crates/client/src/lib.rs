//! Client of a Zoweave node's local API, and the API's request and response types.
//!
//! [`Client`] has one method per HTTP call. It never retries.

mod calls;
mod error;
mod transport;
pub mod types;

pub use error::{Error, Result};
pub use transport::Client;
