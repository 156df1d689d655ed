//! The outputs and exit codes of `zoweave-lab run`, and its cleanup.

use std::path::Path;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use zoweave_lab::cluster::Workspace;
use zoweave_lab::history::{Answer, Record};
use zoweave_launcher::Role;

use crate::support::{
    ZOWEAVE_BINARY, build_run_command, check_history_file, run_lab, wait_until,
    write_temporary_file,
};

const SCENARIO: &str = r#"
name = "<script>"
duration = "1s"
topology = { hubs = 2, agents = 4, agents_per_node = 2 }

[[traffic]]
name = "a.b"
rate = 20
"#;

/// Returns the state letter of each process whose command line names `directory`.
fn list_process_states(directory: &Path) -> Vec<char> {
    let read_state = |entry: std::fs::DirEntry| {
        let command_line = std::fs::read_to_string(entry.path().join("cmdline")).ok()?;
        command_line.find(directory.to_str()?)?;
        let stat = std::fs::read_to_string(entry.path().join("stat")).ok()?;
        stat.rsplit_once(") ")?.1.chars().next()
    };
    std::fs::read_dir("/proc").unwrap().flatten().filter_map(read_state).collect()
}

#[track_caller]
#[test]
fn file_with_crlf_and_byte_order_mark_runs_and_its_history_gives_the_same_report() {
    let scenario = write_temporary_file(&format!("\u{feff}{}", SCENARIO.replace('\n', "\r\n")));
    let [history, page] = [""; 2].map(write_temporary_file);
    let mut command = build_run_command(scenario.path());

    let result =
        run_lab(command.arg("--history").arg(history.path()).arg("--html").arg(page.path()));

    assert_eq!(result.exit_code, Some(0), "{}", result.output);
    let traffic = &result.report["traffic"]["a.b"];
    assert!(traffic["scheduled"].as_u64() > Some(0));
    assert_eq!(traffic["delivered"], traffic["scheduled"]);
    assert_eq!(check_history_file(history.path()).report, result.report);
    let html = std::fs::read_to_string(page).unwrap();
    assert!(html.contains("<svg") && html.contains("&lt;script&gt;") && !html.contains("<script"));
}

#[test]
fn network_of_another_file_delays_the_links_and_is_not_overhead() {
    // The phase must outlast the sampling of the counters at its start.
    let text = SCENARIO.replace("\"1s\"", "'5s'");
    let scenario = write_temporary_file(&format!(
        "{text}senders = {{ hubs = [0] }}\nrecipients = {{ hubs = [1] }}"
    ));
    let network = write_temporary_file("[network]\nareas = ['a', 'B']\nround_trips.b-A = '200ms'");
    let mut command = build_run_command(scenario.path());

    let result = run_lab(command.arg("--network").arg(network.path()));

    assert_eq!(result.exit_code, Some(0), "{}", result.output);
    let phase = &result.report["phases"]["before"];
    let get_median = |metric| phase[metric]["p50"].as_f64().unwrap();
    assert!(get_median("latency_ms") >= 200.0, "{}", result.output);
    assert!(get_median("overhead_ms") <= get_median("handler_latency_ms") - 90.0);
    for kind in ["hub", "node"] {
        for (name, value) in phase["per_message"][kind].as_object().unwrap() {
            assert!(name == "cpu_ms" || value.as_f64() > Some(0.0), "{kind} {name} = {value}");
        }
    }
    assert!(phase["machines"]["packets_per_message"].as_f64() > Some(1.0));
}

/// Returns the median latency during the fault, and after it.
fn measure_slowdown(event_keys: &str) -> [f64; 2] {
    let text = SCENARIO.replace("\"1s\"", "'12s'");
    let text = format!("{text}[[event]]\nat = '0s'\nheal_after = '6s'\n{event_keys}");
    let result = run_lab(&mut build_run_command(write_temporary_file(&text).path()));
    assert_eq!(result.exit_code, Some(0), "{}", result.output);
    let phases = Vec::from_iter(result.report["phases"].as_object().unwrap().values());
    [phases[0], phases[phases.len() - 1]].map(|phase| phase["latency_ms"]["p50"].as_f64().unwrap())
}

