//! Channels, in which all members read the same posts in the same order.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hyper::Method;

use crate::retry::{Backoff, POLL_WAIT_MS, retry_call};
use crate::types::*;
use crate::{Agent, Client, Result, generate_name, to_milliseconds};

const CALL_WAIT: Duration = Duration::from_millis(POLL_WAIT_MS);

/// One agent's handle of a channel. Calls continue across restarts of both nodes.
#[derive(Clone)]
pub struct Channel {
    agent: Agent,
    address: ChannelAddress,
}

/// Yields each verified post once, in order.
pub struct PostStream {
    channel: Channel,
    after: u64,
    buffered: VecDeque<Post>,
}

impl Client {
    pub async fn list_channels(&self, agent: Option<&Name>) -> Result<Vec<ChannelInfo>> {
        self.get_all_pages("/v1/channels", agent).await
    }
}

impl Agent {
    /// Creates a channel that this agent owns. An existing one is returned unchanged.
    pub async fn create_channel(&self, request: &CreateChannelRequest) -> Result<Channel> {
        let path = format!("/v1/agents/{}/channels", self.name());
        let info: ChannelInfo =
            retry_call(|| self.client().post_and_wait(&path, request, CALL_WAIT)).await?;
        Ok(self.get_channel(info.address))
    }

    /// Waits until the channel's owner has admitted this agent, or refused it with `not_member`.
    pub async fn join_channel(&self, address: ChannelAddress) -> Result<Channel> {
        let path = self.get_channel(address).format_path("");
        let info: ChannelInfo = retry_call(|| self.client().put_empty(&path)).await?;
        Ok(self.get_channel(info.address))
    }

    /// Returns a handle without a call. Its first read or post joins the channel.
    pub fn get_channel(&self, address: ChannelAddress) -> Channel {
        Channel { agent: self.clone(), address }
    }
}

impl Channel {
    pub fn address(&self) -> &ChannelAddress {
        &self.address
    }

    pub async fn get_info(&self) -> Result<ChannelInfo> {
        self.agent.client().get(&self.format_path("")).await
    }

    /// Returns the post's index. It repeats the call for the agent's retry timeout.
    pub async fn post(&self, mut request: PostRequest) -> Result<PostReceipt> {
        request.idempotency_key.get_or_insert_with(|| generate_name().to_string());
        let (path, start) = (self.format_path("/posts"), Instant::now());
        let (timeout, mut backoff) = (self.agent.get_retry_timeout(), Backoff::default());
        loop {
            let wait = timeout.saturating_sub(start.elapsed()).min(CALL_WAIT);
            let error = match self.agent.client().post_and_wait(&path, &request, wait).await {
                Ok(receipt) => return Ok(receipt),
                Err(error) => error,
            };
            if !error.is_transient() || start.elapsed() >= timeout {
                // The owner refuses a member only after it has looked for the post.
                let is_final = !request.retry || error.code() == Some(ErrorCode::NotMember);
                return Err(if is_final { error } else { error.mark_as_submitted() });
            }
            request.retry |= error.may_have_been_applied();
            backoff.sleep(Some(&error)).await;
        }
    }

    /// Makes one read, which waits up to `wait` for a post.
    pub async fn read_page(&self, after: u64, limit: usize, wait: Duration) -> Result<PostPage> {
        let wait_ms = to_milliseconds(wait);
        let path =
            self.format_path(&format!("/posts?after={after}&limit={limit}&wait_ms={wait_ms}"));
        self.agent.client().send_request(Method::GET, &path, Vec::new(), wait_ms).await
    }

    /// `after` is the index of the last post that the application has processed, or 0.
    pub fn follow_posts(&self, after: u64) -> PostStream {
        PostStream { channel: self.clone(), after, buffered: VecDeque::new() }
    }

    /// Only the owner can. It returns once its hub has confirmed the change.
    pub async fn change_members(&self, change: &MembershipChange) -> Result<ChannelInfo> {
        let path = self.format_path("/members");
        retry_call(|| self.agent.client().post_and_wait(&path, change, CALL_WAIT)).await
    }

    /// Deletes this agent's copy of the channel. The owner's call deletes the channel.
    pub async fn leave(&self) -> Result<ChannelInfo> {
        self.agent.client().delete(&self.format_path("")).await
    }

    fn format_path(&self, suffix: &str) -> String {
        format!("/v1/agents/{}/channels/{}{suffix}", self.agent.name(), self.address)
    }
}

impl PostStream {
    /// Waits for the next post. Dropping the future loses none.
    pub async fn receive_post(&mut self) -> Result<Post> {
        loop {
            if let Some(post) = self.buffered.pop_front() {
                return Ok(post);
            }
            let limit = PostQuery::default().limit;
            let page = retry_call(|| self.channel.read_page(self.after, limit, CALL_WAIT)).await?;
            (self.after, self.buffered) = (page.last_index, page.posts.into());
        }
    }
}
