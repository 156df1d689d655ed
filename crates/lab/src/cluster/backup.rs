//! Labelled backups, and the restores and clones that start from them.
//!
//! A restore installs only the copy of the data directory. The secrets of that time are kept beside
//! it for the lab's own use: a clone `with_secret`, and the keys of an impersonation.

use std::path::PathBuf;

use anyhow::{Context, Result};
use zoweave_launcher::directories::replace_directory;

use super::configuration::{SECRET_FILE, SECRET_JOURNAL_FILE};
use super::{Process, files};
use crate::history::{Change, Time};

const TIME_FILE: &str = "time";

impl Process {
    pub fn get_backup_directory(&self, label: &str) -> PathBuf {
        // A label is arbitrary text.
        self.directory
            .join(format!("backup-{:.16}", blake3::hash(label.as_bytes()).to_hex().as_str()))
    }

    /// With `is_durable`, the backup survives a power loss.
    pub async fn create_backup(&self, label: &str, is_durable: bool) -> Result<()> {
        let directory = self.get_backup_directory(label);
        let time = self.take_snapshot(&directory.join("data")).await?;
        replace_directory(&self.directory.join("secrets"), &directory.join("secrets"))?;
        std::fs::write(directory.join(TIME_FILE), time.to_string())?;
        if is_durable {
            tokio::task::block_in_place(|| files::sync_directory(&directory))?;
        }
        Ok(())
    }

    /// The process must be stopped.
    pub fn restore_backup(&self, label: &str) -> Result<()> {
        let (data, backup_time) = self.find_backup(label)?;
        self.replace_data(Some((&data, backup_time)), Change::Restored { backup_time })
    }

    /// Prepares this new node as a copy of `original`.
    pub fn clone_backup(&self, original: &Self, label: &str, with_secret: bool) -> Result<()> {
        let (data, backup_time) = original.find_backup(label)?;
        for name in [SECRET_FILE, SECRET_JOURNAL_FILE] {
            let source = original.get_backup_directory(label).join(name);
            if with_secret && source.exists() {
                std::fs::copy(source, self.directory.join(name))?;
            }
        }
        self.replace_data(Some((&data, backup_time)), Change::Cloned { backup_time, with_secret })
    }

    fn find_backup(&self, label: &str) -> Result<(PathBuf, Time)> {
        let directory = self.get_backup_directory(label);
        let time = std::fs::read_to_string(directory.join(TIME_FILE))
            .with_context(|| format!("{} has no backup with label = {label:?} yet", self.key))?;
        Ok((directory.join("data"), time.parse()?))
    }
}
