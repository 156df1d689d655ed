//! Groups within an area and groups spread over areas, while one area is cut off or down.

use std::time::Duration;

use zoweave_client::types::RotateRequest;
use zoweave_protocol::AlertKind;
use zoweave_protocol::federation::HubLocation;
use zoweave_sim::{Agent, Host, MessageIndex, Options, Simulation, StopKind, Timing};

use crate::federation_changes::fetch_report;
use crate::keys::support::has_pin;

const SEEDS: std::ops::Range<u64> = 0..3;
const HUB_COUNT: usize = 18;
const AREA_COUNT: usize = 3;
const FAULT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Debug)]
enum Placement {
    Local,
    Spread,
}

/// Hub `i` is in area `i % 3`, and the faults affect area 0.
struct Fixture {
    simulation: Simulation,
    /// Their hubs and nodes are in area 0.
    insiders: [Agent; 2],
    /// Its hub is in area 0, and its node is not.
    remote_owner: Agent,
    /// Their hubs and nodes are in the other areas. The first has pinned `remote_owner`.
    outsiders: [Agent; 2],
    affected_hosts: Vec<Host>,
    messages: Vec<MessageIndex>,
}

impl Fixture {
    fn start(placement: Placement, seed: u64) -> Self {
        let locate_hub = |hub| {
            let region = Some(format!("area{}", hub % AREA_COUNT));
            let area = region.clone().filter(|_| placement == Placement::Local);
            HubLocation { area, region, ..HubLocation::default() }
        };
        let mut simulation = Simulation::start(Options {
            seed,
            hub_count: HUB_COUNT,
            node_hubs: vec![0, 3, 0, 16, 17],
            hub_locations: (0..HUB_COUNT).map(locate_hub).collect(),
            ..Options::default()
        });
        let [alice, bob, carol, dave, erin] =
            [0, 1, 2, 3, 4].map(|node| simulation.create_agent(node, &format!("agent{node}")));
        let message = simulation.send_message(&carol, &dave, "pin");
        simulation.assert_delivered(message);
        let hubs = (0..HUB_COUNT).step_by(AREA_COUNT).map(Host::Hub);
        let affected_hosts = hubs.chain([0, 1].map(Host::Node)).collect();
        let (insiders, outsiders) = ([alice, bob], [dave, erin]);
        Self {
            simulation,
            insiders,
            remote_owner: carol,
            outsiders,
            affected_hosts,
            messages: Vec::new(),
        }
    }

    fn cut_off_area(&mut self) {
        let others = self.simulation.hosts().filter(|host| !self.affected_hosts.contains(host));
        self.simulation.partition_hosts(&self.affected_hosts, &Vec::from_iter(others));
    }

    fn stop_area(&mut self) {
        for &host in &self.affected_hosts {
            self.simulation.stop_host(host, StopKind::PowerLoss);
        }
    }

    /// Returns whether a message between `agents` is delivered within [`FAULT_TIMEOUT`].
    fn try_delivery(&mut self, [sender, recipient]: [Agent; 2]) -> bool {
        let message = self.simulation.send_message(&sender, &recipient, "during the fault");
        self.messages.push(message);
        self.simulation
            .run_until(FAULT_TIMEOUT, |simulation| simulation.get_result(message).is_some())
    }

    fn try_remote_owner_delivery(&mut self) -> bool {
        self.try_delivery([self.remote_owner.clone(), self.outsiders[0].clone()])
    }

    /// Returns how many cosigners store a revocation by `remote_owner` after [`FAULT_TIMEOUT`].
    fn revoke_key(&mut self) -> usize {
        self.simulation.submit_rotation(&self.remote_owner, RotateRequest::emergency(false));
        self.simulation.run_for(FAULT_TIMEOUT);
        self.simulation.get_agent_info(&self.remote_owner).cosigner_count
    }

    fn is_revocation_known(&self) -> bool {
        has_pin(&self.simulation, self.outsiders[0].node, &self.remote_owner, 1)
    }

