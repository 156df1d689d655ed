//! Verifies the bulletins of other hubs. The hubs take turns within the step's budget, so one hub's
//! flood delays neither the other hubs' bulletins nor the rest of the step.

use zoweave_protocol::bulletin::{Bulletin, BulletinContent, BulletinId};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::limits::MAX_ENVELOPE_BYTES;
use zoweave_protocol::wire::LinkError;
use zoweave_protocol::{HubId, parallel};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::{Cost, FairQueue, Job};

use super::archive::Archive;
use super::quota::BULLETIN_OVERHEAD_BYTES;
use super::{Broadcast, Route};
use crate::Context;
use crate::witness::Witness;

pub(super) const VERIFYING: Job = Job("verifying bulletins");
/// Per hub. A `Publish` beyond it is dropped, and fetched once a neighbor offers its bulletins.
const MAX_PUBLISHED_BYTES: u64 = 8 << 20;
/// Per hub: two of the largest frames. A hub that answers one `Fetch` at a time stays below it.
const MAX_QUEUED_BYTES: u64 = 2 * MAX_ENVELOPE_BYTES as u64;

#[derive(Default)]
pub(super) struct Arrivals {
    queue: FairQueue<HubId, (LinkId, Item)>,
    queued_bytes: HashMap<HubId, u64>,
}

enum Item {
    Bulletin(Box<Arrival>),
    /// A fetch counts as answered only once its bulletins are stored.
    EndOfFetch {
        answered_count: usize,
    },
}

struct Arrival {
    route: Route,
    id: BulletinId,
    bulletin: Bulletin,
    content: BulletinContent,
}

impl Arrivals {
    pub fn accepts_publications(&self, hub: HubId) -> bool {
        self.queued_bytes.get(&hub).is_none_or(|byte_count| *byte_count <= MAX_PUBLISHED_BYTES)
    }

    pub fn end_fetch(&mut self, hub: HubId, link: LinkId, answered_count: usize) {
        self.push(hub, link, Item::EndOfFetch { answered_count });
    }

    fn push(&mut self, hub: HubId, link: LinkId, item: Item) {
        *self.queued_bytes.entry(hub).or_default() += item.estimate_size();
        self.queue.push(hub, (link, item));
    }

    fn pop_within_budget(
        &mut self,
        context: &mut Context,
        archive: &Archive,
    ) -> Option<(HubId, (LinkId, Item))> {
        let (hub, (_, item)) = self.queue.peek()?;
        let cost = if item.is_stored(archive) { Cost::of_rows(1) } else { item.estimate_cost() };
        context.io.budget.try_charge(VERIFYING, cost).then_some(())?;
        self.queued_bytes[hub] -= item.estimate_size();
        self.queue.pop()
    }
}

impl Item {
    fn estimate_size(&self) -> u64 {
        let Self::Bulletin(arrival) = self else { return BULLETIN_OVERHEAD_BYTES };
        BULLETIN_OVERHEAD_BYTES + arrival.bulletin.content.len() as u64
    }

    fn estimate_cost(&self) -> Cost {
        let Self::Bulletin(arrival) = self else { return Cost::of_rows(1) };
        match &arrival.content {
            BulletinContent::Rotations(events) => {
                Cost::of_signatures(1) + Cost::of_rows(events.len())
            }
            // Each event of evidence takes over 128 bytes.
            BulletinContent::Evidence(_) => {
                Cost::of_signatures(1 + arrival.bulletin.content.len() / 128)
            }
        }
    }

    /// Whether another copy has been verified while this one waited.
    fn is_stored(&self, archive: &Archive) -> bool {
        matches!(self, Self::Bulletin(arrival) if archive.contains(arrival.id))
    }

    fn is_valid(&self) -> bool {
        let Self::Bulletin(arrival) = self else { return true };
        arrival.bulletin.verify_signature(arrival.id)
            && !matches!(&arrival.content, BulletinContent::Evidence(evidence) if evidence.verify().is_err())
    }
}

impl Broadcast {
    /// A hub whose link this closes offers its bulletins again on the next one.
    pub(super) fn queue_arrivals(
        &mut self,
        context: &mut Context,
        hub: HubId,
        link: LinkId,
        bulletins: impl Iterator<Item = (Route, Bulletin)>,
    ) {
        if let Some(byte_count) =
            self.arrivals.queued_bytes.get(&hub).filter(|count| **count > MAX_QUEUED_BYTES)
        {
            let error = LinkError::from_limit(
                "bytes of unverified bulletins",
                *byte_count as usize,
                MAX_QUEUED_BYTES as usize,
            );
            return context.reject_link(link, error);
        }
        for (route, bulletin) in bulletins {
            let (id, content) = match bulletin.decode_content() {
                Ok(decoded) => decoded,
                Err(error) => {
                    return context
                        .reject_link(link, LinkError::from_invalid_value("bulletin", error));
                }
            };
            if let BulletinContent::Rotations(events) = &content {
                self.received_event_count += events.len() as u64;
            }
            if self.archive.contains(id) {
                self.forward_bulletin(context, route, id);
            } else {
                self.arrivals.push(
                    hub,
                    link,
                    Item::Bulletin(Arrival { route, id, bulletin, content }.into()),
                );
            }
        }
    }

    pub(super) fn verify_arrivals(&mut self, context: &mut Context, witness: &mut Witness) {
        let items = Vec::from_iter(std::iter::from_fn(|| {
            self.arrivals.pop_within_budget(context, &self.archive)
        }));
        let (stored_items, items): (Vec<_>, Vec<_>) =
            items.into_iter().partition(|(_, (_, item))| item.is_stored(&self.archive));
        for (_, (_, item)) in stored_items {
            if let Item::Bulletin(arrival) = item {
                self.forward_bulletin(context, arrival.route, arrival.id);
            }
        }
        let verdicts = parallel::map(&items, |(_, (_, item))| item.is_valid());
        let mut rotations = Vec::new();
        for ((hub, (link, item)), is_valid) in items.into_iter().zip(verdicts) {
            let Arrival { route, id, bulletin, content } = match item {
                Item::Bulletin(arrival) => *arrival,
                Item::EndOfFetch { answered_count } => {
                    if context.links.get_role(link).is_some() {
                        self.reconciler.handle_fetched(hub, answered_count);
                    }
                    continue;
                }
            };
            if !is_valid {
                let cause = format!("{} does not verify", id.digest);
                context.reject_link(link, LinkError::from_invalid_value("bulletin", cause));
            } else if self.store_bulletin(context, route, id, &bulletin, &content) {
                match content {
                    BulletinContent::Rotations(mut events) => {
                        events.retain(|event| !self.cancel_publication(context, event, id));
                        rotations.extend(events);
                    }
                    BulletinContent::Evidence(evidence) => {
                        witness.store_evidence(context, evidence);
                    }
                }
            }
        }
        self.merge_rotations(context, witness, rotations);
    }
}
