//! Invitations, the binding of logins to their link, and rate limits.

use std::num::NonZeroU64;

use zoweave_node::keyring::KeyringStorage;
use zoweave_protocol::Digest;
use zoweave_protocol::wire::session::{Intent, KeyProof, Login, LoginRefusal, Verdict};

use super::*;
use crate::keys::support::join_hub;

#[test]
fn hub_serves_only_links_with_its_own_invitation() {
    let (mut simulation, ..) = start_with_agents();
    let mut invitation = simulation.create_invitation(1);
    assert!(join_hub(&mut simulation, invitation.clone()).unwrap_err().contains("is for hub"));
    invitation.hub = simulation.hub_id(0);
    assert!(join_hub(&mut simulation, invitation).unwrap_err().contains("does not verify"));

    let link = simulation.connect(0, None);
    simulation.send_frame(link, SessionFrame::Leave);
    simulation.run_for(SECOND);
    assert!(simulation.get_link(link).is_closed);
}

#[test]
fn login_needs_the_signing_key_and_the_binding_of_its_own_link() {
    let (mut simulation, alice, _) = start_with_agents();
    let invitation = simulation.create_invitation(0);
    let link = join_hub(&mut simulation, invitation).unwrap();
    let binding = simulation.get_link(link).binding.unwrap();
    let (agent, tip) = (alice.id, simulation.get_agent_info(&alice).tip);
    let secret = simulation.keyring(0).load_secrets().unwrap().remove(0);

    for proof in [
        KeyProof::new(&secret.derive_keys("alice", 0).signing_key, Digest::MAX, agent, tip),
        KeyProof::new(&secret.derive_rotation_key("alice", 0), binding, agent, tip),
    ] {
        let login =
            Login { number: 1, agent, tip, intent: Intent::Inquire, events: Vec::new(), proof };
        simulation.send_frame(link, SessionFrame::Login(vec![login]));
        let verdict = simulation.wait_for_frame(link, |frame| match frame {
            Frame::Session(SessionFrame::LoginReplies(replies)) => Some(replies[0].verdict.clone()),
            _ => None,
        });
        assert_eq!(verdict, Verdict::Refused(LoginRefusal::InvalidProof));
    }
    assert_no_alerts(&simulation);
}

#[test]
fn revoked_invitation_detaches_its_node_until_it_has_a_new_one() {
    let (mut simulation, alice, _) = start_with_agents();
    let id = simulation.node_config_mut(0).invitation.id;

    simulation.call_hub(0, zoweave_hub::Command::RevokeInvitation(id));
    simulation.run_for(2 * SECOND);

    assert!(simulation.get_agent_info(&alice).wait_reason.unwrap().contains("revoked"));
    simulation.node_config_mut(0).invitation = simulation.create_invitation(0);
    simulation.restart_host(NODE, StopKind::Graceful);
    assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).fence, 0);
}

#[test]
fn rate_limits_delay_creations_and_routine_rotations_but_no_emergency() {
    let mut simulation = Simulation::new(Options { node_hubs: vec![0], ..Options::default() });
    let limits = &mut simulation.hub_config_mut(0).session_limits;
    (limits.agents_per_second, limits.agent_burst) = (NonZeroU64::MIN, 3);
    (limits.rotations_per_second, limits.rotation_burst) = (NonZeroU64::MIN, 3);
    simulation.start_stopped_hosts();
    let errors = create_agents(&mut simulation, 10).into_iter().filter_map(Result::err);
    assert_eq!(errors.map(|error| error.code).collect::<Vec<_>>(), [ErrorCode::Backpressure; 7]);
    simulation.run_for(WAIT);
    let mut count_witnessed = |request| {
        let request = RotateAgentsRequest { agents: Vec::new(), all: true, request };
        let results: BatchResults<AgentInfo> =
            simulation.call_node(0, IdentityCommand::Rotate { request, wait: 2 * SECOND });
        results.iter().flatten().filter(|info| info.witnessed).count()
    };

    assert_eq!(count_witnessed(RotateRequest::default()), 3);
    assert_eq!(count_witnessed(RotateRequest::emergency(false)), 10);
}

#[test]
fn revocation_survives_the_loss_of_the_hubs_whole_directory() {
    let (mut simulation, ..) = start_with_agents();
    let [revoked, valid] = [(); 2].map(|()| simulation.create_invitation(0));
    simulation.call_hub(0, zoweave_hub::Command::RevokeInvitation(revoked.id));
    simulation.run_for(SECOND);
    for hub in 0..3 {
        simulation.restore_host(Host::Hub(hub), &Default::default());
    }
    simulation.run_for(SECOND);

    assert!(join_hub(&mut simulation, revoked).unwrap_err().contains("is revoked"));
    join_hub(&mut simulation, valid).unwrap();
}

#[test]
fn join_with_the_process_proof_of_another_link_is_refused() {
    let mut simulation = Simulation::start(Options::default());
    let [other_link, link] = [0, 0].map(|hub| simulation.connect(hub, None));
    let (invitation, process) =
        (simulation.create_invitation(0), simulation.prove_process(other_link));
    let capabilities = Default::default();
    simulation.send_frame(link, SessionFrame::Join { invitation, process, capabilities });
    let message = simulation.wait_for_frame(link, |frame| match frame {
        Frame::Error(error) => Some(error.to_string()),
        _ => None,
    });
    assert!(message.contains("channel binding"), "{message}");
}
