//! A channel of an owner on node 0, with alice on node 1 and bob on node 2.

mod dishonest;
mod faults;
mod membership;

use std::time::Duration;

use zoweave_client::types::*;
use zoweave_node::Reply;
use zoweave_node::command::{ChannelAction, ChannelsCommand};
use zoweave_runtime::RequestId;
use zoweave_sim::{Agent, Host, Options, Simulation, StopKind};

const OWNER_NODE: Host = Host::Node(0);
const ALICE_NODE: Host = Host::Node(1);
const BOB_NODE: Host = Host::Node(2);
const WAIT: Duration = Duration::from_secs(20);
const SETTLE_TIME: Duration = Duration::from_secs(5);

/// The simulation, and the calls on one channel in it.
struct Room {
    simulation: Simulation,
    address: ChannelAddress,
}

fn build_options() -> Options {
    Options { hub_count: 6, node_hubs: vec![0, 1, 2], ..Options::default() }
}

fn build_request(members: &[&Agent]) -> CreateChannelRequest {
    let members = members.iter().map(|agent| agent.address.clone()).collect();
    CreateChannelRequest::new("room".parse().unwrap(), members)
}

fn build_keyed_post(text: &str, retry: bool) -> ChannelAction {
    let idempotency_key = Some(text.to_owned());
    ChannelAction::Post(PostRequest { idempotency_key, retry, ..PostRequest::new(text) })
}

fn list_texts(posts: &[Post]) -> Vec<&str> {
    posts.iter().map(|post| post.payload.as_text().unwrap()).collect()
}

/// Returns the room, its owner, alice and bob. All have joined.
fn start_room() -> (Room, Agent, Agent, Agent) {
    start_room_with(Simulation::start(build_options()), |_| {})
}

fn start_room_with(
    mut simulation: Simulation,
    configure: impl FnOnce(&mut CreateChannelRequest),
) -> (Room, Agent, Agent, Agent) {
    let [owner, alice, bob] = [(0, "owner"), (1, "alice"), (2, "bob")]
        .map(|(node, name)| simulation.create_agent(node, name));
    let mut request = build_request(&[&alice, &bob]);
    configure(&mut request);
    let address = ChannelAddress { owner: owner.address.clone(), name: request.name.clone() };
    let mut room = Room { simulation, address };
    room.create_channel(&owner, request).unwrap();
    for member in [&alice, &bob] {
        room.call::<ChannelInfo>(member, ChannelAction::Join).unwrap();
    }
    (room, owner, alice, bob)
}

impl Room {
    fn create_channel(
        &mut self,
        owner: &Agent,
        request: CreateChannelRequest,
    ) -> Result<ChannelInfo, ErrorCode> {
        let command = ChannelsCommand::Create { agent: owner.name.clone(), request, wait: WAIT };
        let request = self.simulation.submit_command(owner.node, command);
        self.wait_for_result(request)
    }

    fn submit_action(&mut self, agent: &Agent, action: ChannelAction, wait: Duration) -> RequestId {
        let (name, channel) = (agent.name.clone(), self.address.clone());
        self.simulation.submit_command(
            agent.node,
            ChannelsCommand::Call { agent: name, channel, action, wait },
        )
    }

    fn wait_for_result<T: TryFrom<Reply, Error = Reply>>(
        &mut self,
        request: RequestId,
    ) -> Result<T, ErrorCode> {
        let reply = self.simulation.wait_for_reply(request).unwrap();
        T::try_from(reply).map_err(|reply| ApiError::try_from(reply).unwrap().code)
    }

    fn call<T: TryFrom<Reply, Error = Reply>>(
        &mut self,
        agent: &Agent,
        action: ChannelAction,
    ) -> Result<T, ErrorCode> {
        let request = self.submit_action(agent, action, WAIT);
        self.wait_for_result(request)
    }

    fn post_text(&mut self, author: &Agent, text: &str) -> Result<u64, ErrorCode> {
        self.call(author, build_keyed_post(text, false)).map(|receipt: PostReceipt| receipt.index)
    }

    fn read_page(&mut self, reader: &Agent, after: u64) -> Result<PostPage, ErrorCode> {
        let action = ChannelAction::Read { after, limit: 1000 };
        let request = self.submit_action(reader, action, Duration::from_secs(1));
        self.wait_for_result(request)
    }

    /// Reads until a page is empty or fails.
    fn read_all(&mut self, reader: &Agent) -> PostPage {
        let mut all = PostPage::default();
        while let Ok(page) = self.read_page(reader, all.last_index)
            && page.last_index > all.last_index
        {
            all.posts.extend(page.posts);
            all.unverified.extend(page.unverified);
            all.last_index = page.last_index;
        }
        all
    }

    #[track_caller]
    fn assert_texts(&mut self, reader: &Agent, expected: &[&str]) {
        assert_eq!(list_texts(&self.read_all(reader).posts), expected);
    }

    fn change_members(&mut self, owner: &Agent, change: MembershipChange) {
        self.call::<ChannelInfo>(owner, ChannelAction::ChangeMembers(change)).unwrap();
    }

    fn remove_member(&mut self, owner: &Agent, member: &Agent) {
        let remove = vec![member.address.clone()];
        self.change_members(owner, MembershipChange { remove, ..Default::default() });
    }

    fn add_member(&mut self, owner: &Agent, member: &Agent) {
        let add = vec![member.address.clone()];
        self.change_members(owner, MembershipChange { add, ..Default::default() });
    }

    fn get_state(&mut self, agent: &Agent) -> ChannelState {
        self.call::<ChannelInfo>(agent, ChannelAction::Get).unwrap().state
    }
}

