//! The report's numbers, for histories whose values are known.

use super::*;

fn build_percentiles(count: u64, p50: f64, max: Option<f64>) -> Value {
    json!({ "count": count, "p50": p50, "p99": max, "max": max })
}

#[test]
fn refused_message_is_left_out_and_failed_message_is_infinite() {
    let mut records = build_delivery(2, 0);
    records.extend([
        Submission { answer: Answer::Refused, ..build_submission(2, 1) }.into(),
        build_submission(3, 2).into(),
        build_outcome(13, 2, Some((FailureReason::Expired, true))),
    ]);

    let traffic = &assert_passes(&records)["traffic"]["messages"];

    assert_eq!(["scheduled", "refused", "delivered"].map(|key| &traffic[key]), [3, 1, 1]);
    assert_eq!(traffic["failed"], json!({ "expired": 1 }));
    assert_eq!(traffic["delivered_fraction"], 0.5);
    assert_eq!(traffic["delivered_per_second"], 0.25);
    assert_eq!(traffic["latency_ms"], build_percentiles(2, 2000.0, None));
    assert_eq!(traffic["handler_latency_ms"], build_percentiles(2, 1000.0, None));
}

#[test]
fn recovery_counts_affected_messages_from_the_hubs_start() {
    let unfinished =
        [build_submission(9, 1).into(), build_handler(12, 1).into(), build_outcome(14, 1, None)];
    let mut records = [
        build_delivery(1, 0),
        unfinished.into(),
        build_restore(10, Hub(1)),
        build_delivery(16, 2),
        build_delivery(17, 3),
    ]
    .concat();
    assert_eq!(assert_passes(&records)["recovery_ms"], build_percentiles(2, 2000.0, Some(3000.0)));

    records.extend(build_restart(10, Node(1)));
    assert_eq!(assert_passes(&records)["recovery_ms"], build_percentiles(1, 2000.0, Some(2000.0)));
}

#[test]
fn notice_recovery_lasts_until_the_latest_tip_has_a_notice() {
    let mut records = build_restore(10, Hub(0));
    records.extend([
        build_rotation(5),
        RecoveryProbe { time: 11 * SECOND, agent: 0, hub: 0 }.into(),
        build_lookup(12, 0, LookupAnswer::Withheld),
    ]);
    assert_eq!(assert_passes(&records)["notice_recovery_ms"]["max"], Value::Null);

    records.push(build_lookup(15, 0, LookupAnswer::Notice(ShortTip(1, 1))));
    assert_eq!(assert_passes(&records)["notice_recovery_ms"]["max"], 4000.0);
}

#[test]
fn mailbox_recovery_lasts_until_the_first_handler() {
    let mut records = build_restore(10, Node(1));
    records.extend([
        build_submission(10, 0).into(),
        build_handler(14, 0).into(),
        build_outcome(15, 0, None),
    ]);
    assert_eq!(assert_passes(&records)["mailbox_recovery_ms"]["max"], 3000.0);
}

#[test]
fn revocation_lasts_until_the_pinning_node_has_the_rotation() {
    let mut records = [build_delivery(1, 0), vec![build_rotation(5)]].concat();
    assert_eq!(assert_passes(&records)["revocation_ms"]["max"], Value::Null);

    records.push(build_pin(8));
    assert_eq!(assert_passes(&records)["revocation_ms"]["max"], 3000.0);
}

#[test]
fn forgery_counts_as_accepted_after_revocation_over_2_s_after_the_call() {
    for (seconds, expected_count) in [(7, 0), (8, 1)] {
        let forgery = build_handler(seconds, MessageNumber::for_forgery(0, 0).0);
        let report = assert_passes(&[build_rotation(5), forgery.into()]);
        assert_eq!(report["impersonation"]["accepted_after_revocation"], expected_count);
    }
}

#[test]
fn growth_compares_the_last_third_of_a_long_run_with_the_second() {
    let build_samples = |seconds: Time| {
        let (time, memory_bytes) = (seconds * SECOND, 1000);
        let disk_bytes = if seconds < 80 { 300 } else { 450 };
        Record::from(Resources {
            time,
            kind: "node".into(),
            memory_bytes,
            disk_bytes,
            ..Default::default()
        })
    };
    let mut records = Vec::from_iter((0..120).map(build_samples));
    records.extend(build_delivery(15, 0));
    assert_eq!(assert_passes(&records)["periods"], json!([]));

    let report = check_text(&format_history(&records).replace("100s", "120s")).report;
    assert_eq!(report["periods"][1]["start_seconds"], 10);
    assert_eq!(report["periods"][1]["latency_ms"], build_percentiles(1, 2000.0, Some(2000.0)));
    assert_eq!(report["periods"][8]["node"], json!({ "memory_bytes": 1000, "disk_bytes": 450 }));
    assert_eq!(["node_memory", "node_disk"].map(|key| &report["growth"][key]), [1.0, 1.5]);
}
