//! The checker rejects histories that no exemption covers.

use std::time::Duration;

use zoweave_client::types::{EventData, OpenTaskRequest};
use zoweave_protocol::{Alert, AlertKind, FailureReason, Instant, Timestamp};
use zoweave_sim::checker::{Violation, check_history};
use zoweave_sim::history::Record;
use zoweave_sim::{Backup, Host, MessageRequest, Observation, Options, Simulation, StopKind};

pub fn check_observations(
    simulation: &Simulation,
    observations: Vec<Observation>,
) -> Result<(), Violation> {
    let records =
        observations.into_iter().map(|observation| Record { time: Instant(0), observation });
    check_history(&Vec::from_iter(records), simulation.federation(), simulation.settings())
}

fn build_alert(hub: usize, kind: AlertKind, detail: &str) -> Observation {
    let alert = Alert { kind, agent: None, detail: detail.to_owned(), raised_at: Timestamp(0) };
    Observation::Alert { host: Host::Hub(hub), alert }
}

#[test]
fn restore_that_is_detected_after_a_catch_up_justifies_a_group_restore_alert() {
    let simulation = Simulation::new(Options { hub_count: 3, ..Options::default() });
    let build_restore =
        |hub| Observation::Restored { host: Host::Hub(hub), backup: Backup::default() };
    for is_detected_late in [false, true] {
        let mut observations = vec![
            Observation::Started { host: Host::Hub(0) },
            build_restore(1),
            build_alert(1, AlertKind::HubRestored, ""),
            Observation::CaughtUp { hub: 1, home: simulation.hub_id(0) },
            build_restore(2),
            build_alert(0, AlertKind::ColdStart, "2 cosigners were restored together"),
        ];
        if is_detected_late {
            observations.swap(2, 3);
        }
        assert_eq!(check_observations(&simulation, observations).is_ok(), is_detected_late);
    }
}

#[test]
fn hub_clone_alert_is_a_violation() {
    let simulation = Simulation::new(Options::default());
    check_observations(&simulation, vec![build_alert(0, AlertKind::HubClone, "")]).unwrap_err();
}

#[test]
fn task_that_ends_after_its_deadline_is_a_violation() {
    let mut simulation = Simulation::start(Options::default());
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    let request =
        OpenTaskRequest { timeout_ms: Some(1000), ..OpenTaskRequest::new(bob.address, "work") };
    simulation.send_request(&alice, MessageRequest::OpenTask(request));
    simulation.run_for(Duration::from_secs(5));
    simulation.check_promises().unwrap();

    let mut records = simulation.history().records().to_vec();
    let task_end = records.iter_mut().rfind(|record| {
        matches!(record.observation, Observation::NodeEvent { event: EventData::Task(_), .. })
    });
    task_end.unwrap().time = simulation.now();
    let violation =
        check_history(&records, simulation.federation(), simulation.settings()).unwrap_err();
    assert!(violation.detail.ends_with("after its deadline"), "{violation}");
}

#[test]
#[should_panic(expected = "bug 96.7: ")]
fn unknown_recipient_from_before_the_report_of_a_group_restore_is_no_violation() {
    let options = Options { hub_count: 2, node_hubs: vec![0, 1], ..Options::default() };
    let mut simulation = Simulation::start(options);
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    simulation.stop_host(Host::Node(1), StopKind::Kill);
    let hubs = [0, 1].map(Host::Hub);
    hubs.into_iter().for_each(|hub| simulation.restore_disk(hub, &Backup::default()));
    hubs.into_iter().for_each(|hub| simulation.start_host(hub));
    let message = simulation.send_message(&alice, &bob, "hello");
    let failure = simulation.wait_for_outcome(message).failure.unwrap();
    assert_eq!(failure.reason, FailureReason::UnknownRecipient);
    simulation.check_promises().unwrap();

    // The hub reports the restore while its answer is in transit.
    let mut records = simulation.history().records().to_vec();
    let is_outcome =
        |record: &Record| matches!(record.observation, Observation::MessageFinished { .. });
    let index = records.iter().rposition(is_outcome).unwrap();
    let observation = build_alert(1, AlertKind::ColdStart, "its cosigners were restored together");
    records.insert(index, Record { time: records[index].time, observation });
    let result = check_history(&records, simulation.federation(), simulation.settings());

    assert!(
        !result.is_err_and(|violation| violation.detail.contains("unknown_recipient")),
        "bug 96.7: the checker knows no cause"
    );
}
