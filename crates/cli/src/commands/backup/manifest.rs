//! Says whose data a backup holds.

use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use zoweave_protocol::{Digest, HubId, OwnerTag, Timestamp, codec};
use zoweave_runtime::files;

const MANIFEST_FILE: &str = "backup.json";

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Owner {
    Hub(HubId),
    /// The tags of the node's rotation secrets. There may be none if it keeps them off the host.
    Node(Vec<OwnerTag>),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    pub owner: Owner,
    pub created_at: Timestamp,
    /// Absent before release 0.3.
    checksum: Option<Digest>,
}

impl Manifest {
    pub fn new(owner: Owner) -> Self {
        let manifest = Self { owner, created_at: SystemTime::now().into(), checksum: None };
        Self { checksum: Some(manifest.compute_checksum()), ..manifest }
    }

    pub fn parse(text: &str) -> Result<Self> {
        let manifest: Self = serde_json::from_str(text)?;
        let is_intact =
            manifest.checksum.is_none_or(|checksum| checksum == manifest.compute_checksum());
        ensure!(
            is_intact,
            "it fails its checksum; if you know whose backup this is, delete this file"
        );
        Ok(manifest)
    }

    /// A volume snapshot has no manifest.
    pub fn read(backup: &Path) -> Result<Option<Self>> {
        let path = backup.join(MANIFEST_FILE);
        let parse_file = || Self::parse(&files::read_text(&path)?);
        path.try_exists()?.then(parse_file).transpose().context(MANIFEST_FILE)
    }

    pub fn write(&self, backup: &Path) -> Result<()> {
        Ok(files::replace_file(&backup.join(MANIFEST_FILE), &serde_json::to_vec(self)?)?)
    }

    fn compute_checksum(&self) -> Digest {
        Digest::hash_bytes(&codec::encode(&(&self.owner, self.created_at)))
    }
}

impl std::fmt::Display for Owner {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Hub(id) => write!(formatter, "the hub with key {id}"),
            Self::Node(_) => formatter.write_str("a node"),
        }
    }
}
