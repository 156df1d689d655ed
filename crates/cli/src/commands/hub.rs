//! `zoweave hub`: operates a hub.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Context, Result};
use zoweave_hub::health::Severity;
use zoweave_hub::server::{HubDirectory, NewHub, run_hub};
use zoweave_hub::status::HubStatus;
use zoweave_protocol::federation::{HubLocation, HubSize};
use zoweave_runtime::http::format_local_url;

use super::backup::{BackupArguments, RestoreArguments, Subject, spawn_backups};
use super::drain::set_drained;
use super::federation::{LocationArguments, SizeArguments};
use super::hub_alerts::print_alerts;
use super::invitation;
use super::recovery_progress::wait_for_hub;
use super::server::RunArguments;
use super::upgrade::{HubObserver, run_previous_release};
use crate::admin_client::AdminClient;
use crate::output::{Output, format_rows, format_table};

#[derive(Debug, clap::Subcommand)]
pub enum HubCommand {
    /// Create a hub's directory, key and public descriptor
    Init(InitArguments),
    /// Run the hub until SIGINT or SIGTERM
    Run(RunArguments),
    /// Copy the hub's data consistently, whether or not it is running
    Backup(BackupArguments),
    /// Check a backup and put it in place of the stopped hub's data, which is kept
    Restore(RestoreArguments),
    /// Show the state of the running hub and its peers
    Status {
        directory: PathBuf,
        /// First show the progress until the hub has caught up in all its groups
        #[arg(long)]
        wait: bool,
    },
    /// Hand over all groups to other hubs, and take none back until `zoweave hub undrain`
    Drain { directory: PathBuf },
    /// Let a drained hub serve its agents again
    Undrain { directory: PathBuf },
    /// List the running hub's latest alerts, oldest first, and what to do about each kind
    Alerts {
        directory: PathBuf,
        /// List every alert, instead of the last ten of each kind and invitation
        #[arg(long)]
        all: bool,
    },
    /// Print a link to the hub's web console. It contains the admin token
    Console { directory: PathBuf },
    /// Print an invitation that lets a node host agents on this hub
    Invite {
        directory: PathBuf,
        /// Who gets the invitation, for `zoweave hub invitations`
        #[arg(long, default_value = "", hide_default_value = true)]
        label: String,
    },
    /// List the issued and revoked invitations, and any others that are in use
    Invitations { directory: PathBuf },
    /// Refuse an invitation from now on, and disconnect the nodes that use it
    Revoke {
        directory: PathBuf,
        /// The invitation's id, or the whole invitation
        invitation: String,
        /// Accept an id that `zoweave hub invitations` lacks, such as after a loss of `secrets/invitations`
        #[arg(long)]
        unlisted: bool,
    },
}

#[derive(Debug, clap::Args)]
pub struct InitArguments {
    /// The directory to create
    directory: PathBuf,
    /// The hub's name in agent addresses
    #[arg(long)]
    name: String,
    /// Who runs the hub; cosigners are spread over other operators
    #[arg(long)]
    operator: String,
    /// Where to accept TLS links [default: 0.0.0.0, or [::] for an IPv6 --address, with its port]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// What other hosts dial [default: the --listen address]
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    /// Where to serve the admin API, without TLS
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7411")]
    admin_listen: SocketAddr,
    #[command(flatten)]
    location: LocationArguments,
    #[command(flatten)]
    size: SizeArguments,
}

impl HubCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Init(arguments) => create_hub(arguments, output),
            Self::Backup(arguments) => {
                let subject = Subject::Hub(HubDirectory::load(&arguments.directory)?);
                arguments.create_backup(&subject, output).await
            }
            Self::Restore(arguments) => restore_hub(arguments, output).await,
            Self::Run(arguments) => run_server(arguments).await,
            Self::Status { directory, wait } => {
                print_status(&HubDirectory::load(&directory)?, wait, output).await
            }
            Self::Drain { directory } => set_drained(&directory, true, output).await,
            Self::Undrain { directory } => set_drained(&directory, false, output).await,
            Self::Alerts { directory, all } => {
                print_alerts(&HubDirectory::load(&directory)?, all, output).await
            }
            Self::Console { directory } => {
                print_console_url(&HubDirectory::load(&directory)?, output)
            }
            Self::Invite { directory, label } => {
                invitation::issue_invitation(&directory, label, output)
            }
            Self::Invitations { directory } => {
                invitation::list_invitations(&directory, output).await
            }
            Self::Revoke { directory, invitation, unlisted } => {
                invitation::revoke_invitation(&directory, &invitation, unlisted, output).await
            }
        }
    }
}

async fn run_server(arguments: RunArguments) -> Result<()> {
    let directory = HubDirectory::load(&arguments.directory)?;
    let mut stop_signal = pin!(arguments.set_up_process(&directory.common)?);
    let (path, data_path) = (&arguments.directory, &directory.common.data_directory);
    let mut observer = HubObserver::new(AdminClient::new(&directory)?);
    if run_previous_release(path, data_path, Some(&mut observer), stop_signal.as_mut()).await? {
        let _backups = spawn_backups(Subject::Hub(directory.clone()), path)?;
        run_hub(directory, observer.predecessor, stop_signal).await?;
    }
    Ok(())
}

