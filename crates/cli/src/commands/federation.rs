//! `zoweave federation`: creates, signs and shows the federation file.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use zoweave_protocol::federation::{FederationError, FederationFile, Maintainers};
use zoweave_protocol::{Federation, HubDescriptor, SigningKey};
use zoweave_runtime::files;

use crate::output::{Output, format_table};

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
    /// Add a maintainer's signature
    Sign {
        file: PathBuf,
        /// The maintainer's private key
        #[arg(long, value_name = "FILE")]
        maintainer_key: PathBuf,
    },
    /// Show the hubs and cosigners, and whether the file is valid
    Show { file: PathBuf },
}

impl FederationCommand {
    pub fn run(self, output: Output) -> Result<()> {
        let (federation, path) = match self {
            Self::Init { file, maintainer_key } => {
                (create_federation(&file, &maintainer_key)?, file)
            }
            Self::AddHub { file, descriptors } => (add_hubs(&file, &descriptors)?, file),
            Self::Sign { file, maintainer_key } => (sign_federation(&file, &maintainer_key)?, file),
            Self::Show { file } => return print_federation(&read_federation(&file)?, output),
        };
        files::replace_file(&path, &federation.to_json())?;
        print_federation(&federation, output)
    }
}

fn create_federation(path: &Path, key_path: &Path) -> Result<FederationFile> {
    ensure!(!path.exists(), "{} already exists; choose another path", path.display());
    if !key_path.exists() {
        files::create_seed_file(key_path)?;
        eprintln!("Back up {}: every later version needs its signature.", key_path.display());
    }
    let maintainers = Maintainers { keys: [read_key(key_path)?.public_key()].into(), threshold: 1 };
    Ok(FederationFile::new(maintainers, SystemTime::now().into()))
}

fn add_hubs(path: &Path, descriptor_paths: &[PathBuf]) -> Result<FederationFile> {
    let mut federation = read_federation(path)?;
    ensure!(
        federation.signatures.is_empty(),
        "{} is signed, so hubs may be running with its cosigner groups; add founding hubs before signing",
        path.display()
    );
    let descriptors = descriptor_paths.iter().map(|path| read_descriptor(path));
    federation.add_founding_hubs(descriptors.collect::<Result<_>>()?);
    match Federation::new(federation.clone()) {
        Ok(_)
        | Err(FederationError::TooFewHubs { .. } | FederationError::TooFewSignatures { .. }) => {
            Ok(federation)
        }
        Err(error) => Err(error.into()),
    }
}

fn sign_federation(path: &Path, key_path: &Path) -> Result<FederationFile> {
    let (mut federation, key) = (read_federation(path)?, read_key(key_path)?);
    ensure!(
        federation.maintainers.keys.contains(&key.public_key()),
        "the key in {} is not a maintainer key of {}",
        key_path.display(),
        path.display()
    );
    federation.sign(&key);
    match Federation::new(federation.clone()) {
        Ok(_) | Err(FederationError::TooFewSignatures { .. }) => Ok(federation),
        Err(error) => Err(error.into()),
    }
}

fn print_federation(federation: &FederationFile, output: Output) -> Result<()> {
    let verdict = match Federation::new(federation.clone()) {
        Ok(_) => format!("Version {} is signed and valid.", federation.version),
        Err(error) => format!("Not usable yet: {error}."),
    };
    let header = ["HUB", "OPERATOR", "ADDRESS", "COSIGNERS"].map(String::from);
    let rows = (federation.hubs.iter().cloned())
        .map(|hub| [hub.name, hub.operator, hub.address, hub.cosigners.join(" ")]);
    output
        .print(federation, format!("{}\n{verdict}", format_table([header].into_iter().chain(rows))))
}

fn read_federation(path: &Path) -> Result<FederationFile> {
    FederationFile::from_json(&files::read_text(path)?).with_context(|| path.display().to_string())
}

fn read_descriptor(path: &Path) -> Result<HubDescriptor> {
    serde_json::from_str(&files::read_text(path)?)
        .with_context(|| format!("{} is not a hub descriptor (hub.json)", path.display()))
}

fn read_key(path: &Path) -> Result<SigningKey> {
    Ok(SigningKey::from_seed(files::read_seed_file(path)?))
}
