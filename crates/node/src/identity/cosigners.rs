//! Submits an agent's tip directly to the cosigners of its group, without the home hub.
//!
//! This spreads an emergency rotation when the home hub is down or dishonest, and stores a move in
//! the old group. The answers also replace an attach as the source of a [`SigningPermit`].
//!
//! The former cosigners of a removed hub store nothing more, but still report later events. That
//! suffices for the two events of a move, which a restored node repeats from its journal.

use std::time::Duration;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::LookupFrame;
use zoweave_protocol::wire::lookup::{
    MAX_PAGE_LENGTH, Submission, SubmissionOutcome, SubmissionResult,
};
use zoweave_protocol::{AgentId, Frame, Group, HubId, Instant, Tip};
use zoweave_runtime::dialer::Dialer;
use zoweave_runtime::federation::find_last_group;
use zoweave_runtime::{LinkId, Timers};

use super::Identity;
use super::keys::{Controller, Keys, Phase, SigningPermit};
use super::sessions::Sessions;
use crate::links::{Links, create_destination};
use crate::{Context, Event};

/// Follows a failed dial, and an answer that a cosigner is recovering or over its rate limit.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A link that has carried no answer for this long is idle or dead, and is closed.
const ACK_TIMEOUT: Duration = Duration::from_secs(10);
/// After this long, the home hub's acknowledgement ends the attempts to reach the cosigners.
const MAX_REDUNDANT_DURATION: Duration = Duration::from_mins(1);

#[derive(Default)]
pub(super) struct Cosigners {
    replications: HashMap<AgentId, Replication>,
    peers: HashMap<HubId, CosignerLink>,
    /// The last stored group of each removed hub, if there is one.
    removed_groups: HashMap<HubId, Option<Group>>,
    timers: Timers<Timer>,
    tag_count: u64,
}

/// One tip on its way to a quorum.
struct Replication {
    home: HubId,
    group_version: u32,
    tip: Tip,
    started_at: Instant,
    storing_cosigners: HashSet<HubId>,
    current_cosigners: HashSet<HubId>,
    /// Whether a cosigner has reported that the home hub has `group_version`.
    has_home_settled: bool,
}

impl Replication {
    /// A home hub that has missed the group's change would use the previous quorums with a restored
    /// cosigner. So until it has settled the change, only the previous threshold confirms `tip`.
    fn covers_home_version(&self, context: &Context) -> bool {
        self.has_home_settled
            || context.federation.get_group(self.home).is_none_or(|group| {
                group.has_previous_threshold(|hub| self.storing_cosigners.contains(hub))
            })
    }
}

#[derive(Default)]
struct CosignerLink {
    link: Option<LinkId>,
    dialer: Dialer,
    unsent: Vec<Request>,
    unanswered: HashMap<u64, Request>,
    delayed: Vec<Request>,
}

#[derive(Clone, Copy)]
struct Request {
    id: AgentId,
    tip: Tip,
    /// The sequence number of the first event to send.
    first_event: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Timer {
    Retry(HubId),
    Close(LinkId),
}

impl Cosigners {
    /// Starts to submit the agent's latest tip, unless that is under way.
    pub fn submit_tip(&mut self, context: &Context, controller: &Controller) {
        let (id, home, tip) =
            (controller.id(), controller.witness_group(), controller.latest_key_state().tip);
        let Some(group) = self.load_group(context, home) else { return };
        let is_removed = context.federation.get_hub(home).is_none();
        if is_removed && !controller.has_pending_departure() {
            return;
        }
        let group_version = if is_removed { context.federation.version() } else { group.version };
        let known =
            self.replications.get(&id).map(|known| (known.home, known.group_version, known.tip));
        if known == Some((home, group_version, tip)) {
            return;
        }
        let (storing_cosigners, current_cosigners) = Default::default();
        let started_at = context.io.now.monotonic;
        self.replications.insert(
            id,
            Replication {
                home,
                group_version,
                tip,
                started_at,
                storing_cosigners,
                current_cosigners,
                has_home_settled: false,
            },
        );
        for &cosigner in &group.cosigners {
            let request = Request { id, tip, first_event: tip.sequence_number };
            self.peers.entry(cosigner).or_default().unsent.push(request);
        }
    }

