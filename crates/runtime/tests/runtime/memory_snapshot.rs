//! Resumes one copy of a child process's memory twice, and compares what the child draws.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use rustls::NamedGroup;
use zoweave_protocol::sealing::{SealRequest, Sealer};
use zoweave_protocol::*;
use zoweave_runtime::random::{Generator, build_tls_provider};

const CHILD_VARIABLE: &str = "MEMORY_SNAPSHOT_CHILD";

#[test]
fn only_a_generator_in_memory_repeats_its_output_after_a_snapshot() {
    match std::env::var(CHILD_VARIABLE) {
        Ok(operation) => serve_draws(&operation),
        // One operation's reseeding would hide the lack of the next one's, so each has its own child.
        Err(_) => ["hpke", "tls_client", "tls_server"].into_iter().for_each(compare_draws),
    }
}

fn compare_draws(operation: &str) {
    let mut child = Command::new(std::env::current_exe().unwrap())
        .args(["memory_snapshot", "--nocapture"])
        .env(CHILD_VARIABLE, operation)
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let pid = Pid::from_child(&child);
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    let mut request_draw = || {
        child.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
        lines.next().unwrap().unwrap()
    };
    // The first draw initializes the generators.
    request_draw();
    let snapshot = access_memory(pid, |memory| read_writable_regions(pid, memory));
    let first_draw = request_draw();
    access_memory(pid, |memory| {
        snapshot.iter().for_each(|(address, bytes)| memory.write_all_at(bytes, *address).unwrap())
    });
    let second_draw = request_draw();
    assert!(child.wait().unwrap().success());

    let repeated_names: Vec<_> = (first_draw.split(' ').zip(second_draw.split(' ')))
        .filter(|(first, second)| first == second)
        .map(|(item, _)| item.split_once('=').unwrap().0)
        .collect();
    assert_eq!(repeated_names, ["generator_in_memory"], "{operation}");
}

/// Prints one line of `name=value` items for each byte of input.
fn serve_draws(operation: &str) {
    let provider = build_tls_provider();
    let mut groups = provider.kx_groups.iter();
    let group = groups.find(|group| group.name() == NamedGroup::X25519MLKEM768).unwrap();
    let peer_share = group.start().unwrap().pub_key().to_vec();
    while std::io::stdin().read_exact(&mut [0]).is_ok() {
        let mut session_id = [0; 32];
        provider.secure_random.fill(&mut session_id).unwrap();
        let values = [
            ("generator_in_memory", rand::random::<[u8; 16]>().to_vec()),
            ("session_id", session_id.to_vec()),
            (
                "ephemeral_key",
                match operation {
                    "hpke" => seal_envelope().sealed[..32].to_vec(),
                    "tls_client" => group.start().unwrap().pub_key().to_vec(),
                    _ => group.start_and_complete(&peer_share).unwrap().pub_key,
                },
            ),
        ];
        eprintln!(
            "{}",
            values.map(|(name, value)| format!("{name}={}", hex::encode(value))).join(" ")
        );
    }
}

fn seal_envelope() -> Envelope {
    let request = SealRequest {
        header: EnvelopeHeader {
            kind: EnvelopeKind::Message,
            sender: AgentId::MIN,
            sender_hub: HubId::MIN,
            sender_tip: Tip { sequence_number: 0, digest: Digest::MIN },
            recipient: AgentId::MAX,
            recipient_hub: HubId::MAX,
            encryption_sequence_number: 0,
            message_id: MessageId::MIN,
            expires_at: Timestamp(0),
        },
        credentials: Default::default(),
        content: Vec::new().into(),
        signing_key: &SigningKey::from_seed([1; 32]),
        encryption_key: DecryptionKey::from_seed([2; 32]).compute_encryption_key(),
    };
    Sealer::default()
        .seal_batch(Instant(0), &mut Generator::Kernel, vec![request])
        .remove(0)
        .unwrap()
}

/// Stops the child in its `read` call, where its registers are the same each time.
fn access_memory<T>(pid: Pid, access: impl FnOnce(&File) -> T) -> T {
    let is_sleeping = |thread: std::io::Result<std::fs::DirEntry>| {
        std::fs::read_to_string(thread.unwrap().path().join("stat")).unwrap().contains(") S ")
    };
    while !std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().all(is_sleeping) {
        std::thread::yield_now();
    }
    kill_process(pid, Signal::STOP).unwrap();
    waitpid(Some(pid), WaitOptions::UNTRACED).unwrap();
    let result =
        access(&File::options().read(true).write(true).open(format!("/proc/{pid}/mem")).unwrap());
    kill_process(pid, Signal::CONT).unwrap();
    result
}

fn read_writable_regions(pid: Pid, memory: &File) -> Vec<(u64, Vec<u8>)> {
    let read_region = |line: &str| {
        let (start, end) = line.split_once(" rw-p ")?.0.split_once('-')?;
        let [start, end] = [start, end].map(|address| u64::from_str_radix(address, 16).unwrap());
        let mut bytes = vec![0; (end - start) as usize];
        memory.read_exact_at(&mut bytes, start).unwrap();
        Some((start, bytes))
    };
    // The kernel owns the droppable pages of its vDSO generator, and reseeds them after a snapshot.
    let regions = std::fs::read_to_string(format!("/proc/{pid}/smaps")).unwrap();
    let headers = regions.lines().filter(|line| !line.starts_with(char::is_uppercase));
    let flags = regions.lines().filter(|line| line.starts_with("VmFlags:"));
    headers
        .zip(flags)
        .filter(|(_, flags)| !flags.contains(" dp"))
        .filter_map(|(header, _)| read_region(header))
        .collect()
}
