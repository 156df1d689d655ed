use std::collections::BTreeSet;
use std::time::Duration;

use zoweave_protocol::mutation::{Rule, assert_rule_is_needed};
use zoweave_protocol::notice::MAX_ROUND_ENTRY_COUNT;
use zoweave_protocol::wire::group::{GroupBody, GroupReply};
use zoweave_protocol::{Digest, Settings, Timestamp};

use super::cluster::TestAgent;
use super::network::Network;

const CHECK_INTERVAL: Duration = Duration::from_secs(62);

/// Verifies each agent's notice, and returns the times and roots of their certificates.
fn list_certificates(network: &mut Network, agents: &[TestAgent]) -> BTreeSet<(Timestamp, Digest)> {
    let get_certificate = |agent: &TestAgent| {
        assert_eq!(network.get_notice_tip(0, agent.id), Some(agent.tip()));
        let notice = network
            .run_step(0, |witness, context| witness.get_notice(context, context.hub_id, agent.id));
        let header = notice.unwrap().certificate.header;
        (header.issued_at, header.root)
    };
    agents.iter().map(get_certificate).collect()
}

fn count_stored_batches(network: &mut Network, cosigner: usize) -> usize {
    let home = network.get_hub_id(0);
    network.run_step(cosigner, |witness, context| {
        let read_next = |key| {
            witness.get_member(home).unwrap().replica.read_next_notices(&context.io.store, key)
        };
        std::iter::successors(read_next(None), |(key, _)| read_next(Some(*key))).count()
    })
}

#[test]
fn one_certificate_renews_all_agents_and_replaces_the_stored_notices() {
    let mut network = Network::start_federation(4);
    let agents = network.create_agents(2 * MAX_ROUND_ENTRY_COUNT + 3);
    for wait in [CHECK_INTERVAL, Settings::default().notice_refresh_interval()] {
        let started_at = network.get_time(0).wall;
        network.run_for(wait);
        let [(issued_at, _)] = Vec::from_iter(list_certificates(&mut network, &agents))[..] else {
            panic!("the notices have several certificates")
        };
        assert!(issued_at > started_at);
        assert_eq!(count_stored_batches(&mut network, 3), 3);
    }
}

/// Each round has a certificate of its own, so the count shows how many agents needed one.
#[test]
fn large_hub_renews_all_agents_while_256_others_rotate() {
    let mut network = Network::start_federation(2);
    let mut agents = network.create_agents(34 * MAX_ROUND_ENTRY_COUNT);
    agents.sort_by_key(|agent| agent.id);
    let started_at = network.get_time(0).wall;
    network.hold_frames(|_, _, body| {
        matches!(body, GroupBody::Reply(GroupReply::RenewalCosigned { .. }))
    });
    network.run_for(CHECK_INTERVAL);
    // One renewal of all agents would have to exclude every index for these.
    let (renewed_agents, rotating_agents) = agents.split_at_mut(33 * MAX_ROUND_ENTRY_COUNT);
    network.rotate_agents(rotating_agents);
    network.release_frames();
    network.run_for(Duration::from_secs(5));

    let certificates = list_certificates(&mut network, renewed_agents);
    assert_eq!(certificates.len(), 2);
    assert!(certificates.iter().all(|(issued_at, _)| *issued_at > started_at));
}

#[test]
fn renewal_does_not_cover_a_tip_that_was_superseded_meanwhile() {
    assert_rule_is_needed(Rule::RenewalExcludesChangedTips, || {
        let (mut network, mut agent, _) = Network::start_with_agent();
        network.hold_frames(|_, _, body| {
            matches!(body, GroupBody::Reply(GroupReply::RenewalCosigned { .. }))
        });
        network.run_for(CHECK_INTERVAL);
        network.rotate_agent(&mut agent);
        network.release_frames();
        network.run_until_settled();
        network.get_notice_tip(0, agent.id) == Some(agent.tip())
    });
}

#[test]
fn renewal_under_wrong_clocks_is_repeated_after_their_correction() {
    let (mut network, agent, _) = Network::start_with_agent();
    for clock_offset in [Duration::from_hours(72), Duration::ZERO] {
        network.hubs.iter_mut().for_each(|hub| hub.clock_offset = clock_offset);
        network.run_for(CHECK_INTERVAL);
        assert_eq!(network.get_notice_tip(0, agent.id), Some(agent.tip()));
    }
}
