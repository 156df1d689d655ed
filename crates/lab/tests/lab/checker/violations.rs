//! Each test plants a violation in a history, and has a similar history that passes.

use zoweave_lab::cluster::{derive_agent_ids, derive_shared_key_seed};
use zoweave_lab::plan::Plan;
use zoweave_lab::scenario::Scenario;

use super::*;

#[track_caller]
fn assert_finding(records: &[Record], expected_category: &str, expected_problem: &str) {
    let LabResult { exit_code, output, report } = check_text(&format_history(records));
    assert_eq!((exit_code, &report["passed"]), (Some(1), &json!(false)), "{output}");
    let [finding] = &report["findings"].as_array().unwrap()[..] else {
        panic!("expected 1 finding:\n{output}")
    };
    assert_eq!(finding["category"], expected_category, "{output}");
    assert!(finding["problem"].as_str().unwrap().contains(expected_problem), "{output}");
    assert!(output.contains("host 0 line "), "{output}");
    let count = match expected_category {
        "false_alert" => &report["false_alerts"],
        "unexpected_exit" => &report["unexpected_exits"],
        promise => &report["violations"][promise],
    };
    assert_eq!(count, 1, "{output}");
}

fn build_task_end(seconds: Time, node: u32) -> Record {
    let (time, task) = (seconds * SECOND, MessageNumber(TASK));
    TaskEnd { time, task, node, is_requester: node == 0, reason: None }.into()
}

fn build_recovery(seconds: Time) -> Recovery {
    Recovery { time: seconds * SECOND, agent: 0, node: 0, raised: seconds * SECOND }
}

fn build_reported_fork() -> Vec<Record> {
    let fork = Fork { time: 10 * SECOND, agent: 0, hub: 0, sequence_number: 1, is_received: true };
    vec![fork.into(), build_alert(11, Node(1), AlertKind::Duplicity)]
}

#[test]
fn p1_notice_behind_or_beside_a_signed_tip() {
    let build =
        |seconds, tip| [build_rotation(5), build_lookup(seconds, 0, LookupAnswer::Notice(tip))];
    assert_eq!(assert_passes(&build(4, ShortTip(0, 0)))["checked"]["P1"], 1);
    assert_passes(&build(6, ShortTip(1, 1)));
    assert_finding(&build(6, ShortTip(0, 0)), "P1", "behind, or conflicts with");
    assert_finding(&build(6, ShortTip(1, 2)), "P1", "behind, or conflicts with");
}

#[test]
fn p1_cosigners_sign_an_old_tip() {
    let build = |signed| {
        let (time, tip) = (6 * SECOND, ShortTip(0, 0));
        [build_rotation(5), StaleRound { time, agent: 0, asked: time, tip, signed }.into()]
    };
    assert_passes(&build(false));
    assert_finding(&build(true), "P1", "behind");
}

#[test]
fn p1_restored_hub_gives_a_wrong_answer() {
    let build = |answer| [build_restore(5, Hub(0)), vec![build_lookup(7, 0, answer)]].concat();
    assert_passes(&build(LookupAnswer::Withheld));
    assert_finding(&build(LookupAnswer::Unknown), "P1", "answered unknown");
    assert_finding(&build(LookupAnswer::Invalid(String::new())), "P1", "does not verify");
}

#[test]
fn p2_notice_for_another_tip() {
    let mut records = build_delivery(1, 0);
    records[1] = Handler { notice_tip: ShortTip(0, 9), ..build_handler(2, 0) }.into();
    assert_finding(&records, "P2", "does not match");
}

#[test]
fn p2_expired_notice() {
    assert_passes(&build_delivery(59, 0));
    assert_finding(&build_delivery(60, 0), "P2", "older than notice_ttl");
}

#[test]
fn p2_revoked_key() {
    let build = |seconds| [vec![build_pin(5)], build_delivery(seconds, 0)].concat();
    assert_passes(&build(3));
    assert_finding(&build(5), "P2", "after it had seen a later rotation");
}

