//! `zoweave doctor` finds each kind of problem, and names a remedy.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use serde_json::Value;
use zoweave::local::retry_until_ok;

use crate::support::{TestFederation, assert_command_fails, build_command, run_command};

/// Returns one line per finding: `SEVERITY CHECK: MESSAGE; REMEDY`.
fn run_doctor(federation: &TestFederation, directory: &str) -> Vec<String> {
    let output =
        build_command(federation.path(), &format!("doctor {directory} --json")).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let format_finding = |finding: &Value| {
        let [severity, check, message, remedy] = ["severity", "check", "message", "remedy"]
            .map(|key| finding[key].as_str().unwrap_or_default());
        assert_eq!(remedy.is_empty(), severity == "ok", "{finding}");
        format!("{severity} {check}: {message}; {remedy}")
    };
    let lines: Vec<_> = report["findings"].as_array().unwrap().iter().map(format_finding).collect();
    assert_eq!(output.status.success(), !lines.iter().any(|line| line.starts_with("error")));
    lines
}

async fn wait_for_finding(federation: &TestFederation, directory: &str, prefix: &str, text: &str) {
    let find_line = async || {
        let lines = run_doctor(federation, directory);
        let is_found = lines.iter().any(|line| line.starts_with(prefix) && line.contains(text));
        anyhow::ensure!(is_found, "no {prefix:?} with {text:?} in {lines:#?}");
        Ok(())
    };
    retry_until_ok(find_line).await.unwrap();
}

#[tokio::test]
async fn doctor_finds_problems_of_the_host() {
    let federation = TestFederation::start(2, 2).await;
    let path = federation.path();
    assert_command_fails(path, "doctor .", "has no hub.toml or node.toml");
    for directory in ["hub-0", "node-0"] {
        assert!(run_command(path, &format!("doctor {directory}")).contains("errors: 0"));
    }

    fs::set_permissions(path.join("hub-0/secrets/hub.key"), Permissions::from_mode(0o640)).unwrap();
    wait_for_finding(
        &federation,
        "hub-0",
        "error file_modes",
        "chmod go-rwx hub-0/secrets/hub.key",
    )
    .await;

    let config_path = path.join("node-0/node.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    for (setting, prefix, text) in [
        ("mesage_ttl = '1h'", "error configuration", "unknown key \"mesage_ttl\""),
        ("alert_webhook = 'alerts'", "error configuration", "starts with http://"),
        ("data_directory = '~/data'", "error store", "node-0/~/data holds no store"),
        ("data_directory = 'node.toml/data'", "error disk", "cannot write to node-0/node.toml"),
    ] {
        fs::write(&config_path, format!("{setting}\n{config}")).unwrap();
        wait_for_finding(&federation, "node-0", prefix, text).await;
    }
}

#[tokio::test]
async fn doctor_finds_problems_of_the_group() {
    let mut federation = TestFederation::start(4, 2).await;
    wait_for_finding(&federation, "hub-0", "ok quorum", "3 of 3 cosigners").await;

    for (index, prefix, text) in [
        (1, "warning clock: hub-1 is", "ahead of this host"),
        (2, "error clock", "synchronize this host's clock"),
    ] {
        let process = &mut federation.hubs[index].process;
        let config_path = process.directory().join("hub.toml");
        let config = fs::read_to_string(&config_path).unwrap();
        fs::write(config_path, format!("clock_offset_file = 'offset'\n{config}")).unwrap();
        fs::write(process.directory().join("offset"), "600000").unwrap();
        process.kill().await.unwrap();
        process.start().unwrap();
        wait_for_finding(&federation, "hub-0", prefix, text).await;
    }
    wait_for_finding(&federation, "node-0", "error quorum", "hub-2 rejects the hub's clock").await;
    for hub in &federation.hubs[1..=2] {
        fs::write(hub.process.directory().join("offset"), "0").unwrap();
    }
    federation.start().await.unwrap();

    for (stopped_hub, directory, prefix, text) in [
        (1, "hub-0", "warning reachability", "hub-1 does not answer"),
        (1, "hub-0", "warning quorum", "2 of 3 cosigners"),
        (2, "node-0", "error quorum", "1 of 3 cosigners"),
        (0, "node-0", "error reachability", "hub-0 does not answer"),
        (0, "node-0", "error process", "not connected to hub-0"),
        (0, "hub-0", "error process", "start the hub"),
    ] {
        federation.hubs[stopped_hub].process.kill().await.unwrap();
        wait_for_finding(&federation, directory, prefix, text).await;
    }
}
