//! Runs one channel beside any seed's workload and faults, and checks what its members read.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zoweave_client::types::{
    AgentState, ChannelAddress, ChannelHistory, CreateChannelRequest, ErrorCode, MembershipChange,
    Post, PostPage, PostRequest, UnverifiedReason,
};
use zoweave_node::Reply;
use zoweave_node::command::{ChannelAction, ChannelsCommand};
use zoweave_protocol::AgentId;
use zoweave_runtime::RequestId;

use super::Driver;
use crate::checker::{Exemption, ensure};
use crate::{Agent, Simulation};

/// Added to any seed, it runs that seed with a channel.
pub const CHANNEL_SEED_OFFSET: u64 = 1_000_000_000_000_000;
const CALL_WAIT: Duration = Duration::from_secs(30);

pub(super) struct ChannelWorkload {
    /// Apart from the driver's own, so that a seed keeps its sequence of actions.
    rng: ChaCha8Rng,
    /// The owner comes first.
    agents: Vec<Agent>,
    calls: Vec<(RequestId, Agent, Call)>,
    /// The payload and the idempotency key of each post is its number here.
    posts: Vec<PostRecord>,
    /// What any reader has got for each index.
    read_posts: BTreeMap<u64, Post>,
    cursors: BTreeMap<AgentId, u64>,
    /// For each member whose removal was requested, the number of posts at its confirmation.
    removals: BTreeMap<AgentId, Option<usize>>,
    violation: Option<String>,
    /// Whether bug 4.9 has explained a violation. Only [`Self::check_page_integrity`] applies from then on.
    has_lost_history: bool,
}

enum Call {
    Create,
    Post { number: usize, is_retry: bool },
    Read { after: u64 },
    Remove { member: AgentId },
}

struct PostRecord {
    author: Agent,
    /// From a receipt or a read.
    index: Option<u64>,
    /// Its only call has failed with an error that promises no change.
    is_refused: bool,
    call_count: usize,
}

