//! Keeps blocks in SQLite, which supplies the index, atomic transactions and space reuse.
//! SQLite does not checksum its pages, so nothing that it returns is trusted unchecked.

use std::iter::Peekable;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use rusqlite::{Connection, OpenFlags, Transaction, TransactionBehavior, params};
use zoweave_protocol::codec;

use super::block::{Block, Entry, MAX_INLINE_VALUE_BYTES, MIN_BLOCK_BYTES, Value};
use super::log::Generation;
use super::merge::iterate_in_direction;
use crate::store::{Direction, KeyRange, StoreError, Write};

/// `secure_delete` erases replaced cells, so that a damaged pointer cannot reach a stale block.
const PRAGMAS: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA secure_delete = FAST;
    PRAGMA wal_autocheckpoint = 0;";

/// The only row of the reserved table 0.
const GENERATION_KEY: &[u8] = &[0];
/// How many rows a block gains before it is split, which bounds the memory of a large import.
const MAX_ADDED_ROW_COUNT: usize = 1024;
/// Long enough for a step of the machine to end its snapshot.
const WAL_TRUNCATION_TIMEOUT: Duration = Duration::from_millis(100);
/// Only a backup that recovers or closes the database holds a lock that a connection waits for.
const LOCK_TIMEOUT: Duration = Duration::from_secs(20);

