//! `zoweave node fallback`: the invitations with which a node leaves a lost home hub by itself.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use zoweave_node::keyring::{FileKeyring, KeyringStorage};
use zoweave_node::server::NodeDirectory;
use zoweave_protocol::wire::session::ProcessKey;
use zoweave_protocol::wire::{Capabilities, SessionFrame};
use zoweave_protocol::{Frame, HubEntry, Invitation};
use zoweave_runtime::files;
use zoweave_runtime::network::ClientLink;

use super::doctor::network::resolve_address;
use super::doctor::run_probe;
use super::replica::{replicate_secrets, require_active_replica};
use crate::output::{Output, format_rows};

#[derive(Debug, clap::Subcommand)]
pub enum FallbackCommand {
    /// Add an invitation of another hub, or replace that hub's earlier one
    Add {
        #[arg(env = "ZOWEAVE_NODE")]
        directory: PathBuf,
        /// A file with the output of `zoweave hub invite`
        #[arg(long, value_name = "FILE")]
        invitation_file: PathBuf,
    },
    /// List the fallback hubs, in the order in which the node tries them
    List {
        #[arg(env = "ZOWEAVE_NODE")]
        directory: PathBuf,
    },
    /// Remove a hub's invitation
    Remove {
        directory: PathBuf,
        /// As `list` shows it
        hub: String,
    },
}

impl FallbackCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        let (Self::Add { directory, .. }
        | Self::List { directory }
        | Self::Remove { directory, .. }) = &self;
        let directory = NodeDirectory::load(directory)?;
        let (config, keyring) =
            (directory.load_node_config()?, FileKeyring::new(&directory.common.secrets_directory));
        let format_name =
            |invitation: &Invitation| config.federation.format_hub_name(invitation.hub);
        let mut invitations = keyring.load_fallback_invitations()?;
        match &self {
            Self::List { .. } => {}
            Self::Add { invitation_file, .. } => {
                let invitation: Invitation = (files::read_text(invitation_file)?.parse())
                    .with_context(|| invitation_file.display().to_string())?;
                let name = format_name(&invitation);
                ensure!(
                    invitation.hub != config.read_default_hub(),
                    "the invitation is from the node's home hub {name}; a fallback needs another hub's"
                );
                match config.federation.get_hub(invitation.hub) {
                    None => eprintln!("warning: the federation does not list hub {name} yet"),
                    Some(hub) => {
                        let hub = resolve_address(&directory.common, hub);
                        if let Err(error) = check_invitation(&hub, &invitation).await {
                            eprintln!(
                                "warning: hub {name} has not accepted the invitation: {error:#}"
                            );
                        }
                    }
                }
                match invitations.iter_mut().find(|other| other.hub == invitation.hub) {
                    Some(earlier) => *earlier = invitation,
                    None => invitations.push(invitation),
                }
            }
            Self::Remove { hub, .. } => {
                let is_named =
                    |invitation: &mut Invitation| format_name(invitation).eq_ignore_ascii_case(hub);
                let removed_count = invitations.extract_if(.., is_named).count();
                ensure!(removed_count > 0, "the node has no fallback invitation of hub {hub:?}");
            }
        }
        if !matches!(self, Self::List { .. }) {
            let term = require_active_replica(&directory).await?;
            keyring.store_fallback_invitations(&invitations)?;
            replicate_secrets(&directory, term).await?;
        }
        let rows = invitations.iter().map(|item| [format_name(item), item.id.to_string()]);
        let values = rows.clone().map(|[hub, id]| json!({ "hub": hub, "invitation_id": id }));
        output.print(&Vec::from_iter(values), format_rows(["HUB", "INVITATION"], rows))
    }
}

/// Joins `hub` once, as a node without agents.
pub async fn check_invitation(hub: &HubEntry, invitation: &Invitation) -> Result<()> {
    run_probe(async {
        let mut link = ClientLink::connect(&hub.address, hub.id.public_key(), None).await?;
        let process = ProcessKey::from_seed(rand::random()).sign_binding(link.binding());
        let (invitation, capabilities) = (invitation.clone(), Capabilities::SUPPORTED);
        link.send(SessionFrame::Join { invitation, process, capabilities });
        loop {
            match link.receive().await? {
                Frame::Session(SessionFrame::Joined) => return Ok(()),
                Frame::Error(error) => bail!("{}", error.format_truncated()),
                _ => {}
            }
        }
    })
    .await
}
