//! Routes each task's updates to the consumer that owns the task.
//!
//! A stream holds the messages of many tasks. An update therefore leaves the stream for its owner,
//! both when it would block other consumers, and when it waits behind requests that no consumer can
//! take until a running task gets that update.
//!
//! An update would block others if its owner holds the request's claim, and is not polling when another
//! consumer reaches it. Only tasks' messages then pass it. If the owner dies, a cancellation fails as
//! `task_ended`.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use zoweave_client::types::{ApiError, ErrorCode, TaskRole};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{FailureReason, MessageId, Name};
use zoweave_runtime::Store;

use super::Backlog;
use crate::messaging::inbox::tables::{
    InboxKey, InboxMessage, Lease, State, TASK_OWNERS, TaskOwner, TaskStream,
};
use crate::messaging::services::Services;
use crate::messaging::tasks::{record_attempt, record_request_end};

/// A cancellation is its task's last message, and counts even while earlier ones are missing.
const CANCELLATION_ORDINAL: u64 = u64::MAX;

/// An update's task, ordinal and id.
type UpdateKey = (TaskStream, u64, MessageId);

#[derive(Default)]
pub struct TaskRoutes {
    /// The rows of [`TASK_OWNERS`].
    owners: HashMap<TaskStream, Option<TaskOwner>>,
    /// The unfinished updates that have an ordinal.
    updates: BTreeMap<UpdateKey, UpdateStatus>,
    /// The unfinished requests that have opened their task, and whether each is suspended.
    requests: HashMap<TaskStream, (MessageId, bool)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum UpdateStatus {
    InStream,
    AwaitingOwner,
    Claimed,
}

impl TaskRoutes {
    pub fn iter_cancellations(&self, stream: TaskStream) -> impl Iterator<Item = InboxKey> {
        (self.updates.range(build_range(stream, CANCELLATION_ORDINAL)))
            .map(move |(&(_, _, id), _)| stream.to_message_key(id))
    }

    pub fn is_owned(&self, stream: TaskStream) -> bool {
        self.get_owner(stream).is_some()
    }

    pub(super) fn remove_update(&mut self, key: InboxKey, message: &InboxMessage) {
        if let Some(update_key) = build_update_key(key, message) {
            self.updates.remove(&update_key);
        } else if let Some(stream) = message.get_opened_task(key) {
            self.requests.swap_remove(&stream);
        }
    }

    pub fn set_lease_duration(&mut self, store: &mut Store, stream: TaskStream, duration_ms: u64) {
        if let Some(Some(owner)) = self.owners.get_mut(&stream) {
            owner.lease.duration_ms = duration_ms;
            store.put(&TASK_OWNERS, &stream, &Some(owner.clone()));
        }
    }

    pub fn count_unclaimed(&self, stream: TaskStream) -> usize {
        self.iter_unclaimed(stream).count()
    }

    pub fn iter_claimed(&self, stream: TaskStream) -> impl Iterator<Item = InboxKey> {
        (self.updates.range(build_range(stream, 0)))
            .filter(|(_, status)| **status == UpdateStatus::Claimed)
            .map(move |(&(_, _, id), _)| stream.to_message_key(id))
    }

    pub fn iter_unclaimed(
        &self,
        stream: TaskStream,
    ) -> impl Iterator<Item = (InboxKey, UpdateStatus)> {
        (self.updates.range(build_range(stream, 0)))
            .map(move |(&(_, _, id), &status)| (stream.to_message_key(id), status))
            .filter(|(_, status)| *status != UpdateStatus::Claimed)
    }

    /// Returns the task's request, unless that is finished.
    pub fn get_request(&self, stream: TaskStream) -> Option<InboxKey> {
        self.requests.get(&stream).map(|(id, _)| stream.to_message_key(*id))
    }

    pub fn get_suspended_request(&self, stream: TaskStream) -> Option<InboxKey> {
        let (id, is_suspended) = self.requests.get(&stream)?;
        is_suspended.then(|| stream.to_message_key(*id))
    }

    pub fn get_owner(&self, stream: TaskStream) -> Option<&TaskOwner> {
        self.owners.get(&stream)?.as_ref()
    }
}

impl Backlog {
    /// Gives a task, which may have ended, to the consumer of a process that continues it.
    pub fn transfer_task(
        &mut self,
        services: &mut Services,
        stream: TaskStream,
        consumer: Name,
    ) -> Result<(), ApiError> {
        let lease = self.consumers.register_consumer(&consumer, services.now().monotonic)?;
        self.take_task_from_owner(services, stream, Some(&consumer))?;
        self.route_task(services, stream, false);
        self.set_owner(
            services.store_mut(),
            stream,
            Some(TaskOwner { consumer, lease, may_overtake: true }),
        );
        self.release_ended_task(services, stream);
        Ok(())
    }

