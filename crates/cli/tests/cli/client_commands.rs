//! The commands that call a node.

use std::path::Path;
use std::process::{Child, Stdio};

use serde_json::json;

use crate::support::{
    TestFederation, assert_command_fails, build_command, run_command, run_json_command,
};

/// Returns a federation with alice on `node-0`, where the alias bob names an agent on `node-1`.
async fn start_federation() -> TestFederation {
    let federation = TestFederation::start(2, 2).await;
    run_command(federation.path(), "agent create alice --node node-0");
    let address = run_command(federation.path(), "agent create bob --node node-1");
    run_command(federation.path(), &format!("contact add bob {address} --node node-0"));
    federation
}

#[track_caller]
fn start_command(directory: &Path, arguments: &str) -> Child {
    build_command(directory, arguments).stdout(Stdio::piped()).spawn().unwrap()
}

#[track_caller]
fn finish_command(child: Child) -> String {
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

const SEND: &str = "send --node node-0 --ttl 60s --from alice bob";
const RECEIVE: &str = "receive --node node-1 --timeout 60s bob";

#[tokio::test]
async fn receive_takes_only_its_count_and_prints_no_control_sequence() {
    let federation = start_federation().await;
    let directory = federation.path();
    let text = "a\u{1b}[2J\u{9b}\u{7f}\u{202e}é";
    std::fs::write(directory.join("input.bin"), [0, 255]).unwrap();
    std::fs::write(directory.join("input.json"), "\u{feff}{\r\n\"a\": 1}\r\n").unwrap();
    for payload in [text, text, "--file input.bin", "--as-json --file input.json"] {
        let id = run_command(directory, &format!("{SEND} {payload}"));
        let message = run_json_command(directory, &format!("message show {id} --node node-0"));
        assert_eq!(message["state"], "pending");
    }

    assert!(run_command(directory, RECEIVE).ends_with(r"@hub-0: a\u{1b}[2J\u{9b}\u{7f}\u{202e}é"));
    let line = run_command(directory, &format!("{RECEIVE} --json"));
    assert!(line.contains(r#"{"text":"a\u001b[2J\u009b\u007f\u202eé"}"#), "{line}");
    assert_command_fails(directory, &format!("{RECEIVE} --output-file input.bin"), "cannot create");
    run_command(directory, &format!("{RECEIVE} --output-file output.bin"));
    assert_eq!(std::fs::read(directory.join("output.bin")).unwrap(), [0, 255]);
    assert_eq!(run_json_command(directory, RECEIVE)["payload"], json!({"json": {"a": 1}}));
    let arguments = "receive --node node-1 --timeout 50ms bob --output-file unused.bin";
    assert_command_fails(directory, arguments, "no message");
    assert!(!directory.join("unused.bin").exists());

    let request = start_command(directory, &format!("{SEND} ping --request"));
    run_command(directory, &format!("{RECEIVE} --reply pong"));
    assert!(finish_command(request).ends_with("@hub-1: pong\n"));
}

#[tokio::test]
async fn canceled_message_is_neither_listed_nor_received() {
    let federation = start_federation().await;
    let directory = federation.path();
    let [canceled, kept] =
        ["canceled", "kept"].map(|text| run_command(directory, &format!("{SEND} {text}")));
    let find_listed = || {
        let list = run_command(directory, "message list --node node-0");
        [&canceled, &kept].map(|id| list.contains(id))
    };
    assert_eq!(find_listed(), [true, true]);

    let cancel = format!("message cancel {canceled} --node node-0");
    assert_eq!(run_json_command(directory, &cancel)["failure"]["reason"], "canceled");
    assert_eq!(find_listed(), [false, true]);
    // A message to another queue follows the withdrawal on every link.
    run_command(directory, &format!("{SEND} later --queue other"));
    run_command(directory, &format!("{RECEIVE} --queue other"));
    assert!(run_command(directory, RECEIVE).ends_with(": kept"));
    let unknown = format!("message cancel {} --node node-0", "0".repeat(32));
    assert_command_fails(directory, &unknown, "no record");
}

#[tokio::test]
async fn task_runs_between_two_command_lines() {
    let federation = start_federation().await;
    let directory = federation.path();
    let open = "task open --node node-0 --timeout 60s --from alice bob work";
    let requester = start_command(directory, &format!("{open} --wait"));
    let request = run_json_command(directory, RECEIVE);
    let update = format!(
        "task update --node node-1 --agent bob {}",
        request["task"]["id"].as_str().unwrap()
    );
    run_command(directory, &format!("{update} half --state working"));
    run_command(directory, &format!("{update} done --state completed"));
    let output = finish_command(requester);
    assert!(
        output.contains(" working: half\n") && output.ends_with(" completed: done\n"),
        "{output}"
    );
    assert_command_fails(directory, &update, "task_ended");

    let id = run_command(directory, open);
    run_command(directory, &format!("task cancel --node node-0 {id}"));
    assert_eq!(
        run_json_command(directory, &format!("task show --node node-0 --agent alice {id}"))["state"],
        "canceled"
    );
    assert_eq!(run_command(directory, "task list --node node-0").lines().count(), 3);

    run_command(directory, "agent create carol --node node-0");
    let id = run_command(directory, "task open --node node-0 --from alice carol work");
    run_command(directory, "receive --node node-0 --timeout 60s carol");
    assert_command_fails(directory, &format!("task cancel --node node-0 {id}"), "pass --agent");
}

#[tokio::test]
async fn dead_letter_is_exported_and_retried() {
    let federation = start_federation().await;
    let directory = federation.path();
    let mut consumer =
        zoweave_client::Consumer::start(federation.nodes[1].client.clone(), Default::default());
    let outcome = run_json_command(directory, &format!("{SEND} hello --idempotency-key key"));
    let id = outcome["id"].as_str().unwrap();
    consumer.receive_delivery().await.unwrap().reject();
    consumer.close().await.unwrap();
    assert_command_fails(
        directory,
        &format!("{SEND} hello --idempotency-key key --retry --wait"),
        "rejected",
    );
    assert_eq!(
        run_json_command(directory, &format!("message show {id} --node node-0"))["state"],
        "failed"
    );

    let dead_letters = "message dead-letters --node node-1";
    assert!(run_command(directory, &format!("{dead_letters} list")).contains(id));
    assert_eq!(
        run_json_command(directory, &format!("{dead_letters} export"))["message"]["payload"]["text"],
        "hello"
    );
    assert_command_fails(directory, &format!("{dead_letters} delete"), "--all");
    assert_eq!(run_command(directory, &format!("{dead_letters} retry {id}")), id);
    assert_eq!(run_json_command(directory, RECEIVE)["redelivered"], true);
    assert_command_fails(directory, &format!("{dead_letters} delete {id}"), "no dead letter");
}

#[tokio::test]
async fn contacts_pin_identifiers_and_filter_senders() {
    let federation = start_federation().await;
    let directory = federation.path();
    run_command(directory, "contact block --all --agent bob --node node-1");
    assert_command_fails(directory, &format!("{SEND} first --wait"), "blocked");
    let alice = run_command(directory, "agent create alice --node node-0");
    run_command(directory, &format!("contact allow {alice} --node node-1"));
    run_command(directory, &format!("{SEND} second"));
    assert!(run_command(directory, RECEIVE).ends_with(": second"));

    let successor = run_command(directory, "agent create successor --count 1 --node node-1");
    let add = format!("contact add bob {successor} --node node-0");
    assert_command_fails(directory, &add, "already names");
    run_command(directory, &format!("{add} --replace"));
    assert_eq!(run_json_command(directory, "contact list --node node-0")[0]["address"], *successor);

    std::fs::write(
        directory.join("log.cesr"),
        run_command(directory, "log export bob --node node-0"),
    )
    .unwrap();
    let report = run_json_command(directory, "log verify log.cesr");
    assert_eq!(format!("{}@hub-1", report["prefix"].as_str().unwrap()), successor);
    assert_eq!(run_json_command(directory, "evidence list --node node-0"), json!([]));
    assert_command_fails(directory, "evidence export bob --node node-0", "no evidence");
}

#[tokio::test]
async fn name_of_a_retired_agent_is_refused() {
    let federation = TestFederation::start(2, 1).await;
    run_command(federation.path(), "agent create alice --node node-0");
    run_command(federation.path(), "agent retire alice --yes --node node-0");
    assert_command_fails(federation.path(), "agent create alice --node node-0", "state retired");
}

#[tokio::test]
async fn message_that_cannot_be_printed_is_named() {
    let federation = start_federation().await;
    let id = run_command(federation.path(), &format!("{SEND} hello"));
    let full_device = std::fs::File::create("/dev/full").unwrap();
    let output = build_command(federation.path(), RECEIVE).stdout(full_device).output().unwrap();
    let retry = format!("message dead-letters retry {id}");
    assert!(String::from_utf8_lossy(&output.stderr).contains(&retry), "{output:?}");

    run_command(federation.path(), &format!("{retry} --node node-1"));
    assert!(run_command(federation.path(), RECEIVE).ends_with(": hello"));
}

#[test]
fn closed_stdout_prints_no_error() {
    let (_, writer) = std::io::pipe().unwrap();
    let output = build_command(".".as_ref(), "completions bash").stdout(writer).output().unwrap();
    assert!(!output.status.success() && output.stderr.is_empty(), "{output:?}");
}
