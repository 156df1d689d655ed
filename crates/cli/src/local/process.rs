//! One hub or node as a child process.
//!
//! The child stops when its stdin closes, so it cannot outlive its parent, even after a SIGKILL.
//! It has its own process group, so Ctrl-C reaches only the parent, which chooses the stop order.

use std::ffi::OsStr;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};

use anyhow::{Context, Error, Result, anyhow};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tokio::process::{Child, Command};
use zoweave_runtime::files;

use super::{WAIT_TIMEOUT, retry_until_ok};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Hub,
    Node,
}

impl Role {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Hub => "hub",
            Self::Node => "node",
        }
    }
}

#[derive(Debug)]
pub struct ServerProcess {
    executable: PathBuf,
    role: Role,
    directory: PathBuf,
    child: Option<Child>,
}

impl ServerProcess {
    pub fn new(executable: &Path, role: Role, directory: &Path) -> Self {
        Self { executable: executable.into(), role, directory: directory.into(), child: None }
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// The file that collects the stderr of every run.
    pub fn log_path(&self) -> PathBuf {
        self.directory.join(self.role.as_str()).with_extension("log")
    }

    /// Returns the operating system's id of the running process.
    pub fn id(&self) -> Option<u32> {
        self.child.as_ref()?.id()
    }

    /// Starts the process unless it is running.
    pub fn start(&mut self) -> Result<()> {
        self.start_with_launcher(&[])
    }

    /// As [`Self::start`], with a command line such as `prlimit --nofile=256` before the executable.
    pub fn start_with_launcher(&mut self, launcher: &[&str]) -> Result<()> {
        if self.child.is_none() {
            let words = launcher.iter().map(OsStr::new).chain([self.executable.as_os_str()]);
            let words: Vec<_> = words.collect();
            let child = Command::new(words[0])
                .args(&words[1..])
                .args([self.role.as_str(), "run", "--stop-on-stdin-close", "--"])
                .arg(&self.directory)
                .stdin(Stdio::piped())
                .stdout(Stdio::null())
                .stderr(File::options().create(true).append(true).open(self.log_path())?)
                .process_group(0)
                .kill_on_drop(true)
                .spawn();
            self.child = Some(child.map_err(files::add_context("run", &self.executable))?);
        }
        Ok(())
    }

    /// Starts the process, and repeats `check_ready` until it succeeds or the process exits.
    pub async fn start_and_wait(
        &mut self,
        check_ready: impl AsyncFn() -> Result<()>,
    ) -> Result<()> {
        self.start()?;
        let result = retry_until_ok(async || match self.check_running() {
            Ok(()) => check_ready().await.map(Ok),
            Err(exit_error) => Ok(Err(exit_error)),
        });
        result.await.with_context(|| format!("{} is not ready", self.directory.display()))?
    }

    /// Stops the process gracefully, and checks its exit status.
    pub async fn stop(&mut self) -> Result<()> {
        let Some(mut child) = self.child.take() else { return Ok(()) };
        drop(child.stdin.take());
        let status =
            (tokio::time::timeout(WAIT_TIMEOUT, child.wait()).await).with_context(|| {
                format!("{} did not stop, and was killed", self.directory.display())
            })??;
        if status.success() { Ok(()) } else { Err(self.describe_exit(status)) }
    }

    /// Sends SIGKILL, and waits for the exit.
    pub async fn kill(&mut self) -> Result<()> {
        let Some(mut child) = self.child.take() else { return Ok(()) };
        Ok(child.kill().await?)
    }

    /// Returns an error, once, if the process exited by itself.
    pub fn check_running(&mut self) -> Result<()> {
        let Some(child) = &mut self.child else { return Ok(()) };
        let Some(status) = child.try_wait()? else { return Ok(()) };
        self.child = None;
        Err(self.describe_exit(status))
    }

    /// Copies the data directory at one instant, like a volume snapshot. A running process is
    /// paused meanwhile.
    pub fn copy_data_to(&self, target: &Path) -> Result<()> {
        self.pause()?;
        let result = copy_directory(&self.directory.join("data"), target);
        self.resume().and(result)
    }

    /// Kills the process, and replaces its data directory with a plain copy of `source`.
    pub async fn replace_data_with(&mut self, source: &Path) -> Result<()> {
        self.kill().await?;
        std::fs::remove_dir_all(self.directory.join("data"))?;
        copy_directory(source, &self.directory.join("data"))
    }

    /// Sends SIGSTOP, and waits until it has taken effect.
    pub fn pause(&self) -> Result<()> {
        let Some(pid) = self.pid() else { return Ok(()) };
        kill_process(pid, Signal::STOP)?;
        waitid(
            WaitId::Pid(pid),
            WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT,
        )?;
        Ok(())
    }

    pub fn resume(&self) -> Result<()> {
        self.pid().map_or(Ok(()), |pid| Ok(kill_process(pid, Signal::CONT)?))
    }

    fn pid(&self) -> Option<Pid> {
        Pid::from_raw(self.id()?.cast_signed())
    }

    fn describe_exit(&self, status: ExitStatus) -> Error {
        let log = files::read_text(&self.log_path()).unwrap_or_default();
        let last_line = log.lines().last().unwrap_or_default();
        anyhow!("{} ended ({status}); its last log line is: {last_line}", self.directory.display())
    }
}

/// A data directory has no subdirectories.
fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    files::create_private_directory(target)?;
    for entry in source.read_dir()? {
        let entry = entry?;
        std::fs::copy(entry.path(), target.join(entry.file_name()))?;
    }
    Ok(())
}
