//! Gives `zoweave-lab check` constructed histories.
//!
//! Agent 0, on node 0 and hub 0, sends to agent 1, on node 1 and hub 1. Times are in seconds.

mod metrics;
mod phases;
mod violations;

use serde_json::{Value, json};
use zoweave_lab::history::*;
use zoweave_lab::plan::ProcessKey::{self, Hub, Node};
use zoweave_lab::plan::{MessageNumber, Placement};
use zoweave_protocol::{AlertKind, Failure, FailureReason, Timestamp};

use crate::support::{LabResult, check_history_file, write_temporary_file};

const SCENARIO: &str = r#"
name = "checker"
duration = "100s"
topology = { hubs = 2, agents = 2, agents_per_node = 1 }
settings = { notice_ttl = "60s", message_ttl = "10s" }
traffic = [{ name = "messages", rate = 1 }, { name = "tasks", rate = 1, kind = "task", cancel_after = "1s" }]
"#;

/// The number of a task's request. The next numbers are its result and its cancellation.
const TASK: u64 = 1 << 40;

fn format_history(records: &[Record]) -> String {
    let start = Start {
        time: -1,
        format_version: FORMAT_VERSION,
        host: 0,
        history_id: 0,
        placement: Placement::SINGLE_HOST,
        epoch: Timestamp(0),
        cosigners: vec![vec![1], vec![0]],
        scenario: SCENARIO.to_owned(),
    };
    let mut records = [&[start.into(), End { time: 200 * SECOND }.into()], records].concat();
    records.sort_by_key(Record::time);
    records.iter().map(|record| serde_json::to_string(record).unwrap() + "\n").collect()
}

fn check_text(history: &str) -> LabResult {
    check_history_file(write_temporary_file(history).path())
}

/// Returns the report.
#[track_caller]
fn assert_passes(records: &[Record]) -> Value {
    let result = check_text(&format_history(records));
    assert_eq!(result.exit_code, Some(0), "{}", result.output);
    result.report
}

fn build_submission(seconds: Time, message: u64) -> Submission {
    Submission {
        call: 0,
        time: seconds * SECOND,
        message: MessageNumber(message),
        node: 0,
        sender: 0,
        recipient: 1,
        scheduled: seconds * SECOND,
        called: seconds * SECOND,
        checksum: 7,
        backpressure_refusals: 0,
        answer: Answer::Accepted,
    }
}

fn build_handler(seconds: Time, message: u64) -> Handler {
    Handler {
        consumer: 0,
        time: seconds * SECOND,
        message: MessageNumber(message),
        node: 1,
        sender: 0,
        sender_node: 0,
        sender_matches: true,
        recipient: 1,
        checksum: 7,
        sender_tip: ShortTip(0, 0),
        notice_tip: ShortTip(0, 0),
        notice_issued: 0,
        accepted: seconds * SECOND,
    }
}

fn build_outcome(seconds: Time, message: u64, failure: Option<(FailureReason, bool)>) -> Record {
    let failure = failure
        .map(|(reason, may_have_been_processed)| Failure { reason, may_have_been_processed });
    Outcome {
        time: seconds * SECOND,
        message: MessageNumber(message),
        node: 0,
        failure,
        finished: None,
    }
    .into()
}

/// The message is processed 1 s after its submission, and delivered 1 s after that.
fn build_delivery(seconds: Time, message: u64) -> Vec<Record> {
    vec![
        build_submission(seconds, message).into(),
        build_handler(seconds + 1, message).into(),
        build_outcome(seconds + 2, message, None),
    ]
}

fn build_change(seconds: Time, process: ProcessKey, change: Change) -> Record {
    Process { time: seconds * SECOND, process, change }.into()
}

fn build_restart(seconds: Time, process: ProcessKey) -> Vec<Record> {
    [(seconds, Change::Killed), (seconds + 1, Change::Started), (seconds + 1, Change::Ready)]
        .map(|(seconds, change)| build_change(seconds, process, change))
        .into()
}

