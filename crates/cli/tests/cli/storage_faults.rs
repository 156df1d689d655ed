//! Full disks and failing system calls. `unshare` supplies a small file system, `strace` the errors.

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use tokio::io::AsyncReadExt;
use tokio::process::{Child, Command};
use zoweave::local::{LocalHub, ServerProcess};
use zoweave_client::types::SendRequest;

use crate::support::*;
use crate::traffic::Traffic;
use crate::wait_reasons::assert_reports_reason;

/// A tmpfs over a process's data directory, in a private mount namespace that outlives the process.
struct SmallDisk {
    namespace_holder: Child,
    filler_path: PathBuf,
}

impl SmallDisk {
    /// Mounts `size`, such as `8m`, and copies the data of the stopped `process` onto it.
    async fn mount(process: &ServerProcess, size: &str) -> Self {
        let data_directory = process.directory().join("data");
        let script = r#"cd "$0" && mount -t tmpfs -o "size=$1" tmpfs "$0" && cp ./* "$0" && echo && exec cat"#;
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", script]);
        command.arg(&data_directory).arg(size).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut holder = command.kill_on_drop(true).spawn().unwrap();
        let ready_signal = holder.stdout.as_mut().unwrap().read_u8().await;
        ready_signal.expect("this test needs permission to create user namespaces");
        let root = format!("/proc/{}/root", holder.id().unwrap());
        let filler_path = format!("{root}{}/filler", data_directory.display()).into();
        Self { namespace_holder: holder, filler_path }
    }

    fn start_process(&self, process: &mut ServerProcess) {
        let target = &format!("--target={}", self.namespace_holder.id().unwrap());
        let launcher = ["nsenter", target, "--user", "--mount", "--preserve-credentials"];
        process.start_with_launcher(&launcher).unwrap();
    }

    fn fill_space(&self) {
        let mut filler = File::create(&self.filler_path).unwrap();
        let error = std::io::copy(&mut std::io::repeat(0).take(1 << 30), &mut filler).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
    }

    fn free_space(&self) {
        std::fs::remove_file(&self.filler_path).unwrap();
    }

    /// Fills the disk under the running `process`, then kills it and starts it on the full disk.
    async fn fill_and_restart(&self, process: &mut ServerProcess) {
        self.fill_space();
        wait_for_log_lines(process, "the disk is full", 1).await;
        process.check_running().unwrap();
        process.kill().await.unwrap();
        self.start_process(process);
        wait_for_log_lines(process, "the disk is full", 2).await;
    }
}

async fn wait_for_log_lines(process: &ServerProcess, text: &str, line_count: usize) {
    let path = &process.log_path();
    wait_until(async || Ok(std::fs::read_to_string(path)?.matches(text).count() >= line_count))
        .await;
}

/// Starts `process` under `strace` with `options`, and returns the path of the trace.
fn start_traced(process: &mut ServerProcess, options: &[&str]) -> PathBuf {
    let path = process.directory().join("trace");
    let output = &format!("--output={}", path.display());
    let launcher = ["strace", "--follow-forks", "--seccomp-bpf", "--decode-fds=path", output];
    process.start_with_launcher(&[&launcher, options].concat()).unwrap();
    path
}

async fn count_acknowledged_envelopes(hub: &LocalHub) -> anyhow::Result<u64> {
    let status = hub.admin.get_status().await?;
    Ok(status.relay.forwarded_count + status.backlog.total.envelope_count)
}

#[tokio::test(flavor = "multi_thread")]
async fn hub_survives_a_full_disk_and_a_restart_on_it_under_traffic() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(2).await;
    let traffic = Traffic::start(&alice, &bob);
    let hub = &mut federation.hubs[1];
    hub.process.stop().await.unwrap();
    let disk = SmallDisk::mount(&hub.process, "8m").await;
    disk.start_process(&mut hub.process);
    hub.start().await.unwrap();

    disk.fill_and_restart(&mut hub.process).await;
    disk.free_space();

    traffic.stop_and_verify().await;
    federation.stop().await.unwrap();
}

