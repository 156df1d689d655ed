//! A hub's directory: `hub.toml`, the public descriptor, the secrets and the data.

use std::fs::OpenOptions;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use zoweave_protocol::federation::HubLocation;
use zoweave_protocol::invitation::InvitationId;
use zoweave_protocol::{HubDescriptor, Invitation, SigningKey};
use zoweave_runtime::config::{CommonConfig, ConfigError, ConfigFile};
use zoweave_runtime::descriptors::DescriptorBudget;
use zoweave_runtime::federation::load_archived_versions;
use zoweave_runtime::files;

use crate::HubConfig;
use crate::Quotas;
use crate::SessionLimits;

const KEY_FILE: &str = "hub.key";
const ADMIN_TOKEN_FILE: &str = "admin.token";
/// It is beside the key, so that a restore of the data does not end a drain.
const DRAINED_FILE: &str = "drained";

/// The parameters of [`HubDirectory::create`].
#[derive(Debug, Clone)]
pub struct NewHub {
    pub name: String,
    pub operator: String,
    /// The `host:port` that other hubs and nodes dial.
    pub address: String,
    pub location: HubLocation,
    pub listen: SocketAddr,
    pub admin_listen: SocketAddr,
}

/// The loaded `hub.toml`.
#[derive(Debug, Clone)]
pub struct HubDirectory {
    pub listen: SocketAddr,
    pub admin_listen: SocketAddr,
    pub quotas: Quotas,
    pub tunnel_bytes_per_second: u64,
    pub warm_links: usize,
    pub rate_limits: SessionLimits,
    pub common: CommonConfig,
}

impl HubDirectory {
    pub const CONFIG_FILE: &str = "hub.toml";
    pub const DESCRIPTOR_FILE: &str = "hub.json";

    /// Generates a hub's key, token, configuration and store. It keeps a key that the operator has
    /// put in place to get a lost hub back.
    pub fn create(path: &Path, hub: NewHub) -> io::Result<HubDescriptor> {
        let NewHub { name, operator, address, location, listen, admin_listen } = hub;
        HubDescriptor::validate_name(&name).map_err(io::Error::other)?;
        let secrets_directory = CommonConfig::create_directories(&path.join(Self::CONFIG_FILE))?;
        let has_existing_key = secrets_directory.join(KEY_FILE).try_exists()?;
        for file_name in [KEY_FILE, ADMIN_TOKEN_FILE] {
            files::adopt_or_create_seed_file(&secrets_directory.join(file_name))?;
        }
        let key = SigningKey::from_seed(files::read_seed_file(&secrets_directory.join(KEY_FILE))?);

        let descriptor =
            HubDescriptor { name, id: key.public_key().into(), operator, address, location };
        let descriptor_text = serde_json::to_string_pretty(&descriptor)? + "\n";
        files::replace_file(&path.join(Self::DESCRIPTOR_FILE), &descriptor_text)?;
        let config_text = format!(
            "# docs/configuration.md describes every key.\n\
             listen = \"{listen}\"\n\
             admin_listen = \"{admin_listen}\"\n"
        );
        // A hub with this key may have run before, so the new store may lack what it signed.
        CommonConfig::complete_directory(
            &path.join(Self::CONFIG_FILE),
            &config_text,
            has_existing_key,
        )?;
        Ok(descriptor)
    }

    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut file = ConfigFile::load(&path.join(Self::CONFIG_FILE))?;
        let directory = Self {
            listen: file.take_required("listen")?,
            admin_listen: file.take_required("admin_listen")?,
            quotas: file.take_optional("quotas")?.unwrap_or_default(),
            tunnel_bytes_per_second: (file.take_optional("tunnel_bytes_per_second")?)
                .map_or(HubConfig::DEFAULT_TUNNEL_BYTES_PER_SECOND, |size: bytesize::ByteSize| {
                    size.0
                }),
            warm_links: (file.take_optional("warm_links")?)
                .unwrap_or(HubConfig::DEFAULT_WARM_LINK_COUNT),
            rate_limits: file.take_optional("rate_limits")?.unwrap_or_default(),
            common: CommonConfig::take_from(&mut file)?,
        };
        file.reject_unknown_keys()?;
        Ok(directory)
    }

    /// Reads the key and the federation file, and checks that the file lists this hub.
    pub fn load_hub_config(&self) -> Result<HubConfig, ConfigError> {
        let key = self.read_key()?;
        let (hub, federation) = (key.public_key().into(), self.common.load_federation()?);
        if federation.get_hub(hub).is_none() {
            return Err(ConfigError::HubNotListed {
                path: self.common.federation_file.clone(),
                hub,
            });
        }
        let invitations = self.list_invitations()?.into_iter();
        let created_at = self.common.data_directory.metadata().and_then(|data| data.created());
        Ok(HubConfig {
            directory_created_at: created_at
                .ok()
                .and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok()),
            archived_federations: load_archived_versions(&self.common.federation_file),
            settings: self.common.settings,
            peer_addresses: self.common.peer_addresses.clone(),
            quotas: self.quotas,
            tunnel_bytes_per_second: self.tunnel_bytes_per_second,
            // Each takes two descriptors, and all at most a quarter of those for links.
            max_tunnel_count: HubConfig::MAX_TUNNEL_COUNT
                .min(DescriptorBudget::for_hub().link_count / 8),
            // So does each of these, with the link in return.
            warm_link_count: self.warm_links.min(DescriptorBudget::for_hub().link_count / 8),
            session_limits: self.rate_limits.limit_to_descriptors(DescriptorBudget::for_hub()),
            revoked_invitations: invitations
                .filter_map(|record| record.revoked_at.map(|_| record.id))
                .collect(),
            is_drained: self.common.secrets_directory.join(DRAINED_FILE).try_exists()?,
            ..HubConfig::new(key, federation)
        })
    }

    /// It applies from the hub's next start. A running hub must also be told.
    pub fn record_drained(&self, is_drained: bool) -> io::Result<()> {
        let path = self.common.secrets_directory.join(DRAINED_FILE);
        if is_drained {
            // The file is empty, so it needs no block of a full disk.
            return (OpenOptions::new().create(true).append(true).mode(0o600).open(&path))
                .and_then(|file| file.sync_all())
                .map_err(files::add_context("create", &path))
                .and_then(|()| files::sync_parent_directory(&path));
        }
        match std::fs::remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result
                .map_err(files::add_context("remove", &path))
                .and_then(|()| files::sync_parent_directory(&path)),
        }
    }

    pub fn key_path(&self) -> PathBuf {
        self.common.secrets_directory.join(KEY_FILE)
    }

    pub fn read_key(&self) -> io::Result<SigningKey> {
        files::read_seed_file(&self.key_path()).map(SigningKey::from_seed)
    }

    pub fn read_admin_token(&self) -> io::Result<String> {
        files::read_text(&self.common.secrets_directory.join(ADMIN_TOKEN_FILE))
    }

    pub fn create_invitation(&self) -> io::Result<Invitation> {
        Ok(Invitation::new(&self.read_key()?, InvitationId(rand::random())))
    }
}
