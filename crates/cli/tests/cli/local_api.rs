//! The node's HTTP API, as a client without an SDK sees it.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};

use serde_json::{Value, json};
use zoweave::local::WAIT_TIMEOUT;
use zoweave_client::types::limits::MAX_BATCH_ITEMS;
use zoweave_protocol::{AgentId, MessageId};

use crate::support::{TestFederation, run_command, wait_until};

/// Sends HTTP/1.0 requests with no `Content-Type`, so that a response body is never chunked.
#[derive(Clone)]
struct HttpClient {
    address: SocketAddr,
    token: String,
}

impl HttpClient {
    /// `options` are those of `zoweave node token`.
    fn new(federation: &TestFederation, options: &str) -> Self {
        let token = run_command(federation.path(), &format!("node token node-0 {options}"));
        Self { address: federation.nodes[0].directory.listen, token }
    }

    /// `target` is a method and a path. Each line of `headers` ends with CRLF.
    fn open_response(&self, target: &str, headers: &str, body: &str) -> impl BufRead + use<> {
        let mut stream = TcpStream::connect(self.address).unwrap();
        stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        let (token, length) = (&self.token, body.len());
        let headers =
            format!("Authorization: Bearer {token}\r\nContent-Length: {length}\r\n{headers}");
        stream.write_all(format!("{target} HTTP/1.0\r\n{headers}\r\n{body}").as_bytes()).unwrap();
        let mut reader = BufReader::new(stream);
        (&mut reader).lines().map(Result::unwrap).find(String::is_empty).unwrap();
        reader
    }

    fn send_text(&self, target: &str, headers: &str, body: &str) -> Value {
        let line = self.open_response(target, headers, body).lines().next();
        serde_json::from_str(&line.unwrap().unwrap()).unwrap()
    }

    fn send_json(&self, target: &str, body: Value) -> Value {
        self.send_text(target, "", &body.to_string())
    }

    #[track_caller]
    fn assert_refusal(&self, target: &str, body: &str, expected_code: &str, expected_text: &str) {
        let error = &self.send_text(target, "", body)["error"];
        assert_eq!(error["code"], expected_code, "{target}: {error}");
        assert!(error["message"].as_str().unwrap().contains(expected_text), "{target}: {error}");
    }
}

/// Returns a federation whose first node has the agents alice and bob.
async fn start_federation() -> (TestFederation, HttpClient) {
    let federation = TestFederation::start(2, 1).await;
    let client = HttpClient::new(&federation, "");
    let response = client
        .send_json("POST /v1/batch/agents", json!({"items": [{"name": "Alice"}, {"name": "bob"}]}));
    assert_eq!(response["items"][0]["ok"]["name"], "alice");
    (federation, client)
}

/// Returns the events up to the next `id` line, and that id.
fn read_events(stream: &mut impl BufRead) -> (Vec<Value>, String) {
    let mut events = Vec::new();
    for line in stream.lines() {
        match line.unwrap().split_once(": ") {
            Some(("data", data)) => events.push(serde_json::from_str(data).unwrap()),
            Some(("id", id)) => return (events, id.to_owned()),
            _ => {}
        }
    }
    panic!("the event stream ended after {events:?}");
}

