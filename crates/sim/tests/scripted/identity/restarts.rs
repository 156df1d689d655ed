//! Stops, crashes and lost links, which must not be taken for restores.

use std::cell::Cell;
use std::num::NonZeroUsize;
use std::rc::Rc;

use super::*;

/// Checks that `inject_fault` ends no task, causes no rotation and raises no alert.
#[track_caller]
fn assert_harmless(inject_fault: impl FnOnce(&mut Simulation)) {
    assert_no_alerts(&assert_work_continues(inject_fault));
}

#[track_caller]
fn assert_work_continues(inject_fault: impl FnOnce(&mut Simulation)) -> Simulation {
    let (mut simulation, alice, bob) = start_with_agents();
    let task = open_task(&mut simulation, &bob, &alice);
    inject_fault(&mut simulation);
    simulation.start_stopped_hosts();
    assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).tip.sequence_number, 0);
    assert_messages_flow(&mut simulation, &alice, &bob);
    assert!(!is_task_ended(&mut simulation, &alice, task));
    simulation
}

#[test]
fn node_restart_is_not_a_restore_or_a_clone() {
    for kind in [StopKind::Graceful, StopKind::Kill, StopKind::PowerLoss] {
        assert_harmless(|simulation| simulation.stop_host(NODE, kind));
    }
}

#[test]
fn node_crash_just_after_attach_is_not_a_restore() {
    assert_harmless(|simulation| {
        simulation.restart_host(NODE, StopKind::Kill);
        simulation.run_for(SECOND);
        simulation.stop_host(NODE, StopKind::Kill);
    });
}

#[test]
fn hub_crash_or_wipe_alone_ends_no_task() {
    assert_harmless(|simulation| simulation.stop_host(HUB, StopKind::Kill));
    assert_harmless(|simulation| simulation.restore_disk(HUB, &Backup::default()));
}

#[test]
fn last_version_survives_a_hub_wipe_one_second_after_the_node_crashed() {
    assert_harmless(|simulation| {
        simulation.stop_host(NODE, StopKind::Kill);
        simulation.run_for(SECOND);
        simulation.restore_disk(HUB, &Backup::default());
    });
}

#[test]
fn whole_federation_stops_at_once_and_reports_no_restore() {
    let simulation = assert_work_continues(|simulation| {
        simulation.hosts().for_each(|host| simulation.request_stop(host, StopKind::Graceful));
        simulation
            .wait_until(|simulation| simulation.hosts().all(|host| !simulation.is_running(host)));
    });
    for host in simulation.hosts() {
        let expected = matches!(host, Host::Hub(_)).then_some(AlertKind::ColdStart);
        assert_eq!(list_alert_kinds(&simulation, host), expected.as_slice(), "{host:?}");
    }
}

#[test]
fn long_suspension_of_a_node_is_not_a_restore() {
    assert_harmless(|simulation| {
        simulation.pause_host(NODE);
        simulation.run_for(40 * SECOND);
        simulation.resume_host(NODE);
    });
}

#[test]
fn login_that_outlived_its_process_is_not_a_clone() {
    assert_harmless(|simulation| {
        let is_first_process = Rc::new(Cell::new(true));
        let (is_holding, mut held_frame) = (is_first_process.clone(), None);
        simulation.set_frame_filter(move |_, _, frame| {
            if is_holding.get() && matches!(frame, Frame::Session(SessionFrame::Login(_))) {
                held_frame = Some(frame.clone());
            }
            if held_frame.as_ref() == Some(frame) {
                FrameAction::Hold
            } else {
                FrameAction::Deliver
            }
        });
        simulation.restart_host(NODE, StopKind::Kill);
        simulation.run_for(SECOND);
        is_first_process.set(false);
        simulation.restart_host(NODE, StopKind::PowerLoss);
        simulation.run_for(SECOND);
        simulation.clear_frame_filter();
        simulation.run_for(10 * SECOND);
    });
}

#[test]
fn same_process_resumes_its_epoch_without_a_quorum() {
    let (mut simulation, alice, _) = start_with_agents();
    (2..6).for_each(|hub| simulation.stop_host(Host::Hub(hub), StopKind::Kill));
    simulation.cut_links(NODE, HUB);
    simulation.run_for(SECOND);
    assert_eq!(simulation.get_agent_info(&alice).state, AgentState::Attached);
}

#[test]
fn crash_of_node_and_hub_together_is_not_a_restore() {
    assert_harmless(|simulation| {
        simulation.stop_host(HUB, StopKind::Kill);
        simulation.stop_host(NODE, StopKind::Kill);
    });
}

#[test]
fn crash_of_every_host_and_a_wipe_of_the_home_hub_is_not_a_restore() {
    let (mut simulation, alice, bob) = start_with_agents();
    let task = open_task(&mut simulation, &bob, &alice);
    simulation.hosts().for_each(|host| simulation.stop_host(host, StopKind::Kill));
    simulation.restore_disk(HUB, &Backup::default());
    simulation.start_stopped_hosts();

    assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).fence, 0);
    assert!(!is_task_ended(&mut simulation, &alice, task));
}

