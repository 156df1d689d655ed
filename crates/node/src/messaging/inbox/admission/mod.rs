//! Gives each stream credit, so that a backlog that the inbox cannot use stays in the mailbox.
//!
//! There it costs the node's other streams nothing. A queue that has messages but no ready one
//! never withholds credit: what it needs, such as a lost predecessor, may be anywhere in the mailbox.
//! The same holds for the answer that an open task awaits, up to the inbox's limits.
//!
//! | Answer | Condition | Credit returns when |
//! |---|---|---|
//! | `Scarce` | The inboxes hold a quarter of a queue's capacity, and the next message has waited 100 ms. | |
//! | `Exhausted` | A queue with a consumer and a ready message is full, and its agent has no open task. | It is half full, or has no ready message. |
//! | `InboxFull` | A new message exceeds an account. | The same; for an empty queue, once it would be accepted |
//! | `InboxFull` | The disk is full, except for a new copy, a missing first message or an open task's update. | Space was freed. |
//!
//! After a grant the node refuses the messages that were in transit, and repeats the grant, until the hub
//! sends the first or the last refused message again.

mod backpressure;

use std::time::Duration;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::RelayFrame;
use zoweave_protocol::wire::relay::{Credit, MAX_QUEUEING_DELAY, Refusal, StreamId};
use zoweave_protocol::{AgentId, Instant, MessageId};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::store::{MAX_SMALL_ITEM_BYTES, ReservePurpose};
use zoweave_runtime::token_bucket::TokenBucket;
use zoweave_runtime::{LinkId, Timers};

pub(super) use self::backpressure::exceeds_finished_share;
use self::backpressure::{InboxDemand, scale_capacity};
use super::backlog::{Backlog, QueueKey};
use super::tables::{FINISHED, InboxKey};
use crate::messaging::services::Services;
use crate::messaging::transport::AcceptedMessage;
use crate::messaging::usage::Usage;
use crate::pins::is_pinned;

/// Thresholds in percent of a queue's capacity. From this total of all queues on, credit is scarce.
const SCARCE_CREDIT_PERCENT: u64 = 25;
/// A full queue still gives credit to senders below the first size, up to the second.
const LIGHT_SENDER_PERCENT: u64 = 2;
const RESERVE_PERCENT: u64 = 200;
/// Freed disk space causes no input, so the node polls for it.
const REFUSAL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A refused message can expire or be canceled at the hub, and a smaller one may be behind it.
const REFUSAL_TIMEOUT: Duration = Duration::from_mins(5);
const REFUSAL_CHECKS: Job = Job("inbox refusal checks");

/// Credit belongs to a link, and both ends reset it with the link.
pub(super) type LinkStream = (LinkId, StreamId);

#[derive(Default)]
pub(super) struct Admission {
    full_queues: HashMap<QueueKey, FullQueue>,
    /// Their messages in transit are refused too, so that none overtakes the first.
    refused: HashMap<LinkStream, RefusedStream>,
    /// The refused streams that have credit again, until the hub repeats a message.
    resuming: HashMap<LinkStream, ResumingStream>,
    refusal_checks: Timers<LinkStream>,
    unsent_grants: HashSet<LinkStream>,
    /// Limits the new messages that a full disk takes to keep the streams of open tasks moving.
    predecessor_budget: TokenBucket,
}

/// Whether the inbox's limits allowed an admitted copy to become a new message.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Capacity {
    Available,
    Exceeded,
}

struct RefusedStream {
    cause: FullResource,
    refused_at: Instant,
    first_id: MessageId,
}

struct ResumingStream {
    first_refused_id: MessageId,
    /// If the first message has left the mailbox, the hub repeats another one until it is taken.
    last_refused_id: MessageId,
}

enum FullResource {
    /// The stream is also in `full_queues`.
    Queue,
    Disk,
    /// Other queues or other files have taken the capacity.
    Account(Box<InboxDemand>),
}

struct FullQueue {
    /// Credit returns below this usage.
    resume_usage: Usage,
    streams: HashSet<LinkStream>,
}

impl Admission {
    /// Checks whether a message of `stream` is worth opening.
    pub fn admit_stream(
        &mut self,
        backlog: &Backlog,
        services: &mut Services,
        stream: LinkStream,
        id: MessageId,
    ) -> Result<(), Refusal> {
        let Self { resuming, unsent_grants, .. } = self;
        if let Some(state) = resuming.get_mut(&stream) {
            if id != state.first_refused_id && id != state.last_refused_id {
                state.last_refused_id = id;
                // The refusal revokes the credit again.
                unsent_grants.insert(stream);
                return Err(Refusal::InboxFull);
            }
            resuming.swap_remove(&stream);
        }
        if lacks_disk_space(backlog, services, stream.1) {
            self.refuse_stream(services, stream, id, FullResource::Disk);
        } else if services.store().is_disk_nearly_full()
            && may_await_stream(backlog, services, stream.1)
        {
            services.pins.permit_reserve(stream.1.sender);
        }
        self.check_refusal(stream)
    }

