//! Mailboxes as an SQLite rowid table with three indexes.

use std::path::Path;

use bytes::Bytes;
use rusqlite::{Connection, params};
use zoweave_protocol::Digest;

use crate::{Design, Result};

const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA cache_size = -32768;
    CREATE TABLE IF NOT EXISTS envelopes (
        position INTEGER PRIMARY KEY, mailbox BLOB, id BLOB UNIQUE, expires_at INTEGER, body BLOB);
    CREATE INDEX IF NOT EXISTS queues ON envelopes (mailbox);
    CREATE INDEX IF NOT EXISTS expiries ON envelopes (expires_at);
    CREATE TABLE IF NOT EXISTS outcomes (
        agent BLOB, id BLOB, outcome BLOB, PRIMARY KEY (agent, id)) WITHOUT ROWID;
    BEGIN;";

pub struct Sqlite(Connection);

impl Design for Sqlite {
    fn open(directory: &Path) -> Result<Self> {
        let connection = Connection::open(directory.join("store.sqlite"))?;
        connection.execute_batch(SCHEMA)?;
        Ok(Self(connection))
    }

    fn back_up(source: &Path, target: &Path) -> Result<()> {
        let target = target.join("store.sqlite");
        Connection::open(source.join("store.sqlite"))?
            .execute("VACUUM INTO ?", [target.to_string_lossy()])?;
        Ok(std::fs::File::open(target)?.sync_all()?)
    }

    fn push_envelope(&mut self, mailbox: Digest, id: [u8; 16], envelope: &Bytes) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO envelopes VALUES (NULL, ?, ?, unixepoch(), ?)";
        self.0.prepare_cached(sql)?.execute(params![mailbox.0, id, envelope.as_ref()])?;
        Ok(())
    }

    fn pop_envelopes(&mut self, mailbox: Digest, limit: usize) -> Result<Vec<Bytes>> {
        let sql = "SELECT position, body FROM envelopes WHERE mailbox = ? ORDER BY position";
        let rows: Vec<(i64, Vec<u8>)> = (self.0.prepare_cached(sql)?)
            .query_map([mailbox.0], |row| row.try_into())?
            .take(limit)
            .collect::<rusqlite::Result<_>>()?;
        let mut delete = self.0.prepare_cached("DELETE FROM envelopes WHERE position = ?")?;
        for (position, _) in &rows {
            delete.execute([position])?;
        }
        Ok(rows.into_iter().map(|(_, body)| body.into()).collect())
    }

    fn record_outcome(&mut self, agent: Digest, id: [u8; 16]) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO outcomes VALUES (?, ?, ?)";
        self.0.prepare_cached(sql)?.execute(params![agent.0, id, [0u8; 32]])?;
        Ok(())
    }

    async fn commit(&mut self) -> Result<()> {
        Ok(self.0.execute_batch("COMMIT; BEGIN")?)
    }
}