impl ChannelWorkload {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(3);
        Self {
            rng,
            agents: Vec::new(),
            calls: Vec::new(),
            posts: Vec::new(),
            read_posts: BTreeMap::new(),
            cursors: BTreeMap::new(),
            removals: BTreeMap::new(),
            violation: None,
            has_lost_history: false,
        }
    }

    fn build_command(&self, agent: &Agent, call: &Call) -> ChannelsCommand {
        let (owner, name) = (&self.agents[0], "room".parse().expect("the name is valid"));
        let action = match *call {
            Call::Create => {
                let members = self.agents[1..].iter().filter(|agent| self.is_member(agent));
                let members = members.map(|agent| agent.address.clone()).collect();
                let request = CreateChannelRequest {
                    history: ChannelHistory::All,
                    resume: true,
                    ..CreateChannelRequest::new(name, members)
                };
                return ChannelsCommand::Create {
                    agent: agent.name.clone(),
                    request,
                    wait: CALL_WAIT,
                };
            }
            Call::Post { number, is_retry } => ChannelAction::Post(PostRequest {
                idempotency_key: Some(number.to_string()),
                retry: is_retry,
                ..PostRequest::new(number.to_string())
            }),
            Call::Read { after } => ChannelAction::Read { after, limit: 1000 },
            Call::Remove { member } => {
                let members = self.agents.iter().filter(|agent| agent.id == member);
                let remove = members.map(|agent| agent.address.clone()).collect();
                ChannelAction::ChangeMembers(MembershipChange { remove, ..Default::default() })
            }
        };
        let channel = ChannelAddress { owner: owner.address.clone(), name };
        let wait =
            if matches!(call, Call::Read { .. }) { Duration::from_secs(2) } else { CALL_WAIT };
        ChannelsCommand::Call { agent: agent.name.clone(), channel, action, wait }
    }

    fn is_member(&self, agent: &Agent) -> bool {
        !self.removals.contains_key(&agent.id)
    }

    fn draw_call(&mut self) -> (Agent, Call) {
        let (owner, count) = (self.agents[0].clone(), self.agents.len());
        let agent = self.agents[self.rng.random_range(..count)].clone();
        match self.rng.random_range(0..40) {
            0..4 => (owner, Call::Create),
            4 if agent.id != owner.id => {
                self.removals.entry(agent.id).or_default();
                (owner, Call::Remove { member: agent.id })
            }
            5..9 if !self.posts.is_empty() => {
                let number =
                    self.rng.random_range(self.posts.len().saturating_sub(8)..self.posts.len());
                let post = &mut self.posts[number];
                (post.is_refused, post.call_count) = (false, post.call_count + 1);
                (post.author.clone(), Call::Post { number, is_retry: true })
            }
            9..24 => self.add_post(agent),
            24..27 => (agent, Call::Read { after: 0 }),
            _ => {
                let after = self.cursors.get(&agent.id).copied().unwrap_or_default();
                (agent, Call::Read { after })
            }
        }
    }

    fn add_post(&mut self, author: Agent) -> (Agent, Call) {
        let call = Call::Post { number: self.posts.len(), is_retry: false };
        let record =
            PostRecord { author: author.clone(), index: None, is_refused: false, call_count: 1 };
        self.posts.push(record);
        (author, call)
    }

    fn check_reply(&mut self, agent: &Agent, call: &Call, reply: &Reply) -> Result<(), String> {
        match (call, reply) {
            (_, Reply::Error(error))
                if matches!(
                    error.code,
                    ErrorCode::ChannelForked | ErrorCode::IdempotencyConflict
                ) =>
            {
                return Err(format!("{} got {error} from an honest owner", agent.name));
            }
            (&Call::Post { number, .. }, Reply::Posted(receipt)) => {
                self.record_index(number, receipt.index)?
            }
            (&Call::Post { number, .. }, Reply::Error(error))
                if error.code == ErrorCode::NotMember =>
            {
                let post = &mut self.posts[number];
                post.is_refused = post.call_count == 1;
                ensure!(
                    !post.is_refused || post.index.is_none(),
                    "the refused post {number} was read"
                );
            }
            (Call::Read { .. }, Reply::Posts(page)) => self.check_page(agent, page)?,
            (Call::Remove { member }, Reply::Channel(_)) => {
                self.removals.entry(*member).or_default().get_or_insert(self.posts.len());
            }
            _ => {}
        }
        Ok(())
    }

    /// Checks what no restore excuses: each post is its author's, in order, and each gap is marked.
    fn check_page_integrity(
        &self,
        reader: &Agent,
        after: u64,
        page: &PostPage,
    ) -> Result<(), String> {
        let mut previous_index = after;
        for post in &page.posts {
            ensure!(
                post.index > previous_index
                    && (post.follows_gap
                        || previous_index == 0
                        || post.index == previous_index + 1),
                "{} has read {post:?} after index {previous_index}",
                reader.name
            );
            previous_index = post.index;
        }
        page.posts.iter().try_for_each(|post| self.find_post_number(post).map(drop))
    }

    fn find_post_number(&self, post: &Post) -> Result<usize, String> {
        let number = post.payload.as_text().and_then(|text| text.parse::<usize>().ok());
        let number = number.filter(|&number| {
            self.posts.get(number).is_some_and(|record| record.author.id == post.author)
        });
        number.ok_or_else(|| format!("its author has not posted {post:?}"))
    }

    fn check_page(&mut self, reader: &Agent, page: &PostPage) -> Result<(), String> {
        for post in &page.unverified {
            ensure!(
                matches!(
                    post.reason,
                    UnverifiedReason::RevokedKey | UnverifiedReason::AuthorUnavailable
                ),
                "an honest owner has appended {post:?}"
            );
        }
        for post in page.posts.iter().chain(page.unverified.iter().map(|post| &post.claim)) {
            let number = self.find_post_number(post)?;
            ensure!(
                !self.is_removed_before(reader.id, number),
                "{} has read post {number} after its removal",
                reader.name
            );
            self.record_index(number, post.index)?;
            let post = Post { follows_gap: false, ..post.clone() };
            let first = self.read_posts.entry(post.index).or_insert_with(|| post.clone());
            ensure!(*first == post, "one index has both {first:?} and {post:?}");
        }
        let cursor = self.cursors.entry(reader.id).or_default();
        *cursor = page.last_index.max(*cursor);
        Ok(())
    }

    fn record_index(&mut self, number: usize, index: u64) -> Result<(), String> {
        ensure!(
            !self.is_removed_before(self.posts[number].author.id, number),
            "post {number} follows the removal of its author"
        );
        let post = &mut self.posts[number];
        let first_index = *post.index.get_or_insert(index);
        ensure!(first_index == index, "post {number} has the indexes {first_index} and {index}");
        ensure!(!post.is_refused, "the refused post {number} has the index {index}");
        Ok(())
    }

    fn is_removed_before(&self, agent: AgentId, post_number: usize) -> bool {
        self.removals.get(&agent).copied().flatten().is_some_and(|count| post_number >= count)
    }
}

