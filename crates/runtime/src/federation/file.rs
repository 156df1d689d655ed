//! Writes each applied version to `federation_file`, so that it survives the loss of the store.
//! A hub also keeps all earlier versions, in a directory beside that file.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::task::{JoinSet, spawn_blocking};
use zoweave_protocol::{Federation, HubId};

use crate::config::{ConfigError, load_federation};
use crate::files;

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Updates `path`, which holds `loaded`, until the result is dropped. `wait_for_update` passes its
/// argument to [`super::FederationUpdater::wait_for_update`], and yields `None` if the machine is
/// busy. A version that lacks `own_hub` is not written, since that hub could not start from it.
pub fn spawn_file_updates<F: Future<Output = Option<Federation>> + Send>(
    path: PathBuf,
    loaded: Federation,
    own_hub: Option<HubId>,
    wait_for_update: impl Fn(u32) -> F + Send + 'static,
) -> JoinSet<()> {
    let mut task = JoinSet::new();
    task.spawn(async move {
        let (mut known_version, mut saved) = (loaded.version(), loaded);
        loop {
            let Some(latest) = wait_for_update(known_version).await else {
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            };
            if latest.version() < known_version {
                let path = path.clone();
                let write = spawn_blocking(move || archive_version(&path, &latest));
                write.await.expect("archiving a version does not panic");
                continue;
            }
            known_version = latest.version();
            if own_hub.is_some_and(|hub| latest.get_hub(hub).is_none()) {
                continue;
            }
            let (path, previous) = (path.clone(), saved.clone());
            let write = spawn_blocking(move || {
                if own_hub.is_some() {
                    archive_version(&path, &previous);
                }
                replace_version(&path, &previous, latest)
            });
            match write.await.expect("replacing a file does not panic") {
                Ok(latest) => saved = latest,
                Err(error) => tracing::warn!(%error, "federation_file keeps an earlier version"),
            }
        }
    });
    task
}

/// Returns the readable versions that were archived beside `path`, in descending order.
pub fn load_archived_versions(path: &Path) -> Vec<Federation> {
    let paths = files::list_json_files(&get_archive_directory(path)).unwrap_or_default();
    let mut versions = Vec::from_iter(paths.iter().filter_map(|path| load_federation(path).ok()));
    versions.sort_by_key(|federation| std::cmp::Reverse(federation.version()));
    versions
}

fn archive_version(path: &Path, federation: &Federation) {
    let directory = get_archive_directory(path);
    let path = directory.join(format!("{}.json", federation.version()));
    if let Err(error) = files::create_private_directory(&directory)
        .and_then(|()| files::replace_file(&path, &federation.file().to_json()))
    {
        tracing::warn!(%error, version = federation.version(), "cannot archive a federation version");
    }
}

fn get_archive_directory(path: &Path) -> PathBuf {
    path.with_added_extension("history")
}

/// Leaves the file alone if the operator, or a process that shares it, has replaced `previous`.
fn replace_version(
    path: &Path,
    previous: &Federation,
    latest: Federation,
) -> Result<Federation, ConfigError> {
    let path = path.canonicalize().map_err(files::add_context("resolve", path))?;
    let lock = File::open(&path).and_then(|file| file.lock().map(|()| file));
    let _lock = lock.map_err(files::add_context("lock", &path))?;
    if load_federation(&path)?.file().compute_digest() == previous.file().compute_digest() {
        files::replace_file(&path, &latest.file().to_json())?;
    }
    Ok(latest)
}
