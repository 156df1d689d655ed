//! The hubs' side of the replica register. The tests drive the real client, in the group of hub 1.

use std::collections::BTreeMap;
use std::time::Duration;

use zoweave_client::types::AgentState;
use zoweave_node::register::{RegisterClient, RegisterConfig, RegisterEvent};
use zoweave_protocol::federation::FederationChange;
use zoweave_protocol::register::ChangeKind::{Force, Restart, Rewrite, Takeover};
use zoweave_protocol::register::RegisterRefusal::{Conflict, LimitExceeded, ReplicaRunning};
use zoweave_protocol::register::{
    ActiveTerm, ChangeKind, Member, MemberId, ProbeAnswer, Register, RegisterChange,
    RegisterRefusal, ReplicaKeys, ReplicaProof,
};
use zoweave_protocol::wire::feed::FeedReply;
use zoweave_protocol::wire::session::ProcessKey;
use zoweave_protocol::wire::view::ViewBody;
use zoweave_protocol::wire::{LinkError, RegisterFrame, SessionFrame};
use zoweave_protocol::{AlertKind, Frame, Now, ProcessId, SigningKey};
use zoweave_runtime::machine::{Input, Output};
use zoweave_runtime::{Io, LinkId, Store};
use zoweave_sim::{Agent, Backup, FrameAction, Host, Simulation, StopKind};

use crate::federation_changes::publish_change;
use crate::quorum_log::kill_with_frames;
use crate::rollbacks::find_view_hubs;
use crate::session_log::{HOME, NODE, SETTLE_TIME, deliver_message, list_other_hubs, start_pair};

const TICK: Duration = Duration::from_millis(1);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

/// A replica that only uses the register.
struct Replica {
    client: RegisterClient,
    io: Io<()>,
    /// By the client's id, the simulator's id and whether the client knows that the link has opened.
    links: BTreeMap<LinkId, (LinkId, bool)>,
    events: Vec<RegisterEvent>,
    is_paused: bool,
}

impl Replica {
    fn run_step(&mut self, simulation: &mut Simulation) {
        self.io.now = Now { monotonic: simulation.now(), wall: simulation.wall_time() };
        let mut inputs: Vec<Input<()>> = Vec::new();
        self.links.retain(|&link, (id, is_open)| {
            if let Some(binding) = simulation.get_link(*id).binding.filter(|_| !*is_open) {
                *is_open = true;
                inputs.push(Input::LinkOpened { link, peer_key: None, binding });
            }
            let frames = simulation.take_frames(*id).into_iter();
            inputs.extend(frames.map(|frame| Input::Frame { link, frame }));
            let is_closed = simulation.get_link(*id).is_closed;
            if is_closed {
                inputs.push(Input::LinkClosed { link, reason: String::new(), is_refused: true });
            }
            !is_closed
        });
        for input in inputs {
            self.client.handle_input(&mut self.io, input);
        }
        self.client.flush(&mut self.io);
        self.events.extend(std::iter::from_fn(|| self.client.poll_event()));
        for output in self.io.take_outputs() {
            match output {
                Output::Dial { link, server_key, transit: None, .. } => {
                    let hub = simulation.federation().get_index(server_key.into()).unwrap();
                    self.links.insert(link, (simulation.connect(hub, None), false));
                }
                Output::Send { link, frame } => simulation.send_frame(self.links[&link].0, frame),
                Output::Close { link } => {
                    self.links.remove(&link).inspect(|(id, _)| simulation.close_link(*id));
                }
                _ => {}
            }
        }
    }
}

struct Fixture {
    simulation: Simulation,
    replicas: Vec<Replica>,
    alice: Agent,
    bob: Agent,
}

fn build_keys(register: u8, replica: u8) -> ReplicaKeys {
    ReplicaKeys {
        register_key: SigningKey::from_seed([register; 32]),
        replica_key: SigningKey::from_seed([100 + replica; 32]),
    }
}

