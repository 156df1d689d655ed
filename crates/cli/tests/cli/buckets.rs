//! Backups in a bucket, as docs/runbooks/backup.md sets them up. Each test starts its own SeaweedFS.

use std::fs::{self, File};
use std::io::Write;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};
use tokio::task::{JoinSet, block_in_place};
use zoweave::local::ReservedPorts;
use zoweave_protocol::Timestamp;
use zoweave_runtime::files;
use zoweave_runtime::store::disk;

use crate::support::*;

const CREDENTIALS: &str =
    "\u{feff}access_key_id = 'tester'\r\nsecret_access_key = 'not-a-real-secret'\r\n";
const FOREIGN_ERROR: &str = "not written with this secrets/backup.secret";

/// Has the bucket `backups`, and listens only on the loopback interface.
struct S3Server {
    address: SocketAddr,
    filer_address: SocketAddr,
    _process: Child,
    _resources: (TempDir, ReservedPorts),
}

impl S3Server {
    async fn start() -> Self {
        let (directory, mut ports) = (tempfile::tempdir().unwrap(), ReservedPorts::default());
        let identity = serde_json::json!({
            "name": "tester",
            "credentials": [{ "accessKey": "tester", "secretKey": "not-a-real-secret" }],
            "actions": ["Read", "Write", "List"],
        });
        let config = serde_json::json!({ "identities": [identity] });
        fs::write(directory.path().join("s3.json"), config.to_string()).unwrap();
        let mut command =
            Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.venv/bin/weed"));
        command.args([
            "server",
            "-ip=127.0.0.1",
            "-dir=.",
            "-master.telemetry=false",
            "-master.peers=none",
        ]);
        command.args([
            "-master.volumeSizeLimitMB=256",
            "-volume.max=100",
            "-volume.minFreeSpace=0",
        ]);
        command.args(["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"]);
        command.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
        let [.., filer_address, address] = ["master", "volume", "filer", "s3"].map(|service| {
            let [http, grpc] = [(); 2].map(|()| ports.reserve_free_address().unwrap());
            command.arg(format!("-{service}.port={}", http.port()));
            command.arg(format!("-{service}.port.grpc={}", grpc.port()));
            http
        });
        let log = File::create(directory.path().join("log")).unwrap();
        command.current_dir(directory.path()).env("TMPDIR", directory.path()).kill_on_drop(true);
        let process =
            command.stdout(Stdio::null()).stderr(log).spawn().expect("run scripts/setup first");
        let server =
            Self { address, filer_address, _process: process, _resources: (directory, ports) };
        wait_until(async || Ok(TcpStream::connect(address).await.is_ok())).await;
        server.call_filer(&["--request", "POST"], "").await;
        server
    }

    /// Reads or writes an object without S3.
    async fn call_filer(&self, options: &[&str], key: &str) -> Vec<u8> {
        let url = format!("http://{}/buckets/backups/{key}", self.filer_address);
        let output = Command::new("curl")
            .args(["--fail", "--noproxy", "*"])
            .args(options)
            .arg(url)
            .output()
            .await;
        let output = output.unwrap();
        assert!(output.status.success(), "{output:?}");
        output.stdout
    }
}

/// Adds the table `[backup]` to the hub or node `name`, and creates `backup.key` unless that exists.
fn configure_backups(directory: &Path, name: &str, endpoint: SocketAddr, options: &str) {
    if !directory.join("backup.key").exists() {
        save_command_output(directory, "backup keygen backup.key", "backup.public");
    }
    let recipient = fs::read_to_string(directory.join("backup.public")).unwrap();
    let path = directory.join(name).join(format!("{}.toml", name.split('-').next().unwrap()));
    let text = fs::read_to_string(&path).unwrap();
    let table = format!(
        "url = 's3://backups/daily/'\nendpoint = 'http://{endpoint}'\nrecipients = ['{recipient}']"
    );
    fs::write(
        path,
        format!("{}[backup]\n{table}\n{options}\n", text.split("[backup]").next().unwrap()),
    )
    .unwrap();
    let path = directory.join(name).join("secrets/backup.credentials");
    path.exists().then(|| fs::remove_file(&path).unwrap());
    files::create_secret_file(&path, CREDENTIALS).unwrap();
    derive_secret(directory, name, name);
}

/// Gives the hub or node `name` the backup secret for `secret_name`.
fn derive_secret(directory: &Path, name: &str, secret_name: &str) {
    let path = format!("{name}/secrets/backup.secret");
    directory.join(&path).exists().then(|| fs::remove_file(directory.join(&path)).unwrap());
    run_command(
        directory,
        &format!("backup derive-secret {secret_name} {path} --identity-file backup.key"),
    );
}

