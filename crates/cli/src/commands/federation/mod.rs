//! `zoweave federation`: creates, changes, signs and publishes the federation file.

mod describe;
mod plan;
mod publish;

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use clap::builder::NonEmptyStringValueParser;
use zoweave_protocol::federation::{
    FederationChange, FederationFile, HubLocation, HubSize, Maintainers,
};
use zoweave_protocol::{HubDescriptor, PublicKey, SigningKey};
use zoweave_runtime::files;

use self::plan::Plan;
pub use self::publish::fetch_latest_version;
use crate::output::Output;

#[derive(Debug, clap::Subcommand)]
pub enum FederationCommand {
    /// Create a federation file with one maintainer and no hubs
    Init {
        file: PathBuf,
        /// The maintainer's private key, which is generated if the file does not exist
        #[arg(long, value_name = "FILE")]
        maintainer_key: PathBuf,
    },
    /// Add hubs and assign their cosigners
    AddHub {
        file: PathBuf,
        /// The hub.json files that `zoweave hub init` wrote
        #[arg(required = true)]
        descriptors: Vec<PathBuf>,
    },
    /// Remove hubs, and replace them wherever they are cosigners
    RemoveHub {
        file: PathBuf,
        #[arg(required = true)]
        hubs: Vec<String>,
    },
    /// Give a hub's name to a hub with a new key; nodes with a fallback invitation then leave the old one
    ReplaceHub {
        file: PathBuf,
        /// The new hub's hub.json, with the name of the hub that it replaces
        descriptor: PathBuf,
    },
    /// Change the address of a hub
    SetAddress {
        file: PathBuf,
        hub: String,
        #[arg(value_name = "HOST:PORT")]
        address: String,
    },
    /// Set the area, the region and the failure domain of a hub; an omitted one is cleared
    SetLocation {
        file: PathBuf,
        hub: String,
        #[command(flatten)]
        location: LocationArguments,
    },
    /// Put hubs into an area, such as a continent; `reassign-cosigners` then moves their majorities there
    SetArea {
        file: PathBuf,
        #[arg(value_parser = NonEmptyStringValueParser::new())]
        area: String,
        #[arg(required = true)]
        hubs: Vec<String>,
    },
    /// Set the agents and the capacity of a hub; `reassign-cosigners` then gives large groups large hubs
    SetSize {
        file: PathBuf,
        hub: String,
        #[command(flatten)]
        size: SizeArguments,
    },
    /// Choose the cosigners of every hub again, and replace at most one per group and version
    ReassignCosigners {
        file: PathBuf,
        /// Also sign the whole plan with this private key, and publish it
        #[arg(long, value_name = "FILE")]
        maintainer_key: Option<PathBuf>,
        #[command(flatten)]
        options: publish::PublishOptions,
    },
    /// Replace one cosigner of a hub
    ReplaceCosigner {
        file: PathBuf,
        hub: String,
        cosigner: String,
        /// The new cosigner [default: the least loaded hub of another operator]
        #[arg(long = "with", value_name = "HUB")]
        replacement: Option<String>,
    },
    /// Print a maintainer's public key, and generate the private key if the file does not exist
    MaintainerKey {
        #[arg(value_name = "FILE")]
        key_file: PathBuf,
    },
    /// Change who signs the federation file
    SetMaintainers {
        file: PathBuf,
        /// The public keys that `zoweave federation maintainer-key` printed
        #[arg(required = true)]
        keys: Vec<PublicKey>,
        /// How many of the keys must sign each version
        #[arg(long)]
        threshold: usize,
    },
    /// Add a maintainer's signature to the planned versions, or to a new federation file
    Sign {
        file: PathBuf,
        /// The maintainer's private key
        #[arg(long, value_name = "FILE")]
        maintainer_key: PathBuf,
    },
    /// Collect the signatures from other maintainers' copies of the plan or the new federation file
    Merge {
        file: PathBuf,
        #[arg(required = true)]
        copies: Vec<PathBuf>,
    },
    /// Send the planned versions to the running hubs, one safe step at a time
    Publish {
        file: PathBuf,
        #[command(flatten)]
        options: publish::PublishOptions,
    },
    /// Update a federation file to the latest version that the hubs have
    Fetch { file: PathBuf },
    /// Show the hubs and cosigners, the planned changes, and the missing signatures
    Show { file: PathBuf },
}

#[derive(Debug, clap::Args)]
pub struct LocationArguments {
    /// A name shared by regions with short round trips, such as a continent; the hub's group keeps its majority there
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    area: Option<String>,
    /// A name shared by hubs that are near each other; each group gets near and remote cosigners
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    region: Option<String>,
    /// A name shared by hubs that can fail together [default: the host of the hub's address]
    #[arg(long, value_name = "DOMAIN", value_parser = NonEmptyStringValueParser::new())]
    failure_domain: Option<String>,
}

impl From<LocationArguments> for HubLocation {
    fn from(LocationArguments { area, region, failure_domain }: LocationArguments) -> Self {
        Self { area, region, failure_domain, size: None }
    }
}

