//! One hub or node as a child process.
//!
//! By default the child stops when its stdin closes, so it cannot outlive its parent, even after a
//! SIGKILL. It is not in its parent's process group, so Ctrl-C reaches only the parent, which chooses
//! the stop order.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::{ExitStatus, Stdio};
use std::task::{self, Poll, ready};

use anyhow::{Context, Error, Result, anyhow};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tokio::process::{Child, ChildStdin, Command};
use zoweave_runtime::files;

use crate::directories::replace_directory;
use crate::{WAIT_TIMEOUT, retry_until_ok};

const LOG_EXCERPT_LINE_COUNT: usize = 4;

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
    process_group: Option<u32>,
    variables: Vec<(&'static str, OsString)>,
    child: Option<Child>,
    /// Kept apart, since waiting for `child` would close it.
    stdin: Option<ChildStdin>,
}

impl ServerProcess {
    pub fn new(executable: &Path, role: Role, directory: &Path) -> Self {
        Self {
            executable: executable.into(),
            role,
            directory: directory.into(),
            process_group: None,
            variables: Vec::new(),
            child: None,
            stdin: None,
        }
    }

    /// The child joins `process_group`, and ends when the caller kills that group.
    pub fn with_process_group(self, process_group: u32) -> Self {
        Self { process_group: Some(process_group), ..self }
    }

    /// Sets an environment variable for the later starts.
    pub fn set_variable(&mut self, name: &'static str, value: impl Into<OsString>) {
        self.variables.push((name, value.into()));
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
                .args([self.role.as_str(), "run"])
                .args(self.process_group.is_none().then_some("--stop-on-stdin-close"))
                .arg("--")
                .arg(&self.directory)
                .envs(self.variables.iter().cloned())
                .stdin(if self.process_group.is_none() { Stdio::piped() } else { Stdio::null() })
                .stdout(Stdio::null())
                .stderr(File::options().create(true).append(true).open(self.log_path())?)
                .process_group(self.process_group.unwrap_or(0).cast_signed())
                .kill_on_drop(true)
                .spawn();
            let child = child.map_err(files::add_context("run", &self.executable))?;
            self.stdin = self.child.insert(child).stdin.take();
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

    /// Stops the process gracefully by closing its stdin, and checks its exit status.
    pub async fn stop(&mut self) -> Result<()> {
        let Some(mut child) = self.child.take() else { return Ok(()) };
        self.stdin = None;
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

    /// Completes once the running process has exited.
    pub fn poll_exit(&mut self, context: &mut task::Context) -> Poll<io::Result<ExitStatus>> {
        let child = self.child.as_mut().ok_or(io::ErrorKind::NotFound)?;
        let status = ready!(pin!(child.wait()).poll(context));
        self.child = None;
        Poll::Ready(status)
    }

    /// Copies the data directory at one instant, like a volume snapshot. A running process is
    /// paused meanwhile.
    pub fn copy_data_to(&self, target: &Path) -> Result<()> {
        self.pause()?;
        let result = replace_directory(&self.directory.join("data"), target);
        self.resume()?;
        Ok(result?)
    }

    /// Kills the process, and replaces its data directory with a plain copy of `source`.
    pub async fn replace_data_with(&mut self, source: &Path) -> Result<()> {
        self.kill().await?;
        Ok(replace_directory(source, &self.directory.join("data"))?)
    }

    /// Sends SIGSTOP, and waits until every thread has stopped.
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
        self.send_signal(Signal::CONT)
    }

    /// Does nothing if the process is not running.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        self.pid().map_or(Ok(()), |pid| Ok(kill_process(pid, signal)?))
    }

    pub fn pid(&self) -> Option<Pid> {
        Pid::from_raw(self.id()?.cast_signed())
    }

    /// Returns the last lines of the log.
    pub fn read_log_excerpt(&self) -> String {
        let log = std::fs::read(self.log_path()).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_EXCERPT_LINE_COUNT)..].join("\n")
    }

    fn describe_exit(&self, status: ExitStatus) -> Error {
        let excerpt = self.read_log_excerpt();
        anyhow!("{} ended ({status}); its log ends with:\n{excerpt}", self.directory.display())
    }
}
