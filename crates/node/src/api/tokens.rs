//! The API's bearer tokens.
//!
//! They live beside the node's secrets, outside the data directory, so a restore cannot revive a
//! revoked token. Each request reads one small file, so a change needs no restart and no signal.
//! `api.token` holds the default token, which covers the whole node. A named token has the form
//! `NAME:SECRET`, and `tokens/NAME.json` holds only its digest and scope.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use zoweave_protocol::{Digest, Name};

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
    #[error("cannot access {}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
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
        let path = self.secrets_directory.join(DEFAULT_TOKEN_FILE);
        let text = fs::read_to_string(&path).map_err(add_path(&path))?;
        Ok(text.trim_start_matches('\u{feff}').trim().to_owned())
    }

    /// Replaces the default token, which revokes the previous one.
    pub fn reset_default_token(&self) -> Result<String, TokenError> {
        let (path, token) = (self.secrets_directory.join(DEFAULT_TOKEN_FILE), generate_secret());
        write_private_file(&path, format!("{token}\n").as_bytes()).map_err(add_path(&path))?;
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
        let contents = serde_json::to_vec(&file).expect("TokenFile is serializable");
        write_private_file(&path, &contents).map_err(add_path(&path))?;
        Ok(token)
    }

    pub fn revoke_token(&self, name: Name) -> Result<(), TokenError> {
        let path = self.get_token_path(&name);
        match fs::remove_file(&path).and_then(|()| sync_parent(&path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Err(TokenError::NotFound(name))
            }
            result => result.map_err(add_path(&path)),
        }
    }

    /// Returns the named tokens, ordered by name.
    pub fn list_tokens(&self) -> Result<Vec<TokenInfo>, TokenError> {
        let directory = self.secrets_directory.join(NAMED_TOKEN_DIRECTORY);
        let mut tokens = Vec::new();
        if fs::exists(&directory).map_err(add_path(&directory))? {
            for entry in fs::read_dir(&directory).map_err(add_path(&directory))? {
                let path = entry.map_err(add_path(&directory))?.path();
                if path.extension().is_some_and(|extension| extension == "json") {
                    tokens.extend(read_token_file(&path)?.map(|file| file.info));
                }
            }
        }
        tokens.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(tokens)
    }

    fn get_token_path(&self, name: &Name) -> PathBuf {
        self.secrets_directory.join(NAMED_TOKEN_DIRECTORY).join(format!("{name}.json"))
    }
}

fn generate_secret() -> String {
    hex::encode(rand::random::<[u8; 32]>())
}

fn read_token_file(path: &Path) -> Result<Option<TokenFile>, TokenError> {
    match fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(add_path(path)),
    }
}

fn write_private_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let directory = path.parent().expect("a token path has a parent");
    fs::DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_parent(path)
}

fn sync_parent(path: &Path) -> io::Result<()> {
    fs::File::open(path.parent().expect("a token path has a parent"))?.sync_all()
}

fn add_path(path: &Path) -> impl FnOnce(io::Error) -> TokenError {
    move |cause| TokenError::File { path: path.to_owned(), cause }
}