fn build_member(replica: u8) -> Member {
    Member { key: build_keys(0, replica).replica_key.public_key(), id: MemberId([replica; 16]) }
}

impl Fixture {
    /// Replica 0 is active in term 1, and replica 1 is a member.
    fn start(hub_count: usize) -> Self {
        let (simulation, alice, bob) = start_pair(hub_count);
        let mut fixture = Self { simulation, replicas: Vec::new(), alice, bob };
        for replica in [0, 1] {
            fixture.start_replica(build_keys(0, replica));
            let member_id = Some(build_member(replica).id);
            let client = &mut fixture.replicas[usize::from(replica)].client;
            client.set_probe_answer(Some(ProbeAnswer::Running { member_id }));
        }
        assert!(fixture.replicas[0].events.contains(&RegisterEvent::Missing));
        assert_eq!(fixture.create_register(0), Ok(()));
        // Replica 1 learns of the register on its own link, which can be the slower one.
        fixture.run_for(Duration::from_millis(10));
        fixture
    }

    fn start_replica(&mut self, keys: ReplicaKeys) -> usize {
        let node = self.simulation.node_config_mut(1).clone();
        let config = RegisterConfig {
            keys,
            invitation: node.invitation,
            federation: self.simulation.federation().clone(),
            peer_addresses: BTreeMap::new(),
            capabilities: node.capabilities,
        };
        let rng = [self.replicas.len() as u8; 32];
        let mut io = Io::new(Now::default(), Store::in_memory(), rng);
        let client = RegisterClient::new(config, &mut io);
        let (links, events) = Default::default();
        self.replicas.push(Replica { client, io, links, events, is_paused: false });
        self.run_for(Duration::from_millis(200));
        self.replicas.len() - 1
    }

    fn kill_replica(&mut self, index: usize) {
        let replica = &mut self.replicas[index];
        replica.is_paused = true;
        replica.links.values().for_each(|(link, _)| self.simulation.close_link(*link));
    }

    fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() {
            let replicas = self.replicas.iter_mut().filter(|replica| !replica.is_paused);
            replicas.for_each(|replica| replica.run_step(&mut self.simulation));
            self.simulation.run_for(TICK);
        }
    }

    /// Returns `None` after [`ANSWER_TIMEOUT`].
    fn wait_for_answer(&mut self, index: usize) -> Option<Result<(), RegisterRefusal>> {
        self.replicas[index].events.clear();
        (0..ANSWER_TIMEOUT.as_millis()).find_map(|_| {
            self.run_for(TICK);
            self.replicas[index].events.iter().find_map(|event| match event {
                RegisterEvent::Answered(result) => Some(*result),
                _ => None,
            })
        })
    }

    fn apply_change(
        &mut self,
        index: usize,
        change: RegisterChange,
    ) -> Result<(), RegisterRefusal> {
        self.replicas[index].client.compare_and_set(change);
        self.wait_for_answer(index).unwrap()
    }

    fn create_register(&mut self, index: usize) -> Result<(), RegisterRefusal> {
        let members = vec![build_member(0), build_member(1)];
        let replicas = members.iter().map(|member| member.key).collect();
        let active = self.replicas[index].client.process();
        let register = Register { revision: 1, term: 1, active, members, replicas, next_hub: None };
        self.apply_change(
            index,
            RegisterChange { expected_revision: None, kind: Rewrite, register },
        )
    }

    fn build_takeover(&self, index: usize, kind: ChangeKind) -> RegisterChange {
        let client = &self.replicas[index].client;
        let (register, process) = (client.register().unwrap(), client.process());
        let member_id = register.get_member_id(process.key).unwrap_or(MemberId::MAX);
        register.build_takeover(kind, process, member_id)
    }

    fn take_over(&mut self, index: usize, kind: ChangeKind) -> Result<(), RegisterRefusal> {
        self.apply_change(index, self.build_takeover(index, kind))
    }

    fn build_removal(&self) -> RegisterChange {
        self.replicas[0].client.register().unwrap().build_update(|new| new.members.truncate(1))
    }

    /// Returns the revision and the term.
    fn read_register(&mut self, index: usize) -> Option<(u64, u64)> {
        self.replicas[index].client.read_register();
        assert_eq!(self.wait_for_answer(index), Some(Ok(())));
        self.replicas[index].client.register().map(|register| (register.revision, register.term))
    }

    fn count_clone_alerts(&self) -> usize {
        let alerts = self.simulation.history().list_alerts();
        alerts.iter().filter(|(_, alert)| alert.kind == AlertKind::Clone).count()
    }

    fn start_node(&mut self, node: usize, replica: u8, term: u64) {
        let active_term = ActiveTerm { keys: build_keys(0, replica), term };
        self.simulation.node_config_mut(node).active_term = Some(active_term);
        self.simulation.start_host(Host::Node(node));
        self.run_for(SETTLE_TIME);
    }

    /// Runs bob's node in term 1, and returns a stopped copy of it.
    fn copy_active_node(&mut self) -> usize {
        self.simulation.stop_host(NODE, StopKind::Kill);
        self.start_node(1, 0, 1);
        let backup = self.simulation.take_backup(NODE);
        self.simulation.clone_node(1, &backup, true)
    }
}

