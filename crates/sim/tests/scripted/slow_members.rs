//! How long a group of six waits for a member that has failed, is slow or is drained. Its hubs are 2 ms
//! apart, and each of its two nodes has an agent.

use std::collections::BTreeSet;
use std::time::Duration;

use zoweave_client::types::{AgentInfo, AgentState, BatchResults, RotateRequest};
use zoweave_hub::Command;
use zoweave_hub::health::Severity;
use zoweave_protocol::wire::view::{ViewBody, ViewFrame, ViewReply};
use zoweave_protocol::{Frame, Instant, View};
use zoweave_sim::{Agent, FrameAction, Host, Observation, Options, Simulation, StopKind};

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const SEND_INTERVAL: Duration = Duration::from_millis(20);
/// Without a fault, as measured in whole intervals.
const NORMAL_WAIT: Duration = Duration::from_millis(40);
const HOME: usize = 0;

type InjectFault = fn(&mut Simulation, Host);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    SlowDisk(Duration),
    SlowLinks(Duration),
    /// Bytes per second on each link to another hub.
    LowBandwidth(u64),
    /// The pause and the period.
    Pauses(Duration, Duration),
}

const FAULTS: [Fault; 6] = [
    Fault::SlowDisk(Duration::from_millis(100)),
    Fault::SlowDisk(Duration::from_secs(20)),
    Fault::SlowLinks(Duration::from_millis(400)),
    Fault::LowBandwidth(4000),
    Fault::Pauses(Duration::from_millis(80), Duration::from_millis(100)),
    Fault::Pauses(Duration::from_millis(300), Duration::from_millis(600)),
];

struct Group {
    simulation: Simulation,
    agents: [Agent; 2],
    /// The hub, its pause, the period, and the start of the first.
    pauses: Vec<(usize, Duration, Duration, Instant)>,
}

impl Group {
    fn start(seed: u64) -> Self {
        Self::start_with(seed, |_| {})
    }

    fn start_with(seed: u64, configure: impl FnOnce(&mut Simulation)) -> Self {
        let options =
            Options { seed, hub_count: 6, node_hubs: vec![HOME; 2], ..Options::default() };
        let mut simulation = Simulation::new(options);
        configure(&mut simulation);
        simulation.start_stopped_hosts();
        let agents =
            [(0, "alice"), (1, "bob")].map(|(node, name)| simulation.create_agent(node, name));
        let mut group = Self { simulation, agents, pauses: Vec::new() };
        group.simulation.run_for(5 * SECOND);
        group.measure_longest_wait(SECOND / 2 + 37 * MILLISECOND * seed as u32);
        group
    }

    fn set_fault(&mut self, hub: usize, fault: Fault, is_active: bool) {
        let (simulation, host) = (&mut self.simulation, Host::Hub(hub));
        let others = (0..6).filter(|&other| other != hub).map(Host::Hub);
        match fault {
            Fault::SlowDisk(delay) => simulation.set_sync_delay(host, delay * is_active.into()),
            Fault::SlowLinks(delay) if is_active => {
                others.for_each(|other| simulation.add_round_trip(host, other, delay))
            }
            Fault::SlowLinks(delay) => {
                others.for_each(|other| simulation.remove_round_trip(host, other, delay))
            }
            Fault::LowBandwidth(rate) => {
                for (sender, receiver) in others.flat_map(|other| [(host, other), (other, host)]) {
                    simulation.set_bandwidth(sender, receiver, rate * u64::from(is_active));
                }
            }
            Fault::Pauses(pause, period) if is_active => {
                self.pauses.push((hub, pause, period, simulation.now()))
            }
            Fault::Pauses(..) => {
                self.pauses.retain(|(paused_hub, ..)| *paused_hub != hub);
                simulation.resume_host(host);
            }
        }
    }

    fn run_interval(&mut self) {
        for &(hub, pause, period, start) in &self.pauses {
            let phase =
                self.simulation.now().duration_since(start).as_millis() % period.as_millis();
            match phase < pause.as_millis() {
                true => self.simulation.pause_host(Host::Hub(hub)),
                false => self.simulation.resume_host(Host::Hub(hub)),
            }
        }
        self.simulation.run_for(SEND_INTERVAL);
    }