/// Lists the URLs of the backups of `role`, oldest first.
fn list_backups(directory: &Path, role: &str) -> Vec<String> {
    let backups = block_in_place(|| run_json_command(directory, "backup list node-0"));
    let urls =
        backups.as_array().unwrap().iter().map(|backup| backup["url"].as_str().unwrap().to_owned());
    urls.filter(|url| url.contains(&format!("/{role}-"))).collect()
}

async fn fetch_metrics(address: SocketAddr) -> String {
    let (mut socket, mut text) = (TcpStream::connect(address).await.unwrap(), String::new());
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
    socket.read_to_string(&mut text).await.unwrap();
    text
}

#[tokio::test(flavor = "multi_thread")]
async fn scheduled_backups_are_encrypted_pruned_and_restored() {
    let (server, (mut federation, alice, bob)) =
        tokio::join!(S3Server::start(), TestFederation::start_with_agents(3));
    let directory = &federation.path().to_owned();
    submit_text(&bob, &alice, "waiting in the inbox").await;
    federation.stop().await.unwrap();
    for name in ["hub-0", "node-0"] {
        configure_backups(directory, name, server.address, "interval = '1s'\nkeep = 2");
    }
    federation.start().await.unwrap();

    for role in ["hub", "node"] {
        wait_until(async || Ok(!list_backups(directory, role).is_empty())).await;
        let first = list_backups(directory, role).remove(0);
        wait_until(async || Ok(!list_backups(directory, role).contains(&first))).await;
    }
    for address in [federation.hubs[0].directory.admin_listen, federation.nodes[0].directory.listen]
    {
        let metrics = fetch_metrics(address).await;
        assert!(
            metrics.contains("\nzoweave_backup_age_seconds ")
                && metrics.contains("\nzoweave_backup_interval_seconds 1\n")
        );
    }
    federation.stop().await.unwrap();
    for (name, role) in [("hub-0", "hub"), ("node-0", "node")] {
        configure_backups(directory, name, server.address, "keep = 2");
        run_command(directory, &format!("{role} backup {name}"));
        assert_eq!(list_backups(directory, role).len(), 2);
    }
    let [hub_backup, node_backup] =
        ["hub", "node"].map(|role| list_backups(directory, role).remove(1));
    let object = server.call_filer(&[], node_backup.strip_prefix("s3://backups/").unwrap()).await;
    assert!(
        object.starts_with(b"age-encryption.org/v1")
            && !String::from_utf8_lossy(&object).contains("alice")
    );

    let options = "--identity-file backup.key";
    let verdict = run_command(
        directory,
        &format!("backup verify S3://backups/daily --directory hub-0 {options}"),
    );
    assert!(verdict.starts_with(&format!("{hub_backup} is intact")), "{verdict}");
    derive_secret(directory, "node-0", "hub-0");
    assert_command_fails(
        directory,
        &format!("node restore node-0 {hub_backup} {options}"),
        "not of a node",
    );
    for (name, role) in [("hub-0", "hub"), ("node-0", "node")] {
        fs::remove_dir_all(directory.join(name).join("data")).unwrap();
        fs::remove_file(directory.join(name).join("secrets/backup.secret")).unwrap();
        let restore = format!("{role} restore {name} s3://backups/daily {options}");
        assert_command_fails(directory, &restore, "zoweave backup derive-secret");
        derive_secret(directory, name, name);
        run_command(directory, &restore);
    }
    federation.start().await.unwrap();
    assert_eq!(receive_text(&mut start_consumer(&alice)).await, "waiting in the inbox");
    assert!(run_command(directory, "doctor node-0").contains(&format!("old: {node_backup}")));
}

