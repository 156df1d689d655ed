//! A node's directory: `node.toml`, the federation file, the secrets and the data.

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytesize::ByteSize;
use zoweave_client::Client;
use zoweave_protocol::{Federation, Invitation};
use zoweave_runtime::config::{CommonConfig, ConfigError, ConfigFile};
use zoweave_runtime::{files, http};

use crate::NodeConfig;
use crate::access_journal::FileJournal;
use crate::api::Tokens;
use crate::context::DEFAULT_FILE_QUOTA_BYTES;
use crate::keyring::{FileKeyring, KeyringStorage, SECRET_FILE_NAME};

pub(super) const INVITATION_FILE: &str = "invitation";

/// The loaded `node.toml`.
#[derive(Debug, Clone)]
pub struct NodeDirectory {
    pub listen: SocketAddr,
    pub agents_per_link: NonZeroUsize,
    /// Where a replica accepts the others' links, if not as its listed address implies.
    pub replica_listen: Option<SocketAddr>,
    pub file_quota: ByteSize,
    pub common: CommonConfig,
    pub(super) config_path: PathBuf,
}

impl NodeDirectory {
    pub const CONFIG_FILE: &str = "node.toml";

    /// Generates a node's token, configuration and store. It generates a rotation secret too,
    /// unless the operator has put one in place to get an earlier node's agents back.
    pub fn create(
        path: &Path,
        federation: &Federation,
        invitation: &Invitation,
        listen: SocketAddr,
    ) -> io::Result<()> {
        if federation.get_hub(invitation.hub).is_none() {
            let hub = invitation.hub;
            return Err(io::Error::other(format!(
                "the inviting hub {hub} is not in the federation"
            )));
        }
        let secrets_directory = CommonConfig::create_directories(&path.join(Self::CONFIG_FILE))?;
        files::adopt_or_create_seed_file(&secrets_directory.join(SECRET_FILE_NAME))?;
        let invitation_path = secrets_directory.join(INVITATION_FILE);
        if invitation_path.try_exists()? {
            std::fs::remove_file(&invitation_path)?;
        }
        files::create_secret_file(&invitation_path, &invitation.to_string())?;
        Tokens::open(secrets_directory).reset_default_token().map_err(io::Error::other)?;

        let federation_path = path.join(CommonConfig::DEFAULT_FEDERATION_FILE);
        files::replace_file(&federation_path, &federation.file().to_json())?;
        let config_text =
            format!("# docs/configuration.md describes every key.\nlisten = \"{listen}\"\n");
        CommonConfig::complete_directory(&path.join(Self::CONFIG_FILE), &config_text, false)
    }

    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let config_path = path.join(Self::CONFIG_FILE);
        let mut file = ConfigFile::load(&config_path)?;
        let directory = Self {
            listen: file.take_required("listen")?,
            agents_per_link: file.take_optional("agents_per_link")?.unwrap_or(NonZeroUsize::MAX),
            replica_listen: file.take_optional("replica_listen")?,
            file_quota: file
                .take_optional("file_quota")?
                .unwrap_or(ByteSize(DEFAULT_FILE_QUOTA_BYTES)),
            common: CommonConfig::take_from(&mut file)?,
            config_path,
        };
        file.reject_unknown_keys()?;
        Ok(directory)
    }

    /// Reads the invitation and the federation file. The inviting hub may have left the federation
    /// since, before or after the agents moved away from it.
    pub fn load_node_config(&self) -> Result<NodeConfig, ConfigError> {
        let path = self.common.secrets_directory.join(INVITATION_FILE);
        let invitation: Invitation = (files::read_text(&path)?.parse())
            .map_err(io::Error::other)
            .map_err(files::add_context("read", &path))?;
        let federation = self.common.load_federation()?;
        let keyring = Arc::new(FileKeyring::new(&self.common.secrets_directory));
        Ok(NodeConfig {
            settings: self.common.settings,
            peer_addresses: self.common.peer_addresses.clone(),
            access_journal: Arc::new(FileJournal::new(&self.common.secrets_directory)),
            agents_per_link: self.agents_per_link,
            file_quota_bytes: self.file_quota.0,
            ..NodeConfig::new(federation, invitation, keyring)
        })
    }

    pub fn rotation_secret_path(&self) -> PathBuf {
        self.common.secrets_directory.join(SECRET_FILE_NAME)
    }

    /// Fails if the secret file exists and is unreadable or malformed.
    pub fn check_rotation_secret(&self) -> io::Result<()> {
        let result = FileKeyring::new(&self.common.secrets_directory).load_secrets();
        result.map(drop).map_err(|error| {
            let path = self.rotation_secret_path();
            io::Error::other(format!(
                "{error}; restore {} from its backup, or move it away to run without it",
                path.display()
            ))
        })
    }

    pub fn open_tokens(&self) -> Tokens {
        Tokens::open(&self.common.secrets_directory)
    }

    /// Returns a client of this node's API that uses the default token.
    pub fn create_client(&self) -> io::Result<Client> {
        let token = self.open_tokens().read_default_token().map_err(io::Error::other)?;
        Client::new(&http::format_local_url(self.listen), &token).map_err(io::Error::other)
    }
}
