//! A node with standbys. Node 0 has them and the agent `alice`, and `bob` is on node 1.

use std::time::Duration;

use zoweave_client::types::{
    Access, AccessRule, AgentState, ListQuery, Page, ReplicaRole, RotateRequest, TaskState,
    UpdateTaskRequest,
};
use zoweave_node::Reply;
use zoweave_node::command::{ContactsCommand, IdentityCommand, ReplicaCommand};
use zoweave_protocol::mutation::{Rule, assert_rule_is_needed};
use zoweave_protocol::wire::{RegisterFrame, ReplicaFrame, SessionFrame};
use zoweave_protocol::{AlertKind, Frame};
use zoweave_sim::{
    Agent, Backup, ConsumerMode, FrameAction, Host, MessageIndex, MessageRequest, Observation,
    Options, Simulation, StopKind,
};

const MAIN: usize = 0;
const STANDBY: usize = 2;
const SETTLE_TIME: Duration = Duration::from_secs(5);

struct Fixture {
    simulation: Simulation,
    alice: Agent,
    bob: Agent,
}

impl Fixture {
    fn start() -> Self {
        let mut simulation =
            Simulation::new(Options { node_hubs: vec![0, 1], ..Options::default() });
        assert_eq!(simulation.add_standby(MAIN), STANDBY);
        simulation.start_stopped_hosts();
        simulation.wait_for_replicas();
        let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
        let mut fixture = Self { simulation, alice, bob };
        fixture.exchange_messages();
        fixture
    }

    /// Delivers a message in each direction, and returns how long that took.
    fn exchange_messages(&mut self) -> Duration {
        let started_at = self.simulation.now();
        let messages = [(&self.alice, &self.bob), (&self.bob, &self.alice)]
            .map(|(sender, recipient)| self.simulation.send_message(sender, recipient, "text"));
        messages.into_iter().for_each(|message| self.simulation.assert_delivered(message));
        self.simulation.now().duration_since(started_at)
    }

    fn send_and_settle(&mut self) -> MessageIndex {
        let message = self.simulation.send_message(&self.alice, &self.bob, "text");
        self.simulation.run_for(SETTLE_TIME);
        message
    }

    fn is_accepted(&self, expected: MessageIndex) -> bool {
        self.simulation.history().observations().any(|observation| {
            matches!(observation, Observation::MessageSubmitted { message, .. } if *message == expected)
        })
    }

    fn list_node_alerts(&self) -> Vec<AlertKind> {
        let alerts = self.simulation.history().list_alerts().into_iter();
        alerts.filter(|(host, _)| *host == Host::Node(MAIN)).map(|(_, alert)| alert.kind).collect()
    }

    /// Starts all replicas, and returns whether the promises hold after that.
    fn heal_and_check(&mut self) -> bool {
        self.simulation.heal_partitions();
        self.simulation.clear_frame_filter();
        self.simulation.start_stopped_hosts();
        self.simulation.run_for(Duration::from_secs(60));
        self.simulation.check_replicas().is_ok() && self.simulation.check_promises().is_ok()
    }

    /// Makes `STANDBY` the active replica. Unlike `MAIN`, its index always names one process.
    fn swap_roles(&mut self) {
        self.simulation.restart_host(Host::Node(MAIN), StopKind::Kill);
        self.simulation.wait_for_replicas();
        assert_eq!(self.simulation.find_active_replica(MAIN), Some(STANDBY));
    }

    fn get_term(&self, replica: usize) -> u64 {
        self.simulation.get_replica_state(replica).unwrap().term
    }

    #[track_caller]
    fn assert_promotion_is_refused(&mut self, replica: usize, expected: &str) {
        let reply = self.simulation.call_node(replica, ReplicaCommand::Promote);
        assert!(
            matches!(&reply, Reply::Error(error) if error.message.contains(expected)),
            "{reply:?}"
        );
    }

    fn kill_replicas(&mut self) {
        for replica in [MAIN, STANDBY] {
            self.simulation.stop_host(Host::Node(replica), StopKind::PowerLoss);
        }
    }
}

