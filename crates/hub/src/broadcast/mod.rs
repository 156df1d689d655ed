//! Spreads rotations and evidence to every hub, and pushes them to nodes (promises P2 and P5).
//! docs/protocol/broadcast.md specifies the rules.
//!
//! A bulletin travels once along a spanning tree of its origin ([`overlay`]). Neighbors also offer
//! each other the ids of what they hold ([`reconciler`]), which repairs whatever a dead, restored
//! or dishonest hub did not pass on. Bulletins are signed and the set only grows until they expire,
//! so they can be taken from anyone in any order. While many hubs have rotations, one of them
//! publishes for all ([`aggregation`]).

mod aggregation;
mod archive;
mod arrivals;
mod evidence;
mod offers;
mod overlay;
mod publisher;
mod quota;
mod reconciler;
mod ring;
mod rotation_index;
mod shares;
mod watchers;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::bulletin::{Bulletin, BulletinContent, BulletinId};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::BroadcastFrame;
use zoweave_protocol::wire::broadcast::{HubSet, MAX_WATCH_ENTRY_COUNT, Publication};
use zoweave_protocol::{AgentId, Instant, InvitationId, KeyEvent, Tip, codec};
use zoweave_runtime::LinkId;
use zoweave_runtime::token_bucket::TokenBucket;

use self::aggregation::{Aggregator, Submitter};
use self::archive::Archive;
use self::arrivals::Arrivals;
use self::overlay::Overlay;
use self::publisher::Publisher;
use self::reconciler::Reconciler;
use self::shares::Shares;
use self::watchers::Watchers;
use crate::links::LinkRole;
use crate::witness::{LogSubmission, Witness};
use crate::{Context, Event};

/// How often expired bulletins are deleted and one neighbor is compared again.
const MAINTENANCE_INTERVAL: Duration = Duration::from_mins(1);

pub struct Broadcast {
    archive: Archive,
    overlay: Overlay,
    publisher: Publisher,
    submitter: Submitter,
    aggregator: Aggregator,
    reconciler: Reconciler,
    shares: Shares,
    watchers: Watchers,
    evidence_buckets: HashMap<InvitationId, TokenBucket>,
    arrivals: Arrivals,
    next_maintenance_at: Instant,
    received_byte_count: u64,
    received_event_count: u64,
    new_event_count: u64,
}

/// The broadcast's state and counters, for operators.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BroadcastStatus {
    pub is_synchronized: bool,
    pub stored_bulletin_count: usize,
    /// The size of the broadcast frames that arrived from other hubs since the start.
    pub received_byte_count: u64,
    /// Rotations that arrived from other hubs since the start, repetitions included.
    pub received_event_count: u64,
    /// Rotations in the bulletins that this process has stored.
    pub new_event_count: u64,
    /// Pairs of a node link and an agent that it pins.
    pub watch_count: usize,
}

/// How a bulletin reached this hub.
enum Route {
    /// This hub is its origin.
    Origin { is_urgent: bool },
    /// From the origin or along its spanning tree, in which this hub must pass it on.
    Tree { direct_recipients: HubSet },
    /// On request. It may be old, so it is only offered to the neighbors.
    Fetch,
}

impl Broadcast {
    /// Whether the broadcast of the event `tip` has reached this hub.
    pub fn has_event(&self, agent: AgentId, tip: Tip) -> bool {
        self.archive.has_event(agent, tip)
    }

    /// Whether the hub has merged its neighbors' bulletins since its start, or has waited long
    /// enough for them. Until then it may lack revocations, and so delivers no envelope.
    pub fn is_synchronized(&self) -> bool {
        self.reconciler.is_synchronized()
    }

    /// Whether this hub has a reason to doubt `tip`, or may have missed one. It reads only memory.
    pub fn may_be_outdated(&self, agent: AgentId, tip: Tip) -> bool {
        !self.is_synchronized()
            || self.archive.may_revoke(agent, tip)
            || self.archive.contains(BulletinId::for_evidence(agent))
    }

    pub fn get_status(&self) -> BroadcastStatus {
        BroadcastStatus {
            is_synchronized: self.is_synchronized(),
            stored_bulletin_count: self.archive.len(),
            received_byte_count: self.received_byte_count,
            received_event_count: self.received_event_count,
            new_event_count: self.new_event_count,
            watch_count: self.watchers.len(),
        }
    }

