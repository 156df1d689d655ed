//! Keeps a message from its next claim at its handler's request: for a delay, or until its task has input.
//!
//! The row in [`POSTPONEMENTS`] decides, and each claim checks it. So a start or a new copy may
//! return the message to its queue at any time.

use std::time::Duration;

use zoweave_client::types::TaskRole;
use zoweave_protocol::Timestamp;

use super::Backlog;
use crate::messaging::inbox::tables::{
    InboxKey, InboxMessage, POSTPONEMENTS, Postponement, State, TaskStream,
};
use crate::messaging::services::Services;
use crate::messaging::tasks::Transcript;

impl Backlog {
    /// Ends the claim of `message`. Without a `delay`, it is a request that waits for its task's input.
    pub fn postpone_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        mut message: InboxMessage,
        delay: Option<Duration>,
    ) {
        let count = services.store().get(&POSTPONEMENTS, &key).map_or(0, |row| row.count);
        let resume_at = delay.map(|delay| services.steady_time() + delay);
        let row = Postponement { count: count.saturating_add(1), resume_at };
        services.store_mut().put(&POSTPONEMENTS, &key, &row);
        if let Some(stream) = message.get_opened_task(key).filter(|_| delay.is_none()) {
            self.route_task(services, stream, true);
        }
        if !self.hold_postponed_message(services, key, &mut message) {
            self.return_to_stream(services, key, &mut message, State::Queued);
        }
    }

    /// Returns whether `message` must still wait. Only a task's request leaves its stream meanwhile.
    pub fn hold_postponed_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
    ) -> bool {
        let Some(resume_at) = check_postponement(services, key, message) else { return false };
        let state = match message.get_opened_task(key) {
            Some(_) => State::Suspended { has_timer: resume_at.is_some() },
            None => State::Delayed,
        };
        self.return_to_stream(services, key, message, state);
        if let Some(stream) = message.get_opened_task(key) {
            services.tasks.notify_readers(stream.key());
        }
        if let Some(time) = resume_at {
            let delay = time.duration_since(services.steady_time());
            self.delays.set(key, services.now().monotonic + delay);
        }
        true
    }

    /// Returns a suspended request to its queue if its task has input or has ended.
    pub(super) fn resume_request(&mut self, services: &mut Services, stream: TaskStream) {
        if let Some(key) = self.task_routes.get_suspended_request(stream)
            && let Some(mut message) = self.get_unfinished(services.store(), key)
            && check_postponement(services, key, &message).is_none()
        {
            self.return_to_stream(services, key, &mut message, State::Queued);
        }
    }
}

/// Returns the [`Postponement::resume_at`] of a message that must still wait.
fn check_postponement(
    services: &mut Services,
    key: InboxKey,
    message: &InboxMessage,
) -> Option<Option<Timestamp>> {
    let row = message.get_postponement(services.store(), key)?;
    let task = message.get_opened_task(key).map(TaskStream::key);
    if task.is_some_and(|task| services.tasks.get_open_role(task).is_none()) {
        return None;
    }
    if let Some(time) = row.resume_at {
        return (services.steady_time() < time).then_some(Some(time));
    }
    if !Transcript::load_for_role(services.store(), task?, TaskRole::Worker).has_unread_input() {
        return Some(None);
    }
    // A redelivery must not wait for further input.
    let row = Postponement { resume_at: Some(Timestamp::default()), ..row };
    services.store_mut().put(&POSTPONEMENTS, &key, &row);
    None
}
