//! How often a message waits for the path between two areas. Each group's majority is in one area.

use std::sync::mpsc;
use std::time::Duration;

use zoweave_client::types::{EventData, RotateRequest};
use zoweave_protocol::Frame;
use zoweave_protocol::wire::RelayFrame;
use zoweave_sim::{Agent, FrameAction, Host, Options, PathFault, Simulation, StopKind};

const SECOND: Duration = Duration::from_secs(1);
const ROUND_TRIP: Duration = Duration::from_millis(300);
/// The groups of hubs 0 and 18 form the first area. No two of these hubs share a group or are neighbors.
const NODE_HUBS: [usize; 4] = [0, 15, 18, 0];

struct Areas {
    simulation: Simulation,
    /// On hub 0.
    alice: Agent,
    /// In the other area.
    bob: Agent,
    /// In Alice's area.
    carol: Agent,
    /// On another node of Alice's hub.
    dave: Agent,
}

fn start_areas() -> Areas {
    start_areas_with(|_| {})
}

fn start_areas_without_warm_links() -> Areas {
    start_areas_with(|simulation| {
        for hub in 0..simulation.hub_count() {
            simulation.hub_config_mut(hub).warm_link_count = 0;
        }
    })
}

fn start_areas_with(configure: impl FnOnce(&mut Simulation)) -> Areas {
    let node_hubs = NODE_HUBS.to_vec();
    let mut simulation =
        Simulation::new(Options { hub_count: 32, node_hubs, ..Options::default() });
    let (first_area, second_area) = list_areas(&simulation);
    for &first in &first_area {
        second_area.iter().for_each(|&second| simulation.add_round_trip(first, second, ROUND_TRIP));
    }
    configure(&mut simulation);
    simulation.start_stopped_hosts();
    let [alice, bob, carol, dave] = [(0, "alice"), (1, "bob"), (2, "carol"), (3, "dave")]
        .map(|(node, name)| simulation.create_agent(node, name));
    simulation.run_for(10 * SECOND);
    Areas { simulation, alice, bob, carol, dave }
}

fn list_areas(simulation: &Simulation) -> (Vec<Host>, Vec<Host>) {
    let is_in_first_area = |hub| {
        let get_group = |home| simulation.federation().get_group(simulation.hub_id(home)).unwrap();
        [0, 18].into_iter().any(|home| get_group(home).contains(simulation.hub_id(hub)))
    };
    simulation.hosts().partition(|host| match *host {
        Host::Hub(hub) => is_in_first_area(hub),
        Host::Node(node) => is_in_first_area(NODE_HUBS[node]),
        Host::Unauthenticated => unreachable!("it is no process"),
    })
}

fn count_handled_messages(simulation: &Simulation, recipient: &Agent) -> usize {
    simulation.history().list_handled_messages(recipient.node).len()
}

/// Returns how often the time from `start` until now contains the one-way delay between the areas.
fn count_crossings_since(simulation: &Simulation, start: zoweave_protocol::Instant) -> u128 {
    simulation.now().duration_since(start).as_millis() / (ROUND_TRIP / 2).as_millis()
}

/// Delivers a message, and returns its crossings until the handler and until `delivered`.
fn count_crossings(simulation: &mut Simulation, sender: &Agent, recipient: &Agent) -> [u128; 2] {
    let (start, handled_count) = (simulation.now(), count_handled_messages(simulation, recipient));
    let message = simulation.send_message(sender, recipient, "hello");
    simulation
        .wait_until(|simulation| count_handled_messages(simulation, recipient) > handled_count);
    let handler_count = count_crossings_since(simulation, start);
    simulation.assert_delivered(message);
    [handler_count, count_crossings_since(simulation, start)]
}

/// Sends a message every 20 ms for 6 s, and calls `inject_fault` after the first second. Returns the
/// longest wait for a handler.
fn measure_longest_wait(
    simulation: &mut Simulation,
    (sender, recipient): (&Agent, &Agent),
    inject_fault: impl FnOnce(&mut Simulation),
) -> Duration {
    const INTERVAL: Duration = Duration::from_millis(20);
    let (start, first_index) = (simulation.now(), count_handled_messages(simulation, recipient));
    let (mut inject_fault, mut longest_wait) = (Some(inject_fault), Duration::ZERO);
    for sent_count in 0..300 {
        if let Some(inject_fault) = inject_fault.take_if(|_| sent_count == 50) {
            inject_fault(simulation);
        }
        let handled_count = (count_handled_messages(simulation, recipient) - first_index) as u32;
        longest_wait =
            longest_wait.max(simulation.now().duration_since(start + INTERVAL * handled_count));
        simulation.send_message(sender, recipient, "hello");
        simulation.run_for(INTERVAL);
    }
    simulation.run_for(SECOND);
    assert_eq!(count_handled_messages(simulation, recipient), first_index + 300);
    longest_wait
}