#[test]
fn slow_disk_and_throttled_cpu_delay_messages_until_they_heal() {
    let actions =
        ["'slow_disk'\nsync_delay = '400ms'", "'throttle_cpu'\nshare = 0.02\nperiod = '1s'"];
    std::thread::scope(|scope| {
        for targets in ["hubs = {}", "nodes = {}"] {
            for keys in actions.map(|action| format!("{targets}\naction = {action}")) {
                scope.spawn(move || {
                    let [during, after] = measure_slowdown(&keys);
                    assert!(during >= 400.0 && after < during / 2.0, "{keys}: {during}, {after}");
                });
            }
        }
    });
}

#[test]
fn run_without_faults_raises_no_alert() {
    let (scenario, history) = (write_temporary_file(SCENARIO), write_temporary_file(""));

    let result = run_lab(build_run_command(scenario.path()).arg("--history").arg(history.path()));

    assert_eq!(result.exit_code, Some(0), "{}", result.output);
    let history = std::fs::read_to_string(history).unwrap();
    assert_eq!(history.lines().find(|line| line.starts_with("{\"alert\"")), None);
}

#[test]
fn call_that_is_open_at_the_end_is_recorded_with_its_start() {
    let pause = "[[event]]\nat = '0s'\naction = 'pause'\nnodes = {}\nresume_after = '1h'";
    let text = SCENARIO.replace("\"1s\"", "'3s'\ndrain_timeout = '1s'") + pause;
    let (scenario, history) = (write_temporary_file(&text), write_temporary_file(""));

    let result = run_lab(build_run_command(scenario.path()).arg("--history").arg(history.path()));

    let history = std::fs::read_to_string(history).unwrap();
    let has_open_call = history.lines().any(|line| {
        matches!(serde_json::from_str(line).unwrap(), Record::Submission(submission)
            if submission.answer == Answer::Unknown && submission.called < submission.time)
    });
    assert!(has_open_call, "{}", result.output);
}

#[test]
fn failed_expectation_exits_with_1() {
    let expectation = "[[expect]]\nmetric = 'traffic.a.b.delivered'\nmax = 0";
    let scenario = write_temporary_file(&format!("{SCENARIO}{expectation}"));

    let result = run_lab(&mut build_run_command(scenario.path()));

    assert_eq!(result.exit_code, Some(1), "{}", result.output);
    assert_eq!(result.report["expectations"][0]["holds"], false);
    assert_eq!(result.report["findings"], json!([]));
}

#[test]
fn invalid_scenario_exits_with_2_and_names_the_cause() {
    let event = "[[event]]\nat = '0s'\naction =";
    for (addition, expected_message) in [
        ("fan_out = 2".to_owned(), "unknown field `fan_out`"),
        ("senders = { hub = [0] }".to_owned(), "unknown field `hub`"),
        ("senders = { group = 'missing' }".to_owned(), "no selector defines group \"missing\""),
        ("end_rate = -1".to_owned(), "end_rate = -1 must be"),
        (format!("{event} 'kill'\nhubs = [0]\nheal_after = '1s'"), "unknown field `heal_after`"),
        (format!("{event} 'kill'\nhubs = {{ number = 1 }}"), "unknown field `number`"),
        (format!("{event} 'kill'\nhubs = [2]"), "names hub 2, but hubs = 2"),
        (format!("{event} 'kill'"), "hubs or nodes is required"),
        (format!("{event} 'restore'\nhubs = [0]\nlabel = 'x'"), "no earlier event backs up hub-0"),
        ("[network]\nareas = ['a', 'b']".to_owned(), "round_trips has 0 keys for \"a-b\""),
        ("[network]\nareas = ['a']\nround_trips.a-c = '1s'".to_owned(), "key \"a-c\" does not"),
        (format!("{event} 'throttle_cpu'\nhubs = [0]\nshare = 0"), "share = 0 must be above 0"),
        ("[[expect]]\nmetric = 'recovery.p99'\nmax = 1".to_owned(), "no number \"recovery.p99\""),
    ] {
        let scenario = write_temporary_file(&format!("{SCENARIO}{addition}"));
        let result = run_lab(&mut build_run_command(scenario.path()));
        assert_eq!(result.exit_code, Some(2), "{}", result.output);
        assert!(result.output.contains(expected_message), "{}", result.output);
    }
}

