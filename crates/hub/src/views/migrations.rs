//! Converts the session logs of store formats 2 and 3, which only a view's primary and backup stored.
//!
//! The primary's has every confirmed report unless its disk was restored, so it becomes the only log with
//! a position. A backup that was running keeps its own too. The first view starts with either.

use zoweave_protocol::session_log::LoggedClaim;
use zoweave_protocol::wire::feed::{LogState, Position, SessionSummary};
use zoweave_protocol::{AgentId, HubId, StateVersion, Timestamp, View};
use zoweave_runtime::Table;
use zoweave_runtime::store::{Account, AccountKind, Migration};

use super::heads::Head;
use super::log::{
    CLAIMS, ClaimKey, ClaimRow, HEADERS, HEADS, Header, build_account, measure_claims,
};
use super::voter::VOTES;
use crate::Quotas;
use crate::table_ids;

/// The number of the view for which the log was installed, and whether its copy was incomplete.
const OLD_TAGS: Table<HubId, (u64, bool)> = Table::new(table_ids::OLD_SESSION_LOG_TAGS);
const OLD_HEADS: Table<(HubId, AgentId), OldHead> = Table::new(table_ids::SESSION_LOG_HEADS);
const OLD_MISSING_VIEWS: Table<HubId, Option<View>> = Table::new(table_ids::OLD_MISSING_VIEWS);
const OLD_INSTALLED_LOGS: Table<(HubId, u64), Option<View>> =
    Table::new(table_ids::OLD_INSTALLED_LOGS);
const OLD_REMOVED_ENTRIES: Table<(HubId, AgentId), (u64, OldEntry)> =
    Table::new(table_ids::OLD_REMOVED_SESSION_ENTRIES);
/// Each row has claims, and their retention deadline.
const OLD_CLAIMS: Table<ClaimKey, (Vec<OldClaim>, Timestamp)> =
    Table::new(table_ids::SESSION_LOG_CLAIMS);

/// The fields of [`Head`] before `pages`, and whether the entry lacks earlier reports.
type OldHead = (SessionSummary, Timestamp, u32, u64, Timestamp, bool);
/// The expiry and the digest.
type OldClaim = (Timestamp, [u8; 16]);
/// The version, the claims, the horizon, the mail fence and the deliveries.
type OldEntry = (StateVersion, Vec<OldClaim>, Timestamp, u32, Vec<OldClaim>);

fn convert_claims(claims: Vec<OldClaim>) -> Vec<LoggedClaim> {
    let convert_claim = |(expires_at, digest)| LoggedClaim { expires_at, digest, position: None };
    claims.into_iter().map(convert_claim).collect()
}

pub const ADD_CLAIM_POSITIONS: Migration = Migration {
    format_version: 4,
    name: "add_claim_positions",
    run_batch: |batch| {
        batch.rewrite_rows(&OLD_CLAIMS, |store, key, (claims, retention_deadline)| {
            store.put(
                &CLAIMS,
                &key,
                &ClaimRow { claims: convert_claims(claims), retention_deadline },
            );
        })
    },
};

pub const ASSIGN_LOG_POSITIONS: Migration = Migration {
    format_version: 4,
    name: "assign_log_positions",
    run_batch: |batch| {
        batch.rewrite_rows(&OLD_TAGS, |store, home, (tag, is_copying)| {
            let last_view = store.get(&VOTES, &home).and_then(|votes| votes.accepted);
            let view = last_view.filter(|view| tag >= view.number && !is_copying);
            let position = Position { tag: view.map_or(0, |view| view.number), index: 0 };
            let (state, sole_holder) =
                (LogState { position, is_dirty: true }, view.map(|view| view.primary));
            let migrated_tag = view.map_or(0, |_| tag);
            let header = Header { state, is_restored: false, sole_holder, migrated_tag };
            store.put(&HEADERS, &home, &header);
            store.delete(&OLD_TAGS, &home);
            store.delete(&OLD_MISSING_VIEWS, &home);
        })
    },
};

