//! A node with standbys, as docs/runbooks/replicas.md operates it.

use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use tokio::task::block_in_place;
use zoweave::local::{LocalNode, ReservedPorts};
use zoweave_client::types::{ErrorCode, ReplicaRole, SendRequest};
use zoweave_client::{Agent, Client};
use zoweave_protocol::AlertKind;

use crate::support::{
    EXECUTABLE, TestFederation, assert_command_fails, build_command, deliver_text,
    list_node_alerts, receive_text, run_command, save_command_output, start_consumer, submit_text,
    wait_until,
};
use crate::traffic::Traffic;

/// By replica. The first is `node-0`, which has the agent `alice`.
const DIRECTORIES: [&str; 3] = ["node-0", "standby-1", "standby-2"];

struct ReplicatedNode {
    federation: TestFederation,
    standbys: Vec<LocalNode>,
    alice: Agent,
    bob: Agent,
    ports: ReservedPorts,
}

impl ReplicatedNode {
    /// Adds the standbys to a running node, and waits until they are synchronized.
    async fn start(standby_count: usize) -> Self {
        let (federation, alice, bob) = TestFederation::start_with_agents(3).await;
        let (standbys, ports) = Default::default();
        let mut node = Self { federation, standbys, alice, bob, ports };
        for _ in 0..standby_count {
            node.add_standby().await;
        }
        node
    }

    /// Adds a standby without starting it.
    fn create_standby(&mut self) {
        let [own_address, address, listen] =
            [(); 3].map(|()| self.ports.reserve_free_address().unwrap());
        let name = DIRECTORIES[self.standbys.len() + 1];
        let is_first = !self.federation.nodes[0].directory.has_replicas().unwrap();
        let own_option =
            if is_first { format!("--own-address {own_address}") } else { String::new() };
        self.run_command(&format!(
            "node replica add node-0 {name} --name {name} --address {address} --listen {listen} {own_option}"
        ));
        let path = self.federation.path().join(name);
        self.standbys.push(LocalNode::open(EXECUTABLE.as_ref(), &path).unwrap());
    }

    async fn add_standby(&mut self) {
        self.create_standby();
        self.start_and_synchronize(self.standbys.len()).await;
        let urls = Vec::from_iter(self.list_replicas().map(|replica| replica.client.url()));
        let token = self.run_command("node token node-0");
        self.alice =
            Client::new(&urls.join(","), &token).unwrap().open_agent("alice").await.unwrap();
    }

    fn list_replicas(&self) -> impl Iterator<Item = &LocalNode> {
        self.federation.nodes[..1].iter().chain(&self.standbys)
    }

    fn get_replica(&mut self, index: usize) -> &mut LocalNode {
        match index {
            0 => &mut self.federation.nodes[0],
            _ => &mut self.standbys[index - 1],
        }
    }

    fn run_command(&self, arguments: &str) -> String {
        block_in_place(|| run_command(self.federation.path(), arguments))
    }

    fn assert_command_fails(&self, arguments: &str, expected_message: &str) {
        assert_command_fails(self.federation.path(), arguments, expected_message);
    }

    async fn start_and_synchronize(&mut self, index: usize) {
        self.get_replica(index).process.start().unwrap();
        self.wait_until_synchronized(index).await;
    }

    /// A standby that lags by 400 ms is removed for a while, so call this just before a takeover.
    async fn wait_until_synchronized(&mut self, index: usize) {
        let client = &self.get_replica(index).directory.create_client().unwrap();
        wait_until(async || Ok(client.get_replicas().await?.is_complete())).await;
    }

    /// Returns the index of the first of `candidates` that becomes active.
    async fn wait_for_active_replica(&mut self, candidates: &[usize]) -> usize {
        let mut active = None;
        wait_until(async || {
            for &index in candidates {
                let client = self.get_replica(index).directory.create_client()?;
                if client.get_replicas().await?.role == ReplicaRole::Active {
                    active = Some(index);
                }
            }
            Ok(active.is_some())
        })
        .await;
        active.unwrap()
    }

