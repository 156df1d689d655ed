//! Rotation secrets that are kept away from the node, in plain text or encrypted in the age format.

use std::path::{Path, PathBuf};

use age::secrecy::{ExposeSecret, SecretString};
use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use zeroize::Zeroizing;
use zoweave_client::Client;
use zoweave_node::keyring::{FileKeyring, format_secrets, parse_secrets};
use zoweave_node::server::NodeDirectory;
use zoweave_protocol::RotationSecret;
use zoweave_runtime::{files, process};

use super::replica::{replicate_secrets, require_active_replica};
use crate::output::Output;

/// How age's binary and armored files start.
const AGE_PREFIXES: [&str; 2] = ["age-encryption.org/", "-----BEGIN AGE ENCRYPTED FILE-----"];
/// scrypt's `log2(N)`, which takes 256 MiB. The library would derive it from a timing, so that a
/// busy machine would write a weak file or refuse to read a strong one.
const WORK_FACTOR: u8 = 18;
/// Takes 4 GiB.
const MAX_WORK_FACTOR: u8 = 22;

#[derive(Debug, clap::Args)]
pub struct SecretArguments {
    /// Supply the rotation secret for this command only, from `zoweave node export-secret`
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
    /// Read the passphrase of an encrypted secret file here, and not from the terminal
    #[arg(long, value_name = "FILE", requires = "secret_file")]
    passphrase_file: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
pub struct ExportArguments {
    directory: PathBuf,
    /// The file to create
    file: PathBuf,
    /// Encrypt the file with a passphrase, in the age format
    #[arg(long)]
    encrypt: bool,
    /// Read the passphrase here, and not from the terminal
    #[arg(long, value_name = "FILE", requires = "encrypt")]
    passphrase_file: Option<PathBuf>,
    /// Delete the node's copy. Creating, rotating and recovering agents then needs --secret-file
    #[arg(long)]
    remove: bool,
}

pub struct SecretFile {
    pub path: PathBuf,
    /// From oldest to newest.
    secrets: Vec<RotationSecret>,
    passphrase: Option<SecretString>,
    /// What the file contained when it was loaded.
    stored_bytes: Zeroizing<Vec<u8>>,
}

impl SecretArguments {
    pub fn load_file(&self) -> Result<Option<SecretFile>> {
        let load = |path| SecretFile::load(path, self.passphrase_file.as_deref());
        self.secret_file.as_deref().map(load).transpose()
    }
}

impl ExportArguments {
    pub async fn run(self, output: Output) -> Result<()> {
        let directory = NodeDirectory::load(&self.directory)?;
        let term = if self.remove { require_active_replica(&directory).await? } else { None };
        let load_source = || SecretFile::load(&directory.rotation_secret_path(), None);
        load_source()?;
        let passphrase = self.encrypt.then(|| self.read_new_passphrase()).transpose()?;
        // The node may have added a secret during the prompt.
        let source = load_source()?;
        let export = SecretFile { path: self.file, passphrase, ..source };
        files::create_secret_file(&export.path, export.format_contents()?.trim())?;
        let mut text = format!("Wrote the rotation secret to {}.", export.path.display());
        if self.remove {
            let keyring = FileKeyring::new(&directory.common.secrets_directory);
            keyring
                .remove_secrets(&export.secrets)
                .context("cannot remove the node's secret; export it again, to a new file")?;
            replicate_secrets(&directory, term).await?;
            text += " The node no longer has it, so back that file up.";
        }
        output
            .print(&json!({ "file": export.path.to_string_lossy(), "removed": self.remove }), text)
    }

    fn read_new_passphrase(&self) -> Result<SecretString> {
        let passphrase = read_passphrase(self.passphrase_file.as_deref(), "New passphrase: ")?;
        if self.passphrase_file.is_none() {
            let repeated = read_passphrase(None, "Repeat the passphrase: ")?;
            ensure!(
                repeated.expose_secret() == passphrase.expose_secret(),
                "the passphrases differ"
            );
        }
        Ok(passphrase)
    }
}

impl SecretFile {
    /// Returns a client that passes the secrets to the node.
    pub fn supply_to(&self, client: &Client) -> Result<Client> {
        let list = Zeroizing::new(format_secrets(&self.secrets).trim().replace('\n', ","));
        Ok(client.with_rotation_secrets(&list)?)
    }

    /// Adds a new secret and makes the file durable, before any key derives from it.
    pub fn add_secret(&mut self) -> Result<()> {
        let path = self.path.canonicalize().ok().filter(|path| path.is_file());
        let Some(path) = path else {
            bail!(
                "{} must be a regular file, since the new secret is added to it",
                self.path.display()
            );
        };
        // If a concurrent command replaces the locked file, the comparison below fails.
        let lock = std::fs::File::open(&path).and_then(|file| file.lock().map(|()| file));
        let _lock = lock.map_err(files::add_context("lock", &path))?;
        let bytes =
            Zeroizing::new(std::fs::read(&path).map_err(files::add_context("read", &path))?);
        ensure!(
            bytes == self.stored_bytes,
            "{} has changed since it was read; repeat the command",
            self.path.display()
        );
        self.secrets.push(RotationSecret::from_bytes(process::generate_seed()));
        Ok(files::replace_secret_file(&path, self.format_contents()?.trim())?)
    }

    fn load(path: &Path, passphrase_file: Option<&Path>) -> Result<Self> {
        let mut bytes =
            Zeroizing::new(std::fs::read(path).map_err(files::add_context("read", path))?);
        let stored_bytes = bytes.clone();
        let contents =
            bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).trim_ascii_start();
        let is_encrypted =
            AGE_PREFIXES.iter().any(|prefix| contents.starts_with(prefix.as_bytes()));
        let passphrase =
            is_encrypted.then(|| read_passphrase(passphrase_file, "Passphrase: ")).transpose()?;
        if let Some(passphrase) = &passphrase {
            let mut identity = age::scrypt::Identity::new(passphrase.clone());
            identity.set_max_work_factor(MAX_WORK_FACTOR);
            let plaintext = age::decrypt(&identity, contents);
            bytes = plaintext
                .with_context(|| {
                    format!("cannot decrypt {}; check the passphrase", path.display())
                })?
                .into();
        }
        let secrets = parse_secrets(&String::from_utf8_lossy(&bytes))
            .with_context(|| path.display().to_string())?;
        ensure!(!secrets.is_empty(), "{} contains no rotation secret", path.display());
        Ok(Self { path: path.to_owned(), secrets, passphrase, stored_bytes })
    }

    fn format_contents(&self) -> Result<Zeroizing<String>> {
        let mut text = format_secrets(&self.secrets);
        if let Some(passphrase) = &self.passphrase {
            let mut recipient = age::scrypt::Recipient::new(passphrase.clone());
            recipient.set_work_factor(WORK_FACTOR);
            text = age::encrypt_and_armor(&recipient, text.as_bytes())?.into();
        }
        Ok(text)
    }
}

fn read_passphrase(path: Option<&Path>, prompt: &str) -> Result<SecretString> {
    let passphrase = match path {
        Some(path) => files::read_text(path)?,
        None => {
            let terminal = console::Term::stderr();
            ensure!(
                terminal.is_term(),
                "there is no terminal to ask for the passphrase; pass --passphrase-file"
            );
            terminal.write_str(prompt)?;
            terminal.read_secure_line()?
        }
    };
    ensure!(!passphrase.is_empty(), "the passphrase is empty");
    Ok(passphrase.into())
}
