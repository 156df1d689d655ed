//! Claims a task's updates for the consumer that owns the task.

use zoweave_client::types::TaskRole;
use zoweave_client::types::limits::MAX_BATCH_ITEMS;
use zoweave_protocol::Name;

use super::Dispatcher;
use crate::messaging::inbox::backlog::{Backlog, UpdateStatus, try_charge_claim};
use crate::messaging::inbox::tables::{InboxKey, InboxMessage, State, TaskStream};
use crate::messaging::inbox::task_effects::belongs_to_other_task;
use crate::messaging::services::Services;

impl Dispatcher {
    /// Claims the updates that are reserved for the consumer. With `may_overtake`, it also
    /// claims those that wait behind other messages.
    pub(super) fn claim_task_updates(
        &mut self,
        backlog: &mut Backlog,
        services: &mut Services,
        name: &Name,
        may_overtake: bool,
    ) {
        let Some(consumer) = backlog.consumers.get_mut(name) else { return };
        // A closing consumer would get each update again that it releases.
        if consumer.is_closing() {
            if consumer.claims.is_empty() {
                for stream in consumer.tasks.clone() {
                    backlog.release_task(services, stream);
                }
            }
            return;
        }
        let routes = &backlog.task_routes;
        consumer.notified_tasks.retain(|stream| routes.iter_unclaimed(*stream).next().is_some());
        for stream in consumer.notified_tasks.clone() {
            while let Some((key, message)) =
                find_claimable_update(backlog, services, name, stream, may_overtake)
                && try_charge_claim(services)
            {
                self.claim_message(backlog, services, key, message, name);
            }
        }
    }
}

fn find_claimable_update(
    backlog: &Backlog,
    services: &Services,
    name: &Name,
    stream: TaskStream,
    may_overtake: bool,
) -> Option<(InboxKey, InboxMessage)> {
    let consumer = backlog.consumers.get(name).filter(|consumer| consumer.covers(stream.agent))?;
    let max_in_flight = consumer.poll?.max_in_flight;
    let role = services.tasks.get_open_role(stream.key());
    // The unread input of one task must not stop the handlers of others.
    let is_exempt = (backlog.task_routes.get_owner(stream)?.may_overtake || max_in_flight == 0)
        && (consumer.claims.len() < max_in_flight + MAX_BATCH_ITEMS
            || (role == Some(TaskRole::Worker)
                && backlog.task_routes.iter_claimed(stream).count() < MAX_BATCH_ITEMS));
    let is_allowed = |status| match status {
        UpdateStatus::AwaitingOwner => is_exempt || consumer.has_demand_for(stream.agent),
        _ => is_exempt && may_overtake,
    };
    let (key, message) = (backlog.task_routes.iter_unclaimed(stream))
        .take_while(|(_, status)| is_allowed(*status) && services.is_attached(stream.agent))
        .map_while(|(key, _)| Some((key, backlog.get_unfinished(services.store(), key)?)))
        // The update of a later task with this id must not overtake that task's request.
        .find(|(key, message)| {
            matches!(message.state, State::AwaitingOwner { .. })
                || !belongs_to_other_task(services, *key, message)
        })?;
    let is_claimable = match message.state {
        // A worker's cancellation must not end the task before its earlier updates arrive.
        _ if message.ordinal.is_none() && role == Some(TaskRole::Requester) => false,
        State::AwaitingOwner { .. } => true,
        State::AwaitingCopy | State::Stranded { .. } | State::Delayed | State::AwaitingFile => {
            false
        }
        // A consumer that can take the earlier messages gets the update after them.
        _ => !consumer.has_demand_in(key.agent, &message.copy.queue),
    };
    is_claimable.then_some((key, message))
}
