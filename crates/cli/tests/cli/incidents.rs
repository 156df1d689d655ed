//! The commands of the runbooks for keys, secrets, moves and invitations.

use std::path::Path;

use serde_json::Value;
use zoweave::local::retry_until_ok;
use zoweave_client::types::{AgentInfo, AgentState};

use crate::support::*;

fn show_agent(path: &Path, name: &str) -> AgentInfo {
    serde_json::from_str(&run_command(path, &format!("agent show {name} --node node-0 --json")))
        .unwrap()
}

fn save_invitation(path: &Path, hub: &str, file_name: &str) {
    std::fs::write(
        path.join(file_name),
        run_command(path, &format!("hub invite {hub} --label test")),
    )
    .unwrap();
}

#[tokio::test]
async fn emergency_rotation_replaces_the_secret_and_reports_its_spread() {
    let mut federation = TestFederation::start(4, 2).await;
    let path = &federation.path().to_owned();
    let (alice, bob) =
        (federation.open_agent(0, "alice").await, federation.open_agent(1, "bob").await);
    run_command(path, "agent create worker --count 20 --node node-0");
    federation.hubs[3].process.kill().await.unwrap();

    let text = run_command(path, "agent rotate --all --emergency --replace-secret --node node-0");

    assert!(
        text.ends_with("reached 3 of 4 hubs (rotations checked: 21).\nUnreachable (1): hub-3"),
        "{text}"
    );
    let secrets = std::fs::read_to_string(path.join("node-0/secrets/rotation.secret")).unwrap();
    assert_eq!(secrets.lines().count(), 2);
    deliver_text(&alice, &bob, "signed with the new key").await;
}

#[tokio::test]
async fn encrypted_secret_off_the_host_is_replaced_and_recovers_a_lost_disk() {
    let mut federation = TestFederation::start(2, 2).await;
    let path = &federation.path().to_owned();
    let (alice, bob) =
        (federation.open_agent(0, "alice").await, federation.open_agent(1, "bob").await);
    std::fs::write(path.join("passphrase"), "correct passphrase\r\n").unwrap();
    run_command(
        path,
        "node export-secret node-0 secret.age --encrypt --remove --passphrase-file passphrase",
    );
    let options = "--node node-0 --secret-file secret.age --passphrase-file";
    assert_command_fails(path, "agent rotate alice --node node-0", "--secret-file");
    assert_command_fails(
        path,
        &format!("agent rotate alice {options} node-0/node.toml"),
        "check the passphrase",
    );

    run_command(path, &format!("agent rotate --all --replace-secret {options} passphrase"));
    federation.nodes[0].process.kill().await.unwrap();
    std::fs::remove_dir_all(path.join("node-0/data")).unwrap();
    std::fs::remove_file(path.join("node-0/secrets/rotation.journal")).unwrap();
    federation.nodes[0].start().await.unwrap();
    run_command(path, &format!("agent recover --all {options} passphrase"));

    let info = show_agent(path, "alice");
    assert_eq!((info.id, info.state, info.fence), (alice.id(), AgentState::Attached, 3));
    assert!(!path.join("node-0/secrets/rotation.secret").exists());
    deliver_text(&alice, &bob, "recovered").await;
}

#[tokio::test]
async fn agents_move_under_traffic_leave_a_dead_hub_and_retire() {
    let mut federation = TestFederation::start(4, 2).await;
    let path = &federation.path().to_owned();
    let (alice, bob) =
        (federation.open_agent(0, "alice").await, federation.open_agent(1, "bob").await);
    save_invitation(path, "hub-2", "first");
    save_invitation(path, "hub-3", "second");

    let mut command = build_command(path, "agent move alice --invitation-file first --node node-0");
    let move_task = tokio::task::spawn_blocking(move || command.output().unwrap());
    while !move_task.is_finished() {
        deliver_text(&bob, &alice, "during the move").await;
    }
    let output = move_task.await.unwrap();
    assert!(output.status.success() && output.stdout.ends_with(b"@hub-2\n"), "{output:?}");

    federation.hubs[2].process.kill().await.unwrap();
    let text = run_command(
        path,
        "agent move --all --without-old-hub --invitation-file second --node node-0",
    );
    assert!(text.ends_with("@hub-3"), "{text}");
    deliver_text(&alice, &bob, "from the new hub").await;
    deliver_text(&bob, &alice, "to the original address").await;
    assert_eq!(list_node_alerts(alice.client()).await, []);

    assert_command_fails(path, "agent retire alice --node node-0", "--yes");
    assert_eq!(run_command(path, "agent retire alice --yes --node node-0"), "alice retired");
}

#[tokio::test]
async fn revocation_of_an_invitation_survives_a_hub_restore() {
    let mut federation = TestFederation::start(2, 1).await;
    let path = &federation.path().to_owned();
    federation.open_agent(0, "alice").await;
    federation.hubs[0].process.copy_data_to(&path.join("backup")).unwrap();
    assert_command_fails(path, "hub revoke hub-0 0123456789abcdef", "is not listed");
    let invitation = std::fs::read_to_string(path.join("node-0/secrets/invitation")).unwrap();

    assert!(
        run_command(path, &format!("hub revoke hub-0 {invitation}")).contains("closed 1 links")
    );
    federation.nodes[0].process.stop().await.unwrap();
    federation.hubs[0].process.replace_data_with(&path.join("backup")).await.unwrap();
    federation.hubs[0].start().await.unwrap();
    federation.nodes[0].process.start().unwrap();

    retry_until_ok(async || {
        let reason = federation.nodes[0].client.get_agent(&"alice".parse()?).await?.wait_reason;
        anyhow::ensure!(
            reason.as_ref().is_some_and(|reason| reason.contains("revoked")),
            "{reason:?}"
        );
        Ok(())
    })
    .await
    .unwrap();
    save_invitation(path, "hub-0", "node-0/secrets/invitation");
    federation.nodes[0].process.stop().await.unwrap();
    federation.nodes[0].start().await.unwrap();
    assert_eq!(show_agent(path, "alice").state, AgentState::Attached);
    let records: Vec<Value> =
        serde_json::from_str(&run_command(path, "hub invitations hub-0 --json")).unwrap();
    assert_eq!(
        records.iter().map(|record| record["revoked_at"].is_null()).collect::<Vec<_>>(),
        [false, true]
    );
}