    /// `new_owner` is absent for the readers of the task's transcript.
    pub(super) fn take_task_from_owner(
        &mut self,
        services: &mut Services,
        stream: TaskStream,
        new_owner: Option<&Name>,
    ) -> Result<(), ApiError> {
        self.acknowledge_transferred_request(services, stream, new_owner)?;
        // The new owner would otherwise get these updates after later ones, or never.
        for key in self.task_routes.iter_claimed(stream).collect::<Vec<_>>() {
            if let Some(mut message) = self.get_unfinished(services.store(), key)
                && matches!(&message.state, State::Claimed { consumer: holder, lease } if lease.redeliver && Some(holder) != new_owner)
            {
                message.failed_attempt_count += 1;
                self.return_to_stream(services, key, &mut message, State::Queued);
            }
        }
        Ok(())
    }

    /// The new owner continues what the request has started, so the former owner's death must neither
    /// fail the request nor start its handler again.
    fn acknowledge_transferred_request(
        &mut self,
        services: &mut Services,
        stream: TaskStream,
        new_owner: Option<&Name>,
    ) -> Result<(), ApiError> {
        let Some(key) = self.task_routes.get_request(stream) else { return Ok(()) };
        let Some(message) = self.get_unfinished(services.store(), key) else { return Ok(()) };
        let has_former_owner = match &message.state {
            State::Claimed { consumer, .. } if Some(consumer) == new_owner => false,
            State::Claimed { .. } if !self.streams.is_unseen_claim(key, &message) => true,
            _ => message.failed_attempt_count > 0,
        };
        if has_former_owner {
            // Until the hub's verdict, the claim may be one that a restore has brought back.
            if !services.is_attached(key.agent) {
                services.identity.prioritize_attach(key.agent);
                let message = format!("agent {} is not attached to its hub", key.agent);
                return Err(ApiError::new(ErrorCode::Unavailable, message));
            }
            self.acknowledge_message(services, key, message);
            services.identity.request_confirmation(services.context, key.agent);
        }
        Ok(())
    }

    /// Ends the ownership of a task that has ended, once its updates are finished.
    pub fn release_ended_task(&mut self, services: &mut Services, stream: TaskStream) {
        self.held_updates.schedule_task(stream);
        self.schedule_suspended_task(stream);
        if self.task_routes.owners.contains_key(&stream)
            && services.tasks.get_open_role(stream.key()).is_none()
            && self.task_routes.updates.range(build_range(stream, 0)).next().is_none()
        {
            self.release_task(services, stream);
        }
    }

    pub(super) fn load_task_owners(&mut self, store: &Store) {
        for (stream, owner) in store.scan(&TASK_OWNERS, .., usize::MAX) {
            self.index_owner(stream, owner);
        }
    }

    pub(super) fn index_task_update(&mut self, key: InboxKey, message: &InboxMessage) {
        self.task_routes.requests.extend(
            message.get_opened_task(key).map(|stream| (stream, (key.id, message.is_suspended()))),
        );
        let Some(update_key @ (stream, ..)) = build_update_key(key, message) else { return };
        let status = match message.state {
            State::Claimed { .. } => UpdateStatus::Claimed,
            State::AwaitingOwner { .. } => UpdateStatus::AwaitingOwner,
            _ => UpdateStatus::InStream,
        };
        self.task_routes.updates.insert(update_key, status);
        if let Some(owner) = self.task_routes.get_owner(stream) {
            self.consumers.notify_owner(&owner.consumer, stream);
            if owner.may_overtake
                && message.task_context.is_some_and(|task| task.role == TaskRole::Worker)
                && matches!(&message.state, State::Claimed { consumer, .. } if *consumer == owner.consumer)
                && let Some(position) = message.position
            {
                self.consumers.add_input_claim(&owner.consumer, position);
            }
        }
    }

    /// Makes a ready update wait for its task's owner, unless that is `consumer`. Returns whether it did.
    pub fn reserve_for_owner(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
        consumer: &Name,
    ) -> bool {
        let Some((stream, ..)) = build_update_key(key, message) else { return false };
        let follows_reserved_update = (self.task_routes.iter_unclaimed(stream).next())
            .is_some_and(|(first, status)| first != key && status == UpdateStatus::AwaitingOwner);
        let has_left_stream = match self.task_routes.owners.get(&stream) {
            None => return false,
            Some(Some(owner)) if owner.consumer == *consumer && !follows_reserved_update => {
                return false;
            }
            // If an owner without the request dies, `consumer` gets the update, before any later message.
            Some(owner) => owner.as_ref().is_none_or(|owner| owner.may_overtake),
        };
        self.set_state(
            services.store_mut(),
            key,
            message,
            State::AwaitingOwner { has_left_stream },
        );
        true
    }

