//! Copies and removes data directories, as a snapshot of a volume does.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use zoweave_runtime::files::add_context;

/// Lists the files under `directory`, in a stable order.
pub fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in std::fs::read_dir(directory).map_err(add_context("list", directory))? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            paths.extend(list_files(&entry.path())?);
        } else {
            paths.push(entry.path());
        }
    }
    paths.sort();
    Ok(paths)
}

/// Makes `destination` a copy of `source`.
pub fn replace_directory(source: &Path, destination: &Path) -> io::Result<()> {
    let paths = list_files(source)?;
    remove_directory(destination)?;
    std::fs::create_dir_all(destination)?;
    std::fs::set_permissions(destination, source.metadata()?.permissions())?;
    for path in paths {
        let copy =
            destination.join(path.strip_prefix(source).expect("the path was listed under source"));
        std::fs::create_dir_all(copy.parent().unwrap_or(destination))?;
        std::fs::copy(&path, copy).map_err(add_context("copy", &path))?;
    }
    Ok(())
}

pub fn remove_directory(directory: &Path) -> io::Result<()> {
    match std::fs::remove_dir_all(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.map_err(add_context("remove", directory)),
    }
}
