//! Moves files between the local disk and the node, which stores, transfers and resumes them.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use hyper::Method;
use sha2::{Digest, Sha256};
use tokio::time::Instant;

use crate::retry::Backoff;
use crate::types::{
    Address, ErrorCode, FileDigest, FileInfo, FileStatus, ListQuery, MessageId, Name, Page,
    Payload, ReceivedMessage, SendRequest,
};
use crate::{Agent, Client, Error, Result, SyncingFile, generate_name, lock_mutex};

/// A multiple of the node's part size.
const CHUNK_BYTES: u64 = 8 << 20;
/// How long one call of a download is repeated while the node is unreachable or busy.
const DOWNLOAD_RETRY_TIMEOUT: Duration = Duration::from_mins(5);

/// An open file whose digest is known.
#[derive(Debug, Clone)]
pub struct LocalFile {
    file: Arc<Mutex<File>>,
    info: FileInfo,
}

impl LocalFile {
    /// Reads the whole file. The recipient sees the last component of `path` as its name.
    pub async fn open(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref().to_owned();
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let file = run_file_operation(path.display().to_string(), move || {
            // It is read twice, and a pipe would block.
            if !path.metadata()?.is_file() {
                return Err(io::Error::other("it is not a regular file"));
            }
            File::open(path)
        });
        Self::from_file(file.await?, name).await
    }

    /// As [`Self::open`], for a file that the caller has opened.
    pub async fn from_file(mut file: File, name: String) -> Result<Self> {
        run_file_operation(name.clone(), move || {
            file.rewind()?;
            let (sha256, size_bytes) = hash_content(&mut file)?;
            let info = FileInfo { name, size_bytes, sha256 };
            info.validate().map_err(io::Error::other)?;
            Ok(Self { file: Arc::new(Mutex::new(file)), info })
        })
        .await
    }

    pub fn info(&self) -> &FileInfo {
        &self.info
    }

    async fn read_chunk(&self, offset: u64, length: u64) -> Result<Bytes> {
        let file = self.file.clone();
        run_file_operation(self.info.name.clone(), move || {
            let (mut file, mut chunk) = (lock_mutex(&file), vec![0; length as usize]);
            file.seek(SeekFrom::Start(offset))?;
            file.read_exact(&mut chunk).map(|()| chunk.into())
        })
        .await
    }
}

impl From<&LocalFile> for Payload {
    fn from(file: &LocalFile) -> Self {
        Self::from_file(&file.info)
    }
}

impl Agent {
    /// Sends a file of any size as one message, and waits until that is delivered.
    pub async fn send_file(&self, to: Address, path: impl AsRef<Path>) -> Result<MessageId> {
        let file = LocalFile::open(path).await?;
        let id = self.submit_file(SendRequest::new(to, &file), &file).await?;
        self.wait_for_outcome(id).await.map(|()| id).map_err(Error::mark_as_submitted)
    }

    /// As [`Self::submit`], for a request whose payload is `file`. It uploads only if the node lacks
    /// the file, which a restore can cause again.
    pub async fn submit_file(
        &self,
        mut request: SendRequest,
        file: &LocalFile,
    ) -> Result<MessageId> {
        if request.payload.to_file().is_none_or(|info| info.sha256 != file.info.sha256) {
            return Err(Error::Configuration("request.payload is not the given file".into()));
        }
        request.idempotency_key.get_or_insert_with(|| generate_name().to_string());
        loop {
            match self.submit(request.clone()).await {
                Err(error) if error.code() == Some(ErrorCode::NeedsUpload) => {
                    request.retry = error.may_have_been_applied();
                }
                result => return result,
            }
            match self.upload_file(file).await {
                Err(error) if request.retry => return Err(error.mark_as_submitted()),
                result => result?,
            };
        }
    }

    /// Returns a payload for one message, reply or task, which must follow within an hour.
    pub async fn upload_file(&self, file: &LocalFile) -> Result<Payload> {
        self.upload_chunks(&file.info, |offset, length| file.read_chunk(offset, length)).await
    }

