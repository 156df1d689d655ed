//! Three loopback addresses play three hosts, of which one crashes and resumes.

use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, SystemTime};

use serde_json::Value;
use zoweave_lab::cluster::Keys;
use zoweave_lab::history::{Clock, HistoryWriter, Record, Recorder, SECOND, read_wall_clock};
use zoweave_lab::hosts::Hosts;
use zoweave_lab::plan::{Placement, Plan};
use zoweave_lab::scenario::Scenario;
use zoweave_protocol::Timestamp;

use crate::scenario_files::place_on_hosts;
use crate::support::{EXECUTABLE, ZOWEAVE_BINARY, wait_until};

const HOST_COUNT: u8 = 3;
/// Setup takes under a second on an idle machine.
const SETUP_SECONDS: u64 = 12;
const SCENARIO: &str = r#"
name = "multi-host"
duration = "8s"
topology = { hubs = 6, agents = 30 }
settings = { message_ttl = "60s" }
traffic = [
    { name = "messages", rate = 30 },
    { name = "tasks", rate = 15, kind = "task", task_updates = 2, duration = "5s" },
]
"#;
const ROTATION_EVENT: &str = r#"{ at = "1s", action = "rotate", emergency = true, over = "6s" }"#;
/// The consumers then hold claims when their host crashes.
const SLOW_CONSUMER_EVENT: &str =
    r#"{ at = "0s", action = "slow_consumer", processing_time = "200ms", heal_after = "3s" }"#;
const BACKUP_EVENT: &str = r#"{ at = "500ms", action = "backup", hubs = [0], label = "old" }"#;
const RESTORE_EVENT: &str = r#"{ at = "5s", action = "restore", hubs = [0], label = "old" }"#;

/// Kills the lab when it is dropped. The lab's hubs and nodes end with it.
struct LabProcess(Child);

impl LabProcess {
    fn start(directory: &Path, arguments: &str) -> Self {
        let mut command = Command::new(EXECUTABLE);
        Self(command.current_dir(directory).args(arguments.split_whitespace()).spawn().unwrap())
    }

    fn wait_for_exit(mut self) -> Option<i32> {
        self.0.wait().unwrap().code()
    }
}

impl Drop for LabProcess {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

/// Hub 0 can be the backup of a crashed hub, whose own session log then survives.
#[test]
fn sharded_and_central_checks_agree_after_a_host_resumes() {
    let report = run_and_compare_checks(200, &[BACKUP_EVENT, ROTATION_EVENT, RESTORE_EVENT]);
    assert_eq!(report["alerts"]["unconfirmed"], 0);
}

#[test]
fn crash_of_nodes_together_with_their_hubs_is_no_restore() {
    // An emergency rotation during a failback is a recovery, so the crashed hubs' agents get routine ones.
    let events = [
        &ROTATION_EVENT.replace("emergency", "agents = { hubs = [0, 1, 3, 4] }, emergency"),
        &ROTATION_EVENT.replace("emergency = true", "agents = { hubs = [2, 5] }"),
        SLOW_CONSUMER_EVENT,
    ];
    let report = run_and_compare_checks(210, &events);
    assert_eq!(report["traffic"]["messages"]["delivered_fraction"], 1.0);
    assert_eq!(report["traffic"]["tasks"]["tasks"]["failed"], serde_json::json!({}));
    assert_eq!(report["alerts"]["unconfirmed"], 0);
}

/// Host 0 has all applications, host 1 their active replicas, and host 2 the standbys.
#[test]
fn replacement_of_the_active_replicas_host_fails_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let topology = "agents = 30, hub_agents = { 0 = 15, 3 = 15 }, replicas_per_node = 2";
    let crash = Crash { host: 1, observed_host: 0, is_replaced: true };
    run_with_crash(directory, 240, &SCENARIO.replace("agents = 30", topology), crash);

    let check = LabProcess::start(directory, "check 0.jsonl 1.jsonl 2.jsonl --report report.json");
    assert_eq!(check.wait_for_exit(), Some(0));
    let report: Value =
        serde_json::from_slice(&std::fs::read(directory.join("report.json")).unwrap()).unwrap();
    assert_eq!(report["traffic"]["messages"]["delivered_fraction"], 1.0);
    assert_eq!(report["traffic"]["messages"]["refused"], 0);
    assert_eq!(report["traffic"]["tasks"]["tasks"]["failed"], serde_json::json!({}));
    assert_eq!(report["alerts"]["takeover"], 2);
}

