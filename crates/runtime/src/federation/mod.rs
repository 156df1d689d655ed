//! Keeps a hub's or a node's federation file up to date, one verified version at a time.
//!
//! Every version stays in the store, so a peer that was restored to any earlier one can follow the
//! chain of maintainer signatures from there.

mod client;

use std::collections::BTreeMap;
use std::time::Duration;

use zoweave_protocol::federation::{FederationError, FederationFile};
use zoweave_protocol::wire::FederationFrame;
use zoweave_protocol::{Federation, Instant};

pub use self::client::{FederationClient, FederationClientError};
use crate::store::table_ids;
use crate::{Io, LinkId, Store, Table};

const VERSIONS: Table<u32, FederationFile> = Table::new(table_ids::FEDERATION_VERSIONS);

/// After this time another peer is asked. A late reply still counts.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// Fetches later versions from the peers that have announced them.
#[derive(Default)]
pub struct FederationUpdater {
    /// The version that each link's peer has, if it was later than this process's at the time.
    sources: BTreeMap<LinkId, u32>,
    /// The link and the deadline of the outstanding request.
    request: Option<(LinkId, Instant)>,
}

/// Returns the latest stored successor of `configured`, or `configured` itself.
pub fn load_latest_federation(store: &mut Store, configured: &Federation) -> Federation {
    match read_version(store, configured.version()) {
        Some(stored) if stored.compute_digest() == configured.file().compute_digest() => {}
        stored => {
            if stored.is_some() {
                tracing::warn!(
                    "the configured federation file replaces a different stored history"
                );
                for (version, _) in store.scan(&VERSIONS, .., usize::MAX) {
                    store.delete(&VERSIONS, &version);
                }
            }
            store.put(&VERSIONS, &configured.version(), configured.file());
        }
    }
    let later_versions = configured.version().saturating_add(1)..;
    let latest = store.scan_reverse(&VERSIONS, later_versions, 1).pop();
    latest.and_then(|(_, file)| Federation::new(file).ok()).unwrap_or_else(|| configured.clone())
}

pub fn read_version(store: &Store, version: u32) -> Option<FederationFile> {
    store.get(&VERSIONS, &version)
}

/// Returns the answer to [`FederationFrame::Request`].
pub fn build_version_reply(store: &Store, version: u32) -> FederationFrame {
    let file = read_version(store, version).map(Box::new);
    file.map_or(FederationFrame::Missing { version }, FederationFrame::File)
}

impl FederationUpdater {
    /// The peer on `link` has `version`, according to its hello or an announcement.
    pub fn handle_announcement(&mut self, federation: &Federation, link: LinkId, version: u32) {
        if version > federation.version() {
            self.sources.insert(link, version);
        }
    }

    /// Stores and applies `file` if it is the next version, and returns whether it is.
    pub fn apply_file(
        &mut self,
        store: &mut Store,
        federation: &mut Federation,
        file: FederationFile,
    ) -> Result<bool, FederationError> {
        if federation.version().checked_add(1) != Some(file.version) {
            return Ok(false);
        }
        *federation = federation.verify_successor(file)?;
        store.put(&VERSIONS, &federation.version(), federation.file());
        self.request = None;
        tracing::info!(version = federation.version(), "applied a new federation version");
        Ok(true)
    }

    /// Call this when `link` closes, or when its peer cannot supply the next version.
    pub fn remove_source(&mut self, link: LinkId) {
        self.sources.remove(&link);
        self.request.take_if(|(requested_link, _)| *requested_link == link);
    }

    pub fn flush<R>(&mut self, io: &mut Io<R>, federation: &Federation) {
        let now = io.now.monotonic;
        if self.request.is_some_and(|(_, deadline)| deadline > now) {
            return;
        }
        self.sources.retain(|_, version| *version > federation.version());
        let first_link = self.request.map_or(LinkId(0), |(link, _)| LinkId(link.0 + 1));
        let source = self.sources.range(first_link..).chain(&self.sources).next();
        self.request = source.map(|(&link, _)| (link, now + REQUEST_TIMEOUT));
        if let Some((link, _)) = self.request {
            io.send_early(link, FederationFrame::Request { version: federation.version() + 1 });
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.request.map(|(_, deadline)| deadline)
    }
}
