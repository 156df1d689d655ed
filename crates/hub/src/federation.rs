//! Receives new versions of the federation file, and passes them on to hubs and nodes.

use zoweave_protocol::PublicKey;
use zoweave_protocol::collections::HashSet;
use zoweave_protocol::wire::federation::{FederationFrame, FederationReport, GroupReport};
use zoweave_protocol::wire::{EarlyFrame, LinkError};
use zoweave_runtime::LinkId;
use zoweave_runtime::federation::{
    FederationHistory, FederationUpdater, PeerKind, build_version_reply,
};

use crate::links::LinkRole;
use crate::lookup::Limiter;
use crate::relay::Relay;
use crate::views::Views;
use crate::witness::{GroupStatus, Witness};
use crate::{Context, Event};

/// A report hashes the federation file, which takes about one token for this many hubs.
const HUBS_PER_TOKEN: usize = 32;

pub(crate) struct FederationUpdates {
    pub updater: FederationUpdater,
    history: FederationHistory,
    /// Links whose peer has a key that the federation does not list, until their hello.
    unlisted_links: HashSet<LinkId>,
}

impl FederationUpdates {
    pub fn start(context: &mut Context) -> Self {
        let mut updater = FederationUpdater::default();
        updater.complete_archive(&context.io.store, &context.config.archived_federations);
        Self {
            updater,
            history: FederationHistory::load(
                &mut context.io.store,
                &context.config.archived_federations,
            ),
            unlisted_links: HashSet::default(),
        }
    }

    pub fn handle_link_opened(&mut self, context: &Context, link: LinkId, key: Option<PublicKey>) {
        if key.is_some_and(|key| context.federation.get_hub(key.into()).is_none()) {
            self.unlisted_links.insert(link);
        }
    }

    /// A removed hub gets its next version without a request, which would follow frames for which
    /// this hub closes the link.
    pub fn handle_hello(
        &mut self,
        context: &mut Context,
        limiter: &mut Limiter,
        link: LinkId,
        version: u32,
    ) {
        self.updater.add_source(link, get_peer_kind(context, link), version);
        emit_announcement(context, link, version);
        if get_peer_kind(context, link) == Some(PeerKind::Hub) {
            self.history.request_missing_versions(context.io, link);
        }
        if self.unlisted_links.swap_remove(&link) && version < context.federation.version() {
            let request = FederationFrame::Request { version: version + 1 };
            self.handle_frame(context, limiter, link, request, |_| {
                unreachable!("it requests no report")
            });
        }
    }

    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        limiter: &mut Limiter,
        link: LinkId,
        frame: FederationFrame,
        build_report: impl FnOnce(&Context) -> FederationReport,
    ) {
        let token_count = context.federation.hubs().len().div_ceil(HUBS_PER_TOKEN) as u64;
        match frame {
            FederationFrame::Request { .. } | FederationFrame::RequestReport
                if !limiter.admit_request(context, link, token_count) =>
            {
                // Hubs and nodes repeat an unanswered request.
                if context.links.get_role(link) == Some(LinkRole::Unauthenticated) {
                    context.reject_link(
                        link,
                        crate::lookup::UNAUTHENTICATED_RATE.build_error("lookup tokens"),
                    );
                }
            }
            FederationFrame::Request { version } => {
                let reply = build_version_reply(&context.io.store, version);
                limiter.charge_reply(context, link, &reply);
                context.io.send_early(link, EarlyFrame::new(reply));
            }
            FederationFrame::RequestReport => {
                context.io.send(link, FederationFrame::Report(build_report(context)))
            }
            FederationFrame::Report(_) => context.reject_frame(link, "Federation"),
            FederationFrame::File(file) if self.history.is_missing(file.version) => {
                if get_peer_kind(context, link) == Some(PeerKind::Hub)
                    && self.history.add_version(context.io, link, &file)
                {
                    self.updater.schedule_archiving(file.version);
                }
            }
            frame => self.pass_to_updater(context, link, frame),
        }
    }

    pub fn handle_event(&mut self, event: &Event) {
        if let Event::LinkClosed { link } = *event {
            self.unlisted_links.swap_remove(&link);
            self.updater.remove_source(link);
        }
    }

    fn pass_to_updater(&mut self, context: &mut Context, link: LinkId, frame: FederationFrame) {
        if let FederationFrame::Announce { version } = frame {
            emit_announcement(context, link, version);
            if let Some(LinkRole::OutboundHub(hub)) = context.links.get_role(link) {
                context.emit(Event::PeerAppliedFederation { hub });
            }
        }
        let peer = (link, get_peer_kind(context, link));
        match self.updater.handle_frame(&mut context.io.store, context.federation, peer, frame) {
            Ok(true) => announce_new_version(context),
            Ok(false) => {}
            Err(error) => {
                context.reject_link(link, LinkError::from_invalid_value("federation file", error))
            }
        }
    }
}

fn get_peer_kind(context: &Context, link: LinkId) -> Option<PeerKind> {
    match context.links.get_role(link)? {
        LinkRole::InboundHub(_) | LinkRole::OutboundHub(_) => Some(PeerKind::Hub),
        role => (role == LinkRole::Node).then_some(PeerKind::Node),
    }
}

fn emit_announcement(context: &mut Context, link: LinkId, version: u32) {
    if get_peer_kind(context, link) == Some(PeerKind::Hub) && version > context.federation.version()
    {
        context.emit(Event::FederationAnnounced { version });
    }
}

fn announce_new_version(context: &mut Context) {
    let version = context.federation.version();
    for (link, role) in context.links.list_links() {
        context.io.send_early(link, EarlyFrame::new(FederationFrame::Announce { version }));
        if let LinkRole::InboundHub(hub) | LinkRole::OutboundHub(hub) = role
            && context.federation.get_hub(hub).is_none()
        {
            context.close_link(link);
        }
    }
    context.close_links_of_removed_hubs();
    context.open_warm_links();
    context.emit(Event::FederationChanged);
    context.discard_former_primaries();
}

pub(crate) fn build_report(
    context: &Context,
    witness: &Witness,
    views: &Views,
    relay: &Relay,
) -> FederationReport {
    let groups = (witness.list_groups(context).into_iter().filter(|group| group.is_current))
        .map(|GroupStatus { home, is_settled, agent_count, .. }| GroupReport {
            home,
            is_settled: is_settled && !views.has_obsolete_view(home),
            has_agents: agent_count > 0,
        })
        .collect();
    let file = context.federation.file();
    let rounds = witness.report_rounds(context);
    let has_mail_in_transit = relay.has_mail_in_transit(context);
    FederationReport {
        version: file.version,
        digest: file.compute_digest(),
        groups,
        rounds,
        has_mail_in_transit,
        majority_round_trip_ms: compute_majority_round_trip_ms(context),
    }
}

fn compute_majority_round_trip_ms(context: &Context) -> Option<u32> {
    let cosigners = &context.federation.get_group(context.hub_id)?.cosigners;
    let connected = cosigners.iter().filter(|hub| context.links.is_responsive(**hub));
    let mut round_trips =
        Vec::from_iter(connected.filter_map(|hub| context.links.get_round_trip(*hub)));
    round_trips.sort_unstable();
    // The hub itself is one member of the majority.
    round_trips.get(cosigners.len().div_ceil(2) - 1)?.as_millis().try_into().ok()
}
