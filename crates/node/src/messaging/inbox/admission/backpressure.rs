//! Keeps one sender or hub from taking the space of all others.
//!
//! A sender may hold at most as many bytes as the disk has available, a hub twice and all hubs four times
//! as many. Each share is smaller by an eighth of that space, except for a message that has a consumer and
//! all its predecessors.

use zoweave_client::types::TaskRole;
use zoweave_protocol::{HubId, Instant, Name, TaskId};
use zoweave_runtime::store::{MAX_SMALL_ITEM_BYTES, ReservePurpose};
use zoweave_runtime::token_bucket::Rate;

use super::{Admission, has_record};
use crate::messaging::inbox::arrival::build_link;
use crate::messaging::inbox::backlog::{Backlog, build_finished_account};
use crate::messaging::inbox::tables::{InboxKey, Link, TaskStream};
use crate::messaging::services::Services;
use crate::messaging::tasks::Transcript;
use crate::messaging::transport::AcceptedMessage;
use crate::messaging::usage::Usage;

/// The counterpart of `inbox_capacity` for large payloads.
const CAPACITY_BYTES: u64 = 256 << 20;
/// An agent's limit in percent of the capacity.
const LIMIT_PERCENT: u64 = 6400;
/// The shares of that limit, in quarters. A queue with a consumer gets one more.
const SENDER_QUARTERS: u64 = 2;
const SENDER_HUB_QUARTERS: u64 = 3;
const RECIPIENT_QUARTERS: u64 = 4;
/// The bytes of new messages that may use the disk's reserve because a task's update may follow them.
/// The rest of the reserve stays available for the updates themselves.
const PREDECESSOR_RATE: Rate = Rate { tokens_per_second: 64, burst_tokens: 1 << 20 };
/// What the rows of such a message add to its body.
const PREDECESSOR_OVERHEAD_BYTES: u64 = 1024;

/// What the limits depend on, so that a refused message can be checked again without its payload.
pub(super) struct InboxDemand {
    key: InboxKey,
    hub: HubId,
    queue: Option<Name>,
    link: Link,
    updated_task: Option<TaskId>,
    ends_task: bool,
    size_bytes: u64,
}

impl From<&AcceptedMessage> for InboxDemand {
    fn from(AcceptedMessage { header, sender, content, .. }: &AcceptedMessage) -> Self {
        Self {
            key: InboxKey::from(header),
            hub: sender.home,
            queue: content.queue.clone(),
            link: build_link(header, content),
            updated_task: (content.task.filter(|part| part.is_update()))
                .map(|part| part.compute_task_id(header.sender, header.message_id)),
            ends_task: content
                .task
                .and_then(|part| part.state())
                .is_some_and(|state| state.is_terminal()),
            size_bytes: content.body.size_bytes().into(),
        }
    }
}

impl Admission {
    pub fn exceeds_limit(
        &self,
        backlog: &Backlog,
        services: &Services,
        message: &AcceptedMessage,
    ) -> bool {
        self.lacks_capacity(backlog, services, &message.into())
    }

    /// A refusal holds back the whole stream. So a small message from the peer of an open task may use
    /// the disk's reserve, within [`PREDECESSOR_RATE`].
    pub(super) fn lacks_capacity(
        &self,
        backlog: &Backlog,
        services: &Services,
        demand: &InboxDemand,
    ) -> bool {
        let may_precede_update = || {
            demand.size_bytes <= MAX_SMALL_ITEM_BYTES
                && services.tasks.has_open_task_with(demand.key.sender)
                && (self.predecessor_budget).has_tokens(PREDECESSOR_RATE, services.now().monotonic)
        };
        exceeds_shares(backlog, services, demand, false)
            && (!may_precede_update() || exceeds_shares(backlog, services, demand, true))
    }

    /// Returns the bytes to charge to [`PREDECESSOR_RATE`], if only that admits `message`.
    pub fn compute_reserve_charge(
        &self,
        backlog: &Backlog,
        services: &Services,
        message: &AcceptedMessage,
    ) -> Option<u64> {
        let is_charged = services.store().is_disk_nearly_full()
            && exceeds_shares(backlog, services, &message.into(), false)
            && !self.exceeds_limit(backlog, services, message)
            && !has_record(backlog, services, message);
        is_charged
            .then(|| u64::from(message.content.body.size_bytes()) + PREDECESSOR_OVERHEAD_BYTES)
    }