    /// Returns the group of `home`. For a removed hub that is its last one, unless all its cosigners
    /// are removed too.
    pub fn load_group(&mut self, context: &Context, home: HubId) -> Option<Group> {
        context.federation.get_group(home).cloned().or_else(|| {
            let group = self
                .removed_groups
                .entry(home)
                .or_insert_with(|| find_last_group(&context.io.store, home));
            group.clone().filter(|group| count_remaining_cosigners(context, group) > 0)
        })
    }

    pub fn cancel_submission(&mut self, id: AgentId) {
        self.replications.swap_remove(&id);
    }

    pub fn handle_link_closed(&mut self, link: LinkId, now: Instant, is_refused: bool) {
        for peer in self.peers.values_mut() {
            peer.dialer.handle_attempt_failure(link, is_refused);
        }
        let Some(hub) = self.find_hub(link) else { return };
        self.timers.cancel(&Timer::Close(link));
        let peer = &mut self.peers[&hub];
        peer.link = None;
        peer.delayed.extend(std::mem::take(&mut peer.unanswered).into_values());
        self.timers.set_if_earlier(Timer::Retry(hub), now + RETRY_DELAY);
    }

    pub fn flush(
        &mut self,
        context: &mut Context,
        links: &Links,
        keys: &Keys,
        sessions: &Sessions,
    ) {
        let now = context.io.now.monotonic;
        while let Some(timer) = self.timers.pop_due(now) {
            match timer {
                Timer::Retry(hub) => {
                    let peer = &mut self.peers[&hub];
                    peer.unsent.extend(std::mem::take(&mut peer.delayed));
                }
                Timer::Close(link) => context.io.close(link),
            }
        }
        for index in 0..self.peers.len() {
            if !self.peers[index].unsent.is_empty() {
                self.send_requests(context, keys, sessions, index);
            }
        }
        for (&hub, CosignerLink { dialer, .. }) in &mut self.peers {
            if dialer.next_timeout().is_some_and(|time| time <= now) {
                let tickets = links.list_transit_tickets(context, hub);
                let (io, destination) = create_destination(context, hub, &tickets);
                dialer.handle_timeout(
                    io,
                    &destination,
                    tickets.iter().map(|ticket| (ticket.member, 0)),
                );
            }
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let dial_times = self.peers.values().filter_map(|peer| peer.dialer.next_timeout());
        dial_times.chain(self.timers.next()).min()
    }

    fn find_hub(&self, link: LinkId) -> Option<HubId> {
        self.peers.iter().find(|(_, peer)| peer.link == Some(link)).map(|(&hub, _)| hub)
    }

    fn send_requests(
        &mut self,
        context: &mut Context,
        keys: &Keys,
        sessions: &Sessions,
        peer_index: usize,
    ) {
        let now = context.io.now.monotonic;
        let (&hub, peer) = self.peers.get_index_mut(peer_index).expect("peer_index is in range");
        let mut frames: Vec<Vec<Submission>> = Vec::new();
        let mut event_count = 0;
        for request @ Request { id, tip, first_event } in std::mem::take(&mut peer.unsent) {
            let Some(replication) = self.replications.get(&id).filter(|known| known.tip == tip)
            else {
                continue;
            };
            let (controller, home) = (&keys[id], replication.home);
            let is_redundant = sessions[id].attachment().is_some()
                && replication.started_at + MAX_REDUNDANT_DURATION <= now;
            if is_redundant || matches!(controller.phase(), Phase::Duplicitous) {
                self.replications.swap_remove(&id);
                continue;
            }
            if peer.link.is_none() {
                if context.federation.get_hub(hub).is_some() {
                    let (io, destination) = create_destination(context, hub, &[]);
                    peer.dialer.dial(io, &destination);
                    peer.delayed.push(request);
                    self.timers.set_if_earlier(Timer::Retry(hub), now + RETRY_DELAY);
                }
                continue;
            }
            let events = controller.read_events(
                &context.io.store,
                first_event..=tip.sequence_number,
                MAX_PAGE_LENGTH,
            );
            self.tag_count += 1;
            peer.unanswered.insert(self.tag_count, request);
            event_count += events.len();
            let submission = Submission { tag: self.tag_count, agent: id, home, events };
            match frames.last_mut() {
                Some(frame) if event_count <= MAX_PAGE_LENGTH => frame.push(submission),
                _ => {
                    event_count = submission.events.len();
                    frames.push(vec![submission]);
                }
            }
        }
        let Some(link) = peer.link else { return };
        for submissions in frames {
            context.io.send(link, LookupFrame::SubmitEvents(submissions));
            self.timers.set_if_earlier(Timer::Close(link), now + ACK_TIMEOUT);
        }
    }

    fn retry_request(&mut self, hub: HubId, request: Request, now: Instant) {
        self.peers[&hub].delayed.push(request);
        self.timers.set_if_earlier(Timer::Retry(hub), now + RETRY_DELAY);
    }
}

impl Identity {
    pub(crate) fn handle_link_opened(&mut self, context: &mut Context, link: LinkId) {
        let mut peers = self.cosigners.peers.iter_mut();
        if let Some((&hub, peer)) =
            peers.find(|(_, peer)| peer.dialer.get_attempt_route(link).is_some())
        {
            let (io, destination) = create_destination(context, hub, &[]);
            peer.dialer.handle_link_opened(io, &destination, link);
            // The link closes when it is idle, so it needs no better route.
            (peer.link, peer.dialer) = (Some(link), Dialer::default());
            peer.unsent.append(&mut peer.delayed);
            self.cosigners.timers.set(Timer::Close(link), context.io.now.monotonic + ACK_TIMEOUT);
        }
    }