#[tokio::test]
async fn message_is_offered_until_it_is_acknowledged() {
    let (_federation, client) = start_federation().await;
    let send_message = || {
        let body = "\u{feff}{\"to\": \"BOB\", \"payload\": {\"json\": [1, null]}}\r\n";
        client.send_text("POST /v1/agents/alice/messages", "Idempotency-Key: order-1\r\n", body)
    };
    let id = MessageId::from_idempotency_key("order-1");
    let sent = send_message();
    let send_id = sent["send_id"].as_str().unwrap();
    assert_eq!(sent, json!({"agent": "alice", "id": id, "send_id": send_id, "state": "pending"}));
    let call_message = |method, suffix: &str| {
        client.send_text(&format!("{method} /v1/agents/alice/messages/{id}{suffix}"), "", "")
    };
    assert_eq!(call_message("GET", &format!("/outcome?wait_ms=1&send_id={send_id}")), sent);
    let other_send = "?send_id=0000000000000000";
    let outcome = call_message("GET", &format!("/outcome{other_send}"));
    assert_eq!(outcome["failure"]["reason"], "sender_restored");
    for method in ["GET", "DELETE"] {
        assert_eq!(call_message(method, other_send)["error"]["code"], "not_found");
    }
    let (header, body) =
        ("Idempotency-Key: \"order-1\"\r\n", r#"{"to":"bob","payload":{"json":[1, null]}}"#);
    assert_eq!(client.send_text("POST /v1/agents/alice/messages", header, body)["id"], json!(id));

    let poll_inbox = |consumer, cursor: &Value, wait_ms| {
        client.send_json(
            "POST /v1/inbox",
            json!({"consumer": consumer, "cursor": cursor, "wait_ms": wait_ms}),
        )
    };
    let messages = &poll_inbox("first", &Value::Null, 30_000)["messages"];
    assert_eq!(messages[0]["payload"], json!({"json": [1, null]}));
    assert_eq!(messages[0]["notice"]["tip"]["digest"], messages[0]["sender"]);
    let repeated = poll_inbox("first", &Value::Null, 30_000);
    assert_eq!(repeated["messages"], *messages);
    assert_eq!(poll_inbox("first", &repeated["cursor"], 0)["messages"], json!([]));
    assert_eq!(poll_inbox("second", &Value::Null, 0)["messages"], json!([]));

    let settle_messages = |settlement, consumer| {
        let body = json!({"consumer": consumer, "messages": messages});
        client.send_json(&format!("POST /v1/inbox/{settlement}"), body)["items"][0].take()
    };
    assert_eq!(settle_messages("acknowledge", "second"), "not_claimed");
    assert_eq!(settle_messages("release", "first"), "confirmed");
    assert_eq!(poll_inbox("second", &Value::Null, 30_000)["messages"][0]["id"], json!(id));
    assert_eq!(settle_messages("acknowledge", "second"), "confirmed");
    let target = format!("GET /v1/agents/alice/messages/{id}/outcome?wait_ms=30000");
    assert_eq!(client.send_text(&target, "", "")["state"], "delivered");
    assert_eq!(send_message()["state"], "delivered");
}

#[tokio::test]
async fn refusals_name_their_cause_and_batch_items_fail_alone() {
    let (_federation, client) = start_federation().await;
    let send = "POST /v1/agents/alice/messages";
    for (target, body, expected_text) in [
        (send, r#"{"to": "bob", "payload": "hello"}"#, "text, json, base64 or file"),
        (send, r#"{"to": "bob", "payload": {"text": ""}, "ttl": 1}"#, "unknown field `ttl`"),
        (send, r#"{"to": "bob", "payload": {"text": ""}, "ttl_ms": 0}"#, "ttl_ms = 0"),
        (send, r#"{"to": "bob", "payload": {"text": ""}, "retry": true}"#, "idempotency_key"),
        (send, r#"{"to": "bob@hub-0", "payload": {"text": ""}}"#, "agent identifier"),
        ("POST /v1/agents/alice/rotations", r#"{"emergency": true}"#, "replace_secret"),
        ("POST /v1/batch/rotations", "", "either agents or all"),
        ("POST /v1/inbox", r#"{"consumer": "a", "lease_ms": 1}"#, "lease_ms = 1"),
        ("POST /v1/access-rules", "", "access"),
        ("GET /v1/agents?limit=0", "", "limit = 0"),
        ("GET /v1/events?types=outcomes", "", "unknown variant `outcomes`"),
        ("GET /v1/events?cursor=1", "", "cursor"),
    ] {
        client.assert_refusal(target, body, "invalid_request", expected_text);
    }
    client.assert_refusal("GET /v1/agents/carol", "", "not_found", "carol");
    client.assert_refusal("GET /v1/inbox", "", "method_not_allowed", "GET");
    let oversized_batch = json!({"items": vec![0; MAX_BATCH_ITEMS + 1]}).to_string();
    client.assert_refusal("POST /v1/batch/messages", &oversized_batch, "too_large", "items");

    let items = ["bob", "not an address", "nobody", "bob"]
        .map(|to| json!({"agent": "alice", "request": {"to": to, "payload": {"text": ""}}}));
    let results = &client.send_json("POST /v1/batch/messages", json!({"items": items}))["items"];
    let codes = [0, 1, 2, 3].map(|index| {
        results[index]["error"]["code"].as_str().or(results[index]["ok"]["state"].as_str())
    });
    assert_eq!(codes, ["pending", "invalid_request", "not_found", "pending"].map(Some));
}

#[tokio::test]
async fn every_documented_operation_needs_a_token_and_has_its_schemas() {
    let (_federation, client) = start_federation().await;
    let unauthenticated = HttpClient { token: "wrong".into(), ..client };
    let document = unauthenticated.send_text("GET /openapi.json", "", "");
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.contains_key("/v1/inbox"));
    for (path, operations) in paths.iter().filter(|(path, _)| path.starts_with("/v1/")) {
        for method in operations.as_object().unwrap().keys() {
            let target = format!("{} {}", method.to_uppercase(), path.replace(['{', '}'], ""));
            unauthenticated.assert_refusal(&target, "", "unauthorized", "token");
        }
    }
    for reference in document.to_string().split("\"$ref\":\"#").skip(1) {
        let (pointer, _) = reference.split_once('"').unwrap();
        assert!(document.pointer(pointer).is_some(), "{pointer} is undefined");
    }
}

#[tokio::test]
async fn agent_token_reaches_only_its_agent() {
    let (federation, client) = start_federation().await;
    let alice = HttpClient::new(&federation, "--create app --agent alice");
    let id = MessageId::MIN;
    let message = json!({"to": "bob", "payload": {"text": "private"}});
    let key = json!({"agent": "bob", "sender": AgentId::MIN, "id": id});
    for (target, body) in [
        ("POST /v1/agents", json!({"name": "carol"})),
        ("POST /v1/agents/alice/rotations", json!({})),
        ("POST /v1/contacts", json!({"alias": "bank", "address": "alice"})),
        ("POST /v1/access-rules", json!({"agent": "bob", "access": "block"})),
        ("POST /v1/access-rules", json!({"access": "allow"})),
        ("POST /v1/access-rules", json!({"access": null})),
        ("POST /v1/agents/bob/messages", message.clone()),
        ("POST /v1/agents/bob/tasks", message.clone()),
        (&format!("POST /v1/agents/bob/tasks/{id}/updates"), json!({})),
        (&format!("GET /v1/agents/bob/messages/{id}"), json!({})),
        ("POST /v1/batch/outcomes", json!({"messages": [key]})),
        ("POST /v1/inbox", json!({"consumer": "a", "agents": ["alice", "bob"]})),
        ("POST /v1/inbox/acknowledge", json!({"consumer": "a", "messages": [key]})),
        ("GET /v1/inbox/dead-letters?agent=bob", json!({})),
        ("GET /v1/agents/bob/tasks", json!({})),
        ("POST /v1/events", json!({"agent": "bob"})),
    ] {
        alice.assert_refusal(target, &body.to_string(), "forbidden", "alice");
    }
    assert_eq!(alice.send_text("GET /v1/agents", "", "")["items"].as_array().unwrap().len(), 1);
    assert_eq!(
        alice.send_json("POST /v1/access-rules", json!({"access": "block"}))["agent"],
        "alice"
    );

    alice.send_json("POST /v1/agents/alice/messages", message);
    let claimed = client.send_json("POST /v1/inbox", json!({"consumer": "a", "wait_ms": 30_000}));
    assert_eq!(claimed["messages"][0]["agent"], "bob");
    assert_eq!(alice.send_json("POST /v1/inbox", json!({"consumer": "a"}))["messages"], json!([]));
}

#[tokio::test]
async fn hub_returns_revocations_after_a_restore_of_the_whole_directory() {
    let (mut federation, first_default) = start_federation().await;
    let named = HttpClient::new(&federation, "--create app");
    let kept = HttpClient::new(&federation, "--create kept");
    let (secrets, backup) =
        (federation.path().join("node-0/secrets"), federation.path().join("backup"));
    let token_files = ["api.token", "tokens/app.json"]
        .map(|name| (secrets.join(name), std::fs::read(secrets.join(name)).unwrap()));
    federation.nodes[0].process.copy_data_to(&backup).unwrap();
    run_command(federation.path(), "node token node-0 --revoke app");
    run_command(federation.path(), "node token node-0 --reset");

    let node = &mut federation.nodes[0];
    node.process.stop().await.unwrap();
    node.process.replace_data_with(&backup).await.unwrap();
    std::fs::remove_file(secrets.join("access.journal")).unwrap();
    token_files.iter().for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
    node.client = zoweave_client::Client::new(node.client.url(), &kept.token).unwrap();
    node.start().await.unwrap();

    wait_until(async || Ok(first_default.send_text("GET /v1/status", "", "")["error"].is_object()))
        .await;
    for revoked in [named, first_default] {
        revoked.assert_refusal("GET /v1/status", "", "unauthorized", "revoked");
    }
    assert_eq!(kept.send_text("GET /v1/status", "", "")["hub"], "hub-0");
}

#[tokio::test]
async fn revocation_ends_streams_and_survives_a_restore() {
    let (mut federation, first_default) = start_federation().await;
    let named = HttpClient::new(&federation, "--create app");
    let backup = federation.path().join("backup");
    federation.nodes[0].process.copy_data_to(&backup).unwrap();
    let mut stream = named.open_response("GET /v1/events", "", "");
    read_events(&mut stream);

    run_command(federation.path(), "node token node-0 --revoke app");
    let client = HttpClient::new(&federation, "--reset");
    // An open call keeps its authentication for 100 ms.
    std::thread::sleep(std::time::Duration::from_millis(101));
    client.send_text("POST /v1/agents/alice/rotations", "", "");
    assert_eq!(std::io::read_to_string(stream).unwrap().trim(), "");

    federation.nodes[0].process.replace_data_with(&backup).await.unwrap();
    let node = &mut federation.nodes[0];
    node.client = node.directory.create_client().unwrap();
    node.start().await.unwrap();
    for revoked in [named, first_default] {
        revoked.assert_refusal("GET /v1/status", "", "unauthorized", "revoked");
    }
    assert_eq!(client.send_text("GET /v1/status", "", "")["hub"], "hub-0");
}

#[tokio::test]
async fn event_stream_resumes_and_reports_a_restore() {
    let (mut federation, client) = start_federation().await;
    let backup = federation.path().join("backup");
    federation.nodes[0].process.copy_data_to(&backup).unwrap();
    let target = "GET /v1/events?types=rotation,alert&agent=alice";
    let resume_stream = |id: &str| {
        read_events(&mut client.open_response(target, &format!("Last-Event-ID: {id}\r\n"), ""))
    };

    let mut stream = client.open_response(target, "", "");
    let (_, first_id) = read_events(&mut stream);
    client.send_json("POST /v1/batch/rotations", json!({"all": true}));
    let (events, last_id) = read_events(&mut stream);
    assert_eq!((events.len(), &events[0]["agent"]), (1, &json!("alice")));
    assert_eq!(resume_stream(&first_id).0, events);

    federation.nodes[0].process.replace_data_with(&backup).await.unwrap();
    federation.nodes[0].start().await.unwrap();
    let (events, _) = resume_stream(&last_id);
    assert_eq!([&events[0]["type"], &events[1]["alert"]["kind"]], ["gap", "restored"]);
    let (events, _) = read_events(&mut client.open_response(target, "", ""));
    assert_eq!(events[0]["alert"]["kind"], "restored");
}