    /// Makes the consumer that is claiming a worker's message the owner of its task.
    pub fn acquire_task(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &InboxMessage,
        consumer: &Name,
        lease: Lease,
    ) {
        let is_worker = message.task_context.is_some_and(|task| task.role == TaskRole::Worker);
        let Some(part) = message.copy.task.filter(|_| is_worker) else { return };
        let stream = key.to_task_stream(part);
        if !part.is_update() && message.count_failed_attempts() > 0 {
            record_attempt(
                services.store_mut(),
                stream.key(),
                message.count_failed_attempts() + 1,
                consumer,
            );
        }
        if self.task_routes.get_owner(stream).is_some() {
            return;
        }
        if !lease.owns_tasks {
            return self.release_task(services, stream);
        }
        let owner =
            TaskOwner { consumer: consumer.clone(), lease, may_overtake: !part.is_update() };
        self.set_owner(services.store_mut(), stream, Some(owner));
    }

    /// Holds a task's updates while its request is back in the queue.
    pub(super) fn vacate_task(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &InboxMessage,
    ) {
        if let Some(part) =
            message.copy.task.filter(|part| !part.is_update() && message.is_claimed())
        {
            self.set_owner(services.store_mut(), key.to_task_stream(part), None);
        }
    }

    pub(super) fn handle_finished_task_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &InboxMessage,
    ) {
        let Some(part) = message.copy.task else { return };
        let stream = key.to_task_stream(part);
        if !part.is_update() && message.failed_attempt_count > 0 {
            record_request_end(services.store_mut(), stream.key());
        }
        self.release_ended_task(services, stream);
        match self.task_routes.owners.get(&stream).filter(|_| !part.is_update()) {
            Some(Some(owner)) => {
                let owner = TaskOwner { may_overtake: false, ..owner.clone() };
                self.set_owner(services.store_mut(), stream, Some(owner));
            }
            Some(None) => self.release_task(services, stream),
            None => {}
        }
    }

    /// Lets any consumer claim the task's updates.
    pub fn release_task(&mut self, services: &mut Services, stream: TaskStream) {
        let Some(owner) = self.task_routes.owners.swap_remove(&stream) else { return };
        if let Some(owner) = owner {
            self.consumers.remove_task(&owner.consumer, stream);
        }
        services.store_mut().delete(&TASK_OWNERS, &stream);
        for (key, status) in self.task_routes.iter_unclaimed(stream).collect::<Vec<_>>() {
            if status == UpdateStatus::AwaitingOwner
                && let Some(mut message) = self.get_unfinished(services.store(), key)
            {
                // Later messages have passed the cancellation, and no handler is left to cancel.
                let is_result =
                    (message.task_context).is_some_and(|task| task.role == TaskRole::Requester);
                if message.is_cancellation() && !is_result && !message.blocks_successors() {
                    self.fail_message(services, key, message, FailureReason::TaskEnded);
                } else {
                    self.return_to_stream(services, key, &mut message, State::Queued);
                }
            }
        }
    }

    fn set_owner(&mut self, store: &mut Store, stream: TaskStream, owner: Option<TaskOwner>) {
        store.put(&TASK_OWNERS, &stream, &owner);
        self.index_owner(stream, owner);
    }

    fn index_owner(&mut self, stream: TaskStream, owner: Option<TaskOwner>) {
        if let Some(previous) = self.task_routes.get_owner(stream) {
            self.consumers.remove_task(&previous.consumer, stream);
        }
        if let Some(owner) = &owner {
            self.consumers.add_task(&owner.consumer, owner.lease, stream);
        }
        self.task_routes.owners.insert(stream, owner);
    }
}

fn build_update_key(key: InboxKey, message: &InboxMessage) -> Option<UpdateKey> {
    let part = message.copy.task.filter(|part| part.is_update() && !message.is_in_transcript())?;
    let ordinal = if message.is_cancellation() { CANCELLATION_ORDINAL } else { message.ordinal? };
    Some((key.to_task_stream(part), ordinal, key.id))
}

fn build_range(stream: TaskStream, min_ordinal: u64) -> RangeInclusive<UpdateKey> {
    (stream, min_ordinal, MessageId::MIN)..=(stream, u64::MAX, MessageId::MAX)
}