    pub(crate) fn start(context: &mut Context) -> Self {
        // Both must keep up with the rotations that a long step accepts.
        context.io.budget.mark_urgent(arrivals::VERIFYING);
        context.io.budget.mark_urgent(publisher::PUBLISHING);
        Self {
            archive: Archive::load(context),
            overlay: Overlay::new(context.federation),
            publisher: Publisher::start(context),
            submitter: Submitter::default(),
            aggregator: Aggregator::default(),
            reconciler: Reconciler::default(),
            shares: Shares::load(context),
            watchers: Watchers::default(),
            evidence_buckets: HashMap::default(),
            arrivals: Arrivals::default(),
            next_maintenance_at: context.io.now.monotonic + MAINTENANCE_INTERVAL,
            received_byte_count: 0,
            received_event_count: 0,
            new_event_count: 0,
        }
    }

    pub(crate) fn handle_frame(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        link: LinkId,
        frame: BroadcastFrame,
    ) {
        use LinkRole::{InboundHub, Node, OutboundHub};
        let Some(role) = context.links.get_role(link) else { return };
        if matches!(role, InboundHub(_) | OutboundHub(_)) {
            self.received_byte_count += codec::compute_encoded_size(&frame) as u64;
        }
        match (role, frame) {
            (InboundHub(hub), BroadcastFrame::Publish(_))
                if !self.arrivals.accepts_publications(hub) => {}
            (InboundHub(hub), BroadcastFrame::Publish(publications)) => {
                let bulletins =
                    publications.into_iter().map(|Publication { bulletin, direct_recipients }| {
                        (Route::Tree { direct_recipients }, bulletin)
                    });
                self.queue_arrivals(context, hub, link, bulletins);
            }
            (InboundHub(hub), BroadcastFrame::Compare(ranges)) => {
                self.reconciler.answer_compare(context, &self.archive, hub, link, &ranges);
            }
            (InboundHub(hub), BroadcastFrame::CancelOffers) => {
                self.reconciler.remove_subscriber(hub, link);
            }
            (InboundHub(_), BroadcastFrame::Fetch(ids)) => {
                reconciler::answer_fetch(context, &self.archive, link, &ids);
            }
            (InboundHub(hub), BroadcastFrame::Submit(events)) => {
                self.handle_submission(context, (hub, link), &events);
            }
            (OutboundHub(hub), BroadcastFrame::Declined) => self.abandon_aggregator(context, hub),
            (OutboundHub(hub), BroadcastFrame::Offer(ids)) => {
                self.reconciler.handle_offer(&self.archive, hub, ids);
            }
            (OutboundHub(hub), BroadcastFrame::Compared { is_synchronized }) => {
                self.reconciler.handle_compared(hub, is_synchronized);
            }
            (OutboundHub(hub), BroadcastFrame::Fetched { answered_count, bulletins }) => {
                let bulletins = bulletins.into_iter().map(|bulletin| (Route::Fetch, bulletin));
                self.queue_arrivals(context, hub, link, bulletins);
                self.arrivals.end_fetch(hub, link, answered_count as usize);
            }
            (Node, BroadcastFrame::Watch { entries, tag })
                if entries.len() <= MAX_WATCH_ENTRY_COUNT =>
            {
                self.handle_watch(context, link, &entries, tag);
            }
            (Node, BroadcastFrame::Evidence(evidence)) => {
                self.handle_reported_evidence(context, witness, link, evidence);
            }
            _ => context.reject_frame(link, "Broadcast"),
        }
    }

    pub(crate) fn handle_event(&mut self, context: &mut Context, witness: &Witness, event: &Event) {
        match event {
            Event::PeerConnected { hub } => {
                self.overlay.set_reachable(*hub, true);
                self.reconciler.reset_neighbor(*hub);
            }
            Event::PeerDisconnected { hub } => {
                self.overlay.set_reachable(*hub, false);
                self.publisher.expire_submissions(*hub, context.io.now.monotonic);
                self.reconciler.reset_neighbor(*hub);
            }
            Event::LinkClosed { link } => self.watchers.remove_link(*link),
            Event::DiskChecked { is_restored } => {
                self.reconciler.record_disk_check(&mut context.io.store, *is_restored)
            }
            Event::AgentCurrent { .. } | Event::WitnessCurrent => {
                self.reconciler.start_synchronization_timeout(context.io.now.monotonic);
            }
            Event::LogExtended { home, events, source, .. } => {
                self.handle_log_extended(context, witness, *home, events, *source);
            }
            Event::DuplicityFound { evidence } => {
                self.watchers.push_evidence(context, evidence);
                self.publish_evidence(context, witness, evidence, None);
            }
            _ => {}
        }
    }

