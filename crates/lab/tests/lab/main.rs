//! Tests of the `zoweave-lab` command.

mod checker;
mod command;
mod multi_host;
mod placement;
mod scenario_files;
mod small_scenarios;
mod support;
