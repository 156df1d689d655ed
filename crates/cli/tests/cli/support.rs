//! Starts federations and runs the binary.

use std::ops::{Deref, DerefMut};
use std::path::Path;
use std::process::Command;

use anyhow::Context;
use tempfile::TempDir;
use zoweave::local::{LocalFederation, Topology, WAIT_TIMEOUT, retry_until_ok};
use zoweave_client::types::{EventData, EventsRequest, MessageId, SendRequest};
use zoweave_client::{Agent, Client, Consumer, ConsumerOptions};
use zoweave_protocol::AlertKind;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_zoweave");

/// A running federation in a temporary directory. A failing test prints the processes' logs.
pub struct TestFederation {
    local: LocalFederation,
    directory: TempDir,
}

impl TestFederation {
    pub async fn start(hub_count: usize, node_count: usize) -> Self {
        let topology = Topology { hub_count, node_count };
        let mut federation = Self::open(tempfile::tempdir().unwrap(), topology);
        federation.local.start().await.unwrap();
        federation
    }

    /// Starts two nodes, and returns the agents `alice` of `node-0` and `bob` of `node-1` too.
    pub async fn start_with_agents(hub_count: usize) -> (Self, Agent, Agent) {
        let federation = Self::start(hub_count, 2).await;
        let (alice, bob) =
            tokio::join!(federation.open_agent(0, "alice"), federation.open_agent(1, "bob"));
        (federation, alice, bob)
    }

    /// Starts no process. `topology` applies only if `directory` is empty.
    pub fn open(directory: TempDir, topology: Topology) -> Self {
        let local = LocalFederation::open(EXECUTABLE.as_ref(), directory.path(), topology).unwrap();
        Self { local, directory }
    }

    /// The directory that holds `hub-0`, `node-0` and so on.
    pub fn path(&self) -> &Path {
        self.directory.path()
    }

    pub async fn open_agent(&self, node_index: usize, name: &str) -> Agent {
        self.nodes[node_index].client.open_agent(name).await.unwrap()
    }
}

impl Deref for TestFederation {
    type Target = LocalFederation;

    fn deref(&self) -> &LocalFederation {
        &self.local
    }
}

impl DerefMut for TestFederation {
    fn deref_mut(&mut self) -> &mut LocalFederation {
        &mut self.local
    }
}

impl Drop for TestFederation {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let hubs = self.hubs.iter().map(|hub| hub.process.log_path());
            for path in hubs.chain(self.nodes.iter().map(|node| node.process.log_path())) {
                eprintln!(
                    "{}:\n{}",
                    path.display(),
                    std::fs::read_to_string(&path).unwrap_or_default()
                );
            }
        }
    }
}

/// Returns a `zoweave` command that runs in `directory`. `arguments` is split at whitespace.
pub fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.current_dir(directory).args(arguments.split_whitespace());
    command
}

/// Runs a command that must succeed, and returns its trimmed stdout.
#[track_caller]
pub fn run_command(directory: &Path, arguments: &str) -> String {
    let output = build_command(directory, arguments).output().unwrap();
    assert!(output.status.success(), "zoweave {arguments}: {output:?}");
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

/// Runs a command that must succeed with `--json`, and parses its stdout.
#[track_caller]
pub fn run_json_command(directory: &Path, arguments: &str) -> serde_json::Value {
    serde_json::from_str(&run_command(directory, &format!("{arguments} --json"))).unwrap()
}

/// Runs a command that must succeed, and writes its stdout to `file_name` in `directory`.
#[track_caller]
pub fn save_command_output(directory: &Path, arguments: &str, file_name: &str) {
    std::fs::write(directory.join(file_name), run_command(directory, arguments)).unwrap();
}

/// Runs a command that must fail with `expected_message` in its stderr.
#[track_caller]
pub fn assert_command_fails(directory: &Path, arguments: &str, expected_message: &str) {
    let output = build_command(directory, arguments).output().unwrap();
    let has_message = String::from_utf8_lossy(&output.stderr).contains(expected_message);
    assert!(!output.status.success() && has_message, "zoweave {arguments}: {output:?}");
}

/// Fails the test if `future` hangs.
pub async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(WAIT_TIMEOUT, future).await.expect("the operation timed out")
}

/// Repeats `check_condition` until it returns `Ok(true)`.
pub async fn wait_until(mut check_condition: impl AsyncFnMut() -> anyhow::Result<bool>) {
    let attempt = async || check_condition().await?.then_some(()).context("the condition is false");
    retry_until_ok(attempt).await.unwrap();
}

pub fn start_consumer(agent: &Agent) -> Consumer {
    let agents = Some(vec![agent.name().clone()]);
    Consumer::start(agent.client().clone(), ConsumerOptions { agents, ..Default::default() })
}

/// Acknowledges the consumer's next message, and returns its payload.
pub async fn receive_text(consumer: &mut Consumer) -> String {
    let message = run_with_timeout(consumer.receive_delivery()).await.unwrap().acknowledge();
    message.payload.as_text().unwrap().to_owned()
}

/// Returns once `text` is in the sender's outbox.
pub async fn submit_text(sender: &Agent, recipient: &Agent, text: &str) -> MessageId {
    let request = SendRequest::new(recipient.address().clone(), text);
    run_with_timeout(sender.submit(request)).await.unwrap()
}

/// Sends `text`, checks that it is the recipient's next message, and waits for `delivered`.
pub async fn deliver_text(sender: &Agent, recipient: &Agent, text: &str) {
    let mut consumer = start_consumer(recipient);
    let send = sender.send(SendRequest::new(recipient.address().clone(), text));
    let receive = async { Ok(consumer.receive_delivery().await?.acknowledge()) };
    let (_, message) = run_with_timeout(async { tokio::try_join!(send, receive) }).await.unwrap();
    assert_eq!((message.sender, message.payload.as_text()), (sender.id(), Some(text)));
    consumer.close().await.unwrap();
}

pub async fn list_node_alerts(client: &Client) -> Vec<AlertKind> {
    let events = client.poll_events(&EventsRequest::default()).await.unwrap().events;
    (events.into_iter())
        .filter_map(|event| match event.data {
            EventData::Alert { alert } => Some(alert.kind),
            _ => None,
        })
        .collect()
}