#[test]
fn tables_that_start_after_the_duration_cause_warnings() {
    let addition = "start = '1s'\n[[event]]\nat = '2s'\naction = 'kill'\nhubs = [0]";
    let scenario = write_temporary_file(&format!("{SCENARIO}{addition}"));

    let output = run_lab(&mut build_run_command(scenario.path())).output;

    assert!(output.contains("warning: traffic \"a.b\" will not run"), "{output}");
    assert!(output.contains("warning: event 1 will not run"), "{output}");
}

#[test]
fn no_process_or_file_outlives_the_lab() {
    let pause = "[[event]]\nat = '0s'\naction = 'pause'\nhubs = [0]";
    for signal in [None, Some(Signal::INT), Some(Signal::TERM), Some(Signal::KILL)] {
        let duration = if signal.is_some() { "'1h'" } else { "'1s'\ndrain_timeout = '0s'" };
        let scenario = write_temporary_file(&(SCENARIO.replace("\"1s\"", duration) + pause));
        let directory = tempfile::tempdir().unwrap();
        let mut command = build_run_command(scenario.path());
        command.env("TMPDIR", directory.path()).stdout(Stdio::null()).stderr(Stdio::null());
        let mut lab = command.spawn().unwrap();

        if let Some(signal) = signal {
            wait_until(|| list_process_states(directory.path()).contains(&'T'));
            kill_process(Pid::from_child(&lab), signal).unwrap();
        }

        let expected_code = signal.map_or(Some(1), |signal| (signal != Signal::KILL).then_some(2));
        assert_eq!(lab.wait().unwrap().code(), expected_code, "{signal:?}");
        wait_until(|| list_process_states(directory.path()).is_empty());
        wait_until(|| directory.path().read_dir().unwrap().count() == 0);
    }
}

#[tokio::test]
async fn no_process_starts_after_the_cleanup() {
    let directory = tempfile::tempdir().unwrap();
    let workspace = Workspace::new(&ZOWEAVE_BINARY, Some(directory.path())).unwrap();
    let [mut first, mut second] =
        [(); 2].map(|()| workspace.create_server(Role::Hub, directory.path()));
    // Until it is reaped, this process keeps the process group in existence. The first attempt fails if
    // a concurrent fork has inherited the descriptor that wrote the binary.
    wait_until(|| workspace.start_server(&mut first).is_ok());

    workspace.clean_up();

    assert!(workspace.start_server(&mut second).is_err());
}

#[test]
fn only_a_graceful_kill_lets_the_process_stop_by_itself() {
    let events = [(0, true), (1, false)].map(|(hub, graceful)| {
        format!("[[event]]\nat = '0s'\naction = 'kill'\nhubs = [{hub}]\ngraceful = {graceful}\n")
    });
    let text = SCENARIO.replace("\"1s\"", "'0s'\ndrain_timeout = '0s'") + &events.concat();
    let (scenario, directory) = (write_temporary_file(&text), tempfile::tempdir().unwrap());

    let result =
        run_lab(build_run_command(scenario.path()).arg("--directory").arg(directory.path()));

    assert_eq!(result.exit_code, Some(0), "{}", result.output);
    let logs = ["hub-0/hub.log", "hub-1/hub.log"]
        .map(|name| std::fs::read_to_string(directory.path().join(name)).unwrap());
    assert_eq!(logs.each_ref().map(|log| log.contains("hub stopped")), [true, false], "{logs:?}");
}
