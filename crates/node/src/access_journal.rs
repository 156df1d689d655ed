//! The changes of a node's access rules and tokens, outside its data directory.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use serde::{Deserialize, Serialize};
use zoweave_client::types::Access;
use zoweave_protocol::{AgentId, Digest, HubId, Name, OwnerTag};
use zoweave_runtime::files;

use crate::api::Tokens;

/// One [`AccessEntry`] per line, in JSON.
pub(crate) const FILE_NAME: &str = "access.journal";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessEntry {
    /// Of two changes of one rule, the one with the higher revision applies.
    pub revision: u64,
    pub change: AccessChange,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccessChange {
    /// Without `access`, the rule is removed.
    Rule {
        agent: Option<Name>,
        sender: Option<AgentId>,
        access: Option<Access>,
    },
    RevokedToken(Digest),
    /// The node has an invitation for this hub. Only the store and the hubs have such entries.
    JoinedHub(HubId),
    /// The key of the list with this id has a successor, and may have leaked.
    RevokedList(Digest),
    /// Proves that a holder of the rotation secret has started this generation of its key.
    KeyGeneration {
        generation: u64,
        proof: Digest,
    },
    /// The revision is the operator's bound on the lost rotations of this secret's forgotten agents.
    RotationBound(OwnerTag),
    /// Proves that a holder of a rotation secret has replaced it, which revokes all its generations.
    RevokedSecret(Digest),
    /// A migration from store format 1 found `token_count` named tokens. The journal has no such entries.
    TokenInventory {
        created_at: u64,
        token_count: u64,
    },
    /// One token of the [`Self::TokenInventory`] with the same `created_at`.
    InventoryItem {
        created_at: u64,
        fingerprint: Digest,
    },
}

pub trait AccessJournal: std::fmt::Debug + Send + Sync {
    /// Appends `entries` durably. Returns at least the entries that no earlier call has returned,
    /// other processes' too, and has by then deleted the tokens that those revoke.
    fn exchange_entries(&self, entries: &[AccessEntry]) -> io::Result<Vec<AccessEntry>>;

    /// Returns the digests of the named tokens that a release before 0.3 created.
    fn list_legacy_tokens(&self) -> io::Result<Vec<Digest>>;
}

/// A journal without files or tokens, for tests and simulation.
#[derive(Debug, Default)]
pub struct MemoryJournal(Mutex<Vec<AccessEntry>>);

#[derive(Debug)]
pub struct FileJournal {
    secrets_directory: PathBuf,
    read_offset: Mutex<u64>,
}

impl MemoryJournal {
    /// Replaces everything, as a standby does with the active replica's file.
    pub fn replace_entries(&self, entries: Vec<AccessEntry>) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = entries;
    }
}

impl AccessJournal for MemoryJournal {
    fn exchange_entries(&self, entries: &[AccessEntry]) -> io::Result<Vec<AccessEntry>> {
        let mut all_entries = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        all_entries.extend_from_slice(entries);
        Ok(all_entries.clone())
    }

    fn list_legacy_tokens(&self) -> io::Result<Vec<Digest>> {
        Ok(Vec::new())
    }
}

impl FileJournal {
    pub fn new(secrets_directory: impl Into<PathBuf>) -> Self {
        Self { secrets_directory: secrets_directory.into(), read_offset: Mutex::default() }
    }
}

impl AccessJournal for FileJournal {
    fn exchange_entries(&self, entries: &[AccessEntry]) -> io::Result<Vec<AccessEntry>> {
        let tokens = Tokens::open(&self.secrets_directory);
        // First, since a deletion succeeds on a full disk too.
        delete_revoked_tokens(&tokens, entries)?;
        tokens.record_revocations()?;
        if !entries.is_empty() {
            append_entries(&self.secrets_directory, entries)?;
        }
        let mut read_offset = self.read_offset.lock().unwrap_or_else(PoisonError::into_inner);
        let (entries, byte_count) = read_entries(&self.secrets_directory, *read_offset)?;
        delete_revoked_tokens(&tokens, &entries)?;
        *read_offset += byte_count;
        Ok(entries)
    }

    fn list_legacy_tokens(&self) -> io::Result<Vec<Digest>> {
        Tokens::open(&self.secrets_directory).list_legacy_digests()
    }
}

fn delete_revoked_tokens(tokens: &Tokens, entries: &[AccessEntry]) -> io::Result<()> {
    let digests = entries.iter().filter_map(|entry| match entry.change {
        AccessChange::RevokedToken(digest) => Some(digest),
        _ => None,
    });
    tokens.delete_revoked_tokens(&digests.collect()).map_err(io::Error::other)
}

/// Returns the entries from `offset` on, and their size. A damaged line is an error, since it may be
/// a revocation.
pub(crate) fn read_entries(
    secrets_directory: &Path,
    offset: u64,
) -> io::Result<(Vec<AccessEntry>, u64)> {
    let path = secrets_directory.join(FILE_NAME);
    let bytes = read_complete_lines(&path, offset).map_err(files::add_context("read", &path))?;
    let mut entries = Vec::new();
    for line in String::from_utf8_lossy(&bytes).trim_start_matches('\u{feff}').lines() {
        match serde_json::from_str(line.trim_end_matches('\0')) {
            Ok(entry) => entries.push(entry),
            // The line is empty, or a crash cut it short before its change was confirmed.
            Err(error) if error.is_eof() => {}
            Err(error) => {
                let message = format!(
                    "{} has the damaged line {line:?} ({error}); correct it, or delete it and \
                     repeat the revocation or the rule",
                    path.display()
                );
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
    }
    Ok((entries, bytes.len() as u64))
}

/// Several processes may append at once. The leading line break ends any partial line.
pub(crate) fn append_entries(secrets_directory: &Path, entries: &[AccessEntry]) -> io::Result<()> {
    let path = secrets_directory.join(FILE_NAME);
    let append = || {
        let lines: Vec<_> = entries.iter().map(serde_json::to_string).collect::<Result<_, _>>()?;
        let mut file = OpenOptions::new().append(true).create(true).mode(0o600).open(&path)?;
        file.write_all(format!("\n{}\n", lines.join("\n")).as_bytes())?;
        file.sync_all()?;
        files::sync_parent_directory(&path)
    };
    append().map_err(files::add_context("append to", &path))
}

fn read_complete_lines(path: &Path, offset: u64) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        file => (file?, Vec::new()),
    };
    file.seek(SeekFrom::Start(offset))?;
    file.read_to_end(&mut bytes)?;
    bytes.truncate(bytes.iter().rposition(|byte| *byte == b'\n').map_or(0, |index| index + 1));
    Ok(bytes)
}
