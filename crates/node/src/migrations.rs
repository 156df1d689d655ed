//! The passes that rewrite the rows of a node's older store formats.

use zoweave_runtime::federation::{ADD_HUB_AREAS, ADD_HUB_LOCATIONS};
use zoweave_runtime::store::Migration;

use crate::messaging::{
    inbox_migrations, outbox_migrations, task_migrations, transcript_migrations,
};

/// In the order in which they run. Each is defined beside the table that it rewrites.
pub const MIGRATIONS: &[Migration] = &[
    ADD_HUB_LOCATIONS,
    ADD_HUB_AREAS,
    outbox_migrations::EXTEND_PENDING_MESSAGES,
    outbox_migrations::CONVERT_OUTCOMES,
    crate::pins::CHARGE_PINS,
    crate::identity::sessions::MAIL_FENCES,
    inbox_migrations::CONVERT_UNFINISHED,
    inbox_migrations::CONVERT_FINISHED,
    inbox_migrations::CONVERT_DEAD_LETTERS,
    task_migrations::CONVERT_TASKS,
    inbox_migrations::MARK_QUEUES_AS_USED,
    outbox_migrations::ADD_PENDING_IDENTITIES,
    outbox_migrations::ADD_OUTCOME_IDENTITIES,
    inbox_migrations::ADD_UNFINISHED_IDENTITIES,
    inbox_migrations::ADD_FINISHED_IDENTITIES,
    inbox_migrations::KEY_DEAD_LETTERS_BY_SEND,
    task_migrations::ADD_SUPERSEDED_QUESTIONS,
    inbox_migrations::KEY_RESULTS_BY_TASK,
    inbox_migrations::COPY_PRUNED_UNTIL,
    crate::contacts::migrations::ADD_RULE_ENTRIES,
    crate::contacts::migrations::inherited_key::MARK_INHERITED_LIST,
    crate::contacts::migrations::token_inventory::REQUEST_TOKEN_INVENTORY,
    outbox_migrations::SHRINK_OUTCOMES,
    crate::identity::sessions::ADD_WATERMARK_HORIZONS,
    crate::identity::sessions::ADD_IMPORTED_POSITIONS,
    inbox_migrations::SHRINK_RECORDS,
    transcript_migrations::CREATE_TRANSCRIPTS,
    transcript_migrations::SORT_UNREAD_UPDATES,
    transcript_migrations::APPEND_UNREAD_UPDATES,
    transcript_migrations::APPEND_READ_RESULTS,
    crate::identity::RESTORED_LOG_MIGRATION,
];
