//! An owner or a member that changes its frames before it seals them.

mod gaps;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use zoweave_node::keyring::KeyringStorage;
use zoweave_protocol::channel::*;
use zoweave_protocol::sealing::{OpenRequest, Opener, SealRequest, Sealer};
use zoweave_protocol::wire::RelayFrame;
use zoweave_protocol::{Frame, Instant, RotationSecret, SigningKey, codec};
use zoweave_sim::FrameAction;

use super::*;

impl Room {
    fn get_secret(&self, agent: &Agent) -> RotationSecret {
        self.simulation.keyring(agent.node).load_secrets().unwrap().remove(0)
    }

    fn get_first_key(&self, agent: &Agent) -> SigningKey {
        self.get_secret(agent).derive_keys(&agent.name, 0).signing_key
    }

    fn rewrite_frames(
        &mut self,
        (sender, recipient): (&Agent, &Agent),
        mut rewrite: impl FnMut(&mut ChannelFrame) + 'static,
    ) {
        let agents = [sender, recipient].map(|agent| (self.get_secret(agent), agent.clone()));
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        self.simulation.set_frame_filter(move |_, receiver, frame| {
            let [(sender_secret, sender), (recipient_secret, recipient)] = &agents;
            let Frame::Relay(RelayFrame::Transfer(transfers)) = frame else {
                return FrameAction::Deliver;
            };
            for envelope in transfers.iter_mut().map(|transfer| &mut transfer.envelope) {
                let header = envelope.header;
                if (header.sender, header.recipient, receiver)
                    != (sender.id, recipient.id, Host::Node(recipient.node))
                {
                    continue;
                }
                let signing_key = sender_secret
                    .derive_keys(&sender.name, header.sender_tip.sequence_number)
                    .signing_key;
                let decryption_key = recipient_secret
                    .derive_keys(&recipient.name, header.encryption_sequence_number)
                    .decryption_key;
                let (sender_key, encryption_key) =
                    (signing_key.public_key(), decryption_key.compute_encryption_key());
                let request =
                    OpenRequest { envelope: envelope.clone(), decryption_key, sender_key };
                let content = Opener::default().open_batch(vec![request]).remove(0).unwrap();
                let mut frame = codec::decode(&content).unwrap();
                rewrite(&mut frame);
                let (credentials, content) =
                    (envelope.credentials.clone(), codec::encode(&frame).into());
                let request = SealRequest {
                    header,
                    credentials,
                    content,
                    signing_key: &signing_key,
                    encryption_key,
                };
                *envelope = Sealer::default()
                    .seal_batch(Instant(0), &mut rng, vec![request])
                    .remove(0)
                    .unwrap();
            }
            FrameAction::Deliver
        });
    }

    /// Shows `victim` a well-formed chain in which `replace` has changed each later post.
    fn rewrite_posts(
        &mut self,
        (owner, victim): (&Agent, &Agent),
        mut replace: impl FnMut(&ChannelId, &mut SignedPost) + 'static,
    ) {
        let channel = ChannelId { owner: owner.id, name: self.address.name.clone() };
        let mut head = None;
        self.rewrite_frames((owner, victim), move |frame| {
            let ChannelFrame::ToMember { frame: OwnerFrame::Entries { entries, last, .. }, .. } =
                frame
            else {
                return;
            };
            for entry in entries {
                entry.previous = head.unwrap_or(entry.previous);
                replace(&channel, entry.post.as_mut().unwrap());
                *last = Position { index: entry.index, digest: entry.compute_digest(&channel) };
                head = Some(*last);
            }
        });
    }
}

#[test]
fn owner_cannot_forge_alter_or_transplant_a_post() {
    for attack in ["payload", "own key", "other channel"] {
        let (mut room, owner, alice, bob) = start_room();
        let (owner_key, alice_key) = (room.get_first_key(&owner), room.get_first_key(&alice));
        room.rewrite_posts((&owner, &bob), move |channel, post| {
            let (header, body) = (post.header.clone(), post.body.clone());
            let other = ChannelId { name: "other".parse().unwrap(), ..channel.clone() };
            match attack {
                "payload" => post.body.payload = "forged".into(),
                "own key" => *post = SignedPost::sign(channel, header, body, &owner_key),
                _ => *post = SignedPost::sign(&other, header, body, &alice_key),
            }
        });
        room.post_text(&alice, "original").unwrap();
        let page = room.read_all(&bob);
        assert_eq!(
            (page.posts.len(), page.unverified[0].reason),
            (0, UnverifiedReason::InvalidSignature)
        );
    }
}

