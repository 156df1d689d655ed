//! Hubs and nodes route around a broken path, and transit hubs forward only what they should.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use zoweave_protocol::federation::FederationChange;
use zoweave_protocol::wire::session::ProcessProof;
use zoweave_protocol::wire::{SessionFrame, TunnelFrame};
use zoweave_protocol::{Frame, HubId, InvitationId, Ticket};
use zoweave_sim::{
    Agent, FrameAction, Host, Observation, Options, PathFault, Simulation, StopKind,
};

use crate::federation_changes::publish_change;

const SECOND: Duration = Duration::from_secs(1);
const HUB_COUNT: usize = 12;
/// Each link that a message from node 0 to node 1 crosses, as its dialer and its hub.
const LINKS: [(Host, usize); 3] = [(Host::Node(0), 0), (Host::Hub(0), 1), (Host::Node(1), 1)];

struct Fixture {
    simulation: Simulation,
    alice: Agent,
    bob: Agent,
}

impl Fixture {
    fn start(seed: u64) -> Self {
        let options =
            Options { seed, hub_count: HUB_COUNT, node_hubs: vec![0, 1], ..Options::default() };
        let mut simulation = Simulation::start(options);
        let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
        let mut fixture = Self { simulation, alice, bob };
        fixture.measure_delivery();
        fixture.simulation.run_for(2 * SECOND);
        fixture
    }

    fn measure_delivery(&mut self) -> Duration {
        let start = self.simulation.now();
        let message = self.simulation.send_message(&self.alice, &self.bob, "hello");
        self.simulation.assert_delivered(message);
        self.simulation.check_promises().unwrap();
        self.simulation.now().duration_since(start)
    }

    fn break_path(&mut self, host: Host, hub: usize) {
        for (sender, receiver) in [(host, Host::Hub(hub)), (Host::Hub(hub), host)] {
            self.simulation.set_path_fault(sender, receiver, Some(PathFault::Drop));
        }
    }

    #[track_caller]
    fn get_transit_hub(&self, host: Host, hub: usize) -> Option<Host> {
        let routes = self.simulation.list_routes(host, hub);
        assert_eq!(routes.len(), 1, "{host:?} to hub {hub}: {routes:?}");
        routes[0]
    }

    fn is_member(&self, home: usize, hub: usize) -> bool {
        let group = self.simulation.federation().get_group(self.simulation.hub_id(home));
        group.unwrap().contains(self.simulation.hub_id(hub))
    }
}

#[test]
fn each_link_avoids_each_kind_of_broken_path_until_it_is_repaired() {
    use PathFault::{Drop, Refuse};
    let faults = [[Some(Drop); 2], [Some(Refuse); 2], [Some(Drop), None], [None, Some(Drop)]];
    for (host, hub) in LINKS {
        for (seed, [outbound, inbound]) in (0..).zip(faults) {
            let mut fixture = Fixture::start(seed);
            fixture.simulation.set_path_fault(host, Host::Hub(hub), outbound);
            fixture.simulation.set_path_fault(Host::Hub(hub), host, inbound);
            let elapsed = fixture.measure_delivery();
            assert!(elapsed < 2 * SECOND, "{host:?} {outbound:?} {inbound:?}: {elapsed:?}");
            // The replaced link closes with its process's next sync.
            let sync_latency = *fixture.simulation.timing_mut().sync_latency.end();
            fixture.simulation.run_for(2 * sync_latency);
            assert_ne!(fixture.get_transit_hub(host, hub), None);

            fixture.simulation.heal_partitions();
            fixture.simulation.run_for(11 * SECOND);
            assert_eq!(fixture.get_transit_hub(host, hub), None);
            assert!(fixture.measure_delivery() < SECOND / 10);
            assert!(
                (0..HUB_COUNT).all(|hub| fixture
                    .simulation
                    .get_hub_status(hub)
                    .forwarded_tunnel_count
                    == 0)
            );
        }
    }
}

