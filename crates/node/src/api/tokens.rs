//! The API's bearer tokens.
//!
//! They live beside the node's secrets, outside the data directory, and the access journal records each
//! revocation. Each call checks one small file, so a change needs no restart and no signal.
//! `api.token` holds the default token, which covers the whole node. A named token has the form
//! `NAME:SECRET`, and `tokens/NAME.json` holds only its digest and scope.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::{Digest, Name, Timestamp};
use zoweave_runtime::files;

use super::sub_agent_tokens::{SubAgentToken, read_wall_time};
use crate::Command;
use crate::access_journal::{AccessChange, AccessEntry, append_entries};
use crate::command::{SubAgentQuota, TokenCommand};

pub(crate) const DEFAULT_TOKEN_FILE: &str = "api.token";
pub(crate) const NAMED_TOKEN_DIRECTORY: &str = "tokens";
const TOKEN_FILE_VERSION: u32 = 1;
/// A revoked token's file is renamed to `DIGEST.revoked`, which needs no disk space, until the journal has
/// the revocation.
const REVOKED_SUFFIX: &str = ".revoked";
/// The coarsest of any file system. A younger file can change again and keep its timestamps.
const TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(2);

#[derive(Debug, Clone)]
pub struct Tokens {
    secrets_directory: PathBuf,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenInfo {
    /// `None` for the default token.
    pub name: Option<Name>,
    /// The only agent that the token covers. `None` covers the whole node.
    pub agent: Option<Name>,
    /// How many sub-agents an agent's token and those that derive from it may create in total.
    #[serde(default)]
    pub max_sub_agents: u32,
}

#[derive(Serialize, Deserialize)]
struct TokenFile {
    #[serde(flatten)]
    info: TokenInfo,
    digest: Digest,
    /// Absent before release 0.3.
    version: Option<u32>,
}

/// The token of one request or stream. Its file is read again only after a change.
pub(super) struct BearerToken {
    text: String,
    /// `None` for the default token.
    name: Option<Name>,
    path: PathBuf,
    /// Present in a sub-agent's token. `name` and `path` are then those of the token that it derives from.
    sub_agent: Option<SubAgentToken>,
    /// The digest of the stored token, once a sub-agent's token is verified.
    issuer_digest: OnceLock<Digest>,
    /// The result of the last verification, and the version of `path` that it applies to.
    verification: Mutex<Option<(FileVersion, TokenInfo)>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct FileVersion {
    inode: u64,
    /// In seconds and nanoseconds.
    change_time: (i64, i64),
}

#[derive(Debug, thiserror::Error)]
pub enum TokenError {
    #[error("a token named {0:?} exists; revoke it first or choose another name")]
    AlreadyExists(Name),
    #[error("no token is named {0:?}")]
    NotFound(Name),
    #[error(transparent)]
    File(#[from] io::Error),
}

impl BearerToken {
    pub(super) fn wrap_command(&self, command: Command) -> TokenCommand {
        TokenCommand {
            token_digest: self.compute_stored_digest(),
            is_default_token: self.name.is_none() && self.sub_agent.is_none(),
            command: Box::new(command),
        }
    }

    pub(super) fn derive_sub_agent_token(&self, agent: Name, expires_at: Timestamp) -> String {
        let expires_at =
            self.sub_agent.as_ref().map_or(expires_at, |own| own.expires_at.min(expires_at));
        SubAgentToken::sign(self.compute_stored_digest(), agent, expires_at)
            .format_text(self.name.as_ref())
    }

    /// `info` is the result of this token's verification. A token for the whole node has no quota, since it
    /// can create any agent.
    pub(super) fn get_sub_agent_quota(&self, info: &TokenInfo) -> Option<SubAgentQuota> {
        let (token_digest, max_count) = (self.compute_stored_digest(), info.max_sub_agents);
        info.agent.is_some().then_some(SubAgentQuota { token_digest, max_count })
    }

    fn compute_stored_digest(&self) -> Digest {
        (self.issuer_digest.get().copied())
            .unwrap_or_else(|| Digest::hash_bytes(self.text.as_bytes()))
    }
}

impl Tokens {
    pub fn open(secrets_directory: impl Into<PathBuf>) -> Self {
        Self { secrets_directory: secrets_directory.into() }
    }

    pub(super) fn parse_token(&self, text: &str) -> BearerToken {
        let name = text.split_once(':').and_then(|(name, _)| name.parse().ok());
        let path = match &name {
            Some(name) => self.get_token_path(name),
            None => self.secrets_directory.join(DEFAULT_TOKEN_FILE),
        };
        let sub_agent = text.rsplit(':').next().and_then(SubAgentToken::parse);
        let (issuer_digest, verification) = Default::default();
        BearerToken { text: text.to_owned(), name, path, sub_agent, issuer_digest, verification }
    }

