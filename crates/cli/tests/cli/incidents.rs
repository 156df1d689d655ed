//! The commands of the runbooks for keys, secrets, clones, forks and invitations.

use std::path::Path;

use serde_json::Value;
use zoweave::local::adversary::StolenIdentity;
use zoweave_client::types::{AgentInfo, AgentState};
use zoweave_client::{Agent, Client};

use crate::support::*;
use crate::traffic::Traffic;
use crate::wait_reasons::assert_reports_reason;

fn show_agent(path: &Path, name: &str) -> AgentInfo {
    let output = run_json_command(path, &format!("agent show {name} --node node-0"));
    serde_json::from_value(output).unwrap()
}

async fn wait_for_state(client: &Client, agent: &Agent, state: AgentState) {
    wait_until(async || Ok(client.get_agent(agent.name()).await?.state == state)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn emergency_rotation_replaces_the_secret_and_reports_its_spread() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(4).await;
    let path = &federation.path().to_owned();
    let traffic = Traffic::start(&alice, &bob);
    run_command(path, "agent create worker --count 20 --node node-0");
    federation.hubs[3].process.kill().await.unwrap();

    let text = run_command(path, "agent rotate --all --emergency --replace-secret --node node-0");

    assert!(
        text.ends_with("reached 3 of 4 hubs (rotations checked: 21).\nUnreachable (1): hub-3"),
        "{text}"
    );
    let secrets = std::fs::read_to_string(path.join("node-0/secrets/rotation.secret")).unwrap();
    assert_eq!(secrets.lines().count(), 2);
    traffic.stop_and_verify().await;
}

#[tokio::test]
async fn damaged_secret_is_reported_and_yields_no_agent() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(2).await;
    let path = &federation.path().to_owned();
    let secret_path = path.join("node-0/secrets/rotation.secret");
    let secret = std::fs::read_to_string(&secret_path).unwrap();
    federation.nodes[0].process.stop().await.unwrap();
    for (length, message) in [(30, "64 hexadecimal digits"), (0, "is empty")] {
        std::fs::write(&secret_path, &secret[..length]).unwrap();
        assert_command_fails(path, "node run node-0", message);
    }

    let changed_secret = format!("{}{}", u8::from(secret.starts_with('0')), &secret[1..]);
    std::fs::write(&secret_path, &changed_secret).unwrap();
    federation.nodes[0].start().await.unwrap();
    for command in ["agent create carol", "agent rotate --all --replace-secret"] {
        assert_command_fails(path, &format!("{command} --node node-0"), "cannot rotate agent");
    }
    let report = build_command(path, "doctor node-0").output().unwrap();
    assert!(!report.status.success());
    assert!(String::from_utf8_lossy(&report.stdout).contains("cannot rotate agent"));
    assert_eq!(std::fs::read_to_string(&secret_path).unwrap(), changed_secret);
    deliver_text(&alice, &bob, "needs no secret").await;

    std::fs::write(&secret_path, secret).unwrap();
    run_command(path, "agent create carol --node node-0");
}

#[tokio::test]
async fn encrypted_secret_off_the_host_is_replaced_and_recovers_a_lost_disk() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(2).await;
    let path = &federation.path().to_owned();
    std::fs::write(path.join("passphrase"), "correct passphrase\r\n").unwrap();
    run_command(
        path,
        "node export-secret node-0 secret.age --encrypt --remove --passphrase-file passphrase",
    );
    let armored = std::fs::read_to_string(path.join("secret.age")).unwrap().replace('\n', "\r\n");
    std::fs::write(path.join("secret.age"), format!("\u{feff}\r\n{armored}\r\n")).unwrap();
    let options = "--node node-0 --secret-file secret.age --passphrase-file";
    assert_command_fails(path, "agent rotate alice --node node-0", "--secret-file");
    assert_command_fails(
        path,
        &format!("agent rotate alice {options} node-0/node.toml"),
        "check the passphrase",
    );

    run_command(path, &format!("agent rotate --all --replace-secret {options} passphrase"));
    federation.nodes[0].process.kill().await.unwrap();
    run_command(path, "node restore node-0 --empty");
    std::fs::remove_file(path.join("node-0/secrets/rotation.journal")).unwrap();
    federation.nodes[0].start().await.unwrap();
    run_command(path, &format!("agent recover --all {options} passphrase"));

    let info = show_agent(path, "alice");
    assert_eq!((info.id, info.state, info.fence), (alice.id(), AgentState::Attached, 3));
    assert!(!path.join("node-0/secrets/rotation.secret").exists());
    deliver_text(&alice, &bob, "recovered").await;
}

#[tokio::test]
async fn restored_node_waits_in_needs_secret_until_the_secret_is_supplied() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(2).await;
    let path = &federation.path().to_owned();
    run_command(path, "node export-secret node-0 offline.secret --remove");
    run_command(path, "node backup node-0 backup");
    deliver_text(&bob, &alice, "after the backup").await;
    federation.nodes[0].process.stop().await.unwrap();
    run_command(path, "node restore node-0 backup");
    federation.start().await.unwrap();
    wait_for_state(alice.client(), &alice, AgentState::NeedsSecret).await;
    submit_text(&bob, &alice, "waits in the mailbox").await;

    assert_command_fails(path, "node status node-0 --wait", "1 agents cannot attach");
    let recover = "agent recover --all --node node-0";
    assert_command_fails(path, recover, "--secret-file");
    let with_other_secret = format!("{recover} --secret-file node-1/secrets/rotation.secret");
    assert_command_fails(path, &with_other_secret, "rotation secret");
    run_command(path, &format!("{recover} --secret-file offline.secret"));

    assert_eq!(receive_text(&mut start_consumer(&alice)).await, "waits in the mailbox");
}

