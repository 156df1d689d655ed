//! Reads the events that an update named but did not carry from the member that sent it.
//!
//! Rounds and catch-up send only the events that the receiver probably lacks, and at most a page
//! of them. This one mechanism covers every other case: a gap, a long log and a possible fork.

use std::collections::BTreeMap;

use zoweave_protocol::notice::MAX_ROUND_ENTRY_COUNT;
use zoweave_protocol::wire::group::{GroupReply, GroupRequest};
use zoweave_protocol::{AgentId, Group, HubId, Instant};
use zoweave_runtime::scheduling::{Cost, Job};

use super::frames::{REQUEST_TIMEOUT, send_request};
use super::replica::{Replica, UpdateBatch};
use crate::Context;
use crate::event::LogSource;

/// Bounds the outstanding requests to one peer for one purpose: two for each open round.
const MAX_REQUEST_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct Downloads {
    last_request_id: u64,
    /// Deadlines ascend with the request id.
    requests: BTreeMap<u64, Download>,
}

pub(super) struct Download {
    pub peer: HubId,
    pub purpose: Purpose,
    pub agents: Vec<AgentId>,
    deadline: Instant,
}

/// What a member merges updates for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Round,
    Pull,
    AgentRead,
}

impl From<Purpose> for LogSource {
    fn from(purpose: Purpose) -> Self {
        match purpose {
            Purpose::Round => Self::Round,
            Purpose::Pull | Purpose::AgentRead => Self::CatchUp,
        }
    }
}

impl Downloads {
    /// Asks `peer` for each agent's events from a sequence number on. Returns false if a request
    /// could not be sent.
    pub fn request_logs(
        &mut self,
        context: &mut Context,
        group: &Group,
        peer: HubId,
        purpose: Purpose,
        logs: &[(AgentId, u32)],
    ) -> bool {
        logs.chunks(MAX_ROUND_ENTRY_COUNT).all(|logs| {
            self.last_request_id += 1;
            let request = GroupRequest::ReadLogs(logs.to_vec());
            let is_sent = self.count_requests(peer, purpose) < MAX_REQUEST_COUNT
                && send_request(context, group, peer, self.last_request_id, request);
            if is_sent {
                let deadline = context.io.now.monotonic + REQUEST_TIMEOUT;
                let agents = logs.iter().map(|&(agent, _)| agent).collect();
                self.requests
                    .insert(self.last_request_id, Download { peer, purpose, agents, deadline });
            }
            is_sent
        })
    }

    /// Ends the request that a reply from `peer` answers.
    pub fn take_request(&mut self, peer: HubId, request_id: u64) -> Option<Download> {
        self.requests.get(&request_id).filter(|download| download.peer == peer)?;
        self.requests.remove(&request_id)
    }

    pub fn count_requests(&self, peer: HubId, purpose: Purpose) -> usize {
        let downloads = self.requests.values();
        downloads.filter(|download| download.peer == peer && download.purpose == purpose).count()
    }

    pub fn cancel_requests(&mut self, peer: HubId) {
        self.requests.retain(|_, download| download.peer != peer);
    }

    pub fn cancel_all_requests(&mut self) {
        self.requests.clear();
    }

    pub fn pop_expired(&mut self, now: Instant) -> Option<Download> {
        self.requests
            .first_entry()
            .filter(|first| first.get().deadline <= now)
            .map(|first| first.remove())
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.requests.values().next().map(|download| download.deadline)
    }
}

/// Answers a peer's request for each agent's events from a sequence number on.
pub(super) fn serve_logs(
    context: &mut Context,
    replica: &Replica,
    job: Job,
    logs: &[(AgentId, u32)],
) -> GroupReply {
    let mut batch = UpdateBatch::new(&context.io.store, replica);
    logs.iter().for_each(|&(agent, from)| batch.push_agent(agent, from));
    context.io.budget.charge(job, Cost::of_rows(logs.len() + batch.count_events()));
    GroupReply::Logs(batch.into_proved_updates())
}
