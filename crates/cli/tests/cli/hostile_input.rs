//! Malformed, oversized and unauthorized input gets an error, and traffic continues.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use zoweave_protocol::wire::{LinkError, RelayFrame};
use zoweave_protocol::{Frame, HubEntry, SigningKey};
use zoweave_runtime::network::{ClientLink, MAX_UNAUTHENTICATED_FRAME_BYTES};

use crate::support::{TestFederation, deliver_text, run_command, run_with_timeout, wait_until};
use crate::traffic::Traffic;

/// Sends `request`, and returns all that the server sends before it closes the connection.
async fn exchange_bytes(address: std::net::SocketAddr, request: &str) -> Vec<u8> {
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut response = Vec::new();
    let _ = run_with_timeout(socket.read_to_end(&mut response)).await;
    response
}

/// Sends `frame`, and returns the message of the hub's error frame.
async fn provoke_link_error(hub: &HubEntry, key: Option<SigningKey>, frame: Frame) -> String {
    let mut link = ClientLink::connect(&hub.address, hub.id.public_key(), key).await.unwrap();
    link.send(frame);
    loop {
        if let Frame::Error(error) = run_with_timeout(link.receive()).await.unwrap() {
            return error.to_string();
        }
    }
}

#[tokio::test]
async fn bad_input_on_links_and_apis_is_refused() {
    let (federation, alice, bob) = TestFederation::start_with_agents(2).await;
    let (hub, node) = (&federation.hubs[0].directory, &federation.nodes[0].directory);

    const TLS_ALERT_RECORD: u8 = 21;
    assert_eq!(exchange_bytes(hub.listen, "GET / HTTP/1.1\r\n\r\n").await[0], TLS_ALERT_RECORD);
    let oversized =
        LinkError::from_invalid_value("text", "x".repeat(2 * MAX_UNAUTHENTICATED_FRAME_BYTES));
    for (key, frame, expected_message) in [
        (None, oversized.into(), "bytes in a frame exceed"),
        (
            Some(SigningKey::from_seed([1; 32])),
            RelayFrame::Transfer(Vec::new()).into(),
            "not allowed",
        ),
    ] {
        let message = provoke_link_error(&federation.federation.hubs()[0], key, frame).await;
        assert!(message.contains(expected_message), "{message}");
    }

    let node_token = &*node.open_tokens().read_default_token().unwrap();
    let admin_token = &*hub.read_admin_token().unwrap();
    for (address, target, token, body, expected_status) in [
        (hub.admin_listen, "GET /readyz", "", "", 200),
        (hub.admin_listen, "GET /v1/alerts", admin_token, "", 200),
        (hub.admin_listen, "GET /v1/alerts", "", "", 401),
        (hub.admin_listen, "GET /v1/status", node_token, "", 401),
        (node.listen, "POST /v1/agents", admin_token, r#"{"name":"mallory"}"#, 401),
        (node.listen, "POST /v1/agents", node_token, r#"{"name":"../mallory"}"#, 400),
        (node.listen, "POST /v1/agents", node_token, r#"{"name":"#, 400),
    ] {
        let headers = format!(
            "Connection: close\r\nAuthorization: Bearer {token}\r\nContent-Length: {}",
            body.len()
        );
        let response =
            exchange_bytes(address, &format!("{target} HTTP/1.1\r\n{headers}\r\n\r\n{body}")).await;
        let response = String::from_utf8(response).unwrap();
        assert!(
            response.starts_with(&format!("HTTP/1.1 {expected_status}")),
            "{target}: {response}"
        );
    }

    assert_eq!(alice.client().list_agents().await.unwrap().len(), 1);
    deliver_text(&alice, &bob, "still working").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_connections_exhaust_no_descriptors_and_lock_nobody_out() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(2).await;
    let traffic = Traffic::start(&alice, &bob);
    let hub = &mut federation.hubs[0];
    hub.process.stop().await.unwrap();
    hub.process.start_with_launcher(&["prlimit", "--nofile=256"]).unwrap();
    hub.start().await.unwrap();

    // The paused hub finds all connections in its backlog at once.
    hub.process.pause().unwrap();
    let connections = (0..400).map(|_| TcpStream::connect(hub.directory.listen));
    let mut sockets = futures_util::future::try_join_all(connections).await.unwrap();
    hub.process.resume().unwrap();
    assert_eq!(run_with_timeout(sockets[0].read(&mut [0])).await.unwrap(), 0);

    let log_path = hub.process.log_path();
    federation.nodes[0].process.stop().await.unwrap();
    federation.start().await.unwrap();
    let rotate = "agent rotate alice --emergency --keep-secret --node node-0";
    assert!(run_command(federation.path(), rotate).contains("has reached 2 of 2 hubs"));
    traffic.stop_and_verify().await;
    assert!(!std::fs::read_to_string(log_path).unwrap().contains("Too many open files"));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn node_disables_the_core_dumps_that_its_parent_allows() {
    let mut federation = TestFederation::start(2, 1).await;
    let process = &mut federation.nodes[0].process;
    process.stop().await.unwrap();
    process
        .start_with_launcher(&["sh", "-c", r#"ulimit -Sc "$(ulimit -Hc)"; exec "$@""#, "sh"])
        .unwrap();
    let read_file =
        |name| std::fs::read_to_string(format!("/proc/{}/{name}", process.id().unwrap()));
    wait_until(async || {
        let has_started = read_file("comm")?.starts_with("zoweave");
        Ok(has_started && read_file("limits")?.replace(' ', "").contains("Maxcorefilesize0"))
    })
    .await;
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn rejected_clients_that_stay_connected_hold_no_buffers() {
    const CLIENT_COUNT: usize = 256;
    /// What all unauthenticated links may buffer together.
    const MAX_GROWTH_KIB: u64 = 128 << 10;
    let federation = TestFederation::start(2, 0).await;
    let (hub, entry) = (&federation.hubs[0], &federation.federation.hubs()[0]);
    let read_peak_kib = || {
        let path = format!("/proc/{}/status", hub.process.id().unwrap());
        let status = std::fs::read_to_string(path).unwrap();
        let mut words = status.split_whitespace().skip_while(|word| *word != "VmHWM:");
        words.nth(1).unwrap().parse::<u64>().unwrap()
    };
    let initial_kib = read_peak_kib();
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let entry = HubEntry { address: proxy.local_addr().unwrap().to_string(), ..entry.clone() };
    let text = "x".repeat(MAX_UNAUTHENTICATED_FRAME_BYTES + (256 << 10));

    // The proxy passes on no client's close, so the hub waits for each until its timeout.
    let mut hub_sockets = Vec::new();
    for _ in 0..CLIENT_COUNT {
        let mut socket = TcpStream::connect(hub.directory.listen).await.unwrap();
        let forward_bytes = async {
            let (mut client, _) = proxy.accept().await.unwrap();
            let ((mut client_reader, mut client_writer), (mut hub_reader, mut hub_writer)) =
                (client.split(), socket.split());
            let _ = tokio::join!(
                tokio::io::copy(&mut client_reader, &mut hub_writer),
                tokio::io::copy(&mut hub_reader, &mut client_writer)
            );
        };
        let oversized = LinkError::from_invalid_value("text", &text).into();
        let (message, ()) =
            tokio::join!(provoke_link_error(&entry, None, oversized), forward_bytes);
        assert!(message.contains("bytes in a frame exceed"), "{message}");
        hub_sockets.push(socket);
    }

    let growth_kib = read_peak_kib() - initial_kib;
    assert!(growth_kib < MAX_GROWTH_KIB, "the hub's peak memory grew by {growth_kib} KiB");
}
