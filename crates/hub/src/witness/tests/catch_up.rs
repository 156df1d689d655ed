use std::time::Duration;

use zoweave_protocol::key_log::RotationKind;
use zoweave_protocol::mutation::Rule;
use zoweave_protocol::wire::group::{GroupBody, GroupReply};
use zoweave_protocol::{
    AgentId, AgentRecord, AlertKind, Attachment, EncryptedName, OwnerTag, Registration, Settings,
    StateVersion,
};
use zoweave_runtime::store::Snapshot;

use super::assert_rule_is_needed;
use super::network::Network;
use crate::witness::{AgentStatus, WitnessStatus};

/// Hubs 0 to 3 sign a rotation, and hubs 0, 1 and 2 lose it. Returns whether the home hub stays
/// recovering for as long as hub 3, the only holder, is unreachable.
fn waits_for_the_last_signer() -> bool {
    let (mut network, mut agent, backups) = Network::start_with_agent();
    network.rotate_with_minimal_quorum(&mut agent);
    network.hold_frames(|sender, _, _| sender == 3);
    network.restore_hubs(&[0, 1, 2], &backups);
    if network.request_notice_tip(agent.id).is_some() {
        return false;
    }
    assert_eq!(network.get_agent_status(agent.id), AgentStatus::Withheld);
    network.release_frames();
    network.run_until_settled();
    network.get_stored_tip(0, agent.id) == Some(agent.tip())
}

#[test]
fn restored_cosigners_catch_up_before_they_count() {
    assert_rule_is_needed(Rule::CosignerCatchesUp, waits_for_the_last_signer);
}

#[test]
fn recovering_members_do_not_count_towards_the_read_quorum() {
    assert_rule_is_needed(Rule::ReadQuorumExcludesRecoveringMembers, waits_for_the_last_signer);
}

#[test]
fn restored_home_hub_recovers_the_record_before_it_is_current() {
    assert_rule_is_needed(Rule::HomeHubCatchesUp, || {
        let (mut network, agent, backups) = Network::start_with_agent();
        let attachment = network.log_in_agent(0, agent.id);
        let final_version = Some(StateVersion { epoch: attachment.epoch, counter: 7 });
        let detached = AgentRecord::from(Attachment { final_version, ..attachment });
        network.run_step(0, |witness, context| {
            witness.propose_record(context, context.hub_id, agent.id, detached.clone())
        });
        network.run_until_settled();
        network.restore_hubs(&[0], &backups);
        network.run_until_settled();
        assert_eq!(network.get_home_status(), WitnessStatus::Current);
        network.get_entry(0, agent.id).unwrap().record == detached
    });
}

#[test]
fn start_number_does_not_repeat_after_a_restore_with_an_earlier_clock() {
    let (mut network, _, backups) = Network::start_with_agent();
    let [first, second] = [60, 0].map(|clock_offset_seconds| {
        network.hubs[0].clock_offset = Duration::from_secs(clock_offset_seconds);
        network.restore_hubs(&[0], &backups);
        network.run_until_settled();
        network.run_step(0, |witness, _| witness.members[0].replica.counters().start_number)
    });
    assert!(first < second, "{first} {second}");
}

#[test]
fn restored_home_hub_signs_the_new_tip_with_two_signers_down() {
    let (mut network, mut agent, backups) = Network::start_with_agent();
    network.rotate_with_minimal_quorum(&mut agent);
    [1, 2].into_iter().for_each(|hub| network.kill_hub(hub));
    network.restore_hubs(&[0], &backups);
    network
        .run_step(0, |witness, context| witness.request_notice(context, context.hub_id, agent.id));
    network.run_until_settled();
    assert_eq!(network.list_signed_sequence_numbers(agent.id), [1]);
}

#[test]
fn isolated_home_hub_becomes_unverifiable_and_signs_nothing() {
    let (mut network, agent, backups) = Network::start_with_agent();
    network.hold_frames(|sender, _, _| sender >= 3);
    network.restore_hubs(&[0], &backups);
    assert_eq!(network.request_notice_tip(agent.id), None);
    assert_eq!(network.get_agent_status(AgentId::MAX), AgentStatus::Withheld);

    network.run_for(Settings::default().recovery_timeout);
    assert_eq!(network.get_agent_status(agent.id), AgentStatus::Unverifiable);
    assert_eq!(network.list_alerts(0, AlertKind::Unverifiable), [None]);
    assert_eq!(network.request_notice_tip(agent.id), None);

    network.release_frames();
    assert_eq!(network.request_notice_tip(agent.id), Some(agent.tip()));
    assert_eq!(network.get_agent_status(agent.id), AgentStatus::Active);
}

