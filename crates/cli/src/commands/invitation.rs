//! `zoweave hub invite`, `invitations` and `revoke`.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use serde_json::json;
use zoweave_hub::server::{HubDirectory, InvitationInfo};
use zoweave_protocol::wire::access::AccessFrame;
use zoweave_protocol::wire::group::{InvitationPolicy, SignedPolicy};
use zoweave_protocol::{Frame, HubEntry, HubId, Invitation, InvitationId, Timestamp};
use zoweave_runtime::network::ClientLink;

use super::doctor::network::{fetch_latest_federation, list_members};
use super::doctor::run_probe;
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
    // A full disk must not keep the hubs from being told.
    let record = directory.record_revocation(id);
    let client = AdminClient::new(&directory)?;
    let (link_count, group_result) =
        tokio::join!(client.revoke_invitation(id), revoke_at_cosigners(&directory, id));
    let record =
        record.context("cannot record the revocation; correct that and run this command again")?;
    let effect = match (link_count?, group_result) {
        (Some(link_count), result) => {
            if let Err(error) = result {
                eprintln!("warning: {error:#}, until the hub reaches them");
            }
            format!("The hub closed {link_count} links.")
        }
        (None, Ok(())) => "The hub is not running, and refuses it from its next start on. No other hub serves it meanwhile.".to_owned(),
        (None, Err(error)) => bail!(
            "the hub is not running, and refuses invitation {id} from its next start on, but {error:#}; \
             start the hub, or run this command again"
        ),
    };
    output.print(&record, format!("Revoked invitation {id}. {effect}"))
}

/// A cosigner serves the hub's nodes while the hub is stopped, paused or cut off. Returns an error
/// if those that did not confirm are enough for a view.
async fn revoke_at_cosigners(directory: &HubDirectory, id: InvitationId) -> Result<()> {
    let config = &directory.common;
    // A hub that has joined no federation has no cosigners.
    if !config.federation_file.try_exists()? {
        return Ok(());
    }
    let key = directory.read_key()?;
    let home = HubId::from(key.public_key());
    let federation = fetch_latest_federation(config, config.load_federation()?, home).await;
    let policy =
        InvitationPolicy { start_number: 0, revoked: vec![id], limits: Default::default() };
    let revocation = SignedPolicy::sign(policy, &key);
    let send_revocation = async |hub: &HubEntry| {
        let mut link = ClientLink::connect(&hub.address, hub.id.public_key(), None).await?;
        link.send(AccessFrame::RevokeInvitation { home, revocation: revocation.clone() });
        while !matches!(link.receive().await?, Frame::Access(AccessFrame::InvitationRevoked)) {}
        Ok(())
    };
    let members = list_members(config, &federation, home);
    let cosigners = members.iter().filter(|hub| hub.id != home);
    let results = join_all(cosigners.clone().map(|hub| run_probe(send_revocation(hub)))).await;
    let failures = cosigners.zip(results).filter(|(_, result)| result.is_err());
    let names = Vec::from_iter(failures.map(|(hub, _)| hub.name.as_str()));
    ensure!(
        2 * names.len() <= members.len(),
        "the cosigners {} did not confirm the revocation, and may still accept the invitation",
        names.join(", ")
    );
    Ok(())
}
