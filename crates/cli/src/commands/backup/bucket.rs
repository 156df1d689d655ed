//! The backups in an S3-compatible bucket: one object each, named `PREFIX/SERIES-TIME.age`.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AwsCredential};
use object_store::buffered::BufWriter;
use object_store::path::Path as ObjectPath;
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig, StaticCredentialProvider};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncBufRead;
use zeroize::Zeroizing;
use zoweave_protocol::Timestamp;
use zoweave_runtime::config::{BackupConfig, CommonConfig};
use zoweave_runtime::files;

use super::http_client::HyperClient;

const SUFFIX: &str = ".age";
const MIN_PART_BYTES: u64 = 16 << 20;
/// S3 allows 10,000. The rest is for a store that grows, or whose rows are larger than its files.
const PLANNED_PART_COUNT: u64 = 4000;
/// The upload's memory is one part more than this.
const MAX_RUNNING_PART_COUNT: usize = 3;
const MAX_RETRY_COUNT: usize = 6;

/// `s3://BUCKET/KEY`. The key is a backup's name, or a prefix of backups.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ObjectUrl {
    bucket: String,
    key: ObjectPath,
}

#[derive(Debug, Serialize)]
pub struct StoredBackup {
    #[serde(serialize_with = "serialize_url")]
    pub url: ObjectUrl,
    /// Identifies the hub or node, so that several can share a prefix.
    pub series: String,
    pub created_at: Timestamp,
    pub size_bytes: u64,
}

pub struct Bucket {
    store: Arc<dyn ObjectStore>,
    url: ObjectUrl,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Credentials {
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
}

impl ObjectUrl {
    pub fn has_s3_scheme(text: &str) -> bool {
        text.get(..5).is_some_and(|scheme| scheme.eq_ignore_ascii_case("s3://"))
    }

    pub fn names_backup(&self) -> bool {
        self.key.as_ref().ends_with(SUFFIX)
    }

    /// Returns the URL of a new backup below this prefix.
    pub fn name_backup(&self, series: &str, time: Timestamp) -> Self {
        let name = format!("{series}-{}{SUFFIX}", time.to_string().replace(':', ""));
        Self { bucket: self.bucket.clone(), key: self.key.clone().join(name) }
    }

    /// The inverse of [`Self::name_backup`].
    pub fn parse_name(&self) -> Option<(String, Timestamp)> {
        let name = self.key.filename()?.strip_suffix(SUFFIX)?;
        let (series, time) =
            name.split_at_checked(name.len().checked_sub("-2027-01-10T183000.000Z".len())?)?;
        let text = format!("{}:{}:{}", time.get(1..14)?, time.get(14..16)?, time.get(16..)?);
        Some((series.to_owned(), humantime::parse_rfc3339(&text).ok()?.into()))
    }
}

impl std::str::FromStr for ObjectUrl {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        ensure!(Self::has_s3_scheme(text), "{text:?} does not start with s3://");
        let (bucket, key) = text[5..].trim().split_once('/').unwrap_or((text[5..].trim(), ""));
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        ensure!(
            !bucket.is_empty() && bucket.bytes().all(is_allowed),
            "{bucket:?} is not a bucket's name"
        );
        Ok(Self { bucket: bucket.to_owned(), key: ObjectPath::parse(key)? })
    }
}

impl std::fmt::Display for ObjectUrl {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "s3://{}/{}", self.bucket, self.key)
    }
}

fn serialize_url<S: serde::Serializer>(url: &ObjectUrl, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(url)
}

pub fn require_backup_config(config: &CommonConfig) -> Result<&BackupConfig> {
    (config.backup.as_ref())
        .context("the configuration has no table [backup]; see docs/runbooks/backup.md")
}

pub fn parse_configured_url(config: &BackupConfig) -> Result<ObjectUrl> {
    let url: ObjectUrl = config.url.parse().context("backup.url is invalid")?;
    ensure!(!url.names_backup(), "backup.url must name a prefix, not one backup");
    Ok(url)
}

/// Returns whether the endpoint uses TLS.
pub fn check_endpoint(config: &BackupConfig) -> Result<bool> {
    let uri = config.endpoint.parse::<hyper::Uri>().ok();
    let uri = uri.filter(|uri| uri.authority().is_some_and(|host| !host.as_str().contains('@')));
    match uri.as_ref().and_then(hyper::Uri::scheme_str) {
        Some(scheme @ ("http" | "https")) => Ok(scheme == "https"),
        _ => bail!(
            "backup.endpoint must be a URL that starts with https:// or http://, without a user name"
        ),
    }
}

