use std::time::Duration;

use zoweave_protocol::Settings;
use zoweave_protocol::key_log::{KeyEvent, MergeOutcome, RotationKind};
use zoweave_protocol::mutation::Rule;
use zoweave_protocol::wire::group::{GroupBody, GroupReply, GroupRequest};

use super::assert_rule_is_needed;
use super::cluster::{ALL_HUBS, TestAgent};
use super::network::Network;
use crate::Event;
use crate::witness::AgentStatus;
use crate::witness::frames::REQUEST_TIMEOUT;

#[test]
fn federations_of_every_size_issue_notices() {
    for hub_count in 2..=7 {
        let mut network = Network::start_federation(hub_count);
        let mut agent = network.create_agents(1).remove(0);
        network.rotate_agent(&mut agent);
        assert_eq!(network.get_notice_tip(0, agent.id), Some(agent.tip()), "{hub_count} hubs");
    }
}

#[test]
fn rotation_takes_two_round_trips_and_a_refresh_takes_one() {
    let (mut network, mut agent, _) = Network::start_with_agent();
    let round_trip = 2 * network.one_way_delay;
    network.hubs[0].events.clear();
    agent.append_event(RotationKind::Ordinary);
    network.show_events(0, &agent.log);
    assert_eq!(network.get_notice_tip(0, agent.id), None);
    network.run_for(2 * round_trip);
    assert_eq!(network.list_signed_sequence_numbers(agent.id), [1]);

    network
        .run_step(0, |witness, context| witness.request_notice(context, context.hub_id, agent.id));
    network.run_for(round_trip);
    assert_eq!(network.list_signed_sequence_numbers(agent.id), [1, 1]);
}

#[test]
fn round_needs_three_cosigners_and_completes_when_the_third_returns() {
    let (mut network, mut agent, _) = Network::start_with_agent();
    [4, 5].into_iter().for_each(|hub| network.kill_hub(hub));
    network.rotate_agent(&mut agent);
    assert_eq!(network.get_notice_tip(0, agent.id), Some(agent.tip()));

    network.hold_frames(|sender, _, _| sender == 3);
    network.rotate_agent(&mut agent);
    network.run_for(Duration::from_mins(3));
    assert_eq!(network.get_notice_tip(0, agent.id), None);

    [4, 5].into_iter().for_each(|hub| network.start_hub(hub));
    network.run_until_settled();
    assert_eq!(network.get_notice_tip(0, agent.id), Some(agent.tip()));
}

#[test]
fn lost_round_is_repeated() {
    let (mut network, mut agent, _) = Network::start_with_agent();
    network.hold_frames(|_, _, _| true);
    network.rotate_agent(&mut agent);
    network.discard_held_frames();
    network.run_for(REQUEST_TIMEOUT);
    assert_eq!(network.get_notice_tip(0, agent.id), Some(agent.tip()));
}

#[test]
fn home_hub_signs_nothing_before_the_cosigners() {
    assert_rule_is_needed(Rule::HomeHubSignsLast, || {
        let (mut network, mut agent, _) = Network::start_with_agent();
        network.hold_frames(|_, receiver, _| receiver == 0);
        network.rotate_agent(&mut agent);
        network.run_step(0, |witness, context| {
            witness.get_notice(context, context.hub_id, agent.id).is_none()
        })
    });
}

#[test]
fn rounds_that_finish_in_reverse_order_sign_no_older_tip() {
    assert_rule_is_needed(Rule::HomeHubRechecksTip, || {
        let (mut network, mut agent, _) = Network::start_with_agent();
        network.hold_frames(|_, receiver, _| receiver == 0);
        network.rotate_agent(&mut agent);
        network.hold_frames(|_, _, _| false);
        network.rotate_agent(&mut agent);
        network.release_frames();
        network.run_until_settled();
        network.list_signed_sequence_numbers(agent.id).ends_with(&[0, 2])
    });
}

#[test]
fn cosigner_signs_only_after_two_others_store_the_tip() {
    assert_rule_is_needed(Rule::CosignerConfirmsReplication, || {
        let (mut network, mut agent, _) = Network::start_with_agent();
        network.hold_frames(|sender, _, body| {
            sender != 1 && matches!(body, GroupBody::Reply(GroupReply::Confirmed(_)))
        });
        network.rotate_agent(&mut agent);
        network.get_notice_tip(0, agent.id).is_none()
    });
}

#[test]
fn cosigners_return_an_event_that_the_home_hub_lacks() {
    let (mut network, mut agent, _) = Network::start_with_agent();
    agent.append_event(RotationKind::Ordinary);
    for cosigner in [3, 4, 5] {
        assert_eq!(network.show_events(cosigner, &agent.log), Some(MergeOutcome::Extended));
    }
    network.hubs[0].events.clear();
    assert_eq!(network.request_notice_tip(agent.id), Some(agent.tip()));
    assert_eq!(network.list_signed_sequence_numbers(agent.id), [1]);
}

