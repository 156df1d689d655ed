//! Opens a large batch of arrivals on a worker, while the machine records the previous one.
//!
//! This only computes what the receiver would compute later. Each arrival still passes all its checks
//! afterwards, in the order of arrival.

use std::collections::VecDeque;

use zoweave_protocol::Instant;
use zoweave_protocol::sealing::{OpenRequest, Opener};
use zoweave_protocol::wire::lane::MIN_BACKGROUND_BYTES;
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::Cost;

use super::batch_worker::{BatchWorker, estimate_envelope_cost};
use super::receiver::{Arrival, MAX_MESSAGES_PER_STEP, get_decryption_key};
use crate::contacts;
use crate::messaging::services::Services;

#[derive(Default)]
pub struct OpeningQueue {
    worker: BatchWorker<Opener, Vec<Arrival>>,
    /// The arrivals after the worker's batch.
    pub(super) incoming: VecDeque<Arrival>,
    /// The links that have closed since that batch started.
    closed_links: Vec<LinkId>,
}

impl OpeningQueue {
    pub fn get_opener(&mut self) -> &mut Opener {
        &mut self.worker.state
    }

    pub fn next_eviction_time(&self) -> Option<Instant> {
        self.worker.states().into_iter().filter_map(Opener::next_eviction_time).min()
    }

    /// Whether the next call of [`Self::advance`] would take an arrival.
    pub fn has_work(&self) -> bool {
        !self.worker.is_running() && !self.incoming.is_empty()
    }

    pub fn record_closed_link(&mut self, link: LinkId) {
        self.closed_links.extend(self.worker.is_running().then_some(link));
    }

    /// Moves the arrivals that need not wait for the worker to `ready`. Returns the size of those that it
    /// drops because their link has closed.
    pub(super) fn advance(
        &mut self,
        services: &mut Services,
        ready: &mut VecDeque<Arrival>,
    ) -> usize {
        let mut dropped_bytes = 0;
        for arrival in self.worker.take_result().into_iter().flatten() {
            match self.closed_links.contains(&arrival.link) {
                true => dropped_bytes += arrival.size_bytes,
                false => ready.push_back(arrival),
            }
        }
        for opener in self.worker.states_mut() {
            opener.evict_unused_keys(services.now().monotonic);
        }
        if self.has_work()
            && ready.len() <= MAX_MESSAGES_PER_STEP
            && services.pins.is_synchronized()
        {
            self.start_batch(services, ready);
        }
        dropped_bytes
    }

    fn start_batch(&mut self, services: &mut Services, ready: &mut VecDeque<Arrival>) {
        // The machine would be idle during a batch that is much longer than its own work.
        let max_count = (2 * ready.len()).max(MAX_MESSAGES_PER_STEP / 4);
        let messages =
            self.incoming.iter().enumerate().filter(|(_, arrival)| is_small_message(arrival));
        let (length, cost) =
            messages.take(max_count).fold((0, Cost::default()), |(_, cost), (index, arrival)| {
                (index + 1, cost + estimate_envelope_cost(arrival.size_bytes))
            });
        if cost <= services.context.io.workers.max_inline_cost {
            return ready.append(&mut self.incoming);
        }
        let mut arrivals: Vec<_> = self.incoming.drain(..length).collect();
        let (indexes, requests): (Vec<_>, Vec<_>) = (arrivals.iter_mut().enumerate())
            .filter_map(|(index, arrival)| Some((index, take_request(services, arrival)?)))
            .unzip();
        self.closed_links.clear();
        self.worker.start_batch(&mut services.context.io.workers, cost, move |opener| {
            for (index, result) in indexes.into_iter().zip(opener.open_batch(requests)) {
                arrivals[index].content = Some(result);
            }
            arrivals
        });
    }
}

/// The receiver gives a large one a worker of its own, so that it delays no other pair of agents.
fn is_small_message(arrival: &Arrival) -> bool {
    arrival.transfer.envelope.header.kind.is_message_copy()
        && arrival.size_bytes < MIN_BACKGROUND_BYTES
}

/// Returns `None` unless the sender is allowed and its tip is pinned. A tip determines its signing key.
fn take_request(services: &mut Services, arrival: &mut Arrival) -> Option<OpenRequest> {
    let header = &arrival.transfer.envelope.header;
    let recipient =
        services.identity.get_agent(header.recipient).filter(|_| is_small_message(arrival))?;
    if !contacts::is_allowed(services.context, recipient.name(), header.sender, &[]) {
        return None;
    }
    let sender = services
        .pins
        .get_peer(services.context, header.sender)
        .filter(|peer| peer.tip == header.sender_tip)?;
    let decryption_key = get_decryption_key(services, header)?;
    Some(arrival.take_request(decryption_key, sender.signing_key))
}
