//! After an attach, holds a sender's task requests until its mail from the mailbox has arrived,
//! since that can include their cancellations.

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::RelayFrame;
use zoweave_protocol::wire::relay::{MAILBOX_BARRIER_TIMEOUT, StreamId};
use zoweave_protocol::{AgentId, HubId, Instant};
use zoweave_runtime::LinkId;

use super::Inbox;
use super::tables::InboxKey;
use crate::messaging::services::Services;

#[derive(Default)]
pub(super) struct MailboxBarriers(HashMap<AgentId, AgentBarriers>);

struct AgentBarriers {
    deadline: Instant,
    /// For each sender whose barrier was requested, whether the hub has answered.
    answers: HashMap<AgentId, bool>,
}

impl MailboxBarriers {
    pub fn reset_barriers(&mut self, agent: AgentId, now: Instant) {
        let deadline = now + MAILBOX_BARRIER_TIMEOUT;
        self.0.insert(agent, AgentBarriers { deadline, answers: HashMap::default() });
    }

    /// Returns whether the request `key` may be claimed, and otherwise asks the hub once.
    pub fn try_pass_barrier(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        sender_hub: HubId,
    ) -> bool {
        let InboxKey { agent: recipient, sender, .. } = key;
        let now = services.now().monotonic;
        let Some(barriers) = self.0.get_mut(&recipient).filter(|barriers| now < barriers.deadline)
        else {
            self.0.swap_remove(&recipient);
            return true;
        };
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
}

impl Inbox {
    pub fn handle_mailbox_barrier(&mut self, services: &Services, link: LinkId, stream: StreamId) {
        if services.identity.get_attached(stream.recipient).is_some_and(|agent| agent.link == link)
            && let Some(barriers) = self.mailbox_barriers.0.get_mut(&stream.recipient)
            && let Some(is_answered) = barriers.answers.get_mut(&stream.sender)
        {
            *is_answered = true;
            self.handle_finished_lookup(stream.sender);
        }
    }
}
