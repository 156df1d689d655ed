//! A cosigner of hub 0 that abuses view changes does no lasting damage.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use zoweave_hub::{StoredHead, read_log_heads};
use zoweave_protocol::federation::FederationChange;
use zoweave_protocol::session_log::{LoggedClaim, SessionEntry, SessionReport};
use zoweave_protocol::wire::ViewFrame;
use zoweave_protocol::wire::feed::{EntryKey, FeedReply, FeedRequest, LogState, Position};
use zoweave_protocol::wire::view::{ViewBody, ViewReply, ViewRequest};
use zoweave_protocol::{AgentId, Frame, HubId, Timestamp, View};
use zoweave_sim::{FrameAction, Host, Options, Simulation, StopKind};

use crate::federation_changes::publish_change;

const DISHONEST_HUB: usize = 5;
const SETTLE_TIME: Duration = Duration::from_secs(3);

fn call_member(simulation: &mut Simulation, member: usize, request: ViewRequest) -> ViewReply {
    let link = simulation.connect(member, Some(simulation.hub_id(DISHONEST_HUB).public_key()));
    let (home, body) = (simulation.hub_id(0), ViewBody::Request(request));
    simulation.send_frame(link, ViewFrame { home, group_version: 1, request_id: 0, body });
    simulation.wait_for_frame(link, |frame| match frame {
        Frame::View(ViewFrame { body: ViewBody::Reply(reply), .. }) => Some(reply.clone()),
        _ => None,
    })
}

#[test]
fn group_serves_again_after_the_removal_of_a_member_that_used_all_view_numbers() {
    for number in [u64::MAX, View::compute_max_number(1)] {
        let mut simulation = Simulation::start(Options::default());
        let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
        simulation.run_for(SETTLE_TIME);
        for member in 0..DISHONEST_HUB {
            call_member(&mut simulation, member, ViewRequest::ReadPosition { number });
        }
        simulation.restart_host(Host::Hub(0), StopKind::Kill);
        simulation.run_for(SETTLE_TIME);

        simulation.stop_host(Host::Hub(DISHONEST_HUB), StopKind::Kill);
        let base = simulation.federation().file().clone();
        let change = FederationChange::RemoveHubs(vec![format!("hub{DISHONEST_HUB}")]);
        publish_change(&mut simulation, 0, &base, change);

        let message = simulation.send_message(&bob, &alice, "hello");
        simulation.assert_delivered(message);
    }
}

fn get_serving_view(simulation: &mut Simulation) -> Option<View> {
    let home = simulation.hub_id(0);
    let views = simulation.get_hub_status(0).views;
    views.iter().find(|status| status.home == home && status.is_serving)?.view
}

fn restart_home_hub(simulation: &mut Simulation) {
    simulation.restart_host(Host::Hub(0), StopKind::Kill);
    simulation.run_for(5 * SETTLE_TIME);
}

#[test]
fn group_serves_again_after_a_promise_of_the_highest_admitted_number() {
    let mut simulation = Simulation::start(Options::default());
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    simulation.run_for(SETTLE_TIME);
    let number = (0..64).rev().fold(0, |admitted, bit| {
        let number = admitted | 1 << bit;
        match call_member(&mut simulation, 1, ViewRequest::ReadPosition { number }) {
            ViewReply::Voted { .. } => number,
            _ => admitted,
        }
    });
    for member in 0..DISHONEST_HUB {
        call_member(&mut simulation, member, ViewRequest::ReadPosition { number });
    }

    restart_home_hub(&mut simulation);

    assert!(get_serving_view(&mut simulation).is_some_and(|view| view.number > number));
    let message = simulation.send_message(&bob, &alice, "hello");
    simulation.assert_delivered(message);
}

#[test]
fn view_after_a_false_report_of_a_loss_is_trusted() {
    let mut simulation = Simulation::start(Options::default());
    simulation.run_for(SETTLE_TIME);
    let min_trusted_number = View::compute_max_number(0);
    call_member(&mut simulation, 0, ViewRequest::RecordLoss { min_trusted_number });

    restart_home_hub(&mut simulation);

    assert!(get_serving_view(&mut simulation).unwrap().number >= min_trusted_number);
}

/// Hub 1 admits 128 entries, or 2,730 claims.
fn start_with_small_quota() -> Simulation {
    let mut simulation =
        Simulation::new(Options { node_hubs: vec![DISHONEST_HUB], ..Options::default() });
    simulation.hub_config_mut(1).quotas.group_bytes = "64 KiB".parse().unwrap();
    simulation.start_stopped_hosts();
    simulation.run_for(SETTLE_TIME);
    simulation
}

/// Replaces the next batch of the dishonest hub's own group. Returns what hub 1 then stores.
fn flood_follower(
    simulation: &mut Simulation,
    agent_count: u8,
    entry: &SessionEntry,
) -> Vec<(AgentId, StoredHead)> {
    let build_report = |byte| SessionReport {
        agent: AgentId([byte; 32]),
        entry: entry.clone(),
        is_complete: true,
    };
    let mut reports = Some((0..agent_count).map(build_report).collect());
    simulation.set_frame_filter(move |_, receiver, frame| {
        if let Frame::View(ViewFrame {
            body: ViewBody::FeedReply(FeedReply::Batches { batches, .. }),
            ..
        }) = frame
            && receiver == Host::Hub(1)
            && let Some(reports) = reports.take()
        {
            batches[0].reports = reports;
        }
        FrameAction::Deliver
    });
    simulation.create_agent(0, &format!("agent{agent_count}"));
    simulation.run_for(SETTLE_TIME);
    let store = simulation.take_backup(Host::Hub(1)).snapshot.open_store();
    read_log_heads(&store, simulation.hub_id(DISHONEST_HUB))
}

