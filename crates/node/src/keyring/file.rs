//! The keyring as text files in the node's secrets directory.

use std::collections::BTreeSet;
use std::fs::{File, OpenOptions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use zeroize::Zeroizing;
use zoweave_protocol::{AgentId, Invitation, OwnerTag, RotationSecret};
use zoweave_runtime::files;

use super::{Change, JournalEntry, KeyringError, KeyringStorage};

/// One secret per line, in hexadecimal, from oldest to newest.
pub const SECRET_FILE_NAME: &str = "rotation.secret";
/// One [`JournalEntry`] per line, in JSON.
pub const JOURNAL_FILE_NAME: &str = "rotation.journal";
/// The journal's revocations, in the same format. Unlike the other entries, they determine no event.
pub const REVOCATION_FILE_NAME: &str = "revocation.journal";
/// The journal's keys of send records, in the same format. The secret yields them again.
pub const RECORD_KEY_FILE_NAME: &str = "send-records.keys";
/// The owner tags of the secrets that were taken off the host, in JSON.
pub const EXPORTED_TAGS_FILE_NAME: &str = "rotation.tags";
/// One invitation per line, in the order in which the node tries them.
pub const FALLBACK_FILE_NAME: &str = "fallback-invitations";

#[derive(Debug)]
pub struct FileKeyring {
    directory: PathBuf,
}

/// Parses the text of a secret file. Blank lines and lines that start with `#` are ignored.
pub fn parse_secrets(text: &str) -> Result<Vec<RotationSecret>, KeyringError> {
    list_content_lines(text)
        .map(|(line_number, line)| {
            let mut bytes = Zeroizing::new([0; 32]);
            hex::decode_to_slice(line, bytes.as_mut_slice())
                .map_err(|_| KeyringError::MalformedSecret { line_number })?;
            Ok(RotationSecret::from_bytes(*bytes))
        })
        .collect()
}

/// Lists the lines that are neither blank nor comments, with their numbers.
fn list_content_lines(text: &str) -> impl Iterator<Item = (usize, &str)> {
    let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines().map(str::trim));
    lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#'))
}

/// Returns the text of a secret file.
pub fn format_secrets(secrets: &[RotationSecret]) -> Zeroizing<String> {
    let mut text = Zeroizing::new(String::with_capacity(65 * secrets.len()));
    for secret in secrets {
        text.push_str(&Zeroizing::new(hex::encode(secret.expose_bytes())));
        text.push('\n');
    }
    text
}

impl FileKeyring {
    pub fn new(secrets_directory: impl Into<PathBuf>) -> Self {
        Self { directory: secrets_directory.into() }
    }

    /// Deletes the secret file, unless it has other secrets than `exported`.
    pub fn remove_secrets(&self, exported: &[RotationSecret]) -> Result<(), KeyringError> {
        let path = self.directory.join(SECRET_FILE_NAME);
        let convert_error = |error| KeyringError::Io { path: path.clone(), error };
        let _lock = self.lock_directory()?;
        if format_secrets(&self.load_secrets()?) != format_secrets(exported) {
            return Err(KeyringError::ChangedSecretFile { path });
        }
        let tags = Vec::from_iter(exported.iter().map(RotationSecret::derive_owner_tag));
        self.store_exported_tags(&tags)?;
        std::fs::remove_file(&path)
            .and_then(|()| files::sync_parent_directory(&path))
            .map_err(convert_error)
    }

    pub fn store_fallback_invitations(
        &self,
        invitations: &[Invitation],
    ) -> Result<(), KeyringError> {
        let path = self.directory.join(FALLBACK_FILE_NAME);
        let text = Vec::from_iter(invitations.iter().map(Invitation::to_string)).join("\n");
        let write_file =
            if path.exists() { files::replace_secret_file } else { files::create_secret_file };
        write_file(&path, &text).map_err(|error| KeyringError::Io { path, error })
    }

    /// Returns the tags of the stored secrets, the removed ones, and those that the journal names.
    pub fn load_owner_tags(&self) -> Result<Vec<OwnerTag>, KeyringError> {
        let mut tags = BTreeSet::from_iter(self.load_exported_tags()?);
        tags.extend(self.load_secrets()?.iter().map(RotationSecret::derive_owner_tag));
        // A damaged journal must not prevent a backup.
        tags.extend(self.load_journal().iter().flatten().flat_map(JournalEntry::list_owner_tags));
        Ok(Vec::from_iter(tags))
    }

    /// Lists the agents whose secret the journal shows as replaced. A damaged journal has none.
    pub fn list_rekeyed_agents(&self) -> Vec<AgentId> {
        let get_agent = |entry| match entry {
            JournalEntry::Event { agent, change: Change::ReplaceSecret(_), .. } => Some(agent),
            _ => None,
        };
        self.load_journal().into_iter().flatten().filter_map(get_agent).collect()
    }