    /// Checks whether the inbox takes an opened message, or the hub should keep it.
    pub fn admit_message(
        &mut self,
        backlog: &Backlog,
        services: &Services,
        stream: LinkStream,
        accepted: &AcceptedMessage,
    ) -> Result<Capacity, Refusal> {
        let queue = (accepted.header.recipient, accepted.content.queue.clone());
        let exceeds_limit = self.exceeds_limit(backlog, services, accepted);
        if exceeds_limit && !has_record(backlog, services, accepted) {
            let id = accepted.header.message_id;
            let is_disk_nearly_full = services.store().is_disk_nearly_full();
            let account = FullResource::Account(Box::new(accepted.into()));
            if has_ready_message(backlog, &queue) || is_fully_claimed(backlog, &queue) {
                self.withhold_credit(backlog, queue.clone(), stream);
                let cause = if is_disk_nearly_full { account } else { FullResource::Queue };
                self.refuse_stream(services, stream, id, cause);
            } else if backlog.accounts.get_queue_usage(&queue).message_count == 0
                || (is_disk_nearly_full && !backlog.accounts.has_sender(stream.1.sender))
            {
                self.refuse_stream(services, stream, id, account);
            }
        }
        self.check_refusal(stream)?;
        Ok(if exceeds_limit { Capacity::Exceeded } else { Capacity::Available })
    }

    /// Returns the credit of `stream`, which has just added a message to `queue`.
    pub fn update_credit(
        &mut self,
        backlog: &Backlog,
        services: &Services,
        stream: LinkStream,
        queue: QueueKey,
    ) -> Credit {
        let credit = compute_credit(backlog, services, &queue, stream.1.sender);
        if credit == Credit::Exhausted {
            self.withhold_credit(backlog, queue, stream);
        }
        credit
    }

    /// Returns the senders whose mail may wait at the hub for credit.
    pub fn list_withheld_senders(&self) -> HashSet<AgentId> {
        let streams = self.full_queues.values().flat_map(|queue| &queue.streams);
        streams.chain(self.refused.keys()).map(|(_, stream)| stream.sender).collect()
    }

    pub fn reset_credit(&mut self, link: LinkId) {
        let Self { full_queues, refused, resuming, .. } = self;
        resuming.retain(|stream, _| stream.0 != link);
        refused.retain(|stream, _| stream.0 != link);
        full_queues.values_mut().for_each(|queue| queue.streams.retain(|stream| stream.0 != link));
        full_queues.retain(|_, queue| !queue.streams.is_empty());
    }