    pub fn charge_reserve(&mut self, now: Instant, byte_count: u64) {
        self.predecessor_budget.take_tokens(PREDECESSOR_RATE, now, byte_count);
    }
}

/// A message that no consumer can reach gets only part of each share, and leaves the rest to others.
///
/// The first message of a stream is exempt while its consumer has nothing else to claim. It is
/// soon finished, and may be the predecessor for which the stored messages wait. Like the update of an
/// open task, it may then use the disk's reserve.
fn exceeds_shares(
    backlog: &Backlog,
    services: &Services,
    demand: &InboxDemand,
    may_precede_update: bool,
) -> bool {
    let InboxDemand { key, hub, ref queue, link, updated_task, ends_task, size_bytes } = *demand;
    let (InboxKey { agent, sender, .. }, store) = (key, services.store());
    let has_consumer = backlog.consumers.iter_subscribed_queues(agent).any(|other| other == queue);
    let follows_gap = || backlog.follow_links(services, key, link, &mut None).is_some();
    let is_exempt = has_consumer
        && link.predecessor.is_none()
        && backlog.streams.get_first_ready(agent, queue).is_none();
    let has_waiting_message = || {
        let queue = (agent, queue.clone());
        backlog.accounts.has_sender(sender)
            && backlog.accounts.count_claims(&queue)
                < backlog.accounts.get_queue_usage(&queue).message_count
    };
    let updates_open_task =
        || updated_task.is_some_and(|id| services.tasks.get_open_role((agent, id)).is_some());
    let purpose = match ends_task && updates_open_task() {
        true => ReservePurpose::Completion,
        false => ReservePurpose::Progress,
    };
    let uses_reserve = store.can_use_reserve(purpose, size_bytes)
        && (may_precede_update || updates_open_task() || (is_exempt && has_waiting_message()));
    if !uses_reserve
        && store.check_admission(&build_finished_account(hub, sender), size_bytes).is_err()
    {
        return true;
    }
    // Other workers' unread output must not stop a task whose reader has read all of its own.
    let is_awaited_output = || {
        updated_task.is_some_and(|id| {
            services.tasks.get_open_role((agent, id)) == Some(TaskRole::Requester)
                && !backlog.held_updates.has_unread(TaskStream::new((agent, id), sender))
                && Transcript::load(store, (agent, id)).header.has_readers
                && !follows_gap()
        })
    };
    if is_exempt {
        return false;
    }
    let shares = [
        (backlog.accounts.get_sender_usage(sender), SENDER_QUARTERS),
        (backlog.accounts.get_hub_usage(hub), SENDER_HUB_QUARTERS),
        (backlog.accounts.get_recipient_usage(agent), RECIPIENT_QUARTERS),
    ];
    let exceeds_share = |extra_quarters, headroom_bytes| {
        shares.iter().any(|(usage, quarters)| {
            usage.has_reached(scale_capacity(
                services,
                LIMIT_PERCENT / 4 * (quarters + extra_quarters),
            ))
        }) || (!uses_reserve
            && backlog
                .accounts
                .check_disk_share(store, hub, sender, size_bytes + headroom_bytes)
                .is_err())
    };
    exceeds_share(0, store.available_bytes() / 8)
        && (!has_consumer || exceeds_share(1, 0) || follows_gap())
        && !is_awaited_output()
}

/// Returns whether the sender's dead letters and deduplication records cannot grow by `size_bytes`.
pub fn exceeds_finished_share(
    services: &Services,
    message: &AcceptedMessage,
    size_bytes: u64,
) -> bool {
    let account = build_finished_account(message.sender.home, message.header.sender);
    services.store().check_admission(&account, size_bytes).is_err()
}

pub(super) fn scale_capacity(services: &Services, percent: u64) -> Usage {
    Usage {
        message_count: (services.context.config.inbox_capacity * percent).div_ceil(100),
        byte_count: CAPACITY_BYTES * percent / 100,
    }
}
