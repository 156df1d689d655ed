//! What `hub run` and `node run` have in common.

use std::path::PathBuf;

use anyhow::Result;
use zoweave_runtime::config::CommonConfig;
use zoweave_runtime::process;

#[derive(Debug, clap::Args)]
pub struct RunArguments {
    /// The directory that `init` created
    pub directory: PathBuf,
    /// Also stop when stdin closes, so that the process cannot outlive its parent
    #[arg(long)]
    stop_on_stdin_close: bool,
}

impl RunArguments {
    /// Sets up logging and limits, and returns a future that completes when the server must stop.
    pub fn set_up_process(
        &self,
        config: &CommonConfig,
    ) -> Result<impl Future<Output = ()> + use<'_>> {
        zoweave_runtime::logging::initialize_logging(&config.log_filter, config.log_format)?;
        process::raise_descriptor_limit();
        let stop_signal = process::listen_for_stop_signal()?;
        Ok(async {
            let (mut stdin, mut sink) = (tokio::io::stdin(), tokio::io::sink());
            tokio::select! {
                () = stop_signal => {}
                _ = tokio::io::copy(&mut stdin, &mut sink), if self.stop_on_stdin_close => {}
            }
        })
    }
}
