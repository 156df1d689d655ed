//! docs/runbooks/survive-a-lost-hub.md and replace-a-hub-key.md, with messages flowing throughout.

use std::io::Write;
use std::path::Path;

use tokio::task::block_in_place;
use zoweave::local::{LocalHub, ReservedPorts, Topology};
use zoweave_client::{Agent, Client};
use zoweave_protocol::AlertKind;

use crate::support::*;
use crate::traffic::Traffic;

/// Starts six hubs and three nodes, with `alice` on `node-0` and `bob` on `node-1`.
async fn start_with_short_notices() -> (TestFederation, Agent, Agent) {
    let topology = Topology { hub_count: 6, node_count: 3 };
    let mut federation = TestFederation::open(tempfile::tempdir().unwrap(), topology);
    let hubs = (0..6).map(|index| format!("hub-{index}/hub.toml"));
    for name in hubs.chain((0..3).map(|index| format!("node-{index}/node.toml"))) {
        let file = std::fs::OpenOptions::new().append(true).open(federation.path().join(name));
        writeln!(file.unwrap(), "notice_ttl = '30s'").unwrap();
    }
    federation.start().await.unwrap();
    let (alice, bob) =
        tokio::join!(federation.open_agent(0, "alice"), federation.open_agent(1, "bob"));
    (federation, alice, bob)
}

fn add_fallback(directory: &Path, hub: &str) {
    save_command_output(directory, &format!("hub invite {hub}"), "fallback.txt");
    run_command(directory, "node fallback add node-0 --invitation-file fallback.txt");
}

fn publish_change(directory: &Path, command: &str, argument: &str) {
    block_in_place(|| {
        run_command(directory, &format!("federation {command} federation.json {argument}"));
        run_command(directory, "federation sign federation.json --maintainer-key maintainer.key");
        run_command(directory, "federation publish federation.json");
    })
}

fn run_doctor(directory: &Path, node: &str) -> String {
    let output = block_in_place(|| build_command(directory, &format!("doctor {node}")).output());
    String::from_utf8(output.unwrap().stdout).unwrap()
}