    /// Excludes other processes' changes of the secret file, until the result is dropped.
    fn lock_directory(&self) -> Result<File, KeyringError> {
        let lock = File::open(&self.directory).and_then(|file| file.lock().map(|()| file));
        lock.map_err(|error| KeyringError::Io { path: self.directory.clone(), error })
    }

    /// A missing file reads as empty.
    fn read_file(&self, file_name: &str) -> Result<Zeroizing<String>, KeyringError> {
        let path = self.directory.join(file_name);
        match std::fs::read_to_string(&path) {
            Ok(text) => Ok(text.into()),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Zeroizing::default()),
            Err(error) => Err(KeyringError::Io { path, error }),
        }
    }

    fn read_entries(&self, file_name: &str) -> Result<Vec<JournalEntry>, KeyringError> {
        let text = self.read_file(file_name)?;
        let lines = (1..).zip(strip_partial_entry(text.trim_start_matches('\u{feff}')).lines());
        lines
            .filter(|(_, line)| !line.trim().is_empty())
            .map(|(line_number, line)| {
                parse_entry(line).map_err(|_| KeyringError::MalformedJournal {
                    path: self.directory.join(file_name),
                    line_number,
                })
            })
            .collect()
    }

    fn append_entries(
        &self,
        file_name: &str,
        entries: Vec<&JournalEntry>,
    ) -> Result<(), KeyringError> {
        if entries.is_empty() {
            return Ok(());
        }
        let existing = self.read_file(file_name)?;
        let kept = strip_partial_entry(&existing);
        let mut text = select_separator(kept).to_owned();
        for entry in entries {
            text += &format_entry(entry);
            text.push('\n');
        }
        self.write_tail(file_name, kept.len(), &text)
    }

    /// Keeps the first `offset` bytes of the file, appends `text` and syncs. An error removes `text`.
    fn write_tail(&self, file_name: &str, offset: usize, text: &str) -> Result<(), KeyringError> {
        let path = self.directory.join(file_name);
        let write = || {
            let mut file = OpenOptions::new().append(true).create(true).mode(0o600).open(&path)?;
            file.set_len(offset as u64)?;
            (file.write_all(text.as_bytes()))
                .and_then(|()| file.sync_all())
                .and_then(|()| File::open(&self.directory)?.sync_all())
                .or_else(|error| file.set_len(offset as u64).and(Err(error)))
        };
        write().map_err(|error| KeyringError::Io { path: path.clone(), error })
    }
}

/// A configured invitation is written as an indented `invitation`, which earlier releases can read.
fn format_entry(entry: &JournalEntry) -> String {
    match entry {
        JournalEntry::ConfiguredInvitation(invitation) => {
            format!(" {}", format_entry(&JournalEntry::Invitation(invitation.clone())))
        }
        _ => serde_json::to_string(entry).expect("a journal entry is serializable"),
    }
}

fn parse_entry(line: &str) -> serde_json::Result<JournalEntry> {
    Ok(match serde_json::from_str(line)? {
        JournalEntry::Invitation(invitation) if line.starts_with(' ') => {
            JournalEntry::ConfiguredInvitation(invitation)
        }
        entry => entry,
    })
}

/// Omits a last line that a crash cut short. Its event was never signed.
fn strip_partial_entry(journal: &str) -> &str {
    let (complete, last_line) = journal.split_at(journal.rfind('\n').map_or(0, |index| index + 1));
    if serde_json::from_str::<JournalEntry>(last_line).is_ok() { journal } else { complete }
}

/// Returns what must precede a line that is appended to `text`.
fn select_separator(text: &str) -> &'static str {
    if text.is_empty() || text.ends_with('\n') { "" } else { "\n" }
}

impl KeyringStorage for FileKeyring {
    fn load_secrets(&self) -> Result<Vec<RotationSecret>, KeyringError> {
        let path = self.directory.join(SECRET_FILE_NAME);
        let secrets = parse_secrets(&self.read_file(SECRET_FILE_NAME)?)?;
        if secrets.is_empty() && path.exists() {
            return Err(KeyringError::EmptySecretFile { path });
        }
        Ok(secrets)
    }

