//! Nodes that leave a lost or replaced home hub by themselves. `alice` is on node 0, whose fallback is hub 3.

use zoweave_protocol::federation::FederationChange;
use zoweave_protocol::settings::SettingOverrides;
use zoweave_protocol::wire::RegisterFrame;
use zoweave_protocol::{HubDescriptor, Settings};
use zoweave_sim::MessageRequest;

use super::moves::{move_agent, remove_first_hub};
use super::*;
use crate::federation_changes::publish_change;

pub(super) const NOTICE_TTL: Duration = Duration::from_secs(240);
/// By this time after the loss of their hub, the agents have moved.
pub(super) const MOVE_DEADLINE: Duration = Duration::from_secs(135);
const STANDBY: usize = 3;

pub(super) fn create_simulation(hub_count: usize) -> Simulation {
    let overrides = SettingOverrides { notice_ttl: Some(NOTICE_TTL), ..Default::default() };
    let settings = Settings::new(overrides).unwrap();
    let mut simulation = Simulation::new(Options { hub_count, settings, ..Options::default() });
    set_fallback_hubs(&mut simulation, &[3]);
    simulation
}

pub(super) fn start_agents(mut simulation: Simulation) -> (Simulation, Agent, Agent) {
    simulation.start_stopped_hosts();
    simulation.wait_for_replicas();
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    assert_messages_flow(&mut simulation, &alice, &bob);
    simulation.run_for(3 * SECOND);
    (simulation, alice, bob)
}

pub(super) fn start_with_fallback() -> (Simulation, Agent, Agent) {
    start_agents(create_simulation(6))
}

fn start_with_standby() -> (Simulation, Agent, Agent) {
    let mut simulation = create_simulation(6);
    assert_eq!(simulation.add_standby(0), STANDBY);
    start_agents(simulation)
}

pub(super) fn set_fallback_hubs(simulation: &mut Simulation, hubs: &[usize]) {
    let invitations = hubs.iter().map(|&hub| simulation.create_invitation(hub)).collect();
    simulation.keyring(0).set_fallback_invitations(invitations);
}

#[track_caller]
pub(super) fn assert_attached_at(simulation: &mut Simulation, agent: &Agent, hub: &str) {
    let info = simulation.get_agent_info(agent);
    assert_eq!((info.state, info.address), (AgentState::Attached, Address::new(agent.id, hub)));
}

fn list_node_alerts(simulation: &Simulation) -> Vec<AlertKind> {
    let alerts = simulation.history().list_alerts().into_iter();
    alerts.filter(|(host, _)| *host == NODE).map(|(_, alert)| alert.kind).collect()
}

/// `agent.address` still names the agent's first hub.
#[track_caller]
fn assert_first_contact_works(simulation: &mut Simulation, agent: &Agent) {
    let carol = simulation.create_agent(2, "carol");
    assert_messages_flow(simulation, &carol, agent);
}

#[test]
fn sub_agent_stays_behind_and_its_parent_creates_others_at_the_new_hub() {
    let (mut simulation, alice, bob) = start_with_fallback();
    simulation.create_sub_agent(&alice, "earlier", 2 * NOTICE_TTL);
    simulation.stop_host(HUB, StopKind::PowerLoss);
    simulation.run_for(NOTICE_TTL);
    let later = simulation.create_sub_agent(&alice, "later", NOTICE_TTL);
    assert_attached_at(&mut simulation, &later, "hub3");
    assert_messages_flow(&mut simulation, &later, &bob);
    assert_eq!(list_node_alerts(&simulation), [AlertKind::Evacuation]);
}

