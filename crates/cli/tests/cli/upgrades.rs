//! Opens the directories that `scripts/create-store-fixture` archived for each store format.

use std::process::Command;
use std::time::SystemTime;

use zoweave::local::Topology;
use zoweave_client::types::{SendRequest, TaskState};
use zoweave_protocol::Timestamp;
use zoweave_runtime::files::read_text;

use crate::support::*;

const RELEASED_FORMAT_VERSIONS: [u32; 1] = [1];

/// Sets each process's clock back to the fixture's creation, so that nothing in it has expired.
fn extract_fixture(version: u32) -> TestFederation {
    let directory = tempfile::tempdir().unwrap();
    let archive = format!("tests/fixtures/store-format-{version}.tar.gz");
    let status = Command::new("tar").args(["-xof", &archive, "-C"]).arg(directory.path()).status();
    assert!(status.unwrap().success(), "scripts/create-store-fixture creates {archive}");

    let created_at_ms = read_text(&directory.path().join("created_at_ms")).unwrap();
    let age_ms =
        Timestamp::from(SystemTime::now()).0.cast_signed() - created_at_ms.parse::<i64>().unwrap();
    std::fs::write(directory.path().join("clock_offset"), (-age_ms).to_string()).unwrap();
    for config in ["hub-0/hub.toml", "hub-1/hub.toml", "node-0/node.toml", "node-1/node.toml"] {
        let path = directory.path().join(config);
        let text = read_text(&path).unwrap() + "\nclock_offset_file = '../clock_offset'";
        std::fs::write(path, text).unwrap();
    }
    TestFederation::open(directory, Topology { hub_count: 2, node_count: 2 })
}

#[tokio::test]
async fn stores_of_each_format_version_keep_their_contents() {
    for version in RELEASED_FORMAT_VERSIONS {
        let mut federation = extract_fixture(version);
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
    }
}