    fn append_secret(&self, secret: &RotationSecret) -> Result<(), KeyringError> {
        let path = self.directory.join(SECRET_FILE_NAME);
        let _lock = self.lock_directory()?;
        let existing = self.read_file(SECRET_FILE_NAME)?;
        let line = format_secrets(std::slice::from_ref(secret));
        let text = Zeroizing::new([&existing, select_separator(&existing), &line].concat());
        // An append that a crash cuts short would leave a malformed file.
        let replace = |text: &str| files::replace_secret_file(&path, text.trim_end());
        // No key may derive from a secret that is readable but perhaps not durable.
        let result = replace(&text).inspect_err(|_| drop(replace(&existing)));
        result.map_err(|error| KeyringError::Io { path, error })
    }

    fn load_fallback_invitations(&self) -> Result<Vec<Invitation>, KeyringError> {
        let parse_line = |(line_number, line): (usize, &str)| {
            let path = self.directory.join(FALLBACK_FILE_NAME);
            line.parse().map_err(|_| KeyringError::MalformedInvitation { path, line_number })
        };
        list_content_lines(&self.read_file(FALLBACK_FILE_NAME)?).map(parse_line).collect()
    }

    fn load_exported_tags(&self) -> Result<Vec<OwnerTag>, KeyringError> {
        // A crash can cut the file short only while the secret file or the store has the tags.
        Ok(serde_json::from_str(&self.read_file(EXPORTED_TAGS_FILE_NAME)?).unwrap_or_default())
    }

    fn store_exported_tags(&self, tags: &[OwnerTag]) -> Result<(), KeyringError> {
        let text = serde_json::to_string(tags).expect("owner tags are serializable");
        self.write_tail(EXPORTED_TAGS_FILE_NAME, 0, &text)
    }

    fn load_journal(&self) -> Result<Vec<JournalEntry>, KeyringError> {
        // Damage to that file must not stop rotations.
        let keys = self.read_entries(RECORD_KEY_FILE_NAME).unwrap_or_default();
        Ok([self.read_entries(JOURNAL_FILE_NAME)?, self.read_entries(REVOCATION_FILE_NAME)?, keys]
            .concat())
    }

    fn append_journal(&self, entries: &[JournalEntry]) -> Result<(), KeyringError> {
        let (revocations, others): (_, Vec<_>) =
            entries.iter().partition(|entry| entry.is_revocation());
        let (keys, others) = others
            .into_iter()
            .partition(|entry| matches!(entry, JournalEntry::SendRecordKey { .. }));
        self.append_entries(REVOCATION_FILE_NAME, revocations)?;
        self.append_entries(JOURNAL_FILE_NAME, others)?;
        self.append_entries(RECORD_KEY_FILE_NAME, keys)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use zoweave_protocol::HubId;

    use super::*;

    #[test]
    fn secret_is_appended_to_a_file_that_another_editor_saved() {
        let directory = tempfile::tempdir().unwrap();
        let keyring = FileKeyring::new(directory.path());
        assert!(keyring.load_secrets().unwrap().is_empty());
        let text = format!("\u{feff}# backup\r\n\r\n{}", "AB".repeat(32));
        std::fs::write(directory.path().join(SECRET_FILE_NAME), text).unwrap();

        keyring.append_secret(&RotationSecret::from_bytes([7; 32])).unwrap();

        let secrets = keyring.load_secrets().unwrap();
        let bytes: Vec<_> = secrets.iter().map(RotationSecret::expose_bytes).collect();
        assert_eq!(bytes, [&[0xab; 32], &[7; 32]]);
    }

    #[test]
    fn malformed_secret_error_names_the_line_and_omits_its_content() {
        let error = parse_secrets("\nabcdef").unwrap_err().to_string();
        assert_eq!(error, "line 2 of the rotation secret is not 64 hexadecimal digits");
    }

    #[test]
    fn revocations_are_loaded_in_order_after_the_other_entries() {
        let directory = tempfile::tempdir().unwrap();
        let keyring = FileKeyring::new(directory.path());
        let [first, second] = [true, false].map(JournalEntry::RevokedUndiscoveredKeys);
        let other = JournalEntry::DefaultHub(HubId::MIN);

        keyring.append_journal(&[first.clone(), other.clone(), second.clone()]).unwrap();

        assert_eq!(keyring.load_journal().unwrap(), [other, first, second]);
    }

    #[test]
    fn partial_journal_entry_is_ignored_and_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let keyring = FileKeyring::new(directory.path());
        let entries = [HubId::MIN, HubId::MAX].map(JournalEntry::DefaultHub);
        keyring.append_journal(&entries).unwrap();
        let path = directory.path().join(JOURNAL_FILE_NAME);
        let text = std::fs::read_to_string(&path).unwrap();
        std::fs::write(&path, &text[..text.len() - 10]).unwrap();
        assert_eq!(keyring.load_journal().unwrap(), entries[..1]);

        keyring.append_journal(&entries[1..]).unwrap();

        assert_eq!(keyring.load_journal().unwrap(), entries);
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
}
