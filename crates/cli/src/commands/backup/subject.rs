//! The hub or node whose data is backed up or restored.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use zoweave_hub::server::HubDirectory;
use zoweave_node::keyring::{FileKeyring, KeyringStorage};
use zoweave_node::server::NodeDirectory;
use zoweave_protocol::{AgentId, Digest, RotationSecret, codec};
use zoweave_runtime::config::CommonConfig;

use super::manifest::Owner;
use crate::commands::replica::{reload_replicas, require_active_replica};

pub enum Subject {
    Hub(HubDirectory),
    Node(NodeDirectory),
}

impl Subject {
    /// Loads whichever of the two `path` has.
    pub fn load(path: &Path) -> Result<Self> {
        Ok(match path.join(HubDirectory::CONFIG_FILE).try_exists()? {
            true => Self::Hub(HubDirectory::load(path)?),
            false => Self::Node(NodeDirectory::load(path)?),
        })
    }

    /// The name of its command.
    pub fn role(&self) -> &'static str {
        match self {
            Self::Hub(_) => "hub",
            Self::Node(_) => "node",
        }
    }

    pub fn config(&self) -> &CommonConfig {
        match self {
            Self::Hub(directory) => &directory.common,
            Self::Node(directory) => &directory.common,
        }
    }

    pub fn data_directory(&self) -> &PathBuf {
        &self.config().data_directory
    }

    pub fn read_owner(&self) -> Result<Owner> {
        Ok(match self {
            Self::Hub(directory) => Owner::Hub(directory.read_key()?.public_key().into()),
            Self::Node(_) => Owner::Node(self.open_keyring().load_owner_tags()?),
        })
    }

    /// Identifies a node whose owner may lack the tags of its former secrets.
    pub fn list_rekeyed_agents(&self) -> Vec<AgentId> {
        self.open_keyring().list_rekeyed_agents()
    }

    /// Returns what the names of its backups in a bucket start with. For a node that derives from its
    /// oldest secret, so it is the same at every replica, and after a replacement or an export.
    pub fn derive_series(&self) -> Result<String> {
        let identity = match self {
            Self::Hub(_) => codec::encode(&self.read_owner()?),
            Self::Node(_) => {
                let keyring = self.open_keyring();
                let stored = keyring.load_secrets()?.first().map(RotationSecret::derive_owner_tag);
                let tag = stored.or(keyring.load_exported_tags()?.first().copied());
                codec::encode(
                    &tag.context("secrets/ has neither rotation.secret nor rotation.tags")?,
                )
            }
        };
        let digest = Digest::hash_bytes(&identity).0;
        Ok(format!(
            "{}-{:016x}",
            self.role(),
            u64::from_be_bytes(std::array::from_fn(|index| digest[index]))
        ))
    }

    /// Fails at a replica unless it is the running active one, since any other may have left the set.
    /// Returns its term.
    pub async fn require_current_store(&self) -> Result<Option<u64>> {
        match self {
            Self::Hub(_) => Ok(None),
            Self::Node(directory) => require_active_replica(directory).await,
        }
    }

    /// Fails if another replica has taken over since [`Self::require_current_store`] returned `term`.
    pub async fn confirm_current_store(&self, term: Option<u64>) -> Result<()> {
        match (self, term) {
            (Self::Node(directory), Some(_)) => (reload_replicas(directory, term).await)
                .context("this replica may no longer be the active one"),
            _ => Ok(()),
        }
    }

    fn open_keyring(&self) -> FileKeyring {
        FileKeyring::new(&self.config().secrets_directory)
    }
}