    /// Sends a message per interval for `duration`, and returns the longest wait for the handler,
    /// rounded up to that interval.
    fn measure_longest_wait(&mut self, duration: Duration) -> Duration {
        let send_count = duration.div_duration_f64(SEND_INTERVAL) as u32;
        let (mut record_count, mut handled_count) = (self.simulation.history().records().len(), 0);
        let mut longest_wait = Duration::ZERO;
        for interval_count in 1.. {
            let records = &self.simulation.history().records()[record_count..];
            record_count += records.len();
            let observations = records.iter().map(|record| &record.observation);
            handled_count += observations
                .filter(|observation| {
                    matches!(observation, Observation::HandlerStarted { node: 1, .. })
                })
                .count() as u32;
            if handled_count == send_count {
                break;
            }
            longest_wait = longest_wait.max(SEND_INTERVAL * (interval_count - handled_count));
            assert!(longest_wait < 60 * SECOND, "message {handled_count} was not handled");
            if interval_count <= send_count {
                self.simulation.send_message(&self.agents[0], &self.agents[1], "hello");
            }
            self.run_interval();
        }
        longest_wait
    }

    /// Returns the latest view that `observer` knows.
    fn get_view(&mut self, observer: usize) -> View {
        let (home, status) =
            (self.simulation.hub_id(HOME), self.simulation.get_hub_status(observer));
        status.views.iter().find(|status| status.home == home).unwrap().view.unwrap()
    }

    fn find_primary(&mut self, observer: usize) -> usize {
        let primary = self.get_view(observer).primary;
        self.simulation.federation().get_index(primary).unwrap()
    }

    fn find_backup(&mut self) -> usize {
        let backup = self.get_view(HOME).backup;
        self.simulation.federation().get_index(backup).unwrap()
    }

    /// Returns the message of `check` at `hub`, unless it passes.
    fn find_warning(&mut self, hub: usize, check: &str) -> Option<String> {
        let findings = self.simulation.get_hub_status(hub).findings;
        let finding = findings.into_iter().find(|finding| finding.check == check).unwrap();
        (finding.severity != Severity::Ok).then_some(finding.message)
    }

    fn set_drained(&mut self, hub: usize, is_drained: bool) {
        self.simulation.hub_config_mut(hub).is_drained = is_drained;
        self.simulation.call_hub(hub, Command::SetDrained(is_drained));
    }
}

/// Returns a hub that is neither the home hub nor `backup`.
fn select_observer(backup: usize) -> usize {
    if backup == 5 { 4 } else { 5 }
}

#[test]
fn failover_and_failback_stay_within_their_bounds() {
    let faults: [(&str, InjectFault, u32); 4] = [
        ("kill", |simulation, host| simulation.stop_host(host, StopKind::Kill), 100),
        ("stop", |simulation, host| simulation.request_stop(host, StopKind::Graceful), 100),
        ("pause", Simulation::pause_host, 500),
        ("power loss", |simulation, host| simulation.stop_host(host, StopKind::PowerLoss), 500),
    ];
    for (seed, (name, inject_fault, bound_ms)) in
        (0..3).flat_map(|seed| faults.map(|fault| (seed, fault)))
    {
        let mut group = Group::start(seed);
        inject_fault(&mut group.simulation, Host::Hub(HOME));
        let failover_wait = group.measure_longest_wait(2 * SECOND);
        group.simulation.resume_host(Host::Hub(HOME));
        group.simulation.start_stopped_hosts();
        let failback_wait = group.measure_longest_wait(4 * SECOND);
        println!("{name}: failover_wait={failover_wait:?} failback_wait={failback_wait:?}");
        assert!(failover_wait <= bound_ms * MILLISECOND && failback_wait <= 100 * MILLISECOND);
        assert_eq!(group.find_primary(5), HOME);
    }
}

#[test]
fn backup_that_is_down_paused_or_slow_delays_a_failover_little() {
    let backup_faults: [(&str, InjectFault); 3] = [
        ("killed", |simulation, host| simulation.stop_host(host, StopKind::Kill)),
        ("paused", Simulation::pause_host),
        ("slow", |simulation, host| simulation.set_sync_delay(host, SECOND)),
    ];
    for (name, inject_fault) in backup_faults {
        for (is_paused, bound_ms) in [(false, 200), (true, 700)] {
            let mut group = Group::start(1);
            let backup = group.find_backup();
            inject_fault(&mut group.simulation, Host::Hub(backup));
            group.measure_longest_wait(SECOND / 5);
            match is_paused {
                true => group.simulation.pause_host(Host::Hub(HOME)),
                false => group.simulation.stop_host(Host::Hub(HOME), StopKind::Kill),
            }
            let wait = group.measure_longest_wait(3 * SECOND);
            println!("backup {name}: is_paused={is_paused} wait={wait:?}");
            assert!(wait <= bound_ms * MILLISECOND);
        }
    }
}

