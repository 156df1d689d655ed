//! What a replica's store says about its own contents.

use serde::{Deserialize, Serialize};
use zoweave_protocol::register::MemberId;
use zoweave_protocol::wire::replica::CommitPosition;
use zoweave_runtime::store::{REPLICA_MEMBERSHIP, REPLICA_POSITION, RestoreMark};
use zoweave_runtime::{Store, Table};

/// It is never replicated.
const MEMBERSHIP: Table<(), Membership> = Table::new(REPLICA_MEMBERSHIP);
/// Each commit of an active replica writes it.
pub(super) const POSITION: Table<(), CommitPosition> = Table::new(REPLICA_POSITION);
/// A restored store has an earlier state under the member id of a later one.
const RESTORE_MARK: RestoreMark = RestoreMark::new("replica");

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Membership {
    /// The store lacks rows, so no agent may run on it.
    Copying,
    Member(MemberId),
}

impl Membership {
    pub fn load(store: &Store) -> Option<Self> {
        store.get(&MEMBERSHIP, &())
    }

    /// Returns the member id of a complete store that was not restored.
    pub fn load_trusted_id(store: &Store) -> Option<MemberId> {
        match Self::load(store)? {
            Self::Member(member_id) if !RESTORE_MARK.is_set(store) => Some(member_id),
            _ => None,
        }
    }

    /// Returns the last commit of a store that has all its rows.
    pub fn load_last_commit(store: &Store) -> Option<CommitPosition> {
        store.get(&POSITION, &()).filter(|_| Self::load(store) != Some(Self::Copying))
    }

    pub fn save(self, store: &mut Store) {
        RESTORE_MARK.clear(store);
        store.put(&MEMBERSHIP, &(), &self);
    }

    pub fn delete(store: &mut Store) {
        store.delete(&MEMBERSHIP, &());
    }
}
