//! `zoweave up`.

use std::fs::File;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process_group};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use zoweave::local::retry_until_ok;
use zoweave_client::types::{OpenTaskRequest, TaskState};
use zoweave_client::{Agent, Consumer, ConsumerOptions};
use zoweave_hub::server::HubDirectory;
use zoweave_node::server::NodeDirectory;
use zoweave_runtime::network::bind_listener;

use crate::support::{
    EXECUTABLE, assert_command_fails, build_command, deliver_text, list_node_alerts,
    run_with_timeout,
};

const SMALL_FEDERATION: &str = ". --hubs 3 --nodes 2";

async fn start_up(directory: &Path, arguments: &str) -> Child {
    let mut command = Command::from(build_command(directory, &format!("up {arguments} --json")));
    let mut child =
        command.stdout(Stdio::piped()).process_group(0).kill_on_drop(true).spawn().unwrap();
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next_line().await.unwrap();
    assert!(line.is_some(), "`zoweave up` ended before it was ready");
    child
}

async fn open_agent(directory: &Path, node: &str, name: &str) -> Agent {
    let client = NodeDirectory::load(&directory.join(node)).unwrap().create_client().unwrap();
    client.open_agent(name).await.unwrap()
}

/// Each process holds a lock on its data directory until it ends.
fn check_children_ended(directory: &Path) -> anyhow::Result<()> {
    for name in ["hub-0", "hub-1", "hub-2", "node-0", "node-1"] {
        File::open(directory.join(name).join("data"))?.try_lock()?;
    }
    Ok(())
}

#[tokio::test]
async fn state_survives_ctrl_c_and_a_taken_port_without_a_restore_report() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let mut up = start_up(directory, SMALL_FEDERATION).await;
    assert_command_fails(directory, "up .", "another `zoweave up` is using");
    let alice = open_agent(directory, "node-0", "alice").await;
    let bob = open_agent(directory, "node-1", "bob").await;
    deliver_text(&alice, &bob, "before").await;
    let request = OpenTaskRequest::new(bob.address().clone(), "unread");
    let task = alice.client().open_task(alice.name(), &request).await.unwrap().task.id;

    kill_process_group(Pid::from_raw(up.id().unwrap().cast_signed()).unwrap(), Signal::INT)
        .unwrap();
    assert!(up.wait().await.unwrap().success());
    check_children_ended(directory).unwrap();
    let _other_program =
        bind_listener(HubDirectory::load(&directory.join("hub-0")).unwrap().listen);
    let mut up = start_up(directory, SMALL_FEDERATION).await;

    let alice = open_agent(directory, "node-0", "alice").await;
    let bob = open_agent(directory, "node-1", "bob").await;
    let mut consumer = Consumer::start(bob.client().clone(), ConsumerOptions::default());
    let message = run_with_timeout(consumer.receive_delivery()).await.unwrap().acknowledge();
    assert_eq!(message.payload.as_text(), Some("unread"));
    deliver_text(&bob, &alice, "after").await;
    for agent in [&alice, &bob] {
        let (client, name) = (agent.client(), agent.name());
        assert_eq!(list_node_alerts(client).await, []);
        assert_eq!(client.get_agent(name).await.unwrap().tip.sequence_number, 0);
        assert_eq!(
            client.get_task(name, task, Duration::ZERO).await.unwrap().state,
            TaskState::Submitted
        );
    }

    assert!(check_children_ended(directory).is_err());
    up.kill().await.unwrap();
    retry_until_ok(async || check_children_ended(directory)).await.unwrap();
}

#[tokio::test]
async fn printed_commands_work_in_a_shell_with_the_completions_loaded() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::from(build_command(directory.path(), "up --hubs 2 --nodes 2"));
    command.arg("it's here").stdout(Stdio::piped());
    let mut up = command.kill_on_drop(true).spawn().unwrap();
    let mut script = "source <(zoweave completions bash); complete -p zoweave\n".to_owned();
    let mut lines = BufReader::new(up.stdout.take().unwrap()).lines();
    while let Some(line) = lines.next_line().await.unwrap().filter(|line| !line.contains("Ctrl-C"))
    {
        if line.starts_with("  ") {
            script += &(line + "\n");
        }
    }

    let script = format!("zoweave() {{ \"$0\" \"$@\"; }}\n{script}");
    let mut shell = Command::new("bash");
    shell.args(["-ec", &script, EXECUTABLE]).current_dir(&directory).env("no_proxy", "*");
    let output = run_with_timeout(shell.output()).await.unwrap();

    let text = String::from_utf8_lossy(&output.stdout);
    assert!(text.contains("hello") && text.contains(r#""name":"alice""#), "{output:?}");
}

#[tokio::test]
async fn readme_commands_send_receive_rotate_and_resolve() {
    let directory = tempfile::tempdir().unwrap();
    let _up = start_up(directory.path(), "").await;
    let readme = std::fs::read_to_string("../../README.md").unwrap();
    let blocks = readme.split("```bash").skip(1);
    let script: String = blocks.map(|block| block.split_once("```").unwrap().0).collect();

    let script = format!("set -euo pipefail; zoweave() {{ '{EXECUTABLE}' \"$@\"; }}; {script}");
    let mut shell = Command::new("bash");
    shell.args(["-c", &script]).current_dir(&directory).kill_on_drop(true);
    let output = run_with_timeout(shell.output()).await.unwrap();

    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    for expected in [
        "hello",
        " verified",
        r#""text": "hi""#,
        r#""state":"delivered""#,
        r#":"verified""#,
        r#""sequence_number":1"#,
    ] {
        assert!(text.contains(expected), "{expected} is missing from {text}");
    }
}