#[test]
fn standby_takes_over_with_every_task_rule_and_secret() {
    type Fault = fn(&mut Simulation);
    let faults: [(&str, Fault, u64); 7] = [
        ("stop", |simulation| simulation.request_stop(Host::Node(MAIN), StopKind::Graceful), 300),
        ("kill", |simulation| simulation.request_stop(Host::Node(MAIN), StopKind::Kill), 300),
        ("wipe", |simulation| simulation.wipe_replica(MAIN), 1000),
        ("pause", |simulation| simulation.pause_host(Host::Node(MAIN)), 1000),
        ("partition", |simulation| simulation.isolate_host(Host::Node(MAIN)), 1000),
        ("disk", |simulation| simulation.set_sync_delay(Host::Node(MAIN), 4 * SETTLE_TIME), 3000),
        (
            "power",
            |simulation| simulation.request_stop(Host::Node(MAIN), StopKind::PowerLoss),
            1000,
        ),
    ];
    for (name, inject_fault, max_wait_ms) in faults {
        let mut fixture = Fixture::start();
        let Fixture { simulation, alice, bob } = &mut fixture;
        let replacement = RotateRequest { replace_secret: Some(true), emergency: false };
        let tip = simulation.rotate_agent(alice, replacement).tip;
        let (task, request) = simulation.open_task(bob, alice, "request");
        simulation.assert_delivered(request);
        let rule = AccessRule {
            agent: None,
            sender: Some(bob.address.clone()),
            access: Some(Access::Allow),
        };
        simulation.call_node::<AccessRule>(MAIN, ContactsCommand::SetAccessRule(rule));

        inject_fault(simulation);
        let wait = fixture.exchange_messages();

        assert!(wait < Duration::from_millis(max_wait_ms), "{name}: {wait:?}");
        assert_eq!(fixture.list_node_alerts(), [AlertKind::Takeover], "{name}");
        let Fixture { simulation, alice, bob } = &mut fixture;
        let result = UpdateTaskRequest { state: Some(TaskState::Completed), ..Default::default() };
        simulation.send_request(alice, MessageRequest::UpdateTask(task, result));
        assert_eq!(
            simulation.get_task(bob, task, SETTLE_TIME).unwrap().state,
            TaskState::Completed
        );
        let command = ContactsCommand::ListAccessRules(ListQuery::default());
        assert_eq!(simulation.call_node::<Page<AccessRule>>(MAIN, command).items.len(), 1);
        assert_eq!(simulation.get_agent_info(alice).tip, tip, "{name}");
        assert_eq!(simulation.rotate_agent(alice, RotateRequest::default()).fence, 0, "{name}");
        simulation.resume_host(Host::Node(MAIN));
        simulation.set_sync_delay(Host::Node(MAIN), Duration::ZERO);
        assert!(fixture.heal_and_check(), "{name}");
    }
}

#[test]
fn replicas_without_faults_or_without_their_own_link_keep_the_term() {
    let mut fixture = Fixture::start();
    fixture.simulation.run_for(Duration::from_mins(5));
    fixture.simulation.partition_hosts(&[Host::Node(MAIN)], &[Host::Node(STANDBY)]);
    assert!(fixture.exchange_messages() < Duration::from_millis(600));
    assert!(fixture.heal_and_check());
    assert_eq!(fixture.simulation.get_replica_state(MAIN).map(|state| state.term), Some(1));
    assert_eq!(fixture.list_node_alerts(), []);
}

#[test]
fn briefly_paused_standby_returns_without_a_copy() {
    let mut fixture = Fixture::start();
    fixture.simulation.pause_host(Host::Node(STANDBY));
    fixture.exchange_messages();
    assert!(!fixture.simulation.get_replication_status(MAIN).is_complete());
    fixture.simulation.filter_frames(FrameAction::Hold, |_, _, frame| {
        matches!(frame, Frame::Replica(ReplicaFrame::Join { .. }))
    });
    fixture.simulation.resume_host(Host::Node(STANDBY));
    fixture.simulation.wait_for_replicas();
}

#[test]
fn large_commit_on_a_slow_link_removes_no_standby() {
    let Fixture { mut simulation, alice, bob } = Fixture::start();
    simulation.set_bandwidth(Host::Node(MAIN), Host::Node(STANDBY), 1 << 20);
    let message = simulation.send_message(&alice, &bob, "x".repeat(4 << 20));
    while simulation.get_result(message).is_none() {
        assert!(simulation.get_replication_status(MAIN).is_complete());
        simulation.run_for(Duration::from_millis(100));
    }
}