#[tokio::test]
async fn owner_leaves_conflict_and_locks_out_a_clone_that_has_the_secret() {
    let mut federation = TestFederation::start(2, 3).await;
    let path = &federation.path().to_owned();
    let (alice, bob) =
        tokio::join!(federation.open_agent(0, "alice"), federation.open_agent(1, "bob"));
    federation.nodes[0].process.stop().await.unwrap();
    federation.nodes[2].process.replace_data_with(&path.join("node-0/data")).await.unwrap();
    let [secret, copy] =
        [0, 2].map(|index| federation.nodes[index].directory.rotation_secret_path());
    std::fs::copy(secret, copy).unwrap();
    federation.nodes[2].start().await.unwrap();
    federation.nodes[0].start().await.unwrap();
    let clone = &federation.nodes[2].client;
    wait_for_state(alice.client(), &alice, AgentState::Conflict).await;

    assert_command_fails(path, "agent create alice --node node-0", "is in state conflict");
    assert_reports_reason(path, "receive alice", "is in state conflict").await;

    run_command(path, "agent recover --all --node node-0");
    wait_for_state(clone, &alice, AgentState::Conflict).await;
    run_command(path, "agent recover --all --node node-2");
    wait_for_state(alice.client(), &alice, AgentState::Conflict).await;

    run_command(path, "agent rotate --all --emergency --replace-secret --node node-0");
    wait_for_state(clone, &alice, AgentState::Conflict).await;
    for command in ["recover", "rotate --emergency --replace-secret"] {
        let arguments = format!("agent {command} --all --node node-2");
        assert_command_fails(path, &arguments, "is in state conflict");
    }
    deliver_text(&alice, &bob, "from the owner").await;
    deliver_text(&bob, &alice, "to the owner").await;
}

#[tokio::test]
async fn frozen_identity_yields_evidence_and_is_replaced_under_its_alias() {
    let (federation, alice, bob) = TestFederation::start_with_agents(3).await;
    let (path, hubs) = (federation.path(), federation.federation.hubs());
    run_command(path, &format!("contact add alice {} --node node-1", alice.address()));
    run_command(path, "agent rotate alice --node node-0");
    deliver_text(&bob, &alice, "before the fork").await;
    let info = show_agent(path, "alice");
    let stolen = StolenIdentity::read_from_node(&federation.nodes[0], &info, hubs[0].id).unwrap();
    stolen.show_fork(&hubs[2]).await.unwrap();
    wait_for_state(alice.client(), &alice, AgentState::Duplicitous).await;
    wait_until(async || Ok(!bob.client().list_evidence().await?.is_empty())).await;

    let id = alice.id().to_string();
    for node in ["node-0", "node-1"] {
        assert_eq!(run_json_command(path, &format!("evidence list --node {node}"))[0]["id"], id);
        save_command_output(path, &format!("evidence export {id} --node {node}"), "fork.cesr");
        assert_eq!(run_json_command(path, "evidence verify fork.cesr")["prefix"], id);
    }
    assert_command_fails(path, "send --from bob alice hello --wait --node node-1", "duplicitous");

    run_command(path, "agent rotate --all --emergency --replace-secret --node node-0");
    let address = run_command(path, "agent create alice-2 --node node-0");
    run_command(path, &format!("contact add alice {address} --replace --node node-1"));
    run_command(path, "send --from bob alice welcome --node node-1");
    let mut consumer = start_consumer(&federation.open_agent(0, "alice-2").await);
    assert_eq!(receive_text(&mut consumer).await, "welcome");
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

    wait_until(async || {
        let reason = federation.nodes[0].client.get_agent(&"alice".parse()?).await?.wait_reason;
        Ok(reason.is_some_and(|reason| reason.contains("revoked")))
    })
    .await;
    save_command_output(path, "hub invite hub-0", "node-0/secrets/invitation");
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

#[tokio::test]
async fn alert_of_a_flood_names_the_invitation_to_revoke() {
    let mut federation = TestFederation::start(2, 1).await;
    let path = &federation.path().to_owned();
    let config_path = path.join("hub-0/hub.toml");
    let config = std::fs::read_to_string(&config_path).unwrap();
    let limits = "rate_limits = { agent_burst = 1, agents_per_second = 1 }";
    std::fs::write(config_path, format!("{limits}\n{config}")).unwrap();
    federation.hubs[0].process.stop().await.unwrap();
    federation.hubs[0].start().await.unwrap();

    let output = build_command(path, "agent create flooder --count 200 --node node-0").output();
    let errors = String::from_utf8(output.unwrap().stderr).unwrap();
    assert_eq!(errors.matches("(backpressure)").count(), 1, "{errors}");
    let log = std::fs::read_to_string(federation.nodes[0].process.log_path()).unwrap();
    assert!((1..50).contains(&log.matches("refused a login").count()), "{log}");

    let alerts = run_command(path, "hub alerts hub-0");
    let mut words = alerts.split_whitespace().skip_while(|word| *word != "invitation");
    let id = words.nth(1).unwrap();
    assert!(run_command(path, "hub invitations hub-0").contains(id));

    std::fs::remove_dir_all(path.join("hub-0/secrets/invitations")).unwrap();
    let revocation = run_command(path, &format!("hub revoke hub-0 {id} --unlisted"));
    assert!(revocation.contains("closed 1 links"), "{revocation}");
}