#[test]
fn only_a_first_contact_waits_for_more_than_the_path() {
    let Areas { mut simulation, alice, bob, carol, .. } = start_areas();
    assert_eq!(count_crossings(&mut simulation, &alice, &bob), [3, 4], "first contact");
    assert_eq!(count_crossings(&mut simulation, &bob, &alice), [1, 2], "first reply");
    assert_eq!(count_crossings(&mut simulation, &alice, &carol), [0, 0], "within an area");
    simulation.run_for(Duration::from_mins(20));
    assert_eq!(count_crossings(&mut simulation, &alice, &bob), [1, 2], "after an idle time");
}

#[test]
fn sender_with_up_to_16_events_is_checked_without_a_lookup() {
    for (event_count, expected) in [(5, [3, 4]), (16, [3, 4]), (17, [5, 6])] {
        let Areas { mut simulation, alice, bob, .. } = start_areas();
        for _ in 1..event_count {
            simulation.rotate_agent(&alice, RotateRequest::default());
        }
        simulation.run_for(10 * SECOND);
        assert_eq!(count_crossings(&mut simulation, &alice, &bob), expected, "{event_count}");
    }
}

#[test]
fn hub_without_warm_links_dials_once_for_a_conversation() {
    let Areas { mut simulation, alice, bob, dave, .. } = start_areas_without_warm_links();
    assert_eq!(count_crossings(&mut simulation, &alice, &bob)[0], 7, "first contact");
    simulation.run_for(SECOND);
    assert_eq!(count_crossings(&mut simulation, &bob, &alice), [1, 2], "first reply");
    assert_eq!(count_crossings(&mut simulation, &dave, &bob), [3, 4], "another node");
}

#[test]
fn link_is_warm_again_after_a_reset_a_restart_or_a_long_partition() {
    let faults: [fn(&mut Simulation, Host, Host); 3] = [
        |simulation, first, second| simulation.cut_links(first, second),
        |simulation, _, second| simulation.restart_host(second, StopKind::PowerLoss),
        |simulation, _, _| {
            let (first_area, second_area) = list_areas(simulation);
            simulation.partition_hosts(&first_area, &second_area);
            simulation.run_for(Duration::from_mins(5));
            simulation.heal_partitions();
            simulation.run_for(30 * SECOND);
        },
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let Areas { mut simulation, alice, bob, .. } = start_areas();
        inject_fault(&mut simulation, Host::Hub(NODE_HUBS[0]), Host::Hub(NODE_HUBS[1]));
        simulation.run_for(10 * SECOND);
        assert_eq!(count_crossings(&mut simulation, &alice, &bob), [3, 4], "fault {index}");
    }
}

#[test]
fn new_task_needs_no_mailbox_barrier_unless_its_sender_has_stored_mail() {
    for (has_stored_mail, expected_count) in [(false, 0), (true, 1)] {
        let Areas { mut simulation, alice, bob, .. } = start_areas();
        count_crossings(&mut simulation, &alice, &bob);
        let (recorder, barriers) = mpsc::channel();
        // The hub stores a message whose answer is late.
        simulation.set_frame_filter(move |sender, _, frame| match frame {
            Frame::Relay(RelayFrame::Acknowledge(_))
                if has_stored_mail && sender == Host::Node(1) =>
            {
                FrameAction::Drop
            }
            Frame::Relay(RelayFrame::MailboxBarrier(_)) => {
                recorder.send(()).unwrap();
                FrameAction::Deliver
            }
            _ => FrameAction::Deliver,
        });
        count_crossings(&mut simulation, &alice, &bob);
        simulation.run_for(2 * SECOND);
        let (_, request) = simulation.open_task(&alice, &bob, "work");
        simulation.assert_delivered(request);
        assert_eq!(barriers.try_iter().count().min(1), expected_count);
    }
}