#[test]
fn agents_outlive_their_hub_which_later_returns_from_a_backup() {
    let (mut simulation, alice, bob) = start_agents(create_simulation(14));
    let (task, backup) = (open_task(&mut simulation, &bob, &alice), simulation.take_backup(HUB));
    simulation.stop_host(HUB, StopKind::PowerLoss);
    for _ in 0..NOTICE_TTL.as_secs() {
        let started_at = simulation.now();
        assert_messages_flow(&mut simulation, &alice, &bob);
        assert!(simulation.now().duration_since(started_at) < 3 * SECOND);
        simulation.run_for(SECOND);
    }
    assert_attached_at(&mut simulation, &alice, "hub3");
    assert_eq!(
        simulation.create_agent(0, "dave").address.to_string().split('@').nth(1),
        Some("hub3")
    );

    simulation.restore_host(HUB, &backup);
    simulation.run_for(NOTICE_TTL);

    assert_attached_at(&mut simulation, &alice, "hub3");
    assert_first_contact_works(&mut simulation, &alice);
    assert!(!is_task_ended(&mut simulation, &alice, task));
    assert_eq!(list_node_alerts(&simulation), [AlertKind::Evacuation]);
}

#[test]
fn restore_of_the_hub_and_the_node_moves_no_agent() {
    let (mut simulation, alice, bob) = start_with_fallback();
    let [hub_backup, node_backup] = [HUB, NODE].map(|host| simulation.take_backup(host));
    assert_messages_flow(&mut simulation, &alice, &bob);
    simulation.run_for(2 * NOTICE_TTL);
    simulation.stop_host(HUB, StopKind::Kill);
    simulation.restore_host(NODE, &node_backup);
    simulation.run_for(NOTICE_TTL / 4);
    assert_eq!(simulation.get_agent_info(&alice).state, AgentState::AwaitingNotice);

    simulation.restore_host(HUB, &hub_backup);
    simulation.run_for(NOTICE_TTL);

    assert_attached_at(&mut simulation, &alice, "hub0");
}

#[test]
fn short_outages_a_drain_and_an_offline_node_move_no_agent() {
    let (mut simulation, alice, _) = start_with_fallback();
    for _ in 0..4 {
        simulation.stop_host(HUB, StopKind::Kill);
        simulation.run_for(NOTICE_TTL / 4);
        simulation.start_host(HUB);
        simulation.run_for(NOTICE_TTL / 4);
    }
    simulation.set_drained(0, true);
    simulation.run_for(2 * NOTICE_TTL);
    simulation.set_drained(0, false);
    simulation.isolate_host(NODE);
    simulation.run_for(2 * NOTICE_TTL);
    simulation.heal_partitions();
    simulation.run_for(NOTICE_TTL);

    assert_attached_at(&mut simulation, &alice, "hub0");
    assert_eq!(list_node_alerts(&simulation), []);
}

#[test]
fn node_without_its_secret_raises_one_alert_and_moves_once_it_has_it() {
    let (mut simulation, alice, _) = start_with_fallback();
    assert!(simulation.get_node_status(0).can_evacuate);
    let secrets = simulation.keyring(0).take_secrets();
    simulation.stop_host(HUB, StopKind::PowerLoss);
    simulation.run_for(MOVE_DEADLINE);

    let status = simulation.get_node_status(0);
    let time_left = status.notices_expire_at.unwrap().duration_since(simulation.wall_time());
    assert!(!status.can_evacuate && (NOTICE_TTL / 8..NOTICE_TTL / 3).contains(&time_left));
    assert_eq!(list_node_alerts(&simulation), [AlertKind::MoveRequired]);

    simulation.keyring(0).replace_contents(secrets, Vec::new());
    simulation.run_for(5 * SECOND);
    assert_attached_at(&mut simulation, &alice, "hub3");
}

#[test]
fn node_that_starts_after_the_expiry_moves_at_once_with_its_waiting_mail() {
    let (mut simulation, alice, bob) = start_with_fallback();
    simulation.stop_host(HUB, StopKind::PowerLoss);
    simulation.run_for(5 * SECOND);
    simulation.stop_host(NODE, StopKind::Kill);
    let waiting = simulation.send_message(&bob, &alice, "in the acting primary's mailbox");
    simulation.run_for(5 * SECOND);
    simulation.stop_host(Host::Node(1), StopKind::Graceful);
    simulation.run_for(2 * NOTICE_TTL);

    simulation.start_host(NODE);
    simulation.run_for(15 * SECOND);

    assert_attached_at(&mut simulation, &alice, "hub3");
    assert_eq!(simulation.get_agent_info(&alice).fence, 0);
    assert_eq!(simulation.history().count_handler_runs(waiting), 1);
}