#[test]
fn wiped_home_hub_recovers_long_logs_and_registrations() {
    let mut network = Network::start_federation(3);
    let mut agents = network.create_agents(20);
    for agent in &mut agents[..2] {
        (0..600).for_each(|_| agent.append_event(RotationKind::Ordinary));
        network.show_events(0, &agent.log);
    }
    for (sequence_number, owner_tag) in [(0, OwnerTag::MAX), (1, OwnerTag::MIN)] {
        let registration = Registration {
            sequence_number,
            owner_tag,
            encrypted_name: EncryptedName("name".into()),
        };
        let record = AgentRecord { attachment: None, registration: Some(registration) };
        network.run_step(0, |witness, context| {
            witness.propose_record(context, context.hub_id, agents[0].id, record)
        });
    }
    for is_wiped in [false, true] {
        if is_wiped {
            network.restore_hubs(&[0], &[Snapshot::default()]);
        }
        network.run_until_settled();
        let counts = network.run_step(0, |_, context| {
            [OwnerTag::MAX, OwnerTag::MIN].map(|tag| {
                let key = (context.hub_id, tag);
                crate::witness::read_registrations(&context.io.store, key, None, Default::default())
                    .0
                    .agents
                    .len()
            })
        });
        assert_eq!(counts, [0, 1]);
    }
    for agent in &agents {
        assert_eq!(network.get_stored_tip(0, agent.id), Some(agent.tip()));
    }
}

#[test]
fn home_hub_is_not_current_while_a_log_is_incomplete() {
    let mut network = Network::start_federation(2);
    let mut agent = network.create_agents(1).remove(0);
    (0..520).for_each(|_| agent.append_event(RotationKind::Ordinary));
    network.show_events(0, &agent.log);
    network.run_until_settled();
    network.hold_frames(|_, _, body| matches!(body, GroupBody::Reply(GroupReply::Logs(_))));
    network.restore_hubs(&[0], &[Snapshot::default()]);
    network.run_until_settled();
    assert_eq!(network.get_home_status(), WitnessStatus::Recovering);
    network.release_frames();
    assert_eq!(network.request_notice_tip(agent.id), Some(agent.tip()));
}

#[test]
fn peer_that_pauses_during_catch_up_delays_it_only_briefly() {
    for paused_hub in 1..=5 {
        let (mut network, mut agent, backups) = Network::start_with_agent();
        network.rotate_agent(&mut agent);
        network.hold_frames(move |sender, _, body| {
            sender == paused_hub && !matches!(body, GroupBody::Reply(GroupReply::Summary(_)))
        });
        network.restore_hubs(&[0], &backups);
        assert_eq!(network.request_notice_tip(agent.id), Some(agent.tip()));
    }
}

#[test]
fn transferred_bytes_follow_the_difference() {
    let mut network = Network::start_federation(6);
    let mut agents = network.create_agents(600);
    network.run_for(Duration::from_secs(6));
    let backups = network.back_up_all();
    let [none, few, all] = [0..0, 0..10, 10..600].map(|rotated| {
        network.rotate_agents(&mut agents[rotated]);
        network.run_for(Duration::from_secs(6));
        network.restore_hubs(&[0], &backups);
        network.run_until_settled();
        assert_eq!(network.get_home_status(), WitnessStatus::Current);
        network.hubs[0].transferred_bytes
    });
    assert!(none < 16 << 10, "{none} bytes without a difference");
    assert!(few < 100 << 10, "{few} bytes for 10 logs");
    // An update takes up to 700 bytes, and its record proof 230.
    assert!(all < few + 600 * 930, "{all} bytes for 600 logs: some came from several peers");
    assert!(agents.iter().all(|agent| network.get_stored_tip(0, agent.id) == Some(agent.tip())));
}

#[test]
fn background_reconciliation_repairs_a_missed_round_and_is_cheap_when_idle() {
    let (mut network, mut agent, _) = Network::start_with_agent();
    network.rotate_with_minimal_quorum(&mut agent);
    assert_ne!(network.get_stored_tip(5, agent.id), Some(agent.tip()));
    network.run_for(Duration::from_mins(3));
    assert_eq!(network.get_stored_tip(5, agent.id), Some(agent.tip()));

    let bytes_per_second = measure_idle_bytes(&mut network, Duration::from_secs(1000)) / 1000;
    assert!(bytes_per_second < 100, "an idle hub transfers {bytes_per_second} B/s");
}

#[test]
fn health_checks_at_the_default_interval_are_cheap() {
    let mut network = Network::start_with_config(6, |_| {});
    network.create_agents(1);
    let bytes_per_second = measure_idle_bytes(&mut network, Duration::from_secs(100)) / 100;
    assert!(bytes_per_second < 2000, "an idle hub transfers {bytes_per_second} B/s");
}

fn measure_idle_bytes(network: &mut Network, duration: Duration) -> usize {
    network.hubs[0].transferred_bytes = 0;
    network.run_for(duration);
    network.hubs[0].transferred_bytes
}

/// With 2 cosigners, `r` is 1. The first to answer could otherwise hide a record by omitting it.
#[test]
fn restored_home_hub_of_three_hubs_hears_from_both_cosigners() {
    let mut network = Network::start_federation(3);
    let agent = network.create_agents(1).remove(0);
    network.hold_frames(|sender, _, body| {
        sender == 2 && matches!(body, GroupBody::Reply(GroupReply::Summary(_)))
    });
    network.restore_hubs(&[0], &[Snapshot::default()]);
    assert_eq!(network.request_notice_tip(agent.id), None);
    network.release_frames();
    assert_eq!(network.request_notice_tip(agent.id), Some(agent.tip()));
}