#[test]
fn slow_primary_is_replaced_until_it_has_been_healthy() {
    for fault in FAULTS {
        let mut group = Group::start(2);
        let start = group.simulation.now();
        group.set_fault(HOME, fault, true);
        while group.find_primary(5) == HOME {
            assert!(group.simulation.now() < start + 3 * SECOND, "{fault:?}");
            group.simulation.send_message(&group.agents[1], &group.agents[0], "hello");
            group.run_interval();
        }
        println!("{fault:?}: replaced after {:?}", group.simulation.now().duration_since(start));
        group.measure_longest_wait(2 * SECOND);
        let view = group.get_view(5);
        assert!(group.measure_longest_wait(30 * SECOND) <= NORMAL_WAIT, "{fault:?}");

        group.set_fault(HOME, fault, false);
        group.measure_longest_wait(5 * SECOND);
        assert_eq!(group.get_view(5), view, "{fault:?}");
        let expected = match fault {
            Fault::SlowDisk(_) => "disk",
            Fault::SlowLinks(_) | Fault::LowBandwidth(_) => "links",
            Fault::Pauses(..) => "paused",
        };
        let warning = group.find_warning(HOME, "speed").unwrap();
        assert!(warning.contains(expected), "{fault:?}: {warning}");
        group.simulation.run_for(30 * SECOND);
        assert_eq!(
            (group.find_primary(5), group.find_warning(HOME, "speed")),
            (HOME, None),
            "{fault:?}"
        );
    }
}

#[test]
fn throttled_home_hub_does_not_return_while_its_followers_are_briefly_slow() {
    let mut group = Group::start(3);
    let (pauses, slow_disk) =
        (Fault::Pauses(20 * MILLISECOND, 100 * MILLISECOND), Fault::SlowDisk(40 * MILLISECOND));
    group.set_drained(HOME, true);
    group.set_fault(HOME, pauses, true);
    (1..6).for_each(|hub| group.set_fault(hub, slow_disk, true));
    group.measure_longest_wait(5 * SECOND);
    let view = group.get_view(5);
    group.set_drained(HOME, false);
    group.measure_longest_wait(3 * SECOND);
    assert_eq!(group.get_view(5), view);

    group.set_fault(HOME, pauses, false);
    group.measure_longest_wait(5 * SECOND);
    assert_eq!(group.find_primary(5), HOME);
}

#[test]
fn primary_is_replaced_although_its_followers_reports_wait_in_its_links() {
    let mut group = Group::start(14);
    let mut reporters = BTreeSet::new();
    group.simulation.set_frame_filter(move |sender, _, frame| match frame {
        Frame::View(ViewFrame { body: ViewBody::Reply(ViewReply::Measured { .. }), .. })
            if !reporters.insert(sender) =>
        {
            FrameAction::Drop
        }
        _ => FrameAction::Deliver,
    });
    group.set_fault(HOME, Fault::SlowLinks(SECOND / 5), true);
    group.measure_longest_wait(4 * SECOND);
    assert_ne!(group.find_primary(5), HOME);
}

#[test]
fn hub_with_long_pauses_costs_two_of_them_a_failover() {
    let mut group = Group::start(3);
    group.set_fault(HOME, Fault::Pauses(4 * SECOND, 8 * SECOND), true);
    let waits = [(); 10].map(|()| {
        // The messages cover the start of each pause, and its end.
        let end = group.simulation.now() + 4 * SECOND;
        let wait = group.measure_longest_wait(SECOND * 3 / 4);
        while group.simulation.now() < end {
            group.run_interval();
        }
        wait.as_millis()
    });
    assert!(
        waits[0].max(waits[2]) <= 500
            && waits[1] <= 100
            && waits[3..].iter().all(|wait| *wait <= NORMAL_WAIT.as_millis()),
        "{waits:?}"
    );
}

#[test]
fn hold_doubles_if_the_hub_is_slow_again() {
    let mut group = Group::start(4);
    let hold_seconds = [(); 3].map(|()| {
        group.set_fault(HOME, FAULTS[0], true);
        group.measure_longest_wait(4 * SECOND);
        group.set_fault(HOME, FAULTS[0], false);
        (0..100).find(|_| {
            group.simulation.run_for(21 * SECOND);
            group.find_primary(5) == HOME
        })
    });
    assert_eq!(hold_seconds, [Some(0), Some(1), Some(3)]);
}

#[test]
fn slow_follower_delays_no_message_and_is_named() {
    for fault in FAULTS {
        let mut group = Group::start(5);
        let (view, backup) = (group.get_view(HOME), group.find_backup());
        group.set_fault(backup, fault, true);
        assert!(group.measure_longest_wait(10 * SECOND) <= NORMAL_WAIT, "{fault:?}");
        assert_eq!(group.get_view(HOME), view, "{fault:?}");
        // The latency of a follower with short pauses is below the threshold.
        if fault != FAULTS[4] {
            let name = group.simulation.federation().format_hub_name(view.backup);
            assert_eq!(
                group.find_warning(HOME, "followers"),
                Some(format!("slow: {name}")),
                "{fault:?}"
            );
        }
    }
}

