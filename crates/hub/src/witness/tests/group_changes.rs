use std::time::Duration;

use zoweave_protocol::federation::{FederationChange, FederationFile};
use zoweave_protocol::key_log::RotationKind;
use zoweave_protocol::wire::group::{GroupBody, GroupReply};
use zoweave_protocol::wire::{EarlyFrame, FederationFrame};
use zoweave_protocol::{Attachment, InvitationId};
use zoweave_protocol::{Federation, Settings};

use super::cluster::{describe_hub, get_hub_key, get_maintainer_key};
use super::network::{Network, START_TIME};
use crate::HubConfig;
use crate::witness::{AgentStatus, WitnessStatus};

/// Publishes the next version that `change` needs at hub 1, and returns that version.
fn publish_change(network: &mut Network, change: FederationChange) -> FederationFile {
    let base = network.run_step(1, |_, context| context.federation.clone());
    let mut file = base.file().plan_change(change, START_TIME).unwrap().remove(0);
    file.sign(&get_maintainer_key());
    network.publish_version(1, &file);
    network.run_until_settled();
    file
}

fn remove_hub(network: &mut Network, hub: usize) -> [FederationFile; 2] {
    let change = FederationChange::RemoveHubs(vec![describe_hub(hub).name]);
    [(); 2].map(|()| publish_change(network, change.clone()))
}

fn is_settled(network: &mut Network) -> bool {
    network.run_step(0, |witness, context| witness.list_groups(context)[0].is_settled)
}

fn can_decide_logins(network: &mut Network) -> bool {
    network.run_step(0, |witness, _| witness.is_current_for_all())
}

#[test]
fn removing_a_signer_and_restoring_two_more_yields_no_notice_for_the_old_tip() {
    let (mut network, mut agent, backups) = Network::start_with_agent();
    network.rotate_with_minimal_quorum(&mut agent);
    // Cosigners 4 and 5 still lack the event, and would be a read quorum of the smaller group.
    network.hold_frames(|_, _, body| matches!(body, GroupBody::Reply(GroupReply::Fetched { .. })));
    remove_hub(&mut network, 3);
    assert!(!is_settled(&mut network));

    network.hold_frames(|sender, _, _| sender == 2);
    network.restore_hubs(&[0, 1], &backups);
    assert_eq!(network.request_notice_tip(agent.id), None);
    assert_eq!(network.get_home_status(), WitnessStatus::Recovering);

    network.release_frames();
    assert_eq!(network.request_notice_tip(agent.id), Some(agent.tip()));
}

#[test]
fn settled_group_holds_earlier_events_without_their_signers() {
    let (mut network, mut agent, backups) = Network::start_with_agent();
    network.rotate_with_minimal_quorum(&mut agent);
    for signer in [3, 2] {
        remove_hub(&mut network, signer);
        assert!(is_settled(&mut network));
    }
    network.kill_hub(1);
    network.restore_hubs(&[0], &backups);
    assert_eq!(network.request_notice_tip(agent.id), Some(agent.tip()));
}

#[test]
fn group_gets_past_cosigners_that_are_gone_for_good() {
    for (hub_count, lost_hubs) in [(3, 2..3), (6, 4..6), (8, 4..6)] {
        let mut network = Network::start_federation(hub_count);
        let mut agent = network.create_agents(1).remove(0);
        lost_hubs.clone().for_each(|hub| network.kill_hub(hub));
        network.rotate_agent(&mut agent);
        for hub in lost_hubs {
            remove_hub(&mut network, hub);
            assert!(is_settled(&mut network), "{hub_count} hubs");
        }
        assert_eq!(network.get_notice_tip(0, agent.id), Some(agent.tip()), "{hub_count} hubs");
    }
}

#[test]
fn new_cosigner_catches_up_and_then_signs() {
    let mut network = Network::start_federation(2);
    let mut agents = network.create_agents(2);
    let file = publish_change(&mut network, FederationChange::AddHubs(vec![describe_hub(2)]));
    network.rotate_agent(&mut agents[0]);
    assert_eq!(network.get_notice_tip(0, agents[0].id), None);
    assert_eq!(network.get_notice_tip(0, agents[1].id), Some(agents[1].tip()));

    network.add_hub(HubConfig::new(get_hub_key(2), Federation::new(file).unwrap()));
    network.start_hub(2);
    network.run_until_settled();
    assert_eq!(network.get_notice_tip(0, agents[0].id), Some(agents[0].tip()));
    assert_eq!(network.get_stored_tip(2, agents[1].id), Some(agents[1].tip()));
}

#[test]
fn removed_hub_gets_no_notice_even_from_a_backup_before_its_removal() {
    let (mut network, agent, backups) = Network::start_with_agent();
    remove_hub(&mut network, 0);
    assert_eq!(network.request_notice_tip(agent.id), None);
    network.restore_hubs(&[0], &backups);
    assert_eq!(network.request_notice_tip(agent.id), None);
}

