//! Changes of the federation file, with traffic, restores and former cosigners.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zoweave_client::types::{ApiError, IdentityStatus, RotateRequest};
use zoweave_node::command::PinsCommand;
use zoweave_protocol::federation::{FederationChange, FederationFile};
use zoweave_protocol::notice::{Cosignature, EntrySet, RoundCertificate, RoundHeader};
use zoweave_protocol::wire::federation::{FederationFrame, FederationReport};
use zoweave_protocol::wire::lookup::{AnswerStatus, LookupFrame};
use zoweave_protocol::{AlertKind, Federation, Frame, HubEntry, Settings};
use zoweave_sim::{FrameAction, Host, Options, Simulation, StopKind};

/// Publishes the first version that `change` needs at `hub`, and returns it.
pub fn publish_change(
    simulation: &mut Simulation,
    hub: usize,
    base: &FederationFile,
    change: FederationChange,
) -> FederationFile {
    publish_file(simulation, hub, base.plan_change(change, base.issued_at).unwrap().remove(0))
}

pub fn publish_file(
    simulation: &mut Simulation,
    hub: usize,
    mut file: FederationFile,
) -> FederationFile {
    file.sign(&Simulation::maintainer_key());
    simulation.record_publication(Federation::new(file.clone()).unwrap());
    let link = simulation.connect(hub, None);
    simulation.send_frame(link, FederationFrame::File(file.clone().into()));
    let announcement = Frame::Federation(FederationFrame::Announce { version: file.version });
    simulation.wait_for_frame(link, |frame| (*frame == announcement).then_some(()));
    simulation.close_link(link);
    file
}

pub fn fetch_report(simulation: &mut Simulation, hub: usize) -> FederationReport {
    let link = simulation.connect(hub, None);
    simulation.send_frame(link, FederationFrame::RequestReport);
    let report = simulation.wait_for_frame(link, |frame| match frame {
        Frame::Federation(FederationFrame::Report(report)) => Some(report.clone()),
        _ => None,
    });
    simulation.close_link(link);
    report
}

/// Runs until the groups of hubs 0 and 1, which have the agents, may change again.
fn wait_until_settled(simulation: &mut Simulation, file: &FederationFile) {
    let deadline = simulation.now() + Duration::from_mins(2);
    for hub in [0, 1] {
        loop {
            let FederationReport { version, groups, .. } = fetch_report(simulation, hub);
            let home = simulation.hub_id(hub);
            if version == file.version
                && groups.iter().any(|group| group.home == home && group.is_settled)
            {
                break;
            }
            assert!(simulation.now() < deadline, "hub {hub} is not settled at version {version}");
            simulation.run_for(Duration::from_millis(20));
        }
    }
}

fn remove_hubs(simulation: &mut Simulation, hubs: &[usize]) {
    let mut file = simulation.federation().file().clone();
    // A hub leaves its groups in one version, and the federation in the next.
    for hub in hubs.iter().flat_map(|hub| [hub; 2]) {
        file = publish_change(
            simulation,
            0,
            &file,
            FederationChange::RemoveHubs(vec![format!("hub{hub}")]),
        );
        wait_until_settled(simulation, &file);
    }
}

/// Adds a removed hub again, removes one without agents, or replaces a cosigner of hub 0.
fn draw_change(
    rng: &mut ChaCha8Rng,
    all_hubs: &[HubEntry],
    file: &FederationFile,
) -> FederationChange {
    let entry = all_hubs[2..].choose(rng).unwrap().clone();
    let HubEntry { name, id, .. } = entry.clone();
    let cosigners = &file.hubs[0].cosigners;
    if file.hubs.iter().all(|hub| hub.id != id) {
        FederationChange::AddHubs(vec![entry.into()])
    } else if cosigners.contains(&name) && file.hubs.len() > cosigners.len() + 1 && rng.random() {
        FederationChange::ReplaceCosigner { hub: "hub0".into(), cosigner: name, replacement: None }
    } else {
        FederationChange::RemoveHubs(vec![name])
    }
}