async fn wait_for_address(agent: &Agent, hub: &str) {
    wait_until(async || {
        let info = agent.client().get_agent(agent.name()).await?;
        Ok(info.witnessed && info.address.to_string() == format!("{}@{hub}", agent.id()))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn agents_of_a_node_with_a_standby_outlive_their_hub() {
    let (mut federation, alice, bob) = start_with_short_notices().await;
    let directory = &federation.path().to_owned();
    let standby = federation.add_standby(EXECUTABLE.as_ref(), 0).await.unwrap();
    let urls = [0, standby].map(|index| federation.nodes[index].client.url().to_owned());
    let client =
        Client::new(&urls.join(","), &run_command(directory, "node token node-0")).unwrap();
    let alice = client.open_agent(alice.name().as_str()).await.unwrap();
    add_fallback(directory, "hub-3");
    let report = run_doctor(directory, "node-0");
    assert!(
        report.contains("hub-3 accepts the invitation") && report.contains("notice expires in"),
        "{report}"
    );
    let traffic = Traffic::start(&alice, &bob);

    federation.hubs.remove(0).process.kill().await.unwrap();
    wait_for_address(&alice, "hub-3").await;

    assert_eq!(list_node_alerts(&client).await, [AlertKind::Evacuation]);
    assert!(run_doctor(directory, "node-0").contains("the only fallback hub is now the home hub"));
    publish_change(directory, "remove-hub", "hub-0");
    wait_until(async || Ok(client.get_replicas().await?.is_complete())).await;
    federation.nodes[0].process.kill().await.unwrap();
    traffic.stop_and_verify_messages().await;
    // `alice.address()` still names hub-0.
    deliver_text(&federation.open_agent(2, "carol").await, &alice, "first contact").await;
    run_command(
        directory,
        &format!("resolve {} --federation federation.json --check", alice.address()),
    );
    assert_eq!(client.get_agent(alice.name()).await.unwrap().fence, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn node_without_its_secret_asks_its_operator_to_move_the_agents() {
    let (mut federation, alice, bob) = start_with_short_notices().await;
    let directory = &federation.path().to_owned();
    add_fallback(directory, "hub-3");
    run_command(directory, "node export-secret node-0 secret.txt --remove");
    assert!(run_doctor(directory, "node-0").contains("without its rotation secret"));
    deliver_text(&bob, &alice, "before").await;

    federation.hubs[0].process.kill().await.unwrap();
    wait_until(async || Ok(list_node_alerts(alice.client()).await == [AlertKind::MoveRequired]))
        .await;

    assert!(run_doctor(directory, "node-0").contains("restore the home hub or move the agents"));
    let options = "--invitation-file fallback.txt --secret-file secret.txt --node node-0";
    block_in_place(|| run_command(directory, &format!("agent move --all {options}")));
    deliver_text(&bob, &alice, "after").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn hub_gets_a_new_key_and_keeps_its_name() {
    let (mut federation, alice, bob) = start_with_short_notices().await;
    let (directory, traffic) = (&federation.path().to_owned(), Traffic::start(&alice, &bob));
    let mut ports = ReservedPorts::default();
    let [listen, admin_listen] = [(); 2].map(|()| ports.reserve_free_address().unwrap());
    let options = format!("--operator operator-0 --listen {listen} --admin-listen {admin_listen}");
    run_command(directory, &format!("hub init new-hub --name hub-0 {options}"));
    let config = std::fs::OpenOptions::new().append(true).open(directory.join("new-hub/hub.toml"));
    writeln!(config.unwrap(), "notice_ttl = '30s'").unwrap();
    add_fallback(directory, "new-hub");

    publish_change(directory, "replace-hub", "new-hub/hub.json");
    std::fs::copy(federation.federation_path(), directory.join("new-hub/federation.json")).unwrap();
    let mut successor = LocalHub::open(EXECUTABLE.as_ref(), &directory.join("new-hub")).unwrap();
    successor.start().await.unwrap();
    wait_until(async || Ok(alice.client().get_agent(alice.name()).await?.tip.sequence_number == 2))
        .await;
    wait_for_address(&alice, "hub-0").await;
    publish_change(directory, "remove-hub", "hub-0-replaced");
    std::mem::replace(&mut federation.hubs[0], successor).process.stop().await.unwrap();

    traffic.stop_and_verify_messages().await;
    deliver_text(&federation.open_agent(2, "carol").await, &alice, "first contact").await;
    assert_eq!(list_node_alerts(alice.client()).await.last(), Some(&AlertKind::Evacuation));
}

#[tokio::test]
async fn fallback_commands_refuse_bad_input() {
    let federation = TestFederation::start(2, 1).await;
    let directory = federation.path();
    let add = "node fallback add node-0 --invitation-file fallback.txt";
    save_command_output(directory, "hub invite hub-0", "fallback.txt");
    assert_command_fails(directory, add, "the node's home hub hub-0");
    assert_command_fails(directory, "node fallback remove node-0 hub-1", "no fallback invitation");

    let invitation = run_json_command(directory, "hub invite hub-1");
    let text = format!("\u{feff}{}\r\n", invitation["invitation"].as_str().unwrap());
    std::fs::write(directory.join("fallback.txt"), text).unwrap();
    assert!(run_command(directory, add).contains("hub-1"));
    run_command(directory, &format!("hub revoke hub-1 {}", invitation["id"].as_str().unwrap()));
    assert!(
        run_command(directory, "doctor node-0").contains("hub-1 has not accepted the invitation")
    );
    run_command(directory, "node fallback remove node-0 HUB-1");
    assert_eq!(run_json_command(directory, "node fallback list node-0"), serde_json::json!([]));
}