    pub fn grant_credit(&mut self, backlog: &Backlog, services: &mut Services) {
        // A refused key event may be the recovery that ends a task.
        for peer in services.pins.take_refused_agents() {
            if services.tasks.has_open_task_with(peer) {
                services.pins.permit_reserve(peer);
            }
        }
        let mut full_queues = std::mem::take(&mut self.full_queues);
        let refused = &self.refused;
        let drained_queues =
            full_queues.extract_if(.., |queue, FullQueue { resume_usage, streams }| {
                let has_refusal = || {
                    !refused.is_empty() && streams.iter().any(|stream| refused.contains_key(stream))
                };
                let is_draining = match has_ready_message(backlog, queue) {
                    true => !has_open_task(services, queue.0) || has_refusal(),
                    false => is_fully_claimed(backlog, queue) && has_refusal(),
                };
                !is_draining || !backlog.accounts.get_queue_usage(queue).has_reached(*resume_usage)
            });
        let mut streams: Vec<_> = drained_queues.flat_map(|(_, queue)| queue.streams).collect();
        self.full_queues = full_queues;

        self.check_refusals(backlog, services, &mut streams);
        let Self { refused, resuming, refusal_checks, unsent_grants, .. } = self;
        for stream in streams {
            if let Some(RefusedStream { first_id: id, .. }) = refused.swap_remove(&stream) {
                resuming
                    .insert(stream, ResumingStream { first_refused_id: id, last_refused_id: id });
                refusal_checks.set(stream, services.now().monotonic + REFUSAL_TIMEOUT);
            }
            unsent_grants.insert(stream);
        }
        for (link, id) in unsent_grants.drain(..).filter(|stream| !refused.contains_key(stream)) {
            services.context.io.send(link, RelayFrame::GrantCredit(id));
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.refusal_checks.next()
    }

    /// Appends the streams whose refusal has ended to `granted_streams`.
    fn check_refusals(
        &mut self,
        backlog: &Backlog,
        services: &mut Services,
        granted_streams: &mut Vec<LinkStream>,
    ) {
        let now = services.now().monotonic;
        while self.next_timeout().is_some_and(|time| time <= now)
            && services.context.io.budget.try_charge(REFUSAL_CHECKS, Cost::of_rows(2))
            && let Some(stream) = self.refusal_checks.pop_due(now)
        {
            let Some(refused) = self.refused.get(&stream) else {
                self.resuming.swap_remove(&stream);
                continue;
            };
            let is_still_refused = match &refused.cause {
                _ if lacks_disk_space(backlog, services, stream.1) => true,
                _ if refused.refused_at + REFUSAL_TIMEOUT <= now => false,
                FullResource::Queue => true,
                FullResource::Disk => false,
                FullResource::Account(demand) => self.lacks_capacity(backlog, services, demand),
            };
            if is_still_refused {
                self.refusal_checks.set(stream, now + REFUSAL_CHECK_INTERVAL);
            } else {
                granted_streams.push(stream);
            }
        }
    }

    fn check_refusal(&self, stream: LinkStream) -> Result<(), Refusal> {
        if self.refused.contains_key(&stream) { Err(Refusal::InboxFull) } else { Ok(()) }
    }

    fn withhold_credit(&mut self, backlog: &Backlog, queue: QueueKey, stream: LinkStream) {
        let Usage { message_count, byte_count } = backlog.accounts.get_queue_usage(&queue);
        let resume_usage =
            Usage { message_count: message_count / 2 + 1, byte_count: byte_count / 2 + 1 };
        let full_queue = FullQueue { resume_usage, streams: HashSet::default() };
        self.full_queues.entry(queue).or_insert(full_queue).streams.insert(stream);
    }

    /// The cause of the stream's first refusal stays, because the hub repeats that message first.
    fn refuse_stream(
        &mut self,
        services: &Services,
        stream: LinkStream,
        first_id: MessageId,
        cause: FullResource,
    ) {
        let Self { refused, refusal_checks, .. } = self;
        let refused_at = services.now().monotonic;
        refused.entry(stream).or_insert(RefusedStream { cause, refused_at, first_id });
        refusal_checks.set_if_earlier(stream, refused_at + REFUSAL_CHECK_INTERVAL);
    }
}

/// A full disk still opens the messages without which accepted work may never finish.
fn lacks_disk_space(backlog: &Backlog, services: &Services, stream: StreamId) -> bool {
    let store = services.store();
    store.is_disk_full()
        && !(store.can_use_reserve(ReservePurpose::Completion, MAX_SMALL_ITEM_BYTES)
            && may_await_stream(backlog, services, stream))
}

/// Whether `stream` may have a new copy of a stored message, its predecessor, or an open task's update.
fn may_await_stream(backlog: &Backlog, services: &Services, stream: StreamId) -> bool {
    backlog.accounts.has_sender(stream.sender)
        || (has_open_task(services, stream.recipient) && is_pinned(services.store(), stream.sender))
}

/// A queue without a consumer keeps its credit up to the inbox's limits.
fn compute_credit(
    backlog: &Backlog,
    services: &Services,
    queue @ (agent, name): &QueueKey,
    sender: AgentId,
) -> Credit {
    let has_reached = |usage: Usage, percent| usage.has_reached(scale_capacity(services, percent));
    let has_consumer =
        || backlog.consumers.iter_subscribed_queues(*agent).any(|other| other == name);
    if !has_reached(backlog.accounts.total_usage(), SCARCE_CREDIT_PERCENT) || !has_consumer() {
        return Credit::Available;
    }
    let Some(next_key) = backlog.streams.get_first_ready(*agent, name) else {
        return Credit::Available;
    };
    let is_light_sender =
        !has_reached(backlog.accounts.get_sender_usage(sender), LIGHT_SENDER_PERCENT);
    if has_reached(
        backlog.accounts.get_queue_usage(queue),
        if is_light_sender { RESERVE_PERCENT } else { 100 },
    ) && !has_open_task(services, *agent)
    {
        return Credit::Exhausted;
    }
    match backlog.get_unfinished(services.store(), next_key) {
        Some(next) if next.copy.accepted_at + MAX_QUEUEING_DELAY <= services.now().wall => {
            Credit::Scarce
        }
        _ => Credit::Available,
    }
}

fn has_record(
    backlog: &Backlog,
    services: &Services,
    AcceptedMessage { header, .. }: &AcceptedMessage,
) -> bool {
    let key = InboxKey::from(header);
    backlog.get_unfinished(services.store(), key).is_some()
        || services.store().contains(&FINISHED, &key)
}

fn is_fully_claimed(backlog: &Backlog, queue: &QueueKey) -> bool {
    let claimed_count = backlog.accounts.count_claims(queue);
    claimed_count > 0 && claimed_count == backlog.accounts.get_queue_usage(queue).message_count
}

/// A message that awaits only a lookup counts, since it needs nothing from the mailbox.
fn has_ready_message(backlog: &Backlog, queue @ (agent, name): &QueueKey) -> bool {
    backlog.streams.get_first_ready(*agent, name).is_some()
        || backlog.pending_checks.contains_queue(queue)
}

fn has_open_task(services: &Services, agent: AgentId) -> bool {
    services.tasks.list_open_tasks(agent).next().is_some()
}
