//! Shows on stderr how far a file's upload, transfer or download has come.

use std::convert::Infallible;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use zoweave_client::Client;
use zoweave_client::types::{FileInfo, FileStatus, ListQuery, Name};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const TEMPLATE: &str = "{msg:12} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta}";

/// The name of a phase, its finished bytes and its total bytes.
pub type Progress = (&'static str, u64, u64);

/// Runs `operation`. If stderr is a terminal, it shows a bar whenever `get_progress` has a result.
pub async fn show_progress<T>(
    operation: impl Future<Output = T>,
    get_progress: impl AsyncFn() -> Option<Progress>,
) -> T {
    let draw_bars = async {
        let mut current: Option<ProgressBar> = None;
        while console::Term::stderr().is_term() {
            tokio::time::sleep(POLL_INTERVAL).await;
            let progress = get_progress().await.filter(|(_, position, length)| position < length);
            current.take_if(|bar| progress.is_none_or(|(phase, ..)| bar.message() != phase));
            if let Some((phase, position, length)) = progress {
                let bar = current.get_or_insert_with(|| create_bar(phase, position));
                bar.set_length(length);
                bar.set_position(position);
            }
        }
        std::future::pending::<Infallible>().await
    };
    tokio::select! {
        result = operation => result,
        never = draw_bars => match never {},
    }
}

pub async fn get_sending_progress(
    client: &Client,
    agent: &Name,
    file: &FileInfo,
) -> Option<Progress> {
    let status = client.get_file_status(agent, file.sha256).await.ok()?;
    Some(match status.sent_bytes {
        Some(sent_bytes) => ("sending", sent_bytes, status.size_bytes),
        None => ("uploading", status.stored_bytes, status.size_bytes),
    })
}

/// Adds up the files that the agent's node is fetching.
pub async fn get_receiving_progress(client: &Client, agent: &Name) -> Option<Progress> {
    let query = ListQuery { agent: Some(agent.clone()), ..ListQuery::default() };
    let mut files = client.list_files(&query).await.ok()?.items;
    files.retain(|file| file.sender.is_some() && !file.is_complete);
    let add_bytes = |get_bytes: fn(&FileStatus) -> u64| files.iter().map(get_bytes).sum();
    Some(("receiving", add_bytes(|file| file.stored_bytes), add_bytes(|file| file.size_bytes)))
}

fn create_bar(phase: &'static str, position: u64) -> ProgressBar {
    let style = ProgressStyle::with_template(TEMPLATE).expect("the template is valid");
    let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
    let bar = bar.with_message(phase).with_position(position);
    // Bytes from before the first poll would count towards the rate.
    bar.reset_eta();
    bar
}