#[test]
fn dead_fallback_hub_is_skipped() {
    let (mut simulation, alice, _) = start_with_fallback();
    set_fallback_hubs(&mut simulation, &[3, 4]);
    simulation.stop_host(HUB, StopKind::PowerLoss);
    simulation.stop_host(Host::Hub(3), StopKind::PowerLoss);
    simulation.run_for(MOVE_DEADLINE + 10 * SECOND);
    assert_attached_at(&mut simulation, &alice, "hub4");
}

#[test]
fn restart_between_the_two_events_of_a_move_continues_it() {
    let (mut simulation, alice, bob) = start_with_fallback();
    simulation.stop_host(HUB, StopKind::PowerLoss);
    assert!(simulation.run_until(MOVE_DEADLINE, |simulation| {
        simulation.history().observations().rev().take(4).any(|observation| {
            matches!(observation, zoweave_sim::Observation::LoginSent { sequence_number: 1, .. })
        })
    }));
    simulation.restart_host(NODE, StopKind::Kill);
    assert_messages_flow(&mut simulation, &alice, &bob);
    assert_attached_at(&mut simulation, &alice, "hub3");
}

#[test]
fn waiting_rotations_do_not_hold_an_agent_at_a_lost_hub() {
    for replace_secret in [false, true] {
        let (mut simulation, alice, bob) = start_with_fallback();
        simulation.stop_host(HUB, StopKind::PowerLoss);
        simulation.run_for(5 * SECOND);
        let request = RotateRequest { emergency: false, replace_secret: Some(replace_secret) };
        simulation.submit_command(0, build_rotation_of_all(request, SECOND));
        simulation.run_for(MOVE_DEADLINE + 40 * SECOND);
        assert_attached_at(&mut simulation, &alice, "hub3");
        assert_messages_flow(&mut simulation, &alice, &bob);
    }
}

#[test]
fn old_address_works_after_the_group_has_lost_its_primary() {
    let (mut simulation, alice, _) = start_agents(create_simulation(14));
    simulation.stop_host(HUB, StopKind::PowerLoss);
    simulation.run_for(MOVE_DEADLINE);
    simulation.restart_host(NODE, StopKind::Graceful);
    simulation.run_for(WAIT);
    for hub in 1..14 {
        simulation.restart_host(Host::Hub(hub), StopKind::Kill);
        simulation.run_for(3 * SECOND);
    }
    assert_first_contact_works(&mut simulation, &alice);
}

#[test]
fn agents_leave_a_removed_hub_and_keep_their_address() {
    let (mut simulation, alice, _) = start_with_fallback();
    simulation.stop_host(HUB, StopKind::PowerLoss);
    remove_first_hub(&mut simulation);
    simulation.run_for(90 * SECOND);

    assert_attached_at(&mut simulation, &alice, "hub3");
    assert_first_contact_works(&mut simulation, &alice);
    let request = SendRequest::new(Address::new(AgentId([7; 32]), "hub0"), "to nobody");
    let message = simulation.send_request(&alice, MessageRequest::Send(request));
    let reason = simulation.wait_for_outcome(message).failure.map(|failure| failure.reason);
    assert_eq!(reason, Some(zoweave_protocol::FailureReason::UnknownRecipient));
}

/// Hub 6 leaves the federation, and returns as the successor of hub 0.
#[test]
fn replaced_hub_passes_its_name_on() {
    let (mut simulation, alice, bob) = start_agents(create_simulation(7));
    let task = open_task(&mut simulation, &bob, &alice);
    let mut file = simulation.federation().file().clone();
    let successor = HubDescriptor { name: "hub0".into(), ..file.hubs[6].clone().into() };
    let removal = FederationChange::RemoveHubs(vec!["hub6".into()]);
    set_fallback_hubs(&mut simulation, &[]);
    for change in [removal.clone(), removal, FederationChange::ReplaceHub(successor)] {
        file = publish_change(&mut simulation, 3, &file, change);
        simulation.run_for(WAIT);
    }
    simulation.restart_host(Host::Hub(6), StopKind::Graceful);
    simulation.run_for(WAIT);
    assert_eq!(list_node_alerts(&simulation), [AlertKind::MoveRequired]);
    assert_attached_at(&mut simulation, &alice, "hub0-replaced");
    assert_first_contact_works(&mut simulation, &alice);

    set_fallback_hubs(&mut simulation, &[3, 6]);
    simulation.run_for(5 * SECOND);

    assert_attached_at(&mut simulation, &alice, "hub0");
    assert_messages_flow(&mut simulation, &alice, &bob);
    assert!(!is_task_ended(&mut simulation, &alice, task));
}

