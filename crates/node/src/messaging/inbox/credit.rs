//! Gives each stream credit, so that a backlog that the inbox cannot use stays in the mailbox.
//!
//! There it costs the node's other streams nothing. A queue that has messages but no ready one
//! never withholds credit: what it needs, such as a lost predecessor, may be anywhere in the mailbox.
//! The same holds for the answer that an open task awaits, up to the inbox's limits.

use std::time::Duration;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::RelayFrame;
use zoweave_protocol::wire::relay::{
    Credit, MAX_QUEUEING_DELAY, Refusal, StreamId, TransferAnswer,
};
use zoweave_protocol::{AgentId, Instant};
use zoweave_runtime::LinkId;

use super::Inbox;
use super::accounts::{QueueKey, build_finished_root};
use super::backpressure::scale_capacity;
use super::tables::{FINISHED, InboxKey};
use crate::messaging::services::Services;
use crate::messaging::transport::AcceptedMessage;
use crate::messaging::usage::Usage;

/// Thresholds in percent of a queue's capacity. From this total of all queues on, credit is scarce.
const SCARCE_CREDIT_PERCENT: u64 = 25;
/// A full queue still gives credit to senders below the first size, up to the second.
const LIGHT_SENDER_PERCENT: u64 = 2;
const RESERVE_PERCENT: u64 = 200;
/// Freed disk space causes no input, so the node polls for it.
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Credit belongs to a link, and both ends reset it with the link.
type LinkStream = (LinkId, StreamId);

#[derive(Default)]
pub(super) struct WithheldCredit {
    full_queues: HashMap<QueueKey, FullQueue>,
    /// The streams that were refused for the space that others take.
    awaiting_space: HashSet<LinkStream>,
    last_space_check: SpaceCheck,
    /// The streams of both kinds that had a refusal. Their messages in transit are refused too, so
    /// that none overtakes the first.
    refused: HashSet<LinkStream>,
}

struct FullQueue {
    /// Credit returns below this usage.
    resume_usage: Usage,
    streams: HashSet<LinkStream>,
}

#[derive(Default)]
struct SpaceCheck {
    time: Instant,
    available_bytes: u64,
    message_count: u64,
    finished_count: u64,
}

impl Inbox {
    /// Checks whether a message of `stream` is worth opening.
    pub fn admit_stream(&mut self, services: &Services, stream: LinkStream) -> Result<(), Refusal> {
        if services.store().is_disk_full() {
            self.await_space(services, stream);
        }
        if self.withheld_credit.refused.contains(&stream) {
            Err(Refusal::InboxFull)
        } else {
            Ok(())
        }
    }

    /// Records a message unless the hub should keep it, and returns the answer for the hub.
    pub fn receive_message(
        &mut self,
        services: &mut Services,
        stream: LinkStream,
        accepted: AcceptedMessage,
    ) -> TransferAnswer {
        let queue = (accepted.header.recipient, accepted.content.queue.clone());
        if self.exceeds_limit(services, &accepted) && !self.has_record(services, &accepted) {
            if self.has_ready_message(&queue) || self.is_fully_claimed(&queue) {
                self.withhold_credit(queue.clone(), stream);
                self.withheld_credit.refused.insert(stream);
            } else if self.get_queue_usage(&queue).message_count == 0 {
                self.await_space(services, stream);
            }
        }
        if self.withheld_credit.refused.contains(&stream) {
            return TransferAnswer::Refused(Refusal::InboxFull);
        }
        self.record_message(services, accepted);
        let credit = self.compute_credit(services, &queue, stream.1.sender);
        if credit == Credit::Exhausted {
            self.withhold_credit(queue, stream);
        }
        TransferAnswer::Accepted(credit)
    }

    pub fn reset_credit(&mut self, link: LinkId) {
        let WithheldCredit { full_queues, awaiting_space, refused, .. } = &mut self.withheld_credit;
        let sets = full_queues.values_mut().map(|queue| &mut queue.streams);
        sets.chain([awaiting_space, refused]).for_each(|set| set.retain(|stream| stream.0 != link));
        full_queues.retain(|_, queue| !queue.streams.is_empty());
    }

