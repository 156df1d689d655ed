//! An owner that uses gaps, and authors or strangers whose keys cannot be verified.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use zoweave_protocol::KeyState;
use zoweave_protocol::delegation::{Delegation, DelegationChain};
use zoweave_protocol::wire::LookupFrame;

use super::*;

impl Room {
    /// Has the owner send `victim` these entries, and then skip to `last`.
    fn show_entries(
        &mut self,
        (owner, victim): (&Agent, &Agent),
        entries: Vec<ChannelEntry>,
        last: Position,
    ) {
        self.rewrite_frames((owner, victim), move |frame| {
            if let ChannelFrame::ToMember { frame, .. } = frame {
                let (entries, retention_ms) = (entries.clone(), MIN_RETENTION_MS);
                *frame = OwnerFrame::Entries {
                    after_index: 0,
                    last,
                    has_more: false,
                    retention_ms,
                    entries,
                };
            }
        });
        let action = ChannelAction::Post(PostRequest::new("trigger"));
        self.call::<PostReceipt>(owner, action).unwrap();
        self.simulation.run_for(Duration::from_millis(200));
    }

    fn build_entry(
        &mut self,
        owner: &Agent,
        (previous, epoch): (Position, u32),
        post: Option<SignedPost>,
    ) -> (ChannelEntry, Position) {
        let channel = ChannelId { owner: owner.id, name: self.address.name.clone() };
        let signer = (self.simulation.get_agent_info(owner).tip, &self.get_first_key(owner));
        let now = self.simulation.wall_time();
        let (entry, digest) = ChannelEntry::sign(&channel, (previous, epoch), now, post, signer);
        let position = Position { index: entry.index, digest };
        (entry, position)
    }

    fn drop_lookups(&mut self, node: Host) {
        self.simulation.set_frame_filter(move |_, receiver, frame| match frame {
            Frame::Lookup(LookupFrame::Answer(_)) if receiver == node => FrameAction::Drop,
            _ => FrameAction::Deliver,
        });
    }
}

#[test]
fn owner_cannot_repeat_a_post_by_skipping_its_author_ahead() {
    let (mut room, owner, alice, bob) = start_room();
    let skipped = Position { index: 2 * MAX_HEAD_DISTANCE, digest: Digest::MAX };
    let request = room.submit_action(&alice, build_keyed_post("pay", false), WAIT);
    room.show_entries((&owner, &alice), Vec::new(), skipped);
    let first = room.read_all(&bob).posts.into_iter().find(|post| post.author == alice.id).unwrap();

    let second_post = Rc::new(RefCell::new(None));
    let captured_post = second_post.clone();
    room.rewrite_frames((&alice, &owner), move |frame| {
        if let ChannelFrame::ToOwner { frame: MemberFrame::Submit { post, .. }, .. } = frame {
            captured_post.replace(Some((**post).clone()));
        }
    });
    room.wait_for_result::<PostReceipt>(request).unwrap();
    room.show_entries((&owner, &bob), Vec::new(), skipped);
    room.simulation.run_for(Duration::from_mins(3));
    let (entry, last) = room.build_entry(&owner, (skipped, 0), second_post.take());
    room.show_entries((&owner, &bob), vec![entry], last);

    let page = room.read_page(&bob, first.index).unwrap();
    assert!(page.posts.iter().all(|post| post.id != first.id));
    assert_eq!(page.unverified[0].reason, UnverifiedReason::Duplicate);
}

#[test]
#[should_panic(expected = "bug 87.9: the post is repeated")]
fn owner_cannot_repeat_a_post_to_a_restored_reader() {
    let (mut room, owner, alice, bob) = start_room();
    let backup = room.simulation.take_backup(BOB_NODE);
    let sent_entries = Rc::new(RefCell::new(Vec::new()));
    let captured_entries = sent_entries.clone();
    room.rewrite_frames((&owner, &bob), move |frame| {
        if let ChannelFrame::ToMember { frame: OwnerFrame::Entries { entries, .. }, .. } = frame {
            captured_entries.borrow_mut().extend(entries.clone());
        }
    });
    room.post_text(&alice, "pay").unwrap();
    let first = room.read_all(&bob).posts.remove(0);

    let ChannelEntry { previous, post, .. } = sent_entries.take().remove(0);
    let (padding, position) = room.build_entry(&owner, (previous, 0), None);
    let (entry, last) = room.build_entry(&owner, (position, 0), post);
    room.simulation.restore_host(BOB_NODE, &backup);
    room.show_entries((&owner, &bob), vec![padding, entry], last);
    room.simulation.run_for(SETTLE_TIME);

    let posts = room.read_page(&bob, first.index).map_or(Vec::new(), |page| page.posts);
    assert!(posts.iter().all(|post| post.id != first.id), "bug 87.9: the post is repeated");
}

/// Readers delete ids at different times, so only some would take an old post for a duplicate.
#[test]
fn owner_refuses_a_backdated_post() {
    let (mut room, owner, alice, _) = start_room();
    let key = room.get_first_key(&alice);
    let channel = ChannelId { owner: owner.id, name: room.address.name.clone() };
    let created_at = Timestamp(room.simulation.wall_time().0 - 12 * 3_600_000);
    room.rewrite_frames((&alice, &owner), move |frame| {
        if let ChannelFrame::ToOwner { frame: MemberFrame::Submit { post, .. }, .. } = frame {
            let header = PostHeader { created_at, ..post.header.clone() };
            **post = SignedPost::sign(&channel, header, post.body.clone(), &key);
        }
    });
    assert_eq!(room.post_text(&alice, "backdated"), Err(ErrorCode::Timeout));
}