#[test]
fn standby_whose_disk_is_as_slow_as_the_active_replicas_stays_in_the_set() {
    let Fixture { mut simulation, alice, bob } = Fixture::start();
    for replica in [MAIN, STANDBY] {
        simulation.set_sync_delay(Host::Node(replica), Duration::from_millis(700));
    }
    let message = simulation.send_message(&alice, &bob, "text");
    while simulation.get_result(message).is_none() {
        assert!(simulation.get_replication_status(MAIN).is_complete());
        simulation.run_for(Duration::from_millis(100));
    }
}

#[test]
fn takeover_works_while_the_home_hub_is_down() {
    let mut fixture = Fixture::start();
    fixture.simulation.run_for(SETTLE_TIME);
    fixture.simulation.stop_host(Host::Hub(0), StopKind::PowerLoss);
    fixture.simulation.wipe_replica(MAIN);
    assert!(fixture.exchange_messages() < Duration::from_secs(3));
    fixture.simulation.start_host(Host::Node(MAIN));
    assert!(fixture.heal_and_check());
}

#[test]
fn active_replica_rewrites_a_register_that_its_group_has_lost() {
    let mut fixture = Fixture::start();
    fixture.simulation.lose_session_log(0);
    // Neither the agents nor the stream may start again.
    fixture.simulation.filter_frames(FrameAction::Hold, |_, _, frame| {
        matches!(frame, Frame::Replica(ReplicaFrame::Join { .. }))
    });
    fixture.simulation.run_for(Duration::from_secs(30));
    fixture.simulation.wait_for_replicas();
    assert!(fixture.simulation.get_replica_state(MAIN).unwrap().term > 1);
    fixture.simulation.wipe_replica(MAIN);
    fixture.exchange_messages();
    assert_eq!(fixture.list_node_alerts(), [AlertKind::Takeover]);
}

#[test]
fn former_active_replica_does_not_rewrite_a_lost_register() {
    let mut fixture = Fixture::start();
    fixture.swap_roles();
    let term = fixture.get_term(STANDBY);
    fixture.simulation.isolate_host(Host::Node(STANDBY));
    fixture.exchange_messages();
    fixture.simulation.run_for(Duration::from_mins(1));
    fixture.simulation.stop_host(Host::Node(MAIN), StopKind::Kill);
    fixture.simulation.lose_session_log(0);
    fixture.simulation.heal_partitions();
    fixture.simulation.run_for(Duration::from_mins(1));

    assert_eq!(fixture.get_term(STANDBY), term);
    let reason = fixture.simulation.get_replication_status(STANDBY).wait_reason.unwrap();
    assert!(reason.contains("replica0 may have taken over"), "{reason}");
    fixture.simulation.start_host(Host::Node(MAIN));
    fixture.simulation.run_for(SETTLE_TIME);
    assert_eq!(fixture.simulation.find_active_replica(MAIN), None);
    fixture.assert_promotion_is_refused(STANDBY, "replica0 has later commits");
}

#[test]
fn rewrite_of_a_lost_register_continues_once_a_restarted_member_answers() {
    let mut fixture = Fixture::start();
    fixture.simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
        matches!(frame, Frame::Register(RegisterFrame::Request { change: Some(_), .. }))
    });
    fixture.simulation.stop_host(Host::Node(STANDBY), StopKind::Kill);
    fixture.simulation.lose_session_log(0);
    fixture.simulation.run_for(Duration::from_mins(1));
    fixture.simulation.clear_frame_filter();
    fixture.simulation.run_for(SETTLE_TIME);
    assert_eq!(fixture.get_term(MAIN), 1);

    fixture.simulation.start_host(Host::Node(STANDBY));
    fixture.simulation.wait_for_replicas();
    fixture.exchange_messages();
    assert_eq!(fixture.list_node_alerts(), []);
}

/// Otherwise it would refuse every client that has seen a forgotten term.
#[test]
fn empty_replica_is_promoted_only_after_a_restore_and_above_every_forgotten_term() {
    let mut fixture = Fixture::start();
    fixture.swap_roles();
    let term = fixture.get_term(STANDBY);
    fixture.kill_replicas();
    fixture.simulation.lose_session_log(0);
    fixture.simulation.wipe_replica(STANDBY);
    fixture.simulation.start_host(Host::Node(STANDBY));
    fixture.simulation.run_for(Duration::from_secs(30));
    fixture.assert_promotion_is_refused(STANDBY, "no whole copy");

    fixture.simulation.roll_back_replica(STANDBY, &Backup::default().with_restore_mark());
    fixture.simulation.start_host(Host::Node(STANDBY));
    fixture.simulation.run_for(SETTLE_TIME);
    let _: Reply = fixture.simulation.call_node(STANDBY, ReplicaCommand::Promote);
    assert!(fixture.get_term(STANDBY) > term);
}