#[test]
fn p3_undetected_restore() {
    let lost_nothing = [build_restore(10, Node(0)), build_delivery(20, 1)].concat();
    assert_eq!(assert_passes(&lost_nothing)["checked"]["P3"], 1);
    let mut records = [build_delivery(1, 0), lost_nothing].concat();
    assert_finding(&records, "P3", "without reporting the restore");
    records.push(Recovery { raised: 0, ..build_recovery(12) }.into());
    assert_finding(&records, "P3", "without reporting the restore");
    records.push(build_recovery(12).into());
    assert_passes(&records);
}

#[test]
fn p3_permits_no_undetected_restore_at_a_change_of_primary() {
    let build = |lost_effect, hub_fault, restore_seconds| {
        [lost_effect, hub_fault, build_restore(restore_seconds, Node(0)), build_delivery(30, 1)]
            .concat()
    };
    let plain_send = build_delivery(1, 0);
    let task = [build_delivery(1, TASK), vec![build_task_end(4, 0), build_task_end(4, 1)]].concat();
    for records in [
        build(task, build_restart(2, Hub(0)), 6),
        build(plain_send.clone(), build_restart(2, Hub(0)), 6),
        build(plain_send.clone(), build_restart(2, Hub(1)), 6),
        build(plain_send.clone(), build_restart(4, Hub(0)), 6),
        build(plain_send, build_restart(2, Hub(0)), 9),
    ] {
        assert_finding(&records, "P3", "without reporting the restore");
    }
}

#[test]
fn p3_absent_home_hub_excuses_no_send_through_a_running_primary() {
    let count_violations = |send_seconds, restore_seconds, cosigner_fault| {
        let home_outage = [(2, Change::Killed), (50, Change::Started), (50, Change::Ready)]
            .map(|(seconds, change)| build_change(seconds, Hub(0), change));
        let records = [
            home_outage.into(),
            cosigner_fault,
            build_delivery(send_seconds, 0),
            build_restore(restore_seconds, Node(0)),
            build_delivery(40, 1),
        ];
        let history = format_history(&records.concat())
            .replace("hubs = 2", "hubs = 3")
            .replace("[[1],[0]]", "[[1,2],[0,2],[0,1]]");
        check_text(&history).report["violations"]["P3"].take()
    };
    assert_eq!(count_violations(1, 6, Vec::new()), 1);
    assert_eq!(count_violations(1, 25, Vec::new()), 1);
    assert_eq!(count_violations(20, 25, Vec::new()), 1);
    assert_eq!(count_violations(20, 25, build_restart(21, Hub(1))), 1);
    assert_eq!(count_violations(20, 25, build_restart(18, Hub(1))), 1);
}

#[test]
fn p3_task_continues_after_a_restore() {
    let mut records = [build_delivery(1, TASK), build_restore(4, Node(0))].concat();
    records.extend([build_recovery(6).into(), build_task_end(6, 0), build_task_end(6, 1)]);
    assert_passes(&records);

    let message = MessageNumber(TASK + 1);
    let (sender, recipient) = (1, 0);
    records.extend::<[Record; 3]>([
        Submission { node: 1, sender, recipient, ..build_submission(7, message.0) }.into(),
        Handler { node: 0, sender, sender_node: 1, recipient, ..build_handler(8, message.0) }
            .into(),
        Outcome { time: 9 * SECOND, message, node: 1, failure: None, finished: None }.into(),
    ]);
    assert_finding(&records, "P3", "continued a task");
}

#[test]
fn p3_task_outlives_its_deadline() {
    let build = |seconds| {
        [build_delivery(1, TASK), vec![build_task_end(5, 0), build_task_end(seconds, 1)]].concat()
    };
    assert_passes(&build(17));
    assert_finding(&build(18), "P3", "after its deadline");
}

#[test]
fn p4_processed_twice() {
    let records = [build_delivery(1, 0), vec![build_handler(9, 0).into()]].concat();
    assert_finding(&records, "P4", "more than once");
}

#[test]
fn p4_missing_step_of_a_delivery() {
    for (index, expected_problem) in
        ["never sent", "never processed", "not final"].iter().enumerate()
    {
        let mut records = build_delivery(1, 0);
        records.remove(index);
        assert_finding(&records, "P4", expected_problem);
    }
}

