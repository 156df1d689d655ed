//! `backup` and `restore`, for hubs and nodes alike, and `zoweave backup`.
//!
//! A local backup is a data directory plus a manifest, and one in a bucket is an [`archive`]. Each
//! appears under its name only when it is complete.

mod archive;
mod authentication;
mod bucket;
mod http_client;
mod manifest;
mod restore;
mod schedule;
mod subject;

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::builder::{PathBufValueParser, TypedValueParser};
use serde_json::json;
use tempfile::TempDir;
use zoweave_protocol::Name;
use zoweave_runtime::files;
use zoweave_runtime::store::disk;

pub use self::authentication::BackupSecret;
pub use self::bucket::Bucket;
use self::bucket::{ObjectUrl, StoredBackup, parse_configured_url, require_backup_config};
use self::manifest::Manifest;
pub use self::restore::RestoreArguments;
pub use self::schedule::{check_backup_config, spawn_backups};
pub use self::subject::Subject;
use crate::output::{Output, format_rows};

#[derive(Debug, clap::Args)]
pub struct BackupArguments {
    /// The directory that `init` created
    pub directory: PathBuf,
    /// The directory to create, or s3://BUCKET/PREFIX [default: the url of the table [backup]]
    #[arg(value_parser = build_location_parser())]
    backup: Option<Location>,
}

#[derive(Debug, clap::Subcommand)]
pub enum BackupCommand {
    /// Check every row of a backup, and change nothing
    Verify {
        /// A directory that `hub backup` or `node backup` created, a snapshot of a data directory,
        /// s3://BUCKET/KEY, or s3://BUCKET/PREFIX for the latest backup there
        #[arg(value_parser = build_location_parser())]
        backup: Location,
        /// For a bucket: a hub's or node's directory, whose endpoint, credentials and backup secret are used
        #[arg(long, value_name = "DIR")]
        directory: Option<PathBuf>,
        /// For a bucket: the private key that `backup keygen` wrote
        #[arg(long, value_name = "FILE")]
        identity_file: Option<PathBuf>,
    },
    /// List the backups in the bucket of a hub or node
    List { directory: PathBuf },
    /// Create the private key that decrypts backups, and print its public key
    Keygen { file: PathBuf },
    /// Create the secret with which one hub or node authenticates its backups in a bucket
    DeriveSecret {
        /// A name that no other hub or node uses with this key. The same name yields the same secret
        name: Name,
        /// The file to create. It belongs at DIR/secrets/backup.secret
        file: PathBuf,
        /// The private key that `backup keygen` wrote
        #[arg(long, value_name = "FILE")]
        identity_file: PathBuf,
    },
}

#[derive(Debug, Clone)]
pub enum Location {
    Directory(PathBuf),
    Bucket(ObjectUrl),
}

fn build_location_parser() -> impl TypedValueParser<Value = Location> {
    PathBufValueParser::new().try_map(|path| {
        match path.to_str().filter(|text| ObjectUrl::has_s3_scheme(text)) {
            Some(text) => text.parse().map(Location::Bucket).map_err(|error| format!("{error:#}")),
            None => crate::paths::check_local_path(path).map(Location::Directory),
        }
    })
}

impl BackupCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Keygen { file } => {
                let recipient = archive::create_identity_file(&file)?;
                eprintln!(
                    "Keep {} off the hosts that it protects. No backup can be read without it.",
                    file.display()
                );
                output.print(&json!({ "recipient": recipient }), &recipient)
            }
            Self::DeriveSecret { name, file, identity_file } => {
                BackupSecret::derive(&identity_file, &name)?.create_file(&file)?;
                let text = format!(
                    "Wrote {}. Keep the name {name} with the key, to derive it again after a loss.",
                    file.display()
                );
                output.print(&json!({ "name": name, "file": file.display().to_string() }), text)
            }
            Self::List { directory } => {
                let backups =
                    Bucket::open(Subject::load(&directory)?.config(), None)?.list_backups().await?;
                let rows =
                    backups.iter().map(|StoredBackup { url, created_at, size_bytes, .. }| {
                        [created_at.to_string(), ByteSize(*size_bytes).to_string(), url.to_string()]
                    });
                output.print(&backups, format_rows(["CREATED", "SIZE", "URL"], rows))
            }
            Self::Verify { backup: Location::Directory(path), .. } => {
                let verify_files =
                    || anyhow::Ok((Manifest::read(&path)?, disk::verify_store(&path)?));
                print_verdict(path.display(), verify_files(), output)
            }
            Self::Verify { backup: Location::Bucket(url), directory, identity_file } => {
                let subject =
                    Subject::load(&directory.context("a backup in a bucket needs --directory")?)?;
                let bucket = Bucket::open(subject.config(), Some(&url))?;
                let url = select_backup(&bucket, &subject).await?;
                let download = archive::download_store(
                    (&bucket, &url),
                    identity_file.as_ref(),
                    BackupSecret::read(subject.config())?,
                    |manifest, mut rows| Ok((Some(manifest), disk::verify_export(&mut rows)?)),
                );
                print_verdict(&url, download.await, output)
            }
        }
    }
}

