//! Moves writes and rows from one store to another, in the encoding of a [`Batch`].
//!
//! A copy needs no snapshot. If the target applies the source's commits and the results of
//! [`Store::read_rows`] in the order in which the source produced them, it equals the source after
//! the last rows: each row was either read after its last write, or written after it was read.

use bytes::Bytes;

use super::table_ids::{
    DIRECTORY_CREATED_AT, DIRECTORY_INODE, REPLICA_MEMBERSHIP, RUN_TIME, TableId,
};
use super::{Batch, Direction, KeyRange, Store, StoreError, Write};

/// Their rows describe one data directory, so they never enter another.
const LOCAL_TABLES: [TableId; 3] = [DIRECTORY_CREATED_AT, DIRECTORY_INODE, REPLICA_MEMBERSHIP];
const KEYS_PER_SCAN: usize = 256;
/// Finding a row takes about as long as copying this many bytes.
const ROW_COST: usize = 512;

/// The encoded key at which a copy continues. The default is the start of the store.
#[derive(Debug, Default)]
pub struct CopyCursor(Vec<u8>);

#[derive(Debug, thiserror::Error)]
#[error("the replicated writes are malformed")]
pub struct MalformedWrites;

impl Store {
    /// Returns the encoded writes of this step, which must make no further ones.
    pub(crate) fn encode_writes(&mut self) -> Bytes {
        self.write_changed_accounts();
        self.batch.encode()
    }

    /// Adds the `encoded` writes of another store to this step, all or none.
    pub fn apply_writes(&mut self, mut encoded: &[u8]) -> Result<(), MalformedWrites> {
        let mut writes = Vec::new();
        while !encoded.is_empty() {
            writes.push(Write::decode(&mut encoded).ok_or(MalformedWrites)?);
        }
        for write in writes.into_iter().filter(|write| !is_local_table(write.key[0])) {
            let write = self.batch.append_encoded_write(write);
            self.ledger.charge_write(write);
            self.backend.apply(write);
        }
        Ok(())
    }

    /// Encodes the rows from `cursor` on as writes, until their bytes and a fixed cost for each
    /// reach `target_cost`. Also returns the next cursor, unless no row follows.
    ///
    /// An error does not end the process, since the machine has not used the damaged row.
    pub fn read_rows(
        &self,
        CopyCursor(mut start): CopyCursor,
        target_cost: usize,
    ) -> Result<(Bytes, Option<CopyCursor>), StoreError> {
        let (mut rows, mut cost) = (Vec::new(), 0);
        for table_number in (start.first().copied().unwrap_or(0)..u8::MAX)
            .filter(|table_number| !is_local_table(*table_number))
        {
            start = start.max(vec![table_number]);
            while let keys @ [_, ..] = &self.scan_table_keys(&start, KEYS_PER_SCAN)?[..] {
                for key in keys {
                    if cost >= target_cost {
                        let cursor = CopyCursor(key.to_vec());
                        return Ok((Batch::from_rows(0, rows).encode(), Some(cursor)));
                    }
                    let value = self.read_encoded_value(key)?;
                    cost += ROW_COST + key.len() + value.len();
                    rows.push((key.clone(), value));
                }
                start = [&keys[keys.len() - 1][..], &[0]].concat();
            }
        }
        Ok((Batch::from_rows(0, rows).encode(), None))
    }

    /// Returns whether the store has only the rows that opening it writes.
    pub fn is_unused(&self) -> bool {
        (0..u8::MAX)
            .filter(|&table_number| {
                !is_local_table(table_number) && table_number != RUN_TIME.number
            })
            .all(|table_number| {
                self.check_read(self.scan_table_keys(&[table_number], 1))
                    .is_some_and(|keys| keys.is_empty())
            })
    }

    fn scan_table_keys(&self, start: &[u8], limit: usize) -> Result<Vec<Bytes>, StoreError> {
        let range = KeyRange { start: start.to_vec(), end: vec![start[0] + 1] };
        self.backend.scan_keys(range, Direction::Ascending, limit)
    }

    /// A damaged payload becomes an empty value, which is unreadable in the copy too.
    fn read_encoded_value(&self, key: &[u8]) -> Result<Bytes, StoreError> {
        let source = self.backend.get_deferred(key)?;
        Ok(source.map_or(Ok(Bytes::new()), |source| source.load()).unwrap_or_else(|error| {
            tracing::error!(table_number = key[0], %error, "copying an unreadable payload");
            Bytes::new()
        }))
    }
}

fn is_local_table(table_number: u8) -> bool {
    LOCAL_TABLES.iter().any(|table| table.number == table_number)
}