/// The process stops at `seconds`, and starts 1 s later from a backup of time 0.
fn build_restore(seconds: Time, process: ProcessKey) -> Vec<Record> {
    let restore = build_change(seconds, process, Change::Restored { backup_time: 0 });
    [build_restart(seconds, process), vec![restore]].concat()
}

/// An emergency rotation of agent 0 to sequence number 1.
fn build_rotation(seconds: Time) -> Record {
    let (time, tip) = (seconds * SECOND, Some(ShortTip(1, 1)));
    Rotation { time, agent: 0, node: 0, called: time, emergency: true, tip, witnessed: true }.into()
}

/// Node 1 sees the rotation of [`build_rotation`].
fn build_pin(seconds: Time) -> Record {
    let time = seconds * SECOND;
    Pin { time, agent: 0, node: 1, tip: ShortTip(1, 1), advanced: time }.into()
}

fn build_lookup(seconds: Time, hub: u32, answer: LookupAnswer) -> Record {
    Lookup { time: seconds * SECOND, agent: 0, hub, asked: seconds * SECOND, answer }.into()
}

fn build_alert(seconds: Time, process: ProcessKey, kind: AlertKind) -> Record {
    let time = seconds * SECOND;
    Alert {
        time,
        process,
        kind,
        agent: Some(0),
        agent_id: None,
        raised: time,
        detail: String::new(),
    }
    .into()
}

#[test]
fn promise_that_was_never_exercised_shows_checked_0() {
    let expected = json!({ "P1": 0, "P2": 0, "P3": 0, "P4": 0, "P5": 0 });
    assert_eq!(assert_passes(&[])["checked"], expected);
    let expected = json!({ "P1": 0, "P2": 1, "P3": 0, "P4": 1, "P5": 0 });
    assert_eq!(assert_passes(&build_delivery(1, 0))["checked"], expected);
}

#[test]
fn wiped_replica_explains_no_failure_and_no_alert() {
    let build_faults = |node| {
        [Change::Killed, Change::Wiped]
            .map(|change| Record::from(Replica { time: 2 * SECOND, node, replica: 0, change }))
    };
    let faults = [0, 1].map(build_faults).concat();
    let failure = build_outcome(3, 0, Some((FailureReason::OutcomeUnknown, true)));
    let alert = build_alert(3, Node(0), AlertKind::Restored);
    for (records, expected_problem) in [
        (build_delivery(1, 0), None),
        (vec![build_submission(1, 0).into(), failure], Some("no fault explains a failure")),
        (vec![alert], Some("no fault explains this restored alert")),
    ] {
        let history = format_history(&[&faults[..], &records].concat());
        let result = check_text(&history.replace("hubs = 2,", "hubs = 2, replicas_per_node = 2,"));
        assert_eq!(result.exit_code, Some(expected_problem.is_some().into()), "{}", result.output);
        assert!(result.output.contains(expected_problem.unwrap_or("passed")), "{}", result.output);
    }
}

#[test]
fn history_with_crlf_and_byte_order_mark_gives_the_same_report() {
    let records = build_delivery(1, 0);
    let text = format!("\u{feff}{}\r\n", format_history(&records).replace('\n', "\r\n"));
    assert_eq!(check_text(&text).report, assert_passes(&records));
}

#[test]
fn damaged_history_never_passes() {
    let text = format_history(&build_delivery(1, 0));
    for (damaged, expected_code, expected_message) in [
        (String::new(), 2, "the file has no record"),
        (text[..text.len() - 5].to_owned(), 1, "a history has no end record"),
        (text.replace("\"handler\"", "\"unknown\""), 2, "line 3"),
        (text.replace("\"recipient\":1", "\"recipient\":2"), 2, "outside the scenario's topology"),
        (text.replace("[[1],[0]]", "[[1],[2]]"), 2, "outside the scenario's topology"),
    ] {
        let result = check_text(&damaged);
        assert_eq!(result.exit_code, Some(expected_code), "{}", result.output);
        assert!(result.output.contains(expected_message), "{}", result.output);
    }
}