#[test]
fn p4_wrong_handler_run() {
    for (handler, expected_problem) in [
        (Handler { checksum: 8, ..build_handler(2, 0) }, "different payload, sender"),
        (Handler { sender_matches: false, ..build_handler(2, 0) }, "different payload, sender"),
        (build_handler(4, 0), "delivered before it was processed"),
    ] {
        let mut records = build_delivery(1, 0);
        records[1] = handler.into();
        assert_finding(&records, "P4", expected_problem);
    }
}

#[test]
fn p4_wrong_or_late_failure() {
    let build = |seconds, reason, may_have_been_processed| {
        let mut records = build_delivery(1, 0);
        records[2] = build_outcome(seconds, 0, Some((reason, may_have_been_processed)));
        records
    };
    assert_passes(&build(14, FailureReason::Expired, true));
    assert_finding(&build(15, FailureReason::Expired, true), "P4", "later than 2 s");
    for (finished_seconds, expected_problem) in [(12, "node was on time"), (14, "node published")] {
        let mut records = build(15, FailureReason::Expired, true);
        let Record::Outcome(outcome) = &mut records[2] else { unreachable!() };
        outcome.finished = Some(finished_seconds * SECOND);
        assert_finding(&records, "P4", expected_problem);
    }
    assert_finding(&build(12, FailureReason::Expired, false), "P4", "told that it was not");
    assert_finding(&build(3, FailureReason::SenderRestored, true), "P4", "was not restored");
}

#[test]
fn p4_final_outcome_changes() {
    let failure = build_outcome(5, 0, Some((FailureReason::Expired, true)));
    assert_finding(&[build_delivery(1, 0), vec![failure]].concat(), "P4", "outcome changed");
}

#[test]
fn p4_wrong_order() {
    let build = |seconds| {
        let first = [
            build_submission(1, 0).into(),
            build_handler(seconds, 0).into(),
            build_outcome(9, 0, None),
        ];
        [first.into(), build_delivery(2, 1)].concat()
    };
    assert_passes(&build(2));
    assert_finding(&build(4), "P4", "out of order");
}

#[test]
fn p4_wrong_order_within_one_call_but_not_between_two_simultaneous_ones() {
    let build = |call| -> [Record; 6] {
        [
            build_submission(1, 0).into(),
            Submission { call, ..build_submission(1, 1) }.into(),
            build_handler(2, 1).into(),
            build_handler(3, 0).into(),
            build_outcome(4, 0, None),
            build_outcome(4, 1, None),
        ]
    };
    assert_passes(&build(1));
    assert_finding(&build(0), "P4", "out of order");
}

#[test]
fn p4_cancellation_misses_its_task() {
    let build = |request_seconds, consumer| -> [Record; 8] {
        [
            build_submission(1, TASK).into(),
            build_submission(2, TASK + 2).into(),
            build_handler(request_seconds, TASK).into(),
            Handler { consumer, accepted: 3 * SECOND, ..build_handler(6, TASK + 2) }.into(),
            build_outcome(7, TASK, None),
            build_outcome(7, TASK + 2, None),
            build_task_end(7, 0),
            build_task_end(7, 1),
        ]
    };
    assert_passes(&build(4, 0));
    assert_finding(&build(5, 0), "P4", "canceled task started");
    assert_finding(&build(4, 1), "P4", "another consumer");
}

#[test]
fn p5_unreported_fork() {
    let records = build_reported_fork();
    assert_eq!(assert_passes(&records)["checked"]["P5"], 1);
    assert_finding(&records[..1], "P5", "no duplicity alert");
}

#[test]
fn p5_hub_without_evidence() {
    let build = |seconds| {
        [build_reported_fork(), vec![build_lookup(seconds, 1, LookupAnswer::Unknown)]].concat()
    };
    assert_passes(&build(40));
    assert_finding(&build(41), "P5", "has no evidence");
}

#[test]
fn p5_notice_after_evidence() {
    let build = |seconds| {
        let notice = build_lookup(seconds, 0, LookupAnswer::Notice(ShortTip(1, 1)));
        [build_reported_fork(), vec![build_lookup(13, 0, LookupAnswer::Duplicitous), notice]]
            .concat()
    };
    assert_passes(&build(12));
    assert_finding(&build(14), "P5", "after it had served evidence");
}

