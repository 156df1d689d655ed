//! `zoweave message backlog`: how much mail waits for each agent and recipient, and for how long.

use anyhow::Result;
use serde_json::json;
use zoweave_client::Client;
use zoweave_client::types::{ListQuery, Name, QueueInfo, StreamInfo};

use super::wait_reason::query_current_waits;
use crate::output::{Output, format_age, format_optional, format_rows};

pub async fn print_backlog(client: &Client, output: Output, agent: Option<Name>) -> Result<()> {
    let query = &ListQuery { agent, ..ListQuery::default() };
    let get_oldest_age = |streams: &Vec<StreamInfo>| streams.first()?.oldest_message.age_ms;
    let streams =
        query_current_waits(async || client.list_streams(query).await, get_oldest_age).await?;
    let queues = client.list_queues(query).await?.items;
    let sent_header = ["FROM", "TO", "PENDING", "AGE", "HOP", "CAUSE", "HUB"];
    let received_header = ["AGENT", "QUEUE", "WAITING", "AGE", "CLAIMED", "CONSUMERS"];
    let text = format!(
        "{}\n\n{}",
        format_rows(sent_header, streams.iter().map(format_stream)),
        format_rows(received_header, queues.iter().map(format_queue)),
    );
    output.print(&json!({ "outbox": streams, "inbox": queues }), text)
}

fn format_stream(stream: &StreamInfo) -> [String; 7] {
    let message = &stream.oldest_message;
    [
        message.outcome.agent.to_string(),
        message.recipient.to_string(),
        stream.message_count.to_string(),
        format_optional(message.age_ms.map(format_age)),
        format_optional(message.wait.as_ref().map(|wait| wait.hop)),
        format_optional(message.wait.as_ref().map(|wait| wait.cause)),
        format_optional(stream.recipient_hub.as_ref()),
    ]
}

fn format_queue(queue: &QueueInfo) -> [String; 6] {
    [
        queue.agent.to_string(),
        format_optional(queue.queue.as_ref()),
        queue.waiting_count.to_string(),
        format_age(queue.oldest_age_ms),
        queue.claimed_count.to_string(),
        queue.consumer_count.to_string(),
    ]
}
