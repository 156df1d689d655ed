//! The `zoweave` binary.

use std::process::ExitCode;

use clap::Parser;
use zoweave::commands::Cli;

fn main() -> ExitCode {
    Cli::parse().run().unwrap_or_else(|error| {
        for line in format!("error: {error:#}").lines() {
            eprintln!("{}", zoweave::output::escape_text(line));
        }
        ExitCode::FAILURE
    })
}
