//! Fetches later federation versions from the peers that have announced them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zoweave_protocol::federation::FederationError;
use zoweave_protocol::wire::{EarlyFrame, FederationFrame};
use zoweave_protocol::{Federation, Instant};

use super::versions::{list_stored_versions, read_version, store_version};
use crate::{Io, LinkId, RequestId, Store};

/// After this time another peer is asked. A late reply still counts.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// After a restore of all hubs, only nodes have the later versions. Each kind has its own request,
/// so that nodes which do not answer cannot delay an update from a hub.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum PeerKind {
    Hub,
    Node,
}

#[derive(Default)]
pub struct FederationUpdater {
    /// The peers that have a later version than this process, with that version.
    sources: BTreeMap<LinkId, (PeerKind, u32)>,
    /// The link and the deadline of each outstanding request.
    requests: BTreeMap<PeerKind, (LinkId, Instant)>,
    /// The command that waits for a later version than the one it names.
    waiter: Option<(RequestId, u32)>,
    /// The stored versions that a hub's archive directory lacks, until `waiter` gets them.
    unarchived_versions: BTreeSet<u32>,
}

impl FederationUpdater {
    /// Handles an `Announce`, `File` or `Missing` frame, and returns whether `federation` advanced.
    /// An unauthenticated peer has no `kind`. It is no source, so it cannot delay an update.
    pub fn handle_frame(
        &mut self,
        store: &mut Store,
        federation: &mut Federation,
        (link, kind): (LinkId, Option<PeerKind>),
        frame: FederationFrame,
    ) -> Result<bool, FederationError> {
        match frame {
            FederationFrame::Announce { version } => self.add_source(link, kind, version),
            FederationFrame::File(file)
                if federation.version().checked_add(1) == Some(file.version) =>
            {
                let successor = federation.verify_successor(*file);
                *federation = successor.inspect_err(|_| self.remove_source(link))?;
                store_version(store, federation.file());
                self.requests.clear();
                tracing::info!(version = federation.version(), "applied a new federation version");
                return Ok(true);
            }
            FederationFrame::File(_) => {}
            FederationFrame::Missing { version } if version <= federation.version() => {}
            _ => self.remove_source(link),
        }
        Ok(false)
    }

    /// The peer on `link` has `version`, according to its hello or an announcement.
    pub fn add_source(&mut self, link: LinkId, kind: Option<PeerKind>, version: u32) {
        self.sources.extend(kind.map(|kind| (link, (kind, version))));
    }

    pub fn get_source_version(&self, link: LinkId) -> Option<u32> {
        self.sources.get(&link).map(|&(_, version)| version)
    }

    pub fn remove_source(&mut self, link: LinkId) {
        self.sources.remove(&link);
        self.requests.retain(|_, (requested_link, _)| *requested_link != link);
    }

    /// Schedules the archiving of each stored version that is not among `archived`.
    pub fn complete_archive(&mut self, store: &Store, archived: &[Federation]) {
        self.unarchived_versions = list_stored_versions(store);
        for file in archived.iter().map(Federation::file) {
            if read_version(store, file.version)
                .is_some_and(|stored| stored.compute_digest() == file.compute_digest())
            {
                self.unarchived_versions.remove(&file.version);
            }
        }
    }

    pub fn schedule_archiving(&mut self, version: u32) {
        self.unarchived_versions.insert(version);
    }

    /// Answers `request` with the version after `known_version`, once that is durable. While there is
    /// none, it answers with a version before `known_version` that must be archived.
    pub fn wait_for_update(&mut self, request: RequestId, known_version: u32) {
        self.waiter = Some((request, known_version));
    }

    pub fn flush<R: From<Federation>>(&mut self, io: &mut Io<R>, federation: &Federation) {
        let (now, own_version) = (io.now.monotonic, federation.version());
        if let Some((request, known_version)) =
            self.waiter.take_if(|(_, version)| *version < own_version)
        {
            let next = read_version(&io.store, known_version + 1);
            let next = next.and_then(|file| Federation::new(file).ok());
            io.reply(request, next.unwrap_or_else(|| federation.clone()).into());
        }
        if let Some((request, known_version)) = self.waiter
            && let Some(earlier) = (self.unarchived_versions.extract_if(..known_version, |_| true))
                .find_map(|version| Federation::new(read_version(&io.store, version)?).ok())
        {
            self.waiter = None;
            io.reply(request, earlier.into());
        }
        self.sources.retain(|_, (_, version)| *version > own_version);
        for kind in [PeerKind::Hub, PeerKind::Node] {
            let previous = self.requests.get(&kind).copied();
            if previous.is_some_and(|(_, deadline)| deadline > now) {
                continue;
            }
            self.requests.remove(&kind);
            let first_link = previous.map_or(LinkId(0), |(link, _)| LinkId(link.0 + 1));
            let mut sources = self.sources.range(first_link..).chain(&self.sources);
            if let Some((&link, _)) = sources.find(|(_, source)| source.0 == kind) {
                self.requests.insert(kind, (link, now + REQUEST_TIMEOUT));
                io.send_early(
                    link,
                    EarlyFrame::new(FederationFrame::Request { version: own_version + 1 }),
                );
            }
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.requests.values().map(|&(_, deadline)| deadline).min()
    }
}