#[test]
fn thousands_of_agents_move_without_a_recovery() {
    let (mut simulation, ..) = start_with_fallback();
    create_agents(&mut simulation, 2500);
    simulation.run_for(5 * SECOND);
    simulation.stop_host(HUB, StopKind::PowerLoss);
    simulation.run_for(MOVE_DEADLINE + 15 * SECOND);

    let query = ListQuery { limit: usize::MAX, ..ListQuery::default() };
    let agents = simulation.call_node::<Page<AgentInfo>>(0, IdentityCommand::List(query)).items;
    let has_moved = |info: &&AgentInfo| {
        (info.state, info.fence, &info.address)
            == (AgentState::Attached, 0, &Address::new(info.id, "hub3"))
    };
    assert_eq!(agents.iter().filter(has_moved).count(), 2501);
}

#[test]
fn standby_takes_over_after_the_old_hub_was_removed() {
    let (mut simulation, alice, bob) = start_with_standby();
    let task = open_task(&mut simulation, &bob, &alice);
    simulation.stop_host(HUB, StopKind::PowerLoss);
    simulation.run_for(MOVE_DEADLINE);
    remove_first_hub(&mut simulation);

    simulation.stop_host(NODE, StopKind::PowerLoss);
    simulation.run_for(3 * SECOND);

    assert_attached_at(&mut simulation, &alice, "hub3");
    assert_messages_flow(&mut simulation, &alice, &bob);
    assert!(!is_task_ended(&mut simulation, &alice, task));
    assert_eq!(list_node_alerts(&simulation), [AlertKind::Evacuation, AlertKind::Takeover]);
}

#[test]
fn standby_imports_the_register_that_a_lost_replica_has_sealed() {
    let (mut simulation, alice, bob) = start_with_standby();
    let is_sealed = std::rc::Rc::new(std::cell::Cell::new(false));
    let flag = is_sealed.clone();
    simulation.set_frame_filter(move |_, _, frame| match frame {
        Frame::Register(
            RegisterFrame::Reply { register: Some(register), .. }
            | RegisterFrame::Changed(register),
        ) if register.next_hub.is_some() => {
            flag.set(true);
            FrameAction::Hold
        }
        _ => FrameAction::Deliver,
    });
    simulation.stop_host(HUB, StopKind::PowerLoss);
    assert!(simulation.run_until(MOVE_DEADLINE, |_| is_sealed.get()));
    simulation.stop_host(NODE, StopKind::PowerLoss);
    simulation.clear_frame_filter();
    simulation.run_for(5 * SECOND);

    assert_attached_at(&mut simulation, &alice, "hub3");
    assert_eq!(simulation.get_agent_info(&alice).fence, 0);
    assert_messages_flow(&mut simulation, &alice, &bob);
}

#[test]
fn replica_that_missed_the_move_and_the_removal_joins_again() {
    let (mut simulation, alice, bob) = start_with_standby();
    simulation.wipe_replica(STANDBY);
    simulation.stop_host(HUB, StopKind::PowerLoss);
    simulation.run_for(MOVE_DEADLINE);
    remove_first_hub(&mut simulation);

    simulation.start_host(Host::Node(STANDBY));
    simulation.wait_for_replicas();
    simulation.stop_host(NODE, StopKind::PowerLoss);
    assert_messages_flow(&mut simulation, &alice, &bob);
}

#[test]
fn register_of_a_hub_that_was_removed_first_is_rewritten() {
    let (mut simulation, alice, bob) = start_with_standby();
    simulation.stop_host(HUB, StopKind::PowerLoss);
    remove_first_hub(&mut simulation);
    simulation.run_for(90 * SECOND);
    simulation.wait_for_replicas();

    simulation.stop_host(NODE, StopKind::PowerLoss);
    assert_messages_flow(&mut simulation, &alice, &bob);
    assert_attached_at(&mut simulation, &alice, "hub3");
}

