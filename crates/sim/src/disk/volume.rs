//! A file system in memory that promises no more than POSIX does.
//!
//! After a power loss, each unsynced sector and each unsynced name has any of the values that it
//! has had since its last sync. As on Linux, a failed sync can leave its data readable but never
//! written.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zoweave_runtime::monitoring::DiskSpace;
use zoweave_runtime::store::disk::{FileSystem, OpenMode, StoreFile};

const SECTOR_BYTES: usize = 512;

/// `None` is a hole, which takes no space.
type Sector = Option<Arc<[u8; SECTOR_BYTES]>>;
type InodeNumber = u64;

#[derive(Debug, Clone)]
pub struct Volume(Arc<Mutex<State>>);

#[derive(Debug, Clone)]
struct State {
    rng: ChaCha8Rng,
    capacity_bytes: u64,
    /// Whether another program has taken all free space.
    is_exhausted: bool,
    /// How many more changes succeed before one fails.
    remaining_change_count: u64,
    /// Whether all later changes fail too.
    is_failure_final: bool,
    /// The durable value of each name, followed by its later ones.
    names: BTreeMap<String, Vec<Option<InodeNumber>>>,
    inodes: BTreeMap<InodeNumber, Inode>,
    next_inode_number: InodeNumber,
}

#[derive(Debug, Clone, Default)]
struct Inode {
    durable: Contents,
    current: Contents,
    unsynced_sectors: Vec<(usize, Sector)>,
}

#[derive(Debug, Clone, Default)]
struct Contents {
    length: usize,
    sectors: Vec<Sector>,
    allocated_sector_count: usize,
}

#[derive(Debug)]
struct OpenFile(Volume, InodeNumber);

impl Volume {
    pub fn new(seed: u64, capacity_bytes: u64) -> Self {
        Self::from_state(State {
            rng: ChaCha8Rng::seed_from_u64(seed),
            capacity_bytes,
            is_exhausted: false,
            remaining_change_count: u64::MAX,
            is_failure_final: true,
            names: BTreeMap::new(),
            inodes: BTreeMap::new(),
            next_inode_number: 0,
        })
    }

    pub fn set_exhausted(&self, is_exhausted: bool) {
        self.lock().is_exhausted = is_exhausted;
    }

    /// After `change_count` more changes, either the process crashes or one change gets an error.
    pub fn schedule_failure(&self, change_count: u64) {
        let mut state = self.lock();
        (state.remaining_change_count, state.is_failure_final) = (change_count, state.rng.random());
    }

    /// Returns what the next process finds, which the files of this one cannot change any more.
    pub fn remount(&self, has_lost_power: bool) -> Self {
        let state = self.lock().clone();
        let mut state = State { remaining_change_count: u64::MAX, is_exhausted: false, ..state };
        if has_lost_power {
            let State { rng, names, inodes, .. } = &mut state;
            for values in names.values_mut() {
                *values = vec![*values.choose(rng).expect("a name has a durable value")];
            }
            inodes.values_mut().for_each(|inode| inode.lose_power(rng));
        }
        Self::from_state(state)
    }

    fn from_state(state: State) -> Self {
        Self(Arc::new(Mutex::new(state)))
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }

    fn begin_change(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.lock();
        let remaining_count = state.remaining_change_count.checked_sub(1);
        state.remaining_change_count =
            remaining_count.unwrap_or(if state.is_failure_final { 0 } else { u64::MAX });
        remaining_count.map(|_| state).ok_or(ErrorKind::Other.into())
    }
}

impl State {
    fn find_inode(&self, name: &str) -> io::Result<InodeNumber> {
        Ok(self.names.get(name).and_then(|values| *values.last()?).ok_or(ErrorKind::NotFound)?)
    }

    fn set_name(&mut self, name: &str, inode: Option<InodeNumber>) {
        self.names.entry(name.to_owned()).or_insert_with(|| vec![None]).push(inode);
    }

    fn get_inode(&mut self, number: InodeNumber) -> &mut Inode {
        self.inodes.get_mut(&number).expect("the store uses no deleted file")
    }

    fn compute_free_bytes(&self) -> u64 {
        let numbers = self.names.values().filter_map(|values| *values.last()?);
        let counts = numbers.map(|number| self.inodes[&number].current.allocated_sector_count);
        let used_bytes = (counts.sum::<usize>() * SECTOR_BYTES) as u64;
        if self.is_exhausted { 0 } else { self.capacity_bytes.saturating_sub(used_bytes) }
    }
}

impl Inode {
    fn write_back(&mut self, mut is_written: impl FnMut() -> bool) {
        self.durable.set_length(self.current.length);
        for (index, sector) in self.unsynced_sectors.drain(..) {
            if index < self.durable.sectors.len() && is_written() {
                self.durable.set_sector(index, sector);
            }
        }
    }