#[test]
fn p5_message_from_a_duplicitous_agent() {
    let build = |seconds| [build_reported_fork(), build_delivery(seconds, 0)].concat();
    assert_passes(&build(9));
    assert_finding(&build(12), "P5", "knew to be duplicitous");
}

#[test]
fn alert_that_a_restart_and_a_hub_restore_do_not_explain() {
    use AlertKind::{Clone, Duplicity, Restored, Rollback, Unconfirmed};
    let faults = [build_restart(5, Node(0)), build_restore(20, Hub(0))].concat();
    assert_passes(&faults);
    for kind in [Clone, Duplicity, Restored, Rollback, Unconfirmed] {
        let records = [faults.clone(), vec![build_alert(30, Node(0), kind)]].concat();
        assert_finding(&records, "false_alert", kind.as_str());
    }
}

#[test]
fn alert_that_names_its_agent_by_identifier_is_checked_for_that_agent() {
    let plan = Plan::new(Scenario::parse(SCENARIO).unwrap(), Placement::SINGLE_HOST).unwrap();
    let build = |epoch, node| {
        let key_seed = derive_shared_key_seed(plan.scenario.seed, epoch);
        let [(_, id)] = derive_agent_ids(key_seed, &plan.topology, node)[..] else {
            unreachable!()
        };
        let Record::Alert(alert) = build_alert(8, Hub(0), AlertKind::Restored) else {
            unreachable!()
        };
        let alert = Alert { agent: None, agent_id: Some(id), ..alert };
        [build_restore(5, Node(0)), vec![alert.into()]].concat()
    };
    assert_eq!(assert_passes(&build(Timestamp(0), 0))["alerts"]["restored"], 1);
    assert_finding(&build(Timestamp(0), 1), "false_alert", "restored");
    assert_finding(&build(Timestamp(1), 0), "false_alert", "restored");
}

#[test]
fn unconfirmed_needs_a_lost_log_and_a_second_hub() {
    let build = |first_hub, second_hub, kind| {
        let alert = build_alert(8, Node(0), kind);
        [build_restart(5, Node(0)), first_hub, second_hub, vec![alert]].concat()
    };
    for (first_hub, second_hub, kind) in [
        (build_restart(5, Hub(0)), Vec::new(), AlertKind::Unconfirmed),
        (build_restore(5, Hub(0)), Vec::new(), AlertKind::Unconfirmed),
        (build_restart(5, Hub(0)), build_restart(5, Hub(1)), AlertKind::Unconfirmed),
        (build_restore(5, Hub(0)), build_restart(5, Hub(1)), AlertKind::Restored),
    ] {
        assert_finding(&build(first_hub, second_hub, kind), "false_alert", kind.as_str());
    }
    let records = build(build_restore(5, Hub(0)), build_restart(5, Hub(1)), AlertKind::Unconfirmed);
    assert_eq!(assert_passes(&records)["alerts"]["unconfirmed"], 1);
}

#[test]
fn late_fault_explains_neither_unconfirmed_nor_a_failure() {
    let alert = vec![build_alert(43, Node(0), AlertKind::Unconfirmed)];
    let failure = vec![
        build_submission(42, 0).into(),
        build_outcome(43, 0, Some((FailureReason::OutcomeUnknown, true))),
    ];
    let build_faults = |[node, restored_hub, other_hub]: [Time; 3]| {
        [
            build_restart(node, Node(0)),
            build_restore(restored_hub, Hub(0)),
            build_restart(other_hub, Hub(1)),
        ]
        .concat()
    };
    for faults in [[40, 5, 5], [5, 40, 5], [5, 5, 40], [12, 5, 5]].map(build_faults) {
        assert_finding(&[faults.clone(), alert.clone()].concat(), "false_alert", "unconfirmed");
        assert_finding(&[faults, failure.clone()].concat(), "P4", "no fault explains");
    }
    assert_passes(&[build_faults([15, 5, 10]), alert, failure].concat());
}

