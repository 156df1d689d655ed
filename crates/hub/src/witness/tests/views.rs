//! A cosigner as the primary. The scripts stand in for the component that installs views.

use std::time::Duration;

use zoweave_protocol::acting::ViewCertificate;
use zoweave_protocol::key_log::RotationKind;
use zoweave_protocol::mutation::{Rule, assert_rule_is_needed};
use zoweave_protocol::notice::{Cosignature, EntrySet};
use zoweave_protocol::wire::group::{
    AgentUpdate, Authority, GroupBody, GroupRequest, GroupView, Proposal,
};
use zoweave_protocol::{AgentId, Attachment, Epoch, Tip};

use super::cluster::ALL_HUBS;
use super::network::Network;
use crate::witness::frames::send_request;
use crate::{Event, SessionLimits};

const FIRST_VIEW: u64 = 1;

impl Network {
    fn install_view(&mut self, members: &[usize], number: u64, primary: usize) {
        let (home, view) =
            (self.get_hub_id(0), GroupView { number, primary: self.get_hub_id(primary) });
        for &member in members {
            self.run_step(member, |witness, context| {
                witness.record_view(context, home, view, true)
            });
        }
        self.run_until_settled();
    }

    /// Returns the attachment by which `primary` would decide a login, once it may.
    fn read_attachment(&mut self, primary: usize, agent: AgentId) -> Option<Attachment> {
        let home = self.get_hub_id(0);
        self.run_step(primary, |witness, _| witness.poll_agent_current(home, agent));
        self.run_until_settled();
        self.run_step(primary, |witness, context| {
            witness.poll_agent_current(home, agent).then_some(())?;
            witness.get_hosted_agent(context, home, agent)?.attachment()
        })
    }

    fn attach_agent(&mut self, primary: usize, view_number: u64, agent: AgentId) -> Attachment {
        let (home, last) = (self.get_hub_id(0), self.read_attachment(primary, agent).unwrap());
        let attachment = Attachment { epoch: Epoch { view_number, ..last.epoch }, ..last };
        self.run_step(primary, |witness, context| {
            witness.record_login(context, home, agent, attachment.into())
        });
        self.run_until_settled();
        attachment
    }

    /// If a round of `hub` has witnessed `expected`, returns the tip of the notice that came with it.
    fn find_witnessed(&self, hub: usize, expected: Attachment) -> Option<Option<Tip>> {
        self.hubs[hub].events.iter().rev().find_map(|event| match event {
            Event::AgentWitnessed { attachment, notice, .. } if *attachment == Some(expected) => {
                Some(notice.as_ref().map(|notice| notice.tip))
            }
            _ => None,
        })
    }

    /// Has hub 1 attach `agent` while only cosigners 2 and 3 get its proposals.
    fn attach_with_minimal_quorum(&mut self, agent: AgentId) -> Attachment {
        self.install_view(&[1, 2, 3, 4], FIRST_VIEW, 1);
        self.hold_frames(|_, receiver, _| !(1..=3).contains(&receiver));
        let attachment = self.attach_agent(1, FIRST_VIEW, agent);
        self.discard_held_frames();
        assert!(self.find_witnessed(1, attachment).is_some());
        attachment
    }
}

#[test]
fn restarted_cosigner_attaches_with_the_stored_notice_until_the_key_rotates() {
    let (mut network, mut agent, _) = Network::start_with_agent();
    network.kill_hub(0);
    network.restore_hubs(&[1], &network.back_up_all());
    network.run_until_settled();
    let attachment = network.attach_with_minimal_quorum(agent.id);
    assert_eq!(network.find_witnessed(1, attachment), Some(Some(agent.tip())));

    agent.append_event(RotationKind::Ordinary);
    network.show_events(1, &agent.log);
    network.run_until_settled();
    assert_eq!(network.find_witnessed(1, attachment), Some(None));
    assert_eq!(network.get_stored_tip(5, agent.id), Some(agent.tip()));
}