    fn lose_power(&mut self, rng: &mut ChaCha8Rng) {
        let probability = *[0.0, 0.5, 0.9, 1.0].choose(rng).expect("the array is not empty");
        if !rng.random_bool(probability) {
            self.current.length = self.durable.length;
        }
        self.write_back(|| rng.random_bool(probability));
        self.current = self.durable.clone();
    }
}

impl Contents {
    fn set_length(&mut self, length: usize) {
        let sector_count = length.div_ceil(SECTOR_BYTES);
        self.allocated_sector_count -= self.sectors.iter().skip(sector_count).flatten().count();
        self.sectors.resize(sector_count, None);
        self.length = length;
    }

    fn set_sector(&mut self, index: usize, sector: Sector) {
        self.allocated_sector_count += usize::from(self.sectors[index].is_none());
        self.sectors[index] = sector;
    }

    fn get_sector(&self, index: usize) -> Option<&[u8; SECTOR_BYTES]> {
        self.sectors.get(index)?.as_deref()
    }
}

impl FileSystem for Volume {
    fn path(&self) -> &Path {
        Path::new("volume")
    }

    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn StoreFile>> {
        if mode == OpenMode::Create {
            let mut state = self.begin_change()?;
            let number = state.find_inode(name).unwrap_or(state.next_inode_number);
            state.next_inode_number += 1;
            state.inodes.entry(number).or_default().current.set_length(0);
            state.set_name(name, Some(number));
        }
        Ok(Box::new(OpenFile(self.clone(), self.lock().find_inode(name)?)))
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        let mut state = self.begin_change()?;
        let number = state.find_inode(source)?;
        // A rename is atomic, so no crash leaves both names.
        state.names.remove(source);
        state.set_name(target, Some(number));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.begin_change()?;
        state.find_inode(name).map(|_| state.set_name(name, None))
    }

    fn list_names(&self) -> io::Result<Vec<String>> {
        let state = self.lock();
        Ok(state.names.keys().filter(|name| state.find_inode(name).is_ok()).cloned().collect())
    }

    fn sync_names(&self) -> io::Result<()> {
        let State { names, inodes, .. } = &mut *self.begin_change()?;
        names.retain(|_, values| {
            values.drain(..values.len() - 1);
            values[0].is_some()
        });
        inodes.retain(|number, _| names.values().any(|values| values[0] == Some(*number)));
        Ok(())
    }

    fn measure_space(&self) -> io::Result<DiskSpace> {
        let state = self.lock();
        Ok(DiskSpace {
            available_bytes: state.compute_free_bytes(),
            total_bytes: state.capacity_bytes,
        })
    }

    fn generate_marker(&self) -> [u8; 8] {
        self.lock().rng.random()
    }
}

impl StoreFile for OpenFile {
    fn read_length(&self) -> io::Result<u64> {
        Ok(self.0.lock().get_inode(self.1).current.length as u64)
    }

    fn read_range(&self, offset: u64, length: u64) -> io::Result<Vec<u8>> {
        let (mut state, start, end) = (self.0.lock(), offset as usize, (offset + length) as usize);
        let contents = &state.get_inode(self.1).current;
        if end > contents.length {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let indexes = start / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES);
        let sectors: Vec<_> =
            indexes.map(|index| *contents.get_sector(index).unwrap_or(&[0; _])).collect();
        Ok(sectors.as_flattened()[start % SECTOR_BYTES..][..end - start].to_vec())
    }

    fn write_bytes(&self, offset: u64, mut bytes: &[u8]) -> io::Result<()> {
        let mut state = self.0.begin_change()?;
        let mut free_sector_count = state.compute_free_bytes() / SECTOR_BYTES as u64;
        let (Inode { current, unsynced_sectors, .. }, mut position) =
            (state.get_inode(self.1), offset as usize);
        while !bytes.is_empty() {
            let (index, start) = (position / SECTOR_BYTES, position % SECTOR_BYTES);
            if current.get_sector(index).is_none() {
                free_sector_count =
                    free_sector_count.checked_sub(1).ok_or(ErrorKind::StorageFull)?;
            }
            let mut sector = *current.get_sector(index).unwrap_or(&[0; _]);
            position += io::Read::read(&mut bytes, &mut sector[start..])?;
            current.set_length(current.length.max(position));
            current.set_sector(index, Some(Arc::new(sector)));
            unsynced_sectors.push((index, current.sectors[index].clone()));
        }
        Ok(())
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.0.begin_change()?.get_inode(self.1).current.set_length(length as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let result = self.0.begin_change().map(drop);
        let mut state = self.0.lock();
        if result.is_ok() || state.rng.random() {
            state.get_inode(self.1).write_back(|| result.is_ok());
        }
        result
    }
}