#[test]
fn version_published_long_after_its_date_renews_the_notices_that_it_invalidates() {
    let (mut network, agent, _) = Network::start_with_agent();
    for hub in &mut network.hubs {
        hub.clock_offset = Settings::default().notice_ttl + Duration::from_secs(1);
    }
    assert_eq!(network.request_notice_tip(agent.id), Some(agent.tip()));
    remove_hub(&mut network, 5);
    assert_eq!(network.get_notice_tip(0, agent.id), Some(agent.tip()));
}

#[test]
fn old_group_refers_to_the_new_hub_after_a_move() {
    let (mut network, mut agent, backups) = Network::start_with_agent();
    network.kill_hub(0);
    agent.append_event(RotationKind::Move(network.get_hub_id(1)));
    for cosigner in [3, 4, 5] {
        network.show_events(cosigner, &agent.log);
    }
    network.restore_hubs(&[0], &backups);
    assert_eq!(network.request_notice_tip(agent.id), None);
    assert_eq!(
        network.get_agent_status(agent.id),
        AgentStatus::HomedElsewhere(network.get_hub_id(1))
    );

    network.show_events(1, &agent.log);
    network.log_in_agent(1, agent.id);
    network.run_until_settled();
    assert_eq!(network.get_notice_tip(1, agent.id), Some(agent.tip()));
    let agent_counts = [0, 1].map(|hub| {
        network.run_step(hub, |witness, context| witness.list_groups(context)[0].agent_count)
    });
    assert_eq!(agent_counts, [0, 1]);
}

#[test]
fn home_hub_that_caught_up_under_an_obsolete_version_catches_up_again() {
    let mut network = Network::start_federation(2);
    let backups = network.back_up_all();
    let addition = publish_change(&mut network, FederationChange::AddHubs(vec![describe_hub(2)]));
    network.add_hub(HubConfig::new(get_hub_key(2), Federation::new(addition.clone()).unwrap()));
    network.start_hub(2);
    network.run_until_settled();
    let removal = remove_hub(&mut network, 1);
    let agent = network.create_agents(1).remove(0);
    network.restore_hubs(&[0, 1], &backups);
    network.run_until_settled();
    assert!(can_decide_logins(&mut network));

    network.hold_frames(|_, _, body| matches!(body, GroupBody::Reply(GroupReply::Fetched { .. })));
    network.publish_version(0, &addition);
    removal.iter().for_each(|file| network.publish_version(0, file));
    network.run_until_settled();
    assert!(!can_decide_logins(&mut network));
    assert_eq!(network.get_agent_status(agent.id), AgentStatus::Withheld);

    network.release_frames();
    network.run_until_settled();
    network.log_in_agent(0, agent.id);
    assert_eq!(network.request_notice_tip(agent.id), Some(agent.tip()));
}

/// Hub 1 announces `version` to the home hub, and cannot supply it.
fn announce_version(network: &mut Network, version: u32) {
    let home = network.get_hub_id(0);
    network.run_step(1, |_, context| {
        let link = context.links.get_outbound_link(home).unwrap();
        context.io.send_early(link, EarlyFrame::new(FederationFrame::Announce { version }));
    });
    network.run_until_settled();
}

#[test]
fn announced_version_delays_catch_up_until_a_fixed_deadline() {
    let (mut network, _, backups) = Network::start_with_agent();
    network.hold_frames(|_, receiver, _| receiver == 0);
    network.restore_hubs(&[0], &backups);
    network.run_until_settled();
    announce_version(&mut network, 2);

    network.release_frames();
    network.run_for(Duration::from_secs(9));
    assert_eq!(network.get_home_status(), WitnessStatus::Recovering);

    announce_version(&mut network, 3);
    network.run_for(Duration::from_secs(1));
    assert_eq!(network.get_home_status(), WitnessStatus::Current);
}

#[test]
fn new_home_hub_cannot_choose_the_invitation_that_the_old_group_charges() {
    let (mut network, mut agent, _) = Network::start_with_agent();
    let own_invitation = network.log_in_agent(0, agent.id).invitation;
    agent.append_event(RotationKind::Move(network.get_hub_id(1)));
    network.show_events(1, &agent.log);
    let foreign = Attachment { invitation: InvitationId::MAX, ..network.log_in_agent(1, agent.id) };
    network.run_step(1, |witness, context| {
        witness.record_login(context, context.hub_id, agent.id, foreign.into())
    });
    agent.append_event(RotationKind::Ordinary);
    network.show_events(1, &agent.log);
    network.run_until_settled();

    let copied = network.get_entry(0, agent.id).unwrap().record.attachment;
    assert_eq!(copied, Some(Attachment { invitation: own_invitation, ..foreign }));
}