fn has_records(frame: &Frame) -> bool {
    matches!(frame, Frame::View(frame)
        if matches!(&frame.body, ViewBody::FeedReply(FeedReply::Batches { batches, .. })
            if batches.iter().any(|batch| !batch.records.is_empty())))
}

#[test]
fn takeover_is_refused_while_the_active_replica_answers() {
    let mut fixture = Fixture::start(6);
    assert_eq!(fixture.take_over(1, Takeover), Err(ReplicaRunning(build_member(0).key)));
    assert_eq!(fixture.read_register(1), Some((1, 1)));
}

#[test]
fn takeover_waits_for_the_probe_timeout_only_if_the_active_replica_is_silent() {
    type Fault = fn(&mut Fixture);
    let cases: [(_, Fault, _); 4] = [
        ("killed", |fixture| fixture.kill_replica(0), 0..50),
        (
            "resigned",
            |fixture| fixture.replicas[0].client.set_probe_answer(Some(ProbeAnswer::Resigned)),
            0..50,
        ),
        ("paused", |fixture| fixture.replicas[0].is_paused = true, 250..350),
        ("stalled disk", |fixture| fixture.replicas[0].client.set_probe_answer(None), 250..350),
    ];
    for (name, inject_fault, expected_ms) in cases {
        let mut fixture = Fixture::start(6);
        inject_fault(&mut fixture);
        let start = fixture.simulation.now();
        assert_eq!(fixture.take_over(1, Takeover), Ok(()), "{name}");
        let elapsed = fixture.simulation.now().duration_since(start);
        assert!(expected_ms.contains(&elapsed.as_millis()), "{name}: {elapsed:?}");
    }
}

#[test]
fn deposed_replica_learns_of_the_term_and_cannot_remove_its_successor() {
    let mut fixture = Fixture::start(6);
    let removal = fixture.build_removal();
    fixture.replicas[0].client.set_probe_answer(None);
    assert_eq!(fixture.take_over(1, Takeover), Ok(()));
    fixture.run_for(Duration::from_millis(50));
    assert_eq!(fixture.replicas[0].client.register().unwrap().term, 2);
    assert_eq!(fixture.apply_change(0, removal), Err(Conflict));
}

#[test]
fn removal_during_the_probe_prevents_the_takeover() {
    let mut fixture = Fixture::start(6);
    fixture.replicas[0].client.set_probe_answer(None);
    let (takeover, removal) = (fixture.build_takeover(1, Takeover), fixture.build_removal());
    fixture.replicas[1].client.compare_and_set(takeover);
    fixture.run_for(Duration::from_millis(100));
    fixture.replicas[0].client.compare_and_set(removal);
    assert_eq!(fixture.wait_for_answer(1), Some(Err(Conflict)));
    assert_eq!(fixture.read_register(0), Some((2, 1)));
}

