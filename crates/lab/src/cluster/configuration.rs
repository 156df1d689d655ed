//! Writes a process's configuration and secrets, in the layout that `zoweave hub init` and
//! `zoweave node init` create. Only the scenario's `[settings]` differ from the defaults.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;
use toml::Table;
use zoweave_client::Client;
use zoweave_protocol::{RotationSecret, Settings};

use super::process::CLOCK_OFFSET_FILE;
use super::{Keys, Network};
use crate::plan::{Plan, ProcessKey};
use crate::scenario::Action;

pub(super) const FEDERATION_FILE: &str = "federation.json";
pub(super) const SECRET_FILE: &str = "secrets/rotation.secret";
pub(super) const SECRET_JOURNAL_FILE: &str = "secrets/rotation.journal";

pub(super) struct Configurator<'a> {
    pub plan: &'a Plan,
    pub keys: &'a Keys,
    pub network: &'a Network,
}

impl Configurator<'_> {
    /// Returns a client of the process's HTTP port. Only a hub and a replica have a `link_address`.
    pub fn write_files(
        &self,
        process: ProcessKey,
        directory: &Path,
        (http_address, http_dial_address): &(SocketAddr, String),
        link_address: Option<SocketAddr>,
    ) -> Result<Client> {
        std::fs::create_dir_all(directory.join("secrets"))?;
        let write_file =
            |name: &str, text: String| std::fs::write(directory.join(name), text + "\n");
        let token = match process {
            ProcessKey::Node(node) if link_address.is_some() => self.keys.derive_api_token(node),
            _ => hex::encode(rand::random::<[u8; 32]>()),
        };
        let mut config = self.build_common_config(process);
        match process {
            ProcessKey::Hub(hub) => {
                config.extend(
                    link_address.map(|address| ("listen".into(), address.to_string().into())),
                );
                config.insert("admin_listen".into(), http_address.to_string().into());
                write_file("secrets/admin.token", token.clone())?;
                write_file(
                    "secrets/hub.key",
                    hex::encode(self.keys.derive_hub_key(hub).expose_seed()),
                )?;
            }
            ProcessKey::Node(node) => {
                let layout = self.plan.topology.get_node(node);
                config.insert("listen".into(), http_address.to_string().into());
                config.extend(
                    link_address
                        .map(|address| ("replica_listen".into(), address.to_string().into())),
                );
                if self.plan.scenario.topology.link_per_agent_hubs.contains(&layout.hub) {
                    config.insert("agents_per_link".into(), 1.into());
                }
                write_file("secrets/api.token", token.clone())?;
                let invitation =
                    self.keys.create_invitation(layout.hub, layout.clone_of.unwrap_or(node));
                write_file("secrets/invitation", invitation.to_string())?;
                // A resumed run keeps a secret that the node has replaced.
                if layout.clone_of.is_none() && read_secrets(directory).is_empty() {
                    write_file(
                        SECRET_FILE,
                        hex::encode(self.keys.derive_secret(node).expose_bytes()),
                    )?;
                }
            }
        }
        write_file(&format!("{}.toml", process.kind()), config.to_string())?;
        Ok(Client::new(&format!("http://{http_dial_address}"), &token)?)
    }

    fn build_common_config(&self, process: ProcessKey) -> Table {
        let Settings { notice_ttl, max_clock_skew, recovery_timeout, message_ttl } =
            self.plan.scenario.settings;
        let mut config = Table::new();
        for (key, duration) in [
            ("notice_ttl", notice_ttl),
            ("max_clock_skew", max_clock_skew),
            ("recovery_timeout", recovery_timeout),
            ("message_ttl", message_ttl),
        ] {
            config.insert(key.into(), humantime::format_duration(duration).to_string().into());
        }
        config.insert("federation_file".into(), format!("../{FEDERATION_FILE}").into());
        let is_skewed = self.plan.steps.iter().any(|step| {
            matches!(self.plan.get_action(step), Action::SkewClock { .. })
                && step.processes.contains(&process)
        });
        if is_skewed {
            config.insert("clock_offset_file".into(), CLOCK_OFFSET_FILE.into());
        }
        let proxies = (self.network.list_proxies(process))
            .map(|(hub, address)| (ProcessKey::Hub(hub).to_string(), address.to_string().into()));
        config.insert("peer_addresses".into(), Table::from_iter(proxies).into());
        config
    }
}

/// Returns the arguments of an `init` that runs in the process's directory, and whose store alone is kept.
pub(super) fn get_init_arguments(process: ProcessKey) -> &'static [&'static str] {
    match process {
        ProcessKey::Hub(_) => &["init", "--name=hub", "--operator=lab", "--address=localhost:1"],
        ProcessKey::Node(_) => {
            &["init", "--federation=../federation.json", "--invitation-file=secrets/invitation"]
        }
    }
}

/// Returns the rotation secrets in a node's directory or in a backup, oldest first.
pub fn read_secrets(directory: &Path) -> Vec<RotationSecret> {
    let text = std::fs::read_to_string(directory.join(SECRET_FILE)).unwrap_or_default();
    text.lines()
        .filter_map(|line| hex::FromHex::from_hex(line).ok())
        .map(RotationSecret::from_bytes)
        .collect()
}
