//! Times the bare HTTP calls between two nodes, as the baseline for the clients.
//!
//! Usage: measure_api RECIPIENT_URL BATCH_SIZE BATCH_COUNT LANE_COUNT PAYLOAD_BYTES
//!
//! ZOWEAVE_URL and ZOWEAVE_TOKEN select the sender's node, and ZOWEAVE_RECIPIENT_TOKEN is the other
//! node's token. It prints the elapsed seconds and each batch's seconds until `delivered`.

use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use serde_json::json;
use zoweave_client::types::*;
use zoweave_client::{Client, HandlerError, generate_name};

const WAIT_MS: u64 = 60_000;
const WAIT: Duration = Duration::from_millis(WAIT_MS);

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), HandlerError> {
    let mut arguments = std::env::args().skip(1);
    let recipient_url = arguments.next().ok_or("RECIPIENT_URL is missing")?;
    let numbers: Vec<usize> = arguments.map(|text| text.parse()).collect::<Result<_, _>>()?;
    let [batch_size, batch_count, lane_count, size] = numbers[..].try_into()?;

    let sender = Client::from_env()?;
    let recipient = Client::new(&recipient_url, &std::env::var("ZOWEAVE_RECIPIENT_TOKEN")?)?;
    let agent = sender.create_agent(&generate_name(), WAIT).await?.name;
    let peer = recipient.create_agent(&generate_name(), WAIT).await?;
    tokio::spawn(acknowledge_messages(recipient, peer.name));
    let items = vec![
        ForAgent { agent, request: SendRequest::new(peer.address, "x".repeat(size)) };
        batch_size
    ];
    deliver_batch(&sender, &items).await?;

    let measure_lane = async || {
        let mut latencies = Vec::new();
        for _ in 0..batch_count {
            let start = Instant::now();
            deliver_batch(&sender, &items).await?;
            latencies.push(start.elapsed().as_secs_f64());
        }
        Ok::<_, HandlerError>(latencies)
    };
    let start = Instant::now();
    let latencies = try_join_all((0..lane_count).map(|_| measure_lane())).await?.concat();
    println!("{}", json!([start.elapsed().as_secs_f64(), latencies]));
    Ok(())
}

async fn deliver_batch(
    client: &Client,
    items: &[ForAgent<SendRequest>],
) -> Result<(), HandlerError> {
    let outcomes = if let [item] = items {
        vec![client.send_message(&item.agent, &item.request, WAIT).await?]
    } else {
        let results = client.send_messages(items).await?.into_iter();
        let messages =
            results.map(|result| result.map(|outcome| outcome.key())).collect::<Result<_, _>>()?;
        client
            .wait_for_outcomes(&OutcomesRequest {
                messages,
                wait_ms: WAIT_MS,
                until: WaitCondition::AllFinal,
            })
            .await?
    };
    match outcomes.iter().find(|outcome| outcome.state != MessageState::Delivered) {
        Some(outcome) => Err(format!("a message was not delivered: {outcome:?}").into()),
        None => Ok(()),
    }
}

async fn acknowledge_messages(client: Client, agent: Name) -> Result<(), HandlerError> {
    let mut poll = PollRequest {
        agents: Some(vec![agent]),
        max_in_flight: limits::MAX_BATCH_ITEMS,
        wait_ms: WAIT_MS,
        ..PollRequest::new(generate_name())
    };
    loop {
        let response = client.poll_inbox(&poll).await?;
        poll.cursor = Some(response.cursor);
        let messages = response.messages.iter().map(ReceivedMessage::key).collect();
        let (client, request) =
            (client.clone(), SettleRequest { consumer: poll.consumer.clone(), messages });
        tokio::spawn(
            async move { client.settle_messages(Settlement::Acknowledge, &request).await },
        );
    }
}
