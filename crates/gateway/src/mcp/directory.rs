//! The only directory in which the model's tools read and write files.
//!
//! A path is opened one component at a time, each relative to the previous one and without following
//! a symbolic link. So no link leads outside, even if another process creates it during the call.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Component, Path, PathBuf};

use rustix::fs::{AtFlags, Mode, OFlags};
use rustix::io::Errno;

const OPEN_FLAGS: OFlags = OFlags::NOFOLLOW.union(OFlags::CLOEXEC);

pub struct FileDirectory {
    root: OwnedFd,
    /// As configured and as resolved, both absolute. A model may start a path with either.
    paths: [PathBuf; 2],
}

/// A file that gets its name only once it is complete. Dropping it earlier deletes it.
pub(super) struct NewFile {
    directory: OwnedFd,
    name: OsString,
    temporary_name: String,
}

impl FileDirectory {
    pub fn open(path: &Path) -> io::Result<Self> {
        let root = rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
        Ok(Self { root, paths: [std::path::absolute(path)?, path.canonicalize()?] })
    }

    pub(super) fn path(&self) -> &Path {
        &self.paths[0]
    }

    /// Returns a regular file and its name.
    pub(super) fn open_file(&self, path: &Path) -> io::Result<(File, String)> {
        let (directory, name) = self.open_parent(path, false)?;
        // Opening a pipe would otherwise wait for its writer.
        let file = File::from(open_entry(&directory, name, OFlags::RDONLY | OFlags::NONBLOCK)?);
        if !file.metadata()?.is_file() {
            return Err(io::Error::other("it is not a regular file"));
        }
        Ok((file, name.to_string_lossy().into_owned()))
    }

    /// Creates the missing directories. It never replaces a file.
    pub(super) fn create_file(&self, path: &Path) -> io::Result<(NewFile, File)> {
        let (directory, name) = self.open_parent(path, true)?;
        if rustix::fs::statat(&directory, name, AtFlags::SYMLINK_NOFOLLOW).is_ok() {
            return Err(Errno::EXIST.into());
        }
        let temporary_name = format!(".zoweave-{}.partial", zoweave_client::generate_name());
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL;
        let file = open_entry(&directory, temporary_name.as_ref(), flags)?;
        Ok((NewFile { directory, name: name.to_owned(), temporary_name }, file.into()))
    }

    fn open_parent<'a>(
        &self,
        path: &'a Path,
        must_create: bool,
    ) -> io::Result<(OwnedFd, &'a OsStr)> {
        let path = self.paths.iter().find_map(|root| path.strip_prefix(root).ok()).unwrap_or(path);
        let mut names = Vec::new();
        for component in path.components() {
            match component {
                Component::Normal(name) => names.push(name),
                Component::CurDir => {}
                _ => return Err(io::Error::other("it has .. or is outside of the directory")),
            }
        }
        let name = names.pop().ok_or_else(|| io::Error::other("it names no file"))?;
        let mut directory = self.root.try_clone()?;
        for name in names {
            if must_create {
                // If it fails, so does the next call, with the reason.
                let _ = rustix::fs::mkdirat(&directory, name, Mode::from_raw_mode(0o777));
            }
            directory = open_entry(&directory, name, OFlags::DIRECTORY)?;
        }
        Ok((directory, name))
    }
}

impl NewFile {
    /// The content must be durable.
    pub fn commit(self) -> io::Result<()> {
        let Self { directory, name, temporary_name } = &self;
        rustix::fs::linkat(directory, temporary_name, directory, name, AtFlags::empty())?;
        Ok(rustix::fs::fsync(directory)?)
    }
}

impl Drop for NewFile {
    fn drop(&mut self) {
        let _ = rustix::fs::unlinkat(&self.directory, &self.temporary_name, AtFlags::empty());
    }
}

fn open_entry(directory: &OwnedFd, name: &OsStr, flags: OFlags) -> io::Result<OwnedFd> {
    let result =
        rustix::fs::openat(directory, name, flags | OPEN_FLAGS, Mode::from_raw_mode(0o666));
    result.map_err(|error| match rustix::fs::readlinkat(directory, name, Vec::new()) {
        Ok(_) => io::Error::other(format!("{name:?} is a symbolic link, and those are refused")),
        Err(_) => error.into(),
    })
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::io::Write;
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn no_path_leads_outside() {
        let parent = tempfile::tempdir().unwrap();
        let (root, secret) = (parent.path().join("root"), parent.path().join("secret"));
        fs::create_dir_all(root.join("inner")).unwrap();
        fs::write(&secret, "secret").unwrap();
        symlink(&secret, root.join("link")).unwrap();
        symlink(parent.path(), root.join("inner/up")).unwrap();
        symlink(parent.path().join("absent"), root.join("dangling")).unwrap();
        let directory = FileDirectory::open(&root).unwrap();

        let paths = ["../secret", "inner/../../secret", "link", "inner/up/secret", "inner/up/new"];
        let absolute_paths =
            [secret.clone(), root.join("../secret"), root.with_file_name("root2/a")];
        let other_paths = ["dangling", "dangling/new", "", ".", "inner"];
        for path in paths.iter().chain(&other_paths).map(PathBuf::from).chain(absolute_paths) {
            assert!(directory.open_file(&path).is_err(), "{path:?}");
            assert!(directory.create_file(&path).is_err(), "{path:?}");
        }
        assert_eq!(fs::read_dir(parent.path()).unwrap().count(), 2);
        assert_eq!(fs::read_to_string(secret).unwrap(), "secret");
    }

    #[test]
    fn new_file_appears_complete_and_replaces_nothing() {
        let root = tempfile::tempdir().unwrap();
        let (directory, path) =
            (FileDirectory::open(root.path()).unwrap(), root.path().join("a/b"));
        let (first, mut file) = directory.create_file(Path::new("./a/b")).unwrap();
        let (second, _) = directory.create_file(&path).unwrap();
        file.write_all(b"first").unwrap();
        assert!(!path.exists());
        first.commit().unwrap();
        assert!(second.commit().is_err());
        assert_eq!(fs::read_to_string(&path).unwrap(), "first");
        assert_eq!(fs::read_dir(root.path().join("a")).unwrap().count(), 1);
        assert_eq!(directory.open_file(&path).unwrap().1, "b");
    }

    #[test]
    fn pipe_is_refused_without_waiting() {
        let root = tempfile::tempdir().unwrap();
        rustix::fs::mkfifoat(rustix::fs::CWD, root.path().join("pipe"), Mode::RWXU).unwrap();
        assert!(FileDirectory::open(root.path()).unwrap().open_file(Path::new("pipe")).is_err());
    }
}