    pub(super) fn grant_credit(&mut self, services: &mut Services) {
        let mut full_queues = std::mem::take(&mut self.withheld_credit.full_queues);
        let drained_queues =
            full_queues.extract_if(.., |queue, FullQueue { resume_usage, streams }| {
                let has_refusal = || !streams.is_disjoint(&self.withheld_credit.refused);
                let is_draining = match self.has_ready_message(queue) {
                    true => !has_open_task(services, queue.0) || has_refusal(),
                    false => self.is_fully_claimed(queue) && has_refusal(),
                };
                !is_draining || !self.get_queue_usage(queue).has_reached(*resume_usage)
            });
        let mut streams: Vec<_> = drained_queues.flat_map(|(_, queue)| queue.streams).collect();
        self.withheld_credit.full_queues = full_queues;

        if self.next_space_check().is_some_and(|time| time <= services.now().monotonic) {
            let check = self.measure_space(services);
            let WithheldCredit { awaiting_space, last_space_check: last, .. } =
                &mut self.withheld_credit;
            if check.available_bytes > last.available_bytes
                || check.message_count < last.message_count
                || check.finished_count < last.finished_count
            {
                streams.extend(awaiting_space.drain(..));
            }
            *last = check;
        }
        for stream @ (link, id) in streams {
            self.withheld_credit.refused.swap_remove(&stream);
            services.context.io.send(link, RelayFrame::GrantCredit(id));
        }
    }

    pub(super) fn next_space_check(&self) -> Option<Instant> {
        let WithheldCredit { awaiting_space, last_space_check, .. } = &self.withheld_credit;
        (!awaiting_space.is_empty()).then(|| last_space_check.time + SPACE_CHECK_INTERVAL)
    }

    /// A queue without a consumer keeps its credit up to the inbox's limits.
    fn compute_credit(
        &self,
        services: &Services,
        queue @ (agent, name): &QueueKey,
        sender: AgentId,
    ) -> Credit {
        let has_reached =
            |usage: Usage, percent| usage.has_reached(scale_capacity(services, percent));
        let has_consumer =
            || self.consumers.iter_subscribed_queues(*agent).any(|other| other == name);
        if !has_reached(self.total_usage(), SCARCE_CREDIT_PERCENT) || !has_consumer() {
            return Credit::Available;
        }
        let Some(next_key) = self.get_first_ready(*agent, name) else { return Credit::Available };
        let is_light_sender =
            !has_reached(self.accounts.senders.get_usage(&sender), LIGHT_SENDER_PERCENT);
        if has_reached(
            self.get_queue_usage(queue),
            if is_light_sender { RESERVE_PERCENT } else { 100 },
        ) && !has_open_task(services, *agent)
        {
            return Credit::Exhausted;
        }
        match self.get_unfinished(services.store(), next_key) {
            Some(next) if next.copy.accepted_at + MAX_QUEUEING_DELAY <= services.now().wall => {
                Credit::Scarce
            }
            _ => Credit::Available,
        }
    }

    fn withhold_credit(&mut self, queue: QueueKey, stream: LinkStream) {
        let Usage { message_count, byte_count } = self.get_queue_usage(&queue);
        let resume_usage =
            Usage { message_count: message_count / 2 + 1, byte_count: byte_count / 2 + 1 };
        let full_queue = FullQueue { resume_usage, streams: HashSet::default() };
        self.withheld_credit.full_queues.entry(queue).or_insert(full_queue).streams.insert(stream);
    }

    fn await_space(&mut self, services: &Services, stream: LinkStream) {
        if self.withheld_credit.awaiting_space.is_empty() {
            self.withheld_credit.last_space_check = self.measure_space(services);
        }
        self.withheld_credit.awaiting_space.insert(stream);
        self.withheld_credit.refused.insert(stream);
    }

    fn measure_space(&self, services: &Services) -> SpaceCheck {
        SpaceCheck {
            time: services.now().monotonic,
            available_bytes: services.store().available_bytes(),
            message_count: self.total_usage().message_count,
            finished_count: services.store().get_usage(&build_finished_root()).item_count,
        }
    }

    fn has_record(
        &self,
        services: &Services,
        AcceptedMessage { header, .. }: &AcceptedMessage,
    ) -> bool {
        let key =
            InboxKey { agent: header.recipient, sender: header.sender, id: header.message_id };
        self.get_unfinished(services.store(), key).is_some()
            || services.store().contains(&FINISHED, &key)
    }

    fn is_fully_claimed(&self, queue: &QueueKey) -> bool {
        let claimed_count = self.accounts.claims.get_usage(queue).message_count;
        claimed_count > 0 && claimed_count == self.get_queue_usage(queue).message_count
    }

    fn has_ready_message(&self, (agent, name): &QueueKey) -> bool {
        self.get_first_ready(*agent, name).is_some()
    }

    fn get_queue_usage(&self, queue: &QueueKey) -> Usage {
        self.accounts.queues.get_usage(queue)
    }
}

fn has_open_task(services: &Services, agent: AgentId) -> bool {
    services.tasks.list_open_tasks(agent).next().is_some()
}