#[test]
fn owner_cannot_hide_a_gap_at_the_end_of_a_page() {
    let (mut room, owner, alice, bob) = start_room();
    room.post_text(&alice, "first").unwrap();
    let first = room.read_all(&bob).posts.remove(0);
    let (author, tip) = (owner.id, room.simulation.get_agent_info(&owner).tip);
    room.simulation.rotate_agent(&owner, RotateRequest::default());
    room.simulation.run_for(SETTLE_TIME);
    let (mut entries, mut head) =
        (Vec::new(), Position { index: first.index, digest: first.digest });
    // A page with the limit 1 ends after five entries. The fifth begins a chain that omits `first`.
    for number in 1..=5 {
        let previous = if number == 5 { (Position::START, 1) } else { (head, 0) };
        let (entry, position) = room.build_entry(&owner, previous, None);
        entries.push(entry);
        head = position;
    }
    let (home_hub, created_at) = (room.simulation.hub_id(0), room.simulation.wall_time());
    let header = PostHeader { author, home_hub, tip, id: first.id, created_at, head };
    let body = PostBody { headers: Default::default(), payload: "second".into() };
    let channel = ChannelId { owner: owner.id, name: room.address.name.clone() };
    let post = SignedPost::sign(&channel, header, body, &room.get_first_key(&owner));
    let (entry, last) = room.build_entry(&owner, (head, 1), Some(post));
    entries.push(entry);
    room.show_entries((&owner, &bob), entries, last);

    let action = ChannelAction::Read { after: first.index, limit: 1 };
    let empty_page: PostPage = room.call(&bob, action).unwrap();
    assert_eq!((empty_page.posts.len(), empty_page.last_index), (0, head.index));
    assert!(room.read_page(&bob, head.index).unwrap().posts[0].follows_gap);
}

#[test]
fn member_cannot_hide_its_post_from_some_readers_with_a_wrong_hub() {
    let (mut room, owner, alice, bob) = start_room();
    let (key, home_hub) = (room.get_first_key(&alice), HubId::MAX);
    let channel = ChannelId { owner: owner.id, name: room.address.name.clone() };
    room.rewrite_frames((&alice, &owner), move |frame| {
        if let ChannelFrame::ToOwner { frame: MemberFrame::Submit { post, .. }, .. } = frame {
            let header = PostHeader { home_hub, ..post.header.clone() };
            **post = SignedPost::sign(&channel, header, post.body.clone(), &key);
        }
    });
    let result = room.post_text(&alice, "dishonest");
    assert_eq!(list_texts(&room.read_all(&bob).posts), list_texts(&room.read_all(&owner).posts));
    assert_eq!(result, Err(ErrorCode::Timeout));
}

#[test]
fn earlier_outage_does_not_make_an_authors_next_post_unverified() {
    let (mut room, _, alice, bob) = start_room();
    let index = room.post_text(&alice, "during the outage").unwrap();
    room.drop_lookups(BOB_NODE);
    let reason = room.read_page(&bob, 0).unwrap().unverified[0].reason;
    assert_eq!(reason, UnverifiedReason::AuthorUnavailable);
    room.simulation.run_for(Duration::from_mins(1));
    room.simulation.clear_frame_filter();

    room.post_text(&alice, "after the outage").unwrap();
    assert_eq!(list_texts(&room.read_page(&bob, index).unwrap().posts), ["after the outage"]);
}

#[test]
fn owner_forgets_a_stranger_whose_chain_stays_pending() {
    let (mut room, owner, alice, bob) = start_room();
    let add_delegators = vec![alice.address.clone()];
    room.change_members(&owner, MembershipChange { add_delegators, ..Default::default() });
    let stranger = room.simulation.create_agent(bob.node, "stranger");
    let mut state =
        KeyState::from_verified_event(&room.simulation.query_hub(1, alice.id).events[0]);
    state.tip.sequence_number = 1000;
    let expires_at = room.simulation.wall_time() + Duration::from_hours(24);
    let link =
        Delegation::sign(&room.get_secret(&bob), "forged", &state, stranger.id, expires_at, None);
    room.simulation.set_chain(&stranger, Some(DelegationChain::new(link, None).to_string()));
    assert_eq!(room.call::<ChannelInfo>(&stranger, ChannelAction::Join), Err(ErrorCode::Timeout));
    room.simulation.stop_host(BOB_NODE, StopKind::Kill);
    room.simulation.run_for(Duration::from_mins(1));

    let (query_count, delegator) = (Rc::new(Cell::new(0)), alice.id);
    let counter = query_count.clone();
    room.simulation.set_frame_filter(move |sender, _, frame| {
        if let (OWNER_NODE, Frame::Lookup(LookupFrame::Query(queries))) = (sender, frame) {
            counter.update(|count| {
                count + queries.iter().filter(|query| query.agent == delegator).count()
            });
        }
        FrameAction::Deliver
    });
    room.simulation.run_for(Duration::from_mins(1));
    assert_eq!(query_count.get(), 0);
}
