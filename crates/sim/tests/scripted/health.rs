//! A hub's health says that rounds complete exactly when a rotation does.

use std::time::Duration;

use zoweave_client::types::RotateRequest;
use zoweave_hub::health::{Finding, Severity};
use zoweave_protocol::wire::group::{GroupBody, GroupFrame, GroupRequest};
use zoweave_protocol::wire::{DuplicateHub, Hello};
use zoweave_protocol::{AlertKind, Frame, ProcessId};
use zoweave_sim::{Host, Options, Simulation, StopKind};

/// Covers a health check interval of the simulator, and the timeout of a cosigner's answer.
const DETECTION_TIME: Duration = Duration::from_secs(70);

type Fault = fn(&mut Simulation);

fn get_finding(simulation: &mut Simulation, check: &str) -> Finding {
    let mut findings = simulation.get_hub_status(0).findings.into_iter();
    findings.find(|finding| finding.check == check).unwrap()
}

fn count_alerts(simulation: &Simulation, kind: AlertKind) -> usize {
    let alerts = simulation.history().list_alerts().into_iter();
    alerts.filter(|(host, alert)| *host == Host::Hub(0) && alert.kind == kind).count()
}

fn kill_hubs(simulation: &mut Simulation, hubs: &[usize]) {
    hubs.iter().for_each(|&hub| simulation.stop_host(Host::Hub(hub), StopKind::Kill));
}

#[test]
fn health_of_an_idle_hub_predicts_a_rotation() {
    let cases: [(&str, &str, Fault); 6] = [
        ("Healthy", "5 of 5 cosigners sign", |_| {}),
        ("Degraded", "hub2 is unreachable", |simulation| kill_hubs(simulation, &[1, 2])),
        ("Degraded", "hub1 rejects the hub's clock", |simulation| {
            simulation.set_clock_offset(Host::Hub(1), 600_000);
        }),
        ("No quorum", "hub3 is connected but does not sign", |simulation| {
            kill_hubs(simulation, &[1, 2, 3]);
            simulation.start_host(Host::Hub(3));
        }),
        ("No quorum", "2 of 5 cosigners sign", |simulation| {
            (1..=3).for_each(|hub| simulation.pause_host(Host::Hub(hub)));
        }),
        ("Clock rejected", "600 s behind", |simulation| {
            simulation.set_clock_offset(Host::Hub(0), -600_000);
        }),
    ];
    for (expected_title, expected_text, inject_fault) in cases {
        let mut simulation = Simulation::start(Options::default());
        let alice = simulation.create_agent(0, "alice");
        inject_fault(&mut simulation);
        simulation.run_for(DETECTION_TIME);
        let finding = get_finding(&mut simulation, "quorum");
        assert_eq!(finding.title, expected_title, "{finding:?}");
        assert!(finding.message.contains(expected_text), "{finding:?}");
        let is_failing = finding.severity == Severity::Error;
        let spare_count = simulation.get_hub_status(0).spare_cosigner_count;
        assert_eq!(spare_count < 0, is_failing);

        simulation.submit_rotation(&alice, RotateRequest::default());
        simulation.run_for(2 * DETECTION_TIME);
        let info = simulation.get_agent_info(&alice);
        assert_eq!(info.witnessed && info.tip.sequence_number == 1, !is_failing, "{finding:?}");
        assert_eq!(count_alerts(&simulation, AlertKind::RoundsFailing), usize::from(is_failing));
        let lacks_spare = spare_count <= 0 && expected_title != "Clock rejected";
        assert_eq!(count_alerts(&simulation, AlertKind::NoSpareCosigner), usize::from(lacks_spare));
    }
}

#[test]
fn health_follows_a_rotation_that_cosigners_cannot_confirm_to_each_other() {
    let mut simulation = Simulation::start(Options::default());
    let alice = simulation.create_agent(0, "alice");
    simulation.set_frame_filter(|sender, receiver, frame| match (sender, receiver, frame) {
        (Host::Hub(1..), Host::Hub(1..), zoweave_protocol::Frame::Group(_)) => {
            zoweave_sim::FrameAction::Hold
        }
        _ => zoweave_sim::FrameAction::Deliver,
    });
    simulation.submit_rotation(&alice, RotateRequest::default());
    simulation.run_for(Duration::from_secs(5));
    assert_eq!(get_finding(&mut simulation, "quorum").title, "No quorum");

    simulation.clear_frame_filter();
    simulation.run_for(Duration::from_secs(1));
    assert_eq!(get_finding(&mut simulation, "quorum").severity, Severity::Ok);
}

#[test]
fn duplicate_hub_needs_the_reports_of_two_cosigners() {
    let mut simulation = Simulation::start(Options::default());
    for (cosigner, expected_count) in [(1, 0), (1, 0), (2, 1)] {
        let report = DuplicateHub { other_process: ProcessId::MAX };
        simulation.inject_frame(Host::Hub(cosigner), Host::Hub(0), report);
        simulation.run_for(DETECTION_TIME);
        assert_eq!(count_alerts(&simulation, AlertKind::HubClone), expected_count);
    }
    simulation.run_for(3 * DETECTION_TIME);
    assert_eq!(get_finding(&mut simulation, "hub_key").severity, Severity::Ok);
}

/// Returns whether hub 1 reports a duplicate while it gets frames of two processes of hub 0.
fn is_overlap_reported(is_backlogged: bool, interval_count: u32) -> bool {
    let mut simulation = Simulation::start(Options::default());
    simulation.stop_host(Host::Hub(0), StopKind::Kill);
    let (key, home) = (simulation.hub_key(0).public_key(), simulation.hub_id(0));
    let links = [ProcessId::MIN, ProcessId::MAX].map(|process_id| {
        let link = simulation.connect(1, Some(key));
        simulation.run_for(Duration::from_secs(1));
        let (sent_at, capabilities) = (simulation.wall_time(), Default::default());
        simulation
            .send_frame(link, Hello { process_id, federation_version: 1, sent_at, capabilities });
        link
    });
    for _ in 0..interval_count * 60 {
        for link in links {
            let body = GroupBody::Request(GroupRequest::ReportGroupRestore);
            simulation
                .send_frame(link, GroupFrame { home, federation_version: 1, request_id: 0, body });
        }
        if is_backlogged {
            simulation.record_load(1, Duration::from_mins(1));
        }
        simulation.run_for(Duration::from_secs(1));
    }
    simulation.take_frames(links[0]).iter().any(|frame| matches!(frame, Frame::DuplicateHub(_)))
}

#[test]
fn backlogged_cosigner_takes_longer_to_report_a_duplicate() {
    assert!(is_overlap_reported(false, 5));
    assert!(!is_overlap_reported(true, 5));
    assert!(is_overlap_reported(true, 152));
}

#[test]
fn acting_primary_raises_an_alert_after_15_minutes() {
    let mut simulation = Simulation::start(Options::default());
    simulation.create_agent(0, "alice");
    kill_hubs(&mut simulation, &[0]);
    for (minutes, expected_count) in [(14, 0), (3, 1)] {
        simulation.run_for(Duration::from_mins(minutes));
        let alerts = simulation.history().list_alerts().into_iter();
        assert_eq!(
            alerts.filter(|(_, alert)| alert.kind == AlertKind::Failover).count(),
            expected_count
        );
    }
}
