//! The report's phases. The round trip is 200 ms, and hub 1 is down from 50 s to 70 s.

use super::*;

/// Returns the report.
fn check_with_areas(records: &[Record]) -> Value {
    let tables = "network = { areas = ['a', 'b'], round_trips.b-a = '200ms', local_round_trip = '2ms' }\\n\
        event = [{ at = '50s', action = 'kill', hubs = [1], restart_after = '20s' }]\\ntopology";
    let result = check_text(&format_history(records).replace("topology", tables));
    assert_eq!(result.exit_code, Some(0), "{}", result.output);
    result.report
}

fn build_usage(kind: &str, counts: &[(Counter, u64)]) -> Record {
    let counts = counts.iter().copied().collect();
    Usage { time: 48 * SECOND, since: 0, kind: kind.to_owned(), counts }.into()
}

#[test]
fn overhead_omits_half_a_round_trip_and_a_whole_one_for_the_first_contact() {
    let refused = Submission { answer: Answer::Refused, ..build_submission(1, 9) };
    let records = [vec![refused.into()], build_delivery(2, 0), build_delivery(5, 1)].concat();

    let report = check_with_areas(&records);

    let (traffic, phase) = (&report["traffic"]["messages"], &report["phases"]["before"]);
    let get_range = |metric: &Value| [&metric["p50"], &metric["max"]].map(|value| value.as_f64());
    assert_eq!(get_range(&traffic["overhead_ms"]), [Some(700.0), Some(900.0)]);
    assert_eq!(get_range(&traffic["known_overhead_ms"]), [Some(900.0); 2]);
    assert_eq!(traffic["local_latency_ms"]["count"], 0);
    assert_eq!(get_range(&phase["handler_limit_ms"]), [Some(111.0), Some(311.0)]);
    assert_eq!(get_range(&phase["limit_ms"]), [Some(214.0), Some(414.0)]);
}

#[test]
fn message_in_transit_at_a_fault_belongs_to_its_start() {
    let delayed =
        [build_submission(49, 1).into(), build_handler(55, 1).into(), build_outcome(56, 1, None)];
    let records = [build_delivery(47, 0), delayed.into(), build_restart(50, Hub(1))].concat();

    let phases = &check_with_areas(&records)["phases"];

    let (before, start) = (&phases["before"], &phases["kill-1-start"]);
    assert_eq!([before, start].map(|phase| &phase["latency_ms"]["max"]), [2000.0, 7000.0]);
    assert_eq!(start["hub_finish_ms"]["max"], 1000.0);
    assert_eq!(before["last_hubs"][0]["faulty_process"], Value::Null);
    assert_eq!(start["last_hubs"][0]["faulty_process"], json!({ "hub": 1 }));
}

#[test]
fn usage_is_divided_by_the_messages_delivered_in_the_phase() {
    let machine = [(Counter::KernelTicks, 1), (Counter::IdleTicks, 3), (Counter::Packets, 60)];
    let usage = vec![
        build_usage("machine", &machine),
        build_usage("hub", &[(Counter::CpuMicroseconds, 3000), (Counter::Syncs, 5)]),
    ];
    let records = [build_delivery(1, 0), build_delivery(5, 1), build_delivery(47, 2), usage];

    let phase = &check_with_areas(&records.concat())["phases"]["before"];

    let machines = ["kernel", "idle", "packets_per_message"].map(|key| &phase["machines"][key]);
    assert_eq!(machines, [0.25, 0.75, 30.0]);
    assert_eq!(["cpu_ms", "syncs"].map(|key| &phase["per_message"]["hub"][key]), [1.5, 2.5]);
}