#[test]
fn operator_moves_a_node_with_a_standby_away_and_back() {
    let (mut simulation, alice, bob) = start_with_standby();
    move_agent(&mut simulation, &alice, 4);
    for hub in [3, 0, 3] {
        let command = super::moves::build_move(&mut simulation, &[], hub, false);
        let active = simulation.find_active_replica(0).unwrap();
        assert_eq!(call_for_agent(&mut simulation, active, command).unwrap().fence, 0);
        simulation.restart_host(Host::Node(active), StopKind::Kill);
        simulation.run_for(3 * SECOND);
        simulation.wait_for_replicas();
        assert_messages_flow(&mut simulation, &alice, &bob);
    }
}

#[test]
fn overdue_notices_cost_the_acting_primary_no_rounds() {
    let (mut simulation, ..) = start_with_fallback();
    simulation.stop_host(HUB, StopKind::PowerLoss);
    simulation.run_for(WAIT);
    let counts = std::rc::Rc::new(std::cell::Cell::new((0, 0)));
    let shared = counts.clone();
    simulation.set_frame_filter(move |_, receiver, frame| {
        let (requests, answers) = shared.get();
        match frame {
            Frame::Session(SessionFrame::RefreshNotices(_)) => shared.set((requests + 1, answers)),
            Frame::Session(SessionFrame::Notices(_)) if receiver == NODE => {
                shared.set((requests, answers + 1))
            }
            _ => {}
        }
        FrameAction::Deliver
    });
    simulation.run_for(NOTICE_TTL / 3);
    counts.take();
    simulation.run_for(NOTICE_TTL / 20);
    assert!(matches!(counts.get(), (1.., 0)), "{counts:?}");
}

#[test]
fn withheld_notices_in_a_short_outage_move_no_agent() {
    let (mut simulation, alice, _) = start_with_fallback();
    simulation.set_frame_filter(|_, _, frame| {
        match format!("{frame:?}").contains("StoreNotices") {
            true => FrameAction::Drop,
            false => FrameAction::Deliver,
        }
    });
    simulation.rotate_agent(&alice, RotateRequest::default());
    simulation.stop_host(HUB, StopKind::Kill);
    simulation.restart_host(NODE, StopKind::Graceful);
    simulation.run_for(NOTICE_TTL / 4);

    assert_eq!(simulation.get_agent_info(&alice).state, AgentState::AwaitingNotice);
    assert_eq!(list_node_alerts(&simulation), []);
}

#[test]
fn old_notices_of_an_acting_primary_move_no_agent_of_a_restarted_node() {
    let (mut simulation, alice, _) = start_with_fallback();
    simulation.run_for(NOTICE_TTL / 6);
    simulation.set_frame_filter(|_, _, frame| {
        let text = format!("{frame:?}");
        match text.contains("StoreNotices") || text.contains("ConfirmRenewal") {
            true => FrameAction::Drop,
            false => FrameAction::Deliver,
        }
    });
    simulation.run_for(NOTICE_TTL / 2);
    simulation.restart_host(NODE, StopKind::Graceful);
    simulation.run_for(NOTICE_TTL / 30);
    simulation.stop_host(HUB, StopKind::Kill);
    simulation.restart_host(NODE, StopKind::Graceful);
    simulation.run_for(NOTICE_TTL / 8);

    let times = Vec::from_iter(simulation.history().observations().filter_map(|observation| {
        match observation {
            zoweave_sim::Observation::NoticeSent { receiver: NODE, notice, .. }
                if notice.agent == alice.id =>
            {
                Some(notice.issued_at())
            }
            _ => None,
        }
    }));
    assert!(*times.last().unwrap() + NOTICE_TTL / 2 <= *times.iter().max().unwrap(), "{times:?}");
    assert_eq!(list_node_alerts(&simulation), []);
    assert_attached_at(&mut simulation, &alice, "hub0");
}