#[tokio::test]
async fn one_sender_cannot_fill_a_disk_that_is_smaller_than_its_quota() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(2).await;
    let flooder = federation.open_agent(0, "flooder").await;
    federation.nodes[1].process.stop().await.unwrap();
    let hub = &mut federation.hubs[1];
    hub.process.stop().await.unwrap();
    let disk = SmallDisk::mount(&hub.process, "4m").await;
    disk.start_process(&mut hub.process);
    hub.start().await.unwrap();

    submit_text(&flooder, &bob, &"x".repeat(4 << 20)).await;
    wait_until(async || Ok(hub.admin.get_status().await?.relay.refused_count > 0)).await;
    submit_text(&alice, &bob, "small").await;

    wait_until(async || Ok(hub.admin.get_status().await?.backlog.total.envelope_count == 1)).await;
    assert!(!hub.admin.get_status().await.unwrap().is_disk_full);
}

#[tokio::test]
async fn one_absent_recipient_cannot_fill_the_disk_of_its_senders_node() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(2).await;
    let carol = federation.open_agent(0, "carol").await;
    federation.nodes[1].process.stop().await.unwrap();
    let node = &mut federation.nodes[0];
    node.process.stop().await.unwrap();
    let disk = SmallDisk::mount(&node.process, "32m").await;
    disk.start_process(&mut node.process);
    node.start().await.unwrap();

    let request = SendRequest::new(bob.address().clone(), "x".repeat(1 << 20));
    let refusal = loop {
        let result = alice.client().send_message(alice.name(), &request, Duration::ZERO).await;
        if let Err(error) = result {
            break error.to_string();
        }
    };

    assert!(refusal.contains("its share of the disk"), "{refusal}");
    deliver_text(&alice, &carol, "unaffected").await;
}

#[tokio::test]
async fn status_and_receive_report_a_disk_that_has_only_its_reserve_left() {
    let (mut federation, alice, _) = TestFederation::start_with_agents(2).await;
    let node = &mut federation.nodes[0];
    node.process.stop().await.unwrap();
    let disk = SmallDisk::mount(&node.process, "32m").await;
    disk.start_process(&mut node.process);
    node.start().await.unwrap();
    assert!(!alice.client().get_status().await.unwrap().is_disk_full);

    std::fs::write(&disk.filler_path, vec![0; 25 << 20]).unwrap();

    wait_until(async || Ok(alice.client().get_status().await?.is_disk_full)).await;
    assert_reports_reason(federation.path(), "receive alice", "the node's disk is full").await;
}

#[tokio::test]
async fn node_refuses_sends_on_a_full_disk_and_keeps_its_outbox() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(2).await;
    let path = &federation.path().to_owned();
    federation.stop().await.unwrap();
    let process = &mut federation.nodes[0].process;
    let disk = SmallDisk::mount(process, "8m").await;
    disk.start_process(process);
    submit_text(&alice, &bob, "accepted").await;

    disk.fill_and_restart(process).await;
    let send = format!("send --from alice {} refused --node node-0", bob.address());
    assert_command_fails(path, &send, "disk is full");
    disk.free_space();
    federation.start().await.unwrap();

    submit_text(&alice, &bob, "with free space").await;
    let mut consumer = start_consumer(&bob);
    assert_eq!(receive_text(&mut consumer).await, "accepted");
    assert_eq!(receive_text(&mut consumer).await, "with free space");
}

#[tokio::test]
async fn hub_completes_a_checkpoint_while_connections_exceed_its_descriptor_limit() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(2).await;
    federation.nodes[1].process.stop().await.unwrap();
    let hub = &mut federation.hubs[1];
    hub.process.stop().await.unwrap();
    hub.process.start_with_launcher(&["prlimit", "--nofile=256"]).unwrap();
    hub.start().await.unwrap();
    let addresses = [hub.directory.listen, hub.directory.admin_listen].repeat(256);
    let connections = addresses.into_iter().map(tokio::net::TcpStream::connect);
    let _sockets = futures_util::future::try_join_all(connections).await.unwrap();

    let manifest_path = &hub.process.directory().join("data/MANIFEST");
    let old_manifest = std::fs::read(manifest_path).unwrap();
    submit_text(&alice, &bob, &"x".repeat(1 << 20)).await;

    wait_until(async || Ok(std::fs::read(manifest_path)? != old_manifest)).await;
    hub.process.check_running().unwrap();
}