    /// As [`Self::upload_file`], for content in memory.
    pub async fn upload_bytes(&self, name: &str, content: Bytes) -> Result<Payload> {
        let hashed_content = content.clone();
        let hash = run_file_operation(name.into(), move || hash_content(&hashed_content[..]));
        let (sha256, size_bytes) = hash.await?;
        let read_chunk = |offset: u64, length: u64| {
            std::future::ready(Ok(content.slice(offset as usize..(offset + length) as usize)))
        };
        self.upload_chunks(&FileInfo { name: name.into(), size_bytes, sha256 }, read_chunk).await
    }

    async fn upload_chunks<F: Future<Output = Result<Bytes>>>(
        &self,
        info: &FileInfo,
        read_chunk: impl Fn(u64, u64) -> F,
    ) -> Result<Payload> {
        let FileInfo { size_bytes, sha256, .. } = *info;
        let (mut offset, path) = (0, format_file_path(self.name(), sha256));
        loop {
            let chunk = read_chunk(offset, CHUNK_BYTES.min(size_bytes - offset)).await?;
            let path = format!("{path}/content?size_bytes={size_bytes}&offset={offset}");
            let upload = || self.client().send_request(Method::PUT, &path, chunk.clone(), 0);
            offset = match retry_for(self.get_retry_timeout(), upload).await {
                Ok(FileStatus { is_complete: true, .. }) => return Ok(Payload::from_file(info)),
                Ok(status) => status.stored_bytes.min(size_bytes),
                // The node has lost earlier chunks. Its answer to the first says where to continue.
                Err(error) if error.code() == Some(ErrorCode::InvalidState) => 0,
                Err(error) => return Err(error),
            };
        }
    }
}

impl Client {
    pub async fn get_file_status(&self, agent: &Name, sha256: FileDigest) -> Result<FileStatus> {
        self.get(&format_file_path(agent, sha256)).await
    }

    pub async fn list_files(&self, query: &ListQuery) -> Result<Page<FileStatus>> {
        self.get_page("/v1/files", query).await
    }
}

impl ReceivedMessage {
    /// Saves the payload's file, or any other payload's bytes, durably. `path` appears only once it is
    /// complete. It must not exist, unless it has this content already.
    pub async fn save_to(&self, client: &Client, path: impl AsRef<Path>) -> Result<()> {
        self.save_with_progress(client, path, |_| {}).await
    }

    /// As [`Self::save_to`]. It passes `report_offset` how much of a file is written.
    pub async fn save_with_progress(
        &self,
        client: &Client,
        path: impl AsRef<Path>,
        report_offset: impl Fn(u64),
    ) -> Result<()> {
        let (path, subject) = (path.as_ref().to_owned(), path.as_ref().display().to_string());
        let (target, payload) = (path.clone(), self.payload.clone());
        let temporary_file = run_file_operation(subject.clone(), move || {
            if target.symlink_metadata().is_ok() {
                return compare_existing_file(&target, &payload).map(|()| None);
            }
            let mut builder = tempfile::Builder::new();
            let create_file = |path: &Path| File::create_new(path);
            builder.prefix(".zoweave-").suffix(".partial");
            builder.make_in(get_directory(&target), create_file).map(Some)
        });
        let Some(temporary_file) = temporary_file.await? else { return Ok(()) };
        let (file, temporary_path) = temporary_file.into_parts();
        let file = SyncingFile::new(file);
        let (file, payload) =
            (self.write_content(client, file, report_offset).await?, self.payload.clone());
        run_file_operation(subject, move || {
            file.finish()?;
            match temporary_path.persist_noclobber(&path) {
                Err(_) if path.exists() => compare_existing_file(&path, &payload),
                Ok(()) if cfg!(unix) => File::open(get_directory(&path))?.sync_all(),
                result => Ok(result?),
            }
        })
        .await
    }

