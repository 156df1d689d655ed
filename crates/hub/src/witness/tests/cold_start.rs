use std::time::Duration;

use zoweave_protocol::key_log::RotationKind;
use zoweave_protocol::mutation::Rule;
use zoweave_protocol::wire::group::{GroupBody, GroupReply};
use zoweave_protocol::{AlertKind, Settings};

use super::assert_rule_is_needed;
use super::cluster::ALL_HUBS;
use super::network::Network;
use crate::Event;
use crate::witness::{AgentStatus, WitnessStatus};

#[test]
fn notice_is_withheld_after_a_cold_start() {
    assert_rule_is_needed(Rule::LoginAfterColdStart, || {
        let (mut network, mut agent, backups) = Network::start_with_agent();
        network.rotate_agent(&mut agent);
        network.restore_hubs(&ALL_HUBS, &backups);
        network.request_notice_tip(agent.id).is_none()
    });
}

#[test]
fn agent_without_a_login_becomes_unverifiable_until_it_logs_in() {
    let mut network = Network::start_federation(6);
    let agents = network.create_agents(2);
    network.restore_hubs(&ALL_HUBS, &network.back_up_all());
    network.run_until_settled();
    assert_eq!(network.get_home_status(), WitnessStatus::Current);
    assert_eq!(network.get_agent_status(agents[1].id), AgentStatus::Withheld);

    network.log_in_agent(0, agents[0].id);
    network.run_for(Settings::default().recovery_timeout);
    assert_eq!(network.get_agent_status(agents[0].id), AgentStatus::Active);
    assert_eq!(network.get_agent_status(agents[1].id), AgentStatus::Unverifiable);
    assert_eq!(network.list_alerts(0, AlertKind::Unverifiable), [Some(agents[1].id)]);

    network.log_in_agent(0, agents[1].id);
    network.run_until_settled();
    assert_eq!(network.get_notice_tip(0, agents[1].id), Some(agents[1].tip()));
}

#[test]
fn rolling_restart_is_no_cold_start() {
    let (mut network, agent, _) = Network::start_with_agent();
    for hub in ALL_HUBS.into_iter().rev() {
        network.kill_hub(hub);
        network.start_hub(hub);
        network.run_until_settled();
    }
    assert_eq!(network.request_notice_tip(agent.id), Some(agent.tip()));
}

#[test]
fn login_from_an_earlier_cold_start_does_not_satisfy_a_later_one() {
    assert_rule_is_needed(Rule::ColdStartNumberNeverRepeats, || {
        let (mut network, mut agent, first_backups) = Network::start_with_agent();
        network.restore_hubs(&ALL_HUBS, &first_backups);
        network.run_until_settled();
        network.log_in_agent(0, agent.id);
        network.run_until_settled();
        let backups_with_login = network.back_up_all();
        network.rotate_agent(&mut agent);

        network.restore_hubs(&ALL_HUBS, &first_backups);
        network.run_until_settled();
        network.restore_hubs(&[1], &backups_with_login);
        network.run_for(Duration::from_mins(5));
        network.request_notice_tip(agent.id).is_none()
    });
}

#[test]
fn higher_cold_start_number_that_surfaces_later_requires_new_logins() {
    let (mut network, agent, first_backups) = Network::start_with_agent();
    let [backups_with_higher_number, _] = [60, 0].map(|clock_offset_seconds| {
        network.hubs[0].clock_offset = Duration::from_secs(clock_offset_seconds);
        network.restore_hubs(&ALL_HUBS, &first_backups);
        network.run_until_settled();
        network.log_in_agent(0, agent.id);
        assert_eq!(network.request_notice_tip(agent.id), Some(agent.tip()));
        network.back_up_all()
    });
    network.restore_hubs(&[1], &backups_with_higher_number);
    assert_eq!(network.request_notice_tip(agent.id), None);
    assert!(network.hubs[0].events.iter().any(|event| matches!(event, Event::LoginsRequired)));

    network.log_in_agent(0, agent.id);
    assert_eq!(network.request_notice_tip(agent.id), Some(agent.tip()));
}

#[test]
fn member_never_holds_a_login_without_its_log() {
    assert_rule_is_needed(Rule::LoginMarkerReplicatesWithLog, || {
        let (mut network, mut agent, backups) = Network::start_with_agent();
        network.restore_hubs(&ALL_HUBS, &backups);
        network.run_until_settled();
        network.hold_frames(|_, _, _| true);
        agent.append_event(RotationKind::Ordinary);
        network.show_events(0, &agent.log);
        network.hold_frames(|_, _, body| matches!(body, GroupBody::Reply(GroupReply::Logs(_))));
        network.log_in_agent(0, agent.id);
        network.run_until_settled();

        network.restore_hubs(&[0], &backups);
        network.discard_held_frames();
        network.request_notice_tip(agent.id).is_none()
    });
}

#[test]
fn only_a_cold_start_after_the_first_raises_an_alert() {
    let (mut network, _, backups) = Network::start_with_agent();
    for (restored_hubs, expected_count) in [(&ALL_HUBS[..3], 0), (&ALL_HUBS[..], 1)] {
        network.restore_hubs(restored_hubs, &backups);
        network.run_until_settled();
        assert_eq!(network.list_alerts(0, AlertKind::ColdStart).len(), expected_count);
    }
}

#[test]
fn start_under_a_wrong_clock_does_not_make_later_numbers_repeat() {
    let (mut network, _, backups) = Network::start_with_agent();
    network.hubs[0].clock_offset = Duration::from_hours(72);
    network.restore_hubs(&ALL_HUBS, &backups);
    network.run_until_settled();
    network.hubs[0].clock_offset = Duration::ZERO;
    let backups = network.back_up_all();

    let [first, second] = [(); 2].map(|()| {
        network.restore_hubs(&ALL_HUBS, &backups);
        network.run_until_settled();
        network.run_step(0, |witness, _| witness.members[0].replica.counters())
    });
    assert!(second.start_number > first.start_number, "{first:?} {second:?}");
    assert!(second.cold_start_number > first.cold_start_number, "{first:?} {second:?}");
}