#[test]
fn fault_that_all_members_share_changes_no_view() {
    for fault in [FAULTS[0], Fault::SlowLinks(SECOND / 5), FAULTS[3], FAULTS[4], FAULTS[5]] {
        let mut group = Group::start(6);
        let view = group.get_view(HOME);
        (0..6).for_each(|hub| group.set_fault(hub, fault, true));
        group.measure_longest_wait(5 * SECOND);
        (0..6).for_each(|hub| group.set_fault(hub, fault, false));
        group.measure_longest_wait(5 * SECOND);
        assert_eq!(group.get_view(HOME), view, "{fault:?}");
    }
}

#[test]
fn overloaded_primary_is_not_replaced_for_its_delays_or_a_silence() {
    let mut group = Group::start(15);
    let view = group.get_view(5);
    group.simulation.record_load(HOME, SECOND / 5);
    group.measure_longest_wait(SECOND / 5);
    group.set_fault(HOME, FAULTS[2], true);
    for _ in 0..4 {
        group.simulation.record_load(HOME, SECOND / 5);
        group.measure_longest_wait(SECOND / 2);
    }
    group.set_fault(HOME, FAULTS[2], false);
    group.simulation.isolate_host(Host::Hub(HOME));
    group.simulation.run_for(SECOND * 7 / 4);
    group.simulation.heal_partitions();
    group.measure_longest_wait(SECOND);
    assert_eq!(group.get_view(5), view);
}

#[test]
fn slow_primary_hands_over_only_to_a_faster_member() {
    let mut group = Group::start(7);
    let backup = group.find_backup();
    [HOME, backup].into_iter().for_each(|hub| group.set_fault(hub, FAULTS[0], true));
    let mut primaries = Vec::from_iter((0..60).map(|_| {
        group.measure_longest_wait(SECOND / 10);
        group.find_primary(select_observer(backup))
    }));
    primaries.dedup();
    assert!(matches!(primaries[..], [HOME, hub] if hub != backup), "{primaries:?}");
}

#[test]
fn distant_home_hub_stays_the_primary_and_a_longer_path_is_accepted() {
    let mut group = Group::start_with(8, |simulation| {
        (1..6)
            .for_each(|hub| simulation.add_round_trip(Host::Hub(HOME), Host::Hub(hub), SECOND / 5))
    });
    let view = group.get_view(5);
    group.measure_longest_wait(20 * SECOND);
    assert_eq!((group.get_view(5), group.find_primary(5)), (view, HOME));

    group.set_fault(HOME, Fault::SlowLinks(SECOND / 5), true);
    group.measure_longest_wait(5 * SECOND);
    assert_ne!(group.find_primary(5), HOME);
    group.simulation.run_for(Duration::from_mins(11));
    group.measure_longest_wait(4 * SECOND);
    assert_eq!(group.find_primary(5), HOME);
}

#[test]
fn drained_hub_takes_no_group_back_until_it_is_undrained() {
    let mut group = Group::start(9);
    let backup = group.find_backup();
    group.set_drained(backup, true);
    group.set_drained(HOME, true);
    assert!(group.measure_longest_wait(SECOND) <= 100 * MILLISECOND);
    assert!(group.simulation.get_hub_status(HOME).has_handed_over());
    let view = group.get_view(HOME);
    assert_ne!(group.find_primary(HOME), backup);

    group.simulation.restart_host(Host::Hub(HOME), StopKind::Kill);
    assert!(group.measure_longest_wait(20 * SECOND) <= NORMAL_WAIT);
    assert_eq!(group.get_view(HOME), view);
    assert!(group.simulation.get_hub_status(HOME).is_current_in_all_groups());
    assert!(group.find_warning(HOME, "drain").is_some());

    let primary = group.find_primary(HOME);
    group.simulation.stop_host(Host::Hub(primary), StopKind::Kill);
    assert!(group.measure_longest_wait(2 * SECOND) <= 400 * MILLISECOND);
    assert!(![HOME, backup, primary].contains(&group.find_primary(HOME)));

    group.set_drained(HOME, false);
    group.measure_longest_wait(SECOND);
    assert_eq!((group.find_primary(HOME), group.find_warning(HOME, "drain")), (HOME, None));
}

