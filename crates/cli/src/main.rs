//! The `zoweave` binary.

use std::process::ExitCode;

use clap::Parser;
use zoweave::commands::Cli;
use zoweave::output::{StdoutClosed, escape_text};

fn main() -> ExitCode {
    zoweave_runtime::random::build_tls_provider()
        .install_default()
        .expect("this is the first use of TLS");
    let result = Cli::parse().run();
    let is_stderr_writable = zoweave_runtime::logging::flush_log();
    result.unwrap_or_else(|error| {
        if is_stderr_writable && !error.is::<StdoutClosed>() {
            print_error(&error);
        }
        ExitCode::FAILURE
    })
}

fn print_error(error: &anyhow::Error) {
    let remedy = match error.downcast_ref() {
        Some(zoweave_client::Error::Connect { .. }) => {
            "; start it with `zoweave node run` or `zoweave up`"
        }
        _ => "",
    };
    for line in format!("error: {error:#}{remedy}").lines() {
        eprintln!("{}", escape_text(line));
    }
}
