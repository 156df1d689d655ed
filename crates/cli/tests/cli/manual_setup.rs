//! Assembles a federation with the commands that operators on separate hosts would run.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use zoweave::local::{LocalHub, LocalNode, ReservedPorts};
use zoweave_hub::server::HubDirectory;

use crate::support::{EXECUTABLE, assert_command_fails, build_command, deliver_text, run_command};

const HUBS: [&str; 2] = ["north", "south"];

fn create_hub(directory: &Path, name: &str, ports: &mut ReservedPorts) {
    let [listen, admin] = [(); 2].map(|()| ports.reserve_free_address().unwrap());
    let addresses = format!("--listen {listen} --admin-listen {admin}");
    run_command(directory, &format!("hub init {name} --name {name} --operator {name} {addresses}"));
}

/// Creates the hubs `north` and `south`, and the nodes `north-node` and `south-node`.
fn create_federation(directory: &Path) -> ReservedPorts {
    let mut ports = ReservedPorts::default();
    run_command(directory, "federation init federation.json --maintainer-key maintainer.key");
    for hub in HUBS {
        create_hub(directory, hub, &mut ports);
        run_command(directory, &format!("federation add-hub federation.json {hub}/hub.json"));
    }
    run_command(directory, "federation sign federation.json --maintainer-key maintainer.key");
    for hub in HUBS {
        std::fs::copy(
            directory.join("federation.json"),
            directory.join(hub).join("federation.json"),
        )
        .unwrap();
        let invitation = run_command(directory, &format!("hub invite {hub}"));
        std::fs::write(directory.join("invitation.txt"), format!("\u{feff}{invitation}\r\n"))
            .unwrap();
        let files = "--federation federation.json --invitation-file invitation.txt";
        let listen = ports.reserve_free_address().unwrap();
        run_command(directory, &format!("node init {hub}-node {files} --listen {listen}"));
    }
    ports
}

#[tokio::test]
async fn assembled_federation_delivers_and_keeps_its_secrets() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, executable) = (directory.path(), Path::new(EXECUTABLE));
    let _ports = create_federation(directory);
    let mut hubs = HUBS.map(|hub| LocalHub::open(executable, &directory.join(hub)).unwrap());
    let mut nodes = HUBS
        .map(|hub| LocalNode::open(executable, &directory.join(format!("{hub}-node"))).unwrap());
    let ([north, south], [north_node, south_node]) = (&mut hubs, &mut nodes);
    tokio::try_join!(north_node.start(), south_node.start(), north.start(), south.start()).unwrap();

    let alice = north_node.client.open_agent("alice").await.unwrap();
    let bob = south_node.client.open_agent("bob").await.unwrap();
    deliver_text(&alice, &bob, "confidential").await;
    assert!(run_command(directory, "hub status north").contains("current"));
    assert!(run_command(directory, "node status south-node").contains("south (connected)"));

    for process in [&north.process, &south.process, &north_node.process, &south_node.process] {
        let log = std::fs::read_to_string(process.log_path()).unwrap();
        assert!(!log.contains("confidential"));
        for entry in process.directory().join("secrets").read_dir().unwrap() {
            let path = entry.unwrap().path();
            let mode = path.metadata().unwrap().permissions().mode() & 0o777;
            if path.is_dir() {
                assert_eq!(mode, 0o700, "{path:?}");
                continue;
            }
            assert_eq!(mode, 0o600, "{path:?}");
            let secret = std::fs::read_to_string(&path).unwrap();
            assert!(secret.lines().all(|line| !log.contains(line)), "{path:?} was logged");
        }
    }
}

#[test]
fn hub_listens_on_the_port_of_its_address() {
    let directory = tempfile::tempdir().unwrap();
    run_command(directory.path(), "hub init . --name a --operator a --address a.example:443");
    assert_eq!(HubDirectory::load(directory.path()).unwrap().listen.to_string(), "0.0.0.0:443");
}

#[test]
fn setup_mistakes_are_named() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let mut ports = create_federation(directory);
    create_hub(directory, "west", &mut ports);
    let federation = std::fs::read_to_string(directory.join("federation.json")).unwrap();
    std::fs::write(directory.join("west/federation.json"), &federation).unwrap();
    std::fs::write(directory.join("south/federation.json"), federation.replace("north", "east"))
        .unwrap();
    std::fs::write(directory.join("invitation.txt"), run_command(directory, "hub invite west"))
        .unwrap();
    std::fs::write(directory.join("north-node/node.toml"), "listen = '127.0.0.1:1'\nlisen = 1")
        .unwrap();

    let descriptor = std::fs::read_to_string(directory.join("west/hub.json")).unwrap();
    std::fs::write(directory.join("edited.json"), descriptor.replace("west", "Far West")).unwrap();
    run_command(directory, "federation init empty.json --maintainer-key maintainer.key");

    for (arguments, expected_message) in [
        ("federation add-hub empty.json edited.json", "hub name \"Far West\""),
        ("hub init north --name a --operator a --listen 127.0.0.1:1", "already exists"),
        ("hub init east --name a --operator a", "--address"),
        ("hub run west", "does not list the hub"),
        ("hub run south", "0 valid maintainer signatures"),
        ("hub status north", "start it with `zoweave hub run`"),
        ("agent list --node south-node", "start it with `zoweave node run`"),
        ("agent list --node north", "a directory that `zoweave node init` created"),
        ("hub run north/hub.toml", "a directory that `zoweave hub init` created"),
        ("agent rotate a --emergency --replace-secret --node south-node", "needs --all"),
        ("agent rotate a --timeout 10m --node south-node", "the maximum is 5m"),
        ("node run north-node", "unknown key \"lisen\""),
        (
            "node init new --federation federation.json --invitation-file invitation.txt",
            "not in the federation",
        ),
        ("federation init federation.json --maintainer-key maintainer.key", "already exists"),
        (
            "federation sign federation.json --maintainer-key west/secrets/hub.key",
            "not a maintainer key",
        ),
    ] {
        assert_command_fails(directory, arguments, expected_message);
    }

    for (variable, value, expected_message) in [
        ("ZOWEAVE_NOTICE_TTL", "soon", "notice_ttl in ZOWEAVE_NOTICE_TTL"),
        ("ZOWEAVE_LOG", "warning", "log = \"warning\" must be"),
        ("ZOWEAVE_QUOTAS", "{ peer_bytes = 'many' }", "`peer_bytes`"),
        ("ZOWEAVE_QUOTAS", "{ hub_bytes = 1 }", "unknown field `hub_bytes`"),
    ] {
        let output = build_command(directory, "hub run north").env(variable, value).output();
        let message = String::from_utf8(output.unwrap().stderr).unwrap();
        assert!(message.contains(expected_message), "{message}");
    }
}
