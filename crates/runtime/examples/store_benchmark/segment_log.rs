//! Mailboxes in an append-only log of segments, with every index in memory.
//!
//! Only the oldest segments are deleted, once they hold nothing live. A product would also have to
//! copy long-lived records forward, so these figures are a bound for the design.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut, Bytes};
use zoweave_protocol::Digest;

use crate::{Design, Result};

const SEGMENT_BYTES: u64 = 64 << 20;
/// The checksum, the kind, the mailbox, the id and the length of the body.
const HEADER_BYTES: usize = 4 + 1 + 32 + 16 + 4;
const PUSH: u8 = 0;
const POP: u8 = 1;
const OUTCOME: u8 = 2;

#[derive(Default)]
pub struct SegmentLog {
    directory: PathBuf,
    segments: BTreeMap<u32, Segment>,
    last_number: u32,
    /// The offset of the next record in the last segment.
    position: u64,
    unwritten: Vec<u8>,
    mailboxes: HashMap<Digest, VecDeque<Location>>,
    queued_ids: HashSet<[u8; 16]>,
    outcomes: HashMap<(Digest, [u8; 16]), (u32, u32)>,
}

struct Segment {
    file: File,
    live_count: usize,
}

#[derive(Clone, Copy)]
struct Location {
    id: [u8; 16],
    segment: u32,
    offset: u32,
    length: u32,
}

impl SegmentLog {
    fn open_segment(&mut self, number: u32) -> Result<()> {
        let path = self.directory.join(number.to_string());
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        File::open(&self.directory)?.sync_all()?;
        self.segments.insert(number, Segment { file, live_count: 0 });
        (self.last_number, self.position) = (number, 0);
        Ok(())
    }

    fn append_record(&mut self, kind: u8, mailbox: Digest, id: [u8; 16], body: &[u8]) {
        let (start, buffer) = (self.unwritten.len(), &mut self.unwritten);
        buffer.put_u32(0);
        buffer.put_u8(kind);
        buffer.put_slice(&mailbox.0);
        buffer.put_slice(&id);
        buffer.put_u32(body.len() as u32);
        buffer.put_slice(body);
        let checksum = crc32fast::hash(&buffer[start + 4..]);
        (&mut buffer[start..]).put_u32(checksum);
        self.index_record(kind, mailbox, id, HEADER_BYTES + body.len());
    }

    fn index_record(&mut self, kind: u8, mailbox: Digest, id: [u8; 16], length: usize) {
        let (segment, offset) = (self.last_number, self.position as u32);
        self.position += length as u64;
        if kind == POP {
            let queue = self.mailboxes.entry(mailbox).or_default();
            if let Some(location) = queue.pop_front_if(|location| location.id == id) {
                self.queued_ids.remove(&id);
                self.segments.entry(location.segment).and_modify(|segment| segment.live_count -= 1);
            }
            return;
        }
        self.segments.entry(segment).and_modify(|segment| segment.live_count += 1);
        if kind == PUSH {
            let location = Location { id, segment, offset, length: length as u32 };
            self.mailboxes.entry(mailbox).or_default().push_back(location);
            self.queued_ids.insert(id);
        } else {
            self.outcomes.insert((mailbox, id), (segment, offset));
        }
    }
}

/// Returns the kind, the mailbox, the id and the length of the intact record that starts `bytes`.
fn decode_record(bytes: &[u8]) -> Option<(u8, Digest, [u8; 16], usize)> {
    let (mut header, mut mailbox, mut id) = (bytes.get(..HEADER_BYTES)?, [0; 32], [0; 16]);
    let (checksum, kind) = (header.get_u32(), header.get_u8());
    header.copy_to_slice(&mut mailbox);
    header.copy_to_slice(&mut id);
    let length = HEADER_BYTES + header.get_u32() as usize;
    let is_intact = crc32fast::hash(bytes.get(4..length)?) == checksum;
    is_intact.then_some((kind, Digest(mailbox), id, length))
}

impl Design for SegmentLog {
    fn open(directory: &Path) -> Result<Self> {
        let mut log = Self { directory: directory.into(), ..Self::default() };
        let mut numbers = Vec::<u32>::new();
        for entry in directory.read_dir()? {
            numbers.push(entry?.file_name().to_string_lossy().parse()?);
        }
        numbers.sort();
        for number in numbers {
            log.open_segment(number)?;
            let bytes = std::fs::read(directory.join(number.to_string()))?;
            while let Some((kind, mailbox, id, length)) =
                decode_record(&bytes[log.position as usize..])
            {
                log.index_record(kind, mailbox, id, length);
            }
        }
        log.open_segment(log.last_number + 1)?;
        Ok(log)
    }

    fn back_up(source: &Path, target: &Path) -> Result<()> {
        for entry in source.read_dir()? {
            let name = entry?.file_name();
            std::fs::copy(source.join(&name), target.join(&name))?;
            File::open(target.join(name))?.sync_all()?;
        }
        Ok(())
    }

    fn push_envelope(&mut self, mailbox: Digest, id: [u8; 16], envelope: &Bytes) -> Result<()> {
        if !self.queued_ids.contains(&id) {
            self.append_record(PUSH, mailbox, id, envelope);
        }
        Ok(())
    }

    fn pop_envelopes(&mut self, mailbox: Digest, limit: usize) -> Result<Vec<Bytes>> {
        let queue = self.mailboxes.entry(mailbox).or_default();
        let locations: Vec<_> = queue.iter().take(limit).copied().collect();
        let pop_envelope = |Location { id, segment, offset, length }| {
            let mut record = vec![0; length as usize];
            self.segments[&segment].file.read_exact_at(&mut record, offset.into())?;
            decode_record(&record).ok_or("a record fails its checksum")?;
            self.append_record(POP, mailbox, id, &[]);
            Ok(Bytes::from(record).slice(HEADER_BYTES..))
        };
        locations.into_iter().map(pop_envelope).collect()
    }

    fn record_outcome(&mut self, agent: Digest, id: [u8; 16]) -> Result<()> {
        if !self.outcomes.contains_key(&(agent, id)) {
            self.append_record(OUTCOME, agent, id, &[0; 32]);
        }
        Ok(())
    }

    async fn commit(&mut self) -> Result<()> {
        let file = &self.segments[&self.last_number].file;
        file.write_all_at(&self.unwritten, self.position - self.unwritten.len() as u64)?;
        file.sync_data()?;
        self.unwritten.clear();
        if self.position >= SEGMENT_BYTES {
            self.open_segment(self.last_number + 1)?;
        }
        while let Some(oldest) = self.segments.first_entry()
            && oldest.get().live_count == 0
            && *oldest.key() < self.last_number
        {
            std::fs::remove_file(self.directory.join(oldest.remove_entry().0.to_string()))?;
        }
        Ok(())
    }
}