pub const DELETE_PARTIAL_ENTRIES: Migration = Migration {
    format_version: 4,
    name: "delete_partial_session_entries",
    run_batch: |batch| {
        batch.rewrite_rows(&OLD_HEADS, |store, key @ (home, agent), old| {
            let (summary, horizon, claim_count, next_row_number, earliest_expiry, has_gap) = old;
            let head = Head {
                summary,
                horizon,
                claim_count,
                next_row_number,
                earliest_expiry,
                ..Head::default()
            };
            if !has_gap {
                return store.put(&HEADS, &key, &head);
            }
            let range =
                (home, agent, Timestamp(0), 0)..=(home, agent, Timestamp(u64::MAX), u64::MAX);
            for (claim_key, row) in store.scan(&CLAIMS, range, usize::MAX) {
                store.delete(&CLAIMS, &claim_key);
                store.release_account(&build_account(home), measure_claims(&row.claims));
            }
            store.delete(&HEADS, &key);
        })
    },
};

pub const DELETE_INSTALLED_LOGS: Migration = Migration {
    format_version: 4,
    name: "delete_installed_logs",
    run_batch: |batch| {
        batch.rewrite_rows(&OLD_INSTALLED_LOGS, |store, key, _| {
            store.delete(&OLD_INSTALLED_LOGS, &key)
        })
    },
};

pub const DELETE_REMOVED_ENTRIES: Migration = Migration {
    format_version: 4,
    name: "delete_removed_session_entries",
    run_batch: |batch| {
        batch.rewrite_rows(&OLD_REMOVED_ENTRIES, |store, key @ (home, _), (_, (_, claims, ..))| {
            let account = Account::root()
                .child(AccountKind("former logs"), &())
                .child(AccountKind("group"), &home);
            store.release_account(
                &account,
                Quotas::GROUP_ROW_BYTES + measure_claims(&convert_claims(claims)),
            );
            store.delete(&OLD_REMOVED_ENTRIES, &key);
        })
    },
};

#[cfg(test)]
mod tests {
    use zoweave_protocol::wire::view::{Trust, Votes};
    use zoweave_runtime::Store;

    use super::super::log::SessionLog;
    use super::*;

    #[test]
    fn live_backup_keeps_the_log_of_a_view_that_it_has_not_accepted() {
        let (home, backup) = (HubId::MIN, HubId::MAX);
        let accepted = View { number: 16, primary: home, backup, group_version: 1 };
        // The old tag, whether the log is being copied, and whether the supervised process installed it.
        let cases = [
            ((32, false, true), (Trust::Inherited, 32)),
            ((16, false, true), (Trust::Inherited, 16)),
            ((32, false, false), (Trust::Untrusted, 0)),
            ((32, true, true), (Trust::Untrusted, 0)),
            ((8, false, true), (Trust::Untrusted, 0)),
        ];
        for (case @ (tag, is_copying, is_live), expected) in cases {
            let mut store = Store::in_memory();
            store.put(&VOTES, &home, &Votes { accepted: Some(accepted), ..Votes::default() });
            store.put(&OLD_TAGS, &home, &(tag, is_copying));
            ASSIGN_LOG_POSITIONS.run_to_completion(&mut store);
            let mut log = SessionLog::load(&store, home, u64::MAX);
            if is_live {
                log.adopt_live_log(&mut store);
            }
            log.record_disk_check(&mut store, backup, false);
            assert_eq!((log.get_trust(), log.position().tag), expected, "{case:?}");
        }
    }

    #[test]
    fn removed_entry_of_format_3_is_deleted_with_its_charge() {
        let (mut store, key) = (Store::in_memory(), (HubId::MIN, AgentId::MIN));
        let account = Account::root()
            .child(AccountKind("former logs"), &())
            .child(AccountKind("group"), &HubId::MIN);
        store.charge_account(&account, Quotas::GROUP_ROW_BYTES);
        store.put(&OLD_REMOVED_ENTRIES, &key, &(1, OldEntry::default()));
        DELETE_REMOVED_ENTRIES.run_to_completion(&mut store);
        assert!(!store.contains(&OLD_REMOVED_ENTRIES, &key));
        assert_eq!(store.get_usage(&account).byte_count, 0);
    }
}