impl Driver {
    /// Makes a few calls before each action.
    pub(super) fn use_channel(&mut self) {
        self.collect_channel_replies();
        let Some(workload) = &mut self.channel else { return };
        let mut calls = Vec::new();
        if workload.agents.is_empty() {
            workload.agents = self.agents.clone();
            calls.extend(self.agents.first().map(|owner| (owner.clone(), Call::Create)));
        }
        let call_count =
            if workload.agents.is_empty() { 0 } else { workload.rng.random_range(0..5) };
        calls.extend((0..call_count).map(|_| workload.draw_call()));
        calls.into_iter().for_each(|call| _ = self.submit_channel_call(call));
    }

    pub(super) fn check_channel_history(&mut self) -> Result<(), String> {
        self.collect_channel_replies();
        if let Some(ChannelWorkload { violation: Some(detail), .. }) = &self.channel {
            return Err(detail.clone());
        }
        if self.channel.take_if(|workload| workload.has_lost_history).is_some() {
            self.count_exemption(Exemption::UnnoticedRestoreOfChannel);
        }
        Ok(())
    }

    /// Resumes the channel, and requires that each member can post, and reads all these posts.
    pub(super) fn check_channel_progress(&mut self) -> Result<(), String> {
        let mut members = self
            .channel
            .iter()
            .flat_map(|workload| {
                workload.agents.iter().filter(|agent| workload.is_member(agent)).cloned()
            })
            .collect::<Vec<_>>();
        let Some(owner) = members.first().cloned() else { return Ok(()) };
        members.retain(|agent| {
            self.agents.iter().any(|other| other.id == agent.id)
                && !self.is_frozen(agent)
                && self
                    .find_agent_info(agent)
                    .is_some_and(|info| info.state == AgentState::Attached)
        });
        if members.first().is_none_or(|first| first.id != owner.id) {
            return Ok(());
        }
        self.run_channel_call((owner, Call::Create))?;
        let mut indexes = BTreeSet::new();
        for member in &members {
            let call = self.channel.as_mut().expect("it has members").add_post(member.clone());
            if let Reply::Posted(receipt) = self.run_channel_call(call)? {
                indexes.insert(receipt.index);
            }
        }
        for member in members {
            let (mut after, mut unread) =
                (indexes.first().map_or(0, |first| first - 1), indexes.clone());
            while !unread.is_empty() {
                let page = PostPage::try_from(
                    self.run_channel_call((member.clone(), Call::Read { after }))?,
                );
                let page = page.expect("a read has a page");
                ensure!(page.last_index > after, "{} lacks the posts {unread:?}", member.name);
                page.posts.iter().for_each(|post| _ = unread.remove(&post.index));
                after = page.last_index;
            }
        }
        Ok(())
    }

    fn run_channel_call(&mut self, call: (Agent, Call)) -> Result<Reply, String> {
        let name = call.0.name.clone();
        let request = self.submit_channel_call(call);
        self.simulation.wait_until(|simulation| simulation.is_request_finished(request));
        match self.collect_channel_replies() {
            Some(Reply::Error(error)) => {
                Err(format!("a call of {name} on the channel got {error}"))
            }
            reply => reply.ok_or_else(|| format!("the node of {name} has stopped")),
        }
    }

    fn submit_channel_call(&mut self, (agent, call): (Agent, Call)) -> RequestId {
        let workload = self.channel.as_mut().expect("the run has a channel");
        let request =
            self.simulation.submit_command(agent.node, workload.build_command(&agent, &call));
        workload.calls.push((request, agent, call));
        request
    }

    /// Checks the replies that have arrived, and returns that of the latest such call.
    fn collect_channel_replies(&mut self) -> Option<Reply> {
        let (workload, mut last_reply) = (self.channel.as_mut()?, None);
        let is_finished =
            |(request, ..): &mut (RequestId, _, _)| self.simulation.is_request_finished(*request);
        for (request, agent, call) in workload.calls.extract_if(.., is_finished).collect::<Vec<_>>()
        {
            last_reply = self.simulation.wait_for_reply(request);
            let Some(reply) = &last_reply else { continue };
            if let (&Call::Read { after }, Reply::Posts(page)) = (&call, reply)
                && let Err(detail) = workload.check_page_integrity(&agent, after, page)
            {
                workload.violation.get_or_insert(detail);
            }
            if let Err(detail) = workload.check_reply(&agent, &call, reply)
                && !workload.has_lost_history
            {
                match may_have_lost_history(&self.simulation, &workload.agents) {
                    true => workload.has_lost_history = true,
                    false => _ = workload.violation.get_or_insert(detail),
                }
            }
        }
        last_reply
    }
}

/// A node and its group that are both restored can use an epoch again, or lose a removal (bug 4.9).
fn may_have_lost_history(simulation: &Simulation, agents: &[Agent]) -> bool {
    let model = simulation.build_model();
    model.is_unprotected_since(agents[0].id, 0)
        || agents.iter().any(|agent| model.may_have_lost_key_event(agent.id))
}
