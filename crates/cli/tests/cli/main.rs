//! End-to-end tests of the `zoweave` binary, with hubs and nodes as real processes.

mod client_commands;
mod demo;
mod federation_changes;
mod discovery;
mod hostile_input;
mod incidents;
mod local_api;
mod manual_setup;
mod support;
mod up;
