//! The backup, restore, repair and upgrade runbooks, with their commands.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::task::JoinHandle;
use zoweave_client::types::SendRequest;
use zoweave_client::{Agent, Consumer, ConsumerOptions};
use zoweave_protocol::AlertKind;

use crate::support::{
    TestFederation, assert_command_fails, deliver_text, list_node_alerts, run_command,
    run_with_timeout,
};

/// Sends numbered messages until it is finished, and checks that each is delivered once, in order.
struct Traffic {
    is_finished: Arc<AtomicBool>,
    task: JoinHandle<()>,
}

impl Traffic {
    fn start(sender: &Agent, recipient: &Agent) -> Self {
        let is_finished = Arc::new(AtomicBool::new(false));
        let (sender, address, is_last) =
            (sender.clone(), recipient.address().clone(), is_finished.clone());
        let mut consumer = Consumer::start(recipient.client().clone(), ConsumerOptions::default());
        let task = tokio::spawn(async move {
            for number in 0u32.. {
                let (text, is_last) = (number.to_string(), is_last.load(Ordering::Relaxed));
                let send = sender.send(SendRequest::new(address.clone(), text.as_str()));
                let receive = async { Ok(consumer.receive_delivery().await?.acknowledge()) };
                let (_, message) = tokio::try_join!(send, receive).unwrap();
                assert_eq!(message.payload.as_text(), Some(text.as_str()));
                if is_last {
                    break;
                }
            }
        });
        Self { is_finished, task }
    }

    async fn finish(self) {
        self.is_finished.store(true, Ordering::Relaxed);
        run_with_timeout(self.task).await.unwrap();
    }
}

async fn start_federation() -> (TestFederation, Agent, Agent) {
    let federation = TestFederation::start(3, 2).await;
    let (alice, bob) =
        tokio::join!(federation.open_agent(0, "alice"), federation.open_agent(1, "bob"));
    (federation, alice, bob)
}

fn flip_bits(data_directory: &Path) {
    let path = data_directory.join("store.sqlite");
    let mut bytes = std::fs::read(&path).unwrap();
    bytes.iter_mut().skip(4096).step_by(7).for_each(|byte| *byte ^= 1);
    std::fs::write(path, bytes).unwrap();
}

fn list_entries(directory: &Path) -> BTreeSet<PathBuf> {
    directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn hub_backup_restore_and_rolling_restart_lose_no_message() {
    let (mut federation, alice, bob) = start_federation().await;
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

    traffic.finish().await;
    assert_eq!(list_node_alerts(alice.client()).await, []);
    assert_eq!(list_node_alerts(bob.client()).await, []);
}

#[tokio::test]
async fn node_restore_checks_the_backup_and_keeps_the_previous_data() {
    let (mut federation, alice, bob) = start_federation().await;
    let root = &federation.path().to_owned();
    for arguments in
        ["node backup node-1 intact", "node backup node-1 damaged", "hub backup hub-1 hub"]
    {
        run_command(root, arguments);
    }
    flip_bits(&root.join("damaged"));
    deliver_text(&alice, &bob, "after the backup").await;

    let entries = list_entries(&root.join("node-1"));
    assert_command_fails(root, "node backup node-1 intact", "already exists");
    assert_command_fails(root, "node restore node-1 intact", "stop the process");
    federation.nodes[1].process.stop().await.unwrap();
    assert_command_fails(root, "node restore node-1 damaged", "the store is corrupt");
    assert_command_fails(root, "node restore node-1 hub", "not of a node");
    assert_command_fails(root, "node restore node-1 missing", "holds no store");
    assert_eq!(list_entries(&root.join("node-1")), entries);

    let output: serde_json::Value =
        serde_json::from_str(&run_command(root, "node restore node-1 intact --json")).unwrap();
    assert!(
        Path::new(output["previous_data_directory"].as_str().unwrap())
            .join("store.sqlite")
            .exists()
    );
    federation.nodes[1].start().await.unwrap();
    assert_eq!(list_node_alerts(bob.client()).await, [AlertKind::Restored]);
    deliver_text(&alice, &bob, "after the restore").await;
}

#[tokio::test]
async fn corrupt_stores_are_refused_and_repaired_without_a_backup() {
    let (mut federation, alice, bob) = start_federation().await;
    let root = &federation.path().to_owned();

    federation.hubs[1].process.stop().await.unwrap();
    flip_bits(&root.join("hub-1/data"));
    assert_command_fails(root, "hub run hub-1", "docs/runbooks/repair.md");
    run_command(root, "hub restore hub-1 --empty");
    federation.hubs[1].start().await.unwrap();
    deliver_text(&alice, &bob, "after the hub's repair").await;

    federation.nodes[1].process.stop().await.unwrap();
    flip_bits(&root.join("node-1/data"));
    assert_command_fails(root, "node run node-1", "docs/runbooks/repair.md");
    run_command(root, "node restore node-1 --empty");
    federation.nodes[1].start().await.unwrap();
    assert_eq!(bob.client().get_agent(bob.name()).await.unwrap().id, bob.id());
    deliver_text(&alice, &bob, "after the node's repair").await;
}