#[test]
fn contested_and_incomplete_entries_do_not_delay_their_round() {
    let mut network = Network::start_federation(6);
    let mut agents = network.create_agents(3);
    network.hubs[0].events.clear();
    agents[0].append_event(RotationKind::Ordinary);
    (1..6).for_each(|cosigner| drop(network.show_events(cosigner, &agents[0].log)));
    network.hold_frames(|_, _, _| true);
    network.rotate_agent(&mut agents[1]);
    network.discard_held_frames();

    // The home hub ignores corrections, as a dishonest one would, and supplies no missing event.
    network.hold_frames(|_, _, body| {
        matches!(
            body,
            GroupBody::Reply(GroupReply::Corrections(_))
                | GroupBody::Request(GroupRequest::ReadLogs(_))
        )
    });
    network.run_step(0, |witness, context| {
        agents.iter().for_each(|agent| {
            witness.propose_record(context, context.hub_id, agent.id, Default::default())
        });
    });
    network.run_for(2 * network.one_way_delay);
    let signed: Vec<_> =
        agents.iter().map(|agent| network.list_signed_sequence_numbers(agent.id)).collect();
    assert_eq!(signed, [vec![], vec![], vec![0]]);

    network.release_frames();
    network.run_until_settled();
    for agent in &agents {
        assert_eq!(network.get_notice_tip(0, agent.id), Some(agent.tip()));
    }
}

#[test]
fn cosigners_refuse_a_clock_beyond_the_skew_limit() {
    let (mut network, mut agent, _) = Network::start_with_agent();
    let max_clock_skew = Settings::default().max_clock_skew;
    network.hubs[0].clock_offset = max_clock_skew + Duration::from_secs(1);
    network.rotate_agent(&mut agent);
    assert_eq!(network.get_notice_tip(0, agent.id), None);

    network.hubs[0].clock_offset = max_clock_skew;
    network.run_for(Duration::from_secs(1));
    assert_eq!(network.get_notice_tip(0, agent.id), Some(agent.tip()));
}

#[test]
fn long_log_is_replicated_in_pages_and_every_event_gets_a_receipt() {
    let (mut network, mut agent, _) = Network::start_with_agent();
    (0..600).for_each(|_| agent.append_event(RotationKind::Ordinary));
    agent.append_event(RotationKind::Retire);
    network.show_events(0, &agent.log);
    network.run_until_settled();
    for hub in ALL_HUBS {
        assert_eq!(network.get_stored_tip(hub, agent.id), Some(agent.tip()));
    }
    let log =
        network.run_step(0, |witness, context| witness.read_log(context, agent.id, 0, usize::MAX));
    assert_eq!(log.len(), agent.log.len());
    assert!(log.iter().all(KeyEvent::verify_receipt));
    assert_eq!(network.get_agent_status(agent.id), AgentStatus::Retired);
    assert_eq!(network.request_notice_tip(agent.id), None);
}

#[test]
fn shown_events_create_no_agent() {
    let mut network = Network::start_federation(6);
    let agent = TestAgent::new("carol", network.get_hub_id(1));
    assert_eq!(network.show_events(0, &agent.log), None);
    assert_eq!(network.get_agent_status(agent.id), AgentStatus::Unknown);
}

#[test]
fn graceful_stop_waits_for_open_rounds_for_a_bounded_time() {
    for is_released in [true, false] {
        let (mut network, agent, _) = Network::start_with_agent();
        network.hold_frames(|_, _, _| true);
        network.log_in_agent(0, agent.id);
        network.run_step(0, |_, context| context.emit(Event::StopRequested));
        network.run_for(Duration::from_secs(1));
        assert!(!network.run_step(0, |witness, _| witness.is_stopped()));
        if is_released {
            network.release_frames();
        }
        network.run_for(Duration::from_secs(if is_released { 1 } else { 2 }));
        assert!(network.run_step(0, |witness, _| witness.is_stopped()));
    }
}

#[test]
fn cosigner_that_gets_the_log_from_elsewhere_stores_the_record_before_it_signs() {
    let mut network = Network::start_federation(2);
    let mut agent = network.create_agents(1).remove(0);
    network.hold_frames(|_, _, _| true);
    network.rotate_agent(&mut agent);
    network.discard_held_frames();
    network.hold_frames(|_, _, body| matches!(body, GroupBody::Reply(GroupReply::Logs(_))));
    let attachment = network.log_in_agent(0, agent.id);
    network.run_until_settled();

    network.show_events(1, &agent.log);
    network.run_until_settled();

    assert_eq!(network.get_notice_tip(0, agent.id), Some(agent.tip()));
    assert_eq!(network.get_entry(1, agent.id).unwrap().record.attachment, Some(attachment));
}