#[tokio::test]
async fn node_admits_no_more_concurrent_sends_than_it_can_drain() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(2).await;
    let mut senders = vec![alice];
    for index in 1..16 {
        senders.push(federation.open_agent(0, &format!("sender-{index}")).await);
    }
    federation.stop().await.unwrap();
    let process = &mut federation.nodes[0].process;
    let disk = SmallDisk::mount(process, "8m").await;
    disk.start_process(process);
    wait_until(async || Ok(senders[0].client().get_status().await.is_ok())).await;

    let request = &SendRequest::new(bob.address().clone(), "x".repeat(512 << 10));
    let sends = (senders.iter())
        .map(|sender| sender.client().send_message(sender.name(), request, Duration::ZERO));
    let results = futures_util::future::join_all(sends).await;
    let accepted_count = results.iter().flatten().count();
    assert!((1..senders.len()).contains(&accepted_count), "{results:?}");
    federation.start().await.unwrap();

    let mut consumer = start_consumer(&bob);
    for _ in 0..accepted_count {
        assert_eq!(receive_text(&mut consumer).await.len(), 512 << 10);
    }
    submit_text(&senders[0], &bob, "after the drain").await;
    assert_eq!(receive_text(&mut consumer).await, "after the drain");
}

#[tokio::test]
async fn hub_acknowledges_no_envelope_whose_write_failed() {
    // The log alternates between a record and a marker, so one of two adjacent writes is a record.
    for (system_call, call_number) in [("pwrite64", 100), ("pwrite64", 101), ("fdatasync", 50)] {
        let (mut federation, alice, bob) = TestFederation::start_with_agents(3).await;
        federation.nodes[1].process.stop().await.unwrap();
        // The third hub confirms alice's transmissions once the second has failed.
        let [sending_hub, hub, _] = &mut federation.hubs[..] else { unreachable!() };
        hub.process.stop().await.unwrap();
        let trace = format!("--trace={system_call}");
        let fault = format!("--inject={system_call}:error=EIO:when={call_number}");
        start_traced(&mut hub.process, &[&trace, &fault]);
        hub.start().await.unwrap();

        let mut sent_count = 0;
        let exit_error = loop {
            submit_text(&alice, &bob, &sent_count.to_string()).await;
            sent_count += 1;
            wait_until(async || Ok(count_acknowledged_envelopes(sending_hub).await? >= sent_count))
                .await;
            if let Err(error) = hub.process.check_running() {
                break error.to_string();
            }
        };
        assert!(exit_error.contains("storage I/O failed"), "{exit_error}");

        // With the sender offline, nobody resends an envelope that a hub acknowledged and lost.
        federation.nodes.remove(0).process.stop().await.unwrap();
        federation.start().await.unwrap();
        let mut consumer = start_consumer(&bob);
        for number in 0..sent_count {
            assert_eq!(receive_text(&mut consumer).await, number.to_string());
        }
    }
}

#[tokio::test]
async fn killed_hub_rewrites_and_syncs_its_last_record_before_it_opens_a_link() {
    let (mut federation, ..) = TestFederation::start_with_agents(2).await;
    let hub = &mut federation.hubs[0];
    hub.process.kill().await.unwrap();
    let trace_path =
        start_traced(&mut hub.process, &["--trace=pwrite64,fdatasync,connect,accept4"]);
    hub.start().await.unwrap();
    hub.process.stop().await.unwrap();

    let trace = std::fs::read_to_string(trace_path).unwrap();
    let log_calls: Vec<_> = (trace.lines())
        .take_while(|line| !line.contains("socket:"))
        .filter(|line| line.contains("/redo-"))
        .filter_map(|line| line.split_whitespace().nth(1)?.split('(').next())
        .collect();
    assert!(log_calls.starts_with(&["pwrite64", "fdatasync"]), "{log_calls:?}");
}

#[test]
fn each_created_directory_is_synced_into_its_parent() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().canonicalize().unwrap();
    let init = build_command(
        &root,
        "hub init a/b/hub --name hub --operator test --listen 127.0.0.1:28000",
    );
    let mut strace = std::process::Command::new("strace");
    strace.args(["--follow-forks", "--decode-fds=path", "--trace=fsync"]).current_dir(&root);
    let output = strace.arg(init.get_program()).args(init.get_args()).output().unwrap();

    assert!(output.status.success(), "{output:?}");
    let trace = String::from_utf8_lossy(&output.stderr);
    for parent in [root.clone(), root.join("a"), root.join("a/b"), root.join("a/b/hub")] {
        assert!(trace.contains(&format!("<{}>", parent.display())), "{parent:?} in {trace}");
    }
}
