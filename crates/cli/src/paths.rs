//! Refuses the path arguments that do not name a local file, in every command.
//!
//! The file system accepts `s3://bucket/key` and `-` as relative paths. A command would report
//! success, and leave its output on the machine that the user meant it to leave.

use std::path::PathBuf;

use clap::builder::{PathBufValueParser, TypedValueParser, ValueParser};
use clap::{Arg, Command};

/// Applies [`check_local_path`] to each `PathBuf` argument of `command` and of its subcommands.
pub fn require_local_paths(command: Command) -> Command {
    let replace_parser = |argument: Arg| match argument.get_value_parser().type_id()
        == ValueParser::path_buf().type_id()
    {
        true => argument.value_parser(PathBufValueParser::new().try_map(check_local_path)),
        false => argument,
    };
    command.mut_args(replace_parser).mut_subcommands(require_local_paths)
}

pub fn check_local_path(path: PathBuf) -> Result<PathBuf, String> {
    let text = path.to_string_lossy();
    let problem = match text.split('/').next().unwrap_or_default() {
        "-" => "this argument does not support stdin or stdout",
        "~" => "the shell did not expand ~",
        first_component if first_component.ends_with(':') => {
            "URLs and remote paths are not supported"
        }
        _ => return Ok(path),
    };
    Err(format!(
        "expected a local path, but {problem}; for a local path of this name, write ./{text}"
    ))
}
