//! Process-wide setup: descriptor limits, the async runtime and stop signals.

use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

/// Raises the soft limit on open files, which is often 1,024, to the hard limit.
pub fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!(%error, "cannot raise the limit on open files");
    }
}

/// A panic aborts the process, and its core dump would contain private keys.
pub fn disable_core_dumps() -> io::Result<()> {
    Ok(setrlimit(Resource::Core, Rlimit { current: Some(0), ..getrlimit(Resource::Core) })?)
}

/// Builds the single-threaded runtime that the machine, its first links and the HTTP server share,
/// so that a request reaches the machine without waking another thread. A busy machine leaves it.
pub fn build_runtime() -> io::Result<tokio::runtime::Runtime> {
    /// How many link and HTTP tasks may run between two steps of the machine.
    const TASKS_PER_STEP: u32 = 512;
    tokio::runtime::Builder::new_current_thread()
        .event_interval(TASKS_PER_STEP)
        .enable_all()
        .build()
}

/// Installs handlers for SIGINT and SIGTERM now, and returns a future that completes on either.
pub fn listen_for_stop_signal() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Returns 32 cryptographically random bytes.
pub fn generate_seed() -> [u8; 32] {
    let mut seed = [0; 32];
    zoweave_protocol::crypto::fill_from_kernel(&mut seed);
    seed
}
