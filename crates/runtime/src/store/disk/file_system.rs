//! The file operations of a store, so that a simulator can tear, lose and refuse them.

use std::fmt::Debug;
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use crate::files;
use crate::monitoring::DiskSpace;
use crate::monitoring::SYNC_COUNT;

/// One directory. A change of its names is durable only after [`FileSystem::sync_names`].
pub trait FileSystem: Debug + Send + Sync {
    /// For error messages.
    fn path(&self) -> &Path;
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn StoreFile>>;
    fn rename_file(&self, source: &str, target: &str) -> io::Result<()>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn list_names(&self) -> io::Result<Vec<String>>;
    fn sync_names(&self) -> io::Result<()>;
    fn measure_space(&self) -> io::Result<DiskSpace>;
    /// Returns bytes that no file and no payload contains.
    fn generate_marker(&self) -> [u8; 8];
}

/// A change of its contents or its length is durable only after [`StoreFile::sync`].
pub trait StoreFile: Debug + Send + Sync {
    fn read_length(&self) -> io::Result<u64>;
    fn read_range(&self, offset: u64, length: u64) -> io::Result<Vec<u8>>;
    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn truncate(&self, length: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;

    /// Drops the first `length` bytes from the page cache.
    fn evict_pages(&self, _length: u64) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OpenMode {
    Read,
    Write,
    /// Creates an empty file, or truncates an existing one.
    Create,
}

#[derive(Debug)]
pub(super) struct LocalDirectory {
    pub path: PathBuf,
    /// Held for as long as a task or a segment can change the directory.
    pub _lock: Option<super::StoreLock>,
}

impl FileSystem for LocalDirectory {
    fn path(&self) -> &Path {
        &self.path
    }

    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn StoreFile>> {
        let (path, mut options) = (self.path.join(name), File::options());
        match mode {
            OpenMode::Read => options.read(true),
            OpenMode::Write => options.write(true),
            OpenMode::Create => options.write(true).create(true).truncate(true).mode(0o600),
        };
        Ok(Box::new(options.open(&path).map_err(files::add_context("open", &path))?))
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        std::fs::rename(self.path.join(source), self.path.join(target))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        std::fs::remove_file(self.path.join(name))
    }

    fn list_names(&self) -> io::Result<Vec<String>> {
        self.path.read_dir()?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
    }

    fn sync_names(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_all()
    }

    fn measure_space(&self) -> io::Result<DiskSpace> {
        DiskSpace::measure(&self.path)
    }

    fn generate_marker(&self) -> [u8; 8] {
        rand::random()
    }
}

impl StoreFile for File {
    fn read_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_range(&self, offset: u64, length: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length as usize];
        self.read_exact_at(&mut bytes, offset).map(|()| bytes)
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn sync(&self) -> io::Result<()> {
        SYNC_COUNT.fetch_add(1, Ordering::Relaxed);
        self.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn evict_pages(&self, length: u64) -> io::Result<()> {
        let Some(length) = std::num::NonZero::new(length) else { return Ok(()) };
        Ok(rustix::fs::fadvise(self, 0, Some(length), rustix::fs::Advice::DontNeed)?)
    }
}
