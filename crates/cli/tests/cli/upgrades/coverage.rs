//! The fixtures test a migration only if they hold a row that it rewrites.

use std::collections::BTreeSet;
use std::path::Path;

use zoweave_runtime::store::{Migration, disk};

use super::RELEASED_FORMAT_VERSIONS;
use super::archives::extract_files;

/// No fixture has a row for these. Add a migration here only with a test that builds its old rows.
const UNCOVERED_MIGRATIONS: &[&str] = &[
    "add_recovery_flags_to_restored_logs",
    "delete_removed_session_entries",
    "imported_positions",
    "watermark_horizons",
    // No test is known to build the old rows of these.
    "count_indirect_copies",
];

/// Migrates the store in memory, and returns the names of the migrations that have changed a row.
fn list_effective_migrations(directory: &Path, migrations: &[Migration]) -> Vec<&'static str> {
    let version = disk::read_format_version(directory).unwrap();
    let mut store = disk::open_store(directory).unwrap().0.take_snapshot().unwrap().open_store();
    let is_effective = |migration: &&Migration| {
        migration.run_to_completion(&mut store);
        assert_eq!(store.error(), None, "{} fails in {}", migration.name, directory.display());
        // A pass without rows writes only its progress, at its start and at its end.
        store.take_batch().unwrap().write_count() > 2
    };
    let pending = migrations.iter().filter(|migration| migration.format_version > version);
    pending.filter(is_effective).map(|migration| migration.name).collect()
}

#[test]
fn every_earlier_format_has_fixtures() {
    assert_eq!(RELEASED_FORMAT_VERSIONS[..], Vec::from_iter(1..disk::FORMAT_VERSION));
}

#[test]
fn each_migration_to_the_current_format_rewrites_a_row_of_a_fixture() {
    let roles = [("hub", zoweave_hub::MIGRATIONS), ("node", zoweave_node::MIGRATIONS)];
    let mut uncovered: BTreeSet<_> = (roles.iter().flat_map(|(_, migrations)| *migrations))
        .filter(|migration| migration.format_version == disk::FORMAT_VERSION)
        .map(|migration| migration.name)
        .collect();
    let fixtures = RELEASED_FORMAT_VERSIONS.map(|version| [(version, ""), (version, "-six-hubs")]);
    for (version, suffix) in fixtures.concat().into_iter().chain([(3, "-stopped"), (3, "-killed")])
    {
        let fixture = extract_files(version, &[suffix]);
        for (role, migrations) in roles {
            let paths = (0..).map(|index| fixture.path().join(format!("{role}-{index}/data")));
            for directory in paths.take_while(|path| path.exists()) {
                for name in list_effective_migrations(&directory, migrations) {
                    uncovered.remove(name);
                }
            }
        }
    }
    assert_eq!(uncovered, BTreeSet::from_iter(UNCOVERED_MIGRATIONS.iter().copied()));
}
