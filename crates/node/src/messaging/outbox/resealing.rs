//! Tracks how far a rotated agent has replaced the copies that hubs hold under its revoked key.
//!
//! Recipients discard those copies. The rotation's reply and a graceful stop therefore wait while
//! the replacement makes progress.

use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AgentId, Instant, MessageId};
use zoweave_runtime::scheduling::Job;
use zoweave_runtime::{Store, Timers};

use super::Outbox;
use super::stream::{Stream, StreamKey};
use super::tables::PENDING;
use crate::Event;
use crate::identity::keys::ResealingState;
use crate::messaging::inbox::ReceiptResealing;
use crate::messaging::services::Services;
use crate::messaging::transport::Transmitter;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Without progress for this long, the streams wait for credit, a lookup or the hub.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Resealing {
    /// The agents that have attached since the last flush.
    pub attached_agents: Vec<AgentId>,
    backlogs: HashMap<AgentId, Backlog>,
    pub timers: Timers<AgentId>,
}

/// The messages that an agent had pending at its attach.
struct Backlog {
    /// The unfinished streams, each with its last such message.
    streams: Vec<(StreamKey, MessageId)>,
    end_position: u64,
    /// Of the streams' first messages without an answered copy.
    position_sum: u64,
    progressed_at: Instant,
}

impl Resealing {
    pub fn remove_agent(&mut self, agent: AgentId) {
        self.backlogs.swap_remove(&agent);
        self.timers.cancel(&agent);
    }
}

impl Outbox {
    /// An agent without pending messages at its rotation has no copy to replace.
    pub fn skip_empty_resealing(&self, services: &mut Services, agent: AgentId) {
        if !self.has_messages_from(agent) {
            services.identity.keys[agent].resealing = ResealingState::Complete;
        }
    }

    pub fn track_resealing(
        &mut self,
        services: &mut Services,
        transmitter: &Transmitter,
        receipts: &ReceiptResealing,
    ) {
        let (now, Resealing { attached_agents, backlogs, timers }) =
            (services.now().monotonic, &mut self.resealing);
        for agent in attached_agents.drain(..) {
            if services.identity.keys[agent].resealing != ResealingState::Complete {
                let keys = self.streams.list_from_agent(agent).into_iter();
                let find_tail = |key| self.streams.get(&key)?.tail.map(|tail| (key, tail));
                let (streams, end_position) =
                    (keys.filter_map(find_tail).collect(), self.next_position);
                backlogs.insert(
                    agent,
                    Backlog { streams, end_position, position_sum: 0, progressed_at: now },
                );
                timers.set(agent, now);
            }
        }
        while let Some(agent) =
            timers.pop_due_within_budget(services.context.io, Job("resealing checks"), 1)
        {
            let backlog = &mut backlogs[&agent];
            let (is_attached, mut position_sum) = (services.is_attached(agent), 0);
            backlog.streams.retain(|(key, last)| {
                let position = self.streams.get_mut(key).and_then(|stream| {
                    stream.find_unreplaced_copy(
                        services.store(),
                        transmitter,
                        (agent, *last),
                        backlog.end_position,
                    )
                });
                position.inspect(|position| position_sum += position).is_some()
            });
            if std::mem::replace(&mut backlog.position_sum, position_sum) != position_sum {
                backlog.progressed_at = now;
            }
            if let Some(time) = receipts.get_progress_time(agent) {
                backlog.progressed_at = backlog.progressed_at.max(time);
            }
            // A detach can lose unanswered copies, and the next attach starts again.
            let state = match is_attached {
                true if backlog.streams.is_empty() && !receipts.is_unfinished(agent) => {
                    ResealingState::Complete
                }
                true if backlog.progressed_at + STALL_TIMEOUT <= now => ResealingState::Stalled,
                _ => ResealingState::Running,
            };
            match state {
                ResealingState::Running if is_attached => timers.set(agent, now + CHECK_INTERVAL),
                ResealingState::Stalled => timers.set(agent, now + STALL_TIMEOUT),
                _ => drop(backlogs.swap_remove(&agent)),
            }
            if std::mem::replace(&mut services.identity.keys[agent].resealing, state) != state {
                services.context.emit(Event::AgentStatusChanged { agent });
            }
        }
    }
}

impl Stream {
    /// Returns the position of a transmitted message below `end_position` whose new copy is unsent
    /// or unanswered. `last` is the last message below it.
    fn find_unreplaced_copy(
        &mut self,
        store: &Store,
        transmitter: &Transmitter,
        (agent, mut last): (AgentId, MessageId),
        end_position: u64,
    ) -> Option<u64> {
        let next = self.peek_next(store, agent).filter(|(_, next)| next.position < end_position);
        if let Some((id, next)) = next {
            if next.recipient_sequence_number.is_some() {
                return Some(next.position);
            }
            last = self.get_previous(id, &next)?;
        }
        let message = store.get(&PENDING, &(agent, last))?;
        transmitter
            .is_unanswered(message.build_envelope_key((agent, last)))
            .then_some(message.position)
    }
}
