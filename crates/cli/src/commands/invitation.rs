//! `zoweave hub invite`, `invitations` and `revoke`.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use zoweave_hub::server::{HubDirectory, InvitationInfo};
use zoweave_protocol::{Invitation, InvitationId, Timestamp};

use crate::admin_client::AdminClient;
use crate::output::{Output, format_optional, format_rows};

pub fn issue_invitation(path: &Path, label: String, output: Output) -> Result<()> {
    let directory = HubDirectory::load(path)?;
    let invitation = directory.create_invitation()?;
    directory.record_invitation(invitation.id, label)?;
    output.print(&json!({ "id": invitation.id, "invitation": invitation.to_string() }), invitation)
}

pub async fn list_invitations(path: &Path, output: Output) -> Result<()> {
    let directory = HubDirectory::load(path)?;
    let invitations = match AdminClient::new(&directory)?.list_invitations().await {
        Ok(invitations) => invitations,
        Err(error) => {
            eprintln!("warning: invitations in use are not shown: {error:#}");
            let records = directory.list_invitations()?.into_iter();
            records.map(|record| InvitationInfo { record, usage: None }).collect()
        }
    };
    let format_time =
        |time: Option<Timestamp>| time.map_or("-".to_owned(), |time| time.to_string());
    let rows = invitations.iter().map(|InvitationInfo { record, usage }| {
        [
            record.id.to_string(),
            format_time(record.issued_at),
            format_time(record.revoked_at),
            format_optional(usage.map(|usage| usage.link_count)),
            format_optional(usage.map(|usage| usage.agent_count)),
            record.label.clone(),
        ]
    });
    let header = ["ID", "ISSUED", "REVOKED", "LINKS", "AGENTS", "LABEL"];
    output.print(&invitations, format_rows(header, rows))
}

/// `text` is an invitation's id, or a whole invitation.
pub async fn revoke_invitation(
    path: &Path,
    text: &str,
    accepts_unlisted_id: bool,
    output: Output,
) -> Result<()> {
    let directory = HubDirectory::load(path)?;
    let id = match text.trim().parse::<InvitationId>() {
        Ok(id) => {
            ensure!(
                accepts_unlisted_id
                    || directory.list_invitations()?.iter().any(|record| record.id == id),
                "invitation {id} is not listed by `zoweave hub invitations`; if the id is correct, add --unlisted"
            );
            id
        }
        Err(_) => {
            let invitation: Invitation =
                text.parse().context("expected an invitation or its id")?;
            let is_own = invitation.hub.public_key() == directory.read_key()?.public_key();
            ensure!(is_own, "the invitation is from another hub, {}", invitation.hub);
            invitation.id
        }
    };
    let record = directory.record_revocation(id)?;
    let effect = match AdminClient::new(&directory)?.revoke_invitation(id).await? {
        Some(link_count) => format!("The hub closed {link_count} links."),
        None => "The hub is not running, and refuses it from its next start on.".to_owned(),
    };
    output.print(&record, format!("Revoked invitation {id}. {effect}"))
}
