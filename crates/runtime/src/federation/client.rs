//! Reads and publishes federation versions at a hub, without an account.

use std::time::Duration;

use zoweave_protocol::federation::{FederationError, FederationFile};
use zoweave_protocol::wire::federation::{FederationFrame, FederationReport};
use zoweave_protocol::{Federation, Frame, HubEntry};

use crate::network::{ClientLink, ReplyError};

/// Covers the handshakes, or one request, across continents.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(5);

pub struct FederationClient {
    link: ClientLink,
}

#[derive(Debug, thiserror::Error)]
pub enum FederationClientError {
    #[error(transparent)]
    Reply(#[from] ReplyError),
    #[error("the hub's next version does not follow from this file: {0}")]
    InvalidSuccessor(FederationError),
}

impl FederationClient {
    pub async fn connect(hub: &HubEntry) -> Result<Self, FederationClientError> {
        let link = ClientLink::connect(&hub.address, hub.id.public_key(), None);
        let link = tokio::time::timeout(EXCHANGE_TIMEOUT, link).await;
        let link = link.map_err(|_| ReplyError::Timeout { timeout: EXCHANGE_TIMEOUT })?;
        Ok(Self { link: link.map_err(ReplyError::from)? })
    }

    /// Returns the hub's latest version, verified through each one since `federation`.
    pub async fn fetch_latest(
        &mut self,
        mut federation: Federation,
    ) -> Result<Federation, FederationClientError> {
        loop {
            self.link
                .send(FederationFrame::Request { version: federation.version().saturating_add(1) });
            let reply = self.link.receive_reply(EXCHANGE_TIMEOUT, |frame| match frame {
                Frame::Federation(FederationFrame::File(file)) => Some(Some(*file)),
                Frame::Federation(FederationFrame::Missing { .. }) => Some(None),
                _ => None,
            });
            let Some(file) = reply.await? else { return Ok(federation) };
            federation = federation
                .verify_successor(file)
                .map_err(FederationClientError::InvalidSuccessor)?;
        }
    }

    /// Offers `file` to the hub. The next report shows whether the hub applied it.
    pub fn send_file(&mut self, file: &FederationFile) {
        self.link.send(FederationFrame::File(file.clone().into()));
    }

    pub async fn fetch_report(&mut self) -> Result<FederationReport, FederationClientError> {
        self.link.send(FederationFrame::RequestReport);
        let select_report = |frame| match frame {
            Frame::Federation(FederationFrame::Report(report)) => Some(report),
            _ => None,
        };
        Ok(self.link.receive_reply(EXCHANGE_TIMEOUT, select_report).await?)
    }
}
