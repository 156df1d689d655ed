//! Builds pages of posts, and verifies each post's author.
//!
//! Every read checks the author's key, so a revocation also applies to stored posts.

use std::time::Duration;

use zoweave_client::types::limits::TARGET_RESPONSE_BYTES;
use zoweave_client::types::{Post, PostPage, UnverifiedPost, UnverifiedReason};
use zoweave_protocol::channel::SignedPost;
use zoweave_protocol::collections::Cache;
use zoweave_protocol::{AgentId, Digest, Instant, Tip};
use zoweave_runtime::scheduling::{Cost, Job};

use super::log::{Log, StoredEntry};
use super::{Runtime, Task};
use crate::pins::SignerError;

/// How long one author's key log can delay the posts after its own.
const AUTHOR_TIMEOUT: Duration = Duration::from_secs(10);
const CACHE_CAPACITY: usize = 16_384;
const EVICTION_INTERVAL: Duration = Duration::from_mins(10);
/// Bounds how long one read occupies the node: about 10 ms.
const MAX_PAGE_LENGTH: usize = 256;
/// How many entries without a post a full page can pass.
const MAX_START_COUNT: usize = 4;
pub const READ_JOB: Job = Job("channel reads");

pub struct PostVerifier {
    /// The digests of the entries whose post has a valid signature.
    signed_entries: Cache<Digest, ()>,
    /// The times of the first and of the last pending check of each author's tip.
    pending_tips: Cache<(AgentId, Tip), (Instant, Instant)>,
}

/// An author's check that has not ended.
pub struct Pending;

impl Default for PostVerifier {
    fn default() -> Self {
        Self {
            signed_entries: Cache::new(CACHE_CAPACITY),
            pending_tips: Cache::new(CACHE_CAPACITY),
        }
    }
}

impl PostVerifier {
    pub fn evict_unused_entries(&mut self, now: Instant) {
        self.signed_entries.evict_unused(now, EVICTION_INTERVAL);
        self.pending_tips.evict_unused(now, EVICTION_INTERVAL);
    }

    /// Returns the posts after `after` and up to `last_index`, or `None` if there are none.
    pub fn read_page(
        &mut self,
        runtime: &mut Runtime,
        log: &Log,
        (after, last_index): (u64, u64),
        limit: usize,
    ) -> Result<Option<PostPage>, Pending> {
        let (store, max_count) =
            (runtime.services.store(), MAX_PAGE_LENGTH.min(limit + MAX_START_COUNT));
        let entries =
            log.read_entries(store, (after, last_index), max_count, TARGET_RESPONSE_BYTES);
        let (mut page, mut previous_index) = (PostPage::default(), after);
        // The page also waits for the check of the post at `after`, which decides `follows_gap`.
        let is_cursor_a_gap =
            log.get_entry(store, after).map_or(Ok(false), |stored| match &stored.entry.post {
                Some(post) => {
                    self.check_post(runtime, log, &stored, post).map(|reason| reason.is_some())
                }
                None => Ok(after > 1),
            });
        let mut is_blocked = is_cursor_a_gap.is_err();
        let mut follows_gap = is_cursor_a_gap.unwrap_or_default();
        for stored in &entries {
            follows_gap |= stored.entry.previous.index != previous_index;
            previous_index = stored.entry.index;
            let Some(post) = &stored.entry.post else {
                // The entries before a restart of the channel may be incomplete.
                follows_gap |= stored.entry.previous.index > 0;
                continue;
            };
            // The posts after a pending one are checked too, so that all lookups run together.
            let result = self.check_post(runtime, log, stored, post);
            is_blocked |= result.is_err();
            let (Ok(reason), false) = (result, is_blocked) else { continue };
            let post = describe_post(stored, post, follows_gap);
            (page.last_index, follows_gap) = (post.index, reason.is_some());
            match reason {
                None => page.posts.push(post),
                Some(reason) => page.unverified.push(UnverifiedPost { reason, claim: post }),
            }
            if page.posts.len() + page.unverified.len() == limit {
                break;
            }
        }
        match page.last_index {
            0 if is_blocked => Err(Pending),
            // A page without a post lets the reader pass any number of entries that have none.
            0 if previous_index > after && previous_index < last_index => {
                Ok(Some(PostPage { last_index: previous_index, ..page }))
            }
            0 => Ok(None),
            _ => Ok(Some(page)),
        }
    }

    /// Returns why the post is unverified, if it is.
    fn check_post(
        &mut self,
        runtime: &mut Runtime,
        log: &Log,
        stored: &StoredEntry,
        post: &SignedPost,
    ) -> Result<Option<UnverifiedReason>, Pending> {
        let (services, header) = (&mut *runtime.services, &post.header);
        let (author, now) = (header.author, services.now().monotonic);
        services.context.io.budget.charge(READ_JOB, Cost::of_rows(2));
        if stored.is_duplicate {
            return Ok(Some(UnverifiedReason::Duplicate));
        }
        let result = match services.pins.is_synchronized() {
            true => {
                services.pins.check_signer(services.context, (author, header.home_hub), header.tip)
            }
            false => {
                // This node's own outage says nothing about the author.
                self.pending_tips.remove(&(author, header.tip));
                runtime.wait_for_agent(author, Task::Log(log.key.clone()));
                return Err(Pending);
            }
        };
        let pending_times = self.pending_tips.remove(&(author, header.tip));
        match result {
            Ok(_) if self.signed_entries.get(&stored.digest).is_some() => Ok(None),
            Ok(key) => {
                services.context.io.budget.charge(READ_JOB, Cost::of_signatures(1));
                if !post.verify_signature(&log.key.to_channel(), key) {
                    return Ok(Some(UnverifiedReason::InvalidSignature));
                }
                self.signed_entries.insert(stored.digest, ());
                Ok(None)
            }
            Err(SignerError::WrongTip) => Ok(Some(UnverifiedReason::InvalidSignature)),
            Err(SignerError::Revoked) => Ok(Some(UnverifiedReason::RevokedKey)),
            Err(SignerError::Pending) => {
                // Only checks repeat a lookup, so an earlier failure says nothing about the next attempt.
                let since = pending_times
                    .filter(|&(_, checked_at)| now < checked_at + AUTHOR_TIMEOUT)
                    .map_or(now, |(since, _)| since);
                self.pending_tips.insert((author, header.tip), (since, now));
                if now >= since + AUTHOR_TIMEOUT {
                    return Ok(Some(UnverifiedReason::AuthorUnavailable));
                }
                runtime.wait_for_agent(author, Task::Log(log.key.clone()));
                Err(Pending)
            }
        }
    }
}

fn describe_post(stored: &StoredEntry, post: &SignedPost, follows_gap: bool) -> Post {
    Post {
        index: stored.entry.index,
        id: post.header.id,
        author: post.header.author,
        created_at: post.header.created_at,
        payload: post.body.payload.clone(),
        headers: post.body.headers.clone(),
        digest: stored.digest,
        follows_gap,
    }
}
