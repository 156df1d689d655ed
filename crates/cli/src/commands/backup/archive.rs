//! A backup as one encrypted stream: in the age format, a line with the manifest and then the store's rows.
//! A [MAC](super::authentication) follows each of the two.

use std::io::{BufReader, Read, Write};
use std::path::{Path, PathBuf};

use age::secrecy::ExposeSecret;
use anyhow::{Context, Result, anyhow, bail, ensure};
use tokio::io::AsyncWriteExt;
use tokio::task::spawn_blocking;
use tokio_util::io::SyncIoBridge;
use zeroize::Zeroizing;
use zoweave_runtime::config::BackupConfig;
use zoweave_runtime::files;
use zoweave_runtime::store::disk;

use super::authentication::BackupSecret;
use super::bucket::{Bucket, ObjectUrl};
use super::manifest::Manifest;

/// Each write that reaches the upload costs a hand-over between two threads.
const WRITE_BUFFER_BYTES: usize = 1 << 20;

/// Writes a new private key to `path`, and returns its public key.
pub fn create_identity_file(path: &Path) -> Result<String> {
    let identity = age::pq::Identity::generate();
    let recipient = identity.to_public().to_string();
    let secret = identity.to_string();
    let text = Zeroizing::new(format!("# public key: {recipient}\n{}", secret.expose_secret()));
    files::create_secret_file(path, &text)?;
    Ok(recipient)
}

pub fn parse_recipients(config: &BackupConfig) -> Result<Vec<age::pq::Recipient>> {
    ensure!(
        !config.recipients.is_empty(),
        "backup.recipients needs a public key from `zoweave backup keygen`"
    );
    // The text may be a private key.
    let parse_key = |(number, text): (usize, &String)| {
        (text.trim().parse()).map_err(|_| {
            anyhow!(
                "entry {number} of backup.recipients is not a public key that starts with age1pq"
            )
        })
    };
    (1..).zip(&config.recipients).map(parse_key).collect()
}

/// Uploads the store in `data_directory`, and returns the object's size. The object appears only if
/// every row was read and uploaded, and `confirm` has then succeeded.
pub async fn upload_store(
    (bucket, url): (&Bucket, &ObjectUrl),
    recipients: Vec<age::pq::Recipient>,
    secret: BackupSecret,
    manifest: &Manifest,
    data_directory: &Path,
    confirm: impl Future<Output = Result<()>>,
) -> Result<u64> {
    let upload = bucket.start_upload(url, super::measure_directory(data_directory)?);
    let mut output = CountingWriter { inner: SyncIoBridge::new(upload), byte_count: 0 };
    let (header, path) = (serde_json::to_string(manifest)?, data_directory.to_owned());
    let (result, output) = spawn_blocking(move || {
        let result = write_archive(&mut output, &recipients, &secret, &header, &path);
        (result, output)
    })
    .await?;
    let mut upload = output.inner.into_inner();
    let result = match result {
        Ok(()) => confirm.await,
        error => error,
    };
    if let Err(error) = result {
        // After a failure here, the bucket's lifecycle rule deletes the parts.
        let _ = upload.abort().await;
        return Err(error);
    }
    upload.shutdown().await?;
    Ok(output.byte_count)
}

/// Decrypts a backup, and passes its authenticated manifest and its rows to `read_rows` on another thread.
/// That must read them to their end, which authenticates them too.
pub async fn download_store<T: Send + 'static>(
    (bucket, url): (&Bucket, &ObjectUrl),
    identity_file: Option<&PathBuf>,
    secret: BackupSecret,
    read_rows: impl FnOnce(Manifest, &mut dyn Read) -> Result<T> + Send + 'static,
) -> Result<T> {
    let path = identity_file
        .context("a backup in a bucket is encrypted; pass its private key with --identity-file")?;
    let text = Zeroizing::new(files::read_text(path)?);
    let identities = (age::IdentityFile::from_buffer(text.as_bytes()).ok())
        .with_context(|| format!("{} is not a key from `zoweave backup keygen`", path.display()))?
        .into_identities()?;
    let input = SyncIoBridge::new(bucket.start_download(url).await?);
    let named_time = url.parse_name().map(|(_, time)| time);
    spawn_blocking(move || {
        let identities = identities.iter().map(|identity| identity.as_ref() as &dyn age::Identity);
        let input = match age::Decryptor::new_buffered(input)?.decrypt(identities) {
            Err(age::DecryptError::NoMatchingKeys) => {
                bail!("it was not encrypted for the key in --identity-file")
            }
            result => BufReader::new(result?),
        };
        let (header, mut rows) = secret.start_reading(input)?;
        let manifest = Manifest::parse(&header)?;
        ensure!(
            named_time.is_none_or(|time| time == manifest.created_at),
            "it was taken at {}, not at the time in its name, so someone has copied it",
            manifest.created_at
        );
        read_rows(manifest, &mut rows)
    })
    .await?
}

fn write_archive(
    output: &mut impl Write,
    recipients: &[age::pq::Recipient],
    secret: &BackupSecret,
    header: &str,
    data_directory: &Path,
) -> Result<()> {
    let encryptor =
        age::Encryptor::with_recipients(recipients.iter().map(|key| key as &dyn age::Recipient))?;
    let output =
        encryptor.wrap_output(std::io::BufWriter::with_capacity(WRITE_BUFFER_BYTES, output))?;
    let mut output = secret.start_writing(output, header)?;
    disk::export_store(data_directory, &mut output)?;
    Ok(output.finish()?.finish()?.flush()?)
}

struct CountingWriter<W> {
    inner: W,
    byte_count: u64,
}

impl<W: Write> Write for CountingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.inner.write(bytes).inspect(|&length| self.byte_count += length as u64)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        self.inner.flush()
    }
}
