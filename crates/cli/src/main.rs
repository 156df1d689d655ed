//! The `zoweave` binary.

use std::process::ExitCode;

use clap::Parser;
use zoweave::commands::Cli;

fn main() -> ExitCode {
    Cli::parse().run().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