#[test]
fn p4_crash_of_every_process_explains_no_failure() {
    let crashes = [Hub(0), Hub(1), Node(0), Node(1)].map(|process| build_restart(2, process));
    let Record::TaskEnd(task_end) = build_task_end(5, 0) else { unreachable!() };
    let failed_task = TaskEnd { reason: Some("peer_restored".into()), ..task_end };
    for failure in [
        vec![
            build_submission(1, 0).into(),
            build_outcome(5, 0, Some((FailureReason::OutcomeUnknown, true))),
        ],
        vec![
            build_submission(1, 0).into(),
            build_outcome(5, 0, Some((FailureReason::Expired, true))),
        ],
        [build_delivery(1, TASK), vec![failed_task.into(), build_task_end(5, 1)]].concat(),
    ] {
        assert_finding(&[crashes.concat(), failure.clone()].concat(), "P4", "no fault explains");
    }
}

#[test]
fn p4_restore_explains_only_failures_of_tasks_and_of_claimed_messages() {
    let Record::TaskEnd(task_end) = build_task_end(6, 0) else { unreachable!() };
    let failed_task = TaskEnd { reason: Some("peer_restored".into()), ..task_end };
    let task = [build_delivery(1, TASK), vec![failed_task.into(), build_task_end(6, 1)]].concat();
    assert_passes(&[build_restore(4, Node(1)), task].concat());

    let build = |restore_seconds, node, reason| {
        let failure =
            vec![build_submission(3, 0).into(), build_outcome(6, 0, Some((reason, true)))];
        [build_restore(restore_seconds, Node(node)), failure].concat()
    };
    assert_passes(&build(4, 1, FailureReason::OutcomeUnknown));
    for records in [
        build(1, 1, FailureReason::OutcomeUnknown),
        build(4, 0, FailureReason::OutcomeUnknown),
        build(4, 1, FailureReason::Expired),
    ] {
        assert_finding(&records, "P4", "no fault explains");
    }
}

#[test]
fn p4_restore_explains_no_more_unhandled_failures_than_the_consumers_have_claims() {
    let count_violations = |failure_count, setting: &str| {
        let failures = (0..failure_count).flat_map(|message| {
            let failure = Some((FailureReason::OutcomeUnknown, true));
            [build_submission(3, message).into(), build_outcome(6, message, failure)]
        });
        let history = format_history(&Vec::from_iter(failures.chain(build_restore(4, Node(1)))));
        let history = history.replace("topology", &format!("{setting}\\ntopology"));
        check_text(&history).report["violations"]["P4"].take()
    };
    assert_eq!(count_violations(66, "consumers = { max_in_flight = 2 }"), 0);
    assert_eq!(count_violations(67, "consumers = { max_in_flight = 2 }"), 1);
    let slow_consumer = "event = [{ action = 'slow_consumer', at = '1s', processing_time = '1s' }]";
    assert_eq!(count_violations(65, slow_consumer), 0);
    assert_eq!(count_violations(67, slow_consumer), 2);
}

#[test]
fn p4_crash_of_a_host_explains_a_failure_only_with_a_detached_emergency_rotation() {
    let count_violations = |rotation_keys: &str, recovered_agent| {
        let history = format_history(&[
            build_submission(1, 0).into(),
            Gap { time: 3 * SECOND, since: Some(2 * SECOND) }.into(),
            Recovery { agent: recovered_agent, node: recovered_agent, ..build_recovery(9) }.into(),
            build_outcome(10, 0, Some((FailureReason::OutcomeUnknown, true))),
        ]);
        let event = format!("event = [{{ action = 'rotate', {rotation_keys} }}]\\ntopology");
        check_text(&history.replace("topology", &event)).report["violations"]["P4"].take()
    };
    assert_eq!(count_violations("at = '4s', emergency = true", 1), 0);
    assert_eq!(count_violations("at = '4s', emergency = true", 0), 1);
    assert_eq!(count_violations("at = '4s'", 1), 1);
    assert_eq!(count_violations("at = '1s', emergency = true", 1), 1);
    assert_eq!(count_violations("at = '9s', emergency = true", 1), 1);
}

#[test]
fn unexpected_exit() {
    let exit = build_change(5, Hub(0), Change::Exited { status: String::new() });
    assert_finding(&[exit], "unexpected_exit", "exited");
}
