//! The four tables that the relay keeps for each envelope, and a node's deduplication records.

use std::path::Path;

use bytes::Bytes;
use zoweave_protocol::Digest;
use zoweave_runtime::store::disk::{self, Writer};
use zoweave_runtime::{Store, Table, TableId};

use crate::Result;

const ENVELOPES: Table<u64, Bytes> = Table::new(TableId::new(1, "envelopes"));
const QUEUES: Table<(Digest, u64), [u8; 16]> = Table::new(TableId::new(2, "queues"));
const COPIES: Table<[u8; 16], u64> = Table::new(TableId::new(3, "copies"));
const EXPIRIES: Table<u64, Digest> = Table::new(TableId::new(4, "expiries"));
const OUTCOMES: Table<(Digest, [u8; 16]), [u8; 32]> = Table::new(TableId::new(5, "outcomes"));

pub struct Tables {
    store: Store,
    writer: Writer,
    next_position: u64,
}

impl Tables {
    pub fn open(directory: &Path) -> Result<Self> {
        disk::create_store(directory)?;
        let (store, writer) = disk::open_store(directory)?;
        let next_position = store.scan_reverse(&ENVELOPES, .., 1).pop().map_or(0, |row| row.0 + 1);
        Ok(Self { store, writer, next_position })
    }

    pub fn push_envelope(&mut self, mailbox: Digest, id: [u8; 16], envelope: &Bytes) -> Result<()> {
        if !self.store.contains(&COPIES, &id) {
            let position = self.next_position;
            self.next_position += 1;
            self.store.put(&ENVELOPES, &position, envelope);
            self.store.put(&QUEUES, &(mailbox, position), &id);
            self.store.put(&COPIES, &id, &position);
            self.store.put(&EXPIRIES, &position, &mailbox);
        }
        Ok(())
    }

    pub fn pop_envelopes(&mut self, mailbox: Digest, limit: usize) -> Result<Vec<Bytes>> {
        let mut envelopes = Vec::new();
        for ((_, position), id) in self.store.scan_prefix(&QUEUES, &mailbox, limit) {
            envelopes.push(self.store.get(&ENVELOPES, &position).ok_or("an envelope is missing")?);
            self.store.delete(&ENVELOPES, &position);
            self.store.delete(&QUEUES, &(mailbox, position));
            self.store.delete(&COPIES, &id);
            self.store.delete(&EXPIRIES, &position);
        }
        Ok(envelopes)
    }

    pub fn record_outcome(&mut self, agent: Digest, id: [u8; 16]) -> Result<()> {
        if !self.store.contains(&OUTCOMES, &(agent, id)) {
            self.store.put(&OUTCOMES, &(agent, id), &[0; 32]);
        }
        Ok(())
    }

    pub async fn commit(&mut self) -> Result<()> {
        if let Some(batch) = self.store.take_batch() {
            self.writer.append(batch);
        }
        Ok(self.writer.sync().await?)
    }
}