impl Bucket {
    /// Uses the configured URL unless there is `url`. It sends no request.
    pub fn open(common: &CommonConfig, url: Option<&ObjectUrl>) -> Result<Self> {
        let config = require_backup_config(common)?;
        let url = url.cloned().map_or_else(|| parse_configured_url(config), Ok)?;
        let credential =
            read_credential(&common.secrets_directory.join(BackupConfig::CREDENTIALS_FILE))?;
        // The timeout also ends the resumption of a download, so only the count limits the retries.
        let retry = RetryConfig {
            max_retries: MAX_RETRY_COUNT,
            retry_timeout: Duration::MAX,
            ..Default::default()
        };
        // With explicit credentials, the library consults neither the environment nor a metadata service.
        let builder = AmazonS3Builder::new()
            .with_credentials(Arc::new(StaticCredentialProvider::new(credential)))
            .with_http_connector(
                HyperClient::new(check_endpoint(config)?).context("backup.endpoint")?,
            )
            .with_endpoint(&config.endpoint)
            .with_region(&config.region)
            .with_bucket_name(&url.bucket)
            .with_disable_bulk_delete(true)
            .with_retry(retry);
        Ok(Self { store: Arc::new(builder.build()?), url })
    }

    pub fn url(&self) -> &ObjectUrl {
        &self.url
    }

    /// Lists the backups directly below the prefix, oldest first.
    pub async fn list_backups(&self) -> Result<Vec<StoredBackup>> {
        let listing = (self.store.list_with_delimiter(Some(&self.url.key)).await)
            .with_context(|| format!("cannot list {}", self.url))?;
        let mut backups = Vec::from_iter(listing.objects.into_iter().filter_map(|object| {
            let url = ObjectUrl { bucket: self.url.bucket.clone(), key: object.location };
            let (series, created_at) = url.parse_name()?;
            Some(StoredBackup { url, series, created_at, size_bytes: object.size })
        }));
        backups.sort_by_key(|backup| backup.created_at);
        Ok(backups)
    }

    /// Ignores backups from the future, which a wrong clock has named.
    pub async fn find_latest_backup(
        &self,
        series: &str,
        max_clock_skew: Duration,
    ) -> Result<Option<StoredBackup>> {
        let max_time = Timestamp::from(SystemTime::now()) + max_clock_skew;
        Ok(self
            .list_backups()
            .await?
            .into_iter()
            .rfind(|backup| backup.created_at <= max_time && backup.series == series))
    }

    /// The object exists only once the result has been shut down.
    pub fn start_upload(&self, url: &ObjectUrl, expected_bytes: u64) -> BufWriter {
        let part_bytes = MIN_PART_BYTES.max(expected_bytes / PLANNED_PART_COUNT) as usize;
        BufWriter::with_capacity(self.store.clone(), url.key.clone(), part_bytes)
            .with_max_concurrency(MAX_RUNNING_PART_COUNT)
    }

    pub async fn start_download(
        &self,
        url: &ObjectUrl,
    ) -> Result<impl AsyncBufRead + Send + Unpin + use<>> {
        let chunks = self.store.get(&url.key).await?.into_stream();
        Ok(tokio_util::io::StreamReader::new(chunks.map_err(std::io::Error::other)))
    }

    /// Deletes all but `kept_count` backups of the series of `newest`, and never that or a later one.
    pub async fn delete_old_backups(
        &self,
        newest: &StoredBackup,
        kept_count: usize,
    ) -> Result<usize> {
        let mut backups = self.list_backups().await?;
        backups.retain(|backup| {
            backup.series == newest.series && backup.created_at < newest.created_at
        });
        backups.truncate(backups.len().saturating_sub(kept_count - 1));
        for StoredBackup { url, .. } in &backups {
            self.store.delete(&url.key).await.with_context(|| format!("cannot delete {url}"))?;
        }
        Ok(backups.len())
    }
}

fn read_credential(path: &Path) -> Result<AwsCredential> {
    let text = Zeroizing::new(files::read_text(path)?);
    // The parser's own error would quote the secret.
    let Credentials { access_key_id, secret_access_key, session_token } = toml::from_str(&text).map_err(|_| {
        anyhow!(
            "{} must have the lines access_key_id = \"…\" and secret_access_key = \"…\", and at most a session_token too",
            path.display()
        )
    })?;
    Ok(AwsCredential { key_id: access_key_id, secret_key: secret_access_key, token: session_token })
}