#[test]
fn idle_former_active_replica_is_not_ready() {
    let mut fixture = Fixture::start();
    fixture.swap_roles();
    let simulation = &mut fixture.simulation;
    simulation.run_for(Duration::from_secs(20));
    assert!(simulation.get_node_status(STANDBY).ready);
    simulation.isolate_host(Host::Node(STANDBY));
    simulation.run_for(Duration::from_secs(3));

    assert_eq!(simulation.find_active_replica(MAIN), Some(MAIN));
    let status = simulation.get_node_status(STANDBY);
    assert!(!status.ready && status.wait_reason.unwrap().contains("standby"));
}

/// The one case in which a commit is lost: no process of the set runs, and no disk has it.
#[test]
fn rollback_of_every_replica_is_a_restore() {
    let mut fixture = Fixture::start();
    let backups =
        [MAIN, STANDBY].map(|replica| fixture.simulation.take_backup(Host::Node(replica)));
    let Fixture { simulation, alice, bob } = &mut fixture;
    simulation.set_consumer_mode(MAIN, ConsumerMode::Hold);
    let message = simulation.send_message(bob, alice, "claimed");
    simulation.wait_until(|simulation| simulation.history().count_handler_runs(message) == 1);
    for (replica, backup) in [MAIN, STANDBY].into_iter().zip(&backups) {
        simulation.roll_back_replica(replica, backup);
    }
    simulation.restart_consumer(MAIN);
    simulation.set_consumer_mode(MAIN, ConsumerMode::Acknowledge);
    simulation.start_stopped_hosts();

    assert!(simulation.wait_for_outcome(message).failure.unwrap().may_have_been_processed);
    assert_eq!(simulation.history().count_handler_runs(message), 1);
    assert!(fixture.list_node_alerts().contains(&AlertKind::Restored));
}

#[test]
fn outdated_or_restored_replica_waits_for_the_operator() {
    for is_restored in [false, true] {
        let mut fixture = Fixture::start();
        let backup = fixture.simulation.take_backup(Host::Node(MAIN)).with_restore_mark();
        fixture.simulation.stop_host(Host::Node(STANDBY), StopKind::Kill);
        fixture.exchange_messages();
        let Fixture { simulation, alice, .. } = &mut fixture;
        simulation.stop_host(Host::Node(MAIN), StopKind::Kill);
        let replica = if is_restored { MAIN } else { STANDBY };
        if is_restored {
            simulation.roll_back_replica(MAIN, &backup);
        }
        simulation.start_host(Host::Node(replica));
        simulation.run_for(Duration::from_mins(10));
        assert_eq!(simulation.get_replication_status(replica).role, ReplicaRole::Waiting);

        let reply = simulation.call_node(replica, ReplicaCommand::Promote);

        assert!(matches!(reply, Reply::Replication(_)), "{reply:?}");
        simulation.run_for(SETTLE_TIME);
        assert_ne!(simulation.wait_for_state(alice, AgentState::Attached).fence, 0);
        fixture.exchange_messages();
    }
}

#[test]
fn commit_must_wait_for_the_standby() {
    assert_rule_is_needed(Rule::CommitAwaitsStandbys, || {
        let mut fixture = Fixture::start();
        fixture.simulation.set_path_blocked(Host::Node(MAIN), Host::Node(STANDBY), true);
        fixture.simulation.send_message(&fixture.alice, &fixture.bob, "text");
        fixture.simulation.run_for(Duration::from_millis(200));
        fixture.simulation.wipe_replica(MAIN);
        fixture.simulation.reset_links(Host::Node(STANDBY), Host::Node(MAIN));
        fixture.heal_and_check()
    });
}