#[test]
fn hub_whose_agents_cannot_move_delays_the_evacuation_of_no_other() {
    let mut simulation = create_simulation(30);
    let list_members = |simulation: &Simulation, hub: usize| {
        let cosigners = &simulation.federation().file().hubs[hub].cosigners;
        let indexes = cosigners.iter().map(|name| name["hub".len()..].parse::<usize>().unwrap());
        Vec::from_iter(indexes.chain([hub]))
    };
    let lost_hubs = list_members(&simulation, 0);
    let is_unaffected = |hub: &usize| {
        let members = list_members(&simulation, *hub);
        !lost_hubs.contains(hub)
            && members.iter().filter(|member| lost_hubs.contains(member)).count() <= 1
    };
    let hubs = Vec::from_iter((3..30).filter(is_unaffected));
    let (second_hub, fallback_hub) = (hubs[0], *hubs.last().unwrap());
    set_fallback_hubs(&mut simulation, &[fallback_hub]);
    let (mut simulation, ..) = start_agents(simulation);
    let dave = simulation.create_agent(0, "dave");
    move_agent(&mut simulation, &dave, second_hub);
    lost_hubs.iter().for_each(|&hub| simulation.stop_host(Host::Hub(hub), StopKind::PowerLoss));
    simulation.run_for(NOTICE_TTL);

    simulation.stop_host(Host::Hub(second_hub), StopKind::PowerLoss);
    simulation.run_for(NOTICE_TTL);

    assert_attached_at(&mut simulation, &dave, &format!("hub{fallback_hub}"));
}

/// The copy of `secrets/` precedes the evacuation, and names another fallback hub.
#[test]
fn node_that_is_restored_to_before_its_evacuation_forks_no_log() {
    for case in 0..8 {
        let [is_hub_removed, is_backup_empty, is_group_restarted] =
            [1, 2, 4].map(|bit| case & bit != 0);
        let (mut simulation, alice, bob) = start_agents(create_simulation(14));
        let backup = if is_backup_empty { Backup::default() } else { simulation.take_backup(NODE) };
        simulation.stop_host(HUB, StopKind::PowerLoss);
        simulation.run_for(MOVE_DEADLINE);
        assert_attached_at(&mut simulation, &alice, "hub3");
        simulation.stop_host(NODE, StopKind::PowerLoss);
        if is_hub_removed {
            remove_first_hub(&mut simulation);
        }
        for hub in (1..14).filter(|_| is_group_restarted) {
            simulation.restart_host(Host::Hub(hub), StopKind::Kill);
            simulation.run_for(3 * SECOND);
        }
        let secrets = simulation.keyring(0).take_secrets();
        simulation.keyring(0).replace_contents(secrets, Vec::new());
        set_fallback_hubs(&mut simulation, &[4, 3]);

        simulation.restore_host(NODE, &backup);
        simulation.run_for(2 * NOTICE_TTL);

        // Without the journal, a move that the group shows may be a clone's.
        let expected = if is_hub_removed || is_backup_empty {
            AgentState::Attached
        } else {
            AgentState::Conflict
        };
        assert_eq!(simulation.get_agent_info(&alice).state, expected, "case={case}");
        if expected == AgentState::Attached {
            assert_messages_flow(&mut simulation, &alice, &bob);
        }
        let alerts = simulation.history().list_alerts();
        assert!(alerts.iter().all(|(_, alert)| alert.kind != AlertKind::Duplicity), "case={case}");
    }
}

#[test]
fn node_that_reaches_only_its_fallback_hub_forks_no_log() {
    let (mut simulation, alice, bob) = start_agents(create_simulation(14));
    let others = Vec::from_iter((0..14).filter(|hub| *hub != 3).map(Host::Hub));
    simulation.partition_hosts(&[NODE], &others);
    simulation.run_for(2 * NOTICE_TTL);
    simulation.heal_partitions();
    simulation.run_for(NOTICE_TTL);
    assert_messages_flow(&mut simulation, &alice, &bob);
    simulation.check_promises().unwrap();
}

