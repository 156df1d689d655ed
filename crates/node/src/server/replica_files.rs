//! What makes a node's directory a replica's: two keys and the list of replicas, all in `secrets/`.

use std::fs::{self, File};
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use tokio::sync::watch;
use zeroize::Zeroizing;
use zoweave_protocol::register::ReplicaKeys;
use zoweave_protocol::{Name, SigningKey};
use zoweave_runtime::config::{CommonConfig, ConfigError};
use zoweave_runtime::files;

use super::NodeDirectory;
use super::directory::INVITATION_FILE;
use super::secret_files::{SecretFiles, write_secret_file};
use crate::api::DEFAULT_TOKEN_FILE;
use crate::replication::{ListedReplica, ReplicaConfig, ReplicaList, ReplicaState, SecretStorage};

/// A node has replicas exactly if this file exists.
pub(super) const REPLICA_LIST_FILE: &str = "replicas.json";
pub(super) const FOUNDER_FILE: &str = "replica.founder";
pub(super) const LOCATION_FILE: &str = "register.json";
const REPLICA_KEY_FILE: &str = "replica.key";
const REGISTER_KEY_FILE: &str = "register.key";
/// The name of the node to which the first standby is added.
const FOUNDER_NAME: &str = "main";
/// Three, and the replacement of one.
const MAX_LISTED_COUNT: usize = 4;

/// A replica that is to be added.
pub struct NewReplica<'a> {
    pub directory: &'a Path,
    pub name: Name,
    pub address: ReplicaAddress,
    /// Of its API.
    pub listen: SocketAddr,
}

/// A host name or an IP address, and a port.
#[derive(Debug, Clone)]
pub struct ReplicaAddress(String);

impl std::str::FromStr for ReplicaAddress {
    type Err = io::Error;

    fn from_str(text: &str) -> io::Result<Self> {
        select_listen_address(text).map(|_| Self(text.to_owned()))
    }
}

impl NodeDirectory {
    pub fn has_replicas(&self) -> io::Result<bool> {
        self.common.secrets_directory.join(REPLICA_LIST_FILE).try_exists()
    }

    /// Whether the first standby was added, and the node has not been active since.
    pub fn awaits_first_term(&self) -> bool {
        self.common.secrets_directory.join(FOUNDER_FILE).exists()
    }

    /// Creates the directory of `replica`, and adds that to the list. `own_address` is required if
    /// the node has no replicas yet. Only the active replica's list takes effect.
    pub fn add_replica(
        &self,
        replica: NewReplica,
        own_address: Option<ReplicaAddress>,
    ) -> Result<(), ConfigError> {
        let (secrets, _lock) = (&self.common.secrets_directory, self.lock_secrets()?);
        let is_first = !self.has_replicas()?;
        let mut list = match (is_first, own_address) {
            (true, Some(address)) => self.build_first_list(address)?,
            (true, None) => return Err(refuse("the first standby needs --own-address too").into()),
            (false, Some(_)) => {
                return Err(refuse("only the first standby takes --own-address").into());
            }
            (false, None) => load_replica_list(secrets)?,
        };
        let NewReplica { directory, name, address: ReplicaAddress(address), listen } = replica;
        if let Some(other) =
            list.replicas.iter().find(|other| other.name == name || other.address == address)
        {
            let (name, address) = (&other.name, &other.address);
            return Err(
                refuse(format!("replica {name} at {address} exists; remove it first")).into()
            );
        } else if list.replicas.len() >= MAX_LISTED_COUNT {
            return Err(refuse(format!("a node has at most {MAX_LISTED_COUNT} replicas")).into());
        }

        let config_path = directory.join(Self::CONFIG_FILE);
        let new_secrets = CommonConfig::create_directories(&config_path)?;
        let seed = Zeroizing::new(zoweave_runtime::process::generate_seed());
        write_secret_file(
            &new_secrets.join(REPLICA_KEY_FILE),
            &Zeroizing::new(hex::encode(*seed)),
        )?;
        list.replicas.push(ListedReplica {
            name,
            key: SigningKey::from_seed(*seed).public_key(),
            address,
        });
        for name in [REGISTER_KEY_FILE, DEFAULT_TOKEN_FILE] {
            let text = Zeroizing::new(files::read_text(&secrets.join(name))?);
            write_secret_file(&new_secrets.join(name), &text)?;
        }
        if let Some(location) = SecretFiles::new(secrets).load_register_location()? {
            SecretFiles::new(&new_secrets).store_register_location(&location)?;
        }
        let config = self.load_node_config()?;
        write_secret_file(
            &new_secrets.join(INVITATION_FILE),
            &config.read_current_invitation().to_string(),
        )?;
        save_replica_list(&new_secrets, &list)?;
        let federation_path = directory.join(CommonConfig::DEFAULT_FEDERATION_FILE);
        files::replace_file(&federation_path, &config.federation.file().to_json())?;
        CommonConfig::complete_directory(
            &config_path,
            &self.format_replica_config(listen)?,
            false,
        )?;

        if is_first {
            write_secret_file(&secrets.join(FOUNDER_FILE), "")?;
        }
        Ok(save_replica_list(secrets, &list)?)
    }

