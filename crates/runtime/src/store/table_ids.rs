//! Numbers the tables of a store. Two tables with one number are a compile error.

/// A table's number, which prefixes its keys, and its name for error messages.
#[derive(Clone, Copy)]
pub struct TableId {
    pub(super) number: u8,
    name: &'static str,
}

/// Defines a [`TableId`] constant for each table of one kind of process. Their numbers must differ
/// from each other, and from those of the runtime's own tables.
#[macro_export]
macro_rules! define_table_ids {
    ($($name:ident = $number:literal,)*) => {
        $crate::define_table_ids!(@constants $($name = $number,)*);
        const _: () = assert!($crate::TableId::are_distinct(ALL), "two tables have one number");
    };
    (@constants $($name:ident = $number:literal,)*) => {
        $(pub const $name: $crate::TableId = $crate::TableId::new($number, stringify!($name));)*
        const ALL: &[$crate::TableId] = &[$($name),*];
    };
}

// The runtime's own tables, which are in every store.
define_table_ids! {
    @constants
    ALERTS = 1,
    NEXT_ALERT_NUMBER = 2,
    RUN_TIME = 252,
    FEDERATION_VERSIONS = 20,
    FIRST_UNDELIVERED_ALERT = 120,
    CLEARED_RESTORE_MARKS = 160,
    DIRECTORY_CREATED_AT = 161,
    DIRECTORY_INODE = 159,
    ALERT_INVITATIONS = 240,
    MIGRATION_PROGRESS = 250,
    LEDGER_USAGE = 251,
    REPLICA_MEMBERSHIP = 248,
    REPLICA_POSITION = 249,
}

impl TableId {
    pub const fn new(number: u8, name: &'static str) -> Self {
        assert!(number != 0 && number != u8::MAX, "table numbers 0 and 255 are reserved");
        Self { number, name }
    }

    /// Whether no number occurs twice in `ids` and the runtime's own tables.
    pub const fn are_distinct(ids: &[Self]) -> bool {
        let (mut is_used, mut index) = ([false; 256], 0);
        while index < ALL.len() + ids.len() {
            let id = if index < ALL.len() { ALL[index] } else { ids[index - ALL.len()] };
            if std::mem::replace(&mut is_used[id.number as usize], true) {
                return false;
            }
            index += 1;
        }
        true
    }
}

impl std::fmt::Display for TableId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.name.to_lowercase())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn number_collides_with_another_table_of_the_process_or_of_the_runtime() {
        let are_distinct = |numbers: [u8; 2]| {
            TableId::are_distinct(&numbers.map(|number| TableId::new(number, "test")))
        };
        assert!(are_distinct([200, 201]));
        assert!(!are_distinct([200, 200]));
        assert!(!are_distinct([200, ALERTS.number]));
    }
}
