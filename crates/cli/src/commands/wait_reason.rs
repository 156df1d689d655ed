//! Prints why a command is still waiting. The lines go to stderr.

use std::time::Duration;

use zoweave_client::Client;

use crate::output::escape_text;

/// A call that nothing blocks finishes well within one interval, and so prints nothing.
const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// A query of a waiting message sends a probe along its path, whose answer arrives within this time.
pub const PROBE_DURATION: Duration = Duration::from_secs(3);

/// Repeats `query` if its oldest message has waited so long that the node rarely probes it unasked.
pub async fn query_current_waits<T>(
    query: impl AsyncFn() -> zoweave_client::Result<T>,
    get_oldest_age_ms: impl Fn(&T) -> Option<u64>,
) -> zoweave_client::Result<T> {
    let result = query().await?;
    if get_oldest_age_ms(&result).map(Duration::from_millis) < Some(4 * PROBE_DURATION) {
        return Ok(result);
    }
    tokio::time::sleep(PROBE_DURATION).await;
    query().await
}

/// Runs `operation`, and meanwhile prints each new result of `get_reason`.
pub async fn report_wait_reasons<T>(
    operation: impl Future<Output = T>,
    mut get_reason: impl AsyncFnMut() -> Option<String>,
) -> T {
    let print_reasons = async {
        let mut last_reason = String::new();
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if let Some(reason) = get_reason().await.filter(|reason| *reason != last_reason) {
                // On a terminal the line may hold a progress bar.
                let terminal = console::Term::stderr();
                if terminal.is_term() {
                    terminal.clear_line().ok();
                }
                eprintln!("{}", escape_text(&reason));
                last_reason = reason;
            }
        }
    };
    tokio::select! {
        result = operation => result,
        never = print_reasons => never,
    }
}

/// Runs `operation`, and reports a delay with [`describe_wait`].
pub async fn report_delay<T>(
    client: &Client,
    subject: &str,
    operation: impl Future<Output = T>,
) -> T {
    report_wait_reasons(operation, async || Some(describe_wait(client, subject).await)).await
}

/// Names what blocks the node, or else `subject`, which completes the phrase "waiting for".
pub async fn describe_wait(client: &Client, subject: &str) -> String {
    let cause = client.get_status().await.map(|status| {
        status.wait_reason.or(status.is_disk_full.then(|| "the node's disk is full".to_owned()))
    });
    match cause.unwrap_or_else(|error| Some(error.to_string())) {
        Some(cause) => format!("waiting: {cause}"),
        None => format!("waiting for {subject}"),
    }
}
