//! The `zoweave` command, and the local federation that `up`, `demo` and the tests share.

pub mod admin_client;
pub mod commands;
mod input;
pub mod local;
pub mod output;
mod paths;
