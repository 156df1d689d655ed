//! `zoweave resolve`, and the directory commands of `zoweave contact`.

use serde_json::json;

use crate::support::{TestFederation, assert_command_fails, run_command, run_json_command};

#[tokio::test(flavor = "multi_thread")]
async fn resolve_gives_the_same_key_state_with_and_without_a_node() {
    let federation = TestFederation::start(2, 2).await;
    let (path, alice) = (federation.path(), federation.open_agent(0, "alice").await);
    run_command(path, "agent rotate alice --node node-0");
    let unknown_address =
        alice.address().to_string().replace(&alice.id().to_string(), &format!("E{:A<43}", ""));

    let key_states = ["--node node-1", "--federation node-1/federation.json"].map(|source| {
        let unknown_command = format!("resolve {unknown_address} {source}");
        assert_eq!(run_json_command(path, &unknown_command)["status"], "unknown");
        assert_command_fails(path, &format!("{unknown_command} --check"), "");
        assert_command_fails(
            path,
            &format!("resolve {}@nowhere {source}", alice.id()),
            "no hub named",
        );

        let info = run_json_command(path, &format!("resolve {} {source} --check", alice.address()));
        assert_eq!(info["notice"]["tip"]["sequence_number"], 1);
        info["key_state"].clone()
    });
    assert_eq!(key_states[0], key_states[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn published_card_is_found_from_another_hub_until_it_is_withdrawn() {
    let federation = TestFederation::start(2, 2).await;
    let (path, alice) = (federation.path(), federation.open_agent(0, "alice").await);
    federation.open_agent(1, "bob").await;
    std::fs::write(path.join("details.json"), "\u{feff}{\"price\": 3}\r\n").unwrap();
    let publish = "contact publish alice --node node-0";
    run_command(
        path,
        &format!("{publish} --description Cooks\x1b[2J --tag food --details details.json"),
    );

    let found = &run_json_command(path, "contact search FOO cook --node node-1")["items"][0];
    assert_eq!(found["address"], alice.address().to_string());
    assert_eq!(found["card"]["details"], json!({"price": 3}));
    assert!(run_command(path, "contact search --node node-1").contains(r"Cooks\u{1b}[2J"));
    assert_command_fails(path, &format!("{publish} --title {}", "a".repeat(129)), "title length");
    std::fs::write(path.join("details.json"), "100000000000000000001").unwrap();
    assert_command_fails(path, &format!("{publish} --details details.json"), "exceeds 64 bits");
    assert_command_fails(path, "contact search --limit 101 --node node-1", "limit is 101");

    assert_eq!(run_command(path, "contact withdraw alice --node node-0"), "alice is unlisted.");
    assert_eq!(run_json_command(path, "contact search --node node-1")["items"], json!([]));
}