#[test]
fn regions_of_the_hosts_spread_each_group() {
    let scenario = Scenario::parse(&SCENARIO.replace("hubs = 6", "hubs = 18")).unwrap();
    let plan = place_on_hosts(scenario, 18);
    let names = Vec::from_iter((0..18).map(|host| format!("host-{host}")));
    let regions = Vec::from_iter((0..18).map(|host| format!("region-{}", host / 6)));
    let hosts = Hosts::new(names, 0, 7500).unwrap().with_regions(regions).unwrap();
    let addresses =
        (0..18).map(|hub| hosts.get_hub_addresses(&plan.topology, hub).unwrap().1).collect();
    let keys = Keys::new(1, &plan, addresses, Some(&hosts)).unwrap();
    for home in 0..18 {
        let mut member_counts = [0; 3];
        for member in keys.list_cosigners(home).into_iter().chain([home]) {
            member_counts[member as usize / 6] += 1;
        }
        assert_eq!(member_counts, [2; 3], "group of hub {home}");
    }
}

#[test]
fn areas_hold_five_members_of_each_group_unless_their_hints_are_off() {
    for (area_hints, expected_count) in [(true, 5), (false, 3)] {
        let text = format!(
            "{}network = {{ areas = ['a', 'b'], round_trips.a-b = '1ms', area_hints = {area_hints} }}",
            SCENARIO.replace("hubs = 6", "hubs = 12")
        );
        let plan = Plan::new(Scenario::parse(&text).unwrap(), Placement::SINGLE_HOST).unwrap();
        let addresses = (0..12).map(|hub| format!("127.0.0.1:{}", 7500 + hub)).collect();
        let keys = Keys::new(1, &plan, addresses, None).unwrap();
        for home in 0..12 {
            let members = keys.list_cosigners(home).into_iter().chain([home]);
            assert_eq!(members.filter(|member| member % 2 == home % 2).count(), expected_count);
        }
    }
}

#[tokio::test]
async fn hosts_take_the_start_time_of_host_0() {
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let names = Vec::from([230, 231].map(|subnet| format!("127.{subnet}.{high}.{low}")));
    let [server, client] = [0, 1].map(|index| Hosts::new(names.clone(), index, 7500).unwrap());
    let serve_epoch = async {
        let earliest = read_wall_clock() + 60 * SECOND;
        let epoch = server.agree_on_epoch(Duration::from_secs(60)).await.unwrap();
        assert!(epoch.0 as i64 * 1000 >= earliest);
        server.serve_status(epoch).await.unwrap();
        epoch
    };

    let (received, chosen) = tokio::join!(client.agree_on_epoch(Duration::ZERO), serve_epoch);

    assert_eq!(received.unwrap(), chosen);
}

#[tokio::test]
async fn drift_from_the_first_offset_raises_the_clock_error() {
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let names = Vec::from([220, 221].map(|subnet| format!("127.{subnet}.{high}.{low}")));
    let [server, client] = [0, 1].map(|index| Hosts::new(names.clone(), index, 7500).unwrap());
    server.serve_status(Timestamp(0)).await.unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    let recorder = Recorder::new(HistoryWriter::create(file.path()).unwrap());
    recorder.start_clock(read_wall_clock() - 59 * SECOND);
    // Both hosts have the same clock, so the true offset is 0.
    let first = Clock { time: 0, offset: SECOND, error: 0 };
    let read_record = async {
        loop {
            recorder.sync().await.unwrap();
            match serde_json::from_slice(&std::fs::read(file.path()).unwrap()) {
                Ok(Record::Clock(clock)) => break clock,
                _ => recorder.sleep_until(recorder.now() + SECOND / 20).await,
            }
        }
    };

    tokio::select! {
        () = client.record_drift(Timestamp(0), &first, &recorder, 150 * SECOND) => panic!("no record"),
        clock = read_record => assert!(clock.offset == SECOND && clock.error >= SECOND - 1, "{clock:?}"),
    }
}

struct Crash {
    host: u8,
    /// The crash follows this host's tenth outcome.
    observed_host: u8,
    /// Whether the host loses its files.
    is_replaced: bool,
}

