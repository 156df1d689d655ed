//! Finds out that a hub has restarted, and tells the nodes that sent envelopes to it, so that they
//! resend at once what a restore may have lost.
//!
//! Only a hub's own hello proves its restart, and a restored hub does not know who has mail for it.
//! So a hub with unfinished mail registers as a **watcher** with two of that hub's cosigners. They
//! name their watchers to its next process, which dials them. A restart thus costs nothing at the
//! hubs that have no mail for it. If a registration is lost, a redial or a resend still finds the
//! new process. journal/hub-starts.md compares this with a broadcast.
//!
//! A hub outside the peer's group registers, preferring open links, when an envelope or a query waits after
//! a failed link, when the link closes while mail may be unfinished, when it forwards to an acting primary,
//! and when a node probes. Mail may be unfinished for 2 s after an envelope, and for the longest probe
//! interval after a probe. If the peer has restarted, the receipts that were sent to it over 1 s before the
//! link closed are deleted.

use std::time::Duration;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::EarlyFrame;
use zoweave_protocol::wire::relay::RelayFrame;
use zoweave_protocol::{HubId, Instant, ProcessId};
use zoweave_runtime::LinkId;

use crate::Context;

/// Two, because any one hub may be dishonest or down.
const REGISTRATION_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct RestartNotifier {
    peers: HashMap<HubId, Peer>,
    /// By home hub of a group that this hub cosigns for: each watcher, and the process that it knows.
    watchers: HashMap<HubId, HashMap<HubId, Option<ProcessId>>>,
}

#[derive(Default)]
struct Peer {
    /// The process id and the link of the latest hello.
    hello: Option<(ProcessId, LinkId)>,
    /// The node links that have sent to this process.
    sender_links: HashSet<LinkId>,
    /// The time by which a node with an unfinished message for the peer's group sends a probe.
    next_probe_deadline: Instant,
    /// The peer's cosigners with which this hub is registered for the next process.
    registrations: HashSet<HubId>,
}

impl RestartNotifier {
    /// The node on `link` probes within `probe_timeout` if its message for `hub` stays unfinished.
    pub fn record_sender(
        &mut self,
        hub: HubId,
        link: LinkId,
        now: Instant,
        probe_timeout: Duration,
    ) {
        let peer = self.peers.entry(hub).or_default();
        peer.sender_links.insert(link);
        peer.next_probe_deadline = peer.next_probe_deadline.max(now + probe_timeout);
    }

    pub fn notify_senders(&mut self, context: &mut Context, hub: HubId) {
        let links = self.peers.get_mut(&hub).map(|peer| std::mem::take(&mut peer.sender_links));
        for link in links.into_iter().flatten() {
            context.io.send_early(link, EarlyFrame::new(RelayFrame::HubRestarted { hub }));
        }
    }

    /// Has the next process of `hub` dial this hub.
    pub fn watch_hub(&mut self, context: &mut Context, hub: HubId) {
        let federation = context.federation.clone();
        // A hub dials its own cosigners at every start.
        let Some(group) = federation.get_group(hub).filter(|_| !context.is_member_of(hub)) else {
            return;
        };
        let Peer { hello, registrations, .. } = self.peers.entry(hub).or_default();
        registrations.retain(|cosigner| group.cosigners.contains(cosigner));
        while registrations.len() < REGISTRATION_COUNT
            && let Some(&cosigner) = (group.cosigners.iter())
                .filter(|cosigner| !registrations.contains(*cosigner))
                .min_by_key(|&&cosigner| context.links.estimate_dial_cost(cosigner))
        {
            registrations.insert(cosigner);
            let known_process = hello.map(|(process_id, _)| process_id);
            context.send_early_to_hub(
                cosigner,
                EarlyFrame::new(RelayFrame::WatchHub { hub, known_process }),
            );
        }
    }

    pub fn add_watcher(
        &mut self,
        context: &mut Context,
        hub: HubId,
        watcher: HubId,
        known_process: Option<ProcessId>,
    ) {
        if context.is_member_of(hub) {
            self.watchers.entry(hub).or_default().insert(watcher, known_process);
            self.report_watchers(context, hub);
        }
    }

    /// Returns whether `hub` has restarted.
    pub fn handle_hello(
        &mut self,
        context: &mut Context,
        hub: HubId,
        process_id: ProcessId,
        link: LinkId,
    ) -> bool {
        let peer = self.peers.entry(hub).or_default();
        let previous_process = peer.hello.replace((process_id, link)).map(|(id, _)| id);
        if previous_process != Some(process_id) {
            peer.registrations.clear();
        }
        // The first process id seen is no restart: a hub acknowledges nothing before its hello.
        let has_restarted = previous_process.is_some_and(|id| id != process_id);
        self.report_watchers(context, hub);
        has_restarted
    }

    /// For each group that may have unfinished mail, replaces `hub` as its registered cosigner, and
    /// suspects it as its primary.
    pub fn handle_disconnect(&mut self, context: &mut Context, hub: HubId) {
        let mut unwatched_hubs = Vec::new();
        for (&home, peer) in &mut self.peers {
            let was_registered = peer.registrations.swap_remove(&hub);
            if context.io.now.monotonic < peer.next_probe_deadline {
                unwatched_hubs.extend(was_registered.then_some(home));
                if context.get_primary(home) == hub {
                    unwatched_hubs.push(hub);
                    context.suspect_primary(home);
                }
            }
        }
        unwatched_hubs.into_iter().for_each(|hub| self.watch_hub(context, hub));
    }

    pub fn remove_link(&mut self, link: LinkId) {
        for peer in self.peers.values_mut() {
            peer.sender_links.swap_remove(&link);
        }
    }

    /// Names to the running process of `hub` the watchers that do not know it, and forgets them.
    fn report_watchers(&mut self, context: &mut Context, hub: HubId) {
        if let Some((process_id, link)) = self.peers.get(&hub).and_then(|peer| peer.hello)
            && context.links.get_role(link).is_some()
            && let Some(watchers) = self.watchers.get_mut(&hub)
        {
            let outdated = watchers.extract_if(.., |_, known| *known != Some(process_id));
            let hubs: Vec<HubId> = outdated.map(|(watcher, _)| watcher).collect();
            if !hubs.is_empty() {
                context.io.send_early(link, EarlyFrame::new(RelayFrame::Watchers(hubs)));
            }
        }
    }
}

/// Dials the `watchers` that `cosigner` has named. Each gets a hello, and then sends its mail.
pub(super) fn dial_watchers(context: &mut Context, cosigner: HubId, watchers: &[HubId]) {
    let group = context.federation.get_group(context.hub_id);
    if group.is_some_and(|group| group.cosigners.contains(&cosigner)) {
        for &watcher in watchers.iter().take(context.federation.hubs().len()) {
            context.warm_up_link(watcher);
        }
    }
}