#[test]
fn commit_must_wait_for_the_confirmation_of_a_removal() {
    assert_rule_is_needed(Rule::RemovalIsConfirmed, || {
        let mut fixture = Fixture::start();
        fixture.simulation.partition_hosts(&[Host::Node(MAIN)], &[Host::Node(STANDBY)]);
        fixture.simulation.filter_frames(FrameAction::Hold, |_, _, frame| {
            matches!(frame, Frame::Register(RegisterFrame::Request { change: Some(_), .. }))
        });
        fixture.send_and_settle();
        fixture.simulation.wipe_replica(MAIN);
        (0..6).for_each(|hub| fixture.simulation.reset_links(Host::Hub(hub), Host::Node(MAIN)));
        fixture.simulation.reset_links(Host::Node(STANDBY), Host::Node(MAIN));
        fixture.heal_and_check()
    });
}

#[test]
fn restarted_member_must_wait_for_the_others_and_yield_to_a_later_commit() {
    for rule in [Rule::RestartAwaitsEveryMember, Rule::HighestCommitWins] {
        assert_rule_is_needed(rule, || {
            let mut fixture = Fixture::start();
            let backup = fixture.simulation.take_backup(Host::Node(MAIN));
            let message = fixture.send_and_settle();
            assert!(fixture.is_accepted(message));
            fixture.kill_replicas();
            fixture.simulation.roll_back_replica(MAIN, &backup);
            fixture.simulation.start_host(Host::Node(MAIN));
            fixture.simulation.run_for(Duration::from_mins(1));
            // The outdated replica's request would arrive first.
            fixture.simulation.filter_frames(FrameAction::Hold, |sender, _, frame| {
                sender == Host::Node(STANDBY)
                    && matches!(
                        frame,
                        Frame::Register(RegisterFrame::Request { change: Some(_), .. })
                    )
            });
            fixture.simulation.start_host(Host::Node(STANDBY));
            fixture.simulation.run_for(SETTLE_TIME);
            fixture.heal_and_check()
        });
    }
}

/// Its own event was never released, so the two events are no evidence against the agent.
#[test]
fn former_active_replica_reports_no_fork_with_its_successor() {
    let mut fixture = Fixture::start();
    let Fixture { simulation, alice, .. } = &mut fixture;
    let neighbor = simulation.create_agent(MAIN, "carol");
    let message = simulation.send_message(&neighbor, alice, "pins alice");
    simulation.assert_delivered(message);
    simulation.run_for(SETTLE_TIME);
    // The second event of this rotation is the one that a successor does not repeat.
    simulation
        .submit_rotation(alice, RotateRequest { replace_secret: Some(true), emergency: false });
    simulation.wait_until(|simulation| {
        let mut observations = simulation.history().observations();
        observations.any(|observation| {
            matches!(observation, Observation::Attached { sequence_number: 1, .. })
        })
    });
    simulation.partition_hosts(&[Host::Node(MAIN)], &[Host::Node(STANDBY)]);
    simulation.filter_frames(FrameAction::Hold, |sender, receiver, frame| {
        [sender, receiver].contains(&Host::Node(MAIN))
            && matches!(frame, Frame::Register(frame) if !matches!(frame, RegisterFrame::Identify(_)))
    });
    simulation.run_for(SETTLE_TIME);
    assert_eq!(simulation.find_active_replica(MAIN), Some(STANDBY));

    simulation.rotate_agent(alice, RotateRequest::default());
    simulation.run_for(SETTLE_TIME);

    assert!(simulation.get_replica_state(MAIN).unwrap().is_active);
    assert!(fixture.heal_and_check(), "{:?}", fixture.simulation.history().list_alerts());
    fixture.exchange_messages();
}

/// A load balancer has no other replica to send the calls to.
#[test]
fn successor_is_ready_before_its_idle_agents_have_logged_in() {
    let Fixture { mut simulation, .. } = Fixture::start();
    let names = (0..1000).map(|index| format!("idle{index}").parse().unwrap()).collect();
    simulation.call_node::<Reply>(MAIN, IdentityCommand::Create { names, wait: 10 * SETTLE_TIME });
    simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
        matches!(frame, Frame::Session(SessionFrame::GrantLogins { .. }))
    });

    simulation.stop_host(Host::Node(MAIN), StopKind::Kill);
    simulation.run_for(Duration::from_millis(500));

    let status = simulation.get_node_status(MAIN);
    assert_eq!((status.ready, status.is_settled), (true, false));
}
