//! What a dishonest primary can still do to its agents. As in `session_log`, bob is on node 1 and hub 1.

use zoweave_client::types::RotateRequest;
use zoweave_protocol::Frame;
use zoweave_protocol::wire::group::{AgentUpdate, GroupBody, GroupReply, GroupRequest, Proposal};
use zoweave_protocol::wire::session::{Intent, Verdict};
use zoweave_protocol::wire::{GroupFrame, SessionFrame};
use zoweave_sim::{ConsumerMode, FrameAction, Host, StopKind};

use crate::rollbacks::{process_message, store_message};
use crate::session_log::{HOME, NODE, SETTLE_TIME, start_pair};

#[test]
#[should_panic(expected = "bug 7.14: the handler runs twice")]
fn primary_cannot_hide_the_restore_of_its_node() {
    let (mut simulation, alice, bob) = start_pair(6);
    let message = store_message(&mut simulation, &alice, &bob);
    let backup = simulation.take_backup(NODE);
    process_message(&mut simulation, message);
    simulation.restore_disk(NODE, &backup);
    simulation.restart_consumer(bob.node);
    // The hub accepts any version, and reports that one as logged.
    let mut presented_version = None;
    simulation.set_frame_filter(move |sender, _, frame| {
        match frame {
            Frame::Session(SessionFrame::Login(logins)) if sender == NODE => {
                if let Intent::Attach { state, .. } = &mut logins[0].intent {
                    presented_version.get_or_insert(state.version);
                    state.version.counter = u64::MAX / 2;
                }
            }
            Frame::Session(SessionFrame::LoginReplies(replies)) if sender == HOME => {
                if let Verdict::Attached { logged_version, .. } = &mut replies[0].verdict {
                    *logged_version = presented_version;
                }
            }
            _ => {}
        }
        FrameAction::Deliver
    });
    simulation.start_host(NODE);
    simulation.run_for(3 * SETTLE_TIME);
    let run_count = simulation.history().count_handler_runs(message);
    assert!(run_count < 2, "bug 7.14: the handler runs twice");
}

#[test]
#[should_panic(expected = "bug 7.14: an unprocessed message is delivered")]
fn primary_with_a_stolen_decryption_key_cannot_forge_a_delivery() {
    let (mut simulation, alice, bob) = start_pair(6);
    let message = store_message(&mut simulation, &alice, &bob);
    let backup = simulation.take_backup(NODE);
    let secret = simulation.keyring(bob.node).clone().take_secrets().remove(0);
    let key = secret.derive_keys(&bob.name, 0).decryption_key;
    simulation.filter_frames(FrameAction::Drop, |_, receiver, frame| {
        receiver == NODE && matches!(frame, Frame::Session(SessionFrame::ConfirmVersions(_)))
    });
    simulation.set_consumer_mode(bob.node, ConsumerMode::Acknowledge);
    simulation.run_for(SETTLE_TIME / 3);
    simulation.restore_disk(NODE, &backup);
    simulation.set_frame_filter(move |_, _, frame| {
        if let Frame::Session(SessionFrame::LoginReplies(replies)) = frame
            && let Verdict::ImportEntry(Some(entry)) = &mut replies[0].verdict
        {
            entry.deliveries =
                entry.claims.iter().map(|claim| claim.authenticate_delivery(&key)).collect();
        }
        FrameAction::Deliver
    });
    simulation.start_host(NODE);
    let is_delivered = simulation.wait_for_outcome(message).failure.is_none();
    assert_eq!(simulation.history().count_handler_runs(message), 0);
    assert!(!is_delivered, "bug 7.14: an unprocessed message is delivered");
}

#[test]
#[should_panic(expected = "bug 7.14: the revoked key has enough cosignatures")]
fn home_hub_and_one_cosigner_get_no_notice_for_a_revoked_key() {
    let (mut simulation, _, bob) = start_pair(6);
    let (home, revoked_tip) = (simulation.hub_id(1), simulation.get_agent_info(&bob).tip);
    let honest_hubs = [4, 5];
    let isolated = honest_hubs.map(Host::Hub);
    let others = Vec::from_iter(simulation.hosts().filter(|host| !isolated.contains(host)));
    simulation.partition_hosts(&isolated, &others);
    assert!(simulation.rotate_agent(&bob, RotateRequest::emergency(false)).witnessed);
    simulation.stop_host(NODE, StopKind::Kill);

    let has_cosigned = |hub: &usize| {
        let update = AgentUpdate::new(bob.id, revoked_tip);
        let body =
            GroupRequest::Propose(Proposal::new(simulation.wall_time(), [update].into())).into();
        let link = simulation.connect(*hub, Some(home.public_key()));
        simulation
            .send_frame(link, GroupFrame { home, federation_version: 1, request_id: 0, body });
        simulation.run_for(SETTLE_TIME);
        simulation.take_frames(link).iter().any(|frame| {
            let Frame::Group(GroupFrame { body: GroupBody::Reply(reply), .. }) = frame else {
                return false;
            };
            matches!(reply, GroupReply::Cosigned { signature, .. } if signature.covers(0))
        })
    };
    // The dishonest cosigner adds its own signature.
    let cosignature_count = honest_hubs.into_iter().filter(has_cosigned).count() + 1;
    let threshold = simulation.federation().get_group(home).unwrap().threshold();
    assert!(cosignature_count < threshold, "bug 7.14: the revoked key has enough cosignatures");
}
