//! An output file whose sync overlaps its writes.

use std::fs::File;
use std::io::{self, Write};
use std::sync::Arc;
use std::thread::JoinHandle;

const SYNC_INTERVAL_BYTES: usize = 64 << 20;

/// Syncs on another thread while it is written, so that [`Self::finish`] has little left to do.
pub struct SyncingFile {
    file: Arc<File>,
    unsynced_bytes: usize,
    sync: Option<JoinHandle<io::Result<()>>>,
}

impl SyncingFile {
    pub fn new(file: File) -> Self {
        Self { file: Arc::new(file), unsynced_bytes: 0, sync: None }
    }

    /// Makes the content durable, and returns its size.
    pub fn finish(mut self) -> io::Result<u64> {
        self.wait_for_sync()?;
        self.file.sync_all()?;
        Ok(self.file.metadata()?.len())
    }

    fn wait_for_sync(&mut self) -> io::Result<()> {
        self.sync.take().map_or(Ok(()), |sync| sync.join().expect("a sync does not panic"))
    }
}

impl Write for SyncingFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsynced_bytes >= SYNC_INTERVAL_BYTES {
            self.wait_for_sync()?;
            let file = self.file.clone();
            self.sync = Some(std::thread::Builder::new().spawn(move || file.sync_data())?);
            self.unsynced_bytes = 0;
        }
        let length = self.file.write(bytes)?;
        self.unsynced_bytes += length;
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
