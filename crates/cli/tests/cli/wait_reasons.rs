//! A command that cannot finish says why.

use std::path::Path;
use std::process::Stdio;

use futures_util::future::join_all;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::support::{TestFederation, build_command, run_command, run_with_timeout};

/// Waits until the command prints `expected_reason` to stderr, and then kills it.
pub async fn assert_reports_reason(directory: &Path, arguments: &str, expected_reason: &str) {
    let mut command = tokio::process::Command::from(build_command(directory, arguments));
    command.env("ZOWEAVE_NODE", "node-0").stderr(Stdio::piped()).kill_on_drop(true);
    let mut child = command.spawn().unwrap();
    let (mut stderr, mut text) = (BufReader::new(child.stderr.take().unwrap()), String::new());
    while !text.contains(expected_reason) {
        let byte_count = run_with_timeout(stderr.read_line(&mut text)).await.unwrap();
        assert!(byte_count > 0 && !text.contains("error: "), "zoweave {arguments}: {text}");
    }
}

#[tokio::test]
async fn blocked_commands_print_their_reason() {
    let mut federation = TestFederation::start(2, 1).await;
    let directory = &federation.path().to_owned();
    let check = |(arguments, reason)| assert_reports_reason(directory, arguments, reason);
    run_command(directory, "agent create alice bob --node node-0");
    let cases = [
        ("send --from alice bob hello --wait", "waiting for a consumer"),
        ("send --from alice bob hello --request", "waiting for the reply"),
        ("task open --from alice bob work --wait", "waiting for the worker"),
        ("receive alice", "waiting for messages to"),
    ];
    join_all(cases.map(check)).await;

    for hub in &mut federation.hubs {
        hub.process.kill().await.unwrap();
    }
    let cases = [
        ("agent rotate --all --emergency --replace-secret", "more of its cosigners"),
        ("agent create carol", "the home hub is unreachable"),
        ("receive alice", "the home hub is unreachable"),
        ("node status --wait", "the home hub is unreachable"),
    ];
    join_all(cases.map(check)).await;
    let log = std::fs::read_to_string(federation.nodes[0].process.log_path()).unwrap();
    assert_eq!(log.matches("no link to the serving hub").count(), 1, "{log}");
}