#[test]
fn restart_and_force_are_refused_until_no_member_runs() {
    for kind in [Restart, Force] {
        let mut fixture = Fixture::start(6);
        fixture.kill_replica(0);
        let restarted = fixture.start_replica(build_keys(0, 0));
        assert_eq!(fixture.take_over(restarted, kind), Err(ReplicaRunning(build_member(1).key)));
        fixture.kill_replica(1);
        fixture.start_replica(build_keys(0, 1));
        assert_eq!(fixture.take_over(restarted, kind), Ok(()));
        assert_eq!(fixture.count_clone_alerts(), 0);
    }
}

#[test]
fn change_is_answered_only_once_a_majority_stores_it() {
    let mut fixture = Fixture::start(6);
    let others = list_other_hubs(&[HOME]);
    fixture.simulation.prevent_failover();
    fixture.simulation.filter_frames(FrameAction::Hold, move |_, receiver, frame| {
        others[..3].contains(&receiver) && has_records(frame)
    });
    let removal = fixture.build_removal();
    fixture.replicas[0].client.compare_and_set(removal);
    fixture.run_for(Duration::from_millis(100));
    fixture.replicas[1].client.read_register();
    fixture.run_for(Duration::from_millis(400));
    for replica in &fixture.replicas {
        assert!(replica.client.has_request());
        assert_eq!(replica.client.register().unwrap().revision, 1);
    }
    fixture.simulation.clear_frame_filter();
    assert_eq!(fixture.wait_for_answer(0), Some(Ok(())));
}

#[test]
fn acting_primary_grants_a_takeover_that_the_emptied_home_hub_copies() {
    let mut fixture = Fixture::start(6);
    fixture.simulation.restore_disk(HOME, &Backup::default());
    fixture.run_for(SETTLE_TIME);
    assert_eq!(fixture.take_over(1, Takeover), Err(ReplicaRunning(build_member(0).key)));
    fixture.kill_replica(0);
    assert_eq!(fixture.take_over(1, Takeover), Ok(()));
    fixture.simulation.start_host(HOME);
    fixture.run_for(SETTLE_TIME * 2);
    assert_eq!(find_view_hubs(&mut fixture.simulation)[0], HOME);
    assert_eq!(fixture.read_register(1), Some((2, 2)));
}

/// Both changes have revision 2, so only the record's version tells the logs apart.
#[test]
fn change_that_a_view_started_without_does_not_return() {
    let mut fixture = Fixture::start(6);
    fixture.simulation.filter_frames(FrameAction::Hold, |_, _, frame| has_records(frame));
    let removal = fixture.build_removal();
    fixture.replicas[0].client.compare_and_set(removal);
    fixture.run_for(Duration::from_millis(100));
    fixture.kill_replica(0);
    kill_with_frames(&mut fixture.simulation, HOME);
    fixture.simulation.clear_frame_filter();
    assert_eq!(fixture.take_over(1, Takeover), Ok(()));
    fixture.simulation.start_host(HOME);
    fixture.run_for(SETTLE_TIME * 2);
    assert_eq!(find_view_hubs(&mut fixture.simulation)[0], HOME);
    let reader = fixture.start_replica(build_keys(0, 0));
    assert_eq!(fixture.read_register(reader), Some((2, 2)));
}

#[test]
fn deposed_primary_answers_nothing() {
    let mut fixture = Fixture::start(6);
    fixture.simulation.partition_hosts(&[HOME], &list_other_hubs(&[HOME]));
    fixture.simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
        sender != HOME && matches!(frame, Frame::Register(RegisterFrame::Reply { .. }))
    });
    fixture.replicas[0].client.read_register();
    assert_eq!(fixture.wait_for_answer(0), None);
}

