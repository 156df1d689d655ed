//! Tests of the store, the runner and the driver through their public interfaces.

mod config;
mod disk_store;
mod driver;
mod ledger;
#[cfg(target_os = "linux")]
mod memory_snapshot;
mod resolve;
mod runner;
mod test_machine;