#[derive(Debug, clap::Args)]
pub struct SizeArguments {
    /// How many agents the hub is expected to have; its cosigners need the capacity for them
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    agents: u32,
    /// How many agents its machine can hold, with those of the groups that it cosigns for [default: 250000]
    #[arg(long, value_name = "COUNT")]
    capacity: Option<NonZeroU32>,
}

impl From<SizeArguments> for HubSize {
    fn from(SizeArguments { agents, capacity }: SizeArguments) -> Self {
        Self { agents, capacity }
    }
}

impl FederationCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        let plan = match self {
            Self::Init { file, maintainer_key } => create_federation(&file, &maintainer_key)?,
            Self::AddHub { file, descriptors } => {
                let descriptors = descriptors.iter().map(|path| read_descriptor(path));
                plan_change(&file, FederationChange::AddHubs(descriptors.collect::<Result<_>>()?))?
            }
            Self::RemoveHub { file, hubs } => {
                plan_change(&file, FederationChange::RemoveHubs(hubs))?
            }
            Self::ReplaceHub { file, descriptor } => {
                plan_change(&file, FederationChange::ReplaceHub(read_descriptor(&descriptor)?))?
            }
            Self::SetAddress { file, hub, address } => {
                plan_change(&file, FederationChange::SetAddress { hub, address })?
            }
            Self::SetLocation { file, hub, location } => plan_change(
                &file,
                FederationChange::SetLocation { hub, location: location.into() },
            )?,
            Self::SetArea { file, area, hubs } => {
                plan_change(&file, FederationChange::SetArea { hubs, area })?
            }
            Self::SetSize { file, hub, size } => {
                plan_change(&file, FederationChange::SetSize { hub, size: size.into() })?
            }
            Self::ReassignCosigners { file, maintainer_key, options } => {
                reassign_cosigners(&file, maintainer_key.as_deref(), options).await?
            }
            Self::ReplaceCosigner { file, hub, cosigner, replacement } => plan_change(
                &file,
                FederationChange::ReplaceCosigner { hub, cosigner, replacement },
            )?,
            Self::MaintainerKey { key_file } => {
                let public_key = read_or_create_key(&key_file)?.public_key();
                return output.print(&serde_json::json!({ "public_key": public_key }), public_key);
            }
            Self::SetMaintainers { file, keys, threshold } => {
                let maintainers = Maintainers { keys: keys.into_iter().collect(), threshold };
                plan_change(&file, FederationChange::SetMaintainers(maintainers))?
            }
            Self::Sign { file, maintainer_key } => {
                Plan::edit(&file, |plan| plan.sign_versions(&read_key(&maintainer_key)?))?
            }
            Self::Merge { file, copies } => Plan::edit(&file, |plan| {
                copies.iter().try_for_each(|copy| plan.merge_signatures(copy))
            })?,
            Self::Publish { file, options } => {
                publish::publish_plan(Plan::load(&file)?, options).await?
            }
            Self::Fetch { file } => publish::fetch_latest(&file).await?,
            Self::Show { file } => Plan::load(&file)?,
        };
        output.print(&plan, describe::describe_plan(&plan))
    }
}

fn create_federation(path: &Path, key_path: &Path) -> Result<Plan> {
    ensure!(!path.exists(), "{} already exists; choose another path", path.display());
    let maintainers =
        Maintainers { keys: [read_or_create_key(key_path)?.public_key()].into(), threshold: 1 };
    files::replace_file(
        path,
        &FederationFile::new(maintainers, SystemTime::now().into()).to_json(),
    )?;
    Plan::load(path)
}

fn plan_change(path: &Path, change: FederationChange) -> Result<Plan> {
    Plan::edit(path, |plan| plan.add_change(change))
}

/// A repeated call continues an interrupted one, since it plans from the last planned version.
async fn reassign_cosigners(
    path: &Path,
    key_path: Option<&Path>,
    options: publish::PublishOptions,
) -> Result<Plan> {
    let key = key_path.map(read_key).transpose()?;
    let plan = Plan::edit(path, |plan| {
        plan.add_change(FederationChange::ReassignCosigners)?;
        key.as_ref().map_or(Ok(()), |key| plan.sign_versions(key))
    })?;
    if plan.planned_versions.is_empty() {
        eprintln!("No group needs another version.");
    } else if key.is_some() {
        return publish::publish_plan(plan, options).await;
    }
    Ok(plan)
}

fn read_descriptor(path: &Path) -> Result<HubDescriptor> {
    let descriptor: HubDescriptor = serde_json::from_str(&files::read_text(path)?)
        .with_context(|| format!("{} is not a hub descriptor (hub.json)", path.display()))?;
    HubDescriptor::validate_name(&descriptor.name).with_context(|| path.display().to_string())?;
    Ok(descriptor)
}

fn read_or_create_key(path: &Path) -> Result<SigningKey> {
    if !path.exists() {
        files::create_seed_file(path)?;
        eprintln!("Back up {}: later versions need its signature.", path.display());
    }
    read_key(path)
}

fn read_key(path: &Path) -> Result<SigningKey> {
    Ok(SigningKey::from_seed(files::read_seed_file(path)?))
}
