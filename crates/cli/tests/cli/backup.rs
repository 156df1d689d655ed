//! The backup, restore and repair runbooks, with their commands.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use zoweave::local::{LocalHub, LocalNode};
use zoweave_protocol::AlertKind;

use crate::support::*;
use crate::traffic::Traffic;

type Damage = fn(&mut Vec<u8>);

const BIT_FLIPS: Damage = |bytes| bytes.iter_mut().skip(120).step_by(7).for_each(|byte| *byte ^= 1);
const TRUNCATION: Damage = |bytes| bytes.truncate(120);

/// Damages every file that holds rows.
fn damage_store(directory: &Path, damage: Damage) {
    for path in list_entries(directory) {
        if !path.ends_with("FORMAT") && !path.ends_with("backup.json") {
            let mut bytes = std::fs::read(&path).unwrap();
            damage(&mut bytes);
            std::fs::write(path, bytes).unwrap();
        }
    }
}

fn list_entries(directory: &Path) -> BTreeSet<PathBuf> {
    directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn hub_backup_restore_and_rolling_restart_lose_no_message() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(3).await;
    let traffic = Traffic::start(&alice, &bob);
    run_command(federation.path(), "hub backup hub-1 backups/hub");
    run_command(federation.path(), "agent rotate bob --node node-1");

    federation.hubs[1].process.kill().await.unwrap();
    run_command(federation.path(), "hub restore hub-1 backups/hub");
    federation.hubs[1].process.start().unwrap();
    run_command(federation.path(), "hub status hub-1 --wait");
    for index in 0..3 {
        federation.hubs[index].process.stop().await.unwrap();
        federation.hubs[index].process.start().unwrap();
        run_command(federation.path(), &format!("hub status hub-{index} --wait"));
    }
    for index in 0..2 {
        run_command(federation.path(), &format!("node status node-{index} --wait"));
        federation.nodes[index].process.stop().await.unwrap();
        federation.nodes[index].process.start().unwrap();
    }

    traffic.stop_and_verify().await;
}

#[tokio::test]
async fn node_restore_checks_the_backup_and_keeps_the_previous_data() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(3).await;
    let root = &federation.path().to_owned();
    for arguments in [
        "node backup node-1 intact",
        "node backup node-1 damaged",
        "node backup node-0 other",
        "hub backup hub-1 hub",
    ] {
        run_command(root, arguments);
    }
    damage_store(&root.join("damaged"), BIT_FLIPS);
    deliver_text(&alice, &bob, "after the backup").await;

    assert!(run_command(root, "backup verify hub").contains("a backup of the hub with key"));
    assert!(run_json_command(root, "backup verify intact")["owner"]["node"].is_array());
    assert!(run_json_command(root, "backup verify node-1/data")["owner"].is_null());
    assert_command_fails(root, "backup verify damaged", "the store is corrupt");
    let entries = list_entries(&root.join("node-1"));
    assert_command_fails(root, "node backup node-1 intact", "already exists");
    assert_command_fails(root, "node restore node-1 intact", "stop the process");
    federation.nodes[1].process.stop().await.unwrap();
    assert_command_fails(root, "node restore node-1 damaged", "the store is corrupt");
    assert_command_fails(root, "node restore node-1 hub", "not of a node");
    assert_command_fails(root, "node restore node-1 other", "another rotation secret");
    assert_command_fails(root, "node restore node-1 missing", "holds no store");
    assert_eq!(list_entries(&root.join("node-1")), entries);

    let mut restore = build_command(root, "node restore node-1 intact --wait");
    let restore = restore.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let has_kept_previous_data = async || {
        let is_previous = |path: &PathBuf| path.to_string_lossy().contains("data.replaced-");
        let previous = list_entries(&root.join("node-1")).into_iter().find(is_previous);
        let has_store = |path: PathBuf| path.join("FORMAT").exists();
        Ok(previous.is_some_and(has_store) && has_store(root.join("node-1/data")))
    };
    wait_until(has_kept_previous_data).await;
    federation.nodes[1].start().await.unwrap();
    let progress = String::from_utf8(restore.wait_with_output().unwrap().stderr).unwrap();
    assert!(progress.contains("1 of 1 agents have a new key from a recovery"), "{progress}");
    assert_eq!(list_node_alerts(bob.client()).await, [AlertKind::Restored]);
    deliver_text(&alice, &bob, "after the restore").await;
}

#[tokio::test]
async fn process_without_its_volume_refuses_to_start_and_loses_nothing() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(2).await;
    let root = &federation.path().to_owned();
    federation.stop().await.unwrap();
    for name in ["hub-1", "node-1"] {
        let (data_directory, volume) = (&root.join(name).join("data"), &root.join("volume"));
        std::fs::rename(data_directory, volume).unwrap();
        for _without_and_with_mount_point in 0..2 {
            let error = federation.start().await.unwrap_err().to_string();
            assert!(error.contains("data holds no store"), "{error}");
            std::fs::create_dir_all(data_directory).unwrap();
        }
        // It fails unless the directory is still empty.
        std::fs::rename(volume, data_directory).unwrap();
    }

    federation.start().await.unwrap();
    deliver_text(&alice, &bob, "with the volume").await;
    assert_eq!(list_node_alerts(bob.client()).await, []);
}