    /// Removes `name` from the list, and returns how many replicas remain.
    pub fn remove_replica(&self, name: &Name) -> io::Result<usize> {
        let (secrets, _lock) = (&self.common.secrets_directory, self.lock_secrets()?);
        let (mut list, own_key) =
            (load_replica_list(secrets)?, self.load_keys()?.replica_key.public_key());
        match list.replicas.iter().position(|replica| replica.name == *name) {
            Some(index) if list.replicas[index].key == own_key => {
                return Err(refuse(format!(
                    "{name} is the active replica; stop it, and remove it at the one that takes over"
                )));
            }
            Some(index) => _ = list.replicas.remove(index),
            // An earlier attempt may have ended before its last step.
            None if list.replicas.len() == 1 => {}
            None => return Err(refuse(format!("no replica is named {name}"))),
        }
        save_replica_list(secrets, &list).map(|()| list.replicas.len())
    }

    /// Makes the node one without replicas, if it is the only listed one. The register must list no other.
    pub fn end_replication(&self) -> io::Result<()> {
        let (secrets, _lock) = (&self.common.secrets_directory, self.lock_secrets()?);
        if load_replica_list(secrets)?.replicas.len() == 1 {
            let path = secrets.join(REPLICA_LIST_FILE);
            fs::remove_file(&path).map_err(files::add_context("remove", &path))?;
            files::sync_parent_directory(&path)?;
        }
        Ok(())
    }

    /// Also returns where the replica accepts the others' links.
    pub(super) fn load_replica_config(
        &self,
        state: &watch::Sender<Option<ReplicaState>>,
    ) -> io::Result<Option<(ReplicaConfig, SocketAddr)>> {
        if !self.has_replicas()? {
            return Ok(None);
        }
        let (secrets, keys) = (&self.common.secrets_directory, self.load_keys()?);
        let list = load_replica_list(secrets)?;
        let own = list.get_replica(keys.replica_key.public_key()).ok_or_else(|| {
            let path = secrets.join(REPLICA_LIST_FILE);
            refuse(format!("{} does not list this replica's key", path.display()))
        })?;
        let listen = self.replica_listen.map_or_else(|| select_listen_address(&own.address), Ok)?;
        let secrets = Arc::new(SecretFiles::new(secrets));
        Ok(Some((ReplicaConfig { keys, list, secrets, state: state.clone() }, listen)))
    }

    fn load_keys(&self) -> io::Result<ReplicaKeys> {
        let load_key = |name| {
            files::read_seed_file(&self.common.secrets_directory.join(name))
                .map(SigningKey::from_seed)
        };
        Ok(ReplicaKeys {
            register_key: load_key(REGISTER_KEY_FILE)?,
            replica_key: load_key(REPLICA_KEY_FILE)?,
        })
    }

    /// Starts a new register. That of an earlier set of replicas may be in any group that the node has used.
    fn build_first_list(&self, ReplicaAddress(address): ReplicaAddress) -> io::Result<ReplicaList> {
        for path in
            [REGISTER_KEY_FILE, LOCATION_FILE].map(|name| self.common.secrets_directory.join(name))
        {
            if path.try_exists()? {
                fs::remove_file(&path).map_err(files::add_context("remove", &path))?;
            }
        }
        for name in [REGISTER_KEY_FILE, REPLICA_KEY_FILE] {
            files::adopt_or_create_seed_file(&self.common.secrets_directory.join(name))?;
        }
        let name = FOUNDER_NAME.parse().expect("the name is valid");
        let key = self.load_keys()?.replica_key.public_key();
        Ok(ReplicaList { replicas: vec![ListedReplica { name, key, address }] })
    }

    /// Returns this node's configuration without the keys that describe its machine.
    fn format_replica_config(&self, listen: SocketAddr) -> io::Result<String> {
        let mut table: toml::Table =
            files::read_text(&self.config_path)?.parse().map_err(io::Error::other)?;
        for key in ["data_directory", "secrets_directory", "federation_file", "replica_listen"] {
            table.remove(key);
        }
        table.insert("listen".to_owned(), listen.to_string().into());
        Ok(format!("# docs/configuration.md describes every key.\n{table}"))
    }

    fn lock_secrets(&self) -> io::Result<File> {
        let path = &self.common.secrets_directory;
        File::open(path)
            .and_then(|file| file.lock().map(|()| file))
            .map_err(files::add_context("lock", path))
    }
}

pub(super) fn load_replica_list(secrets_directory: &Path) -> io::Result<ReplicaList> {
    let path = secrets_directory.join(REPLICA_LIST_FILE);
    let list = serde_json::from_str(&files::read_text(&path)?);
    list.map_err(|error| files::add_context("read", &path)(error.into()))
}

fn save_replica_list(secrets_directory: &Path, list: &ReplicaList) -> io::Result<()> {
    write_secret_file(
        &secrets_directory.join(REPLICA_LIST_FILE),
        &serde_json::to_string_pretty(list)?,
    )
}

/// Returns the port of `address` on every interface, or on the loopback interface if it names that.
fn select_listen_address(address: &str) -> io::Result<SocketAddr> {
    let port = address.rsplit_once(':').filter(|(host, _)| !host.is_empty() && !host.contains('/'));
    let port = port.and_then(|(_, port)| port.parse().ok()).filter(|port| *port != 0);
    match (address.parse::<SocketAddr>(), port) {
        (Ok(parsed), _) if parsed.ip().is_unspecified() => {
            Err(refuse(format!("the other replicas cannot dial {address}")))
        }
        (Ok(parsed), Some(_)) if parsed.ip().is_loopback() => Ok(parsed),
        (Ok(SocketAddr::V6(_)), Some(port)) => Ok((Ipv6Addr::UNSPECIFIED, port).into()),
        (_, Some(port)) => Ok((Ipv4Addr::UNSPECIFIED, port).into()),
        (_, None) => Err(refuse(format!("{address:?} is not of the form HOST:PORT"))),
    }
}

fn refuse(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, message.into())
}