#[test]
fn owner_cannot_repeat_a_post() {
    let (mut room, owner, alice, bob) = start_room();
    let mut first_post = None;
    room.rewrite_posts((&owner, &bob), move |_, post| {
        *post = first_post.get_or_insert(post.clone()).clone()
    });
    room.post_text(&alice, "first").unwrap();
    room.post_text(&alice, "second").unwrap();
    let page = room.read_all(&bob);
    assert_eq!(
        (list_texts(&page.posts), page.unverified[0].reason),
        (vec!["first"], UnverifiedReason::Duplicate)
    );
}

#[test]
fn owner_cannot_repeat_a_post_that_its_author_has_signed_twice() {
    for delay in [Duration::ZERO, Duration::from_hours(25)] {
        let (mut room, owner, alice, bob) = start_room();
        let (alice_key, mut first_entry) = (room.get_first_key(&alice), None);
        let is_repeating = std::rc::Rc::new(std::cell::Cell::new(false));
        let is_repeating_now = is_repeating.clone();
        let channel = ChannelId { owner: owner.id, name: room.address.name.clone() };
        // Bob gets the post, a skip beyond it, and the post again with the skip as its head.
        let skip = Position { index: 2 * MAX_HEAD_DISTANCE, digest: Digest::MAX };
        room.rewrite_frames((&owner, &bob), move |frame| {
            let ChannelFrame::ToMember {
                frame: OwnerFrame::Entries { after_index, entries, last, retention_ms, .. },
                ..
            } = frame
            else {
                return;
            };
            *retention_ms = MIN_RETENTION_MS;
            if let Some(entry) = entries.first() {
                (first_entry, *last) = (Some(entry.clone()), skip);
            } else if is_repeating_now.get()
                && let Some(mut entry) = first_entry.clone()
            {
                let SignedPost { header, body, .. } = entry.post.unwrap();
                let header = PostHeader { head: skip, ..header };
                entry.post = Some(SignedPost::sign(&channel, header, body, &alice_key));
                (entry.index, entry.previous) = (skip.index + 1, skip);
                entry.appended_at = entry.appended_at + 2 * delay + Duration::from_hours(1);
                *last = Position { index: entry.index, digest: entry.compute_digest(&channel) };
                (*after_index, *entries) = (skip.index, vec![entry]);
            }
        });
        let index = room.post_text(&alice, "first").unwrap();
        room.assert_texts(&bob, &["first"]);
        room.simulation.hosts().for_each(|host| room.simulation.stop_host(host, StopKind::Kill));
        room.simulation.run_for(delay);
        room.simulation.start_stopped_hosts();
        room.simulation.run_for(Duration::from_mins(4));
        is_repeating.set(true);
        room.simulation.restart_host(BOB_NODE, StopKind::Kill);
        let page = room.read_page(&bob, index).unwrap();
        assert_eq!((page.posts.len(), page.unverified[0].reason), (0, UnverifiedReason::Duplicate));
    }
}

#[test]
fn second_order_is_detected_at_the_first_post_that_names_the_other() {
    let (mut room, owner, alice, bob) = start_room();
    let (owner_key, owner_id) = (room.get_first_key(&owner), owner.id);
    room.rewrite_posts((&owner, &bob), move |channel, post| {
        if post.header.author == owner_id {
            let body = PostBody { payload: "for bob".into(), ..post.body.clone() };
            *post = SignedPost::sign(channel, post.header.clone(), body, &owner_key);
        }
    });
    let index = room.post_text(&owner, "for alice").unwrap();
    assert_ne!(room.read_all(&alice).posts[0].digest, room.read_all(&bob).posts[0].digest);
    room.post_text(&alice, "answer").unwrap();
    assert_eq!(room.read_page(&bob, index), Err(ErrorCode::ChannelForked));
    room.simulation.restart_host(BOB_NODE, StopKind::Kill);
    assert_eq!(room.post_text(&bob, "refused"), Err(ErrorCode::ChannelForked));
    room.assert_texts(&bob, &["for bob"]);
}

