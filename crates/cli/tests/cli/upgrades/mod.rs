//! Opens the directories that `scripts/create-store-fixture` archived for each store format.

mod archives;
mod coverage;
mod history;

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use zoweave::local::retry_until_ok;
use zoweave_client::types::{SendRequest, TaskState};
use zoweave_runtime::store::{Migration, Snapshot, disk, migrate_store};

use self::archives::{extract_files, open_archives};
use crate::support::*;

const RELEASED_FORMAT_VERSIONS: [u32; 3] = [1, 2, 3];

async fn extract_fixture(version: u32) -> TestFederation {
    open_archives(version, &["", "-backups"], 2).await
}

/// No intact hub can supply what a backup lacks. This is a group restore, so the restored nodes need
/// `--lost-rotations`, and their tasks and waiting mail fail.
async fn check_restore_of_all_processes(version: u32) {
    let mut federation = extract_fixture(version).await;
    for (role, index) in [("hub", 0), ("hub", 1), ("node", 0), ("node", 1)] {
        let arguments = format!("{role} restore {role}-{index} backups/{role}-{index}");
        run_command(federation.path(), &arguments);
    }
    let [first_hub, second_hub] = &mut federation.hubs[..] else { unreachable!() };
    tokio::try_join!(first_hub.start(), second_hub.start()).unwrap();
    let status = run_json_command(federation.path(), "hub status hub-1");
    assert!(status["backlog"]["total"]["envelope_count"].as_u64() >= Some(1), "{status}");

    for (index, name, stored_number) in [(1, "bob", 0), (0, "alice", 2)] {
        federation.nodes[index].process.start().unwrap();
        let (client, name) = (federation.nodes[index].client.clone(), name.parse().unwrap());
        retry_until_ok(async || {
            let reason = client.get_agent(&name).await?.wait_reason.unwrap_or_default();
            anyhow::ensure!(reason.contains("--lost-rotations"), "wait_reason is {reason:?}");
            Ok(())
        })
        .await
        .unwrap();
        let arguments = format!("agent recover --all --lost-rotations 1 --node node-{index}");
        run_command(federation.path(), &arguments);
        assert!(client.get_agent(&name).await.unwrap().fence >= stored_number + 2);
    }
    let rules = run_json_command(federation.path(), "contact list-rules --node node-1");
    assert_eq!(rules[0]["access"], "block");
    let (alice, bob) =
        (federation.open_agent(0, "alice").await, federation.open_agent(1, "bob").await);
    submit_text(&alice, &bob, "after the upgrade").await;
    assert_eq!(receive_text(&mut start_consumer(&bob)).await, "after the upgrade");
    assert!(alice.client().list_tasks(None).await.unwrap().is_empty());
    assert_eq!(bob.client().list_tasks(None).await.unwrap()[0].state, TaskState::Failed);
    federation.stop().await.unwrap();
}

#[tokio::test]
async fn stores_and_backups_of_each_format_version_keep_their_contents() {
    for version in RELEASED_FORMAT_VERSIONS {
        check_restore_of_all_processes(version).await;
    }
    let cases =
        RELEASED_FORMAT_VERSIONS.map(|version| [None, Some(0), Some(1)].map(|hub| (version, hub)));
    for (version, restored_hub) in cases.concat() {
        let mut federation = extract_fixture(version).await;
        if let Some(hub) = restored_hub {
            for (role, index) in [("hub", hub), ("node", 0), ("node", 1)] {
                let arguments = format!("{role} restore {role}-{index} backups/{role}-{index}");
                run_command(federation.path(), &arguments);
            }
        }
        let [first_hub, second_hub] = &mut federation.hubs[..] else { unreachable!() };
        tokio::try_join!(first_hub.start(), second_hub.start()).unwrap();
        federation.nodes[1].start().await.unwrap();

        // Alice's node is still down, so these come from the other three stores.
        let bob = federation.open_agent(1, "bob").await;
        let mut consumer = start_consumer(&bob);
        assert_eq!(receive_text(&mut consumer).await, "in the mailbox");
        let identity = bob.client().resolve_identity(&"alice".parse().unwrap()).await.unwrap();
        assert_eq!(identity.key_state.unwrap().tip.sequence_number, 2);
        let rules = run_json_command(federation.path(), "contact list-rules --node node-1");
        assert_eq!(rules[0]["access"], "block");

        federation.start().await.unwrap();
        let alice = federation.open_agent(0, "alice").await;
        assert_eq!(receive_text(&mut consumer).await, "in the outbox");
        assert_eq!(receive_text(&mut start_consumer(&alice)).await, "in the inbox");
        let mut repeated = SendRequest::new(bob.address().clone(), "delivered");
        repeated.idempotency_key = Some("first".into());
        run_with_timeout(alice.send(repeated)).await.unwrap();
        run_command(federation.path(), "agent rotate alice --node node-0");
        submit_text(&alice, &bob, "after the upgrade").await;
        assert_eq!(receive_text(&mut consumer).await, "after the upgrade");
        for client in [alice.client(), bob.client()] {
            assert_eq!(client.list_tasks(None).await.unwrap()[0].state, TaskState::Submitted);
            assert_eq!(list_node_alerts(client).await, []);
        }
        federation.stop().await.unwrap();
    }
}