#[test]
fn concurrent_posts_have_one_order_and_reach_no_inbox() {
    let (mut room, owner, alice, bob) = start_room();
    let agents = [&owner, &alice, &bob];
    let requests = Vec::from_iter((0..60).map(|number| {
        room.simulation.run_for(Duration::from_micros(300));
        room.submit_action(agents[number % 3], build_keyed_post(&number.to_string(), false), WAIT)
    }));
    let receipts = Vec::from_iter(
        requests.into_iter().map(|request| room.wait_for_result::<PostReceipt>(request).unwrap()),
    );
    let posts = room.read_all(&owner).posts;
    assert_eq!(posts.len(), 60);
    for post in &posts {
        let number: usize = post.payload.as_text().unwrap().parse().unwrap();
        let expected = (agents[number % 3].id, receipts[number].index, false);
        assert_eq!((post.author, post.index, post.follows_gap), expected);
    }
    for member in [&alice, &bob] {
        assert_eq!(room.read_all(member).posts, posts);
        assert!(room.simulation.history().list_handled_messages(member.node).is_empty());
    }
}

#[test]
fn repeated_key_returns_the_first_index() {
    let (mut room, owner, alice, _) = start_room();
    for author in [&owner, &alice] {
        let index = room.post_text(author, "once").unwrap();
        assert_eq!(room.post_text(author, "once"), Ok(index));
        let other =
            PostRequest { idempotency_key: Some("once".into()), ..PostRequest::new("other") };
        let result = room.call::<PostReceipt>(author, ChannelAction::Post(other));
        assert_eq!(result, Err(ErrorCode::IdempotencyConflict));
    }
    room.assert_texts(&alice, &["once", "once"]);
}

#[test]
fn routine_rotation_keeps_posts_verified_and_an_emergency_does_not() {
    let (mut room, owner, alice, bob) = start_room();
    room.post_text(&alice, "first").unwrap();
    for agent in [&owner, &alice, &bob] {
        room.simulation.rotate_agent(agent, RotateRequest::default());
    }
    room.post_text(&alice, "second").unwrap();
    room.assert_texts(&bob, &["first", "second"]);

    let emergency = RotateRequest { emergency: true, replace_secret: Some(false) };
    room.simulation.rotate_agent(&alice, emergency);
    room.post_text(&alice, "third").unwrap();
    let page = room.read_all(&bob);
    assert_eq!((list_texts(&page.posts), page.posts[0].follows_gap), (vec!["third"], true));
    let reasons = Vec::from_iter(page.unverified.iter().map(|post| post.reason));
    assert_eq!(reasons, [UnverifiedReason::RevokedKey; 2]);
}

#[test]
fn rotation_of_the_last_read_author_is_no_gap() {
    let (mut room, owner, alice, bob) = start_room();
    let after = room.post_text(&alice, "read").unwrap();
    room.post_text(&owner, "unread").unwrap();
    room.assert_texts(&bob, &["read", "unread"]);
    room.simulation.submit_rotation(&alice, RotateRequest::default());
    for _ in 0..500 {
        room.simulation.run_for(Duration::from_millis(1));
        let posts = room.read_page(&bob, after).unwrap().posts;
        assert_eq!((list_texts(&posts), posts[0].follows_gap), (vec!["unread"], false));
    }
}

#[test]
fn post_of_a_retired_author_is_verified_at_the_first_contact() {
    let (mut room, _, alice, bob) = start_room();
    room.post_text(&alice, "last").unwrap();
    let (agents, wait) = (vec![alice.name.clone()], WAIT);
    let command = zoweave_node::command::IdentityCommand::Retire { agents, wait };
    room.simulation.call_node::<BatchResults<AgentInfo>>(alice.node, command).remove(0).unwrap();
    room.assert_texts(&bob, &["last"]);
}

#[test]
fn retention_drops_old_posts_and_the_next_shows_the_gap() {
    let simulation = Simulation::start(build_options());
    let (mut room, owner, alice, bob) =
        start_room_with(simulation, |request| request.retention_ms = Some(5 * 60_000));
    room.simulation.stop_host(BOB_NODE, StopKind::Kill);
    room.post_text(&alice, "old").unwrap();
    room.simulation.run_for(Duration::from_mins(7));
    room.post_text(&alice, "new").unwrap();
    room.simulation.start_host(BOB_NODE);
    room.simulation.run_for(Duration::from_mins(2));
    for reader in [&owner, &alice, &bob] {
        let posts = room.read_all(reader).posts;
        assert_eq!((list_texts(&posts), posts[0].follows_gap), (vec!["new"], true));
    }
}

#[test]
fn deleted_channel_is_created_again_with_later_indexes_and_no_history() {
    let (mut room, owner, alice, bob) = start_room();
    let first_index = room.post_text(&alice, "first").unwrap();
    room.call::<ChannelInfo>(&bob, ChannelAction::Leave).unwrap();
    room.call::<ChannelInfo>(&owner, ChannelAction::Leave).unwrap();
    assert_eq!(room.post_text(&alice, "refused"), Err(ErrorCode::NotMember));
    let list = ChannelsCommand::List(ListQuery::default());
    for (node, expected) in [(0, 0), (1, 1), (2, 0)] {
        assert_eq!(
            room.simulation.call_node::<Page<ChannelInfo>>(node, list.clone()).items.len(),
            expected
        );
    }
    let request =
        CreateChannelRequest { history: ChannelHistory::All, ..build_request(&[&alice, &bob]) };
    room.create_channel(&owner, request).unwrap();
    assert!(room.post_text(&alice, "second").unwrap() > first_index);
    room.assert_texts(&bob, &["second"]);
}
