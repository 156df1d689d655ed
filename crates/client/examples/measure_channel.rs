//! Times posts to each member of a channel, and alternately messages between the same agents.
//!
//! Usage: measure_channel MEMBER_COUNT POSTS_PER_SECOND POST_COUNT PAYLOAD_BYTES
//!
//! ZOWEAVE_NODES has `URL=TOKEN` for each node, with commas between them. The first has the owner, and the
//! last has ten members that never read. The program prints a line once all have joined. For each line of
//! input it then prints the seconds of each message, of each post to each reader, and of each post to its last.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::mpsc;
use zoweave_client::types::*;
use zoweave_client::{Agent, Channel, Client, HandlerError, generate_name};

const IDLE_MEMBER_COUNT: usize = 10;

/// A payload's number, and when it arrived.
type Arrival = (usize, Instant);

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), HandlerError> {
    let numbers: Vec<usize> =
        std::env::args().skip(1).map(|text| text.parse()).collect::<Result<_, _>>()?;
    let [member_count, rate, post_count, size] = numbers[..].try_into()?;
    let mut clients = Vec::new();
    for node in std::env::var("ZOWEAVE_NODES")?.split(',') {
        let (url, token) = node.split_once('=').ok_or("a node is not URL=TOKEN")?;
        clients.push(Client::new(url, token)?);
    }
    let [owner_client, member_clients @ .., idle_client] = &clients[..] else {
        return Err("too few nodes".into());
    };
    let open_agent = async |client: &Client| client.open_agent(&generate_name()).await;
    let agent_clients =
        member_clients.iter().cycle().take(member_count).chain([idle_client; IDLE_MEMBER_COUNT]);
    let agents = try_join_all(agent_clients.map(open_agent)).await?;
    let members = agents.iter().map(|agent| agent.address().clone()).collect();
    let request = CreateChannelRequest::new(generate_name(), members);
    let address = open_agent(owner_client).await?.create_channel(&request).await?.address().clone();
    let channels =
        try_join_all(agents.iter().map(|agent| agent.join_channel(address.clone()))).await?;

    let (arrival_sender, mut arrivals) = mpsc::unbounded_channel();
    for channel in &channels[..member_count] {
        tokio::spawn(report_posts(channel.clone(), arrival_sender.clone()));
    }
    let start_server = |client: &Client| {
        let sender = arrival_sender.clone();
        let report_message = move |message: ReceivedMessage| {
            let result = sender.send((parse_number(&message.payload), Instant::now()));
            async move { result.map(|()| None).map_err(HandlerError::from) }
        };
        client.build_server().on_message(report_message).start()
    };
    let _servers = Vec::from_iter(member_clients.iter().map(start_server));
    println!("joined");

    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while lines.next_line().await?.is_some() {
        let mut results = Vec::new();
        for reader_count in [1, member_count] {
            let (mut start_times, mut calls) = (Vec::new(), Vec::new());
            let mut interval = tokio::time::interval(Duration::from_secs(1) / rate as u32);
            for number in 0..post_count {
                interval.tick().await;
                // The first members post most.
                let index = (rand::random::<f64>().powi(2) * member_count as f64) as usize;
                let (text, recipient) =
                    (format!("{number:size$}"), &agents[(index + 1) % member_count]);
                let request = (reader_count == 1)
                    .then(|| SendRequest::new(recipient.address().clone(), &*text));
                start_times.push(Instant::now());
                calls.push(tokio::spawn(send_text(
                    agents[index].clone(),
                    channels[index].clone(),
                    text,
                    request,
                )));
            }
            try_join_all(calls).await?.into_iter().collect::<Result<(), _>>()?;
            let (mut latencies, mut last_latencies) = (Vec::new(), HashMap::new());
            for _ in 0..post_count * reader_count {
                let (number, time) = arrivals.recv().await.ok_or("the readers have stopped")?;
                let latency = (time - start_times[number]).as_secs_f64();
                let (count, last_latency) = last_latencies.entry(number).or_insert((0, 0.0));
                (*count, *last_latency) = (*count + 1, latency.max(*last_latency));
                latencies.push(latency);
            }
            assert!(last_latencies.values().all(|(count, _)| *count == reader_count));
            results.push(latencies);
            results.extend(
                (reader_count > 1)
                    .then(|| last_latencies.values().map(|(_, latency)| *latency).collect()),
            );
        }
        println!("{}", json!(results));
    }
    Ok(())
}

async fn send_text(
    agent: Agent,
    channel: Channel,
    text: String,
    message: Option<SendRequest>,
) -> zoweave_client::Result<()> {
    match message {
        Some(request) => agent.send(request).await.map(drop),
        None => channel.post(PostRequest::new(text)).await.map(drop),
    }
}

async fn report_posts(
    channel: Channel,
    sender: mpsc::UnboundedSender<Arrival>,
) -> Result<(), HandlerError> {
    let mut stream = channel.follow_posts(0);
    loop {
        let post = stream.receive_post().await?;
        sender.send((parse_number(&post.payload), Instant::now()))?;
    }
}

fn parse_number(payload: &Payload) -> usize {
    payload.as_text().and_then(|text| text.trim().parse().ok()).expect("the payload is a number")
}
