//! The operator's list of issued and revoked invitations.
//!
//! It is kept beside the hub's key, so that restoring the data directory brings back no revoked
//! invitation. Each invitation has its own file, so concurrent commands lose no update.

use std::io;
use std::path::PathBuf;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use zoweave_protocol::{InvitationId, Timestamp};
use zoweave_runtime::files;

use super::HubDirectory;

/// It does not contain the credential.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvitationRecord {
    pub id: InvitationId,
    /// Says who got the invitation.
    pub label: String,
    /// Absent if the invitation was not issued from this directory.
    pub issued_at: Option<Timestamp>,
    pub revoked_at: Option<Timestamp>,
}

impl InvitationRecord {
    pub(super) fn unlisted(id: InvitationId) -> Self {
        Self { id, label: String::new(), issued_at: None, revoked_at: None }
    }
}

impl HubDirectory {
    pub fn record_invitation(&self, id: InvitationId, label: String) -> io::Result<()> {
        let issued_at = Some(SystemTime::now().into());
        self.write_record(&InvitationRecord { id, label, issued_at, revoked_at: None })
    }

    /// The hub refuses the invitation from its next start on. A running hub must also be told.
    pub fn record_revocation(&self, id: InvitationId) -> io::Result<InvitationRecord> {
        let known = self.list_invitations()?.into_iter().find(|record| record.id == id);
        let mut record = known.unwrap_or(InvitationRecord::unlisted(id));
        record.revoked_at.get_or_insert(SystemTime::now().into());
        self.write_record(&record)?;
        Ok(record)
    }

    /// Returns the records, after adding the hub's revocations that a restore of them has lost.
    pub(super) fn merge_revocations(
        &self,
        revoked_ids: &[InvitationId],
    ) -> io::Result<Vec<InvitationRecord>> {
        let mut records = self.list_invitations()?;
        for &id in revoked_ids {
            let index = records.iter().position(|record| record.id == id).unwrap_or_else(|| {
                records.push(InvitationRecord::unlisted(id));
                records.len() - 1
            });
            if records[index].revoked_at.is_none() {
                records[index].revoked_at = Some(SystemTime::now().into());
                if let Err(error) = self.write_record(&records[index]) {
                    tracing::warn!(%id, %error, "cannot record an invitation's revocation");
                }
            }
        }
        Ok(records)
    }

    /// Returns the records, oldest first.
    pub fn list_invitations(&self) -> io::Result<Vec<InvitationRecord>> {
        let mut records: Vec<InvitationRecord> = Vec::new();
        for path in files::list_json_files(&self.invitations_directory())? {
            let record = serde_json::from_str(&files::read_text(&path)?).map_err(io::Error::from);
            records.push(record.map_err(files::add_context("read", &path))?);
        }
        records.sort_by_key(|record| (record.issued_at, record.id));
        Ok(records)
    }

    fn write_record(&self, record: &InvitationRecord) -> io::Result<()> {
        let directory = self.invitations_directory();
        files::create_private_directory(&directory)?;
        let text = serde_json::to_string_pretty(record)? + "\n";
        files::replace_file(&directory.join(format!("{}.json", record.id)), &text)
    }

    fn invitations_directory(&self) -> PathBuf {
        self.common.secrets_directory.join("invitations")
    }
}