#[test]
fn follower_refuses_entries_beyond_the_groups_quota() {
    let mut simulation = start_with_small_quota();
    assert_eq!(flood_follower(&mut simulation, 200, &SessionEntry::default()).len(), 200);
    assert!(flood_follower(&mut simulation, 255, &SessionEntry::default()).len() <= 200);
}

#[test]
fn follower_without_space_keeps_no_claims_beyond_the_groups_quota() {
    let mut simulation = start_with_small_quota();
    simulation.set_disk_full(Host::Hub(1), true);
    let build_claim = |time| LoggedClaim {
        expires_at: Timestamp(u64::MAX - time),
        digest: [0; 16],
        position: None,
    };
    let entry = SessionEntry { claims: (0..500).map(build_claim).collect(), ..Default::default() };

    let heads = flood_follower(&mut simulation, 16, &entry);

    let claim_count: u32 = heads.iter().map(|(_, head)| head.claim_count).sum();
    assert!((2000..=3000).contains(&claim_count), "{claim_count} claims");
    assert_eq!(heads[15].1.horizon, Timestamp(u64::MAX));
}

#[test]
fn group_serves_after_the_announcement_of_a_view_that_nobody_installed() {
    let mut simulation = Simulation::start(Options::default());
    simulation.run_for(SETTLE_TIME);
    let [primary, backup] = [DISHONEST_HUB, 1].map(|hub| simulation.hub_id(hub));
    let view = View { number: build_number(0), primary, backup, group_version: 1 };
    for member in 0..DISHONEST_HUB {
        call_member(&mut simulation, member, ViewRequest::Announce(view));
    }
    simulation.run_for(2 * SETTLE_TIME);
    assert!(get_serving_view(&mut simulation).is_some());
}

fn build_number(round: u64) -> u64 {
    (1 << 49) + (round << 20)
}

#[test]
fn group_serves_after_requests_with_extreme_values() {
    for seed in 0..12 {
        let mut simulation = Simulation::start(Options { seed, ..Options::default() });
        simulation.create_agent(0, "alice");
        simulation.run_for(SETTLE_TIME);
        let mut rng = rand_chacha::ChaCha20Rng::seed_from_u64(seed);
        let hubs = [simulation.hub_id(0), simulation.hub_id(1), simulation.hub_id(5), HubId::MAX];
        for _ in 0..60 {
            let member = rng.random_range(0..2);
            let reply = call_member(&mut simulation, member, ViewRequest::ReadState);
            let ViewReply::State(state) = reply else { panic!("{reply:?}") };
            let promised = state.votes.promised_number;
            let view = View {
                number: *[0, promised, promised + 1, u64::MAX].choose(&mut rng).unwrap(),
                primary: *hubs.choose(&mut rng).unwrap(),
                backup: *hubs.choose(&mut rng).unwrap(),
                group_version: *[0, 1, u32::MAX].choose(&mut rng).unwrap(),
            };
            let (number, is_dirty) = (view.number, rng.random());
            let [tag, index] =
                [(); 2].map(|()| *[0, 1, promised, u64::MAX].choose(&mut rng).unwrap());
            let requests = [
                ViewRequest::Promise { number },
                ViewRequest::Announce(view),
                ViewRequest::ReadPosition { number },
                ViewRequest::RecordLoss { min_trusted_number: number },
                ViewRequest::Resign,
            ];
            let mut bodies = vec![ViewBody::Request(requests.choose(&mut rng).unwrap().clone())];
            let feed_requests = [
                FeedRequest::Open {
                    number,
                    state: LogState { position: Position { tag, index }, is_dirty },
                },
                FeedRequest::ListEntries { buckets: vec![u8::MAX; 1000] },
                FeedRequest::ReadEntries { keys: vec![EntryKey::Session(AgentId::MAX); 1000] },
                FeedRequest::Acknowledge { index, is_installed: true },
            ];
            bodies.extend(feed_requests.map(ViewBody::FeedRequest));
            let link = simulation.connect(member, Some(hubs[2].public_key()));
            for body in bodies.into_iter().filter(|_| rng.random_ratio(3, 4)) {
                simulation.send_frame(
                    link,
                    ViewFrame { home: hubs[0], group_version: 1, request_id: 0, body },
                );
                simulation.run_for(Duration::from_millis(5));
            }
            simulation.run_for(Duration::from_millis(rng.random_range(0..500)));
        }
        simulation.run_for(10 * SETTLE_TIME);
        assert!(get_serving_view(&mut simulation).is_some(), "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "bug 7.14: the group stalls")]
fn group_serves_while_a_member_keeps_requesting_promises() {
    const LATENCY: Duration = Duration::from_millis(50);
    let mut simulation = Simulation::start(Options::default());
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    simulation.timing_mut().link_latency = LATENCY..=LATENCY;
    let (home, key) = (simulation.hub_id(0), simulation.hub_id(DISHONEST_HUB).public_key());
    let links = Vec::from_iter((0..DISHONEST_HUB).map(|hub| simulation.connect(hub, Some(key))));
    let message = simulation.send_message(&bob, &alice, "hello");
    for round in 0..600 {
        let number = build_number(round);
        for &link in &links {
            let body = ViewBody::Request(ViewRequest::Promise { number });
            simulation.send_frame(link, ViewFrame { home, group_version: 1, request_id: 0, body });
        }
        simulation.run_for(LATENCY);
    }
    assert!(simulation.history().count_handler_runs(message) > 0, "bug 7.14: the group stalls");
}
