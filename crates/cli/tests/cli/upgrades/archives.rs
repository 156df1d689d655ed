//! Extracts a fixture so that its processes find it as they left it.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tempfile::TempDir;
use zoweave::local::{Topology, replace_all_ports};
use zoweave_protocol::Timestamp;
use zoweave_runtime::TableId;
use zoweave_runtime::files::read_text;
use zoweave_runtime::store::{Table, disk};

use crate::support::TestFederation;

/// The rows of format 3 that hold the data directory's creation time. The second is a hub's.
const DIRECTORY_CREATED_AT: Table<(), Option<Duration>> =
    Table::new(TableId::new(161, "DIRECTORY_CREATED_AT"));
const ROLLBACK_COUNTER: Table<(), (u64, bool, Option<Duration>)> =
    Table::new(TableId::new(71, "ROLLBACK_COUNTER"));

pub fn extract_files(version: u32, suffixes: &[&str]) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    for suffix in suffixes {
        let archive = format!("tests/fixtures/store-format-{version}{suffix}.tar.gz");
        let status =
            Command::new("tar").args(["-xof", &archive, "-C"]).arg(directory.path()).status();
        assert!(status.unwrap().success(), "scripts/create-store-fixture creates {archive}");
    }
    directory
}

/// Sets each process's clock back to the fixture's creation, so that nothing in it has expired.
pub async fn open_archives(version: u32, suffixes: &[&str], hub_count: usize) -> TestFederation {
    let directory = extract_files(version, suffixes);
    let created_at_ms = read_text(&directory.path().join("created_at_ms")).unwrap();
    let age_ms =
        Timestamp::from(SystemTime::now()).0.cast_signed() - created_at_ms.parse::<i64>().unwrap();
    std::fs::write(directory.path().join("clock_offset"), (-age_ms).to_string()).unwrap();
    for (role, index) in
        ["hub", "node"].into_iter().flat_map(|role| std::iter::repeat(role).zip(0..hub_count))
    {
        let process_directory = directory.path().join(format!("{role}-{index}"));
        let path = process_directory.join(format!("{role}.toml"));
        let text = read_text(&path).unwrap() + "\nclock_offset_file = '../clock_offset'";
        std::fs::write(path, text).unwrap();
        if version >= 3 {
            update_creation_time(&process_directory.join("data"), role).await;
        }
    }
    let _ports = replace_all_ports(directory.path()).unwrap();
    TestFederation::open(directory, Topology { hub_count, node_count: hub_count })
}

/// An extracted directory has a new creation time, which a process would take for a restore.
async fn update_creation_time(data_directory: &Path, role: &str) {
    let created_at = data_directory.metadata().unwrap().created().ok();
    let created_at = created_at.map(|time| time.duration_since(UNIX_EPOCH).unwrap());
    let (mut store, mut writer) = disk::open_store(data_directory).unwrap();
    store.put(&DIRECTORY_CREATED_AT, &(), &created_at);
    if role == "hub" {
        let (value, is_marked, _) = store.get(&ROLLBACK_COUNTER, &()).unwrap();
        store.put(&ROLLBACK_COUNTER, &(), &(value, is_marked, created_at));
    }
    writer.append(store.take_batch().unwrap());
    writer.sync().await.unwrap();
}
