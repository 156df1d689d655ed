//! Small durable files: configuration, descriptors and secrets. Errors name the path.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use tempfile::{NamedTempFile, TempPath};
use zeroize::Zeroizing;

/// Reads a UTF-8 file, without its byte order mark and surrounding whitespace.
pub fn read_text(path: &Path) -> io::Result<String> {
    let text = Zeroizing::new(std::fs::read_to_string(path).map_err(add_context("read", path))?);
    Ok(text.trim_start_matches('\u{feff}').trim().to_owned())
}

/// Writes a public file, so that a crash leaves either the old or the new contents.
pub fn replace_file(path: &Path, contents: &(impl AsRef<[u8]> + ?Sized)) -> io::Result<()> {
    let temporary_path = path.with_added_extension("tmp");
    File::create(&temporary_path)
        .and_then(|file| write_and_sync(file, contents.as_ref()))
        .map_err(add_context("write", path))?;
    rename_durably(&temporary_path, path)
}

pub fn rename_durably(source: &Path, target: &Path) -> io::Result<()> {
    std::fs::rename(source, target).map_err(add_context("rename", source))?;
    sync_parent_directory(target)
}

/// Creates a file with mode 0600 that holds one line. It never overwrites an existing secret,
/// and a crash leaves the whole file or none.
pub fn create_secret_file(path: &Path, secret: &str) -> io::Result<()> {
    write_temporary_secret(path, secret)
        .and_then(|file| Ok(file.persist_noclobber(path)?))
        .map_err(add_context("create", path))?;
    sync_parent_directory(path)
}

/// Replaces the secret file that `path` resolves to, so that a crash leaves one whole version.
pub fn replace_secret_file(path: &Path, secret: &str) -> io::Result<()> {
    let path = path.canonicalize().map_err(add_context("resolve", path))?;
    write_temporary_secret(&path, secret)
        .and_then(|file| Ok(file.persist(&path)?))
        .map_err(add_context("write", &path))?;
    sync_parent_directory(&path)
}

/// Creates a secret file with 32 random bytes in hexadecimal, for a key seed or a bearer token.
pub fn create_seed_file(path: &Path) -> io::Result<[u8; 32]> {
    let seed = crate::process::generate_seed();
    create_secret_file(path, &Zeroizing::new(hex::encode(seed)))?;
    Ok(seed)
}

/// Keeps a secret that an operator has put at `path`, with mode 0600, or else generates one.
pub fn adopt_or_create_seed_file(path: &Path) -> io::Result<()> {
    match std::fs::set_permissions(path, PermissionsExt::from_mode(0o600)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => create_seed_file(path).map(drop),
        Ok(()) if path.metadata()?.len() == 0 => Err(io::Error::other(format!(
            "{} is empty; put the secret there, or delete the file to generate a new one",
            path.display()
        ))),
        result => result.map_err(add_context("restrict access to", path)),
    }
}

/// Reads a file that [`create_seed_file`] wrote.
pub fn read_seed_file(path: &Path) -> io::Result<[u8; 32]> {
    hex::FromHex::from_hex(Zeroizing::new(read_text(path)?).as_bytes())
        .map_err(|_| io::Error::new(io::ErrorKind::InvalidData, "expected 64 hexadecimal digits"))
        .map_err(add_context("read", path))
}

/// Durably creates a directory and its missing parents with mode 0700, unless it exists.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    if let Some(parent) = path.parent().filter(|parent| *parent != "") {
        create_private_directory(parent)?;
    }
    // The recursive mode accepts a directory that another process has just created.
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
        .map_err(add_context("create", path))?;
    sync_parent_directory(path)
}

/// Lists the `.json` files in `directory`, in no particular order. A missing directory has none.
pub fn list_json_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    if directory.try_exists()? {
        for entry in directory.read_dir().map_err(add_context("list", directory))? {
            paths.push(entry?.path());
        }
    }
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "json"));
    Ok(paths)
}

/// Makes the creation, removal or renaming of `path` durable.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    let parent = get_parent_directory(path);
    File::open(parent)
        .and_then(|directory| directory.sync_all())
        .map_err(add_context("sync", parent))
}

/// Returns a function that adds the action and the path to an error, and keeps its kind.
pub fn add_context(action: &str, path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| {
        io::Error::new(error.kind(), format!("cannot {action} {}: {error}", path.display()))
    }
}

fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."))
}

/// Writes a file with mode 0600 beside `path`. Dropping the result deletes it.
fn write_temporary_secret(path: &Path, secret: &str) -> io::Result<TempPath> {
    let (file, temporary_path) = NamedTempFile::new_in(get_parent_directory(path))?.into_parts();
    write_and_sync(file, Zeroizing::new(format!("{secret}\n")).as_bytes())?;
    Ok(temporary_path)
}

fn write_and_sync(mut file: File, contents: &[u8]) -> io::Result<()> {
    file.write_all(contents)?;
    file.sync_all()
}
