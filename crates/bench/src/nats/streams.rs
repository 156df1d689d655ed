//! Creates a replicated stream and its consumer, and connects clients to their leader.

use std::net::SocketAddr;

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use zoweave_launcher::retry_until_ok;

use super::client::Connection;

const REPLICA_COUNT: usize = 3;
/// Over a second of one stream's messages at any rate, so that the limit never delays a message.
const MAX_UNACKNOWLEDGED_COUNT: usize = 100_000;

/// Returns the connections of the publisher and of the consumer, whose pull request is open.
/// The streams' leaders are spread over the servers, and each also leads its stream's consumer.
pub async fn open_stream(addresses: &[SocketAddr], index: usize) -> Result<[Connection; 2]> {
    let (name, leader) = (format!("MAIL_{index}"), index % addresses.len());
    let consumer_name = format!("{name}.recipient");
    let stream = json!({
        "name": name,
        "subjects": [format!("mailbox.{index}.*")],
        "storage": "file",
        "num_replicas": REPLICA_COUNT,
    });
    let consumer = json!({
        "durable_name": "recipient",
        "ack_policy": "explicit",
        "max_ack_pending": MAX_UNACKNOWLEDGED_COUNT,
        "num_replicas": REPLICA_COUNT,
    });
    let consumer = json!({ "stream_name": name, "config": consumer });
    for (kind, name, request) in [("STREAM", &name, stream), ("CONSUMER", &consumer_name, consumer)]
    {
        let call_api = |operation: &str, request: &Value| {
            Connection::open(addresses[leader])?
                .call_api(&format!("{kind}.{operation}.{name}"), request)
        };
        retry_until_ok(async || call_api("CREATE", &request)).await?;
        retry_until_ok(async || require_leader(call_api, &format!("replica{leader}"))).await?;
    }

    let [mut origin, mut destination] =
        [Connection::open(addresses[leader])?, Connection::open(addresses[leader])?];
    let pull_subject = format!("$JS.API.CONSUMER.MSG.NEXT.{consumer_name}");
    destination.publisher.publish(&pull_subject, &destination.inbox, br#"{"batch":100000000}"#)?;
    origin.publisher.publish(&format!("mailbox.{index}.probe"), &origin.inbox, b"probe")?;
    origin.read_message()?;
    let probe = destination.read_message()?;
    let reply_subject = probe.reply_subject.with_context(|| format!("{name} did not start"))?;
    destination.publisher.publish(&reply_subject, "", b"")?;
    Ok([origin, destination])
}

/// Succeeds if `server` leads and all its followers are current. Asks any other leader to hand over.
fn require_leader(call_api: impl Fn(&str, &Value) -> Result<Value>, server: &str) -> Result<()> {
    let cluster = call_api("INFO", &Value::Null)?["cluster"].take();
    let followers = cluster["replicas"].as_array().into_iter().flatten();
    let current_count = followers.filter(|follower| follower["current"] == true).count();
    ensure!(current_count == REPLICA_COUNT - 1, "a follower is not current in {cluster}");
    if cluster["leader"] != server {
        call_api("LEADER.STEPDOWN", &json!({ "placement": { "preferred": server } }))?;
        bail!("the leader is {}, expected {server}", cluster["leader"]);
    }
    Ok(())
}