    /// Returns `None` if `token` is not valid. It compares digests, so timing reveals no prefix.
    pub(super) fn verify_token(
        &self,
        token: &BearerToken,
    ) -> Result<Option<TokenInfo>, TokenError> {
        if token.sub_agent.as_ref().is_some_and(|own| own.expires_at <= read_wall_time()) {
            return Ok(None);
        }
        let version = read_file_version(&token.path);
        let mut verification = token.verification.lock().expect("no verification panics");
        if let Some((_, info)) = verification.as_ref().filter(|(old, _)| Some(*old) == version) {
            return Ok(Some(info.clone()));
        }
        let file = match token.name {
            Some(_) => read_token_file(&token.path)?,
            None => match files::read_text(&token.path) {
                // A reset has revoked the old token, and has yet to rename the new one.
                Err(error) if error.kind() == io::ErrorKind::NotFound => None,
                text => Some(TokenFile {
                    info: TokenInfo { name: None, agent: None, max_sub_agents: 0 },
                    digest: Digest::hash_bytes(text?.as_bytes()),
                    version: None,
                }),
            },
        };
        let digest = Digest::hash_bytes(token.text.as_bytes());
        let info = file.and_then(|file| match &token.sub_agent {
            None => (!token.text.is_empty() && file.digest == digest).then_some(file.info),
            Some(own) => {
                // Anyone knows the digest of an emptied default token.
                let is_valid = file.digest != Digest::hash_bytes(b"")
                    && own.verify(file.digest, file.info.agent.as_ref());
                is_valid.then(|| {
                    token.issuer_digest.get_or_init(|| file.digest);
                    TokenInfo { agent: Some(own.agent.clone()), ..file.info }
                })
            }
        });
        *verification = version.zip(info.clone());
        Ok(info)
    }

    pub fn read_default_token(&self) -> Result<String, TokenError> {
        Ok(files::read_text(&self.secrets_directory.join(DEFAULT_TOKEN_FILE))?)
    }

    /// A reset that is killed between its two renames leaves no default token.
    pub(crate) fn read_or_create_default_token(&self) -> Result<String, TokenError> {
        match self.secrets_directory.join(DEFAULT_TOKEN_FILE).symlink_metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => self.reset_default_token(),
            _ => self.read_default_token(),
        }
    }

    /// Replaces the default token, which revokes the previous one. If the new token cannot be written,
    /// nothing changes.
    pub fn reset_default_token(&self) -> Result<String, TokenError> {
        let (path, token) = (self.secrets_directory.join(DEFAULT_TOKEN_FILE), generate_secret());
        let old_token = path.try_exists()?.then(|| self.read_default_token().unwrap_or_default());
        let staged_path = path.with_added_extension(&generate_secret()[..16]);
        files::create_secret_file(&staged_path, &token)
            .map_err(files::add_context("replace", &path))?;
        if let Some(old_token) = old_token {
            self.mark_revoked(&path, Digest::hash_bytes(old_token.as_bytes()))
                .map_err(files::add_context("remove", &path))?;
        }
        files::rename_durably(&staged_path, &path)?;
        self.record_revocations()?;
        Ok(token)
    }

    /// Returns the new token, which cannot be read again.
    pub fn create_token(
        &self,
        name: Name,
        agent: Option<Name>,
        max_sub_agents: u32,
    ) -> Result<String, TokenError> {
        let path = self.get_token_path(&name);
        if read_token_file(&path)?.is_some() {
            return Err(TokenError::AlreadyExists(name));
        }
        let token = format!("{name}:{}", generate_secret());
        let file = TokenFile {
            info: TokenInfo { name: Some(name), agent, max_sub_agents },
            digest: Digest::hash_bytes(token.as_bytes()),
            version: Some(TOKEN_FILE_VERSION),
        };
        let contents = serde_json::to_string(&file).expect("TokenFile is serializable");
        files::create_private_directory(&self.secrets_directory.join(NAMED_TOKEN_DIRECTORY))?;
        files::create_secret_file(&path, &contents)?;
        Ok(token)
    }

    pub fn revoke_token(&self, name: Name) -> Result<(), TokenError> {
        let path = self.get_token_path(&name);
        let file = read_token_file(&path).ok().flatten();
        let result = match file {
            Some(file) => self.mark_revoked(&path, file.digest),
            None => remove_token_file(&path),
        };
        match result {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Err(TokenError::NotFound(name));
            }
            result => result.map_err(files::add_context("remove", &path))?,
        }
        Ok(self.record_revocations()?)
    }

    /// Deletes the named tokens with these digests, and replaces the default token if it has one.
    pub(crate) fn delete_revoked_tokens(
        &self,
        digests: &BTreeSet<Digest>,
    ) -> Result<(), TokenError> {
        if digests.is_empty() {
            return Ok(());
        }
        for path in files::list_json_files(&self.secrets_directory.join(NAMED_TOKEN_DIRECTORY))? {
            if read_token_file(&path)
                .ok()
                .flatten()
                .is_some_and(|file| digests.contains(&file.digest))
            {
                remove_token_file(&path).map_err(files::add_context("remove", &path))?;
            }
        }
        if digests.contains(&Digest::hash_bytes(self.read_default_token()?.as_bytes())) {
            self.reset_default_token()?;
        }
        Ok(())
    }

