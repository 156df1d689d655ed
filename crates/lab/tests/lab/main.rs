//! Tests of the `zoweave-lab` command.

mod checker;
mod command;
mod scenario_files;
mod small_scenarios;
mod support;