/// Each step rotates, publishes a change, and restores two hubs while that change spreads.
fn run_random_changes(seed: u64) {
    let options = Options { seed, hub_count: 8, node_hubs: vec![0, 1], ..Options::default() };
    let (mut simulation, mut rng) = (Simulation::start(options), ChaCha8Rng::seed_from_u64(seed));
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    let mut file = simulation.federation().file().clone();
    let mut backups: BTreeMap<usize, Vec<_>> = BTreeMap::new();
    let mut restored_hosts = Vec::new();
    for step in 0..8 {
        (0..8).for_each(|hub| {
            backups.entry(hub).or_default().push(simulation.take_backup(Host::Hub(hub)))
        });
        let rotated = simulation.rotate_agent(&alice, RotateRequest::default());
        assert!(rotated.witnessed, "seed {seed} step {step}");
        let change = draw_change(&mut rng, simulation.federation().hubs(), &file);
        let request = simulation.send_message(&alice, &bob, format!("request {step}"));
        file = publish_change(&mut simulation, 1, &file, change.clone());
        let reply = simulation.send_message(&bob, &alice, format!("reply {step}"));
        for hub in [rng.random_range(2..8), 0] {
            simulation.run_for(Duration::from_micros(rng.random_range(0..8000)));
            simulation.restore_host(Host::Hub(hub), backups[&hub].choose(&mut rng).unwrap());
            restored_hosts.push(Host::Hub(hub));
        }
        if let AnswerStatus::Noticed(notice) = simulation.query_hub(0, alice.id).status {
            assert_eq!(notice.tip, rotated.tip, "seed {seed} step {step}");
        }
        wait_until_settled(&mut simulation, &file);
        if matches!(&change, FederationChange::RemoveHubs(names) if file.hubs.iter().any(|hub| hub.name == names[0]))
        {
            file = publish_change(&mut simulation, 1, &file, change);
        }
        [request, reply].into_iter().for_each(|message| simulation.assert_delivered(message));
    }
    for (host, alert) in simulation.history().list_alerts() {
        let is_expected = match alert.kind {
            AlertKind::HubRestored => restored_hosts.contains(&host),
            kind => matches!(kind, AlertKind::NoSpareCosigner | AlertKind::ColdStart),
        };
        assert!(is_expected, "seed {seed}: {host:?} raised {alert:?}");
    }
}

#[test]
fn random_changes_and_restores_lose_no_event_and_no_message() {
    (0..4).for_each(run_random_changes);
}

#[test]
fn notice_from_three_former_cosigners_is_rejected() {
    let mut simulation = Simulation::start(Options { hub_count: 9, ..Options::default() });
    let alice = simulation.create_agent(0, "alice");
    remove_hubs(&mut simulation, &[3, 4, 5]);

    // The home hub answers lookups with notices that its former cosigners sign under version 1.
    let keys = [0, 3, 4, 5].map(|hub| simulation.hub_key(hub).clone());
    simulation.set_frame_filter(move |_, _, frame| {
        if let Frame::Lookup(LookupFrame::Answer(answers)) = frame
            && let AnswerStatus::Noticed(notice) = &mut answers[0].status
        {
            let header = RoundHeader { federation_version: 1, ..notice.certificate.header };
            let cosign = |(cosigner_index, key)| Cosignature {
                cosigner_index,
                signature: header.sign_as_cosigner(key, EntrySet::default()),
            };
            let cosignatures = (2..).zip(&keys[1..]).map(cosign).collect();
            let home_signature = header.sign_as_home(&keys[0], EntrySet::default());
            notice.certificate = RoundCertificate { header, cosignatures, home_signature }.into();
        }
        FrameAction::Deliver
    });
    assert_eq!(simulation.resolve_agent(1, &alice).status, IdentityStatus::Verified);
    advance_clocks_past_notice_ttl(&mut simulation);
    let error: ApiError = simulation.call_node(2, PinsCommand::Resolve { address: alice.address });
    assert!(error.message.contains("its group of version 1 was replaced"), "{error}");
}

