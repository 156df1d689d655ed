//! An A2A call outlasts an outage of the connector's node.

use std::net::TcpListener;
use std::time::Duration;

use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use zoweave_client::ConsumerOptions;
use zoweave_client::types::A2A_QUEUE;
use zoweave_gateway::a2a::Connector;
use zoweave_runtime::descriptors::DescriptorBudget;
use zoweave_runtime::http;

use crate::support::{TestFederation, run_with_timeout};

/// Replaces the library's five minutes.
const RETRY_TIMEOUT: Duration = Duration::from_millis(50);

#[tokio::test(flavor = "multi_thread")]
async fn call_completes_after_an_outage_beyond_the_retry_timeout_of_the_library() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(2).await;
    let options = ConsumerOptions { queue: A2A_QUEUE.parse().ok(), ..ConsumerOptions::default() };
    let exposer = bob.build_server().with_options(options).on_task(|_, _| async {
        let task = json!({"id": "task", "status": {"state": "TASK_STATE_COMPLETED"}});
        let body = json!({"jsonrpc": "2.0", "id": 1, "result": {"task": task}}).to_string();
        Ok(json!({"response": {"status": 200, "headers": [], "body": body}}).to_string().into())
    });
    let _exposer = exposer.start();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let listen_address = listener.local_addr().unwrap();
    alice.set_retry_timeout(RETRY_TIMEOUT);
    let connector = Connector {
        max_body_bytes: zoweave_gateway::a2a::DEFAULT_MAX_BODY_BYTES,
        agent: alice,
        peer: bob.address().clone(),
        peer_id: bob.id(),
        timeout: Duration::from_hours(24),
        listen_address,
        public_url: None,
    }
    .start();
    let handler = move |request| connector.handle_request(request);
    let _server = http::spawn_handler(listener, DescriptorBudget::for_node(), handler).unwrap();

    federation.nodes[0].process.kill().await.unwrap();
    let message = json!({"messageId": "message", "role": "ROLE_USER", "parts": [{"text": "job"}]});
    let body =
        json!({"jsonrpc": "2.0", "id": 1, "method": "SendMessage", "params": {"message": message}})
            .to_string();
    let head = format!("POST / HTTP/1.0\r\nHost: localhost\r\nContent-Length: {}", body.len());
    let mut stream = TcpStream::connect(listen_address).await.unwrap();
    stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await.unwrap();
    tokio::time::sleep(40 * RETRY_TIMEOUT).await;
    federation.nodes[0].start().await.unwrap();

    let mut response = String::new();
    run_with_timeout(stream.read_to_string(&mut response)).await.unwrap();
    assert!(response.contains("TASK_STATE_COMPLETED"), "{response}");
}
