//! Appends records on a thread of its own, so that serialization and disk writes delay no message.

use std::fs::{File, OpenOptions};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use tokio::sync::oneshot;

use super::Record;

const BUFFER_BYTES: usize = 1 << 20;
const FULL_DISK_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct HistoryWriter {
    requests: mpsc::Sender<Request>,
}

enum Request {
    Append(Vec<Record>),
    Sync(oneshot::Sender<()>),
}

impl HistoryWriter {
    pub fn create(path: &Path) -> io::Result<Self> {
        File::create(path).map(Self::start_thread)
    }

    /// Continues a history after its last complete line.
    pub fn resume(path: &Path) -> io::Result<Self> {
        let file = OpenOptions::new().read(true).append(true).create(true).open(path)?;
        let mut reader = BufReader::new(&file);
        let (mut complete_bytes, mut line) = (0, Vec::new());
        while reader.read_until(b'\n', &mut line)? > 0
            && line.ends_with(b"\n")
            && !line.contains(&0)
        {
            complete_bytes += line.len() as u64;
            line.clear();
        }
        file.set_len(complete_bytes)?;
        Ok(Self::start_thread(file))
    }

    pub fn append(&self, record: impl Into<Record>) {
        self.append_all(vec![record.into()]);
    }

    /// Appends the records on consecutive lines. A write error is reported by [`Self::sync`].
    pub fn append_all(&self, records: Vec<Record>) {
        if !records.is_empty() {
            let _ = self.requests.send(Request::Append(records));
        }
    }

    /// Returns once all earlier records are durable.
    pub async fn sync(&self) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.requests.send(Request::Sync(sender));
        receiver.await.map_err(|_| io::Error::other("an earlier write to the history failed"))
    }

    fn start_thread(file: File) -> Self {
        let (requests, receiver) = mpsc::channel();
        std::thread::spawn(move || {
            if let Err(error) = write_records(file, &receiver) {
                eprintln!("error: cannot write the history: {error}");
            }
        });
        Self { requests }
    }
}

/// Waits for space on a full disk, which is one of the faults that a run can be subjected to.
struct RetryingFile(File);

impl Write for RetryingFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        loop {
            match self.0.write(bytes) {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                    eprintln!("cannot write the history: {error}; waiting for space");
                    std::thread::sleep(FULL_DISK_RETRY_DELAY);
                }
                result => return result,
            }
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

fn write_records(file: File, requests: &mpsc::Receiver<Request>) -> io::Result<()> {
    /// Bounds how long a sync waits behind later appends.
    const MAX_BATCH_REQUEST_COUNT: usize = 1024;
    let mut writer = BufWriter::with_capacity(BUFFER_BYTES, RetryingFile(file));
    for first in requests {
        let mut waiters = Vec::new();
        for request in
            std::iter::once(first).chain(requests.try_iter().take(MAX_BATCH_REQUEST_COUNT))
        {
            match request {
                Request::Append(records) => {
                    for record in records {
                        serde_json::to_writer(&mut writer, &record)?;
                        writer.write_all(b"\n")?;
                    }
                }
                Request::Sync(waiter) => waiters.push(waiter),
            }
        }
        writer.flush()?;
        if !waiters.is_empty() {
            writer.get_ref().0.sync_data()?;
        }
        for waiter in waiters {
            let _ = waiter.send(());
        }
    }
    Ok(())
}
