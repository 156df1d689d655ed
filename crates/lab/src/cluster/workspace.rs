//! The run's directory and the `zoweave` binary, and the cleanup of both files and processes.
//!
//! Every hub and node joins one process group. A small shell process waits until a pipe from the
//! lab closes, then kills that group and removes the directory. The kernel closes the pipe however
//! the lab ends, so nothing survives even a SIGKILL of the lab.

use std::io::PipeWriter;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::RwLock;

use anyhow::{Context, Result, ensure};
use zoweave_launcher::{Role, ServerProcess};

const BINARY_NAME: &str = "zoweave";

/// `$1` is the process group and `$2` the directory to remove, if any. A killed process can still
/// complete the creation of a file, so a failed removal is repeated.
const CLEANUP_SCRIPT: &str = r#"trap '' HUP INT TERM; cat; kill -s KILL -- "-$1"
[ -z "$2" ] || rm -rf -- "$2" || { sleep 1; rm -rf -- "$2"; }"#;

pub struct Workspace {
    pub directory: PathBuf,
    process_group: u32,
    cleanup: RwLock<Option<Cleanup>>,
}

struct Cleanup {
    pipe: PipeWriter,
    script: Child,
    /// Keeps the process group in existence until the script has killed it.
    group_leader: Child,
}

impl Workspace {
    /// Without `directory`, it uses a temporary one and removes it at the end.
    pub fn new(binary: &Path, directory: Option<&Path>) -> Result<Self> {
        let (directory, is_temporary) = match directory {
            Some(directory) => (std::path::absolute(directory)?, false),
            None => (tempfile::Builder::new().prefix("zoweave-lab-").tempdir()?.keep(), true),
        };
        let create_command = |program: &str| {
            let mut command = Command::new(program);
            command.process_group(0).stdout(Stdio::null()).stderr(Stdio::null());
            command
        };
        let mut group_leader = create_command("cat").stdin(Stdio::piped()).spawn()?;
        let (reader, pipe) = std::io::pipe()?;
        let script = create_command("sh")
            .args(["-c", CLEANUP_SCRIPT, "cleanup", &group_leader.id().to_string()])
            .args(is_temporary.then_some(&directory))
            .stdin(reader)
            .stdout(group_leader.stdin.take().expect("stdin is piped"))
            .spawn()?;
        let process_group = group_leader.id();
        let cleanup = RwLock::new(Some(Cleanup { pipe, script, group_leader }));
        let workspace = Self { directory, process_group, cleanup };

        // A rebuild during the run must not change what a restarted process executes.
        let copy = workspace.directory.join(BINARY_NAME);
        zoweave_runtime::files::create_private_directory(&workspace.directory)?;
        let _ = std::fs::remove_file(&copy);
        std::fs::copy(binary, copy).with_context(|| format!("cannot copy {}", binary.display()))?;
        Ok(workspace)
    }

    /// Returns a `zoweave` command in the run's process group.
    pub fn create_command(&self) -> tokio::process::Command {
        let mut command = tokio::process::Command::new(self.directory.join(BINARY_NAME));
        command.process_group(self.process_group as i32).stdin(Stdio::null());
        command
    }

    /// Returns a hub or node that starts in the run's process group.
    pub fn create_server(&self, role: Role, directory: &Path) -> ServerProcess {
        ServerProcess::new(&self.directory.join(BINARY_NAME), role, directory)
            .with_process_group(self.process_group)
    }

    /// Starts `server` unless the cleanup has begun, which would miss it.
    pub fn start_server(&self, server: &mut ServerProcess) -> Result<()> {
        let cleanup = self.cleanup.read().unwrap();
        ensure!(cleanup.is_some(), "the run has ended");
        server.start()
    }

    /// Kills every process, and waits until a temporary directory is removed.
    pub fn clean_up(&self) {
        if let Some(Cleanup { pipe, mut script, mut group_leader }) =
            self.cleanup.write().unwrap().take()
        {
            drop(pipe);
            let _ = (script.wait(), group_leader.wait());
        }
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        self.clean_up();
    }
}

/// Returns the `zoweave` beside this program, or else the one in `PATH`. Under `cargo run` and
/// `cargo test` it first builds that binary, so that a run never tests stale code.
pub fn find_binary() -> Result<PathBuf> {
    find_binary_beside(&std::env::current_exe()?)
}

/// As [`find_binary`], for a `program` in another directory than the current process.
pub fn find_binary_beside(program: &Path) -> Result<PathBuf> {
    let manifest_directory = env!("CARGO_MANIFEST_DIR");
    if let Some(cargo) = std::env::var_os("CARGO")
        && let Some(running_package) = std::env::var_os("CARGO_MANIFEST_DIR")
        && Path::new(&running_package).parent() == Path::new(manifest_directory).parent()
    {
        let mut command = Command::new(cargo);
        // Build scripts run again if the variables that describe this package reach them.
        let is_package_variable =
            |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
        for (name, _) in
            std::env::vars_os().filter(|(name, _)| name.to_str().is_some_and(is_package_variable))
        {
            command.env_remove(name);
        }
        let status = (command.args(["build", "--bin", BINARY_NAME]))
            .args((!cfg!(debug_assertions)).then_some("--release"))
            .arg("--manifest-path")
            .arg(Path::new(manifest_directory).join("../../Cargo.toml"))
            .status()?;
        ensure!(status.success(), "cargo could not build {BINARY_NAME}");
    }
    let sibling = program.with_file_name(BINARY_NAME);
    let search_path = std::env::var_os("PATH").unwrap_or_default();
    std::iter::once(sibling)
        .chain(std::env::split_paths(&search_path).map(|directory| directory.join(BINARY_NAME)))
        .find(|path| path.is_file())
        .context("zoweave is neither beside zoweave-lab nor in PATH; build it or pass --binary")
}