    pub(crate) fn flush(&mut self, context: &mut Context, witness: &mut Witness) {
        self.overlay.ring.update(context.federation);
        self.verify_arrivals(context, witness);
        if self.next_maintenance_at <= context.io.now.monotonic {
            self.next_maintenance_at = context.io.now.monotonic + MAINTENANCE_INTERVAL;
            self.archive.delete_expired(context);
            self.shares.save_charges(context);
            self.shares.delete_expired(context);
            self.reconciler.request_comparison(context);
            self.publisher.displaceable_ids.extend(self.archive.take_displaceable_ids(context));
        }
        self.recheck_displaceable_bulletins(context, witness);
        self.publish_due_bulletins(context, witness);
        self.publish_aggregated_rotations(context, witness);
        self.overlay.flush(context);
        self.reconciler.flush(context, &self.archive, &self.overlay);
        if !witness.is_current_for_all() && self.reconciler.has_merged_all_neighbors() {
            witness.record_all_bulletins();
        }
        self.watchers.flush(context, self.reconciler.is_synchronized());
    }

    pub(crate) fn next_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.publisher.next_timeout(),
            self.aggregator.next_timeout(),
            self.reconciler.next_timeout(),
            self.watchers.next_timeout(),
        ];
        timeouts.into_iter().flatten().chain([self.next_maintenance_at]).min()
    }

    /// Stores and spreads a verified bulletin. Returns false if it is known or is not admitted.
    fn store_bulletin(
        &mut self,
        context: &mut Context,
        route: Route,
        id: BulletinId,
        bulletin: &Bulletin,
        content: &BulletinContent,
    ) -> bool {
        let is_new = self.archive.insert(context, id, bulletin, content);
        let was_fetched = matches!(route, Route::Fetch);
        self.forward_bulletin(context, route, id);
        if is_new {
            context.emit(Event::BulletinStored);
            self.reconciler.queue_offer(id, was_fetched, context.io.now.monotonic);
            if let BulletinContent::Rotations(events) = content {
                self.new_event_count += events.len() as u64;
                self.watchers.queue_events(events);
                self.submitter.record_rotations(context, events);
            }
        }
        is_new
    }

    fn forward_bulletin(&mut self, context: &mut Context, route: Route, id: BulletinId) {
        if matches!(route, Route::Fetch) || !self.archive.mark_forwarded(id) {
            return;
        }
        // Only the stored copy is verified. An id covers no signature, and no evidence.
        let Some(bulletin) = self.archive.get_bulletin(&context.io.store, id) else { return };
        let direct_recipients = match route {
            Route::Origin { is_urgent } => {
                self.overlay.queue_direct_copies(context, &bulletin, is_urgent)
            }
            Route::Tree { direct_recipients } => {
                direct_recipients.truncate(context.federation.hubs().len())
            }
            Route::Fetch => return,
        };
        let publication = Publication { bulletin, direct_recipients };
        self.overlay.queue_for_children(context, &publication);
    }

    /// Gives the witness the rotations of its groups' agents, so that it finds forks among them and
    /// signs no tip that the broadcast has revoked.
    fn merge_rotations(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        mut events: Vec<KeyEvent>,
    ) {
        events.retain(|event| {
            let mut homes = std::iter::once(event.home_hub()).chain(event.previous_hub());
            homes.any(|home| context.is_member_of(home)) || self.archive.is_contested(event)
        });
        if events.is_empty() {
            return;
        }
        events.sort_by_key(KeyEvent::sequence_number);
        witness.merge_events_after_catch_up(context, &events);
        // A possible fork does not wait for the catch-up.
        events.retain(|event| self.archive.is_contested(event));
        witness.merge_logs(context, events.iter().cloned().map(LogSubmission::from).collect());
        for event in &events {
            self.schedule_contested_rotation(context, witness, event);
        }
    }
}