    async fn wait_for_reason(&mut self, index: usize, expected: &str) {
        let client = &self.get_replica(index).client;
        wait_until(async || {
            let reason = client.get_replicas().await?.wait_reason.unwrap_or_default();
            anyhow::ensure!(reason.contains(expected), "the reason is {reason:?}");
            Ok(true)
        })
        .await;
    }

    /// Checks that `alice` still has her first key, and that the active replica raised no other alert.
    async fn assert_no_recovery(&self) {
        let info = self.alice.client().get_agent(self.alice.name()).await.unwrap();
        assert_eq!(info.tip.sequence_number, 0);
        let alerts = list_node_alerts(self.alice.client()).await;
        assert!(alerts.iter().all(|kind| *kind == AlertKind::Takeover), "{alerts:?}");
    }
}

impl Drop for ReplicatedNode {
    fn drop(&mut self) {
        for standby in self.standbys.iter().filter(|_| std::thread::panicking()) {
            let path = standby.process.log_path();
            eprintln!(
                "{}:\n{}",
                path.display(),
                std::fs::read_to_string(&path).unwrap_or_default()
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn messages_flow_while_the_active_replica_is_wiped_paused_and_stopped() {
    let mut node = ReplicatedNode::start(1).await;
    let traffic = Traffic::start(&node.alice, &node.bob);
    tokio::time::sleep(Duration::from_millis(300)).await;

    node.wait_until_synchronized(0).await;
    node.get_replica(0).process.kill().await.unwrap();
    std::fs::remove_dir_all(node.federation.path().join("node-0/data")).unwrap();
    node.wait_for_active_replica(&[1]).await;
    assert_eq!(list_node_alerts(&node.standbys[0].client).await, [AlertKind::Takeover]);
    node.start_and_synchronize(0).await;

    node.get_replica(1).process.pause().unwrap();
    node.wait_for_active_replica(&[0]).await;
    node.get_replica(1).process.resume().unwrap();
    node.wait_until_synchronized(0).await;
    assert!(node.federation.path().join("standby-1/data/replaced/FORMAT").exists());

    node.get_replica(0).process.stop().await.unwrap();
    node.wait_for_active_replica(&[1]).await;
    traffic.stop_and_verify_messages().await;
    node.assert_no_recovery().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn three_replicas_survive_the_loss_of_two_in_turn() {
    let mut node = ReplicatedNode::start(2).await;
    let traffic = Traffic::start(&node.alice, &node.bob);
    node.get_replica(0).process.kill().await.unwrap();
    let active = node.wait_for_active_replica(&[1, 2]).await;
    let client = node.get_replica(active).client.clone();
    wait_until(async || Ok(client.get_replicas().await?.replicas[3 - active].is_synchronized))
        .await;

    node.get_replica(active).process.kill().await.unwrap();
    node.wait_for_active_replica(&[3 - active]).await;
    traffic.stop_and_verify_messages().await;
    node.assert_no_recovery().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_member_waits_for_the_other_and_loses_nothing() {
    let mut node = ReplicatedNode::start(1).await;
    submit_text(&node.alice, &node.bob, "accepted").await;
    node.wait_until_synchronized(0).await;
    // Neither replica sees the other's end.
    node.list_replicas().for_each(|replica| replica.process.pause().unwrap());
    for index in 0..2 {
        node.get_replica(index).process.kill().await.unwrap();
    }
    std::fs::remove_dir_all(node.federation.path().join("node-0/data")).unwrap();

    node.get_replica(1).process.start().unwrap();
    node.wait_for_reason(1, "replica main may have later commits").await;
    let report = build_command(node.federation.path(), "doctor standby-1").output().unwrap();
    assert!(
        !report.status.success()
            && String::from_utf8_lossy(&report.stdout).contains("later commits")
    );
    node.start_and_synchronize(0).await;

    assert_eq!(node.wait_for_active_replica(&[0, 1]).await, 1);
    assert_eq!(receive_text(&mut start_consumer(&node.bob)).await, "accepted");
    node.assert_no_recovery().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn outdated_replica_takes_over_only_on_command_and_recovers() {
    let mut node = ReplicatedNode::start(1).await;
    node.assert_command_fails("node replica promote standby-1", "replica main is running");
    node.get_replica(1).process.kill().await.unwrap();
    deliver_text(&node.bob, &node.alice, "only at main").await;
    node.get_replica(0).process.kill().await.unwrap();
    node.get_replica(1).process.start().unwrap();
    node.wait_for_reason(1, "the latest commits are at main").await;

    node.run_command("node replica promote standby-1");

    let client = node.alice.client();
    wait_until(async || Ok(list_node_alerts(client).await.contains(&AlertKind::Restored))).await;
    wait_until(async || Ok(client.get_status().await?.ready)).await;
    deliver_text(&node.alice, &node.bob, "recovered").await;
    node.start_and_synchronize(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn tokens_and_secrets_follow_the_active_replica() {
    let mut node = ReplicatedNode::start(1).await;
    let path = node.federation.path().to_owned();
    let read_secrets = || {
        DIRECTORIES.map(|name| std::fs::read(path.join(name).join("secrets/rotation.secret")).ok())
    };
    let [kept, revoked] = ["kept", "revoked"]
        .map(|name| node.run_command(&format!("node token node-0 --create {name}")));
    node.run_command("node token node-0 --revoke revoked");
    node.assert_command_fails(
        "node token standby-1 --revoke kept",
        "the active replica; that is main",
    );
    let [first_secret, ..] = read_secrets();
    node.run_command("agent rotate --all --replace-secret --node node-0");
    node.wait_until_synchronized(0).await;
    let [active_secrets, standby_secrets, _] = read_secrets();
    assert!(active_secrets == standby_secrets && active_secrets != first_secret);

    node.get_replica(0).process.kill().await.unwrap();
    node.wait_for_active_replica(&[1]).await;

    let url = node.standbys[0].client.url().to_owned();
    let get_status = async |token| Client::new(&url, token).unwrap().get_status().await;
    get_status(&kept).await.unwrap();
    assert_eq!(get_status(&revoked).await.unwrap_err().code(), Some(ErrorCode::Unauthorized));
    node.run_command("agent rotate alice --node standby-1");
    node.start_and_synchronize(0).await;
    node.run_command("node export-secret standby-1 exported --remove");
    assert_eq!(read_secrets(), [None, None, None]);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_active_replica_of_the_latest_term_takes_calls() {
    let node = ReplicatedNode::start(1).await;
    let fetch_response = |index: usize, path: &str, header: &str| {
        let address = node.list_replicas().nth(index).unwrap().directory.listen;
        let (mut socket, mut response) =
            (std::net::TcpStream::connect(address).unwrap(), String::new());
        write!(socket, "GET {path} HTTP/1.0\r\n{header}\r\n").unwrap();
        socket.read_to_string(&mut response).unwrap();
        response
    };
    wait_until(async || Ok(fetch_response(0, "/readyz", "").contains("200 OK"))).await;
    let response = fetch_response(0, "/readyz", "");
    let term = response.lines().find_map(|line| line.strip_prefix("zoweave-term: ")).unwrap();
    let (id, number) = term.split_once(':').unwrap();
    let later = number.parse::<u64>().unwrap() + 1;
    for (index, seen_term, expected) in [
        (0, term, "200 OK"),
        (0, &format!("{id}:{later}"), "not_active"),
        (0, &format!("another:{later}"), "200 OK"),
        (1, term, "not_active"),
    ] {
        let response = fetch_response(index, "/readyz", &format!("Zoweave-Term: {seen_term}\r\n"));
        assert!(response.contains(expected) && response.contains(term), "{seen_term}: {response}");
    }
    for (index, expected) in [(0, "replica_active 1"), (1, "replica_active 0")] {
        assert!(fetch_response(index, "/metrics", "").contains(expected));
    }
    let result = node.standbys[0].client.list_agents().await;
    assert_eq!(result.unwrap_err().code(), Some(ErrorCode::NotActive));
    node.run_command("doctor standby-1");
}

#[tokio::test(flavor = "multi_thread")]
async fn node_without_its_last_standby_starts_without_a_hub_and_can_get_another() {
    let mut node = ReplicatedNode::start(1).await;
    node.assert_command_fails("node replica remove node-0 main", "main is the active replica");
    node.assert_command_fails("node replica remove node-0 other", "no replica is named other");
    node.run_command("node replica remove node-0 standby-1");
    node.wait_for_reason(1, "this replica was removed").await;
    assert_eq!(node.run_command("node replica list node-0"), "The node has no standbys.");

    node.federation.stop().await.unwrap();
    node.get_replica(0).process.start().unwrap();
    submit_text(&node.alice, &node.bob, "without a hub").await;
    node.federation.start().await.unwrap();
    assert_eq!(receive_text(&mut start_consumer(&node.bob)).await, "without a hub");

    node.add_standby().await;
    node.get_replica(0).process.kill().await.unwrap();
    assert_eq!(node.wait_for_active_replica(&[1, 2]).await, 2);
    deliver_text(&node.bob, &node.alice, "taken over").await;
    node.assert_no_recovery().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn agent_at_another_hub_is_taken_over_and_moves_back() {
    let mut node = ReplicatedNode::start(0).await;
    for hub in ["hub-0", "hub-2"] {
        save_command_output(
            node.federation.path(),
            &format!("hub invite {hub}"),
            &format!("{hub}.txt"),
        );
    }
    node.run_command("agent move alice --invitation-file hub-2.txt --node node-0");
    node.add_standby().await;
    deliver_text(&node.bob, &node.alice, "before").await;

    node.wait_until_synchronized(0).await;
    node.get_replica(0).process.pause().unwrap();

    node.wait_for_active_replica(&[1]).await;
    deliver_text(&node.bob, &node.alice, "after").await;
    node.run_command("agent move alice --invitation-file hub-0.txt --node standby-1");
    deliver_text(&node.bob, &node.alice, "moved").await;
    assert_eq!(list_node_alerts(&node.standbys[0].client).await, [AlertKind::Takeover]);
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_of_the_active_replica_restores_the_node_at_a_standby() {
    let mut node = ReplicatedNode::start(1).await;
    node.run_command("node status standby-1 --wait");
    node.assert_command_fails("node backup standby-1 backup", "the active replica; that is main");
    node.run_command("node backup node-0 backup");
    for index in [1, 0] {
        node.get_replica(index).process.stop().await.unwrap();
    }
    node.assert_command_fails("node backup standby-1 old-backup", "its running active replica");

    node.run_command("node restore standby-1 backup");
    node.get_replica(1).process.start().unwrap();
    node.wait_for_reason(1, "its store is not current").await;
    node.run_command("node replica promote standby-1");

    node.run_command("node status standby-1 --wait");
    deliver_text(&node.bob, &node.alice, "restored").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rolled_back_founder_mark_forces_no_term() {
    let mut node = ReplicatedNode::start(1).await;
    node.get_replica(0).process.kill().await.unwrap();
    node.wait_for_active_replica(&[1]).await;
    submit_text(&node.alice, &node.alice, "only at standby-1").await;
    node.get_replica(1).process.kill().await.unwrap();
    // A snapshot from between `replica add` and the next start has this file.
    std::fs::write(node.federation.path().join("node-0/secrets/replica.founder"), "").unwrap();

    node.get_replica(0).process.start().unwrap();
    node.wait_for_reason(0, "the latest commits are at standby-1").await;
    node.assert_command_fails("node token node-0 --create lost", "none is active");
    node.start_and_synchronize(1).await;
    assert_eq!(receive_text(&mut start_consumer(&node.alice)).await, "only at standby-1");
}

#[tokio::test(flavor = "multi_thread")]
async fn outdated_replica_is_not_promoted_beside_a_restarted_member() {
    let mut node = ReplicatedNode::start(2).await;
    node.get_replica(2).process.kill().await.unwrap();
    deliver_text(&node.bob, &node.alice, "not at standby-2").await;
    node.list_replicas().take(2).for_each(|replica| replica.process.pause().unwrap());
    for index in [0, 1] {
        node.get_replica(index).process.kill().await.unwrap();
    }
    for index in [0, 2] {
        node.get_replica(index).process.start().unwrap();
    }
    let client = node.get_replica(2).client.clone();
    wait_until(async || Ok(client.get_replicas().await?.replicas[0].role.is_some())).await;

    node.assert_command_fails("node replica promote standby-2", "main has later commits");
    node.run_command("node replica promote node-0");
}

/// A replica that was a standby in between has replaced its secrets with another's.
#[tokio::test(flavor = "multi_thread")]
async fn change_of_the_secrets_is_not_confirmed_in_a_later_term() {
    let mut node = ReplicatedNode::start(1).await;
    let path = node.federation.path().to_owned();
    assert!(Command::new("mkfifo").arg(path.join("pipe")).status().unwrap().success());
    let arguments = "node export-secret node-0 exported --remove --encrypt --passphrase-file pipe";
    let command = build_command(&path, arguments).stderr(Stdio::piped()).spawn().unwrap();
    let mut pipe = block_in_place(|| std::fs::File::create(path.join("pipe")).unwrap());
    for index in [0, 1] {
        node.get_replica(index).process.kill().await.unwrap();
        node.start_and_synchronize(index).await;
    }

    pipe.write_all(b"a passphrase of sufficient length").unwrap();
    drop(pipe);
    let output = block_in_place(|| command.wait_with_output().unwrap());
    assert!(String::from_utf8_lossy(&output.stderr).contains("has taken over"), "{output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn send_command_continues_after_a_takeover() {
    let mut node = ReplicatedNode::start(1).await;
    let urls = Vec::from_iter(node.list_replicas().map(|replica| replica.client.url())).join(",");
    let arguments = format!("send --url {urls} --from alice {} once", node.bob.address());
    let mut command = build_command(node.federation.path(), &arguments);
    command.env("ZOWEAVE_TOKEN", node.run_command("node token node-0"));
    node.wait_until_synchronized(0).await;
    // Without the hubs, the send waits for the paused standby.
    node.federation.hubs.iter().for_each(|hub| hub.process.pause().unwrap());
    node.get_replica(1).process.pause().unwrap();
    let command = command.stderr(Stdio::piped()).spawn().unwrap();
    tokio::time::sleep(Duration::from_millis(300)).await;

    node.get_replica(0).process.kill().await.unwrap();
    node.federation.hubs.iter().for_each(|hub| hub.process.resume().unwrap());
    node.get_replica(1).process.resume().unwrap();
    node.get_replica(0).process.start().unwrap();

    let output = block_in_place(|| command.wait_with_output().unwrap());
    assert!(output.status.success(), "{output:?}");
    assert_eq!(receive_text(&mut start_consumer(&node.bob)).await, "once");
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_of_a_damaged_row_does_not_end_the_active_replica() {
    let mut node = ReplicatedNode::start(0).await;
    let request = SendRequest::new(node.alice.address().clone(), "x".repeat(500));
    for submission in Vec::from_iter((0..3000).map(|_| node.bob.submit(request.clone()))) {
        submission.await.unwrap();
    }
    let mut consumer = start_consumer(&node.alice);
    for _ in 0..3000 {
        receive_text(&mut consumer).await;
    }
    node.run_command("node backup node-0 backup");
    node.get_replica(0).process.stop().await.unwrap();
    node.run_command("node restore node-0 backup");
    let entries = node.federation.path().join("node-0/data").read_dir().unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    let segment = (paths.filter(|path| path.to_string_lossy().contains("/segment-")))
        .max_by_key(|path| path.metadata().unwrap().len())
        .unwrap();
    node.create_standby();
    node.get_replica(0).process.start().unwrap();
    let client = node.get_replica(0).client.clone();
    wait_until(async || Ok(client.get_status().await?.is_settled)).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let file = std::fs::OpenOptions::new().write(true).open(&segment).unwrap();
    for offset in (0..file.metadata().unwrap().len()).step_by(4096) {
        file.write_all_at(b"damage", offset).unwrap();
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    client.get_replicas().await.expect("the idle node reads no damaged row");

    node.get_replica(1).process.start().unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;

    let status = client.get_replicas().await.expect("the active replica is running");
    assert!(!status.is_complete(), "an incomplete copy must not take over");
}
