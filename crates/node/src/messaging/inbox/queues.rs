//! Reports the backlog of each queue.

use zoweave_client::types::{ApiError, ListQuery, Page, QueueInfo};

use super::backlog::{Backlog, QueueKey};
use crate::messaging::services::Services;

/// Lists the queues that have unfinished messages, oldest first. A page's key is an offset.
pub(super) fn list_queues(
    backlog: &Backlog,
    services: &Services,
    query: &ListQuery,
) -> Result<Page<QueueInfo>, ApiError> {
    let agent = query.agent.as_ref().map(|name| services.find_agent(name)).transpose()?;
    let offset: usize = query.parse_after()?.unwrap_or(0);
    let mut queues: Vec<_> = (backlog.accounts.iter_queues())
        .filter(|(owner, _)| agent.is_none_or(|agent| agent == *owner))
        .filter_map(|key| describe_queue(backlog, services, key))
        .collect();
    queues.sort_by_key(|queue| std::cmp::Reverse(queue.oldest_age_ms));
    let format_key = |_: &QueueInfo| offset.saturating_add(query.limit).to_string();
    Ok(query.collect_page(queues.into_iter().skip(offset), format_key))
}

fn describe_queue(backlog: &Backlog, services: &Services, key: &QueueKey) -> Option<QueueInfo> {
    let (agent, queue) = (key.0, &key.1);
    let usage = backlog.accounts.get_queue_usage(key);
    let claimed_count = backlog.accounts.count_claims(key);
    let ages = (backlog.streams.iter_arrival_times(agent, queue))
        .map(|time| services.now().wall.duration_since(time));
    let subscriptions = backlog.consumers.iter_subscribed_queues(agent);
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