#[test]
fn crash_of_a_node_whose_entry_is_lost_is_unconfirmed() {
    let (mut simulation, alice, bob) = start_with_agents();
    let task = open_task(&mut simulation, &bob, &alice);
    // The hub must not see the link close, since it would then store the final version.
    simulation.isolate_host(NODE);
    simulation.stop_host(NODE, StopKind::PowerLoss);
    simulation.lose_session_log(0);
    simulation.heal_partitions();
    simulation.start_stopped_hosts();

    assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).fence, 1);
    assert_eq!(list_alert_kinds(&simulation, NODE), [AlertKind::Unconfirmed]);
    assert!(is_task_ended(&mut simulation, &alice, task));
}

#[test]
fn each_agent_reattaches_on_its_own_link_after_a_hub_wipe() {
    let mut simulation = Simulation::new(Options { node_hubs: vec![0], ..Options::default() });
    simulation.node_config_mut(0).agents_per_link = NonZeroUsize::MIN;
    simulation.start_stopped_hosts();
    create_agents(&mut simulation, 50);
    simulation.restore_disk(HUB, &Backup::default());
    simulation.run_for(5 * SECOND);
    let join_count = Rc::new(Cell::new(0));
    let counter = join_count.clone();
    simulation.set_frame_filter(move |sender, _, frame| {
        let is_join = sender == HUB && *frame == SessionFrame::Joined.into();
        counter.update(|count| count + usize::from(is_join));
        FrameAction::Deliver
    });

    simulation.start_host(HUB);
    simulation.run_for(SECOND);

    let status = simulation.get_node_status(0);
    assert_eq!(status.agent_counts, [(AgentState::Attached, 50)].into());
    // The agents move to their own links one after another.
    simulation.run_for(SECOND);
    assert_eq!(join_count.get(), 50);
    assert_eq!(simulation.get_node_status(0).agent_counts, status.agent_counts);
    assert_no_alerts(&simulation);
}

#[test]
fn notices_are_renewed_within_a_sixth_of_their_lifetime() {
    let mut options = Options { node_hubs: vec![0], ..Options::default() };
    (options.settings.notice_ttl, options.settings.max_clock_skew) = (60 * SECOND, SECOND);
    let mut simulation = Simulation::start(options);
    simulation.create_agent(0, "alice");
    simulation.run_for(60 * SECOND);

    let records = simulation.history().records().iter();
    let notices = records
        .filter(|record| matches!(record.observation, zoweave_sim::Observation::NoticeSent { .. }));
    let times: Vec<_> = notices.map(|record| record.time).collect();
    assert!(times.len() >= 6, "{times:?}");
    // The first renewal follows the hub's start.
    assert!(times[1].duration_since(times[0]) <= 10 * SECOND, "{times:?}");
    for pair in times[1..].windows(2) {
        assert!((7..=10).contains(&pair[1].duration_since(pair[0]).as_secs()), "{times:?}");
    }
}

#[test]
fn idle_agent_reattaches_when_only_its_own_link_closes() {
    for closed_index in 0..2 {
        let mut simulation = Simulation::new(Options { node_hubs: vec![0], ..Options::default() });
        simulation.node_config_mut(0).agents_per_link = NonZeroUsize::MIN;
        simulation.start_stopped_hosts();
        create_agents(&mut simulation, 2);
        let mut indexes = 0..;
        simulation.set_frame_filter(move |_, _, frame| {
            let is_dropped =
                *frame == SessionFrame::Leave.into() && indexes.next() != Some(closed_index);
            if is_dropped { FrameAction::Drop } else { FrameAction::Deliver }
        });

        // A node closes the link on which it gets this frame.
        simulation.inject_frame(HUB, NODE, SessionFrame::Leave);
        simulation.run_for(SECOND);

        let status = simulation.get_node_status(0);
        assert_eq!(status.agent_counts, [(AgentState::Attached, 2)].into());
    }
}

#[test]
fn hubs_that_cannot_catch_up_without_a_stopped_one_name_it() {
    let (mut simulation, ..) = start_with_agents();
    for hub in [5, 0, 1, 2] {
        simulation.stop_host(Host::Hub(hub), StopKind::Graceful);
    }
    (0..3).for_each(|hub| simulation.start_host(Host::Hub(hub)));
    simulation.run_for(5 * SECOND);
    for hub in 0..3 {
        let findings = simulation.get_hub_status(hub).findings;
        assert!(findings[0].message.ends_with("; waiting for hub5"), "{findings:?}");
    }
}

#[test]
fn wiping_every_hub_in_turn_while_the_node_is_offline_is_not_a_restore() {
    for hubs in [[0, 1, 2, 3, 4, 5], [5, 4, 3, 2, 1, 0]] {
        assert_harmless(|simulation| {
            simulation.stop_host(NODE, StopKind::Graceful);
            for hub in hubs {
                simulation.restore_host(Host::Hub(hub), &Backup::default());
                simulation.run_for(SECOND / 2);
            }
        });
    }
}

#[test]
#[should_panic(expected = "bug 73.6: the stopped node recovers")]
fn graceful_stop_spares_a_node_the_loss_of_its_groups_session_log() {
    let (mut simulation, alice, _) = start_with_agents();
    simulation.stop_host(NODE, StopKind::Graceful);
    simulation.lose_session_log(0);
    simulation.start_host(NODE);
    let fence = simulation.wait_for_state(&alice, AgentState::Attached).fence;
    assert!(fence == 0, "bug 73.6: the stopped node recovers");
}
