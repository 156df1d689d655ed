//! Tells a caller whether the node's groups have stored all its changes of rules and tokens so far.

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_client::types::AccessState;
use zoweave_protocol::Instant;
use zoweave_runtime::RequestId;

use super::list_keys::ListKeys;
use super::logged_lists::LoggedLists;
use crate::Context;
use crate::links::Links;

/// A reachable group answers well within this time.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Confirmations {
    /// Oldest first.
    waiters: VecDeque<Waiter>,
}

struct Waiter {
    request: RequestId,
    change_count: u64,
    deadline: Instant,
}

impl Confirmations {
    pub fn add_request(&mut self, request: RequestId, lists: &LoggedLists, now: Instant) {
        let (change_count, deadline) = (lists.change_count(), now + CONFIRMATION_TIMEOUT);
        self.waiters.push_back(Waiter { request, change_count, deadline });
    }

    pub fn flush(
        &mut self,
        context: &mut Context,
        links: &Links,
        keys: &ListKeys,
        lists: &LoggedLists,
    ) {
        while let Some(&Waiter { request, change_count, deadline }) = self.waiters.front() {
            // A restored node may first read any group that has one of its agents.
            let has_agents = links.list_first_links().any(|(_, has_agents)| has_agents);
            let required_links = (links.list_first_links())
                .filter(|&(link, is_used)| if has_agents { is_used } else { link.is_some() });
            let required_links: Option<Vec<_>> = required_links.map(|(link, _)| link).collect();
            let is_confirmed = match required_links.filter(|links| !links.is_empty()) {
                None => false,
                Some(links) if links.iter().all(|&link| lists.is_confirmed(link, change_count)) => {
                    // A restored node would not apply the rules of a revoked list.
                    !keys.has_pending_keys() && !keys.is_list_revoked(&context.io.store)
                }
                Some(_) if deadline <= context.io.now.monotonic => false,
                Some(_) => return,
            };
            self.waiters.pop_front();
            context.io.reply(request, AccessState { is_confirmed }.into());
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.waiters.front().map(|waiter| waiter.deadline)
    }
}