#[test]
fn version_published_long_after_its_date_interrupts_no_traffic() {
    let mut simulation = Simulation::start(Options::default());
    advance_clocks_past_notice_ttl(&mut simulation);
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    remove_hubs(&mut simulation, &[5]);
    let sent_at = simulation.now();
    let message = simulation.send_message(&alice, &bob, "after the change");
    simulation.assert_delivered(message);
    assert!(simulation.now().duration_since(sent_at) < Duration::from_secs(1));
}

#[test]
fn node_without_its_home_hub_gets_new_versions_from_another_hub() {
    let mut simulation = Simulation::start(Options::default());
    simulation.partition_hosts(&[Host::Node(0)], &[Host::Hub(0)]);
    remove_hubs(&mut simulation, &[5]);
    simulation.wait_until(|simulation| {
        let store = &simulation.node_runner(0).unwrap().io().store;
        zoweave_runtime::federation::read_version(store, 2).is_some()
    });
}

#[test]
fn removed_hub_that_missed_its_removal_redials_with_backoff() {
    let mut simulation = Simulation::start(Options::default());
    simulation.run_for(Duration::from_secs(1));
    simulation.stop_host(Host::Hub(5), StopKind::Kill);
    remove_hubs(&mut simulation, &[5]);
    let dial_count = Rc::new(Cell::new(0));
    let counter = dial_count.clone();
    simulation.set_frame_filter(move |sender, receiver, frame| {
        if let (Host::Hub(5), Host::Hub(0), Frame::Hello(_)) = (sender, receiver, frame) {
            counter.update(|count| count + 1);
        }
        FrameAction::Deliver
    });

    simulation.start_host(Host::Hub(5));
    simulation.run_for(Duration::from_secs(10));

    assert!((1..=11).contains(&dial_count.get()), "{dial_count:?}");
}

fn advance_clocks_past_notice_ttl(simulation: &mut Simulation) {
    let offset_ms = Settings::default().notice_ttl.as_millis() as i64 + 1000;
    simulation.hosts().for_each(|host| simulation.set_clock_offset(host, offset_ms));
}

#[test]
fn hubs_that_were_all_restored_get_later_versions_from_their_nodes() {
    let options = Options { hub_count: 8, node_hubs: vec![0, 1], ..Options::default() };
    let mut simulation = Simulation::start(options);
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    let hubs = (0..8).map(Host::Hub);
    let backups = Vec::from_iter(hubs.clone().map(|hub| simulation.take_backup(hub)));
    remove_hubs(&mut simulation, &[6, 7]);
    simulation.run_for(Duration::from_secs(1));

    hubs.clone().for_each(|hub| simulation.stop_host(hub, StopKind::Kill));
    hubs.zip(&backups).for_each(|(hub, backup)| simulation.restore_host(hub, backup));
    simulation.run_for(Duration::from_secs(10));

    for hub in 0..6 {
        assert_eq!(fetch_report(&mut simulation, hub).version, 5);
    }
    let message = simulation.send_message(&alice, &bob, "after the restore");
    simulation.assert_delivered(message);
}

#[test]
fn node_gets_the_versions_that_its_hub_skipped_from_other_hubs() {
    let options = Options { hub_count: 8, node_hubs: vec![0], ..Options::default() };
    let mut simulation = Simulation::start(options);
    let backup = simulation.take_backup(Host::Hub(0));
    simulation.stop_host(Host::Node(0), StopKind::Kill);
    let mut file = simulation.federation().file().clone();
    for _ in 0..2 {
        let change = FederationChange::SetMaintainers(file.maintainers.clone());
        file = publish_change(&mut simulation, 1, &file, change);
    }
    simulation.run_for(Duration::from_secs(1));
    simulation.hub_config_mut(0).federation = Federation::new(file).unwrap();
    simulation.restore_host(Host::Hub(0), &backup);

    simulation.start_host(Host::Node(0));
    simulation.run_for(Duration::from_mins(3));

    assert_eq!(simulation.get_node_status(0).federation_version, 3);
}