#[test]
fn hub_that_pauses_repeatedly_gets_no_further_handshakes_through_tunnels() {
    let mut fixture = Fixture::start(0);
    fixture.simulation.prevent_failover();
    let request_count = Rc::new(Cell::new(0));
    let filter_count = request_count.clone();
    let pause_hub = |fixture: &mut Fixture| {
        fixture.simulation.pause_host(Host::Hub(0));
        let message = fixture.simulation.send_message(&fixture.alice, &fixture.bob, "hello");
        fixture.simulation.run_for(3 * SECOND / 2);
        fixture.simulation.resume_host(Host::Hub(0));
        fixture.simulation.assert_delivered(message);
    };
    pause_hub(&mut fixture);
    fixture.simulation.set_frame_filter(move |sender, _, frame| {
        let is_request = matches!(frame, Frame::Tunnel(TunnelFrame::Open { .. }));
        filter_count.set(filter_count.get() + usize::from(is_request && sender == Host::Node(0)));
        FrameAction::Deliver
    });
    (0..5).for_each(|_| pause_hub(&mut fixture));
    assert_eq!(request_count.get(), 0);

    fixture.simulation.run_for(31 * SECOND);
    pause_hub(&mut fixture);
    assert!(request_count.get() > 0);
}

#[test]
fn route_changes_slow_down_while_every_new_link_stalls() {
    let mut fixture = Fixture::start(0);
    let (mut broken_hop, mut change_count) = (None, 0);
    for _ in 0..300 {
        let routes = fixture.simulation.list_routes(Host::Hub(0), 1);
        if let [route] = routes[..]
            && let hop = route.unwrap_or(Host::Hub(1))
            && broken_hop != Some(hop)
        {
            let repair = broken_hop.replace(hop).map(|hop| (hop, None));
            for (hop, fault) in repair.into_iter().chain([(hop, Some(PathFault::Drop))]) {
                fixture.simulation.set_path_fault(Host::Hub(0), hop, fault);
            }
            change_count += 1;
        }
        fixture.simulation.send_message(&fixture.alice, &fixture.bob, "hello");
        fixture.simulation.run_for(SECOND / 10);
    }
    assert!((5..=10).contains(&change_count), "change_count={change_count}");
}

#[test]
fn mail_on_a_broken_path_follows_an_attach_that_shares_its_step_with_a_delivery() {
    let count_logins = |simulation: &Simulation| {
        (simulation.history().observations())
            .filter(|observation| matches!(observation, Observation::LoginSent { hub: 1, .. }))
            .count()
    };
    let mut fixture = Fixture::start(0);
    let carol = fixture.simulation.create_agent(0, "carol");
    fixture.break_path(Host::Node(1), 1);
    let Fixture { mut simulation, alice, bob } = fixture;
    let unanswered = simulation.send_message(&alice, &bob, "on the broken path");
    let login_count = count_logins(&simulation);
    simulation.run_until(10 * SECOND, |simulation| count_logins(simulation) > login_count);
    simulation.pause_host(Host::Hub(1));
    simulation.send_message(&carol, &bob, "in the step of the attach");
    simulation.run_for(SECOND / 10);
    simulation.resume_host(Host::Hub(1));

    simulation.run_for(SECOND);
    assert_eq!(simulation.history().count_handler_runs(unanswered), 1);
}

#[test]
fn tunnel_moves_when_its_transit_hub_fails() {
    for (host, hub) in &LINKS[..2] {
        for kind in [StopKind::Kill, StopKind::PowerLoss] {
            let mut fixture = Fixture::start(1);
            fixture.break_path(*host, *hub);
            // The recipient's hub must not become the transit hub that fails.
            fixture.break_path(*host, 1);
            fixture.measure_delivery();
            fixture.simulation.stop_host(fixture.get_transit_hub(*host, *hub).unwrap(), kind);
            let elapsed = fixture.measure_delivery();
            assert!(elapsed < 3 * SECOND, "{host:?} {kind:?}: {elapsed:?}");
        }
    }
}

