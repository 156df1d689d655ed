//! The files of the secrets directory that the replicas of a node share.
//!
//! A standby's files equal the active replica's. A journal entry or a rotation secret that only the
//! standby had was never confirmed, and must not take effect at a later takeover. But after an
//! operator's forced takeover it may be the only copy of a confirmed one, so that file is kept too.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::SystemTime;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zoweave_protocol::register::RegisterLocation;
use zoweave_protocol::{Digest, Name, Timestamp, codec};
use zoweave_runtime::config::BackupConfig;
use zoweave_runtime::files;

use super::directory::INVITATION_FILE;
use super::replica_files::{FOUNDER_FILE, LOCATION_FILE, REPLICA_LIST_FILE, load_replica_list};
use crate::access_journal;
use crate::api::{DEFAULT_TOKEN_FILE, FileVersion, NAMED_TOKEN_DIRECTORY, read_file_version};
use crate::keyring::{
    EXPORTED_TAGS_FILE_NAME, FALLBACK_FILE_NAME, FileKeyring, JOURNAL_FILE_NAME, KeyringStorage,
    RECORD_KEY_FILE_NAME, REVOCATION_FILE_NAME, SECRET_FILE_NAME, parse_secrets,
};
use crate::replication::{ReplicaList, SecretStorage};

/// In the order of their installation: a secret's tag precedes its removal.
const WHOLE_FILES: [&str; 8] = [
    EXPORTED_TAGS_FILE_NAME,
    SECRET_FILE_NAME,
    INVITATION_FILE,
    FALLBACK_FILE_NAME,
    BackupConfig::CREDENTIALS_FILE,
    BackupConfig::SECRET_FILE,
    REPLICA_LIST_FILE,
    DEFAULT_TOKEN_FILE,
];
/// They follow the secrets that they name.
const JOURNAL_FILES: [&str; 4] =
    [REVOCATION_FILE_NAME, JOURNAL_FILE_NAME, RECORD_KEY_FILE_NAME, access_journal::FILE_NAME];

#[derive(Debug)]
pub struct SecretFiles {
    directory: PathBuf,
    /// By path within `directory`, the files as of the last result of `read_changes`.
    sent_files: Mutex<BTreeMap<String, SentFile>>,
}

#[derive(Debug, Clone, Copy)]
struct SentFile {
    version: Option<FileVersion>,
    length: usize,
    digest: Digest,
}

#[derive(Serialize, Deserialize)]
struct Changes {
    /// Whether it names every token, so that any other is to be deleted.
    is_complete: bool,
    files: Vec<(String, Change)>,
}

#[derive(Serialize, Deserialize)]
enum Change {
    Delete,
    Replace(String),
    Append(String),
}

impl SecretFiles {
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: directory.into(), sent_files: Mutex::default() }
    }

    fn list_token_files(&self) -> io::Result<BTreeSet<String>> {
        let paths = files::list_json_files(&self.directory.join(NAMED_TOKEN_DIRECTORY))?;
        let names =
            paths.iter().filter_map(|path| path.strip_prefix(&self.directory).ok()?.to_str());
        Ok(names.filter(|name| is_token_file(name)).map(str::to_owned).collect())
    }

    /// Of a journal it returns only the complete entries, each with a line break.
    fn read_file(&self, name: &str) -> io::Result<Option<String>> {
        let path = self.directory.join(name);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.map_err(files::add_context("read", &path))?,
        };
        let text = String::from_utf8_lossy(&bytes);
        let mut text = text.trim_start_matches('\u{feff}').to_owned();
        if JOURNAL_FILES.contains(&name) {
            let last_line_offset = text.rfind('\n').map_or(0, |index| index + 1);
            match serde_json::from_str::<serde::de::IgnoredAny>(&text[last_line_offset..]) {
                Ok(_) => text.push('\n'),
                Err(_) => text.truncate(last_line_offset),
            }
        }
        Ok(Some(text))
    }

    fn apply_change(&self, name: &str, change: Change) -> io::Result<()> {
        let (path, is_journal) = (self.directory.join(name), JOURNAL_FILES.contains(&name));
        if !(is_journal || WHOLE_FILES.contains(&name) || is_token_file(name)) {
            return Err(io::Error::other(format!("replicas do not share the file {name:?}")));
        }
        if name == SECRET_FILE_NAME || is_journal {
            self.keep_unknown_lines(name, &change)?;
        }
        match change {
            // A reset of the default token deletes it only briefly, and the journal revokes it.
            Change::Delete if name == DEFAULT_TOKEN_FILE => Ok(()),
            Change::Delete => match fs::remove_file(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                result => result.and_then(|()| files::sync_parent_directory(&path)),
            },
            Change::Replace(text) => write_secret_file(&path, text.trim_end()),
            Change::Append(text) => {
                let mut file =
                    OpenOptions::new().append(true).create(true).mode(0o600).open(&path)?;
                file.write_all(text.as_bytes()).and_then(|()| file.sync_all())?;
                files::sync_parent_directory(&path)
            }
        }
    }

    /// Copies the file if `change` would drop a journal entry, or a secret that was not exported.
    fn keep_unknown_lines(&self, name: &str, change: &Change) -> io::Result<()> {
        let new_text = match change {
            Change::Append(_) => return Ok(()),
            Change::Replace(text) => text,
            Change::Delete => "",
        };
        let own_text = self.read_file(name)?.unwrap_or_default();
        let is_covered = if name == SECRET_FILE_NAME {
            let list_tags = |text: &str| {
                let secrets = parse_secrets(text).unwrap_or_default();
                Vec::from_iter(secrets.iter().map(|secret| secret.derive_owner_tag()))
            };
            let exported = FileKeyring::new(&self.directory).load_exported_tags();
            let known_tags = [exported.map_err(io::Error::other)?, list_tags(new_text)].concat();
            list_tags(&own_text).iter().all(|tag| known_tags.contains(tag))
        } else {
            let known_lines = BTreeSet::from_iter(new_text.lines().chain([""]));
            own_text.lines().all(|line| known_lines.contains(line))
        };
        if is_covered {
            return Ok(());
        }
        let suffix = format!("replaced-{}", Timestamp::from(SystemTime::now())).replace(':', "");
        let path = self.directory.join(name).with_added_extension(suffix);
        tracing::warn!(path = %path.display(), "keeping a file with lines that the active replica lacks");
        write_secret_file(&path, own_text.trim_end())
    }
}

