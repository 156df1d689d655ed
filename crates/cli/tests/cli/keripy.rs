//! keripy verifies the logs that a running federation exports.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::support::*;

const REPOSITORY_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Exports a log, checks that both validators reach the same key state, and returns that state.
#[track_caller]
fn verify_exported_log(path: &Path, export_arguments: &str) -> Value {
    let log_path = path.join("log.cesr");
    std::fs::write(&log_path, run_command(path, &format!("log export {export_arguments}")))
        .unwrap();
    let output = Command::new(format!("{REPOSITORY_DIRECTORY}/.venv/bin/python"))
        .arg(format!("{REPOSITORY_DIRECTORY}/scripts/keripy/verify_log.py"))
        .arg(log_path)
        .output()
        .expect("scripts/setup installs keripy in .venv");
    assert!(output.status.success(), "{output:?}");
    let expected: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(expected["verdict"], "valid", "{expected}");

    let actual: Value =
        serde_json::from_str(&run_command(path, "log verify log.cesr --json")).unwrap();
    for key in
        ["prefix", "sequence_number", "tip_said", "current_keys", "next_key_digests", "witnesses"]
    {
        assert_eq!(actual[key], expected[key], "{key}");
    }
    expected
}

#[tokio::test]
async fn keripy_verifies_the_log_after_rotations_a_move_and_a_retirement() {
    let mut federation = TestFederation::start(3, 2).await;
    let path = &federation.path().to_owned();
    let alice = federation.open_agent(0, "alice").await;
    let inception = verify_exported_log(path, "alice --node node-0");
    assert_eq!(inception["prefix"], alice.id().to_string());

    run_command(path, "agent rotate alice --node node-0");
    run_command(path, "agent rotate --all --emergency --replace-secret --node node-0");
    let rotated = verify_exported_log(path, "alice --node node-0");
    assert!(rotated["sequence_number"].as_u64() >= Some(2), "{rotated}");

    let invitation = run_command(path, "hub invite hub-2 --label test");
    std::fs::write(path.join("invitation"), invitation).unwrap();
    run_command(path, "agent move alice --invitation-file invitation --node node-0");
    let moved = verify_exported_log(path, "alice --node node-0");
    assert_ne!(moved["witnesses"], rotated["witnesses"]);
    let peer_arguments = format!("{} --node node-1", alice.address());
    assert_eq!(verify_exported_log(path, &peer_arguments), moved);

    federation.hubs[2].process.copy_data_to(&path.join("backup")).unwrap();
    run_command(path, "agent retire alice --yes --node node-0");
    let retired = verify_exported_log(path, "alice --node node-0");
    assert_eq!(retired["next_key_digests"], serde_json::json!([]));

    federation.hubs[2].process.replace_data_with(&path.join("backup")).await.unwrap();
    federation.hubs[2].start().await.unwrap();
    assert_eq!(verify_exported_log(path, &peer_arguments), retired);
}
