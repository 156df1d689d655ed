//! The API's bearer tokens.
//!
//! They live beside the node's secrets, outside the data directory, and the access journal records each
//! revocation. Each request reads one small file, so a change needs no restart and no signal.
//! `api.token` holds the default token, which covers the whole node. A named token has the form
//! `NAME:SECRET`, and `tokens/NAME.json` holds only its digest and scope.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use zoweave_protocol::{Digest, Name};
use zoweave_runtime::files;

use crate::access_journal::{AccessChange, AccessEntry, append_entries};

const DEFAULT_TOKEN_FILE: &str = "api.token";
const NAMED_TOKEN_DIRECTORY: &str = "tokens";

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
}

#[derive(Serialize, Deserialize)]
struct TokenFile {
    #[serde(flatten)]
    info: TokenInfo,
    digest: Digest,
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

impl Tokens {
    pub fn open(secrets_directory: impl Into<PathBuf>) -> Self {
        Self { secrets_directory: secrets_directory.into() }
    }

    /// Returns `None` if `token` is not valid. It compares digests, so timing reveals no prefix.
    pub fn verify_token(&self, token: &str) -> Result<Option<TokenInfo>, TokenError> {
        let file = match token.split_once(':').map(|(name, _)| name.parse()) {
            Some(Ok(name)) => read_token_file(&self.get_token_path(&name))?,
            _ => Some(TokenFile {
                info: TokenInfo { name: None, agent: None },
                digest: Digest::hash_bytes(self.read_default_token()?.as_bytes()),
            }),
        };
        let digest = Digest::hash_bytes(token.as_bytes());
        Ok(file.filter(|file| !token.is_empty() && file.digest == digest).map(|file| file.info))
    }

    pub fn read_default_token(&self) -> Result<String, TokenError> {
        Ok(files::read_text(&self.secrets_directory.join(DEFAULT_TOKEN_FILE))?)
    }

    /// Replaces the default token, which revokes the previous one.
    pub fn reset_default_token(&self) -> Result<String, TokenError> {
        let (path, token) = (self.secrets_directory.join(DEFAULT_TOKEN_FILE), generate_secret());
        let old_token = path.try_exists()?.then(|| self.read_default_token().unwrap_or_default());
        if old_token.is_some() {
            fs::remove_file(&path).map_err(files::add_context("remove", &path))?;
        }
        files::create_secret_file(&path, &token)?;
        if let Some(old_token) = old_token {
            self.record_revocation(Digest::hash_bytes(old_token.as_bytes()))?;
        }
        Ok(token)
    }

    /// Returns the new token, which cannot be read again.
    pub fn create_token(&self, name: Name, agent: Option<Name>) -> Result<String, TokenError> {
        let path = self.get_token_path(&name);
        if read_token_file(&path)?.is_some() {
            return Err(TokenError::AlreadyExists(name));
        }
        let token = format!("{name}:{}", generate_secret());
        let file = TokenFile {
            info: TokenInfo { name: Some(name), agent },
            digest: Digest::hash_bytes(token.as_bytes()),
        };
        let contents = serde_json::to_string(&file).expect("TokenFile is serializable");
        files::create_private_directory(&self.secrets_directory.join(NAMED_TOKEN_DIRECTORY))?;
        files::create_secret_file(&path, &contents)?;
        Ok(token)
    }

    pub fn revoke_token(&self, name: Name) -> Result<(), TokenError> {
        let path = self.get_token_path(&name);
        let file = read_token_file(&path).ok().flatten();
        match remove_token_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Err(TokenError::NotFound(name));
            }
            result => result.map_err(files::add_context("remove", &path))?,
        }
        file.map_or(Ok(()), |file| self.record_revocation(file.digest))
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

    fn record_revocation(&self, digest: Digest) -> Result<(), TokenError> {
        let entry = AccessEntry { revision: 0, change: AccessChange::RevokedToken(digest) };
        Ok(append_entries(&self.secrets_directory, &[entry])?)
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

fn read_token_file(path: &Path) -> io::Result<Option<TokenFile>> {
    match fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(files::add_context("read", path)),
    }
}