impl SecretStorage for SecretFiles {
    fn read_changes(&self, is_complete: bool) -> io::Result<Option<Bytes>> {
        let mut sent_files = self.sent_files.lock().unwrap_or_else(PoisonError::into_inner);
        let mut token_files = self.list_token_files()?;
        token_files.extend(sent_files.keys().filter(|name| is_token_file(name)).cloned());
        let names = WHOLE_FILES.into_iter().chain(token_files.iter().map(String::as_str));
        let (mut current_files, mut files) = (BTreeMap::new(), Vec::new());
        for name in names.chain(JOURNAL_FILES) {
            let sent = sent_files.get(name).copied().filter(|_| !is_complete);
            let version = read_file_version(&self.directory.join(name));
            if let Some(sent) = sent.filter(|sent| version.is_some() && sent.version == version) {
                current_files.insert(name.to_owned(), sent);
                continue;
            }
            let Some(mut text) = self.read_file(name)? else {
                files.extend(
                    (is_complete || sent.is_some()).then(|| (name.to_owned(), Change::Delete)),
                );
                continue;
            };
            let (length, digest) = (text.len(), Digest::hash_bytes(text.as_bytes()));
            current_files.insert(name.to_owned(), SentFile { version, length, digest });
            let has_prefix = |sent: &SentFile| {
                text.as_bytes().get(..sent.length).map(Digest::hash_bytes) == Some(sent.digest)
            };
            let change = match sent {
                Some(sent) if sent.digest == digest => continue,
                Some(sent) if JOURNAL_FILES.contains(&name) && has_prefix(&sent) => {
                    Change::Append(text.split_off(sent.length))
                }
                _ => Change::Replace(text),
            };
            files.push((name.to_owned(), change));
        }
        *sent_files = current_files;
        Ok((!files.is_empty()).then(|| codec::encode(&Changes { is_complete, files }).into()))
    }

    fn apply_changes(&self, changes: &[u8]) -> io::Result<()> {
        let Changes { is_complete, files } = codec::decode(changes).map_err(io::Error::other)?;
        let mut other_tokens = if is_complete { self.list_token_files()? } else { BTreeSet::new() };
        files.iter().for_each(|(name, _)| _ = other_tokens.remove(name));
        let deletions = other_tokens.into_iter().map(|name| (name, Change::Delete));
        deletions.chain(files).try_for_each(|(name, change)| {
            let result = self.apply_change(&name, change);
            result.map_err(files::add_context("update", &self.directory.join(name)))
        })
    }

    fn load_replica_list(&self) -> io::Result<ReplicaList> {
        load_replica_list(&self.directory)
    }

    fn load_register_location(&self) -> io::Result<Option<RegisterLocation>> {
        let text = self.read_file(LOCATION_FILE)?;
        Ok(text.as_deref().map(serde_json::from_str).transpose()?)
    }

    fn store_register_location(&self, location: &RegisterLocation) -> io::Result<()> {
        write_secret_file(&self.directory.join(LOCATION_FILE), &serde_json::to_string(location)?)
    }

    fn has_founder_mark(&self) -> bool {
        self.directory.join(FOUNDER_FILE).exists()
    }

    fn clear_founder_mark(&self) -> io::Result<()> {
        let path = self.directory.join(FOUNDER_FILE);
        fs::remove_file(&path).map_err(files::add_context("remove", &path))?;
        files::sync_parent_directory(&path)
    }
}

fn is_token_file(name: &str) -> bool {
    let name = name.strip_prefix(NAMED_TOKEN_DIRECTORY).and_then(|name| name.strip_prefix('/'));
    name.and_then(|name| name.strip_suffix(".json"))
        .is_some_and(|name| name.parse::<Name>().is_ok())
}

