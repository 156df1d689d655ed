//! The `zoweave` binary.

use std::process::ExitCode;

use zoweave::commands::Cli;
use zoweave::output::{StdoutClosed, escape_text};
use zoweave_runtime::allocator::Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

fn main() -> ExitCode {
    // A debug build would survive a task's panic, and its tests would miss the release's abort.
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report_panic(panic);
        std::process::abort();
    }));
    zoweave_runtime::random::build_tls_provider()
        .install_default()
        .expect("this is the first use of TLS");
    let result = Cli::parse_arguments().and_then(Cli::run);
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