#[test]
fn owner_and_a_thief_cannot_post_under_a_revoked_key() {
    let (mut room, owner, alice, bob) = start_room();
    let (stolen_key, tip) =
        (room.get_first_key(&alice), room.simulation.get_agent_info(&alice).tip);
    let emergency = RotateRequest { emergency: true, replace_secret: Some(false) };
    room.simulation.rotate_agent(&alice, emergency);
    let (author, home_hub) = (alice.id, room.simulation.hub_id(1));
    room.rewrite_posts((&owner, &bob), move |channel, post| {
        let header = PostHeader { author, home_hub, tip, ..post.header.clone() };
        *post = SignedPost::sign(channel, header, post.body.clone(), &stolen_key);
    });
    room.post_text(&owner, "forged").unwrap();
    let page = room.read_all(&bob);
    assert_eq!((page.posts.len(), page.unverified[0].reason), (0, UnverifiedReason::RevokedKey));
}

#[test]
fn unknown_author_delays_a_read_only_once() {
    let (mut room, owner, _, bob) = start_room();
    room.rewrite_posts((&owner, &bob), |_, post| post.header.author = AgentId::MAX);
    let index = room.post_text(&owner, "forged").unwrap();
    assert_eq!(
        room.read_page(&bob, 0).unwrap().unverified[0].reason,
        UnverifiedReason::AuthorUnavailable
    );
    let start = room.simulation.now();
    assert_eq!(room.read_page(&bob, 0).unwrap().last_index, index);
    assert!(room.simulation.now().duration_since(start) < Duration::from_millis(100));
}

#[test]
fn member_cannot_post_as_another_or_make_the_owner_seem_forked() {
    for attack in ["author", "hub", "head", "signature", "earlier key", "size"] {
        let (mut room, owner, alice, bob) = start_room();
        let (old_key, old_tip) =
            (room.get_first_key(&alice), room.simulation.get_agent_info(&alice).tip);
        room.simulation.rotate_agent(&alice, RotateRequest::default());
        let key = room.get_secret(&alice).derive_keys(&alice.name, 1).signing_key;
        let (channel, bob_id) =
            (ChannelId { owner: owner.id, name: room.address.name.clone() }, bob.id);
        room.rewrite_frames((&alice, &owner), move |frame| {
            let ChannelFrame::ToOwner { frame: MemberFrame::Submit { post, .. }, .. } = frame
            else {
                return;
            };
            let SignedPost { mut header, mut body, .. } = (**post).clone();
            match attack {
                "author" => header.author = bob_id,
                "hub" => header.home_hub = HubId::MAX,
                "head" => header.head.digest = Digest::MAX,
                "earlier key" => header.tip = old_tip,
                "size" => body.payload = "x".repeat(MAX_POST_BYTES + 1).into(),
                _ => {}
            }
            let key = if matches!(attack, "signature" | "earlier key") { &old_key } else { &key };
            **post = SignedPost::sign(&channel, header, body, key);
        });
        assert_eq!(room.post_text(&alice, "dishonest"), Err(ErrorCode::Timeout), "{attack}");
        room.post_text(&bob, "honest").unwrap();
        let page = room.read_all(&bob);
        assert_eq!((list_texts(&page.posts), page.unverified.len()), (vec!["honest"], 0));
    }
}

#[test]
fn member_cannot_upload_an_entry_that_the_owner_never_signed() {
    let (mut room, owner, alice, bob) = start_room();
    let backup = room.simulation.take_backup(OWNER_NODE);
    room.post_text(&bob, "original").unwrap();
    room.simulation.run_for(SETTLE_TIME);
    room.simulation.stop_host(BOB_NODE, StopKind::Kill);
    room.rewrite_frames((&alice, &owner), |frame| {
        if let ChannelFrame::ToOwner { frame: MemberFrame::Upload(entries), .. } = frame {
            entries[0].appended_at = Timestamp(1);
        }
    });
    room.simulation.restore_host(OWNER_NODE, &backup);
    room.simulation.run_for(SETTLE_TIME);
    room.assert_texts(&owner, &[]);
    room.simulation.start_host(BOB_NODE);
    room.simulation.run_for(SETTLE_TIME);
    room.assert_texts(&owner, &["original"]);
}
