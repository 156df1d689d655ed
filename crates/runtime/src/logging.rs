//! Writes the log to stderr on a thread of its own, so that a reader that stalls stops nothing else.

use std::io::{self, IsTerminal, Write};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// About 5,000 lines. Further lines are dropped and counted.
const MAX_QUEUED_BYTES: usize = 1 << 20;
/// How long the last lines may delay the exit.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static STDERR_QUEUE: LogQueue = LogQueue::new();

#[derive(Debug, Clone, Copy, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    #[serde(alias = "TEXT")]
    Text,
    #[serde(alias = "JSON")]
    Json,
}

/// `filter` is a level, or a list such as `warn,zoweave_hub=debug`. Call [`flush_log`] before the
/// process exits.
pub fn initialize_logging(filter: &str, format: LogFormat) -> io::Result<()> {
    // A mistyped level such as `warning` parses as a module name, and would disable all logs.
    let targets =
        filter.parse::<Targets>().ok().filter(|targets| targets.default_level().is_some());
    let targets = targets.ok_or_else(|| {
        io::Error::other(format!(
            "log = {filter:?} must be off, error, warn, info, debug or trace, optionally followed by \
             ,MODULE=LEVEL"
        ))
    })?;
    let layer = tracing_subscriber::fmt::layer().with_writer(|| &STDERR_QUEUE);
    let layer = match format {
        LogFormat::Json => layer.json().boxed(),
        LogFormat::Text => layer.with_ansi(io::stderr().is_terminal()).boxed(),
    };
    tracing_subscriber::registry()
        .with(layer)
        .with(targets)
        .try_init()
        .map_err(io::Error::other)?;
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if flush_log() {
            report_panic(panic);
        }
    }));
    let thread = std::thread::Builder::new().name("log-writer".to_owned());
    thread.spawn(|| STDERR_QUEUE.write_lines(io::stderr())).map(drop)
}

/// Waits briefly for the queued lines to be written. Returns false if stderr is blocked.
pub fn flush_log() -> bool {
    STDERR_QUEUE.wait_until_written(FLUSH_TIMEOUT)
}

pub fn count_dropped_lines() -> u64 {
    STDERR_QUEUE.lock().dropped_line_count
}

/// Each `write` is one line.
struct LogQueue {
    state: Mutex<QueueState>,
    changed: Condvar,
}

struct QueueState {
    lines: Vec<Vec<u8>>,
    /// Includes the lines that are being written.
    byte_count: usize,
    dropped_line_count: u64,
}

impl LogQueue {
    const fn new() -> Self {
        let state = QueueState { lines: Vec::new(), byte_count: 0, dropped_line_count: 0 };
        Self { state: Mutex::new(state), changed: Condvar::new() }
    }

    fn write_lines(&self, mut output: impl Write) {
        let mut reported_count = 0;
        loop {
            let state = self.changed.wait_while(self.lock(), |state| state.lines.is_empty());
            let lines = std::mem::take(&mut state.unwrap_or_else(PoisonError::into_inner).lines);
            // A full disk or a closed pipe must not stop the process.
            let failure_count = lines.iter().filter(|line| output.write_all(line).is_err()).count();
            let mut state = self.lock();
            state.byte_count -= lines.iter().map(Vec::len).sum::<usize>();
            state.dropped_line_count += failure_count as u64;
            let line_count = state.dropped_line_count - reported_count;
            drop(state);
            self.changed.notify_all();
            if line_count > 0 && failure_count == 0 {
                reported_count += line_count;
                tracing::warn!(line_count, "dropped log lines that stderr did not accept");
            }
        }
    }

    fn wait_until_written(&self, timeout: Duration) -> bool {
        let result =
            self.changed.wait_timeout_while(self.lock(), timeout, |state| state.byte_count > 0);
        result.is_ok_and(|(state, _)| state.byte_count == 0)
    }

    fn lock(&self) -> MutexGuard<'_, QueueState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut state = self.lock();
        if state.byte_count < MAX_QUEUED_BYTES {
            state.byte_count += line.len();
            state.lines.push(line.to_vec());
            self.changed.notify_all();
        } else {
            state.dropped_line_count += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::BufRead;

    use super::*;

    #[test]
    fn lines_for_an_unread_pipe_are_dropped_and_counted() {
        static QUEUE: LogQueue = LogQueue::new();
        let (reader, writer) = io::pipe().unwrap();
        std::thread::spawn(|| QUEUE.write_lines(writer));
        let line = format!("{:1023}\n", "line");
        let line_count = 4 * MAX_QUEUED_BYTES / line.len();
        (0..line_count).for_each(|_| (&QUEUE).write_all(line.as_bytes()).unwrap());
        assert!(!QUEUE.wait_until_written(Duration::ZERO));

        let lines = io::BufReader::new(reader).lines().map(Result::unwrap);
        let counter = std::thread::spawn(|| lines.take_while(|line| line != "last").count());
        assert!(QUEUE.wait_until_written(Duration::MAX));
        (&QUEUE).write_all(b"last\n").unwrap();
        let dropped_count = QUEUE.lock().dropped_line_count as usize;
        assert!(dropped_count > 0);
        assert_eq!(counter.join().unwrap(), line_count - dropped_count);
    }
}
