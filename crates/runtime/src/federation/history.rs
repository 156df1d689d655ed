//! Regains the earlier federation versions that a hub's store lacks, as after a restore. A peer that
//! was offline needs every one of them.

use std::collections::BTreeSet;

use zoweave_protocol::Federation;
use zoweave_protocol::federation::FederationFile;
use zoweave_protocol::wire::{EarlyFrame, FederationFrame};

use super::versions::{is_successor, list_stored_versions, read_version, store_version};
use crate::{Io, LinkId, Store};

pub struct FederationHistory {
    /// The versions that were stored at the start, and those regained since.
    stored_versions: BTreeSet<u32>,
}

impl FederationHistory {
    /// Stores those of the `archived` files that lead to a stored version. They are in descending order.
    pub fn load(store: &mut Store, archived: &[Federation]) -> Self {
        let mut stored_versions = list_stored_versions(store);
        for file in archived.iter().map(Federation::file) {
            if !stored_versions.contains(&file.version) && find_successor(store, file).is_some() {
                store_version(store, file);
                stored_versions.insert(file.version);
            }
        }
        Self { stored_versions }
    }

    /// Asks the hub on `link` for each missing version next to a stored one.
    pub fn request_missing_versions<R>(&self, io: &mut Io<R>, link: LinkId) {
        for &version in &self.stored_versions {
            self.request_neighbors(io, link, version);
        }
    }

    /// Nobody requests version 1, which is no successor.
    pub fn is_missing(&self, version: u32) -> bool {
        version > 1
            && self.stored_versions.range(version..).next().is_some_and(|next| *next > version)
    }

    /// Stores the missing version `file` from `link`, if maintainers that this hub knows signed it.
    /// Returns whether it was stored.
    pub fn add_version<R>(&mut self, io: &mut Io<R>, link: LinkId, file: &FederationFile) -> bool {
        let is_authentic = read_version(&io.store, file.version - 1)
            .is_some_and(|previous| is_successor(&previous, file))
            || find_successor(&io.store, file)
                .is_some_and(|next| file.verify_signatures(&next.maintainers).is_ok());
        if is_authentic {
            store_version(&mut io.store, file);
            self.stored_versions.insert(file.version);
            self.request_neighbors(io, link, file.version);
        }
        is_authentic
    }

    fn request_neighbors<R>(&self, io: &mut Io<R>, link: LinkId, stored_version: u32) {
        for version in [stored_version.saturating_sub(1), stored_version.saturating_add(1)] {
            if self.is_missing(version) {
                io.send_early(link, EarlyFrame::new(FederationFrame::Request { version }));
            }
        }
    }
}

fn find_successor(store: &Store, file: &FederationFile) -> Option<FederationFile> {
    read_version(store, file.version.checked_add(1)?).filter(|next| is_successor(file, next))
}
