//! Sends the nodes the rollback counters that this hub stores. They return them after the hub's restart.

use std::time::Duration;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::{HubId, Instant};

use super::{Sessions, Timer};
use crate::Context;
use crate::views::Views;

const SEND_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct SentCounters {
    values: HashMap<HubId, u64>,
    next_send_time: Instant,
}

impl Sessions {
    pub(super) fn send_changed_counters(&mut self, context: &mut Context, views: &Views) {
        let (now, sent) = (context.io.now.monotonic, &mut self.sent_counters);
        if self.timers.contains(&Timer::Counters) {
            return;
        }
        let counters: Vec<_> = (views.list_counters())
            .filter(|(home, counter)| sent.values.get(home) != Some(&counter.value))
            .collect();
        if counters.is_empty() {
            return;
        }
        if now < sent.next_send_time {
            return self.timers.set(Timer::Counters, sent.next_send_time);
        }
        sent.values.extend(counters.iter().map(|(home, counter)| (*home, counter.value)));
        sent.next_send_time = now + SEND_INTERVAL;
        let mut processes = HashSet::default();
        for (&link, node) in &self.nodes {
            if views.get_serving_view(node.home).is_some() && processes.insert(node.process_id) {
                context.io.send(link, SessionFrame::Counters(counters.clone()));
            }
        }
    }
}