#[test]
fn failover_and_failback_add_one_round_trip() {
    let Areas { mut simulation, alice, bob, .. } = start_areas();
    count_crossings(&mut simulation, &alice, &bob);
    let hub = Host::Hub(NODE_HUBS[bob.node]);
    let mut waits = Vec::new();
    for pair in [(&alice, &bob), (&bob, &alice)] {
        waits.push(measure_longest_wait(&mut simulation, pair, |simulation| {
            simulation.stop_host(hub, StopKind::Kill)
        }));
        simulation.run_for(20 * SECOND);
        waits.push(measure_longest_wait(&mut simulation, pair, |simulation| {
            simulation.start_host(hub)
        }));
        simulation.run_for(20 * SECOND);
    }
    assert!(waits.iter().all(|wait| *wait < 2 * ROUND_TRIP), "{waits:?}");
}

#[test]
fn failback_of_a_restored_hub_adds_one_round_trip_without_warm_links() {
    for is_mail_inbound in [true, false] {
        let Areas { mut simulation, alice, bob, carol, .. } = start_areas_without_warm_links();
        let hub = Host::Hub(NODE_HUBS[bob.node]);
        let backup = simulation.take_backup(hub);
        simulation.rotate_agent(&carol, RotateRequest::emergency(false));
        simulation.stop_host(hub, StopKind::Kill);
        simulation.restore_disk(hub, &backup);
        let (sender, recipient) = if is_mail_inbound { (&alice, &bob) } else { (&bob, &alice) };
        simulation.run_for(20 * SECOND);
        count_crossings(&mut simulation, sender, recipient);
        simulation.run_for(20 * SECOND);
        let start_hub = |simulation: &mut Simulation| simulation.start_host(hub);
        let wait = measure_longest_wait(&mut simulation, (sender, recipient), start_hub);
        assert!(wait < 2 * ROUND_TRIP, "is_mail_inbound={is_mail_inbound}: {wait:?}");
    }
}

#[test]
fn paused_hub_adds_its_detection_and_one_round_trip() {
    let Areas { mut simulation, alice, bob, .. } = start_areas();
    count_crossings(&mut simulation, &alice, &bob);
    let pause_hub = |simulation: &mut Simulation| simulation.pause_host(Host::Hub(NODE_HUBS[1]));
    let wait = measure_longest_wait(&mut simulation, (&alice, &bob), pause_hub);
    assert!(wait < SECOND * 9 / 10 + ROUND_TRIP / 2, "{wait:?}");
}

#[test]
fn first_contact_and_revocation_continue_in_an_area_that_is_cut_off() {
    let Areas { mut simulation, alice, carol, .. } = start_areas();
    let (first_area, second_area) = list_areas(&simulation);
    simulation.partition_hosts(&first_area, &second_area);
    for delay in [Duration::ZERO, 120 * SECOND] {
        simulation.run_for(delay);
        assert_eq!(count_crossings(&mut simulation, &alice, &carol), [0, 0]);
        let count_revocations = |simulation: &Simulation| {
            let events = simulation.history().list_events(carol.node).into_iter();
            events.filter(|event| matches!(event, EventData::PinAdvanced { .. })).count()
        };
        let old_count = count_revocations(&simulation);
        simulation.submit_rotation(&alice, RotateRequest::emergency(false));
        assert!(
            simulation
                .run_until(SECOND / 20, |simulation| count_revocations(simulation) > old_count)
        );
    }
    simulation.restart_host(Host::Hub(NODE_HUBS[carol.node]), StopKind::Kill);
    simulation.run_for(5 * SECOND);
    assert_eq!(count_crossings(&mut simulation, &alice, &carol), [0, 0]);
}

#[test]
fn tunnel_between_two_hubs_of_an_area_stays_in_it() {
    let Areas { mut simulation, alice, carol, .. } = start_areas();
    let [first, second] = [&alice, &carol].map(|agent| Host::Hub(NODE_HUBS[agent.node]));
    for path in [(first, second), (second, first)] {
        simulation.set_path_fault(path.0, path.1, Some(PathFault::Drop));
    }
    count_crossings(&mut simulation, &alice, &carol);
    for _ in 0..8 {
        simulation.reset_links(first, second);
        count_crossings(&mut simulation, &alice, &carol);
        let routes = simulation.list_routes(first, NODE_HUBS[carol.node]);
        let (first_area, _) = list_areas(&simulation);
        assert!(matches!(routes[..], [Some(hub)] if first_area.contains(&hub)), "{routes:?}");
    }
}