#[test]
#[should_panic(expected = "bug 89.1: the sub-agent stops")]
fn sub_agent_outlives_its_hub() {
    let (mut simulation, alice, bob) = start_with_fallback();
    let sub_agent = simulation.create_sub_agent(&alice, "earlier", 4 * NOTICE_TTL);
    simulation.stop_host(HUB, StopKind::PowerLoss);
    simulation.run_for(2 * NOTICE_TTL);
    let message = simulation.send_message(&sub_agent, &bob, "hello");
    simulation.run_for(WAIT);
    assert_eq!(
        simulation.history().count_handler_runs(message),
        1,
        "bug 89.1: the sub-agent stops"
    );
}

#[test]
#[should_panic(expected = "bug 89.1: the creation waits")]
fn creation_that_waits_for_a_lost_hub_completes_at_the_fallback_hub() {
    let (mut simulation, ..) = start_with_fallback();
    simulation.prevent_failover();
    simulation.stop_host(HUB, StopKind::PowerLoss);
    simulation.run_for(5 * SECOND);
    create_agents(&mut simulation, 1);
    simulation.run_for(2 * NOTICE_TTL);
    let states = Vec::from_iter(list_agents(&mut simulation, 0).iter().map(|info| info.state));
    assert_eq!(states[1], AgentState::Attached);
    assert_eq!(states[0], AgentState::Attached, "bug 89.1: the creation waits");
}

#[test]
fn replica_that_is_paused_while_the_register_moves_causes_no_recovery() {
    for (paused_replica, is_paused_at_seal) in
        [(0, false), (0, true), (STANDBY, false), (STANDBY, true)]
    {
        let (mut simulation, alice, bob) = start_with_standby();
        let is_sealed = std::rc::Rc::new(std::cell::Cell::new(false));
        let flag = is_sealed.clone();
        simulation.set_frame_filter(move |_, _, frame| {
            if let Frame::Register(
                RegisterFrame::Reply { register: Some(register), .. }
                | RegisterFrame::Changed(register),
            ) = frame
            {
                flag.update(|is_sealed| is_sealed || register.next_hub.is_some());
            }
            FrameAction::Deliver
        });
        simulation.stop_host(HUB, StopKind::PowerLoss);
        let delay = if is_paused_at_seal { MOVE_DEADLINE } else { WAIT };
        assert_eq!(simulation.run_until(delay, |_| is_sealed.get()), is_paused_at_seal);
        simulation.pause_host(Host::Node(paused_replica));
        simulation.run_for(MOVE_DEADLINE);

        simulation.resume_host(Host::Node(paused_replica));
        simulation.start_host(HUB);
        simulation.run_for(WAIT);
        simulation.wait_for_replicas();

        assert_attached_at(&mut simulation, &alice, "hub3");
        assert_eq!(simulation.get_agent_info(&alice).fence, 0);
        assert_messages_flow(&mut simulation, &alice, &bob);
        simulation.check_promises().unwrap();
    }
}

#[test]
fn one_fast_clock_in_a_short_outage_moves_no_agent() {
    for host in [NODE, Host::Hub(1)] {
        let (mut simulation, alice, _) = start_with_fallback();
        simulation.stop_host(HUB, StopKind::Kill);
        simulation.run_for(5 * SECOND);
        simulation.set_clock_offset(host, NOTICE_TTL.as_millis() as i64 * 2 / 3);
        simulation.run_for(NOTICE_TTL / 8);
        simulation.start_host(HUB);
        simulation.run_for(WAIT);

        assert_eq!(simulation.get_agent_info(&alice).address, alice.address, "{host:?}");
    }
}

#[test]
#[should_panic(expected = "bug 96.10: ")]
fn link_between_two_inspections_restarts_the_outage() {
    let mut simulation = create_simulation(6);
    set_fallback_hubs(&mut simulation, &[]);
    simulation.start_stopped_hosts();
    let alice = simulation.create_agent(0, "alice");
    simulation.run_for(SECOND / 5);
    simulation.stop_host(Host::Hub(0), StopKind::Kill);
    simulation.submit_rotation(&alice, RotateRequest { emergency: true, ..Default::default() });

    simulation.run_for(NOTICE_TTL / 3 - SECOND / 10);

    let alerts = list_node_alerts(&simulation);
    assert!(!alerts.contains(&AlertKind::MoveRequired), "bug 96.10: the alert is early");
}