/// Creates or replaces the file, unless it has that text already.
pub(super) fn write_secret_file(path: &Path, text: &str) -> io::Result<()> {
    path.parent().into_iter().try_for_each(files::create_private_directory)?;
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            files::create_secret_file(path, text)
        }
        Ok(bytes) if bytes.strip_suffix(b"\n") == Some(text.as_bytes()) => {
            // An earlier process may have left it only in the page cache.
            fs::File::open(path)?.sync_all().and_then(|()| files::sync_parent_directory(path))
        }
        _ => files::replace_secret_file(path, text),
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    struct Pair([SecretFiles; 2], #[expect(dead_code, reason = "deletes the files")] TempDir);

    impl Pair {
        fn new(active: &[(&str, &str)], standby: &[(&str, &str)]) -> Self {
            let directory = TempDir::new().unwrap();
            let pair = Self(
                ["a", "b"].map(|name| SecretFiles::new(directory.path().join(name))),
                directory,
            );
            for (index, files) in [active, standby].into_iter().enumerate() {
                fs::create_dir_all(pair.0[index].directory.join("tokens")).unwrap();
                files.iter().for_each(|(name, text)| pair.write_file(index, name, text));
            }
            pair.send_changes(true);
            pair
        }

        fn write_file(&self, index: usize, name: &str, text: &str) {
            fs::write(self.0[index].directory.join(name), text).unwrap();
        }

        fn send_changes(&self, is_complete: bool) -> usize {
            let changes = self.0[0].read_changes(is_complete).unwrap();
            changes
                .inspect(|changes| self.0[1].apply_changes(changes).unwrap())
                .map_or(0, |changes| changes.len())
        }

        fn read_copy(&self, name: &str) -> Option<String> {
            fs::read_to_string(self.0[1].directory.join(name)).ok()
        }

        fn read_kept_files(&self, name: &str) -> Vec<String> {
            let paths = self.0[1].directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
            let is_kept =
                |path: &PathBuf| path.to_string_lossy().contains(&format!("{name}.replaced-"));
            paths.filter(is_kept).map(|path| fs::read_to_string(path).unwrap()).collect()
        }
    }

    #[test]
    fn standby_gets_the_tokens_but_no_replica_key() {
        let active = [("tokens/a.json", "1"), ("api.token", "2\r\n"), ("replica.key", "3")];
        let pair = Pair::new(&active, &[("tokens/b.json", "4"), ("replica.key", "5")]);
        let names = ["tokens/a.json", "tokens/b.json", "api.token", "replica.key"];
        let expected = [Some("1\n"), None, Some("2\n"), Some("5")];
        assert_eq!(
            names.map(|name| pair.read_copy(name)),
            expected.map(|text| text.map(String::from))
        );
        assert_eq!(pair.send_changes(false), 0);

        fs::remove_file(pair.0[0].directory.join("tokens/a.json")).unwrap();
        pair.send_changes(false);
        assert_eq!(pair.read_copy("tokens/a.json"), None);
    }

    #[test]
    fn journal_sets_its_own_entries_aside_and_gets_only_complete_new_ones() {
        let long_entry = "7".repeat(200);
        let (name, text) = (JOURNAL_FILE_NAME, format!("\u{feff}[1]\n [2]\n{long_entry}\n[3"));
        let pair = Pair::new(&[(name, &text)], &[(name, "[1]\n[9]\n[8")]);
        assert_eq!(pair.read_copy(name).unwrap(), format!("[1]\n [2]\n{long_entry}\n"));
        assert_eq!(pair.read_kept_files(name), ["[1]\n[9]\n"]);

        pair.write_file(0, name, &format!("{text}]"));
        assert!(pair.send_changes(false) < 50);
        assert_eq!(pair.read_copy(name).unwrap(), format!("[1]\n [2]\n{long_entry}\n[3]\n"));
    }

    #[test]
    fn rotation_secret_is_deleted_only_if_it_was_exported() {
        let [first, second] = ["1", "2"].map(|digit| digit.repeat(64));
        let pair = Pair::new(&[(SECRET_FILE_NAME, &first)], &[(SECRET_FILE_NAME, &second)]);
        assert_eq!(pair.read_copy(SECRET_FILE_NAME).unwrap().trim(), first);
        assert_eq!(pair.read_kept_files(SECRET_FILE_NAME), [second + "\n"]);

        let keyring = FileKeyring::new(&pair.0[0].directory);
        keyring.remove_secrets(&keyring.load_secrets().unwrap()).unwrap();
        pair.send_changes(false);
        assert_eq!(pair.read_copy(SECRET_FILE_NAME), None);
        assert_eq!(pair.read_kept_files(SECRET_FILE_NAME).len(), 1);
    }

    #[test]
    fn other_file_names_are_refused() {
        let pair = Pair::new(&[], &[]);
        for name in ["replica.key", "../node.toml", "tokens/../x.json"] {
            let files = vec![(name.to_owned(), Change::Replace(String::new()))];
            let changes = codec::encode(&Changes { is_complete: false, files });
            assert!(pair.0[1].apply_changes(&changes).is_err(), "{name}");
        }
    }
}
