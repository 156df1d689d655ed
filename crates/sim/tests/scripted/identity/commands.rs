//! Commands for agents that interact with each other, and the node's status.

use zoweave_node::command::ContactsCommand;

use super::*;

#[test]
fn pending_retirement_follows_a_replacement_of_the_secret() {
    for is_secret_supplied in [false, true] {
        let (mut simulation, alice, _) = start_with_agents();
        let mut secrets = Vec::new();
        if is_secret_supplied {
            secrets = simulation.keyring(0).take_secrets();
            secrets.push(RotationSecret::from_bytes([7; 32]));
        }
        simulation.isolate_host(NODE);
        simulation.restart_host(NODE, StopKind::Kill);

        for command in [
            IdentityCommand::Retire { agents: vec![alice.name.clone()], wait: SECOND },
            build_rotation(&alice, RotateRequest::emergency(true)),
        ] {
            let result = call_for_agent(&mut simulation, 0, supply_secrets(&secrets, command));
            assert_eq!(result.unwrap_err().code, ErrorCode::Timeout);
        }
        simulation.heal_partitions();
        simulation.run_for(WAIT);

        let info = simulation.get_agent_info(&alice);
        assert_eq!((info.state, info.tip.sequence_number), (AgentState::Retired, 4));
    }
}

#[test]
fn agent_cannot_take_the_name_of_an_alias() {
    let (mut simulation, _, bob) = start_with_agents();
    let names: Vec<Name> = ["billing", "other"].map(|name| name.parse().unwrap()).into();
    let request =
        AddContactRequest { alias: names[0].clone(), address: bob.address, replace: false };
    simulation.call_node::<Contact>(0, ContactsCommand::Add(request));

    let results: BatchResults<AgentInfo> =
        simulation.call_node(0, IdentityCommand::Create { names, wait: WAIT });

    assert!(matches!(results[..], [Err(ApiError { code: ErrorCode::AlreadyExists, .. }), Ok(_)]));
    assert_eq!(list_agents(&mut simulation, 0).len(), 2);
}

fn get_status_while_awaiting_notice(attached_agent_count: usize) -> NodeStatus {
    let (mut simulation, alice, _) = start_with_agents();
    create_agents(&mut simulation, attached_agent_count);
    simulation.stop_host(HUB, StopKind::Kill);
    simulation.run_for(2 * SECOND);
    let info = simulation.rotate_agent(&alice, RotateRequest::emergency(false));
    assert_eq!(info.state, AgentState::AwaitingNotice);
    simulation.get_node_status(0)
}

#[test]
fn node_is_not_ready_while_all_its_agents_await_a_notice() {
    let status = get_status_while_awaiting_notice(0);
    assert!(!status.ready);
    assert!(status.wait_reason.unwrap().contains("only the home hub"));
}

#[test]
fn node_is_ready_but_not_settled_while_one_of_its_agents_awaits_a_notice() {
    let status = get_status_while_awaiting_notice(1);
    assert_eq!((status.ready, status.is_settled), (true, false));
    assert!(status.wait_reason.unwrap().contains("only the home hub"));
}

#[test]
fn pending_creation_leaves_the_node_ready_also_after_a_restart() {
    let (mut simulation, alice, bob) = start_with_agents();
    simulation.stop_host(HUB, StopKind::Kill);
    simulation.run_for(2 * SECOND);
    assert_ne!(create_agents(&mut simulation, 1).remove(0).unwrap().state, AgentState::Attached);

    for _ in 0..2 {
        assert_messages_flow(&mut simulation, &alice, &bob);
        let status = simulation.get_node_status(0);
        assert_eq!((status.ready, status.is_settled), (true, false));
        simulation.restart_host(NODE, StopKind::Kill);
        simulation.run_for(5 * SECOND);
    }
}

#[test]
fn clone_without_a_usable_agent_is_not_ready() {
    let (mut simulation, alice, _) = start_with_agents();
    let clone = super::clones::clone_node(&mut simulation, false);
    simulation.start_host(Host::Node(clone));
    simulation.wait_for_state(&alice.on_node(clone), AgentState::NeedsSecret);
    simulation.run_for(5 * SECOND);

    let status = simulation.get_node_status(clone);
    assert_eq!((status.ready, status.is_settled), (false, true));
    assert!(simulation.get_node_status(0).ready);
}

#[test]
fn only_the_logins_after_a_start_delay_readiness() {
    let (mut simulation, alice, bob) = start_with_agents();
    create_agents(&mut simulation, 1000);
    assert!(simulation.get_node_status(0).ready);
    let ids = [alice.id, bob.id];
    simulation.filter_frames(FrameAction::Drop, move |_, _, frame| {
        let agents: Vec<_> = match frame {
            Frame::Session(SessionFrame::Login(logins)) => {
                logins.iter().map(|login| login.agent).collect()
            }
            Frame::Session(SessionFrame::Resume(resumes)) => {
                resumes.iter().map(|resume| resume.agent).collect()
            }
            _ => return false,
        };
        !agents.iter().any(|agent| ids.contains(agent))
    });

    for (host, expected) in [(HUB, true), (NODE, false)] {
        simulation.restart_host(host, StopKind::Kill);
        assert_messages_flow(&mut simulation, &alice, &bob);
        let status = simulation.get_node_status(0);
        assert_eq!((status.ready, status.is_settled), (expected, false), "{host:?}");
    }
}

#[test]
fn name_of_a_retired_agent_is_refused_also_after_a_restore() {
    let (mut simulation, alice, _) = start_with_agents();
    let (names, backup) = (vec![alice.name], simulation.take_backup(NODE));
    let retirement = IdentityCommand::Retire { agents: names.clone(), wait: WAIT };
    call_for_agent(&mut simulation, 0, retirement).unwrap();

    for _ in 0..2 {
        let creation = IdentityCommand::Create { names: names.clone(), wait: WAIT };
        let error = call_for_agent(&mut simulation, 0, creation).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidState);
        simulation.run_for(5 * SECOND);
        assert!(simulation.get_node_status(0).ready);
        simulation.restore_host(NODE, &backup);
    }
}