#[test]
fn tunnel_reopens_soon_after_its_target_returns() {
    for seed in 0..3 {
        let mut fixture = Fixture::start(seed);
        fixture.break_path(Host::Hub(0), 1);
        fixture.measure_delivery();
        fixture.simulation.stop_host(Host::Hub(1), StopKind::Kill);
        for second in 0..40 {
            if second == 20 {
                fixture.simulation.start_host(Host::Hub(1));
            }
            let elapsed = fixture.measure_delivery();
            assert!(
                second < 20 || elapsed < 3 * SECOND,
                "seed {seed}, second {second}: {elapsed:?}"
            );
            fixture.simulation.run_for(SECOND);
        }
    }
}

#[test]
fn restarted_node_finds_the_only_member_that_reaches_its_hub() {
    let mut fixture = Fixture::start(2);
    let cosigners: Vec<_> = (1..HUB_COUNT).filter(|&hub| fixture.is_member(0, hub)).collect();
    let [unreachable, separated, working, unwilling, dead] = cosigners[..] else {
        panic!("{cosigners:?}")
    };
    fixture.simulation.stop_host(Host::Node(0), StopKind::PowerLoss);
    fixture.simulation.hub_config_mut(unwilling).tunnel_bytes_per_second = 0;
    fixture.simulation.restart_host(Host::Hub(unwilling), StopKind::Graceful);
    fixture.simulation.run_for(SECOND);
    fixture.simulation.stop_host(Host::Hub(dead), StopKind::PowerLoss);
    fixture.break_path(Host::Node(0), 0);
    fixture.break_path(Host::Node(0), unreachable);
    fixture.break_path(Host::Hub(separated), 0);
    fixture.simulation.start_host(Host::Node(0));

    // The delays before the five attempts add up to at most 8.9 s.
    fixture.simulation.run_for(9 * SECOND);
    assert_eq!(fixture.get_transit_hub(Host::Node(0), 0), Some(Host::Hub(working)));
    fixture.measure_delivery();
}

#[test]
fn all_links_of_a_node_follow_its_route() {
    let mut fixture = Fixture::start(3);
    fixture.simulation.node_config_mut(0).agents_per_link = std::num::NonZeroUsize::MIN;
    fixture.simulation.restart_host(Host::Node(0), StopKind::Graceful);
    fixture.simulation.create_agent(0, "carol");
    fixture.simulation.create_agent(0, "dave");
    fixture.break_path(Host::Node(0), 0);
    fixture.measure_delivery();
    fixture.simulation.run_for(7 * SECOND);
    assert!(matches!(
        fixture.simulation.list_routes(Host::Node(0), 0)[..],
        [Some(_), Some(_), Some(_)]
    ));

    fixture.simulation.heal_partitions();
    fixture.simulation.run_for(11 * SECOND);
    assert_eq!(fixture.simulation.list_routes(Host::Node(0), 0), [None; 3]);
}

#[test]
fn hub_that_is_down_causes_few_tunnel_requests() {
    for kind in [StopKind::Kill, StopKind::PowerLoss] {
        let Fixture { mut simulation, alice, bob } = Fixture::start(4);
        let (requester_sender, requesters) = std::sync::mpsc::channel();
        simulation.set_frame_filter(move |sender, _, frame| {
            if matches!(frame, Frame::Tunnel(TunnelFrame::Open { .. })) {
                requester_sender.send(sender).unwrap();
            }
            zoweave_sim::FrameAction::Deliver
        });
        simulation.stop_host(Host::Hub(1), kind);
        simulation.send_message(&alice, &bob, "waits");
        for max_count in [12, 4] {
            simulation.run_for(60 * SECOND);
            let requesters = Vec::from_iter(requesters.try_iter());
            let counts = simulation
                .hosts()
                .map(|host| requesters.iter().filter(|other| **other == host).count());
            let count = counts.max().unwrap();
            assert!((1..=max_count).contains(&count), "{kind:?}: {count} requests in a minute");
        }
    }
}