/// Forwards the first `byte_count` bytes of all requests, and then signals and stalls.
async fn start_stalling_proxy(
    target: SocketAddr,
    byte_count: usize,
) -> (SocketAddr, tokio::sync::watch::Receiver<usize>, JoinSet<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (remaining, receiver) = tokio::sync::watch::channel(byte_count);
    let (address, mut task) = (listener.local_addr().unwrap(), JoinSet::new());
    task.spawn(async move {
        let mut connections = JoinSet::new();
        while let Ok((client, _)) = listener.accept().await {
            let (mut requests, mut to_client) = client.into_split();
            let (mut responses, mut to_server) =
                TcpStream::connect(target).await.unwrap().into_split();
            connections.spawn(async move {
                tokio::io::copy(&mut responses, &mut to_client).await.map(drop)
            });
            let remaining = remaining.clone();
            connections.spawn(async move {
                let mut buffer = vec![0; 1 << 16];
                while let length @ 1.. = requests.read(&mut buffer).await? {
                    remaining.send_modify(|count| *count = count.saturating_sub(length));
                    if *remaining.borrow() == 0 {
                        std::future::pending::<()>().await;
                    }
                    to_server.write_all(&buffer[..length]).await?;
                }
                Ok(())
            });
        }
    });
    (address, receiver, task)
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_damaged_and_foreign_backups_restore_nothing() {
    let (server, (mut federation, alice, _)) =
        tokio::join!(S3Server::start(), TestFederation::start_with_agents(2));
    let directory = &federation.path().to_owned();
    federation.nodes[1].process.stop().await.unwrap();
    for index in 0..40 {
        submit_text(&alice, &alice, &format!("{index:02}").repeat(1 << 19)).await;
    }
    federation.stop().await.unwrap();

    let (proxy, mut remaining, _task) = start_stalling_proxy(server.address, 36 << 20).await;
    configure_backups(directory, "node-0", proxy, "");
    let mut upload = Command::from(build_command(directory, "node backup node-0"))
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    run_with_timeout(remaining.wait_for(|count| *count == 0)).await.unwrap();
    upload.kill().await.unwrap();
    configure_backups(directory, "node-0", server.address, "");
    assert_eq!(list_backups(directory, "node"), [""; 0]);
    let restore = |url: &str| format!("node restore node-0 {url} --identity-file backup.key");
    assert_command_fails(directory, &restore("s3://backups/daily"), "has no backup of this node");

    let url =
        run_json_command(directory, "node backup node-0")["backup"].as_str().unwrap().to_owned();
    let object = server.call_filer(&[], url.strip_prefix("s3://backups/").unwrap()).await;
    let mut flipped = object.clone();
    flipped[object.len() / 2] ^= 1;
    // The header, the nonce and whole chunks of 64 KiB with their tags remain.
    let header_length = object.windows(4).position(|bytes| bytes == b"\n---").unwrap() + 49 + 16;
    for damaged in [&flipped, &object[..header_length + 100 * 65_552], &object[..object.len() - 1]]
    {
        fs::write(directory.join("damaged"), damaged).unwrap();
        server
            .call_filer(
                &["--upload-file", directory.join("damaged").to_str().unwrap()],
                "damaged.age",
            )
            .await;
        assert_command_fails(
            directory,
            &restore("s3://backups/damaged.age"),
            "nothing was changed",
        );
        let verify =
            "backup verify s3://backups/damaged.age --directory node-0 --identity-file backup.key";
        assert_command_fails(directory, verify, "cannot be restored");
    }
    run_command(directory, "backup keygen other.key");
    assert_command_fails(
        directory,
        &restore(&url).replace("backup.key", "other.key"),
        "not encrypted for the key",
    );
    configure_backups(directory, "node-1", server.address, "");
    assert_command_fails(directory, &restore(&url).replace("node-0", "node-1"), FOREIGN_ERROR);
    derive_secret(directory, "node-1", "node-0");
    assert_command_fails(
        directory,
        &restore(&url).replace("node-0", "node-1"),
        "would clone that node",
    );

    run_command(directory, &restore(&url));
    federation.start().await.unwrap();
    let mut consumer = start_consumer(&alice);
    for index in 0..40 {
        assert!(receive_text(&mut consumer).await == format!("{index:02}").repeat(1 << 19));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_active_replica_backs_up() {
    let (server, mut federation) = tokio::join!(S3Server::start(), TestFederation::start(3, 1));
    let directory = &federation.path().to_owned();
    federation.nodes[0].process.stop().await.unwrap();
    configure_backups(directory, "node-0", server.address, "interval = '1s'\nkeep = 1");
    federation.start().await.unwrap();
    let standby = federation.add_standby(EXECUTABLE.as_ref(), 0).await.unwrap();
    let standby_address = federation.nodes[standby].directory.listen;
    assert_command_fails(
        directory,
        "node backup node-0.standby",
        "the active replica; that is main",
    );
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(!fetch_metrics(standby_address).await.contains("backup_age_seconds"));
    wait_until(async || Ok(!list_backups(directory, "node").is_empty())).await;

    wait_until(async || Ok(federation.nodes[0].client.get_replicas().await?.is_complete())).await;
    federation.nodes[0].process.kill().await.unwrap();

    assert_command_fails(directory, "node backup node-0 local", "needs its running active replica");
    for _ in 0..2 {
        let earlier = list_backups(directory, "node");
        wait_until(async || {
            Ok(!list_backups(directory, "node").iter().any(|url| earlier.contains(url)))
        })
        .await;
    }
    assert!(fetch_metrics(standby_address).await.contains("backup_age_seconds"));
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_configured_endpoint_and_credentials_are_used() {
    let (server, federation) = tokio::join!(S3Server::start(), TestFederation::start(2, 1));
    let (directory, decoy) =
        (federation.path(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    assert_command_fails(directory, "node backup node-0 s3://backups/daily", "no table [backup]");
    configure_backups(directory, "node-0", server.address, "");
    let back_up = || {
        let (mut command, url) = (
            build_command(directory, "node backup node-0"),
            format!("http://{}", decoy.local_addr().unwrap()),
        );
        for name in [
            "AWS_ENDPOINT_URL",
            "AWS_METADATA_ENDPOINT",
            "AWS_CONTAINER_CREDENTIALS_FULL_URI",
            "HTTP_PROXY",
            "ALL_PROXY",
        ] {
            command.env(name, &url);
        }
        let output = command
            .env("AWS_ACCESS_KEY_ID", "tester")
            .env("AWS_SECRET_ACCESS_KEY", "not-a-real-secret")
            .output()
            .unwrap();
        (output.status.success(), String::from_utf8(output.stderr).unwrap())
    };
    assert_eq!(back_up(), (true, String::new()));

    let path = directory.join("node-0/secrets/backup.credentials");
    for (text, expected) in [
        (CREDENTIALS.replace("real", "valid"), "403"),
        ("secret_access_key = not-a-real-secret".to_owned(), "must have the lines"),
    ] {
        File::create(&path).unwrap().write_all(text.as_bytes()).unwrap();
        let (has_succeeded, error) = back_up();
        assert!(
            !has_succeeded && error.contains(expected) && !error.contains("-secret"),
            "{error}"
        );
    }
    let report = build_command(directory, "doctor node-0").output().unwrap();
    assert!(
        !report.status.success()
            && String::from_utf8_lossy(&report.stdout).contains("must have the lines")
    );
    fs::remove_file(&path).unwrap();
    assert!(matches!(back_up(), (false, error) if error.contains("backup.credentials")));
    decoy.set_nonblocking(true).unwrap();
    assert_eq!(decoy.accept().unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}

/// The writer knows only the public key and the names in the bucket.
#[tokio::test(flavor = "multi_thread")]
async fn backup_from_another_writer_is_refused() {
    let (server, mut federation) = tokio::join!(S3Server::start(), TestFederation::start(2, 1));
    let directory = &federation.path().to_owned();
    federation.stop().await.unwrap();
    configure_backups(directory, "node-0", server.address, "");
    let url =
        run_json_command(directory, "node backup node-0")["backup"].as_str().unwrap().to_owned();

    let (store_path, object_path) = (directory.join("planted"), directory.join("planted.age"));
    files::create_private_directory(&store_path).unwrap();
    disk::create_store(&store_path).unwrap();
    let recipient: age::pq::Recipient =
        fs::read_to_string(directory.join("backup.public")).unwrap().trim().parse().unwrap();
    let encryptor =
        age::Encryptor::with_recipients([&recipient as &dyn age::Recipient].into_iter());
    let mut output = encryptor.unwrap().wrap_output(File::create(&object_path).unwrap()).unwrap();
    let manifest = serde_json::json!({ "owner": { "node": [] }, "created_at": Timestamp(0) });
    writeln!(output, "{manifest}").unwrap();
    disk::export_store(&store_path, &mut output).unwrap();
    output.finish().unwrap();
    let key = url.strip_prefix("s3://backups/").unwrap();
    server.call_filer(&["--upload-file", object_path.to_str().unwrap()], key).await;

    let restore = "node restore node-0 s3://backups/daily --identity-file backup.key";
    assert_command_fails(directory, restore, FOREIGN_ERROR);
    let verify = "backup verify s3://backups/daily --directory node-0 --identity-file backup.key";
    assert_command_fails(directory, verify, FOREIGN_ERROR);
}

#[tokio::test(flavor = "multi_thread")]
async fn older_backup_under_a_newer_name_is_refused() {
    let (server, mut federation) = tokio::join!(S3Server::start(), TestFederation::start(2, 1));
    let directory = &federation.path().to_owned();
    federation.stop().await.unwrap();
    configure_backups(directory, "hub-0", server.address, "");
    let [older_url, newer_url] = [(); 2].map(|()| {
        run_json_command(directory, "hub backup hub-0")["backup"].as_str().unwrap().to_owned()
    });
    let [older_key, newer_key] =
        [&older_url, &newer_url].map(|url| url.strip_prefix("s3://backups/").unwrap());

    let path = directory.join("older.age");
    fs::write(&path, server.call_filer(&[], older_key).await).unwrap();
    server.call_filer(&["--upload-file", path.to_str().unwrap()], newer_key).await;

    let restore = |url: &str| format!("hub restore hub-0 {url} --identity-file backup.key");
    assert_command_fails(directory, &restore("s3://backups/daily"), "not at the time in its name");
    run_command(directory, &restore(&older_url));
}