#[test]
fn drained_hub_serves_if_no_other_member_can() {
    let mut group = Group::start(10);
    (1..6).chain([HOME]).for_each(|hub| group.set_drained(hub, true));
    assert!(group.measure_longest_wait(SECOND) <= NORMAL_WAIT);
    assert!(!group.simulation.get_hub_status(HOME).has_handed_over());
    group.simulation.restart_host(Host::Hub(HOME), StopKind::Kill);
    assert!(group.measure_longest_wait(SECOND) <= 11 * SECOND);
}

#[test]
fn notices_are_renewed_while_the_home_hub_is_drained() {
    let mut group = Group::start(11);
    group.set_drained(HOME, true);
    let notice_ttl = group.simulation.settings().notice_ttl;
    group.simulation.run_for(notice_ttl * 3 / 2);
    assert!(group.measure_longest_wait(SECOND) <= SECOND);
    assert_ne!(group.find_primary(5), HOME);
}

#[test]
fn creations_and_rotations_continue_while_the_home_hub_is_a_follower() {
    for fault in [None, Some(FAULTS[0]), Some(FAULTS[2])] {
        let mut group = Group::start(12);
        match fault {
            Some(fault) => group.set_fault(HOME, fault, true),
            None => group.set_drained(HOME, true),
        }
        group.measure_longest_wait(4 * SECOND);
        let (view, simulation) = (group.get_view(5), &mut group.simulation);
        let (start, backup) = (simulation.now(), simulation.take_backup(Host::Node(1)));
        let carol = simulation.create_agent(1, "carol");
        for request in [RotateRequest::default(), RotateRequest::emergency(false)] {
            simulation.rotate_agent(&carol, request);
            simulation.wait_for_state(&carol, AgentState::Attached);
        }
        let message = simulation.send_message(&group.agents[0], &carol, "hello");
        simulation.assert_delivered(message);
        let duration = simulation.now().duration_since(start);
        println!("{fault:?}: duration={duration:?}");
        assert!(duration < if fault.is_none() { SECOND / 2 } else { 4 * SECOND });
        assert_eq!(
            (group.get_view(5), view.primary == group.simulation.hub_id(HOME)),
            (view, false)
        );

        // Only its registration lets a node find an agent that its backup lacks.
        group.simulation.stop_host(Host::Node(1), StopKind::Kill);
        fault.into_iter().for_each(|fault| group.set_fault(HOME, fault, false));
        group.set_drained(HOME, false);
        group.simulation.run_for(30 * SECOND);
        group.simulation.restore_host(Host::Node(1), &backup);
        group.simulation.run_for(10 * SECOND);
        assert_eq!(group.simulation.get_agent_info(&carol).state, AgentState::Attached);
    }
}

#[test]
fn routine_rotation_waits_while_the_home_hub_is_paused() {
    let mut group = Group::start(13);
    group.simulation.pause_host(Host::Hub(HOME));
    group.measure_longest_wait(SECOND);
    let request = group.simulation.submit_rotation(&group.agents[1], RotateRequest::default());
    assert!(group.measure_longest_wait(5 * SECOND) <= NORMAL_WAIT);
    assert!(!group.simulation.is_request_finished(request));
    group.simulation.resume_host(Host::Hub(HOME));
    assert!(
        group.simulation.run_until(SECOND, |simulation| simulation.is_request_finished(request))
    );
}

#[test]
fn emergency_rotation_waits_two_seconds_for_the_notice_of_a_slow_home_hub() {
    let faults = [FAULTS[0], FAULTS[2], FAULTS[4], FAULTS[5], FAULTS[1]];
    for (fault, is_witnessed) in faults.map(|fault| (fault, fault != FAULTS[1])) {
        let mut group = Group::start(16);
        group.set_fault(HOME, fault, true);
        group.measure_longest_wait(5 * SECOND);
        assert_ne!(group.find_primary(5), HOME);
        for agent in group.agents.clone() {
            let start = group.simulation.now();
            let request = group.simulation.submit_rotation(&agent, RotateRequest::emergency(false));
            while !group.simulation.is_request_finished(request) {
                group.run_interval();
            }
            let elapsed = group.simulation.now().duration_since(start);
            let reply = group.simulation.wait_for_reply(request).unwrap();
            let info = BatchResults::<AgentInfo>::try_from(reply).unwrap().remove(0).unwrap();

            assert_eq!(info.witnessed, is_witnessed, "{fault:?}");
            assert_eq!(elapsed.as_secs(), if is_witnessed { 0 } else { 2 }, "{fault:?}");
            if is_witnessed {
                assert!(group.measure_longest_wait(SECOND / 2) < SECOND, "{fault:?}");
            }
        }
    }
}