    pub(crate) fn handle_cosigner_frame(
        &mut self,
        context: &mut Context,
        link: LinkId,
        frame: Frame,
    ) {
        let (Some(hub), Frame::Lookup(LookupFrame::SubmissionResults(results))) =
            (self.cosigners.find_hub(link), frame)
        else {
            return;
        };
        for result in results {
            if let Some(request) = self.cosigners.peers[&hub].unanswered.swap_remove(&result.tag)
                && self.keys.get(request.id).is_some()
            {
                self.handle_submission_result(context, hub, request, result);
            }
        }
        self.cosigners.timers.set(Timer::Close(link), context.io.now.monotonic + ACK_TIMEOUT);
    }

    fn handle_submission_result(
        &mut self,
        context: &mut Context,
        hub: HubId,
        request: Request,
        result: SubmissionResult,
    ) {
        let Request { id, tip, first_event } = request;
        if result.is_current && result.needs_owner_proof {
            self.record_group_restore(&context.io.store, id);
        }
        if let Some(replication) =
            self.cosigners.replications.get_mut(&id).filter(|known| known.tip == tip)
        {
            replication.has_home_settled |=
                result.home_settled_version >= replication.group_version;
        }
        let controller = &self.keys[id];
        let is_departing = controller.departure().is_some();
        let next_event = match (result.outcome, result.tip) {
            (SubmissionOutcome::Duplicitous(evidence), _) => {
                if self.keys[id].handle_evidence(context, evidence) {
                    self.sessions.detach(context, id);
                }
                first_event
            }
            (SubmissionOutcome::Stored, Some(stored))
                if stored.sequence_number < tip.sequence_number =>
            {
                stored.sequence_number + 1
            }
            // A departing agent learns of later events from its new hub.
            (SubmissionOutcome::Stored, Some(stored)) if stored == tip || is_departing => {
                self.count_cosigner(context, hub, request, result.is_current);
                // Only a repeated request shows that the home hub has settled meanwhile.
                let replication = self.cosigners.replications.get(&id);
                if result.is_current
                    && replication.is_none_or(|known| known.covers_home_version(context))
                {
                    return;
                }
                first_event
            }
            (SubmissionOutcome::Stored | SubmissionOutcome::GroupRemoved, Some(stored))
                if stored.sequence_number > tip.sequence_number && controller.can_attach() =>
            {
                if self.keys.merge_later_events(context, id, &result.later_events, stored) {
                    self.sessions.detach(context, id);
                }
                first_event
            }
            (SubmissionOutcome::GroupRemoved, retained)
                if context.federation.get_hub(controller.witness_group()).is_none() =>
            {
                return self.count_cosigner(context, hub, request, retained.is_some());
            }
            (SubmissionOutcome::Gap { first_missing }, _) => first_missing.min(tip.sequence_number),
            _ => first_event,
        };
        // Paging goes back once and then only forward, so no answer can cause a tight loop.
        let is_paging = next_event > first_event
            || (next_event < first_event && first_event == tip.sequence_number);
        let next_request = Request { first_event: next_event, ..request };
        if is_paging {
            self.cosigners.peers[&hub].unsent.push(next_request);
        } else {
            self.cosigners.retry_request(hub, next_request, context.io.now.monotonic);
        }
    }

