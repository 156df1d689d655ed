//! Receives new versions of the federation file from hubs, and returns them to a restored hub.
//!
//! The home hub normally supplies them. While it is unreachable, perhaps because its address has
//! changed, or lacks the next version, the node asks another hub from time to time.

use std::time::Duration;

use rand::seq::IndexedRandom;
use zoweave_protocol::Instant;
use zoweave_protocol::collections::HashSet;
use zoweave_protocol::wire::{EarlyFrame, FederationFrame, Hello};
use zoweave_runtime::LinkId;
use zoweave_runtime::federation::{FederationUpdater, PeerKind, build_version_reply};

use crate::links::dial_hub;
use crate::{Context, Event};

/// Longer than a restart of the home hub, during which no node needs to ask.
const POLL_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) struct FederationUpdates {
    pub updater: FederationUpdater,
    has_home_link: bool,
    /// The highest version of a hub that lacked an earlier one, as after the loss of its store.
    target_version: Option<u32>,
    /// Set while the node has no link to a home hub, or lacks `target_version`.
    poll_at: Option<Instant>,
    /// A link to another hub, whose hello names its version.
    poll_link: Option<LinkId>,
    /// The links whose hello named an earlier version than this node has.
    outdated_links: HashSet<LinkId>,
}

impl FederationUpdates {
    pub fn start(context: &Context) -> Self {
        let poll_at = Some(context.io.now.monotonic + POLL_INTERVAL);
        Self {
            updater: FederationUpdater::default(),
            has_home_link: false,
            target_version: None,
            poll_at,
            poll_link: None,
            outdated_links: HashSet::default(),
        }
    }

    pub fn handle_hello(&mut self, context: &Context, link: LinkId, hello: Hello) {
        self.updater.add_source(link, Some(PeerKind::Hub), hello.federation_version);
        if hello.federation_version < context.federation.version() {
            self.outdated_links.insert(link);
        }
    }

    pub fn handle_frame(&mut self, context: &mut Context, link: LinkId, frame: FederationFrame) {
        match frame {
            FederationFrame::Request { version } if self.outdated_links.contains(&link) => {
                return context.io.send_early(
                    link,
                    EarlyFrame::new(build_version_reply(&context.io.store, version)),
                );
            }
            FederationFrame::Missing { .. } => {
                self.target_version =
                    self.target_version.max(self.updater.get_source_version(link));
                self.poll_at.get_or_insert(context.io.now.monotonic);
            }
            _ => {}
        }
        let (store, peer) = (&mut context.io.store, (link, Some(PeerKind::Hub)));
        if let Err(error) = self.updater.handle_frame(store, context.federation, peer, frame) {
            tracing::warn!(%link, %error, "a hub sent an invalid federation version");
        }
    }

    pub fn handle_link_closed(&mut self, link: LinkId) {
        self.updater.remove_source(link);
        self.outdated_links.swap_remove(&link);
        self.poll_link.take_if(|poll_link| *poll_link == link);
    }

    pub fn handle_event(&mut self, context: &mut Context, event: &Event) {
        if let Event::LookupLinkChanged { link } = event {
            self.has_home_link = link.is_some();
            if let Some(link) = link.filter(|link| self.outdated_links.contains(link)) {
                let version = context.federation.version();
                context.io.send_early(link, EarlyFrame::new(FederationFrame::Announce { version }));
            }
        }
    }

    pub fn flush(&mut self, context: &mut Context) {
        let now = context.io.now.monotonic;
        if self.has_home_link && self.target_version <= Some(context.federation.version()) {
            self.poll_at = None;
            self.close_poll_link(context);
        } else if *self.poll_at.get_or_insert(now + POLL_INTERVAL) <= now {
            self.poll_at = Some(now + POLL_INTERVAL);
            self.close_poll_link(context);
            let hub = context.federation.hubs().choose(&mut context.io.rng).map(|hub| hub.id);
            self.poll_link = hub.and_then(|hub| dial_hub(context, hub));
        }
        self.updater.flush(context.io, context.federation);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.poll_at.into_iter().chain(self.updater.next_timeout()).min()
    }

    fn close_poll_link(&mut self, context: &mut Context) {
        if let Some(link) = self.poll_link.take() {
            context.io.close(link);
        }
    }
}
