//! Finds the messages that wait at a node, and names the hop, the peer and the age.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use zoweave_client::Client;
use zoweave_client::types::{Hop, ListQuery, MessageInfo, StreamInfo, WaitInfo};
use zoweave_hub::health::{Severity, assess_quorum};
use zoweave_protocol::Federation;
use zoweave_runtime::config::CommonConfig;

use super::network::{fetch_hub_report, resolve_address};
use super::report::Report;
use super::run_probe;
use crate::commands::wait_reason::PROBE_DURATION;
use crate::output::format_age;

/// A longer report would hide its first lines.
const MAX_FINDING_COUNT: usize = 10;

pub async fn check_mail(
    client: &Client,
    config: &CommonConfig,
    federation: &Federation,
) -> Result<Report> {
    let (mut report, query) = (Report::default(), &ListQuery::default());
    let list_streams = || run_probe(async { Ok(client.list_streams(query).await?) });
    let mut streams = list_streams().await?;
    if !streams.is_empty() {
        tokio::time::sleep(PROBE_DURATION).await;
        streams = list_streams().await?;
    }
    streams.retain(|stream| stream.oldest_message.age_ms.is_none_or(is_delayed));
    let delays = group_streams(&streams);
    let hub_states = join_all(delays.iter().map(|delay| delay.inspect_hub(config, federation)));
    for (delay, hub_state) in delays.iter().zip(hub_states.await) {
        let remedy = select_remedy(delay.wait.hop, hub_state.is_some());
        report.add_warning("outbox", delay.format_message(hub_state), remedy);
    }
    if delays.is_empty() {
        report.add_success("outbox", format!("no sent message has waited {PROBE_DURATION:?}"));
    }
    check_inbox(&mut report, client).await?;
    Ok(report)
}

async fn check_inbox(report: &mut Report, client: &Client) -> Result<()> {
    let query = ListQuery { limit: MAX_FINDING_COUNT, ..ListQuery::default() };
    let queues = run_probe(async { Ok(client.list_queues(&query).await?.items) }).await?;
    for queue in queues.into_iter().filter(|queue| is_delayed(queue.oldest_age_ms)) {
        let message = format!(
            "{}{}: {} waiting, the oldest for {}; consumers: {}",
            queue.agent,
            queue.queue.map(|name| format!(", queue {name}")).unwrap_or_default(),
            queue.waiting_count,
            format_age(queue.oldest_age_ms),
            queue.consumer_count,
        );
        report.add_warning("inbox", message, "start a consumer for it, or add more");
    }
    if !report.has_check("inbox") {
        report.add_success("inbox", format!("no received message has waited {PROBE_DURATION:?}"));
    }
    Ok(())
}

fn is_delayed(age_ms: u64) -> bool {
    Duration::from_millis(age_ms) >= PROBE_DURATION
}

/// The streams that wait for one peer with one cause.
struct Delay<'a> {
    oldest: &'a StreamInfo,
    wait: &'a WaitInfo,
    message_count: u64,
}

/// `streams` and the result list the oldest first.
fn group_streams(streams: &[StreamInfo]) -> Vec<Delay<'_>> {
    let (mut delays, mut indexes) = (Vec::new(), BTreeMap::new());
    for stream in streams {
        let Some(wait) = &stream.oldest_message.wait else { continue };
        let index = *indexes.entry((wait.cause, &wait.peer)).or_insert_with(|| {
            delays.push(Delay { oldest: stream, wait, message_count: 0 });
            delays.len() - 1
        });
        delays[index].message_count += stream.message_count;
    }
    delays.truncate(MAX_FINDING_COUNT);
    delays
}

impl Delay<'_> {
    /// Dials the recipient's hub, to distinguish a broken path from a hub that is down or lacks
    /// a quorum.
    async fn inspect_hub(&self, config: &CommonConfig, federation: &Federation) -> Option<String> {
        let hub = federation.find_hub(self.oldest.recipient_hub.as_ref()?)?;
        let (name, is_awaited) = (&hub.name, self.wait.peer == hub.name);
        if !is_awaited && self.wait.hop != Hop::RecipientHub {
            return None;
        }
        let rounds =
            fetch_hub_report(&resolve_address(config, hub)).await.map(|report| report.rounds);
        match rounds.map(|rounds| assess_quorum(&rounds, federation)) {
            Err(error) => Some(format!("{name} does not answer this host: {error:#}")),
            Ok(quorum) if quorum.severity == Severity::Error => {
                Some(format!("at {name}, {}", quorum.message))
            }
            Ok(_) => {
                is_awaited.then(|| format!("{name} answers this host, and its rounds complete"))
            }
        }
    }

    fn format_message(&self, hub_state: Option<String>) -> String {
        let MessageInfo { outcome, age_ms, waiting_for, .. } = &self.oldest.oldest_message;
        let WaitInfo { hop, peer, cause, .. } = self.wait;
        let lines = [
            Some(format!(
                "{} at hop {hop}, peer {peer}: waiting for {}",
                self.message_count,
                waiting_for.as_deref().unwrap_or(cause.description()),
            )),
            age_ms.map(|age_ms| {
                format!("the oldest, from {}, for {}", outcome.agent, format_age(age_ms))
            }),
            hub_state,
        ];
        Vec::from_iter(lines.into_iter().flatten()).join("; ")
    }
}

fn select_remedy(hop: Hop, concerns_recipient_hub: bool) -> &'static str {
    match hop {
        _ if concerns_recipient_hub => {
            "contact the operator of the recipient's hub; if that hub works, contact your hub's"
        }
        Hop::SenderNode | Hop::SenderHub => {
            "resolve the other findings, or contact your hub's operator"
        }
        Hop::RecipientHub => "ask the recipient's owner to run `zoweave doctor` at their node",
        Hop::RecipientNode | Hop::Consumer => {
            "ask the recipient's owner to check their application; the nodes and hubs work"
        }
    }
}