    /// Returns the named tokens, ordered by name.
    pub fn list_tokens(&self) -> Result<Vec<TokenInfo>, TokenError> {
        let directory = self.secrets_directory.join(NAMED_TOKEN_DIRECTORY);
        let mut tokens = Vec::new();
        for path in files::list_json_files(&directory)? {
            tokens.extend(read_token_file(&path)?.map(|file| file.info));
        }
        tokens.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(tokens)
    }

    /// Returns the digests of the named tokens from before release 0.3. An unreadable file admits no token.
    pub(crate) fn list_legacy_digests(&self) -> io::Result<Vec<Digest>> {
        let paths = files::list_json_files(&self.secrets_directory.join(NAMED_TOKEN_DIRECTORY))?;
        let tokens = paths.into_iter().filter_map(|path| read_token_file(&path).ok().flatten());
        Ok(tokens.filter(|file| file.version.is_none()).map(|file| file.digest).collect())
    }

    fn mark_revoked(&self, path: &Path, digest: Digest) -> io::Result<()> {
        let new_path =
            self.secrets_directory.join(format!("{}{REVOKED_SUFFIX}", hex::encode(digest.0)));
        fs::rename(path, &new_path)?;
        files::sync_parent_directory(&new_path)?;
        files::sync_parent_directory(path)
    }

    /// Appends the marked revocations to the journal, also those whose command failed or crashed.
    pub(crate) fn record_revocations(&self) -> io::Result<()> {
        for file in fs::read_dir(&self.secrets_directory)? {
            let (file, mut digest) = (file?, Digest::MIN);
            if let Some(text) = file.file_name().to_string_lossy().strip_suffix(REVOKED_SUFFIX)
                && hex::decode_to_slice(text, &mut digest.0).is_ok()
            {
                // The revision distinguishes this revocation from one that a restore has undone.
                let revision =
                    std::time::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64);
                let entry = AccessEntry { revision, change: AccessChange::RevokedToken(digest) };
                append_entries(&self.secrets_directory, &[entry])?;
                match fs::remove_file(file.path()) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    result => result?,
                }
            }
        }
        Ok(())
    }

    fn get_token_path(&self, name: &Name) -> PathBuf {
        self.secrets_directory.join(NAMED_TOKEN_DIRECTORY).join(format!("{name}.json"))
    }
}

fn generate_secret() -> String {
    hex::encode(zoweave_runtime::process::generate_seed())
}

fn remove_token_file(path: &Path) -> io::Result<()> {
    fs::remove_file(path).and_then(|()| files::sync_parent_directory(path))
}

/// Returns `None` if the file is unreadable or younger than [`TIMESTAMP_RESOLUTION`].
pub(crate) fn read_file_version(path: &Path) -> Option<FileVersion> {
    let metadata = fs::metadata(path).ok()?;
    let change_time = (metadata.ctime(), metadata.ctime_nsec());
    (metadata.modified().ok()?.elapsed().ok()? > TIMESTAMP_RESOLUTION)
        .then_some(FileVersion { inode: metadata.ino(), change_time })
}

fn read_token_file(path: &Path) -> io::Result<Option<TokenFile>> {
    match fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(files::add_context("read", path)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_file_of_release_0_3_allows_no_sub_agents() {
        let digest = serde_json::to_string(&Digest::MIN).unwrap();
        let text = format!(r#"{{"name":"ci","agent":"alice","digest":{digest},"version":1}}"#);
        assert_eq!(serde_json::from_str::<TokenFile>(&text).unwrap().info.max_sub_agents, 0);
    }

    #[test]
    fn every_change_of_its_file_revokes_a_token_with_a_cached_verification() {
        type Revocation = fn(&Tokens, &Path);
        let revocations: [(bool, Revocation); 5] = [
            (false, |_, path| fs::remove_file(path).unwrap()),
            (false, |tokens, _| drop(tokens.reset_default_token().unwrap())),
            (false, |_, path| fs::write(path, generate_secret()).unwrap()),
            (true, |tokens, _| tokens.revoke_token("ci".parse().unwrap()).unwrap()),
            (true, |_, path| {
                let directory = path.parent().unwrap();
                fs::rename(directory, directory.with_extension("old")).unwrap()
            }),
        ];
        for (index, (is_named, revoke_token)) in revocations.into_iter().enumerate() {
            let directory = tempfile::tempdir().unwrap();
            let tokens = Tokens::open(directory.path());
            let text = match is_named {
                true => tokens.create_token("ci".parse().unwrap(), None, 0),
                false => tokens.reset_default_token(),
            };
            let token = tokens.parse_token(&text.unwrap());
            fs::File::open(&token.path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
            assert!(tokens.verify_token(&token).unwrap().is_some());
            assert!(token.verification.lock().unwrap().is_some());

            revoke_token(&tokens, &token.path);
            assert_eq!(tokens.verify_token(&token).unwrap(), None, "revocation {index}");
        }
    }
}
