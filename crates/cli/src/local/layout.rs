//! Creates a local federation's files, and assigns its ports.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::Result;
use zoweave_hub::server::{HubDirectory, NewHub};
use zoweave_node::server::NodeDirectory;
use zoweave_protocol::federation::FederationFile;
use zoweave_protocol::{Federation, SigningKey};
use zoweave_runtime::config::{self, CommonConfig};
use zoweave_runtime::files;

use super::{ReservedPorts, Role, Topology};

/// The root directory.
pub struct Layout(pub PathBuf);

impl Layout {
    /// This file is written last, so its presence means that the creation completed.
    pub fn federation_path(&self) -> PathBuf {
        self.0.join(CommonConfig::DEFAULT_FEDERATION_FILE)
    }

    pub fn list_directories(&self, role: Role) -> impl Iterator<Item = PathBuf> {
        (0..).map(move |index| self.get_directory(role, index)).take_while(|path| path.is_dir())
    }

    pub fn create(&self, topology: Topology, ports: &mut ReservedPorts) -> Result<()> {
        let mut descriptors = Vec::new();
        for index in 0..topology.hub_count {
            let listen = ports.reserve_free_address()?;
            let hub = NewHub {
                name: format!("hub-{index}"),
                operator: format!("operator-{index}"),
                address: listen.to_string(),
                location: Default::default(),
                listen,
                admin_listen: ports.reserve_free_address()?,
            };
            descriptors.push(HubDirectory::create(&self.get_directory(Role::Hub, index), hub)?);
        }
        let key = SigningKey::from_seed(files::create_seed_file(&self.maintainer_key_path())?);
        let file = FederationFile::create_signed(descriptors, &key, SystemTime::now().into());
        let federation = Federation::new(file)?;
        for index in 0..topology.node_count {
            let hub =
                HubDirectory::load(&self.get_directory(Role::Hub, index % topology.hub_count))?;
            let (path, listen) =
                (self.get_directory(Role::Node, index), ports.reserve_free_address()?);
            let invitation = hub.create_invitation()?;
            hub.record_invitation(invitation.id, format!("node-{index}"))?;
            NodeDirectory::create(&path, &federation, &invitation, listen)?;
        }
        self.write_federation(federation.file())
    }

    /// Reserves the ports of the previous run, and replaces those that another program has taken.
    pub fn reserve_saved_ports(&self, ports: &mut ReservedPorts) -> Result<()> {
        let mut listeners = self.list_listeners()?;
        listeners.retain(|(_, address)| ports.reserve_address(*address).is_err());
        self.replace_ports(listeners, ports)
    }

    pub fn replace_ports(
        &self,
        listeners: Vec<(PathBuf, SocketAddr)>,
        ports: &mut ReservedPorts,
    ) -> Result<()> {
        for (config_path, old_address) in listeners {
            let new_address = ports.reserve_free_address()?;
            let mut file = config::load_federation(&self.federation_path())?.file().clone();
            if let Some(hub) =
                file.hubs.iter_mut().find(|hub| hub.address == old_address.to_string())
            {
                hub.address = new_address.to_string();
                file.sign(&SigningKey::from_seed(files::read_seed_file(
                    &self.maintainer_key_path(),
                )?));
                self.write_federation(&file)?;
            }
            let text = std::fs::read_to_string(&config_path)?
                .replace(&format!("\"{old_address}\""), &format!("\"{new_address}\""));
            files::replace_file(&config_path, &text)?;
        }
        Ok(())
    }

    /// Returns each configured address with its configuration file.
    pub fn list_listeners(&self) -> Result<Vec<(PathBuf, SocketAddr)>> {
        let mut listeners = Vec::new();
        for path in self.list_directories(Role::Hub) {
            let hub = HubDirectory::load(&path)?;
            let addresses = [hub.listen, hub.admin_listen];
            listeners
                .extend(addresses.map(|address| (path.join(HubDirectory::CONFIG_FILE), address)));
        }
        for path in self.list_directories(Role::Node) {
            listeners
                .push((path.join(NodeDirectory::CONFIG_FILE), NodeDirectory::load(&path)?.listen));
        }
        Ok(listeners)
    }

    fn write_federation(&self, file: &FederationFile) -> Result<()> {
        let directories = self.list_directories(Role::Hub).chain(self.list_directories(Role::Node));
        for directory in directories.chain([self.0.clone()]) {
            files::replace_file(
                &directory.join(CommonConfig::DEFAULT_FEDERATION_FILE),
                &file.to_json(),
            )?;
        }
        Ok(())
    }

    fn get_directory(&self, role: Role, index: usize) -> PathBuf {
        self.0.join(format!("{}-{index}", role.as_str()))
    }

    fn maintainer_key_path(&self) -> PathBuf {
        self.0.join("maintainer.key")
    }
}