fn create_hub(arguments: InitArguments, output: Output) -> Result<()> {
    let InitArguments {
        directory: path,
        name,
        operator,
        listen,
        address,
        admin_listen,
        location,
        size,
    } = arguments;
    let dialable_listen = listen.filter(|listen| !listen.ip().is_unspecified());
    let address = (address.or(dialable_listen.map(|listen| listen.to_string())))
        .context("name the HOST:PORT at which other hosts reach this hub with --address")?;
    let port = (address.rsplit_once(':'))
        .filter(|(host, _)| !host.is_empty() && !host.contains('/'))
        .and_then(|(_, port)| port.parse::<NonZeroU16>().ok())
        .with_context(|| {
            format!("address {address:?} must be HOST:PORT with a port from 1 to 65535")
        })?;
    let listen = listen.unwrap_or(match address.matches(':').count() {
        1 => (Ipv4Addr::UNSPECIFIED, port.get()).into(),
        _ => (Ipv6Addr::UNSPECIFIED, port.get()).into(),
    });

    let size = Some(HubSize::from(size)).filter(|size| !size.is_empty());
    let (name, location) = (name.to_ascii_lowercase(), HubLocation { size, ..location.into() });
    let hub = NewHub { name, operator, address, location, listen, admin_listen };
    let descriptor = HubDirectory::create(&path, hub)?;
    let directory = HubDirectory::load(&path)?;
    let text = format!(
        "Created hub {name} with key {id}.\n\
         1. Back up {key} separately. It cannot be replaced, and data backups omit it.\n\
         2. Send {descriptor} to the federation's maintainers. It is public.\n\
         3. Save the signed federation file as {federation}.\n\
         4. Run: zoweave hub run {path}",
        name = descriptor.name,
        id = descriptor.id,
        key = directory.key_path().display(),
        descriptor = path.join(HubDirectory::DESCRIPTOR_FILE).display(),
        federation = directory.common.federation_file.display(),
        path = path.display(),
    );
    output.print(&descriptor, text)
}

async fn restore_hub(arguments: RestoreArguments, output: Output) -> Result<()> {
    let directory = HubDirectory::load(&arguments.directory)?;
    arguments.restore_backup(&Subject::Hub(directory.clone()), output).await?;
    if arguments.should_wait() {
        print_status(&directory, true, output).await?;
    }
    Ok(())
}

/// The token is in the fragment, which a browser sends to no server.
fn print_console_url(directory: &HubDirectory, output: Output) -> Result<()> {
    let fragment = serde_urlencoded::to_string([("token", directory.read_admin_token()?)])?;
    let url = format!("{}/#{fragment}", format_local_url(directory.admin_listen));
    output.print(&serde_json::json!({ "url": url }), &url)
}

async fn print_status(directory: &HubDirectory, should_wait: bool, output: Output) -> Result<()> {
    let status = if should_wait {
        wait_for_hub(directory).await?
    } else {
        AdminClient::new(directory)?.get_status().await?
    };
    output.print(&status, format_status(&status))
}

fn format_status(status: &HubStatus) -> String {
    let summary = [
        ("hub", format!("{} ({})", status.name, status.id)),
        ("version", status.version.clone()),
        ("capabilities", describe_capabilities(status)),
        ("state", status.describe_readiness()),
        ("disk is full", status.is_disk_full.to_string()),
        ("federation version", status.federation_version.to_string()),
        ("alerts", status.alert_count.to_string()),
    ];
    let header = ["PEER", "COSIGNER", "LINK", "CAPABILITIES", "CLOCK OFFSET"];
    let peers = status.peers.iter().map(|peer| {
        [
            peer.name.clone(),
            if peer.is_cosigner { "yes" } else { "no" }.to_owned(),
            crate::output::format_link_state(peer.is_connected, peer.transit_hub.as_deref()),
            crate::output::format_capabilities(&peer.capabilities),
            peer.clock_offset_ms.map(|offset| format!("{offset} ms")).unwrap_or_default(),
        ]
    });
    // The first finding is the state.
    let findings = (status.findings.iter().skip(1))
        .filter(|finding| finding.severity != Severity::Ok || finding.check == "view")
        .map(|finding| (finding.check.as_str(), finding.message.clone()));
    let rows = summary.into_iter().chain(findings);
    let summary = format_table(rows.map(|(label, value)| [label.to_owned(), value]));
    format!("{summary}\n\n{}", format_rows(header, peers))
}

fn describe_capabilities(status: &HubStatus) -> String {
    let capabilities = &status.capabilities;
    let group = capabilities.groups.get(&status.name).map_or(&[][..], Vec::as_slice);
    let [own, group, nodes] =
        [&capabilities.own, group, &capabilities.nodes].map(crate::output::format_capabilities);
    format!("{own} (whole group: {group}; all nodes: {nodes})")
}