/// Returns a federation of over 129 hubs, and agents on 48 of them that have exchanged mail with the first.
fn start_large_federation() -> (Simulation, Vec<Agent>) {
    let options = Options { hub_count: 130, node_hubs: (0..48).collect(), ..Options::default() };
    let mut simulation = Simulation::start(options);
    simulation.prevent_failover();
    let agents = Vec::from_iter((0..48).map(|node| simulation.create_agent(node, "agent")));
    for peer in &agents[1..] {
        simulation.send_message(&agents[0], peer, "first");
        simulation.send_message(peer, &agents[0], "first");
    }
    simulation.run_for(5 * SECOND);
    (simulation, agents)
}

#[test]
fn slow_hub_in_a_large_federation_causes_no_race_and_a_broken_path_is_still_avoided() {
    let (mut simulation, agents) = start_large_federation();
    // Hubs 17 to 31 are no neighbors of hub 0, so their links to it are passive.
    let (peer, request_count) = (21, Rc::new(Cell::new(0)));
    let (filter_count, slow_hub) = (request_count.clone(), simulation.hub_id(0));
    simulation.set_frame_filter(move |sender, _, frame| {
        let is_request =
            matches!(frame, Frame::Tunnel(TunnelFrame::Open { target, .. }) if *target == slow_hub);
        filter_count.update(|count| count + usize::from(is_request && sender == Host::Hub(peer)));
        FrameAction::Deliver
    });
    simulation.pause_host(Host::Hub(0));
    let message = simulation.send_message(&agents[peer], &agents[0], "waits");
    simulation.run_for(5 * SECOND / 2);
    assert_eq!(request_count.get(), 0);
    simulation.resume_host(Host::Hub(0));
    simulation.assert_delivered(message);

    simulation.run_for(31 * SECOND);
    for hub in 1..48 {
        for (sender, receiver) in [(0, hub), (hub, 0)] {
            simulation.set_path_fault(
                Host::Hub(sender),
                Host::Hub(receiver),
                Some(PathFault::Drop),
            );
        }
    }
    let messages = Vec::from_iter(
        agents[1..].iter().map(|peer| simulation.send_message(&agents[0], peer, "detour")),
    );
    let start = simulation.now();
    messages.into_iter().for_each(|message| simulation.assert_delivered(message));
    let duration = simulation.now().duration_since(start);
    assert!(duration < 30 * SECOND, "{duration:?}");
}

#[test]
fn revocation_ends_a_tunnel_and_its_ticket() {
    let mut fixture = Fixture::start(5);
    let member = (1..HUB_COUNT).find(|&hub| fixture.is_member(0, hub)).unwrap();
    let simulation = &mut fixture.simulation;
    let ticket = Ticket::new(simulation.hub_key(0), InvitationId::MIN, simulation.hub_id(member));
    let link = request_tunnel(simulation, member, ticket.home, Some(ticket.clone())).unwrap();

    simulation.call_hub(0, zoweave_hub::Command::RevokeInvitation(ticket.invitation));
    assert!(simulation.run_until(SECOND, |simulation| simulation.get_link(link).is_closed));
    let message = request_tunnel(simulation, member, ticket.home, Some(ticket)).unwrap_err();
    assert!(message.contains("revoked"), "{message}");
}

#[test]
fn removal_of_a_hub_ends_the_tunnels_and_links_of_its_tickets() {
    let mut fixture = Fixture::start(5);
    let home = (2..HUB_COUNT).find(|&home| fixture.is_member(home, 0)).unwrap();
    let simulation = &mut fixture.simulation;
    let ticket = Ticket::new(simulation.hub_key(home), InvitationId::MIN, simulation.hub_id(0));
    let cosigners = &simulation.federation().get_group(ticket.home).unwrap().cosigners;
    let target = *cosigners.iter().find(|hub| **hub != ticket.member).unwrap();
    let tunnel = request_tunnel(simulation, 0, target, Some(ticket.clone())).unwrap();
    let link = simulation.connect(0, None);
    let process = simulation.prove_process(link);
    simulation.send_frame(
        link,
        SessionFrame::JoinWithTicket { ticket, process, capabilities: Default::default() },
    );
    simulation.wait_for_frame(link, |frame| (*frame == SessionFrame::Joined.into()).then_some(()));

    let mut file = simulation.federation().file().clone();
    while file.hubs.len() == HUB_COUNT {
        let change = FederationChange::RemoveHubs(vec![format!("hub{home}")]);
        file = publish_change(simulation, 0, &file, change);
        simulation.run_for(SECOND);
    }

    assert_eq!([tunnel, link].map(|link| simulation.get_link(link).is_closed), [true; 2]);
}