    /// Ends the fault, checks that it lost nothing, and returns whether a group had a cold start.
    fn restore_area(mut self) -> bool {
        self.simulation.heal_partitions();
        self.simulation.start_stopped_hosts();
        self.simulation.run_for(Duration::from_secs(30));
        assert!(self.is_revocation_known());
        assert!(self.try_delivery(self.insiders.clone()) && self.try_remote_owner_delivery());
        for message in self.messages {
            self.simulation.assert_delivered(message);
        }
        self.simulation.check_promises().unwrap();
        let alerts = self.simulation.history().list_alerts();
        alerts.iter().any(|(_, alert)| alert.kind == AlertKind::ColdStart)
    }
}

#[test]
fn area_that_is_cut_off_keeps_the_groups_whose_majority_it_has() {
    for (placement, is_inside_working) in [(Placement::Local, true), (Placement::Spread, false)] {
        for seed in SEEDS {
            let mut fixture = Fixture::start(placement, seed);
            fixture.cut_off_area();
            assert!(fixture.try_delivery(fixture.outsiders.clone()));
            assert_eq!(fixture.try_delivery(fixture.insiders.clone()), is_inside_working);
            let insider = &fixture.insiders[1];
            fixture.simulation.submit_rotation(insider, RotateRequest::emergency(false));
            fixture.simulation.run_for(FAULT_TIMEOUT);
            assert_eq!(fixture.simulation.get_agent_info(insider).witnessed, is_inside_working);
            assert_eq!(fixture.try_remote_owner_delivery(), !is_inside_working);
            assert_eq!(fixture.revoke_key() >= 3, !is_inside_working, "{placement:?} {seed}");
            assert!(fixture.is_revocation_known());
            assert!(!fixture.restore_area());
        }
    }
}

#[test]
fn area_that_is_down_stops_the_groups_whose_majority_it_has() {
    for (placement, is_group_working) in [(Placement::Local, false), (Placement::Spread, true)] {
        for seed in SEEDS {
            let mut fixture = Fixture::start(placement, seed);
            fixture.stop_area();
            assert!(fixture.try_delivery(fixture.outsiders.clone()));
            assert_eq!(fixture.try_remote_owner_delivery(), is_group_working);
            assert_eq!(fixture.revoke_key() >= 3, is_group_working, "{placement:?} {seed}");
            assert!(fixture.is_revocation_known());
            assert_eq!(fixture.restore_area(), !is_group_working);
        }
    }
}

#[test]
fn revocation_waits_for_the_area_if_the_remote_member_is_down_too() {
    let mut fixture = Fixture::start(Placement::Local, 0);
    let federation = fixture.simulation.federation();
    let members = federation.get_group(fixture.simulation.hub_id(0)).unwrap().members();
    let indexes = members.map(|hub| federation.get_index(hub).unwrap());
    let remote_members = Vec::from_iter(indexes.filter(|index| index % AREA_COUNT != 0));
    fixture.affected_hosts.extend(remote_members.into_iter().map(Host::Hub));
    fixture.stop_area();
    assert_eq!(fixture.revoke_key(), 0);
    assert!(!fixture.is_revocation_known());
    assert!(fixture.restore_area());
}

#[test]
fn hub_reports_the_round_trip_to_its_majority_while_it_has_one() {
    let latency = Duration::from_millis(40);
    let timing = Timing { link_latency: latency..=latency, ..Timing::default() };
    let mut simulation = Simulation::start(Options { timing, ..Options::default() });
    for (stopped_hubs, expected) in [(4..6, Some(80)), (3..4, None)] {
        stopped_hubs.for_each(|hub| simulation.stop_host(Host::Hub(hub), StopKind::Kill));
        simulation.run_for(Duration::from_secs(10));
        assert_eq!(fetch_report(&mut simulation, 0).majority_round_trip_ms, expected);
    }
}