#[tokio::test]
async fn open_task_of_each_format_version_continues_through_its_transcript() {
    for version in RELEASED_FORMAT_VERSIONS {
        let mut federation = extract_fixture(version).await;
        federation.start().await.unwrap();
        let (alice, bob) =
            (federation.open_agent(0, "alice").await, federation.open_agent(1, "bob").await);
        let task =
            bob.resume_task(bob.client().list_tasks(None).await.unwrap()[0].id).await.unwrap();
        task.send_update(None, "input".into()).await.unwrap();
        let server = alice.build_server().on_task(|_, task| async move {
            Ok(task.receive_update().await?.ok_or("no input")?.payload)
        });
        let _server = server.start();
        let result = run_with_timeout(task.wait_for_result()).await.unwrap();
        assert_eq!(result.payload.as_text(), Some("input"), "version {version}");
    }
}

#[tokio::test]
async fn upgrade_delivers_the_mail_that_waited_at_each_hop() {
    for version in RELEASED_FORMAT_VERSIONS {
        let mut federation = open_archives(version, &["-six-hubs"], 6).await;
        federation.nodes[0].process.start().unwrap();
        let (client, query) = (federation.nodes[0].client.clone(), Default::default());
        let pending =
            retry_until_ok(async || Ok(client.list_messages(&query).await?.items)).await.unwrap();
        assert_eq!(pending.len(), 16);
        federation.start().await.unwrap();

        let sender = federation.open_agent(0, "agent-0").await;
        for index in 1..6 {
            let recipient = federation.open_agent(index, &format!("agent-{index}")).await;
            submit_text(&sender, &recipient, "new").await;
            let expected_texts = match index {
                1 => &["task", "message 1", "message 2", "message 3", "new"][..],
                4 => &["new"],
                _ => &["message 1", "message 2", "message 3", "new"],
            };
            let mut consumer = start_consumer(&recipient);
            for expected in expected_texts {
                assert_eq!(receive_text(&mut consumer).await, *expected, "agent-{index}");
            }
            consumer.close().await.unwrap();
            assert_eq!(list_node_alerts(recipient.client()).await, []);
        }
        for message in pending {
            run_with_timeout(sender.wait_for_outcome(message.outcome.id)).await.unwrap();
        }
        assert_eq!(client.list_tasks(None).await.unwrap()[0].state, TaskState::Submitted);
        assert_eq!(list_node_alerts(&client).await, []);
    }
}

/// Returns whether `strace` killed the process before it had opened and migrated its store.
fn run_until_call(role: &str, directory: &Path, system_call: &str, call_number: usize) -> bool {
    let mut command = Command::new("strace");
    command.args(["--follow-forks", "--output=/dev/null"]).arg(format!("--trace={system_call}"));
    command.arg(format!("--inject={system_call}:signal=KILL:when={call_number}"));
    command.args([EXECUTABLE, role, "run", "--stop-on-stdin-close"]).arg(directory);
    command.envs(["ZOWEAVE_LISTEN", "ZOWEAVE_ADMIN_LISTEN"].map(|name| (name, "127.0.0.1:0")));
    command.env("ZOWEAVE_LOG", "debug").stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    let has_opened_store = lines.any(|line| line.unwrap().contains("opened the store"));
    let status = child.wait().unwrap();
    assert!(has_opened_store || status.code().is_none(), "the {role} failed with {status}");
    !has_opened_store
}

async fn read_migrated_rows(directory: &Path, migrations: &[Migration]) -> Snapshot {
    let (mut store, mut writer) = disk::open_store(&directory.join("data")).unwrap();
    migrate_store(&mut store, &mut writer, migrations).await.unwrap();
    store.take_snapshot().unwrap()
}

async fn check_kills_during_migration(version: u32, suffix: &str, names: &[&str]) {
    let extract = || extract_files(version, &[suffix]);
    for name in names {
        let (role, migrations) = match name.starts_with("hub") {
            true => ("hub", zoweave_hub::MIGRATIONS),
            false => ("node", zoweave_node::MIGRATIONS),
        };
        let expected = read_migrated_rows(&extract().path().join(name), migrations).await;
        for system_call in ["pwrite64", "fdatasync", "fsync", "/^rename"] {
            for call_number in 1.. {
                let fixture = extract();
                let directory = &fixture.path().join(name);
                if !run_until_call(role, directory, system_call, call_number) {
                    assert!(call_number > 1, "the migration makes no call of {system_call}");
                    break;
                }
                let rows = read_migrated_rows(directory, migrations).await;
                assert!(rows == expected, "{name}, killed at {system_call} {call_number}");
            }
        }
    }
}

#[tokio::test]
async fn migration_yields_the_same_rows_after_a_kill_at_any_write() {
    check_kills_during_migration(1, "", &["hub-1", "node-0"]).await;
}

#[tokio::test]
async fn migration_of_logs_and_tasks_yields_the_same_rows_after_a_kill_at_any_write() {
    check_kills_during_migration(3, "-killed", &["hub-2", "node-0", "node-1"]).await;
}
