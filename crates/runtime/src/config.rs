//! TOML configuration files. The environment variable `ZOWEAVE_KEY` overrides the key `key`.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::de::DeserializeOwned;
use zoweave_protocol::federation::{FederationError, FederationFile};
use zoweave_protocol::settings::{SettingError, SettingOverrides};
use zoweave_protocol::{Federation, HubId, Settings};

pub use crate::backup_config::BackupConfig;
use crate::files;
use crate::logging::LogFormat;
use crate::monitoring::WebhookUrl;

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("{path} does not exist; name a directory that `zoweave {role} init` created, or a {role}-N directory of `zoweave up`", role = path.file_stem().unwrap_or_default().display())]
    MissingFile { path: PathBuf },
    #[error("{path} is not valid TOML: {detail}")]
    Syntax { path: PathBuf, detail: String },
    #[error("invalid value for {key} in {origin}: {detail}")]
    InvalidValue { key: &'static str, origin: String, detail: String },
    #[error("{path} lacks the key {key}")]
    MissingKey { path: PathBuf, key: &'static str },
    #[error("unknown key {key:?} in {path}; the keys are {}", known_keys.join(", "))]
    UnknownKey { path: PathBuf, key: String, known_keys: Vec<&'static str> },
    #[error(transparent)]
    Setting(#[from] SettingError),
    #[error("{path}: {error}")]
    Federation { path: PathBuf, error: FederationError },
    #[error("{path} does not list the hub {hub}; ask the maintainers for the current file")]
    HubNotListed { path: PathBuf, hub: HubId },
}

/// A parsed file. Take every known key, then call [`ConfigFile::reject_unknown_keys`].
pub struct ConfigFile {
    path: PathBuf,
    table: toml::Table,
    known_keys: Vec<&'static str>,
}

impl ConfigFile {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text = std::fs::read_to_string(path).map_err(|error| match error.kind() {
            ErrorKind::NotFound | ErrorKind::NotADirectory => {
                ConfigError::MissingFile { path: path.into() }
            }
            _ => files::add_context("read", path)(error).into(),
        })?;
        let table = toml::from_str(&text).map_err(|error| ConfigError::Syntax {
            path: path.into(),
            detail: error.to_string(),
        })?;
        Ok(Self { path: path.into(), table, known_keys: Vec::new() })
    }

    pub fn take_optional<T: DeserializeOwned>(
        &mut self,
        key: &'static str,
    ) -> Result<Option<T>, ConfigError> {
        self.known_keys.push(key);
        let variable = format!("ZOWEAVE_{}", key.to_uppercase());
        let (result, origin) = match (std::env::var(&variable), self.table.remove(key)) {
            (Ok(text), _) => (parse_environment_value(&text), variable),
            (Err(_), Some(value)) => (value.try_into(), self.path.display().to_string()),
            (Err(_), None) => return Ok(None),
        };
        result.map(Some).map_err(|error| ConfigError::InvalidValue {
            key,
            origin,
            // Its second line names the key within a table.
            detail: error.to_string().trim().replace('\n', " "),
        })
    }

    pub fn take_required<T: DeserializeOwned>(
        &mut self,
        key: &'static str,
    ) -> Result<T, ConfigError> {
        self.take_optional(key)?
            .ok_or_else(|| ConfigError::MissingKey { path: self.path.clone(), key })
    }

    /// Takes a duration such as `"90s"` or `"6h"`.
    pub fn take_duration(&mut self, key: &'static str) -> Result<Option<Duration>, ConfigError> {
        Ok(self.take_optional(key)?.map(humantime_serde::Serde::<Duration>::into_inner))
    }

    /// Takes a path. A relative one starts at the directory of the configuration file.
    pub fn take_path(&mut self, key: &'static str, default: &str) -> Result<PathBuf, ConfigError> {
        let path: PathBuf = self.take_optional(key)?.unwrap_or_else(|| default.into());
        Ok(self.path.with_file_name(path))
    }

    pub fn reject_unknown_keys(self) -> Result<(), ConfigError> {
        let Self { path, table, known_keys } = self;
        match table.into_iter().next() {
            Some((key, _)) => Err(ConfigError::UnknownKey { path, key, known_keys }),
            None => Ok(()),
        }
    }
}

/// Strings need no quotes. Numbers, booleans and tables have TOML syntax.
fn parse_environment_value<T: DeserializeOwned>(text: &str) -> Result<T, toml::de::Error> {
    toml::Value::from(text)
        .try_into()
        .or_else(|error| text.parse::<toml::Value>().map_err(|_| error)?.try_into())
}

/// The keys that `hub.toml` and `node.toml` share.
#[derive(Debug, Clone)]
pub struct CommonConfig {
    pub data_directory: PathBuf,
    pub secrets_directory: PathBuf,
    pub federation_file: PathBuf,
    pub settings: Settings,
    /// A level, or a list such as `warn,zoweave_hub=debug`.
    pub log_filter: String,
    pub log_format: LogFormat,
    /// Addresses by lowercase hub name, which replace those of the federation file.
    pub peer_addresses: BTreeMap<String, String>,
    pub alert_webhook: Option<WebhookUrl>,
    pub backup: Option<BackupConfig>,
    /// For tests: a file with a signed number of milliseconds that is added to the wall clock.
    pub clock_offset_file: Option<PathBuf>,
}

impl CommonConfig {
    pub const DEFAULT_FEDERATION_FILE: &str = "federation.json";
    const DEFAULT_SECRETS_DIRECTORY: &str = "secrets";

    /// Prepares for a new configuration file at `config_path`, and returns its secrets directory.
    pub fn create_directories(config_path: &Path) -> std::io::Result<PathBuf> {
        if config_path.try_exists()? {
            let message =
                format!("{} already exists; choose another directory", config_path.display());
            return Err(std::io::Error::new(ErrorKind::AlreadyExists, message));
        }
        let secrets_directory = config_path.with_file_name(Self::DEFAULT_SECRETS_DIRECTORY);
        files::create_private_directory(&secrets_directory)?;
        // An operator who restores a secret has created the directory, with any mode.
        std::fs::set_permissions(&secrets_directory, PermissionsExt::from_mode(0o700))
            .map_err(files::add_context("restrict access to", &secrets_directory))?;
        Ok(secrets_directory)
    }

    /// Creates the store, unless the operator has put one in `data_directory`. `config_path` appears
    /// last, so that an interrupted `init` can be repeated.
    pub fn complete_directory(
        config_path: &Path,
        config_text: &str,
        is_restored: bool,
    ) -> std::io::Result<()> {
        let pending_path = config_path.with_added_extension("pending");
        files::replace_file(&pending_path, config_text)?;
        let config =
            ConfigFile::load(&pending_path).and_then(|mut file| Self::take_from(&mut file));
        let data_directory = config.map_err(std::io::Error::other)?.data_directory;
        crate::store::disk::create_store(&data_directory).map_err(std::io::Error::other)?;
        if is_restored {
            crate::store::disk::mark_store_restored(&data_directory)
                .map_err(std::io::Error::other)?;
        }
        files::rename_durably(&pending_path, config_path)
    }

    pub fn load_federation(&self) -> Result<Federation, ConfigError> {
        let federation = load_federation(&self.federation_file)?;
        for name in self.list_unknown_peers(&federation) {
            tracing::warn!(?name, "peer_addresses names a hub that federation_file does not list");
        }
        Ok(federation)
    }

    /// Lists the names in `peer_addresses` that are misspelled, removed, or not yet added.
    pub fn list_unknown_peers(&self, federation: &Federation) -> impl Iterator<Item = &String> {
        self.peer_addresses.keys().filter(|name| federation.find_hub(name).is_none())
    }

    pub fn take_from(file: &mut ConfigFile) -> Result<Self, ConfigError> {
        let peer_addresses: BTreeMap<String, String> =
            file.take_optional("peer_addresses")?.unwrap_or_default();
        let clock_offset_file: Option<PathBuf> = file.take_optional("clock_offset_file")?;
        Ok(Self {
            data_directory: file.take_path("data_directory", "data")?,
            secrets_directory: file
                .take_path("secrets_directory", Self::DEFAULT_SECRETS_DIRECTORY)?,
            federation_file: file.take_path("federation_file", Self::DEFAULT_FEDERATION_FILE)?,
            settings: Settings::new(SettingOverrides {
                notice_ttl: file.take_duration("notice_ttl")?,
                max_clock_skew: file.take_duration("max_clock_skew")?,
                recovery_timeout: file.take_duration("recovery_timeout")?,
                message_ttl: file.take_duration("message_ttl")?,
            })?,
            log_filter: file.take_optional("log")?.unwrap_or_else(|| "info".to_owned()),
            log_format: file.take_optional("log_format")?.unwrap_or(LogFormat::Text),
            peer_addresses: (peer_addresses.into_iter())
                .map(|(name, address)| (name.to_ascii_lowercase(), address))
                .collect(),
            alert_webhook: file.take_optional("alert_webhook")?,
            backup: file.take_optional("backup")?,
            clock_offset_file: clock_offset_file.map(|path| file.path.with_file_name(path)),
        })
    }
}

/// Reads a federation file, and checks its structure and signatures.
pub fn load_federation(path: &Path) -> Result<Federation, ConfigError> {
    FederationFile::from_json(&files::read_text(path)?)
        .and_then(Federation::new)
        .map_err(|error| ConfigError::Federation { path: path.into(), error })
}
