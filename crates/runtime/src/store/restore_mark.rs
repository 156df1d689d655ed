//! Records that a store is known to be a restored one.
//!
//! `hub restore` and `node restore` set the mark, and so does the first start in a copied data
//! directory. A volume that is rolled back in place has none, so a missing mark proves nothing.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use super::{Store, Table, table_ids};

/// The names of the marks that were cleared since the latest restore. The row exists only after one.
const CLEARED_MARKS: Table<(), BTreeSet<String>> = Table::new(table_ids::CLEARED_RESTORE_MARKS);
/// The data directory's creation time since the Unix epoch, if its file system records one.
const DIRECTORY_CREATED_AT: Table<(), Option<Duration>> =
    Table::new(table_ids::DIRECTORY_CREATED_AT);
const DIRECTORY_INODE: Table<(), u64> = Table::new(table_ids::DIRECTORY_INODE);

/// One component's restore mark. A restore sets every component's, and each stays set across
/// restarts until that component clears it.
#[derive(Debug, Clone, Copy)]
pub struct RestoreMark {
    name: &'static str,
}

impl RestoreMark {
    /// `name` is unique within a process, and part of the storage format.
    pub const fn new(name: &'static str) -> Self {
        Self { name }
    }

    pub fn set_all(store: &mut Store) {
        store.put(&CLEARED_MARKS, &(), &BTreeSet::new());
    }

    pub fn is_set(self, store: &Store) -> bool {
        store.get(&CLEARED_MARKS, &()).is_some_and(|names| !names.contains(self.name))
    }

    /// Writes nothing unless the mark is set.
    pub fn clear(self, store: &mut Store) {
        if let Some(mut names) = store.get(&CLEARED_MARKS, &())
            && names.insert(self.name.into())
        {
            store.put(&CLEARED_MARKS, &(), &names);
        }
    }
}

/// Sets every mark if `store` was last opened in another directory.
pub(crate) fn mark_copied_store(store: &mut Store, directory: &Path) {
    let metadata = directory.metadata().ok();
    let inode = metadata.as_ref().map_or(0, MetadataExt::ino);
    let created_at = metadata.and_then(|metadata| metadata.created().ok());
    let created_at = created_at.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    if created_at.is_none() {
        tracing::warn!(
            directory = %directory.display(),
            "the file system records no creation times, so a copy of this data directory is not \
             recognized; restore it only with the `restore` command"
        );
    }
    let (stored_time, stored_inode) =
        (store.get(&DIRECTORY_CREATED_AT, &()), store.get(&DIRECTORY_INODE, &()));
    let is_copy = match (stored_time, created_at) {
        (None, _) | (Some(None), None) => false,
        (Some(Some(stored_time)), Some(time)) => stored_time != time,
        // Another kernel or seccomp profile can change whether `statx` reports the time. An inode
        // is only the second choice, since a copy can reuse it and some file systems renumber it.
        _ => stored_inode != Some(inode),
    };
    if is_copy {
        RestoreMark::set_all(store);
    }
    if (stored_time, stored_inode) != (Some(created_at), Some(inode)) {
        store.put(&DIRECTORY_CREATED_AT, &(), &created_at);
        store.put(&DIRECTORY_INODE, &(), &inode);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_another_creation_time_sets_the_marks() {
        let (mut store, mark) = (Store::in_memory(), RestoreMark::new("test"));
        for _ in 0..2 {
            mark_copied_store(&mut store, Path::new("."));
            assert!(!mark.is_set(&store));
        }
        store.put(&DIRECTORY_CREATED_AT, &(), &Some(Duration::from_secs(1)));
        mark_copied_store(&mut store, Path::new("."));
        assert!(mark.is_set(&store));
    }

    #[test]
    fn inode_decides_if_only_one_start_has_a_creation_time() {
        for (directory, expected) in [(".", false), ("src", true)] {
            let (mut store, mark) = (Store::in_memory(), RestoreMark::new("test"));
            mark_copied_store(&mut store, Path::new("."));
            store.put(&DIRECTORY_CREATED_AT, &(), &None);
            mark_copied_store(&mut store, Path::new(directory));
            assert_eq!(mark.is_set(&store), expected, "{directory}");
        }
    }

    #[test]
    fn each_restore_sets_all_marks_and_each_is_cleared_separately() {
        let (mut store, marks) = (Store::in_memory(), ["first", "second"].map(RestoreMark::new));
        marks[0].clear(&mut store);
        assert_eq!(marks.map(|mark| mark.is_set(&store)), [false, false]);
        for _ in 0..2 {
            RestoreMark::set_all(&mut store);
            assert_eq!(marks.map(|mark| mark.is_set(&store)), [true, true]);
            marks[0].clear(&mut store);
            assert_eq!(marks.map(|mark| mark.is_set(&store)), [false, true]);
        }
    }
}