#[test]
fn change_whose_reply_was_lost_succeeds_at_the_next_primary() {
    let mut fixture = Fixture::start(6);
    fixture.simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
        sender == HOME && matches!(frame, Frame::Register(RegisterFrame::Reply { .. }))
    });
    let removal = fixture.build_removal();
    fixture.replicas[0].client.compare_and_set(removal);
    fixture.run_for(Duration::from_millis(100));
    assert_eq!(fixture.replicas[1].client.register().unwrap().revision, 2);
    fixture.simulation.stop_host(HOME, StopKind::Kill);
    assert_eq!(fixture.wait_for_answer(0), Some(Ok(())));
}

#[test]
fn register_survives_a_crash_of_all_hubs_and_the_rollback_of_three() {
    let mut fixture = Fixture::start(6);
    let hubs = list_other_hubs(&[]);
    let backups = crate::session_log::take_backups(&mut fixture.simulation, &hubs[..3]);
    assert_eq!(fixture.apply_change(0, fixture.build_removal()), Ok(()));
    fixture.run_for(SETTLE_TIME);
    hubs.iter().for_each(|&hub| fixture.simulation.stop_host(hub, StopKind::Kill));
    backups.iter().for_each(|(hub, backup)| fixture.simulation.restore_disk(*hub, backup));
    fixture.simulation.start_stopped_hosts();
    fixture.run_for(SETTLE_TIME * 3);
    assert_eq!(fixture.read_register(1), Some((2, 1)));
}

#[test]
fn register_follows_a_change_of_the_cosigners() {
    let mut fixture = Fixture::start(7);
    let federation = fixture.simulation.federation().clone();
    let cosigner = federation.get_group(fixture.simulation.hub_id(1)).unwrap().cosigners[0];
    let cosigner = format!("hub{}", federation.get_index(cosigner).unwrap());
    let change =
        FederationChange::ReplaceCosigner { hub: "hub1".to_owned(), cosigner, replacement: None };
    publish_change(&mut fixture.simulation, 1, federation.file(), change);
    fixture.run_for(SETTLE_TIME);
    fixture.simulation.restore_host(HOME, &Backup::default());
    fixture.run_for(SETTLE_TIME * 3);
    assert_eq!(fixture.read_register(1), Some((1, 1)));
}

#[test]
fn replicas_notice_a_group_restore_and_only_a_rewrite_follows_it() {
    let mut fixture = Fixture::start(6);
    let takeover = fixture.build_takeover(1, Takeover);
    fixture.replicas[0].events.clear();
    fixture.simulation.lose_session_log(1);
    fixture.run_for(SETTLE_TIME * 4);
    assert_eq!(fixture.replicas[0].events.first(), Some(&RegisterEvent::Missing));
    assert_eq!(fixture.apply_change(1, takeover), Err(Conflict));
    assert_eq!(fixture.create_register(0), Ok(()));
}

#[test]
fn full_quota_refuses_a_new_register_but_no_takeover() {
    let mut fixture = Fixture::start(6);
    // An eighth of this holds two registers.
    fixture.simulation.hub_config_mut(1).quotas.group_bytes.0 = 8 * 1600;
    fixture.simulation.restart_host(HOME, StopKind::Kill);
    fixture.run_for(SETTLE_TIME * 2);
    for (register, expected) in [(1, Ok(())), (2, Err(LimitExceeded))] {
        let index = fixture.start_replica(build_keys(register, 0));
        assert_eq!(fixture.create_register(index), expected);
    }
    fixture.kill_replica(0);
    assert_eq!(fixture.take_over(1, Takeover), Ok(()));
}

#[test]
fn two_running_processes_with_one_replica_key_raise_clone() {
    let mut fixture = Fixture::start(6);
    let clone = fixture.start_replica(build_keys(0, 1));
    assert_eq!(fixture.count_clone_alerts(), 1);
    for (index, expected) in [(0, false), (1, true), (clone, true)] {
        let events = &fixture.replicas[index].events;
        assert_eq!(events.contains(&RegisterEvent::CloneDetected), expected, "replica {index}");
    }
}