    fn count_cosigner(
        &mut self,
        context: &mut Context,
        hub: HubId,
        request: Request,
        is_current: bool,
    ) {
        let Request { id, tip, .. } = request;
        let known = self.cosigners.replications.get(&id).filter(|known| known.tip == tip);
        let group =
            known.map(|known| known.home).and_then(|home| self.cosigners.load_group(context, home));
        let Some(group) = group.filter(|group| group.cosigners.contains(&hub)) else { return };
        let (home, replication) = (group.home, &mut self.cosigners.replications[&id]);
        replication.storing_cosigners.insert(hub);
        replication.current_cosigners.extend(is_current.then_some(hub));
        let cosigner_count = replication.storing_cosigners.len();
        let is_removed = context.federation.get_hub(home).is_none();
        let has_quorum = (cosigner_count >= group.threshold()
            && replication.current_cosigners.len() >= group.read_quorum())
            || (is_removed && cosigner_count >= count_remaining_cosigners(context, &group));
        let is_confirmed = replication.covers_home_version(context);
        if has_quorum && is_confirmed {
            self.cosigners.replications.swap_remove(&id);
        } else if has_quorum {
            // The requests are repeated, and each further permit needs a new read quorum.
            replication.current_cosigners.clear();
        }
        if is_removed && self.keys.may_have_moved(context, id) {
            return;
        }
        let controller = &mut self.keys[id];
        if (controller.witness_group(), controller.latest_key_state().tip) != (home, tip) {
            return;
        }
        controller.cosigner_count = controller.cosigner_count.max(cosigner_count);
        // A recovery that no operator forced must still ask the home hub whether the mailbox is in use.
        let needs_inquiry = controller.recovery().is_some()
            && controller.departure().is_none()
            && !controller.is_taking_over();
        if has_quorum && !needs_inquiry && !controller.is_blocked() {
            let is_confirmed = is_confirmed || controller.has_confirmed_permit();
            controller.grant_permit(SigningPermit::new(home, tip).with_confirmation(is_confirmed));
            self.sessions.schedule_first(id);
            context.emit(Event::AgentStatusChanged { agent: id });
        }
    }
}

fn count_remaining_cosigners(context: &Context, group: &Group) -> usize {
    group.cosigners.iter().filter(|hub| context.federation.get_hub(**hub).is_some()).count()
}
