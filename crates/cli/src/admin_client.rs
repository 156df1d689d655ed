//! Client of a hub's admin API.

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use zoweave_client::types::ErrorCode;
use zoweave_client::{Client, Error};
use zoweave_hub::server::{AlertGroup, HubDirectory, InvitationInfo};
use zoweave_hub::status::HubStatus;
use zoweave_protocol::InvitationId;
use zoweave_runtime::alerts::NumberedAlert;
use zoweave_runtime::http::format_local_url;

#[derive(Debug, Clone)]
pub struct AdminClient(Client);

impl AdminClient {
    pub fn new(directory: &HubDirectory) -> Result<Self> {
        let url = format_local_url(directory.admin_listen);
        Ok(Self(Client::new(&url, &directory.read_admin_token()?)?))
    }

    pub fn url(&self) -> &str {
        self.0.url()
    }

    pub async fn get_status(&self) -> Result<HubStatus> {
        self.get("/v1/status").await
    }

    pub async fn list_alerts(&self) -> Result<Vec<NumberedAlert>> {
        self.get("/v1/alerts").await
    }

    pub async fn list_alert_groups(&self) -> Result<Vec<AlertGroup>> {
        self.get("/v1/alert-groups").await
    }

    pub async fn list_invitations(&self) -> Result<Vec<InvitationInfo>> {
        self.get("/v1/invitations").await
    }

    /// Returns how many links the hub closed, or `None` if it is not running.
    pub async fn revoke_invitation(&self, id: InvitationId) -> Result<Option<u64>> {
        match self.0.delete::<serde_json::Value>(&format!("/v1/invitations/{id}")).await {
            Err(Error::Connect { .. }) => Ok(None),
            result => Ok(result?["closed_link_count"].as_u64()),
        }
    }

    /// Returns false if the hub is not running.
    pub async fn set_drained(&self, is_drained: bool) -> Result<bool> {
        let result = match is_drained {
            true => self.0.put_empty::<HubStatus>("/v1/drain").await,
            false => self.0.delete("/v1/drain").await,
        };
        match result {
            Err(Error::Connect { .. }) => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }

    pub(crate) async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        match self.0.get(path).await {
            Err(Error::Connect { url, cause }) => {
                anyhow::bail!(
                    "cannot connect to the hub at {url}: {cause}; start it with `zoweave hub run`"
                )
            }
            Err(error) if error.code() == Some(ErrorCode::Unauthorized) => anyhow::bail!(
                "the process at {} refused this hub's admin token; does another hub have the same admin_listen?",
                self.url()
            ),
            result => result.with_context(|| format!("GET {}{path} failed", self.url())),
        }
    }
}