#[test]
fn transit_hub_needs_its_own_ticket_and_a_target_in_the_group() {
    let mut fixture = Fixture::start(6);
    let (members, others): (Vec<_>, Vec<_>) =
        (1..HUB_COUNT).partition(|&hub| fixture.is_member(0, hub));
    let simulation = &mut fixture.simulation;
    let create_ticket =
        |hub| Ticket::new(simulation.hub_key(0), InvitationId::MIN, simulation.hub_id(hub));
    let [ticket, other_ticket] = [members[0], others[0]].map(create_ticket);
    let mut changed_ticket = ticket.clone();
    changed_ticket.invitation = InvitationId::MAX;
    for (hub, target, ticket, expected) in [
        (members[0], ticket.home, None, "not allowed"),
        (members[0], ticket.home, Some(&changed_ticket), "not valid"),
        (members[1], ticket.home, Some(&ticket), "not valid"),
        (others[0], ticket.home, Some(&other_ticket), "not valid"),
        (members[0], other_ticket.member, Some(&ticket), "no tunnel to"),
        (members[0], ticket.member, Some(&ticket), "no tunnel to"),
        (members[0], HubId::MAX, Some(&ticket), "no tunnel to"),
    ] {
        let message = request_tunnel(simulation, hub, target, ticket.cloned()).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn ticket_joins_a_member_apart_from_its_own_invitations_until_the_revocation() {
    let mut fixture = Fixture::start(7);
    let member = (2..HUB_COUNT).find(|&hub| fixture.is_member(0, hub)).unwrap();
    let simulation = &mut fixture.simulation;
    simulation.hub_config_mut(member).session_limits.links = 8.try_into().unwrap();
    simulation.restart_host(Host::Hub(member), StopKind::Graceful);
    let invitation = simulation.create_invitation(member);
    let ticket = Ticket::new(simulation.hub_key(0), invitation.id, simulation.hub_id(member));
    let mut join_until_rejected = |build_join: &dyn Fn(ProcessProof) -> SessionFrame| {
        Vec::from_iter(std::iter::from_fn(|| {
            let link = simulation.connect(member, None);
            let process = simulation.prove_process(link);
            simulation.send_frame(link, build_join(process));
            simulation.wait_for_frame(link, |frame| match frame {
                Frame::Session(SessionFrame::Joined) => Some(Some(link)),
                Frame::Error(_) => Some(None),
                _ => None,
            })
        }))
    };
    let id = invitation.id;
    let guest_links = join_until_rejected(&|process| SessionFrame::JoinWithTicket {
        ticket: ticket.clone(),
        process,
        capabilities: Default::default(),
    });
    let own_links = join_until_rejected(&|process| SessionFrame::Join {
        invitation: invitation.clone(),
        process,
        capabilities: Default::default(),
    });
    assert!(
        (1..=4).contains(&guest_links.len()) && own_links.len() == 8,
        "{guest_links:?} {own_links:?}"
    );

    simulation.call_hub(0, zoweave_hub::Command::RevokeInvitation(id));
    simulation.run_for(SECOND);
    assert!(guest_links.iter().all(|&link| simulation.get_link(link).is_closed));
    assert!(!own_links.iter().any(|&link| simulation.get_link(link).is_closed));
}

fn request_tunnel(
    simulation: &mut Simulation,
    transit_hub: usize,
    target: HubId,
    ticket: Option<Ticket>,
) -> Result<zoweave_runtime::LinkId, String> {
    let link = simulation.connect(transit_hub, None);
    simulation.send_frame(link, TunnelFrame::Open { target, ticket });
    simulation.wait_for_frame(link, |frame| match frame {
        Frame::Tunnel(TunnelFrame::Opened) => Some(Ok(link)),
        Frame::Error(error) => Some(Err(error.to_string())),
        _ => None,
    })
}
