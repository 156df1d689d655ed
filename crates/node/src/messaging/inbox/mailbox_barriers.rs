//! After an attach, holds a sender's task requests until its mail from the mailbox has arrived,
//! since that can include their cancellations.

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::send_identity::SendIdentity;
use zoweave_protocol::wire::RelayFrame;
use zoweave_protocol::wire::relay::{MAILBOX_BARRIER_TIMEOUT, StreamId};
use zoweave_protocol::{AgentId, HubId, Instant, Now};
use zoweave_runtime::LinkId;

use super::tables::InboxKey;
use crate::messaging::services::Services;

#[derive(Default)]
pub(super) struct MailboxBarriers(HashMap<AgentId, AgentBarriers>);

struct AgentBarriers {
    attached_at: Instant,
    /// The last arrival of a message that was sent before the attach, or else `attached_at`.
    last_backlog_at: Instant,
    /// For each sender whose barrier was requested, whether the hub has answered.
    answers: HashMap<AgentId, bool>,
}

impl AgentBarriers {
    fn is_sent_before_attach(&self, send: Option<SendIdentity>, now: Now) -> bool {
        let attach_age = now.monotonic.duration_since(self.attached_at);
        send.is_none_or(|send| now.wall.duration_since(send.accepted_at) > attach_age)
    }

    fn is_active(&self, now: Instant) -> bool {
        now < self.last_backlog_at + MAILBOX_BARRIER_TIMEOUT
    }
}

impl MailboxBarriers {
    pub fn remove_agent(&mut self, agent: AgentId) {
        self.0.swap_remove(&agent);
    }

    pub fn reset_barriers(&mut self, agent: AgentId, now: Instant) {
        let answers = HashMap::default();
        self.0.insert(agent, AgentBarriers { attached_at: now, last_backlog_at: now, answers });
    }

    /// Keeps the barriers of `agent` active while new messages from before its attach arrive.
    pub fn record_arrival(&mut self, agent: AgentId, send: Option<SendIdentity>, now: Now) {
        if let Some(barriers) = self.0.get_mut(&agent)
            && barriers.is_active(now.monotonic)
            && barriers.is_sent_before_attach(send, now)
        {
            barriers.last_backlog_at = now.monotonic;
        }
    }

    /// Spares the request `key` a round trip and a commit, unless its sender may have queued a cancellation.
    pub fn record_empty_mailbox(&mut self, key: InboxKey, send: Option<SendIdentity>, now: Now) {
        if let Some(barriers) = self.0.get_mut(&key.agent)
            && now.monotonic < barriers.attached_at + MAILBOX_BARRIER_TIMEOUT
            && !barriers.is_sent_before_attach(send, now)
        {
            barriers.answers.entry(key.sender).or_insert(true);
        }
    }

    /// Returns whether the request `key` may be claimed, and otherwise asks the hub once.
    pub fn try_pass_barrier(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        sender_hub: HubId,
        send: Option<SendIdentity>,
    ) -> bool {
        let InboxKey { agent: recipient, sender, .. } = key;
        let now = services.now();
        let Some(barriers) =
            self.0.get_mut(&recipient).filter(|barriers| barriers.is_active(now.monotonic))
        else {
            self.0.swap_remove(&recipient);
            return true;
        };
        // A long backlog in one queue must not delay the new requests of the sender's other queues.
        if now.monotonic >= barriers.attached_at + MAILBOX_BARRIER_TIMEOUT
            && !barriers.is_sent_before_attach(send, now)
        {
            return true;
        }
        let Some(attached) = services.identity.get_attached(recipient) else { return false };
        *barriers.answers.entry(sender).or_insert_with(|| {
            let stream = StreamId {
                sender,
                sender_hub,
                recipient,
                recipient_hub: attached.hub,
                queue_tag: 0,
            };
            services.context.io.send(attached.link, RelayFrame::MailboxBarrier(stream));
            false
        })
    }

    /// Returns whether the hub has answered a barrier that was requested.
    pub fn record_answer(&mut self, services: &Services, link: LinkId, stream: StreamId) -> bool {
        if services.identity.get_attached(stream.recipient).is_some_and(|agent| agent.link == link)
            && let Some(barriers) = self.0.get_mut(&stream.recipient)
            && let Some(is_answered) = barriers.answers.get_mut(&stream.sender)
        {
            *is_answered = true;
            return true;
        }
        false
    }
}