#[test]
fn restored_cosigner_gets_the_notices_again() {
    let (mut network, agent, _) = Network::start_with_agent();
    network.restore_hubs(&[1], &[Default::default(), Default::default()]);
    network.run_for(Duration::from_secs(3));
    network.kill_hub(0);
    let attachment = network.attach_with_minimal_quorum(agent.id);
    assert_eq!(network.find_witnessed(1, attachment), Some(Some(agent.tip())));
}

#[test]
fn next_primary_reads_an_acting_primarys_attachment() {
    for next_primary in [0, 5] {
        assert_rule_is_needed(Rule::NewPrimaryCatchesUp, || {
            let (mut network, agent, _) = Network::start_with_agent();
            let attachment = network.attach_with_minimal_quorum(agent.id);
            network.kill_hub(1);
            network.install_view(&[0, 2, 3, 4, 5], FIRST_VIEW + 1, next_primary);
            network.read_attachment(next_primary, agent.id) == Some(attachment)
        });
    }
}

#[test]
fn deposed_primary_completes_no_attach() {
    assert_rule_is_needed(Rule::CosignerRefusesLowerViews, || {
        let (mut network, agent, _) = Network::start_with_agent();
        network.install_view(&ALL_HUBS, FIRST_VIEW, 0);
        network.install_view(&[1, 2, 3, 4], FIRST_VIEW + 1, 1);
        let attachment = network.attach_agent(0, FIRST_VIEW, agent.id);
        let is_refusal = |event: &Event| matches!(event, Event::RoundRefused { .. });
        network.find_witnessed(0, attachment).is_none()
            && network.hubs[0].events.iter().any(is_refusal)
    });
}

#[test]
fn new_primary_does_not_read_from_cosigners_that_can_still_sign_for_the_old_one() {
    assert_rule_is_needed(Rule::NewPrimaryReadsAfterPromise, || {
        let (mut network, agent, _) = Network::start_with_agent();
        network.install_view(&ALL_HUBS, FIRST_VIEW, 1);
        network.hold_frames(|sender, _, _| sender == 1);
        let attachment = network.attach_agent(1, FIRST_VIEW, agent.id);
        network.install_view(&[0, 1, 2, 3], FIRST_VIEW + 1, 0);
        // Cosigners 4 and 5 have promised nothing, and the proposal of hub 1 is on its way to them.
        network.read_attachment(0, agent.id).is_none_or(|read| read == attachment)
    });
}

#[test]
fn deposed_home_hub_does_not_make_restored_cosigners_current() {
    assert_rule_is_needed(Rule::DeposedHomeHubClearsNoCosigner, || {
        let (mut network, agent, backups) = Network::start_with_agent();
        let attachment = network.attach_with_minimal_quorum(agent.id);
        network.hold_frames(|sender, _, _| sender == 3);
        network.restore_hubs(&[1, 2], &backups);
        network.run_until_settled();
        network.install_view(&[0, 1, 2, 4, 5], FIRST_VIEW + 1, 0);
        network.read_attachment(0, agent.id).is_none_or(|read| read == attachment)
    });
}

#[test]
fn deposed_home_hub_serves_no_notice_for_a_key_that_was_revoked_meanwhile() {
    // In the second case, only its own next proposal shows it the view that it has missed.
    for (view_number, primary) in [(FIRST_VIEW, 1), (FIRST_VIEW + 1, 0)] {
        assert_rule_is_needed(Rule::DeposedHomeHubDiscardsNotices, || {
            let (mut network, mut agent, _) = Network::start_with_agent();
            network.install_view(&ALL_HUBS[1..], FIRST_VIEW, 1);
            network.hold_frames(|_, receiver, _| receiver == 0);
            agent.append_event(RotationKind::Ordinary);
            network.show_events(1, &agent.log);
            network.run_until_settled();
            network.discard_held_frames();
            network.hold_frames(|_, receiver, _| receiver == 0);
            network.install_view(&[0], view_number, primary);
            let stored_tip = network.get_notice_tip(0, agent.id);
            network.release_frames();
            network.install_view(&ALL_HUBS[2..], view_number, primary);
            stored_tip.is_none() && network.request_notice_tip(agent.id) == Some(agent.tip())
        });
    }
}

