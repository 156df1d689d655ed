//! Reads of large values that another thread can complete, and whose failure the caller handles.

use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use zoweave_protocol::codec;

use super::{Direction, Key, Store, StoreError, Table, TableId};

/// A row's value as of [`Store::get_deferred`]. It stays readable after the row is deleted.
pub struct DeferredValue<V> {
    table_id: TableId,
    source: ValueSource,
    value_type: PhantomData<fn() -> V>,
}

pub(crate) enum ValueSource {
    Memory(Bytes),
    File { byte_count: usize, read: Box<dyn FnOnce() -> Result<Vec<u8>, StoreError> + Send> },
}

impl ValueSource {
    pub(super) fn load(self) -> Result<Bytes, StoreError> {
        match self {
            Self::Memory(bytes) => Ok(bytes),
            Self::File { read, .. } => read().map(Bytes::from),
        }
    }
}

impl Store {
    /// Finds a row without reading a large value. Use it for payloads, whose loss affects only
    /// their own message: unlike [`Store::get`], damage to the value does not stop the process.
    pub fn get_deferred<K: Key, V>(
        &self,
        table: &Table<K, V>,
        key: &K,
    ) -> Option<DeferredValue<V>> {
        let source = self.check_read(self.backend.get_deferred(&self.encode_key(table, key)))??;
        Some(DeferredValue { table_id: table.id, source, value_type: PhantomData })
    }

    /// Returns the highest key of `table`, without reading its value.
    pub fn find_last_key<K: Key, V>(&self, table: &Table<K, V>) -> Option<K> {
        let keys = self.backend.scan_keys(table.encode_range(..), Direction::Descending, 1);
        let key = self.check_read(keys)?.pop()?;
        self.check_decoded(table, K::decode_key(&mut &key[1..]))
    }
}

impl<V: DeserializeOwned> DeferredValue<V> {
    /// Returns the size of the encoded value.
    pub fn byte_count(&self) -> usize {
        match &self.source {
            ValueSource::Memory(bytes) => bytes.len(),
            ValueSource::File { byte_count, .. } => *byte_count,
        }
    }

    /// It logs an error. The caller should then delete the row, so that backups succeed again.
    pub fn load(self) -> Result<V, StoreError> {
        self.source.load().and_then(|bytes| Ok(codec::decode_shared(&bytes)?)).inspect_err(
            |error| {
                tracing::error!(table = %self.table_id, %error, "a stored payload is unreadable");
            },
        )
    }
}
