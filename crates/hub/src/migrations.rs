//! The passes that rewrite the rows of a hub's older store formats.

use zoweave_runtime::federation::{ADD_HUB_AREAS, ADD_HUB_LOCATIONS};
use zoweave_runtime::store::Migration;

/// In the order in which they run. Each is defined beside the table that it rewrites.
pub const MIGRATIONS: &[Migration] = &[
    ADD_HUB_LOCATIONS,
    ADD_HUB_AREAS,
    crate::witness::ENTRY_MIGRATION,
    crate::witness::GROUP_MIGRATION,
    crate::relay::migrations::MOVE_ENVELOPES_TO_STREAMS,
    crate::relay::migrations::DELETE_RELAY_USAGE,
    crate::directory::CARD_MIGRATION,
    crate::access_pages::ORDER_ENTRIES_BY_LIST,
    crate::witness::GROUP_COUNTER_MIGRATION,
    crate::witness::SIGNED_COUNTER_MIGRATION,
    crate::directory::CARD_WORD_MIGRATION,
    crate::witness::REGISTRATION_MIGRATION,
    crate::relay::migrations::ADD_COPY_TIMESTAMPS,
    crate::relay::migrations::COUNT_INDIRECT_COPIES,
    crate::witness::REGISTRATION_DIGEST_MIGRATION,
    crate::views::migrations::ADD_CLAIM_POSITIONS,
    crate::views::migrations::ASSIGN_LOG_POSITIONS,
    crate::views::migrations::DELETE_PARTIAL_ENTRIES,
    crate::views::migrations::DELETE_INSTALLED_LOGS,
    crate::views::migrations::DELETE_REMOVED_ENTRIES,
];
