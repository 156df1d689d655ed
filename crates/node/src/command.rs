//! Requests from the local API to the node's state machine, and their replies.

#[derive(Debug)]
pub enum Command {}

#[derive(Debug)]
pub enum Reply {}