#[test]
fn successor_of_a_silent_process_is_no_clone() {
    let mut fixture = Fixture::start(6);
    fixture.replicas[1].is_paused = true;
    fixture.start_replica(build_keys(0, 1));
    fixture.run_for(SETTLE_TIME);
    assert_eq!(fixture.count_clone_alerts(), 0);
}

#[test]
fn proof_for_another_process_closes_the_link() {
    let Fixture { mut simulation, .. } = Fixture::start(6);
    let link = simulation.connect(1, None);
    simulation.wait_until(|simulation| simulation.get_link(link).binding.is_some());
    let binding = simulation.get_link(link).binding.unwrap();
    let process = ProcessKey::from_seed([1; 32]).sign_binding(binding);
    let invitation = simulation.create_invitation(1);
    simulation.send_frame(
        link,
        SessionFrame::Join { invitation, process, capabilities: Default::default() },
    );
    let proof = ReplicaProof::new(&build_keys(0, 0), ProcessId::MAX, None);
    simulation.send_frame(link, RegisterFrame::Identify(proof.into()));
    let name = simulation.wait_for_frame(link, |frame| match frame {
        Frame::Error(LinkError::InvalidValue { name, .. }) => Some(name.clone()),
        _ => None,
    });
    assert_eq!(name, "replica proof");
}

#[test]
fn next_term_replaces_a_running_node_without_an_alert() {
    for is_home_stopped in [false, true] {
        let mut fixture = Fixture::start(6);
        let node = fixture.copy_active_node();
        fixture.replicas[0].client.set_probe_answer(None);
        assert_eq!(fixture.take_over(1, Takeover), Ok(()));
        if is_home_stopped {
            fixture.simulation.stop_host(HOME, StopKind::Kill);
            fixture.run_for(SETTLE_TIME);
        }
        fixture.start_node(node, 1, 2);
        // The deposed node dials again meanwhile.
        fixture.run_for(SETTLE_TIME * 4);
        let Fixture { simulation, alice, bob, .. } = &mut fixture;
        deliver_message(simulation, alice, &bob.on_node(node));
        assert_eq!(simulation.get_agent_info(&bob.on_node(node)).fence, 0);
        assert_ne!(simulation.get_agent_info(bob).state, AgentState::Attached);
        assert_eq!(fixture.count_clone_alerts(), 0);
    }
}

#[test]
fn group_without_the_register_follows_the_latest_term() {
    let (simulation, alice, bob) = start_pair(6);
    let mut fixture = Fixture { simulation, replicas: Vec::new(), alice, bob };
    let node = fixture.copy_active_node();
    fixture.start_node(node, 1, 2);
    fixture.run_for(SETTLE_TIME * 4);
    deliver_message(&mut fixture.simulation, &fixture.alice, &fixture.bob.on_node(node));
    assert_eq!(fixture.count_clone_alerts(), 0);
}

#[test]
fn term_of_another_register_detaches_nobody() {
    let mut fixture = Fixture::start(6);
    let node = fixture.copy_active_node();
    let active_term = ActiveTerm { keys: build_keys(1, 1), term: 2 };
    fixture.simulation.node_config_mut(node).active_term = Some(active_term);
    fixture.simulation.start_host(Host::Node(node));
    fixture.run_for(SETTLE_TIME);
    assert_ne!(fixture.count_clone_alerts(), 0);
}

#[test]
fn term_that_was_not_granted_detaches_nobody() {
    let mut fixture = Fixture::start(6);
    let node = fixture.copy_active_node();
    fixture.start_node(node, 1, 2);
    assert_ne!(fixture.count_clone_alerts(), 0);
    assert_eq!(fixture.simulation.get_agent_info(&fixture.bob).state, AgentState::Attached);
}