/// Returns the hosts' addresses and the start time. Host `i` has an address in `127.(first_subnet + i).0.0/16`.
fn run_with_crash(
    directory: &Path,
    first_subnet: u8,
    scenario: &str,
    Crash { host: crashed_host, observed_host, is_replaced }: Crash,
) -> (String, u64) {
    std::fs::write(directory.join("scenario.toml"), scenario).unwrap();
    std::os::unix::fs::symlink(&*ZOWEAVE_BINARY, directory.join("zoweave")).unwrap();
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let addresses = Vec::from_iter(
        (0..HOST_COUNT).map(|host| format!("127.{}.{high}.{low}", first_subnet + host)),
    );
    let hosts = addresses.join(",");
    let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + SETUP_SECONDS;
    let start_host = |host: u8| {
        let arguments = format!(
            "run scenario.toml --binary zoweave --hosts {hosts} --host-index {host} \
             --start-time {start_time} --history {host}.jsonl --directory {host}"
        );
        LabProcess::start(directory, &arguments)
    };
    let mut labs: Vec<_> = (0..HOST_COUNT).map(start_host).collect();
    let history_path = directory.join(format!("{observed_host}.jsonl"));
    wait_until(|| {
        let history = std::fs::read_to_string(&history_path).unwrap_or_default();
        history.matches("{\"outcome\"").count() >= 10
    });
    labs.remove(crashed_host.into());
    wait_until(|| {
        let address = &*addresses[usize::from(crashed_host)];
        (7501..=7510).all(|port| std::net::TcpStream::connect((address, port)).is_err())
    });
    if is_replaced {
        std::fs::remove_dir_all(directory.join(crashed_host.to_string())).unwrap();
        std::fs::remove_file(directory.join(format!("{crashed_host}.jsonl"))).unwrap();
    }
    labs.push(start_host(crashed_host));
    labs.into_iter().for_each(|lab| assert_eq!(lab.wait_for_exit(), Some(0)));
    (hosts, start_time)
}

/// Returns the report.
fn run_and_compare_checks(first_subnet: u8, events: &[&str]) -> Value {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let scenario = format!("{SCENARIO}event = [{}]", events.join(", "));
    let (hosts, start_time) = run_with_crash(
        directory,
        first_subnet,
        &scenario,
        Crash { host: 2, observed_host: 2, is_replaced: false },
    );
    let read_file = |name: &str| std::fs::read_to_string(directory.join(name)).unwrap_or_default();
    let run_lab = |arguments: &str| LabProcess::start(directory, arguments).wait_for_exit();

    let start_check = |host: u8| {
        let arguments = format!("check {host}.jsonl --hosts {hosts} --summary {host}.json");
        LabProcess::start(directory, &arguments)
    };
    let checks: Vec<_> = (0..HOST_COUNT).map(start_check).collect();
    assert_eq!(run_lab("check 0.jsonl 1.jsonl 2.jsonl --report central.json"), Some(0));
    checks.into_iter().for_each(|check| assert_eq!(check.wait_for_exit(), Some(0)));
    assert_eq!(run_lab("merge 0.json 1.json 2.json --report sharded.json"), Some(0));
    let [central, sharded] = ["central.json", "sharded.json"].map(|name| {
        let mut report: Value = serde_json::from_str(&read_file(name)).unwrap();
        // Sums of floating-point numbers depend on their order.
        report["resources"].take();
        report
    });
    assert_eq!(central, sharded);
    for (index, host) in central["hosts"].as_array().unwrap().iter().enumerate() {
        assert_eq!(host["hubs"], serde_json::json!([index, index + 3]));
        assert!(
            host["cores"]["hub"].as_f64() > Some(0.0) && host["mean_wait_ms"].as_f64() > Some(0.0)
        );
    }
    let phases = central["phases"].as_object().unwrap().values();
    assert_eq!(phases.map(|phase| phase["last_hosts"].as_array().unwrap().len()).max(), Some(3));
    let count_scheduled = |name| central["traffic"][name]["scheduled"].as_u64().unwrap();
    assert_eq!(central["checked"]["P4"], count_scheduled("messages") + count_scheduled("tasks"));

    assert_eq!(run_lab("merge 0.json 1.json"), Some(2));
    assert_eq!(run_lab("check 0.jsonl 1.jsonl"), Some(1));
    let faults = format!("fault = [{{ kind = \"loss\", hosts = [2], start = {start_time} }}]");
    std::fs::write(directory.join("faults.toml"), faults).unwrap();
    assert_eq!(run_lab("check 0.jsonl 1.jsonl --faults faults.toml"), Some(0));
    central
}
