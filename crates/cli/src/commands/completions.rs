//! `zoweave completions`: shell completion scripts, generated from the command definitions.

use anyhow::Result;
use clap::CommandFactory;

use super::Cli;
use crate::output::print_line;

#[derive(Debug, clap::Args)]
pub struct CompletionsCommand {
    shell: clap_complete::Shell,
}

impl CompletionsCommand {
    pub fn run(self) -> Result<()> {
        // The generator panics on a write error, such as a closed pipe.
        let mut script = Vec::new();
        clap_complete::generate(self.shell, &mut Cli::command(), "zoweave", &mut script);
        print_line(String::from_utf8(script)?.trim_end())
    }
}
