//! Reports the backlog of each queue.

use zoweave_client::types::{ApiError, ListQuery, Page, QueueInfo};
use zoweave_protocol::Timestamp;

use super::Inbox;
use super::accounts::QueueKey;
use crate::messaging::services::Services;

impl Inbox {
    /// Returns when the node accepted the oldest message that waits for a consumer.
    pub fn find_oldest_accepted_at(&self) -> Option<Timestamp> {
        self.ready.values().map(|message| message.accepted_at).min()
    }

    /// Lists the queues that have unfinished messages, oldest first. A page's key is an offset.
    pub(super) fn list_queues(
        &self,
        services: &Services,
        query: &ListQuery,
    ) -> Result<Page<QueueInfo>, ApiError> {
        let agent = query.agent.as_ref().map(|name| services.find_agent(name)).transpose()?;
        let offset: usize = query.parse_after()?.unwrap_or(0);
        let mut queues: Vec<_> = (self.accounts.queues.keys())
            .filter(|(owner, _)| agent.is_none_or(|agent| agent == *owner))
            .filter_map(|key| self.describe_queue(services, key))
            .collect();
        queues.sort_by_key(|queue| std::cmp::Reverse(queue.oldest_age_ms));
        let format_key = |_: &QueueInfo| offset.saturating_add(query.limit).to_string();
        Ok(query.collect_page(queues.into_iter().skip(offset), format_key))
    }

    fn describe_queue(&self, services: &Services, key: &QueueKey) -> Option<QueueInfo> {
        let (agent, queue) = (key.0, &key.1);
        let usage = self.accounts.queues.get_usage(key);
        let claimed_count = self.accounts.claims.get_usage(key).message_count;
        let ages = (self.iter_ready(agent, queue))
            .map(|message| services.now().wall.duration_since(message.accepted_at));
        let subscriptions = self.consumers.iter_subscribed_queues(agent);
        Some(QueueInfo {
            agent: services.get_agent_name(agent)?,
            queue: queue.clone(),
            waiting_count: usage.message_count - claimed_count,
            claimed_count,
            byte_count: usage.byte_count,
            oldest_age_ms: ages.max().unwrap_or_default().as_millis() as u64,
            consumer_count: subscriptions.filter(|subscribed| *subscribed == queue).count(),
        })
    }
}
