//! Fails an A2A call to an agent that serves only plain tasks, and the reverse.
//!
//! The two kinds use different queues, and a request for the wrong one would wait until its
//! deadline. The node therefore records which of the two an agent has ever read. A queue whose
//! consumer is merely offline keeps its requests.

use std::time::Duration;

use zoweave_client::types::A2A_QUEUE;
use zoweave_protocol::collections::HashSet;
use zoweave_protocol::content::TaskPart;
use zoweave_protocol::{AgentId, FailureReason, Instant, KeyEvent, Name};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::store::{Migration, RestoreMark};
use zoweave_runtime::{Store, Table, Timers};

use super::backlog::{Accounts, Backlog};
use super::tables::InboxMessage;
use crate::messaging::services::Services;
use crate::table_ids;

/// An agent, and whether the queue is [`A2A_QUEUE`] or the unnamed one.
type ServiceQueue = (AgentId, bool);

/// The queues that a consumer has polled. [`ALL_AGENTS`] stands for a consumer of the whole node.
const USED_QUEUES: Table<ServiceQueue, ()> = Table::new(table_ids::INBOX_USED_QUEUES);
const ALL_AGENTS: AgentId = AgentId::MIN;
/// Allows for a gateway and an application that are first started together.
const FIRST_CONSUMER_TIMEOUT: Duration = Duration::from_secs(10);

/// It is never cleared, since nothing brings back the rows that a restore has lost.
const RESTORE_MARK: RestoreMark = RestoreMark::new("used-queues");

/// Format 1 did not record which queues an agent has read, so both count as used.
pub const MARK_QUEUES_AS_USED: Migration = Migration {
    format_version: 2,
    name: "inbox_used_queues",
    run_batch: |batch| {
        const LOGS: Table<(AgentId, u32), KeyEvent> = Table::new(table_ids::OWN_LOGS);
        batch.rewrite_rows(&LOGS, |store, (agent, _), _| {
            for is_a2a in [false, true] {
                store.put(&USED_QUEUES, &(agent, is_a2a), &());
            }
        })
    },
};

#[derive(Default)]
pub(super) struct UnusedQueues {
    /// The queues that the next flush checks.
    candidates: HashSet<ServiceQueue>,
    deadlines: Timers<ServiceQueue>,
}

impl UnusedQueues {
    pub fn handle_ready_message(&mut self, agent: AgentId, message: &InboxMessage) {
        let is_a2a = classify_queue(&message.copy.queue).filter(|_| is_task_request(message));
        self.candidates.extend(is_a2a.map(|is_a2a| (agent, is_a2a)));
    }

    /// An absent agent means all agents.
    pub fn record_subscription(
        &mut self,
        store: &mut Store,
        agents: &HashSet<Option<AgentId>>,
        queue: &Option<Name>,
    ) {
        let Some(is_a2a) = classify_queue(queue) else { return };
        for agent in agents.iter().map(|agent| agent.unwrap_or(ALL_AGENTS)) {
            if !store.contains(&USED_QUEUES, &(agent, is_a2a)) {
                store.put(&USED_QUEUES, &(agent, is_a2a), &());
                self.candidates.insert((agent, !is_a2a));
            }
        }
    }

    /// Starts the timeout of each candidate that has messages and is unused.
    fn check_candidates(&mut self, services: &Services, accounts: &Accounts) {
        for queue in std::mem::take(&mut self.candidates) {
            if accounts.has_recipient(queue.0) && is_unused(services, queue) {
                self.deadlines
                    .set_if_earlier(queue, services.now().monotonic + FIRST_CONSUMER_TIMEOUT);
            }
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        if self.candidates.is_empty() { self.deadlines.next() } else { Some(Instant::default()) }
    }
}

pub(super) fn fail_requests_of_unused_queues(backlog: &mut Backlog, services: &mut Services) {
    let now = services.now().monotonic;
    backlog.unused_queues.check_candidates(services, &backlog.accounts);
    while backlog.unused_queues.deadlines.next().is_some_and(|deadline| deadline <= now)
        && services.context.io.budget.try_charge(Job("unused queues"), Cost::of_rows(2))
        && let Some(queue @ (agent, is_a2a)) = backlog.unused_queues.deadlines.pop_due(now)
    {
        let name = is_a2a.then(|| A2A_QUEUE.parse().expect("the literal is a valid name"));
        if is_unused(services, queue)
            && let Some(key) = backlog.streams.get_first_ready(agent, &name)
            && let Some(message) =
                backlog.get_unfinished(services.store(), key).filter(is_task_request)
        {
            // An earlier request may have started the timer.
            let delay = (message.copy.accepted_at + FIRST_CONSUMER_TIMEOUT)
                .duration_since(services.steady_time());
            if delay.is_zero() {
                backlog.fail_message(services, key, message, FailureReason::NoConsumer);
            }
            backlog.unused_queues.deadlines.set(queue, now + delay.min(FIRST_CONSUMER_TIMEOUT));
        }
    }
}

/// Returns whether `queue` is [`A2A_QUEUE`], or `None` if it is not the unnamed queue either.
pub(super) fn delete_used_queues(store: &mut Store, agent: AgentId) {
    [false, true].into_iter().for_each(|is_a2a| store.delete(&USED_QUEUES, &(agent, is_a2a)));
}

fn classify_queue(queue: &Option<Name>) -> Option<bool> {
    queue.as_deref().is_none_or(|name| name == A2A_QUEUE).then_some(queue.is_some())
}

fn is_task_request(message: &InboxMessage) -> bool {
    matches!(message.copy.task, Some(TaskPart::Request { .. }))
}

/// Returns whether the agent has read only the other of the two queues.
fn is_unused(services: &Services, (agent, is_a2a): ServiceQueue) -> bool {
    let is_used = |queue| services.store().contains(&USED_QUEUES, &queue);
    is_used((agent, !is_a2a))
        && !is_used((agent, is_a2a))
        && !is_used((ALL_AGENTS, is_a2a))
        && services.get_fence(agent) == 0
        && !RESTORE_MARK.is_set(services.store())
}