const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS blocks (
        id INTEGER PRIMARY KEY, start_key BLOB NOT NULL UNIQUE, data BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS external_values (id INTEGER PRIMARY KEY, data BLOB NOT NULL);";

pub struct Database {
    connection: Connection,
}

impl Database {
    /// Creates an empty database, or completes a creation that was interrupted.
    pub fn create(path: &Path) -> Result<Self, StoreError> {
        let database = Self::open_with_flags(path, OpenFlags::SQLITE_OPEN_CREATE)?;
        let transaction = database.connection.unchecked_transaction()?;
        transaction.execute_batch(SCHEMA)?;
        transaction.execute(
            "INSERT OR IGNORE INTO blocks (start_key, data) VALUES (x'', ?)",
            [Block::new_initial().encode()],
        )?;
        transaction.commit()?;
        database.truncate_wal()?;
        Ok(database)
    }

    pub fn open(path: &Path) -> Result<Self, StoreError> {
        if !path.try_exists()? {
            return Err(StoreError::from_corruption(format!("{} is missing", path.display())));
        }
        Self::open_with_flags(path, OpenFlags::empty())
    }

    fn open_with_flags(path: &Path, flags: OpenFlags) -> Result<Self, StoreError> {
        let flags = flags | OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let connection = Connection::open_with_flags(path, flags)?;
        connection.busy_timeout(LOCK_TIMEOUT)?;
        connection.execute_batch(PRAGMAS)?;
        Ok(Self { connection })
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let (_, block) = self.read_block(key, Direction::Ascending, |other| other == key)?;
        block.entries.into_iter().next().map(|(_, value)| self.load_value(value)).transpose()
    }

    /// Returns the last generation of the log that the database holds.
    pub fn read_generation(&self) -> Result<Generation, StoreError> {
        let Some(bytes) = self.get(GENERATION_KEY)? else { return Ok(0) };
        codec::decode(&bytes).map_err(StoreError::from_corruption)
    }

    /// Makes all reads until [`Database::end_snapshot`] see one state, under one file lock.
    pub fn begin_snapshot(&self) -> Result<(), StoreError> {
        if self.connection.is_autocommit() { self.execute("BEGIN", []) } else { Ok(()) }
    }

    pub fn end_snapshot(&self) -> Result<(), StoreError> {
        if self.connection.is_autocommit() { Ok(()) } else { self.execute("COMMIT", []) }
    }

    /// Iterates over the entries of `range` within a snapshot. It ends after setting `error`.
    pub fn iterate_entries<'a>(
        &'a self,
        range: &'a KeyRange,
        direction: Direction,
        error: &'a mut Option<StoreError>,
    ) -> impl Iterator<Item = Entry> + 'a {
        let mut cursor = Some(Bytes::copy_from_slice(match direction {
            Direction::Ascending => &range.start,
            Direction::Descending => &range.end,
        }));
        let read_next_block = move || {
            let is_in_range = |key: &[u8]| *key >= *range.start && *key < *range.end;
            let result = self.read_block(&cursor.take()?, direction, is_in_range);
            let (_, block) = result.map_err(|cause| *error = Some(cause)).ok()?;
            cursor = match direction {
                Direction::Ascending => Some(block.end).filter(|end| *end < range.end),
                Direction::Descending => Some(block.start).filter(|start| *start > range.start),
            };
            Some(iterate_in_direction(block.entries.into_iter(), direction))
        };
        std::iter::from_fn(read_next_block).flatten()
    }

    pub fn load_value(&self, value: Value) -> Result<Bytes, StoreError> {
        let (id, checksum) = match value {
            Value::Inline(bytes) => return Ok(bytes),
            Value::External { id, checksum } => (id, checksum),
        };
        let sql = "SELECT data FROM external_values WHERE id = ?";
        let data: Vec<u8> =
            self.connection.prepare_cached(sql)?.query_row([id], |row| row.get(0))?;
        if crc32fast::hash(&data) != checksum {
            return Err(StoreError::from_corruption(format!("value {id} fails its checksum")));
        }
        Ok(data.into())
    }

    /// Applies `writes`, which are sorted by key without duplicates, in one durable transaction.
    pub fn commit(
        &mut self,
        generation: Generation,
        writes: impl Iterator<Item = Write>,
    ) -> Result<(), StoreError> {
        let transaction =
            Transaction::new_unchecked(&self.connection, TransactionBehavior::Immediate)?;
        let value = Some(codec::encode(&generation).into());
        let mut writes =
            [Write { key: GENERATION_KEY.into(), value }].into_iter().chain(writes).peekable();
        while let Some(write) = writes.peek() {
            let (id, mut block) = self.read_block(&write.key, Direction::Ascending, |_| true)?;
            if !self.apply_writes(&mut block, &mut writes)? {
                continue;
            }
            while block.compute_size() < MIN_BLOCK_BYTES && block.end != Block::END_OF_KEYS {
                let (next_id, mut next) =
                    self.read_block(&block.end, Direction::Ascending, |_| true)?;
                self.execute("DELETE FROM blocks WHERE id = ?", [next_id])?;
                self.apply_writes(&mut next, &mut writes)?;
                block.entries.append(&mut next.entries);
                block.end = next.end;
            }
            self.replace_block(id, block)?;
        }
        Ok(transaction.commit()?)
    }

    /// Copies every table from the snapshot of `source` into this new database.
    pub fn import_rows(&mut self, source: &Self) -> Result<(), StoreError> {
        let range = KeyRange { start: vec![1], end: Block::END_OF_KEYS.into() };
        let (mut block_error, mut value_error) = (None, None);
        let entries = source.iterate_entries(&range, Direction::Ascending, &mut block_error);
        let writes = entries.map_while(|(key, value)| {
            let value = source.load_value(value).map_err(|error| value_error = Some(error)).ok()?;
            Some(Write { key, value: Some(value) })
        });
        // A rollback journal does not write the new pages twice, as the WAL would.
        self.connection.execute_batch("PRAGMA journal_mode = DELETE")?;
        self.commit(0, writes)?;
        self.connection.execute_batch(PRAGMAS)?;
        block_error.or(value_error).map_or(Ok(()), Err)
    }

    /// Empties SQLite's own log into the database file, unless a backup holds a snapshot.
    pub fn truncate_wal(&self) -> Result<(), StoreError> {
        self.connection.busy_timeout(WAL_TRUNCATION_TIMEOUT)?;
        let result = self.connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)");
        Ok(result.and(self.connection.busy_timeout(LOCK_TIMEOUT))?)
    }

    /// Consumes writes in the range of `block`, and returns whether they changed it.
    fn apply_writes(
        &self,
        block: &mut Block,
        writes: &mut Peekable<impl Iterator<Item = Write>>,
    ) -> Result<bool, StoreError> {
        let (mut is_changed, mut added_count) = (false, 0);
        let mut old_entries = std::mem::take(&mut block.entries).into_iter().peekable();
        while added_count < MAX_ADDED_ROW_COUNT
            && let Some(Write { key, value }) = writes.next_if(|write| write.key < block.end)
        {
            block.entries.extend(std::iter::from_fn(|| old_entries.next_if(|old| old.0 < key)));
            if let Some((_, old_value)) = old_entries.next_if(|old| old.0 == key) {
                is_changed = true;
                if let Value::External { id, .. } = old_value {
                    self.execute("DELETE FROM external_values WHERE id = ?", [id])?;
                }
            }
            if let Some(bytes) = value {
                added_count += 1;
                block.entries.push((key, self.store_value(bytes)?));
            }
        }
        block.entries.extend(old_entries);
        Ok(is_changed || added_count > 0)
    }

    fn store_value(&self, bytes: Bytes) -> Result<Value, StoreError> {
        if bytes.len() <= MAX_INLINE_VALUE_BYTES {
            return Ok(Value::Inline(bytes));
        }
        self.execute("INSERT INTO external_values (data) VALUES (?)", [bytes.as_ref()])?;
        let id = self.connection.last_insert_rowid();
        Ok(Value::External { id, checksum: crc32fast::hash(&bytes) })
    }

    fn replace_block(&self, id: i64, block: Block) -> Result<(), StoreError> {
        let parts = block.split();
        self.execute("UPDATE blocks SET data = ? WHERE id = ?", params![parts[0].encode(), id])?;
        for part in &parts[1..] {
            let sql = "INSERT INTO blocks (start_key, data) VALUES (?, ?)";
            self.execute(sql, params![part.start.as_ref(), part.encode()])?;
        }
        Ok(())
    }

    /// Returns the block that covers `key`, or when descending the keys just below `key`.
    fn read_block(
        &self,
        key: &[u8],
        direction: Direction,
        filter: impl Fn(&[u8]) -> bool,
    ) -> Result<(i64, Block), StoreError> {
        let mut statement = self.connection.prepare_cached(match direction {
            Direction::Ascending => {
                "SELECT id, data FROM blocks WHERE start_key <= ? ORDER BY start_key DESC LIMIT 1"
            }
            Direction::Descending => {
                "SELECT id, data FROM blocks WHERE start_key < ? ORDER BY start_key DESC LIMIT 1"
            }
        })?;
        let (id, block) = statement.query_row([key], |row| {
            Ok((row.get(0)?, Block::decode(row.get_ref(1)?.as_blob()?, filter)))
        })?;
        let block = block
            .ok_or_else(|| StoreError::from_corruption(format!("block {id} fails its checksum")))?;
        let is_covered = match direction {
            Direction::Ascending => block.start <= key && block.end > key,
            Direction::Descending => block.start < key && block.end >= key,
        };
        if !is_covered {
            let detail = format!("the index leads to block {id}, which covers other keys");
            return Err(StoreError::from_corruption(detail));
        }
        Ok((id, block))
    }

    fn execute(&self, sql: &str, parameters: impl rusqlite::Params) -> Result<(), StoreError> {
        self.connection.prepare_cached(sql)?.execute(parameters)?;
        Ok(())
    }
}