    /// Writes the payload's file, or any other payload's bytes, and returns `output`. The content is
    /// verified only once this has succeeded.
    pub async fn write_to<W: Write + Send + 'static>(
        &self,
        client: &Client,
        output: W,
    ) -> Result<W> {
        self.write_content(client, output, |_| {}).await
    }

    async fn write_content<W: Write + Send + 'static>(
        &self,
        client: &Client,
        mut output: W,
        report_offset: impl Fn(u64),
    ) -> Result<W> {
        let subject = || format!("the content of message {}", self.id);
        let Some(FileInfo { size_bytes, sha256, .. }) = self.payload.to_file() else {
            let bytes = self.payload.bytes.clone();
            return run_file_operation(subject(), move || {
                output.write_all(&bytes).map(|()| output)
            })
            .await;
        };
        let path = format_file_path(&self.agent, sha256);
        let download_chunk = |offset| {
            let path = format!("{path}/content?offset={offset}&max_bytes={CHUNK_BYTES}");
            let client = client.clone();
            crate::spawn_call(async move {
                retry_for(DOWNLOAD_RETRY_TIMEOUT, || client.fetch_bytes(&path)).await
            })
        };
        let offsets = (0..size_bytes).step_by(CHUNK_BYTES as usize);
        let mut chunks = stream::iter(offsets).map(download_chunk).buffered(3).boxed();
        let (mut hasher, mut offset) = (Sha256::new(), 0);
        while let Some(chunk) = chunks.try_next().await? {
            report_offset(offset);
            offset += chunk.len() as u64;
            let hashed_chunk = chunk.clone();
            (hasher, output) = tokio::try_join!(
                run_file_operation(subject(), move || Ok(hasher.chain_update(hashed_chunk))),
                run_file_operation(subject(), move || output.write_all(&chunk).map(|()| output)),
            )?;
        }
        if hasher.finalize().0 != sha256.0 {
            return Err(Error::File(format!("{} does not have the sha256 {sha256}", subject())));
        }
        Ok(output)
    }
}

fn format_file_path(agent: &Name, sha256: FileDigest) -> String {
    format!("/v1/agents/{agent}/files/{sha256}")
}

fn get_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Returns the digest and the size.
fn hash_content(mut input: impl Read) -> io::Result<(FileDigest, u64)> {
    let (mut hasher, mut size_bytes, mut chunk) = (Sha256::new(), 0, Vec::new());
    while input.by_ref().take(1 << 20).read_to_end(&mut chunk)? > 0 {
        hasher.update(&chunk);
        size_bytes += chunk.len() as u64;
        chunk.clear();
    }
    Ok((FileDigest(hasher.finalize().0), size_bytes))
}

/// An equal file is no error, so that a redelivered message's handler can run again.
fn compare_existing_file(path: &Path, payload: &Payload) -> io::Result<()> {
    let expected = match payload.to_file() {
        Some(file) => file.sha256,
        None => hash_content(&payload.bytes[..])?.0,
    };
    match path.is_file() && hash_content(File::open(path)?)?.0 == expected {
        true => Ok(()),
        false => Err(io::Error::other("it exists with other content")),
    }
}

async fn run_file_operation<T: Send + 'static>(
    subject: String,
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T> {
    let result = tokio::task::spawn_blocking(operation).await.map_err(|_| Error::Closed)?;
    result.map_err(|error| Error::File(format!("{subject}: {error}")))
}

/// As [`crate::retry_call`], for at most `timeout`.
async fn retry_for<T, F: Future<Output = Result<T>>>(
    timeout: Duration,
    call: impl Fn() -> F,
) -> Result<T> {
    let (mut backoff, started_at) = (Backoff::default(), Instant::now());
    loop {
        match call().await {
            Err(error) if error.is_transient() && started_at.elapsed() < timeout => {
                backoff.sleep(Some(&error)).await;
            }
            result => return result,
        }
    }
}