impl BackupArguments {
    pub async fn create_backup(&self, subject: &Subject, output: Output) -> Result<()> {
        let term = subject.require_current_store().await?;
        let manifest = Manifest::new(subject.read_owner()?);
        let (backup, size_bytes) = match &self.backup {
            Some(Location::Directory(path)) => (
                path.display().to_string(),
                copy_to_directory(subject, term, &manifest, path).await?,
            ),
            Some(Location::Bucket(url)) => {
                upload_to_bucket(subject, term, &manifest, Some(url)).await?
            }
            None => upload_to_bucket(subject, term, &manifest, None).await?,
        };
        let value = json!({ "backup": backup, "created_at": manifest.created_at, "size_bytes": size_bytes });
        output.print(
            &value,
            format!("Wrote {backup} ({}). It omits the secrets directory.", ByteSize(size_bytes)),
        )
    }
}

/// Returns the backup's size.
async fn copy_to_directory(
    subject: &Subject,
    term: Option<u64>,
    manifest: &Manifest,
    path: &Path,
) -> Result<u64> {
    ensure!(!path.try_exists()?, "{} already exists; name a new directory", path.display());
    let staging = create_staging_directory(path)?;
    disk::copy_store(subject.data_directory(), staging.path(), disk::CopySource::DataDirectory)
        .with_context(|| format!("cannot create {}", path.display()))?;
    subject.confirm_current_store(term).await?;
    manifest.write(staging.path())?;
    files::rename_durably(staging.path(), path)?;
    measure_directory(path)
}

/// Returns the backup's URL and size. Below the configured prefix it also deletes the oldest backups.
async fn upload_to_bucket(
    subject: &Subject,
    term: Option<u64>,
    manifest: &Manifest,
    prefix: Option<&ObjectUrl>,
) -> Result<(String, u64)> {
    let (config, bucket) =
        (require_backup_config(subject.config())?, Bucket::open(subject.config(), prefix)?);
    ensure!(!bucket.url().names_backup(), "name a prefix; the backup's own name has its time");
    let (series, created_at) = (subject.derive_series()?, manifest.created_at);
    let (url, recipients) =
        (bucket.url().name_backup(&series, created_at), archive::parse_recipients(config)?);
    let confirm = subject.confirm_current_store(term);
    let upload = archive::upload_store(
        (&bucket, &url),
        recipients,
        BackupSecret::read(subject.config())?,
        manifest,
        subject.data_directory(),
        confirm,
    );
    let size_bytes = upload.await.with_context(|| format!("cannot create {url}"))?;
    let backup = StoredBackup { url, series, created_at, size_bytes };
    if *bucket.url() == parse_configured_url(config)?
        && let Err(error) = bucket.delete_old_backups(&backup, config.kept_count.get()).await
    {
        eprintln!("warning: old backups remain: {error:#}");
    }
    Ok((backup.url.to_string(), size_bytes))
}

/// Returns the bucket's URL if that names a backup, and otherwise the subject's latest backup below it.
async fn select_backup(bucket: &Bucket, subject: &Subject) -> Result<ObjectUrl> {
    let url = bucket.url();
    if url.names_backup() {
        return Ok(url.clone());
    }
    let advice = "name one of those that `zoweave backup list` shows";
    let series = subject
        .derive_series()
        .with_context(|| format!("cannot select the latest backup; {advice}"))?;
    let latest =
        bucket.find_latest_backup(&series, subject.config().settings.max_clock_skew).await?;
    Ok(latest
        .with_context(|| format!("{url} has no backup of this {}; {advice}", subject.role()))?
        .url)
}

/// `result` has the manifest and the store's format version.
fn print_verdict(
    backup: impl std::fmt::Display,
    result: Result<(Option<Manifest>, u32)>,
    output: Output,
) -> Result<()> {
    let (manifest, format_version) =
        result.with_context(|| format!("{backup} cannot be restored"))?;
    let mut text = format!("{backup} is intact, in store format {format_version}.");
    if let Some(Manifest { owner, created_at, .. }) = &manifest {
        text += &format!(" It is a backup of {owner} from {created_at}.");
    }
    let (owner, created_at) =
        manifest.map(|manifest| (manifest.owner, manifest.created_at)).unzip();
    output.print(
        &json!({ "format_version": format_version, "owner": owner, "created_at": created_at }),
        text,
    )
}

/// Returns the size of the files directly in `path`. A running process can delete some meanwhile.
fn measure_directory(path: &Path) -> Result<u64> {
    let entries = path.read_dir().map_err(files::add_context("list", path))?;
    Ok(entries.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).sum())
}

/// Creates a private directory beside `target`, on the same file system.
fn create_staging_directory(target: &Path) -> Result<TempDir> {
    let target = std::path::absolute(target)?;
    let parent = target.parent().with_context(|| format!("{} has no parent", target.display()))?;
    files::create_private_directory(parent)?;
    let permissions = PermissionsExt::from_mode(0o700);
    Ok(tempfile::Builder::new()
        .prefix(".incomplete-")
        .permissions(permissions)
        .tempdir_in(parent)?)
}