#[test]
fn returning_home_hub_withholds_a_notice_that_it_signed_while_deposed() {
    let (mut network, mut agent, _) = Network::start_with_agent();
    network.install_view(&ALL_HUBS, FIRST_VIEW, 1);
    assert_eq!(network.request_notice_tip(agent.id), Some(agent.tip()));
    network.hold_frames(|_, receiver, _| receiver == 0);
    agent.append_event(RotationKind::Ordinary);
    network.show_events(1, &agent.log);
    network.run_until_settled();
    network.discard_held_frames();

    network.hold_frames(|_, receiver, _| receiver == 0);
    network.install_view(&ALL_HUBS, FIRST_VIEW + 1, 0);
    assert_eq!(network.get_notice_tip(0, agent.id), None);
    network.release_frames();
    assert_eq!(network.request_notice_tip(agent.id), Some(agent.tip()));
}

#[test]
fn cosigner_cannot_certify_itself_as_the_primary() {
    assert_rule_is_needed(Rule::ActingPrimaryIsCertified, || {
        let (mut network, agent, _) = Network::start_with_agent();
        let genuine = network.read_attachment(0, agent.id).unwrap();
        let forged =
            Attachment { epoch: Epoch { view_number: FIRST_VIEW, ..genuine.epoch }, ..genuine };
        let (home, updates) = (
            network.get_hub_id(0),
            [AgentUpdate { record: forged.into(), ..AgentUpdate::new(agent.id, agent.tip()) }],
        );
        network.run_step(1, |_, context| {
            let (view, key) =
                (GroupView { number: FIRST_VIEW, primary: context.hub_id }, &context.config.key);
            let signature = view.build_header(home, 1).sign_as_cosigner(key, EntrySet::default());
            let cosignatures = vec![Cosignature { cosigner_index: 0, signature }; 3];
            let proposal = Proposal {
                record_signatures: view.sign_attachments(home, &updates, key),
                authority: Authority::Acting(
                    ViewCertificate { view, federation_version: 1, cosignatures }.into(),
                ),
                ..Proposal::new(context.io.now.wall, updates.into())
            };
            let group = context.federation.get_group(home).unwrap().clone();
            assert!(send_request(context, &group, home, 0, GroupRequest::Propose(proposal)));
        });
        network.run_until_settled();
        network.read_attachment(0, agent.id) == Some(genuine)
    });
}

#[test]
fn tip_check_needs_a_read_quorum_and_finds_a_rotation_that_the_primary_missed() {
    let (mut network, mut agent, _) = Network::start_with_agent();
    network.install_view(&ALL_HUBS, FIRST_VIEW, 5);
    let (home, old_tip) = (network.get_hub_id(0), agent.tip());
    let id = agent.id;
    let passes_check = |network: &mut Network, number| {
        network.run_step(5, |witness, _| witness.request_tip_check(home, id, old_tip, number));
        network.run_until_settled();
        network.hubs[5].events.iter().any(|event| matches!(event, Event::TipChecked { check_number, .. } if *check_number == number))
    };
    for (first_reachable, expected) in [(3, true), (4, false)] {
        network.hold_frames(move |_, receiver, body| {
            receiver < first_reachable
                && matches!(body, GroupBody::Request(GroupRequest::CheckTips(_)))
        });
        assert_eq!(passes_check(&mut network, first_reachable as u64), expected);
        network.discard_held_frames();
    }

    network.rotate_with_minimal_quorum(&mut agent);
    assert!(!passes_check(&mut network, 5));
    assert_eq!(network.get_stored_tip(5, id), Some(agent.tip()));
}

#[test]
fn home_hub_can_lower_but_not_raise_the_limits_at_a_member() {
    let (mut network, ..) = Network::start_with_agent();
    let (home, own_burst) = (network.get_hub_id(0), SessionLimits::default().rotation_burst);
    for (home_burst, expected_burst) in [(3, 3), (u64::MAX, own_burst)] {
        network.kill_hub(0);
        network.hubs[0].config.session_limits.rotation_burst = home_burst;
        network.start_hub(0);
        network.run_for(Duration::from_secs(5));

        let rate = network
            .run_step(1, |_, context| context.get_session_rate(home, SessionLimits::rotation_rate));
        assert_eq!(rate.burst_tokens, expected_burst);
    }
}