#[tokio::test]
async fn damaged_stores_are_refused_and_repaired_without_a_backup() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(3).await;
    let root = &federation.path().to_owned();
    for (role, damage) in
        [("hub", BIT_FLIPS), ("hub", TRUNCATION), ("node", BIT_FLIPS), ("node", TRUNCATION)]
    {
        match role {
            "hub" => federation.hubs[1].process.stop().await.unwrap(),
            _ => federation.nodes[1].process.stop().await.unwrap(),
        }
        damage_store(&root.join(format!("{role}-1/data")), damage);
        let error = federation.start().await.unwrap_err().to_string();
        assert!(
            error.contains("exit status: 1") && error.contains("runbooks/repair.md"),
            "{error}"
        );

        run_command(root, &format!("{role} restore {role}-1 --empty"));
        federation.start().await.unwrap();
        deliver_text(&alice, &bob, &format!("after the repair of the {role}")).await;
    }
}

#[tokio::test]
async fn new_host_recovers_the_agents_and_their_mail_from_the_rotation_secret_alone() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(2).await;
    let root = &federation.path().to_owned();
    run_command(root, "node export-secret node-1 offline.secret");
    run_command(root, "agent create worker --count 20 --node node-1");
    run_command(root, "agent rotate bob --node node-1");
    let list_addresses = || {
        let agents = run_json_command(root, "agent list --node node-1");
        Vec::from_iter(agents.as_array().unwrap().iter().map(|agent| agent["address"].clone()))
    };
    let expected_addresses = list_addresses();
    federation.nodes[1].process.stop().await.unwrap();
    std::fs::remove_dir_all(root.join("node-1")).unwrap();
    let message = submit_text(&alice, &bob, "while the host was lost").await;
    let hub = &federation.hubs[1].admin;
    wait_until(async || Ok(hub.get_status().await?.backlog.total.envelope_count == 1)).await;

    std::fs::create_dir_all(root.join("node-1/secrets")).unwrap();
    std::fs::copy(root.join("offline.secret"), root.join("node-1/secrets/rotation.secret"))
        .unwrap();
    save_command_output(root, "hub invite hub-1", "invitation.txt");
    let files = "--federation federation.json --invitation-file invitation.txt";
    let listen = federation.nodes[1].directory.listen;
    run_command(root, &format!("node init node-1 {files} --listen {listen}"));
    federation.nodes[1] = LocalNode::open(EXECUTABLE.as_ref(), &root.join("node-1")).unwrap();
    federation.start().await.unwrap();

    assert_eq!(list_addresses(), expected_addresses);
    assert!(run_command(root, "doctor node-1").contains("only the owner can access"));
    let mut consumer = start_consumer(&federation.open_agent(1, "bob").await);
    assert_eq!(receive_text(&mut consumer).await, "while the host was lost");
    run_with_timeout(alice.wait_for_outcome(message)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn new_host_recovers_a_hub_from_its_key_alone_under_traffic() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(3).await;
    let traffic = Traffic::start(&alice, &bob);
    let root = &federation.path().to_owned();
    run_command(root, "agent rotate bob --node node-1");
    let hub = &mut federation.hubs[1];
    hub.process.kill().await.unwrap();
    let key = std::fs::read(hub.directory.key_path()).unwrap();
    std::fs::remove_dir_all(root.join("hub-1")).unwrap();

    std::fs::create_dir_all(root.join("hub-1/secrets")).unwrap();
    std::fs::write(hub.directory.key_path(), key).unwrap();
    let (listen, admin_listen) = (hub.directory.listen, hub.directory.admin_listen);
    let addresses = format!("--listen {listen} --admin-listen {admin_listen}");
    run_command(root, &format!("hub init hub-1 --name hub-1 --operator operator-1 {addresses}"));
    std::fs::copy(root.join("federation.json"), root.join("hub-1/federation.json")).unwrap();
    *hub = LocalHub::open(EXECUTABLE.as_ref(), &root.join("hub-1")).unwrap();
    hub.start().await.unwrap();

    traffic.stop_and_verify().await;
}

#[test]
fn path_that_is_not_local_is_refused_and_creates_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let commands = [
        "hub backup hub PATH",
        "node backup node PATH",
        "hub restore hub PATH",
        "node restore node PATH",
        "backup verify PATH",
        "node export-secret node PATH",
        "receive alice --output-file PATH",
        "federation init federation.json --maintainer-key PATH",
        "federation init PATH --maintainer-key key",
    ];
    for path in ["s3://bucket/key", "file:///backup", "user@host:/backup", "-", "~/backup"] {
        for command in commands.map(|command| command.replace("PATH", path)) {
            let takes_bucket = command.contains("backup ") || command.contains("restore ");
            let expected = match path.starts_with("s3:") && takes_bucket {
                true if command.contains("verify") => "needs --directory",
                true => ".toml does not exist",
                false => "expected a local path",
            };
            assert_command_fails(directory.path(), &command, expected);
        }
    }
    assert_eq!(list_entries(directory.path()), BTreeSet::new());

    run_command(directory.path(), "federation init 12:00.json --maintainer-key ./-");
    assert_eq!(list_entries(directory.path()).len(), 2);
}
