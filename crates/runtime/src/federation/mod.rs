//! Keeps a hub's or a node's federation file up to date, one verified version at a time.

mod client;
mod file;
mod history;
mod updater;
mod versions;

pub use self::client::{FederationClient, FederationClientError};
pub use self::file::{load_archived_versions, spawn_file_updates};
pub use self::history::FederationHistory;
pub use self::updater::{FederationUpdater, PeerKind};
pub use self::versions::{
    ADD_HUB_AREAS, ADD_HUB_LOCATIONS, build_version_reply, find_last_group, load_latest_federation,
    read_version,
};
