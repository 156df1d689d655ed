//! Runs the `zoweave-lab` binary.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use serde_json::Value;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_zoweave-lab");
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

pub static ZOWEAVE_BINARY: LazyLock<PathBuf> =
    LazyLock::new(|| zoweave_lab::cluster::find_binary_beside(EXECUTABLE.as_ref()).unwrap());

pub struct LabResult {
    pub exit_code: Option<i32>,
    /// Both stderr and stdout.
    pub output: String,
    /// Null if the lab wrote no report.
    pub report: Value,
}

pub fn get_scenario_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

pub fn build_run_command(scenario_path: &Path) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.arg("run").arg(scenario_path).arg("--binary").arg(&*ZOWEAVE_BINARY);
    command
}

pub fn check_history_file(history_path: &Path) -> LabResult {
    run_lab(Command::new(EXECUTABLE).arg("check").arg(history_path))
}

pub fn run_lab(command: &mut Command) -> LabResult {
    let report_file = tempfile::NamedTempFile::new().unwrap();
    let output = command.arg("--report").arg(report_file.path()).output().unwrap();
    LabResult {
        exit_code: output.status.code(),
        output: String::from_utf8([output.stderr, output.stdout].concat()).unwrap(),
        report: serde_json::from_reader(report_file.as_file()).unwrap_or_default(),
    }
}

pub fn write_temporary_file(text: &str) -> tempfile::NamedTempFile {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    file
}

pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is false after {WAIT_TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
