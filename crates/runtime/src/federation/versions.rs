//! The stored federation versions. All stay, so a peer that was restored to any earlier one can
//! follow the chain of maintainer signatures from there.

use std::collections::{BTreeMap, BTreeSet};

use zoweave_protocol::federation::{FederationFile, HubLocation, Maintainers};
use zoweave_protocol::wire::FederationFrame;
use zoweave_protocol::{Federation, Group, HubEntry, HubId, PublicKey, Signature, Timestamp};

use crate::store::{Migration, table_ids};
use crate::{Store, Table};

const VERSIONS: Table<u32, FederationFile> = Table::new(table_ids::FEDERATION_VERSIONS);

type Signatures = BTreeMap<PublicKey, Signature>;
type LocationsOfFormat2 = BTreeMap<HubId, (Option<String>, Option<String>)>;
type FileOfFormat2 = (u32, Timestamp, Maintainers, Vec<HubEntry>, LocationsOfFormat2, Signatures);
const VERSIONS_OF_FORMAT_2: Table<u32, FileOfFormat2> = Table::new(table_ids::FEDERATION_VERSIONS);

pub const ADD_HUB_LOCATIONS: Migration = Migration {
    format_version: 2,
    name: "add_hub_locations",
    run_batch: |batch| {
        type OldFile = (u32, Timestamp, Maintainers, Vec<HubEntry>, Signatures);
        const OLD_VERSIONS: Table<u32, OldFile> = Table::new(table_ids::FEDERATION_VERSIONS);
        batch.rewrite_rows(&OLD_VERSIONS, |store, _, old| {
            let (version, issued_at, maintainers, hubs, signatures) = old;
            let file = (version, issued_at, maintainers, hubs, BTreeMap::new(), signatures);
            store.put(&VERSIONS_OF_FORMAT_2, &version, &file);
        })
    },
};

/// Also adds the empty `former_names`.
pub const ADD_HUB_AREAS: Migration = Migration {
    format_version: 4,
    name: "add_hub_areas",
    run_batch: |batch| {
        batch.rewrite_rows(&VERSIONS_OF_FORMAT_2, |store, _, old| {
            let (version, issued_at, maintainers, hubs, locations, signatures) = old;
            let add_area = |(hub, (region, failure_domain))| {
                (hub, HubLocation { region, failure_domain, ..HubLocation::default() })
            };
            let locations = locations.into_iter().map(add_area).collect();
            let empty = FederationFile::new(maintainers, issued_at);
            store_version(store, &FederationFile { version, hubs, locations, signatures, ..empty });
        })
    },
};

/// Returns the latest stored successor of `configured`, or `configured` itself.
pub fn load_latest_federation(store: &mut Store, configured: &Federation) -> Federation {
    let file = configured.file();
    // A process that joined later has not stored the versions before its first one.
    let has_same_history = |(version, stored): (u32, FederationFile)| match version - file.version {
        0 => stored.compute_digest() == file.compute_digest(),
        1 => is_successor(file, &stored),
        _ => stored.issued_at >= file.issued_at,
    };
    if !store.scan(&VERSIONS, file.version.., 1).pop().is_none_or(has_same_history) {
        tracing::warn!("the configured federation file replaces a different stored history");
        for version in list_stored_versions(store) {
            store.delete(&VERSIONS, &version);
        }
    }
    if read_version(store, file.version).is_none() {
        store_version(store, file);
    }
    let later_versions = configured.version().saturating_add(1)..;
    let latest = store.scan_reverse(&VERSIONS, later_versions, 1).pop();
    latest.and_then(|(_, file)| Federation::new(file).ok()).unwrap_or_else(|| configured.clone())
}

/// Returns the group of `home` in the latest stored version that has that hub.
pub fn find_last_group(store: &Store, home: HubId) -> Option<Group> {
    let read_before = |version| store.scan_reverse(&VERSIONS, ..version, 1).pop();
    std::iter::successors(read_before(u32::MAX), |(version, _)| read_before(*version))
        .find(|(_, file)| file.hubs.iter().any(|hub| hub.id == home))
        .and_then(|(_, file)| Federation::new(file).ok()?.get_group(home).cloned())
}

pub fn read_version(store: &Store, version: u32) -> Option<FederationFile> {
    store.get(&VERSIONS, &version)
}

/// Returns the answer to [`FederationFrame::Request`].
pub fn build_version_reply(store: &Store, version: u32) -> FederationFrame {
    let file = read_version(store, version).map(Box::new);
    file.map_or(FederationFrame::Missing { version }, FederationFrame::File)
}

pub(super) fn list_stored_versions(store: &Store) -> BTreeSet<u32> {
    store.scan(&VERSIONS, .., usize::MAX).into_iter().map(|(version, _)| version).collect()
}

pub(super) fn is_successor(previous: &FederationFile, next: &FederationFile) -> bool {
    Federation::new(previous.clone()).and_then(|base| base.verify_successor(next.clone())).is_ok()
}

pub(super) fn store_version(store: &mut Store, file: &FederationFile) {
    store.put(&VERSIONS, &file.version, file);
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::{HubDescriptor, SigningKey};

    use super::*;

    #[test]
    fn stored_file_with_locations_keeps_its_signature() {
        let describe_hub = |index| HubDescriptor {
            name: format!("hub{index}"),
            id: HubId([index; 32]),
            operator: format!("operator{index}"),
            address: format!("hub{index}.example:7410"),
            location: HubLocation { region: Some("east".into()), ..HubLocation::default() },
        };
        let (hubs, key) = ((0..2).map(describe_hub).collect(), SigningKey::from_seed([1; 32]));
        let file = FederationFile::create_signed(hubs, &key, Timestamp(1));
        let FederationFile { version, issued_at, maintainers, hubs, locations, signatures, .. } =
            file.clone();
        let drop_area = |(hub, hints): (_, HubLocation)| (hub, hints.region, hints.failure_domain);
        let locations = Vec::from_iter(locations.into_iter().map(drop_area));
        let old_row = (version, issued_at, maintainers, hubs, locations, signatures);
        let mut store = Store::in_memory();
        store.put(&Table::new(table_ids::FEDERATION_VERSIONS), &version, &old_row);
        ADD_HUB_AREAS.run_to_completion(&mut store);
        assert_eq!(*Federation::new(read_version(&store, version).unwrap()).unwrap().file(), file);
    }
}
